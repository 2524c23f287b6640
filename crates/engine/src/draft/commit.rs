//! Committing one draft: find its cells, check it, redo its slice if need be, and write.

use super::{Drafts, Head};
use crate::{
    cells::{CellId, Cells, Table},
    facts::{Facts, Terms},
    hop::Bridge,
    mark::Mark,
    program::{Field, Observed, Program, Reg, Registers, Slice},
};
use alloy_primitives::U256;

/// How a draft stands to the true state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It is the transaction's result, and uses this much gas.
    Current(u64),
    /// Only values that the slice covers have changed.
    Stale,
    /// This register holds a value that the slice takes for granted, and it has changed.
    Uncovered(Reg),
    /// The signer has another nonce, or too little.
    Inadmissible,
}

/// A draft whose keys all have cells.
pub struct Located<'d> {
    head: &'d Head,
    program: &'d Program,
    slice: &'d Slice,
    marks: &'d [Mark],
    cells: &'d [CellId],
    balance: &'d U256,
    found: &'d [U256],
    written: &'d [U256],
    inputs: &'d [U256],
}

impl Drafts {
    /// Opens a cell for each key that has none. Those must be [dropped](Table::truncate) unless the draft is then applied.
    /// `origin` is that of the first of all these drafts' keys.
    #[inline]
    pub fn locate<'d>(
        &'d self,
        (head, program, slice): (&'d Head, &'d Program, &'d Slice),
        origin: u32,
        table: &mut Table,
        cells: &'d mut Vec<CellId>,
    ) -> Located<'d> {
        let marks = &self.marks[head.keys as usize..][..program.accesses.len()];
        cells.clear();
        cells.extend(marks.iter().zip(origin + head.keys..).map(|(mark, origin)| table.open(*mark, origin)));
        let (balance, words) = self.words[head.words as usize..].split_first().expect("it has a balance");
        let (found, words) = words.split_at(slice.watched.len());
        let (written, words) = words.split_at(program.effects.writes.len());
        Located {
            head,
            program,
            slice,
            marks,
            cells,
            balance,
            found,
            written,
            inputs: &words[..slice.inputs.len()],
        }
    }
}

impl Located<'_> {
    #[inline]
    pub fn standing(&self, table: &Table) -> Standing {
        let (access, field) = self.head.terms.nonce_place();
        let nonce = self.now(table, access, field).map_or(self.head.nonce, |nonce| nonce.saturating_to());
        if !self.head.terms.is_admissible(nonce, self.balance(table)) {
            return Standing::Inadmissible;
        }
        if let Some(seen) =
            self.slice.pinned.iter().find(|seen| self.now(table, seen.access, Field::CodeHash).is_some())
        {
            return Standing::Uncovered(seen.reg);
        }
        let mut standing = self.head.gas_used.map_or(Standing::Stale, Standing::Current);
        for seen in self.changed(table) {
            if !seen.contended {
                return Standing::Uncovered(seen.reg);
            }
            standing = Standing::Stale;
        }
        standing
    }

    /// The values found that are no longer true.
    #[inline]
    pub fn changed(&self, table: &Table) -> impl Iterator<Item = &Observed> {
        let watched = self.slice.watched.iter().zip(self.found);
        watched
            .filter(|(seen, found)| {
                self.now(table, seen.access, seen.field).is_some_and(|now| now != **found)
            })
            .map(|(seen, _)| seen)
    }

    /// Redoes a stale draft into `regs`, and gives the gas used. If the true values lead down another path, it
    /// gives the register of the guard or the key that differs.
    #[inline]
    pub fn redo<'f>(
        &self,
        table: &Table,
        facts: impl Fn() -> &'f Facts<'f>,
        regs: &mut Registers,
    ) -> Result<u64, Reg> {
        let Self { program, slice, .. } = self;
        regs.load_constants(program);
        for (seen, found) in slice.watched.iter().zip(self.found) {
            regs[seen.reg] = self.now(table, seen.access, seen.field).unwrap_or(*found);
        }
        for (reg, value) in slice.inputs.iter().zip(self.inputs) {
            regs[*reg] = *value;
        }
        slice.run(program, self.marks, facts, regs).map(|()| program.effects.gas_used(&self.head.terms, regs))
    }

    /// Writes what was drafted, or else what a redo has left in `redone`, apart from the tip.
    #[inline]
    pub fn apply(&self, cells: &mut Cells, redone: Option<&Registers>, gas_used: u64) {
        let Self { program, slice, .. } = self;
        for (write, drafted) in program.effects.writes.iter().zip(self.written) {
            let (cell, value) = (self.cell(write.access), redone.map_or(drafted, |regs| &regs[write.value]));
            if write.field != Field::CodeHash {
                cells.table.set(cell, Field::Word, *value);
            } else if self.has_no_code(cells, write.access) {
                cells.open_proxy(cell, *value);
            }
        }
        let balance = self.balance(&cells.table);
        finish((cells, self.cells), (&self.head.terms, balance, gas_used), &slice.codes);
    }

    #[inline]
    fn has_no_code(&self, cells: &Cells, access: u16) -> bool {
        let mut watched = self.slice.watched.iter().zip(self.found);
        let found = watched.find(|(seen, _)| (seen.access, seen.field) == (access, Field::CodeHash));
        // A path that never looks at the code has no word for it.
        let first =
            || found.map_or_else(|| cells.field(self.cell(access), Field::CodeHash), |(_, found)| *found);
        self.now(&cells.table, access, Field::CodeHash).unwrap_or_else(first).is_zero()
    }

    /// The signer's.
    #[inline]
    fn balance(&self, table: &Table) -> U256 {
        self.now(table, 0, Field::Balance).unwrap_or(*self.balance)
    }

    #[inline]
    fn now(&self, table: &Table, access: u16, field: Field) -> Option<U256> {
        table.get(self.cell(access), field)
    }

    #[inline]
    fn cell(&self, access: u16) -> CellId {
        self.cells[usize::from(access)]
    }
}

/// Writes what a bridge has left in `regs`, apart from the tip. `ids` are its cells.
pub fn apply_hop(
    bridge: &Bridge,
    (cells, ids): (&mut Cells, &[CellId]),
    regs: &Registers,
    (terms, gas_used): (&Terms, u64),
) {
    for write in &bridge.program.effects.writes {
        cells.table.set(ids[usize::from(write.access)], Field::Word, regs[write.value]);
    }
    let balance = cells.field(ids[0], Field::Balance);
    finish((cells, ids), (terms, balance, gas_used), &bridge.codes);
}

/// Charges a signer who has this balance, and notes the code that was run.
#[inline]
fn finish(
    (cells, ids): (&mut Cells, &[CellId]),
    (terms, balance, gas_used): (&Terms, U256, u64),
    codes: &[(u16, u32)],
) {
    cells.table.set(ids[0], Field::Balance, balance - terms.fee(gas_used));
    let (access, field) = terms.nonce_place();
    cells.table.set(ids[usize::from(access)], field, U256::from(terms.nonce + 1));
    for (access, bytes) in codes {
        cells.note_code(ids[usize::from(*access)], || (*bytes).into());
    }
}
