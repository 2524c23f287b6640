//! `flotilla params`, `pause` and `resume`: the settings that change while a network runs.

use crate::{cluster_dir::ClusterDir, operator::Operator};
use anyhow::{Context, Result};
use flotilla_log::Change;
use std::time::Duration;
use tokio::time::timeout;

/// How long to wait for a seal, which a builder makes at once unless it is busy with a redo.
const SEAL_WAIT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Change settings from the next slot on. `flotilla status` shows them
    Set {
        #[command(flatten)]
        dir: ClusterDir,
        /// `base_fee` in wei, `fee_recipient` as an address or `none`, or `slot_gas_limit`
        #[arg(value_name = "KEY=VALUE", required = true)]
        changes: Vec<Change>,
    },
}

pub async fn run(Args { action: Action::Set { dir, changes } }: Args) -> Result<()> {
    change(dir, changes).await
}

pub async fn set_paused(dir: ClusterDir, paused: bool) -> Result<()> {
    change(dir, vec![Change::Paused(paused)]).await
}

async fn change(dir: ClusterDir, changes: Vec<Change>) -> Result<()> {
    let log = Operator::open(&dir)?.log();
    let settings = log.change_settings(&changes).await.context("cannot change the settings")?;
    println!("{}", settings);
    match timeout(SEAL_WAIT, log.slot_with(settings)).await {
        Ok(Ok(slot)) => println!("this holds in slot {slot} and after"),
        _ => {
            println!("the log has this, but no builder has opened a slot with it yet; see `flotilla status`")
        }
    }
    Ok(())
}
