//! Lists the histories that could be kept, and takes one only if it is the only one or the operator names it. There
//! is no I/O here. Neither length, nor branch, nor time ever chooses between histories.

use crate::{
    disk::node_of,
    holdings::{Holdings, Mark, VoterLog},
    tree::{Gap, Path, Point, Tree, only},
};
use flotilla_chain::{Soundness, snapshot_sources};
use flotilla_commit::Place;
use flotilla_protocol::{Branch, Shard, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// What the operator has allowed.
#[derive(Clone, Copy, Default)]
pub struct Consent {
    /// Keep the history that has this record. If the restored one ends there, this accepts its losses too.
    pub to: Option<Point>,
    /// Accept the losses of the only history.
    pub force: bool,
    /// Write a new log although a voter's could go on.
    pub replace_log: bool,
    /// The bridge may have paid for this record, so nothing allows giving it up.
    pub checkpoint: Option<Point>,
    /// How far after its parent the time of a slot is sought, if release 0.2.0 or an earlier one stored it.
    pub longest_stop_days: u16,
    /// Nor these, the newest that the bridge's attesters may have signed.
    pub attested: [Option<Point>; 5],
    /// The bridge would pay for records that nobody has named, so nothing allows a restore.
    pub has_unknown_signatures: bool,
}

impl Consent {
    /// The records that the history must keep.
    pub(crate) fn bridged(self) -> impl Iterator<Item = Point> {
        self.checkpoint.into_iter().chain(self.attested.into_iter().flatten())
    }
}

pub struct Snapshot {
    pub name: String,
    pub record: Point,
    /// The first record that a node needs if it starts from this.
    pub from: Slot,
    /// `None` until it has been read, and it counts as whole until then.
    pub soundness: Option<Soundness>,
}

pub struct Evidence {
    /// It has each disk's newest final record and each mark's base, and spans end just before each mark's `from`
    /// and at the slots of [`Consent::to`] and [`Consent::bridged`].
    pub tree: Tree,
    /// By the node's name, or by each disk's if it has several. Nothing shows which of those it will run on, so each is
    /// a witness, but what only one has is not counted on to stay.
    pub disks: BTreeMap<String, Holdings>,
    /// By the same names, how far each voter's disk has come, with what it accepted in an open stream.
    pub places: BTreeMap<String, Place>,
    /// The disks that [earlier](crate::earlier) restores saw, each with its name. They are only witnesses.
    pub earlier: Vec<(String, Holdings)>,
    /// The highest branch on which any log is known to have served.
    pub served: Branch,
    /// Of the history that the last restore kept. Merged archives can have several.
    pub restores: Vec<Mark>,
    /// Oldest first.
    pub snapshots: BTreeMap<Shard, Vec<Snapshot>>,
    /// All that the network has.
    pub shards: Vec<Shard>,
    /// The newest slot that an archive has an object for, whole or not.
    pub newest_archived: Slot,
    /// The gaps whose next anchor could not be read, and why.
    pub unread_anchors: Vec<(Gap, String)>,
}

/// How one history can go on.
#[derive(Debug)]
pub struct Choice {
    /// The newest final record that is kept.
    pub end: Point,
    /// The newest that the history is known to have had.
    pub tip: Point,
    /// A voter whose log goes on as it is. With none, every voter gets a new log.
    pub intact: Option<String>,
    pub bases: Bases,
    /// The disks whose data must be set aside.
    pub misfits: BTreeSet<String>,
    pub losses: Vec<String>,
}

/// Where shards start from.
#[derive(Debug)]
pub struct Bases {
    /// No node needs a record before this one.
    pub needed_from: Slot,
    /// Places in [`Evidence::snapshots`].
    pub snapshots: Vec<(Shard, usize)>,
    /// Whether the archive alone can give every shard its state and its index.
    is_complete: bool,
}

/// Each text lists the histories.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(
        "{0} is not behind, and has slot {1} as final. Start the nodes as usual, and the others copy from it. If \
         `flotilla status` then asks for it, run `flotilla vouch`. To write a new log all the same, add --replace-log"
    )]
    NotBehind(String, Slot),
    #[error(
        "no history can be restored: that needs whole records from slot 1, from a snapshot of each shard or from the \
         chain nodes' state{0}"
    )]
    Nothing(String),
    #[error(
        "the disks and the archive have several histories, or parts that no hash links. Put back any record that \
         exists elsewhere, or name the one to keep with --to, which gives up the others:{0}"
    )]
    Several(String),
    #[error(
        "some of what was final cannot be brought back. Put back any disk or record that exists elsewhere. Only then \
         give it up, with --force or --to:{0}"
    )]
    Loss(String),
    #[error("--to must name a record that just one history has, and that can be brought back:{0}")]
    NoSuchChoice(String),
    #[error(
        "the history to keep lacks the bridge's last checkpoint, {0}, so its users could withdraw the same money \
         twice. Put back a disk or archive that has that record:{1}"
    )]
    LacksCheckpoint(Point, String),
    #[error(
        "the history to keep lacks {0}, which an attester has and may have signed, so its users could withdraw the same \
         money twice. Put back a disk or archive that has that record. Or else stop the attesters, and have the portal's \
         owner pause it:{1}"
    )]
    LacksAttested(Point, String),
    #[error(
        "not all five attesters say what they may have signed, so users could withdraw the same money twice. Start them \
         with their data and let them catch up, or have the portal's owner pause it, and wait until Ethereum has finalized that"
    )]
    UnknownSignatures,
}

impl Evidence {
    pub fn decide(&self, consent: Consent) -> Result<Choice, Refusal> {
        let mut choices = self.choices(consent);
        let list = || String::from_iter(self.histories().iter().map(|path| self.describe(path, consent)));
        let is_sole =
            matches!(&self.histories()[..], [path] if self.marks().all(|mark| self.admits(path, mark)));
        let choice = match (consent.to, choices.pop()) {
            (None, None) => return Err(Refusal::Nothing(list())),
            (None, Some(_)) if !is_sole => return Err(Refusal::Several(list())),
            (Some(_), None) => return Err(Refusal::NoSuchChoice(list())),
            (_, Some(choice)) => choice,
        };
        if let Some(lacked) = consent.checkpoint.filter(|it| !self.tree.path(choice.end).contains(*it)) {
            return Err(Refusal::LacksCheckpoint(lacked, list()));
        }
        if let Some(lacked) = consent.bridged().find(|it| !self.tree.path(choice.end).contains(*it)) {
            return Err(Refusal::LacksAttested(lacked, list()));
        }
        if !choice.losses.is_empty() && !consent.force && consent.to != Some(choice.end) {
            return Err(Refusal::Loss(list()));
        }
        match choice.intact {
            Some(voter) if is_sole && choice.misfits.is_empty() => {
                Err(Refusal::NotBehind(voter, choice.end.slot))
            }
            _ if consent.has_unknown_signatures => Err(Refusal::UnknownSignatures),
            _ => Ok(choice),
        }
    }

    /// With [`Consent::to`], just the one that ends at that record, or else that of the only history which has it.
    pub fn choices(&self, consent: Consent) -> Vec<Choice> {
        let histories = self.histories();
        let mut all = histories.iter().filter_map(|path| self.choice(path, consent));
        let Some(to) = consent.to else { return all.collect() };
        let with_record = || self.choice(only(histories.iter().filter(|path| path.contains(to)))?, consent);
        Vec::from_iter(
            all.find(|it| it.end == to).or_else(|| with_record().filter(|it| it.end.slot > to.slot)),
        )
    }

    pub fn marks(&self) -> impl Iterator<Item = &Mark> {
        self.witnesses().flat_map(|(_, disk)| &disk.marks).chain(&self.restores)
    }

    pub fn witnesses(&self) -> impl Iterator<Item = (&String, &Holdings)> {
        self.disks.iter().chain(self.earlier.iter().map(|(name, disk)| (name, disk)))
    }

    /// A restore that never served is no rival of a history that would be restored to the same record again.
    fn admits(&self, path: &Path, mark: &Mark) -> bool {
        mark.fits(path)
            || mark.branch > self.served && self.rebuild(path).is_some_and(|it| Some(it.end) == mark.base)
    }

    /// One for each tip, and one for each mark that fits none of those, which ends where it parts from them.
    fn histories(&self) -> Vec<Path<'_>> {
        let paths = Vec::from_iter(self.tree.tips().map(|tip| self.tree.path(tip)));
        let mut tips = BTreeSet::from_iter(self.tree.tips());
        for mark in self.marks().filter(|mark| !paths.iter().any(|path| self.admits(path, mark))) {
            for path in paths.iter().filter(|path| mark.base.is_none_or(|base| path.contains(base))) {
                tips.extend(path.spans().map(|span| span.last).rfind(|last| last.slot < mark.from));
            }
        }
        tips.into_iter().map(|tip| self.tree.path(tip)).collect()
    }

    /// What may be the older part of a history is no choice while a later part can be restored. Otherwise that is a loss.
    fn choice(&self, path: &Path, consent: Consent) -> Option<Choice> {
        let mut choice = self.choice_alone(path, consent)?;
        if let Some((gap, cause)) = self.unread_anchors.iter().find(|(gap, _)| path.begins_after(gap)) {
            choice.losses.push(format!(
                "the anchor of slot {} cannot be read, so the records behind that gap are set aside, though they may be \
                 of this history ({cause})",
                gap.anchor
            ));
        }
        for later in self.later_parts(path) {
            if self.choice_alone(&later, consent).is_some() {
                return None;
            }
            choice.losses.push(format!(
                "slots {} to {} were final, and may be of this history, but too little is left of them",
                path.tip.slot + 1,
                later.tip.slot
            ));
        }
        Some(choice)
    }

    /// The paths beyond a gap that neither a hash nor a restore's branch shows to be of another history.
    fn later_parts(&self, path: &Path) -> Vec<Path<'_>> {
        let is_telling = |mark: &&Mark| mark.fits(path) && mark.branch <= self.served;
        let marks = || self.marks().filter(is_telling).map(|mark| Mark { base: None, ..*mark });
        let paths = self.tree.tips().map(|tip| self.tree.path(tip));
        paths.filter(|later| later.may_follow(path) && marks().all(|mark| mark.fits(later))).collect()
    }

    fn choice_alone(&self, path: &Path, consent: Consent) -> Option<Choice> {
        let intact = self.resume(path).filter(|_| !consent.force && !consent.replace_log);
        intact.or_else(|| self.rebuild(path)).filter(|_| path.is_ours)
    }

    fn nodes_where(&self, is_chosen: impl Fn(&Holdings) -> bool) -> BTreeSet<String> {
        self.disks.iter().filter(|(_, disk)| is_chosen(disk)).map(|(name, _)| name.clone()).collect()
    }

    /// Whether this holds of some node, whichever of its disks it runs on.
    fn some_node(&self, holds: impl Fn(&Holdings) -> bool) -> bool {
        let mut nodes = BTreeMap::new();
        self.disks.iter().for_each(|(name, disk)| *nodes.entry(node_of(name)).or_insert(true) &= holds(disk));
        nodes.into_values().any(|holds| holds)
    }

    /// Goes on with a log that has all that any disk of this history has seen, and whose frames are all left.
    fn resume(&self, path: &Path) -> Option<Choice> {
        let is_on_path = |disk: &Holdings| {
            disk.newest_final.is_none_or(|it| path.contains(it))
                && disk.marks.iter().all(|mark| mark.fits(path))
        };
        let sealed = self.witnesses().filter(|(_, disk)| is_on_path(disk)).map(|(_, disk)| disk.sealed);
        let seen =
            sealed.chain(self.marks().filter(|mark| mark.fits(path)).map(|mark| (mark.branch, 0))).max()?;
        let is_level = |disk: &Holdings| !disk.is_damaged && disk.newest_final == Some(path.tip);
        let (voter, log) = (self.disks.iter().filter(|(_, disk)| is_level(disk)))
            .filter_map(|(name, disk)| {
                Some((name, disk.log.as_ref().filter(|log| log.has_served && log.voters.contains(name))?))
            })
            .max_by_key(|(_, log)| log.sealed)?;
        let can_join = |other: &VoterLog| other.id == log.id || other.id == 0 && !other.has_served;
        let fits = |disk: &Holdings| is_on_path(disk) && disk.log.as_ref().is_none_or(can_join);
        let is_left = |frame| self.some_node(|it| it.frames.contains(frame) && !it.is_damaged && fits(it));
        let is_intact = log.sealed >= seen
            && path.tip.slot >= self.newest_of(path)
            && log.needs.iter().all(is_left)
            && !self.strands_receipts(log, fits);
        is_intact.then(|| Choice {
            end: path.tip,
            tip: path.tip,
            intact: Some(voter.clone()),
            bases: Bases { needed_from: path.tip.slot + 1, snapshots: Vec::new(), is_complete: true },
            misfits: self.nodes_where(|disk| !fits(disk)),
            losses: Vec::new(),
        })
    }

    /// Whether, of the disks that fit, only one that this log will not hear from has the newest receipts.
    fn strands_receipts(&self, log: &VoterLog, fits: impl Fn(&Holdings) -> bool) -> bool {
        let place_of = |name| self.places.get(name).map(|place| (place.branch, *place));
        let mut heard = BTreeMap::new();
        for (name, disk) in
            self.disks.iter().filter(|(name, _)| log.voters.iter().any(|it| it == node_of(name)))
        {
            // Nothing shows which of its disks a node will run on.
            let place = place_of(name).filter(|_| fits(disk) && !disk.is_damaged);
            heard.entry(node_of(name)).and_modify(|least| *least = place.min(*least)).or_insert(place);
        }
        let furthest =
            self.disks.iter().filter(|(_, disk)| fits(disk)).filter_map(|(name, _)| place_of(name));
        furthest.max() > heard.into_values().max().flatten()
    }

    /// The newest slot that may have been final in this history. A damaged record that is past every tip may be anyone's.
    fn newest_of(&self, path: &Path) -> Slot {
        let is_past_all = self.tree.tips().all(|tip| tip.slot < self.newest_archived);
        if is_past_all { self.newest_archived } else { path.tip.slot }
    }

    /// Goes on from the newest run of whole records within which every shard can get its state.
    fn rebuild(&self, path: &Path) -> Option<Choice> {
        let with_bases = |(first, end): (Slot, Point)| Some((first, end, self.bases(path, first, end.slot)?));
        let (first, end, bases) = path.runs().into_iter().rev().find_map(with_bases)?;
        let (mut losses, newest) = (Vec::new(), self.newest_of(path));
        if newest > end.slot {
            losses.push(format!(
                "slots {} to {newest} were final, but the archive lacks this history's slot {0}, and no disk has all of it",
                end.slot + 1
            ));
        }
        if !bases.is_complete {
            losses.push(format!(
                "{} records before slot {first} are missing. Their effects stay, but they cannot be read, and a chain \
                 node that loses its disk may be unable to rebuild it",
                missing_before(path, first)
            ));
        }
        for (node, _) in self.witnesses().filter(|(_, disk)| disk.hides_finals) {
            losses
                .push(format!("the data of {node} is damaged, and may have final slots after {}", end.slot));
        }
        let is_kept = |point: Point| (first..=end.slot).contains(&point.slot) && path.contains(point);
        let misfits = self.nodes_where(|disk| disk.is_damaged || !disk.newest_final.is_none_or(is_kept));
        Some(Choice { end, tip: path.tip, intact: None, bases, misfits, losses })
    }

    /// `None` if some shard has no way to its state within these slots.
    fn bases(&self, path: &Path, first: Slot, last: Slot) -> Option<Bases> {
        let is_within = |point: &Point| (first..=last).contains(&point.slot) && path.contains(*point);
        let heads = self.disks.values().filter_map(|disk| Some(disk.newest_final.filter(is_within)?.slot));
        let mut bases =
            Bases { needed_from: heads.fold(last, Ord::min), snapshots: Vec::new(), is_complete: true };
        let is_kept = |disk: &Holdings| disk.newest_final.as_ref().is_some_and(is_within);
        let mut stored = BTreeSet::from_iter(self.disks.values().flat_map(|disk| &disk.shards).copied());
        stored.retain(|shard| self.some_node(|disk| is_kept(disk) && disk.shards.contains(shard)));
        let stored = Vec::from_iter(stored);
        let is_usable = |it: &Snapshot| {
            is_within(&it.record) && it.from >= first && it.soundness != Some(Soundness::Useless)
        };
        let newest_of = |source| Some((source, self.snapshots.get(&source)?.iter().rposition(is_usable)?));
        for &shard in &self.shards {
            let place = snapshot_sources(shard).find_map(newest_of);
            bases.snapshots.extend(place);
            match place.map(|(source, index)| &self.snapshots[&source][index]) {
                Some(whole) if whole.soundness != Some(Soundness::StateOnly) => {
                    bases.needed_from = bases.needed_from.min(whole.from)
                }
                None if first > 1 && !shard.is_covered_by(&stored) => return None,
                _ => (bases.needed_from, bases.is_complete) = (first, first == 1),
            }
        }
        Some(bases)
    }

    fn describe(&self, path: &Path, consent: Consent) -> String {
        let choice = self.choice(path, consent);
        let mut text = match &choice {
            Some(choice) => format!("\n  --to {}", choice.end),
            None if self.choice_alone(path, consent).is_some() => {
                "\n  (this one may be just the older part of another, so keeping it could undo final slots)"
                    .into()
            }
            None if path.is_ours => "\n  (too little is left of this one to restore it)".into(),
            None => "\n  (this one may be another cluster's: nothing ties it to this network)".into(),
        };
        let mut line = |line: String| text += &format!("\n      {line}");
        line(format!("its newest final record is {}", path.tip));
        if let Some(header) = path.at(path.tip.slot).and_then(|span| span.header.as_ref()) {
            line(format!("that is on branch {}, with timestamp {}", header.branch, header.timestamp));
        }
        if let Some(span) = path.spans().rfind(|span| span.sources.archives != 0) {
            line(format!("the archive has it up to slot {}", span.last.slot));
        }
        let holders = Vec::from_iter(self.disks.iter().filter_map(|(node, disk)| {
            Some(format!("{node} (to slot {})", disk.newest_final.filter(|it| path.contains(*it))?.slot))
        }));
        if !holders.is_empty() {
            line(format!("it is on the disks of {}", holders.join(", ")));
        }
        let named =
            |fits| self.marks().filter(move |mark| mark.fits(path) == fits).filter_map(|mark| mark.history);
        if let Some(own) = named(true).max_by_key(|history| (history.branch, history.fork)) {
            line(format!(
                "it is history {}, which followed {} after slot {}",
                own.id, own.parent, own.fork.0
            ));
        }
        if !self.restores.is_empty() && !self.restores.iter().any(|mark| mark.fits(path)) {
            line("the last restore did not keep it".into());
        }
        choice.iter().flat_map(|choice| &choice.losses).for_each(|loss| line(loss.clone()));
        text
    }
}

/// How many records before `slot` nobody has whole.
pub fn missing_before(path: &Path, slot: Slot) -> u64 {
    let whole = path.runs().into_iter().map(|(first, last)| (last.slot + 1).min(slot).saturating_sub(first));
    slot - 1 - whole.sum::<u64>()
}
