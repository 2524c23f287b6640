//! Asks chain nodes which chunks of the archived index they need.
//!
//! A node answers between two steps of its [keeper](crate::keeper). So whatever it had begun to write, or to read from
//! a snapshot, is by then named or given up.

use crate::{history::History, in_thread};
use flotilla_log::{LogClient, LogError};
use flotilla_net::{Network, Router};
use flotilla_protocol::{Shard, request};
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// A step may be the copy of a large shard.
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
struct GetNeeds;
request!(GetNeeds, "chain.needs", Option<Needs>, bulk);

#[derive(Clone, Serialize, Deserialize)]
struct Needs {
    /// Changes when it restarts or gets a shard, and so may have taken on chunks that it did not write.
    tenure: u64,
    objects: Vec<String>,
}

/// Those who wait for this node's answer.
#[derive(Clone, Default)]
pub struct Askers(Arc<Mutex<Vec<oneshot::Sender<Needs>>>>);

impl Askers {
    pub fn add_route(self, router: Router) -> Router {
        router.route_operator(move |GetNeeds| {
            let (asker, answer) = oneshot::channel();
            self.0.lock().push(asker);
            async { answer.await.ok() }
        })
    }

    pub async fn answer(&self, history: &History, tenure: u64) -> crate::error::Result<()> {
        let (askers, history) = (std::mem::take(&mut *self.0.lock()), history.clone());
        if !askers.is_empty() {
            let objects = in_thread(move || history.chunks()).await?.iter().map(|it| it.object()).collect();
            let needs = Needs { tenure, objects };
            askers.into_iter().for_each(|asker| _ = asker.send(needs.clone()));
        }
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CensusError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("{0} does not say which objects it needs. Start it, or remove it if it is gone")]
    Silent(String),
}

/// What all chain nodes need.
#[derive(Clone, Default)]
pub struct Census {
    /// The placement's version, and each node's tenure.
    pub tenures: Vec<u64>,
    pub objects: BTreeSet<String>,
    pub shards: BTreeSet<Shard>,
}

impl Census {
    /// `net` has the operator's key.
    pub async fn take(log: &LogClient, net: &Network) -> Result<Self, CensusError> {
        let placement = log.placement().await?;
        let answers = try_join_all(placement.holders.iter().map(async |holder| {
            let answer = net.peer(&holder.spec()).call(&GetNeeds, PATIENCE).await;
            answer.ok().flatten().ok_or_else(|| CensusError::Silent(holder.name.clone()))
        }));
        let answers = answers.await?;
        let tenures = [placement.version].into_iter().chain(answers.iter().map(|it| it.tenure)).collect();
        let shards = placement.holders.iter().flat_map(|it| it.shards.iter().copied()).collect();
        Ok(Self { tenures, shards, objects: answers.into_iter().flat_map(|it| it.objects).collect() })
    }
}
