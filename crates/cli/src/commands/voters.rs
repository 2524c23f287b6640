//! `flotilla voters`: changes which log nodes vote.

use crate::{cluster_dir::ClusterDir, operator::Operator};
use anyhow::{Context, Result, bail, ensure};
use flotilla_log::{LogNodes, ledger::Change};
use flotilla_protocol::cluster::{Cluster, Role};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a running log node a voter
    Add(Subject),
    /// Stop a node being a voter. It may be dead, and if not it goes on storing frames
    Remove(Subject),
}

#[derive(clap::Args)]
pub struct Subject {
    /// The node's name in the config
    pub node: String,
    #[command(flatten)]
    pub dir: ClusterDir,
}

pub async fn run(Args { action }: Args) -> Result<()> {
    let (Subject { node, dir }, change): (_, fn(_) -> _) = match action {
        Action::Add(subject) => (subject, Change::AddVoter),
        Action::Remove(subject) => (subject, Change::RemoveVoter),
    };
    let operator = Operator::open(&dir)?;
    let is_listed = operator.cluster.with_role(Role::Log).any(|listed| listed.name == node);
    ensure!(is_listed, "the config has no log node named {node:?}");
    let log = operator.log();
    let nodes = log.log_nodes().await.context("nothing was changed")?;
    config_with(&dir, &nodes)?;
    let id = nodes
        .id_of(&node)
        .with_context(|| format!("nothing was changed: {node} has never run; start it first"))?;
    log.change_nodes(change(id)).await?;

    let nodes = log.log_nodes().await.context("config.toml is not updated yet, so run this again")?;
    let cluster = config_with(&dir, &nodes)?;
    dir.update_config(&cluster)?;
    println!("the voters are {}, and config.toml says so", names(&nodes).join(", "));
    if names(&nodes).len().is_multiple_of(2) {
        eprintln!("An even number survives no more faults than one fewer does, so add or remove another.");
    }
    super::plan::print_zones(&cluster.nodes);
    Ok(())
}

/// The directory's config, with the log's voters.
pub fn config_with(dir: &ClusterDir, nodes: &LogNodes) -> Result<Cluster> {
    let mut cluster = dir.cluster()?;
    if let Some(unknown) = names(nodes).into_iter().find(|voter| cluster.node(voter).is_none()) {
        bail!("config.toml lacks {unknown}, which votes: use the newest copy of the directory");
    }
    nodes.impose_on(&mut cluster);
    Ok(cluster)
}

pub fn names(nodes: &LogNodes) -> Vec<&str> {
    nodes.voters().map(|voter| &*voter.address.name).collect()
}

/// The command that began a change which has not ended.
pub fn unfinished(nodes: &LogNodes) -> Option<String> {
    let command = match nodes.change? {
        Change::AddVoter(_) => "voters add",
        Change::RemoveVoter(_) => "voters remove",
        Change::RemoveStore(_) => "remove",
    };
    Some(format!("{command} {}", nodes.subject(nodes.change?)?.address.name))
}
