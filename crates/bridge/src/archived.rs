//! What users need of a checkpoint's state, from the archive, when no node runs. The portal checks all of it again.

use crate::{
    BRIDGE, Error, HOME, Result, abi::Checkpoint, contract::Contract, escape::open, rpc::decode_returns,
};
use alloy_primitives::{B256, Log, TxHash, keccak256};
use alloy_sol_types::SolCall;
use flotilla_exports::Past;
use flotilla_protocol::{Chain, ChainRoots, Key, Params, Record, Slot, Value, genesis::Genesis};
use flotilla_trie::Accesses;
use std::{collections::HashMap, ops::ControlFlow, sync::Arc};

pub struct Archived {
    past: Past,
    pub(crate) params: Params,
    contract: Contract,
}

impl Archived {
    pub fn new(past: Past, genesis: &Genesis, params: Params) -> Self {
        Self { past, contract: Contract::of(genesis, &params), params }
    }

    fn slot_of(&self, checkpoint: &Checkpoint) -> Slot {
        self.params.first_block.nearest_slot(checkpoint.slot)
    }

    fn other_history(&self, slot: Slot) -> Error {
        flotilla_exports::Error::OtherHistory(self.params.first_block.number(slot)).into()
    }

    fn roots(&self, checkpoint: &Checkpoint) -> Result<Arc<[ChainRoots]>> {
        let slot = self.slot_of(checkpoint);
        let is_posted =
            |roots: &Arc<[ChainRoots]>| keccak256(after(roots).concat()) == checkpoint.state_roots;
        self.past.roots(slot)?.filter(is_posted).ok_or_else(|| self.other_history(slot))
    }

    pub(crate) fn state_roots(&self, checkpoint: &Checkpoint) -> Result<Vec<B256>> {
        Ok(after(&self.roots(checkpoint)?))
    }

    /// A key's value, and its siblings.
    pub(crate) fn prove(
        &self,
        checkpoint: &Checkpoint,
        chain: Chain,
        key: Key,
    ) -> Result<(Value, Vec<B256>)> {
        let roots = self.roots(checkpoint)?;
        let roots = roots.get(chain.index()).ok_or(Error::NoChain(chain))?;
        let witnesses = self.past.prove(chain, self.slot_of(checkpoint), roots, key)?;
        let witnesses = Vec::from_iter(witnesses.into_iter().map(Into::into));
        open(chain, &witnesses, key, &Accesses::reading(&[key])).ok_or(Error::ProofFormat)
    }

    pub(crate) fn read<C: SolCall>(&self, checkpoint: &Checkpoint, call: &C) -> Result<C::Return> {
        self.reader(checkpoint)(call)
    }

    /// For many calls. It loads the records since the snapshot once, and each word once.
    pub(crate) fn reader<C: SolCall>(&self, checkpoint: &Checkpoint) -> impl FnMut(&C) -> Result<C::Return> {
        let (mut words, mut known) =
            (self.past.words(HOME, BRIDGE, self.slot_of(checkpoint)), HashMap::new());
        move |call| {
            let word = |place| {
                let word = known.get(&place).map_or_else(|| words.get(place), |word| Ok(*word))?;
                known.insert(place, word);
                Ok(word.or_else(|| self.contract.account.storage.get(&place).copied()).unwrap_or_default())
            };
            decode_returns::<C>(&self.contract.call(call.abi_encode().into(), word)?)
        }
    }

    /// A transaction's logs on the bridge's chain. It searches back from the checkpoint, whose hash vouches for each record.
    pub(crate) fn logs_of(&self, checkpoint: &Checkpoint, hash: TxHash) -> Result<Vec<Log>> {
        let mut expected = checkpoint.record_hash;
        let search = |records: Vec<Record>| {
            for Record { header, blocks } in records {
                let other =
                    || flotilla_exports::Error::OtherHistory(self.params.first_block.number(header.slot()));
                if header.hash() != std::mem::replace(&mut expected, header.env.parent) {
                    return Err(other());
                }
                for part in &blocks[&HOME] {
                    let entries = part.decode().map_err(|_| other())?.entries;
                    if let Some(entry) = entries.into_iter().find(|entry| entry.context.hash == hash) {
                        return Ok(ControlFlow::Break(entry.logs));
                    }
                }
            }
            Ok(ControlFlow::Continue(()))
        };
        let logs =
            self.past.scan(HOME, (1..=self.slot_of(checkpoint)).rev(), search).map_err(
                |error| match error {
                    flotilla_exports::Error::Store(cause) if cause.is_loss() => {
                        Error::RecordGone(hash, cause.to_string())
                    }
                    other => other.into(),
                },
            )?;
        let logs = logs.ok_or(Error::NotCheckpointed(hash))?.into_iter();
        Ok(logs.map(|log| Log::new_unchecked(log.address, log.topics, log.data)).collect())
    }
}

fn after(roots: &[ChainRoots]) -> Vec<B256> {
    roots.iter().map(|roots| roots.after).collect()
}
