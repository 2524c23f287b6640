//! The parts of a receipt's wait that pass in the builder, as `flotilla_builder_stage_seconds`.

use std::time::{Duration, Instant};

/// `Commit` follows `BeforeExecution`. The others are within them.
#[derive(Clone, Copy)]
pub enum Stage {
    /// From a transaction's arrival until the call that includes it starts. Sampled.
    BeforeExecution,
    /// A transaction that lacks predicted keys, until they have come. Sampled.
    Prefetch,
    /// One predicted key that comes while it is waited for. Sampled.
    ColdRead,
    /// One turn of the sequencer's loop. The next two are within it.
    Turn,
    Inputs,
    /// Choosing a frame's transactions.
    Offer,
    /// One call to the engine. The next three are within it.
    Execution,
    /// Until the frames before it have committed.
    Waiting,
    /// From then until the next may commit.
    InTurn,
    /// Giving its results to the view.
    Writes,
    /// From the start of a frame's execution until the builder sees it committed.
    Commit,
    /// One frame.
    Encoding,
}

impl Stage {
    pub fn time<T>(self, work: impl FnOnce() -> T) -> T {
        let (started, done) = (Instant::now(), work());
        self.record(started.elapsed());
        done
    }

    pub fn record(self, time: Duration) {
        let stage = match self {
            Self::BeforeExecution => "before_execution",
            Self::Prefetch => "prefetch",
            Self::ColdRead => "cold_read",
            Self::Turn => "turn",
            Self::Inputs => "inputs",
            Self::Offer => "offer",
            Self::Execution => "execution",
            Self::Waiting => "waiting",
            Self::InTurn => "in_turn",
            Self::Writes => "writes",
            Self::Commit => "commit",
            Self::Encoding => "encoding",
        };
        metrics::histogram!("flotilla_builder_stage_seconds", "stage" => stage).record(time);
    }
}
