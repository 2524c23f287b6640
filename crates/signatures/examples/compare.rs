//! Times recovery in lanes beside libsecp256k1, then checks it on fresh signatures: RANDOM ones against libsecp256k1,
//! and SIGNED ones against the keys that made them, which takes a third as long.
//!
//! `cargo run --release -p flotilla-signatures --example compare -- RANDOM SIGNED`

use alloy_primitives::{B256, Signature, U256};
use ark_ec::{CurveGroup, PrimeGroup};
use ark_ff::batch_inversion;
use ark_secp256k1::{Affine, Fr, Projective};
use flotilla_protocol::recover_key;
use flotilla_signatures::{
    Signed, propose_keys, recover_keys,
    scalar::{ORDER, of_hash, to_bytes, word},
};
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::{error::Error, hint::black_box, iter::repeat_with, time::Duration};

const BATCH: usize = 100;

fn main() -> Result<(), Box<dyn Error>> {
    let counts = std::env::args().skip(1).map(|count| count.parse()).collect::<Result<Vec<usize>, _>>()?;
    let [count, signed] = counts[..] else { return Err("usage: RANDOM SIGNED".into()) };
    let alone = |(signature, hash): &Signed| recover_key(signature, *hash);
    let valid = Vec::from_iter(repeat_with(random).filter(|signed| alone(signed).is_some()).take(2_048));
    if propose_keys(&valid).iter().all(Option::is_none) {
        return Err("the lanes gave no key: this processor must have AVX2 and FMA".into());
    }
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

    let pairs = Vec::from_iter(repeat_with(key_pair).take(4_096));
    (0..signed / BATCH).into_par_iter().for_each(|_| {
        let (batch, keys) = sign_batch(&pairs);
        assert_eq!(propose_keys(&batch), keys, "{batch:?}");
    });
    println!("{} signatures gave the keys that made them", signed / BATCH * BATCH);
    Ok(())
}

fn key_pair() -> (Fr, Affine) {
    let secret = of_hash(B256::new(rand::random()));
    (secret, (Projective::generator() * secret).into_affine())
}

/// Signs random hashes with some of `pairs`. Each nonce is the last plus one of them, so its point takes one addition.
fn sign_batch(pairs: &[(Fr, Affine)]) -> (Vec<Signed>, Vec<Option<Affine>>) {
    let any = || *pairs.choose(&mut rand::rng()).expect("there are pairs");
    let (mut nonce, mut point) = (Fr::from(0), Projective::default());
    let mut step = || {
        let (more, its_point) = any();
        (nonce, point) = (nonce + more, point + its_point);
        (nonce, point)
    };
    // The first few sums could repeat between batches.
    let (mut inverses, points): (Vec<_>, Vec<_>) = repeat_with(&mut step).skip(8).take(BATCH).unzip();
    batch_inversion(&mut inverses);
    let sign = |(point, inverse): (Affine, Fr)| {
        let ((secret, key), hash, r) = (any(), B256::new(rand::random()), word(point.x));
        let s = word(inverse * (of_hash(hash) + of_hash(r.into()) * secret));
        let signature = Signature::new(r, s.min(ORDER - s), word(point.y).bit(0) != (s > ORDER >> 1));
        ((signature, hash), Some(key))
    };
    Projective::normalize_batch(&points).into_iter().zip(inverses).map(sign).unzip()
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
