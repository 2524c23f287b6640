//! What the operator last chose, in the history that is kept.
//!
//! Changes are counted, but a restore or a vouch can set that count back. So only the counts of one history compare.

use crate::{
    error::Result, holdings::Mark, owed::LastLedger, sequel::ledgers_of, survey::Survey, tree::Point,
};
use flotilla_log_server::server::offline::ArchivedPriorities;
use flotilla_protocol::{Branch, Priorities, Settings};
use std::sync::Arc;

/// A reorg takes the next branch. A restore or a vouch takes one that is millions on.
const MOST_REORGS_IN_A_SLOT: Branch = 256;

pub struct Chosen {
    pub settings: Option<Settings>,
    pub priorities: Arc<Priorities>,
    /// Those of the newest history, or else of any before it.
    pub ledgers: Vec<LastLedger>,
}

impl Chosen {
    /// In the history of `tip`, though the slots that had them may be given up.
    pub async fn up_to(survey: &Survey<'_>, tip: Point) -> Result<Self> {
        let (evidence, path) = (&survey.evidence, survey.evidence.tree.path(tip));
        let finals = path.spans().filter_map(|span| span.header.as_ref());
        let mut known = Vec::from_iter(finals.map(|header| (header.branch, header.settings)));
        let served = evidence.marks().filter(|mark| mark.fits(&path) && mark.branch <= evidence.served);
        let named = served.filter_map(|mark| Some(mark.history?.branch)).max().unwrap_or(0);
        let start = newest_start(named, &Vec::from_iter(known.iter().map(|(branch, _)| *branch)));

        let mut ledgers = ledgers_of(survey, &path, |_| true)?;
        if ledgers.iter().any(|last| last.branch() >= start) {
            ledgers.retain(|last| last.branch() >= start);
        }
        known.extend(ledgers.iter().map(|last| (last.branch(), last.ledger.settings())));
        let (mut slot, mut parents) = (tip.slot, vec![tip.hash]);
        while !parents.is_empty() {
            slot += 1;
            let mut sealed = survey.remains(slot).await?.headers;
            sealed.retain(|info| parents.contains(&info.header.env.parent));
            known.extend(sealed.iter().map(|info| (info.header.env.branch, info.header.env.settings)));
            parents = sealed.iter().map(|info| info.header.hash()).collect();
        }
        let newest = known.into_iter().map(|(branch, settings)| (branch >= start, settings)).max();

        let mut lists =
            Vec::from_iter(ledgers.iter().map(|last| (last.branch(), last.ledger.priorities().clone())));
        for (_, name) in survey.round.archive.left(ArchivedPriorities::FOLDER).await? {
            let ArchivedPriorities { history, priorities } =
                match survey.round.archive.take(ArchivedPriorities::FOLDER, &name).await {
                    Err(error) if error.is_loss() => continue,
                    list => list?,
                };
            lists.extend(Mark::of(history, None).fits(&path).then_some((history.branch, priorities)));
        }
        let list = lists.into_iter().max_by_key(|(branch, list)| (start.min(*branch), list.version));
        let priorities = list.map(|(_, list)| list).unwrap_or_default();
        Ok(Self { settings: newest.and_then(|(_, settings)| settings), priorities, ledgers })
    }
}

/// The first branch of the newest history. That is the newest that a disk or a plan has `named`, unless the branches
/// of the `finals` show a later one. A reorg begins none, since its redo names settings that have been replaced.
fn newest_start(named: Branch, finals: &[Branch]) -> Branch {
    let mut steps = finals.iter().zip(finals.iter().skip(1));
    let unnamed = steps.rfind(|&(&before, &after)| before >= named && after > before + MOST_REORGS_IN_A_SLOT);
    unnamed.map_or(named, |(_, after)| *after)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_or_a_vouch_begins_a_count_and_a_reorg_does_not() {
        let (first, second) = (5 << 24, 9 << 24);
        assert_eq!(newest_start(0, &[]), 0);
        assert_eq!(newest_start(0, &[0, 1, 3]), 0);
        assert_eq!(newest_start(first, &[0, 1]), first, "it has no final record yet");
        assert_eq!(newest_start(first, &[0, first + 9000, first + 9001]), first, "its plan is of it too");
        assert_eq!(newest_start(first, &[0, first + 9000, second, second + 1]), second);
        assert_eq!(newest_start(0, &[0, first, second]), second);
    }
}
