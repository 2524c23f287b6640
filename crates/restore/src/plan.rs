//! What one run decides for every machine, and how each applies that.

use crate::{
    PastState,
    decide::{Choice, Consent, missing_before},
    disk::{Disk, node_of},
    error::{Cause, Error, Result},
    holdings::{Holdings, Mark},
    owed::Gap,
    remains::{Framed, Remains},
    revocations,
    round::{Inventory, PIECES, Round},
    sequel::{Fork, Sequel},
    settings::Chosen,
    survey::Survey,
    tree::{Path, Point, WINDOW},
};
use alloy_primitives::B256;
use flotilla_archive::Archive;
use flotilla_log::ledger::{FinalBranches, History, HistoryId, Ledger};
use flotilla_log_server::server::offline::{NewVoter, restored_ledger};
use flotilla_protocol::{Slot, SlotInfo, Split, cluster::Cluster, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};

/// Stored reports have these words.
const SET_ASIDE: &str = "archived records are damaged or not of this history, and are set aside";

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    /// Of the history that goes on. Its base is the newest final record.
    pub(crate) mark: Mark,
    pub(crate) newest_archived: Slot,
    /// By disk, a digest of the holdings that the decision rests on.
    gathered: BTreeMap<String, B256>,
    /// What the operator named the history by.
    named: Option<Point>,
    misfits: BTreeSet<String>,
    /// `None` if the voters keep their logs.
    log: Option<NewLog>,
    report: String,
}

/// What every voter starts from.
#[derive(Clone, Serialize, Deserialize)]
struct NewLog {
    ledger: Vec<u8>,
    /// The slots and names of the remains that have its sealed records and its frames.
    pieces: Vec<(Slot, String)>,
}

/// The transactions that a restored log does not redo.
pub struct Void {
    pub history: HistoryId,
    /// One for each, with its signed bytes in hex or `lost`. `None` if none is known.
    pub lines: Option<String>,
    /// The histories whose lists no longer hold, since their logs never served.
    pub replaced: Vec<HistoryId>,
}

fn void_folder(history: HistoryId) -> String {
    format!("void-{history}")
}

fn replaces_folder(history: HistoryId) -> String {
    format!("replaces-{history}")
}

/// That of the restore which began a history.
pub async fn gap_of(archive: &Archive, history: HistoryId) -> Result<Option<Gap>> {
    only_in(archive, &void_folder(history)).await
}

async fn only_in<T: DeserializeOwned>(archive: &Archive, folder: &str) -> Result<Option<T>> {
    let Some((_, name)) = archive.left(folder).await?.pop() else { return Ok(None) };
    Ok(Some(archive.take(folder, &name).await?))
}

fn digest(holdings: &Holdings) -> B256 {
    codec::digest("holdings", holdings)
}

impl Plan {
    /// Decides, makes the archive hold that history alone, and leaves the plan there.
    pub(crate) async fn make(
        cluster: &Cluster,
        round: &Round<'_>,
        without: &[String],
        consent: Consent,
        past: &PastState,
    ) -> Result<Self> {
        let mut survey = Survey::of(cluster, round, consent).await?;
        let choice = survey.decide(consent).await?;
        let (path, end) = (survey.evidence.tree.path(choice.end), choice.end.slot);
        let mut report = String::from_iter(choice.losses.iter().map(|loss| format!("LOST: {loss}\n")));
        let incomplete = round.incomplete(|chosen, _| path.contains(chosen));
        if !incomplete.is_empty() {
            return Err(Error::NotGathered(incomplete.iter().map(|disk| node_of(disk).into()).collect()));
        }
        let revoked = revocations::believed(round).await?;
        if choice.intact.is_none() {
            revocations::check_others(cluster, round, without, &revoked).await?;
        }
        round.note_choice(choice.end, consent.to, survey.evidence.tree.tips().count() > 1).await?;
        if let count @ 1.. = survey.keep_only(&path).await? {
            report += &format!("{count} {SET_ASIDE}\n");
        }
        if let count @ 1.. = survey.skimmed.len() as u64 * WINDOW {
            report += &format!(
                "{count} old records are listed and linked, but only every {WINDOW}th header was read\n"
            );
        }
        if let count @ 1.. = survey.unreadable.len() {
            report += &format!("{count} old records are out of reach, and were not checked\n");
        }
        let (history, log) = match &choice.intact {
            Some(voter) => {
                report += &format!("{voter} is not behind, and has slot {end} as final, so its log goes on");
                let mut marks = survey.evidence.disks[voter].marks.iter();
                (marks.find_map(|mark| mark.history).unwrap_or_default(), None)
            }
            None => {
                let newest = round.archive.info(end).await?;
                assert_eq!(newest.header.hash(), choice.end.hash, "the archive has the kept history alone");
                let fork =
                    Fork { cluster, survey: &survey, choice: &choice, newest: &newest.header, past, consent };
                let mut sequel = fork.sequel().await?;
                report.extend(sequel.loss.iter().map(|loss| format!("LOST: {loss}\n")));
                let gap = sequel.gap.take();
                let (mut ledger, pieces, redone) = new_log(cluster, &survey, &choice, newest, sequel).await?;
                // A key stays revoked whichever history is kept. A list that the log would have refused is left out.
                revoked.iter().for_each(|list| _ = ledger.revoke(list));
                if let Some(gap) = gap {
                    round.archive.leave(&void_folder(ledger.history().id), 0, &gap).await?;
                    report += &format!("{gap}\n");
                }
                if let replaced @ [_, ..] = &survey.earlier.histories[..] {
                    round.archive.leave(&replaces_folder(ledger.history().id), 0, &replaced).await?;
                }
                report += &format!(
                    "it starts with these settings:\n{}\n",
                    cluster.params.settings(ledger.settings())
                );
                let calls = &ledger.priorities().calls;
                report.extend(calls.iter().map(|call| format!("priority    {call}\n")));
                report += &summary(&path, choice.bases.needed_from, &ledger, redone);
                (ledger.history(), Some(NewLog { ledger: ledger.encode(), pieces }))
            }
        };
        let gathered = survey.evidence.disks.iter().map(|(node, it)| (node.clone(), digest(it))).collect();
        let mark = Mark::of(history, Some(choice.end));
        let mut plan = Self {
            mark,
            newest_archived: end,
            gathered,
            named: consent.to,
            misfits: choice.misfits,
            log,
            report,
        };
        round.close(&mut plan).await?;
        Ok(plan)
    }

    /// Whether these disks have nothing that the decision did not weigh, and the operator asks for no other.
    pub(crate) fn is_for(&self, disks: &[Disk], consent: Consent) -> bool {
        let is_weighed = |disk: &Disk| self.weighed(&disk.node.name, &disk.holdings) || self.is_applied(disk);
        let is_as_asked = self.log.is_some() || !consent.force && !consent.replace_log;
        is_as_asked
            && [None, self.named, self.mark.base].contains(&consent.to)
            && disks.iter().all(is_weighed)
    }

    /// The names that it has for a node's disks which hold just this.
    fn names_of(&self, node: &str, holdings: &Holdings) -> Vec<&String> {
        let digest = digest(holdings);
        let same = self.gathered.iter().filter(|(disk, held)| node_of(disk) == node && **held == digest);
        same.map(|(disk, _)| disk).collect()
    }

    fn weighed(&self, node: &str, holdings: &Holdings) -> bool {
        !self.names_of(node, holdings).is_empty() || holdings.is_blank()
    }

    /// Whether the decision weighed a disk that held just this.
    pub(crate) fn rests_on(&self, inventory: &Inventory) -> bool {
        !self.names_of(node_of(&inventory.disk), &inventory.holdings).is_empty()
    }

    fn is_misfit(&self, Disk { node, holdings, .. }: &Disk) -> bool {
        self.names_of(&node.name, holdings)
            .into_iter()
            .chain([&node.name])
            .any(|it| self.misfits.contains(it))
    }

    /// Whether the disk has something that the decision neither weighed nor wrote.
    pub(crate) fn missed(&self, inventory: &Inventory) -> bool {
        !self.weighed(node_of(&inventory.disk), &inventory.holdings)
            && inventory.ledger.as_ref() != self.ledger()
    }

    /// The one that it writes, encoded.
    pub(crate) fn ledger(&self) -> Option<&Vec<u8>> {
        self.log.as_ref().map(|log| &log.ledger)
    }

    /// Whether its history has this record. The plan must stand, so that the archive holds that history alone.
    pub(crate) async fn keeps(&self, archive: &Archive, Point { slot, hash }: Point) -> Result<bool> {
        if slot > self.newest_archived {
            return Ok(false);
        }
        Ok(match archive.hash_of(slot).await? {
            Some(kept) => kept == hash,
            None if archive.hash_of(slot + 1).await?.is_none() => false,
            None => archive.info(slot + 1).await?.header.env.parent == hash,
        })
    }

    /// The names of what it brought back of an unfinal slot. The next restore may have no disk with that.
    pub(crate) fn pieces(&self, slot: Slot) -> impl Iterator<Item = &String> {
        self.log.iter().flat_map(|log| &log.pieces).filter(move |(of, _)| *of == slot).map(|(_, name)| name)
    }

    fn is_applied(&self, disk: &Disk) -> bool {
        self.log.as_ref().zip(disk.ledger()).is_some_and(|(log, ledger)| log.ledger == ledger.encode())
    }

    /// `None` if the voters keep their logs.
    pub async fn void(&self, archive: &Archive) -> Result<Option<Void>> {
        let Some(History { id, .. }) = self.mark.history.filter(|_| self.log.is_some()) else {
            return Ok(None);
        };
        let replaced = only_in(archive, &replaces_folder(id)).await?.unwrap_or_default();
        Ok(Some(Void { history: id, lines: gap_of(archive, id).await?.map(|gap| gap.lines()), replaced }))
    }

    pub(crate) fn has_set_records_aside(&self) -> bool {
        self.report.contains(SET_ASIDE)
    }

    /// The lines of its report that say what it gives up.
    pub fn losses(&self) -> impl Iterator<Item = &str> {
        self.report.lines().filter(|line| line.starts_with("LOST:"))
    }

    /// It may be repeated. Gives a report, whose last line is the same on every machine.
    pub async fn apply(&self, archive: &Archive, disks: Vec<Disk<'_>>) -> Result<String> {
        let mut report = String::new();
        for disk in disks.into_iter().filter(|disk| !self.is_applied(disk)) {
            let (node, data_dir) = (disk.node, disk.data_dir.clone());
            let log = self.log.as_ref().filter(|_| node.voter);
            let change = async {
                // A node that used to vote may not keep the old log either.
                if (self.log.is_some() && (node.voter || disk.ledger().is_some()) || self.is_misfit(&disk))
                    && let Some(kept) = disk.set_aside()?
                {
                    report += &format!("{}: its earlier data is kept in {}\n", node.name, kept.display());
                }
                if let Some(NewLog { ledger, pieces }) = log {
                    let voter = NewVoter::create(&data_dir).await?;
                    for (_, name) in pieces {
                        voter.add(archive.take::<Remains>(PIECES, name).await?.frames.values()).await?;
                    }
                    voter.finish(&Ledger::decode(ledger)?).await?;
                }
                Ok::<_, Cause>(())
            };
            change.await.map_err(|cause| Error::Write { node: node.name.clone(), cause })?;
        }
        Ok(report + &self.report)
    }
}

/// The restored ledger, the names of its frames in the archive, and how many transactions it redoes.
async fn new_log(
    cluster: &Cluster,
    survey: &Survey<'_>,
    choice: &Choice,
    newest: SlotInfo,
    Sequel { parent, ledgers, sealed, owed, frames, .. }: Sequel,
) -> Result<(Ledger, Vec<(Slot, String)>, u64)> {
    let (round, path) = (survey.round, survey.evidence.tree.path(choice.end));
    let last = sealed.last().map_or(&newest, |framed| &framed.listing.info).header.clone();
    let (mut listings, mut pieces) = (Vec::new(), Vec::new());
    for Framed { listing, remains } in sealed {
        let slot = listing.info.header.slot();
        pieces.push((slot, round.archive.leave(PIECES, slot, &remains).await?));
        listings.push(listing);
    }
    for (slot, frames) in frames.into_slots() {
        pieces.push((slot, round.archive.leave(PIECES, slot, &frames).await?));
    }
    let redone = owed.as_ref().map_or(0, |owed| owed.reorg.redo.transactions());
    let owed = owed.filter(|_| redone > 0).map(|owed| (owed.reorg, owed.frames));

    let drawn = Vec::from_iter(round.inventories.values().map(|inventory| inventory.unused_branch));
    let used = survey.evidence.marks().map(|mark| mark.branch).fold(survey.highest_branch, Ord::max);
    let (fork, branch) = ((last.slot(), last.hash()), drawn.iter().copied().fold(used + 1, Ord::max));
    let history = History { id: HistoryId::of(&(&drawn, fork)), parent: parent.id, fork, branch };
    let times = Vec::from_iter(listings.iter().map(|listing| listing.info.header.env.timestamp));
    let mut ledger = restored_ledger(cluster, history, newest, listings, owed, splits(cluster, &path));
    ledger.set_final_branches(branches_of(&path));
    let pauses = path.pauses(cluster.params.slot_ms, times.into_iter().chain([ledger.latest_timestamp()]));
    let chosen = Chosen::up_to(survey, choice.tip).await?;
    let newest = if choice.end == choice.tip { &ledgers } else { &chosen.ledgers };
    ledger.keep_time_allowance_of(newest.iter().map(|last| &last.ledger), pauses.into_iter());
    ledger.keep_priorities(chosen.priorities);
    ledger.keep_settings(chosen.settings);
    Ok((ledger, pieces, redone))
}

fn branches_of(path: &Path) -> FinalBranches {
    let mut branches = FinalBranches::default();
    for (span, header) in path.spans().filter_map(|span| Some((span, span.header.as_ref()?))) {
        branches.note(span.first, header.branch);
        branches.note(span.last.slot, header.branch);
    }
    branches
}

/// When chains were split into the config's shards, oldest first.
fn splits(cluster: &Cluster, path: &Path) -> Vec<Split> {
    let chains = cluster.params.all_chains();
    let now = Vec::from_iter(chains.iter().map(|chain| cluster.shard_bits(chain)));
    let known =
        path.spans().filter_map(|span| Some((span.first, span.header.as_ref()?.shard_bits.as_ref()?)));
    let (starts, mut splits) = (Vec::from_iter(known.chain([(path.tip.slot + 1, &now)])), Vec::new());
    for ((_, before), (changed, after)) in starts.iter().zip(&starts[1..]) {
        for (chain, &bits) in chains.iter().zip(*before) {
            let is_split = bits < after[chain.index()].min(now[chain.index()]);
            splits.extend(is_split.then(|| Split { chain, bits, through: changed - 1 }));
        }
    }
    splits
}

fn summary(path: &Path, first: Slot, ledger: &Ledger, redone: u64) -> String {
    let (last, sealed, history) = (path.tip.slot, ledger.sealed_slot(), ledger.history());
    let timestamp = path.at(last).and_then(|span| span.header.as_ref()).map_or(0, |header| header.timestamp);
    let mut text =
        format!("slots {first} to {last} are whole and final; the last has timestamp {timestamp}\n");
    if first > 1 {
        let missing = missing_before(path, first);
        text += &format!(
            "of the records before, only the headers were read; the archive lacks {missing} of those\n"
        );
    }
    text + &format!(
        "transactions from after slot {sealed} are redone if a disk had them, as after a reorg. The others' receipts \
         are void, and they can be sent again\n\
         restored to slot {last}, with {} more that are sealed and {redone} transactions to redo, as history {}",
        sealed - last,
        history.id
    )
}
