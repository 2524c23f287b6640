//! Replaying one chain alone. Calls to other chains are answered from the journal.

use crate::{
    Fault, Invalid, Witnessed,
    signers::{Claim, Signers},
    witnessed::FrameStart,
};
use alloy_primitives::{Address, Bytes};
use flotilla_machine::{Env, Machine, Overlay};
use flotilla_protocol::{Entry, EntryKind, Params, Part, RecordHeader, Refusal, Transaction};
use rayon::prelude::*;
use std::cell::RefCell;

thread_local! {
    /// It caches analysed bytecode, and nothing that can change a result.
    pub(crate) static MACHINE: RefCell<Machine> = RefCell::new(Machine::new());
}

/// Checks everything that the block claims, except that other chains saw the same calls.
/// [`Links`](flotilla_protocol::Links) settle that. Its frames are replayed in parallel.
pub fn replay_chain(params: &Params, header: &RecordHeader, witnessed: &Witnessed) -> Result<(), Invalid> {
    replay_chain_on_trust(params, header, witnessed, None).map(drop)
}

/// Like [`replay_chain`], but returns the signatures of `known` signers unchecked.
pub(crate) fn replay_chain_on_trust(
    params: &Params,
    header: &RecordHeader,
    witnessed: &Witnessed,
    known: Option<&Signers>,
) -> Result<Vec<Claim>, Invalid> {
    let env = Env::new(params, &header.env);
    let replay = |part| {
        let mut claims = Vec::new();
        let decode = |raw, named| match known {
            Some(signers) => signers.decode(raw, named, &mut claims),
            None => Transaction::recover(raw),
        };
        MACHINE
            .with_borrow_mut(|machine| replay_part(machine, &env, witnessed, part, decode))
            .map(|()| claims)
    };
    // Collected in order, so that the fault is always the first.
    let parts: Vec<_> = witnessed.block.parts.par_iter().map(replay).collect();
    let claims: Result<Vec<_>, Fault> = parts.into_iter().collect();
    Ok(claims.map_err(|fault| fault.on(witnessed.block.chain))?.into_iter().flatten().collect())
}

fn replay_part(
    machine: &mut Machine,
    env: &Env,
    witnessed: &Witnessed,
    part: &Part,
    mut decode: impl FnMut(Bytes, Address) -> Result<Transaction, Refusal>,
) -> Result<(), Fault> {
    let start = FrameStart { chains: std::slice::from_ref(witnessed), frame: part.frame };
    let mut state = Overlay::new(&start);
    for entry in &part.entries {
        let access = machine
            .replay(env, &state, part.chain, entry, signed_transaction(entry, &mut decode)?.as_ref())
            .map_err(|error| Fault::Diverged(entry.context.hash, error.to_string()))?;
        state.commit(&access);
    }
    let changes = state.into_changes().remove(&part.chain).unwrap_or_default();
    witnessed.check_writes(part.frame, &changes.writes)
}

/// A home entry's transaction. `decode` is given its bytes and the signer that the entry names.
pub(crate) fn signed_transaction(
    entry: &Entry,
    decode: impl FnOnce(Bytes, Address) -> Result<Transaction, Refusal>,
) -> Result<Option<Transaction>, Fault> {
    let EntryKind::Home { raw, .. } = &entry.kind else { return Ok(None) };
    let decoded = decode(raw.clone(), entry.context.signer);
    decoded.map(Some).map_err(|refusal| Fault::Refused(entry.context.hash, refusal))
}
