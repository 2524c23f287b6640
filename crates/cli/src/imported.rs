//! The chains of `--state`: adding them to a new genesis, and reading them again.

use crate::alloc::{self, Height};
use anyhow::{Context, Result, bail, ensure};
use flotilla_archive::{Archive, S3Keys};
use flotilla_import::{Store, WithImports};
use flotilla_load::Population;
use flotilla_protocol::{
    Params,
    cluster::Cluster,
    genesis::{Alloc, CREATE2_FACTORY, Genesis, GenesisState, ImportedChain},
};

/// Adds every chain at `url`, and gives their heights. `defaults` are the listed accounts that nobody asked for by name.
pub fn add(
    genesis: &mut Genesis,
    url: &str,
    defaults: &Alloc,
    params: &Params,
    is_test_network: bool,
) -> Result<Vec<(String, Height)>> {
    let (store, mut heights) = (Store::open(url, S3Keys::from_env())?, Vec::new());
    for (chain, (hash, manifest)) in store.newest()? {
        ensure!(
            params.all_chains().contains(chain),
            "chain {chain} is imported, but the network has only {}",
            params.chains
        );
        if !is_test_network {
            let remedy = format!("Import chain {chain} again --without those accounts");
            alloc::refuse_published(manifest.exposed.iter().copied(), &remedy)?;
        }
        let listed = genesis.listed(chain).map(|(address, _)| *address);
        let replaces = store.accounts_among(chain, &manifest, listed.chain([CREATE2_FACTORY]))?;
        for (address, account) in genesis.listed(chain).filter(|(address, _)| replaces.contains(*address)) {
            if defaults.get(address) != Some(account) || !account.storage.is_empty() {
                bail!(
                    "{address} is imported on chain {chain}, and another flag lists it too. Drop it there, or import --without it"
                );
            }
        }
        let (block, state_root, supply) = (manifest.block, manifest.state_root, manifest.supply);
        eprintln!("Chain {chain} starts from its block {block}, whose state root is {state_root}.");
        let left_out = manifest.left_out;
        genesis
            .imported
            .insert(chain, ImportedChain { block, state_root, manifest: hash, supply, left_out, replaces });
        heights.push((format!("chain {chain}'s import"), Height::Block(block)));
    }
    Ok(heights)
}

/// The listed accounts and the population. It fails to give the leaves of an imported chain.
pub fn listed_state(genesis: Genesis, population: Option<Population>) -> Box<dyn GenesisState> {
    match population {
        Some(population) => Box::new(population.state(genesis)),
        None => Box::new(genesis),
    }
}

pub fn store(url: Option<&str>) -> Result<Store> {
    let url = url.context("this network's chains were imported, and nothing names the URL of their state: that is `state` in config.toml, or else --state")?;
    Ok(Store::open(url, S3Keys::from_env())?)
}

/// With the copies in its archives, if this machine has the keys for those.
pub fn store_of(cluster: &Cluster) -> Result<Store> {
    let store = store(cluster.state.as_deref())?;
    Ok(Archive::of(cluster).iter().flatten().fold(store, Store::copied_to))
}

pub fn with_imports(genesis: Genesis, population: Option<Population>, store: Store) -> Result<WithImports> {
    let hashes = Vec::from_iter(genesis.imported.iter().map(|(chain, imported)| (*chain, imported.manifest)));
    Ok(WithImports::new(listed_state(genesis, population), store, hashes)?)
}

/// All of slot 0.
pub fn whole_state(
    genesis: Genesis,
    population: Option<Population>,
    url: Option<&str>,
) -> Result<Box<dyn GenesisState>> {
    whole_state_in(genesis, population, || store(url))
}

pub fn whole_state_in(
    genesis: Genesis,
    population: Option<Population>,
    store: impl FnOnce() -> Result<Store>,
) -> Result<Box<dyn GenesisState>> {
    if genesis.imported.is_empty() {
        return Ok(listed_state(genesis, population));
    }
    Ok(Box::new(with_imports(genesis, population, store()?)?))
}
