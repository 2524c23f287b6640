use super::{
    Claim, Claims, Pending,
    tests::{hash, queue},
};
use flotilla_protocol::Epoch;
use futures::FutureExt;
use std::{
    pin::pin,
    time::{Duration, Instant},
};
use tokio::time::timeout;

/// With one plain send.
struct Gateway(Pending, Claim);

impl Gateway {
    fn new() -> Self {
        let (mut pending, claim) = (Pending::default(), Claim::default());
        drop(queue(&mut pending, 0, Instant::now()));
        pending.attach(&hash(0), claim.clone());
        Self(pending, claim)
    }

    fn forward(&mut self, epoch: Epoch) -> Claims {
        self.0.reroute(epoch);
        self.0.take_batch(epoch, 1, Instant::now()).claims
    }

    /// Reads the frame, and says whether the send gets the hash.
    fn commit(mut self) -> impl Future<Output = bool> {
        drop(self.0.executed(&hash(0), Instant::now()));
        self.1.came_first()
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_builders_reply_decides_with_no_wait() {
    for replies in [&[true][..], &[false], &[true, false], &[false, true]] {
        let mut gateway = Gateway::new();
        for (epoch, is_first) in (1..).zip(replies) {
            gateway.forward(epoch).answer(vec![hash(u64::from(*is_first))]);
        }
        assert_eq!(gateway.commit().now_or_never(), replies.last().copied());
    }
}

#[tokio::test(start_paused = true)]
async fn a_frame_that_overtakes_the_reply_waits_for_it() {
    let mut gateway = Gateway::new();
    let batch = gateway.forward(1);
    let mut is_first = pin!(gateway.commit());
    assert!(timeout(Duration::from_secs(2), &mut is_first).await.is_err());
    batch.answer(vec![hash(0)]);
    assert_eq!(is_first.now_or_never(), Some(false));
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_the_executing_builder_never_had_is_not_the_first() {
    assert!(!Gateway::new().commit().await);
    let mut gateway = Gateway::new();
    gateway.forward(1).answer(Vec::new());
    gateway.0.reroute(2);
    assert!(!gateway.commit().await);
}

#[tokio::test(start_paused = true)]
async fn a_lone_send_is_the_first_though_its_builder_never_replies() {
    let mut cut_off = Gateway::new();
    let _unanswered = cut_off.forward(1);
    assert!(cut_off.commit().await);

    let mut behind = Gateway::new();
    drop(behind.forward(1));
    behind.0.skipped_frames();
    behind.0.reroute(2);
    assert_eq!(behind.commit().now_or_never(), Some(true));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "X5:")]
async fn known_x5_copies_get_one_hash_though_the_builder_commits_and_dies_with_a_reply_unsent() {
    let (mut first, mut second) = (Gateway::new(), Gateway::new());
    first.forward(1).answer(Vec::new());
    drop(second.forward(1));
    assert!(first.commit().await);
    assert!(!second.commit().await, "X5: it saw just what a lone send would have");
}
