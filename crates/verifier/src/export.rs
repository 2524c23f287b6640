//! A record with all that is needed to verify it, with no network and no state.

use crate::{Block, Fault, FetchError, Invalid, Sources, Witnessed, replay_chain, replay_record};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_log::LogError;
use flotilla_protocol::{
    Chain, Links, MAX_CHAINS, MAX_SHARD_BITS, Params, Record, RecordHash, Shard, Slot, UnknownRules,
    broken_link,
};
use flotilla_trie::WitnessError;
use futures::future::try_join_all;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The version of [`Trusted`] as JSON.
const ROOTS_VERSION: u32 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Export {
    pub trusted: Trusted,
    pub record: Record,
    /// Each chain's witnesses, by shard.
    pub witnesses: BTreeMap<Chain, Vec<Bytes>>,
}

/// What the record is verified against. Anyone can compare it with the settlement log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trusted {
    pub version: u32,
    pub slot: Slot,
    pub record_hash: RecordHash,
    pub params: Params,
    pub roots: BTreeMap<Chain, RootPair>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootPair {
    pub before: B256,
    pub after: B256,
}

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error("the roots are in version {0} of their format; this release reads version {ROOTS_VERSION}")]
    Version(u32),
    #[error("the record is not the one that the roots name")]
    OtherRecord,
    #[error("cannot judge the record: {0}")]
    Rules(#[from] UnknownRules),
    #[error("the record and the roots do not have exactly one block and one pair of roots for each chain")]
    Chains,
    #[error("the network has no chain {0}")]
    NoSuchChain(Chain),
    #[error("the record uses more gas than a slot may")]
    Gas,
    #[error("chain {0}: its witness is missing, or is not for a possible number of shards")]
    NoWitness(Chain),
    #[error("chain {0}: bad witness: {1}")]
    Witness(Chain, WitnessError),
    #[error("chain {0}: the witness does not prove the root before the record")]
    RootBefore(Chain),
    #[error("chain {0}: the record does not lead to the root after it")]
    RootAfter(Chain),
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

impl Trusted {
    pub fn check_version(version: u32) -> Result<(), ExportError> {
        if version == ROOTS_VERSION { Ok(()) } else { Err(ExportError::Version(version)) }
    }

    pub fn new(record: &Record, params: Params, roots: BTreeMap<Chain, RootPair>) -> Self {
        let (slot, record_hash) = (record.header.slot(), record.header.hash());
        Self { version: ROOTS_VERSION, slot, record_hash, params, roots }
    }
}

fn check_links(links: &[(Chain, Links)]) -> Result<(), ExportError> {
    let broken = broken_link(&links.iter().map(|(chain, links)| (*chain, links)).collect());
    broken.map_or(Ok(()), |(one, other)| Err(Fault::BrokenLink(other).on(one).into()))
}

impl Export {
    /// Fetches a slot from a running cluster, or gives `None` if it is not verified yet.
    pub async fn fetch(sources: &Sources, slot: Slot) -> Result<Option<Self>, FetchError> {
        let info = sources.log.header(slot).await?;
        let Some((header, roots)) = info.and_then(|info| Some((info.header, info.roots?))) else {
            return Ok(None);
        };
        let previous = sources.log.header(slot.saturating_sub(1)).await?.and_then(|info| info.roots);
        let params = sources.cluster.params.clone();
        let chains = params.all_chains();
        let record = Arc::new(sources.log.read_record(slot, header.hash(), chains).await?);
        sources.shards.reach_placement(sources.log.placement().await?.version).await;
        let witnesses = try_join_all(chains.iter().map(async |chain| {
            let previous = previous.as_ref().filter(|_| slot > 1).map(|roots| roots[chain.index()].clone());
            let (offers, record) =
                (sources.offers(slot, header.hash(), chain, |_| false).await?, record.clone());
            // The record is verified, so a block that does not decode is not the one that was.
            let block = sources
                .compute(move || Block::decode(&record, chain))
                .await
                .map_err(|_| LogError::Corrupt)?;
            Ok::<_, FetchError>((chain, sources.witnessed(block, offers, previous).await?.1))
        }))
        .await?;
        let pairs = roots.iter().map(|roots| RootPair { before: roots.before, after: roots.after });
        let trusted = Trusted::new(&record, params, chains.iter().zip(pairs).collect());
        Ok(Some(Self {
            trusted,
            record: Arc::unwrap_or_clone(record),
            witnesses: BTreeMap::from_iter(witnesses),
        }))
    }

    /// Replays the whole record.
    pub fn verify(&self) -> Result<(), ExportError> {
        let blocks = self.blocks()?.into_par_iter();
        let chains: Vec<_> = blocks.map(|block| self.witnessed(block)).collect::<Result<_, _>>()?;
        replay_record(&self.trusted.params, &self.record.header, &chains)?;
        chains.iter().try_for_each(|witnessed| self.check_root_after(witnessed))
    }

    /// Replays every chain alone, as verifiers do, and checks that they agree on their calls.
    pub fn verify_chains(
        &self,
        replay: impl Fn(&Witnessed) -> Result<Links, Invalid> + Sync,
    ) -> Result<(), ExportError> {
        let verify = |block| {
            let witnessed = self.witnessed(block)?;
            let links = replay(&witnessed)?;
            self.check_root_after(&witnessed).map(|()| (witnessed.block.chain, links))
        };
        check_links(&crate::block::in_order(self.blocks()?.into_par_iter().with_max_len(1).map(verify))?)
    }

    /// Replays one chain alone, and checks that the other blocks tell the same story of their calls to it.
    pub fn verify_chain(&self, chain: Chain) -> Result<(), ExportError> {
        let blocks = self.blocks()?;
        let links = crate::block::in_order(
            blocks.par_iter().map(|block| block.links().map(|links| (block.chain, links))),
        )?;
        check_links(&links)?;
        let block = blocks.into_iter().nth(chain.index()).ok_or(ExportError::NoSuchChain(chain))?;
        let witnessed = self.witnessed(block)?;
        replay_chain(&self.trusted.params, &self.record.header, &witnessed, crate::Recovery::Reference)?;
        self.check_root_after(&witnessed)
    }

    fn blocks(&self) -> Result<Vec<Block>, ExportError> {
        let Trusted { version, slot, record_hash, params, roots } = &self.trusted;
        let header = &self.record.header;
        Trusted::check_version(*version)?;
        if (header.slot(), header.hash()) != (*slot, *record_hash) {
            return Err(ExportError::OtherRecord);
        }
        header.env.rules.check()?;
        let chains: Vec<_> = params.all_chains().iter().collect();
        let counted = (1..=MAX_CHAINS).contains(&params.chains) && header.blocks.len() == chains.len();
        if !counted || !roots.keys().eq(&chains) || self.record.blocks.len() > chains.len() {
            return Err(ExportError::Chains);
        }
        if header.gas_used() > params.settings_in(&header.env).slot_gas_limit {
            return Err(ExportError::Gas);
        }
        Ok(chains
            .into_par_iter()
            .map(|chain| Block::decode(&self.record, chain))
            .collect::<Result<_, _>>()?)
    }

    fn witnessed(&self, block: Block) -> Result<Witnessed, ExportError> {
        let chain = block.chain;
        let possible =
            |shards: &&Vec<Bytes>| shards.len().is_power_of_two() && shards.len() <= 1 << MAX_SHARD_BITS;
        let witnesses = self.witnesses.get(&chain).filter(possible).ok_or(ExportError::NoWitness(chain))?;
        let shards = Vec::from_iter(Shard::all(chain, witnesses.len().ilog2() as u8).zip(witnesses));
        let verify =
            |(shard, witness): (Shard, &Bytes)| flotilla_trie::verify(shard, witness, &block.accesses);
        let transitions = crate::block::in_order(shards.into_par_iter().map(verify))
            .map_err(|error| ExportError::Witness(chain, error))?;
        let witnessed = Witnessed::new(block, transitions);
        if witnessed.roots.before != self.trusted.roots[&chain].before {
            return Err(ExportError::RootBefore(chain));
        }
        Ok(witnessed)
    }

    fn check_root_after(&self, Witnessed { block, roots, .. }: &Witnessed) -> Result<(), ExportError> {
        let expected = self.trusted.roots[&block.chain].after;
        if roots.after == expected { Ok(()) } else { Err(ExportError::RootAfter(block.chain)) }
    }
}
