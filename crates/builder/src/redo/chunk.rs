//! A redo's transactions, as they come out of its sources. No I/O.

use super::{
    Kept,
    cost::Cost,
    kept::{Entry, Transactions},
};
use crate::digest::{self, Digest};
use alloy_consensus::Transaction as _;
use alloy_primitives::{Bytes, TxHash};
use flotilla_engine::LongRuns;
use flotilla_machine::exit::is_plain_withdrawal;
use flotilla_protocol::{
    Branch, Chain, ChainIds, FailedEntry, Frame, FrameHash, RedoSource, Slot, Transaction,
};
use flotilla_signatures::recover_signers;
use flotilla_view::ChainKey;
use std::{
    collections::{BTreeMap, HashSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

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
            RedoSource::Done(_) | RedoSource::Time(_) | RedoSource::Slot { .. } | RedoSource::Rules(_) => {
                unreachable!("it is not owed")
            }
        };
        Self { start, content }
    }
}

#[derive(Debug, Default)]
pub(super) struct Item {
    pub place: u64,
    /// `None` if the bytes are not a signed transaction.
    pub transaction: Option<Arc<Transaction>>,
    /// What to report if it is dropped. A competing transaction never had a receipt.
    pub revoked: Option<(Chain, TxHash)>,
    pub revisions: u16,
    /// Its signer had a receipt for its nonce, which must then not become free.
    pub keeps_nonce: bool,
    /// It must not run: it stops a builder, is too costly, had a failed entry already, or competes too late.
    pub is_barred: bool,
    /// It may fail, so an offer either starts with it or ends before it.
    pub needs_review: bool,
    /// It has stopped the engine, but the rules do not let it fail. So the plain machine runs it alone, as a verifier would.
    pub skips_engine: bool,
    pub cost: Cost,
    /// Given if it may need a trial.
    pub hints: Option<Arc<Hints>>,
    /// What its abandoned frame listed as dropped, if it has that frame's first place. The new branch says so
    /// again, once, in the frame that deals with this item.
    pub listed: Vec<(Chain, TxHash)>,
}

/// The keys that a chunk's transactions will probably need, and the place after its last.
#[derive(Debug)]
pub(super) struct Hints {
    pub keys: Vec<ChainKey>,
    pub until: u64,
}

impl Item {
    pub fn runnable(&self) -> Option<&Arc<Transaction>> {
        self.transaction.as_ref().filter(|_| !self.is_barred)
    }

    /// Accounts for its revoked receipts: in its entry in the batch, or else as dropped.
    pub fn account(&mut self, entry: Option<usize>, batch: &mut flotilla_protocol::Batch) {
        batch.dropped.append(&mut self.listed);
        match entry {
            Some(at) => {
                batch.transactions[at].revisions = self.revisions;
                // The engine times only what ran aside.
                if let Some(time) = self.cost.old_time(batch.transactions[at].executed.gas_used) {
                    batch.long_runs.entry(at as u32).or_insert(time);
                }
            }
            None => batch.dropped.extend(self.revoked.into_iter().cycle().take(self.revisions.into())),
        }
    }

    pub fn bar_if_among(&mut self, hashes: &[TxHash]) {
        self.is_barred |=
            hashes.iter().any(|hash| self.transaction.as_ref().is_some_and(|it| it.hash == *hash));
    }

    /// For one that has had no turn yet.
    fn old_failed_entry(&self) -> Option<FailedEntry> {
        let (home, hash) = self.revoked.filter(|_| self.is_barred)?;
        Some(FailedEntry { home, hash, revisions: self.revisions - 1 })
    }

    fn new(place: u64, transaction: Option<Transaction>) -> Self {
        Self { place, transaction: transaction.map(Arc::new), ..Self::default() }
    }

    fn competing(place: u64, raw: &Bytes, ids: ChainIds) -> Self {
        Self::new(place, Transaction::recover(raw.clone(), ids).ok())
    }

    fn revoked(place: u64, (entry, raw): (&Entry, Bytes), ids: ChainIds) -> Self {
        let &Entry { home, hash, signer, gas_used, revisions, .. } = entry;
        let transaction = Transaction::with_signer_and_hash(raw, signer, hash, ids).ok();
        // Attesters judge an exit by the final branch alone, so each branch must.
        let is_exit = || transaction.as_ref().is_some_and(|it| is_plain_withdrawal(it, ids));
        Self {
            revoked: Some((home, hash)),
            revisions: revisions.saturating_add(1),
            keeps_nonce: true,
            is_barred: gas_used == 0 && !is_exit(),
            cost: Cost::after_using(gas_used, entry.took()),
            ..Self::new(place, transaction)
        }
    }
}

/// What the engine is to [allow](flotilla_engine::Engine::allow) the heavy ones. Those behind one that is bound to go aside
/// go there too, since a frame would discard their results.
pub(super) fn allowances<'a>(offer: impl Iterator<Item = &'a Item>) -> LongRuns {
    let offer = offer.take_while(|item| !item.cost.goes_aside());
    offer
        .filter_map(|item| item.cost.time_in_frame().zip(item.runnable()))
        .map(|(time, it)| (it.hash, time))
        .collect()
}

/// Some of a redo's transactions, in order.
#[derive(Debug, Default)]
pub struct Chunk {
    pub(super) items: Vec<Item>,
    /// What they touched last time.
    pub keys: Vec<ChainKey>,
    /// A slot, and the weight of its frames from before this run. So no frame of the redo is made without counting that.
    pub inherited_weight: (Slot, u64),
    pub(super) highest_gas_limit: u64,
    /// What its long calls took on the old branch.
    pub(super) long_time: Duration,
    /// By their old branches and slots, the items that are barred for a failed entry.
    pub(super) failed: BTreeMap<(Branch, Slot), Vec<FailedEntry>>,
}

impl Chunk {
    #[cfg(test)]
    pub fn of(sources: &[Source], ids: ChainIds) -> Self {
        Self::using(&Kept::default(), sources, ids)
    }

    pub fn using(kept: &Kept, sources: &[Source], ids: ChainIds) -> Self {
        let mut chunk = Self::default();
        for Source { start, content } in sources {
            match content {
                Content::Competing(raw) => chunk.items.push(Item::competing(*start, raw, ids)),
                Content::Abandoned(frame, ranks) => {
                    chunk.add_abandoned((frame, kept), *start, ranks.clone(), ids)
                }
            }
        }
        let asked = chunk.items.iter().filter_map(|item| Some(item.runnable()?.envelope.gas_limit()));
        let long_time = chunk.items.iter().map(|item| item.cost.expected_time()).sum();
        Self { highest_gas_limit: asked.max().unwrap_or(0), long_time, ..chunk }
    }

    /// A competing transaction is new but gets an old timestamp, so the network's `time` judges its expiry too, as it does
    /// any send's.
    pub fn bar_expired(&mut self, time: Duration) {
        for item in self.items.iter_mut().filter(|item| item.revoked.is_none()) {
            let expiry = item.transaction.as_deref().and_then(Transaction::expires_at_ms);
            item.is_barred |= expiry.is_some_and(|at| time >= Duration::from_millis(at));
        }
    }

    /// There is an item for each place even if the frame has too few, since the cursor counts what the log counted.
    fn add_abandoned(
        &mut self,
        (frame, kept): (&Frame, &Kept),
        start: u64,
        ranks: Range<u64>,
        ids: ChainIds,
    ) {
        let (transactions, changes) = match kept.transactions(&frame.header.hash()) {
            Some(transactions) => (transactions, Digest::of(frame).changes),
            None => {
                metrics::counter!("flotilla_builder_unpacked_frames_total").increment(1);
                let parts = digest::signed(frame);
                (Transactions::of_parts(&parts).into(), Digest::changes_of(parts))
            }
        };
        self.keys
            .extend(changes.iter().flat_map(|(chain, changes)| changes.keys().map(|key| (*chain, *key))));
        for (place, rank) in (start..).zip(ranks) {
            let entry = transactions.get(rank as usize);
            let mut item = entry.map_or(Item::new(place, None), |entry| Item::revoked(place, entry, ids));
            if let Some(failed) = item.old_failed_entry() {
                let at = frame.header.position;
                self.failed.entry((at.branch, at.slot)).or_default().push(failed);
            }
            if rank == 0 {
                item.listed.clone_from(&transactions.dropped);
            }
            self.items.push(item);
        }
    }

    /// The place after its last.
    pub(super) fn end(&self) -> u64 {
        self.items.last().map_or(0, |last| last.place + 1)
    }

    /// Gives a first turn to transactions that a faulty builder failed, though no redo was owed them. Having had no true
    /// receipt, they use no nonce unless they run, and no old cost limits them.
    pub(super) fn pardon(&mut self, unowed: &HashSet<FailedEntry>) {
        for item in &mut self.items {
            if item.old_failed_entry().is_some_and(|failed| unowed.contains(&failed)) {
                (item.is_barred, item.keeps_nonce, item.cost) = (false, false, Cost::default());
                let asked = item.runnable().map_or(0, |it| it.envelope.gas_limit());
                self.highest_gas_limit = self.highest_gas_limit.max(asked);
            }
        }
    }

    /// Readies it for a trial, which may need `more` keys than its frames list.
    pub(super) fn suspect(&mut self, more: &[ChainKey]) {
        let hints = Arc::new(Hints { keys: [&self.keys, more].concat(), until: self.end() });
        self.items.iter_mut().for_each(|item| item.hints = Some(hints.clone()));
    }

    #[cfg(test)]
    pub(super) fn transactions(&self) -> impl Iterator<Item = Arc<Transaction>> {
        self.items.iter().filter_map(|item| item.runnable().cloned())
    }

    /// Recovers each signer, and takes out the transactions that have none. A gateway's mistake may be why the record was
    /// rejected, and this process's lanes would not repeat it.
    pub fn correct_signers(&mut self) {
        let signers = recover_signers(self.items.iter().filter_map(|item| item.transaction.as_deref()));
        for (item, signer) in self.items.iter_mut().filter(|item| item.transaction.is_some()).zip(signers) {
            item.transaction = item.transaction.take().zip(signer).map(|(mut transaction, signer)| {
                item.keeps_nonce &= transaction.signer == signer;
                Arc::make_mut(&mut transaction).signer = signer;
                transaction
            });
        }
    }
}
