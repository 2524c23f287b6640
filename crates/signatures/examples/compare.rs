//! Times recovery in lanes beside libsecp256k1, then compares the two on fresh random signatures.
//!
//! `cargo run --release -p flotilla-signatures --example compare -- SIGNATURES`

use alloy_primitives::{Signature, U256};
use flotilla_protocol::recover_key;
use flotilla_signatures::{Signed, propose_keys, recover_keys, scalar::to_bytes};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::{error::Error, hint::black_box, iter::repeat_with, time::Duration};

const BATCH: usize = 100;

fn main() -> Result<(), Box<dyn Error>> {
    let count: usize = std::env::args().nth(1).ok_or("usage: SIGNATURES")?.parse()?;
    let alone = |(signature, hash): &Signed| recover_key(signature, *hash);
    let valid = Vec::from_iter(repeat_with(random).filter(|signed| alone(signed).is_some()).take(2_048));
    time("libsecp256k1", valid.len(), || valid.iter().for_each(|signed| _ = black_box(alone(signed))));
    for size in [2, 8, 16, 32, 128] {
        let run = || valid.chunks(size).for_each(|batch| _ = black_box(recover_keys(batch)));
        time(&format!("batches of {size}"), valid.len(), run);
    }

    // The lanes must give every key themselves: a fallback here would hide a wrong sum.
    let compare = |_| {
        let batch = Vec::from_iter(repeat_with(random).take(BATCH));
        let proposed = Vec::from_iter(propose_keys(&batch).into_iter().map(|key| key.map(to_bytes)));
        assert_eq!(proposed, Vec::from_iter(batch.iter().map(alone)), "{batch:?}");
        proposed.iter().flatten().count()
    };
    let keys: usize = (0..count / BATCH).into_par_iter().map(compare).sum();
    println!("{keys} equal keys, and {} signatures with no key in either", count / BATCH * BATCH - keys);
    Ok(())
}

/// Half of these name a point, and each of those is a true signature of some key.
fn random() -> Signed {
    let word = || U256::from_limbs(rand::random());
    (Signature::new(word(), word() >> 1, rand::random()), word().into())
}

fn time(name: &str, count: usize, run: impl Fn()) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("a positive time");
    let lap = |_| {
        let began = now();
        run();
        (now() - began).as_secs_f64() * 1e6 / count as f64
    };
    let mut laps = Vec::from_iter((0..9).map(lap));
    laps.sort_by(f64::total_cmp);
    println!("{name:>16}: {:5.1} us of CPU each, the median of 9", laps[4]);
}
