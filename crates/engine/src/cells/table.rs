//! What a call has written, by mark. It knows neither keys nor the state from before the call.

use crate::{mark::Mark, program::Field};
use alloy_primitives::U256;
use foldhash::HashMap;
use hashbrown::{HashTable, hash_table::Entry};

/// Counts from zero in the order opened.
pub type CellId = u32;

/// One cache line.
#[repr(align(64))]
struct Cell {
    mark: Mark,
    word: U256,
    nonce: u64,
    /// Whoever opened the cell says by this where its key and its first value are.
    origin: u32,
    /// A bit for each field that has been written.
    written: u8,
    /// Whether a program ran this account's code.
    with_code: bool,
    /// Whether it is a coinbase's account that has had no use but to be paid.
    is_only_paid: bool,
    /// It only says what an earlier call wrote, and no included transaction has used it.
    is_dormant: bool,
}

/// A write, and what the field held if it had been written before.
pub struct Change {
    pub cell: CellId,
    pub field: Field,
    pub old: Option<U256>,
}

/// How far a table had grown at some point.
#[derive(Clone, Copy)]
pub struct Extent {
    cells: CellId,
    woken: usize,
}

pub struct Table {
    index: HashTable<CellId>,
    cells: Vec<Cell>,
    /// Those that have been written, which is rare.
    code_hashes: HashMap<CellId, U256>,
    /// Those since the first [point](Self::point).
    changes: Option<Vec<Change>>,
    /// How many cells began dormant, and those that are no longer.
    seeds: usize,
    woken: Vec<CellId>,
}

#[inline]
fn bit(field: Field) -> u8 {
    match field {
        Field::Word | Field::Balance => 1,
        Field::Nonce => 2,
        Field::CodeHash => 4,
    }
}

impl Table {
    pub fn with_capacity(cells: usize) -> Self {
        let index = HashTable::with_capacity(cells);
        Self {
            index,
            cells: Vec::with_capacity(cells),
            code_hashes: HashMap::default(),
            changes: None,
            seeds: 0,
            woken: Vec::new(),
        }
    }

    #[inline]
    pub fn len(&self) -> CellId {
        self.cells.len() as CellId
    }

    /// How many are not dormant.
    #[inline]
    pub fn used(&self) -> usize {
        self.cells.len() - self.seeds + self.woken.len()
    }

    #[inline]
    pub fn extent(&self) -> Extent {
        Extent { cells: self.len(), woken: self.woken.len() }
    }

    #[inline(always)]
    pub fn find(&self, mark: Mark) -> Option<CellId> {
        self.index.find(mark.hash(), |cell| self.mark(*cell) == mark).copied()
    }

    /// Finds the mark's cell, or adds one that has this origin.
    #[inline]
    pub fn open(&mut self, mark: Mark, origin: u32) -> CellId {
        let Self { index, cells, .. } = self;
        let mark_of = |cell: &CellId| cells[*cell as usize].mark;
        match index.entry(mark.hash(), |cell| mark_of(cell) == mark, |cell| mark_of(cell).hash()) {
            Entry::Occupied(entry) => {
                let cell = *entry.get();
                self.note_use(cell);
                cell
            }
            Entry::Vacant(entry) => {
                let cell = *entry.insert(cells.len() as CellId).get();
                cells.push(Cell {
                    mark,
                    word: U256::ZERO,
                    nonce: 0,
                    origin,
                    written: 0,
                    with_code: false,
                    is_only_paid: false,
                    is_dormant: false,
                });
                cell
            }
        }
    }

    #[inline(always)]
    pub(super) fn note_use(&mut self, id: CellId) {
        let cell = &mut self.cells[id as usize];
        cell.is_only_paid = false;
        if std::mem::take(&mut cell.is_dormant) {
            self.woken.push(id);
        }
    }

    /// For a cell that has just been added.
    pub(super) fn make_dormant(&mut self, cell: CellId) {
        self.cells[cell as usize].is_dormant = true;
        self.seeds += 1;
    }

    #[inline]
    pub fn is_dormant(&self, cell: CellId) -> bool {
        self.cells[cell as usize].is_dormant
    }

    /// Takes back the opening of cells since then, none of which may have been written meanwhile.
    pub fn truncate(&mut self, Extent { cells: len, woken }: Extent) {
        self.woken.drain(woken..).for_each(|cell| self.cells[cell as usize].is_dormant = true);
        for (id, cell) in (len..).zip(self.cells.drain(len as usize..)) {
            self.index.find_entry(cell.mark.hash(), |other| *other == id).expect("it is indexed").remove();
        }
    }

    #[inline]
    pub fn mark(&self, cell: CellId) -> Mark {
        self.cells[cell as usize].mark
    }

    #[inline]
    pub fn origin(&self, cell: CellId) -> u32 {
        self.cells[cell as usize].origin
    }

    #[inline]
    pub fn is_written(&self, cell: CellId) -> bool {
        self.cells[cell as usize].written != 0
    }

    /// `None` for a field that still has its value from before the call.
    #[inline(always)]
    pub fn get(&self, id: CellId, field: Field) -> Option<U256> {
        let cell = &self.cells[id as usize];
        (cell.written & bit(field) != 0).then(|| match field {
            Field::Word | Field::Balance => cell.word,
            Field::Nonce => U256::from(cell.nonce),
            Field::CodeHash => self.code_hashes[&id],
        })
    }

    /// Names the present, so that it can be [read later](super::Past).
    pub fn point(&mut self) -> usize {
        self.changes.get_or_insert_default().len()
    }

    pub(super) fn take_changes(&mut self) -> Vec<Change> {
        self.changes.take().unwrap_or_default()
    }

    #[inline(never)]
    fn remember(&mut self, cell: CellId, field: Field) {
        let old = self.get(cell, field);
        self.changes.get_or_insert_default().push(Change { cell, field, old });
    }

    #[inline]
    pub fn set(&mut self, id: CellId, field: Field, value: U256) {
        if self.changes.is_some() {
            self.remember(id, field);
        }
        let cell = &mut self.cells[id as usize];
        cell.written |= bit(field);
        match field {
            Field::Word | Field::Balance => cell.word = value,
            Field::Nonce => cell.nonce = value.wrapping_to(),
            Field::CodeHash => drop(self.code_hashes.insert(id, value)),
        }
    }

    #[inline]
    pub fn with_code(&self, cell: CellId) -> bool {
        self.cells[cell as usize].with_code
    }

    pub fn is_only_paid(&self, cell: CellId) -> bool {
        self.cells[cell as usize].is_only_paid
    }

    #[inline]
    pub(super) fn set_only_paid(&mut self, cell: CellId, is_only_paid: bool) {
        self.cells[cell as usize].is_only_paid = is_only_paid;
    }

    /// Says whether this is the first time that a program has run the account's code.
    #[inline]
    pub fn note_code(&mut self, cell: CellId) -> bool {
        !std::mem::replace(&mut self.cells[cell as usize].with_code, true)
    }
}
