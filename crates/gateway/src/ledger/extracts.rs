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
        receipt::HomeReceipt,
        render,
    };
    use flotilla_protocol::{Batch, Chain, EntryKind, FrameHeader, Grouped, Origins, Position};

    fn five_from(first: u64, position: Position) -> (Batch, Frame, Origins) {
        let transactions = Vec::from_iter((first..first + 5).map(|nonce| crossing(nonce, nonce % 3 > 0)));
        let (batch, mut origins) = (Batch { transactions, ..Batch::default() }, Origins::default());
        [&[7][..], &[1], &[8, 7], &[1, 8], &[7]].iter().for_each(|all| origins.push(all[0], &all[1..]));
        let grouped = Grouped::new(batch.clone(), position.index);
        let mut digests = Vec::new();
        let (parts, body) =
            grouped.chains().iter().map(|chain| grouped.encode_with(chain, Some(&mut digests))).unzip();
        origins.add_digests(&digests);
        (batch, Frame { header: FrameHeader { epoch: 1, position, redo_cursor: 0, parts }, body }, origins)
    }

    #[test]
    fn origins_show_any_change_to_an_extract() {
        let (_, frame, origins) = five_from(0, Story::new(0).ledger.tip.position());
        let extract = Extract::cut(&frame, &origins, &[7]).remove(0);
        fn home(extract: &mut Extract) -> (&mut u64, &mut alloy_primitives::Bytes, &mut u16) {
            let EntryKind::Home { gas_used, output, revisions, .. } = &mut extract.entries[1].entry.kind
            else {
                panic!()
            };
            (gas_used, output, revisions)
        }
        let changes: [fn(&mut Extract); 11] = [
            |it| it.entries[1].chain = Chain::new(9).unwrap(),
            |it| it.entries[1].before.logs += 1,
            |it| it.entries[1].entry.context.success ^= true,
            |it| it.entries[1].entry.context.hash[31] ^= 1,
            |it| it.entries[1].entry.logs[0].data = [9].into(),
            |it| it.entries[1].entry.kind = EntryKind::Guest,
            |it| *home(it).0 += 1,
            |it| *home(it).1 = [9].into(),
            |it| *home(it).2 += 1,
            |it| it.entries.extend([it.entries[0].clone(), it.entries[0].clone()]),
            |it| it.executed[3][0] ^= 1,
        ];
        assert!(origins.agree_with(&extract, 7));
        for (nth, change) in changes.iter().enumerate() {
            let mut altered = extract.clone();
            change(&mut altered);
            assert!(!origins.agree_with(&altered, 7), "change {nth}");
        }
    }

    #[test]
    fn an_extract_gives_the_receipts_that_its_whole_frame_does() {
        let (mut full, mut senders) =
            (Story::new(0), [7, 8, 9].map(|session| (session, Story::new(0).ledger)));
        for first in [0, 5] {
            let (batch, frame, origins) = five_from(first, full.ledger.tip.position());
            let expected = PlacedPart::receipts(&full.publish(batch), |_| true);
            let extracts =
                Extract::cut(&frame, &origins, &[7, 8, 9]).into_iter().zip([&[0, 2, 4][..], &[2, 3], &[]]);
            for ((session, ledger), (extract, ranks)) in senders.iter_mut().zip(extracts) {
                assert!(origins.agree_with(&extract, *session) && !origins.agree_with(&extract, 1));
                assert!(!origins.agree_with(&Extract::empty(&frame.header), *session));
                assert!(
                    extract
                        .executed
                        .iter()
                        .copied()
                        .eq(expected.iter().flat_map(|it| it.hash().first_chunk().copied()))
                );
                let placed = ledger.pass(Extract::decode(&extract.encode()).unwrap()).unwrap();
                assert_eq!(placed.len(), ranks.len());
                for (entry, rank) in placed.into_iter().zip(ranks) {
                    let entry = HomeReceipt::from(entry).with_raw(transaction(first + *rank as u64).raw);
                    assert_eq!(
                        render::enclosed_receipt(entry.view(), &[], ""),
                        render::receipt(&expected[*rank])
                    );
                    assert!(ledger.holds(entry.block()));
                }
            }
        }
    }
}
