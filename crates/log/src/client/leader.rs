//! Finds the leader and keeps calls pointed at it.
//!
//! A slow answer alone never abandons a call. It starts a search, and the call moves only if another voter
//! proves to lead. So a paused leader costs no more than the election, and an overloaded one gets no retries.

use super::LogError;
use crate::messages::{AwaitLead, IDLE_POLL, NotLeader};
use flotilla_net::{CallError, Peer};
use flotilla_protocol::rpc::Request;
use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use tokio::{
    sync::{Mutex, watch},
    time::{sleep, timeout},
};

/// How long past its due time an answer may be before a search starts.
const PATIENCE: Duration = Duration::from_millis(150);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// How long a call goes on trying.
pub(super) const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

pub(crate) struct Leader {
    pub voters: Vec<Peer>,
    /// Sent on after every search that succeeds, even if it found the same voter.
    known: watch::Sender<usize>,
    searching: Mutex<()>,
}

impl Leader {
    pub fn new(voters: Vec<Peer>) -> Self {
        Self { voters, known: watch::Sender::new(0), searching: Mutex::default() }
    }

    /// May run `request` more than once. `hold` is how long the leader may keep it waiting for news.
    pub async fn call<T, R>(&self, request: &R, hold: Duration) -> Result<T, LogError>
    where
        R: Request<Response = Result<T, NotLeader>>,
    {
        let attempts = async {
            loop {
                let target = *self.known.borrow();
                let voter = self.voters.get(target).ok_or(LogError::Unavailable)?;
                tokio::select! {
                    biased;
                    answer = voter.call(request, hold + ATTEMPT_TIMEOUT) => match answer {
                        Ok(Ok(response)) => return Ok(response),
                        Err(CallError::Refused(refusal)) => return Err(LogError::Denied(refusal)),
                        _ if *self.known.borrow() != target => {}
                        _ => {
                            if self.search().await == target {
                                sleep(RETRY_PAUSE).await;
                            }
                        }
                    },
                    () = self.replaced(target, hold + PATIENCE) => {}
                }
            }
        };
        timeout(GIVE_UP_AFTER, attempts).await.unwrap_or(Err(LogError::Unavailable))
    }

    async fn replaced(&self, target: usize, patience: Duration) {
        let mut known = self.known.subscribe();
        let search = async {
            sleep(patience).await;
            while self.search().await == target {
                sleep(PATIENCE / 3).await;
            }
        };
        tokio::select! {
            biased;
            _ = async { known.wait_for(|known| *known != target).await.is_ok() } => {}
            () = search => {}
        }
    }

    /// Waits for a voter to say that it leads. Concurrent callers share one search.
    async fn search(&self) -> usize {
        let known = self.known.subscribe();
        let _turn = self.searching.lock().await;
        if !known.has_changed().unwrap_or(false) {
            let mut claims = FuturesUnordered::new();
            for (index, voter) in self.voters.iter().enumerate() {
                claims.push(async move {
                    while !matches!(voter.call(&AwaitLead, 4 * IDLE_POLL).await, Ok(Ok(()))) {
                        sleep(2 * RETRY_PAUSE).await;
                    }
                    index
                });
            }
            self.known.send_replace(claims.next().await.unwrap_or(0));
        }
        *self.known.borrow()
    }
}
