//! Passes new frames on to the followers that want them ahead of their commit.

use flotilla_log::{messages::ARRIVALS_BEAT, shares::Share};
use futures::{Stream, stream};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::{sync::mpsc, time::timeout};

/// A follower that is further behind than this misses some, and asks for those once they are committed.
const QUEUED_FRAMES: usize = 32;

/// Each follower with what it wants. The newest is first, so that a dead connection does not stand in its way.
pub(super) struct Followers<Wish, Item>(Mutex<Vec<(Wish, mpsc::Sender<Item>)>>);

/// Followers of whole bodies, by name.
pub(super) type Arrivals = Followers<Arc<str>, Share>;

impl<Wish, Item> Default for Followers<Wish, Item> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Wish: Clone, Item> Followers<Wish, Item> {
    pub fn add(&self, wish: Wish) -> impl Stream<Item = Option<Item>> + use<Wish, Item> {
        let (follower, queue) = mpsc::channel(QUEUED_FRAMES);
        let mut all = self.0.lock();
        all.retain(|(_, follower)| !follower.is_closed());
        all.insert(0, (wish, follower));
        stream::unfold(queue, async |mut queue| match timeout(ARRIVALS_BEAT, queue.recv()).await {
            Ok(frame) => Some((Some(frame?), queue)),
            Err(_) => Some((None, queue)),
        })
    }

    pub fn with_room(&self) -> Vec<(Wish, mpsc::Sender<Item>)> {
        let all = self.0.lock();
        all.iter().filter(|(_, follower)| !follower.is_closed() && follower.capacity() > 0).cloned().collect()
    }
}

impl Arrivals {
    /// A builder is not sent its own. Returns how many others got it.
    pub fn pass_on(&self, builder: &str, share: &Share) -> usize {
        let others = self.with_room().into_iter().filter(|(name, _)| **name != *builder);
        others.filter(|(_, follower)| follower.try_send(share.clone()).is_ok()).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::StreamExt;

    async fn until_idle(shares: impl Stream<Item = Option<Share>>) -> Vec<u8> {
        shares.scan((), |(), share| std::future::ready(share.map(|it| it.bytes[0]))).collect().await
    }

    #[tokio::test(start_paused = true)]
    async fn few_shares_wait_for_a_slow_follower_and_none_for_their_builder() {
        let node = Arrivals::default();
        let [slow, builder] = ["gateway", "builder"].map(|name| node.add(name.into()));
        for number in 0..100 {
            node.pass_on("builder", &Share::whole(Default::default(), &vec![number].into()));
        }
        assert_eq!(until_idle(slow).await, Vec::from_iter(0..QUEUED_FRAMES as u8));
        assert!(until_idle(builder).await.is_empty());
    }
}
