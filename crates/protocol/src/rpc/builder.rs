//! What gateways and operators ask of a builder. Receipts never come this way: they come from the log.
//!
//! # When a refusal is definite
//!
//! The same transaction can reach a builder twice: from two gateways, after a takeover, or while a reorg
//! has revoked it. So a refusal is ordered against the log, as a receipt is.
//!
//! - A copy of a transaction that is waiting joins it, whatever the load, and shares its outcome. So does a copy of
//!   one whose refusal has not gone out yet, which is then decided again.
//! - The builder holds a refusal back until every frame that it executed earlier is committed and no redo
//!   is unfinished. If those frames are abandoned instead, it takes the transaction up again.
//! - A refusal for load waits only for a frame that holds a copy. It says nothing of a redo, which gateways know by hash.
//!   Any send that is not in a frame by its deadline gets one, in place of a refusal that is still held back.
//! - It then reports the refusal with the log index [`Refused::through`]. Any copy that this builder has
//!   executed is in a frame at or before that index, and it will execute no other unless sent one again.
//!
//! A send that meets its deadline before it reaches the pool has a `through` of 0, as if its gateway had refused it.
//! That says nothing of copies that the log has confirmed.
//!
//! A gateway may therefore report a refusal once it has followed the log to `through` without seeing the
//! transaction in a frame, provided that it has not since sent the transaction to a later builder. Earlier builders do
//! not matter: the log takes no frame of theirs after the new epoch's entry.

use super::Opening;
use crate::{Epoch, LogIndex, Refusal, request};
use alloy_primitives::{Address, Bytes, TxHash};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How often a builder sends each gateway a [`Down::Pulse`].
pub const PULSE_INTERVAL: Duration = Duration::from_millis(20);

/// A gateway's stream to the holder of `epoch`. A builder that is not building in that epoch closes the connection. It
/// may only be behind, so the gateway goes on until the log shows a later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    pub epoch: Epoch,
    /// Drawn at random when the gateway starts.
    pub session: u64,
}

impl Opening for Open {
    const METHOD: &str = "builder.stream";
    /// Enough for 50,000 transactions a second over a round trip of 40 ms.
    const WINDOW_BYTES: usize = 1 << 20;
    const IS_PULSED: bool = true;
    type Up = Up;
    type Down = Down;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Up {
    /// The first message. The builder takes no batch until every gateway has sent this or is late.
    ///
    /// It lists what earlier builders may have received, and did not publish. One of these may be what stopped them, so the
    /// builder first tries each out, whichever gateway submits it. That is slow: list only real attempts.
    Suspects(Vec<TxHash>),
    /// Each ends in a frame or in a [`Down::Refused`], unless the epoch ends first.
    Batch {
        /// When the gateway counted their waits, by the builder's [clock](Down::Pulse). The time since then counts too.
        counted_at: Option<Duration>,
        #[serde(with = "crate::codec::packed")]
        transactions: Vec<Submission>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Down {
    /// How long the builder has served this epoch. It comes even while execution is held up.
    Pulse(Duration),
    Refused(Refused),
    /// Only when it changes.
    State(Pressure),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub raw: Bytes,
    /// The builder takes the gateway's word for these two. Verifiers don't.
    pub signer: Address,
    pub hash: TxHash,
    pub lane: Lane,
    /// How much of its deadline has passed, with earlier builders too.
    pub waited_ms: u16,
    /// A Unix time. From then on, by the builder's clock, it is refused.
    pub expires_at_ms: Option<u64>,
}

/// Stands for the contract that a transaction mainly calls. Gateways work it out from the signed bytes. It decides
/// only where the transaction waits, and what is refused together with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane(pub u32);

impl Lane {
    /// That of all [priority calls](crate::Priorities).
    pub const PRIORITY: Self = Self(u32::MAX);

    /// Stands for the lanes of one address on all chains.
    pub fn family(self) -> Self {
        Self(self.0 & 0xffff)
    }

    pub fn in_family(self, family: Self) -> Self {
        // Anyone can search for an address that hashes to the last lane.
        Self(self.0 << 16 | family.family().0).min(Self(Self::PRIORITY.0 - 1))
    }
}

/// A line in which transactions wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LineId {
    Common,
    /// For one lane, or for a [family](Lane::family).
    Own(Lane),
    /// For long calls, and for throttled lanes once many have lines of their own.
    Overflow,
    /// For [`Lane::PRIORITY`].
    Priority,
}

/// How long each line at one stage would keep a newcomer waiting.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    pub waits: Vec<(LineId, Duration)>,
    /// The lanes of [`LineId::Overflow`].
    pub overflow: Vec<Lane>,
}

impl Backlog {
    /// For a stage that has only one line.
    pub fn common(wait: Duration) -> Self {
        Self { waits: vec![(LineId::Common, wait)], overflow: Vec::new() }
    }

    /// The wait here for those who are in `line` at any stage.
    pub fn wait(&self, line: LineId) -> Duration {
        let of = |line| self.waits.iter().find(|(id, _)| *id == line).map(|(_, wait)| *wait);
        let shared = match line {
            LineId::Priority => return of(line).unwrap_or_default(),
            LineId::Own(lane) if self.overflow.contains(&lane) => LineId::Overflow,
            LineId::Own(lane) => LineId::Own(lane.family()),
            _ => LineId::Common,
        };
        [line, shared, LineId::Common].into_iter().find_map(of).unwrap_or_default()
    }
}

/// What gateways' windows need to know of the builder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pressure {
    pub backlog: Backlog,
    /// A takeover, a redo or a stall of the log is under way or has just ended.
    pub is_recovering: bool,
    /// The backlog is due to verifiers, whose pace the builder is keeping to.
    pub is_paced: bool,
    /// Nothing new can be served for now. A refusal from the builder might have to wait for the log.
    pub is_halted: bool,
    /// At most so many transactions wait for an earlier nonce or a redo, which is no sign of load.
    pub parked: u32,
    /// For how long the oldest frame that the log has not confirmed has waited.
    pub commit_wait: Duration,
    /// The builder is meeting contracts that it does not know yet, so its backlog will drain sooner than it seems to.
    #[serde(default)]
    pub is_warming: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Refused {
    /// The index of an event that a follower of frames sees, or 0.
    pub through: LogIndex,
    pub refusals: Vec<(TxHash, Refusal)>,
}

/// Makes a builder misbehave once. Honoured only in a cluster with `fault_injection`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Misbehave {
    /// Publish a value that execution did not write.
    WrongWrite,
    /// Publish the caller's half of a cross-chain call and not the callee's.
    HalfCall,
    /// From now on, abort the process on executing any transaction to this address.
    CrashOn(Address),
    /// Give a receipt with more gas than its transaction used.
    WrongReceipt,
    /// Give a failed entry to a plain payment that no reorg revoked.
    FailedEntry,
}
request!(Misbehave, "builder.misbehave", bool);
