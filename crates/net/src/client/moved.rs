//! Connects to a node that may have moved.
//!
//! Every attempt dials the roster's address. The node may have gone back to its old one, which no roster can show while
//! the voters cannot find each other. But that machine is usually off, so no attempt waits for it until it has answered.

use super::{Dialer, Opened};
use crate::Address;
use futures::{FutureExt, future::select_ok};
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};
use tokio::sync::{Mutex, oneshot};

#[derive(Default)]
pub(super) struct WayBack {
    /// The node was last found at its old address.
    works: AtomicBool,
    /// Held while that is tried in the background.
    trying: Mutex<()>,
}

impl Dialer {
    pub(super) async fn connect(self: &Arc<Self>) -> io::Result<Opened> {
        let (address, works) = (self.roster.address_of(&self.to), &self.way_back.works);
        let onward = async {
            let opened = self.connect_at(&address, |found| async move { self.reach(&found).await }).await;
            opened.inspect(|_| works.store(false, Relaxed))
        };
        if address == Address::of(&self.to) {
            return onward.await;
        }
        if works.load(Relaxed) {
            return select_ok([onward.boxed(), self.go_back().boxed()]).await.map(|(opened, _)| opened);
        }
        // The attempt may also end by being dropped.
        let ((succeeded, outcome), dialer) = (oneshot::channel(), self.clone());
        tokio::spawn(async move {
            if outcome.await.is_err()
                && let Ok(_turn) = dialer.way_back.trying.try_lock()
            {
                _ = dialer.go_back().await;
            }
        });
        onward.await.inspect(|_| _ = succeeded.send(()))
    }

    async fn go_back(&self) -> io::Result<Opened> {
        let old = Address::of(&self.to);
        let opened = self.connect_at(&old, |found| async move { self.directly(&found).await }).await;
        self.way_back.works.store(opened.is_ok(), Relaxed);
        opened
    }
}
