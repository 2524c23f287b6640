//! The true state at an earlier point of a call, as a thread other than the committer rebuilds it.

use super::Cells;
use crate::mark::Mark;
use flotilla_protocol::Value;
use hashbrown::HashTable;

/// The new values of the keys that were written between two points.
pub type Writes = Vec<(Mark, Value)>;

impl Cells<'_> {
    /// Those since it was last asked, or since the call began.
    pub fn take_writes(&mut self) -> Writes {
        let cells = self.table.take_written().into_iter();
        cells.filter_map(|cell| Some((self.table.mark(cell), self.now(cell)?))).collect()
    }
}

#[derive(Default)]
pub struct Past<'w> {
    values: HashTable<&'w (Mark, Value)>,
    /// How many lists of writes it has taken.
    pub points: usize,
}

impl<'w> Past<'w> {
    /// It must be given every list, in order.
    pub fn advance(&mut self, writes: &'w Writes) {
        for write @ (mark, _) in writes {
            self.values.entry(mark.hash(), |(own, _)| own == mark, |(own, _)| own.hash()).insert(write);
        }
        self.points += 1;
    }

    /// An account's or a slot's value, if the call had written it.
    #[inline]
    pub fn get(&self, mark: Mark) -> Option<Value> {
        self.values.find(mark.hash(), |(own, _)| *own == mark).map(|(_, value)| value.clone())
    }
}
