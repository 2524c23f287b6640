//! Which verifier takes which chain. Each works this out for itself, so there is no coordinator to fail.

use flotilla_protocol::{BlockSummary, ChainSet, RecordHeader};
use std::{cmp::Reverse, time::Duration};

/// Splits a record's chains into one share for each verifier, given their cores: the costliest block first, each
/// to the verifier that would then finish soonest.
fn shares(record: &RecordHeader, cores: &[u16]) -> Vec<ChainSet> {
    let mut blocks: Vec<_> = ChainSet::first(record.blocks.len() as u8).iter().zip(&record.blocks).collect();
    blocks.sort_by_key(|(_, block)| Reverse(cost(block)));
    let mut shares = vec![(0, ChainSet::EMPTY); cores.len()];
    // Ties turn with the slot, so equal verifiers take the busiest chain in turn, and it may take over a slot.
    let in_turn = || (0..cores.len()).map(|place| (place + record.slot() as usize) % cores.len());
    for (chain, block) in blocks {
        let work = |place: usize| cost(block).saturating_add(shares[place].0);
        if let Some(place) = in_turn().min_by_key(|&place| work(place) / u64::from(cores[place].max(1))) {
            shares[place] = (work(place), shares[place].1.union(ChainSet::only(chain)));
        }
    }
    shares.into_iter().map(|(_, chains)| chains).collect()
}

/// Roughly the microseconds that a block takes: signatures, execution, and proofs for the keys it lists.
fn cost(BlockSummary { totals, bytes, .. }: &BlockSummary) -> u64 {
    totals.home.saturating_mul(55).saturating_add(totals.gas_used / 1_500 + bytes / 20 + 100)
}

/// The chains that the verifier at `place` should take in `round`. In round 0 the shares are disjoint. Each later
/// round hands them on, so a share that is stuck with one verifier finds another.
pub fn share(record: &RecordHeader, place: usize, cores: &[u16], round: usize) -> ChainSet {
    shares(record, cores)[(place + round) % cores.len()]
}

/// About how long the longest share takes, once its witnesses are there.
pub fn longest(record: &RecordHeader, cores: &[u16]) -> Duration {
    let time = |(share, cores): (ChainSet, &u16)| {
        let work = share.iter().map(|chain| cost(&record.blocks[chain.index()])).fold(0, u64::saturating_add);
        Duration::from_micros(work / u64::from(*cores).max(1))
    };
    shares(record, cores).into_iter().zip(cores).map(time).max().unwrap_or_default()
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
                (0..verifiers).map(|place| share(&record, place, &vec![8; verifiers], round)).collect();
            assert_eq!(shares.iter().map(|share| share.len()).sum::<usize>(), 64);
            assert_eq!(shares.into_iter().fold(ChainSet::EMPTY, ChainSet::union), ChainSet::first(64));
        }
    }

    #[test]
    fn a_hot_chain_gets_a_verifier_to_itself() {
        assert_eq!(shares(&skewed_record(), &[8; 4])[0], ChainSet::only(Chain::new(7).unwrap()));
    }

    #[test]
    fn the_largest_verifiers_take_a_hot_chain_in_turn() {
        let mut record = skewed_record();
        let takers = [0, 1, 2, 3].map(|slot| {
            record.env.slot = slot;
            let shares = shares(&record, &[1, 8, 1, 8]);
            assert!(shares[0].len() <= 6, "one core of 18 takes {:?}", shares[0]);
            shares.iter().position(|share| share.contains(Chain::new(7).unwrap()))
        });
        assert_eq!(takers, [1, 1, 3, 3].map(Some));
    }

    #[test]
    fn a_later_round_moves_a_share_to_another_verifier() {
        let record = skewed_record();
        assert!(share(&record, 0, &[8; 3], 0).intersection(share(&record, 0, &[8; 3], 1)).is_empty());
    }
}
