//! The head state of all chains: unfinal layers over a cache over shard reads.
//!
//! - [`View`] is the state in memory. It does no I/O, and says which keys it lacks.
//!   A [`Writer`] lets other threads read it and write its frames.
//! - [`Shards`] asks the chain nodes for those keys, and for witnesses and history.
//!   In a large cluster some of them [relay](add_relay_routes) its reads to the others.
//!   A [`Vetter`] checks that their answers are of the log's history.
//! - [`SharedView`] joins the two for many readers and one writer.

mod cache;
mod cell;
mod flight;
mod groups;
mod history;
mod index;
mod layers;
mod lookups;
mod pacing;
mod pieces;
mod progress;
mod relay;
mod replicas;
mod shards;
mod shared;
mod spread;
mod stripe;
mod table;
mod vetting;
mod view;
mod wanted;

pub use cache::{SizedCache, sized_cache};
pub use layers::{Gone, Point};
pub use pacing::Urgency;
pub use pieces::{join_pages, join_pieces};
pub use relay::add_relay_routes;
pub use shards::{FetchError, Fetched, SLOW_ANSWER, Shards, Unfetched, wait_while_well};
pub use shared::{LoadError, SharedView, Snapshot};
pub use table::{Census, Writer, Written};
pub use vetting::{Distrust, Lineage, Trust, Vetter};
pub use view::{At, View};
pub use wanted::Answers;

/// A key of one chain.
pub type ChainKey = (flotilla_protocol::Chain, flotilla_protocol::Key);
