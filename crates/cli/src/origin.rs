//! The flags that say what a new network starts from, and turning them into its directory.

use crate::{
    alloc::{self, Height},
    bridged,
    cluster_dir::ClusterDir,
    files, imported, well_known,
};
use anyhow::{Context, Result, anyhow, ensure};
use flotilla_load::{
    Population, Workload, dev_accounts,
    population::{COLD_KEY_BYTES, Uniswap},
};
use flotilla_protocol::{
    ChainIds, FirstBlock, MAX_CHAINS, Params, Quotas,
    cluster::{CONFIG_VERSION, Cluster, NodeSpec},
    genesis::Genesis,
};
use std::{
    ops::Range,
    path::PathBuf,
    time::{SystemTime, UNIX_EPOCH},
};

/// Ids here fit a signed 32-bit integer, as some wallets and indexers need. None of viem's 757 chains has one.
const RANDOM_CHAIN_IDS: Range<u64> = 1_810_000_000..1_950_000_000;

#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Genesis of a new cluster")]
pub struct Origin {
    /// How many chains [default: 64]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MAX_CHAINS.into()))]
    pub chains: Option<u8>,
    /// Chain n has the id N + n. N is a multiple of 100 [default: 7350000 if public keys are funded, and otherwise random]
    #[arg(long, value_name = "N", value_parser = chain_ids)]
    pub chain_id_base: Option<ChainIds>,
    /// The length of a slot [default: 2500]
    #[arg(long, value_name = "MS")]
    pub slot_ms: Option<u64>,
    /// Accounts to start with, as geth's `alloc` or a genesis file that has one. Without CHAIN=, on every chain
    #[arg(long, value_name = "[CHAIN=]FILE")]
    pub alloc: Vec<String>,
    /// Start from the chains that `flotilla import` put there, at a block above the highest of theirs
    #[arg(long, value_name = "URL")]
    pub state: Option<String>,
    /// The number of the genesis blocks. Contracts from another chain need it to be above that chain's height [default: 0, or just above the height that a dump names]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=FirstBlock::MAX))]
    pub first_block: Option<u64>,
    /// Run this signed creation with no chain id, such as CreateX's, on every chain. The file holds it as hex
    #[arg(long, value_name = "FILE")]
    pub keyless: Vec<PathBuf>,
    /// Add a bridge to Ethereum. `plan` takes the portal of `bridge deploy`, and `up` runs one on an anvil at PORT+900
    #[arg(long)]
    pub bridge: bool,
    /// Fund this many load-test users, whose keys anyone can derive, and deploy the Tidewater contracts
    #[arg(long, value_name = "N")]
    pub users: Option<u32>,
    /// The same, for the chains, users and pools that this workload needs
    #[arg(long, value_name = "W.toml", conflicts_with_all = ["chains", "users"])]
    pub workload: Option<PathBuf>,
    /// The same, from another cluster's population.json
    #[arg(long, value_name = "FILE", conflicts_with_all = ["chains", "users", "workload"])]
    pub population: Option<PathBuf>,
    /// Fill each chain with this many gigabytes of cold state for load tests
    #[arg(long, value_name = "GB")]
    pub state_gb: Option<f64>,
    /// Deploy the Uniswap bytecode in this node_modules directory instead of the built-in pool
    #[arg(long, value_name = "NODE_MODULES")]
    pub uniswap: Option<PathBuf>,
    /// Fund the first ten accounts of the public "test test … junk" mnemonic. `up` always does
    #[arg(long)]
    pub dev_accounts: bool,
    /// Keep state and traces for this many final slots. Chain nodes hold those slots' writes in memory [default: 32; in `up` with no load-test users, 128]
    #[arg(long, value_name = "N")]
    pub state_slots: Option<u64>,
    /// Let the operator cut nodes off and make builders misbehave
    #[arg(long)]
    pub fault_injection: bool,
    /// The population itself, from a command that has worked it out. It takes the place of the flags that name one.
    #[arg(skip)]
    pub given: Option<Population>,
    /// The code of the CREATE2 factory, in place of the project's own.
    #[arg(skip)]
    pub factory: Option<alloy_primitives::Bytes>,
    /// The network begins under these, and the nodes that `up` starts follow no newer ones.
    #[arg(skip)]
    pub rules: Option<flotilla_protocol::Rules>,
}

fn chain_ids(base: &str) -> Result<ChainIds> {
    let ids = ChainIds { base: base.parse()? };
    ids.check().map(|()| ids).map_err(|wanted| anyhow!("it must be {wanted}"))
}

fn random_chain_ids() -> ChainIds {
    ChainIds { base: rand::random_range(RANDOM_CHAIN_IDS) / ChainIds::STEP * ChainIds::STEP }
}

/// An [`Origin`] with its population worked out.
pub struct Blueprint<'a> {
    pub chains: u8,
    population: Option<Population>,
    origin: &'a Origin,
}

impl Origin {
    pub fn blueprint(&self) -> Result<Blueprint<'_>> {
        let population = self.population()?;
        let chains =
            population.as_ref().map_or(self.chains.unwrap_or(MAX_CHAINS), |population| population.chains);
        Ok(Blueprint { chains, population, origin: self })
    }

    /// Whether the network is meant for load tests.
    pub fn has_users(&self) -> bool {
        self.users.is_some() || self.workload.is_some() || self.population.is_some() || self.given.is_some()
    }

    /// Refuses flags that ask for another network than the one that exists.
    pub fn check_matches(&self, dir: &ClusterDir, cluster: &Cluster) -> Result<()> {
        ensure!(
            self.state.is_none() || self.state == cluster.state,
            "{} was not made with this --state; use another directory, or edit `state` in its config.toml if that has moved",
            dir.path().display()
        );
        let users = dir.population()?.map_or(0, |population| population.users);
        let flags = [
            ("--chains", self.chains.map(u64::from), cluster.params.chains.into()),
            ("--chain-id-base", self.chain_id_base.map(|ids| ids.base), cluster.params.chain_ids.base),
            ("--slot-ms", self.slot_ms, cluster.params.slot_ms),
            ("--first-block", self.first_block, cluster.params.first_block.0),
            ("--users", self.users.map(u64::from), users.into()),
        ];
        for (flag, asked, fixed) in flags {
            ensure!(
                asked.is_none_or(|asked| asked == fixed),
                "{} was made with {flag} {fixed}, which cannot change; use another directory",
                dir.path().display()
            );
        }
        Ok(())
    }

    fn population(&self) -> Result<Option<Population>> {
        let wanted = self.users.is_some() || self.state_gb.is_some() || self.uniswap.is_some();
        let mut population = match (&self.given, &self.population, &self.workload) {
            (Some(given), ..) => given.clone(),
            (_, Some(path), _) => files::read_json(path)?,
            (.., Some(path)) => Population::of(&Workload::read(path)?, false),
            _ if wanted || self.dev_accounts => {
                Population::standard(self.chains.unwrap_or(MAX_CHAINS), self.users.unwrap_or(0))
            }
            _ => return Ok(None),
        };
        population.chain_ids = self.chain_id_base.unwrap_or(population.chain_ids);
        population.uniswap = self.uniswap.is_some();
        if let Some(gigabytes) = self.state_gb {
            ensure!(gigabytes >= 0.0, "--state-gb must be 0 or more");
            population.cold_keys = (gigabytes * 1e9) as u64 / COLD_KEY_BYTES;
        }
        if !population.own.is_empty() {
            population.own.timestamp.get_or_insert(SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs());
        }
        population.validate()?;
        Ok(Some(population))
    }
}

impl Blueprint<'_> {
    /// Whether it funds public keys. Every population does, and `--dev-accounts` makes one.
    pub fn is_test_network(&self) -> bool {
        self.population.is_some()
    }

    /// Contracts such as `ERC20Votes` revert while the block's number is below one that they have stored.
    fn first_block(&self, sources: &[(String, Height)]) -> Result<FirstBlock> {
        let (asked, mut first) = (self.origin.first_block, 0);
        for (source, height) in sources {
            match *height {
                Height::Block(height) => {
                    ensure!(
                        asked.is_none_or(|asked| asked >= height),
                        "--first-block is below block {height}, of which {source} is the state"
                    );
                    first = first.max(height.saturating_add(1));
                }
                Height::Unknown if asked.is_none() => {
                    let trouble = format!(
                        "{source} does not name its block, and contracts that keep block numbers freeze if those start again: give --first-block, above that block"
                    );
                    ensure!(self.is_test_network(), trouble);
                    eprintln!("{trouble}");
                }
                Height::Unknown | Height::Irrelevant => {}
            }
        }
        Ok(FirstBlock(asked.unwrap_or(first)))
    }

    /// Writes a new cluster's config, keys and genesis.
    pub fn create(
        &self,
        dir: &ClusterDir,
        mut nodes: Vec<NodeSpec>,
        archives: Vec<String>,
        quotas: Quotas,
    ) -> Result<()> {
        let Self { chains, population, origin } = self;
        let defaults = Params::default();
        let test_ids = population.as_ref().map(|population| population.chain_ids);
        let params = Params {
            chains: *chains,
            chain_ids: test_ids.or(origin.chain_id_base).unwrap_or_else(random_chain_ids),
            slot_ms: origin.slot_ms.unwrap_or(defaults.slot_ms),
            rules: origin.rules.unwrap_or(defaults.rules),
            timestamp: SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs(),
            ..defaults
        };
        nodes
            .iter_mut()
            .filter(|node| !node.shards.is_empty())
            .for_each(|node| node.state_slots = origin.state_slots);
        let fault_injection = origin.fault_injection;
        let mut cluster = Cluster {
            version: CONFIG_VERSION,
            params,
            archives,
            state: origin.state.clone(),
            fault_injection,
            bridge: origin.bridge,
            publisher: None,
            quotas,
            nodes,
        };
        cluster.validate()?;

        let mut genesis = match population {
            Some(population) => {
                let uniswap = origin.uniswap.as_deref().map(Uniswap::read).transpose()?;
                let funded = dev_accounts().into_iter().filter(|_| origin.dev_accounts);
                population
                    .genesis(uniswap.as_ref(), &funded.map(|wallet| wallet.address).collect::<Vec<_>>())?
            }
            None => Genesis::default(),
        };
        well_known::add_defaults(&mut genesis, origin.factory.clone())?;
        let defaults = genesis.alloc.clone();
        for path in &origin.keyless {
            well_known::deploy(&mut genesis, &cluster.params, path)
                .with_context(|| format!("--keyless {}", path.display()))?;
        }
        let mut heights = Vec::new();
        for argument in &origin.alloc {
            heights.push((
                argument.clone(),
                alloc::add(&mut genesis, argument, &cluster.params, self.is_test_network())?,
            ));
        }
        if let Some(url) = &origin.state {
            heights.extend(
                imported::add(&mut genesis, url, &defaults, &cluster.params, self.is_test_network())
                    .context("--state")?,
            );
        }
        cluster.params.first_block = self.first_block(&heights)?;
        if origin.bridge {
            bridged::add_to(&mut genesis, dir, &cluster, self.is_test_network()).context("--bridge")?;
        }
        genesis.check_supply(cluster.params.all_chains())?;
        dir.create(cluster, &genesis, population.as_ref())
    }
}
