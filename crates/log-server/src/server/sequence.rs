//! Gives Raft a sender's requests in the order in which they were sent, though calls can pass each other.
//!
//! This only saves time. Raft and the ledger refuse what comes out of order, and it is then sent again.

use futures::FutureExt;
use std::{pin::pin, time::Duration};
use tokio::{sync::watch, task::unconstrained, time::timeout};

/// Keeps the greatest place of any request that has been queued.
#[derive(Default)]
pub(super) struct Sequence<Place>(watch::Sender<Place>);

impl<Place: Copy + Default + Ord> Sequence<Place> {
    /// Whether the request at this place is queued `within` the time.
    pub async fn reaches(&self, place: Place, within: Duration) -> bool {
        timeout(within, self.0.subscribe().wait_for(|queued| *queued >= place)).await.is_ok()
    }

    /// Runs a request whose first poll puts it in a queue.
    pub async fn run<F: Future>(&self, place: Place, request: F) -> F::Output {
        let mut request = pin!(request);
        let outcome = unconstrained(request.as_mut()).now_or_never();
        self.0.send_modify(|queued| *queued = place.max(*queued));
        match outcome {
            Some(outcome) => outcome,
            None => request.await,
        }
    }

    /// For a sender that will go back to an earlier place.
    pub fn reset(&self) {
        self.0.send_replace(Place::default());
    }
}
