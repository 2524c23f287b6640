//! `flotilla plan`: from a list of machines to config, keys, genesis and shard placement.

use crate::{
    archives,
    cluster_dir::ClusterDir,
    layout::{self, Sharding},
    origin::Origin,
};
use anyhow::{Result, ensure};
use flotilla_net::{Caller, OPERATOR, PUBLISHER};
use flotilla_protocol::{
    Quotas,
    cluster::{Cluster, NodeSpec, Role},
};
use std::{collections::BTreeMap, net::IpAddr, num::NonZeroU32, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file with a [[machine]] table for each: host, cores, memory_gib and, optionally, zone and roles
    #[arg(required_unless_present = "add")]
    machines: Option<PathBuf>,
    #[command(flatten)]
    dir: ClusterDir,
    /// Each machine's ports lie in PORT..PORT+999, and gateways start at PORT
    #[arg(long, default_value_t = 8545)]
    port: u16,
    /// Where final records go: an s3:// or file:// URL that every log node can reach. Give two, and each is mended from the other. Outside test networks, a lone directory needs ?redundant=true
    #[arg(long, value_name = "URL")]
    archive: Vec<String>,
    /// Make a real network with no archive. Its old records are then lost with the log's disks
    #[arg(long, conflicts_with_all = ["archive", "add"])]
    no_archive: bool,
    /// Add the listed machines to the cluster in DIR, or an --archive if it has fewer than two. With neither, make the keys that DIR lacks, except for revoked nodes
    #[arg(long, conflicts_with_all = ["port", "Origin", "Sharding", "QuotaChoice"])]
    add: bool,
    /// With --add alone: make this node's missing key, or that of "operator" or "publisher", even though it was revoked
    #[arg(long, value_name = "NAME", requires = "add", conflicts_with_all = ["machines", "archive"])]
    key: Vec<String>,
    /// This many gateways follow whole frames and serve reads. The rest only send, and pass reads on to them
    #[arg(long, value_name = "N", default_value_t = layout::FULL_GATEWAYS, value_parser = clap::value_parser!(u8).range(1..))]
    full_gateways: u8,
    #[command(flatten)]
    sharding: Sharding,
    #[command(flatten)]
    origin: Origin,
    #[command(flatten)]
    quotas: QuotaChoice,
}

#[derive(clap::Args)]
#[command(next_help_heading = "What one client may ask of each gateway")]
struct QuotaChoice {
    /// Transactions a second
    #[arg(long, value_name = "N", requires = "reads_per_second")]
    sends_per_second: Option<NonZeroU32>,
    /// Other calls a second
    #[arg(long, value_name = "N", requires = "sends_per_second")]
    reads_per_second: Option<NonZeroU32>,
    /// The header in which your proxy names the client, such as X-Forwarded-For [default: a client is an address]
    #[arg(long, value_name = "NAME", requires = "sends_per_second", value_parser = Quotas::header_name)]
    client_header: Option<String>,
    /// Make a real network with no quotas. One client can then use up a gateway
    #[arg(long, conflicts_with = "sends_per_second")]
    no_quotas: bool,
}

impl QuotaChoice {
    /// No default is right both with a proxy and without one. A gateway on loopback listens nowhere else.
    fn for_nodes(self, nodes: &[NodeSpec], is_test_network: bool) -> Result<Quotas> {
        let Self { sends_per_second, reads_per_second, client_header, no_quotas } = self;
        let is_public = |node: &NodeSpec| {
            node.role == Role::Gateway && !node.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
        };
        ensure!(
            sends_per_second.is_some() || no_quotas || is_test_network || !nodes.iter().any(is_public),
            "with no quotas, one client can use up a gateway; give --sends-per-second and --reads-per-second, with \
             --client-header if there is a proxy, or accept that with --no-quotas"
        );
        Ok(Quotas { client_header, sends_per_second, reads_per_second })
    }
}

pub async fn run(
    Args { machines, dir, port, archive, no_archive, add, key, full_gateways, sharding, origin, quotas }: Args,
) -> Result<()> {
    let only_makes_keys = machines.is_none() && archive.is_empty();
    let mut machines = machines.as_deref().map(layout::read_machines).transpose()?.unwrap_or_default();
    if add {
        let mut cluster = dir.cluster()?;
        ensure!(
            machines.is_empty() || dir.holds_keys(),
            "the cluster's keys/ is missing, and new nodes need keys from its authority.pem"
        );
        let first = cluster.nodes.len();
        let was_used = dir.used_names()?;
        for machine in &machines {
            ensure!(!machine.roles.is_empty(), "give {} its `roles`", machine.host);
            layout::add_nodes(&mut cluster.nodes, machine, &was_used);
        }
        layout::check_places(&cluster.nodes, first).await?;
        layout::choose_sending_gateways(&mut cluster.nodes, first, full_gateways.into());
        let port = layout::first_port(&cluster.nodes[..first]).unwrap_or(port);
        layout::assign_ports(&mut cluster.nodes, first, port)?;
        let earlier = cluster.archives.clone();
        archives::add(&mut cluster.archives, &archive, dir.population()?.is_some())?;
        let kept = cluster.archives.iter().take_while(|url| earlier.contains(url)).count();
        let adds_archive = kept < cluster.archives.len();
        if adds_archive {
            archives::identify_reachable(&mut cluster.archives[kept..]).await?;
            archives::check_pair(&cluster).await?;
        }
        if only_makes_keys {
            make_missing_keys(&dir, &cluster, &key)?;
        } else {
            dir.save_added(&cluster, first)?;
        }
        if adds_archive {
            eprintln!("Copy config.toml to every machine, and restart the log's nodes one at a time.");
        }
        if machines.iter().any(|machine| machine.roles.contains(&Role::Chain)) {
            eprintln!("New chain nodes hold nothing until `flotilla shards add` or `replace` names them.");
        }
    } else {
        let copies = sharding.copies.unwrap_or(3);
        layout::choose_roles(&mut machines, copies);
        let origin = Origin { factory: crate::foundry::factory(), ..origin };
        let blueprint = origin.blueprint()?;
        let mut nodes = layout::lay_out(&machines, blueprint.chains, &sharding, copies, port)?;
        layout::choose_sending_gateways(&mut nodes, 0, full_gateways.into());
        layout::check_voters_apart(&nodes)?;
        layout::check_places(&nodes, 0).await?;
        ensure!(
            !archive.is_empty() || no_archive || blueprint.is_test_network(),
            "with no archive, old records are lost with the log's disks; give an --archive, or accept that with --no-archive"
        );
        let mut urls = Vec::new();
        archives::add(&mut urls, &archive, blueprint.is_test_network())?;
        let quotas = quotas.for_nodes(&nodes, blueprint.is_test_network())?;
        archives::identify_reachable(&mut urls).await?;
        blueprint.create(&dir, nodes, urls, quotas)?;
    }
    print_plan(&dir.cluster()?);
    Ok(())
}

fn make_missing_keys(dir: &ClusterDir, cluster: &Cluster, revoked: &[String]) -> Result<()> {
    for name in revoked {
        ensure!(
            Caller::of_no_node(name).is_some() || cluster.node(name).is_some(),
            "the config has no node named {name:?}"
        );
        ensure!(!dir.holds_key_of(name), "keys/{name}.pem exists; `flotilla revoke --reissue` replaces it");
    }
    let has_key = |node: &NodeSpec| dir.holds_key_of(&node.name);
    let is_offline = !dir.holds_key_of("authority") && dir.holds_key_of(OPERATOR);
    if is_offline {
        dir.write_targets(cluster)?;
    }
    if revoked.is_empty() && is_offline && !cluster.nodes.iter().any(has_key) {
        eprintln!("targets.json is up to date. No key is made, since keys/ has only the operator's.");
        return Ok(());
    }
    revoked.iter().try_for_each(|name| dir.let_in(name))?;
    // The config's publisher may follow from an operator's key that is about to be replaced.
    let is_orphaned = cluster.publisher.is_some()
        && !(dir.holds_key_of(OPERATOR) || dir.holds_key_of(PUBLISHER) || dir.is_shut_out(OPERATOR)?);
    dir.save(cluster, is_orphaned || revoked.iter().any(|name| name == PUBLISHER))
}

pub fn print_chain_ids(cluster: &Cluster) {
    eprintln!("Chain n has chain id {} + n.", cluster.params.chain_ids.base);
}

/// Says nothing of a cluster with no zones.
pub fn print_zones(nodes: &[NodeSpec]) {
    let weak = layout::weak_zones(nodes);
    if !weak.is_empty() {
        eprintln!("This cluster cannot survive the loss of one zone:\n  {}", weak.join("\n  "));
    } else if nodes.iter().any(|node| node.zone.is_some()) {
        eprintln!("This cluster survives the loss of any one zone.");
    }
}

/// One line for each machine: its host, then the names of its nodes.
fn print_plan(cluster: &Cluster) {
    let mut by_host = BTreeMap::<_, Vec<_>>::new();
    for node in &cluster.nodes {
        by_host.entry(&node.host).or_default().push(node.name.as_str());
    }
    for (host, names) in by_host {
        println!("{host} {}", names.join(" "));
    }
    print_chain_ids(cluster);
    eprintln!("On each machine, run `flotilla node --dir DIR --name NAME` for each of its nodes.");
    print_zones(&cluster.nodes);
    if cluster.archives.is_empty() {
        eprintln!("With no --archive, the log keeps every record, and refuses new work once it is full.");
    }
}
