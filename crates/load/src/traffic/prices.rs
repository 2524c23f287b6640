//! The newest price that the generator has seen for each pool.

use crate::{
    contracts::{Swap, Sync},
    population::Population,
    workload::Pool,
};
use alloy_primitives::{Address, B256, U256};
use alloy_sol_types::SolEvent;
use flotilla_protocol::Chain;
use parking_lot::Mutex;

pub struct Prices {
    /// By chain index.
    pools: Vec<Vec<Watched>>,
}

struct Watched {
    pool: Pool,
    address: Address,
    /// Where it was seen, and token 0's price in token 1.
    newest: Mutex<(Position, f64)>,
}

/// A receipt's branch, slot and index, which order receipts of one chain by age.
pub type Position = (u64, u64, u32);

impl Prices {
    pub(super) fn new(population: &Population) -> Self {
        let watch = |pool: Pool| Watched {
            pool,
            address: pool.address(population.uniswap),
            newest: Mutex::new((Position::default(), 1.0)),
        };
        let on_chain = |chain| population.pools_on(chain).into_iter().map(watch).collect();
        Self { pools: population.all_chains().iter().map(on_chain).collect() }
    }

    /// Learns from one log of a receipt, if it is a pool's.
    pub fn observe(&self, chain: Chain, position: Position, address: Address, topics: &[B256], data: &[u8]) {
        let word =
            |index: usize| Some(f64::from(U256::from_be_slice(data.get(32 * index..32 * index + 32)?)));
        let price = match topics.first() {
            Some(&Sync::SIGNATURE_HASH) => {
                word(0).zip(word(1)).map(|(reserve0, reserve1)| reserve1 / reserve0)
            }
            Some(&Swap::SIGNATURE_HASH) => word(2).map(|root| (root / 2f64.powi(96)).powi(2)),
            _ => None,
        };
        let Some(price) = price.filter(|price| price.is_normal()) else { return };
        if let Some(watched) = self.on(chain).find(|watched| watched.address == address) {
            let mut newest = watched.newest.lock();
            if position >= newest.0 {
                *newest = (position, price);
            }
        }
    }

    /// How much `token_out` one unit of `token_in` buys, before fees.
    pub fn rate(&self, pool: Pool, token_in: Address, token_out: Address) -> f64 {
        let watched = self.on(pool.chain).find(|watched| watched.pool == pool);
        let price = watched.map_or(1.0, |watched| watched.newest.lock().1);
        if token_in < token_out { price } else { 1.0 / price }
    }

    fn on(&self, chain: Chain) -> impl Iterator<Item = &Watched> {
        self.pools.get(chain.index()).into_iter().flatten()
    }
}
