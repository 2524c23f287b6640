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
    send::Recent,
    upstream::{self, Links},
};
use alloy_primitives::U128;
use flotilla_protocol::Chain;
use foldhash::HashSet;
use parking_lot::Mutex;

pub struct Polls(Mutex<State>);

struct State {
    /// The filters with a poll whose reply has not been written.
    open: HashSet<U128>,
    /// Those that have lost a reply. A full gateway that holds one may not have heard of that.
    ended: Recent<U128, ()>,
}

impl Default for Polls {
    fn default() -> Self {
        let ended = Recent::new(limits::FILTERS_BYTES / limits::WATCH_BYTES);
        Self(Mutex::new(State { open: HashSet::default(), ended }))
    }
}

impl Polls {
    /// False if another is open.
    fn open(&self, filter: U128) -> Result<bool, RpcError> {
        let mut state = self.0.lock();
        state.ended.get(&filter).map_or(Ok(()), |()| Err(RpcError::UnknownFilter))?;
        Ok(state.open.insert(filter))
    }

    fn close(&self, filter: U128, is_delivered: bool) {
        let mut state = self.0.lock();
        state.open.remove(&filter);
        if !is_delivered {
            state.ended.insert(filter, ());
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
