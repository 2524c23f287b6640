//! What a builder keeps of each unfinal frame that it has made or followed, so that a redo need not unpack it. No I/O.
//!
//! Nothing depends on it: what was not kept is read from the frame.

use super::Survey;
use alloy_primitives::{Address, Bytes, TxHash, map::B256Map};
use flotilla_protocol::{
    Batch, Chain, ChainSet, FrameHash, FrameHeader, Included, KeccakBatch, SignedEntry, SignedPart, Slot,
};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// Transactions may take half as much as the view's cache, within these.
const LEAST_MIB: u64 = 128;
const MOST_MIB: u64 = 2048;
/// So many stay in the cache while they are hashed.
const HASHED_AT_ONCE: usize = 64;

/// Clones share it. The default keeps no transactions.
#[derive(Clone, Default)]
pub struct Kept {
    shelf: Arc<Mutex<Shelf>>,
    most_bytes: usize,
}

#[derive(Default)]
struct Shelf {
    frames: B256Map<(Arc<Survey>, Option<Arc<Transactions>>)>,
    /// The frames that have their transactions, oldest first, and what those take.
    order: VecDeque<FrameHash>,
    bytes: usize,
}

/// What is kept of one frame.
pub struct Keepsake {
    survey: Survey,
    transactions: Transactions,
}

/// One frame's, in order, with their signed bytes in one buffer.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Transactions {
    signed: Bytes,
    entries: Vec<Entry>,
    /// What the frame lists as dropped.
    pub(super) dropped: Vec<(Chain, TxHash)>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub home: Chain,
    pub hash: TxHash,
    pub signer: Address,
    pub gas_used: u64,
    pub revisions: u16,
    took_millis: u16,
    /// Of its signed bytes in the buffer.
    end: usize,
}

impl Kept {
    pub fn beside_cache_of(mib: u64) -> Self {
        Self { shelf: Arc::default(), most_bytes: ((mib / 2).clamp(LEAST_MIB, MOST_MIB) << 20) as usize }
    }

    /// The oldest make room, since a reorg is least likely to reach them, and a redo is done with them first.
    pub fn keep(&self, header: &FrameHeader, Keepsake { survey, transactions }: Keepsake) {
        let (hash, survey) = (header.hash(), survey.in_frame(header));
        let (mut evicted, mut shelf) = (Vec::new(), self.shelf.lock());
        if shelf.frames.contains_key(&hash) {
            return;
        }
        shelf.bytes += transactions.bytes();
        shelf.frames.insert(hash, (survey.into(), Some(transactions.into())));
        shelf.order.push_back(hash);
        while shelf.bytes > self.most_bytes {
            let oldest = shelf.order.pop_front().expect("some frame takes those bytes");
            let transactions =
                shelf.frames.get_mut(&oldest).and_then(|(_, it)| it.take()).expect("it is listed");
            shelf.bytes -= transactions.bytes();
            evicted.push(transactions);
        }
        metrics::gauge!("flotilla_builder_kept_bytes").set(shelf.bytes as f64);
    }

    pub fn survey(&self, hash: &FrameHash) -> Option<Arc<Survey>> {
        Some(self.shelf.lock().frames.get(hash)?.0.clone())
    }

    pub(super) fn transactions(&self, hash: &FrameHash) -> Option<Arc<Transactions>> {
        self.shelf.lock().frames.get(hash)?.1.clone()
    }

    /// Gives back what is then to be freed.
    #[must_use]
    pub fn forget_through(&self, slot: Slot) -> impl Send + use<> {
        let Shelf { frames, order, bytes } = &mut *self.shelf.lock();
        let forgotten = Vec::from_iter(frames.extract_if(|_, (survey, _)| survey.slot <= slot));
        *bytes -= forgotten.iter().flat_map(|(_, (_, it))| it).map(|it| it.bytes()).sum::<usize>();
        order.retain(|hash| frames.contains_key(hash));
        forgotten
    }
}

impl Keepsake {
    /// `chains` are those that have a part.
    pub fn of_batch(batch: &Batch, chains: ChainSet) -> Self {
        Self { survey: Survey::of_batch(batch, chains), transactions: Transactions::of_batch(batch) }
    }

    pub fn of_parts(parts: &[SignedPart]) -> Self {
        Self { survey: Survey::of_parts(parts), transactions: Transactions::of_parts(parts) }
    }
}

impl Transactions {
    fn of_batch(Batch { transactions, dropped, long_runs, .. }: &Batch) -> Self {
        let mut signed = Vec::with_capacity(transactions.iter().map(|it| it.transaction.raw.len()).sum());
        let entry = |(rank, Included { transaction, executed, revisions }): (usize, &Included)| {
            signed.extend_from_slice(&transaction.raw);
            Entry {
                home: transaction.home,
                hash: transaction.hash,
                signer: transaction.signer,
                gas_used: executed.gas_used,
                revisions: *revisions,
                took_millis: long_runs.get(&(rank as u32)).map_or(0, millis),
                end: signed.len(),
            }
        };
        let (entries, mut dropped) = (transactions.iter().enumerate().map(entry).collect(), dropped.clone());
        dropped.sort_by_key(|(chain, _)| *chain);
        Self { signed: signed.into(), entries, dropped }
    }

    pub(super) fn of_parts(parts: &[SignedPart]) -> Self {
        let mut homes =
            Vec::from_iter(parts.iter().flat_map(|part| part.transactions.iter().map(|it| (part.chain, it))));
        homes.sort_unstable_by_key(|(home, entry)| (entry.rank, *home));
        let mut signed = Vec::with_capacity(homes.iter().map(|(_, entry)| entry.raw.len()).sum());
        let (mut entries, mut hasher) = (Vec::with_capacity(homes.len()), KeccakBatch::default());
        for some in homes.chunks(HASHED_AT_ONCE) {
            some.iter().for_each(|(_, entry)| hasher.push(&entry.raw));
            for (&(home, entry), hash) in some.iter().zip(hasher.finish()) {
                let &SignedEntry { signer, ref raw, gas_used, revisions, ref took, .. } = entry;
                signed.extend_from_slice(raw);
                entries.push(Entry {
                    home,
                    hash,
                    signer,
                    gas_used,
                    revisions,
                    took_millis: millis(took),
                    end: signed.len(),
                });
            }
        }
        let dropped =
            parts.iter().flat_map(|part| part.dropped.iter().map(|hash| (part.chain, *hash))).collect();
        Self { signed: signed.into(), entries, dropped }
    }

    /// With its signed bytes.
    pub(super) fn get(&self, rank: usize) -> Option<(&Entry, Bytes)> {
        let entry = self.entries.get(rank)?;
        let start = rank.checked_sub(1).map_or(0, |previous| self.entries[previous].end);
        Some((entry, self.signed.slice(start..entry.end)))
    }

    fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.signed.len()
            + size_of_val(&self.entries[..])
            + size_of_val(&self.dropped[..])
    }
}

impl Entry {
    pub fn took(&self) -> Duration {
        Duration::from_millis(self.took_millis.into())
    }
}

/// As a frame states it.
fn millis(took: &Duration) -> u16 {
    took.as_millis().try_into().unwrap_or(u16::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        digest,
        redo::{
            Chunk, Source,
            chunk::Content,
            tests::{batch_of, linked},
        },
        testing::{address, home, sign},
    };
    use flotilla_protocol::{ChainIds, Charge, Frame, Grouped};

    /// Payments on several chains, with all else that a redo needs of a frame.
    fn made(nonce: u64) -> (Batch, Arc<Frame>) {
        let payments =
            Vec::from_iter((0..70).map(|nth| (sign(nth % 5, nonce + u64::from(nth), address(9), 1), 21_000)));
        let mut batch = Batch { charge: Some(Charge { weight: 77, listings: 999 }), ..batch_of(&payments) };
        batch.transactions[3].revisions = 2;
        batch.long_runs.insert(4, Duration::from_micros(7_900));
        batch.dropped =
            [(1, 7), (0, 8), (1, 6)].map(|(user, byte)| (home(user), TxHash::repeat_byte(byte))).into();
        let grouped = Grouped::new(batch.clone(), 0);
        (batch, linked(grouped.chains().iter().map(|chain| grouped.encode(chain)).collect()))
    }

    fn keepsake(batch: &Batch) -> Keepsake {
        Keepsake::of_batch(batch, Grouped::new(batch.clone(), 0).chains())
    }

    #[test]
    fn a_builder_and_a_standby_keep_just_what_the_frame_says() {
        let ((batch, frame), [builder, standby]) = (made(0), [0; 2].map(Kept::beside_cache_of));
        builder.keep(&frame.header, keepsake(&batch));
        standby.keep(&frame.header, Keepsake::of_parts(&digest::signed(&frame)));
        let hash = frame.header.hash();
        assert_eq!(builder.transactions(&hash).unwrap(), standby.transactions(&hash).unwrap());

        let sources = [Source { start: 5, content: Content::Abandoned(frame.clone(), 0..71) }];
        let unpacked = Chunk::of(&sources, ChainIds::TEST);
        let expected = format!("{unpacked:?}");
        assert!(unpacked.transactions().eq(batch.transactions.iter().map(|it| it.transaction.clone())));
        for kept in [builder, standby] {
            assert_eq!(*kept.survey(&hash).unwrap(), Survey::of(&frame));
            let chunk = Chunk::using(&kept, &sources, ChainIds::TEST);
            assert_eq!(format!("{chunk:?}"), expected);
            let first = chunk.transactions().next().unwrap();
            assert_eq!(first.raw.as_ptr(), kept.transactions(&hash).unwrap().signed.as_ptr());
        }
    }

    #[test]
    fn the_oldest_transactions_make_room_and_final_frames_are_forgotten() {
        let frames = [0, 1, 2].map(made);
        let kept =
            Kept { most_bytes: Transactions::of_batch(&frames[0].0).bytes() * 5 / 2, ..Kept::default() };
        let has = || {
            let hashes = frames.each_ref().map(|(_, frame)| frame.header.hash());
            hashes.map(|hash| (kept.survey(&hash).is_some(), kept.transactions(&hash).is_some()))
        };
        frames
            .iter()
            .chain(&frames[2..])
            .for_each(|(batch, frame)| kept.keep(&frame.header, keepsake(batch)));
        assert_eq!(has(), [(true, false), (true, true), (true, true)]);
        drop(kept.forget_through(frames[0].1.header.position.slot));
        assert_eq!((has(), kept.shelf.lock().bytes), ([(false, false); 3], 0));
    }
}
