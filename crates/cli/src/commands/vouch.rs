//! `flotilla vouch`: lets voters serve that cannot know whether their disks are the newest.

use crate::{cluster_dir::ClusterDir, operator::Operator};
use anyhow::{Result, bail};
use flotilla_log::Vouch;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, timeout};

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
}

pub async fn run(Args { dir }: Args) -> Result<()> {
    let operator = Operator::open(&dir)?;
    let (log, deadline) = (operator.log(), Instant::now() + PATIENCE);
    let voters = || operator.cluster.nodes.iter().filter(|node| node.voter);
    // A voter may begin to wait only once another has gone on.
    while Instant::now() < deadline {
        join_all(voters().map(async |node| operator.net.peer(node).call(&Vouch, ASK_TIMEOUT).await)).await;
        if let Ok(status) = timeout(ASK_TIMEOUT, log.status()).await {
            let status = status?;
            println!(
                "the log serves, with slot {} final and slot {} sealed",
                status.finalized, status.sealed
            );
            return Ok(());
        }
    }
    let mut trouble = String::new();
    for (node, state) in operator.node_states().await.into_iter().filter(|(node, _)| node.voter) {
        let reason = operator.reason(node, state).await.unwrap_or_else(|| state.to_string());
        trouble += &format!("\n{}: {reason}", node.name);
    }
    bail!("the log still does not serve{trouble}")
}
