//! `flotilla status`: who leads, how far the slots have come, which nodes answer, and what holds finality up.

mod archives;
mod releases;
mod stall;

use crate::{
    cluster_dir::ClusterDir,
    operator::{NodeState, Operator},
};
use anyhow::{Context, Result, ensure};
use flotilla_log::LogError;
use flotilla_protocol::cluster::Role;
use flotilla_verifier::{GetReport, Report};
use futures::future::join_all;
use serde_json::json;
use stall::Facts;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(Args { dir, json }: Args) -> Result<()> {
    let mut operator = Operator::open(&dir)?;
    let log = operator.log();
    let (placement, log_nodes) =
        tokio::join!(timeout(REPORT_TIMEOUT, log.placement()), timeout(2 * REPORT_TIMEOUT, log.log_nodes()));
    let log_nodes = log_nodes.ok().and_then(Result::ok);
    log_nodes.iter().for_each(|nodes| nodes.impose_on(Arc::make_mut(&mut operator.cluster)));
    let unfinished = log_nodes.as_ref().and_then(super::voters::unfinished);
    let placement = match placement {
        Ok(Err(denied @ LogError::Denied(_))) => return Err(denied.into()),
        answer => answer.ok().and_then(Result::ok),
    };
    placement.iter().for_each(|placement| placement.impose_on(Arc::make_mut(&mut operator.cluster)));
    let (status, time, full, releases, mut states, reports, archive_faults, curfews) = tokio::join!(
        log.status(),
        log.time(),
        log.full_nodes(),
        log.releases(),
        operator.node_states(),
        reports(&operator),
        archives::faults(&operator),
        operator.curfews()
    );
    if let Some((node, mismatch)) =
        states.iter().find_map(|(node, _)| Some((node, operator.net.mismatch(&node.name)?)))
    {
        ensure!(status.is_ok(), "cannot ask {}: {mismatch}", node.name);
    }
    ensure!(
        states.iter().any(|(_, state)| *state != NodeState::Unreachable),
        "no node of {} answers; `flotilla up` or `flotilla node` starts them",
        dir.path().display()
    );
    // A chain node that has been drained may be switched off.
    states.retain(|(node, state)| {
        node.role != Role::Chain || !node.shards.is_empty() || *state != NodeState::Unreachable
    });
    let is_moving = placement.is_some_and(|placement| !placement.is_settled());
    let reasons = join_all(states.iter().map(|(node, state)| operator.reason(node, *state))).await;
    let trouble = states.iter().zip(&reasons).filter(|((_, state), _)| !state.is_ready());
    let trouble = Vec::from_iter(trouble.map(|((node, state), reason)| match reason {
        Some(reason) => format!("{} is not ready: {reason}", node.name),
        None => format!("{} is {state}", node.name),
    }));
    let status = status.with_context(|| format!("the log gives no status ({})", first_few(&trouble)))?;
    let (time, full, releases) = (time?, full?, releases?);
    // A reorg may have dropped the slot just now.
    let telling = log.header(stall::telling_slot(&status)).await?;
    let opened = telling.map(|info| Duration::from_secs(info.header.env.timestamp));
    let age = time.now().or(time.clocks()).zip(opened).map(|(now, opened)| now.saturating_sub(opened));
    let age = age.unwrap_or_default();
    let cluster = &operator.cluster;
    let voters = Vec::from_iter(cluster.nodes.iter().filter(|node| node.voter).map(|node| &*node.name));
    let stall = Facts {
        cluster,
        status: &status,
        age,
        has_time: time.now().is_some(),
        states: &states,
        full_log_nodes: &full,
        reports: &reports,
    }
    .stall();

    if json {
        let nodes = states.iter().zip(&reasons).map(|((node, state), reason)| {
            let (version, rules) = releases.nodes.get(&node.name).map(|it| (&it.version, it.rules)).unzip();
            json!({
                "name": node.name,
                "role": node.role,
                "state": state,
                "reason": reason,
                "version": version,
                "rules": rules,
            })
        });
        let status = json!({
            "active_builder": status.lease.holder,
            "epoch": status.lease.epoch,
            "log_leader": status.leader,
            "voters": voters,
            "unfinished_change": unfinished,
            "history": status.history.to_string(),
            "branch": status.branch,
            "rules": releases.rules,
            "settings": cluster.params.settings(status.settings),
            "priority_calls": Vec::from_iter(status.priorities.calls.iter().map(ToString::to_string)),
            "sealed_slot": status.sealed,
            "verified_slot": status.verified,
            "final_slot": status.finalized,
            "archived_slot": status.archived,
            "archives": cluster.archives,
            "archive_faults": archive_faults,
            "full_log_nodes": full,
            "shards_moving": is_moving,
            "stall": stall,
            "curfews": curfews,
            "time": {
                "network": time.now().map(|time| time.as_secs()),
                "clocks": time.clocks().map(|time| time.as_secs()),
                "trouble": time.trouble(),
            },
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
    println!("voters      {}", voters.join(", "));
    if let Some(command) = unfinished {
        println!("            `flotilla {command}` has not ended; if it was interrupted, run it again");
    }
    println!(
        "slots       {} sealed, {} verified, {} final",
        status.sealed, status.verified, status.finalized
    );
    if !cluster.archives.is_empty() {
        println!("archived    up to slot {}", status.archived);
        archive_faults.iter().for_each(|(node, fault)| println!("            {node}: {fault}"));
    }
    println!("history     {}", status.history);
    println!("branch      {}", status.branch);
    println!("{}", cluster.params.settings(status.settings));
    super::params::print_priority_calls(&status.priorities.calls);
    curfews.iter().for_each(|(builder, curfew)| println!("curfew      {builder}: {curfew}"));
    releases::print(&releases);
    println!("nodes       {} of {} ready", states.len() - trouble.len(), states.len());
    trouble.iter().for_each(|line| println!("            {line}"));
    full.iter().for_each(|name| println!("            {name} has a nearly full disk"));
    if is_moving {
        println!("shards      a change is under way; see `flotilla shards`");
    }
    if let Some(trouble) = time.trouble() {
        println!("time        {trouble}");
    }
    if let Some(stall) = stall {
        println!("stalled     {}", stall.to_string().replace('\n', "\n            "));
    }
    Ok(())
}

/// From the verifiers that answer and have work.
async fn reports(operator: &Operator) -> Vec<(&str, Report)> {
    let verifiers = operator.cluster.with_role(Role::Verifier);
    let asked = verifiers.map(async |node| {
        Some((&*node.name, operator.net.peer(node).call(&GetReport, REPORT_TIMEOUT).await.ok()??))
    });
    join_all(asked).await.into_iter().flatten().collect()
}

/// Without the log, every one of hundreds of chain nodes has the same trouble. They are listed last.
fn first_few(trouble: &[String]) -> String {
    match trouble.split_at_checked(20) {
        Some((first, rest @ [_, ..])) => format!("{}, and {} more", first.join(", "), rest.len()),
        _ => trouble.join(", "),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_error_names_at_most_twenty_nodes() {
        let trouble = Vec::from_iter((1..=526).map(|node| node.to_string()));
        assert!(super::first_few(&trouble).ends_with("19, 20, and 506 more"));
        assert!(super::first_few(&trouble[..20]).ends_with("19, 20"));
    }
}
