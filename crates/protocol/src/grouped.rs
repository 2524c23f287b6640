//! Encodes a batch's parts without first copying its results into them.

use crate::{
    Batch, Chain, ChainSet, Changes, EncodedPart, Included, MAX_CHAINS, PartInfo, ReceiptDigest,
    packing::{EntrySource, PartSource},
    prefetch::prefetch,
    receipt::Details,
};
use alloy_consensus::Transaction as _;

/// A batch, and which of its transactions each chain saw. Its parts decode to what [`Batch::into_parts`] gives.
pub struct Grouped {
    batch: Batch,
    frame: u32,
    /// Chain after chain.
    ranks: Vec<u32>,
    /// Where each chain's start, and then where the last one's end.
    starts: [usize; MAX_CHAINS as usize + 1],
}

impl Grouped {
    pub fn new(batch: Batch, frame: u32) -> Self {
        let touched = batch.transactions.iter().map(|included| included.executed.touched());
        let mut starts = [0; _];
        touched.clone().flat_map(ChainSet::iter).for_each(|chain| starts[chain.index()] += 1);
        let entries = starts.iter_mut().fold(0, |before, count| {
            *count += before;
            *count
        });
        let mut ranks = vec![0; entries];
        for (rank, chains) in touched.enumerate().rev() {
            for chain in chains.iter() {
                starts[chain.index()] -= 1;
                ranks[starts[chain.index()]] = rank as u32;
            }
        }
        Self { batch, frame, ranks, starts }
    }

    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    /// The chains that have a part.
    pub fn chains(&self) -> ChainSet {
        let entered = ChainSet::first(MAX_CHAINS).iter().filter(|chain| self.entries(*chain) > 0);
        let changed =
            self.batch.changes.iter().filter(|(_, changes)| !changes.is_empty()).map(|(chain, _)| *chain);
        entered.chain(changed).chain(self.batch.dropped.iter().map(|(chain, _)| *chain)).collect()
    }

    pub fn entries(&self, chain: Chain) -> usize {
        self.ranks(chain).len()
    }

    fn ranks(&self, chain: Chain) -> &[u32] {
        &self.ranks[self.starts[chain.index()]..self.starts[chain.index() + 1]]
    }

    pub fn encode(&self, chain: Chain) -> (PartInfo, EncodedPart) {
        self.encode_with(chain, None)
    }

    /// Also adds the `digests` of the transactions whose home this chain is.
    pub fn encode_with(
        &self,
        chain: Chain,
        digests: Option<&mut Vec<ReceiptDigest>>,
    ) -> (PartInfo, EncodedPart) {
        let Batch { transactions, changes, dropped, long_runs, charge } = &self.batch;
        let entries = self.ranks(chain).iter().map(|&rank| {
            let (took, charge) = (long_runs.get(&rank).copied(), charge.filter(|_| rank == 0));
            EntrySource::seen(chain, (rank, &transactions[rank as usize]), took, charge)
        });
        let dropped =
            &Vec::from_iter(dropped.iter().filter(|(home, _)| *home == chain).map(|(_, hash)| *hash));
        let unchanged = Changes::default();
        let changes = changes.get(&chain).unwrap_or(&unchanged);
        self.prefetch(chain, changes);
        PartSource { chain, frame: self.frame, changes, entries, dropped }.encode(digests)
    }

    /// Other cores wrote all that a part is made from. Each pass asks for what the next reads, so that the waits overlap.
    fn prefetch(&self, chain: Chain, changes: &Changes) {
        let entries = || self.ranks(chain).iter().map(|rank| &self.batch.transactions[*rank as usize]);
        entries().for_each(prefetch);
        for Included { transaction, executed, .. } in entries() {
            prefetch(&**transaction);
            if let Details::Row(sheet, _) = &executed.details {
                prefetch(&**sheet);
            }
        }
        for Included { transaction, executed, .. } in entries() {
            if chain == transaction.home {
                prefetch(&transaction.raw[..]);
            }
            if let Details::Row(sheet, number) = &executed.details {
                prefetch(&transaction.envelope.input()[..]);
                sheet.prefetch(*number);
            }
        }
        prefetch(&changes.reads[..]);
        prefetch(&changes.writes[..]);
    }
}
