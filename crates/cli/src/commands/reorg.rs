//! `flotilla reorg`: makes the log abandon its newest records, as a real settlement layer might.

use crate::{cluster_dir::ClusterDir, operator::Operator};
use alloy_primitives::Bytes;
use anyhow::{Context, Result, ensure};
use flotilla_gateway::fence_gateways;
use flotilla_protocol::Transaction;
use std::time::UNIX_EPOCH;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// How many sealed records to drop, besides the open slot. None of them may be final
    #[arg(long, value_name = "N")]
    depth: u64,
    /// A signed transaction that leads the new branch. May be repeated
    #[arg(long, value_name = "RAW_TX_HEX")]
    first: Vec<Bytes>,
}

pub async fn run(Args { dir, depth, first }: Args) -> Result<()> {
    let operator = Operator::open(&dir)?;
    for raw in &first {
        let transaction = Transaction::recover(raw.clone(), operator.cluster.params.chain_ids)
            .context("invalid value for --first")?;
        let now_ms = UNIX_EPOCH.elapsed()?.as_millis();
        ensure!(
            transaction.expires_at_ms().is_none_or(|at| now_ms < at.into()),
            "invalid value for --first: {} has expired, so it would not run",
            transaction.hash
        );
    }
    let log = operator.log();
    let reorg = log.reorg(depth, first).await.context("the reorg failed")?;
    fence_gateways(&operator.net, &log, reorg.open.branch).await;
    println!(
        "dropped {} records and the open slot; branch {} starts at slot {} with {} transactions to execute",
        reorg.dropped.len(),
        reorg.open.branch,
        reorg.open.slot,
        reorg.redo.transactions(),
    );
    Ok(())
}
