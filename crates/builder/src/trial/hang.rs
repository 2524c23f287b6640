//! Tells a child that has hung from one that is paused, or waits for a core or a disk.
//!
//! A hang fails a transaction that may have a receipt, so it is never judged by the wall clock.

use std::time::Duration;
use sysinfo::{Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};
use tokio::time::sleep;

/// A child that runs or sleeps for this long in one round has hung.
pub const HUNG: Duration = Duration::from_secs(5);
/// No more than this counts between two looks, however long this process or its machine stood still.
const TICK: Duration = Duration::from_millis(250);

/// Resolves once the process has hung.
pub async fn hung(process: u32) {
    let (mut spent, mut excused, mut before) = (Duration::ZERO, Duration::ZERO, None);
    while spent < HUNG {
        sleep(TICK).await;
        let counted = look_at(Pid::from_u32(process)).map_or(Duration::ZERO, |(cpu_time, is_asleep)| {
            let ran = cpu_time.saturating_sub(before.replace(cpu_time).unwrap_or(cpu_time));
            if is_asleep { TICK } else { ran.min(TICK) }
        });
        spent += counted;
        excused += TICK - counted;
        if excused >= HUNG {
            tracing::warn!(process, "waiting for a trial's process, which gets little time to run");
            excused = Duration::ZERO;
        }
    }
}

/// Its CPU time, and whether all its threads sleep, as in a deadlock.
fn look_at(pid: Pid) -> Option<(Duration, bool)> {
    let (mut system, status) = (System::new().ok()?, ProcessRefreshKind::nothing());
    system.refresh_processes_specifics(
        ProcessesToUpdate::Some(&[pid]),
        false,
        status.with_cpu().with_tasks(),
    );
    let process = system.process(pid)?;
    let cpu_time = Duration::from_millis(process.accumulated_cpu_time());
    let threads = Vec::from_iter(process.tasks()?.iter().copied());
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&threads), false, status);
    Some((cpu_time, system.processes().values().all(|thread| thread.status() == ProcessStatus::Sleep)))
}

#[cfg(test)]
mod tests {
    use super::{
        super::{child::Round, process::exchange},
        *,
    };
    use flotilla_protocol::{Params, RecordHeader};
    use std::{io::ErrorKind, pin::pin, process::Stdio};
    use tokio::{
        process::Command,
        time::{advance, timeout},
    };

    /// How a round fails, with this script for a child.
    async fn round_with(script: &str) -> ErrorKind {
        let (params, mut command) = (Params::default(), Command::new("sh"));
        command.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let round = Round::new(&params, &RecordHeader::genesis(&params).child(0, 0), Vec::new(), &[]);
        exchange(&mut command.spawn().unwrap(), round).await.err().unwrap().kind()
    }

    #[tokio::test(start_paused = true)]
    async fn a_paused_child_has_not_hung() {
        assert!(timeout(20 * HUNG, round_with("kill -STOP $$")).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_child_that_sleeps_has_hung_but_not_for_the_builders_pauses() {
        let mut round = pin!(round_with("exec sleep 600"));
        for _ in 0..4 {
            assert!(timeout(TICK, &mut round).await.is_err());
            advance(2 * HUNG).await;
        }
        assert_eq!(round.await, ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn a_child_that_spins_has_hung() {
        assert_eq!(round_with("while :; do :; done").await, ErrorKind::TimedOut);
    }

    #[test]
    fn a_process_is_awake_while_any_of_its_threads_is() {
        let look = || (0..100).all(|_| !look_at(Pid::from_u32(std::process::id())).unwrap().1);
        assert!(std::thread::spawn(look).join().unwrap());
    }
}
