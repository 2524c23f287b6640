//! `flotilla vouch`: lets voters serve that cannot know whether their disks are the newest, or confirms a gap in time.

use crate::{cluster_dir::ClusterDir, operator::Operator};
use anyhow::{Context, Result, bail, ensure};
use flotilla_log::{LogClient, NetworkTime, Vouch, date, ledger::MAX_TIME_GAP};
use flotilla_log_server::CLOCK_TOLERANCE;
use flotilla_net::WallClock;
use flotilla_protocol::cluster::Role;
use futures::future::join_all;
use nix::time::ClockId;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(20);
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// `up` takes a stop of up to this long on the word of its clock.
const LONGEST_STOP: Duration = Duration::from_secs(86_400);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// Confirm instead that the voters' clocks, which `status` shows, are right after a gap of over an hour.
    /// Timestamps never go back
    #[arg(long)]
    time: bool,
}

pub async fn run(Args { dir, time }: Args) -> Result<()> {
    let operator = Operator::open(&dir)?;
    if time { vouch_for_time(&operator.log()).await } else { vouch_for_disks(&operator).await }
}

async fn vouch_for_disks(operator: &Operator) -> Result<()> {
    let (log, deadline) = (operator.log(), Instant::now() + PATIENCE);
    // Any of them may vote by now.
    let voters = || operator.cluster.with_role(Role::Log);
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
    for (node, state) in operator.node_states().await.into_iter().filter(|(node, _)| node.role == Role::Log) {
        let reason = operator.reason(node, state).await.unwrap_or_else(|| state.to_string());
        trouble += &format!("\n{}: {reason}", node.name);
    }
    bail!("the log still does not serve{trouble}")
}

async fn vouch_for_time(log: &LogClient) -> Result<()> {
    let unsure = "the voters' clocks differ and some voters are silent; start those, or correct the clocks";
    let clocks = log.time().await?.clocks().context(unsure)?;
    ensure!(log.vouch_for_time(clocks).await?, unsure);
    println!("the network's time is now {}", date(clocks));
    Ok(())
}

/// Keeps a cluster that runs on this machine at this machine's time, through stops and suspensions.
///
/// The time since boot counts a suspension, and nobody can set it. A wall clock that has moved over an hour against it
/// has been set, and only the operator can vouch for that. So it is with one that is that far behind the last timestamp,
/// or over [`LONGEST_STOP`] ahead of it at the start, unless the operator `is_sure` of it.
pub async fn keep_to_own_clock(dir: ClusterDir, mut is_sure: bool) {
    let since_boot = || Duration::from(ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock"));
    let wall = WallClock::default();
    let booted = wall.now().saturating_sub(since_boot());
    let mut watch = async || -> Result<()> {
        let operator = Operator::open(&dir)?;
        let (log, mut has_warned) = (operator.log(), false);
        loop {
            let (time, own) = (log.time().await?, wall.now());
            let was_set = own.abs_diff(booted + since_boot()) > MAX_TIME_GAP;
            let is_own =
                |time: Option<Duration>| time.is_some_and(|time| time.abs_diff(own) <= CLOCK_TOLERANCE);
            is_sure |= is_own(time.now());
            let is_in_doubt = match time {
                NetworkTime::Stopped { at, clocks } => clocks < at || !is_sure && clocks > at + LONGEST_STOP,
                NetworkTime::Running { now, .. } => !is_sure && own > now + LONGEST_STOP,
                NetworkTime::Disputed => false,
            };
            if let Some(trouble) = time.trouble().filter(|_| is_in_doubt && !has_warned) {
                eprintln!("{trouble}");
                has_warned = true;
            }
            if !was_set && !is_in_doubt && is_own(time.clocks()) && !is_own(time.now()) {
                log.vouch_for_time(own).await?;
            }
            sleep(WATCH_INTERVAL).await;
        }
    };
    // The log may be down, or the operator's key may have been reissued.
    while watch().await.is_err() {
        sleep(ASK_TIMEOUT).await;
    }
}
