//! How a gateway that only sends reaches a full one, which answers its reads.
//!
//! It keeps to one full gateway for as long as that answers, since filters and subscriptions live there. Every read
//! there first reaches the log's committed position, so a change of gateway never takes a client back in time.

mod frames;
mod link;
mod messages;

pub use link::{Call, Links};
pub use messages::{Find, GetNonce, Opening, answer_senders};

use crate::{error::RpcError, limits};
use flotilla_net::{Node, Peer};
use flotilla_protocol::{cluster::Role, rpc::Request};
use futures::future::join_all;
use messages::Probe;
use std::{convert::Infallible, time::Duration};
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout},
};

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A full gateway that has not shown itself caught up for this long gives way to one that does.
const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Half of what one connection between nodes carries.
const LOOKUPS_AT_ONCE: usize = 2_048;

pub struct Upstream {
    /// The full gateways, in this one's order of preference.
    peers: Vec<Peer>,
    /// `None` once none has answered for a while.
    chosen: watch::Sender<Option<Peer>>,
    lookups: Semaphore,
}

impl Upstream {
    pub fn new(node: &Node) -> Self {
        let mut peers = Vec::from_iter(node.cluster.full_gateways().map(|spec| node.net.peer(spec)));
        let senders = node.cluster.with_role(Role::Gateway).filter(|spec| spec.sends_only);
        let first = senders.take_while(|spec| spec.name != node.spec.name).count() % peers.len();
        peers.rotate_left(first);
        Self {
            chosen: watch::Sender::new(Some(peers[0].clone())),
            peers,
            lookups: Semaphore::new(LOOKUPS_AT_ONCE),
        }
    }

    /// Keeps a full gateway chosen.
    pub async fn run(&self) -> Infallible {
        let mut answered = Instant::now();
        loop {
            let chosen = self.chosen.borrow().clone();
            let works = match &chosen {
                Some(peer) if is_caught_up(peer).await => true,
                Some(_) if answered.elapsed() < PATIENCE => false,
                _ => self.choose_another(answered).await,
            };
            answered = if works { Instant::now() } else { answered };
            sleep(if works { PROBE_INTERVAL } else { RETRY_PAUSE }).await;
        }
    }

    /// Says whether any answers. While the log elects a leader none does, and then the choice stands.
    async fn choose_another(&self, answered: Instant) -> bool {
        let answers = join_all(self.peers.iter().map(is_caught_up)).await;
        let mut working = self.peers.iter().zip(answers).filter_map(|(peer, works)| works.then_some(peer));
        let before = self.chosen.borrow().clone();
        let first = working.clone().next();
        let choice = working.find(|peer| is_same(peer, &before)).or(first);
        let has_changed = match choice {
            Some(peer) => !is_same(peer, &before),
            None => before.is_some() && answered.elapsed() > limits::CATCH_UP_TIMEOUT,
        };
        if has_changed {
            tracing::warn!(from = ?before, to = ?choice, "reads go to another full gateway");
            self.chosen.send_replace(choice.cloned());
        }
        choice.is_some()
    }

    /// Runs `work` with the chosen gateway. It fails if there is none, or another is chosen first.
    async fn with_chosen<T, F: Future<Output = Option<T>>>(&self, work: impl FnOnce(Peer) -> F) -> Option<T> {
        let mut chosen = self.chosen.subscribe();
        let peer = chosen.borrow_and_update().clone()?;
        tokio::select! {
            biased;
            result = work(peer) => result,
            _ = chosen.changed() => None,
        }
    }

    pub async fn look_up<R, T>(&self, request: R) -> Result<T, RpcError>
    where
        R: Request<Response = Result<T, String>>,
    {
        let ask = async {
            let _turn = self.lookups.acquire().await;
            let request = &request;
            let call = |peer: Peer| async move { peer.call(request, limits::READ_TIMEOUT).await.ok() };
            loop {
                match self.with_chosen(call).await {
                    Some(answer) => return answer.map_err(RpcError::Unavailable),
                    None => sleep(RETRY_PAUSE).await,
                }
            }
        };
        timeout(limits::CATCH_UP_TIMEOUT, ask).await.unwrap_or_else(|_| Err(unreachable()))
    }
}

fn is_same(peer: &Peer, other: &Option<Peer>) -> bool {
    other.as_ref().is_some_and(|other| other.name() == peer.name())
}

async fn is_caught_up(peer: &Peer) -> bool {
    peer.call(&Probe, PATIENCE).await == Ok(true)
}

fn unreachable() -> RpcError {
    RpcError::unavailable("this gateway only sends, and no full gateway answers")
}
