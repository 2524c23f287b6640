//! `flotilla params`, `pause` and `resume`: the settings that change while a network runs.

use crate::{bridged, cluster_dir::ClusterDir, operator::Operator};
use anyhow::{Context, Result, bail, ensure};
use flotilla_log::{Change, LogClient};
use flotilla_protocol::PriorityCall;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long to wait for a seal, which a builder makes at once unless it is busy with a redo.
const SEAL_WAIT: Duration = Duration::from_secs(10);
const ARCHIVE_WAIT: Duration = Duration::from_secs(10);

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
        /// `base_fee` in wei, `fee_recipient` as an address or `none`, `slot_gas_limit`, or `priority_calls` as
        /// CHAIN:ADDRESS:SELECTOR,… or `none`
        #[arg(value_name = "KEY=VALUE", required = true)]
        changes: Vec<Change>,
    },
}

pub async fn run(Args { action: Action::Set { dir, changes } }: Args) -> Result<()> {
    let highest = flotilla_bridge::highest_base_fee(&dir.cluster()?.params);
    let bars_exits =
        changes.iter().any(|change| matches!(change, Change::BaseFee(fee) if u128::from(*fee) > highest));
    ensure!(
        !(bars_exits && bridged::has_bridge(&dir)?),
        "nothing was changed: this network's base fee can be at most {highest} wei. Above that no exit of its bridge \
         can run, so anyone could freeze the portal"
    );
    change(dir, changes).await
}

pub async fn set_paused(dir: ClusterDir, paused: bool) -> Result<()> {
    change(dir, vec![Change::Paused(paused)]).await
}

async fn change(dir: ClusterDir, changes: Vec<Change>) -> Result<()> {
    let log = Operator::open(&dir)?.log();
    let settings = log.change_settings(&changes).await.context("cannot change the settings")?;
    println!("{}", settings);
    for change in &changes {
        if let Change::PriorityCalls(calls) = change {
            print_priority_calls(calls);
            timeout(ARCHIVE_WAIT, until_priorities_are_archived(&log)).await.context(
                "the log has this change, but the archive lacks the priority calls, so a restore could forget them; see \
                 `flotilla status`, and run this again to wait longer",
            )?;
        }
    }
    match timeout(SEAL_WAIT, log.slot_with(settings)).await {
        Ok(Ok(slot)) => println!("this holds in slot {slot} and after"),
        _ if changes.iter().any(|change| matches!(change, Change::Paused(true))) => bail!(
            "the pause does not hold yet, so waiting transactions may still execute: the log has it, but no builder \
             has opened a slot with it; run `flotilla pause` again to wait longer"
        ),
        _ => {
            println!("the log has this, but no builder has opened a slot with it yet; see `flotilla status`")
        }
    }
    Ok(())
}

async fn until_priorities_are_archived(log: &LogClient) {
    while !log.status().await.is_ok_and(|status| !status.has_unarchived_priorities) {
        sleep(ARCHIVE_WAIT / 200).await;
    }
}

pub fn print_priority_calls(calls: &[PriorityCall]) {
    calls.iter().for_each(|call| println!("priority    {call}"));
}
