//! A redo's transactions, as they come out of its sources. No I/O.

use super::effort::Effort;
use crate::digest;
use alloy_primitives::{Address, Bytes, TxHash, keccak256};
use flotilla_protocol::{
    Chain, ChainIds, ChainSet, Frame, FrameHash, RedoSource, SignedEntry, SignedPart, Transaction,
    authorizations,
};
use flotilla_signatures::{addresses, recover_keys, recover_signers_checked};
use flotilla_view::ChainKey;
use std::{ops::Range, sync::Arc};

/// A transaction that used less gas created nothing and delegated nothing. It pays 21,000 for itself and at least 25,000
/// for a contract, a proxy or an authorization, and at most a fifth is refunded.
const LEAST_CREATION_GAS: u64 = (21_000 + 25_000) * 4 / 5;

/// One of a redo's sources, at hand.
pub struct Source {
    /// Its first place in the redo.
    pub start: u64,
    pub content: Content,
}

pub enum Content {
    Competing(Bytes),
    /// With the places that are left to redo.
    Abandoned(Arc<Frame>, Range<u64>),
}

impl Source {
    pub fn new((start, owed): (u64, RedoSource), body: impl FnOnce(&FrameHash) -> Arc<Frame>) -> Self {
        let content = match owed {
            RedoSource::Competing(raw) => Content::Competing(raw),
            RedoSource::Abandoned { frame, skip, count } => {
                Content::Abandoned(body(&frame), skip..skip + count)
            }
            RedoSource::Done(_) | RedoSource::Time(_) => unreachable!("it is not owed"),
        };
        Self { start, content }
    }

    /// What was redone out of order leaves one frame as many sources.
    pub fn shares_frame(&self, other: &Self) -> bool {
        matches!((&self.content, &other.content), (Content::Abandoned(a, _), Content::Abandoned(b, _)) if Arc::ptr_eq(a, b))
    }
}

#[derive(Debug, Default)]
pub(super) struct Item {
    pub place: u64,
    /// `None` if the bytes are not a valid transaction.
    pub transaction: Option<Arc<Transaction>>,
    /// What to report if it is no longer valid. A competing transaction never had a receipt.
    revoked: Option<(Chain, TxHash)>,
    pub revisions: u16,
    pub effort: Effort,
    /// Who signed its authorizations.
    authorities: Vec<Address>,
    /// Once it has stepped out: its signers, whose new transactions wait for it.
    pub held: Option<Vec<Address>>,
    /// What its abandoned frame listed as dropped, if it has that frame's first place. The new branch says so
    /// again, once, in the frame that deals with this item.
    pub listed: Vec<(Chain, TxHash)>,
    /// The chains on which it may have created an account, or changed one's code, on the old branch.
    pub creates_on: ChainSet,
    /// An account that was [hidden](super::veil) from it, and the place of the transaction that may change that.
    pub awaits: Option<(ChainKey, u64)>,
}

impl Item {
    /// A dropped transaction is listed once for each receipt that it has lost.
    pub fn drop_into(&mut self, dropped: &mut Vec<(Chain, TxHash)>) {
        dropped.append(&mut self.listed);
        dropped.extend(self.revoked.into_iter().cycle().take(self.revisions.into()));
    }

    pub fn strike_as_costly(&mut self) {
        if let Some(transaction) = self.transaction.take() {
            tracing::warn!(transaction = %transaction.hash, "dropping a transaction that is too costly to redo");
            metrics::counter!("flotilla_builder_too_costly_total").increment(1);
        }
    }

    /// Its own signer, and those of its authorizations.
    pub fn signers(&self) -> impl Iterator<Item = Address> {
        self.transaction.iter().map(|it| it.signer).chain(self.authorities.iter().copied())
    }

    fn new(place: u64, transaction: Option<Transaction>) -> Self {
        Self { place, transaction: transaction.map(Arc::new), ..Self::default() }
    }
}

/// Some of a redo's transactions, in order.
#[derive(Debug, Default)]
pub struct Chunk {
    pub(super) items: Vec<Item>,
    /// What they touched last time.
    pub keys: Vec<ChainKey>,
}

impl Chunk {
    pub fn of(sources: &[Source], ids: ChainIds) -> Self {
        let mut chunk = Self::default();
        for sources in sources.chunk_by(Source::shares_frame) {
            match &sources[0].content {
                Content::Competing(raw) => {
                    chunk.items.push(Item::new(sources[0].start, Transaction::recover(raw.clone(), ids).ok()))
                }
                Content::Abandoned(frame, _) => chunk.add_abandoned(digest::signed(frame), sources, ids),
            }
        }
        let found = authorities(
            chunk.items.iter().map(|item| item.transaction.as_ref().map_or(&[][..], |it| &it.raw)),
        );
        for (item, found) in chunk.items.iter_mut().zip(found) {
            item.authorities = found;
        }
        chunk
    }

    /// There is an item for each place even if the frame has too few, since the cursor counts what the log counted.
    fn add_abandoned(&mut self, parts: Vec<SignedPart>, sources: &[Source], ids: ChainIds) {
        let (mut homes, mut listed) = (Vec::new(), Vec::new());
        for SignedPart { chain, changes, transactions, dropped } in parts {
            self.keys.extend(changes.keys().map(|key| (chain, *key)));
            listed.extend(dropped.into_iter().map(|hash| (chain, hash)));
            homes.extend(transactions.into_iter().map(|entry| (chain, entry)));
        }
        homes.sort_unstable_by_key(|(home, entry)| (entry.rank, *home));
        let item =
            |place, (home, SignedEntry { raw, signer, declared, gas_used, revisions, .. }): &(_, _)| {
                let transaction = Transaction::with_signer(raw.clone(), *signer, ids).ok();
                let hash =
                    transaction.as_ref().map_or_else(|| keccak256(raw), |transaction| transaction.hash);
                Item {
                    revoked: Some((*home, hash)),
                    revisions: revisions.saturating_add(1),
                    effort: Effort::after_using(*gas_used),
                    creates_on: if *gas_used < LEAST_CREATION_GAS { ChainSet::default() } else { *declared },
                    ..Item::new(place, transaction)
                }
            };
        for Source { start, content } in sources {
            let Content::Abandoned(_, ranks) = content else { continue };
            for (place, rank) in (*start..).zip(ranks.clone()) {
                let mut item = homes
                    .get(rank as usize)
                    .map_or(Item { place, ..Item::default() }, |entry| item(place, entry));
                if rank == 0 {
                    item.listed = std::mem::take(&mut listed);
                }
                self.items.push(item);
            }
        }
    }

    pub(super) fn len(&self) -> usize {
        self.items.len()
    }

    /// The place after its last.
    pub(super) fn end(&self) -> u64 {
        self.items.last().map_or(0, |last| last.place + 1)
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

/// For each transaction, who signed its authorizations. All are recovered as one batch.
pub(super) fn authorities<'a>(transactions: impl Iterator<Item = &'a [u8]>) -> Vec<Vec<Address>> {
    let lists = Vec::from_iter(transactions.map(authorizations));
    let signed = Vec::from_iter(lists.iter().flatten().map(|(signed, _)| *signed));
    let mut signers = addresses(&recover_keys(&signed)).into_iter();
    lists.iter().map(|list| signers.by_ref().take(list.len()).flatten().collect()).collect()
}
