//! The true state during one call: every key that an included transaction has read, and its value now.
//!
//! Most cells only point into what workers found and drafted, so the committer need not even read it.

mod changes;

use crate::{
    Load, calls,
    facts::Facts,
    place::{Mark, Place},
    program::{Field, Found, Program, Registers},
};
use alloy_primitives::{U256, keccak256};
use flotilla_machine::{Access, Tip};
use flotilla_protocol::{Account, Chain, Key, MAX_CHAINS, StateReader, Value, weight};
use hashbrown::HashTable;
use revm::primitives::eip170::MAX_CODE_SIZE;
use std::cell::RefCell;

/// A worker's, or a place among the cells' own.
enum Held<'c, T> {
    Lent(&'c T),
    Own(u32),
}

impl<'c, T> Held<'c, T> {
    fn keep(own: &mut Vec<T>, item: T) -> Self {
        own.push(item);
        Self::Own(own.len() as u32 - 1)
    }

    #[inline]
    fn get<'s>(&'s self, own: &'s [T]) -> &'s T {
        match self {
            Self::Lent(item) => item,
            Self::Own(at) => &own[*at as usize],
        }
    }
}

struct Cell<'c> {
    mark: Mark,
    first: Held<'c, Found>,
    written: Option<Held<'c, Value>>,
    /// Whether a program ran this account's code.
    with_code: bool,
}

/// A cell's number, or `None` for a key that has no cell and so still has its value from before the call.
pub type Slot = Option<u32>;

pub struct Cells<'c> {
    table: HashTable<u32>,
    cells: Vec<Cell<'c>>,
    found: Vec<Found>,
    values: Vec<Value>,
    by_chain: Vec<Vec<u32>>,
    /// What code adds to the load of the cells themselves.
    code: Load,
}

/// The cells over the state from before the call.
pub struct Current<'a, 'c, S>(pub &'a Cells<'c>, pub &'a S);

impl<S: StateReader> StateReader for Current<'_, '_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let cell = self.0.find(&Place::new(chain, *key));
        cell.map(|cell| self.0.now(cell).clone()).or_else(|| self.1.get(chain, key))
    }
}

/// Where one read found its value.
pub enum Read {
    Cell(u32),
    State(Found),
}

/// Like [`Current`], but notes each read, so that its key need not be looked up again.
pub struct Noting<'a, 'c, S>(pub &'a Cells<'c>, pub &'a S, pub RefCell<&'a mut Vec<Read>>);

impl<S: StateReader> StateReader for Noting<'_, '_, S> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let place = Place::new(chain, *key);
        if let Some(cell) = self.0.find(&place) {
            self.2.borrow_mut().push(Read::Cell(cell));
            return Some(self.0.now(cell).clone());
        }
        let value = self.1.get(chain, key)?;
        self.2.borrow_mut().push(Read::State(Found { place, value: value.clone() }));
        Some(value)
    }
}

impl<'c> Cells<'c> {
    pub fn with_capacity(cells: usize) -> Self {
        Self {
            table: HashTable::with_capacity(cells),
            cells: Vec::with_capacity(cells),
            found: Vec::new(),
            values: Vec::with_capacity(cells / 4),
            by_chain: vec![Vec::new(); MAX_CHAINS.into()],
            code: Load::default(),
        }
    }

    /// Of the changes so far.
    #[inline]
    pub fn load(&self) -> Load {
        Load { weight: self.cells.len() as u64 * weight::KEY, code_bytes: 0 } + self.code
    }

    #[inline]
    pub fn find(&self, place: &Place) -> Slot {
        self.find_marked(place.mark, place)
    }

    /// Reads `place` only if some cell has its mark.
    #[inline]
    pub fn find_marked(&self, mark: Mark, place: &Place) -> Slot {
        let is_it = |cell: &u32| self.cells[*cell as usize].mark == mark && self.first(*cell).place == *place;
        self.table.find(mark.hash(), is_it).copied()
    }

    /// If a cell has this mark, whether it has been written.
    #[inline]
    pub fn peek(&self, mark: Mark) -> Option<bool> {
        let cell = self.table.find(mark.hash(), |cell| self.cells[*cell as usize].mark == mark)?;
        Some(self.cells[*cell as usize].written.is_some())
    }

    /// The key's value, if this call has written it.
    #[inline]
    pub fn written(&self, slot: Slot) -> Option<&Value> {
        Some(self.cells[slot? as usize].written.as_ref()?.get(&self.values))
    }

    /// Applies a transaction that the machine ran, apart from its tip.
    pub fn commit_plain(&mut self, access: &Access) {
        for touch in &access.touches {
            let known = self.cells.len();
            let cell = self.open(&Place::new(touch.chain, touch.key), &touch.before);
            self.code = self.code + Load::of_code(touch, self.cells.len() > known);
            touch.after.iter().for_each(|after| self.set(cell, after.clone()));
        }
    }

    /// Applies a transaction that programs for single calls ran and that opened no proxy, apart from its tip.
    pub fn commit_calls(
        &mut self,
        reads: &mut [Read],
        ran: &calls::State,
        facts: &Facts,
        gas_used: u64,
        state: &impl StateReader,
    ) {
        let mut cell = |this: &mut Self, read: usize| match &reads[read] {
            Read::Cell(cell) => *cell,
            Read::State(found) => {
                let first =
                    Held::keep(&mut this.found, Found { place: found.place, value: found.value.clone() });
                let cell = this.add(found.place.mark, first);
                reads[read] = Read::Cell(cell);
                cell
            }
        };
        (0..ran.reads()).for_each(|read| _ = cell(self, read));
        for (read, value) in ran.writes(facts, gas_used) {
            let cell = cell(self, read);
            self.set(cell, value);
        }
        for (read, hash) in ran.codes() {
            let cell = cell(self, read);
            let chain = self.cells[cell as usize].mark.chain();
            let bytes =
                || state.get(chain, &Key::Code(hash)).map(|code| code.as_code().len()).filter(|len| *len > 0);
            self.note_code(cell, || bytes().unwrap_or(MAX_CODE_SIZE) as u64);
        }
    }

    /// Gives a cell to each key of a worker's run that has none.
    pub fn borrow(&mut self, program: &Program, found: &'c [Found], marks: &[Mark], slots: &mut [Slot]) {
        for (((found, mark), slot), access) in found.iter().zip(marks).zip(slots).zip(&program.accesses) {
            let cell = *slot.get_or_insert_with(|| self.add(*mark, Held::Lent(found)));
            if access.with_code {
                self.note_code(cell, || access.code_bytes.into());
            }
        }
    }

    /// The same for a run whose findings will not last.
    pub fn copy(&mut self, program: &Program, found: &[Found], slots: &mut [Slot]) {
        for ((found, slot), access) in found.iter().zip(slots).zip(&program.accesses) {
            let cell = *slot.insert(self.open(&found.place, &found.value));
            if access.with_code {
                self.note_code(cell, || access.code_bytes.into());
            }
        }
    }

    /// Applies the values that a worker drafted for a run of `program`, none of whose keys had been written.
    pub fn commit_draft(&mut self, program: &Program, values: &'c [Value], slots: &[Slot]) {
        for (access, value) in program.effects.drafted().zip(values) {
            self.cells[cell_of(slots, access) as usize].written = Some(Held::Lent(value));
        }
    }

    /// Applies a run whose results are in the registers, apart from its tip.
    pub fn commit_program(
        &mut self,
        program: &Program,
        facts: &Facts,
        regs: &Registers,
        gas_used: u64,
        slots: &[Slot],
    ) {
        for write in &program.effects.writes {
            let cell = cell_of(slots, write.access);
            match write.field {
                Field::CodeHash => self.open_proxy(cell, regs[write.value]),
                _ => self.set(cell, write.apply(regs, || self.now(cell))),
            }
        }
        let sender = cell_of(slots, 0);
        self.set(sender, facts.charge(self.now(sender), gas_used));
    }

    /// `before` is the coinbase's account from before the call.
    pub fn credit(&mut self, tip: &Tip, before: &Found) {
        let cell = self.open(&before.place, &before.value);
        self.set(cell, tip.credit(self.now(cell)));
    }

    /// Code that a program stands for has no cell, but the changes list it.
    #[inline]
    fn note_code(&mut self, cell: u32, bytes: impl FnOnce() -> u64) {
        if !std::mem::replace(&mut self.cells[cell as usize].with_code, true) {
            self.code = self.code + Load { weight: weight::KEY, code_bytes: bytes() };
        }
    }

    #[inline]
    fn first(&self, cell: u32) -> &Found {
        self.cells[cell as usize].first.get(&self.found)
    }

    #[inline]
    fn now(&self, cell: u32) -> &Value {
        self.written(Some(cell)).unwrap_or_else(|| &self.first(cell).value)
    }

    fn set(&mut self, cell: u32, value: Value) {
        match &mut self.cells[cell as usize].written {
            Some(Held::Own(at)) => self.values[*at as usize] = value,
            other => *other = Some(Held::keep(&mut self.values, value)),
        }
    }

    fn open_proxy(&mut self, cell: u32, code: U256) {
        let account = self.now(cell).as_account();
        if account.code_hash.is_none() {
            let code = code.to_be_bytes_trimmed_vec();
            let hash = keccak256(&code);
            self.code = self.code + Load { weight: code.len() as u64, code_bytes: code.len() as u64 };
            self.set(cell, Value::account(Account { nonce: 1, code_hash: Some(hash), ..account }));
            let cell = self.open(&Place::new(self.first(cell).place.chain, Key::Code(hash)), &Value::Absent);
            self.set(cell, Value::Code(code.into()));
        }
    }

    fn open(&mut self, place: &Place, first: &Value) -> u32 {
        self.find(place).unwrap_or_else(|| {
            let first = Held::keep(&mut self.found, Found { place: *place, value: first.clone() });
            self.add(place.mark, first)
        })
    }

    #[inline]
    fn add(&mut self, mark: Mark, first: Held<'c, Found>) -> u32 {
        let cell = self.cells.len() as u32;
        self.cells.push(Cell { mark, first, written: None, with_code: false });
        self.by_chain[mark.chain().index()].push(cell);
        self.table.insert_unique(mark.hash(), cell, |cell| self.cells[*cell as usize].mark.hash());
        cell
    }
}

fn cell_of(slots: &[Slot], access: u16) -> u32 {
    slots[usize::from(access)].expect("every key has a cell by now")
}
