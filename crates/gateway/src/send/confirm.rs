//! Holds receipts back until the log has named its current branch.
//!
//! A gateway cannot tell by itself how old a frame is: it may have been paused or cut off while a reorg revoked that.
//! So a receipt stands only if the log was on its branch after the request came, and lately. A request's own copy shows
//! the first, and the leader's pushes usually show the rest. Otherwise the log is asked.

use super::{
    Origin,
    outcome::{Outcome, Waiters},
};
use crate::{limits, receipt::HomeReceipt};
use flotilla_log::Confirmed;
use flotilla_probe::{Bug, is_planted};
use flotilla_protocol::Branch;
use parking_lot::Mutex;
use std::{convert::Infallible, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

/// An older push is a sign of a pause or a slow link.
const FRESH_PUSH: Duration = Duration::from_millis(100);
/// A push that only shows "lately" may be this old, so that receipts go on while the leader is slow or being replaced.
const RECENT_PUSH: Duration = Duration::from_millis(750);

/// One frame's receipts, each with the requests that wait for it.
type Receipts = Vec<((Waiters, Origin), HomeReceipt)>;

#[derive(Default)]
pub struct Unconfirmed {
    /// It is emptied at least once in [`limits::FOLLOWER_LAG`].
    frames: Mutex<Vec<Receipts>>,
    added: Notify,
}

impl Unconfirmed {
    pub fn add(&self, mut receipts: Receipts, confirmed: Option<Confirmed>) {
        for ((waiters, origin), receipt) in receipts.extract_if(.., |_| is_planted(Bug::StaleConfirmation)) {
            waiters.tell(Outcome::Executed(receipt.into(), origin));
        }
        if let Some(Confirmed { branch, as_of }) = confirmed.filter(|it| it.as_of.elapsed() <= RECENT_PUSH) {
            let is_fresh = as_of.elapsed() <= FRESH_PUSH;
            let stands = |((waiters, origin), receipt): &mut ((Waiters, Origin), HomeReceipt)| {
                // The request's own copy was chosen after it came, so its branch stood then.
                let is_own = *origin == Origin::Here && !waiters.were_joined;
                (is_own || is_fresh && waiters.newest < Some(as_of)) && receipt.block().branch == branch
            };
            for ((waiters, origin), receipt) in receipts.extract_if(.., stands) {
                waiters.tell(Outcome::Executed(receipt.into(), origin));
            }
        }
        if !receipts.is_empty() {
            metrics::counter!("flotilla_gateway_unconfirmed_frames_total").increment(1);
            self.frames.lock().push(receipts);
            self.added.notify_one();
        }
    }

    /// `ask` asks the log for its branch. An answer counts only for the receipts that were here before the question.
    pub async fn release<Asked: Future<Output = Option<Branch>>>(
        &self,
        ask: impl Fn() -> Asked,
    ) -> Infallible {
        loop {
            let frames = std::mem::take(&mut *self.frames.lock());
            if frames.is_empty() {
                self.added.notified().await;
                continue;
            }
            let asked = Instant::now();
            let branch = timeout(limits::FOLLOWER_LAG, ask()).await.ok().flatten();
            // After a pause, an answer that has lain in the socket beats the timeout.
            let branch = branch.filter(|_| asked.elapsed() <= limits::FOLLOWER_LAG);
            // Waking all waiters at once lets each connection send its receipts in one write.
            for ((waiters, origin), receipt) in frames.into_iter().flatten() {
                let stands = branch == Some(receipt.block().branch);
                let outcome = if stands { Outcome::Executed } else { Outcome::ExecutedEarlier };
                waiters.tell(outcome(receipt.into(), origin));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        block::PlacedPart,
        fixtures::{Story, crossing},
    };
    use futures::FutureExt;
    use std::pin::pin;
    use tokio::sync::mpsc;

    #[tokio::test(start_paused = true)]
    async fn a_push_confirms_a_receipt_only_if_it_is_recent_of_its_branch_and_later_than_the_request() {
        let parts = Story::new(0).execute(vec![crossing(0, true)]);
        let is_confirmed_for = async |origin, branch, after_ms, age| {
            let (mut waiters, receipt) =
                (Waiters::default(), PlacedPart::home_receipts(&parts, |_| true).remove(0));
            let (mut outcome, as_of) = (waiters.add(), Instant::now() + Duration::from_millis(after_ms));
            tokio::time::sleep_until(as_of + age).await;
            Unconfirmed::default().add(vec![((waiters, origin), receipt)], Some(Confirmed { branch, as_of }));
            matches!(outcome.try_recv(), Ok(Outcome::Executed(..)))
        };
        let is_confirmed = |branch, after_ms, age| is_confirmed_for(Origin::Elsewhere, branch, after_ms, age);
        let (recent, old) = (FRESH_PUSH / 2, FRESH_PUSH * 2);
        for (branch, age, stands) in [(0, old, true), (1, recent, false), (0, 2 * RECENT_PUSH, false)] {
            assert_eq!(is_confirmed_for(Origin::Here, branch, 0, age).await, stands, "for its own copy");
        }
        assert!(is_confirmed(0, 1, recent).await);
        assert!(
            !is_confirmed(1, 1, recent).await
                && !is_confirmed(0, 0, recent).await
                && !is_confirmed(0, 1, old).await
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_receipt_stands_only_if_a_later_question_finds_its_branch() {
        let (unconfirmed, (answer, answers)) = (Unconfirmed::default(), mpsc::unbounded_channel());
        let answers = tokio::sync::Mutex::new(answers);
        let mut release = pin!(unconfirmed.release(|| async { answers.lock().await.recv().await }));
        let mut story = Story::new(0);
        let mut execute = |nonce| {
            let parts = story.execute(vec![crossing(nonce, true)]);
            let (mut waiters, receipt) =
                (Waiters::default(), PlacedPart::home_receipts(&parts, |_| true).remove(0));
            let outcome = waiters.add();
            unconfirmed.add(vec![((waiters, Origin::Here), receipt)], None);
            outcome
        };
        let mut first = execute(0);
        (&mut release).now_or_never();
        let mut second = execute(1);
        assert!(first.try_recv().is_err());

        answer.send(0).unwrap();
        (&mut release).now_or_never();
        assert!(matches!(first.try_recv(), Ok(Outcome::Executed(..))));
        assert!(second.try_recv().is_err(), "it came after the question");

        answer.send(1).unwrap();
        (&mut release).now_or_never();
        assert!(matches!(second.try_recv(), Ok(Outcome::ExecutedEarlier(..))));

        let mut unanswered = execute(2);
        _ = timeout(2 * limits::FOLLOWER_LAG, &mut release).await;
        assert!(matches!(unanswered.try_recv(), Ok(Outcome::ExecutedEarlier(..))));

        let mut paused = execute(3);
        (&mut release).now_or_never();
        answer.send(0).unwrap();
        tokio::time::advance(2 * limits::FOLLOWER_LAG).await;
        release.now_or_never();
        assert!(matches!(paused.try_recv(), Ok(Outcome::ExecutedEarlier(..))), "the answer was stale");
    }
}
