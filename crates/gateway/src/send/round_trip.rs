//! The round trip to the builder. A send's deadline counts it, so past that deadline every send is refused as late.

use super::Sender;
use crate::limits;
use flotilla_net::{control::Ping, health::Condition};
use std::{convert::Infallible, future::pending, time::Duration};
use tokio::time::{Instant, sleep};

const INTERVAL: Duration = Duration::from_secs(1);
/// A pause of either end makes only one answer late.
const LATE_IN_A_ROW: u32 = 3;

impl Sender {
    pub(super) async fn watch_round_trip(&self, condition: &Condition) -> Infallible {
        let mut routes = self.route.subscribe();
        loop {
            condition.set(None);
            let holder = routes.borrow_and_update().holder.clone();
            let watched = async {
                let Some(holder) = holder else { return pending().await };
                let builder = self.node.net.roster.wait_for(|roster| roster.get(&holder)).await;
                let peer = self.node.net.peer(&builder);
                let ping = || async { peer.call(&Ping, limits::LOG_SILENCE).await.is_ok() };
                let tell = |is_short| condition.check(is_short, "its round trip to the builder is too long");
                watch(self.deadline, ping, tell).await
            };
            tokio::select! {
                never = watched => match never {},
                _ = routes.changed() => {}
            }
        }
    }
}

/// A `ping` that gets no answer changes nothing. Silence has a condition of its own.
async fn watch<Ping: Future<Output = bool>>(
    deadline: Duration,
    ping: impl Fn() -> Ping,
    tell: impl Fn(bool),
) -> Infallible {
    let mut late = 0;
    loop {
        let asked = Instant::now();
        if ping().await {
            late = if asked.elapsed() > deadline { LATE_IN_A_ROW.min(late + 1) } else { 0 };
            tell(late < LATE_IN_A_ROW);
        }
        sleep(INTERVAL.saturating_sub(asked.elapsed())).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::cell::RefCell;

    #[tokio::test(start_paused = true)]
    async fn only_answers_that_keep_coming_late_make_a_gateway_unready() {
        let trips = RefCell::new([5, 4_000, 5, 700, 700, 590, 700, 700, 700, 700, 5].into_iter());
        let told = RefCell::new(String::new());
        let ping = || {
            let trip = trips.borrow_mut().next();
            sleep(Duration::from_millis(trip.unwrap_or(5_000))).map(move |()| trip.is_some())
        };
        let tell = |is_short| told.borrow_mut().push(if is_short { '.' } else { 'x' });
        _ = tokio::time::timeout(60 * INTERVAL, watch(Duration::from_millis(600), ping, tell)).await;
        assert_eq!(*told.borrow(), "........xx.");
    }
}
