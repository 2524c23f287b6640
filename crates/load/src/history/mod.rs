//! What clients sent and were told, as `flotilla check` judges it.
//!
//! A history is a directory of `*.history` files, one for each load generator. To merge the histories of
//! several machines, copy their files into one directory. Times count from an origin that all files of a
//! run share, and a [`SendId`] is unique across them.
//!
//! Items are in no particular order, except that a [`Sent`] precedes every [`Answer`] to it, its [`Item::Heavy`], its
//! [`Item::Terms`] and its [`InDoubt`].

mod file;
mod overload;
mod places;
mod readers;
mod waits;

pub use file::{HistoryError, Reader, Writer, file_of, files};
pub use overload::Overload;
pub use places::Places;
pub use readers::{FeedDigest, FeedLog, Followed, ReaderNote, push_sample};
pub use waits::Wait;

use alloy_primitives::{Address, B256, TxHash, U256};
use flotilla_protocol::{Branch, Chain, ChainSet, FirstBlock, RecordHash, Slot, codec};
use serde::{Deserialize, Serialize};

/// Microseconds since [`Header::origin_unix_us`].
pub type Micros = u64;
/// Stands for a moment that never came.
pub const NEVER: Micros = Micros::MAX;
/// Names one signed transaction. Sending the same bytes again does not make a new one.
pub type SendId = u64;
/// Which of its account's nonce keys a send has. 0 is the account's own.
pub type KeyNumber = u16;
/// An index into [`Header::gateways`].
pub type GatewayId = u16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub workload: String,
    pub origin_unix_us: u64,
    /// How far this file's clock may be from any other's. Times within one file are on one clock.
    pub clock_error_us: u64,
    /// This file is from generator number `generator` of `generators`.
    pub generator: u16,
    pub generators: u16,
    pub gateways: Vec<String>,
    /// The slot that was open before anything was sent.
    pub first_slot: Slot,
    /// How long load was offered.
    pub duration_us: Micros,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    Sent(Sent),
    Answer(Answer),
    Head(Head),
    Finality(Finality),
    Reorg(ReorgNotice),
    Status(StatusPoll),
    Read(StateRead),
    Probe(ProbeRead),
    Fault(FaultNote),
    /// The last item of a file whose generator finished.
    End {
        at: Micros,
    },
    /// This send's gas limit is over [`HEAVY_GAS`].
    Heavy(SendId),
    Resend(Resend),
    /// The log showed a reorg at `began`, and had committed the last of its redo by `at`.
    Redone {
        began: Micros,
        at: Micros,
    },
    /// A reorg's notice named this as the branch that it began.
    Branch(Branch),
    InDoubt(InDoubt),
    Lapse(Lapse),
    Reader(ReaderNote),
    /// For a send that has a nonce key or is a priority call. It comes before any answer.
    Terms {
        id: SendId,
        key: KeyNumber,
        is_priority: bool,
    },
    /// As [`Self::Resend`], but it went without `resend`, as an equal payment would.
    Copy(Resend),
}

impl Item {
    fn in_slots(mut self, first: FirstBlock) -> Self {
        let lower = |number: &mut u64| *number = first.nearest_slot(*number);
        match &mut self {
            Self::Answer(Answer { outcome, .. })
            | Self::Resend(Resend { outcome, .. })
            | Self::Copy(Resend { outcome, .. }) => {
                if let Outcome::Receipt(receipt) = outcome {
                    lower(&mut receipt.slot);
                }
            }
            Self::Read(StateRead { level, .. }) | Self::Probe(ProbeRead { level, .. }) => {
                if let Level::Slot(slot) = level {
                    lower(slot);
                }
            }
            Self::Head(Head { sealed, verified, finalized, .. }) => {
                [sealed, verified, finalized].into_iter().for_each(lower)
            }
            Self::Finality(Finality { slot, .. }) | Self::Reorg(ReorgNotice { fork: slot, .. }) => {
                lower(slot)
            }
            Self::Status(poll) => poll.slot.iter_mut().for_each(lower),
            Self::Reader(ReaderNote::Followed(Followed { slots, .. })) => {
                [&mut slots.start, &mut slots.end].into_iter().for_each(lower)
            }
            Self::Sent(_)
            | Self::Fault(_)
            | Self::End { .. }
            | Self::Heavy(_)
            | Self::Terms { .. }
            | Self::Redone { .. }
            | Self::Branch(_)
            | Self::InDoubt(_)
            | Self::Lapse(_)
            | Self::Reader(_) => {}
        }
        self
    }
}

pub const HEAVY_GAS: u64 = 1_000_000;
/// A send is sent again this long after an answer that leaves it in doubt.
pub const RETRY_DELAY: Micros = 200_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub id: SendId,
    /// Commits to the signed bytes.
    pub hash: TxHash,
    pub signer: SignerDigest,
    pub home: Chain,
    pub nonce: u64,
    pub declared: ChainSet,
    pub class: Class,
    pub plan: Plan,
    pub scheduled: Micros,
    /// Taken before the first byte left.
    pub sent: Micros,
}

/// The first eight bytes of the address whose key signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SignerDigest([u8; 8]);

impl From<Address> for SignerDigest {
    fn from(address: Address) -> Self {
        Self(*address.first_chunk().expect("an address has 20 bytes"))
    }
}

/// The first that fits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    /// Not part of the workload: probes, and transactions given to a reorg or meant to stop a builder.
    Probe,
    /// Touches a named pool, or calls a contract on a named chain.
    Hot,
    Cross,
    Cold,
    Other,
    /// From the workload's maker, whatever else fits.
    Maker,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plan {
    /// May still revert, on a slippage limit for example.
    Succeed,
    /// Its last leg reverts, so it must never succeed.
    Fail,
    /// It touches a chain that it did not declare, so it must never succeed.
    Undeclared,
    /// The workload expects that it sometimes reverts.
    MayRevert,
    /// It is given to a reorg, to go first, and to no gateway.
    Compete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub id: SendId,
    /// Taken after the answer arrived.
    pub at: Micros,
    pub gateway: GatewayId,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Receipt(Receipt),
    /// Every attempt has been refused: it must never execute.
    Refused(String),
    /// One attempt timed out, lost its connection, or was refused while another had no outcome. It may execute.
    Unknown(String),
    /// The client learned that the newest receipt that it holds is on an abandoned branch.
    Revoked,
    /// Revoked, and the gateway says that it is no longer valid.
    Dropped,
}

impl Outcome {
    /// Whether the gateway said that another transaction has used the nonce.
    pub fn says_nonce_is_used(&self) -> bool {
        matches!(self, Self::Refused(cause) | Self::Unknown(cause) if cause.starts_with("nonce too low"))
    }
}

/// The generator gave up on a send: an attempt was lost with its connection, and every other was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InDoubt {
    pub id: SendId,
    /// When it first stopped waiting for an attempt.
    pub since: Micros,
    pub last: Asked,
}

/// A send's bytes went again to a gateway that had just given their status, or to any if that was final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resend {
    pub asked: Asked,
    pub id: SendId,
    pub known_as: TxState,
    /// Of this request alone.
    pub outcome: Outcome,
}

/// How the cause of a refusal starts if the send's expiry has passed.
pub const EXPIRED: &str = "expired";

/// How a cause ends if the gateway turned this send away, but could not tell whether an earlier one had executed.
pub const UNSCREENED: &str = "with earlier sends left in doubt";

/// The cause in an [`Outcome::Unknown`] for a transaction that the generator held back, and so cannot execute.
pub const NOT_SENT: &str = "not sent: too many sends have no answer";

/// The cause in an [`Outcome::Unknown`] for the hash that `eth_sendRawTransaction` gives. Its receipt is the outcome.
pub const HASH_ONLY: &str = "it has its hash";

/// The same for a `null` receipt after that hash, which only a reorg excuses.
pub const NO_RECEIPT: &str = "it has its hash, and no receipt";

/// The cause in an [`Outcome::Unknown`] when the connection to the gateway that is waited for ends.
pub const LOST: &str = "the connection was lost";

/// The cause of an [`Outcome::Unknown`] whose client gave up on a gateway that answered nothing.
pub const SILENT: &str = "the gateway went silent";

/// The same for a gateway that was no longer waited for, but still owed an answer.
pub const LOST_EARLIER: &str = "an earlier attempt's connection was lost";

/// The home chain's receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub slot: Slot,
    pub block_hash: B256,
    /// `transactionIndex`.
    pub index: u32,
    pub success: bool,
    pub gas_used: u64,
    /// See [`LogsDigest`].
    pub logs: u64,
}

/// A 64-bit digest of a receipt's logs, in order.
#[derive(Default)]
pub struct LogsDigest(blake3::Hasher);

impl LogsDigest {
    pub fn add(&mut self, address: &Address, topics: &[B256], data: &[u8]) {
        self.0.update(address.as_slice()).update(&[topics.len() as u8]);
        for topic in topics {
            self.0.update(topic.as_slice());
        }
        self.0.update(&(data.len() as u64).to_le_bytes()).update(data);
    }

    pub fn finish(&self) -> u64 {
        let mut head = [0; 8];
        head.copy_from_slice(&self.0.finalize().as_bytes()[..8]);
        u64::from_le_bytes(head)
    }
}

/// One request: it left after `start`, and its answer had arrived by `end`. Failed requests are not recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asked {
    pub gateway: GatewayId,
    pub start: Micros,
    pub end: Micros,
}

/// An answer to `flotilla_getStatus`. Each gateway is polled throughout the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub asked: Asked,
    pub branch: Branch,
    pub sealed: Slot,
    pub verified: Slot,
    pub finalized: Slot,
}

/// A gateway showed this slot as final. That is the finality notice for every receipt with one of its
/// block hashes. Each gateway is asked about each slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finality {
    pub asked: Asked,
    pub slot: Slot,
    pub record: RecordHash,
    /// Block hashes and state roots, by [`Chain::index`].
    pub blocks: Vec<(B256, B256)>,
}

/// An event of a gateway's `flotilla_reorgs` subscription.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReorgNotice {
    pub at: Micros,
    pub gateway: GatewayId,
    /// The newest slot that stays.
    pub fork: Slot,
    pub dropped: Vec<RecordHash>,
}

/// A subscription to reorgs was lost with its socket, and later made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lapse {
    pub gateway: GatewayId,
    pub at: Micros,
    /// The last branch that the old socket showed, and the first that the new one did once subscribed.
    pub before: Branch,
    pub after: Branch,
}

/// An answer to `flotilla_getTransactionStatus`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusPoll {
    pub asked: Asked,
    pub id: SendId,
    pub state: TxState,
    pub slot: Option<Slot>,
    pub chains: ChainSet,
    pub revisions: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TxState {
    Unknown,
    Pending,
    Executed,
    Revoked,
    Dropped,
    Final,
    /// Only in histories from 0.3.0 and before.
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Level {
    Latest,
    Finalized,
    /// A sealed slot, which may have been on a branch that was later abandoned.
    Slot(Slot),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateRead {
    pub asked: Asked,
    pub level: Level,
    pub chain: Chain,
    pub query: Query,
    #[serde(with = "codec::word")]
    pub value: U256,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Query {
    Balance(Address),
    Nonce(Address),
    Storage(Address, #[serde(with = "codec::word")] U256),
}

/// One `eth_call` that looked at the probe contract on every chain.
///
/// A probe transaction writes its [`SendId`] on each chain that it declares, and moves an amount between
/// those chains' levels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeRead {
    pub asked: Asked,
    pub level: Level,
    /// The probe transaction that was looked for.
    pub id: SendId,
    /// The chains that show its id: none, or all that it declared.
    pub marked: ChainSet,
    /// The wrapping sum of all chains' levels, which is zero on any one snapshot.
    #[serde(with = "codec::word")]
    pub total: U256,
}

/// What a probe writes, and the amount that it moves. It differs between runs, which may share a cluster.
pub fn probe_mark(origin_unix_us: u64, id: SendId) -> U256 {
    U256::from(origin_unix_us) << 64 | U256::from(id)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultNote {
    /// As in the workload file: `kill`, `pause`, `reorg` and so on.
    pub kind: String,
    /// As in the workload file. Empty for a reorg.
    pub target: String,
    /// The node that was hit. Empty for a reorg.
    pub node: String,
    /// The fault took effect between these two times.
    pub start: Micros,
    pub applied: Micros,
    pub undone: Option<Micros>,
    /// Whether it may cause a reorg: an operator's, a vouch's, or the log's answer to an invalid record.
    pub reorgs: bool,
}

impl FaultNote {
    /// A change of settings hinders no node, so it excuses no delay.
    pub fn is_setting(&self) -> bool {
        matches!(&*self.kind, "set_params" | "pause_sends")
    }
}
