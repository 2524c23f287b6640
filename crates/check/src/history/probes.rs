//! Whether every probe was seen whole. Promises 2 and 5.
//!
//! A builder that is told to publish half a call empties one chain's part of one frame, which may hold probes. Only that
//! is excused, and only in state that is not final, until the reorg that follows.

use super::{
    Case,
    index::Send,
    reorgs::{Fork, Forks},
};
use crate::findings::report;
use alloy_primitives::U256;
use flotilla_load::history::{FaultNote, Level, Micros, Plan, ProbeRead, probe_mark};
use flotilla_protocol::Chain;

/// A probe's read that saw half of it, or a sum that is not zero, with the index of its send.
type Tear<'a> = &'a (usize, ProbeRead);

pub fn check(case: Case<'_>, forks: &Forks) {
    let Case { history, tally, .. } = case;
    let is_tear = |tear: &Tear<'_>| is_half(case, tear) || !tear.1.total.is_zero();
    let mut tears: Vec<Tear<'_>> = history.probes.iter().filter(is_tear).collect();
    tears.sort_by_key(|(_, probe)| probe.asked.end);
    let seen = tears.len();
    let mut lies = Vec::from_iter(history.faults.iter().filter(|fault| fault.kind == "half_call"));
    lies.sort_by_key(|lie| lie.start);
    let mut ended = Vec::new();
    for (first, lie) in lies.iter().enumerate() {
        // An earlier one that the same fork ended has already counted this one.
        let ends = possible_ends(case, forks, lie).filter(|fork| !ended.contains(&fork.slot));
        let unexplained =
            ends.map(|fork| (fork.slot, FaultyFrames::new(case, &lies[first..], fork, &tears).leave(&tears)));
        if let Some((slot, rest)) = unexplained.min_by_key(|(_, rest)| rest.len())
            && rest.len() < tears.len()
        {
            ended.push(slot);
            tears = rest;
        }
    }
    for tear @ (send, probe) in &tears {
        let Send { hash, declared, .. } = &history.sends[*send];
        if !probe.total.is_zero() {
            report!(tally, TornSnapshot, "{probe:?}");
        }
        if is_half(case, tear) {
            report!(tally, HalfApplied, "{hash} writes {declared:?}, and shows on {:?}", probe.marked);
        }
    }
    if let excused @ 1.. = seen - tears.len() {
        tally.skip(format!("{excused} probes that saw half a call while a builder's planted fault stood"));
    }
}

fn is_half(case: Case<'_>, (send, probe): Tear<'_>) -> bool {
    !probe.marked.is_empty() && probe.marked != case.history.sends[*send].declared
}

/// The chain that a probe lacks, if it shows on exactly all its others.
fn lacking_chain(case: Case<'_>, (send, probe): Tear<'_>) -> Option<Chain> {
    let declared = case.history.sends[*send].declared;
    declared.iter().find(|lacking| declared.iter().filter(|chain| chain != lacking).eq(probe.marked.iter()))
}

/// The next reorg. An operator's that began first, and that clients had yet to see, may have come before the frame.
fn possible_ends<'a>(
    case: Case<'_>,
    forks: &'a Forks,
    lie: &FaultNote,
) -> impl Iterator<Item = &'a Fork> + use<'a> {
    let next_fork = |time| forks.still_to_come(time).next().map(|fork| fork.slot);
    let mut reorgs = case.history.faults.iter().filter(|fault| fault.kind == "reorg");
    let is_raced =
        reorgs.any(|reorg| reorg.start <= lie.start && next_fork(reorg.start) == next_fork(lie.start));
    forks.still_to_come(lie.start).take(1 + usize::from(is_raced))
}

/// What the history shows of the frames that `half_call`s hit, one each, if this fork abandoned them.
struct FaultyFrames<'a> {
    case: Case<'a>,
    /// In order, and at least one.
    lies: &'a [&'a FaultNote],
    fork: &'a Fork,
    /// When the newest of the frames that the reads so far need was first seen.
    last_seen: Micros,
    /// The chains that reads show to have an empty part, in the order seen, and at most one for each lie.
    chains: Vec<Chain>,
}

impl<'a> FaultyFrames<'a> {
    /// For the first of these lies, and those that came before the fork was known. The tears are in order.
    fn new(case: Case<'a>, lies: &'a [&'a FaultNote], fork: &'a Fork, tears: &[Tear<'_>]) -> Self {
        let lies = &lies[..lies.partition_point(|lie| lie.start <= fork.known_by)];
        let frames = Self { case, lies, fork, last_seen: 0, chains: Vec::new() };
        let mut chains = Vec::new();
        for tear in tears.iter().filter(|(_, probe)| frames.is_visible_to(probe)) {
            let has_room = chains.len() < frames.told_by(tear.1.asked.end);
            chains.extend(lacking_chain(case, tear).filter(|chain| has_room && !chains.contains(chain)));
        }
        Self { chains, ..frames }
    }

    fn told_by(&self, time: Micros) -> usize {
        self.lies.partition_point(|lie| lie.start <= time)
    }

    /// The tears that they do not explain. A further frame is assumed only when a read needs one.
    fn leave<'t>(mut self, tears: &[Tear<'t>]) -> Vec<Tear<'t>> {
        let mut frames = 0;
        let is_left = |tear: &Tear<'t>| {
            let ProbeRead { asked, .. } = tear.1;
            if self.is_visible_to(&tear.1) && frames < self.told_by(asked.end) && !self.explains(tear) {
                (frames, self.last_seen) = (frames + 1, asked.end);
            }
            !self.explains(tear)
        };
        tears.iter().copied().filter(is_left).collect()
    }

    fn is_visible_to(&self, ProbeRead { asked, level, .. }: &ProbeRead) -> bool {
        let is_abandoned = match *level {
            Level::Latest => true,
            Level::Slot(slot) => slot > self.fork.slot,
            Level::Finalized => false,
        };
        is_abandoned && self.lies[0].start <= asked.end && asked.start <= self.fork.known_by
    }

    fn explains(&self, tear @ (send, probe): Tear<'_>) -> bool {
        let mut emptied = self.chains.iter().take(self.told_by(probe.asked.end));
        let may_be_empty =
            |chain| chain != self.case.history.sends[*send].home && emptied.any(|it| *it == chain);
        let is_own_half = || lacking_chain(self.case, tear).is_some_and(may_be_empty) && self.may_hold(*send);
        self.is_visible_to(probe)
            && (!is_half(self.case, tear) || is_own_half())
            && (probe.total.is_zero() || self.may_lose(probe.total.wrapping_neg()))
    }

    /// Whether this probe can have called an emptied chain in one of these frames.
    fn may_hold(&self, index: usize) -> bool {
        let (Case { history, ledger, .. }, send) = (self.case, &self.case.history.sends[index]);
        let is_new = history.first_receipt(index).is_none_or(|at| self.lies[0].start <= at);
        // One that had a receipt before the fault is there only by a redo, and then lost two.
        let was_abandoned = self.case.fate(send).is_none_or(|fate| {
            self.fork.point <= fate.before && (is_new || ledger.revisions(&send.hash, fate) >= 2)
        });
        was_abandoned
            && matches!(send.plan, Plan::Succeed | Plan::Compete)
            && send.sent <= self.last_seen
            && (self.chains.len() < self.lies.len()
                || self.chains.iter().any(|chain| *chain != send.home && send.declared.contains(*chain)))
    }

    /// Each probe moves its mark to each far chain. So this lies between the least and the most that some number can.
    fn may_lose(&self, amount: U256) -> bool {
        let history = self.case.history;
        let held = history.probe_ids.iter().filter(|(send, _)| self.may_hold(*send));
        let mut marks: Vec<_> = held.map(|(_, id)| probe_mark(history.origin_unix_us, *id)).collect();
        marks.sort_unstable();
        let (mut least, mut most) = (U256::ZERO, U256::ZERO);
        marks.iter().zip(marks.iter().rev()).any(|(small, large)| {
            (least, most) = (least + small, most + large);
            (least..=most).contains(&amount)
        })
    }
}
