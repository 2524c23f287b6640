//! Getting a block's witnesses from the chain nodes, none of which is trusted.

use crate::{Block, Witnessed};
use bytes::Bytes;
use flotilla_log::{LogClient, LogError};
use flotilla_net::Network;
use flotilla_protocol::{
    Chain, ChainRoots, RecordHash, Shard, Slot,
    cluster::{Cluster, ClusterSettings},
    rpc::shard::{ShardError, Witness},
};
use flotilla_view::{Shards, Vetter};
use flotilla_workers::{Priority, Workers};
use futures::future::try_join_all;
use rayon::prelude::*;
use std::{sync::Arc, time::Duration};

pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Where records and witnesses come from. Cheap to clone.
#[derive(Clone)]
pub struct Sources {
    pub log: LogClient,
    pub shards: Shards,
    pub cluster: Arc<ClusterSettings>,
    pub(crate) workers: Arc<Workers>,
}

/// Says nothing about the record, and is worth another try.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("no witness for {0}: {1}")]
    Witness(Shard, flotilla_view::FetchError),
    #[error("every copy of {0} gave a bad witness")]
    BadWitness(Shard),
}

impl FetchError {
    pub(crate) fn shard(&self) -> Option<Shard> {
        match self {
            Self::Log(_) => None,
            Self::Witness(shard, _) | Self::BadWitness(shard) => Some(*shard),
        }
    }

    /// Whether a chain node is up, and has yet to reach the record.
    pub(crate) fn is_early(&self) -> bool {
        use ShardError::{Behind, OtherBranch};
        matches!(
            self,
            Self::Witness(_, flotilla_view::FetchError::Refused { error: Behind | OtherBranch, .. })
        )
    }
}

/// One shard's witness, as a chain node gave it.
pub(crate) struct Offer {
    request: Witness,
    witness: Bytes,
    /// The nodes that gave bad ones, and then the one that gave this.
    asked: Vec<String>,
}

impl Sources {
    /// For an operator, who gets a thread for each core.
    pub fn new(net: &Network, config: Arc<Cluster>) -> Self {
        Self::with(net, config.settings().into(), LogClient::new(net, config), 0)
    }

    pub(crate) fn with(net: &Network, cluster: Arc<ClusterSettings>, log: LogClient, threads: usize) -> Self {
        let workers = Workers::new("verify", threads, Priority::Nice(5)).into();
        Self {
            shards: Shards::following(net, log.placements(), Vetter::new(log.clone())),
            log,
            cluster,
            workers,
        }
    }

    /// Runs `work` on the thread pool, in turn with other such work.
    pub(crate) async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.workers.run(work).await
    }

    pub(crate) fn threads(&self) -> usize {
        self.workers.threads()
    }

    /// Asks for a block's witnesses, which chain nodes take a while to make. They are not checked yet.
    /// A shard is asked again for as long as `retry` says so of its failures.
    pub(crate) async fn offers(
        &self,
        slot: Slot,
        record: RecordHash,
        chain: Chain,
        retry: impl Fn(&FetchError) -> bool,
    ) -> Result<Vec<Offer>, FetchError> {
        let retry = &retry;
        let offer = |shard| async move {
            loop {
                match self.offer(Witness { shard, slot, record }, Vec::new()).await {
                    Err(error) if retry(&error) => tokio::time::sleep(RETRY_DELAY).await,
                    outcome => return outcome,
                }
            }
        };
        try_join_all(self.shards.witnessed_in(chain, slot).map(offer)).await
    }

    async fn offer(&self, request: Witness, mut asked: Vec<String>) -> Result<Offer, FetchError> {
        let (witness, giver) = self.shards.witness(&request, &asked).await.map_err(|error| match error {
            flotilla_view::FetchError::NoCopy(shard) if !asked.is_empty() => FetchError::BadWitness(shard),
            error => FetchError::Witness(request.shard, error),
        })?;
        asked.push(giver);
        Ok(Offer { request, witness, asked })
    }

    /// A block with its starting state, and the witnesses that gave it, by shard.
    ///
    /// A witness that does not decode, or does not fit the `previous` record's roots, is fetched again
    /// from another copy. Without `previous`, it is left to the log to check that the roots join up.
    pub(crate) async fn witnessed(
        &self,
        mut block: Block,
        mut offers: Vec<Offer>,
        previous: Option<ChainRoots>,
    ) -> Result<(Witnessed, Vec<Bytes>), FetchError> {
        loop {
            let given: Vec<_> =
                offers.iter().map(|offer| (offer.request.shard, offer.witness.clone())).collect();
            let previous = previous.clone();
            let faulty;
            (block, faulty) = match self.compute(move || open(block, &given, previous.as_ref())).await {
                Ok(witnessed) => {
                    return Ok((witnessed, offers.into_iter().map(|offer| offer.witness).collect()));
                }
                Err(rejected) => *rejected,
            };
            let replace = async |(at, offer): (usize, Offer)| {
                if !faulty.contains(&at) {
                    return Ok(offer);
                }
                tracing::warn!(request = ?offer.request, node = offer.asked.last(), "bad witness");
                metrics::counter!("flotilla_verifier_bad_witnesses_total").increment(1);
                self.offer(offer.request, offer.asked).await
            };
            offers = try_join_all(offers.into_iter().enumerate().map(replace)).await?;
        }
    }
}

/// On failure, gives the block back with the indexes of the shards whose witnesses are bad.
fn open(
    block: Block,
    witnesses: &[(Shard, Bytes)],
    previous: Option<&ChainRoots>,
) -> Result<Witnessed, Box<(Block, Vec<usize>)>> {
    // The first record after a split has more shards than its parent, so only the whole can be compared.
    let by_shard = previous.filter(|roots| roots.shards.len() == witnesses.len());
    let transitions: Vec<_> = (witnesses.par_iter())
        .map(|&(shard, ref witness)| {
            let expected = by_shard.map(|roots| roots.shards.get(usize::from(shard.index)));
            let transition = flotilla_trie::verify(shard, witness, &block.accesses).ok()?;
            expected.is_none_or(|root| root == Some(&transition.before)).then_some(transition)
        })
        .collect();
    let faulty: Vec<_> = (0..witnesses.len()).filter(|at| transitions[*at].is_none()).collect();
    if !faulty.is_empty() {
        return Err((block, faulty).into());
    }
    let transitions = Vec::from_iter(transitions.into_iter().flatten());
    let before = flotilla_trie::combine(&Vec::from_iter(transitions.iter().map(|shard| shard.before)));
    if by_shard.is_none() && previous.is_some_and(|roots| roots.after != before) {
        return Err((block, (0..witnesses.len()).collect()).into());
    }
    Ok(Witnessed::new(block, transitions))
}
