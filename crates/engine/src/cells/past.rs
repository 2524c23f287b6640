//! The cells as they were at earlier points of a call.

use super::{CellId, Cells, table::Change};
use crate::{mark::Mark, program::Field};
use flotilla_protocol::Value;

pub struct Past<'c> {
    pub cells: Cells<'c>,
    changes: Vec<Change>,
    /// Each change's [`rank`], ascending.
    ranks: Vec<u128>,
}

fn rank(cell: CellId, field: Field, point: usize) -> u128 {
    // A slot's word and an account's balance are one field of a cell.
    let field = if field == Field::Balance { Field::Word } else { field };
    u128::from(cell) << 72 | (field as u128) << 64 | point as u128
}

impl<'c> Past<'c> {
    /// Later writes are not remembered.
    pub fn of(mut cells: Cells<'c>) -> Self {
        let changes = cells.table.take_changes();
        let mut ranks =
            Vec::from_iter(changes.iter().enumerate().map(|(at, it)| rank(it.cell, it.field, at)));
        ranks.sort_unstable();
        Self { cells, changes, ranks }
    }

    /// An account's or a slot's value at a [point](super::Table::point), if it has a cell.
    pub fn get(&self, mark: Mark, point: usize) -> Option<Value> {
        let (table, cell) = (&self.cells.table, self.cells.find(mark)?);
        Some(self.cells.first(cell).value(|field| {
            let (now, from) = (table.get(cell, field)?, rank(cell, field, point));
            let next = self.ranks.get(self.ranks.partition_point(|rank| *rank < from));
            next.filter(|next| *next >> 64 == from >> 64)
                .map_or(Some(now), |next| self.changes[*next as usize].old)
        }))
    }
}
