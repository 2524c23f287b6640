//! Finds the leader and keeps calls pointed at it.
//!
//! A slow answer alone never abandons a call. It starts a search, and the call moves only if another voter
//! proves to lead. So a paused leader costs no more than the election, and an overloaded one gets no retries.

use super::LogError;
use crate::messages::{AwaitLead, Cursor, IDLE_POLL, NotLeader};
use flotilla_net::{CallError, Peer, Refusal};
use flotilla_protocol::rpc::Request;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared, WeakShared},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::watch,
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
    /// It ends when its last caller leaves.
    search: Mutex<Option<WeakShared<Search>>>,
    /// How far this client has followed the log. Searches tell the voters, who must not serve if they lack that.
    pub seen: Seen,
}

type Seen = Arc<Mutex<Option<Cursor>>>;
type Search = BoxFuture<'static, usize>;

impl Leader {
    pub fn new(voters: Vec<Peer>) -> Self {
        Self { voters, known: watch::Sender::new(0), search: Mutex::default(), seen: Seen::default() }
    }

    /// The voter that was last found to lead.
    pub fn last_known(&self) -> usize {
        *self.known.borrow()
    }

    pub fn is_searching(&self) -> bool {
        running(&self.search.lock()).is_some()
    }

    /// May run `request` more than once. `hold` is how long the leader may keep it waiting for news.
    pub async fn call<T, R>(&self, request: &R, hold: Duration) -> Result<T, LogError>
    where
        R: Request<Response = Result<T, NotLeader>>,
    {
        let attempts = async {
            loop {
                let target = self.last_known();
                let voter = self.voters.get(target).ok_or(LogError::Unavailable)?;
                tokio::select! {
                    biased;
                    answer = voter.call(request, hold + ATTEMPT_TIMEOUT) => match answer {
                        Ok(Ok(response)) => return Ok(response),
                        Err(CallError::Refused(refusal)) => return Err(LogError::Denied(refusal)),
                        _ if self.last_known() != target => {}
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

    /// Returns once another voter is known to lead. After `patience` it searches.
    pub(super) async fn replaced(&self, target: usize, patience: Duration) {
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

    /// Waits for a voter to say that it leads. Concurrent callers share one search, which any of them drives. So one
    /// that is no longer being polled holds up no other.
    pub(super) fn search(&self) -> Shared<Search> {
        let mut newest = self.search.lock();
        running(&newest).unwrap_or_else(|| {
            let search = find(self.voters.clone(), self.known.clone(), self.seen.clone()).boxed().shared();
            *newest = search.downgrade();
            search
        })
    }
}

fn running(search: &Option<WeakShared<Search>>) -> Option<Shared<Search>> {
    search.as_ref().and_then(WeakShared::upgrade).filter(|search| search.peek().is_none())
}

async fn find(voters: Vec<Peer>, known: watch::Sender<usize>, seen: Seen) -> usize {
    let request = || AwaitLead(*seen.lock());
    let claim = async |(index, voter): (usize, Peer)| {
        // A caller whose key is revoked, or whose release is too old, goes to any voter that will tell it so.
        while !matches!(
            voter.call(&request(), 4 * IDLE_POLL).await,
            Ok(Ok(())) | Err(CallError::Refused(Refusal::Revoked | Refusal::Outdated { .. }))
        ) {
            sleep(2 * RETRY_PAUSE).await;
        }
        index
    };
    let mut claims: FuturesUnordered<_> = voters.into_iter().enumerate().map(claim).collect();
    let leader = claims.next().await.unwrap_or(0);
    known.send_replace(leader);
    leader
}
