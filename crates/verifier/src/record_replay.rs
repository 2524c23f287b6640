//! Replaying a whole record in the combined machine, which takes nothing from the journal.

use crate::{
    Fault, Invalid, Packed, Recovery, Witnessed,
    block::{Summary, in_order},
    chain_replay::{FrameStart, MACHINE},
    signers::transactions,
};
use flotilla_machine::{Env, Machine, Overlay};
use flotilla_protocol::{Chain, Entry, EntryKind, Included, Links, Params, Part, RecordHeader};
use rayon::prelude::*;
use std::{collections::BTreeMap, slice};

/// Checks everything that the record claims, and gives each chain's links. `chains` holds every chain of the network, in order.
pub fn replay_record(
    params: &Params,
    header: &RecordHeader,
    chains: &[Witnessed],
) -> Result<Vec<Links>, Invalid> {
    let env = Env::new(params, &header.env);
    let mut frames = BTreeMap::<u32, Vec<(Chain, &Packed)>>::new();
    for Witnessed { block, .. } in chains {
        block.parts.iter().for_each(|part| frames.entry(part.frame).or_default().push((block.chain, part)));
    }
    let states = &Vec::from_iter(chains.iter().map(Witnessed::frames));
    let replay = |(&frame, packed): (_, &Vec<(Chain, &Packed)>)| {
        let (mut parts, mut summaries) = (Vec::new(), Vec::with_capacity(packed.len()));
        for &(chain, part) in packed {
            let mut summary = Summary::default();
            parts.push(part.unpack(chain, &mut summary).map_err(|fault| fault.on(chain))?);
            summaries.push((chain, summary.shrunk()));
        }
        let start = FrameStart { chains: states, frame };
        MACHINE.with_borrow_mut(|machine| replay_frame(machine, &env, &start, &parts)).map(|()| summaries)
    };
    let mut by_chain = Vec::from_iter(chains.iter().map(|_| Vec::new()));
    for (chain, summary) in in_order(frames.par_iter().map(replay))?.into_iter().flatten() {
        by_chain[chain.index()].push(summary);
    }
    chains.iter().zip(by_chain).map(|(witnessed, summaries)| witnessed.block.conclude(summaries)).collect()
}

fn replay_frame(machine: &mut Machine, env: &Env, start: &FrameStart, parts: &[Part]) -> Result<(), Invalid> {
    let mut unmatched: BTreeMap<Chain, slice::Iter<Entry>> =
        parts.iter().map(|part| (part.chain, part.entries.iter())).collect();
    let mut order: Vec<_> = parts.iter().flat_map(|part| &part.entries).collect();
    order.sort_by_key(|entry| entry.order());

    let mut state = Overlay::new(start);
    for entry in order {
        let (home, hash) = (entry.context.home, entry.context.hash);
        let EntryKind::Home { revisions, .. } = entry.kind else { continue };
        let signed = transactions([entry].into_iter(), (Recovery::Reference, true), env.chain_ids);
        let transaction = signed.map_err(|fault| fault.on(home))?.remove(0);
        let outcome = match entry.is_failed_entry() {
            true => machine.fail(env, &state, &transaction),
            false => machine.execute(env, &state, &transaction),
        };
        let outcome = outcome.map_err(|error| Fault::Diverged(hash, error.to_string()).on(home))?;
        state.commit(&outcome.access);
        let included =
            Included { transaction: transaction.into(), executed: outcome.executed.into(), revisions };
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
