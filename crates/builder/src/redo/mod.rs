//! Executing a reorg's transactions again, in their old order. Only `load` does I/O.
//!
//! The only durable progress is the cursor in each frame's header. So a builder that takes over, or that
//! loses frames to a second reorg, simply starts a new queue from the committed cursor.
//!
//! New transactions wait for the redo, but not for long. Once the competing transactions are done and the
//! redo's senders are known, the others' transactions get frames of their own between the redo's. So nobody
//! can cancel their own revoked transaction with a new one, and a long redo does not stop the network.

mod chunk;
mod claims;
mod effort;
mod load;
#[cfg(test)]
mod tests;

pub use chunk::{Chunk, Content, Source};
pub use claims::Claims;
pub use effort::LENIENCE;
pub use load::Loader;

use alloy_primitives::TxHash;
use chunk::Item;
use flotilla_engine::{LeftOut, Outcome};
use flotilla_protocol::{Batch, Chain, FRAME_DROPPED, Redo, RedoSource, Transaction};
use flotilla_view::ChainKey;
use std::{collections::VecDeque, hint::black_box, sync::Arc, time::Duration};

/// The most transactions, and signed bytes, that are offered for one frame. A large frame costs every node
/// less for each transaction, and nobody is waiting for any one of these.
const FRAME_TRANSACTIONS: usize = 2048;
const FRAME_BYTES: usize = 1 << 20;
/// How far beyond the committed cursor a builder executes, and so how many its successor must suspect.
/// When the log is the bottleneck, it is also how many a new frame has to queue behind.
pub const RUN_AHEAD: u64 = 8 * FRAME_TRANSACTIONS as u64;
/// How many transactions are loaded ahead, so that their keys arrive before they are needed.
const LOOKAHEAD: usize = 12 * FRAME_TRANSACTIONS;
/// Costly transactions come in runs, so those after one are tried too, for about this much gas in one frame.
const TRIED_GAS: u64 = 1_000_000;
/// How long after a reorg all new transactions wait for its redo.
const PATIENCE: Duration = Duration::from_millis(500);
/// A longer redo than this is unlikely to end in that time, so nothing is gained by waiting for it.
const SHORT_REDO: u64 = 1 << 16;

/// How long all new transactions wait for a redo that has this many left.
pub fn patience(transactions: u64) -> Duration {
    if transactions <= SHORT_REDO { PATIENCE } else { Duration::ZERO }
}

#[derive(Clone)]
pub struct RedoStart {
    pub redo: Arc<Redo>,
    pub cursor: u64,
    /// How many transactions, from the cursor on, may be what stopped the previous builder.
    pub suspects: u64,
    /// How much longer all new transactions wait.
    pub patience: Duration,
}

impl RedoStart {
    /// The sources that are left, each with the cursor before it.
    pub fn sources(&self) -> impl Iterator<Item = (u64, RedoSource)> {
        self.redo.remaining(self.cursor)
    }
}

/// What is left of a redo.
pub struct RedoQueue {
    /// How many transactions are dealt with, in committed frames or not.
    cursor: u64,
    total: u64,
    /// Then the plain machine [checks](crate::checked) every result.
    pub after_invalid_record: bool,
    items: VecDeque<Item>,
    dropped: Vec<(Chain, TxHash)>,
    /// Keys that the first item is waiting for.
    pub blocked_on: Vec<ChainKey>,
    /// New transactions have run since the last offer.
    pub was_passed: bool,
}

impl RedoQueue {
    pub fn new(redo: &Redo, cursor: u64) -> Self {
        Self {
            cursor,
            total: redo.transactions(),
            after_invalid_record: redo.after_invalid_record,
            items: VecDeque::new(),
            dropped: Vec::new(),
            blocked_on: Vec::new(),
            was_passed: false,
        }
    }

    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    pub fn is_finished(&self) -> bool {
        self.cursor >= self.total
    }

    /// Whether a frame can be offered, given the committed cursor.
    pub fn is_ready(&self, committed: u64) -> bool {
        !self.items.is_empty() && self.cursor + FRAME_TRANSACTIONS as u64 <= committed + RUN_AHEAD
    }

    /// Whether the next transaction keeps missing other keys, and needs the state to stand still.
    pub fn is_contended(&self) -> bool {
        self.items.front().is_some_and(|next| next.transaction.is_some() && next.effort.is_contended())
    }

    /// Counts time in which the next transaction was tried in vain.
    pub fn charge_turn(&mut self, time: Duration) {
        self.items.front_mut().into_iter().for_each(|next| next.effort.turn += time);
    }

    pub fn wants_more(&self) -> bool {
        self.items.len() < LOOKAHEAD
    }

    /// `gas_limit` is a slot's. A transaction that asks for more would block the redo for ever.
    pub fn extend(&mut self, chunk: Chunk, gas_limit: u64) {
        self.items.extend(chunk.items.into_iter().map(|mut item| {
            item.transaction.take_if(|transaction| crate::pending::exceeds(transaction, gas_limit));
            item
        }));
    }

    /// How many items one frame may deal with, given that all of them may be dropped.
    fn room(&self) -> usize {
        let mut hashes = 0;
        let fits = |item: &&Item| {
            hashes += item.listed.len() + usize::from(item.revisions);
            hashes <= FRAME_DROPPED
        };
        self.items.iter().take(FRAME_TRANSACTIONS).take_while(fits).count().max(1)
    }

    /// Marks the next transactions to be dropped, for as long as they [cost too much](effort). `burns_over` says whether
    /// one would now spend more than so much gas.
    pub fn strike_costly(&mut self, mut burns_over: impl FnMut(&Transaction, u64) -> bool) -> u64 {
        let (mut struck, mut tried) = (0, 0);
        for Item { transaction, effort, .. } in &mut self.items {
            let Some(next) = transaction else { continue };
            let is_suspect = struck > 0 && tried < TRIED_GAS;
            let burns_over = |gas| {
                tried += gas;
                burns_over(next, gas)
            };
            if !effort.is_excessive(is_suspect, burns_over) {
                break;
            }
            tracing::warn!(transaction = %next.hash, ?effort.turn, "dropping a transaction that is too costly to redo");
            (*transaction, struck) = (None, struck + 1);
            self.blocked_on.clear();
        }
        struck
    }

    /// The next transactions, to be executed in strict order.
    pub fn offer(&mut self) -> Vec<Arc<Transaction>> {
        let mut room = self.room();
        while let Some(invalid) = self.items.pop_front_if(|item| room > 0 && item.transaction.is_none()) {
            invalid.drop_into(&mut self.dropped);
            (self.cursor, room) = (self.cursor + 1, room - 1);
        }
        let mut bytes = 0;
        let valid = self.items.iter().map_while(|item| item.transaction.as_ref()).take(room);
        // Each count is in another core's cache. Reads wait for them together, and increments would take turns.
        black_box(
            valid
                .clone()
                .map(|transaction| Arc::strong_count(transaction) + transaction.raw.len())
                .sum::<usize>(),
        );
        let fits = |transaction: &&Arc<Transaction>| {
            bytes += transaction.raw.len();
            bytes <= FRAME_BYTES
        };
        valid.take_while(fits).cloned().collect()
    }

    /// Moves the cursor past what the engine dealt with. Returns the frame, and the keys to fetch. The included
    /// transactions are added to `offer`, so that another thread can free them all.
    pub fn settle(&mut self, offer: &mut Vec<Arc<Transaction>>, outcome: Outcome) -> (Batch, Vec<ChainKey>) {
        let (Outcome { mut batch, left_out, .. }, offered) = (outcome, offer.len());
        let waiting = left_out.iter().find(|(_, verdict)| verdict.will_return());
        let dealt_with = waiting.map_or(offered, |(place, _)| *place);
        self.blocked_on = match waiting {
            Some((_, LeftOut::Missing(keys))) => keys.clone(),
            _ => Vec::new(),
        };

        let has_state_changed = std::mem::take(&mut self.was_passed) || dealt_with > 0;
        if let Some((place, verdict)) = waiting {
            self.items[*place].effort.note(verdict, has_state_changed);
        }

        let mut invalid = left_out.iter().map(|(place, _)| *place).peekable();
        let mut included = batch.transactions.iter_mut();
        for (place, item) in self.items.drain(..dealt_with).enumerate() {
            if invalid.next_if_eq(&place).is_some() {
                item.drop_into(&mut self.dropped);
            } else {
                self.dropped.extend(item.listed);
                offer.extend(item.transaction);
                included.next().expect("it was not left out").revisions = item.revisions;
            }
        }
        assert!(included.next().is_none(), "in strict order nothing passes a transaction that waits");
        self.cursor += dealt_with as u64;
        batch.dropped = std::mem::take(&mut self.dropped);

        let missing = left_out.into_iter().flat_map(|(_, verdict)| match verdict {
            LeftOut::Missing(keys) => keys,
            _ => Vec::new(),
        });
        (batch, missing.collect())
    }
}
