//! Replaying stored blocks on stored state, for what no table has.

use super::Store;
use crate::{Error, verify::Wrong};
use alloy_primitives::B256;
use flotilla_gateway::{HistoryError, Need, Outlook, Payment, SlotPayments};
use flotilla_index::replay_payments;
use flotilla_protocol::{Chain, RecordHeader, Shard, Slot};
use flotilla_trie::Transition;
use flotilla_verifier::{Invalid, Witnessed};
use rayon::prelude::*;
use std::sync::Arc;

/// No payment of coin costs less. Any other is a log.
const LEAST_PAYMENT_GAS: u64 = 5_000;

fn outlook(header: &RecordHeader, most: u64) -> Outlook {
    Outlook { record: header.hash(), parent: header.env.parent, most }
}

fn fill(slot: &mut SlotPayments, by_chain: Vec<Vec<Payment>>) -> Result<(), HistoryError> {
    Ok(by_chain.into_iter().try_for_each(|payments| slot.push(&payments))?)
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
    pub(crate) fn keep_payments(&self, header: &RecordHeader, by_chain: Vec<Vec<Payment>>) {
        // They are in memory already, so they wait for no turn.
        let open = || Ok((outlook(header, 0), |slot: &mut _| fill(slot, by_chain)));
        if let Err(error) = self.payments.get_or_read((header.slot(), Need::Now), open) {
            tracing::warn!(%error, "a block's payments will take another replay");
        }
    }

    pub(super) fn payments_in(
        &self,
        slot: Slot,
        need: Need,
    ) -> Result<Option<Arc<SlotPayments>>, HistoryError> {
        self.payments.get_or_read((slot, need), || {
            let header = self.final_header(slot)?.ok_or(Error::Incomplete(slot))?.record;
            let chains = Vec::from_iter(self.scope.chains.iter());
            let totals = chains.iter().map(|chain| header.blocks[chain.index()].totals);
            let outlook = outlook(&header, totals.map(|it| it.logs + it.gas_used / LEAST_PAYMENT_GAS).sum());
            let replay = move |slot: &mut _| {
                let of = |chain| {
                    self.replay(&header, chain, |it| Ok(replay_payments(&self.scope.params, &header, it)?.1))
                };
                fill(slot, chains.into_par_iter().map(of).collect::<Result<_, _>>()?)
            };
            Ok((outlook, replay))
        })
    }
}
