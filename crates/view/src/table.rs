//! Every key in memory, for any number of threads. It is in stripes, so that two writers seldom wait for each other.

use crate::{
    ChainKey,
    cell::Name,
    index::{BATCH, Hash},
    layers::Stamp,
    stripe::{Stripe, Update},
};
use flotilla_protocol::{Chain, Key, StateReader, Value};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

const STRIPES: usize = 4;
/// To read at this stamp is to read the newest values.
pub(crate) const NEWEST: Stamp = Stamp::MAX;

pub(crate) struct Table {
    pub stripes: Box<[Stripe; STRIPES]>,
    last_stamp: Box<AtomicU64>,
}

/// Tells other threads which keys a view holds, without holding it up. Its answers may be slightly wrong or late.
#[derive(Clone)]
pub struct Census(pub(crate) Arc<Table>);

/// Lets other threads read a view's newest values, and write its next frames one after another.
///
/// Each read gives what the key held at some moment during it. So reads beside a write may see a part of its frame.
#[derive(Clone)]
pub struct Writer(pub(crate) Arc<Table>);

/// A frame that a [`Writer`] has written. The view must [adopt](crate::View::adopt) it, or else be rewound.
#[must_use]
pub struct Written(pub(crate) Stamp);

impl Table {
    pub fn new(budget_bytes: usize) -> Self {
        let stripes = std::array::from_fn(|_| Stripe::new(budget_bytes / STRIPES));
        Self { stripes: Box::new(stripes), last_stamp: Box::default() }
    }

    pub fn next_stamp(&self) -> Stamp {
        self.last_stamp.fetch_add(1, Relaxed) + 1
    }

    #[inline(always)]
    pub fn get(&self, chain: Chain, key: &Key, stamp: Stamp) -> Option<Value> {
        self.stripes[stripe_of(key)].get(&Name::new(chain, key), stamp)
    }

    /// Brings the keys' cells into the cache, all at once.
    pub fn prefetch(&self, keys: &[ChainKey]) {
        const FEW: usize = 32;
        for keys in keys.chunks(FEW) {
            let places = &mut [(&self.stripes[0], 0); FEW][..keys.len()];
            places.iter_mut().zip(keys).for_each(|(place, key)| *place = self.locate(key));
            Stripe::prefetch(places.iter().copied());
        }
    }

    pub fn write<'a>(&self, frame: impl Iterator<Item = Update<'a>>) -> Written {
        let stamp = self.next_stamp();
        self.deal(frame, |stripe, writes| stripe.write(writes, stamp));
        Written(stamp)
    }

    /// Gives each stripe its updates, if it has any.
    pub fn deal<'a>(&self, updates: impl Iterator<Item = Update<'a>>, take: impl Fn(&Stripe, &[Update])) {
        let mut dealt = [(); STRIPES].map(|()| Vec::with_capacity(updates.size_hint().0 / 3));
        updates.for_each(|update| dealt[stripe_of(update.1)].push(update));
        let stripes = self.stripes.iter().zip(&dealt).filter(|(_, own)| !own.is_empty());
        stripes.for_each(|(stripe, own)| take(stripe, own));
    }

    #[inline(always)]
    fn locate(&self, (chain, key): &ChainKey) -> (&Stripe, Hash) {
        let stripe = &self.stripes[stripe_of(key)];
        (stripe, stripe.hash(&Name::new(*chain, key)))
    }
}

impl Writer {
    pub fn write<'a>(&self, frame: impl Iterator<Item = (Chain, &'a Key, &'a Value)>) -> Written {
        self.0.write(frame)
    }
}

impl StateReader for Writer {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0.get(chain, key, NEWEST)
    }

    fn prefetch(&self, keys: &[ChainKey]) {
        self.0.prefetch(keys);
    }
}

impl Census {
    /// The keys that the view seems to lack, once each.
    pub fn missing(&self, keys: &[ChainKey]) -> Vec<ChainKey> {
        let mut seen = foldhash::HashSet::default();
        self.lacking(keys).into_iter().map(|at| &keys[at]).filter(|key| seen.insert(*key)).copied().collect()
    }

    /// The places of all such keys, in ascending order.
    pub fn lacking(&self, keys: &[ChainKey]) -> Vec<usize> {
        let places = Vec::from_iter(keys.iter().map(|key| self.0.locate(key)));
        let mut lacking = Vec::new();
        for (batch, places) in places.chunks(BATCH).enumerate() {
            Stripe::prefetch_index(places.iter().copied());
            let absent = places.iter().enumerate().filter(|(_, (stripe, hash))| !stripe.seems_to_have(*hash));
            lacking.extend(absent.map(|(at, _)| batch * BATCH + at));
        }
        lacking
    }
}

/// Keys chosen to share a stripe only share a lock.
#[inline(always)]
fn stripe_of(key: &Key) -> usize {
    let last = match key {
        Key::Account(address) => address[19],
        Key::Storage(address, slot) => address[19] ^ slot.byte(0),
        Key::Code(hash) => hash[31],
    };
    usize::from(last) % STRIPES
}
