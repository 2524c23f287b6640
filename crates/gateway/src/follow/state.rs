//! The thread that brings the state up to date, behind the receipts, and then publishes the position.

use crate::{Error, block::PlacedPart, mirror::Mirror, send::Sender};
use flotilla_log::Reached;
use flotilla_protocol::Event;
use std::sync::Arc;
use tokio::sync::oneshot;

/// How many events the receipts may run ahead of the state.
const QUEUED_STEPS: usize = 64;

enum Step {
    Write(Vec<PlacedPart>),
    Observe(Event, oneshot::Sender<()>),
}

/// The thread ends when this is dropped.
pub struct StateThread(flume::Sender<(Reached, Step)>);

impl StateThread {
    pub fn start(mirror: Arc<Mirror>, sender: Arc<Sender>) -> Result<Self, Error> {
        let (steps, queue) = flume::bounded(QUEUED_STEPS);
        let run = move || {
            for (reached, step) in queue {
                match &step {
                    Step::Write(parts) => mirror.write(parts),
                    Step::Observe(event, _) => {
                        mirror.observe(event);
                        sender.observe(event);
                    }
                }
                mirror.reached(reached);
                if let Step::Observe(_, done) = step {
                    _ = done.send(());
                }
            }
        };
        std::thread::Builder::new().name("state".into()).spawn(run).map_err(Error::Threads)?;
        Ok(Self(steps))
    }

    /// Queues the writes of a frame that the ledger has.
    pub fn write(&self, reached: Reached, parts: Vec<PlacedPart>) -> Result<(), Error> {
        self.queue(reached, Step::Write(parts))
    }

    /// Queues any event but a frame, and waits for it unless later frames mean the same with or without it.
    pub async fn observe(&self, reached: Reached, event: Event) -> Result<(), Error> {
        let can_trail = matches!(event, Event::Heartbeat | Event::Verified { .. } | Event::Final { .. });
        let (done, applied) = oneshot::channel();
        self.queue(reached, Step::Observe(event, done))?;
        if can_trail { Ok(()) } else { applied.await.map_err(|_| Error::FollowerPanicked) }
    }

    /// Blocks while the queue is full, which holds up only the follower's own thread.
    fn queue(&self, reached: Reached, step: Step) -> Result<(), Error> {
        self.0.send((reached, step)).map_err(|_| Error::FollowerPanicked)
    }
}
