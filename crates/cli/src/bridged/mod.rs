//! What a bridge adds to a cluster's directory, its genesis and its restore.
//!
//! | Path | Holds |
//! |---|---|
//! | `bridge.json` | the portal's address, and the URLs of Ethereum, a gateway and the attesters |
//! | `bridge.hex` | the code that creates the bridge at genesis |
//! | `outbox/` | the commands' transactions whose outcome is not told yet |
//! | `bridge/` | the keys, data and processes of [`up --bridge`](local) |

pub mod curfew;
pub mod local;

use crate::{cluster_dir::ClusterDir, files, imported, well_known};
use alloy_primitives::{Address, B256, Bytes, U256};
use anyhow::{Context, Result, anyhow, ensure};
use flotilla_bridge::{
    BRIDGE, Backing, Config, Deployment, Exposure, HOME, Imports, Key, Node, RESERVE, Terms, Version,
};
use flotilla_protocol::{
    cluster::Cluster,
    genesis::{Genesis, GenesisAccount},
};
use flotilla_restore::{Consent, Point};
use std::{
    env,
    fmt::Display,
    path::{Path, PathBuf},
    str::FromStr,
};

const CONTRACTS_VARIABLE: &str = "FLOTILLA_BRIDGE_CONTRACTS";

fn config_file(dir: &ClusterDir) -> PathBuf {
    dir.path().join("bridge.json")
}

fn code_file(dir: &ClusterDir) -> PathBuf {
    dir.path().join("bridge.hex")
}

pub fn outbox(dir: &ClusterDir) -> PathBuf {
    dir.path().join("outbox")
}

pub fn config(dir: &ClusterDir) -> Result<Config> {
    files::read_json(&config_file(dir)).context("this needs the file that `flotilla bridge deploy` wrote")
}

/// A key, or code.
pub fn read_hex<T: FromStr<Err: Display>>(path: &Path) -> Result<T> {
    String::from_utf8_lossy(&files::read(path)?)
        .trim()
        .parse()
        .map_err(|error| anyhow!("{}: {error}", path.display()))
}

/// What `contracts/bridge` has built. This program lies at most two folders below its release's or checkout's root.
fn built() -> Result<PathBuf> {
    let program = env::current_exe()?;
    let beside =
        || program.ancestors().take(4).map(|root| root.join("contracts/bridge")).find(|it| it.is_dir());
    let contracts = env::var_os(CONTRACTS_VARIABLE).map(PathBuf::from).or_else(beside);
    let contracts =
        contracts.with_context(|| format!("set {CONTRACTS_VARIABLE} to the release's contracts/bridge"))?;
    let out = contracts.join("out");
    ensure!(
        out.join("Portal.json").exists(),
        "build the bridge first: run `npm ci` in {}",
        contracts.display()
    );
    Ok(out)
}

/// Of the contracts that are built.
pub fn built_version() -> Result<Version> {
    #[derive(serde::Deserialize)]
    struct Artifact {
        version: Version,
    }
    let artifact: Result<Artifact> = files::read_json(&built()?.join("Portal.json"));
    Ok(artifact
        .context("the bridge's contracts are not this release's: run `npm ci` in its contracts/bridge")?
        .version)
}

/// Deploys a portal, and writes its files. `place` gives the config for its address.
pub fn deploy(
    dir: &ClusterDir,
    ethereum: &Node,
    key: &Key,
    terms: Terms,
    place: impl FnOnce(Address) -> Config,
) -> Result<Address> {
    ensure!(
        !dir.holds_cluster(),
        "{} already holds a cluster, and a bridge must be in its genesis",
        dir.path().display()
    );
    ensure!(!config_file(dir).exists(), "{} already names a portal", config_file(dir).display());
    let code = |name| anyhow::Ok(files::read_json::<well_known::Artifact>(&built()?.join(name))?.bytecode);
    let codes = [code("Portal.json")?, code("Bridge.json")?];
    // No ETH is spent unless the files can be written.
    files::write(&code_file(dir), "")?;
    flotilla_bridge::deploy(ethereum, key, terms, codes, |portal, code| {
        files::write(&code_file(dir), code.to_string())?;
        files::write_json(&config_file(dir), &place(portal)).map(|()| portal)
    })
}

/// Adds the bridge and its reserve to a genesis that is otherwise whole.
pub fn add_to(
    genesis: &mut Genesis,
    dir: &ClusterDir,
    cluster: &Cluster,
    is_test_network: bool,
) -> Result<()> {
    let (deployment, params) = (Deployment::new(config(dir)?), &cluster.params);
    let chains = deployment.chains()?;
    ensure!(chains == params.chains, "the portal was deployed for --chains {chains}");
    ensure!(deployment.checkpointed_record()?.is_none(), "the portal already serves another network");
    ensure!(!deployment.is_frozen()?, "the portal is frozen");
    let code: Bytes = read_hex(&code_file(dir))?;
    // The constructor's last arguments, which it requires to differ.
    for attester in code.as_rchunks().1.iter().rev().take(5).map(|word| Address::from_word(B256::new(*word)))
    {
        ensure!(
            deployment.is_attester(attester)?,
            "bridge.hex names {attester}, which is not the portal's attester"
        );
    }
    let created = well_known::create(params, HOME, Address::ZERO, 0, U256::ZERO, code)?.into_values().next();
    let bridge = GenesisAccount { balance: RESERVE, ..created.unwrap_or_default() };
    check_serves(&deployment, &bridge)?;
    let replaced = genesis.chain_alloc.entry(HOME).or_default().insert(BRIDGE, bridge);
    ensure!(
        replaced.is_none() && !genesis.alloc.contains_key(&BRIDGE),
        "--alloc lists the bridge's address, {BRIDGE}"
    );
    Ok(backing(genesis, cluster, is_test_network, None)?.check_new(&deployment)?)
}

/// Where an attester with this data directory notes what it has checked of imported chains.
pub fn import_notes(data_dir: &Path) -> PathBuf {
    data_dir.join("imports")
}

/// An attester has a `data_dir`.
pub fn backing(
    genesis: &Genesis,
    cluster: &Cluster,
    is_test_network: bool,
    data_dir: Option<&Path>,
) -> Result<Backing> {
    let imports = || {
        let (chains, notes) = (genesis.imported.clone(), data_dir.map(import_notes));
        anyhow::Ok(Imports { chains, store: imported::store(cluster.state.as_deref())?, notes })
    };
    let imports = (!genesis.imported.is_empty()).then(imports).transpose()?;
    Ok(Backing::of(genesis, &cluster.params, is_test_network, imports))
}

fn in_genesis(dir: &ClusterDir) -> Result<Option<GenesisAccount>> {
    let mut genesis =
        dir.genesis().context("only the network's genesis shows which bridge it has, if any")?;
    let account = genesis.chain_alloc.remove(&HOME).and_then(|mut accounts| accounts.remove(&BRIDGE));
    Ok(account.filter(|account| account.balance == RESERVE))
}

fn is_declared(dir: &ClusterDir) -> Result<bool> {
    Ok(dir.cluster()?.bridge || config_file(dir).try_exists()?)
}

/// No missing file hides one. A config from before 0.6.0 does not say, so only genesis can show that there is none.
pub fn has_bridge(dir: &ClusterDir) -> Result<bool> {
    Ok(is_declared(dir)? || in_genesis(dir)?.is_some())
}

fn check_serves(deployment: &Deployment, bridge: &GenesisAccount) -> Result<()> {
    let id = U256::from_be_bytes(deployment.id()?.0);
    ensure!(
        bridge.storage.values().any(|word| *word == id),
        "bridge.json names the portal of another network"
    );
    Ok(())
}

/// The network's bridge, if it [has one](has_bridge).
pub fn own_deployment(dir: &ClusterDir) -> Result<Option<Deployment>> {
    if !has_bridge(dir)? {
        return Ok(None);
    }
    let bridge = in_genesis(dir)?;
    let deployment = Deployment::new(config(dir)?);
    bridge.iter().try_for_each(|bridge| check_serves(&deployment, bridge))?;
    Ok(Some(deployment))
}

/// Adds what the bridge allows no restore to give up.
pub fn limit(dir: &ClusterDir, consent: Consent) -> Result<Consent> {
    let Some(deployment) = own_deployment(dir)? else { return Ok(consent) };
    let Exposure { checkpoint, attested, is_open_ended } =
        deployment.exposure(dir.cluster()?.params.first_block)?;
    let point = |record: Option<_>| record.map(|(slot, hash)| Point { slot, hash });
    Ok(Consent {
        checkpoint: point(checkpoint),
        attested: attested.map(point),
        has_unknown_signatures: is_open_ended,
        ..consent
    })
}
