//! `flotilla remove`: retires a node that the cluster can do without, drains it, and revokes its key.

use super::voters::{Subject, config_with};
use crate::{cluster_dir::ClusterDir, operator::Operator};
use anyhow::{Context, Result, ensure};
use flotilla_log::ledger::Change;
use flotilla_net::{control::Drain, health::STOP_LIMIT};
use flotilla_protocol::cluster::{Cluster, NodeSpec};
use std::time::Duration;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const END_POLL: Duration = Duration::from_millis(100);

pub async fn run(Subject { node: name, dir }: Subject) -> Result<()> {
    let operator = Operator::open(&dir)?;
    let (node, log) = (operator.cluster.node(&name), operator.log());
    // The roster keeps a node that was only taken out of the config.
    let is_missed = async || log.releases().await.is_ok_and(|releases| releases.absent.contains(&name));
    ensure!(node.is_some() || is_missed().await, "the config has no node named {name:?}");
    let checks = async {
        config_without(&operator, &dir, &name).await?;
        if let Some(node) = node {
            check_successor(&operator, node).await?;
        }
        anyhow::Ok(log.log_nodes().await?.id_of(&name))
    };
    match checks.await.context("nothing was changed")? {
        Some(id) => log.change_nodes(Change::RemoveStore(id)).await?,
        None => log.retire(&name).await?,
    }
    // A node that does not answer has no work to hand over.
    if let Some(node) = node {
        _ = operator.net.peer(node).call(&Drain, 2 * STOP_LIMIT).await;
    }
    let finishing = async {
        super::revoke::revoke(&dir, &name, None).await?;
        let cluster = config_without(&operator, &dir, &name).await?;
        dir.save_config(&cluster).map(|()| cluster)
    };
    let cluster = finishing.await.context("the change is unfinished, so run it again")?;
    println!("removed {name}; its data may be deleted, and config.toml no longer lists it");
    if let Some(node) = node
        && timeout(2 * STOP_LIMIT, ended(node)).await.is_err()
    {
        println!("its port is still open; stop {name} before you add a node on its machine");
    }
    super::plan::print_zones(&cluster.nodes);
    super::revoke::await_archive(&log).await
}

/// A node ends once it hears of its revocation. `plan --add` may then give its ports to another.
async fn ended(node: &NodeSpec) {
    while let Ok(Ok(_)) = timeout(CONNECT_TIMEOUT, TcpStream::connect((&*node.host, node.port))).await {
        sleep(END_POLL).await;
    }
}

/// With the log's voters and shards.
async fn config_without(operator: &Operator, dir: &ClusterDir, name: &str) -> Result<Cluster> {
    let log = operator.log();
    let (mut cluster, placement) = (config_with(dir, &log.log_nodes().await?)?, log.placement().await?);
    super::shards::check_listed(&cluster, &placement)?;
    placement.impose_on(&mut cluster);
    if let Some(node) = cluster.node(name) {
        ensure!(!node.voter, "{name} votes; run `flotilla voters remove {name}` first");
        ensure!(node.shards.is_empty(), "{name} holds shards; run `flotilla shards drain {name}` first");
    }
    cluster.nodes.retain(|node| node.name != name);
    cluster.validate()?;
    Ok(cluster)
}

/// A node that works must leave its job to another that does. The log itself checks for those that store data.
async fn check_successor(operator: &Operator, node: &NodeSpec) -> Result<()> {
    let mut ready = operator.node_states().await;
    ready.retain(|(other, state)| {
        state.is_ready() && other.role == node.role && (node.sends_only || !other.sends_only)
    });
    let is_alone = matches!(ready[..], [(only, _)] if only == node);
    ensure!(!is_alone, "no other {} is ready to do the work of {}", node.role, node.name);
    Ok(())
}
