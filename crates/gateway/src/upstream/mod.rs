//! How a gateway that only sends reaches a full one, which answers its reads.
//!
//! It keeps to one full gateway for as long as that answers, since filters and subscriptions live there. Every read
//! there first reaches the log's committed position, so a change of gateway never takes a client back in time.

mod frames;
mod link;
mod messages;
pub mod tunnels;

pub use link::{Call, Links, SETTLE_POLL};
pub use messages::answer_senders;

use crate::{block::Placed, error::RpcError, limits, mirror::Seen, send::Shed};
use alloy_primitives::TxHash;
use flotilla_net::{Network, Node, Peer};
use flotilla_protocol::{
    Chain,
    cluster::{NodeSpec, Role},
    rpc::Request,
};
use flotilla_view::{SLOW_ANSWER, wait_while_well};
use futures::future::{OptionFuture, join_all};
use messages::{Find, Found, Health, Probe, Screen};
use parking_lot::Mutex;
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
/// A full gateway holds each reply until it is written. So larger entries are asked for only within a budget.
const SMALL_ENTRY_BYTES: usize = 32 << 10;
const LARGE_ENTRIES_BYTES: usize = 32 << 20;

pub struct Upstream {
    net: Network,
    /// This gateway's place among those that only send, which spreads them over the full ones.
    place: usize,
    /// `None` once none has answered for a while.
    chosen: watch::Sender<Option<Peer>>,
    /// What the chosen one last said.
    health: Mutex<Health>,
    tunnels: tunnels::Tunnels,
    lookups: Semaphore,
    large_entries: Semaphore,
}

impl Upstream {
    pub fn new(node: &Node) -> Self {
        let senders = node.net.roster.with_role(Role::Gateway).into_iter().filter(|spec| spec.sends_only);
        let place = senders.take_while(|spec| spec.name != node.spec.name).count();
        let (chosen, lookups) = (watch::Sender::new(None), Semaphore::new(LOOKUPS_AT_ONCE));
        let large_entries = Semaphore::new(LARGE_ENTRIES_BYTES);
        let upstream = Self {
            net: node.net.clone(),
            place,
            chosen,
            health: Health::Behind.into(),
            tunnels: Default::default(),
            lookups,
            large_entries,
        };
        upstream.chosen.send_replace(upstream.peers().into_iter().next());
        upstream
    }

    /// The full gateways, in this one's order of preference.
    fn peers(&self) -> Vec<Peer> {
        let full = |nodes: Vec<NodeSpec>| {
            let full = nodes.iter().filter(|spec| spec.role == Role::Gateway && !spec.sends_only);
            Vec::from_iter(full.map(|spec| self.net.peer(spec)))
        };
        let mut peers = full(self.net.roster.with_role(Role::Gateway));
        if peers.is_empty() {
            // A network that 0.4.0 ran may have a gateway with a retired one's name.
            peers = full(self.net.roster.everyone());
        }
        let first = self.place % peers.len().max(1);
        peers.rotate_left(first);
        peers
    }

    /// Keeps a full gateway chosen.
    pub async fn run(&self) -> Infallible {
        let (mut answered, mut outdone) = (Instant::now(), None);
        loop {
            let chosen = self.chosen.borrow().clone();
            let health = OptionFuture::from(chosen.as_ref().map(health)).await;
            *self.health.lock() = health.unwrap_or(Health::Behind);
            // A shard that is down is so for every gateway, and each finds out in its own time.
            let is_outdone = health == Some(Health::LacksShards)
                && self.survey().await.iter().any(|(_, health)| *health == Health::Well);
            outdone = is_outdone.then(|| outdone.unwrap_or_else(Instant::now));
            let works = match health {
                Some(Health::Behind) if answered.elapsed() < PATIENCE => false,
                Some(Health::Behind | Health::Stopping) | None => self.choose_another(answered).await,
                _ if outdone.is_some_and(|since| since.elapsed() >= PATIENCE) => {
                    self.choose_another(answered).await
                }
                _ => true,
            };
            answered = if works { Instant::now() } else { answered };
            sleep(if works { PROBE_INTERVAL } else { RETRY_PAUSE }).await;
        }
    }

    /// Whether the chosen gateway reached the log and every shard when it was last asked.
    pub fn is_well(&self) -> bool {
        *self.health.lock() == Health::Well
    }

    /// Gives nothing if no full gateway answers in time.
    pub async fn screen(&self, batch: Vec<Shed>) -> Vec<Seen> {
        if *self.health.lock() == Health::Behind {
            return Vec::new();
        }
        let wait = limits::SCREEN_TIME + PROBE_INTERVAL;
        let call = |peer: Peer| async move { peer.call(&Screen(batch), wait + SLOW_ANSWER).await.ok() };
        tokio::select! {
            biased;
            seen = self.with_chosen(call) => seen.unwrap_or_default(),
            () = wait_while_well(tokio::time::Instant::now() + wait, || self.is_well()) => Vec::new(),
        }
    }

    async fn survey(&self) -> Vec<(Peer, Health)> {
        join_all(self.peers().into_iter().map(|peer| async move { (peer.clone(), health(&peer).await) }))
            .await
    }

    /// Says whether any answers. While the log elects a leader none does, and then the choice stands.
    async fn choose_another(&self, answered: Instant) -> bool {
        let (survey, before) = (self.survey().await, self.chosen.borrow().clone());
        let working = survey.iter().rev().filter(|(_, health)| *health > Health::Behind);
        let choice =
            working.max_by_key(|(peer, health)| (*health, is_same(peer, &before))).map(|(peer, _)| peer);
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

    /// A transaction's entry at home, as of the log's committed position.
    pub async fn find(&self, home: Chain, hash: TxHash) -> Result<Option<Placed>, RpcError> {
        let (mut room, mut turn) = (SMALL_ENTRY_BYTES, None);
        loop {
            room = match self.look_up(Find { home, hash, room }).await? {
                None => return Ok(None),
                Some(Found::Entry(entry)) => return Ok(Some(entry)),
                Some(Found::TooLarge(bytes)) => bytes,
            };
            // A redo may have made it larger meanwhile.
            drop(turn.take());
            turn = self.large_entries.acquire_many(room.min(LARGE_ENTRIES_BYTES) as u32).await.ok();
        }
    }

    /// Whether there is such an entry.
    pub async fn has(&self, home: Chain, hash: TxHash) -> Result<bool, RpcError> {
        Ok(self.look_up(Find { home, hash, room: 0 }).await?.is_some())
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

async fn health(peer: &Peer) -> Health {
    peer.call(&Probe, PATIENCE).await.unwrap_or(Health::Behind)
}

fn unreachable() -> RpcError {
    RpcError::unavailable("this gateway only sends, and no full gateway answers")
}
