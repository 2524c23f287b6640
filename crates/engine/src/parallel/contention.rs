//! Which targets' guesses have lately been in vain. Marks lapse, so workers try each again from time to time.

use super::shares::{Contract, Marked, target};
use flotilla_protocol::Included;
use foldhash::HashMap;

/// A call says nothing of a target with fewer guesses in vain than this.
const MANY: usize = 8;
/// In percent of a target's guesses, in two calls running. One call may be only the first of a slot.
const CONTENDED: usize = 30;
const UNGUESSABLE: usize = 80;

#[derive(Default)]
pub struct Contention {
    /// Worth a [sequence](super::sequences).
    pub contended: Marked,
    /// Not worth a worker's guess.
    pub unguessable: Marked,
    /// Their sequences have gone stale, so they depend on other targets.
    entangled: Marked,
    last_call: HashMap<Contract, usize>,
}

impl Contention {
    /// `in_vain` counts the guesses of each target, whether workers made them or sequences.
    pub fn next_call(
        &mut self,
        mut in_vain: HashMap<Contract, usize>,
        sequenced: &[Contract],
        included: &[Included],
    ) {
        in_vain.retain(|_, count| *count >= MANY);
        let mut all = HashMap::from_iter(in_vain.keys().map(|contract| (*contract, 0)));
        for included in included.iter().take_while(|_| !in_vain.is_empty()) {
            all.entry(target(&included.transaction)).and_modify(|count| *count += 1);
        }
        in_vain.iter_mut().for_each(|(contract, count)| *count = 100 * *count / all[contract].max(1));
        let stale = sequenced
            .iter()
            .filter(|contract| in_vain.remove(*contract).is_some_and(|share| share >= CONTENDED));
        self.entangled.next_call(stale.copied());
        self.entangled.iter().for_each(|contract| self.contended.remove(&contract));

        let last_call = std::mem::replace(&mut self.last_call, in_vain);
        let above = |least: usize| {
            let twice =
                last_call.iter().filter(move |(_, share)| **share >= least).map(|(contract, _)| *contract);
            Vec::from_iter(
                twice.filter(|contract| self.last_call.get(contract).is_some_and(|share| *share >= least)),
            )
        };
        let (contended, unguessable) = (above(CONTENDED), above(UNGUESSABLE));
        self.contended.next_call(contended.into_iter().filter(|contract| !self.entangled.contains(contract)));
        self.unguessable.next_call(unguessable);
    }
}
