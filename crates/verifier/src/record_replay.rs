//! Replaying a whole record in the combined machine, which takes nothing from the journal.

use crate::{
    Fault, Invalid, Witnessed,
    block::transaction,
    chain_replay::{FrameStart, MACHINE},
};
use flotilla_machine::{Env, Machine, Overlay};
use flotilla_protocol::{Chain, Entry, EntryKind, Included, Params, Part, RecordHeader};
use rayon::prelude::*;
use std::{collections::BTreeMap, slice};

/// Checks everything that the record claims. `chains` holds every chain of the network, in order.
pub fn replay_record(params: &Params, header: &RecordHeader, chains: &[Witnessed]) -> Result<(), Invalid> {
    let env = Env::new(params, &header.env);
    let mut frames = BTreeMap::<u32, Vec<&Part>>::new();
    for part in chains.iter().flat_map(|witnessed| &witnessed.block.parts) {
        frames.entry(part.frame).or_default().push(part);
    }
    let signers_checked = chains.iter().all(|witnessed| witnessed.block.signers_checked);
    let chains = &Vec::from_iter(chains.iter().map(Witnessed::frames));
    let replay = |(&frame, parts): (_, &Vec<_>)| {
        MACHINE
            .with_borrow_mut(|machine| {
                replay_frame(machine, &env, &FrameStart { chains, frame }, parts, signers_checked)
            })
            .err()
    };
    frames.par_iter().find_map_first(replay).map_or(Ok(()), Err)
}

fn replay_frame(
    machine: &mut Machine,
    env: &Env,
    start: &FrameStart,
    parts: &[&Part],
    signers_checked: bool,
) -> Result<(), Invalid> {
    let mut unmatched: BTreeMap<Chain, slice::Iter<Entry>> =
        parts.iter().map(|part| (part.chain, part.entries.iter())).collect();
    let mut order: Vec<_> = parts.iter().flat_map(|part| &part.entries).collect();
    order.sort_by_key(|entry| entry.order());

    let mut state = Overlay::new(start);
    for entry in order {
        let (home, hash) = (entry.context.home, entry.context.hash);
        let EntryKind::Home { revisions, .. } = entry.kind else { continue };
        let Some(transaction) =
            transaction(entry, signers_checked, env.chain_ids).map_err(|fault| fault.on(home))?
        else {
            continue;
        };
        let outcome = match entry.is_failed_entry() {
            true => machine.fail(env, &state, &transaction),
            false => machine.execute(env, &state, &transaction),
        };
        let outcome = outcome.map_err(|error| Fault::Diverged(hash, error.to_string()).on(home))?;
        state.commit(&outcome.access);
        let included = Included { transaction: transaction.into(), executed: outcome.executed, revisions };
        for (chain, replayed) in included.into_entries(entry.rank) {
            if unmatched.get_mut(&chain).and_then(Iterator::next) != Some(&replayed) {
                return Err(Fault::Diverged(hash, "its entry differs or is missing".into()).on(chain));
            }
        }
    }
    if let Some((chain, extra)) =
        unmatched.into_iter().find_map(|(chain, mut rest)| Some((chain, rest.next()?)))
    {
        return Err(Fault::Diverged(extra.context.hash, "it never came to this chain".into()).on(chain));
    }

    let mut changes = state.into_changes();
    start.chains.iter().try_for_each(|frames| {
        let writes = changes.remove(&frames.chain).unwrap_or_default().writes;
        frames.check_writes(start.frame, &writes).map_err(|fault| fault.on(frames.chain))
    })
}
