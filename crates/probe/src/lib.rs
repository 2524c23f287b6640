//! Where the simulation watches nodes, shrinks their thresholds and plants bugs in them.
//!
//! Only `flotilla-sim` calls [`install`]. Without debug assertions these functions are constants, so a release has
//! neither the probes nor the bugs.

use flotilla_protocol::{Branch, Epoch, Frame, Slot};
use std::{collections::BTreeSet, sync::OnceLock};

/// A mistake that the simulation must be able to notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Log nodes do not sync what they write.
    MissingSync,
    /// They do not sync the name of a new file.
    MissingNameSync,
    /// Voters acknowledge an entry before it is synced.
    EarlyEntryAck,
    /// They write an entry without waiting for its body's sync.
    EntryBeforeBody,
    /// The leader proposes a frame whose body it may not have.
    ProposalWithoutBody,
    /// Followers take an uncommitted entry whose body they may not have.
    AppendWithoutBody,
    /// Voters acknowledge a stream's item before its record is synced.
    ChosenWithoutRecord,
    /// They do so before its body is.
    ChosenWithoutBody,
    /// The leader closes a stream without taking its members' tails.
    ClosedWithoutTail,
    /// A voter keeps what it salvaged of a stream, whatever disks answered then and have been put back since.
    StaleSalvage,
    /// It keeps only the last word of each witness, which may be from a client that follows no stream.
    ForgottenWitness,
    /// Reads go by the ledger alone.
    ReadBehindStream,
    /// The log takes a deposed builder's frames.
    NoFencing,
    /// Gateways give receipts without asking whether their branch stands.
    StaleConfirmation,
    /// A reorg is acknowledged while a gateway that did not answer may still have its lease.
    HastyReorg,
    /// The builder commits a frame without looking at what was written while it was drafted.
    SkippedRefresh,
}

/// Something that a node has just done.
#[derive(Clone, Copy)]
pub enum Step<'a> {
    /// A builder learned that it holds this epoch.
    Leased(Epoch),
    /// It is about to store this frame.
    Built(&'a Frame),
    /// The log's leader has rebuilt frames, and is about to propose them.
    Proposing,
    /// A gateway told a waiting send that its transaction stands.
    Confirmed(Receipt<'a>),
    /// It is handing a send's receipt from this branch and slot to the socket.
    Written(Branch, Slot),
    /// It rendered a receipt, for any request.
    Shown(Receipt<'a>),
    /// The log's leader is about to propose these voters.
    VotersProposed(&'a BTreeSet<u64>),
    /// The entry with this index made them the voters.
    VotersCommitted(u64, &'a BTreeSet<u64>),
    /// It took a path that runs should be seen to reach.
    Reached(&'static str),
}

/// Where a gateway says that a transaction ran.
#[derive(Clone, Copy, Debug)]
pub struct Receipt<'a> {
    pub branch: Branch,
    pub slot: Slot,
    pub frame: u32,
    pub transaction: &'a [u8; 32],
}

pub struct Probes {
    pub on_step: fn(Step<'_>),
    pub planted: Option<Bug>,
    /// Divides every [`threshold`].
    pub shrinkage: usize,
}

/// All of a simulation's nodes share them.
static PROBES: OnceLock<Probes> = OnceLock::new();

/// False if this build has no probes, or has some already.
#[must_use]
pub fn install(probes: Probes) -> bool {
    cfg!(debug_assertions) && PROBES.set(probes).is_ok()
}

#[inline(always)]
fn installed() -> Option<&'static Probes> {
    if cfg!(debug_assertions) { PROBES.get() } else { None }
}

#[inline(always)]
pub fn step(step: Step<'_>) {
    if let Some(probes) = installed() {
        (probes.on_step)(step);
    }
}

#[inline(always)]
pub fn is_planted(bug: Bug) -> bool {
    installed().is_some_and(|probes| probes.planted == Some(bug))
}

/// A size from which another path is taken. A simulated load is too light to reach the `usual` one.
#[inline(always)]
pub fn threshold(usual: usize) -> usize {
    installed().map_or(usual, |probes| usual / probes.shrinkage)
}
