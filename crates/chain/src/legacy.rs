//! Makes the header of a slot that chain nodes stored under release 0.2.0 or before, which kept none.
//!
//! The blocks give its summaries, the witnesses its roots, and the parent most of the rest. What is left has few likely
//! values, and the record's hash, which is beside the witnesses, tells the right ones.
//!
//! It also reads the marks with which releases 0.3.0 and 0.4.0 refused a store.

use crate::{
    files::{self, StoreDir},
    ledger::block,
};
use flotilla_protocol::{
    BlockSummary, Chain, ChainRoots, EncodedPart, MAX_SHARD_BITS, Params, PartInfo, RecordHash, RecordHeader,
    Rules, Shard, Slot, SlotEnv, SlotInfo, Totals,
};
use flotilla_trie::{combine, verify};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fs::File};

const DAY_SECONDS: usize = 24 * 3600;
/// The search covers this many reorgs at the slot, or more if the pause before it was short,
const REORGS: u64 = 3;
const REORGS_IN_SHORT_PAUSE: u64 = 64;
const SHORT_PAUSE_SECONDS: usize = 600;
/// and this many frames with no parts at its end.
const EMPTY_FRAMES: u32 = 2;

/// What a chain node has of a record whose header it lacks.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Unheaded {
    pub record: RecordHash,
    /// The record before, if the node has that too.
    pub(crate) parent: Option<RecordHash>,
    pub is_final: bool,
    pub(crate) blocks: Vec<(Chain, Vec<EncodedPart>)>,
    pub(crate) witnesses: BTreeMap<Shard, Vec<u8>>,
}

/// A part's frame, and what that frame's header says of it. `None` if it is malformed.
pub fn describe(chain: Chain, part: &EncodedPart) -> Option<(u32, PartInfo)> {
    let (outline, mut totals) = (part.outline().ok()?, Totals::default());
    outline.entries.iter().for_each(|entry| totals += entry.totals);
    Some((outline.frame, PartInfo { chain, hash: part.hash(), bytes: part.0.len() as u32, totals }))
}

/// From what several nodes have of one record. `None` unless it follows `parent`, has every block, and is found
/// within so many `days` of it.
pub fn rehead(params: &Params, parent: &RecordHeader, pieces: &[&Unheaded], days: u16) -> Option<SlotInfo> {
    let may_follow = pieces.iter().all(|piece| piece.parent.is_none_or(|known| known == parent.hash()));
    // Later rules have a salt, which cannot be guessed.
    let record = pieces.first().filter(|_| may_follow && parent.env.rules < Rules::V3)?.record;
    let block_of = |chain| {
        let (_, parts) = pieces.iter().flat_map(|piece| &piece.blocks).find(|(of, _)| *of == chain)?;
        Some((chain, &parts[..]))
    };
    let blocks: Vec<_> = params.all_chains().iter().map(block_of).collect::<Option<_>>()?;
    let mut header = RecordHeader::empty(parent.child(parent.env.branch, 0), 0);
    for &(chain, parts) in &blocks {
        let mut summary = BlockSummary::default();
        for part in parts {
            let (frame, info) = describe(chain, part)?;
            header.frames = header.frames.max(frame.checked_add(1)?);
            summary.add(&info);
        }
        header.blocks.push(summary);
    }
    let header = variants(params, &header, days).find(|header| header.hash() == record)?;
    let roots = blocks.iter().map(|&(chain, parts)| roots_of(chain, header.slot(), parts, pieces));
    let roots: Option<_> = roots.collect();
    let is_final = roots.is_some() && pieces.iter().any(|piece| piece.is_final);
    Some(SlotInfo { header: header.into(), roots, is_final })
}

/// The likeliest first.
fn variants<'a>(
    params: &Params,
    least: &'a RecordHeader,
    days: u16,
) -> impl Iterator<Item = RecordHeader> + 'a {
    let SlotEnv { timestamp, branch, rules, .. } = least.env;
    // A network's time starts at zero.
    let times = std::iter::once(timestamp)
        .chain((timestamp.max(params.timestamp)..).take(usize::from(days) * DAY_SECONDS));
    let envs = times.enumerate().flat_map(move |(pause, timestamp)| {
        let reorgs = if pause <= SHORT_PAUSE_SECONDS { REORGS_IN_SHORT_PAUSE } else { REORGS };
        let on = move |branch| SlotEnv { timestamp, branch, ..least.env.clone() };
        let upgraded = move |env: SlotEnv| {
            (rules < Rules::V2).then(|| env.clone().upgraded(Rules::V2)).into_iter().chain([env])
        };
        (branch..=branch + reorgs).map(on).flat_map(upgraded)
    });
    envs.flat_map(move |env| {
        let frames = least.frames..=least.frames.saturating_add(EMPTY_FRAMES);
        frames.map(move |frames| RecordHeader { env: env.clone(), frames, ..least.clone() })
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

/// Whether release 0.3.0 or 0.4.0 saw the database cut an older journal.
pub fn has_cut_journal(store: &StoreDir) -> bool {
    let path = store.path().join("prunings");
    store.path().join("journal-cut").exists()
        || File::open(&path).is_ok_and(|file| matches!(files::read_footer(&file, &path), Ok(u64::MAX)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_an_earlier_release_found_corrupt_stays_refused() {
        let data = tempfile::tempdir().unwrap();
        let dir = StoreDir::incoming(data.path()).unwrap();
        for count in [7, u64::MAX] {
            files::write_footer(&mut File::create(dir.path().join("prunings")).unwrap(), 0, &count).unwrap();
            let opened = crate::history::History::open(&dir, crate::budget::Budget::new(1, 1));
            assert_eq!(matches!(opened, Err(crate::Error::Corrupt(_))), count == u64::MAX);
        }
    }

    fn is_searched(pause: u64, reorgs: u64, days: u16) -> bool {
        let params = Params { rules: Rules::V2, timestamp: 0, chains: 1, ..Params::default() };
        let least = RecordHeader::genesis(&params);
        variants(&params, &least, days)
            .any(|header| (header.env.timestamp, header.env.branch) == (pause, reorgs))
    }

    #[test]
    fn a_header_is_found_after_many_reorgs_at_its_slot() {
        assert!(is_searched(3, 4, 1) && is_searched(300, 50, 1));
    }

    #[test]
    fn a_header_is_found_after_as_long_a_stop_as_the_operator_names() {
        assert!(is_searched(48 * 3600, 0, 3));
    }
}
