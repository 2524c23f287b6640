//! `eth_getFilterChanges`, on the gateway that the client is connected to.
//!
//! A poll moves its filter on. So if the reply is then lost the filter ends, and until that is known no other poll
//! may pass it.

use super::{Client, Polling, Reply};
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
use foldhash::{HashSet, quality::RandomState};
use parking_lot::Mutex;
use std::{hash::BuildHasher, time::Instant};

const ENDED_BITS: usize = 1 << 25;
/// How many ended filters are remembered at least, however old they are.
const ENDED_AT_LEAST: usize = limits::FILTERS_BYTES / limits::WATCH_BYTES;

#[derive(Default)]
pub struct Polls(Mutex<State>);

#[derive(Default)]
struct State {
    /// The filters with a poll whose reply has not been written.
    open: HashSet<U128>,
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
    /// False if another is open.
    fn open(&self, filter: U128) -> Result<bool, RpcError> {
        let mut state = self.0.lock();
        if state.ended.contains(filter) {
            return Err(RpcError::UnknownFilter);
        }
        Ok(state.open.insert(filter))
    }

    fn close(&self, filter: U128, is_delivered: bool) {
        let mut state = self.0.lock();
        state.open.remove(&filter);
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
        let filter = Params::parse(params)?.required(0)?;
        if !self.api.polls.open(filter)? {
            return Ok(Json::array([]));
        }
        let moved = self.end_unless_delivered(filter);
        let reply = self.read(chain, "eth_getFilterChanges", params, polling).await;
        match &reply {
            Ok(changes) if changes.len() > "[]".len() => *delivery = Some(moved),
            Err(RpcError::UnknownFilter) if self.api.sender.upstream.is_some() => drop(moved),
            _ => moved.confirm(),
        }
        reply
    }

    fn end_unless_delivered(&self, filter: U128) -> Delivery {
        let (api, connection) = (self.api.clone(), self.connection.clone());
        let runtime = tokio::runtime::Handle::current();
        Delivery::new(move |is_delivered| {
            api.polls.close(filter, is_delivered);
            match api.sender.upstream.clone() {
                _ if is_delivered => {}
                None => _ = api.filters.lock().remove(filter),
                // Other gateways may be asked for it too.
                Some(upstream) => drop(runtime.spawn(async move {
                    let params = Json::of(&[filter]).to_string();
                    let (connection, method) = (&connection, "eth_uninstallFilter");
                    let call = upstream::Call {
                        connection,
                        pushes: None,
                        chain: None,
                        method,
                        params: Some(&params),
                    };
                    _ = Links::default().ask(&upstream, call).await;
                })),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_polls_of_made_up_ids_do_not_revive_a_filter() {
        let polls = Polls::default();
        (0..20_000).for_each(|id| polls.close(U128::from(id), false));
        assert!(matches!(polls.open(U128::ZERO), Err(RpcError::UnknownFilter)));
        assert!(matches!(polls.open(U128::MAX), Ok(true)));
    }
}
