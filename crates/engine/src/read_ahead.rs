//! Names the storage that counters are about to reach, so that it is fetched before it is missed.
//!
//! A mint writes `owners[next++]`. That slot is new, so it is never in memory, and it is known only once the mint before
//! has run. Fetching on demand would let one transaction through for each round trip to the shards. So when such a slot is
//! missed, this finds the index that it stands for, and from then on keeps ahead of the batches' writes.

use crate::LeftOut;
use alloy_primitives::{Address, U256};
use flotilla_machine::MappingEntry;
use flotilla_protocol::{Batch, Chain, KeccakBatch, Key, StateReader, Value};
use foldhash::{HashMap, quality::FixedState};
use std::{collections::BTreeMap, hash::BuildHasher, ops::Range};

/// As many as a run may guess, so that this is no cheaper way to load the shards.
const KEYS_PER_TRANSACTION: usize = 32;
/// Nothing is read ahead for a transaction that misses more keys than this.
pub const FEW_KEYS: usize = 16;
/// Fewer slots in a row are probably the fields of one record.
const LEAST_RUN: u64 = 4;
/// A series is fetched for this many calls ahead, at the pace of its last step.
const LEAD_CALLS: u64 = 16;
/// One write counts for at most this many steps. Otherwise a table with scattered numbers would seem a fast counter.
const MAX_STEP: u64 = 3;
/// In slots.
const LEAD: Range<u64> = 4..1 << 15;
/// About so many of the slots that are ahead of one counter are watched.
const WATCHED: u64 = 256;
const MAX_WATCHED: usize = 1 << 17;
const IDLE_CALLS: u64 = 256;

/// The missing slots that are known to be entries of mappings.
pub type Entries = HashMap<(Chain, Key), MappingEntry>;

/// Slots that a counter may walk through.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Series {
    chain: Chain,
    contract: Address,
    /// A mapping's slot, or else an array's without its lowest limb.
    base: U256,
    /// Of a mapping's entries.
    field: Option<u8>,
}

impl Series {
    fn keys(&self, indexes: Range<u64>) -> Vec<(Chain, Key)> {
        let (key, indexes) =
            (|slot| (self.chain, Key::Storage(self.contract, slot)), indexes.map(U256::from));
        let Some(field) = self.field else { return indexes.map(|index| key(self.base | index)).collect() };
        let mut batch = KeccakBatch::default();
        indexes.for_each(|index| {
            batch.push([index, self.base].map(|word| word.to_be_bytes::<32>()).as_flattened())
        });
        batch
            .finish()
            .into_iter()
            .map(|entry| key(U256::from_be_bytes(entry.0).wrapping_add(U256::from(field))))
            .collect()
    }

    /// Whether the slots before this index are in use, as a counter leaves them.
    fn leads_to(&self, index: u64, state: &impl StateReader) -> bool {
        let is_used =
            |(chain, key): &(Chain, Key)| state.get(*chain, key).is_some_and(|value| value != Value::Absent);
        let first = index.checked_sub(if self.field.is_some() { 1 } else { LEAST_RUN });
        first.is_some_and(|first| self.keys(first..index).iter().rev().all(is_used))
    }
}

struct Counter {
    series: Series,
    /// The indexes that have been named and not yet written.
    ahead: Range<u64>,
    last_call: u64,
}

/// Only timing depends on it, so it knows series and keys by short digests.
#[derive(Default)]
pub struct ReadAhead {
    counters: HashMap<u64, Counter>,
    /// Each with its series, its index, and how many slots it stands for.
    watched: HashMap<u64, (u64, u64, u64)>,
    calls: u64,
}

fn digest(value: impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(value)
}

/// How far one counter is to be ahead of an index.
#[derive(Default)]
struct Aim {
    index: u64,
    lead: u64,
}

impl ReadAhead {
    /// The keys that later calls will probably need. `state` is that before this one.
    pub fn after_call(
        &mut self,
        state: &impl StateReader,
        batch: &Batch,
        (left_out, entries): (&[(usize, LeftOut)], &Entries),
    ) -> Vec<(Chain, Key)> {
        self.calls += 1;
        self.make_room();
        let mut aims = self.moved(batch);
        for (series, Aim { index, lead }) in missed(state, left_out, entries) {
            // What was named before may have been evicted, or a reorg may have moved the counter back.
            self.counters
                .insert(digest(series), Counter { series, ahead: index..index, last_call: self.calls });
            let aim = aims.entry(digest(series)).or_default();
            *aim = Aim { index: aim.index.max(index), lead: aim.lead.max(lead) };
        }
        let (mut keys, most) =
            (Vec::new(), KEYS_PER_TRANSACTION * (batch.transactions.len() + left_out.len()));
        for (id, Aim { index, lead }) in aims {
            let Some(Counter { series, ahead, last_call }) = self.counters.get_mut(&id) else { continue };
            let (start, lead) = (ahead.start.max(index.saturating_add(1)), lead.clamp(LEAD.start, LEAD.end));
            let first = ahead.end.max(start);
            let count = (start.saturating_add(lead).saturating_sub(first)).min((most - keys.len()) as u64);
            (*ahead, *last_call) = (start..first + count, self.calls);
            let new = series.keys(first..ahead.end);
            let stride = lead.div_ceil(WATCHED);
            let watched = new.iter().zip(first..ahead.end).step_by(stride as usize);
            self.watched.extend(watched.map(|(key, index)| (digest(key), (id, index, stride))));
            keys.extend(new);
        }
        keys
    }

    /// For the counters that a batch has moved.
    fn moved(&mut self, batch: &Batch) -> BTreeMap<u64, Aim> {
        // The furthest index, and how many slots were written.
        let mut written = BTreeMap::<u64, (u64, u64)>::new();
        for (chain, changes) in batch.changes.iter().take_while(|_| !self.counters.is_empty()) {
            for (id, index, stride) in
                changes.writes.iter().filter_map(|(key, _)| self.watched.remove(&digest((chain, key))))
            {
                let (furthest, slots) = written.entry(id).or_default();
                (*furthest, *slots) = (index.max(*furthest), *slots + stride);
            }
        }
        let aim = |(id, (index, slots)): (u64, (u64, u64))| {
            let Counter { ahead, last_call, .. } = self.counters.get(&id)?;
            let steps = (index.checked_sub(ahead.start)? + 1).min(MAX_STEP * slots);
            Some((id, Aim { index, lead: LEAD_CALLS * steps / (self.calls - last_call) }))
        };
        written.into_iter().filter_map(aim).collect()
    }

    fn make_room(&mut self) {
        if self.watched.len() + self.counters.len() > MAX_WATCHED {
            self.counters.retain(|_, counter| counter.last_call + IDLE_CALLS > self.calls);
            self.watched
                .retain(|_, (id, index, _)| self.counters.get(id).is_some_and(|it| it.ahead.contains(index)));
            if self.watched.len() + self.counters.len() > MAX_WATCHED / 4 * 3 {
                *self = Self::default();
            }
        }
    }
}

/// For the series whose slots were missed, if several transactions wait for one or it follows used ones.
fn missed(
    state: &impl StateReader,
    left_out: &[(usize, LeftOut)],
    entries: &Entries,
) -> BTreeMap<Series, Aim> {
    // How many wait for each key, and their shares of what may be read ahead for them.
    let mut waiters = HashMap::<_, (usize, usize)>::default();
    for (_, why) in left_out {
        let LeftOut::Missing(keys) = why else { continue };
        for key in keys.iter().take_while(|_| keys.len() <= FEW_KEYS) {
            let (count, share) = waiters.entry(key).or_default();
            (*count, *share) = (*count + 1, *share + (KEYS_PER_TRANSACTION / keys.len()).min(2 * *count));
        }
    }
    let mut aims = BTreeMap::<Series, Aim>::new();
    for (key, (count, share)) in waiters {
        let (chain, Key::Storage(contract, slot)) = *key else { continue };
        let (series, index) = match entries.get(key) {
            Some(&MappingEntry { mapping, index, field }) => {
                // An address or a hash is no counter.
                let Ok(index) = u64::try_from(index) else { continue };
                (Series { chain, contract, base: mapping, field: Some(field) }, index)
            }
            None if state.get(chain, &Key::Storage(contract, slot.wrapping_sub(U256::ONE))).is_none() => {
                continue;
            }
            None => (Series { chain, contract, base: slot >> 64 << 64, field: None }, slot.wrapping_to()),
        };
        if count > 1 || series.leads_to(index, state) {
            let aim = aims.entry(series).or_default();
            *aim = Aim {
                index: aim.index.max(index),
                lead: aim.lead + if count > 1 { share as u64 } else { 1 },
            };
        }
    }
    aims
}
