//! When each transaction is due, who sends it, and of which kind it is.
//!
//! Every lane draws the whole schedule and keeps its own senders' turns. That costs a few dozen nanoseconds
//! a turn, and keeps the skew exact however many lanes there are.

use super::Traffic;
use crate::{
    history::{Micros, SendId},
    population::{ChainWeights, Population},
    workload::{Call, Mix, Phase, Workload},
};
use flotilla_protocol::Chain;
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::Xoshiro256PlusPlus,
};
use rand_distr::Zipf;
use std::sync::Arc;

pub type Random = Xoshiro256PlusPlus;

/// A phase's distributions.
pub struct PhasePlan {
    pub start: Micros,
    first_id: SendId,
    pub senders: Zipf<f64>,
    pub recipients: Zipf<f64>,
    pub chains: ChainWeights,
    mix: WeightedIndex<f64>,
    /// By home chain, the chance to keep a drawn sender. It is below 1 only where the phase's `chain_skew`
    /// is not the population's.
    keep: Vec<f64>,
    /// By mix, for those of kind `call`.
    pub calls: Vec<Option<CallPlan>>,
}

pub struct CallPlan {
    pub call: Call,
    /// Calls to one function of one contract share a `$sequence`, in all phases.
    counter: usize,
}

pub struct Turn {
    pub id: SendId,
    pub scheduled: Micros,
    pub phase: usize,
    pub mix: usize,
    pub user: u32,
    /// The chain that the transaction is signed for.
    pub home: Chain,
    /// Decides everything else about it.
    pub seed: u64,
    /// For a call, its number among those to its function, from 1.
    pub sequence: u64,
}

impl PhasePlan {
    pub fn all(workload: &Workload, population: &Population) -> Vec<Self> {
        let homes = ChainWeights::new(population.chains, population.chain_skew);
        let zipf = |skew| Zipf::new(workload.users.into(), skew).expect("the workload is valid");
        let (mut start, mut first_id) = (0, 0);
        let call = |mix: &Mix| {
            let target = mix.target().ok()?;
            let call = workload.deployment.mix_call(mix).expect("the workload is valid");
            Some(CallPlan { call, counter: workload.mixes().position(|other| other.target() == Ok(target))? })
        };
        let plan = |phase: &Phase| {
            let chains = ChainWeights::new(population.chains, phase.chain_skew);
            let wanted = population.all_chains().iter().map(|chain| chains.share(chain) / homes.share(chain));
            let most = wanted.clone().fold(0.0, f64::max);
            let plan = Self {
                start,
                first_id,
                senders: zipf(phase.user_skew),
                recipients: zipf(phase.recipient_skew),
                mix: WeightedIndex::new(phase.mix.iter().map(|mix| mix.share))
                    .expect("the workload is valid"),
                keep: wanted.map(|ratio| (ratio / most).max(0.01)).collect(),
                calls: phase.mix.iter().map(call).collect(),
                chains,
            };
            start += phase.duration();
            first_id += phase.transactions();
            plan
        };
        workload.phases.iter().map(plan).collect()
    }
}

pub struct Schedule {
    traffic: Arc<Traffic>,
    lane: u32,
    lanes: u32,
    random: Random,
    phase: usize,
    next_id: SendId,
    counters: Vec<u64>,
}

impl Schedule {
    pub fn new(traffic: Arc<Traffic>, lane: u32, lanes: u32) -> Self {
        Self {
            random: Random::seed_from_u64(traffic.workload.seed),
            counters: vec![0; traffic.workload.mixes().count()],
            traffic,
            lane,
            lanes,
            phase: 0,
            next_id: 0,
        }
    }
}

impl Iterator for Schedule {
    type Item = Turn;

    fn next(&mut self) -> Option<Turn> {
        let (traffic, random) = (&*self.traffic, &mut self.random);
        let home_of = |user: u32| traffic.users.all[user as usize].home;
        loop {
            let (phase, plan) = (traffic.workload.phases.get(self.phase)?, &traffic.phases[self.phase]);
            let (id, place) = (self.next_id, self.next_id - plan.first_id);
            if place == phase.transactions() {
                self.phase += 1;
                continue;
            }
            self.next_id += 1;
            let reweighted = phase.chain_skew != traffic.population.chain_skew;
            let user = loop {
                let user = plan.senders.sample(random) as u32 - 1;
                if !reweighted || random.random_bool(plan.keep[home_of(user).index()]) {
                    break user;
                }
            };
            let (mix, seed) = (plan.mix.sample(random), random.random());
            let user = if phase.mix[mix].maker { traffic.workload.users - 1 } else { user };
            let sequence = plan.calls[mix].as_ref().map_or(0, |call| {
                self.counters[call.counter] += 1;
                self.counters[call.counter]
            });
            if user % self.lanes == self.lane {
                let scheduled = plan.start + (place as f64 * 1e6 / phase.rate) as Micros;
                let home = phase.mix[mix].named_chain().unwrap_or_else(|| home_of(user));
                return Some(Turn { id, scheduled, phase: self.phase, mix, user, home, seed, sequence });
            }
        }
    }
}
