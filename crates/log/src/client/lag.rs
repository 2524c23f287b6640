//! Whether a node keeps up with the log.

use super::{LogClient, LogError};
use crate::ledger::Status;
use flotilla_net::health::Condition;
use std::{convert::Infallible, pin::pin, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// A node has caught up once it takes only this long to get where the log is now, however far it has just come.
const CAUGHT_UP: Duration = Duration::from_millis(500);
/// It stays so until that takes this long.
const LONGEST_LAG: Duration = Duration::from_secs(5);
/// Or until it has not heard where the log is for this long, which outlasts an election.
const LONGEST_SILENCE: Duration = Duration::from_secs(9);
/// Pushes come at least twice as often.
const PUSH_TIMEOUT: Duration = Duration::from_secs(1);
const CHECK_PAUSE: Duration = Duration::from_secs(1);

impl LogClient {
    /// The next status that is pushed to this client's follower of records, which costs no message. Without that, the leader's.
    pub async fn recent_status(&self) -> Result<Status, LogError> {
        match self.next_pushed_status().await {
            Some(status) => Ok(status),
            None => self.status().await,
        }
    }

    /// Waits for as long as pushed statuses show that there is no need to ask the leader.
    pub async fn while_pushed(&self, is_old: impl Fn(Status) -> bool) {
        while self.next_pushed_status().await.is_some_and(&is_old) {}
    }

    async fn next_pushed_status(&self) -> Option<Status> {
        let mut pushed = self.pushed_status();
        pushed.borrow().as_ref()?;
        timeout(PUSH_TIMEOUT, pushed.changed()).await.ok()?.ok()?;
        pushed.borrow().clone()
    }

    /// Keeps `condition` true while this node keeps up. `reach` waits until it has got where the log was.
    pub async fn watch_lag<R: Future>(
        &self,
        condition: &Condition,
        reach: impl Fn(Status) -> R,
    ) -> Infallible {
        let status = || async {
            loop {
                // A node that is behind gets its pushes late too.
                match if condition.holds() { self.recent_status().await } else { self.status().await } {
                    Ok(status) => return status,
                    Err(_) => sleep(CHECK_PAUSE).await,
                }
            }
        };
        watch(condition, status, reach).await
    }
}

async fn watch<P: Future, R: Future>(
    condition: &Condition,
    position: impl Fn() -> P,
    reach: impl Fn(P::Output) -> R,
) -> Infallible {
    condition.fail("it is catching up with the log");
    loop {
        let position =
            in_time(condition, LONGEST_SILENCE, "it has lost touch with the log", position()).await;
        let heard = Instant::now();
        in_time(condition, LONGEST_LAG, "it has fallen behind the log", reach(position)).await;
        if heard.elapsed() <= CAUGHT_UP {
            condition.set(None);
            sleep(CHECK_PAUSE).await;
        }
    }
}

/// Waits for `work`, and fails the condition once that has taken over the `limit`.
async fn in_time<F: Future>(condition: &Condition, limit: Duration, otherwise: &str, work: F) -> F::Output {
    let mut work = pin!(work);
    if let Ok(done) = timeout(limit, &mut work).await {
        return done;
    }
    condition.fail(otherwise);
    work.await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It starts 20 s behind, and replays at twice the log's speed.
    #[tokio::test(start_paused = true)]
    async fn a_node_is_not_ready_until_it_has_also_replayed_what_came_meanwhile() {
        let (ready, began) = (flotilla_net::Ready::default(), Instant::now());
        let [lag] = ready.require(["lag"]);
        let position = || async { Duration::from_secs(20) + began.elapsed() };
        tokio::select! {
            _ = watch(&lag, position, |position| tokio::time::sleep_until(began + position / 2)) => {}
            () = ready.wait() => assert_eq!(began.elapsed().as_secs(), 19),
        }
    }
}
