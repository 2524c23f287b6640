//! A redo's transactions, as they come out of its sources. No I/O.

use super::{claims::Claim, effort::Effort};
use crate::{digest, pending::Sender};
use alloy_primitives::{Bytes, TxHash, keccak256};
use flotilla_protocol::{Chain, Frame, SignedEntry, SignedPart, Transaction};
use flotilla_signatures::recover_signers_checked;
use flotilla_view::ChainKey;
use std::{ops::Range, sync::Arc};

/// One of a redo's sources, at hand.
pub struct Source {
    /// The cursor before its first transaction.
    pub start: u64,
    pub content: Content,
}

pub enum Content {
    Competing(Bytes),
    /// With the places that are left to redo.
    Abandoned(Arc<Frame>, Range<u64>),
}

impl Source {
    pub fn into_chunk(self) -> Chunk {
        match self.content {
            Content::Competing(raw) => Chunk::competing(raw),
            Content::Abandoned(frame, Range { start, end }) => {
                Chunk::abandoned(digest::signed(&frame), start as usize..end as usize)
            }
        }
    }

    /// One for each of its transactions and authorizations.
    pub fn claims(&self) -> Vec<(Sender, Claim)> {
        let (senders, count) = match &self.content {
            Content::Competing(raw) => {
                let sender = |it: Transaction| ((it.home, it.signer), Some(it.nonce()));
                (Vec::from_iter(Transaction::recover(raw.clone()).map(sender)), 1)
            }
            Content::Abandoned(frame, places) => (digest::senders(frame), places.end - places.start),
        };
        let claim = |nonce: Option<u64>| Claim {
            until: self.start + count,
            highest_nonce: nonce.unwrap_or(u64::MAX),
        };
        senders.into_iter().map(|(sender, nonce)| (sender, claim(nonce))).collect()
    }
}

#[derive(Debug, Default)]
pub(super) struct Item {
    /// `None` if the bytes are not a valid transaction.
    pub transaction: Option<Arc<Transaction>>,
    /// What to report if it is no longer valid. A competing transaction never had a receipt.
    revoked: Option<(Chain, TxHash)>,
    pub revisions: u16,
    pub effort: Effort,
    /// What its abandoned frame listed as dropped, if it has that frame's first place. The new branch says so
    /// again, once, in the frame whose cursor passes this item.
    pub listed: Vec<(Chain, TxHash)>,
}

impl Item {
    /// A dropped transaction is listed once for each receipt that it has lost.
    pub fn drop_into(self, dropped: &mut Vec<(Chain, TxHash)>) {
        dropped.extend(self.listed);
        dropped.extend(self.revoked.into_iter().cycle().take(self.revisions.into()));
    }
}

/// Consecutive transactions of a redo.
#[derive(Debug, Default)]
pub struct Chunk {
    pub(super) items: Vec<Item>,
    /// What they touched last time.
    pub keys: Vec<ChainKey>,
}

impl Chunk {
    fn competing(raw: Bytes) -> Self {
        let transaction = Transaction::recover(raw).ok().map(Arc::new);
        Self { items: vec![Item { transaction, ..Item::default() }], ..Self::default() }
    }

    /// Some of an abandoned frame's transactions, by their places in its order. There is an item for each
    /// place even if the frame has too few, since the cursor counts what the log counted.
    fn abandoned(parts: Vec<SignedPart>, places: Range<usize>) -> Self {
        let mut chunk = Self::default();
        let (mut homes, mut listed) = (Vec::new(), Vec::new());
        for SignedPart { chain, changes, transactions, dropped } in parts {
            chunk.keys.extend(changes.keys().map(|key| (chain, *key)));
            listed.extend(dropped.into_iter().map(|hash| (chain, hash)));
            homes.extend(transactions.into_iter().map(|entry| (chain, entry)));
        }
        homes.sort_unstable_by_key(|(home, entry)| (entry.rank, *home));
        let homes = homes.get(places.start..places.end.min(homes.len())).unwrap_or_default();
        let item = |(home, SignedEntry { raw, signer, gas_used, revisions, .. }): &(_, _)| {
            let transaction = Transaction::with_signer(raw.clone(), *signer).ok();
            let hash = transaction.as_ref().map_or_else(|| keccak256(raw), |transaction| transaction.hash);
            Item {
                transaction: transaction.map(Arc::new),
                revoked: Some((*home, hash)),
                revisions: revisions.saturating_add(1),
                effort: Effort::after_using(*gas_used),
                listed: Vec::new(),
            }
        };
        chunk.items = homes.iter().map(item).collect();
        chunk.items.resize_with(places.len(), Item::default);
        if places.contains(&0) {
            chunk.items[0].listed = listed;
        }
        chunk
    }

    pub(super) fn len(&self) -> usize {
        self.items.len()
    }

    pub(super) fn append(&mut self, mut next: Self) {
        self.items.append(&mut next.items);
        self.keys.append(&mut next.keys);
    }

    pub(super) fn transactions(&self) -> impl Iterator<Item = Arc<Transaction>> {
        self.items.iter().filter_map(|item| item.transaction.clone())
    }

    /// Has a transaction dropped without being executed.
    pub(super) fn strike(&mut self, hash: &TxHash) {
        self.items.iter_mut().for_each(|item| _ = item.transaction.take_if(|it| it.hash == *hash));
    }

    /// Recovers each signer, and takes out the transactions that have none. A gateway's mistake may be why the record was
    /// rejected, so its way of recovering is not enough here. The more there are, the less each costs.
    pub fn correct_signers(&mut self) {
        let signers =
            recover_signers_checked(self.items.iter().filter_map(|item| item.transaction.as_deref()));
        let places = self.items.iter_mut().map(|item| &mut item.transaction).filter(|place| place.is_some());
        for (place, signer) in places.zip(signers) {
            *place = place.take().zip(signer).map(|(mut transaction, signer)| {
                Arc::make_mut(&mut transaction).signer = signer;
                transaction
            });
        }
    }
}
