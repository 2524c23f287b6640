//! The directory that `up` and `plan` write, and that every other command reads.
//!
//! | Path | Holds |
//! |---|---|
//! | `config.toml` | the network's parameters and its nodes; written last, so it marks a whole directory |
//! | `targets.json` | the nodes' metrics ports, for Prometheus |
//! | `genesis.json` | the accounts of slot 0 |
//! | `population.json` | the generated users and cold state of slot 0, if there are any |
//! | `keys/` | each node's identity, the operator's, the publishers', and the authority that signed them |
//! | `revoked.json` | the keys that `revoke` has shut out, if any |
//! | `reissued.json` | those of the revocations after which a new key was asked for |
//! | `data/<node>/` | what the node stores |
//! | `archive/` | the archive of a cluster that `up` made, unless it was given another |
//! | `history/` | what the newest `load` recorded |
//! | `logs/`, `run/`, `cluster.json` | the output, process ids and commands of nodes, and which voters have seen the network run |

use crate::{
    files, genesis_file, imported,
    local::LOOPBACK,
    monitor,
    revocations_file::{contents, read_revocations},
};
use alloy_primitives::B256;
use anyhow::{Context, Result, anyhow, ensure};
use flotilla_load::Population;
use flotilla_net::{Authority, Caller, Identity, Network, OPERATOR, PUBLISHER, Revocations};
use flotilla_protocol::{
    ChainSet, MAX_CHAINS,
    cluster::{CONFIG_VERSION, Cluster},
    codec,
    genesis::{GENESIS_VERSION, Genesis, GenesisState, Unreadable},
};
use serde::Deserialize;
use std::{
    fs::File,
    io::BufReader,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};
use url::Url;

/// In the cluster's directory, and in each node's data directory.
pub const REVOCATIONS_FILE: &str = "revoked.json";
/// What the config has in place of a URL for the directory's own archive, so that it goes along with a copy or a move.
const OWN_ARCHIVE: &str = "./archive";

#[derive(Clone, Debug, clap::Args)]
pub struct ClusterDir {
    /// The cluster's directory
    #[arg(long = "dir", value_name = "DIR", value_parser = |dir: &str| std::path::absolute(dir))]
    path: PathBuf,
}

impl ClusterDir {
    pub fn new(path: &Path) -> Result<Self> {
        Ok(Self { path: std::path::absolute(path)? })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Differs between copies of the directory, and outlasts a change of host name or container. A clone of a whole disk
    /// keeps it.
    pub fn place(&self, salt: u64) -> Result<u64> {
        let metadata = self.path.metadata()?;
        let digest = codec::digest("machine", &(metadata.ino(), metadata.created().ok(), salt));
        Ok(u64::from_le_bytes(*digest.first_chunk().expect("32 bytes")))
    }

    pub fn manifest(&self) -> PathBuf {
        self.path.join("cluster.json")
    }

    pub fn history(&self) -> PathBuf {
        self.path.join("history")
    }

    pub fn data(&self, node: &str) -> PathBuf {
        self.path.join("data").join(node)
    }

    pub fn log(&self, node: &str) -> PathBuf {
        self.path.join("logs").join(format!("{node}.log"))
    }

    pub fn lock(&self, node: &str) -> PathBuf {
        self.path.join("run").join(format!("{node}.pid"))
    }

    /// Held by a command that is starting the nodes, until they hold their own.
    pub fn start_lock(&self) -> PathBuf {
        self.path.join("start.lock")
    }

    /// The boot of this machine in which `up` last knew its clock to be right.
    pub fn boot_note(&self) -> PathBuf {
        self.path.join("run").join("boot.json")
    }

    /// Exists once this voter has seen the network leave genesis.
    pub fn started(&self, voter: &str) -> PathBuf {
        self.lock(voter).with_extension("started")
    }

    fn config(&self) -> PathBuf {
        self.path.join("config.toml")
    }

    pub fn keys(&self) -> PathBuf {
        self.path.join("keys")
    }

    fn key_file(&self, node: &str) -> PathBuf {
        self.keys().join(format!("{node}.pem"))
    }

    pub fn revocations_file(&self) -> PathBuf {
        self.path.join(REVOCATIONS_FILE)
    }

    fn reissues_file(&self) -> PathBuf {
        self.path.join("reissued.json")
    }

    fn genesis_file(&self) -> PathBuf {
        self.path.join("genesis.json")
    }

    fn population_file(&self) -> PathBuf {
        self.path.join("population.json")
    }

    pub fn genesis_files(&self) -> flotilla_gateway::GenesisFiles {
        flotilla_gateway::GenesisFiles { genesis: self.genesis_file(), population: self.population_file() }
    }

    pub fn holds_cluster(&self) -> bool {
        self.config().exists()
    }

    pub fn holds_keys(&self) -> bool {
        self.keys().read_dir().is_ok_and(|mut files| files.next().is_some())
    }

    /// Whether `revoke` has shut out the key that this directory holds for a node, or else all that it has made.
    pub fn is_revoked(&self, node: &str) -> Result<bool> {
        if !self.holds_key_of(node) && self.is_shut_out(node)? {
            return Ok(true);
        }
        Ok(Identity::load(&self.keys(), node)?.is_among(&read_revocations(&self.revocations_file())?))
    }

    fn revocations_of(&self, name: &str) -> Result<Revocations> {
        Ok(read_revocations(&self.revocations_file())?.of(name))
    }

    /// Whether it was revoked, and nobody has asked for a new key since.
    pub fn is_shut_out(&self, name: &str) -> Result<bool> {
        Ok(!read_revocations(&self.reissues_file())?.covers(&self.revocations_of(name)?))
    }

    /// Notes that the operator wants it to have a key, whatever was revoked so far.
    pub fn let_in(&self, name: &str) -> Result<()> {
        let mut reissued = read_revocations(&self.reissues_file())?;
        reissued.merge(&self.revocations_of(name)?);
        files::write_json(&self.reissues_file(), &contents(reissued))
    }

    /// A node's key stays here when the node is removed from the config.
    pub fn holds_key_of(&self, node: &str) -> bool {
        self.key_file(node).exists()
    }

    /// Whether some node has had this name. `remove` revokes it, which outlasts the key's file and its authority.
    pub fn used_names(&self) -> Result<impl Fn(&str) -> bool> {
        let revoked = read_revocations(&self.revocations_file())?;
        Ok(move |name: &str| self.holds_key_of(name) || !revoked.of(name).0.is_empty())
    }

    pub fn create(
        &self,
        mut cluster: Cluster,
        genesis: &Genesis,
        population: Option<&Population>,
    ) -> Result<()> {
        ensure!(!self.holds_cluster(), "{} already holds a cluster", self.path.display());
        files::write_json(&self.genesis_file(), genesis)?;
        files::write_json(&self.population_file(), &population)?;
        cluster.params.genesis = Some(self.genesis_hash()?);
        self.save(&cluster, true)
    }

    fn genesis_hash(&self) -> Result<B256> {
        let hash = |path: PathBuf| {
            let hashed =
                File::open(&path).and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize()));
            hashed
                .map(|hash| B256::new(hash.into()))
                .with_context(|| format!("cannot read {}", path.display()))
        };
        Ok(genesis_hash([hash(self.genesis_file())?, hash(self.population_file())?]))
    }

    /// Refuses genesis files other than those that the network was planned with.
    pub fn check_genesis(&self) -> Result<()> {
        let Some(planned) = self.cluster()?.params.genesis else { return Ok(()) };
        ensure!(
            self.genesis_hash()? == planned,
            "genesis.json and population.json in {} are not, byte for byte, those that this network was planned with: \
             copy both again, unchanged",
            self.path.display()
        );
        Ok(())
    }

    /// Writes the config, and keys for those that have none and are not [shut out](Self::is_shut_out). Publishers get one
    /// only if asked, since that changes who signs exports.
    pub fn save(&self, cluster: &Cluster, with_publisher: bool) -> Result<()> {
        cluster.validate()?;
        let mut holders = Vec::new();
        for holder in cluster
            .nodes
            .iter()
            .map(Caller::node)
            .chain([Caller::operator()])
            .chain(with_publisher.then(Caller::publisher))
        {
            if self.holds_key_of(&holder.name) || !self.is_shut_out(&holder.name)? {
                holders.push(holder);
            } else {
                eprintln!("{0} is revoked, so it gets no key unless you add `--key {0}`.", holder.name);
            }
        }
        flotilla_net::write_keys_after(&self.keys(), holders, &read_revocations(&self.revocations_file())?)?;
        self.save_config(cluster)?;
        if with_publisher { self.name_publisher(PUBLISHER) } else { Ok(()) }
    }

    /// Whose key publishers use. A network that 0.6.0 or earlier planned has none of theirs, until it is given one.
    pub fn publishing_as(&self) -> Result<&'static str> {
        if self.holds_key_of(PUBLISHER) || !self.holds_key_of(OPERATOR) {
            return Ok(PUBLISHER);
        }
        let address = self.signing_key(OPERATOR)?.address();
        Ok(if self.cluster()?.publisher.is_none_or(|named| named == address) { OPERATOR } else { PUBLISHER })
    }

    pub fn signing_key(&self, holder: &str) -> Result<flotilla_bridge::Key> {
        Ok(flotilla_bridge::Key::derived(Identity::load(&self.keys(), holder)?.derive("publisher").into()))
    }

    /// Names the key that this holder signs exports with as the config's `publisher`.
    pub fn name_publisher(&self, holder: &str) -> Result<()> {
        let cluster = self.cluster()?;
        let is_named = cluster.publisher.is_some();
        let publisher = Some(self.signing_key(holder)?.address());
        if is_named && publisher != cluster.publisher {
            eprintln!(
                "config.toml has a new `publisher`. Restart publishers with it and their new key. Attesters, \
                 auditors and indexers believe the old one until they are given it too."
            );
        }
        self.update_config(&Cluster { publisher, ..cluster })
    }

    /// Writes the config, and keys only for its nodes from `first` on. An older node's may be absent because it is revoked.
    pub fn save_added(&self, cluster: &Cluster, first: usize) -> Result<()> {
        cluster.validate()?;
        let (old, added) = cluster.nodes.split_at(first);
        if let Some(newcomer) = added.first() {
            let holders = old.iter().map(|node| &*node.name).chain([OPERATOR]);
            let authority = Authority::load(&self.keys(), holders, &newcomer.name)?;
            for node in added {
                files::write(&self.key_file(&node.name), authority.issue(&Caller::node(node))?)?;
            }
        }
        self.save_config(cluster)
    }

    pub fn write_targets(&self, cluster: &Cluster) -> Result<()> {
        files::publish_json(&self.path.join("targets.json"), &monitor::targets(&cluster.nodes))
    }

    pub fn save_config(&self, cluster: &Cluster) -> Result<()> {
        self.write_targets(cluster)?;
        files::write(&self.config(), toml::to_string(&self.as_stored(cluster)?)?)
    }

    /// Leaves the file alone, with its comments, if it says the same.
    pub fn update_config(&self, cluster: &Cluster) -> Result<()> {
        let is_current = files::read_toml::<Cluster>(&self.config())? == self.as_stored(cluster)?;
        if is_current { Ok(()) } else { self.save_config(cluster) }
    }

    fn as_stored(&self, cluster: &Cluster) -> Result<Cluster> {
        let own = self.own_archive_url()?;
        // On other machines the directory is elsewhere, and the archive is not in it.
        let is_local = cluster.nodes.iter().all(|node| node.host == LOOPBACK);
        let store = |url: &String| match split_options(url) {
            (place, options) if is_local && place == own => format!("{OWN_ARCHIVE}{options}"),
            _ => url.clone(),
        };
        Ok(Cluster { archives: cluster.archives.iter().map(store).collect(), ..cluster.clone() })
    }

    pub fn own_archive(&self) -> PathBuf {
        self.path.join("archive")
    }

    pub fn own_archive_url(&self) -> Result<String> {
        let url = Url::from_file_path(self.own_archive());
        Ok(url.map_err(|()| anyhow!("{} is not absolute", self.path.display()))?.into())
    }

    /// Where this directory was when `up` last ran it.
    pub fn last_place(&self) -> Result<Option<Self>> {
        #[derive(Deserialize)]
        struct Manifest {
            nodes: Vec<Listed>,
        }
        #[derive(Deserialize)]
        struct Listed {
            data_dir: PathBuf,
        }
        if !self.manifest().exists() {
            return Ok(None);
        }
        let Manifest { nodes } = files::read_json(&self.manifest())?;
        nodes.first().and_then(|node| node.data_dir.ancestors().nth(2)).map(Self::new).transpose()
    }

    /// Releases before 0.3.0 named the directory's own archive by where it was at the time.
    fn is_own_archive(&self, url: &str) -> Result<bool> {
        if url == OWN_ARCHIVE {
            return Ok(true);
        }
        let Some(place) = self.last_place()? else { return Ok(false) };
        // Parsing takes out any `..`.
        Ok(Url::parse(&place.own_archive_url()?) == Url::parse(url))
    }

    pub fn cluster(&self) -> Result<Cluster> {
        let (dir, config) = (self.path.display(), self.config());
        ensure!(self.holds_cluster(), "{dir} holds no cluster; `flotilla up` or `flotilla plan` makes one");
        let mut cluster: Cluster = files::read_toml(&config)?;
        check_version(&config, cluster.version, CONFIG_VERSION)?;
        cluster.validate().with_context(|| config.display().to_string())?;
        for url in &mut cluster.archives {
            let (place, options) = split_options(url);
            if self.is_own_archive(place)? {
                *url = self.own_archive_url()? + options;
            }
        }
        Ok(cluster)
    }

    /// The transport, speaking as the named node or as the operator.
    pub fn network(&self, name: &str) -> Result<Network> {
        self.connect(Identity::load(&self.keys(), name)?)
    }

    pub fn connect(&self, identity: Identity) -> Result<Network> {
        let network = Network::new(identity.with_params(&self.cluster()?.params));
        network.revoked.add(&read_revocations(&self.revocations_file())?);
        Ok(network)
    }

    pub fn genesis(&self) -> Result<Genesis> {
        self.genesis_of(ChainSet::first(MAX_CHAINS))
    }

    fn genesis_of(&self, chains: ChainSet) -> Result<Genesis> {
        self.check_genesis()?;
        let path = self.genesis_file();
        let read = File::open(&path).and_then(|file| Ok(genesis_file::read(BufReader::new(file), chains)?));
        let genesis = read.with_context(|| path.display().to_string())?;
        check_version(&path, genesis.version, GENESIS_VERSION)?;
        genesis.validate().with_context(|| path.display().to_string())?;
        Ok(genesis)
    }

    pub fn population(&self) -> Result<Option<Population>> {
        let path = self.population_file();
        let population: Option<Population> = files::read_json(&path)?;
        population.iter().try_for_each(Population::validate).with_context(|| path.display().to_string())?;
        Ok(population)
    }

    /// All of slot 0 on these chains: the listed accounts, the population and what was imported.
    pub fn genesis_state(&self, chains: ChainSet) -> Result<Box<dyn GenesisState>> {
        let store = || imported::store_of(&self.cluster()?);
        imported::whole_state_in(self.genesis_of(chains)?, self.population()?, store)
    }

    fn genesis_state_at(&self, chains: ChainSet, imports: Option<&str>) -> Result<Box<dyn GenesisState>> {
        imported::whole_state(self.genesis_of(chains)?, self.population()?, imports)
    }
}

/// A way to the genesis for those who ask from a thread of their own, and only if they must.
pub struct GenesisSource {
    pub dir: ClusterDir,
    pub runtime: tokio::runtime::Handle,
    pub imports: ImportsAt,
}

/// Where imported chains are read. A shard's stand in for a snapshot until it has one, so an archive's copy needs them.
pub enum ImportsAt {
    /// The config's `state`, or else its archives.
    State,
    Copy(String),
    CopyOrState(String),
}

impl GenesisSource {
    pub fn new(dir: &ClusterDir) -> Self {
        Self { dir: dir.clone(), runtime: tokio::runtime::Handle::current(), imports: ImportsAt::State }
    }

    pub fn state(&self, chains: ChainSet) -> Result<Box<dyn GenesisState>> {
        let (dir, _runtime) = (&self.dir, self.runtime.enter());
        match &self.imports {
            ImportsAt::State => dir.genesis_state(chains),
            ImportsAt::Copy(url) => dir
                .genesis_state_at(chains, Some(url))
                .context("users could not escape with this copy of the archive alone"),
            ImportsAt::CopyOrState(url) => dir.genesis_state_at(chains, Some(url)).or_else(|error| {
                dir.genesis_state(chains)
                    .with_context(|| format!("{error}. Nor is it at the config's `state`"))
            }),
        }
    }
}

impl flotilla_chain::genesis::Source for GenesisSource {
    fn load(&self, chains: ChainSet) -> Result<Arc<dyn GenesisState>, Unreadable> {
        Ok(self.state(chains).map_err(|error| crate::explain(&error))?.into())
    }
}

/// From the hashes of `genesis.json` and `population.json`.
pub fn genesis_hash([genesis, population]: [B256; 2]) -> B256 {
    codec::digest("genesis", &(genesis, population))
}

fn split_options(url: &str) -> (&str, &str) {
    url.split_at(url.find('?').unwrap_or(url.len()))
}

fn check_version(path: &Path, found: u32, supported: u32) -> Result<()> {
    ensure!(found == supported, "{}: `version` is {found}; this release reads {supported}", path.display());
    Ok(())
}
