//! Runs every target without libFuzzer: each must accept a seed, and survive blind damage.
//!
//! `FUZZ_SEED` and `FUZZ_INPUTS` give other and longer runs.

use flotilla_fuzz::{TARGETS, Target};
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use std::{
    panic,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

/// Numbers and lengths at their limits, as varints, in MessagePack and as text.
const EXTREMES: [&[u8]; 7] = [
    &[0],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
    &[0xcf, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff],
    &[0xdd, 0xff, 0xff, 0xff, 0xff],
    &[0xc6, 0xff, 0xff, 0xff, 0xff],
    b"4294967295",
];

/// In any thread, since a node's task may end that way unseen.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

fn damage(input: &mut Vec<u8>, other: &[u8], random: &mut impl Rng) {
    // Most formats have their lengths and counts at the start.
    let reach = if random.random() { input.len() } else { input.len().min(256) };
    let (at, from) = (random.random_range(0..=reach), random.random_range(0..other.len()));
    let (removed, added) = match random.random_range(0..8) {
        0 => (input.len(), Vec::new()),
        1 => (random.random_range(1..9), Vec::new()),
        2 => (0, other[from..].iter().take(random.random_range(1..65)).copied().collect()),
        3 | 4 => (1, EXTREMES.choose(random).unwrap().to_vec()),
        _ => (1, vec![random.random()]),
    };
    input.splice(at..input.len().min(at + removed), added);
}

fn accepts(target: &Target, input: &[u8]) -> bool {
    let accepted = panic::catch_unwind(|| (target.run)(input)).ok().filter(|_| !HAS_PANICKED.load(Relaxed));
    accepted.unwrap_or_else(|| panic!("{} fails on {}", target.name, alloy_primitives::hex::encode(input)))
}

#[test]
fn every_target_accepts_a_seed_and_refuses_some_damage() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, Relaxed);
        report(panic);
    }));
    let only = std::env::var("FUZZ_TARGET").ok();
    for target in TARGETS.iter().filter(|target| only.as_ref().is_none_or(|name| name == target.name)) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(setting("FUZZ_SEED", 1));
        let mut seeds = (target.seeds)();
        seeds.retain(|seed| accepts(target, seed));
        assert!(!seeds.is_empty(), "{} accepts none of its seeds", target.name);
        let is_refused = |_: &u64| {
            let mut input = seeds.choose(&mut random).unwrap().clone();
            for _ in 0..*[1, 1, 2, 4].choose(&mut random).unwrap() {
                damage(&mut input, seeds.choose(&mut random).unwrap(), &mut random);
            }
            !accepts(target, &input)
        };
        let refused = (0..setting("FUZZ_INPUTS", 1_000)).filter(is_refused).count();
        println!("{} accepts {} seeds, and refuses {refused} damaged inputs", target.name, seeds.len());
        assert!(refused > 0, "{} accepts anything", target.name);
    }
}
