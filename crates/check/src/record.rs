//! Unpacks a record into frames of transactions, checking all that needs no state.

use crate::findings::{Tally, report};
use alloy_primitives::TxHash;
use flotilla_protocol::{
    BlockSummary, Chain, EncodedPart, Entry, EntryKind, Key, Params, Part, PartInfo, Record, RecordHeader,
    Transaction, Value,
};
use rayon::prelude::*;
use std::collections::BTreeMap;

/// One frame, as its record has it.
#[derive(Default)]
pub struct PublishedFrame {
    pub number: u32,
    /// In the published order.
    pub transactions: Vec<Published>,
    pub writes: BTreeMap<Chain, Vec<(Key, Value)>>,
    pub dropped: Vec<TxHash>,
}

/// One transaction, as its record has it.
pub struct Published {
    /// Decoded from the signed bytes, with the signer recovered here.
    pub transaction: Transaction,
    /// In ascending order of chain.
    pub entries: Vec<Listed>,
}

pub struct Listed {
    pub chain: Chain,
    /// How many transactions that chain's block lists before this one.
    pub index: u32,
    pub entry: Entry,
}

/// Checks that `header` is the one record that can follow `parent` on its branch.
pub fn check_link(parent: &RecordHeader, header: &RecordHeader, params: &Params, tally: &Tally) {
    let (slot, env) = (parent.slot() + 1, &header.env);
    if *env != parent.child(env.branch.max(parent.env.branch), env.timestamp) {
        report!(tally, BrokenRecord, "slot {slot} does not extend record {}", parent.hash());
    }
    let gas = header.blocks.iter().fold(0u64, |sum, block| sum.saturating_add(block.totals.gas_used));
    if gas > params.slot_gas_limit {
        report!(tally, BrokenRecord, "slot {slot} uses {gas} gas, which is over the limit");
    }
}

pub fn unpack(record: &Record, params: &Params, tally: &Tally) -> Vec<PublishedFrame> {
    let (header, slot) = (&record.header, record.header.slot());
    if header.blocks.len() != params.chains as usize
        || !record.blocks.keys().copied().eq(params.all_chains().iter())
    {
        report!(tally, BrokenRecord, "slot {slot} does not have exactly one block for each chain");
    }
    let blocks = record.blocks.par_iter().filter(|(chain, _)| params.all_chains().contains(**chain));
    let blocks: Vec<_> = blocks.map(|(&chain, parts)| decode_block(header, chain, parts, tally)).collect();

    let mut frames = BTreeMap::<u32, (Vec<Listed>, PublishedFrame)>::new();
    for block in blocks {
        let mut next_index = 0;
        for Part { chain, frame: number, entries, changes, dropped } in block {
            let (listed, frame) = frames.entry(number).or_default();
            frame.writes.entry(chain).or_default().extend(changes.writes);
            frame.dropped.extend(dropped);
            for entry in entries {
                let index = next_index;
                next_index += u32::from(entry.is_listed());
                listed.push(Listed { chain, index, entry });
            }
        }
    }
    let frames = frames.into_par_iter().map(|(number, (listed, frame))| {
        let mut grouped = BTreeMap::<_, Vec<Listed>>::new();
        listed.into_iter().for_each(|listed| grouped.entry(listed.entry.order()).or_default().push(listed));
        let transactions = grouped.into_par_iter().filter_map(|((rank, home), entries)| {
            let transaction = recover(home, &entries, tally, &format_args!("slot {slot}.{number}.{rank}"))?;
            Some(Published { transaction, entries })
        });
        PublishedFrame { number, transactions: transactions.collect(), ..frame }
    });
    frames.collect()
}

fn decode_block(header: &RecordHeader, chain: Chain, encoded: &[EncodedPart], tally: &Tally) -> Vec<Part> {
    let slot = header.slot();
    let (mut parts, mut summary) = (Vec::<Part>::new(), BlockSummary::default());
    for bytes in encoded {
        let follows = |part: &Part| parts.last().is_none_or(|last| last.frame < part.frame);
        match bytes.decode() {
            Ok(part) if part.chain == chain && part.frame < header.frames && follows(&part) => {
                if !part.entries.is_sorted_by(|a, b| a.order() < b.order()) {
                    report!(
                        tally,
                        BlocksDisagree,
                        "slot {slot}.{}: chain {chain} is out of order",
                        part.frame
                    );
                }
                let (hash, bytes) = (bytes.hash(), bytes.0.len() as u32);
                summary.add(&PartInfo { chain, hash, bytes, totals: part.totals() });
                parts.push(part);
            }
            Ok(_) => report!(tally, BrokenRecord, "slot {slot}: chain {chain} has a misplaced part"),
            Err(error) => report!(tally, BrokenRecord, "slot {slot}: a part of chain {chain}: {error}"),
        }
    }
    if header.blocks.get(chain.index()) != Some(&summary) {
        report!(tally, BrokenRecord, "slot {slot}: the block of chain {chain} is not what the header names");
    }
    parts
}

/// The signed transaction behind the entries at one place in the order.
fn recover(
    home: Chain,
    entries: &[Listed],
    tally: &Tally,
    place: &dyn std::fmt::Display,
) -> Option<Transaction> {
    let at_home = entries.iter().find(|listed| listed.chain == home).map(|listed| &listed.entry);
    let Some(Entry { kind: EntryKind::Home { raw, .. }, context, .. }) = at_home else {
        let Listed { chain, entry, .. } = &entries[0];
        let hash = entry.context.hash;
        report!(
            tally,
            BlocksDisagree,
            "{place}: chain {chain} has {hash}, and its home chain {home} does not"
        );
        return None;
    };
    match Transaction::recover(raw.clone()) {
        Ok(signed) if (signed.hash, signed.signer, signed.home) == (context.hash, context.signer, home) => {
            return Some(signed);
        }
        Ok(Transaction { hash, signer, home, .. }) => {
            report!(
                tally,
                InvalidTransaction,
                "{place}: {hash} is {signer}'s for chain {home}, not {context:?}"
            );
        }
        Err(refusal) => report!(tally, InvalidTransaction, "{place}: {refusal}"),
    }
    None
}
