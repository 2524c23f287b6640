//! `eth_getFilterChanges`, on the gateway that the client is connected to.
//!
//! A poll moves its filter on. So if the reply is then lost the filter ends, and until that is known no other poll
//! may pass it. A reply counts as delivered once it is written to a client that has not left. A gateway that only sends
//! passes that word on to the full one, which holds the filter.
//!
//! A stock client then makes a new filter from the block after its last log, and so gets the lost changes.

use super::{Client, Origin, Polling, Reply};
use crate::{
    clients::Delivery,
    error::RpcError,
    limits,
    message::Params,
    render::Json,
    upstream::{self, Links, SETTLE_POLL},
};
use alloy_primitives::U128;
use flotilla_protocol::{Chain, Rules};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::collections::hash_map::Entry;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

/// The filters with a poll whose reply has not been delivered.
#[derive(Default)]
pub struct Polls(Mutex<HashMap<U128, Open>>);

/// The polls that wait for [`SETTLE_POLL`], by filter. If their tunnel closes first, they are lost.
pub type Relayed = Mutex<HashMap<U128, Delivery>>;

#[derive(Default)]
struct Open {
    closed: CancellationToken,
    /// Until when other polls wait for that.
    deadline: Option<Instant>,
}

impl Polls {
    /// False if another stays open. It waits a while, since a client's next poll can overtake the word of its delivery.
    async fn open(&self, filter: U128) -> bool {
        loop {
            let (closed, deadline) = {
                let mut polls = self.0.lock();
                let Open { closed, deadline } = match polls.entry(filter) {
                    Entry::Occupied(open) => open.into_mut(),
                    Entry::Vacant(place) => {
                        place.insert(Open::default());
                        return true;
                    }
                };
                (closed.clone(), *deadline.get_or_insert(Instant::now() + limits::POLL_OVERLAP))
            };
            if timeout_at(deadline, closed.cancelled()).await.is_err() {
                return false;
            }
        }
    }

    fn close(&self, filter: U128) {
        self.0.lock().remove(&filter).inspect(|open| open.closed.cancel());
    }
}

impl Client {
    pub(super) async fn poll_filter(
        &self,
        chain: Option<Chain>,
        params: Option<&str>,
        polled: usize,
        polling: Polling,
        delivery: &mut Option<Delivery>,
    ) -> Reply {
        let asked = Params::parse(params)?;
        // Between gateways, a second argument says how much of the client's reply is taken.
        let arity = if matches!(self.origin, Origin::Gateway) { 2 } else { 1 };
        let filter = asked.at_most(arity).and(asked.required(0))?;
        let shares_reply = polled > 0 && self.api.upstream().is_none_or(|it| it.understands(Rules::V5));
        let with_polled = shares_reply.then(|| Json::of(&(filter, polled)).to_string());
        let params = with_polled.as_deref().or(params);
        // On a socket, nothing shows that a client has given a poll up.
        let (is_on_socket, deadline) = (self.subscriptions.is_some(), Instant::now() + limits::POLL_PATIENCE);
        if is_on_socket
            && self.api.sender.as_ref().is_some_and(|it| !it.steady.holds_at(std::time::Instant::now()))
        {
            return Err(RpcError::unavailable("this gateway has just stood still: poll again"));
        }
        if !self.api.polls.open(filter).await {
            return Ok(Json::array([]));
        }
        let moved = self.end_unless_delivered(filter);
        let read = self.read(chain, "eth_getFilterChanges", params, polling);
        let reply = if is_on_socket && self.api.upstream().is_none() {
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
                Origin::Client(links, tcp, _) => {
                    *delivery = Some(tcp.clone().unless_abandoned(self.also_upstream(links, filter, moved)));
                }
            },
            Err(RpcError::UnknownFilter) if self.api.upstream().is_some() => drop(moved),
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
            if !is_delivered {
                api.filters.lock().remove(filter);
            }
            api.polls.close(filter);
        })
    }

    /// Also tells the full gateway, if the filter is there. Other gateways may be asked for it too.
    fn also_upstream(&self, links: &Links, filter: U128, moved: Delivery) -> Delivery {
        let Some(upstream) = self.api.upstream().cloned() else { return moved };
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
                let call = upstream::Call { connection, pushes, chain: None, method: SETTLE_POLL, params };
                _ = links.ask(&upstream, call).await;
            });
        })
    }
}
