//! Where the other voters are. One that has moved is at the address that it has reported, until this node restarts.

use crate::LogClient;
use flotilla_net::{CallError, Peer};
use flotilla_protocol::rpc::Request;
use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

pub(super) struct Addresses {
    /// By voter id: the config's address, and whether to call the reported one instead. Each failure tries the other.
    voters: Vec<(Peer, AtomicBool)>,
    log: LogClient,
}

impl Addresses {
    pub fn new(peers: Vec<Peer>, log: LogClient) -> Self {
        Self { voters: peers.into_iter().map(|peer| (peer, false.into())).collect(), log }
    }

    /// This voter included.
    pub fn count(&self) -> usize {
        self.voters.len()
    }

    pub async fn call<R: Request>(
        &self,
        voter: u64,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, CallError> {
        let ((configured, has_moved), stores) = (&self.voters[voter as usize], self.log.0.stores.all());
        let is_moved = has_moved.load(Relaxed);
        let reported = stores.get(voter as usize).filter(|_| is_moved);
        let answer = reported.map_or(configured, |store| &store.peer).call(request, timeout).await;
        answer.inspect_err(|_| has_moved.store(!is_moved, Relaxed))
    }
}
