//! Unpacks a record into frames of transactions, checking its structure.

use crate::{
    Error, Evidence,
    evm::{Cost, SlotReads},
    findings::{Tally, report},
    ledger::Ledger,
};
use alloy_primitives::{Bytes, TxHash};
use flotilla_protocol::{
    BlockSummary, Chain, EncodedPart, Entry, EntryKind, Key, Params, Part, PartInfo, Record, RecordHeader,
    Slot, Value, codec::DecodeError,
};
use parking_lot::Mutex;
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
    /// In ascending order of chain.
    pub entries: Vec<Listed>,
    home: usize,
    /// `None` until it is replayed.
    pub replayed: Mutex<Option<(SlotReads, Option<Cost>)>>,
}

impl Published {
    /// The home chain's entry, with the signed bytes, the gas used and the count of revisions that it gives.
    pub fn at_home(&self) -> (&Listed, &Bytes, u64, u16) {
        let listed = &self.entries[self.home];
        let EntryKind::Home { raw, gas_used, revisions, .. } = &listed.entry.kind else {
            unreachable!("unpacking checks the home entry")
        };
        (listed, raw, *gas_used, *revisions)
    }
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
    if *env
        != parent
            .child(env.branch.max(parent.env.branch), env.timestamp)
            .upgraded(env.rules)
            .configured(env.settings)
            .salted(env.salt)
    {
        report!(tally, BrokenRecord, "slot {slot} does not extend record {}", parent.hash());
    }
    if header.sealing.verified >= slot {
        report!(tally, BrokenRecord, "slot {slot} shows the state root of slot {}", header.sealing.verified);
    }
    let gas = header.blocks.iter().fold(0u64, |sum, block| sum.saturating_add(block.totals.gas_used));
    if gas > params.settings_in(env).slot_gas_limit {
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

    let mut frames = BTreeMap::<u32, Vec<(u32, Part)>>::new();
    for block in blocks {
        let mut next_index = 0;
        for (part, listed) in block {
            frames.entry(part.frame).or_default().push((next_index, part));
            next_index += listed;
        }
    }
    let frames: Vec<_> = frames.into_iter().collect();
    frames.into_par_iter().map(|(number, parts)| assemble(slot, number, parts, tally)).collect()
}

/// The frames of a slot that the replay has been through. `None` if its record has changed since.
pub fn fetch_again(
    evidence: &Evidence<'_>,
    ledger: &Ledger,
    slot: Slot,
    tally: &Tally,
) -> Result<Option<Vec<PublishedFrame>>, Error> {
    let record = evidence.source.fetch(slot)?.record;
    if record.header.hash() != ledger.slots[slot as usize].hash {
        report!(tally, FinalChanged, "the record of slot {slot} changed during the check");
        return Ok(None);
    }
    Ok(Some(unpack(&record, evidence.params, &Tally::default())))
}

/// A record's writes alone, as one frame. Whatever does not decode is left out, for a full unpacking to report.
pub fn unpack_writes(record: &Record) -> PublishedFrame {
    let of_chain = |(chain, parts): (&Chain, &Vec<EncodedPart>)| {
        let changes = parts.par_iter().filter_map(|part| part.decode_changes().ok());
        (*chain, changes.flat_map_iter(|(_, changes)| changes.writes).collect())
    };
    PublishedFrame { writes: record.blocks.par_iter().map(of_chain).collect(), ..PublishedFrame::default() }
}

/// Takes each part with the index of its first transaction in its block.
fn assemble(slot: Slot, number: u32, parts: Vec<(u32, Part)>, tally: &Tally) -> PublishedFrame {
    let mut frame = PublishedFrame { number, ..PublishedFrame::default() };
    let mut grouped = BTreeMap::<_, Vec<Listed>>::new();
    for (mut index, Part { chain, entries, changes, dropped, .. }) in parts {
        frame.writes.insert(chain, changes.writes);
        frame.dropped.extend(dropped);
        for entry in entries {
            let (group, is_listed) = (grouped.entry(entry.order()).or_default(), entry.is_listed());
            group.reserve_exact(1);
            group.push(Listed { chain, index, entry });
            index += u32::from(is_listed);
        }
    }
    for ((rank, home), entries) in grouped {
        let at_home = entries.iter().position(|listed| listed.chain == home);
        match at_home.filter(|at| entries[*at].entry.kind != EntryKind::Guest) {
            Some(home) => frame.transactions.push(Published { entries, home, replayed: None.into() }),
            None => {
                let (chain, hash) = (entries[0].chain, entries[0].entry.context.hash);
                let place = format_args!("slot {slot}.{number}.{rank}");
                report!(
                    tally,
                    BlocksDisagree,
                    "{place}: chain {chain} has {hash}, and its home chain {home} does not"
                );
            }
        }
    }
    frame
}

/// Gives each part with how many transactions it lists.
fn decode_block(
    header: &RecordHeader,
    chain: Chain,
    encoded: &[EncodedPart],
    tally: &Tally,
) -> Vec<(Part, u32)> {
    let slot = header.slot();
    let decode = |bytes: &EncodedPart| {
        let part = bytes.decode()?;
        let is_sorted = part.entries.is_sorted_by(|a, b| a.order() < b.order());
        let info = PartInfo { chain, hash: bytes.hash(), bytes: bytes.0.len() as u32, totals: part.totals() };
        Ok::<_, DecodeError>((part, info, is_sorted))
    };
    let (mut parts, mut summary) = (Vec::<(Part, u32)>::new(), BlockSummary::default());
    for decoded in encoded.par_iter().map(decode).collect::<Vec<_>>() {
        let follows = |part: &Part| parts.last().is_none_or(|(last, _)| last.frame < part.frame);
        match decoded {
            Ok((part, info, is_sorted))
                if part.chain == chain && part.frame < header.frames && follows(&part) =>
            {
                if !is_sorted {
                    report!(
                        tally,
                        BlocksDisagree,
                        "slot {slot}.{}: chain {chain} is out of order",
                        part.frame
                    );
                }
                summary.add(&info);
                parts.push((part, info.totals.listed as u32));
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
