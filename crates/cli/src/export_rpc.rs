//! What a public gateway gives: an export, or the genesis and the records for a follower.

use crate::imported;
use alloy_primitives::{B256, Bytes, U64};
use anyhow::{Context, Result, ensure};
use flotilla_check::Gateways;
use flotilla_follower::{Unavailable, Upstream};
use flotilla_load::Population;
use flotilla_protocol::{
    Chain, ChainIds, ChainSet, MAX_CHAINS, Params, Record, RecordHash, Shard, Slot,
    genesis::{Genesis, GenesisState},
    rpc::shard::PIECE_BYTES,
};
use flotilla_trie::{Accesses, MemoryState};
use flotilla_verifier::{Block, Export, RootPair, Trusted};
use indicatif::ProgressIterator;
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::json;
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// How long to wait for the verdicts on a slot that is sealed.
pub const VERDICT_PATIENCE: Duration = Duration::from_secs(30);
const CHANGED: &str = "the slot changed while it was being fetched";

type Witnesses = BTreeMap<Chain, Vec<bytes::Bytes>>;

#[derive(Deserialize)]
struct Network {
    params: Params,
    genesis: Genesis,
    population: Option<Population>,
}

#[derive(Deserialize)]
struct GenesisBytes {
    params: Params,
    population: Option<Population>,
    bytes: Bytes,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Header {
    slot: U64,
    hash: RecordHash,
    record_bytes: U64,
    blocks: Vec<Roots>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Roots {
    parent_state_root: Option<B256>,
    state_root: Option<B256>,
}

pub struct Gateway(Gateways);

/// Fetches a slot, with the witness of `only` that chain, or else of all.
pub fn fetch(url: String, number: u64, only: Option<Chain>, rebuild: bool) -> Result<Export> {
    let gateway = Gateway::new(url);
    let params = gateway.params()?;
    let (slot, gateway) = (recorded_slot(&params, number)?, gateway.of(&params));
    let (header, roots) = gateway.verified(slot)?;
    let record = gateway.record(slot, &header, params.all_chains(), params.chain_ids)?;
    ensure!(record.header.slot() == slot, "the gateway gave slot {}", record.header.slot());
    let trusted = Trusted::new(&record, params.clone(), params.all_chains().iter().zip(roots).collect());

    let chains = only.map_or(params.all_chains(), ChainSet::only).intersection(params.all_chains());
    let kept = (!rebuild).then(|| {
        gateway.witnesses(slot, chains, params.chain_ids).inspect_err(|error| eprintln!("{error:#}"))
    });
    let witnesses = match kept {
        Some(Ok(witnesses)) => witnesses,
        _ => gateway.rebuild(&record, chains, params.chain_ids)?,
    };
    // Witnesses and earlier records are asked for by number, so after a reorg they would be another branch's.
    ensure!(gateway.header(slot)?.hash == header.hash, CHANGED);
    Ok(Export { trusted, record, witnesses })
}

/// The slot whose blocks have this number, which must be after genesis.
pub fn recorded_slot(params: &Params, number: u64) -> Result<Slot> {
    let slot = params.first_block.slot(number).filter(|slot| *slot > 0);
    slot.with_context(|| format!("the first record after genesis is number {}", params.first_block.number(1)))
}

pub struct FinalRecords {
    gateway: Gateway,
    ids: ChainIds,
}

impl FinalRecords {
    pub fn new(gateway: Gateway, params: &Params) -> Self {
        Self { gateway: gateway.of(params), ids: params.chain_ids }
    }
}

impl Upstream for FinalRecords {
    fn newest_final(&self) -> Result<(Slot, RecordHash), Unavailable> {
        let Header { slot, hash, .. } = self.gateway.0.call("flotilla_getSlot", json!(["finalized"]))?;
        Ok((self.gateway.0.slot(slot), hash))
    }

    fn final_hash(&self, slot: Slot) -> Result<RecordHash, Unavailable> {
        Ok(self.gateway.header(slot)?.hash)
    }

    fn fetch(&self, slot: Slot, chains: ChainSet) -> Result<(Record, Vec<RootPair>), Unavailable> {
        let (header, roots) = self.gateway.verified(slot)?;
        Ok((self.gateway.record(slot, &header, chains, self.ids)?, roots))
    }
}

impl Gateway {
    pub fn new(url: String) -> Self {
        Self(Gateways::new(&[url], None))
    }

    fn of(self, params: &Params) -> Self {
        Self(self.0.numbered_from(params.first_block))
    }

    /// `state` is the URL of any imported chains.
    pub fn genesis(&self, chains: ChainSet, state: Option<&str>) -> Result<Box<dyn GenesisState>> {
        let (genesis, population) = self.genesis_of(chains)?;
        imported::whole_state(genesis, population, state)
    }

    fn genesis_of(&self, chains: ChainSet) -> Result<(Genesis, Option<Population>)> {
        let Network { mut genesis, population, .. } = self.network()?;
        genesis.imported.retain(|chain, _| chains.contains(*chain));
        population.iter().try_for_each(Population::validate)?;
        Ok((genesis, population))
    }

    fn genesis_bytes(&self, offset: usize, length: usize) -> Result<GenesisBytes> {
        Ok(self.0.call("flotilla_getGenesisBytes", json!([U64::from(offset), U64::from(length)]))?)
    }

    pub fn params(&self) -> Result<Params> {
        // Gateways before 0.3.0 give only the whole genesis.
        let params = self.genesis_bytes(0, 0).map(|piece| piece.params);
        let params = params.or_else(|_| self.network().map(|network| network.params))?;
        ensure!((1..=MAX_CHAINS).contains(&params.chains), "no network has {} chains", params.chains);
        Ok(params)
    }

    /// Fetches the genesis whole, or in pieces if it is too large for that.
    fn network(&self) -> Result<Network> {
        self.0.call("flotilla_getGenesis", json!([])).or_else(|whole| {
            let mut text = Vec::new();
            loop {
                let piece = self.genesis_bytes(text.len(), PIECE_BYTES).with_context(|| whole.to_string());
                let GenesisBytes { params, population, bytes } = piece?;
                text.extend_from_slice(&bytes);
                if bytes.len() < PIECE_BYTES {
                    return Ok(Network { params, population, genesis: serde_json::from_slice(&text)? });
                }
            }
        })
    }

    fn header(&self, slot: Slot) -> Result<Header> {
        Ok(self.0.call("flotilla_getSlot", json!([self.0.number(slot)]))?)
    }

    fn verified(&self, slot: Slot) -> Result<(Header, Vec<RootPair>)> {
        let deadline = Instant::now() + VERDICT_PATIENCE;
        loop {
            let header = self.header(slot)?;
            let pair =
                |roots: &Roots| Some(RootPair { before: roots.parent_state_root?, after: roots.state_root? });
            if let Some(roots) = header.blocks.iter().map(pair).collect() {
                return Ok((header, roots));
            }
            ensure!(
                Instant::now() < deadline,
                "the network has not verified slot {} yet",
                self.0.number(slot)
            );
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    fn record(&self, slot: Slot, header: &Header, chains: ChainSet, ids: ChainIds) -> Result<Record> {
        let asked = Vec::from_iter(chains.iter().map(|chain| (chain, U64::from(chain.id(ids)))));
        ensure!(!asked.is_empty(), "the network has no such chain");
        let record = self.0.record(slot, header.record_bytes.to(), &asked)?;
        ensure!(record.header.hash() == header.hash, CHANGED);
        Ok(record)
    }

    fn witnesses(&self, slot: Slot, chains: ChainSet, ids: ChainIds) -> Result<Witnesses> {
        let witness = |chain: Chain| {
            let shards = self.0.witnesses(slot, U64::from(chain.id(ids)))?;
            Ok((chain, shards.into_iter().map(Into::into).collect()))
        };
        chains.iter().map(witness).collect()
    }

    /// Applies the earlier records' writes to genesis, in memory. None of that needs trust, since a witness must
    /// prove the slot's own root.
    fn rebuild(&self, record: &Record, chains: ChainSet, ids: ChainIds) -> Result<Witnesses> {
        let slot = record.header.slot();
        eprintln!("rebuilding the witnesses from genesis and {} records", slot - 1);
        let (genesis, population) = self.genesis_of(chains)?;
        ensure!(
            genesis.imported.is_empty(),
            "an imported chain's witnesses cannot be rebuilt; `flotilla follow --state` verifies all its slots"
        );
        let genesis = imported::listed_state(genesis, population);
        let start = |chain| {
            let mut keys = Vec::new();
            genesis.produce_all(chain, &mut |key, value| keys.push((key, value)));
            (chain, MemoryState::from_iter(keys))
        };
        let mut states: Vec<_> = Vec::from_iter(chains.iter()).into_par_iter().map(start).collect();
        let accesses =
            |record: &Record, chain| -> Result<Accesses> { Ok(Block::decode(record, chain)?.accesses) };
        for earlier in (1..slot).progress_count(slot - 1) {
            let header = self.header(earlier)?;
            if !header.record_bytes.is_zero() {
                let record = self.record(earlier, &header, chains, ids)?;
                states.par_iter_mut().try_for_each(|(chain, state)| {
                    accesses(&record, *chain).map(|accesses| state.apply(&accesses))
                })?;
            }
        }
        let witness = |&(chain, ref state): &(Chain, MemoryState)| {
            let whole = Shard { chain, bits: 0, index: 0 };
            Ok((chain, vec![state.witness(whole, &accesses(record, chain)?).into()]))
        };
        states.par_iter().map(witness).collect()
    }
}
