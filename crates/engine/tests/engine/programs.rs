//! Random contracts on contended state. `FLOTILLA_SEEDS` sets how many networks are tried.

use crate::{duel::apart, random::play};
use rayon::prelude::*;

#[test]
fn random_networks_equal_serial_execution() {
    let seeds: u64 = std::env::var("FLOTILLA_SEEDS").map_or(200, |seeds| seeds.parse().unwrap());
    let play =
        |seed| apart(|| play(seed, |_| {})).unwrap_or_else(|difference| panic!("seed {seed}: {difference}"));
    let all: Vec<_> = (0..seeds).into_par_iter().map(play).collect();
    let total = |count: fn(&flotilla_engine::Stats) -> u64| all.iter().map(count).sum::<u64>();
    let ways = [
        total(|s| s.redone),
        total(|s| s.rerun),
        total(|s| s.composed),
        total(|s| s.speculated),
        total(|s| s.serial),
    ];
    println!("redone, rerun, composed, speculated, serial: {ways:?}; programs: {}", total(|s| s.programs));
    assert!(ways.iter().all(|way| *way > seeds), "every way to a result must be exercised: {ways:?}");
}
