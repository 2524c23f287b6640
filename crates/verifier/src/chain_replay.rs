//! Replaying one chain alone. Calls to other chains are answered from the journal.

use crate::{Fault, Invalid, Witnessed, block::transaction, versions::Versions};
use flotilla_machine::{Env, Machine, Overlay};
use flotilla_protocol::{Chain, Key, Params, Part, RecordHeader, StateReader, Value};
use rayon::prelude::*;
use std::{cell::RefCell, ops::Range};

thread_local! {
    /// It caches analysed bytecode, and nothing that can change a result.
    pub(crate) static MACHINE: RefCell<Machine> = RefCell::new(Machine::new());
}

/// Checks everything that the block claims, except that other chains saw the same calls.
/// [`Links`](flotilla_protocol::Links) settle that. Its frames are replayed in parallel.
pub fn replay_chain(params: &Params, header: &RecordHeader, witnessed: &Witnessed) -> Result<(), Invalid> {
    let block = &witnessed.block;
    witnessed.frames().replay(&Env::new(params, &header.env), 0..block.parts.len(), block.signers_checked)
}

/// Consecutive parts of one chain, with the state at the start of each.
#[derive(Clone, Copy)]
pub(crate) struct Frames<'a> {
    pub chain: Chain,
    pub parts: &'a [Part],
    pub versions: &'a Versions,
}

impl<'a> Frames<'a> {
    pub fn before_frame(self, frame: u32, key: &Key) -> Option<&'a Value> {
        self.versions.before_frame(self.parts, frame, key)
    }

    pub fn check_writes(self, frame: u32, replayed: &[(Key, Value)]) -> Result<(), Fault> {
        self.versions.check_writes(self.parts, frame, replayed)
    }

    pub fn replay(self, env: &Env, places: Range<usize>, signers_checked: bool) -> Result<(), Invalid> {
        let replay = |part| {
            MACHINE.with_borrow_mut(|machine| self.replay_part(machine, env, part, signers_checked)).err()
        };
        self.parts[places].par_iter().find_map_first(replay).map_or(Ok(()), |fault| Err(fault.on(self.chain)))
    }

    fn replay_part(
        self,
        machine: &mut Machine,
        env: &Env,
        part: &Part,
        signers_checked: bool,
    ) -> Result<(), Fault> {
        let start = FrameStart { chains: &[self], frame: part.frame };
        let mut state = Overlay::new(&start);
        for entry in &part.entries {
            let access = machine
                .replay(
                    env,
                    &state,
                    part.chain,
                    entry,
                    transaction(entry, signers_checked, env.chain_ids)?.as_ref(),
                )
                .map_err(|error| Fault::Diverged(entry.context.hash, error.to_string()))?;
            state.commit(&access);
        }
        let changes = state.into_changes().remove(&part.chain).unwrap_or_default();
        self.check_writes(part.frame, &changes.writes)
    }
}

/// The state of some chains at the start of one frame.
pub(crate) struct FrameStart<'a> {
    /// In ascending order of chain.
    pub chains: &'a [Frames<'a>],
    pub frame: u32,
}

impl StateReader for FrameStart<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let at = self.chains.binary_search_by_key(&chain, |frames| frames.chain).ok()?;
        self.chains[at].before_frame(self.frame, key).cloned()
    }
}
