//! Passes new frames on to the followers that want them ahead of their commit.

use bytes::Bytes;
use flotilla_log::messages::{ARRIVALS_BEAT, Share};
use flotilla_protocol::FrameHash;
use futures::{Stream, stream};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::{sync::mpsc, time::timeout};

/// A follower that is further behind than this misses some, and asks for those once they are committed.
const QUEUED_FRAMES: usize = 8;

/// Each follower with what it wants. The newest is first, so that a dead connection does not stand in its way.
pub(super) struct Followers<Wish>(Mutex<Vec<(Wish, mpsc::Sender<Bytes>)>>);

/// Followers of whole bodies, by name and salt.
pub(super) type Arrivals = Followers<(Arc<str>, usize)>;

impl<Wish> Default for Followers<Wish> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Wish: Clone> Followers<Wish> {
    pub fn add(&self, wish: Wish) -> impl Stream<Item = Option<Bytes>> + use<Wish> {
        let (follower, queue) = mpsc::channel(QUEUED_FRAMES);
        let mut all = self.0.lock();
        all.retain(|(_, follower)| !follower.is_closed());
        all.insert(0, (wish, follower));
        stream::unfold(queue, async |mut queue| match timeout(ARRIVALS_BEAT, queue.recv()).await {
            Ok(frame) => Some((Some(frame?), queue)),
            Err(_) => Some((None, queue)),
        })
    }

    pub fn with_room(&self) -> Vec<(Wish, mpsc::Sender<Bytes>)> {
        let all = self.0.lock();
        all.iter().filter(|(_, follower)| !follower.is_closed() && follower.capacity() > 0).cloned().collect()
    }
}

impl Arrivals {
    /// A builder is not sent its own. Returns how many bytes that makes.
    pub fn pass_on(&self, builder: &str, frame: FrameHash, share: Share, body: &Bytes) -> usize {
        let owed = self
            .with_room()
            .into_iter()
            .filter(|((name, salt), _)| **name != *builder && share.serves(*salt, frame));
        owed.filter(|(_, follower)| follower.try_send(body.clone()).is_ok()).count() * body.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::StreamExt;

    fn pass_on(node: &Arrivals, share: Share, number: u8) {
        node.pass_on("builder", FrameHash::repeat_byte(number), share, &vec![number].into());
    }

    async fn until_idle(bodies: impl Stream<Item = Option<Bytes>>) -> Vec<u8> {
        bodies.scan((), |(), body| std::future::ready(body.map(Vec::from))).concat().await
    }

    #[tokio::test(start_paused = true)]
    async fn each_follower_gets_each_body_from_exactly_one_holder() {
        let holders = [9, 2, 5];
        for salt in 0..3 {
            let mut bodies = Vec::new();
            for id in holders {
                let node = Arrivals::default();
                let [gateway, builder] = ["gateway", "builder"].map(|name| node.add((name.into(), salt)));
                (0..8).for_each(|number| pass_on(&node, Share::among(&holders, id), number));
                bodies.extend(until_idle(gateway).await);
                assert!(until_idle(builder).await.is_empty());
            }
            bodies.sort();
            assert_eq!(bodies, Vec::from_iter(0..8));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn few_bodies_wait_for_a_slow_follower() {
        let node = Arrivals::default();
        let slow = node.add(("gateway".into(), 0));
        (0..100).for_each(|number| pass_on(&node, Share::among(&[0], 0), number));
        assert_eq!(until_idle(slow).await.len(), QUEUED_FRAMES);
    }
}
