//! Replaying one chain alone. Calls to other chains are answered from the journal.

use crate::{Fault, Invalid, Witnessed, witnessed::FrameStart};
use flotilla_machine::{Env, Machine, Overlay};
use flotilla_protocol::{Params, Part, RecordHeader};
use rayon::prelude::*;
use std::cell::RefCell;

thread_local! {
    /// It caches analysed bytecode, and nothing that can change a result.
    pub(crate) static MACHINE: RefCell<Machine> = RefCell::new(Machine::new());
}

/// Checks everything that the block claims, except that other chains saw the same calls.
/// [`Links`](flotilla_protocol::Links) settle that. Its frames are replayed in parallel.
pub fn replay_chain(params: &Params, header: &RecordHeader, witnessed: &Witnessed) -> Result<(), Invalid> {
    let env = Env::new(params, &header.env);
    let replay = |part| MACHINE.with_borrow_mut(|machine| replay_part(machine, &env, witnessed, part)).err();
    let first_fault = witnessed.block.parts.par_iter().find_map_first(replay);
    first_fault.map_or(Ok(()), |fault| Err(fault.on(witnessed.block.chain)))
}

fn replay_part(machine: &mut Machine, env: &Env, witnessed: &Witnessed, part: &Part) -> Result<(), Fault> {
    let start = FrameStart { chains: std::slice::from_ref(witnessed), frame: part.frame };
    let mut state = Overlay::new(&start);
    for entry in &part.entries {
        let access = machine
            .replay(env, &state, part.chain, entry, witnessed.block.transaction(entry)?.as_ref())
            .map_err(|error| Fault::Diverged(entry.context.hash, error.to_string()))?;
        state.commit(&access);
    }
    let changes = state.into_changes().remove(&part.chain).unwrap_or_default();
    witnessed.check_writes(part.frame, &changes.writes)
}
