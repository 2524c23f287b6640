//! Keeps a cluster that runs on this machine at this machine's time, through stops and suspensions.
//!
//! The time since boot counts both, and nobody can set it. So a wall clock is right while it keeps pace with that, if it
//! once was in this boot. After a reboot nothing shows how long a stop was, and only the operator can vouch for it.

use crate::{cluster_dir::ClusterDir, files, operator::Operator};
use anyhow::Result;
use flotilla_log::{NetworkTime, ledger::MAX_TIME_GAP};
use flotilla_log_server::CLOCK_TOLERANCE;
use flotilla_net::{WallClock, boot_id};
use nix::time::ClockId;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::sleep;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// How far the clock may have been corrected during a stop.
const LARGEST_STEP: Duration = Duration::from_secs(60);

/// This boot of the machine.
#[derive(Serialize, Deserialize)]
struct Boot {
    id: Option<String>,
    /// By the wall clock.
    began: Duration,
}

impl Boot {
    fn read() -> Self {
        let since = Duration::from(ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock"));
        Self { id: boot_id(), began: WallClock::default().now().saturating_sub(since) }
    }

    fn keeps_pace_with(&self, earlier: &Self) -> bool {
        self.id.is_some() && self.id == earlier.id && self.began.abs_diff(earlier.began) <= LARGEST_STEP
    }
}

/// The operator may be sure of the clock. It must not be behind the last timestamp even so.
pub async fn keep_to(dir: ClusterDir, is_vouched: bool) {
    let (boot, note, mut is_noted) = (Boot::read(), dir.boot_note(), false);
    let mut is_sure = is_vouched || files::read_json(&note).is_ok_and(|last| boot.keeps_pace_with(&last));
    let mut watch = async || -> Result<()> {
        let operator = Operator::open(&dir)?;
        let (log, mut has_warned) = (operator.log(), false);
        loop {
            let (time, own) = (log.time().await?, WallClock::default().now());
            let was_set = Boot::read().began.abs_diff(boot.began) > MAX_TIME_GAP;
            let is_own =
                |time: Option<Duration>| time.is_some_and(|time| time.abs_diff(own) <= CLOCK_TOLERANCE);
            if is_own(time.now()) && !is_noted {
                (is_sure, is_noted) = (true, files::write_json(&note, &Boot::read()).is_ok());
            }
            let is_in_doubt =
                !is_sure || matches!(time, NetworkTime::Stopped { at, clocks, .. } if clocks < at);
            if let Some(trouble) =
                time.trouble().filter(|_| is_in_doubt && time.clocks().is_some() && !has_warned)
            {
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
        sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_boot_shows_that_the_clock_has_not_been_set() {
        let boot =
            |id: Option<&str>, began| Boot { id: id.map(String::from), began: Duration::from_secs(began) };
        let later = [boot(Some("a"), 1001), boot(Some("a"), 2000), boot(Some("b"), 1000)];
        assert_eq!(later.map(|it| it.keeps_pace_with(&boot(Some("a"), 1000))), [true, false, false]);
        assert!(!boot(None, 1000).keeps_pace_with(&boot(None, 1000)));
    }
}
