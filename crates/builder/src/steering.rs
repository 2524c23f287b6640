//! Fetches together the keys of calls that steer each other's. No I/O.
//!
//! When a contract's hot state picks its cold keys, the key that a call has missed is of no use once another call has
//! run. Fetching on demand then serves one call for each round trip. So a lane's calls that keep missing are run one
//! after another, as if every missing key were absent. If that gives most other keys than they missed, they wait for
//! those in a convoy, which keeps the order. Only timing depends on this.

use crate::pool::{Pool, Ticket};
use flotilla_engine::{Clock, Engine};
use flotilla_machine::{Budget, Env, Machine};
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use flotilla_view::ChainKey;
use foldhash::HashMap;
use std::{
    collections::{BTreeMap, BTreeSet},
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

/// A lane is tried once so many of its senders miss keys again in one frame.
const LEAST_REPEATS: usize = 3;
/// For all of one frame's runs.
const TIME: Duration = Duration::from_millis(3);
/// Runs that form no convoy are followed by a rest of this many times their length.
const REST: u32 = 16;
const PRECOMPILE_GAS: u64 = 10_000;
/// A call that lacks more keys than this is of another kind.
const MAX_KEYS: usize = 32;

pub struct Steering {
    machine: Machine,
    clock: Clock,
    rests_until: Duration,
}

/// The state after some runs, in which no key is missing.
struct Assumed<'a, S>(&'a S, HashMap<ChainKey, Value>);

impl<S: StateReader> StateReader for Assumed<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        Some(self.1.get(&(chain, *key)).cloned().or_else(|| self.0.get(chain, key)).unwrap_or_default())
    }
}

impl Steering {
    pub fn new(clock: Clock) -> Self {
        Self { machine: Machine::default(), clock, rests_until: Duration::ZERO }
    }

    /// In `missing`, replaces the members of each convoy that it forms with their leader.
    pub fn form_convoys(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        engine: &mut Engine,
        pool: &mut Pool,
        missing: &mut Vec<(Ticket, Vec<ChainKey>)>,
    ) {
        let mut repeats = BTreeMap::<_, usize>::new();
        for first in missing.iter().filter_map(|(ticket, _)| pool.first(*ticket)) {
            *repeats.entry(first.lane).or_default() += usize::from(first.rounds() > 1 && !first.is_long);
        }
        repeats.retain(|_, count| *count >= LEAST_REPEATS);
        let started = (!repeats.is_empty()).then(|| self.clock.now());
        let Some(started) = started.filter(|now| *now >= self.rests_until) else { return };
        let (deadline, mut rest) = (started + TIME, REST);
        for lane in repeats.into_keys() {
            let is_member = |ticket: &Ticket| pool.first(*ticket).is_some_and(|first| first.lane == lane);
            let members = missing.iter().filter(|(ticket, _)| is_member(ticket));
            let mut missed = BTreeMap::from_iter(members.map(|(ticket, keys)| (*ticket, keys)));
            let calls = pool.calls_of(missed.keys().copied(), lane);

            let (mut assumed, mut keys) = (Assumed(state, HashMap::default()), BTreeSet::new());
            let (mut compared, mut steered) = (0, 0);
            for (ticket, call) in &calls {
                if self.clock.has_reached(deadline) {
                    break;
                }
                let Some(lacking) = self.run(env, &mut assumed, call, deadline) else { continue };
                // Whatever it assumes of a missing key, a call on the same state reaches the same first one.
                if let Some(own) = missed.remove(ticket) {
                    compared += 1;
                    steered += usize::from(!own.iter().any(|it| lacking.contains(it)));
                }
                keys.extend(lacking);
            }
            if 2 * steered > compared {
                let (leader, first) = calls[0];
                engine.stop_guessing(first);
                let own = missing.extract_if(.., |(ticket, _)| is_member(ticket));
                keys.extend(own.filter(|(ticket, _)| *ticket == leader).flat_map(|(_, keys)| keys));
                let mut listed = BTreeSet::from([leader]);
                let followers =
                    calls.iter().map(|(ticket, _)| *ticket).filter(|it| listed.insert(*it)).collect();
                pool.form_convoy(lane, leader, followers, keys.len());
                missing.push((leader, keys.into_iter().collect()));
                metrics::counter!("flotilla_builder_convoys_total").increment(1);
                rest = 0;
            }
        }
        self.rests_until = started + rest * (self.clock.now() - started).min(TIME);
    }

    /// The keys that the call touches and the true state lacks, if it has a result in time.
    fn run(
        &mut self,
        env: &Env,
        state: &mut Assumed<impl StateReader>,
        call: &Transaction,
        deadline: Duration,
    ) -> Option<Vec<ChainKey>> {
        let is_spent = || self.clock.has_reached(deadline);
        let budget = Budget { is_spent: &is_spent, precompile_gas: PRECOMPILE_GAS };
        let run = AssertUnwindSafe(|| self.machine.execute_within(env, state, call, budget));
        let access = catch_unwind(run).ok()?.ok()??.access;
        state.1.extend(access.writes().map(|(chain, key, value)| ((chain, *key), value.clone())));
        let touched = access.touches.iter().map(|touch| (touch.chain, touch.key));
        let lacking = Vec::from_iter(touched.filter(|(chain, key)| state.0.get(*chain, key).is_none()));
        (lacking.len() <= MAX_KEYS).then_some(lacking)
    }
}
