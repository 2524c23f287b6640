//! Keeps the targets working without libFuzzer: each must accept a seed, and survive some blind damage.

use flotilla_fuzz::TARGETS;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};

const DAMAGED_INPUTS: usize = 30;

#[test]
fn every_target_accepts_a_seed_and_refuses_some_damage() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for target in TARGETS {
        let mut seeds = (target.seeds)();
        seeds.retain(|seed| (target.run)(seed));
        assert!(!seeds.is_empty(), "{} accepts none of its seeds", target.name);
        let damaged = (0..DAMAGED_INPUTS).map(|_| {
            let mut input = seeds.choose(&mut random).unwrap().clone();
            let at = random.random_range(0..input.len());
            input[at] = random.random();
            input.truncate(if random.random() { at } else { usize::MAX });
            (target.run)(&input)
        });
        assert!(damaged.filter(|accepted| !accepted).count() > 0, "{} accepts anything", target.name);
    }
}
