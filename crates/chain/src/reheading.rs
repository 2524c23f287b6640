//! Makes the header of a slot that chain nodes stored under release 0.2.0 or before, which kept none.
//!
//! The blocks give its summaries, the witnesses its roots, and the parent most of the rest. What is left has few likely
//! values, and the record's hash, which is beside the witnesses, tells the right ones.

use crate::ledger::block;
use flotilla_log::{
    SlotInfo,
    server::restore::{Unheaded, describe},
};
use flotilla_protocol::{
    BlockSummary, Chain, ChainRoots, EncodedPart, MAX_SHARD_BITS, Params, RecordHeader, Rules, Shard, Slot,
    SlotEnv,
};
use flotilla_trie::{combine, verify};

/// The search covers a pause this long after the parent,
const PAUSE_SECONDS: usize = 24 * 3600;
/// this many reorgs at the slot,
const REORGS: u64 = 3;
/// and this many frames with no parts at its end.
const EMPTY_FRAMES: u32 = 2;

/// From what several nodes have of the slot after `parent`. `None` if some block is missing, or the search fails.
pub fn rehead(params: &Params, parent: &RecordHeader, pieces: &[Unheaded]) -> Option<SlotInfo> {
    // Later rules have a salt, which cannot be guessed.
    let pieces = if parent.env.rules < Rules::V3 { pieces } else { &[] };
    // A final record first, and otherwise any.
    let record = pieces.iter().max_by_key(|piece| (piece.is_final, piece.record))?.record;
    let pieces = Vec::from_iter(pieces.iter().filter(|piece| piece.record == record));
    let block_of = |chain| {
        let (_, parts) = pieces.iter().flat_map(|piece| &piece.blocks).find(|(of, _)| *of == chain)?;
        Some((chain, &parts[..]))
    };
    let blocks: Vec<_> = params.all_chains().iter().map(block_of).collect::<Option<_>>()?;
    let mut header = RecordHeader { env: parent.child(parent.env.branch, 0), frames: 0, blocks: Vec::new() };
    for &(chain, parts) in &blocks {
        let mut summary = BlockSummary::default();
        for part in parts {
            let (frame, info) = describe(chain, part)?;
            header.frames = header.frames.max(frame.checked_add(1)?);
            summary.add(&info);
        }
        header.blocks.push(summary);
    }
    let header = variants(params, &header).find(|header| header.hash() == record)?;
    let roots = blocks.iter().map(|&(chain, parts)| roots_of(chain, header.slot(), parts, &pieces));
    let roots: Option<_> = roots.collect();
    let is_final = roots.is_some() && pieces.iter().any(|piece| piece.is_final);
    Some(SlotInfo { header: header.into(), roots, is_final })
}

/// The likeliest first.
fn variants<'a>(params: &Params, least: &'a RecordHeader) -> impl Iterator<Item = RecordHeader> + 'a {
    let SlotEnv { timestamp, branch, rules, .. } = least.env;
    // A network's time starts at zero.
    let times = std::iter::once(timestamp).chain((timestamp.max(params.timestamp)..).take(PAUSE_SECONDS));
    let envs = times.flat_map(move |timestamp| {
        let on = move |branch| SlotEnv { timestamp, branch, ..least.env.clone() };
        let upgraded = move |env: SlotEnv| {
            (rules < Rules::V2).then(|| env.clone().upgraded(Rules::V2)).into_iter().chain([env])
        };
        (branch..=branch + REORGS).map(on).flat_map(upgraded)
    });
    envs.flat_map(move |env| {
        let frames = least.frames..=least.frames.saturating_add(EMPTY_FRAMES);
        frames.map(move |frames| RecordHeader { env: env.clone(), frames, blocks: least.blocks.clone() })
    })
}

/// In the fewest shards that all have witnesses. While a chain is being split, the log has the roots of the wholes.
fn roots_of(chain: Chain, slot: Slot, parts: &[EncodedPart], pieces: &[&Unheaded]) -> Option<ChainRoots> {
    let accesses = block::read(&[Shard::of_block(chain, 0, slot)], &[], slot, parts).accesses;
    let prove = |shard: Shard| {
        let witness = pieces.iter().find_map(|piece| piece.witnesses.get(&shard))?;
        verify(shard, witness, &accesses).ok().map(|proved| (proved.before, proved.after))
    };
    let (before, shards): (Vec<_>, Vec<_>) =
        (0..=MAX_SHARD_BITS).find_map(|bits| Shard::all(chain, bits).map(prove).collect())?;
    Some(ChainRoots { before: combine(&before), after: combine(&shards), shards })
}
