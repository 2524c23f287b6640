//! `flotilla vouch`: lets voters serve that cannot know whether their disks are the newest, or confirms a gap in time.

use crate::{
    cluster_dir::ClusterDir,
    operator::{NodeState, Operator},
};
use anyhow::{Context, Result, bail, ensure};
use flotilla_log::{
    LogClient, Status, Unserved, date,
    messages::{Awaited, Stake},
};
use flotilla_protocol::cluster::Role;
use std::collections::BTreeSet;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// Confirm instead that the voters' clocks, which `status` shows, are right after a gap of over an hour.
    /// Timestamps never go back
    #[arg(long)]
    time: bool,
    /// Do not wait for these nodes, or for `archive`, and give up whatever only they have or saw
    #[arg(long, value_name = "NAME", value_delimiter = ',', conflicts_with = "time")]
    without: Vec<String>,
}

pub async fn run(Args { dir, time, without }: Args) -> Result<()> {
    let operator = Operator::open(&dir)?;
    if time {
        vouch_for_time(&operator.log()).await
    } else {
        vouch_for_disks(&operator, without.into_iter().collect()).await
    }
}

async fn vouch_for_disks(operator: &Operator, without: BTreeSet<String>) -> Result<()> {
    let nodes = Vec::from_iter(operator.cluster.with_role(Role::Log).map(|node| operator.net.peer(node)));
    let unserved = match operator.log().vouch(&nodes, &without).await {
        Ok(Status { finalized, sealed, .. }) => {
            println!("the log serves, with slot {finalized} final and slot {sealed} sealed");
            return Ok(());
        }
        Err(unserved) => unserved,
    };
    let (mut trouble, mut silent) = (String::new(), BTreeSet::new());
    for (node, state) in operator.node_states().await {
        silent.extend((state == NodeState::Unreachable).then(|| node.name.clone()));
        if let Some(refusal) = unserved.refusals.get(&node.name) {
            trouble += &format!("\n{} takes no vouch, and may run another release: {refusal}", node.name);
        } else if node.role == Role::Log {
            let reason = operator.reason(node, state).await.unwrap_or_else(|| state.to_string());
            trouble += &format!("\n{}: {reason}", node.name);
        }
    }
    bail!("the log does not serve, and nobody is excused{trouble}{}", advice(&unserved, &without, silent))
}

/// What the operator may give up, and how. The log names its `silent` witnesses only once it has enough voters.
fn advice(unserved: &Unserved, without: &BTreeSet<String>, silent: BTreeSet<String>) -> String {
    let (excusable, running): (Vec<_>, Vec<_>) =
        unserved.awaited.iter().partition(|it| unserved.is_excusable(it));
    let mut text = String::from_iter(running.iter().map(|Awaited { name, .. }| {
        format!("\n\n{name} runs, so no vouch excuses it. Let it reach the other voters, or stop it.")
    }));
    if excusable.iter().all(|it| without.contains(&it.name)) {
        return text;
    }
    text += "\n\nThe log waits for:";
    for Awaited { what, stake, .. } in &excusable {
        let loss = match stake {
            Stake::Voter => {
                "If another voter's disk is old or damaged, receipts and even final slots may be only there. It must not run meanwhile"
            }
            Stake::Witness => "It may know of receipts or final slots that the voters' disks lack",
            Stake::Seen => "Going on gives up whatever that node saw and the voters lack",
        };
        text += &format!("\n- {what}. {loss}.");
    }
    if !silent.is_empty() {
        text += &format!("\nNot answering: {}.", Vec::from_iter(silent.iter().cloned()).join(", "));
    }
    let names = excusable.iter().map(|it| it.name.clone()).chain(silent).chain(without.iter().cloned());
    let names = Vec::from_iter(BTreeSet::from_iter(names)).join(",");
    text + &format!("\nBring those back if you can. To give them up, run this again with --without {names}")
}

async fn vouch_for_time(log: &LogClient) -> Result<()> {
    let unsure = "the voters' clocks differ and some voters are silent; start those, or correct the clocks";
    let clocks = log.time().await?.clocks().context(unsure)?;
    ensure!(log.vouch_for_time(clocks).await?, unsure);
    println!("the network's time is now {}", date(clocks));
    Ok(())
}
