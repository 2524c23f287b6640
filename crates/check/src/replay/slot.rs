//! Replays one slot on all cores, with exactly the result of a serial replay.
//!
//! The slot is cut into pieces. Each is replayed serially, from the state that the published writes of the
//! pieces before it give. If every frame writes what it published, each piece started from the state that the
//! one before it left. If any does not, all that is thrown away and the slot is replayed as one piece.

use super::{Replay, compare};
use crate::{
    evm::{Network, Outcome},
    findings::{Tally, report},
    record::PublishedFrame,
    signers,
    state::{ChainState, Settled, SlotWrites},
};
use alloy_primitives::{I256, U256};
use flotilla_protocol::{Chain, Key, SlotEnv, Value};
use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc};

/// For each frame whose replay wrote something other than it published, what the replay wrote.
type Corrections = Vec<Option<BTreeMap<Chain, Vec<(Key, Value)>>>>;

impl Replay<'_> {
    /// Leaves the replay's writes in `frames`, and returns them by chain.
    pub(super) fn replay_slot(
        &self,
        env: &SlotEnv,
        frames: &mut [PublishedFrame],
        settled: &[Arc<Settled>],
    ) -> Vec<Arc<SlotWrites>> {
        let pieces = cut(frames, self.method.piece_transactions);
        let published = self.writes_of(&pieces);
        let replay = |(number, frames): (usize, &[PublishedFrame]), tally: &Tally| {
            let state = |(settled, slot): (&Arc<Settled>, &Arc<SlotWrites>)| {
                ChainState::new(settled.clone(), slot.clone(), number)
            };
            let network =
                &mut Network::new(self.evidence.params, env, settled.iter().zip(&published).map(state));
            frames.iter().map(|frame| self.replay_frame(network, env, frame, tally)).collect::<Corrections>()
        };

        let tentative = Tally::default();
        let is_as_published = |piece| replay(piece, &tentative).iter().all(Option::is_none);
        if pieces.into_par_iter().enumerate().with_max_len(1).all(is_as_published) {
            self.tally.add(tentative.finish());
            return published;
        }
        let corrections = replay((0, frames), self.tally);
        for (frame, correction) in frames.iter_mut().zip(corrections) {
            if let Some(writes) = correction {
                frame.writes = writes;
            }
        }
        self.writes_of(&[frames])
    }

    pub(super) fn writes_of(&self, pieces: &[&[PublishedFrame]]) -> Vec<Arc<SlotWrites>> {
        let of_chain = |chain: Chain| {
            let mut slot = SlotWrites::default();
            for (number, frames) in pieces.iter().enumerate() {
                let writes = frames.iter().filter_map(|frame| frame.writes.get(&chain)).flatten();
                writes.for_each(|(key, value)| slot.add(number, *key, value.clone()));
            }
            Arc::new(slot)
        };
        let chains: Vec<Chain> = self.evidence.params.all_chains().iter().collect();
        chains.into_par_iter().with_max_len(1).map(of_chain).collect()
    }

    fn replay_frame(
        &self,
        network: &mut Network,
        SlotEnv { slot, .. }: &SlotEnv,
        frame: &PublishedFrame,
        tally: &Tally,
    ) -> Option<BTreeMap<Chain, Vec<(Key, Value)>>> {
        let number = frame.number;
        // Wrapping arithmetic: the sum is zero exactly if coin was only moved or burned.
        let mut created = U256::ZERO;
        for published in &frame.transactions {
            let entry = &published.at_home().0.entry;
            let place = format_args!("slot {slot}.{number}.{}, {}", entry.rank, entry.context.hash);
            match signers::decode(published, self.signer, self.evidence.params.chain_ids).and_then(
                |transaction| {
                    if entry.is_failed_entry() {
                        network.fail(&transaction)
                    } else {
                        network.execute(&transaction)
                    }
                },
            ) {
                Ok(Outcome { executed, destroyed, slot_reads, cost }) => {
                    *published.replayed.lock() = Some((slot_reads, cost));
                    created += destroyed;
                    compare::transaction(published, &executed, place, tally);
                }
                Err(cause) => report!(tally, InvalidTransaction, "{place}: {cause}"),
            }
        }
        let mut changes = BTreeMap::new();
        for state in network.states() {
            let chain = state.chain();
            let of_chain = state.take_changes(frame.writes.get(&chain).map_or(&[], Vec::as_slice));
            let place = format_args!("slot {slot}.{number}, chain {chain}");
            created += compare::writes(&of_chain, place, tally);
            changes.insert(chain, of_chain);
        }
        if !created.is_zero() {
            report!(tally, SupplyChanged, "slot {slot}.{number}: by {} wei", I256::from_raw(created));
        }
        tally.compared("transactions", frame.transactions.len());
        tally.compared("writes", frame.writes.values().map(Vec::len).sum());

        changes.values().flatten().any(|change| change.claimed != change.after).then(|| {
            let replayed = changes.into_iter().map(|(chain, changes)| {
                (chain, changes.into_iter().map(|change| (change.key, change.after)).collect())
            });
            replayed.collect()
        })
    }
}

fn cut(frames: &[PublishedFrame], transactions: usize) -> Vec<&[PublishedFrame]> {
    let mut in_piece = 0;
    let ends_piece = move |frame: &PublishedFrame| {
        in_piece += frame.transactions.len();
        let is_full = in_piece >= transactions;
        if is_full {
            in_piece = 0;
        }
        is_full
    };
    frames.split_inclusive(ends_piece).collect()
}
