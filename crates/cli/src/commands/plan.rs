//! `flotilla plan`: from a list of machines to config, keys, genesis and shard placement.

use crate::{
    cluster_dir::ClusterDir,
    layout::{self, Sharding},
    origin::Origin,
};
use anyhow::{Result, ensure};
use flotilla_protocol::cluster::{Cluster, Role};
use std::{collections::BTreeMap, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file with a [[machine]] table for each: host, cores, memory_gib and, optionally, roles
    machines: PathBuf,
    #[command(flatten)]
    dir: ClusterDir,
    /// Each machine's ports lie in PORT..PORT+999, and gateways start at PORT
    #[arg(long, default_value_t = 8545)]
    port: u16,
    /// Where final records go: an s3:// or file:// URL that every log node can reach
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Add the listed machines to the cluster in DIR, as log nodes, verifiers, gateways or standbys
    #[arg(long, conflicts_with_all = ["archive", "port", "Origin", "Sharding"])]
    add: bool,
    /// This many gateways follow whole frames and serve reads. The rest only send, and pass reads on to them
    #[arg(long, value_name = "N", default_value_t = layout::FULL_GATEWAYS, value_parser = clap::value_parser!(u8).range(1..))]
    full_gateways: u8,
    #[command(flatten)]
    sharding: Sharding,
    #[command(flatten)]
    origin: Origin,
}

pub fn run(Args { machines, dir, port, archive, add, full_gateways, sharding, origin }: Args) -> Result<()> {
    let mut machines = layout::read_machines(&machines)?;
    if add {
        let mut cluster = dir.cluster()?;
        ensure!(
            machines.is_empty() || dir.holds_keys(),
            "the cluster's keys/ is missing, and new nodes need keys from its authority.pem"
        );
        let first = cluster.nodes.len();
        for machine in &machines {
            ensure!(
                !machine.roles.is_empty() && !machine.roles.contains(&Role::Chain),
                "give {} its `roles`, none of them \"chain\": shards are placed once, at genesis",
                machine.host
            );
            layout::add_nodes(&mut cluster.nodes, machine);
        }
        layout::choose_sending_gateways(&mut cluster.nodes, first, full_gateways.into());
        let port = layout::first_port(&cluster.nodes).unwrap_or(port);
        layout::assign_ports(&mut cluster.nodes, port)?;
        dir.save(&cluster)?;
    } else {
        let copies = sharding.copies.unwrap_or(3);
        layout::choose_roles(&mut machines, copies);
        let blueprint = origin.blueprint()?;
        let mut nodes = layout::lay_out(&machines, blueprint.chains, &sharding, copies, port)?;
        layout::choose_sending_gateways(&mut nodes, 0, full_gateways.into());
        layout::check_voters_apart(&nodes)?;
        blueprint.create(&dir, nodes, archive)?;
    }
    print_plan(&dir.cluster()?);
    Ok(())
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
    eprintln!("On each machine, run `flotilla node --dir DIR --name NAME` for each of its nodes.");
    if cluster.archive.is_none() {
        eprintln!("With no --archive, the log keeps every record, and refuses new work once it is full.");
    }
}
