//! Commits a builder's items in one round, with no leader on the way. No I/O.
//!
//! Raft opens a [`Stream`], which names one process of each voter. The builder's [`Writer`] sends every item to all of
//! them. An [`Acceptor`] syncs an item once a majority has echoed it and the ledger would take it, and tells the
//! [`Learner`]s. An item that a majority has synced is *chosen*, and may have receipts.
//!
//! The ledger takes accepted items behind that, through Raft. Nothing else may move its tip while the stream is open, and
//! a stream closes only after a [`Survey`] has stopped it and the ledger has all that may be chosen. So every chosen item
//! reaches the ledger before any takeover, reorg or change of voters. A [`Lease`] keeps its receipt from outliving a reorg.
//!
//! An [`Inquiry`] decides whether those that answered a survey, or a start, are enough.
//!
//! `journal/stream.md` has the argument.

mod acceptor;
mod evidence;
mod inquiry;
mod learner;
mod lease;
#[cfg(test)]
mod model;
mod store;
mod stream;
mod survey;
mod writer;

pub use acceptor::{Acceptor, AcceptorEffect, AcceptorInput, Echo};
pub use evidence::Evidence;
pub use inquiry::{Inquiry, Risk, Verdict, Witness};
pub use learner::{Ack, Learner, Lost};
pub use lease::Lease;
pub use store::{Record, Store};
pub use stream::{Digest, Hold, Item, Ledger, Place, Process, Register, Span, Stream, StreamId, Voter};
pub use survey::{Finding, Question, Survey, Tail};
pub use writer::{Writer, WriterEffect, WriterInput};

/// Whether the model has planted this mistake, which it must then find.
macro_rules! planted {
    ($bug:ident) => {{
        #[cfg(test)]
        let is_planted = $crate::model::PLANTED.get() == Some($crate::model::Bug::$bug);
        #[cfg(not(test))]
        let is_planted = false;
        is_planted
    }};
}
use planted;

fn majority(voters: usize) -> usize {
    voters / 2 + 1
}
