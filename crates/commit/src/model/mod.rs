//! Runs the real cores in every order with three voters, and in random orders with five.
//!
//! `MODEL_SEEDS=0..100000` takes more random runs, and `MODEL_DEEP=1` lets each scene stop one more stream.

mod book;
mod explore;
mod leases;
mod search;
mod storm;
mod world;

use std::cell::Cell;

/// A mistake that the model must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// An acceptor acknowledges before its sync.
    EarlyAck,
    /// It goes on accepting after a survey has stopped it.
    NoFence,
    /// It does so if it had yet to hear of the stream.
    FenceBeforeOpen,
    /// It takes part again after a restart, under its old process's id.
    ForgottenFence,
    /// It keeps its place in the slot from an earlier stream.
    TruncationByOffset,
    /// It accepts what the ledger would refuse.
    Unchecked,
    /// It accepts whatever the builder sent it.
    NoEchoes,
    /// It echoes two items for one place.
    SecondEcho,
    /// It gives the evidence of its last start alone.
    LastStartOnly,
    /// A learner waits for one acknowledgement too few.
    SmallQuorum,
    /// It counts those of two streams together.
    MixedStreams,
    /// It gives an earlier stream's item for a later one's choice.
    StaleItem,
    /// It dates the log's word by its arrival.
    StaleConfirmation,
    /// A survey waits for one answer too few.
    SmallSurvey,
    /// It takes a majority of original disks for enough.
    TrustedOriginals,
    /// The ledger closes a stream whose tail it lacks.
    TailNotCopied,
    /// It takes an item from a stream that has closed.
    LateItem,
    /// It changes the voters while a stream is open.
    OpenChange,
}

thread_local! {
    pub static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
}
