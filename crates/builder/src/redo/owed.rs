//! The keys that a redo still has a use for, as its abandoned frames list them. No I/O.
//!
//! A slot lists each key that it read only once, so a key is owed until the last slot that lists it is redone. A signer
//! counts as one more key, which each of its transactions writes, because one private key spends on every chain.

use super::{
    FeeRecipient, RedoStart, Slots, Survey,
    survey::{Part, fingerprint},
};
use crate::{budget::Reserve, pending::Sender};
use alloy_primitives::Address;
use flotilla_protocol::{
    Chain, ChainIds, FrameHash, KeyStart, MAX_CODE_BYTES, RedoSource, Slot, StateReader, Transaction,
};
use flotilla_view::ChainKey;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::{mem::take, ops::Range, sync::Arc};

const STRIPES: usize = 32;

/// Every `until` is the redo's cursor at which something is no longer owed, and zero if it never was.
#[derive(Default)]
pub struct OwedKeys {
    stripes: Box<[Stripe; STRIPES]>,
    /// Each with the place after its last.
    frames: Vec<(u64, Usage)>,
    /// By the open slot's frames from before this run.
    inherited: Usage,
    /// That slot, and their weight.
    pub inherited_weight: (Slot, u64),
    /// What they wrote, by fingerprint.
    pub inherited_writes: Vec<u64>,
    /// Who is owed fees, and until when.
    fees: Option<(FeeRecipient, u64)>,
    competing_until: u64,
}

/// [`OwedKeys`], while many threads add to it in any order.
pub struct Gathering {
    stripes: [Mutex<Stripe>; STRIPES],
    frames: Mutex<Vec<(u64, Usage)>>,
    slots: Slots,
    fees: Option<(FeeRecipient, u64)>,
    competing_until: u64,
}

#[derive(Default)]
struct Usage {
    used: Reserve,
    /// The code that it lists, until that is measured.
    codes: Vec<ChainKey>,
}

#[derive(Default)]
struct Stripe {
    /// By fingerprint, the two fields of [`Until`].
    keys: HashMap<u64, [u32; 2]>,
    signers: HashMap<Address, SmallVec<[Sends; 1]>>,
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

/// What some sources add to one stripe.
#[derive(Default)]
struct Listing {
    keys: Vec<(u64, Until)>,
    sends: Vec<(Address, Sends)>,
}

fn stripe_of(signer: Address) -> usize {
    usize::from(signer[19]) % STRIPES
}

impl Gathering {
    /// Nothing passes until it is complete, and growing would rehash it many times.
    pub fn new(start @ &RedoStart { ref redo, fee_recipient, .. }: &RedoStart) -> Self {
        let transactions = redo.transactions() as usize / STRIPES;
        let stripe = |_| {
            let mut stripe = Stripe::default();
            stripe.keys.reserve(3 * transactions);
            stripe.signers.reserve(transactions / 2);
            Mutex::new(stripe)
        };
        Self {
            stripes: std::array::from_fn(stripe),
            frames: Mutex::default(),
            slots: Slots::of(redo),
            fees: fee_recipient.map(|it| (it, redo.transactions())),
            competing_until: start.competing_until(),
        }
    }

    /// A competing transaction lists no keys, since nothing passes it.
    pub fn add(
        &self,
        sources: &[(u64, RedoSource)],
        survey: impl Fn(&FrameHash) -> Arc<Survey>,
        ids: ChainIds,
    ) {
        let mut listings: [Listing; STRIPES] = Default::default();
        for (start, source) in sources {
            let (until, mut sends) = (start + source.transactions(), Vec::new());
            match source {
                RedoSource::Competing(raw) => sends.extend(
                    Transaction::recover(raw.clone(), ids).map(|it| (it.home, it.signer, it.nonce())),
                ),
                RedoSource::Abandoned { frame, .. } => {
                    let (frame, used) = (survey(frame), self.slots.around(*start).end);
                    for part in &frame.parts {
                        for (key, is_written) in self.owed_by(part) {
                            let written = if is_written { used } else { 0 };
                            listings[key as usize % STRIPES].keys.push((key, Until { used, written }));
                        }
                        let senders = part.senders.iter();
                        sends.extend(
                            senders.filter_map(|&(signer, nonce, _)| Some((part.chain, signer, nonce?))),
                        );
                    }
                    let usage = Usage { used: frame.used, codes: frame.codes.clone() };
                    self.frames.lock().extend((until > *start).then_some((until, usage)));
                }
                _ => unreachable!("it has no keys"),
            }
            for (home, signer, highest_nonce) in sends {
                listings[stripe_of(signer)].sends.push((signer, Sends { home, highest_nonce, until }));
            }
        }
        for (stripe, Listing { keys, sends }) in self.stripes.iter().zip(listings) {
            let stripe = &mut *stripe.lock();
            keys.into_iter().for_each(|(key, until)| stripe.add_key(key, until));
            sends.into_iter().for_each(|(signer, sends)| stripe.add_sends(signer, sends));
        }
    }

    /// The keys that one part makes owed, each with whether it counts as written.
    fn owed_by(&self, Part { chain, reads, writes, senders }: &Part) -> impl Iterator<Item = (u64, bool)> {
        let keys = reads.iter().map(|key| (*key, false)).chain(writes.iter().map(|key| (*key, true)));
        let account = self.fees.map(|(recipient, _)| fingerprint(&(*chain, recipient.account())));
        // A failed entry uses its signer's account, and no engine reports that.
        let is_used = self.fees.is_some_and(|(recipient, _)| {
            let marker = fingerprint(&(*chain, recipient.marker()));
            keys.clone().any(|(key, _)| key == marker)
                || senders.iter().any(|(signer, ..)| *signer == recipient.0)
        });
        let others = keys.filter(move |(key, _)| Some(*key) != account);
        others.chain(account.filter(|_| is_used).map(|key| (key, true)))
    }

    pub fn finish(&self) -> OwedKeys {
        let stripes = self.stripes.each_ref().map(|stripe| take(&mut *stripe.lock()));
        OwedKeys {
            stripes: stripes.into(),
            frames: take(&mut self.frames.lock()),
            inherited: Usage::default(),
            inherited_weight: (0, 0),
            inherited_writes: Vec::new(),
            fees: self.fees,
            competing_until: self.competing_until,
        }
    }
}

impl Stripe {
    fn add_key(&mut self, key: u64, Until { used, written }: Until) {
        for (known, until) in self.keys.entry(key).or_default().iter_mut().zip([used, written]) {
            *known = u32::try_from(until).expect("no more transactions fit in memory").max(*known);
        }
    }

    fn add_sends(&mut self, signer: Address, more: Sends) {
        let homes = self.signers.entry(signer).or_default();
        let Some(sends) = homes.iter_mut().find(|sends| sends.home == more.home) else {
            return homes.push(more);
        };
        (sends.highest_nonce, sends.until) =
            (sends.highest_nonce.max(more.highest_nonce), sends.until.max(more.until));
    }
}

impl OwedKeys {
    #[cfg(test)]
    pub fn add_send(
        &mut self,
        crate::pending::Sender { home, signer, .. }: crate::pending::Sender,
        highest_nonce: u64,
        until: u64,
    ) {
        self.stripes[stripe_of(signer)].add_sends(signer, Sends { home, highest_nonce, until });
    }

    /// Notes a key that a revoked transaction reads on the new branch.
    pub fn add_read(&mut self, key: &ChainKey, until: u64) {
        // Every run looks that account up to pay it.
        if self.fees.is_some_and(|(recipient, _)| key.1 == recipient.account()) {
            return;
        }
        let key = fingerprint(key);
        self.stripes[key as usize % STRIPES].add_key(key, Until { used: until, written: 0 });
    }

    #[inline]
    pub fn until(&self, key: &ChainKey) -> Until {
        let key = fingerprint(key);
        let [used, written] =
            self.stripes[key as usize % STRIPES].keys.get(&key).copied().unwrap_or_default();
        Until { used: used.into(), written: written.into() }
    }

    /// The fee recipient may be spending fees that it has yet to be paid again.
    pub fn signer_until(&self, signer: Address) -> u64 {
        let fees = self.fees.filter(|(recipient, _)| recipient.0 == signer).map(|(_, until)| until);
        self.sends_of(signer).map(|sends| sends.until).chain(fees).max().unwrap_or(0)
    }

    /// Whether the redo may have a transaction with this nonce, at `cursor` or later.
    pub fn may_include(&self, (sender, nonce): (Sender, u64), start: KeyStart, cursor: u64) -> bool {
        // Frames do not list nonce keys, but each use of one writes its word. Before rules 6 none did.
        let is_key_unused = || {
            sender.is_keyed()
                && start == KeyStart::Zero
                && cursor >= self.competing_until
                && cursor >= self.until(&(sender.home, sender.nonce_leaf())).written
        };
        self.sends_of(sender.signer)
            .any(|it| it.home == sender.home && nonce <= it.highest_nonce && cursor < it.until)
            && !is_key_unused()
    }

    pub fn inherit(&mut self, frames: &[Arc<Survey>]) {
        let codes = HashSet::from_iter(frames.iter().flat_map(|frame| frame.codes.iter().copied()));
        let used = frames.iter().fold(Reserve::default(), |sum, frame| sum + frame.used);
        self.inherited_weight = Survey::weigh(frames);
        let parts = frames.iter().flat_map(|frame| &frame.parts);
        self.inherited_writes = parts.flat_map(|part| &part.writes).copied().collect();
        // The log gives a budget their gas and bytes.
        let used = Reserve { listings: used.listings, keys: used.keys, ..Reserve::default() };
        self.inherited = Usage { used, codes: codes.into_iter().collect() };
    }

    /// Frames list only the hash of code that they read. What the state lacks counts as the most that it can be.
    pub fn measure_code(&mut self, state: &impl StateReader) {
        let bytes = |(chain, key)| {
            state
                .get(chain, &key)
                .map(|code| code.as_code().len() as u64)
                .filter(|bytes| *bytes > 0)
                .unwrap_or(MAX_CODE_BYTES)
        };
        for frame in self.frames.iter_mut().map(|(_, frame)| frame).chain([&mut self.inherited]) {
            frame.used.code_bytes += take(&mut frame.codes).into_iter().map(bytes).sum::<u64>();
        }
    }

    /// What a slot needs beyond its budget's count: for the frames with these places, and for those that it inherited.
    pub fn reserve(&self, places: Range<u64>) -> Reserve {
        let frames = self.frames.iter().filter(|(end, _)| places.contains(&(end - 1)));
        frames.fold(self.inherited.used, |sum, (_, frame)| sum + frame.used)
    }

    fn sends_of(&self, signer: Address) -> impl Iterator<Item = &Sends> {
        self.stripes[stripe_of(signer)].signers.get(&signer).into_iter().flatten()
    }

    /// What a [`Loader`](super::Loader) gives, on this thread.
    #[cfg(test)]
    pub fn of(start: &RedoStart, body: impl Fn(&FrameHash) -> Arc<flotilla_protocol::Frame>) -> Self {
        let (all, survey) = (Gathering::new(start), |hash: &FrameHash| Arc::new(Survey::of(&body(hash))));
        all.add(&Vec::from_iter(start.key_sources()), survey, ChainIds::TEST);
        let mut owed = all.finish();
        owed.inherit(&Vec::from_iter(start.open_frames.iter().map(survey)));
        owed
    }
}
