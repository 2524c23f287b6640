//! What the final records say, kept for the questions that a history raises.

use crate::{
    findings::{Tally, report},
    history::History,
    record::Published,
    replay::{ReplayedFrame, Staged},
    state::Origin,
};
use alloy_primitives::{B256, TxHash, map::HashMap};
use flotilla_load::history::{LogsDigest, Receipt};
use flotilla_protocol::{
    Branch, Chain, EntryKind, Key, Params, RecordHash, RecordHeader, Slot, Value, block_hash,
};

/// A state that clients can see, named by how many frames since genesis lead to it.
pub type Point = u32;

pub struct Ledger<'a> {
    history: Option<&'a History>,
    /// By slot, from genesis.
    pub slots: Vec<FinalRecord>,
    /// For each of the history's sends.
    pub fates: Vec<Option<Fate>>,
    /// Revoked transactions that a final record says are no longer valid, with the receipts that each lost.
    pub dropped: HashMap<TxHash, u16>,
    /// Every value, and the point from which it held, of each key that a client read.
    timelines: HashMap<(Chain, Key), Vec<(Point, Value)>>,
}

pub struct FinalRecord {
    pub hash: RecordHash,
    pub branch: Branch,
    seed: B256,
    /// Published state roots, by chain index.
    pub roots: Vec<Option<B256>>,
    pub end: Point,
}

/// Where a transaction is final, and with what result at home.
#[derive(Clone, Copy, Debug)]
pub struct Fate {
    pub slot: Slot,
    /// The last point without it.
    pub before: Point,
    /// Its place in its frame.
    pub rank: u32,
    index: u32,
    pub success: bool,
    gas_used: u64,
    logs: u64,
    revisions: u16,
}

impl<'a> Ledger<'a> {
    pub fn new(params: &Params, history: Option<&'a History>) -> Self {
        Self {
            history,
            slots: vec![FinalRecord::new(&RecordHeader::genesis(params), Vec::new(), 0)],
            fates: vec![None; history.map_or(0, |history| history.sends.len())],
            dropped: HashMap::default(),
            timelines: HashMap::default(),
        }
    }

    /// Starts the timelines at genesis.
    pub fn start(&mut self, origins: &[Origin]) {
        for (chain, key) in self.history.into_iter().flat_map(History::keys_read) {
            let value = origins.get(chain.index()).map(|origin| origin.get(&key)).unwrap_or_default();
            self.timelines.insert((chain, key), vec![(0, value)]);
        }
    }

    /// Adds the next slot.
    pub fn enter(&mut self, slot: &Staged<ReplayedFrame>, tally: &Tally) {
        let mut point = self.end();
        for frame in &slot.frames {
            for (rank, published) in (0..).zip(&frame.published.transactions) {
                self.enter_fate(published, Fate::new(self.newest() + 1, point, rank, published), tally);
            }
            for hash in &frame.published.dropped {
                let lost = self.dropped.entry(*hash).or_default();
                *lost = lost.saturating_add(1);
            }
            point += 1;
            for (&chain, changes) in &frame.changes {
                for change in changes {
                    if let Some(timeline) = self.timelines.get_mut(&(chain, change.key)) {
                        timeline.push((point, change.after.clone()));
                    }
                }
            }
        }
        let roots = slot.roots.iter().map(|roots| roots.map(|(_, after)| after)).collect();
        self.slots.push(FinalRecord::new(&slot.header, roots, point));
    }

    fn enter_fate(&mut self, published: &Published, fate: Fate, tally: &Tally) {
        let Some(history) = self.history else { return };
        let (hash, slot) = (published.transaction.hash, fate.slot);
        match history.find(&hash).map(|send| &mut self.fates[send]) {
            Some(Some(first)) => report!(tally, AppliedTwice, "{hash} is in slots {} and {slot}", first.slot),
            Some(none) => *none = Some(fate),
            None if history.covers(slot) => report!(tally, NeverSent, "{hash} in slot {slot}"),
            None => {}
        }
    }

    /// How many revoked receipts the final records admit to.
    pub fn revisions(&self, hash: &TxHash, fate: &Fate) -> u16 {
        self.dropped.get(hash).map_or(fate.revisions, |lost| lost.saturating_add(fate.revisions))
    }

    pub fn newest(&self) -> Slot {
        self.slots.len() as Slot - 1
    }

    pub fn end(&self) -> Point {
        self.slots.last().map_or(0, |record| record.end)
    }

    pub fn record(&self, slot: Slot) -> Option<&FinalRecord> {
        self.slots.get(slot as usize)
    }

    pub fn block_hash(&self, chain: Chain, slot: Slot) -> Option<B256> {
        self.record(slot).map(|record| block_hash(chain, slot, record.seed))
    }

    /// The value of a key that the history reads.
    pub fn value_at(&self, chain: Chain, key: Key, point: Point) -> &Value {
        let timeline = &self.timelines[&(chain, key)];
        &timeline[timeline.partition_point(|(since, _)| *since <= point) - 1].1
    }
}

impl FinalRecord {
    fn new(header: &RecordHeader, roots: Vec<Option<B256>>, end: Point) -> Self {
        Self { hash: header.hash(), branch: header.env.branch, seed: header.env.seed(), roots, end }
    }
}

impl Fate {
    fn new(slot: Slot, before: Point, rank: u32, published: &Published) -> Self {
        let at_home = published.entries.iter().find(|listed| listed.chain == published.transaction.home);
        let (index, entry) =
            at_home.map(|listed| (listed.index, &listed.entry)).expect("it was decoded there");
        let EntryKind::Home { gas_used, revisions, .. } = entry.kind else {
            unreachable!("it was decoded there")
        };
        let mut logs = LogsDigest::default();
        entry.logs.iter().for_each(|log| logs.add(&log.address, &log.topics, &log.data));
        Self {
            slot,
            before,
            rank,
            index,
            success: entry.context.success,
            gas_used,
            logs: logs.finish(),
            revisions,
        }
    }

    /// The receipt that a client should hold, given the hash of its block.
    pub fn receipt(&self, block_hash: B256) -> Receipt {
        let Self { slot, index, success, gas_used, logs, .. } = *self;
        Receipt { slot, block_hash, index, success, gas_used, logs }
    }
}
