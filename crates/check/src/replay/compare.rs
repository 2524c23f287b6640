//! Compares what a frame publishes with its replay.

use crate::{
    findings::{Tally, report},
    record::{Listed, Published},
    state::Change,
};
use alloy_primitives::U256;
use flotilla_protocol::{Chain, ChainSet, EntryKind, Executed, TxContext};
use std::fmt::Arguments;

pub fn transaction(published: &Published, replayed: &Executed, place: Arguments<'_>, tally: &Tally) {
    let listed_on: ChainSet = published.entries.iter().map(|listed| listed.chain).collect();
    let (declared, touched) = (replayed.context.declared, replayed.touched());
    if !listed_on.difference(declared).is_empty() {
        report!(tally, UndeclaredChain, "{place}: it declared {declared:?} and is on {listed_on:?}");
    } else if listed_on != touched {
        report!(tally, BlocksDisagree, "{place}: it touches {touched:?} and is on {listed_on:?}");
    }
    published.entries.iter().for_each(|listed| entry(listed, replayed, place, tally));
}

fn entry(Listed { chain, entry, .. }: &Listed, replayed: &Executed, place: Arguments<'_>, tally: &Tally) {
    let (chain, expected): (Chain, _) = (*chain, replayed.context);
    let place = format_args!("{place}, chain {chain}");
    if entry.context.declared != expected.declared {
        report!(
            tally,
            UndeclaredChain,
            "{place}: signed for {:?}, not {:?}",
            expected.declared,
            entry.context.declared
        );
    } else if (TxContext { success: expected.success, ..entry.context }) != expected {
        report!(tally, BlocksDisagree, "{place}: {:?}, replay has {expected:?}", entry.context);
    } else if entry.context.success != expected.success {
        report!(tally, WrongResult, "{place}: success is {}, and not in the replay", entry.context.success);
    }
    if let EntryKind::Home { gas_used, output, .. } = &entry.kind {
        let (published, replayed) = ((gas_used, output), (&replayed.gas_used, &replayed.output));
        if chain != expected.home {
            report!(tally, BlocksDisagree, "{place}: listed as if this were its home");
        } else if published != replayed {
            report!(tally, WrongResult, "{place}: gas and output {published:?}, replay has {replayed:?}");
        }
    }
    let logs = replayed.logs.iter().filter(|(on, _)| *on == chain).map(|(_, log)| log);
    if let Some((published, replayed)) = first_difference(&entry.logs, logs) {
        report!(tally, WrongResult, "{place}: log {published:?}, replay has {replayed:?}");
    }
    let calls: Vec<_> = replayed.journal.iter().filter_map(|call| call.seen_from(chain)).collect();
    if let Some((published, replayed)) = first_difference(&entry.calls, &calls) {
        report!(tally, WrongJournal, "{place}: {published:?}, replay has {replayed:?}");
    }
}

fn first_difference<T: PartialEq>(
    left: impl IntoIterator<Item = T>,
    right: impl IntoIterator<Item = T>,
) -> Option<(Option<T>, Option<T>)> {
    let (mut left, mut right) = (left.into_iter(), right.into_iter());
    let pairs = std::iter::repeat_with(|| (left.next(), right.next()));
    pairs.take_while(|pair| *pair != (None, None)).find(|(left, right)| left != right)
}

/// Returns what the claimed writes add to the chain's balances, wrapping.
pub fn writes(changes: &[Change], place: Arguments<'_>, tally: &Tally) -> U256 {
    let mut added = U256::ZERO;
    for Change { key, before, after, claimed } in changes {
        added += claimed.as_account().balance.wrapping_sub(before.as_account().balance);
        if claimed == after {
            continue;
        }
        let difference =
            format_args!("{place}: {key:?} was {before:?} and is {claimed:?}, replay has {after:?}");
        if claimed == before || after == before {
            report!(tally, HalfApplied, "{difference}");
        } else {
            report!(tally, WrongWrite, "{difference}");
        }
    }
    added
}
