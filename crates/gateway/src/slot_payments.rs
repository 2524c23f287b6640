//! Final slots' payments, kept in pieces so that a page costs its own size. Every call may block.
//!
//! Anyone can put millions in one slot for little coin. Such a slot is read once, into a file with no name.

use crate::{history::Payment, limits};
use flotilla_protocol::{Chain, ChainSet, RecordHash, Slot, codec};
use flotilla_view::{SizedCache, sized_cache};
use parking_lot::Mutex;
use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

const PIECE_PAYMENTS: usize = 1 << 13;
/// A slot with more goes to disk.
const MOST_HELD: u64 = 1 << 18;
/// The cache has so many times as much disk as memory.
const DISK_RATIO: u64 = 32;
/// Of slots that fill more than a page, and fit in memory.
const READS_AT_ONCE: usize = 4;

/// What is known of a slot before its payments are read.
#[derive(Clone, Copy)]
pub struct Outlook {
    pub record: RecordHash,
    pub parent: RecordHash,
    /// It has no more payments than this.
    pub most: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Now,
    /// A page may reach it, so it is worth reading only if it is small.
    Perhaps,
}

pub struct SlotPayments {
    outlook: Outlook,
    count: u64,
    /// Each has some payments of one chain.
    pieces: Vec<(Chain, usize, Kept)>,
    scratch: Arc<Path>,
    /// With its length.
    file: Option<(File, u64)>,
}

enum Kept {
    Held(Arc<[Payment]>),
    InFile(Range<u64>),
}

/// The next few payments of a slot.
pub(crate) struct Piece {
    pub record: RecordHash,
    pub parent: RecordHash,
    payments: Arc<[Payment]>,
    passed: usize,
    pub is_last: bool,
}

/// The slots that watchers have asked for lately.
pub struct PaymentCache {
    slots: SizedCache<Slot, Arc<SlotPayments>>,
    scratch: Arc<Path>,
    /// The last is for slots that may go to disk, so that those hold up no others.
    turns: [Mutex<()>; READS_AT_ONCE + 1],
}

impl Piece {
    pub fn payments(&self) -> &[Payment] {
        &self.payments[self.passed..]
    }
}

impl SlotPayments {
    pub(crate) fn new(outlook: Outlook, scratch: Arc<Path>) -> Self {
        Self { outlook, count: 0, pieces: Vec::new(), scratch, file: None }
    }

    /// They must come by chain, and then in the block's order. Cursors count on that.
    pub fn push(&mut self, payments: &[Payment]) -> io::Result<()> {
        for piece in payments.chunk_by(|a, b| a.chain == b.chain).flat_map(|it| it.chunks(PIECE_PAYMENTS)) {
            self.pieces.push((piece[0].chain, piece.len(), Kept::Held(piece.into())));
            self.count += piece.len() as u64;
            if self.count > MOST_HELD {
                self.spill().map_err(|error| {
                    io::Error::other(format!("cannot keep payments in {}: {error}", self.scratch.display()))
                })?;
            }
        }
        Ok(())
    }

    fn spill(&mut self) -> io::Result<()> {
        let (file, length) = match &mut self.file {
            Some(file) => file,
            none => none.insert((tempfile::tempfile_in(&self.scratch)?, 0)),
        };
        for (.., kept) in self.pieces.iter_mut().rev() {
            let Kept::Held(payments) = kept else { break };
            let (bytes, start) = (codec::encode(&&payments[..]), *length);
            file.write_all_at(&bytes, start)?;
            *length += bytes.len() as u64;
            *kept = Kept::InFile(start..*length);
        }
        Ok(())
    }

    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    pub(crate) fn is_on_disk(&self) -> bool {
        self.file.is_some()
    }

    /// What follows the first `passed` payments on these chains. It is empty only if nothing does.
    pub(crate) fn after(&self, chains: ChainSet, mut passed: u64) -> io::Result<Piece> {
        let Outlook { record, parent, .. } = self.outlook;
        let mut pieces = self.pieces.iter().filter(|(chain, ..)| chains.contains(*chain));
        let next =
            pieces.find(|(_, count, _)| passed.checked_sub(*count as u64).map(|it| passed = it).is_none());
        let (payments, passed) = match next {
            None => (Arc::default(), 0),
            Some((.., Kept::Held(payments))) => (payments.clone(), passed as usize),
            Some((.., Kept::InFile(range))) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                self.file.as_ref().expect("a piece is in it").0.read_exact_at(&mut bytes, range.start)?;
                (codec::decode::<Vec<_>>(&bytes).map_err(io::Error::other)?.into(), passed as usize)
            }
        };
        Ok(Piece { record, parent, payments, passed, is_last: next.is_none() || pieces.next().is_none() })
    }

    /// However large it is, the cache takes it. Otherwise each page would read it again.
    fn weight(&self) -> usize {
        let payments = match self.file {
            Some((_, length)) => (length / DISK_RATIO).min(limits::CACHED_PAYMENTS_BYTES / 4),
            None => self.count * size_of::<Payment>() as u64,
        };
        2 * (size_of::<Self>() + size_of_val(&self.pieces[..])) + payments as usize
    }
}

impl PaymentCache {
    pub fn new(scratch: PathBuf) -> Self {
        let slots = sized_cache(limits::CACHED_PAYMENTS_BYTES);
        Self { slots, scratch: scratch.into(), turns: Default::default() }
    }

    /// Callers that miss together share one `open`, and the `fill` that it gives. `None` only if that was not worth it.
    pub fn get_or_read<E, Fill: FnOnce(&mut SlotPayments) -> Result<(), E>>(
        &self,
        (slot, need): (Slot, Need),
        open: impl FnOnce() -> Result<(Outlook, Fill), E>,
    ) -> Result<Option<Arc<SlotPayments>>, E> {
        let read = || {
            let (outlook, fill) = open()?;
            let _turn = match outlook.most {
                most if most <= limits::PAYMENTS as u64 => None,
                _ if need == Need::Perhaps => return Err(None),
                ..=MOST_HELD => Some(self.turns[slot as usize % READS_AT_ONCE].lock()),
                _ => Some(self.turns[READS_AT_ONCE].lock()),
            };
            let mut payments = SlotPayments::new(outlook, self.scratch.clone());
            fill(&mut payments)?;
            let weight = payments.weight();
            Ok((payments.into(), weight))
        };
        match self.slots.get_or_insert_with(&slot, read) {
            Ok((payments, _)) => Ok(Some(payments)),
            Err(failure) => failure.map_or(Ok(None), Err),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::{Address, B256, U256};

    #[test]
    fn a_slot_larger_than_the_cache_is_read_once_and_never_ahead() {
        let (cache, mut reads) = (PaymentCache::new(std::env::temp_dir()), 0);
        let count = (limits::CACHED_PAYMENTS_BYTES / size_of::<Payment>() as u64).next_multiple_of(1_000);
        let (chain, from, to) = (Chain::new(1).unwrap(), Address::ZERO, Address::ZERO);
        let payment = |index| Payment {
            chain,
            transaction: B256::ZERO,
            index,
            token: None,
            from,
            to,
            value: U256::ONE,
        };
        let mut ask = |need| {
            let fill = |slot: &mut SlotPayments| {
                reads += 1;
                let mut starts = (0..count as u32).step_by(1_000);
                starts.try_for_each(|start| slot.push(&Vec::from_iter((start..start + 1_000).map(payment))))
            };
            let outlook = Outlook { record: B256::ZERO, parent: B256::ZERO, most: count };
            cache.get_or_read((1, need), || Ok((outlook, fill))).unwrap()
        };
        assert!(ask(Need::Perhaps).is_none());
        for passed in [0, 123_456, count - 1] {
            let slot = ask(Need::Now).unwrap();
            assert!(slot.pieces.iter().all(|(.., kept)| matches!(kept, Kept::InFile(_))));
            let piece = slot.after(ChainSet::only(chain), passed).unwrap();
            assert_eq!((piece.payments()[0], piece.is_last), (payment(passed as u32), passed == count - 1));
        }
        assert_eq!(reads, 1);
    }
}
