//! The reorgs that the final records show, and whether the history accounts for them.

use super::{
    Case,
    clock::{Clock, Floor},
};
use crate::{findings::report, ledger::Point};
use flotilla_load::history::{GatewayId, Lapse, Micros};
use flotilla_protocol::{Branch, Slot};
use std::collections::BTreeSet;

/// Reorgs raise the branch by one each. A vouch is one reorg that raises it by at least this.
const LEAP: Branch = 1 << 24;

/// A place where the final records change branch. It may stand for several reorgs, each undoing the last.
pub struct Fork {
    /// The newest slot that stayed.
    pub slot: Slot,
    pub point: Point,
    branch: Branch,
    /// Clients had seen the new branch by then.
    pub known_by: Micros,
}

pub struct Forks(Vec<Fork>);

impl Forks {
    pub fn new(Case { history, ledger, .. }: Case<'_>, clock: &Clock) -> Self {
        let branches = Floor::new(history.heads.iter().map(|head| (head.asked.end, head.branch)));
        let changes = (0..).zip(ledger.slots.windows(2)).filter(|(_, pair)| pair[0].branch != pair[1].branch);
        let forks = changes.map(|(slot, pair)| {
            let (point, branch) = (pair[0].end, pair[1].branch);
            let signs = [branches.reached(branch), clock.receipted.reached((point, 0))];
            Fork { slot, point, branch, known_by: signs.into_iter().flatten().min().unwrap_or(Micros::MAX) }
        });
        Self(forks.collect())
    }

    /// The forks whose old branch may have answered a request that started at `time`.
    pub fn still_to_come(&self, time: Micros) -> impl Iterator<Item = &Fork> {
        self.0.iter().filter(move |fork| time <= fork.known_by)
    }

    pub fn check(&self, case @ Case { history, ledger, tally, .. }: Case<'_>) {
        let first_head = history.heads.iter().map(|head| head.branch).min();
        let at_start =
            first_head.or(ledger.record(history.first_slot).map(|record| record.branch)).unwrap_or(0);
        let mut seen = BTreeSet::from([at_start]);
        seen.extend(history.heads.iter().map(|head| head.branch).chain(history.branches.iter().copied()));
        seen.extend(self.0.iter().map(|fork| fork.branch));
        for fork in self.0.iter().filter(|fork| fork.branch > at_start && history.covers(fork.slot + 1)) {
            let Fork { slot, branch, known_by, .. } = *fork;
            let causes = history.faults.iter().filter(|fault| fault.reorgs && fault.start <= known_by);
            let vouches = causes.clone().filter(|it| ["vouch", "new_branch"].contains(&&*it.kind)).count();
            let caused = causes.count();
            if reorgs_through(seen.range(at_start..=branch).copied(), vouches) > caused as u64 {
                report!(
                    tally,
                    BranchWithoutReorg,
                    "branch {branch} forks at slot {slot}; {caused} reorgs were caused"
                );
            }
            if !history.reorgs.iter().any(|notice| notice.fork == slot) && !began_in_lapses(case, fork) {
                report!(tally, RevocationHidden, "no subscriber heard of the reorg back to slot {slot}");
            }
        }
        for notice in &history.reorgs {
            let mut after_fork = (0..).zip(&ledger.slots).skip_while(|(slot, _)| *slot <= notice.fork);
            if let Some((slot, _)) = after_fork.find(|(_, record)| notice.dropped.contains(&record.hash)) {
                report!(tally, FinalChanged, "the final record of slot {slot} was announced as dropped");
            }
        }
        tally.compared("reorgs", self.0.len());
    }
}

/// The fewest reorgs that pass through these ascending branches, if so many of them may be vouches.
fn reorgs_through(branches: impl Iterator<Item = Branch> + Clone, mut vouches: usize) -> u64 {
    let rises = branches.clone().zip(branches.skip(1)).map(|(from, to)| to - from);
    let reorgs = rises.map(|rise| {
        let is_vouch = rise >= LEAP && vouches > 0;
        vouches -= usize::from(is_vouch);
        if is_vouch { 1 } else { rise }
    });
    reorgs.sum()
}

/// Whether faults had cut every gateway's subscription when this branch began, and each new socket then showed it.
fn began_in_lapses(
    Case { history, conditions, .. }: Case<'_>,
    &Fork { branch, known_by, .. }: &Fork,
) -> bool {
    let older = history.heads.iter().filter(|head| head.branch < branch && head.asked.start <= known_by);
    let not_before = older.map(|head| head.asked.start).max().unwrap_or(0);
    let covers = |&&Lapse { gateway, at, before, after }: &&Lapse| {
        // A gateway takes no subscription while it cannot reach the log.
        let may_have_lasted = not_before <= at
            || conditions.may_disconnect(gateway, not_before)
            || conditions.follows_outage(not_before);
        before < branch && branch <= after && conditions.may_disconnect(gateway, at) && may_have_lasted
    };
    let cut: BTreeSet<GatewayId> = history.lapses.iter().filter(covers).map(|lapse| lapse.gateway).collect();
    !cut.is_empty() && history.heads.iter().all(|head| cut.contains(&head.asked.gateway))
}
