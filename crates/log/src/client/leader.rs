//! Finds the leader and keeps calls pointed at it.
//!
//! A slow answer alone never abandons a call. It starts a search, and the call moves only if another voter
//! proves to lead. So a paused leader costs no more than the election, and an overloaded one gets no retries.

use super::{Contacts, LogError};
use crate::{
    ledger::Outcome,
    messages::{AwaitLead, IDLE_POLL, NotLeader, Propose},
};
use flotilla_net::{CallError, Peer, Refusal};
use flotilla_protocol::rpc::Request;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture, Shared, WeakShared},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

/// How long past its due time an answer may be before a search starts.
const PATIENCE: Duration = Duration::from_millis(150);
/// How long a call waits for one answer, unless earlier ones were slow.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const LONGEST_WRITE: Duration = Duration::from_secs(16);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// This often a search takes in every log node that the roster has by then. Calls that overlap can keep one going for ever.
const WIDEN_INTERVAL: Duration = Duration::from_secs(1);
/// How long a call goes on trying.
pub(super) const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

pub struct Leader {
    finder: Finder,
    /// It ends when its last caller leaves.
    search: Mutex<Option<WeakShared<Search>>>,
    /// How far this client has followed the log. Searches tell the voters, who must not serve if they lack that.
    pub seen: Seen,
    /// How much longer than other calls a write may take, because earlier ones were slow.
    slack: Mutex<Duration>,
}

type Seen = Arc<Mutex<AwaitLead>>;
type Search = BoxFuture<'static, Peer>;

impl Leader {
    pub fn new(contacts: Arc<Contacts>) -> Self {
        let finder = Finder { known: watch::Sender::new(contacts.voters()[0].clone()), contacts };
        Self { finder, search: Mutex::default(), seen: Seen::default(), slack: Mutex::default() }
    }

    /// The voter that was last found to lead.
    pub fn last_known(&self) -> Peer {
        self.finder.known.borrow().clone()
    }

    pub fn is(&self, voter: &Peer) -> bool {
        self.finder.known.borrow().name() == voter.name()
    }

    pub fn is_searching(&self) -> bool {
        running(&self.search.lock()).is_some()
    }

    /// May run `request` more than once. `hold` is how long the leader may keep it waiting for news.
    pub async fn call<T, R>(&self, request: &R, hold: Duration) -> Result<T, LogError>
    where
        R: Request<Response = Result<T, NotLeader>>,
    {
        self.call_with(request, hold, &Mutex::default()).await
    }

    /// Each repeat of a write waits for a commit of its own. So on slow disks, a fixed limit would leave all unanswered.
    pub async fn write(&self, request: &Propose) -> Result<Outcome, LogError> {
        self.call_with(request, Duration::ZERO, &self.slack).await
    }

    async fn call_with<T, R>(
        &self,
        request: &R,
        hold: Duration,
        slack: &Mutex<Duration>,
    ) -> Result<T, LogError>
    where
        R: Request<Response = Result<T, NotLeader>>,
    {
        let extra = *slack.lock();
        let limit = hold + ATTEMPT_TIMEOUT + extra;
        let attempts = async {
            loop {
                let (target, sent) = (self.last_known(), Instant::now());
                let note = || {
                    let needed = (2 * sent.elapsed()).min(LONGEST_WRITE).saturating_sub(ATTEMPT_TIMEOUT);
                    let mut slack = slack.lock();
                    // A slow write waits for one sync or for several, so only a prompt one shows that the disks are well.
                    *slack = if needed.is_zero() { needed } else { needed.max(*slack) };
                };
                tokio::select! {
                    biased;
                    answer = target.call(request, limit) => match answer {
                        Ok(Ok(response)) => {
                            note();
                            return Ok(response);
                        }
                        Err(CallError::Refused(refusal)) => return Err(LogError::Denied(refusal)),
                        _ if !self.is(&target) => {}
                        _ => {
                            if self.finds(&target).await {
                                // It answers others at once, so the call was slow, and the link not cut.
                                if (limit..limit + PATIENCE).contains(&sent.elapsed()) {
                                    note();
                                }
                                sleep(RETRY_PAUSE).await;
                            }
                        }
                    },
                    () = self.replaced(&target, hold + PATIENCE) => {}
                }
            }
        };
        timeout(GIVE_UP_AFTER + extra, attempts).await.unwrap_or(Err(LogError::Unavailable))
    }

    /// Returns once another voter is known to lead. After `patience` it searches.
    pub(super) async fn replaced(&self, target: &Peer, patience: Duration) {
        let mut known = self.finder.known.subscribe();
        let search = async {
            sleep(patience).await;
            while self.finds(target).await {
                sleep(PATIENCE / 3).await;
            }
        };
        tokio::select! {
            biased;
            _ = async { known.wait_for(|known| known.name() != target.name()).await.is_ok() } => {}
            () = search => {}
        }
    }

    pub(super) async fn finds(&self, voter: &Peer) -> bool {
        self.search().await.name() == voter.name()
    }

    /// Waits for a voter to say that it leads. Concurrent callers share one search, which any of them drives. So one
    /// that is no longer being polled holds up no other.
    pub(super) fn search(&self) -> Shared<Search> {
        let mut newest = self.search.lock();
        running(&newest).unwrap_or_else(|| {
            let search = self.finder.clone().find(self.seen.clone()).boxed().shared();
            *newest = search.downgrade();
            search
        })
    }
}

fn running(search: &Option<WeakShared<Search>>) -> Option<Shared<Search>> {
    search.as_ref().and_then(WeakShared::upgrade).filter(|search| search.peek().is_none())
}

#[derive(Clone)]
struct Finder {
    contacts: Arc<Contacts>,
    /// Sent on after every search that succeeds, even if it found the same voter.
    known: watch::Sender<Peer>,
}

impl Finder {
    async fn find(self, seen: Seen) -> Peer {
        let ask = |node: Peer, pause: Option<Duration>| {
            let seen = seen.clone();
            async move {
                OptionFuture::from(pause.map(sleep)).await;
                let request = *seen.lock();
                (node.call(&request, 4 * IDLE_POLL).await, node)
            }
        };
        let (mut asked, mut answers) = (BTreeSet::new(), FuturesUnordered::new());
        let (mut more, mut widening) = (self.contacts.candidates(), Instant::now() + WIDEN_INTERVAL);
        let leader = loop {
            for node in more.drain(..).filter(|node| asked.insert(node.name.clone())) {
                answers.push(ask(self.contacts.peer(&node), None));
            }
            tokio::select! {
                biased;
                Some((answer, node)) = answers.next() => {
                    match answer {
                        Ok(Ok(nodes)) => {
                            self.contacts.adopt(&nodes);
                            break node;
                        }
                        // A caller whose key is revoked, or whose release is too old, goes to any voter that will tell it so.
                        Err(CallError::Refused(Refusal::Revoked | Refusal::Outdated { .. })) => break node,
                        Ok(Err(others)) => {
                            self.contacts.hear_of(others.clone());
                            more = others;
                        }
                        Err(_) => {}
                    }
                    answers.push(ask(node, Some(2 * RETRY_PAUSE)));
                }
                () = sleep_until(widening) => {
                    more = [self.contacts.candidates(), self.contacts.listed()].concat();
                    widening = Instant::now() + WIDEN_INTERVAL;
                }
            }
        };
        self.known.send_replace(leader.clone());
        leader
    }
}
