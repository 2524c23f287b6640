//! The learner's side of [`Calls`]: it adds traces to the trees of their frames, and evicts the trees that are least used.
//!
//! The tracer is deterministic. So two traces from one place are the same, node for node, up to a guard that they
//! answer differently, and only the rest becomes a new fragment.

use super::{Calls, Entry, FragmentId, Grain, Place, Split, Trace, Tree};
use crate::program::{Exit, Op, Reg};
use foldhash::{HashMap, HashSet};
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// A function is cut more finely once a tree of its own has so many fragments, or has several and so many bytes.
const APART: (usize, usize) = (24, 4 << 20);
const JOINED: (usize, usize) = (64, 6 << 20);
const SEVERAL: usize = 8;
/// A tree gets no more fragments than this. Once it has turned away as many again, a new one takes its place.
const MAX_FRAGMENTS: usize = 1024;

#[derive(Default)]
pub struct Forest {
    pub calls: Calls,
    pub split: Split,
    /// What each tree that the current lesson has changed was before.
    undo: HashMap<Entry, Option<Arc<Tree>>>,
    growth: Growth,
    /// Of the trees, before the current lesson.
    bytes: usize,
}

/// What one lesson has changed.
#[derive(Default)]
pub struct Growth {
    /// `None` for those that are evicted.
    pub(super) trees: Vec<(Entry, Option<Arc<Tree>>)>,
    pub fragments: usize,
    /// Those of them that start at a join.
    pub joins: usize,
    pub bytes: usize,
    pub evicted: usize,
}

/// Where a trace belongs in a tree.
enum Fit<'t> {
    Known,
    /// With the registers of the nodes that it shares, and the first that is free.
    At(Place, &'t [Option<Reg>], Reg),
    /// The tree was traced while functions were cut otherwise.
    Outdated,
}

impl Tree {
    /// `None` if the tracer has contradicted itself.
    fn fit(&self, trace: &Trace) -> Option<Fit<'_>> {
        if self.has_joins != trace.has_joins {
            return Some(Fit::Outdated);
        }
        let (mut place, mut inherited, mut next) = (trace.start, &[][..], trace.first_free());
        while let Some((id, fragment)) = self.fragments.get(&place) {
            let known = &fragment.outline;
            let Some(first) = known.first_difference(trace) else { return Some(Fit::Known) };
            // A pinned value is a constant just before its guard.
            let at = first + usize::from(trace.nodes[first].op.is_none());
            let ops = trace.nodes.get(at).and_then(|node| node.op).zip(known.ops.get(at).copied().flatten());
            let Some((ours, theirs)) =
                ops.filter(|(a, b)| a.code.is_guard() && b.code.is_guard() && a.args == b.args)
            else {
                return (known.generation != trace.generation).then_some(Fit::Outdated);
            };
            let out = known.registers[at]?;
            let exit = Exit::at(&Op { out, ..theirs }, trace.nodes[usize::from(ours.args[0])].value);
            (place, inherited, next) = (Place::Exit(*id, exit), &known.registers[..first], out + 1);
        }
        Some(Fit::At(place, inherited, next))
    }
}

impl Forest {
    /// Adds a fragment if the trace took a new path and there is room. `None` if the tracer has contradicted itself.
    pub fn grow(&mut self, trace: Trace) -> Option<()> {
        let (entry, old) = (trace.entry, self.calls.trees.get(&trace.entry));
        let current = old.filter(|tree| tree.turned_away < MAX_FRAGMENTS);
        let fresh = Tree { has_joins: trace.has_joins, ..Tree::default() };
        let (fresh, added) = match current.map_or(Some(Fit::Outdated), |tree| tree.fit(&trace))? {
            Fit::Known => return Some(()),
            Fit::At(..) if current?.fragments.len() >= MAX_FRAGMENTS => (None, None),
            Fit::At(place, inherited, next) => (None, Some((place, trace.into_fragment(inherited, next)))),
            Fit::Outdated => {
                let (place, next) = (trace.start, trace.first_free());
                (Some(fresh), Some((place, trace.into_fragment(&[], next))))
            }
        };
        self.undo.entry(entry).or_insert_with(|| old.cloned());
        self.calls.trees.extend(fresh.map(|tree| (entry, Arc::new(tree))));
        let tree = Arc::make_mut(self.calls.trees.get_mut(&entry)?);
        let Some((place, fragment)) = added else {
            tree.turned_away += 1;
            return Some(());
        };
        self.growth.fragments += 1;
        self.growth.joins += usize::from(matches!(place, Place::Join(_)));
        self.growth.bytes += fragment.bytes();
        tree.bytes += fragment.bytes();
        tree.fragments.insert(place, (tree.fragments.len() as FragmentId, Arc::new(fragment)));
        let count = tree.fragments.len();
        for (grain, (fragments, bytes)) in [(Grain::Apart, APART), (Grain::Joined, JOINED)] {
            if count >= fragments || (count >= SEVERAL && tree.bytes >= bytes) {
                self.split.refine(&entry, grain);
            }
        }
        Some(())
    }

    /// What the current lesson has added.
    pub fn new_bytes(&self) -> usize {
        self.growth.bytes
    }

    /// Takes back the current lesson.
    pub fn roll_back(&mut self) {
        self.growth = Growth::default();
        self.undo.drain().for_each(|(entry, tree)| self.calls.set(entry, tree));
    }

    /// Ends the current lesson. If the trees then take more than `capacity` bytes, a quarter of that is freed.
    pub fn keep(&mut self, capacity: usize) -> Growth {
        let mut growth = std::mem::take(&mut self.growth);
        for (entry, old) in self.undo.drain() {
            let tree = &self.calls.trees[&entry];
            self.bytes = self.bytes + tree.bytes - old.map_or(0, |old| old.bytes);
            growth.trees.push((entry, Some(tree.clone())));
        }
        if self.bytes > capacity {
            let mut trees = Vec::from_iter(self.calls.trees.iter());
            trees.sort_by_cached_key(|(entry, tree)| (tree.used.load(Relaxed), **entry));
            for (entry, tree) in trees {
                if self.bytes > capacity / 4 * 3 {
                    self.bytes -= tree.bytes;
                    growth.evicted += 1;
                    growth.trees.push((*entry, None));
                }
            }
        }
        self.calls.update(&growth);
        growth
    }

    /// Forgets how functions are cut once that takes more than `capacity` bytes: first those that have no tree.
    pub fn trim_split(&mut self, capacity: usize) {
        if self.split.bytes() > capacity {
            let functions = HashSet::from_iter(self.calls.trees.keys().map(Entry::function));
            self.split.retain(|function| functions.contains(function));
        }
    }
}
