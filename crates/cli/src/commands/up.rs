//! `flotilla up`: a whole cluster on this machine, in the foreground.

use crate::{
    archives,
    bridged::local::LocalBridge,
    cluster_dir::ClusterDir,
    layout::{self, Machine, Sharding},
    local::{self, LOOPBACK, LocalCluster},
    memory,
    operator::Operator,
    origin::Origin,
};
use anyhow::{Context, Result, ensure};
use clap::Parser;
use flotilla_archive::{Location, S3Keys};
use flotilla_chain::{ChainDisk, Settings};
use flotilla_log::AnswerFor;
use flotilla_protocol::cluster::{Cluster, NodeSpec, Role};
use futures::future::join_all;
use std::{path::Path, time::Duration};
use tokio::time::{sleep, timeout};

const DEFAULT_PORT: u16 = 8545;
const ANSWER_INTERVAL: Duration = Duration::from_millis(250);

/// Indexers trace from about 30 blocks back when they start. Under load, the writes of so many slots take gigabytes.
const DEVELOPMENT_STATE_SLOTS: u64 = 128;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub dir: ClusterDir,
    /// The first gateway's port. All ports lie in PORT..PORT+999 [default: 8545, or as last time]
    #[arg(long)]
    pub port: Option<u16>,
    /// Confirm that this machine's clock is right, after a reboot and a stop of over an hour. Timestamps never go back
    #[arg(long)]
    pub vouch_time: bool,
    #[command(flatten)]
    pub origin: Origin,
    /// How long a new portal's checkpoints wait before they pay [default: 3]
    #[arg(long, value_name = "S", requires = "bridge", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub bridge_delay_s: Option<u64>,
    /// Publish exports to this s3:// or file:// URL, and have the bridge's attesters follow those with no state
    #[arg(long, value_name = "URL", requires = "bridge")]
    pub exports: Option<String>,
    #[command(flatten, next_help_heading = "Nodes of a new cluster")]
    pub size: Size,
}

#[derive(Parser)]
pub struct Size {
    /// They serve JSON-RPC, on PORT and the ports after it
    #[arg(long, value_name = "N", default_value_t = 2)]
    gateways: usize,
    /// This many gateways follow whole frames and serve reads. The rest only send, and pass reads on to them
    #[arg(long, value_name = "N", default_value_t = layout::FULL_GATEWAYS, value_parser = clap::value_parser!(u8).range(1..))]
    full_gateways: u8,
    /// Confine each gateway to this many cores, as on a small machine of its own
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    gateway_cores: Option<u8>,
    /// One builds and the others stand by
    #[arg(long, value_name = "N", default_value_t = 2)]
    builders: usize,
    /// Threads that execute transactions [default: one a core, up to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    builder_threads: Option<u8>,
    /// They hold the settlement log; at least 3
    #[arg(long, value_name = "N", default_value_t = 3)]
    log_nodes: usize,
    /// They hold the shards of state; at least as many as --copies
    #[arg(long, value_name = "N", default_value_t = 4)]
    chain_nodes: usize,
    /// They replay each record; at least 2
    #[arg(long, value_name = "N", default_value_t = 3)]
    verifiers: usize,
    /// Deal the nodes out to this many zones, for a workload that loses one
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    zones: Option<u8>,
    /// Where the log nodes move final records: an s3:// or file:// URL. Give two, and each is mended from the other [default: DIR/archive]
    #[arg(long, value_name = "URL")]
    archive: Vec<String>,
    #[command(flatten)]
    sharding: Sharding,
}

pub async fn run(mut args: Args) -> Result<()> {
    let interrupted = local::interrupted()?;
    let (dir, exports) = (args.dir.path().display().to_string(), args.exports.take());
    if !args.dir.holds_cluster() {
        args.origin.factory = crate::foundry::factory();
    }
    let mut bridge = if args.origin.bridge { Some(start_bridge(&mut args).await?) } else { None };
    let (mut local, cluster) = start(args).await?;
    let serve = async {
        local.ready().await?;
        if let Some(bridge) = &mut bridge {
            bridge.serve(exports.as_deref()).await?;
            eprintln!(
                "An anvil at {} stands in for Ethereum. {dir}/bridge.json names its portal.",
                bridge.ethereum()
            );
        }
        let gateway = &cluster.gateway_urls()[0];
        let (chains, nodes) = (cluster.params.chains, cluster.nodes.len());
        println!("ready: chains 1 to {chains} are at {gateway}/chain/<n>, and a status page at {gateway}/");
        super::plan::print_chain_ids(&cluster);
        eprintln!("{nodes} nodes are listed in {dir}/cluster.json. Ctrl-C stops them.");
        match &mut bridge {
            Some(bridge) => tokio::try_join!(local.watch(), bridge.processes.watch()).map(drop),
            None => local.watch().await,
        }
    };
    tokio::select! {
        failed = serve => failed,
        () = interrupted => Ok(()),
    }
}

/// The portal comes first, because the genesis names it.
async fn start_bridge(Args { dir, port, origin, bridge_delay_s, .. }: &mut Args) -> Result<LocalBridge> {
    let last_port = if dir.holds_cluster() { layout::first_port(&dir.cluster()?.nodes) } else { None };
    let port = port.or(last_port).unwrap_or(DEFAULT_PORT);
    let bridge = LocalBridge::start(dir, port, origin.blueprint()?.chains, *bridge_delay_s).await?;
    origin.alloc.push(bridge.alloc());
    Ok(bridge)
}

/// Creates the cluster unless the directory has one, and starts the nodes that are not revoked.
pub async fn start(
    Args { dir, port, vouch_time, origin, size, .. }: Args,
) -> Result<(LocalCluster, Cluster)> {
    let (resumes, mut start_lock) = (dir.holds_cluster(), None);
    if !resumes {
        let state_slots = origin.state_slots.or((!origin.has_users()).then_some(DEVELOPMENT_STATE_SLOTS));
        let origin = Origin { dev_accounts: true, state_slots, ..origin.clone() };
        let blueprint = origin.blueprint()?;
        let nodes = size.lay_out(blueprint.chains, port.unwrap_or(DEFAULT_PORT))?;
        start_lock = Some(local::lock_start(&dir)?);
        let mut urls = if size.archive.is_empty() { vec![own_archive(&dir)?] } else { Vec::new() };
        archives::add(&mut urls, &size.archive, true)?;
        for url in &mut urls {
            *url = flotilla_archive::init(url, S3Keys::from_env()).await?;
        }
        blueprint.create(&dir, nodes, urls, Default::default())?;
    }
    let mut cluster = dir.cluster()?;
    origin.check_matches(&dir, &cluster)?;
    archives::add(&mut cluster.archives, &size.archive, true)?;
    ensure!(
        cluster.nodes.iter().all(|node| node.host == LOOPBACK),
        "this cluster is planned for other machines; start its nodes there with `flotilla node`"
    );
    if let Some(port) = port.filter(|port| Some(*port) != layout::first_port(&cluster.nodes)) {
        layout::assign_ports(&mut cluster.nodes, 0, port)?;
    }
    for archive in Location::parse_all(&cluster.archives)? {
        check_stands_alone(&dir, &cluster, &archive)?;
    }
    let start_lock = start_lock.map_or_else(|| local::lock_start(&dir), Ok)?;
    local::check_stopped(&dir, &cluster)?;
    archives::identify_local(&dir, &mut cluster).await?;
    dir.update_config(&cluster)?;
    for node in cluster.nodes.clone() {
        let name = node.name.clone();
        if dir.is_revoked(&name)? {
            eprintln!(
                "{name} stays down, since its key is revoked; `flotilla revoke {name} --reissue` makes a new one"
            );
            cluster.nodes.retain(|node| node.name != name);
            if node.role == Role::Chain {
                answer_for(&dir, &node)?;
            }
        }
    }
    ensure!(!cluster.gateway_urls().is_empty(), "every gateway's key is revoked");
    tokio::spawn(crate::own_clock::keep_to(dir.clone(), vouch_time || !resumes));
    let local = LocalCluster::start(
        dir,
        cluster.clone(),
        size.gateway_cores.map(usize::from),
        origin.rules,
        start_lock,
    )?;
    if resumes {
        eprintln!("resuming: the genesis and nodes are those that the cluster was made with");
    }
    Ok((local, cluster))
}

/// Tells the voters what is final on a revoked chain node's disk, since they wait for that and cannot ask it.
fn answer_for(dir: &ClusterDir, node: &NodeSpec) -> Result<()> {
    let progress = match ChainDisk::open(&Settings::new(node, dir.data(&node.name))) {
        Ok(disk) => disk.map(|disk| disk.progress()).unwrap_or_default(),
        Err(error) => {
            eprintln!("the log will wait for {}, whose data cannot be read: {error}", node.name);
            return Ok(());
        }
    };
    let (operator, answer) = (Operator::open(dir)?, AnswerFor(node.name.clone(), progress));
    tokio::spawn(async move {
        let (log, voters) = (operator.log(), operator.cluster.nodes.iter().filter(|node| node.voter));
        let voters = Vec::from_iter(voters.map(|voter| operator.net.peer(voter)));
        while !matches!(timeout(ANSWER_INTERVAL, log.status()).await, Ok(Ok(_))) {
            join_all(voters.iter().map(|voter| voter.call(&answer, 4 * ANSWER_INTERVAL))).await;
            sleep(ANSWER_INTERVAL).await;
        }
    });
    Ok(())
}

/// Creates `DIR/archive`, and gives its URL.
fn own_archive(dir: &ClusterDir) -> Result<String> {
    let path = dir.own_archive();
    std::fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
    dir.own_archive_url()
}

/// Refuses a copy of a directory that would write into its original's archive.
fn check_stands_alone(dir: &ClusterDir, cluster: &Cluster, archive: &Location) -> Result<()> {
    let url = &archive.name;
    // An earlier release may already have run the copy, which leaves only the archive's place to go by.
    let around = archive.directory().and_then(Path::parent).map(ClusterDir::new).transpose()?;
    for other in dir.last_place()?.into_iter().chain(around).filter(ClusterDir::holds_cluster) {
        if other.path().canonicalize()? == dir.path().canonicalize()? {
            continue;
        }
        let theirs = other.cluster()?;
        ensure!(
            theirs.params != cluster.params
                || !Location::parse_all(&theirs.archives)?.iter().any(|it| it.is_same_place(archive)),
            "{} is a copy of {}, and would write into its archive, {url}. Copy that too, and set `archive` in the \
             copy's config.toml",
            dir.path().display(),
            other.path().display()
        );
    }
    Ok(())
}

impl Default for Size {
    fn default() -> Self {
        Self::parse_from(["up"])
    }
}

impl Size {
    fn lay_out(&self, chains: u8, port: u16) -> Result<Vec<NodeSpec>> {
        let copies = self.sharding.copies.unwrap_or(2);
        ensure!(
            self.chain_nodes >= copies,
            "{copies} copies of each shard need --chain-nodes {copies}, or lower --copies"
        );
        let counts = [
            (Role::Log, self.log_nodes),
            (Role::Chain, self.chain_nodes.min(self.sharding.shards(chains).count() * copies)),
            (Role::Builder, self.builders),
            (Role::Verifier, self.verifiers),
            (Role::Gateway, self.gateways),
        ];
        let machine = Machine {
            host: LOOPBACK.into(),
            zone: None,
            cores: std::thread::available_parallelism()?.get(),
            memory_gib: memory::limit().context("cannot tell how much memory there is")?.div_ceil(1 << 30),
            roles: counts.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count)).collect(),
        };
        let mut nodes = Vec::new();
        layout::add_nodes(&mut nodes, &machine, |_| false);
        for (node, zone) in nodes.iter_mut().zip((0..self.zones.unwrap_or(0)).cycle()) {
            node.zone = Some(format!("zone-{zone}"));
        }
        let mut nodes = layout::complete(nodes, chains, &self.sharding, copies, port)?;
        layout::choose_sending_gateways(&mut nodes, 0, self.full_gateways.into());
        for builder in nodes.iter_mut().filter(|node| node.role == Role::Builder) {
            builder.threads = self.builder_threads.map_or(builder.threads, usize::from);
        }
        for gateway in nodes.iter_mut().filter(|node| node.role == Role::Gateway) {
            gateway.threads = self.gateway_cores.map_or(gateway.threads, usize::from);
        }
        Ok(nodes)
    }
}
