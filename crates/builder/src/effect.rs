//! What the sequencer asks of the world.

use crate::{
    assembler::{Draft, Encoded, Submitters},
    lobby::{Dismissal, Lobby},
    outbox::StepId,
    redo::RedoStart,
    trial::Attempt,
    turns::Task,
};
use flotilla_protocol::{Epoch, Rules, Settings, Slot, Tip, rpc::builder::Pressure};
use flotilla_view::ChainKey;
use std::{ops::RangeInclusive, sync::Arc};
use tokio::sync::oneshot;

pub enum Effect {
    /// Take transactions for this epoch, or for none.
    Serve(Option<(Epoch, Arc<Lobby>)>),
    /// Drop the current run's publisher and redo loader, and start new ones.
    StartRun(Box<RunStart>),
    /// Start reading this redo's owed keys for the next run, in place of any that no run has taken.
    ReadOwedKeys(Option<RedoStart>),
    /// Have the run's child execute some of the redo's suspects.
    Try(Box<Attempt>),
    /// That child is no longer needed.
    EndTrial,
    /// Have a worker run this, and report to the run.
    Execute(Box<Task>),
    Publish(Job),
    Fetch {
        window: RangeInclusive<Slot>,
        keys: Vec<ChainKey>,
    },
    Refuse {
        epoch: Epoch,
        refusals: Vec<Dismissal>,
    },
    /// Tell gateways.
    Report(Pressure),
    /// Freeing this is work that the execution thread can do without.
    Free(Box<dyn Send>),
}

/// A run is an unbroken sequence of frames and seals. A takeover starts one, and so does a reorg.
pub struct RunStart {
    pub epoch: Epoch,
    pub tip: Tip,
    pub redo: Option<RedoStart>,
}

/// How a frame gets its parts.
pub enum Packing {
    Due(Draft),
    /// By the worker that executed it.
    Begun(oneshot::Receiver<Encoded>),
}

pub enum Job {
    Frame {
        id: StepId,
        packing: Packing,
        submitters: Submitters,
        redo_cursor: u64,
    },
    /// `rules` are given in a redo, and are otherwise the newest that the network may have.
    Seal {
        id: StepId,
        next_timestamp: u64,
        verified: Slot,
        settings: Option<Settings>,
        rules: Option<Rules>,
    },
}
