//! Replaying stored blocks on stored state, for what no table has.

use super::Store;
use crate::{Error, verify::Wrong};
use alloy_primitives::B256;
use flotilla_gateway::{Payment, SlotPayments};
use flotilla_index::replay_payments;
use flotilla_protocol::{Chain, RecordHeader, Shard, Slot};
use flotilla_trie::Transition;
use flotilla_verifier::{Invalid, Witnessed};
use rayon::prelude::*;
use std::sync::Arc;

fn joined(header: &RecordHeader, by_chain: Vec<Vec<Payment>>) -> SlotPayments {
    SlotPayments { record: header.hash(), parent: header.env.parent, payments: by_chain.concat() }
}

impl Store {
    pub(super) fn replay<T>(
        &self,
        header: &Arc<RecordHeader>,
        chain: Chain,
        replay: impl FnOnce(&Witnessed) -> Result<T, Invalid>,
    ) -> Result<T, Error> {
        let slot = header.slot();
        let block = self.block(header, chain)?.ok_or(Error::Incomplete(slot))?;
        let keys = block.accesses.keys(Shard { chain, bits: 0, index: 0 });
        let old = keys.par_iter().map(|key| Ok((*key, self.value_at(chain, key, slot - 1)?)));
        // The roots were checked when the slot was stored.
        let transition =
            Transition { old: old.collect::<Result<_, Error>>()?, before: B256::ZERO, after: B256::ZERO };
        replay(&Witnessed::new(block, vec![transition]))
            .map_err(|invalid| Error::WrongRecord(slot, Wrong::Invalid(invalid).into()))
    }

    /// So that a watcher which keeps up costs no second replay.
    pub(crate) fn keep_payments(
        &self,
        header: &RecordHeader,
        by_chain: Vec<Vec<Payment>>,
    ) -> Result<(), Error> {
        self.payments.get_or_read(header.slot(), || Ok(joined(header, by_chain))).map(drop)
    }

    pub(super) fn payments_in(&self, slot: Slot) -> Result<Arc<SlotPayments>, Error> {
        self.payments.get_or_read(slot, || {
            let header = self.final_header(slot)?.ok_or(Error::Incomplete(slot))?.record;
            let of = |chain| {
                self.replay(&header, chain, |it| Ok(replay_payments(&self.scope.params, &header, it)?.1))
            };
            let by_chain = Vec::from_iter(self.scope.chains.iter()).into_par_iter().map(of);
            Ok(joined(&header, by_chain.collect::<Result<_, _>>()?))
        })
    }
}
