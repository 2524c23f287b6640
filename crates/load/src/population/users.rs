//! Each user's key and chains.

use super::Population;
use crate::keys::{Secret, Wallet};
use alloy_primitives::Address;
use flotilla_protocol::{Chain, ChainSet};
use rayon::prelude::*;

const BATCH: u32 = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct User {
    pub address: Address,
    pub home: Chain,
    /// The home chain and the others on which the user has native coin.
    pub chains: ChainSet,
}

pub struct Users {
    first: Secret,
    pub all: Vec<User>,
}

impl Users {
    /// Takes a microsecond or two a user, spread over all cores.
    pub fn derive(population: &Population) -> Self {
        let first = Secret::derive("users", population.seed);
        let weights = ChainWeights::new(population.chains, population.chain_skew);
        let user = |(number, address): (u32, Address)| {
            let mut random = SplitMix::new(population.seed, number.into());
            let home = weights.draw(ChainSet::EMPTY, random.next());
            let mut chains = ChainSet::only(home);
            while chains.len() < population.span.into() {
                chains.insert(weights.draw(chains, random.next()));
            }
            User { address, home, chains }
        };
        let batch = |batch: u32| {
            let start = batch * BATCH;
            let addresses = first.plus(start.into()).addresses(BATCH.min(population.users - start) as usize);
            (start..).zip(addresses).map(user)
        };
        Self {
            first,
            all: (0..population.users.div_ceil(BATCH)).into_par_iter().flat_map_iter(batch).collect(),
        }
    }

    pub fn wallet(&self, number: u32) -> Wallet {
        Wallet { address: self.all[number as usize].address, secret: self.first.plus(number.into()) }
    }
}

/// Zipf weights of the chains, chain 1 first. They are integers so that all machines draw alike.
pub struct ChainWeights {
    weights: Vec<(Chain, u64)>,
    total: u64,
}

impl ChainWeights {
    pub fn new(chains: u8, skew: f64) -> Self {
        let weigh =
            |chain: Chain| (chain, (1e6 / f64::from(chain.number()).powf(skew)).round().max(1.0) as u64);
        let weights: Vec<_> = ChainSet::first(chains).iter().map(weigh).collect();
        Self { total: weights.iter().map(|(_, weight)| weight).sum(), weights }
    }

    pub fn share(&self, chain: Chain) -> f64 {
        self.weights.get(chain.index()).map_or(0.0, |(_, weight)| *weight as f64 / self.total as f64)
    }

    pub fn largest_share(&self) -> f64 {
        self.weights.first().map_or(0.0, |(chain, _)| self.share(*chain))
    }

    /// A chain outside `taken`, which must leave one.
    pub fn draw(&self, taken: ChainSet, random: u64) -> Chain {
        let mut point =
            random % (self.total - taken.iter().map(|chain| self.weights[chain.index()].1).sum::<u64>());
        for &(chain, weight) in self.weights.iter().filter(|(chain, _)| !taken.contains(*chain)) {
            match point.checked_sub(weight) {
                Some(rest) => point = rest,
                None => return chain,
            }
        }
        unreachable!("the point is below the sum of the weights")
    }
}

/// SplitMix64. Genesis must not change with the release of a library, as `rand`'s generators may.
pub(super) struct SplitMix(u64);

impl SplitMix {
    pub fn new(seed: u64, stream: u64) -> Self {
        Self(Self(Self(seed).next() ^ stream).next())
    }

    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }
}
