//! Turns executed batches into frames, and frames into a record. No I/O.
//!
//! Only [`Lister`] and [`Linker`] must see frames in order, and they do little. The costly step between them,
//! [`Share::encode`], runs for several frames at once.

use crate::{
    faults::Faults,
    pending::{Pending, Session},
};
use flotilla_protocol::{
    Batch, Chain, EncodedPart, Epoch, Frame, FrameHeader, Grouped, Key, Origins, Part, PartInfo,
    ReceiptDigest, Tip, Transaction,
};
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use std::{
    cmp::Reverse,
    iter::from_fn,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// A frame gets a thread for each so many entries, which take about a millisecond. Every receipt waits for all of them.
const ENTRIES_PER_THREAD: usize = 300;

/// Numbers a slot's frames, and lists each key that is read only once in each [run](flotilla_protocol::Changes::ends_run).
pub struct Lister {
    frame: u32,
    /// Each chain's current run: the reads that it has listed, and how many writes.
    runs: HashMap<Chain, (HashSet<Key>, usize)>,
}

pub struct Draft {
    batch: Batch,
    frame: u32,
}

/// One thread's part in encoding a frame.
pub enum Share {
    Of(Arc<Work>),
    Corrupt(Vec<Part>),
}

pub struct Work {
    grouped: Grouped,
    /// The largest first.
    chains: Vec<Chain>,
    next: AtomicUsize,
}

/// Parts, in any order.
pub type Body = Vec<(PartInfo, EncodedPart)>;

/// Some of a frame's parts, with the digests of their receipts.
#[derive(Default)]
pub struct Encoded {
    pub body: Body,
    pub digests: Vec<ReceiptDigest>,
}

/// Chains frames and seals to the tip.
pub struct Linker {
    pub epoch: Epoch,
    pub tip: Tip,
}

/// The gateways that submitted each of a batch's transactions, in any order. A redo's batch has none.
#[derive(Default)]
pub struct Submitters(Vec<(usize, SmallVec<[Session; 2]>)>);

fn identity(transaction: &Arc<Transaction>) -> usize {
    Arc::as_ptr(transaction).addr()
}

impl Submitters {
    /// Neither step reads a transaction, since those are in other cores' caches.
    pub fn of(included: &[Pending]) -> Self {
        Self(included.iter().map(|it| (identity(&it.transaction), it.sessions.clone())).collect())
    }

    pub fn into_origins(self, batch: &Batch) -> Origins {
        let (sessions, mut origins) = (HashMap::from_iter(self.0), Origins::default());
        let transactions = batch.transactions.iter().map(|included| &included.transaction);
        let named = transactions.map_while(|it| sessions.get(&identity(it))?.split_first());
        named.for_each(|(first, later)| origins.push(*first, later));
        origins
    }
}

impl Lister {
    pub fn new(tip: &Tip) -> Self {
        Self { frame: tip.position().index, runs: HashMap::default() }
    }

    pub fn draft(&mut self, mut batch: Batch) -> Draft {
        for (chain, changes) in &mut batch.changes {
            let (listed, writes) = self.runs.entry(*chain).or_default();
            changes.reads.retain(|key| listed.insert(*key));
            if changes.ends_run(writes) {
                listed.clear();
            }
        }
        self.frame += 1;
        Draft { batch, frame: self.frame - 1 }
    }

    pub fn next_slot(&mut self) {
        self.frame = 0;
        for (listed, writes) in self.runs.values_mut() {
            listed.clear();
            *writes = 0;
        }
    }
}

impl Draft {
    /// Splits the work into at most `threads` shares, which may be encoded at once.
    pub fn share_out(self, faults: &Faults, threads: usize) -> Vec<Share> {
        if faults.would_corrupt() {
            let mut parts = self.batch.into_parts(self.frame);
            faults.corrupt(&mut parts);
            return vec![Share::Corrupt(parts)];
        }
        let grouped = Grouped::new(self.batch, self.frame);
        let mut chains = Vec::from_iter(grouped.chains().iter());
        chains.sort_unstable_by_key(|chain| Reverse(grouped.entries(*chain)));
        let entries: usize = chains.iter().map(|chain| grouped.entries(*chain)).sum();
        let work = Arc::new(Work { grouped, chains, next: AtomicUsize::new(0) });
        (0..(entries / ENTRIES_PER_THREAD).clamp(1, threads)).map(|_| Share::Of(work.clone())).collect()
    }
}

impl Share {
    /// Takes parts until none is left. Whichever share is dropped last frees the batch.
    pub fn encode(&self) -> Encoded {
        let mut encoded = Encoded::default();
        match self {
            Self::Of(work) => {
                for &chain in from_fn(|| work.chains.get(work.next.fetch_add(1, Relaxed))) {
                    encoded.body.push(work.grouped.encode_with(chain, Some(&mut encoded.digests)));
                }
            }
            Self::Corrupt(parts) => encoded.body.extend(parts.iter().map(Part::encode)),
        }
        encoded
    }
}

impl Linker {
    pub fn frame(&mut self, mut body: Body, redo_cursor: u64) -> Frame {
        body.sort_unstable_by_key(|(info, _)| info.chain);
        let (parts, body) = body.into_iter().unzip();
        let header = FrameHeader { epoch: self.epoch, position: self.tip.position(), redo_cursor, parts };
        self.tip.extend(&header).expect("the frame was made for this tip");
        Frame { header, body }
    }
}

#[cfg(test)]
mod lister_tests {
    use super::*;
    use flotilla_protocol::{Changes, Value};

    #[test]
    fn each_run_lists_a_read_once() {
        let (mut lister, chain) = (Lister { frame: 0, runs: HashMap::default() }, Chain::new(1).unwrap());
        let key = Key::Code(Default::default());
        let changes =
            Changes { reads: vec![key], writes: vec![(key, Value::default()); Changes::RUN_WRITES / 2] };
        let draft =
            |()| lister.draft(Batch { changes: [(chain, changes.clone())].into(), ..Batch::default() });
        assert_eq!([(); 4].map(draft).map(|draft| draft.batch.changes[&chain].reads.len()), [1, 0, 1, 0]);
    }
}
