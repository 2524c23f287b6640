//! Turns executed batches into frames, and frames into a record. No I/O.
//!
//! Only [`Lister`] and [`Linker`] must see frames in order, and they do little. The costly step between them,
//! [`Draft::encode`], runs for several frames at once.

use crate::{
    faults::Faults,
    pending::{Pending, Session},
    redo::Keepsake,
    stage::Stage,
};
use flotilla_protocol::{
    Batch, Chain, EncodedPart, Epoch, Frame, FrameHeader, Grouped, Key, Origins, Part, PartInfo,
    ReceiptDigest, Tip, Transaction,
};
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use std::sync::Arc;

/// Numbers a slot's frames, and lists each key that is read only once in each [run](flotilla_protocol::Changes::ends_run).
pub struct Lister {
    frame: u32,
    /// Each chain's current run: the reads that it has listed, and how many writes.
    runs: HashMap<Chain, (HashSet<Key>, usize)>,
}

pub struct Draft {
    pub batch: Batch,
    frame: u32,
}

/// Parts, in any order.
pub type Body = Vec<(PartInfo, EncodedPart)>;

/// A frame's parts, with the digests of their receipts.
#[derive(Default)]
pub struct Encoded {
    pub body: Body,
    pub digests: Vec<ReceiptDigest>,
    /// `None` if the parts say something other than their batch.
    pub keepsake: Option<Box<Keepsake>>,
}

/// Chains frames and seals to the tip.
pub struct Linker {
    pub epoch: Epoch,
    pub tip: Tip,
}

/// The gateways that submitted each of a batch's transactions, in any order. A redo's batch has none.
pub struct Submitters {
    sessions: Vec<(usize, SmallVec<[Session; 2]>)>,
    ran: Vec<(usize, u64)>,
}

/// Tells transactions in memory apart without reading them, since they are in other cores' caches.
pub fn identity(transaction: &Arc<Transaction>) -> usize {
    Arc::as_ptr(transaction).addr()
}

impl Submitters {
    /// See [`Summary::ran`](crate::turns::Summary::ran).
    pub fn of(included: &[Pending], ran: Vec<(usize, u64)>) -> Self {
        Self {
            sessions: included.iter().map(|it| (identity(&it.transaction), it.sessions.clone())).collect(),
            ran,
        }
    }

    pub fn into_origins(self) -> Origins {
        let (sessions, mut origins) = (HashMap::from_iter(self.sessions), Origins::default());
        let named = self.ran.iter().map_while(|(identity, _)| sessions.get(identity)?.split_first());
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
    /// It frees the batch only after `done`, so that the frame does not wait for that.
    pub fn encode<T>(self, faults: &Faults, done: impl FnOnce(Encoded) -> T) -> T {
        let mut encoded = Encoded::default();
        if faults.would_corrupt() {
            let mut parts = self.batch.into_parts(self.frame);
            faults.corrupt(&mut parts);
            encoded.body.extend(parts.iter().map(Part::encode));
            return done(encoded);
        }
        let _grouped = Stage::Encoding.time(|| {
            let grouped = Grouped::new(self.batch, self.frame);
            for chain in grouped.chains().iter() {
                encoded.body.push(grouped.encode_with(chain, Some(&mut encoded.digests)));
            }
            encoded.keepsake = Some(Keepsake::of_batch(grouped.batch(), grouped.chains()).into());
            grouped
        });
        done(encoded)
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
