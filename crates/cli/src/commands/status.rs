//! `flotilla status`: who leads, how far the slots have come, and which nodes answer.

use crate::{
    cluster_dir::ClusterDir,
    operator::{NodeState, Operator},
};
use anyhow::{Context, Result, ensure};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(Args { dir, json }: Args) -> Result<()> {
    let operator = Operator::open(&dir)?;
    let log = operator.log();
    let (status, full, states) = tokio::join!(log.status(), log.full_nodes(), operator.node_states());
    ensure!(
        states.iter().any(|(_, state)| *state != NodeState::Unreachable),
        "no node of {} answers; `flotilla up` or `flotilla node` starts them",
        dir.path().display()
    );
    let trouble = states.iter().filter(|(_, state)| !state.is_ready());
    let trouble: Vec<_> = trouble.map(|(node, state)| format!("{} is {state}", node.name)).collect();
    let status = status.with_context(|| format!("the log gives no status ({})", trouble.join(", ")))?;
    let full = full?;

    if json {
        let nodes =
            states.iter().map(|(node, state)| json!({"name": node.name, "role": node.role, "state": state}));
        let status = json!({
            "active_builder": status.lease.holder,
            "epoch": status.lease.epoch,
            "log_leader": status.leader,
            "branch": status.branch,
            "sealed_slot": status.sealed,
            "verified_slot": status.verified,
            "final_slot": status.finalized,
            "archived_slot": status.archived,
            "full_log_nodes": full,
            "nodes": nodes.collect::<Vec<_>>(),
        });
        println!("{status:#}");
        return Ok(());
    }
    println!(
        "builder     {} (epoch {})",
        status.lease.holder.as_deref().unwrap_or("none"),
        status.lease.epoch
    );
    println!("log leader  {}", status.leader);
    println!(
        "slots       {} sealed, {} verified, {} final",
        status.sealed, status.verified, status.finalized
    );
    println!("reorgs      {}", status.branch);
    println!("nodes       {} of {} ready", states.len() - trouble.len(), states.len());
    trouble.iter().for_each(|line| println!("            {line}"));
    full.iter().for_each(|name| println!("            {name} has a nearly full disk"));
    Ok(())
}
