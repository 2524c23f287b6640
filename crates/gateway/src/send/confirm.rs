//! Holds receipts back until the log has named its current branch.
//!
//! A gateway cannot tell by itself how old a frame is: it may have been paused or cut off while a reorg revoked that.

use super::outcome::{Origin, Outcome, Waiters};
use crate::{block::Placed, limits};
use flotilla_protocol::Branch;
use parking_lot::Mutex;
use std::convert::Infallible;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

/// One frame's receipts, each with the requests that wait for it.
type Receipts = Vec<((Waiters, Origin), Placed)>;

#[derive(Default)]
pub struct Unconfirmed {
    /// It is emptied at least once in [`limits::FOLLOWER_LAG`].
    frames: Mutex<Vec<Receipts>>,
    added: Notify,
}

impl Unconfirmed {
    pub fn add(&self, receipts: Receipts) {
        if !receipts.is_empty() {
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
    async fn a_receipt_stands_only_if_a_later_question_finds_its_branch() {
        let (unconfirmed, (answer, answers)) = (Unconfirmed::default(), mpsc::unbounded_channel());
        let answers = tokio::sync::Mutex::new(answers);
        let mut release = pin!(unconfirmed.release(|| async { answers.lock().await.recv().await }));
        let mut story = Story::new(0);
        let mut execute = |nonce| {
            let parts = story.execute(vec![crossing(nonce, true)]);
            let (mut waiters, receipt) =
                (Waiters::default(), PlacedPart::receipts(&parts, |_| true).remove(0));
            let outcome = waiters.add();
            unconfirmed.add(vec![((waiters, Origin::Here), receipt)]);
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
