//! What must hold between all clients and over the whole run.

use crate::replica::Replica;
use bytes::Bytes;
use flotilla_log::Reached;
use flotilla_protocol::{Epoch, Event, LogIndex, RecordHash, Slot};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::time::Instant;

/// Ends a transaction that its builder got wrong.
pub const WRONG: &[u8] = b"!";

pub fn corrected(transaction: &Bytes) -> Bytes {
    transaction.slice_ref(transaction.strip_suffix(WRONG).unwrap_or(transaction))
}

pub type Oracle = Arc<Mutex<Seen>>;

#[derive(Default)]
pub struct Seen {
    events: BTreeMap<LogIndex, Event>,
    pub finals: BTreeMap<Slot, RecordHash>,
    /// Every transaction that anyone was told is committed.
    pub receipts: BTreeSet<Bytes>,
    /// The furthest that anyone has seen, heartbeats aside.
    pub newest: Reached,
    /// When each epoch's first frame reached a follower.
    pub first_frames: BTreeMap<Epoch, Instant>,
    /// Those that have ever had an event from the log.
    pub following_builders: BTreeSet<Arc<str>>,
    pub leases: BTreeSet<Epoch>,
    pub transactions_made: u64,
    /// Builders make no new transactions.
    pub draining: bool,
    /// Builders and verifiers make no mistakes.
    pub careful: bool,
    /// A builder does not succeed itself while it builds, as a real one never does.
    pub patient: bool,
    /// How often each rare path was reached.
    pub marks: BTreeMap<&'static str, u64>,
}

pub const VOUCHED: &str = "the operator vouched";
pub const EMPTIED: &str = "most disks were empty";

impl Seen {
    pub fn mark(&mut self, path: &'static str) {
        *self.marks.entry(path).or_default() += 1;
    }

    pub fn observe_ahead(&mut self, replica: &mut Replica, reached: Reached, event: &Event) {
        replica.may_have_gone_back = [VOUCHED, EMPTIED].iter().any(|it| self.marks.contains_key(it));
        replica.apply(event);
        if replica.caught_up {
            self.newest.place = self.newest.place.max(reached.place);
        }
        if let Event::Frame(frame) = event {
            self.receipts.extend(frame.body.iter().map(|part| corrected(&part.0)));
        }
    }

    pub fn observe(&mut self, replica: &mut Replica, index: LogIndex, event: &Event) {
        if matches!(event, Event::Start { .. }) && replica.tip.is_some() {
            self.mark("a follower started again");
        }
        replica.may_have_gone_back = [VOUCHED, EMPTIED].iter().any(|it| self.marks.contains_key(it));
        replica.apply(event);
        if replica.caught_up && !matches!(event, Event::CaughtUp { .. }) {
            let first_seen = !self.events.contains_key(&index);
            assert_eq!(
                self.events.entry(index).or_insert_with(|| event.clone()),
                event,
                "followers disagree"
            );
            match event {
                Event::Reorg(reorg) if first_seen && reorg.redo.after_invalid_record => {
                    self.mark("a wrong record was dropped")
                }
                Event::Reorg(_) if first_seen => self.mark("the operator's reorg"),
                _ => {}
            }
            if *event != Event::Heartbeat {
                self.newest.index = self.newest.index.max(index);
            }
        }
        if let Event::Frame(frame) = event {
            self.receipts.extend(frame.body.iter().map(|part| corrected(&part.0)));
            self.first_frames.entry(frame.header.epoch).or_insert_with(Instant::now);
        }
        let hash = replica.records[&replica.finalized];
        assert_eq!(*self.finals.entry(replica.finalized).or_insert(hash), hash, "a final record changed");
    }
}
