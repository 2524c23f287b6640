//! Every final record that anyone knows of, joined by hashes alone. There is no I/O here.
//!
//! A record's parent is the one that its header names. Across a gap, it is the newest whose block hash the header
//! lists among its ancestors, or that a line of anchors leads to. Records that none of these joins are on different
//! paths, whatever their slots and branches.

use alloy_primitives::B256;
use flotilla_protocol::{
    BLOCK_HASH_WINDOW, Branch, Chain, Params, RecordHash, RecordHeader, Settings, Slot, SlotEnv, SlotInfo,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
    str::FromStr,
};

pub const WINDOW: Slot = BLOCK_HASH_WINDOW as Slot;
const FIRST_CHAIN: Chain = Chain::new(1).unwrap();

/// Names a record, and so all before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    pub slot: Slot,
    pub hash: RecordHash,
}

impl Point {
    pub fn of(header: &RecordHeader) -> Self {
        Self { slot: header.slot(), hash: header.hash() }
    }
}

impl fmt::Display for Point {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.slot, self.hash)
    }
}

impl FromStr for Point {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse =
            |(slot, hash): (&str, &str)| Some(Self { slot: slot.parse().ok()?, hash: hash.parse().ok()? });
        text.split_once(':').and_then(parse).ok_or("expected a slot, a colon and a record's hash of 32 bytes")
    }
}

/// Where all of a record is.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Sources {
    /// A bit for each archive.
    pub archives: u8,
    pub disks: bool,
}

impl Sources {
    pub fn archive(index: usize) -> Self {
        Self { archives: 1 << index, disks: false }
    }

    pub fn has_archive(self, index: usize) -> bool {
        self.archives & Self::archive(index).archives != 0
    }

    pub fn any(self) -> bool {
        self != Self::default()
    }
}

/// What a restore needs of a header.
pub struct Outline {
    pub branch: Branch,
    pub timestamp: u64,
    pub settings: Option<Settings>,
    /// For each chain, if the roots are known.
    pub shard_bits: Option<Vec<u8>>,
    block: B256,
}

impl Outline {
    fn of(SlotInfo { header, roots, .. }: &SlotInfo) -> Self {
        let shard_bits =
            roots.as_ref().map(|all| all.iter().map(|it| it.shards.len().max(1).ilog2() as u8).collect());
        let SlotEnv { branch, timestamp, settings, .. } = header.env;
        Self { branch, timestamp, settings, shard_bits, block: header.evm_hash(FIRST_CHAIN) }
    }
}

/// Consecutive records with the same sources, branch and shards, and no [pause] between them unless they were skimmed.
/// No other record shares a slot with any but the last.
pub struct Span {
    pub first: Slot,
    /// The timestamp of the first.
    began: u64,
    pub last: Point,
    /// That of the last. `None` if only its hash is known.
    pub header: Option<Outline>,
    pub sources: Sources,
    parent: Option<Point>,
    children: usize,
    /// Whether something that names this network has it.
    is_labelled: bool,
}

/// Takes records in the order of their slots, and merges old ones into spans, so its size does not grow with their number.
pub struct Tree {
    genesis: Point,
    spans: BTreeMap<Point, Span>,
    /// Slots at which a span must end.
    ends: BTreeSet<Slot>,
    slot_ms: u64,
}

impl Tree {
    pub fn new(params: &Params, ends: BTreeSet<Slot>) -> Self {
        let (genesis, slot_ms) = (RecordHeader::genesis(params), params.slot_ms);
        let mut tree = Self { genesis: Point::of(&genesis), spans: BTreeMap::new(), ends, slot_ms };
        tree.add(&SlotInfo { header: genesis.into(), roots: None, is_final: true }, Sources::default(), true);
        tree
    }

    /// Adds a final record that is known by its hash.
    pub fn add_point(&mut self, point: Point, is_labelled: bool) -> &mut Span {
        let (header, sources, parent) = Default::default();
        let new = Span {
            first: point.slot,
            began: 0,
            last: point,
            header,
            sources,
            parent,
            children: 0,
            is_labelled,
        };
        let span = self.spans.entry(point).or_insert(new);
        span.is_labelled |= is_labelled;
        span
    }

    /// The slots at which a span must end.
    pub fn ends(&self) -> &BTreeSet<Slot> {
        &self.ends
    }

    /// Adds a whole [window](crate::skim) by its last record, unless that shows a change or no link.
    pub fn skim(&mut self, info: &SlotInfo, sources: Sources) -> Option<()> {
        let (start, after) = (info.header.slot() - WINDOW, Outline::of(info));
        let span = only(self.at(start)).filter(|span| span.children == 0 && span.sources == sources)?;
        let before = span.header.as_ref()?;
        let expected = (info.header.env.ancestor_hash(FIRST_CHAIN, start), after.branch, &after.shard_bits);
        let last = ((before.block, before.branch, &before.shard_bits) == expected).then_some(span.last)?;
        let span = Span { last: Point::of(&info.header), header: Some(after), ..self.spans.remove(&last)? };
        self.spans.insert(span.last, span);
        Some(())
    }

    pub fn add(&mut self, info: &SlotInfo, sources: Sources, is_labelled: bool) {
        let (env, point) = (&info.header.env, Point::of(&info.header));
        assert!(
            self.spans.keys().next_back().is_none_or(|newest| newest.slot <= env.slot),
            "slots out of order"
        );
        let span = self.add_point(point, is_labelled);
        span.sources.archives |= sources.archives;
        span.sources.disks |= sources.disks;
        if span.header.is_some() {
            return;
        }
        (span.began, span.header) = (env.timestamp, Some(Outline::of(info)));
        let Some(slot) = env.slot.checked_sub(1) else { return };
        let parent = Point { slot, hash: env.parent };
        let is_loose = matches!(self.add_point(parent, false), Span { header: None, parent: None, .. });
        self.link(point, parent);
        if is_loose && let Some(ancestor) = self.ancestor_before(slot, env) {
            self.link(parent, ancestor);
        }
        self.merge_into(slot.saturating_sub(WINDOW));
    }

    /// The gap before a record that was just added, if nothing spans it and there are records behind it.
    pub fn gap_before(&self, header: &RecordHeader) -> Option<Gap> {
        let end = Point { slot: header.slot().checked_sub(1)?, hash: header.env.parent };
        let is_loose = matches!(self.spans.get(&end)?, Span { header: None, parent: None, .. });
        let has_older = self.spans.range(..end).any(|(_, span)| span.first > 0);
        Gap::before(end, &header.env).filter(|_| is_loose && has_older)
    }

    /// Follows the anchor that a gap asks for, and gives what is left of the gap.
    pub fn cross(&mut self, gap: &Gap, anchor: &RecordHeader) -> Option<Gap> {
        if anchor.evm_hash(FIRST_CHAIN) != gap.listed {
            return None;
        }
        let Some(ancestor) = self.ancestor_before(anchor.slot(), &anchor.env) else {
            return Gap::before(gap.end, &anchor.env);
        };
        self.link(gap.end, ancestor);
        None
    }

    fn link(&mut self, child: Point, parent: Point) {
        self.add_point(child, false).parent = Some(parent);
        self.add_point(parent, false).children += 1;
    }

    fn at(&self, slot: Slot) -> impl Iterator<Item = &Span> {
        let [start, end] = [slot, slot + 1].map(|slot| Point { slot, hash: B256::ZERO });
        self.spans.range(start..end).map(|(_, span)| span)
    }

    fn ancestor_before(&self, slot: Slot, env: &SlotEnv) -> Option<Point> {
        (env.slot.saturating_sub(WINDOW)..slot).rev().find_map(|slot| {
            let block = env.ancestor_hash(FIRST_CHAIN, slot);
            let listed =
                self.at(slot).filter(|span| span.header.as_ref().is_some_and(|it| it.block == block));
            Some(only(listed)?.last)
        })
    }

    /// No later header can name a record before `slot`.
    fn merge_into(&mut self, slot: Slot) -> Option<()> {
        let (old, new) = (only(self.at(slot.checked_sub(1)?))?, only(self.at(slot))?);
        let (before, after) = (old.header.as_ref()?, new.header.as_ref()?);
        let are_alike = (old.sources, before.branch, &before.shard_bits)
            == (new.sources, after.branch, &after.shard_bits);
        if are_alike
            && pause(self.slot_ms, before.timestamp, new.began).is_none()
            && new.parent == Some(old.last)
            && old.children == 1
            && old.first > 0
            && !self.ends.contains(&old.last.slot)
        {
            let (old, new) = (old.last, new.last);
            let old = self.spans.remove(&old)?;
            let new = self.add_point(new, old.is_labelled);
            (new.first, new.began, new.parent) = (old.first, old.began, old.parent);
        }
        Some(())
    }

    /// The records after genesis that nothing descends from.
    pub fn tips(&self) -> impl Iterator<Item = Point> {
        self.spans.values().filter(|span| span.children == 0 && span.first > 0).map(|span| span.last)
    }

    /// `tip` must end a span.
    pub fn path(&self, tip: Point) -> Path<'_> {
        let back = std::iter::successors(Some(&self.spans[&tip]), |span| Some(&self.spans[&span.parent?]));
        let mut spans = Vec::from_iter(back);
        spans.reverse();
        let is_ours = match spans[0].first {
            0 => spans[0].last == self.genesis,
            _ => spans.iter().any(|span| span.is_labelled),
        };
        Path { spans, tip, is_ours }
    }
}

/// Missing records, and the next anchor on the way back across them.
pub struct Gap {
    end: Point,
    pub anchor: Slot,
    pub listed: B256,
}

impl Gap {
    fn before(end: Point, env: &SlotEnv) -> Option<Self> {
        let anchor = env.slot.checked_sub(1)? / WINDOW * WINDOW;
        (anchor > 0).then(|| Self { end, anchor, listed: env.ancestor_hash(FIRST_CHAIN, anchor) })
    }
}

/// A record and its known ancestors.
pub struct Path<'a> {
    spans: Vec<&'a Span>,
    pub tip: Point,
    /// Whether it is shown to be of this network.
    pub is_ours: bool,
}

impl<'a> Path<'a> {
    /// Oldest first.
    pub fn spans(&self) -> impl DoubleEndedIterator<Item = &'a Span> {
        self.spans.iter().copied()
    }

    pub fn at(&self, slot: Slot) -> Option<&'a Span> {
        let span = *self.spans.get(self.spans.partition_point(|span| span.last.slot < slot))?;
        (span.first <= slot).then_some(span)
    }

    /// `point` must have been added to the tree.
    pub fn contains(&self, point: Point) -> bool {
        self.at(point.slot).is_some_and(|span| point.slot < span.last.slot || point == span.last)
    }

    /// Whether it has the record after the gap, and nothing from before.
    pub fn begins_after(&self, gap: &Gap) -> bool {
        self.spans[0].last == gap.end
    }

    /// Whether this begins after the other's tip, and no hash shows whether it descends from that.
    pub fn may_follow(&self, older: &Path) -> bool {
        let tip = older.tip.slot;
        let would_list = |span: &Span| span.header.is_some() && span.first <= tip + WINDOW;
        let has_header = older.at(tip).is_some_and(|span| span.header.is_some());
        self.is_ours && self.spans[0].first > tip && !(has_header && self.spans().any(would_list))
    }

    /// Oldest first, on to the `later` timestamps that follow the tip's.
    pub fn pauses(&self, slot_ms: u64, later: impl Iterator<Item = u64>) -> Vec<Range<u64>> {
        let spans = self.spans().filter_map(|span| {
            Some((span.began, span.header.as_ref()?.timestamp)).filter(|_| span.first > 0)
        });
        let times = Vec::from_iter(spans.chain(later.map(|time| (time, time))));
        times.windows(2).filter_map(|pair| pause(slot_ms, pair[0].1, pair[1].0)).collect()
    }

    /// The first slot and the last record of each unbroken run of whole records, oldest first.
    pub fn runs(&self) -> Vec<(Slot, Point)> {
        let mut runs = Vec::<(Slot, Point)>::new();
        for span in self.spans().filter(|span| span.sources.any()) {
            match runs.last_mut() {
                Some((_, last)) if last.slot + 1 == span.first => *last = span.last,
                _ => runs.push((span.first, span.last)),
            }
        }
        runs
    }
}

/// The time between two records' timestamps, if it is over two slots. A network's first slot has no time.
fn pause(slot_ms: u64, before: u64, after: u64) -> Option<Range<u64>> {
    (before > 0 && after > before + (2 * slot_ms).div_ceil(1000)).then_some(before..after)
}

pub fn only<T>(mut items: impl Iterator<Item = T>) -> Option<T> {
    items.next().filter(|_| items.next().is_none())
}
