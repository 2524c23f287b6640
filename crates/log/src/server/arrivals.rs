//! The bodies that builders have just sent here, for followers that want them ahead of their commit.

use crate::messages::{AwaitBodies, NewBodies, Share};
use bytes::Bytes;
use flotilla_protocol::FrameHash;
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::{sync::watch, time::timeout};

/// A follower that is further behind than this misses some, and asks for those once they are committed.
const KEPT_BODIES: usize = 32;
const KEPT_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Arrivals(watch::Sender<Recent>);

#[derive(Default)]
struct Recent {
    /// Of all that have arrived since the node started.
    count: u64,
    bytes: usize,
    newest: VecDeque<Arrival>,
}

pub(super) struct Arrival {
    pub builder: Arc<str>,
    pub hash: FrameHash,
    pub share: Share,
    pub body: Bytes,
}

impl Arrivals {
    pub fn add(&self, arrival: Arrival) {
        self.0.send_modify(|Recent { count, bytes, newest }| {
            (*count, *bytes) = (*count + 1, *bytes + arrival.body.len());
            newest.push_back(arrival);
            while newest.len() > KEPT_BODIES || *bytes > KEPT_BYTES && newest.len() > 1 {
                *bytes -= newest.pop_front().map_or(0, |oldest| oldest.body.len());
            }
        });
    }

    /// Waits up to `hold` for a body that this node owes the follower. A builder is not sent its own.
    pub async fn wait(&self, follower: &str, request: AwaitBodies, hold: Duration) -> NewBodies {
        let mut recent = self.0.subscribe();
        // A count from before this node restarted may be too high.
        let after = request.after.unwrap_or(u64::MAX).min(recent.borrow().count);
        let owed = |recent: &Recent| {
            let unseen = recent.newest.len().min((recent.count - after) as usize);
            let unseen = recent.newest.range(recent.newest.len() - unseen..);
            let owed =
                unseen.filter(|new| *new.builder != *follower && new.share.serves(request.salt, new.hash));
            NewBodies { bodies: owed.map(|new| new.body.clone()).collect(), through: recent.count }
        };
        _ = timeout(hold, recent.wait_for(|recent| !owed(recent).bodies.is_empty())).await;
        owed(&recent.borrow())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn take(node: &Arrivals, follower: &str, salt: usize, after: u64) -> Vec<Bytes> {
        node.wait(follower, AwaitBodies { after: Some(after), salt }, Duration::from_secs(1)).await.bodies
    }

    fn arrival(number: u8, share: Share) -> Arrival {
        Arrival {
            builder: "builder".into(),
            hash: FrameHash::repeat_byte(number),
            share,
            body: vec![number].into(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_follower_gets_each_body_from_exactly_one_holder() {
        let holders = [9, 2, 5];
        let nodes = holders.map(|id| {
            let node = Arrivals::default();
            (0..10).for_each(|number| node.add(arrival(number, Share::among(&holders, id))));
            node
        });
        for salt in 0..3 {
            let mut bodies = Vec::new();
            for node in &nodes {
                bodies.extend(take(node, "gateway", salt, 0).await.concat());
                assert!(take(node, "builder", salt, 0).await.is_empty());
            }
            bodies.sort();
            assert_eq!(bodies, Vec::from_iter(0..10));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_follower_that_is_far_behind_or_ahead_gets_what_is_kept() {
        let (node, everyone) = (Arrivals::default(), Share::among(&[0], 0));
        (0..100).for_each(|number| node.add(arrival(number, everyone)));
        assert_eq!(take(&node, "gateway", 0, 0).await.len(), KEPT_BODIES);
        let (after_restart, ()) = tokio::join!(biased; take(&node, "gateway", 0, 5_000), async {
            node.add(arrival(100, everyone));
        });
        assert_eq!(after_restart.concat(), [100]);
    }
}
