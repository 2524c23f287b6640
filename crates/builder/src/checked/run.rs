//! One run of a checked frame, and the state that runs add up to.

use flotilla_engine::{Engine, LeftOut, Limits, Load, Order, Outcome};
use flotilla_protocol::{Chain, Changes, Key, SlotEnv, StateReader, Transaction, Value};
use foldhash::HashMap;
use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock},
};

pub struct Run {
    /// The transactions that it executed or refused, by their places in the frame's offer.
    pub places: Range<usize>,
    /// How many it was offered. The rest wait.
    pub offered: usize,
    pub limits: Limits,
    pub outcome: Outcome,
    writes: HashMap<(Chain, Key), Value>,
    pub finding: OnceLock<Finding>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    Agrees,
    /// That need not be a fault: a program does without the code that it stands for.
    LacksKeys,
    Differs,
}

impl Run {
    pub fn new(start: usize, offered: usize, limits: Limits, mut outcome: Outcome) -> Self {
        spell_out(&mut outcome);
        let waiting = outcome.left_out.iter().find(|(_, why)| why.will_return());
        let places = start..start + waiting.map_or(offered, |(place, _)| *place);
        let chains = &outcome.batch.changes;
        let mut writes = HashMap::default();
        writes.reserve(chains.values().map(|changes| changes.writes.len()).sum());
        for (chain, changes) in chains {
            writes.extend(changes.writes.iter().map(|(key, value)| ((*chain, *key), value.clone())));
        }
        Self { places, offered, limits, outcome, writes, finding: OnceLock::new() }
    }

    /// Why the transaction after its last has to wait.
    pub fn obstacle(&self) -> Option<&LeftOut> {
        self.outcome.left_out.iter().map(|(_, why)| why).find(|why| why.will_return())
    }

    /// What is left of a frame's limits after it.
    pub fn leaves(&self, limits: Limits) -> Limits {
        let Outcome { batch, load, .. } = &self.outcome;
        let gas = batch.transactions.iter().map(|included| included.executed.gas_used).sum();
        let load = Load {
            weight: limits.load.weight.saturating_sub(load.weight),
            code_bytes: limits.load.code_bytes.saturating_sub(load.code_bytes),
        };
        Limits { gas: limits.gas.saturating_sub(gas), load, ..limits }
    }

    /// Sets its finding.
    pub fn replay(
        &self,
        plain: &mut Engine,
        before: &(impl StateReader + Sync),
        env: &SlotEnv,
        offer: &[Arc<Transaction>],
    ) {
        let finding =
            replay(plain, (before, env), &offer[self.places.clone()], self.limits.gas, &self.outcome);
        self.finding.get_or_init(|| finding);
    }
}

/// What is checked must be all that is packed. A program would also say what its slots are the hashes of.
fn spell_out(proposal: &mut Outcome) {
    proposal.batch.transactions.iter_mut().for_each(|included| included.rebuild(|_| ()));
}

fn replay(
    plain: &mut Engine,
    (before, env): (&(impl StateReader + Sync), &SlotEnv),
    transactions: &[Arc<Transaction>],
    gas: u64,
    proposal: &Outcome,
) -> Finding {
    let limits = Limits { gas, order: Order::Strict, ..Limits::NONE };
    let Outcome { batch, left_out, .. } = plain.execute(before, env, transactions, limits);
    let refused = proposal.left_out.iter().take_while(|(_, why)| !why.will_return());
    if left_out.iter().any(|(_, why)| matches!(why, LeftOut::Missing(_))) {
        Finding::LacksKeys
    } else if batch == proposal.batch && left_out.iter().eq(refused) {
        Finding::Agrees
    } else {
        Finding::Differs
    }
}

/// Whether the plain machine gives this very outcome for a whole offer, of which none has had to wait.
pub fn is_proven(
    plain: &mut Engine,
    before: (&(impl StateReader + Sync), &SlotEnv),
    offer: &[Arc<Transaction>],
    proposal: &mut Outcome,
) -> bool {
    spell_out(proposal);
    replay(plain, before, offer, u64::MAX, proposal) == Finding::Agrees
}

/// The state after some runs.
pub struct Proposed<'a, S> {
    base: &'a S,
    runs: &'a [OnceLock<Run>],
}

impl<'a, S: StateReader> Proposed<'a, S> {
    pub(super) fn new(base: &'a S, runs: &'a [OnceLock<Run>]) -> Self {
        Self { base, runs }
    }

    fn runs(&self) -> impl DoubleEndedIterator<Item = &'a Run> + use<'a, S> {
        self.runs.iter().filter_map(OnceLock::get)
    }

    /// The changes that one call would have given for all the runs.
    pub(super) fn changes(&self) -> BTreeMap<Chain, Changes> {
        let mut chains = BTreeMap::<Chain, Vec<(&Key, Option<&Value>)>>::new();
        for (chain, Changes { reads, writes }) in self.runs().flat_map(|run| &run.outcome.batch.changes) {
            let touches = chains.entry(*chain).or_default();
            touches.extend(reads.iter().map(|key| (key, None)));
            touches.extend(writes.iter().map(|(key, value)| (key, Some(value))));
        }
        chains.into_iter().map(|(chain, touches)| (chain, self.net(chain, touches))).collect()
    }

    /// `touches` are in the runs' order.
    fn net(&self, chain: Chain, mut touches: Vec<(&Key, Option<&Value>)>) -> Changes {
        touches.sort_by_key(|(key, _)| *key);
        let mut changes = Changes::default();
        for of_key in touches.chunk_by(|a, b| a.0 == b.0) {
            let (key, mut values) = (of_key[0].0, of_key.iter().filter_map(|(_, value)| *value));
            // A key that is not in memory was written blind, and so was absent. Code counts as written regardless.
            let is_restored = |last: &Value| {
                !matches!(key, Key::Code(_)) && self.base.get(chain, key).unwrap_or_default() == *last
            };
            match values.next_back() {
                Some(last) if values.next().is_none() || !is_restored(last) => {
                    changes.writes.push((*key, last.clone()));
                }
                _ => changes.reads.push(*key),
            }
        }
        changes
    }
}

impl<S: StateReader> StateReader for Proposed<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let written = self.runs().rev().find_map(|run| run.writes.get(&(chain, *key)));
        written.cloned().or_else(|| self.base.get(chain, key))
    }

    fn prefetch(&self, keys: &[(Chain, Key)]) {
        self.base.prefetch(keys);
    }
}
