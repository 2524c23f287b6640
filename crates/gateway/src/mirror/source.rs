//! Where the final slots that the ledger does not hold come from.

use super::Claim;
use crate::{
    clients::hold,
    error::RpcError,
    history::{FinalHeader, History, HistoryError},
};
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::Bytes;
use flotilla_log::LogClient;
use flotilla_protocol::{
    Chain, ChainSet, Key, Record, RecordHeader, Shard, Slot, Value,
    rpc::shard::{Parts, Prove, Sighting, Sought, StoredPart},
};
use flotilla_view::{ChainKey, SharedView};
use futures::future::try_join_all;
use std::{sync::Arc, time::Instant};

#[derive(Clone)]
pub enum Source {
    Cluster(LogClient, SharedView),
    Local(Local),
}

#[derive(Clone)]
pub struct Local(pub Arc<dyn History>);

impl Local {
    /// Refuses unless the history has all the chains that are `needed`.
    pub async fn read<T: Send + 'static>(
        &self,
        needed: ChainSet,
        read: impl FnOnce(&dyn History) -> Result<T, HistoryError> + Send + 'static,
    ) -> Result<T, RpcError> {
        if let Some(chain) = needed.difference(self.0.chains()).iter().next() {
            return Err(RpcError::NotFollowed(chain));
        }
        let history = self.0.clone();
        tokio::task::spawn_blocking(move || read(&*history)).await?.map_err(RpcError::unavailable)
    }
}

impl Source {
    /// A local history has no state but that of its final slots.
    pub fn view(&self) -> Option<&SharedView> {
        if let Self::Cluster(_, view) = self { Some(view) } else { None }
    }

    /// Fails for a local history that is not [fresh](super::freshness) enough.
    pub fn check(&self, claim: Claim) -> Result<(), RpcError> {
        let Self::Local(local) = self else { return Ok(()) };
        Ok(local.0.freshness().allows(claim, Instant::now())?)
    }

    /// Returns once a local history is behind.
    pub async fn fallen_behind(&self) {
        let Self::Local(local) = self else { return std::future::pending().await };
        while let Some(end) = local.0.freshness().lasts_until(Instant::now()) {
            tokio::time::sleep_until(end.into()).await;
        }
    }

    /// On a local history, every tag of the head means its newest final block.
    pub fn meant_by(&self, tag: BlockNumberOrTag) -> Result<BlockNumberOrTag, RpcError> {
        match (self, Claim::of(tag)) {
            (Self::Local(_), Claim::Present) => {
                self.check(Claim::Present).map(|()| BlockNumberOrTag::Finalized)
            }
            _ => Ok(tag),
        }
    }

    /// Those of `all` the network's chains that it has.
    pub fn chains(&self, all: ChainSet) -> ChainSet {
        if let Self::Local(local) = self { local.0.chains() } else { all }
    }

    pub async fn header(&self, slot: Slot) -> Result<Option<FinalHeader>, RpcError> {
        match self {
            Self::Cluster(log, _) => {
                let found =
                    log.header(slot).await.map_err(RpcError::unavailable)?.filter(|found| found.is_final);
                Ok(found.map(|found| FinalHeader { record: found.header, roots: found.roots }))
            }
            Self::Local(local) => local.read(ChainSet::EMPTY, move |history| history.header(slot)).await,
        }
    }

    pub async fn record(&self, header: Arc<RecordHeader>, chains: ChainSet) -> Result<Record, RpcError> {
        if let Self::Cluster(log, _) = self {
            return log
                .read_record(header.slot(), header.hash(), chains)
                .await
                .map_err(RpcError::unavailable);
        }
        let mut record = Record { header, blocks: Default::default() };
        for chain in chains.iter() {
            let parts = self.parts(chain, record.header.slot(), None).await?;
            record.blocks.insert(chain, parts.into_iter().map(|stored| stored.part).collect());
        }
        Ok(record)
    }

    /// The parts of one block, or only the one from `frame`.
    pub async fn parts(
        &self,
        chain: Chain,
        slot: Slot,
        frame: Option<u32>,
    ) -> Result<Vec<StoredPart>, RpcError> {
        let frames = Parts::of(chain, slot, frame).frames;
        match self {
            Self::Cluster(_, view) => Ok(view.shards().parts(chain, slot, frame).await?),
            Self::Local(local) => {
                local.read(ChainSet::only(chain), move |it| it.parts(chain, slot, frames)).await
            }
        }
    }

    pub async fn locate(&self, sought: Sought) -> Result<Sighting, RpcError> {
        match self {
            Self::Cluster(_, view) => Ok(view.shards().locate(sought).await?),
            Self::Local(local) => local.read(ChainSet::only(sought.chain), move |it| it.locate(sought)).await,
        }
    }

    /// A witness for reading these keys from each of the chain's shards, which is [held](hold).
    pub async fn prove(
        &self,
        chain: Chain,
        keys: Vec<Key>,
        slot: Slot,
    ) -> Result<Vec<(Shard, Bytes)>, RpcError> {
        let held = |shard, witness: Bytes| hold(witness.len()).map(|()| (shard, witness));
        match self {
            Self::Cluster(_, view) => {
                let prove = async |shard| {
                    held(shard, view.shards().prove(&Prove { shard, slot, keys: keys.clone() }).await?.into())
                };
                try_join_all(view.shards().of_chain(chain).map(prove)).await
            }
            Self::Local(local) => {
                let witness =
                    local.read(ChainSet::only(chain), move |it| it.prove(chain, &keys, slot)).await?;
                Ok(vec![held(Shard { chain, bits: 0, index: 0 }, witness.into())?])
            }
        }
    }

    pub async fn values(&self, slot: Slot, keys: &[ChainKey]) -> Result<Vec<Value>, RpcError> {
        match self {
            Self::Cluster(_, view) => Ok(view.shards().read_at(slot, keys).await?),
            Self::Local(local) => {
                let (chains, keys) = (keys.iter().map(|(chain, _)| *chain).collect(), keys.to_vec());
                local
                    .read(chains, move |it| {
                        keys.iter().map(|(chain, key)| it.value(*chain, key, slot)).collect()
                    })
                    .await
            }
        }
    }
}
