//! Probe transactions, which write their own id on every chain that they touch.

use super::Shared;
use crate::{
    contracts::{Contract, markCall},
    history::{Class, Micros, Plan},
    keys::Wallet,
    traffic::{Generated, Lane, Unsigned},
};
use alloy_primitives::U256;
use flotilla_protocol::{Chain, ChainSet};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};

/// What the prober goes by among a lane's users.
pub const PROBER: u32 = u32::MAX;
/// The prober's nonce here tells a later run that the cluster has been used.
pub const FIRST_PROBE_HOME: Chain = Chain::new(1).expect("1 is a chain");
const INTERVAL: Micros = 50_000;
const FAIL_SHARE: f64 = 0.1;

pub struct Prober {
    pub next_due: Micros,
    wallet: Wallet,
    random: Xoshiro256PlusPlus,
}

impl Prober {
    pub fn new(shared: &Shared) -> Self {
        let generator = shared.header.generator;
        let random = Xoshiro256PlusPlus::seed_from_u64(shared.traffic.workload.seed ^ u64::from(generator));
        Self { next_due: 0, wallet: shared.traffic.population.prober(generator), random }
    }

    pub fn next(&mut self, shared: &Shared, lane: &mut Lane) -> Generated {
        let (id, scheduled) = (shared.extra_id(), self.next_due);
        self.next_due += INTERVAL;
        let mut chains: Vec<Chain> = shared.traffic.population.all_chains().iter().collect();
        if scheduled > 0 {
            chains.shuffle(&mut self.random);
        }
        chains.truncate(self.random.random_range(2..=5));
        let (home, far) = (chains[0], chains[1..].iter().copied().collect::<ChainSet>());
        let reject = self.random.random_bool(FAIL_SHARE);
        let chain_ids =
            far.iter().map(|chain| U256::from(chain.id(shared.traffic.population.chain_ids))).collect();
        let call = markCall { id: shared.probe_mark(id), chainIds: chain_ids, reject };
        let unsigned = Unsigned::call(home, Contract::Probe.address(), call, 600_000).declaring(far);
        let signed = lane.sign(PROBER, self.wallet, unsigned);
        shared.probes.push(id, &signed);
        let plan = if reject { Plan::Fail } else { Plan::Succeed };
        Generated {
            id,
            scheduled,
            user: PROBER,
            class: Class::Probe,
            plan,
            signed,
            key: 0,
            is_priority: false,
        }
    }
}
