//! What every role is started with.

use crate::{Mismatch, Network, Peer, Ready, Router, ServeError, control, directory, server};
use flotilla_protocol::cluster::{Cluster, NodeSpec};
use std::{path::PathBuf, sync::Arc};

#[derive(Clone)]
pub struct Node {
    pub spec: NodeSpec,
    pub cluster: Arc<Cluster>,
    pub data_dir: PathBuf,
    pub net: Network,
    pub ready: Ready,
}

impl Node {
    /// Answers `router`'s requests and the [`control`] ones. Every role calls this once, as early as it can.
    /// It returns only if it cannot listen, or its [`Alarm`](crate::Alarm) is raised.
    /// Dropping it closes its connections and stops their handlers.
    pub async fn serve(&self, router: Router) -> Result<(), ServeError> {
        tokio::select! {
            biased;
            result = server::serve(&self.spec, &self.net, control::add_routes(router, self)) => result,
            () = self.net.alarm.raised() => Err(ServeError::Panicked),
            never = directory::keep_introducing(self) => match never {},
        }
    }

    /// Returns if most of the `voters` turn this node away for this reason, and names them.
    pub async fn outvoted_on(&self, mismatch: Mismatch, voters: impl Fn() -> Arc<[Peer]>) -> Vec<String> {
        let mut mismatched = self.net.mismatched.subscribe();
        loop {
            let voters = voters();
            let against =
                voters.iter().map(Peer::name).filter(|name| self.net.mismatch(name) == Some(mismatch));
            let against = Vec::from_iter(against.map(String::from));
            if against.len() > voters.len() / 2 {
                return against;
            }
            _ = mismatched.changed().await;
        }
    }
}
