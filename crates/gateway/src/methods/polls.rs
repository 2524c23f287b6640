//! `eth_getFilterChanges`, on the gateway that the client is connected to.
//!
//! A poll moves its filter on. So if the reply is then lost the filter ends, and until that is known no other poll
//! may pass it. A reply counts as delivered once it is written to a client that has not left. A gateway that only sends
//! passes that word on to the full one.

use super::{Client, Origin, Polling, Reply};
use crate::{
    clients::Delivery,
    error::RpcError,
    limits,
    message::Params,
    render::Json,
    upstream::{self, Links},
};
use alloy_primitives::U128;
use flotilla_protocol::Chain;
use foldhash::{HashMap, quality::RandomState};
use parking_lot::Mutex;
use std::{collections::hash_map::Entry, hash::BuildHasher};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

/// By this call a gateway that only sends says whether its client got the changes that a poll gave.
pub const SETTLE: &str = "flotilla_settlePoll";
const ENDED_BITS: usize = 1 << 25;
/// How many ended filters are remembered at least, however old they are.
const ENDED_AT_LEAST: usize = limits::FILTERS_BYTES / limits::WATCH_BYTES;

#[derive(Default)]
pub struct Polls(Mutex<State>);

/// The polls that wait for [`SETTLE`], by filter. If their tunnel closes first, they are lost.
pub type Relayed = Mutex<HashMap<U128, Delivery>>;

#[derive(Default)]
struct Open {
    closed: CancellationToken,
    /// Until when other polls wait for that.
    deadline: Option<Instant>,
}

#[derive(Default)]
struct State {
    /// The filters with a poll whose reply has not been delivered.
    open: HashMap<U128, Open>,
    /// Those that have lost a reply. A full gateway that holds one may not have heard of that.
    ended: Ended,
}

/// A Bloom filter that keeps each id at least until its filter has expired. Anyone can lose polls of made-up ids, and
/// millions of those may end another filter too, but cannot revive one.
struct Ended {
    /// The newer is first.
    generations: [Vec<u8>; 2],
    /// How many the newer has, and since when.
    count: usize,
    since: Instant,
    hasher: RandomState,
}

impl Default for Ended {
    fn default() -> Self {
        let generations = [(); 2].map(|()| vec![0; ENDED_BITS / 8]);
        Self { generations, count: 0, since: Instant::now(), hasher: RandomState::default() }
    }
}

impl Ended {
    fn bits(&self, filter: U128) -> [usize; 4] {
        std::array::from_fn(|nth| self.hasher.hash_one((filter, nth)) as usize % ENDED_BITS)
    }

    fn insert(&mut self, filter: U128, now: Instant) {
        if self.count >= ENDED_AT_LEAST && now >= self.since + limits::FILTER_IDLE {
            self.generations.swap(0, 1);
            self.generations[0].fill(0);
            (self.count, self.since) = (0, now);
        }
        self.count += 1;
        self.bits(filter).into_iter().for_each(|bit| self.generations[0][bit / 8] |= 1 << (bit % 8));
    }

    fn contains(&self, filter: U128) -> bool {
        let bits = self.bits(filter);
        self.generations.iter().any(|set| bits.iter().all(|bit| set[bit / 8] & 1 << (bit % 8) != 0))
    }
}

impl Polls {
    /// False if another stays open. It waits a while, since a client's next poll can overtake the word of its delivery.
    async fn open(&self, filter: U128) -> Result<bool, RpcError> {
        loop {
            let (closed, deadline) = {
                let mut state = self.0.lock();
                if state.ended.contains(filter) {
                    return Err(RpcError::UnknownFilter);
                }
                let Open { closed, deadline } = match state.open.entry(filter) {
                    Entry::Occupied(open) => open.into_mut(),
                    Entry::Vacant(place) => {
                        place.insert(Open::default());
                        return Ok(true);
                    }
                };
                (closed.clone(), *deadline.get_or_insert(Instant::now() + limits::POLL_OVERLAP))
            };
            if timeout_at(deadline, closed.cancelled()).await.is_err() {
                return Ok(false);
            }
        }
    }

    fn close(&self, filter: U128, is_delivered: bool) {
        let mut state = self.0.lock();
        state.open.remove(&filter).inspect(|open| open.closed.cancel());
        if !is_delivered {
            state.ended.insert(filter, Instant::now());
        }
    }
}

impl Client {
    pub(super) async fn poll_filter(
        &self,
        chain: Option<Chain>,
        params: Option<&str>,
        polling: Polling,
        delivery: &mut Option<Delivery>,
    ) -> Reply {
        let asked = Params::parse(params)?;
        let filter = asked.at_most(1).and(asked.required(0))?;
        // On a socket, nothing shows that a client has given a poll up.
        let (is_on_socket, deadline) = (self.subscriptions.is_some(), Instant::now() + limits::POLL_PATIENCE);
        if is_on_socket && !self.api.sender.steady.holds_at(std::time::Instant::now()) {
            return Err(RpcError::unavailable("this gateway has just stood still: poll again"));
        }
        if !self.api.polls.open(filter).await? {
            return Ok(Json::array([]));
        }
        let moved = self.end_unless_delivered(filter);
        let read = self.read(chain, "eth_getFilterChanges", params, polling);
        let reply = if is_on_socket && self.api.sender.upstream.is_none() {
            match timeout_at(deadline, read).await {
                Ok(reply) => reply,
                Err(_) if polling == Polling::Steady => {
                    Err(RpcError::unavailable("it took too long: poll again"))
                }
                // It runs apart, so it may have moved the filter.
                Err(_) => return Err(RpcError::UnknownFilter),
            }
        } else {
            read.await
        };
        match &reply {
            Ok(changes) if changes.len() > "[]".len() => match &self.origin {
                Origin::Gateway => _ = self.relayed_polls.lock().insert(filter, moved),
                Origin::Client(links, tcp) => {
                    *delivery = Some(tcp.clone().unless_abandoned(self.also_upstream(links, filter, moved)));
                }
            },
            Err(RpcError::UnknownFilter) if self.api.sender.upstream.is_some() => drop(moved),
            _ => moved.confirm(),
        }
        reply
    }

    pub(super) fn settle_poll(&self, params: &Params) -> Reply {
        let moved = self.relayed_polls.lock().remove(&params.required::<U128>(0)?);
        if let (Some(moved), true) = (moved, params.required(1)?) {
            moved.confirm();
        }
        Ok(Json::null())
    }

    fn end_unless_delivered(&self, filter: U128) -> Delivery {
        let api = self.api.clone();
        Delivery::new(move |is_delivered| {
            api.polls.close(filter, is_delivered);
            if !is_delivered {
                api.filters.lock().remove(filter);
            }
        })
    }

    /// Also tells the full gateway, if the filter is there. Other gateways may be asked for it too.
    fn also_upstream(&self, links: &Links, filter: U128, moved: Delivery) -> Delivery {
        let Some(upstream) = self.api.sender.upstream.clone() else { return moved };
        let (links, connection) = (links.clone(), self.connection.clone());
        let pushes = self.subscriptions.as_ref().map(|open| open.socket.clone());
        let runtime = tokio::runtime::Handle::current();
        Delivery::new(move |is_delivered| {
            if is_delivered {
                moved.confirm();
            }
            // Waiting for the answer keeps the tunnel open, though the client may have left.
            runtime.spawn(async move {
                let params = Json::of(&(filter, is_delivered)).to_string();
                let (connection, pushes, params) = (&connection, pushes.as_ref(), Some(&*params));
                let call = upstream::Call { connection, pushes, chain: None, method: SETTLE, params };
                _ = links.ask(&upstream, call).await;
            });
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lost_polls_of_made_up_ids_do_not_revive_a_filter() {
        let polls = Polls::default();
        (0..20_000).for_each(|id| polls.close(U128::from(id), false));
        assert!(matches!(polls.open(U128::ZERO).await, Err(RpcError::UnknownFilter)));
        assert!(matches!(polls.open(U128::MAX).await, Ok(true)));
    }
}
