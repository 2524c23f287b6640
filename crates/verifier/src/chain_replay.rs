//! Replaying one chain alone. Calls to other chains are answered from the journal.

use crate::{
    Fault, Invalid, Packed, Recovery, Witnessed,
    block::{Summary, in_order},
    signers::transactions,
    versions::Versions,
};
use flotilla_machine::{Access, Env, Machine, Overlay};
use flotilla_protocol::{
    Chain, Entry, Key, Links, Params, Part, RecordHeader, StateReader, Transaction, Value, weight,
};
use rayon::prelude::*;
use std::{cell::RefCell, ops::Range};

/// One thread replays consecutive parts of about this many bytes, or fewer if that would leave other threads idle.
const JOB_BYTES: usize = 128 << 10;
const JOBS_PER_THREAD: usize = 4;
/// It unpacks about this much weight at a time, which has enough signatures to fill the lanes.
const UNPACKED_WEIGHT: u64 = 256 << 10;

thread_local! {
    /// It caches analysed bytecode, and nothing that can change a result.
    pub(crate) static MACHINE: RefCell<Machine> = RefCell::new(Machine::new());
}

/// Checks everything that the block claims, except that other chains saw the same calls.
/// The links that it returns settle that. Its frames are replayed in parallel.
pub fn replay_chain(
    params: &Params,
    header: &RecordHeader,
    witnessed: &Witnessed,
    recovery: Recovery,
) -> Result<Links, Invalid> {
    replay_chain_observed(params, header, witnessed, recovery, None)
}

/// Hears each entry, with its frame, the machine that has just replayed it and what it touched, in any order.
pub type Observer<'a> = &'a (dyn Fn(u32, &Entry, &Machine, &Access) + Sync);

pub fn replay_chain_observed(
    params: &Params,
    header: &RecordHeader,
    witnessed: &Witnessed,
    recovery: Recovery,
    observer: Option<Observer>,
) -> Result<Links, Invalid> {
    let block = &witnessed.block;
    block.conclude(Frames { observer, ..witnessed.frames() }.replay(
        &Env::new(params, &header.env),
        0..block.parts.len(),
        recovery,
    )?)
}

/// Consecutive parts of one chain, with the state at the start of each.
#[derive(Clone, Copy)]
pub(crate) struct Frames<'a> {
    pub chain: Chain,
    pub parts: &'a [Packed],
    pub versions: &'a Versions,
    pub observer: Option<Observer<'a>>,
}

impl<'a> Frames<'a> {
    pub fn before_frame(self, frame: u32, key: &Key) -> Option<&'a Value> {
        self.versions.before_frame(self.parts, frame, key)
    }

    pub fn check_writes(self, frame: u32, replayed: &[(Key, Value)]) -> Result<(), Fault> {
        self.versions.check_writes(self.parts, frame, replayed)
    }

    pub fn replay(
        self,
        env: &Env,
        places: Range<usize>,
        recovery: Recovery,
    ) -> Result<Vec<Summary>, Invalid> {
        let (parts, mut bytes) = (&self.parts[places], 0);
        let total: usize = parts.iter().map(|part| part.encoded.0.len()).sum();
        let enough = JOB_BYTES.min(total / (JOBS_PER_THREAD * rayon::current_num_threads()));
        let jobs = Vec::from_iter(parts.split_inclusive(|part| {
            bytes = part.encoded.0.len() + if bytes >= enough { 0 } else { bytes };
            bytes >= enough
        }));
        let replay =
            |parts| MACHINE.with_borrow_mut(|machine| self.replay_job(machine, env, parts, recovery));
        in_order(jobs.into_par_iter().map(replay)).map_err(|fault| fault.on(self.chain))
    }

    fn replay_job(
        self,
        machine: &mut Machine,
        env: &Env,
        mut packed: &[Packed],
        recovery: Recovery,
    ) -> Result<Summary, Fault> {
        let mut summary = Summary::default();
        while !packed.is_empty() {
            let (mut parts, mut weight) = (Vec::new(), 0);
            while weight < UNPACKED_WEIGHT
                && let Some(part) = packed.split_off_first()
            {
                weight += weight::part(parts.push_mut(part.unpack(self.chain, &mut summary)?));
            }
            let checks = (recovery, recovery == Recovery::Reference || summary.has_stated_hashes);
            let signed = transactions(parts.iter().flat_map(|part| &part.entries), checks, env.chain_ids)?;
            let mut signed = signed.iter();
            parts.iter().try_for_each(|part| self.replay_part(machine, env, part, &mut signed))?;
        }
        Ok(summary.shrunk())
    }

    /// `signed` gives the transactions at home.
    fn replay_part<'t>(
        self,
        machine: &mut Machine,
        env: &Env,
        part: &Part,
        mut signed: impl Iterator<Item = &'t Transaction>,
    ) -> Result<(), Fault> {
        let start = FrameStart { chains: &[self], frame: part.frame };
        let mut state = Overlay::with_capacity(&start, part.changes.writes.len());
        for entry in &part.entries {
            let transaction = if entry.context.home == part.chain { signed.next() } else { None };
            let access = machine
                .replay(env, &state, part.chain, entry, transaction)
                .map_err(|error| Fault::Diverged(entry.context.hash, error.to_string()))?;
            self.observer.inspect(|observe| observe(part.frame, entry, machine, &access));
            state.commit_writes(&access);
        }
        if state.has_net_writes(part.chain, &part.changes.writes) {
            return Ok(());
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
