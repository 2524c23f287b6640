//! Predicts keys with the machine, for targets that no whole program covers and whose callers keep missing some.
//!
//! Each such transaction would otherwise be offered twice, and hold up its sender's later ones for a round trip. The run sees
//! only signposts, and names whatever else it reads. A key that two signers in a row have lacked becomes a signpost.

use super::Map;
use crate::{
    LeftOut,
    parallel::{Contract, target},
};
use alloy_primitives::Address;
use flotilla_machine::{Budget, Error, Machine};
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use foldhash::HashMap;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// A target has many misses in a call if they are one in so many of the offer, and more than one.
const MANY: usize = 16;
/// Such a call adds the first figure to its score, and every call takes one off. At the second, it is rehearsed.
const SCORES: (u32, u32) = (4, 100);
/// For all of one group's runs.
const TIME: Duration = Duration::from_micros(500);
const PRECOMPILE_GAS: u64 = 3_000;
/// How many targets' last runs a scout remembers, and how many keys of each.
const MAX_REMEMBERED: usize = 256;

/// Each target's score, unless that is zero.
#[derive(Default)]
pub struct Misses(HashMap<Contract, u32>);

impl Misses {
    /// Gives the targets that scouts are to rehearse from now on.
    pub fn after_call(&mut self, offer: &[Arc<Transaction>], left_out: &[(usize, LeftOut)]) -> Vec<Contract> {
        let (many, mut counts) = ((offer.len() / MANY).max(2), HashMap::<Contract, usize>::default());
        for (index, why) in left_out.iter().take_while(|_| left_out.len() >= many) {
            if matches!(why, LeftOut::Missing(_)) {
                *counts.entry(target(&offer[*index])).or_default() += 1;
            }
        }
        self.0.retain(|_, score| std::mem::replace(score, *score - 1) > 1);
        for (target, _) in counts.into_iter().filter(|(_, count)| *count >= many) {
            *self.0.entry(target).or_default() += SCORES.0;
        }
        self.0.extract_if(|_, score| *score >= SCORES.1).map(|(target, _)| target).collect()
    }
}

/// For each target, the signer of its last run and the keys which that lacked, in ascending order.
#[derive(Default)]
pub struct Rehearsals(HashMap<Contract, (Address, Vec<(Chain, Key)>)>);

impl Rehearsals {
    /// `started` is when its group's first run began, if one has.
    pub(super) fn keys(
        &mut self,
        (map, machine): (&Map, &mut Machine),
        transaction: &Transaction,
        started: &mut Option<Instant>,
    ) -> Option<&[(Chain, Key)]> {
        let started = *started.get_or_insert_with(Instant::now);
        let is_spent = || started.elapsed() >= TIME;
        let env = map.atlas.env.as_ref().filter(|_| !is_spent())?;
        let budget = Budget { is_spent: &is_spent, precompile_gas: PRECOMPILE_GAS };
        let Err(Error::Missing(mut keys)) = machine.execute_within(env, map, transaction, budget) else {
            return None;
        };
        keys.truncate(MAX_REMEMBERED);
        if self.0.len() > MAX_REMEMBERED {
            self.0.clear();
        }
        let (signer, lacked) = self.0.entry(target(transaction)).or_default();
        if std::mem::replace(signer, transaction.signer) != transaction.signer {
            keys.iter()
                .filter(|key| lacked.binary_search(key).is_ok())
                .for_each(|key| _ = map.signpost(*key));
        }
        *lacked = keys;
        Some(lacked)
    }
}

impl StateReader for Map<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let value = self.atlas.signposts.get(&(chain, *key))?;
        // A signer's account would have a stale nonce.
        (!matches!(key, Key::Account(_)) || value.as_account().code_hash.is_some()).then(|| value.clone())
    }
}
