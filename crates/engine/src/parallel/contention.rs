//! Which targets' guesses have lately been in vain. Marks lapse, so workers try each again from time to time.

use super::shares::{Contract, Marked, target};
use flotilla_protocol::Included;
use foldhash::HashMap;

/// A call says nothing of a target with fewer guesses in vain than this.
const MANY: usize = 8;
/// In percent of a target's guesses, and for how many calls running. One call may be only the first of a slot.
const UNGUESSABLE: (usize, u32) = (80, 4);

#[derive(Default)]
pub struct Contention {
    /// Not worth a worker's guess.
    pub unguessable: Marked,
    /// For how many calls running each has reached that share.
    streaks: HashMap<Contract, u32>,
}

impl Contention {
    /// `in_vain` counts the guesses of each target.
    pub fn next_call(&mut self, mut in_vain: HashMap<Contract, usize>, included: &[Included]) {
        in_vain.retain(|_, count| *count >= MANY);
        let mut all = HashMap::from_iter(in_vain.keys().map(|contract| (*contract, 0)));
        for included in included.iter().take_while(|_| !in_vain.is_empty()) {
            all.entry(target(&included.transaction)).and_modify(|count| *count += 1);
        }
        in_vain.retain(|contract, count| 100 * *count >= UNGUESSABLE.0 * all[contract]);
        let longer = |contract| (contract, self.streaks.get(&contract).map_or(1, |streak| streak + 1));
        self.streaks = in_vain.into_keys().map(longer).collect();
        let lasting = self.streaks.iter().filter(|(_, streak)| **streak >= UNGUESSABLE.1);
        self.unguessable.next_call(lasting.map(|(contract, _)| *contract));
    }
}
