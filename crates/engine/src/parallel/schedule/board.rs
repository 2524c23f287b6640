//! Which transactions wait for which, and what a free thread should do next. It knows nothing of threads or of state.

use foldhash::HashMap;
use std::{cmp::Reverse, collections::BinaryHeap, ops::Range};

/// Transactions that a thread takes at a time for their first runs.
pub const GROUP: usize = 4;

/// Something that a transaction reads.
#[derive(Clone, Copy)]
pub struct Use {
    pub hash: u64,
    pub is_storage: bool,
    pub writes: bool,
}

/// The last transaction that is expected to write each thing.
#[derive(Default)]
pub struct Writers(HashMap<u64, usize>);

impl Writers {
    pub fn with_capacity(capacity: usize) -> Self {
        Self(HashMap::with_capacity_and_hasher(capacity, Default::default()))
    }

    /// Takes transactions in order, and gives the earlier ones that this one reads from.
    pub fn add(&mut self, index: usize, uses: impl Iterator<Item = Use>) -> Vec<usize> {
        let mut sources = Vec::new();
        for Use { hash, writes, .. } in uses {
            let last = if writes { self.0.insert(hash, index) } else { self.0.get(&hash).copied() };
            sources.extend(last.filter(|last| *last != index && !sources.contains(last)));
        }
        sources
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Task {
    FirstRuns(Range<usize>),
    SecondRun(usize),
}

#[derive(Clone, Default)]
struct Node {
    waits_for: usize,
    dependents: Vec<usize>,
    /// It writes only its sender's account, so few will wait for it.
    is_leaf: bool,
    is_done: bool,
}

#[derive(Default)]
pub struct Board {
    nodes: Vec<Node>,
    ready: BinaryHeap<Reverse<(bool, usize)>>,
    /// How many transactions have been given out for their first runs.
    started: usize,
    /// All before this one are done.
    pub frontier: usize,
}

impl Board {
    pub fn new(transactions: usize) -> Self {
        Self { nodes: vec![Node::default(); transactions], ..Self::default() }
    }

    pub fn is_finished(&self) -> bool {
        self.frontier == self.nodes.len()
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Second runs that others wait for come first, since they alone cannot be done side by side.
    pub fn next(&mut self) -> Option<Task> {
        if let Some(Reverse((_, index))) = self.ready.pop() {
            return Some(Task::SecondRun(index));
        }
        let group = self.started..self.nodes.len().min(self.started + GROUP);
        self.started = group.end;
        (!group.is_empty()).then_some(Task::FirstRuns(group))
    }

    /// The transaction needs a second run, once `sources` are done.
    pub fn add(&mut self, index: usize, sources: &[usize], is_leaf: bool) {
        self.nodes[index].is_leaf = is_leaf;
        for source in sources {
            if !self.nodes[*source].is_done {
                self.nodes[*source].dependents.push(index);
                self.nodes[index].waits_for += 1;
            }
        }
        self.release(index);
    }

    pub fn finish(&mut self, index: usize) {
        self.nodes[index].is_done = true;
        for dependent in std::mem::take(&mut self.nodes[index].dependents) {
            self.nodes[dependent].waits_for -= 1;
            self.release(dependent);
        }
        self.frontier += self.nodes[self.frontier..].iter().take_while(|node| node.is_done).count();
    }

    fn release(&mut self, index: usize) {
        if let Node { waits_for: 0, is_leaf, .. } = self.nodes[index] {
            self.ready.push(Reverse((is_leaf, index)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_waits_for_the_last_writer_and_holds_nobody_up() {
        let (mut writers, mut board) = (Writers::default(), Board::new(4));
        assert_eq!(board.next(), Some(Task::FirstRuns(0..4)));
        for (index, writes) in [true, false, true, false].into_iter().enumerate() {
            board.add(
                index,
                &writers.add(index, [Use { hash: 7, is_storage: true, writes }].into_iter()),
                !writes,
            );
        }
        let mut finish = |done: Option<usize>| {
            done.into_iter().for_each(|index| board.finish(index));
            (Vec::from_iter(std::iter::from_fn(|| board.next())), board.frontier)
        };
        assert_eq!(finish(None), (vec![Task::SecondRun(0)], 0));
        assert_eq!(finish(Some(0)), (vec![Task::SecondRun(2), Task::SecondRun(1)], 1));
        assert_eq!(finish(Some(2)), (vec![Task::SecondRun(3)], 1));
        assert_eq!(finish(Some(1)), (vec![], 3));
    }
}
