//! Executing new transactions during a redo. No I/O.
//!
//! One passes only if it reads no key that an owed slot wrote, and writes none that an owed slot read or wrote. A key
//! that it may not have is withheld, so the engine leaves it out as if that key were cold.

use super::{Halfway, OwedKeys, RedoQueue};
use flotilla_engine::{LeftOut, Limits, Outcome};
use flotilla_protocol::{Chain, Key, StateReader, Value};
use flotilla_view::{ChainKey, View};
use foldhash::HashSet;
use std::sync::Arc;

/// The state as new transactions may see it.
#[derive(Clone, Copy)]
pub struct Passing<'a> {
    pub view: &'a View,
    /// With the first place that is owed. `None` if there is no redo.
    redo: Option<(&'a OwedKeys, u64)>,
    halfway: Option<&'a Halfway>,
    withheld: Withheld<'a>,
}

/// Which keys are withheld that owed slots only read.
#[derive(Clone, Copy)]
enum Withheld<'a> {
    None,
    These(&'a HashSet<ChainKey>),
    All,
}

/// The same rule for a frame that a worker executes among the redo's own. Those may take the redo past its cursor, which
/// only makes it stricter than it need be. They must not leave it [`Halfway`].
pub struct Pass {
    pub owed: Arc<OwedKeys>,
    pub cursor: u64,
    /// What the redo leaves of the slot.
    pub limits: Limits,
}

impl Pass {
    #[inline(never)]
    pub fn withholds(&self, chain: Chain, key: &Key) -> bool {
        self.owed.bars_read(&(chain, *key), self.cursor)
    }

    pub fn allows(&self, writes: &[(Chain, Key, Value)]) -> bool {
        !writes.iter().any(|(chain, key, _)| self.owed.bars_write(&(*chain, *key), self.cursor))
    }
}

impl OwedKeys {
    #[inline]
    fn bars_read(&self, key: &ChainKey, cursor: u64) -> bool {
        self.until(key).written > cursor
    }

    fn bars_write(&self, key: &ChainKey, cursor: u64) -> bool {
        !matches!(key.1, Key::Code(_)) && self.until(key).used > cursor
    }
}

impl<'a> Passing<'a> {
    pub fn new(view: &'a View, redo: Option<(&'a OwedKeys, &'a RedoQueue)>) -> Self {
        let (redo, halfway) = redo.map(|(owed, queue)| ((owed, queue.cursor()), &queue.halfway)).unzip();
        Self { view, redo, halfway, withheld: Withheld::None }
    }

    /// Gives an outcome that conflicts with nothing owed. Only running shows what a transaction writes, so a batch that
    /// writes an owed key is discarded, and its offer runs again without that key.
    pub fn execute(self, mut execute: impl FnMut(&Passing) -> Outcome) -> Outcome {
        let outcome = execute(&self);
        let written = self.owed_writes(&outcome);
        if written.is_empty() {
            return outcome;
        }
        let offered = outcome.batch.transactions.len() + outcome.left_out.len();
        let reruns = [Withheld::These(&written), Withheld::All].into_iter();
        let mut reruns = reruns.map(|withheld| execute(&Passing { withheld, ..self }));
        // A new contract's storage is written without being read, so withholding it stops nothing.
        reruns.find(|outcome| self.owed_writes(outcome).is_empty()).unwrap_or_else(|| Outcome {
            left_out: (0..offered).map(|index| (index, LeftOut::NoRoom)).collect(),
            ..Outcome::default()
        })
    }

    /// If a transaction missed one of these keys because it was withheld, the redo's cursor that it must wait for.
    pub fn withheld_until(&self, missed: &[ChainKey]) -> Option<u64> {
        let (owed, cursor) = self.redo?;
        let until = |key: &ChainKey| match self.view.contains(key.0, &key.1) {
            true => owed.until(key).used,
            false => owed.until(key).written,
        };
        missed.iter().map(until).max().filter(|until| *until > cursor)
    }

    fn owed_writes(&self, outcome: &Outcome) -> HashSet<ChainKey> {
        let Some((owed, cursor)) = self.redo else { return HashSet::default() };
        let chains = outcome.batch.changes.iter();
        let written =
            chains.flat_map(|(chain, changes)| changes.writes.iter().map(|(key, _)| (*chain, *key)));
        written.filter(|key| owed.bars_write(key, cursor)).collect()
    }

    #[inline]
    fn withholds(&self, chain: Chain, key: &Key) -> bool {
        let Some((owed, cursor)) = self.redo else { return false };
        let key = (chain, *key);
        match self.withheld {
            Withheld::All => owed.until(&key).used > cursor,
            Withheld::These(keys) if keys.contains(&key) => true,
            _ if self.halfway.is_some_and(|it| it.has_written(&key)) => owed.until(&key).used > cursor,
            Withheld::These(_) | Withheld::None => owed.bars_read(&key, cursor),
        }
    }
}

impl StateReader for Passing<'_> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        if self.withholds(chain, key) { None } else { self.view.get(chain, key) }
    }

    fn prefetch(&self, keys: &[ChainKey]) {
        self.view.prefetch(keys);
    }
}
