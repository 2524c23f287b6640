//! The value of a watched key that no slot has touched. A proof at any slot of its watch gives that.
//!
//! Gateways prove only their last few slots, and an attester may be far behind those. It then takes a proof at the
//! gateway's slot, and checks it on getting there. If the gateway gives none, the archive does, which is much slower.

use super::Audit;
use crate::{
    Error, Result,
    deployment::connect,
    escape::{proved_with, witnesses_from},
};
use alloy_eips::BlockNumberOrTag::Finalized;
use alloy_primitives::{B256, keccak256};
use flotilla_exports::Tip;
use flotilla_protocol::{Chain, Key, MAX_SHARD_BITS, Shard, Slot, Value};
use flotilla_trie::{Accesses, combine};
use std::collections::{BTreeSet, HashMap};

pub(super) enum Held {
    Proved(Value),
    /// It can be checked once the block with this number is verified.
    Claimed(Value, Slot),
}

impl Held {
    pub fn proved(self) -> Result<Value> {
        match self {
            Self::Proved(value) => Ok(value),
            Self::Claimed(_, until) => Err(Error::Unproved(until)),
        }
    }
}

/// A key's value after a slot, if that slot has these roots.
#[derive(Clone)]
struct Claim {
    slot: Slot,
    state_roots: B256,
    value: Value,
}

#[derive(Default)]
pub(super) struct Proofs {
    ahead: HashMap<(Chain, Key), Claim>,
    /// Those for which the gateway gave nothing.
    wanted: BTreeSet<(Chain, Key)>,
}

/// A key's value, if these witnesses of some keys prove it under this root.
fn proven(
    chain: Chain,
    witnesses: &[impl AsRef<[u8]>],
    accesses: &Accesses,
    key: Key,
    root: B256,
) -> Option<Value> {
    let bits = (0..=MAX_SHARD_BITS).find(|bits| 1 << bits == witnesses.len())?;
    let verify = |(shard, witness)| flotilla_trie::verify(shard, witness, accesses).ok();
    let witnesses = witnesses.iter().map(AsRef::as_ref);
    let shards: Vec<_> = Shard::all(chain, bits).zip(witnesses).map(verify).collect::<Option<_>>()?;
    let is_rooted = combine(&Vec::from_iter(shards.iter().map(|shard| shard.before))) == root;
    let (_, value) = shards.into_iter().flat_map(|shard| shard.old).find(|(other, _)| *other == key)?;
    is_rooted.then_some(value)
}

impl Audit {
    /// For a key that no slot has touched from the end of `since` to the tip.
    pub(super) fn prove(&self, chain: Chain, key: Key, since: Slot, tip: &Tip) -> Result<Held> {
        let kept = self.proofs.lock().ahead.get(&(chain, key)).filter(|claim| claim.slot >= since).cloned();
        let claim =
            kept.map_or_else(|| self.ask_gateway(chain, key, since, tip), Ok).inspect_err(|error| {
                self.proofs
                    .lock()
                    .wanted
                    .extend((!matches!(error, Error::FalseProof)).then_some((chain, key)));
            })?;
        if claim.slot > tip.slot() {
            let held = Held::Claimed(claim.value.clone(), self.number(claim.slot));
            self.proofs.lock().ahead.insert((chain, key), claim);
            return Ok(held);
        }
        self.proofs.lock().ahead.remove(&(chain, key));
        if self.sealed(claim.slot)?.state_roots != claim.state_roots {
            return Err(Error::FalseProof);
        }
        self.note(chain, key, since, &claim.value).map(|()| Held::Proved(claim.value))
    }

    fn note(&self, chain: Chain, key: Key, since: Slot, value: &Value) -> Result<()> {
        let mut batch = self.notes.batch();
        batch.value(chain, &key, since, value);
        batch.commit()
    }

    fn ask_gateway(&self, chain: Chain, key: Key, since: Slot, tip: &Tip) -> Result<Claim> {
        let gateway = connect(&self.witnesses.gateway, chain);
        let claim = |slot, roots: &[B256]| {
            let witnesses = witnesses_from(&gateway, self.number(slot), key)?;
            let root = *roots.get(chain.index()).ok_or(Error::FalseProof)?;
            let value = proven(chain, &witnesses, &proved_with(key), key, root).ok_or(Error::FalseProof)?;
            Ok(Claim { slot, state_roots: keccak256(roots.concat()), value })
        };
        match claim(tip.slot(), &tip.roots) {
            Err(refusal @ Error::Request { .. }) => {
                let newest = gateway.slot(Finalized)?;
                let slot = self.params.first_block.slot(newest.slot.to()).filter(|slot| *slot >= since);
                claim(slot.ok_or(refusal)?, &newest.state_roots())
            }
            outcome => outcome,
        }
    }

    /// Each key loads a shard, so no request waits for this, and the gateway may yet be first.
    pub(super) fn prove_from_archive(&self) -> Result<()> {
        let next = || self.proofs.lock().wanted.pop_first();
        while let Some((chain, key)) = next() {
            // In this order, as in `value`.
            let tip = self.tip.lock().clone();
            let since = self.since(&self.watches.lock().accounts, chain, key);
            let Some(since) = since.filter(|since| *since <= tip.slot()) else { continue };
            if self.noted(chain, &key, since, since)?.is_none() {
                let (past, root) = (&self.custody.past, tip.roots[chain.index()]);
                let roots = past.roots(tip.slot())?;
                let roots = roots.as_ref().and_then(|all| all.get(chain.index())).ok_or(Error::FalseProof)?;
                let witnesses = past.prove(chain, tip.slot(), roots, key)?;
                let value = proven(chain, &witnesses, &Accesses::reading(&[key]), key, root);
                self.note(chain, key, since, &value.ok_or(Error::FalseProof)?)?;
            }
        }
        Ok(())
    }
}
