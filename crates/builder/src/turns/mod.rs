//! One frame, one core. A worker takes a frame from its offer to its encoded parts, and only three times waits for the frame before.
//!
//! ```text
//! draft ─► [ refresh, commit ] ─► [ write ] ─► sort ─► [ count, list ] ─► tell the sequencer ─► pack, compress, hash
//! ```
//!
//! Frames that run [ahead](Manner::Ahead) are drafted on cells that earlier ones are still writing. The sequencer gives
//! out [`Task`]s, and settles their [`Done`] in the same order. `journal/turns.md` has the measurements.

mod books;
mod overlay;
mod relay;
mod task;
#[cfg(test)]
mod tests;
mod workers;

pub use books::{Books, Entry, Summary};
pub use task::{Done, Made, Manner, Plan, Task};
pub use workers::{STACK_BYTES, Workers};

use crate::{assembler::Encoded, budget::Spent};
use flotilla_protocol::Tip;
use flotilla_view::Writer;
use overlay::Layers;
use parking_lot::{Mutex, MutexGuard, RwLock};
use relay::Relay;
use std::sync::Arc;
use tokio::sync::oneshot;

/// The order of one run's frames.
pub struct Turns {
    shared: Arc<Shared>,
    next: u64,
    commits: Relay<(Spent, Layers)>,
    writes: Relay<()>,
    entries: Relay<()>,
    /// What the relay of commits carried after the last frame that is settled.
    settled: Spent,
}

struct Shared {
    cells: Writer,
    /// Whether the run goes on. A frame holds this for its turn, and while it writes.
    is_open: RwLock<bool>,
    books: Mutex<Books>,
}

impl Turns {
    pub fn new(cells: Writer, tip: &Tip) -> Self {
        let shared = Shared { cells, is_open: true.into(), books: Books::new(tip).into() }.into();
        Self {
            shared,
            next: 0,
            commits: Relay::new(0),
            writes: Relay::new(0),
            entries: Relay::new(0),
            settled: Spent::default(),
        }
    }

    /// The number of the next task.
    pub fn next(&self) -> u64 {
        self.next
    }

    /// The plan's room must count every frame that is settled, and no other.
    pub fn task(&mut self, plan: Plan) -> (Task, oneshot::Receiver<Encoded>) {
        let ((encoder, encoded), turn) = (oneshot::channel(), self.next);
        self.next += 1;
        let (commit, write, entry) = (self.commits.leg(turn), self.writes.leg(turn), self.entries.leg(turn));
        (
            Task {
                plan,
                turn,
                shared: self.shared.clone(),
                settled: self.settled,
                commit,
                write,
                entry,
                encoder,
            },
            encoded,
        )
    }

    /// Once every task is settled, the next waits for none. So a void one voids only those that were out with it.
    pub fn settle(&mut self, done: &Done) {
        self.settled = done.spent;
        if done.turn + 1 == self.next {
            (self.commits, self.writes, self.entries) =
                (Relay::new(self.next), Relay::new(self.next), Relay::new(self.next));
            self.settled = Spent::default();
        }
    }

    /// For the sequencer's own frames and seals, while no task is out.
    pub fn books(&self) -> MutexGuard<'_, Books> {
        self.shared.books.lock()
    }

    /// Waits for the frame whose turn it is, and the one that is writing. No later one writes anything.
    pub fn close(&self) {
        *self.shared.is_open.write() = false;
    }
}
