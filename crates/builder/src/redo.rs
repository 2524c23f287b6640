//! Executing a reorg's transactions again, in their old order. No I/O.
//!
//! The only durable progress is the cursor in each frame's header. So a builder that takes over, or that
//! loses frames to a second reorg, simply starts a new queue from the committed cursor.

use crate::pool::{FRAME_BYTES, FRAME_TRANSACTIONS};
use alloy_primitives::{Bytes, TxHash};
use flotilla_engine::{LeftOut, Outcome};
use flotilla_protocol::{Batch, Chain, EntryKind, Part, Redo, Transaction};
use flotilla_view::ChainKey;

use std::{collections::VecDeque, ops::Range, sync::Arc};

/// How many transactions are loaded ahead, so that their keys arrive before they are needed.
const LOOKAHEAD: usize = 16 * FRAME_TRANSACTIONS;

#[derive(Debug, Default)]
struct Item {
    /// `None` if the bytes are not a valid transaction.
    transaction: Option<Arc<Transaction>>,
    /// What to report if it is no longer valid. A competing transaction never had a receipt.
    revoked: Option<(Chain, TxHash)>,
    revisions: u16,
    /// What its abandoned frame listed as dropped, if it has that frame's first place. The new branch says so
    /// again, once, in the frame whose cursor passes this item.
    listed: Vec<(Chain, TxHash)>,
}

impl Item {
    /// A dropped transaction is listed once for each receipt that it has lost.
    fn drop_into(self, dropped: &mut Vec<(Chain, TxHash)>) {
        dropped.extend(self.listed);
        dropped.extend(self.revoked.into_iter().cycle().take(self.revisions.into()));
    }
}

/// The transactions of one source of a redo.
#[derive(Debug, Default)]
pub struct Chunk {
    items: Vec<Item>,
    /// What they touched last time.
    pub keys: Vec<ChainKey>,
}

impl Chunk {
    pub fn competing(raw: Bytes) -> Self {
        let transaction = Transaction::recover(raw).ok().map(Arc::new);
        Self { items: vec![Item { transaction, ..Item::default() }], ..Self::default() }
    }

    /// Some of an abandoned frame's transactions, by their places in its order. There is an item for each
    /// place even if the frame has too few, since the cursor counts what the log counted.
    pub fn abandoned(parts: Vec<Part>, places: Range<usize>, recover_signers: bool) -> Self {
        let mut chunk = Self::default();
        let (mut homes, mut listed) = (Vec::new(), Vec::new());
        for Part { chain, entries, changes, dropped, .. } in parts {
            chunk.keys.extend(changes.keys().map(|key| (chain, *key)));
            listed.extend(dropped.into_iter().map(|hash| (chain, hash)));
            homes.extend(entries.into_iter().filter_map(|entry| {
                let order = entry.order();
                let EntryKind::Home { raw, revisions, .. } = entry.kind else { return None };
                Some((order, entry.context, raw, revisions))
            }));
        }
        homes.sort_unstable_by_key(|(order, ..)| *order);
        let item = |place: usize| {
            let Some((_, context, raw, revisions)) = homes.get(place) else {
                return Item::default();
            };
            let transaction = if recover_signers {
                Transaction::recover(raw.clone())
            } else {
                Transaction::with_signer(raw.clone(), context.signer)
            };
            let revoked = Some((context.home, context.hash));
            Item {
                transaction: transaction.ok().map(Arc::new),
                revoked,
                revisions: revisions.saturating_add(1),
                listed: Vec::new(),
            }
        };
        chunk.items = places.clone().map(item).collect();
        if places.contains(&0) {
            chunk.items[0].listed = listed;
        }
        chunk
    }
}

/// What is left of a redo.
pub struct RedoQueue {
    /// How many transactions are dealt with, in committed frames or not.
    cursor: u64,
    total: u64,
    pub serial: bool,
    items: VecDeque<Item>,
    dropped: Vec<(Chain, TxHash)>,
    /// Keys that the first item is waiting for.
    pub blocked_on: Vec<ChainKey>,
}

impl RedoQueue {
    pub fn new(redo: &Redo, cursor: u64) -> Self {
        Self {
            cursor,
            total: redo.transactions(),
            serial: redo.after_invalid_record,
            items: VecDeque::new(),
            dropped: Vec::new(),
            blocked_on: Vec::new(),
        }
    }

    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    pub fn is_finished(&self) -> bool {
        self.cursor >= self.total
    }

    pub fn has_items(&self) -> bool {
        !self.items.is_empty()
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

    /// The next transactions, to be executed in strict order.
    pub fn offer(&mut self) -> Vec<Arc<Transaction>> {
        while let Some(invalid) = self.items.pop_front_if(|item| item.transaction.is_none()) {
            invalid.drop_into(&mut self.dropped);
            self.cursor += 1;
        }
        let mut bytes = 0;
        let valid = self.items.iter().map_while(|item| item.transaction.clone()).take(FRAME_TRANSACTIONS);
        let fits = |transaction: &Arc<Transaction>| {
            bytes += transaction.raw.len();
            bytes <= FRAME_BYTES
        };
        valid.take_while(fits).collect()
    }

    /// Moves the cursor past what the engine dealt with. Returns the frame, and the keys to fetch.
    pub fn settle(&mut self, offered: usize, outcome: Outcome) -> (Batch, Vec<ChainKey>) {
        let Outcome { mut batch, left_out } = outcome;
        let waiting = left_out.iter().find(|(_, verdict)| verdict.will_return());
        let dealt_with = waiting.map_or(offered, |(place, _)| *place);
        self.blocked_on = match waiting {
            Some((_, LeftOut::Missing(keys))) => keys.clone(),
            _ => Vec::new(),
        };

        let mut invalid = left_out.iter().map(|(place, _)| *place).peekable();
        let mut included = batch.transactions.iter_mut();
        for (place, item) in self.items.drain(..dealt_with).enumerate() {
            if invalid.next_if_eq(&place).is_some() {
                item.drop_into(&mut self.dropped);
            } else {
                self.dropped.extend(item.listed);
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
