//! Which targets' guesses have lately been in vain. Marks lapse, so workers try each again from time to time.

use super::shares::{Contract, Marked, target};
use flotilla_protocol::Included;
use foldhash::HashMap;

/// A call says nothing of a target with fewer guesses in vain than this.
const MANY: usize = 8;
/// In percent of a target's guesses, and for how many calls running. One call may be only the first of a slot.
const CONTENDED: (usize, u32) = (30, 2);
const UNGUESSABLE: (usize, u32) = (80, 4);

#[derive(Default)]
pub struct Contention {
    /// Worth a [sequence](super::sequences).
    pub contended: Marked,
    /// Not worth a worker's guess.
    pub unguessable: Marked,
    /// Their sequences have gone stale, so they depend on other targets.
    entangled: Marked,
    /// For how many calls running each has reached those two shares.
    streaks: HashMap<Contract, [u32; 2]>,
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
            .filter(|contract| in_vain.remove(*contract).is_some_and(|share| share >= CONTENDED.0));
        self.entangled.next_call(stale.copied());
        self.entangled.iter().for_each(|contract| self.contended.remove(&contract));

        let last = std::mem::take(&mut self.streaks);
        for (contract, share) in in_vain {
            let [contended, unguessable] = last.get(&contract).copied().unwrap_or_default();
            let longer = |streak: u32, least: usize| if share >= least { streak + 1 } else { 0 };
            self.streaks
                .insert(contract, [longer(contended, CONTENDED.0), longer(unguessable, UNGUESSABLE.0)]);
        }
        let having = |which: usize, calls: u32| {
            self.streaks
                .iter()
                .filter(move |(_, streaks)| streaks[which] >= calls)
                .map(|(contract, _)| *contract)
        };
        self.contended
            .next_call(having(0, CONTENDED.1).filter(|contract| !self.entangled.contains(contract)));
        self.unguessable.next_call(having(1, UNGUESSABLE.1));
    }
}
