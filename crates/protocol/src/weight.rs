//! Weight: about how many bytes something takes in a frame before any of it is shared or compressed.
//!
//! It depends only on counts and lengths, so the engine knows it before it builds a receipt.

use crate::{Call, Entry, EntryKind, Executed, Part, Transaction, Value};

/// A frame's header, and what each of its parts starts with.
pub const FRAME: u64 = 16 << 10;
/// A transaction's context on one chain.
pub const ENTRY: u64 = 160;
/// A key that a frame reads or writes, with any value but code.
pub const KEY: u64 = 128;

const WORD: u64 = 32;
const LOG: u64 = 64;
const CALL: u64 = 160;
const STORAGE_ACCESS: u64 = 3 * WORD;

/// The most bytes that this weight can take, whether stored, decompressed or unpacked.
pub const fn most_bytes(weight: u64) -> u64 {
    weight + weight / 2
}

/// The most weight that is sure to fit in this many bytes.
pub const fn within(bytes: u64) -> u64 {
    bytes / 3 * 2
}

/// The most memory that verifying takes, for so many parts, listings of a key in a part, distinct keys, and bytes of code.
///
/// A part leaves a digest for each chain that it calls. A key has a proof and places in several indexes. Code is held in its
/// witness, and again as a value. Entries count for nothing, since each thread unpacks only a few parts at a time.
pub const fn footprint(parts: u64, listings: u64, keys: u64, code_bytes: u64) -> u64 {
    2_400 * parts + 224 * listings + 850 * keys + 2 * code_bytes
}

/// A frame that lists this many dropped transactions, and has nothing else.
pub const fn frame(dropped: usize) -> u64 {
    FRAME + dropped as u64 * WORD
}

/// A signed transaction. It counts twice, because packing can make short items of RLP longer.
pub const fn signed(bytes: usize) -> u64 {
    2 * bytes as u64
}

/// A transaction's entry at home, without its signed bytes, logs and calls.
pub const fn home(output_bytes: usize) -> u64 {
    ENTRY + output_bytes as u64
}

/// The entries on other chains of a transaction that makes this many crossings.
pub const fn guests(calls: usize) -> u64 {
    let others = crate::MAX_CHAINS as usize - 1;
    ENTRY * if calls < others { calls } else { others } as u64
}

pub const fn log(topics: usize, data_bytes: usize) -> u64 {
    LOG + topics as u64 * WORD + data_bytes as u64
}

/// A crossing with this much input and output. Both of its chains record those.
pub const fn call(data_bytes: usize, storage_accesses: usize) -> u64 {
    2 * (CALL + data_bytes as u64) + storage_accesses as u64 * STORAGE_ACCESS
}

/// A transaction's entries on all chains. The keys that it touched, and any code that it wrote, weigh extra.
pub fn entries(transaction: &Transaction, executed: &Executed) -> u64 {
    let Executed { output, logs, journal, .. } = executed;
    let logs = logs.iter().map(|(_, it)| log(it.topics.len(), it.data.len()));
    let calls = journal.iter().map(|Call { request, response, effects, .. }| {
        call(request.input.len() + response.output.len(), effects.reads.len() + effects.writes.len())
    });
    signed(transaction.raw.len())
        + home(output.len())
        + guests(journal.len())
        + logs.chain(calls).sum::<u64>()
}

/// One chain's share of a frame.
pub fn part(Part { changes, entries, dropped, .. }: &Part) -> u64 {
    let entry = |Entry { kind, logs, calls, .. }: &Entry| {
        let own = match kind {
            EntryKind::Home { raw, output, .. } => signed(raw.len()) + home(output.len()),
            EntryKind::Guest => ENTRY,
        };
        let logs = logs.iter().map(|it| log(it.topics.len(), it.data.len()));
        let calls = calls.iter().map(|Call { request, response, effects, .. }| {
            let accesses = (effects.reads.len() + effects.writes.len()) as u64;
            call(request.input.len() + response.output.len(), 0) / 2 + accesses * STORAGE_ACCESS
        });
        own + logs.chain(calls).sum::<u64>()
    };
    let code =
        changes.writes.iter().map(|(_, it)| if let Value::Code(code) = it { code.len() as u64 } else { 0 });
    changes.keys().count() as u64 * KEY
        + dropped.len() as u64 * WORD
        + entries.iter().map(entry).chain(code).sum::<u64>()
}
