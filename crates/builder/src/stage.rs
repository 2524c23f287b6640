//! The parts of a receipt's wait that pass in the builder, as `flotilla_builder_stage_seconds`.

use std::time::Duration;

/// `Commit` follows `BeforeExecution`. The others are within them.
#[derive(Clone, Copy)]
pub enum Stage {
    /// From a transaction's arrival until the call that includes it starts. Sampled.
    BeforeExecution,
    /// A transaction that lacks predicted keys, until they have come. Sampled.
    Prefetch,
    /// One predicted key. Sampled.
    ColdRead,
    /// One call to the engine.
    Execution,
    /// From the start of a frame's execution until the builder sees it committed.
    Commit,
    /// One frame.
    Encoding,
}

impl Stage {
    pub fn record(self, time: Duration) {
        let stage = match self {
            Self::BeforeExecution => "before_execution",
            Self::Prefetch => "prefetch",
            Self::ColdRead => "cold_read",
            Self::Execution => "execution",
            Self::Commit => "commit",
            Self::Encoding => "encoding",
        };
        metrics::histogram!("flotilla_builder_stage_seconds", "stage" => stage).record(time);
    }
}
