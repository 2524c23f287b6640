//! Judges each receipt as it is given, and each entry as it is synced, by the bytes that the log's disks have synced.
//!
//! It takes no node's word for a copy, and knows nothing of shares or acknowledgements. Only [`copies`] knows how frames
//! are stored. Bytes count from their sync on, even if a fault has since destroyed them, since that loss is among those
//! that they had to outlast.

mod copies;

pub use copies::Copies;

use super::{
    os::{self, Host},
    run,
};
use copies::{Frame, Synced};
use flotilla_probe::{Receipt, Step};
use flotilla_protocol::{Branch, Epoch, Reorg, Slot};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::{LazyLock, Mutex},
    time::Duration,
};

/// How long after a reorg's commit a running gateway may still confirm a receipt that it revoked. It writes none once the
/// reorg is acknowledged.
const STALE_RECEIPT: Duration = Duration::from_millis(1_100);
/// A pause can come between a check of the clock and the next instruction.
const ONE_STEP: Duration = Duration::from_micros(50);
/// How many of the newest frames can bring about a [`Moment`], or have their entries judged.
const RECENT_FRAMES: usize = 8;
/// All nodes stand still for this long at an awaited moment, so that a fault finds them as they were.
const STANDSTILL: Duration = Duration::from_millis(4);

/// A step of the protocol, at which a fault can strike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// A frame is about to be stored.
    Built,
    /// One disk has its body.
    LoneBody,
    /// One disk has its record in a stream.
    LoneRecord,
    /// The leader has rebuilt it, and has yet to propose it.
    Proposing,
    /// One disk has its entry.
    LoneEntry,
    /// Its first receipt is given.
    Receipt,
    Takeover,
    ChangeOfVoters,
}

/// What was so at an awaited moment.
pub struct Sighting {
    /// The one that took the step.
    pub host: Host,
    /// Of the frame in question, or else the newest.
    pub copies: Copies,
}

enum Wait {
    For(Moment),
    Over(Option<Sighting>),
}

#[derive(Default)]
struct Oracle {
    /// The log's nodes by id.
    disks: Vec<Host>,
    /// In order of time.
    synced: Vec<Synced>,
    frames: Vec<Frame>,
    /// Builders of different epochs may make a frame for one place.
    places: BTreeMap<(Branch, Slot, u32), Vec<usize>>,
    /// Each with how many syncs came before a builder knew that it held it.
    epochs: BTreeMap<Epoch, usize>,
    /// The sets that were proposed or committed, in order. Those from `committed.1` on may be in force.
    voters: Vec<BTreeSet<Host>>,
    committed: (u64, usize),
    /// By the branch that each began: the newest slot that stayed, and when the operator knew of the commit.
    reorgs: BTreeMap<Branch, (Slot, Duration)>,
    /// The same for those that are acknowledged.
    acknowledged: BTreeMap<Branch, (Slot, Duration)>,
    /// When each host last ceased to be paused.
    resumed: BTreeMap<Host, Duration>,
    /// By ticket.
    awaited: Vec<Wait>,
    reached: BTreeSet<String>,
    /// Found at a sync, where the run cannot be ended.
    breach: Option<Breach>,
}

static ORACLE: LazyLock<Mutex<Oracle>> = LazyLock::new(Mutex::default);

/// It costs no simulated time, so no other thread runs meanwhile.
fn oracle<T>(act: impl FnOnce(&mut Oracle) -> T) -> T {
    os::unmetered(|| act(&mut ORACLE.lock().expect("a panic ends the run")))
}

/// The first `voters` of the log's nodes vote at first.
pub fn start(disks: Vec<Host>, voters: usize) {
    oracle(|oracle| {
        oracle.voters.push(disks[..voters].iter().copied().collect());
        oracle.disks = disks;
    });
}

pub fn on_sync(host: Host, file: &Path, bytes: Vec<u8>) {
    oracle(|oracle| {
        oracle.synced.push(Synced::new(host, file, bytes));
        oracle.check_entries(host);
        oracle.look_at_disks(host);
    });
}

pub fn on_step(step: Step<'_>) {
    if let Err((kind, example)) = oracle(|oracle| oracle.take(step)) {
        run::abort(kind, example);
    }
    os::heed_standstill();
}

pub fn note_reorg(reorg: &Reorg) {
    oracle(|oracle| oracle.reorgs.insert(reorg.open.branch, (reorg.fork.slot(), os::elapsed())));
}

pub fn note_acknowledged(reorg: &Reorg) {
    oracle(|oracle| oracle.acknowledged.insert(reorg.open.branch, (reorg.fork.slot(), os::elapsed())));
}

pub fn note_resumed(host: Host) {
    oracle(|oracle| oracle.resumed.insert(host, os::elapsed()));
}

/// Notes that the run came to this.
pub fn mark(what: impl Into<String>) {
    oracle(|oracle| oracle.reached.insert(what.into()));
}

pub fn reached() -> BTreeSet<String> {
    oracle(|oracle| oracle.reached.clone())
}

/// Returns while all nodes stand still at the next such moment.
pub async fn wait_for(moment: Moment, patience: Duration) -> Option<Sighting> {
    let deadline = os::elapsed() + patience;
    let ticket = oracle(|oracle| {
        oracle.awaited.push(Wait::For(moment));
        oracle.awaited.len() - 1
    });
    loop {
        // Waking this task from a node's thread could leave that holding a lock of the clients' runtime.
        tokio::time::sleep(STANDSTILL / 4).await;
        let is_over = oracle(|oracle| matches!(oracle.awaited[ticket], Wait::Over(_)));
        if is_over || os::elapsed() > deadline {
            let wait = oracle(|oracle| std::mem::replace(&mut oracle.awaited[ticket], Wait::Over(None)));
            return if let Wait::Over(sighting) = wait { sighting } else { None };
        }
    }
}

type Breach = (&'static str, String);

impl Oracle {
    fn take(&mut self, step: Step<'_>) -> Result<(), Breach> {
        self.breach.take().map_or(Ok(()), Err)?;
        match step {
            Step::Leased(epoch) => {
                self.check_takeover(epoch)?;
                self.epochs.entry(epoch).or_insert(self.synced.len());
                self.sight(Moment::Takeover, self.frames.len().checked_sub(1));
            }
            Step::Built(frame) => {
                let (place, number) = (frame.header.position, self.frames.len());
                self.places.entry((place.branch, place.slot, place.index)).or_default().push(number);
                self.frames.push(Frame::new(frame, self.synced.len(), self.committed.1));
                self.sight(Moment::Built, Some(number));
            }
            Step::Proposing => self.sight(Moment::Proposing, self.frames.len().checked_sub(1)),
            Step::Confirmed(receipt) => {
                self.check_branch(receipt).and_then(|()| self.check_frame(receipt))?
            }
            Step::Written(branch, slot) => self.check_written(branch, slot)?,
            Step::Shown(receipt) => self.check_frame(receipt)?,
            Step::VotersProposed(ids) => {
                self.voters.push(self.hosts(ids));
                self.sight(Moment::ChangeOfVoters, self.frames.len().checked_sub(1));
            }
            Step::VotersCommitted(index, ids) if index > self.committed.0 => {
                let voters = self.hosts(ids);
                let place = self.voters[self.committed.1..].iter().position(|set| *set == voters);
                self.committed = (index, self.committed.1 + place.expect("they were proposed"));
            }
            Step::VotersCommitted(..) => {}
            Step::Reached(path) => _ = self.reached.insert(path.into()),
        }
        Ok(())
    }

    fn hosts(&self, ids: &BTreeSet<u64>) -> BTreeSet<Host> {
        ids.iter().map(|id| self.disks[*id as usize]).collect()
    }

    fn check_branch(&self, receipt: Receipt<'_>) -> Result<(), Breach> {
        // Nothing can keep a pause from coming between a gateway's check and its answer.
        let resumed = self.resumed.get(&Host::current()).copied().unwrap_or_default();
        let mut revocations = self.reorgs.range(receipt.branch + 1..).filter(|(_, it)| it.0 < receipt.slot);
        match revocations.next() {
            Some((_, &(_, told))) if os::elapsed() > told.max(resumed) + STALE_RECEIPT => Err((
                "stale-receipt",
                format!("{} was revoked by a reorg that had committed by {told:?}", describe(receipt)),
            )),
            _ => Ok(()),
        }
    }

    fn check_written(&self, branch: Branch, slot: Slot) -> Result<(), Breach> {
        let just_resumed =
            self.resumed.get(&Host::current()).is_some_and(|at| os::elapsed() < *at + ONE_STEP);
        match self.acknowledged.range(branch + 1..).find(|(_, it)| it.0 < slot && !just_resumed) {
            Some((_, (_, told))) => Err((
                "stale-receipt",
                format!(
                    "{} wrote a receipt from slot {slot} on branch {branch}, whose reorg was acknowledged at {told:?}",
                    Host::current().name()
                ),
            )),
            None => Ok(()),
        }
    }

    /// Some frame at the receipt's place must have its transaction, and be beyond loss.
    fn check_frame(&mut self, receipt: Receipt<'_>) -> Result<(), Breach> {
        let mut breach = ("unbuilt", "no builder made such a frame".to_owned());
        let candidates = self.places.get(&(receipt.branch, receipt.slot, receipt.frame)).cloned();
        for number in candidates.into_iter().flatten() {
            let frame = &self.frames[number];
            if !frame.transactions.contains(receipt.transaction) {
                continue;
            } else if frame.has_receipt {
                return Ok(());
            }
            match self.check_copies(frame) {
                Ok(()) => {
                    self.frames[number].has_receipt = true;
                    self.sight(Moment::Receipt, Some(number));
                    return Ok(());
                }
                Err(found) => breach = found,
            }
        }
        Err((breach.0, format!("{}: {}", describe(receipt), breach.1)))
    }

    fn check_copies(&self, frame: &Frame) -> Result<(), Breach> {
        let copies = frame.copies(&self.synced);
        if let Some((epoch, syncs)) = self.epochs.range(frame.epoch + 1..).next()
            && copies.is_ordered()
            && frame.copies(&self.synced[..*syncs]).entry.is_empty()
        {
            return Err((
                "unfenced",
                format!("epoch {} ordered it after epoch {epoch} had begun", frame.epoch),
            ));
        }
        let voters = names(&self.voters[frame.voters]);
        let breach = || ("not-durable", format!("a majority of {voters} could forget it. {copies}"));
        // While voters change, it need only suit one of the sets.
        self.voters[frame.voters..].iter().any(|voters| copies.suit(voters)).then_some(()).ok_or_else(breach)
    }

    fn is_committed(&self, frame: &Frame, copies: &Copies) -> bool {
        self.voters[frame.voters..].iter().any(|voters| copies.is_on_most(&copies.entry, voters))
    }

    /// An epoch may begin only once Raft has committed every frame that has a receipt.
    fn check_takeover(&self, epoch: Epoch) -> Result<(), Breach> {
        let Some(last) = self.frames.iter().rfind(|it| it.has_receipt && it.epoch < epoch) else {
            return Ok(());
        };
        let copies = last.copies(&self.synced);
        let breach = || {
            ("left-in-stream", format!("epoch {epoch} began without a frame that has a receipt. {copies}"))
        };
        self.is_committed(last, &copies).then_some(()).ok_or_else(breach)
    }

    /// A disk may have an entry without its body only if the entry is committed without that disk.
    fn check_entries(&mut self, host: Host) {
        let newest = self.synced.last().expect("it has just synced");
        let recent = self.frames.iter().rev().take(RECENT_FRAMES);
        for frame in recent.filter(|frame| frame.is_ordered_by(newest)) {
            let copies = frame.copies(&self.synced);
            if !copies.body.contains(&host) && !self.is_committed(frame, &copies) {
                let example = format!("{} synced an entry that may not be committed. {copies}", host.name());
                self.breach = Some(("entry-before-body", example));
            }
        }
    }

    fn look_at_disks(&mut self, host: Host) {
        if !self.awaited.iter().any(|wait| matches!(wait, Wait::For(_))) {
            return;
        }
        for number in self.frames.len().saturating_sub(RECENT_FRAMES)..self.frames.len() {
            let frame = &self.frames[number];
            let Copies { body, entry, record } = frame.copies(&self.synced);
            [(Moment::LoneBody, body), (Moment::LoneRecord, record), (Moment::LoneEntry, entry)]
                .into_iter()
                .filter(|(_, disks)| *disks == [host].into())
                .for_each(|(it, _)| self.sight(it, Some(number)));
        }
    }

    fn sight(&mut self, moment: Moment, frame: Option<usize>) {
        for wait in self.awaited.iter_mut().filter(|wait| matches!(wait, Wait::For(it) if *it == moment)) {
            let copies = frame.map(|number| self.frames[number].copies(&self.synced)).unwrap_or_default();
            *wait = Wait::Over(Some(Sighting { host: Host::current(), copies }));
            os::stand_still(STANDSTILL);
        }
    }
}

fn describe(Receipt { branch, slot, frame, .. }: Receipt<'_>) -> String {
    format!("{}'s receipt from frame {frame} of slot {slot} on branch {branch}", Host::current().name())
}

fn names(hosts: &BTreeSet<Host>) -> String {
    format!("{:?}", Vec::from_iter(hosts.iter().map(|host| host.name())))
}
