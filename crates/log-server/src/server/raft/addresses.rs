//! Where another voter is. One that has moved is at the address that it has reported, until this node restarts.

use flotilla_log::{LogClient, ledger::StoreAddress};
use flotilla_net::{CallError, Peer};
use flotilla_protocol::rpc::Request;
use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

pub(super) struct Address {
    first: Peer,
    /// Whether to call the reported one instead. Each failure tries the other.
    has_moved: AtomicBool,
    /// Whether the last call failed.
    is_silent: AtomicBool,
    log: LogClient,
}

impl Address {
    pub fn new(voter: &StoreAddress, log: LogClient) -> Self {
        Self { first: log.0.contacts.peer(voter), has_moved: false.into(), is_silent: false.into(), log }
    }

    pub fn name(&self) -> &str {
        self.first.name()
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent.load(Relaxed)
    }

    pub async fn call<R: Request>(&self, request: &R, timeout: Duration) -> Result<R::Response, CallError> {
        let (is_moved, stores) = (self.has_moved.load(Relaxed), self.log.0.stores.all());
        let reported = stores.iter().find(|store| is_moved && store.address.name == self.name());
        let answer = reported.map_or(&self.first, |store| &store.peer).call(request, timeout).await;
        self.is_silent.store(answer.is_err(), Relaxed);
        answer.inspect_err(|_| self.has_moved.store(!is_moved, Relaxed))
    }
}
