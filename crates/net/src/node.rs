//! What every role is started with.

use crate::{Member, Mismatch, Network, Peer, Ready, Router, ServeError, control, server};
use flotilla_protocol::cluster::{Cluster, ClusterSettings, NodeSpec};
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, sync::Arc};

/// Drawn at each start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessId(pub u64);

#[derive(Clone)]
pub struct Node {
    pub spec: NodeSpec,
    /// The other nodes are in [`Network::roster`].
    pub cluster: Arc<ClusterSettings>,
    pub data_dir: PathBuf,
    pub net: Network,
    pub ready: Ready,
    pub process: ProcessId,
}

impl Node {
    pub fn new(spec: NodeSpec, config: &Cluster, data_dir: PathBuf, net: Network) -> Self {
        net.roster.start_from(config);
        let process = ProcessId(rand::random());
        Self { spec, cluster: config.settings().into(), data_dir, net, ready: Ready::default(), process }
    }

    /// What it tells others of itself. That includes where it has been, which a restored log has forgotten.
    pub fn entry(&self) -> Member {
        let planned = Member::of(&self.spec);
        self.net.roster.entry(&self.spec.name).map(|known| known.amended(&planned)).unwrap_or(planned)
    }

    /// Answers `router`'s requests and the [`control`] ones. Every role calls this once, as early as it can.
    /// It returns only if it cannot listen, or its [`Alarm`](crate::Alarm) is raised.
    /// Dropping it closes its connections and stops their handlers.
    pub async fn serve(&self, router: Router) -> Result<(), ServeError> {
        tokio::select! {
            biased;
            result = server::serve(&self.spec, &self.net, control::add_routes(router, self)) => result,
            () = self.net.alarm.raised() => Err(ServeError::Panicked),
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
