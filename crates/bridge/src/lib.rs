//! The programs around `contracts/bridge`. They hold no key of the network, and each can be killed at any time.

mod abi;
mod archived;
mod archiving;
mod attester;
mod audit;
mod backing;
mod config;
mod contract;
mod credits;
mod deployment;
mod escape;
mod exit;
mod exposure;
mod fees;
mod force;
mod head;
mod history;
mod imports;
mod key;
mod lateness;
mod outbox;
mod owed;
mod queue;
mod quorum;
mod recovery;
mod relayer;
mod rotation;
mod rpc;
mod send;
mod turns;
mod unserved;
mod user;
mod veto;
mod watch;

pub use abi::{BRIDGE, COIN, HOME, RESERVE};
pub use archived::Archived;
pub use archiving::Archiving;
pub use attester::Attester;
pub use audit::{Audit, Custody, Witnesses};
pub use backing::Backing;
pub use config::{Config, Version};
pub use deployment::{Deployment, Terms, deploy};
pub use exit::highest_base_fee;
pub use exposure::Exposure;
pub use head::unix_time;
pub use history::{Followed, History};
pub use imports::Imports;
pub use key::Key;
pub use lateness::{Leeway, Lookout};
pub use outbox::Outbox;
pub use relayer::relay;
pub use rotation::Change;
pub use rpc::{Network, Node};
pub use user::Transfer;

use alloy_primitives::{Address, TxHash};
use flotilla_protocol::{Chain, Slot};

type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It names no URL, which may hold a password.
    #[error("{node:?}, {request}: {cause}")]
    Request { node: Network, request: String, cause: String },
    #[error("the bridge has version {0}, and this release knows only 1 to {newest}", newest = Version::NEWEST as u64)]
    UnknownVersion(u64),
    #[error("transaction {0} reverted")]
    Reverted(TxHash),
    #[error("it would fail, as when the key holds too little, so nothing was posted: {0}")]
    WouldRevert(String),
    #[error("transaction {0} may still take effect: {1}")]
    UnknownOutcome(TxHash, String),
    #[error("transaction {0} succeeded, but what came of it cannot be read: {1}")]
    Unread(TxHash, String),
    #[error("transaction {0} will never run, since another has its nonce. It is safe to send it again")]
    Displaced(TxHash),
    #[error(
        "transaction {0} may have run: its nonce is used, and this node shows neither its receipt nor what else used it. \
         Run the same command with an archive node. If you know that it never ran, remove outbox/{1}"
    )]
    Untraced(TxHash, String),
    #[error(
        "an earlier deployment, transaction {0}, may have paid for a portal. Finish it, with the same key and \
         arguments. If you know that it can never run, remove outbox/deploy"
    )]
    OtherUnderWay(TxHash),
    #[error("cannot keep the transaction in {path}: {1}", path = .0.display())]
    Outbox(std::path::PathBuf, std::io::Error),
    #[error("Ethereum's node is still syncing. Wait for it, or name another in bridge.json")]
    Syncing,
    #[error(
        "Ethereum's node is behind: by this machine's clock, its newest block is {0} s old. Wait for it, or name \
         another in bridge.json"
    )]
    Behind(u64),
    #[error("Ethereum's node is behind: it lacks block {0}")]
    LacksBlock(u64),
    #[error("Ethereum has not finalized {0} messages")]
    NotFinalized(u64),
    #[error(
        "the portal's last checkpoint, of slot {0}, is of another history than this attester's. Restore the network \
         to that history, or let the portal freeze"
    )]
    Forked(Slot),
    #[error("the portal is paused")]
    Paused,
    #[error("neither Ethereum's node nor an attester has message {0}. Name a node that keeps old logs")]
    NoLog(u64),
    #[error("transaction {0} is not final: its state is {1}")]
    NotFinal(TxHash, String),
    #[error(
        "the receipt of transaction {0} is not of a final block, as when a proxy has cached it. Name a gateway"
    )]
    StaleReceipt(TxHash),
    #[error("transaction {0} sent nothing over the bridge")]
    NoEffect(TxHash),
    #[error("fewer than three attesters signed the same: {0}")]
    NoQuorum(String),
    #[error("the bridge has taken messages that are not in the portal's queue")]
    OtherQueue,
    #[error("the portal has no message {0}")]
    NoMessage(u64),
    #[error("slot {0} is too old for a checkpoint")]
    OldSlot(Slot),
    #[error("the last checkpoint was dropped, and two attesters lack slot {0}, so they would veto it too")]
    Unshared(Slot),
    #[error("no checkpoint that has waited out its delay has withdrawal {0}")]
    NotPayable(u64),
    #[error("the account cannot pay for a forced withdrawal, which needs {0} wei on its chain")]
    CannotPay(alloy_primitives::U256),
    #[error("the network has no chain {0}")]
    NoChain(Chain),
    #[error("the account had no such balance at the last checkpoint")]
    NoBalance,
    #[error("the proof is not one that a follower of this release gives")]
    ProofFormat,
    #[error(
        "this key's forced withdrawal {0} on that chain has yet to run, and would void this one. Try again after it has"
    )]
    EarlierExit(TxHash),
    #[error(
        "a checkpoint passed over forced withdrawal {0}, which lacked its coin or its nonce then. It is no longer owed, \
         but anyone can still send it. Until it runs, a forced withdrawal of another amount takes its place"
    )]
    PassedOver(TxHash),
    #[error(
        "the portal froze before forced withdrawal {0} ran. `flotilla bridge escape` pays the key's balance"
    )]
    FrozenFirst(TxHash),
    #[error(
        "this exit would be transaction {0}, which may have run already, so nothing was posted. The node is behind: try again later"
    )]
    StaleNonce(TxHash),
    #[error(
        "the portal holds less of this token than it owes, so it has paid {paid} in full settlement of {due}"
    )]
    PaidShort { due: alloy_primitives::U256, paid: alloy_primitives::U256 },
    #[error("this needs a portal of version {} or later", *.0 as u64)]
    OldPortal(Version),
    #[error(
        "0.5.0 or an earlier release deployed this bridge, whose contracts have faults that can lose a deposit. Use a new \
         bridge. If you need gas to leave this one, pass --despite-old-contracts"
    )]
    OldContracts,
    #[error(
        "the trustee gains from a freeze, so it must be neither the owner nor an attester, who can force one"
    )]
    InterestedTrustee,
    #[error("this portal has a trustee, whom `flotilla bridge rotate --trustee` replaces")]
    NoNominations,
    #[error("this attester has not reached slot {0}")]
    Unreached(Slot),
    #[error("this attester has not reached slot {0} in the archive, so a restore might lack it")]
    Unarchived(Slot),
    #[error("{0} is not one of the portal's attesters")]
    NotAttester(Address),
    #[error("{0}")]
    BadRotation(&'static str),
    #[error("the last payable checkpoint has no withdrawal by transaction {0}")]
    NotCheckpointed(TxHash),
    #[error("transaction {0} is in none of the records that are left: {1}")]
    RecordGone(TxHash, String),
    #[error("the bridge's code does not answer this")]
    NoAnswer,
    #[error("the export of slot {0} is wrong: {1}")]
    WrongExport(Slot, Box<flotilla_exports::Wrong>),
    #[error("the gateway has other final records than the exports, so this attester signs no checkpoint")]
    Disputed,
    #[error("this attester had not yet seen an exit at slot {0}. Ask for a later one")]
    Unwatched(Slot),
    #[error("this attester has not verified the archive's records after slot {0}, and may yet sign them")]
    Unverified(Slot),
    #[error("this attester has a proof that it can check only once it has verified slot {0}")]
    Unproved(Slot),
    #[error("the gateway's proof does not lead to this attester's root")]
    FalseProof,
    #[error("cannot start from the last checkpoint: {0}")]
    NoStart(&'static str),
    #[error("the attester's store is damaged. Remove its audit/ folder, and start it with --from-checkpoint")]
    DamagedNotes,
    #[error("the attester's store needs a newer release")]
    NewerNotes,
    #[error("cannot write to {path}: {1}", path = .0.display())]
    Notes(std::path::PathBuf, std::io::Error),
    #[error("cannot open the attester's store: {0}")]
    Open(#[from] flotilla_chain::Error),
    #[error("the attester's store failed: {0}")]
    Database(#[from] fjall::Error),
    #[error(transparent)]
    Exports(#[from] flotilla_exports::Error),
    #[error(transparent)]
    Import(#[from] flotilla_import::Error),
    #[error(transparent)]
    Unbacked(#[from] backing::Unbacked),
}
