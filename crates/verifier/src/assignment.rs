//! Which verifier takes which chain. Each works this out for itself, so there is no coordinator to fail.

use flotilla_protocol::{BlockSummary, ChainSet, RecordHeader};
use std::cmp::Reverse;

/// Splits a record's chains into one share for each of `verifiers`: the costliest block first, each to the
/// share with the least work so far.
pub fn shares(record: &RecordHeader, verifiers: usize) -> Vec<ChainSet> {
    let mut blocks: Vec<_> = ChainSet::first(record.blocks.len() as u8).iter().zip(&record.blocks).collect();
    blocks.sort_by_key(|(_, block)| Reverse(cost(block)));
    let mut shares = vec![(0, ChainSet::EMPTY); verifiers];
    for (chain, block) in blocks {
        if let Some((work, chains)) = shares.iter_mut().min_by_key(|(work, _)| *work) {
            *work = cost(block).saturating_add(*work);
            chains.insert(chain);
        }
    }
    shares.into_iter().map(|(_, chains)| chains).collect()
}

/// Roughly the microseconds that a block takes: signatures, execution, and proofs for the keys it lists.
fn cost(BlockSummary { totals, bytes, .. }: &BlockSummary) -> u64 {
    totals.home.saturating_mul(40).saturating_add(totals.gas_used / 4_000 + bytes / 16 + 100)
}

/// The chains that the verifier at `place` among `verifiers` should take in `round`. In round 0 the shares
/// are disjoint. Each later round hands them on, so a share that is stuck with one verifier finds another.
pub fn share(record: &RecordHeader, place: usize, verifiers: usize, round: usize) -> ChainSet {
    // Turning with the slot lets verifiers take the busiest chain in turn.
    shares(record, verifiers)[(place + round + record.slot() as usize) % verifiers]
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::{Chain, Params};

    fn skewed_record() -> RecordHeader {
        let mut record = RecordHeader::genesis(&Params::default());
        record.blocks.iter_mut().for_each(|block| block.totals.home = 1_000);
        record.blocks[6].totals.home = 30_000;
        record
    }

    #[test]
    fn every_round_covers_each_chain_once() {
        let record = skewed_record();
        for (verifiers, round) in [(1, 0), (3, 0), (3, 2), (7, 9), (100, 1)] {
            let shares: Vec<_> =
                (0..verifiers).map(|place| share(&record, place, verifiers, round)).collect();
            assert_eq!(shares.iter().map(|share| share.len()).sum::<usize>(), 64);
            assert_eq!(shares.into_iter().fold(ChainSet::EMPTY, ChainSet::union), ChainSet::first(64));
        }
    }

    #[test]
    fn a_hot_chain_gets_a_verifier_to_itself() {
        assert_eq!(shares(&skewed_record(), 4)[0], ChainSet::only(Chain::new(7).unwrap()));
    }

    #[test]
    fn a_later_round_moves_a_share_to_another_verifier() {
        let record = skewed_record();
        assert!(share(&record, 0, 3, 0).intersection(share(&record, 0, 3, 1)).is_empty());
    }
}
