//! The combined EVM, in which one transaction spans many chains. Nothing here does I/O.
//!
//! revm supplies the instructions, the gas schedule and the precompiles. This crate supplies the host under
//! them, so that all chains share one undo log, and the frames round them, so that a call can change chains.
//! `docs/reference/crossings.md` states the rules of crossing.
//!
//! A [`Machine`] never changes the state that it reads. It returns an [`Access`], which an [`Overlay`]
//! accumulates. It runs signed transactions ([`Machine::execute`]), unsigned ones ([`Machine::call`]), or one
//! chain's side of a published one ([`Machine::replay`]).

pub mod abi;
pub mod division;
pub mod exit;
pub mod gas;
pub mod proxy;

mod access;
mod budget;
mod code;
mod crossing;
mod env;
mod failed;
mod frame;
mod hashes;
mod host;
mod instructions;
mod machine;
mod overlay;
mod replay;
mod simulate;
mod standing;
mod state;
mod system;
mod trace;
mod transact;
mod tx;

pub use abi::IChains;
pub use access::{Access, Tip, Touch};
pub use budget::Budget;
pub use crossing::{COIN_LOG_ADDRESS, COIN_LOG_TOPIC};
pub use env::Env;
pub use failed::failed_output;
pub use frame::{Scheme, Status};
pub use hashes::{Hashed, Hashes, MappingEntry};
pub use machine::{Error, Machine, Outcome, Recover};
pub use overlay::{MemoryState, Overlay};
pub use proxy::proxy_of;
pub use replay::ReplayError;
pub use revm::primitives::hardfork::SpecId;
pub use simulate::{CALL_GAS_CAP, Estimate, Unsigned};
pub use state::{Entered, Journal, JournalMark};
pub use trace::{CallFrame, MAX_TRACE_BYTES, TracedLog};
pub use tx::declared_chains;
