//! What must run again to trace transactions. A record holds each frame's net writes, so a replay can start at
//! any frame, and only on the chains that the frame's calls connect.

use crate::{error::RpcError, mirror::State};
use alloy_primitives::TxHash;
use flotilla_machine::Access;
use flotilla_protocol::{
    Chain, ChainIds, ChainSet, Entry, EntryKind, Key, Part, Record, StateReader, Transaction, Value,
};
use flotilla_view::ChainKey;
use std::collections::BTreeMap;

/// Moves forward through one slot.
pub struct Replay {
    ids: ChainIds,
    record: Record,
    applied: BTreeMap<Chain, Applied>,
}

/// How much of one chain's block the state has taken in.
#[derive(Default)]
struct Applied {
    parts: usize,
    logs: u64,
}

/// The work in one frame.
pub struct Plan {
    /// Newest first.
    pub stack: Vec<Rerun>,
    /// Keys that the frame used on those transactions' chains, to be fetched together.
    pub keys: Vec<ChainKey>,
}

pub struct Rerun {
    pub transaction: Transaction,
    pub is_failed_entry: bool,
    /// Otherwise it only leads up to one that is.
    pub is_traced: bool,
    /// How many logs came before it in the block of each chain that it touched.
    pub earlier_logs: BTreeMap<Chain, u64>,
}

/// What reruns have overwritten. They may be only some of a frame's transactions, so its net writes need not cover theirs.
#[derive(Default)]
pub struct Undo(Vec<(ChainKey, Value)>);

impl Undo {
    pub fn commit(&mut self, state: &mut State, access: &Access) -> Result<(), flotilla_machine::Error> {
        // Code is kept by its hash, so it can stay.
        let written =
            access.touches.iter().filter(|touch| touch.after.is_some() && !matches!(touch.key, Key::Code(_)));
        self.0.extend(written.map(|touch| ((touch.chain, touch.key), touch.before.clone())));
        let tipped = access.tip.iter().map(|tip| (tip.chain, tip.key()));
        self.0.extend(tipped.filter_map(|(chain, key)| Some(((chain, key), state.get(chain, &key)?))));
        state.commit(access)
    }

    pub fn roll_back(self, state: &mut State) {
        self.0.into_iter().rev().for_each(|((chain, key), value)| state.set(chain, key, value));
    }
}

impl Replay {
    pub fn new(record: Record, ids: ChainIds) -> Self {
        Self { ids, record, applied: BTreeMap::new() }
    }

    /// Plans to trace what `chain` lists in `frame`, or `only` one of those. `state` must be the one before the slot,
    /// or as an earlier plan left it, with its reruns undone. It moves to the start of `frame`, on the chains that matter.
    pub fn plan(
        &mut self,
        state: &mut State,
        chain: Chain,
        frame: u32,
        only: Option<TxHash>,
    ) -> Result<Plan, RpcError> {
        let (mut parts, mut reached) = (Vec::new(), ChainSet::EMPTY);
        let mut connected = ChainSet::only(chain);
        // A follower may lack some chains, which matters only if a transaction that must run again touches one.
        let held = ChainSet::from_iter(self.record.blocks.keys().copied()).union(connected);
        while let Some(next) = connected.intersection(held).difference(reached).iter().next() {
            reached.insert(next);
            let part = self.advance(state, next, frame)?;
            connected = part.entries.iter().map(crossed).fold(connected, ChainSet::union);
            parts.push(part);
        }

        let mut order = BTreeMap::<_, (BTreeMap<_, _>, ChainSet, bool, Option<_>)>::new();
        for part in &parts {
            let mut logs = self.applied[&part.chain].logs;
            for entry in &part.entries {
                let (earlier_logs, touched, is_traced, home) = order.entry(entry.order()).or_default();
                *touched = touched.union(crossed(entry)).union(ChainSet::only(part.chain));
                earlier_logs.insert(part.chain, logs);
                logs += entry.totals().logs;
                *is_traced |= match only {
                    Some(hash) => entry.context.hash == hash,
                    None => part.chain == chain && entry.is_listed(),
                };
                if let EntryKind::Home { raw, .. } = &entry.kind {
                    *home = Some((raw, entry.context.signer, entry.is_failed_entry()));
                }
            }
        }
        // Walks back, taking each transaction that is traced or shares a chain with those taken so far.
        let (mut stack, mut chains) = (Vec::new(), ChainSet::EMPTY);
        for (earlier_logs, touched, is_traced, home) in order.into_values().rev() {
            if is_traced || !touched.intersection(chains).is_empty() {
                if let Some(lacking) = touched.difference(held).iter().next() {
                    return Err(RpcError::NotFollowed(lacking));
                }
                chains = chains.union(touched);
                let (raw, signer, is_failed_entry) = home.ok_or_else(|| incomplete(frame))?;
                stack.push(Rerun {
                    transaction: Transaction::with_signer(raw.clone(), signer, self.ids)?,
                    is_failed_entry,
                    is_traced,
                    earlier_logs,
                });
            }
        }
        let relevant = parts.iter().filter(|part| chains.contains(part.chain));
        let keys = relevant.flat_map(|part| part.changes.keys().map(|key| (part.chain, *key))).collect();
        Ok(Plan { stack, keys })
    }

    /// The frames in which `chain` has a part.
    pub fn frames(&self, chain: Chain) -> Result<Vec<u32>, RpcError> {
        self.record.blocks[&chain].iter().map(|part| Ok(part.outline()?.frame)).collect()
    }

    /// Applies one chain's writes from before `frame`, and gives its part of that frame.
    fn advance(&mut self, state: &mut State, chain: Chain, frame: u32) -> Result<Part, RpcError> {
        let applied = self.applied.entry(chain).or_default();
        for part in &self.record.blocks.get(&chain).ok_or(RpcError::NotFollowed(chain))?[applied.parts..] {
            let part = part.decode()?;
            if part.frame == frame {
                return Ok(part);
            }
            applied.parts += 1;
            applied.logs += part.totals().logs;
            part.changes.writes.into_iter().for_each(|(key, value)| state.set(chain, key, value));
        }
        Err(incomplete(frame))
    }
}

fn crossed(entry: &Entry) -> ChainSet {
    entry.calls.iter().flat_map(|call| [call.from_chain, call.to_chain]).collect()
}

fn incomplete(frame: u32) -> RpcError {
    RpcError::Internal(format!("the record lacks a part of frame {frame}"))
}
