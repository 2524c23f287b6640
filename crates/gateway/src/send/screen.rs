//! Tells the sends that are turned away for load or for a fault from those that executed long ago.
//!
//! A surge turns away far more than it serves, so this is cheaper than a search: hashes go in batches, the wait for
//! the log is short, and no entry is fetched.

use super::Sender;
use crate::{limits, mirror::Seen};
use alloy_primitives::TxHash;
use flotilla_protocol::{Chain, Slot};
use futures::{
    FutureExt,
    future::{OptionFuture, join, maybe_done},
};
use parking_lot::Mutex;
use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, timeout, timeout_at},
};

/// A lone hash goes at once. Those that follow within this time go together.
const GATHER: Duration = Duration::from_millis(6);
const BATCH: usize = 1_024;

/// A transaction and its home.
pub type Shed = (Chain, TxHash);
type Question = (Vec<Shed>, oneshot::Sender<Vec<Seen>>);

#[derive(Default)]
pub(super) struct Screen {
    /// Each belongs to an unanswered call, which counts as its client's memory.
    waiting: Mutex<Vec<Question>>,
    added: Notify,
}

impl Screen {
    /// Gives one answer for each.
    pub async fn ask(&self, shed: Vec<Shed>) -> Vec<Seen> {
        let (count, (reply, seen)) = (shed.len(), oneshot::channel());
        self.waiting.lock().push((shed, reply));
        self.added.notify_one();
        let mut seen = seen.await.unwrap_or_default();
        seen.resize(count, Seen::Unknown);
        seen
    }

    /// What `look_up` leaves out of its answer is unknown.
    pub async fn run<Answer>(&self, look_up: impl Fn(Vec<Shed>) -> Answer) -> Infallible
    where
        Answer: Future<Output = Vec<Seen>> + Send + 'static,
    {
        loop {
            self.added.notified().await;
            let mut waiting = std::mem::take(&mut *self.waiting.lock()).into_iter();
            while waiting.len() > 0 {
                let (mut batch, mut replies) = (Vec::new(), Vec::new());
                while batch.len() < BATCH
                    && let Some((shed, reply)) = waiting.next()
                {
                    replies.push((shed.len(), reply));
                    batch.extend(shed);
                }
                let answer = look_up(batch);
                tokio::spawn(async move {
                    let mut seen = answer.await.into_iter();
                    replies
                        .into_iter()
                        .for_each(|(count, reply)| _ = reply.send(seen.by_ref().take(count).collect()));
                });
            }
            sleep(GATHER).await;
        }
    }
}

impl Sender {
    /// It covers all that the log had committed, unless the gateway is over [`limits::SCREEN_LAG`] behind, and so is the full
    /// one that it asks. Then it can miss what executed through another gateway, is not final, and is newer than the ledger.
    ///
    /// Resends are likely to be copies. So they wait for the log, unless the gateway is over [`limits::FOLLOWER_LAG`] behind.
    pub async fn screen(&self, shed: Vec<Shed>, are_resends: bool) -> Vec<Seen> {
        if !are_resends || self.lag.is_long() {
            return self.screen.ask(shed).await;
        }
        let caught_up = self.mirror.catch_up().map(|result| result.is_ok());
        once_caught_up(&shed, self.screen.ask(shed.clone()), caught_up, |hash| self.has_passed(hash)).await
    }

    /// For a sending gateway, which knows nothing of this one's ledger.
    pub async fn screen_for_peer(self: Arc<Self>, batch: Vec<Shed>) -> Vec<Seen> {
        // A slot that leaves the ledger after this look is with the chain nodes by the next.
        let held = Vec::from_iter(batch.iter().map(|(_, hash)| self.mirror.may_hold(hash)));
        let stored = self.screen_batch(batch).await;
        stored
            .into_iter()
            .zip(held)
            .map(|(seen, is_held)| if is_held { Seen::Perhaps } else { seen })
            .collect()
    }

    /// Answers within [`limits::SCREEN_TIME`] on a full gateway, unless shards are only slow. Its caller has looked in the ledger.
    pub(super) async fn screen_batch(self: Arc<Self>, batch: Vec<Shed>) -> Vec<Seen> {
        let deadline = Instant::now() + limits::SCREEN_TIME;
        let stored = async {
            if let Some(upstream) = &self.upstream {
                return upstream.screen(batch.clone()).await;
            }
            match timeout_at(deadline, self.final_slot_to_cover()).await {
                Ok(Some(finalized)) => self.mirror.seen_stored(&batch, finalized, deadline).await,
                _ => vec![Seen::Unknown; batch.len()],
            }
        };
        // One that is known to be further behind would only make its refusals late.
        let caught_up = self.lag.is_under(limits::SCREEN_LAG).then(|| self.mirror.catch_up());
        with_newest(&batch, stored, OptionFuture::from(caught_up), || self.passed()).await
    }

    /// Load can put the ledger behind the final slot, and the chain nodes then answer for it. `None` if the log is silent.
    async fn final_slot_to_cover(&self) -> Option<Slot> {
        if self.is_current() {
            Some(0)
        } else if self.lag.is_long() || self.lag.is_measured() {
            Some(self.mirror.log().status().await.ok()?.finalized)
        } else {
            None
        }
    }
}

/// Adds what has come through the log by the time that the gateway has `caught_up`, or has waited long enough for that.
async fn with_newest<HasPassed: Fn(&TxHash) -> bool>(
    batch: &[Shed],
    stored: impl Future<Output = Vec<Seen>>,
    caught_up: impl Future,
    passed: impl FnOnce() -> HasPassed,
) -> Vec<Seen> {
    let (stored, _) = join(stored, timeout(limits::SCREEN_LAG, caught_up)).await;
    let has_passed = passed();
    let newest = |((_, hash), seen)| if has_passed(&hash) { Seen::Perhaps } else { seen };
    batch.iter().copied().zip(stored).map(newest).collect()
}

/// Lets no `No` stand until the gateway has `caught_up`.
async fn once_caught_up(
    batch: &[Shed],
    seen: impl Future<Output = Vec<Seen>>,
    caught_up: impl Future<Output = bool>,
    has_passed: impl Fn(&TxHash) -> bool,
) -> Vec<Seen> {
    let (deadline, mut caught_up) = (Instant::now() + limits::SCREEN_TIME, pin!(maybe_done(caught_up)));
    // It begins now, so that the two waits overlap.
    caught_up.as_mut().now_or_never();
    let seen = seen.await;
    let is_current = seen.contains(&Seen::No)
        && timeout_at(deadline, caught_up.as_mut()).await.is_ok()
        && caught_up.take_output() == Some(true);
    let newest = |((_, hash), seen)| match seen {
        Seen::No if has_passed(&hash) => Seen::Perhaps,
        Seen::No if !is_current => Seen::Unknown,
        seen => seen,
    };
    batch.iter().copied().zip(seen).map(newest).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::{join_all, ready};

    #[tokio::test(start_paused = true)]
    async fn a_copy_that_was_committed_just_before_is_found_and_a_gateway_that_is_behind_stays_prompt() {
        let batch = [(Chain::new(1).unwrap(), TxHash::ZERO)];
        for (lag, seen) in [(limits::SCREEN_LAG / 2, Seen::Perhaps), (limits::FOLLOWER_LAG, Seen::No)] {
            let asked = Instant::now();
            let has_passed = |_: &TxHash| asked.elapsed() >= lag;
            assert_eq!(with_newest(&batch, ready(vec![Seen::No]), sleep(lag), || has_passed).await, [seen]);
            assert_eq!(asked.elapsed(), lag.min(limits::SCREEN_LAG));
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "N542")]
    async fn known_n542_a_copy_without_resend_is_found_by_a_gateway_that_is_behind() {
        let (batch, asked, lag) =
            ([(Chain::new(1).unwrap(), TxHash::ZERO)], Instant::now(), 2 * limits::SCREEN_LAG);
        let seen =
            with_newest(&batch, ready(vec![Seen::No]), sleep(lag), || |_: &TxHash| asked.elapsed() >= lag)
                .await;
        assert_ne!(seen, [Seen::No], "N542");
    }

    #[tokio::test(start_paused = true)]
    async fn a_resend_waits_for_the_log_while_it_is_screened() {
        let (batch, asked, trip) =
            ([(Chain::new(1).unwrap(), TxHash::ZERO)], Instant::now(), limits::SCREEN_LAG);
        let take_a_trip = || async move { sleep(trip).await };
        let (seen, caught_up) = (take_a_trip().map(|()| vec![Seen::No]), take_a_trip().map(|()| true));
        assert_eq!(once_caught_up(&batch, seen, caught_up, |_| false).await, [Seen::No]);
        assert_eq!(asked.elapsed(), trip);
    }

    #[tokio::test(start_paused = true)]
    async fn a_resend_is_refused_only_once_the_gateway_has_caught_up() {
        let batch = [(Chain::new(1).unwrap(), TxHash::ZERO)];
        let (short, long) = (limits::SCREEN_TIME / 2, 2 * limits::SCREEN_TIME);
        for (lag, has_run, seen) in
            [(short, true, Seen::Perhaps), (short, false, Seen::No), (long, true, Seen::Unknown)]
        {
            let asked = Instant::now();
            let has_passed = |_: &TxHash| has_run && asked.elapsed() >= lag;
            let caught_up = sleep(lag).map(|()| true);
            assert_eq!(once_caught_up(&batch, ready(vec![Seen::No]), caught_up, has_passed).await, [seen]);
            assert_eq!(asked.elapsed(), lag.min(limits::SCREEN_TIME));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_surge_goes_in_batches_and_what_gets_no_answer_is_unknown() {
        let (screen, sizes) = (Screen::default(), Mutex::new(Vec::new()));
        let truth = |hash: &TxHash| if hash[0].is_multiple_of(3) { Seen::Perhaps } else { Seen::No };
        let look_up = |batch: Vec<Shed>| {
            sizes.lock().push(batch.len());
            ready(Vec::from_iter(batch.iter().filter(|_| batch.len() == BATCH).map(|(_, hash)| truth(hash))))
        };
        let hashes = Vec::from_iter((0..BATCH + 5).map(|nth| TxHash::repeat_byte(nth as u8)));
        let shed = |hashes: &[TxHash]| hashes.iter().map(|hash| (Chain::new(1).unwrap(), *hash)).collect();
        let asked = join_all(hashes.chunks(4).map(|hashes| screen.ask(shed(hashes))));
        let answers = tokio::select! {
            biased;
            answers = tokio::task::unconstrained(asked) => answers,
            never = screen.run(look_up) => match never {},
        };
        assert_eq!(*sizes.lock(), [BATCH, 5]);
        assert!(answers.concat().into_iter().eq(hashes[..BATCH].iter().map(truth).chain([Seen::Unknown; 5])));
    }
}
