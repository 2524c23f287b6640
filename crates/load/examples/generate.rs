//! CPU cost of making users, genesis and signed transactions, beside libsecp256k1 doing the same the usual way.
//!
//! `cargo run --release -p flotilla-load --example generate -- workloads/tidewater.toml`

use flotilla_load::{Population, Traffic, Workload, keys::Signer, population::Users};
use flotilla_protocol::{ChainIds, Transaction, genesis::GenesisState};
use rustix::time::{ClockId, clock_gettime};
use secp256k1::{Message, SecretKey, ecdsa::RecoverableSignature};
use std::{hint::black_box, time::Duration};

const SAMPLE: u32 = 50_000;

/// `work` gives how many things it did.
fn measure(what: &str, work: impl FnOnce() -> usize) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let start = cpu();
    let count = work();
    println!("{what:<40}{:8.2} µs each, {count} in all", (cpu() - start).as_secs_f64() * 1e6 / count as f64);
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = std::env::args().nth(1).ok_or("give a workload file")?;
    let workload = Workload { seed: rand::random(), ..Workload::read(path.as_ref())? };
    let population = Population::of(&workload, false);
    let traffic = Traffic::new(workload, population.clone())?;
    let wallets: Vec<_> = (0..SAMPLE).map(|user| traffic.users.wallet(user % population.users)).collect();
    let keys = wallets.iter().map(|wallet| SecretKey::from_secret_bytes(wallet.secret.to_bytes().0));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;

    measure("user, with address and chains", || Users::derive(&population).all.len());
    measure("public key by libsecp256k1", || {
        keys.iter().map(SecretKey::public_key).map(black_box).collect::<Vec<_>>().len()
    });
    let mut signer = Signer::new(population.seed);
    measure("signature", || {
        black_box(
            wallets
                .iter()
                .map(|wallet| signer.sign(wallet.secret, wallet.address.into_word()))
                .collect::<Vec<_>>(),
        )
        .len()
    });
    measure("signature by libsecp256k1", || {
        let sign = |key| RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest([7; 32]), key);
        black_box(keys.iter().map(sign).collect::<Vec<_>>()).len()
    });

    let state = population.state(population.genesis(None, &[])?);
    measure("genesis key, users included", || {
        let mut count = 0;
        for chain in population.all_chains().iter() {
            state.produce_all(chain, &mut |_, _| count += 1);
        }
        count
    });
    let mut made = Vec::new();
    measure("signed transaction", || {
        made.extend(traffic.lane(0, 1).take(SAMPLE as usize).map(|generated| generated.signed));
        made.len()
    });
    for signed in &made {
        assert_eq!(Transaction::recover(signed.raw.clone(), ChainIds::TEST)?.signer, signed.signer);
    }
    println!(
        "{} bytes a transaction",
        made.iter().map(|signed| signed.raw.len()).sum::<usize>() / made.len()
    );
    Ok(())
}
