//! Which targets' guesses and programs have lately been in vain. Marks lapse, so each way is tried again from time to time.

use super::shares::{Contract, Marked, target};
use flotilla_protocol::Included;
use foldhash::HashMap;

/// A call says nothing of a target with fewer attempts in vain than this.
const MANY: usize = 8;
/// In percent of a target's transactions, and for how many calls running. One call may be only the first of a slot.
const USELESS: (usize, u32) = (80, 5);
/// After this many of those calls, the next has forecasts. They go on unless that one is in vain too, and are then tried
/// again after the second figure.
const BEFORE_FORECASTS: (u32, u32) = (2, 64);
/// The percentage for a target that has forecasts. It is lower because each takes two runs.
const USELESS_FORECASTS: usize = 30;

#[derive(Default)]
pub struct Contention {
    /// Not worth a plain guess, but perhaps a forecast.
    pub forecast: Marked,
    /// Their forecasts have just lapsed, and resume if one call's plain guesses are in vain.
    lapsed: Vec<Contract>,
    /// Their forecasts were stopped, and a new streak does not start them again.
    misled: Marked,
    /// Their programs give up on the way, and no more can be learned.
    pub uncovered: Marked,
    guesses: Streaks,
    programs: Streaks,
}

/// For how many calls running each target's attempts have been useless.
#[derive(Default)]
struct Streaks(HashMap<Contract, u32>);

impl Contention {
    /// `in_vain` counts each target's guesses that were of no use.
    pub fn judge_guesses(&mut self, in_vain: HashMap<Contract, usize>, included: &[Included]) {
        let mut fresh = Vec::new();
        self.misled.next_call([]);
        let percent =
            |target: &Contract| if self.forecast.contains(target) { USELESS_FORECASTS } else { USELESS.0 };
        for (target, streak) in self.guesses.next_call(in_vain, included, percent) {
            if streak % BEFORE_FORECASTS.1 > BEFORE_FORECASTS.0 {
                if self.forecast.contains(target) {
                    self.misled.insert(*target);
                }
                self.forecast.remove(target);
            } else if streak % BEFORE_FORECASTS.1 == BEFORE_FORECASTS.0 || self.lapsed.contains(target) {
                fresh.push(*target);
            }
        }
        fresh.retain(|target| !self.misled.contains(target));
        self.lapsed = self.forecast.iter().collect();
        self.forecast.next_call(fresh.iter().copied());
        self.lapsed.retain(|target| !self.forecast.contains(target));
    }

    /// The same for programs for single calls.
    pub fn judge_programs(&mut self, in_vain: HashMap<Contract, usize>, included: &[Included]) {
        let lasting = self
            .programs
            .next_call(in_vain, included, |_| USELESS.0)
            .iter()
            .filter(|(_, streak)| **streak >= USELESS.1);
        self.uncovered.next_call(lasting.map(|(contract, _)| *contract));
    }
}

impl Streaks {
    fn next_call(
        &mut self,
        mut in_vain: HashMap<Contract, usize>,
        included: &[Included],
        percent: impl Fn(&Contract) -> usize,
    ) -> &HashMap<Contract, u32> {
        in_vain.retain(|_, count| *count >= MANY);
        let mut all = HashMap::from_iter(in_vain.keys().map(|contract| (*contract, 0)));
        for included in included.iter().take_while(|_| !in_vain.is_empty()) {
            all.entry(target(&included.transaction)).and_modify(|count| *count += 1);
        }
        in_vain.retain(|contract, count| 100 * *count >= percent(contract) * all[contract]);
        let longer = |contract| (contract, self.0.get(&contract).map_or(1, |streak| streak.wrapping_add(1)));
        self.0 = in_vain.into_keys().map(longer).collect();
        &self.0
    }
}
