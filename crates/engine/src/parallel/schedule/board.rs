//! Which transactions wait for which, and what a free thread should do next. It knows nothing of threads or of state.

use std::{cmp::Reverse, collections::BinaryHeap, ops::Range};

/// Transactions that a thread takes at a time for their first runs.
pub const GROUP: usize = 4;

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
    use super::{
        super::roster::{Roster, Use},
        *,
    };
    use alloy_primitives::Address;
    use flotilla_protocol::Chain;

    #[test]
    fn a_reader_waits_for_the_last_writer_and_holds_nobody_up() {
        let (mut roster, mut board) = (Roster::default(), Board::new(4));
        assert_eq!(board.next(), Some(Task::FirstRuns(0..4)));
        for (index, writes) in [true, false, true, false].into_iter().enumerate() {
            let sender = Use { hash: index as u64, is_storage: false, writes: true };
            let uses = [sender, Use { hash: 7, is_storage: true, writes }];
            let (sources, is_leaf) = roster.add((Chain::new(1).unwrap(), Address::ZERO), &uses, false);
            board.add(index, &sources, is_leaf);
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
