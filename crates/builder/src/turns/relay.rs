//! Passes a baton from each frame to the next. A frame that drops it stops all later ones.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

/// The baton comes with the number of the turn that it is for.
pub struct Relay<T>(Receiver<(u64, T)>);

pub struct Leg<T> {
    turn: u64,
    from: Receiver<(u64, T)>,
    to: SyncSender<(u64, T)>,
}

impl<T: Default> Relay<T> {
    pub fn new(first: u64) -> Self {
        let (start, from) = sync_channel(1);
        _ = start.send((first, T::default()));
        Self(from)
    }

    pub fn leg(&mut self, turn: u64) -> Leg<T> {
        let (to, next) = sync_channel(1);
        Leg { turn, from: std::mem::replace(&mut self.0, next), to }
    }
}

impl<T> Leg<T> {
    /// Blocks until the baton comes, or never will.
    pub fn take(&self) -> Option<T> {
        let (turn, baton) = self.from.recv().ok()?;
        assert_eq!(turn, self.turn, "turns are taken in order");
        Some(baton)
    }

    pub fn pass(self, baton: T) {
        _ = self.to.send((self.turn + 1, baton));
    }
}
