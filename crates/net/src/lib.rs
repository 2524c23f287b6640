//! Request and response between nodes, over mutually authenticated TLS 1.3.
//!
//! A role is started with a [`Node`]. It answers requests by serving a [`Router`], and makes them through a
//! [`Peer`]. Calls are independent: several may be in flight, in any order, and none is ever retried here.
//! A failed call says whether the other side [may have run it](CallError::may_have_run).
//! A node that follows another takes a [`Subscription`], and two that talk in order share an [`OrderedStream`].
//! What fits none of these goes through a [`Tunnel`].

pub mod control;
pub mod health;
pub mod tagged;
pub mod testing;

mod alarm;
mod client;
mod clock;
mod connection;
mod handshake;
mod identity;
mod isolation;
mod losses;
mod network;
mod node;
mod push;
mod revocation;
mod roster;
mod router;
mod server;
mod stream;
mod traffic;
mod tunnel;
mod wire;

pub use alarm::Alarm;
pub use client::host_calls_on;
pub use clock::{WallClock, boot_id};
pub use handshake::{ClusterVersion, Mismatch, VERSIONS};
pub use health::Ready;
pub use identity::{
    Authority, Caller, Identity, KeyError, OPERATOR, PUBLISHER, write_keys, write_keys_after,
};
pub use losses::{Losses, Packets};
pub use network::{CallError, Channel, Network, Peer, Transport};
pub use node::{Node, ProcessId};
pub use push::{Pushes, Subscription};
pub use revocation::{Generation, Revocations, Revoked};
pub use roster::{Address, Entries, Hints, Member, Roll, Roster};
pub use router::{Refusal, Router};
pub use server::{ServeError, listen_ip, most_files};
pub use stream::{Accepted, OrderedStream, Signal};
pub use tunnel::Tunnel;
pub use wire::MAX_MESSAGE_BYTES;
