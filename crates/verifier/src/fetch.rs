//! Getting a block's witnesses from the chain nodes, none of which is trusted.

use crate::{Block, Invalid, Witnessed};
use bytes::Bytes;
use flotilla_log::{LogClient, LogError};
use flotilla_net::Network;
use flotilla_protocol::{Chain, ChainRoots, Record, Shard, cluster::Cluster, rpc::shard::Witness};
use flotilla_view::Shards;
use futures::future::try_join_all;
use rayon::prelude::*;
use std::sync::Arc;

/// Where records and witnesses come from. Cheap to clone.
#[derive(Clone)]
pub struct Sources {
    pub log: LogClient,
    shards: Shards,
    pub cluster: Arc<Cluster>,
}

#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("no witness: {0}")]
    Witness(#[from] flotilla_view::FetchError),
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

impl Sources {
    pub fn new(net: &Network, cluster: Arc<Cluster>) -> Self {
        Self { log: LogClient::new(net, cluster.clone()), shards: Shards::new(net, &cluster), cluster }
    }

    /// One chain's block with its starting state, and the witnesses that gave it, by shard.
    ///
    /// A witness that does not decode, or does not fit the `previous` record's roots, is fetched again
    /// from another copy. Without `previous`, it is left to the log to check that the roots join up.
    pub async fn witnessed(
        &self,
        record: Arc<Record>,
        chain: Chain,
        previous: Option<ChainRoots>,
    ) -> Result<(Witnessed, Vec<Bytes>), FetchError> {
        let (slot, hash) = (record.header.slot(), record.header.hash());
        let mut block = compute(move || Block::decode(&record, chain)).await?;
        let shards: Vec<_> = Shard::all(chain, self.cluster.shard_bits(chain)).collect();
        let mut distrusted = vec![Vec::new(); shards.len()];
        loop {
            let fetches = shards.iter().zip(&distrusted).map(async |(&shard, avoid)| {
                self.shards.witness(&Witness { shard, slot, record: hash }, avoid).await
            });
            let (witnesses, givers): (Vec<_>, Vec<_>) = try_join_all(fetches).await?.into_iter().unzip();
            let (shards, previous) = (shards.clone(), previous.clone());
            let given = witnesses.clone();
            let faulty;
            (block, faulty) = match compute(move || open(block, &shards, &given, previous.as_ref())).await {
                Ok(witnessed) => return Ok((witnessed, witnesses)),
                Err(rejected) => rejected,
            };
            for at in faulty {
                tracing::warn!(slot, %chain, shard = at, node = givers[at], "bad witness");
                metrics::counter!("flotilla_verifier_bad_witnesses_total").increment(1);
                distrusted[at].push(givers[at].clone());
            }
        }
    }
}

/// On failure, gives the block back with the indexes of the shards whose witnesses are bad.
fn open(
    block: Block,
    shards: &[Shard],
    witnesses: &[Bytes],
    previous: Option<&ChainRoots>,
) -> Result<Witnessed, (Block, Vec<usize>)> {
    let transitions: Vec<_> = (shards.par_iter().zip(witnesses))
        .map(|(&shard, witness)| {
            let expected = previous.map(|roots| roots.shards.get(usize::from(shard.index)));
            let transition = flotilla_trie::verify(shard, witness, &block.accesses).ok()?;
            expected.is_none_or(|root| root == Some(&transition.before)).then_some(transition)
        })
        .collect();
    let faulty: Vec<_> = (0..shards.len()).filter(|at| transitions[*at].is_none()).collect();
    if !faulty.is_empty() {
        return Err((block, faulty));
    }
    Ok(Witnessed::new(block, transitions.into_iter().flatten().collect()))
}

/// Runs `work` on the thread pool, in turn with other such work.
pub(crate) async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, result) = tokio::sync::oneshot::channel();
    rayon::spawn_fifo(move || {
        if !done.is_closed() {
            _ = done.send(work());
        }
    });
    result.await.expect("a panic in the pool aborts the process")
}
