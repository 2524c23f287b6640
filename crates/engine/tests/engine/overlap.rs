//! Two calls that overlap, on one thread.

use super::Duel;
use flotilla_engine::{Committed, Limits, Outcome, Turn};
use flotilla_machine::MemoryState;
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use parking_lot::Mutex;
use std::sync::Arc;

type Writes = Vec<(Chain, Key, Value)>;

/// A state that takes one of some writes after every few reads, as one does that another thread is writing.
struct Moving(Mutex<(MemoryState, Writes, usize)>);

impl StateReader for Moving {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let (state, writes, reads) = &mut *self.0.lock();
        *reads += 1;
        writes.pop_if(|_| reads.is_multiple_of(7)).into_iter().for_each(|it| state.set(it.0, it.1, it.2));
        state.get(chain, key)
    }
}

/// A turn that comes once the function has run.
struct After<'a, F>(&'a Moving, F);

impl<F: FnMut()> Turn for After<'_, F> {
    fn begin(&mut self) -> Option<Limits> {
        self.1();
        Some(Limits::NONE)
    }

    fn write(&mut self, committed: Committed) {
        let state = &mut self.0.0.lock().0;
        committed.writes.iter().for_each(|(chain, key, value)| state.set(*chain, *key, value.clone()));
    }

    fn end(&mut self) {}
}

/// The second offer is drafted while the first one's writes arrive, and so on values from before and after them.
pub fn overlap(duel: &mut Duel, [first, second]: [&[Arc<Transaction>]; 2]) -> [Outcome; 2] {
    let changes = duel.serial.execute(&duel.state, &duel.slot, first, Limits::NONE).batch.changes;
    let writes = changes
        .into_iter()
        .flat_map(|(chain, changes)| changes.writes.into_iter().map(move |(key, value)| (chain, key, value)));
    let mut writes = Vec::from_iter(writes);
    // A view's stripes are written in no order of kinds, so an account may come before or after its code.
    if first.first().is_some_and(|it| it.hash[0] % 2 == 0) {
        writes.reverse();
    }
    let state = &Moving((duel.state.clone(), writes, 0).into());
    let (fork, mut earlier) = (duel.parallel.fork().unwrap(), None);
    let mut turn = After(state, || {
        *state.0.lock() = (duel.state.clone(), Vec::new(), 0);
        let turn = (Limits::NONE, &mut After(state, || {}));
        earlier = fork.clone().engine(&mut None).execute_ahead(state, &duel.slot, first, turn);
    });
    let later = duel.parallel.execute_ahead(state, &duel.slot, second, (Limits::NONE, &mut turn));
    let outcomes = [earlier, later].map(Option::unwrap);
    let mut published = duel.state.clone();
    for (chain, changes) in outcomes.iter().flat_map(|outcome| &outcome.batch.changes) {
        changes.writes.iter().for_each(|(key, value)| published.set(*chain, *key, value.clone()));
    }
    assert!(published == state.0.lock().0, "the turns wrote something else than the batches list");
    outcomes
}
