//! The thread that brings the state up to date, behind the receipts, and then publishes the position.

use crate::{Error, block::PlacedPart, mirror::Mirror, send::Sender};
use flotilla_log::Reached;
use flotilla_protocol::Event;
use std::sync::{
    Arc,
    atomic::{
        AtomicUsize,
        Ordering::{Acquire, Relaxed, Release},
    },
};
use tokio::sync::{mpsc, oneshot};

/// How many events the receipts may run ahead of the state.
const QUEUED_STEPS: usize = 64;

enum Step {
    Write(Vec<PlacedPart>),
    Observe(Event, oneshot::Sender<()>),
}

/// The thread ends when this is dropped.
pub struct StateThread {
    steps: mpsc::Sender<(Reached, Step)>,
    /// Queued, or under way.
    unfinished: Arc<AtomicUsize>,
    mirror: Arc<Mirror>,
}

impl StateThread {
    pub fn start(mirror: Arc<Mirror>, sender: Arc<Sender>) -> Result<Self, Error> {
        let (steps, mut queue) = mpsc::channel(QUEUED_STEPS);
        let unfinished = Arc::<AtomicUsize>::default();
        let this = Self { steps, unfinished: unfinished.clone(), mirror: mirror.clone() };
        let run = move || {
            while let Some((reached, step)) = queue.blocking_recv() {
                match &step {
                    Step::Write(parts) => mirror.write(parts),
                    Step::Observe(event, _) => {
                        mirror.observe(event);
                        sender.observe(event);
                    }
                }
                mirror.reached(reached);
                unfinished.fetch_sub(1, Release);
                if let Step::Observe(_, done) = step {
                    _ = done.send(());
                }
            }
        };
        std::thread::Builder::new().name("state".into()).spawn(run).map_err(Error::Threads)?;
        Ok(this)
    }

    /// Queues the writes of a frame that the ledger has.
    pub async fn write(&self, reached: Reached, parts: Vec<PlacedPart>) -> Result<(), Error> {
        self.queue(reached, Step::Write(parts)).await
    }

    /// Queues any event but a frame, and waits for it unless later frames mean the same with or without it.
    pub async fn observe(&self, reached: Reached, event: Event) -> Result<(), Error> {
        // One follows each frame that came ahead of the ledger, and is not worth waking the thread for.
        if matches!(event, Event::Heartbeat) && self.unfinished.load(Acquire) == 0 {
            self.mirror.hear_builder();
            self.mirror.reached(reached);
            return Ok(());
        }
        let can_trail = matches!(event, Event::Heartbeat | Event::Verified { .. } | Event::Final { .. });
        let (done, applied) = oneshot::channel();
        self.queue(reached, Step::Observe(event, done)).await?;
        if can_trail { Ok(()) } else { applied.await.map_err(|_| Error::FollowerPanicked) }
    }

    async fn queue(&self, reached: Reached, step: Step) -> Result<(), Error> {
        self.unfinished.fetch_add(1, Relaxed);
        self.steps.send((reached, step)).await.map_err(|_| Error::FollowerPanicked)
    }
}
