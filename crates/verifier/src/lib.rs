//! Stateless verification of records.
//!
//! A chain's parts are checked against the record's header to make a [`Block`], and its witnesses give
//! the state that the block starts from, which makes it [`Witnessed`]. [`replay_chain`] then replays that
//! chain alone, answering calls to others from the journal, and [`replay_record`] replays all chains in
//! the combined machine. Both use plain serial execution and recover every signature. None of this does I/O.
//!
//! [`run`] is the verifier node, and [`Export`] is a record that can be verified offline. The node lends
//! [`Segment`]s of a large block to other verifiers.

mod assignment;
mod block;
mod chain_replay;
mod export;
mod fetch;
mod invalid;
mod legacy;
mod node;
mod record_replay;
mod report;
mod room;
mod segment;
mod signers;
mod spread;
mod task;
mod versions;
mod witnessed;

pub use block::{Block, Packed};
pub use chain_replay::{replay_chain, replay_chain_observed};
pub use export::{Export, ExportError, RootPair, Trusted};
pub use fetch::{FetchError, Sources};
pub use invalid::{Fault, Invalid};
pub use node::{Error, run};
pub use record_replay::replay_record;
pub use report::{GetReport, Obstacle, Report};
pub use room::footprint;
pub use segment::{Segment, segments};
pub use signers::Recovery;
pub use witnessed::Witnessed;
