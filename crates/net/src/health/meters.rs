//! Measures delays.

use super::{TOLERANCE, UNSERVED};
use parking_lot::Mutex;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(20);
const WINDOW: Duration = Duration::from_millis(400);

/// The round trip to one node, from probes that may overlap. Clones share it.
#[derive(Clone, Default)]
pub struct RoundTrip(Arc<Mutex<Probes>>);

#[derive(Default)]
struct Probes {
    last: Duration,
    /// When the first probe since the last answer was sent.
    unanswered: Option<Instant>,
}

impl RoundTrip {
    /// A probe waits this long.
    pub const TIMEOUT: Duration = Duration::from_secs(2);

    /// Times a probe from now. It says whether it was answered.
    pub fn time<F: Future<Output = bool>>(&self, probe: F) -> impl Future<Output = ()> + use<F> {
        let (probes, sent) = (self.0.clone(), Instant::now());
        probes.lock().unanswered.get_or_insert(sent);
        async move {
            if probe.await {
                *probes.lock() = Probes { last: sent.elapsed(), unanswered: None };
            }
        }
    }

    pub fn awaits_answer(&self) -> bool {
        self.0.lock().unanswered.is_some()
    }

    /// Beyond an `allowance`. A node that has stopped answering is [`UNSERVED`].
    pub fn delay(&self, allowance: Duration) -> Duration {
        let probes = self.0.lock();
        match probes.unanswered {
            Some(since) if since.elapsed() > TOLERANCE + allowance => UNSERVED,
            _ => probes.last.saturating_sub(allowance),
        }
    }
}

/// How long this process waits for a processor, unless its own work is the cause. Clones share it.
#[derive(Clone, Default)]
pub struct Stalls(Arc<Mutex<[Duration; 2]>>);

impl Stalls {
    /// The better of the last two windows, so that one pause counts for nothing.
    pub fn delay(&self) -> Duration {
        let [older, newer] = *self.0.lock();
        older.min(newer)
    }

    pub async fn measure(&self) -> Infallible {
        loop {
            let (began, used, mut squares) = (Instant::now(), cpu_time(), 0.0);
            while began.elapsed() < WINDOW {
                let slept = Instant::now();
                sleep(TICK).await;
                squares += slept.elapsed().saturating_sub(TICK).as_secs_f64().powi(2);
            }
            let delay = stall(squares, began.elapsed(), cpu_time().saturating_sub(used));
            let mut windows = self.0.lock();
            *windows = [windows[1], delay];
        }
    }
}

/// The mean length of the stall that a random moment falls in. A process that got half a core is loaded, not starved.
fn stall(squared_stalls: f64, window: Duration, cpu: Duration) -> Duration {
    if cpu > window / 2 {
        Duration::ZERO
    } else {
        Duration::from_secs_f64(squared_stalls / window.as_secs_f64())
    }
}

/// User and system time of the whole process.
pub(crate) fn cpu_time() -> Duration {
    cpu_time::ProcessTime::now().as_duration()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_count_only_in_a_process_that_gets_little_time() {
        let with_cpu =
            |millis| stall(4.0 * 0.25 * 0.25, Duration::from_secs(1), Duration::from_millis(millis));
        assert_eq!([30, 900].map(with_cpu), [Duration::from_millis(250), Duration::ZERO]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_later_answer_makes_up_for_a_lost_probe() {
        let (link, millis) = (RoundTrip::default(), Duration::from_millis);
        link.time(async { false }).await;
        sleep(millis(400)).await;
        assert_eq!([link.delay(millis(0)), link.delay(millis(200))], [UNSERVED, millis(0)]);
        link.time(async {
            sleep(millis(50)).await;
            true
        })
        .await;
        assert_eq!(link.delay(millis(20)), millis(30));
    }
}
