//! The keys that a redo still has a use for, as its abandoned frames list them. No I/O.
//!
//! A slot lists each key that it read only once, so a key is owed until the last slot that lists it is redone. A signer
//! counts as one more key, which each of its transactions writes, because one private key spends on every chain.

use super::{Slots, Source, chunk::Content};
use crate::{
    digest,
    pending::{Pending, Sender},
};
use alloy_primitives::Address;
use flotilla_protocol::{Chain, ChainIds, Key, ListedPart, Transaction};
use flotilla_view::ChainKey;
use foldhash::{HashMap, quality::FixedState};
use smallvec::SmallVec;
use std::{hash::BuildHasher, ops::Range};

/// Every `until` is the redo's cursor at which something is no longer owed, and zero if it never was.
#[derive(Default)]
pub struct OwedKeys {
    /// By fingerprint. A collision only makes a new transaction wait.
    keys: HashMap<u64, Until>,
    signers: HashMap<Address, SmallVec<[Sends; 1]>>,
    /// The gas that each abandoned frame used, with the place after its last.
    gas: Vec<(u64, u64)>,
}

#[derive(Clone, Copy, Default)]
pub struct Until {
    /// Read or written.
    pub used: u64,
    pub written: u64,
}

/// One signer's transactions on one home chain.
struct Sends {
    home: Chain,
    highest_nonce: u64,
    until: u64,
}

/// What one abandoned frame, or one competing transaction, adds to [`OwedKeys`]. Many are decoded side by side.
#[derive(Default)]
pub struct Listing {
    /// The place after its last.
    end: u64,
    gas: u64,
    /// Each with whether it was written.
    keys: Vec<(u64, bool)>,
    nonces: Vec<(Sender, u64)>,
}

fn fingerprint(key: &ChainKey) -> u64 {
    FixedState::default().hash_one(key)
}

impl Listing {
    /// A competing transaction lists no keys, since nothing passes it.
    pub fn of(Source { start, content }: &Source, ids: ChainIds) -> Self {
        match content {
            Content::Competing(raw) => {
                let sent =
                    Transaction::recover(raw.clone(), ids).map(|it| ((it.home, it.signer), it.nonce()));
                Self { end: start + 1, nonces: Vec::from_iter(sent), ..Self::default() }
            }
            Content::Abandoned(frame, ranks) => {
                let end = start + ranks.end - ranks.start;
                let mut listing = Self { end, gas: frame.header.gas_used(), ..Self::default() };
                digest::listed(frame).into_iter().for_each(|part| listing.add(part));
                listing
            }
        }
    }

    fn add(&mut self, ListedPart { chain, changes, senders, .. }: ListedPart) {
        let reads = changes.reads.iter().map(|key| (key, false));
        // Code is kept under its hash, so writing it changes nothing that another transaction reads.
        let writes = changes.writes.iter().map(|(key, _)| (key, !matches!(key, Key::Code(_))));
        self.keys
            .extend(reads.chain(writes).map(|(key, is_written)| (fingerprint(&(chain, *key)), is_written)));
        self.nonces
            .extend(senders.into_iter().filter_map(|(signer, nonce, _)| Some(((chain, signer), nonce?))));
    }
}

impl OwedKeys {
    /// Nothing passes until it is complete, and growing would rehash it many times.
    pub fn with_room_for(transactions: usize) -> Self {
        let mut owed = Self::default();
        owed.keys.reserve(2 * transactions);
        owed.signers.reserve(transactions / 2);
        owed
    }

    /// Listings must come in order of place.
    pub fn add(&mut self, Listing { end, gas, keys, nonces }: Listing, slots: &Slots) {
        assert!(self.gas.last().is_none_or(|(last, _)| *last < end), "listings come in order");
        let slot_end = slots.around(end - 1).end;
        for (key, is_written) in keys {
            let until = self.keys.entry(key).or_default();
            *until = Until { used: slot_end, written: if is_written { slot_end } else { until.written } };
        }
        nonces.into_iter().for_each(|(sender, nonce)| self.add_send(sender, nonce, end));
        self.gas.push((end, gas));
    }

    pub fn add_send(&mut self, (home, signer): Sender, nonce: u64, until: u64) {
        let homes = self.signers.entry(signer).or_default();
        match homes.iter_mut().find(|sends| sends.home == home) {
            Some(sends) => (sends.highest_nonce, sends.until) = (sends.highest_nonce.max(nonce), until),
            None => homes.push(Sends { home, highest_nonce: nonce, until }),
        }
    }

    /// Notes a key that a revoked transaction reads on the new branch.
    pub(super) fn add_read(&mut self, key: &ChainKey, until: u64) {
        let known = self.keys.entry(fingerprint(key)).or_default();
        known.used = known.used.max(until);
    }

    #[inline]
    pub fn until(&self, key: &ChainKey) -> Until {
        self.keys.get(&fingerprint(key)).copied().unwrap_or_default()
    }

    pub fn signer_until(&self, signer: Address) -> u64 {
        self.sends_of(signer).map(|sends| sends.until).max().unwrap_or(0)
    }

    /// Whether the redo may have this very transaction, at `cursor` or later.
    pub fn may_include(&self, pending: &Pending, cursor: u64) -> bool {
        let (home, signer) = pending.sender();
        self.sends_of(signer)
            .any(|it| it.home == home && pending.nonce <= it.highest_nonce && cursor < it.until)
    }

    /// The gas that the frames with these places used.
    pub fn gas(&self, places: Range<u64>) -> u64 {
        let frames = self.gas.iter().filter(|(end, _)| places.contains(&(end - 1)));
        frames.fold(0, |sum, (_, gas)| sum.saturating_add(*gas))
    }

    fn sends_of(&self, signer: Address) -> impl Iterator<Item = &Sends> {
        self.signers.get(&signer).into_iter().flatten()
    }

    /// What [`Loader::owed_keys`](super::Loader::owed_keys) gives, on this thread.
    #[cfg(test)]
    pub fn of(
        start: &super::RedoStart,
        body: impl Fn(&flotilla_protocol::FrameHash) -> std::sync::Arc<flotilla_protocol::Frame>,
    ) -> Self {
        let (mut all, slots) = (Self::default(), Slots::of(&start.redo));
        for source in start.key_sources() {
            all.add(Listing::of(&Source::new(source, &body), ChainIds::TEST), &slots);
        }
        all
    }
}
