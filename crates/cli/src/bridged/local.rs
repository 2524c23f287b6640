//! `up --bridge`: an anvil with a portal, five attesters and a relayer, each in a process of its own.

use crate::{
    cluster_dir::ClusterDir,
    files,
    local::{LOOPBACK, POLL_INTERVAL, Processes},
    node_lock,
};
use alloy_primitives::{B256, U64, U256};
use anyhow::{Context, Result, bail, ensure};
use flotilla_bridge::{Config, Deployment, Imports, Key, Network, Node, Terms};
use rustix::process::{Signal, parent_process_death_signal, set_parent_process_death_signal};
use serde_json::json;
use std::{
    fs::File,
    net::{TcpListener, TcpStream},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Command,
};

/// After the cluster's first port.
const ANVIL_PORT: u16 = 900;
const ATTESTER_PORTS: [u16; 5] = [901, 902, 903, 904, 905];
/// After each attester's own port.
const FOLLOWER_PORT: u16 = 10;
const ETHER: u128 = 10u128.pow(18);
const DELAY_S: u64 = 3;

pub struct LocalBridge {
    dir: ClusterDir,
    port: u16,
    pub processes: Processes,
    _lock: File,
}

fn own(dir: &ClusterDir, name: &str) -> PathBuf {
    dir.path().join("bridge").join(name)
}

impl LocalBridge {
    /// Starts the anvil, and deploys a portal unless it has one. Call it on the main thread.
    pub async fn start(dir: &ClusterDir, port: u16, chains: u8, delay_s: Option<u64>) -> Result<Self> {
        let has_portal = super::config_file(dir).exists();
        ensure!(
            own(dir, "relayer.key").exists() || !has_portal && !dir.holds_cluster(),
            "{} was not made by `up --bridge`; use another directory",
            dir.path().display()
        );
        let lock = node_lock::acquire(&own(dir, "up.lock"))?;
        for offset in ATTESTER_PORTS.into_iter().chain([ANVIL_PORT]) {
            let is_free = port < u16::MAX - offset - FOLLOWER_PORT
                && TcpListener::bind((LOOPBACK, port + offset)).is_ok();
            ensure!(is_free, "the bridge cannot listen on port {port} + {offset}; choose another --port");
        }
        let version = super::built_version()?;
        let mut it = Self { dir: dir.clone(), port, processes: Processes::new(dir.clone()), _lock: lock };
        it.spawn("anvil", &["anvil", "--port", &(port + ANVIL_PORT).to_string()])?;
        let anvil = Node::new(Network::Ethereum, it.ethereum());
        it.until(|| anvil.request::<U64>("eth_chainId", json!([])).is_ok()).await?;

        let attesters = ATTESTER_PORTS.map(|offset| it.url(offset)).into();
        let place =
            |portal| Config { version, portal, ethereum: it.ethereum(), gateway: it.url(0), attesters };
        if has_portal {
            let Config { version, portal, .. } = super::config(dir)?;
            let config = Config { version, ..place(portal) };
            files::write_json(&super::config_file(dir), &config)?;
            // Its newest block is from its last run, and a node that is old counts as silent.
            anvil.request::<serde_json::Value>("evm_mine", json!([]))?;
            Deployment::new(config).id().context("the anvil has lost its state; use another directory")?;
        } else {
            let relayer = it.new_key("relayer")?;
            let attesters = (0..5).map(|number| Ok(it.new_key(&format!("attester-{number}"))?.address()));
            let owner = flotilla_load::dev_accounts()[0].address;
            let terms = Terms {
                owner,
                trustee: owner,
                attesters: attesters.collect::<Result<Vec<_>>>()?.as_slice().try_into()?,
                chains,
                delay_s: delay_s.unwrap_or(DELAY_S),
                daily_cap: 1000 * ETHER,
                genesis_coin: U256::from(ETHER),
            };
            files::write_json(
                &own(dir, "alloc.json"),
                &json!({relayer.address().to_string(): {"balance": terms.genesis_coin}}),
            )?;
            for payer in terms.attesters.into_iter().chain([relayer.address()]) {
                anvil.request::<()>("anvil_setBalance", json!([payer, U256::from(10_000 * ETHER)]))?;
            }
            super::deploy(dir, &anvil, &relayer, terms, place)?;
        }
        Ok(it)
    }

    /// The `--alloc` that gives the relayer its gas.
    pub fn alloc(&self) -> String {
        format!("1={}", own(&self.dir, "alloc.json").display())
    }

    pub fn ethereum(&self) -> String {
        self.url(ANVIL_PORT)
    }

    /// Starts the attesters and the relayer, and lists them in `bridge/processes.json`. With `exports` the attesters hold no
    /// state, and a publisher runs too.
    pub async fn serve(&mut self, exports: Option<&str>) -> Result<()> {
        let (mut listed, ports) = (Vec::new(), ATTESTER_PORTS.map(|offset| self.port + offset));
        if let Some(url) = exports {
            listed.push(self.run("publisher", &["publish", "--to", url])?);
        }
        let imported = self.dir.genesis()?.imported;
        for (number, port) in ports.into_iter().enumerate() {
            let name = format!("attester-{number}");
            let data = own(&self.dir, &name);
            // Whoever made these imports runs these attesters too.
            for (&chain, imported) in &imported {
                Imports::note_checked(&super::import_notes(&data), chain, imported)?;
            }
            let reads = exports.map_or(format!("--follower-port={}", port + FOLLOWER_PORT), |url| {
                format!("--exports={url}")
            });
            let (data, port) = (format!("--data-dir={}", data.display()), format!("--port={port}"));
            listed.push(self.spawn(&name, &["attest", &self.key_flag(&name), &data, &port, &reads])?);
        }
        self.until(|| ports.iter().all(|port| TcpStream::connect((LOOPBACK, *port)).is_ok())).await?;
        listed.push(self.spawn("relayer", &["relay", &self.key_flag("relayer")])?);
        files::write_json(&own(&self.dir, "processes.json"), &listed)
    }

    fn url(&self, offset: u16) -> String {
        format!("http://{LOOPBACK}:{}", self.port + offset)
    }

    fn key_file(&self, name: &str) -> PathBuf {
        own(&self.dir, name).with_extension("key")
    }

    fn key_flag(&self, name: &str) -> String {
        format!("--key={}", self.key_file(name).display())
    }

    fn new_key(&self, name: &str) -> Result<Key> {
        files::write(&self.key_file(name), B256::new(rand::random()).to_string())?;
        super::read_hex(&self.key_file(name))
    }

    fn spawn(&mut self, name: &str, arguments: &[&str]) -> Result<serde_json::Value> {
        self.run(name, &[&["bridge"], arguments].concat())
    }

    fn run(&mut self, name: &str, arguments: &[&str]) -> Result<serde_json::Value> {
        let dir = self.dir.path().to_str().context("the cluster's directory name is not UTF-8")?;
        self.processes.spawn(name, &[arguments, &["--dir", dir]].concat(), None)
    }

    async fn until(&mut self, is_done: impl Fn() -> bool) -> Result<()> {
        while !is_done() {
            if let Some(report) = self.processes.next_stopped()? {
                bail!(report);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

impl Drop for LocalBridge {
    /// Anvil saves its state at SIGTERM.
    fn drop(&mut self) {
        self.processes.stop(|name| if name == "anvil" { Signal::TERM } else { Signal::KILL });
    }
}

/// Becomes the directory's anvil. Its `finalized` block is four behind its newest.
pub fn become_anvil(dir: &ClusterDir, port: u16) -> Result<()> {
    set_parent_process_death_signal(parent_process_death_signal()?.and(Some(Signal::TERM)))?;
    let mut anvil = Command::new(super::built()?.join("anvil"));
    anvil.args([
        "--quiet",
        "--block-time=1",
        "--mixed-mining",
        "--slots-in-an-epoch=2",
        "--prune-history=256",
    ]);
    anvil.args(["--host", LOOPBACK, "--port", &port.to_string(), "--state"]).arg(own(dir, "anvil.json"));
    Err(anvil.exec()).context("cannot start anvil")
}
