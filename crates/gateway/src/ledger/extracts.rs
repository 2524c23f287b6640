//! The ledger of a gateway that only sends. It holds headers, and no transactions.

use super::Ledger;
use crate::block::{BlockRef, Placed};
use flotilla_protocol::{ExtendError, Extract, Frame, HomeEntry};

impl Ledger {
    /// Moves past a committed frame, and places the extract's entries in their blocks.
    pub fn pass(&mut self, Extract { header, entries, .. }: Extract) -> Result<Vec<Placed>, ExtendError> {
        let place = |HomeEntry { chain, mut before, entry }| {
            before += self.tip.record().blocks.get(chain.index())?.totals;
            Some(Placed::new(self.open.block(chain), header.position.index, before, entry))
        };
        let placed = entries.into_iter().map(place).collect::<Option<_>>().ok_or(ExtendError::BadParts)?;
        self.extend(&Frame { header, body: Vec::new() }, Vec::new()).map(|_| placed)
    }

    /// Whether the block is of a held slot on the current branch. If so, all receipts in it stand.
    pub fn holds(&self, block: &BlockRef) -> bool {
        self.newest_first().any(|held| held.block(block.chain) == *block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        block::PlacedPart,
        fixtures::{Story, crossing, transaction},
        render,
    };
    use flotilla_protocol::{Batch, FrameHeader, Origins, Part};

    #[test]
    fn an_extract_gives_the_receipts_that_its_whole_frame_does() {
        let (mut full, mut senders) =
            (Story::new(0), [7, 8, 9].map(|session| (session, Story::new(0).ledger)));
        let mut origins = Origins::default();
        [&[7][..], &[1], &[8, 7], &[1, 8], &[7]].iter().for_each(|all| origins.push(all[0], &all[1..]));
        for first in [0, 5] {
            let transactions = Vec::from_iter((first..first + 5).map(|nonce| crossing(nonce, nonce % 3 > 0)));
            let (batch, position) = (Batch { transactions, ..Batch::default() }, full.ledger.tip.position());
            let (parts, body) = batch.clone().into_parts(position.index).iter().map(Part::encode).unzip();
            let frame = Frame { header: FrameHeader { epoch: 1, position, redo_cursor: 0, parts }, body };
            let expected = PlacedPart::receipts(&full.publish(batch), |_| true);
            let extracts =
                Extract::cut(&frame, &origins, &[7, 8, 9]).into_iter().zip([&[0, 2, 4][..], &[2, 3], &[]]);
            for ((session, ledger), (extract, ranks)) in senders.iter_mut().zip(extracts) {
                assert!(extract.is_whole(&origins, *session) && !extract.is_whole(&origins, 1));
                assert!(!Extract::empty(&frame.header).is_whole(&origins, *session));
                assert!(
                    extract
                        .executed
                        .iter()
                        .copied()
                        .eq(expected.iter().flat_map(|it| it.hash().first_chunk().copied()))
                );
                let mut placed = ledger.pass(Extract::decode(&extract.encode()).unwrap()).unwrap();
                assert_eq!(placed.len(), ranks.len());
                for (entry, rank) in placed.iter_mut().zip(ranks) {
                    entry.restore_raw(&transaction(first + *rank as u64).raw);
                    assert_eq!(render::receipt(entry), render::receipt(&expected[*rank]));
                    assert!(ledger.holds(entry.block()));
                }
            }
        }
    }
}
