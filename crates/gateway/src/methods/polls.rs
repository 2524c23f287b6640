//! `eth_getFilterChanges`, on the gateway that the client is connected to.
//!
//! A poll moves its filter on, so no other may pass it until the [`Fate`] of its reply is known. A gateway that only
//! sends passes that word on to the full one, which holds the filter.

use super::{Api, Client, Origin, Polling, Reply};
use crate::{
    clients::{Delivery, Tcp},
    error::RpcError,
    limits,
    message::Params,
    render::Json,
    upstream::{self, Links, SETTLE_POLL},
};
use alloy_primitives::U128;
use flotilla_protocol::Chain;
use foldhash::HashMap;
use parking_lot::Mutex;
use std::{collections::hash_map::Entry, sync::Arc};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

/// The filters with a poll whose reply has not been delivered.
#[derive(Default)]
pub struct Polls(Mutex<HashMap<U128, Open>>);

/// The polls that wait for [`SETTLE_POLL`], by filter. If their tunnel closes first, they are lost.
pub type Relayed = Mutex<HashMap<U128, Poll>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// The reply had no changes, or was written to a client that had not left. The filter goes on.
    Stands,
    /// The reply's end was never written, so the filter gives its changes again.
    Unwritten,
    /// The filter ends, since it could only skip the changes or repeat them.
    Unknown,
}

type Relay = Box<dyn FnOnce(Fate) + Send + Sync>;

/// An open poll. It meets its `fate` when it is dropped.
pub struct Poll {
    api: Arc<Api>,
    filter: U128,
    fate: Fate,
    relay: Option<Relay>,
}

impl Poll {
    fn settle(mut self, fate: Fate) {
        self.fate = fate;
    }

    fn once_written(self, tcp: Tcp) -> Delivery {
        let settle = move |has_it| self.settle(if has_it { Fate::Stands } else { Fate::Unknown });
        Delivery::new(move |is_written| {
            if is_written {
                tcp.unless_abandoned(Delivery::new(settle)).confirm();
            }
        })
    }
}

impl Drop for Poll {
    fn drop(&mut self) {
        match self.fate {
            Fate::Stands => {}
            Fate::Unwritten => self.api.take_poll_back(self.filter),
            Fate::Unknown => _ = self.api.filters.lock().remove(self.filter),
        }
        self.api.polls.close(self.filter);
        self.relay.take().into_iter().for_each(|relay| relay(self.fate));
    }
}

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
        let with_polled = (polled > 0).then(|| Json::of(&(filter, polled)).to_string());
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
        // Only a read that runs apart or elsewhere can move the filter after this call has been dropped.
        let runs_here = polling == Polling::Steady && self.api.upstream().is_none();
        let mut poll = Poll {
            api: self.api.clone(),
            filter,
            fate: if runs_here { Fate::Stands } else { Fate::Unknown },
            relay: None,
        };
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
        poll.fate = Fate::Unknown;
        match &reply {
            Ok(changes) if changes.len() > "[]".len() => match &self.origin {
                Origin::Gateway => _ = self.relayed_polls.lock().insert(filter, poll),
                Origin::Client(links, tcp, _) => {
                    (poll.fate, poll.relay) = (Fate::Unwritten, self.relay_of_fate(links, filter));
                    *delivery = Some(poll.once_written(tcp.clone()));
                }
            },
            Err(RpcError::UnknownFilter) if self.api.upstream().is_some() => drop(poll),
            _ => poll.settle(Fate::Stands),
        }
        reply
    }

    pub(super) fn settle_poll(&self, params: &Params) -> Reply {
        let poll = self.relayed_polls.lock().remove(&params.required::<U128>(0)?);
        match poll {
            Some(poll) if params.required(1)? => poll.settle(Fate::Stands),
            Some(poll) if params.or_default(2)? => poll.settle(Fate::Unwritten),
            _ => {}
        }
        Ok(Json::null())
    }

    /// Tells the full gateway, if the filter is there. Other gateways may be asked for it too.
    fn relay_of_fate(&self, links: &Links, filter: U128) -> Option<Relay> {
        let upstream = self.api.upstream()?.clone();
        let (links, connection) = (links.clone(), self.connection.clone());
        let pushes = self.subscriptions.as_ref().map(|open| open.socket.clone());
        let runtime = tokio::runtime::Handle::current();
        Some(Box::new(move |fate| {
            // Waiting for the answer keeps the tunnel open, though the client may have left.
            runtime.spawn(async move {
                let params = Json::of(&(filter, fate == Fate::Stands, fate == Fate::Unwritten)).to_string();
                let (connection, pushes, params) = (&connection, pushes.as_ref(), Some(&*params));
                let call = upstream::Call { connection, pushes, chain: None, method: SETTLE_POLL, params };
                _ = links.ask(&upstream, call).await;
            });
        }))
    }
}
