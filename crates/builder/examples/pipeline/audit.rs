//! Checks what the builder published, after the clock has stopped.

use crate::market::Genesis;
use alloy_primitives::TxHash;
use flotilla_engine::{Engine, Limits};
use flotilla_protocol::{
    Chain, ChainIds, EntryKind, Frame, Key, Params, Part, SlotEnv, StateReader, Transaction, Value,
};
use foldhash::HashMap;
use std::{sync::Arc, time::Instant};

/// A frame, its slot, and when a follower had it.
pub type Seen = (Arc<Frame>, SlotEnv, Instant);

#[derive(Default)]
pub struct Audit {
    pub receipts: HashMap<TxHash, Instant>,
    pub reverted: usize,
    pub replayed: usize,
}

struct State<'a> {
    genesis: &'a Genesis,
    written: HashMap<(Chain, Key), Value>,
}

impl StateReader for State<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        Some(self.written.get(&(chain, *key)).cloned().unwrap_or_else(|| self.genesis.value(chain, key)))
    }
}

/// Replays one frame in `every` with the serial engine, on the writes of the frames before it.
pub fn audit(params: &Params, genesis: &Genesis, frames: &[Seen], every: usize) -> Audit {
    let mut state = State { genesis, written: HashMap::default() };
    let (mut audit, mut serial) = (Audit::default(), Engine::serial(params.clone()));
    for (number, (frame, slot, seen)) in frames.iter().enumerate() {
        let parts: Vec<_> = frame.body.iter().map(|part| part.decode().unwrap()).collect();
        if number % every == 0 {
            let (transactions, revisions) = transactions(&parts);
            let mut outcome = serial.execute(&state, slot, &transactions, Limits::NONE);
            for (included, revisions) in outcome.batch.transactions.iter_mut().zip(revisions) {
                included.revisions = revisions;
            }
            audit.replayed += outcome.batch.transactions.len();
            let expected = outcome.batch.into_parts(frame.header.position.index);
            assert!(results(&expected).eq(results(&parts)), "frame {number} differs from serial execution");
        }
        for Part { chain, changes, entries, .. } in parts {
            state.written.extend(changes.writes.into_iter().map(|(key, value)| ((chain, key), value)));
            for entry in entries.iter().filter(|entry| entry.context.home == chain) {
                assert!(audit.receipts.insert(entry.context.hash, *seen).is_none(), "executed twice");
                audit.reverted += usize::from(!entry.context.success);
            }
        }
    }
    audit
}

/// And how often each has been revoked, which no engine knows.
fn transactions(parts: &[Part]) -> (Vec<Arc<Transaction>>, Vec<u16>) {
    let mut entries: Vec<_> = parts.iter().flat_map(|part| &part.entries).collect();
    entries.sort_unstable_by_key(|entry| entry.order());
    let decoded = entries.into_iter().filter_map(|entry| match &entry.kind {
        EntryKind::Home { raw, revisions, .. } => {
            Transaction::with_signer(raw.clone(), entry.context.signer, ChainIds::TEST)
                .ok()
                .zip(Some(*revisions))
        }
        EntryKind::Guest => None,
    });
    decoded.map(|(transaction, revisions)| (Arc::new(transaction), revisions)).unzip()
}

/// All but the keys read, which a slot lists only once.
fn results(parts: &[Part]) -> impl Iterator<Item = impl PartialEq> {
    parts.iter().map(|part| (part.chain, &part.entries, &part.changes.writes))
}
