//! Encodes a batch's parts without first copying its results into them.

use crate::{
    Batch, Chain, ChainSet, Changes, EncodedPart, Included, MAX_CHAINS, PartInfo, ReceiptDigest, Totals,
    packing::{EntrySource, PartSource, Seen},
};
use std::hint::black_box;

/// A batch, and which of its transactions each chain saw. But for its times and charge, it encodes as [`Batch::into_parts`] does.
pub struct Grouped {
    batch: Batch,
    frame: u32,
    /// By chain.
    ranks: [Vec<u32>; MAX_CHAINS as usize],
}

impl Grouped {
    pub fn new(batch: Batch, frame: u32) -> Self {
        let mut ranks = [const { Vec::new() }; _];
        for (rank, included) in (0..).zip(&batch.transactions) {
            included.executed.touched().iter().for_each(|chain| ranks[chain.index()].push(rank));
        }
        Self { batch, frame, ranks }
    }

    /// The chains that have a part.
    pub fn chains(&self) -> ChainSet {
        let entered = ChainSet::first(MAX_CHAINS).iter().filter(|chain| self.entries(*chain) > 0);
        let changed =
            self.batch.changes.iter().filter(|(_, changes)| !changes.is_empty()).map(|(chain, _)| *chain);
        entered.chain(changed).chain(self.batch.dropped.iter().map(|(chain, _)| *chain)).collect()
    }

    pub fn entries(&self, chain: Chain) -> usize {
        self.ranks[chain.index()].len()
    }

    fn seen(&self, chain: Chain) -> impl Iterator<Item = Seen<'_>> {
        self.ranks[chain.index()].iter().map(move |&rank| Seen {
            included: &self.batch.transactions[rank as usize],
            rank,
            chain,
            took: self.batch.long_runs.get(&rank).copied(),
            charge: self.batch.charge.filter(|_| rank == 0),
        })
    }

    /// Of the transactions whose home this chain is.
    pub fn digests(&self, chain: Chain) -> impl Iterator<Item = ReceiptDigest> {
        let (mut totals, mut scratch) = (Totals::default(), Vec::new());
        self.seen(chain).filter_map(move |entry| {
            let before = totals;
            totals += entry.totals();
            ReceiptDigest::of(chain, before, &entry, &mut scratch)
        })
    }

    pub fn encode(&self, chain: Chain) -> (PartInfo, EncodedPart) {
        let Batch { changes, dropped, .. } = &self.batch;
        let entries = &Vec::from_iter(self.seen(chain));
        entries.chunks(16).for_each(|few| load(few.iter().map(|seen| seen.included), chain));
        let dropped =
            &Vec::from_iter(dropped.iter().filter(|(home, _)| *home == chain).map(|(_, hash)| *hash));
        let unchanged = Changes::default();
        let changes = changes.get(&chain).unwrap_or(&unchanged);
        PartSource { chain, frame: self.frame, changes, entries, dropped }.encode()
    }
}

/// Reads a little of what packing will. Other cores wrote it, and in tight loops the waits for it overlap.
fn load<'a>(few: impl Iterator<Item = &'a Included> + Clone, chain: Chain) {
    let lines = |bytes: &[u8]| bytes.iter().step_by(64).fold(0, |sum, byte| sum ^ usize::from(*byte));
    let lists = few.clone().map(|Included { transaction, executed, .. }| {
        let logs = executed.logs.iter().map(|(_, log)| log.topics.len()).sum::<usize>();
        transaction.raw.len()
            + logs
            + executed.journal.iter().map(|call| call.request.input.len()).sum::<usize>()
    });
    black_box(lists.sum::<usize>());
    let contents = few.map(|Included { transaction, executed, .. }| {
        let logs = executed.logs.iter().filter(|(on, _)| *on == chain);
        let logs = logs.map(|(_, log)| {
            lines(&log.data) + log.topics.iter().map(|topic| usize::from(topic[0])).sum::<usize>()
        });
        logs.sum::<usize>() + if executed.context.home == chain { lines(&transaction.raw) } else { 0 }
    });
    black_box(contents.sum::<usize>());
}
