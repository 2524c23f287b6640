//! What scheduled calls have shown of their targets.

use crate::parallel::shares::{Contract, Marked};
use foldhash::{HashMap, HashSet};

/// A target is suspect if one in this many of its guesses is in vain, and it surprises once for each this many of its
/// transactions that would lose by waiting. It is erratic if it is suspect in two calls running.
const TOLERANCE: usize = 8;
/// A call shows that a target is contended only with this many second runs.
const MANY: usize = 4;

/// How one transaction went.
#[derive(Clone, Copy, Default)]
pub struct Conduct {
    /// It read from an earlier one.
    pub has_waited: bool,
    /// Its second run wrote storage, so it would lose nothing by waiting for the rest of its target's.
    pub has_stored: bool,
    /// Its first run gave no sign of that.
    pub has_surprised: bool,
}

/// How one call went.
pub struct Report {
    pub transactions: Vec<(Contract, Conduct)>,
    pub entangled: HashSet<Contract>,
    pub is_one_chain: bool,
}

#[derive(Default)]
pub struct Habits {
    /// Most of their transactions need a second run, so the first is only a rehearsal.
    pub contended: Marked,
    /// Their first runs say little of their second. Each one's transactions run one after another.
    pub erratic: Marked,
    /// Their storage has been used by other targets' transactions too, or theirs by them. An erratic target that is not
    /// among them needs no first runs.
    pub entangled: Marked,
    suspects: HashSet<Contract>,
}

#[derive(Default)]
struct Counts {
    all: usize,
    waited: usize,
    stored: usize,
    surprised: usize,
    in_vain: usize,
}

impl Habits {
    pub fn is_apart(&self, target: &Contract) -> bool {
        self.erratic.contains(target) && !self.entangled.contains(target)
    }

    pub fn next_call(
        &mut self,
        Report { transactions, entangled, .. }: Report,
        in_vain: &HashMap<Contract, usize>,
    ) {
        self.entangled.next_call(entangled);
        let (mut targets, count) = (HashMap::<Contract, Counts>::default(), transactions.len());
        for (target, conduct) in transactions {
            let counts = targets.entry(target).or_default();
            counts.all += 1;
            counts.waited += usize::from(conduct.has_waited);
            counts.stored += usize::from(conduct.has_stored);
            counts.surprised += usize::from(conduct.has_surprised);
        }
        in_vain.iter().for_each(|(target, count)| targets.entry(*target).or_default().in_vain = *count);
        let those = |is_one: fn(&Counts) -> bool| {
            targets.iter().filter(move |(_, counts)| is_one(counts)).map(|(target, _)| *target)
        };
        self.contended
            .next_call(those(|counts| counts.waited >= MANY && 4 * counts.waited >= 3 * counts.all));
        let suspects = HashSet::from_iter(those(|counts| {
            counts.in_vain * TOLERANCE > counts.all
                && counts.surprised * TOLERANCE > counts.all - counts.stored
        }));
        // Letting a mark lapse costs two calls, so those that do no harm stay.
        let is_calm = 2 * TOLERANCE * in_vain.values().sum::<usize>() < count;
        let stays = |target: &Contract| is_calm && self.is_apart(target);
        let staying = Vec::from_iter(those(|counts| 4 * counts.stored > counts.all).filter(stays));
        self.erratic.next_call(suspects.intersection(&self.suspects).copied().chain(staying));
        self.suspects = suspects;
    }
}
