//! What a restored log has after its newest final record: sealed slots, and then a redo.

use crate::{
    PastState,
    decide::{Choice, Consent},
    disk::newest_final,
    error::{Error, Result},
    holdings::Mark,
    owed::{Gap, LastLedger, Owed, signed_entries},
    plan::gap_of,
    rehearsal::{AllKept, Rehearsal},
    remains::{Framed, Remains},
    survey::Survey,
    tree::Path,
};
use alloy_primitives::{TxHash, keccak256};
use flotilla_log::ledger::{History, Ledger};
use flotilla_protocol::{Branch, RecordHash, RecordHeader, SlotInfo, cluster::Cluster};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub struct Sequel {
    /// The history that it is taken from.
    pub parent: History,
    pub ledgers: Vec<LastLedger>,
    pub sealed: Vec<Framed>,
    pub owed: Option<Owed>,
    pub gap: Option<Gap>,
    /// The frames that are `owed`.
    pub frames: Remains,
    pub loss: Option<String>,
}

/// Where a sequel begins.
pub struct Fork<'a> {
    pub cluster: &'a Cluster,
    pub survey: &'a Survey<'a>,
    pub choice: &'a Choice,
    pub newest: &'a RecordHeader,
    pub past: &'a PastState,
    pub consent: Consent,
}

impl Sequel {
    fn transactions(&self) -> BTreeSet<TxHash> {
        let frames = self.sealed.iter().flat_map(|framed| framed.remains.frames.values());
        let sealed = frames.flat_map(|frame| signed_entries(frame)).map(|entry| entry.raw);
        sealed
            .chain(self.owed.iter().flat_map(|owed| owed.transactions(&self.frames)))
            .map(keccak256)
            .collect()
    }
}

impl Fork<'_> {
    /// A restore stands once its log has served. Until then, a disk that it lacked may bring back more.
    pub async fn sequel(&self) -> Result<Sequel> {
        let (mut standing, round) = (self.up_to(Branch::MAX).await?, self.survey.round);
        let served = self.survey.evidence.served;
        if standing.parent.branch <= served {
            return Ok(standing);
        }
        // What it voided is void still.
        let gaps = standing.gap.take().into_iter().chain(gap_of(round.archive, standing.parent.id).await?);
        standing.gap = gaps.reduce(Gap::followed_by);
        let found =
            round.inventories.iter().filter(|(_, it)| round.last_plans.iter().any(|plan| plan.missed(it)));
        let found = Vec::from_iter(found.map(|(node, _)| node.clone()));
        let afresh = self.up_to(served).await?;
        let (before, now) = (standing.transactions(), afresh.transactions());
        let gained = now.difference(&before).count();
        if before == now {
            // A disk that turned up may know of more that are void.
            Ok(Sequel { gap: afresh.gap.or(standing.gap), ..standing })
        } else if gained == 0 {
            Ok(standing)
        } else if before.is_subset(&now) {
            Ok(afresh)
        } else if self.consent.force || found.is_empty() {
            Ok(Sequel {
                loss: Some(format!("{gained} unfinal transactions that the last restore lacked")),
                ..standing
            })
        } else {
            Err(Error::FoundLate { nodes: found, gained, lost: before.difference(&now).count() })
        }
    }

    /// As if no history had begun on a later branch than `last`.
    async fn up_to(&self, last: Branch) -> Result<Sequel> {
        let Self { survey, choice, newest, .. } = *self;
        let path = survey.evidence.tree.path(choice.end);
        let marks =
            Vec::from_iter(survey.evidence.marks().filter(|mark| mark.fits(&path) && mark.branch <= last));
        let histories = marks.iter().filter_map(|mark| mark.history);
        let parent = histories.max_by_key(|it| (it.branch, it.fork)).unwrap_or_default();
        let mut ledgers = ledgers_of(survey, &path, |plan| plan.base == Some(path.tip))?;
        ledgers.retain(|it| (parent.branch..=last).contains(&it.branch()));
        // What follows a lost final record is given up with it.
        let sealed = match choice.end == choice.tip {
            true => self.sealed(&marks, &ledgers).await?,
            false => Vec::new(),
        };
        let last = sealed.last().map_or(newest, |framed| &framed.listing.info.header);
        let (mut owed, mut frames) = (LastLedger::owed_after(&ledgers, last), Remains::default());
        let mut loss = None;
        if let Some(owed) = &mut owed {
            for slot in BTreeSet::from_iter(owed.slots()) {
                frames.merge(survey.remains(slot).await?);
            }
            let kept = match self.rehearse(owed, &frames, &sealed).await {
                Err(Error::State(cause)) if self.consent.force => {
                    loss = Some(format!(
                        "every receipt after a lost frame, since the state cannot be read: {cause}"
                    ));
                    AllKept::new()
                }
                kept => kept?,
            };
            frames = owed.limit_to(frames, kept);
        }
        let gap = owed.as_mut().and_then(|owed| owed.gap.take());
        Ok(Sequel { parent, ledgers, sealed, owed, gap, frames, loss })
    }

    async fn rehearse(&self, owed: &Owed, left: &Remains, sealed: &[Framed]) -> Result<AllKept> {
        if !owed.has_frames_after_gap(left) {
            return Ok(AllKept::new());
        }
        let listed = owed.frames.iter().filter_map(|it| Some((it.hash, left.frames.get(&it.hash)?.clone())));
        let rehearsal = Rehearsal {
            params: self.cluster.params.clone(),
            reorg: owed.reorg.clone(),
            remains: Remains { frames: listed.collect(), ..Remains::default() },
            sealed: Vec::from_iter(sealed.iter().flat_map(|Framed { listing, remains }| {
                listing.frames.iter().map(|frame| remains.frames[&frame.hash].clone())
            })),
        };
        let (past, slot) = (self.past.clone(), self.newest.slot());
        let run = tokio::task::spawn_blocking(move || rehearsal.run(|chain, keys| past(chain, slot, keys)));
        run.await.map_err(|panic| Error::State(panic.into()))?.map_err(Error::State)
    }

    /// The whole records that follow the newest final one, and that no reorg or restore dropped. Verifiers judge them again.
    async fn sealed(&self, marks: &[&Mark], ledgers: &[LastLedger]) -> Result<Vec<Framed>> {
        let (mut sealed, mut headers) = (Vec::new(), vec![self.newest.clone()]);
        for slot in (self.newest.slot() + 1..).take(self.cluster.params.max_unfinal_slots as usize) {
            let (remains, parent) = (self.survey.remains(slot).await?, headers[sealed.len()].hash());
            let seals = Vec::from_iter(remains.headers.iter().filter(|SlotInfo { header, .. }| {
                header.env.parent == parent && marks.iter().all(|mark| mark.allows(slot, header.env.branch))
            }));
            let has_rivals = seals.iter().any(|seal| seal.header != seals[0].header);
            let announced = if has_rivals { self.survey.announced(slot).await? } else { BTreeSet::new() };
            let framed = committed(&seals, &announced, ledgers)?.and_then(|header| {
                let record = remains.record(&header)?;
                Framed::new(self.cluster, SlotInfo { header, roots: None, is_final: false }, record)
            });
            let Some(framed) = framed else { break };
            headers.push(RecordHeader::clone(&framed.listing.info.header));
            sealed.push(framed);
        }
        let is_dropped = |pair: &[RecordHeader]| {
            LastLedger::owed_after(ledgers, &pair[0])
                .is_some_and(|owed| owed.gives_up(&pair[1], &headers[sealed.len()]))
        };
        sealed.truncate(headers.windows(2).position(is_dropped).unwrap_or(sealed.len()));
        Ok(sealed)
    }
}

/// Which of one slot's seals the log ended with. A voter's disk may have one that was never committed. But only those
/// that were are verified or `announced` to other nodes, and the newest log has all of them.
fn committed(
    seals: &[&SlotInfo],
    announced: &BTreeSet<RecordHash>,
    ledgers: &[LastLedger],
) -> Result<Option<Arc<RecordHeader>>> {
    let mut by_evidence = BTreeMap::<_, Vec<_>>::new();
    for SlotInfo { header, roots, .. } in seals {
        let has_it = |it: &&LastLedger| {
            it.ledger.listing(header.slot()).is_some_and(|held| held.info.header == *header)
        };
        let newest_log = ledgers.iter().filter(has_it).map(|it| (it.branch(), it.last)).max();
        let is_committed = roots.is_some() || announced.contains(&header.hash());
        by_evidence.entry((header.env.branch, is_committed, newest_log)).or_default().push(header.clone());
    }
    let (_, mut best) = by_evidence.pop_last().unwrap_or_default();
    best.dedup();
    if best.len() > 1 { Err(Error::TwoSeals(best[0].slot())) } else { Ok(best.pop()) }
}

/// The voters' ledgers that are of the path, and the one that the last restore wrote if that is and its mark `is_wanted`.
pub fn ledgers_of(
    survey: &Survey,
    path: &Path,
    is_wanted: impl Fn(&Mark) -> bool,
) -> Result<Vec<LastLedger>> {
    let mut ledgers = Vec::new();
    for (ledger, log) in
        survey.inventories().filter_map(|it| it.ledger.as_ref().zip(it.holdings.log.as_ref()))
    {
        let it = LastLedger { ledger: Ledger::decode(ledger)?, log: log.id, last: log.last };
        if Mark::of(it.ledger.history(), newest_final(&it.ledger)).fits(path) {
            ledgers.push(it);
        }
    }
    for (plan, mark) in survey.round.last_plans.iter().zip(&survey.evidence.restores) {
        if let Some(ledger) = plan.ledger().filter(|_| mark.fits(path) && is_wanted(mark)) {
            ledgers.push(LastLedger { ledger: Ledger::decode(ledger)?, log: u64::MAX, last: (0, 0) });
        }
    }
    Ok(ledgers)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        holdings::Holdings,
        plan::Plan,
        round::{Inventory, PIECES, Round},
    };
    use flotilla_log_server::testing::archive_in;
    use flotilla_net::testing::{cluster, specs};
    use flotilla_protocol::{Params, cluster::Role};

    #[tokio::test]
    async fn a_plan_keeps_the_seal_that_a_chain_node_gathered_and_not_a_voters_rival() {
        let cluster = cluster(Params { chains: 1, ..Params::default() }, specs(Role::Log, 1));
        let after = |parent: &RecordHeader, timestamp| SlotInfo {
            header: RecordHeader::empty(parent.child(0, timestamp), 1).into(),
            roots: None,
            is_final: false,
        };
        let newest = SlotInfo { is_final: true, ..after(&RecordHeader::genesis(&cluster.params), 1) };
        for timestamps in [[2, 3], [3, 2]] {
            let dir = tempfile::tempdir().unwrap();
            let archive = archive_in(&[dir.path()], &cluster.params);
            archive.write(newest.clone(), Remains::default().record(&newest.header).unwrap()).await.unwrap();
            let [announced, rival] = timestamps.map(|timestamp| after(&newest.header, timestamp));
            let of_voter = Ledger::genesis(cluster.params.clone(), Vec::new()).encode();
            let mut round = Round::open(&archive).await.unwrap();
            for (node, seal, ledger) in [("chain-0", &announced, None), ("log-0", &rival, Some(of_voter))] {
                let piece = Remains { headers: vec![seal.clone()], ..Remains::default() };
                let pieces = [(2, archive.leave(PIECES, 2, &piece).await.unwrap())].into();
                let holdings = Holdings::default();
                let inventory = Inventory { disk: node.into(), holdings, ledger, pieces, unused_branch: 1 };
                round.inventories.insert(node.into(), inventory);
            }
            let past: PastState = Arc::new(|_, _, _| unreachable!("no frame is lost"));
            let plan = Plan::make(&cluster, &round, &[], Consent::default(), &past).await.unwrap();
            let ledger = Ledger::decode(plan.ledger().unwrap()).unwrap();
            assert_eq!(ledger.listing(2).unwrap().info.header, announced.header);
        }
    }

    #[test]
    fn evidence_chooses_between_two_seals_whatever_their_order() {
        let seal = |frames| SlotInfo {
            header: RecordHeader { frames, ..RecordHeader::genesis(&Params::default()) }.into(),
            roots: None,
            is_final: false,
        };
        let (of_voter, other) = (seal(0), seal(1));
        let verified = SlotInfo { roots: Some([].into()), ..other.clone() };
        let voter =
            [LastLedger { ledger: Ledger::genesis(Params::default(), Vec::new()), log: 0, last: (1, 1) }];
        for is_reversed in [false, true] {
            let choose = |rival, announced: Option<&SlotInfo>, ledgers| {
                let seals = if is_reversed { [rival, &of_voter] } else { [&of_voter, rival] };
                let announced = announced.iter().map(|it| it.header.hash()).collect();
                committed(&seals, &announced, ledgers).ok().map(|chosen| chosen.unwrap().frames)
            };
            assert_eq!(choose(&other, Some(&other), &voter[..]), Some(1));
            assert_eq!(choose(&verified, None, &voter), Some(1));
            assert_eq!(choose(&other, None, &voter), Some(0));
            assert_eq!(choose(&other, None, &[]), None);
        }
    }
}
