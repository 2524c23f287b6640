//! Which verifier takes which chain. Each works this out for itself, so there is no coordinator to fail.

use flotilla_protocol::{BlockSummary, Chain, ChainSet, RecordHeader, Totals};
use std::{cmp::Reverse, time::Duration};

/// The owner of a block keeps about a fifth of its work, so more would wait for that.
const MOST_HELPERS: usize = 6;
const LEAST_ROUND: Duration = Duration::from_secs(2);

/// How many of the oldest unverified records are worked on at once. With the [`Room`](crate::room::Room), it bounds
/// memory. A stuck verifier holds each up for a round, so short slots need more, up to the eight that the log lists.
pub fn records_at_once(slot: Duration) -> usize {
    ((2 * LEAST_ROUND).div_duration_f32(slot).ceil() as usize).clamp(3, 8)
}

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
    execution_cost(totals).saturating_add(bytes / 20 + 100)
}

/// The part of that which goes on signatures and execution.
pub fn execution_cost(totals: &Totals) -> u64 {
    totals.home.saturating_mul(25).saturating_add(totals.gas_used / 1_500)
}

/// The chains that the verifier at `place` should take in `round`. In round 0 the shares are disjoint. Each later
/// round hands them on, so a share that is stuck with one verifier finds another.
pub fn share(record: &RecordHeader, place: usize, cores: &[u16], round: usize) -> ChainSet {
    shares(record, cores)[(place + round) % cores.len()]
}

/// How many rounds have passed for a verifier that saw a record `age` ago, and took `own` over its own share.
///
/// A round is long enough that a healthy verifier is rarely overtaken. What slowed this one, such as late witnesses
/// or a full machine, has probably slowed the rest, and doing their work again would only slow them more.
pub fn round(record: &RecordHeader, cores: &[u16], slot: Duration, own: Duration, age: Duration) -> usize {
    let least = (slot * 3 / 2).max(LEAST_ROUND);
    let expected = least + times(record, cores).into_iter().max().unwrap_or_default().min(2 * least);
    age.div_duration_f32((2 * own).clamp(expected, 4 * expected)) as usize
}

/// Who may replay segments of a block for the verifier at `place`, the least busy first. There is nobody unless it
/// would take over half a slot, since lending has a cost.
pub fn helpers(
    record: &RecordHeader,
    chain: Chain,
    place: usize,
    cores: &[u16],
    slot: Duration,
) -> Vec<usize> {
    let alone = time(record, ChainSet::only(chain), cores[place]);
    if alone <= slot / 2 {
        return Vec::new();
    }
    let times = times(record, cores);
    let mut others =
        Vec::from_iter((0..cores.len()).filter(|&other| other != place && times[other] < alone * 3 / 4));
    others.sort_by_key(|&other| (times[other], Reverse(cores[other])));
    others.truncate(MOST_HELPERS);
    others
}

/// About how long each verifier's share takes, once its witnesses are there.
fn times(record: &RecordHeader, cores: &[u16]) -> Vec<Duration> {
    shares(record, cores).into_iter().zip(cores).map(|(share, cores)| time(record, share, *cores)).collect()
}

fn time(record: &RecordHeader, chains: ChainSet, cores: u16) -> Duration {
    let work = chains.iter().map(|chain| cost(&record.blocks[chain.index()])).fold(0, u64::saturating_add);
    Duration::from_micros(work / u64::from(cores).max(1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::Params;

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

    #[test]
    fn a_verifier_that_was_slow_itself_waits_longer_for_others_but_not_for_ever() {
        let (record, seconds) = (RecordHeader::genesis(&Params::default()), Duration::from_secs);
        let first_handover =
            |own| (0..).find(|&age| round(&record, &[8; 3], seconds(2), seconds(own), seconds(age)) > 0);
        assert_eq!([0, 1, 4, 600].map(first_handover), [4, 4, 8, 13].map(Some));
    }

    /// Whether a verifier takes over a stuck one's share of each record before its window of records is full.
    fn keeps_up(slot_ms: u64) -> bool {
        let (record, slot) = (RecordHeader::genesis(&Params::default()), Duration::from_millis(slot_ms));
        round(&record, &[8; 3], slot, Duration::ZERO, slot * records_at_once(slot) as u32) > 0
    }

    #[test]
    fn a_stuck_verifier_does_not_slow_finality() {
        assert_eq!([300, 500, 650, 1_000, 2_500].map(keeps_up), [true; 5]);
    }

    #[test]
    #[should_panic(expected = "N158:")]
    fn known_n158_a_stuck_verifier_does_not_slow_the_finality_of_the_shortest_slots() {
        assert!(keeps_up(200), "N158: records are verified more slowly than they are sealed");
    }

    #[test]
    fn only_a_block_that_would_be_late_gets_help_and_only_from_those_with_time() {
        let (record, hot) = (skewed_record(), Chain::new(7).unwrap());
        let helpers =
            |cores: &[u16], slot_ms| helpers(&record, hot, 0, cores, Duration::from_millis(slot_ms));
        assert_eq!(helpers(&[1; 5], 500).len(), 4);
        assert_eq!(helpers(&[1; 20], 500).len(), MOST_HELPERS);
        assert!(!helpers(&[1; 20], 500).contains(&0));
        assert!(helpers(&[1; 5], 2_500).is_empty() && helpers(&[1; 3], 500).is_empty());
    }
}
