//! What a client of `flotilla_executedLogs` keeps, so that it can resume on any gateway. No I/O.

use crate::history::{FeedDigest, Followed};
use alloy_primitives::Address;
use flotilla_protocol::Slot;

pub struct Feed {
    /// Up to the newest checkpoint, from where the history's last note ended.
    settled: Followed,
    /// The slot and digest of each log since, in the order given.
    recent: Vec<(Slot, u64)>,
}

impl Feed {
    pub fn new(user: Address, topic: u8, first: Slot) -> Self {
        let settled = Followed { topic, user, slots: first..first, logs: FeedDigest::default() };
        Self { settled, recent: Vec::new() }
    }

    pub fn checkpoint(&self) -> Slot {
        self.settled.slots.end
    }

    /// Gives the call that subscribes. A reorg may have been missed, so all since the checkpoint is read again.
    pub fn resume(&mut self, id: usize) -> String {
        self.recent.clear();
        let (earlier, user) = ("null,".repeat(self.settled.topic.into()), self.settled.user.into_word());
        let filter = format!(r#"{{"topics":[{earlier}"{user}"],"fromBlock":"{:#x}"}}"#, self.checkpoint());
        let params = format!(r#"["flotilla_executedLogs",{filter},{{"checkpoints":true}}]"#);
        format!(r#"{{"jsonrpc":"2.0","id":{id},"method":"eth_subscribe","params":{params}}}"#)
    }

    /// A removal must be of the newest log, and no log may come after its checkpoint. Either spoils the digest.
    pub fn log(&mut self, slot: Slot, digest: u64, removed: bool) {
        if removed && self.recent.last() == Some(&(slot, digest)) {
            self.recent.pop();
        } else if removed || slot < self.checkpoint() {
            self.settled.logs.add(!digest);
        } else {
            self.recent.push((slot, digest));
        }
    }

    /// Takes a checkpoint, and gives a note if any logs are now settled.
    pub fn settle(&mut self, checkpoint: Slot) -> Option<Followed> {
        for (_, digest) in self.recent.extract_if(.., |(slot, _)| *slot < checkpoint) {
            self.settled.logs.add(digest);
        }
        self.settled.slots.end = checkpoint.max(self.checkpoint());
        (self.settled.logs.count > 0).then(|| self.take_note())
    }

    pub fn take_note(&mut self) -> Followed {
        let next = Self::new(self.settled.user, self.settled.topic, self.checkpoint()).settled;
        std::mem::replace(&mut self.settled, next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_feed_that_is_right_at_each_checkpoint_has_the_right_digest() {
        let digest = |events: &[(Slot, u64, bool)], checkpoint| {
            let mut feed = Feed::new(Address::ZERO, 1, 1);
            assert_eq!(feed.settle(checkpoint), None);
            events.iter().for_each(|&(slot, digest, removed)| feed.log(slot, digest, removed));
            feed.settle(4).unwrap()
        };
        let [a, b, c, later] = [(2, 7, false), (3, 8, false), (3, 9, false), (4, 1, false)];
        let right = digest(&[a, b], 2);
        assert_eq!(digest(&[a, c, (3, 9, true), b, later], 1), right);
        for wrong in [&[a][..], &[b, a], &[a, b, b], &[a, c, b, (3, 9, true)], &[a, b, (3, 9, true)]] {
            assert_ne!(digest(wrong, 2), right);
        }
        assert_ne!(digest(&[a, b], 3), right);
    }
}
