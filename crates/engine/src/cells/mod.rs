//! The true state during one call: every key that an included transaction has read, and its value now.
//!
//! Drafts are committed on the flat [`Table`] alone. Whatever else the committer runs needs keys and whole values, so
//! each cell also names the place where its key was [found](Found).

mod changes;
mod past;
mod table;
mod trail;

pub use past::Past;
pub use table::{CellId, Table};
pub use trail::{Shift, Trail};

use crate::{
    Load,
    found::{Found, Kind},
    mark::Mark,
    program::Field,
};
use alloy_primitives::{B256, Bytes, U256, keccak256};
use flotilla_machine::{Access, Env, Tip};
use flotilla_protocol::{Chain, ChainSet, Key, MAX_CHAINS, StateReader, Value, weight};
use foldhash::HashMap;
use revm::primitives::eip170::MAX_CODE_SIZE;
use std::cell::{Cell, RefCell};

/// An origin with this bit is a place in [`Cells::own`]. Any other is a loan's number, and then a place in that loan.
const OWN: u32 = 1 << 31;
const LOAN_BITS: u32 = 8;

/// A cell, or `None` for a key that has no cell and so still has its value from before the call.
pub type Slot = Option<CellId>;

pub struct Cells<'c> {
    pub table: Table,
    /// What workers found.
    loans: Vec<&'c [Found]>,
    own: Vec<Found>,
    /// What has been written to keys of code.
    codes: HashMap<CellId, Bytes>,
    /// By chain, once a tip has been paid there.
    coinbases: [Slot; MAX_CHAINS as usize],
    /// What code adds to the load of the cells themselves.
    code: Load,
}

/// The cells over the state from before the call.
pub struct Current<'a, 'c, S>(pub &'a Cells<'c>, pub &'a S);

impl<S: StateReader> StateReader for Current<'_, '_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let cell = self.0.table.find(Mark::new(chain, key));
        cell.and_then(|cell| self.0.now(cell)).or_else(|| self.1.get(chain, key))
    }
}

/// Where one read found its value.
pub enum Read {
    Cell(CellId),
    State(Mark, Found),
}

/// What a worker's run of a transaction has looked up. That is far quicker to read again than the state.
#[derive(Clone, Copy, Default)]
pub struct Hints<'a> {
    pub marks: &'a [Mark],
    pub found: &'a [Found],
    /// Those that are not from the state before the call. It may be empty.
    pub is_guessed: &'a [bool],
}

impl<'a> Hints<'a> {
    /// How far apart two keys may be that a rerun reads one after the other.
    const REACH: usize = 64;

    /// Keys mostly come in the same order again, so the search starts after the last that was found.
    #[inline]
    pub fn recall(&self, mark: Mark, next: &Cell<usize>) -> Option<&'a Found> {
        let (ahead, behind) = (next.get()..self.marks.len(), (0..next.get()).rev());
        let at =
            ahead.take(Self::REACH).chain(behind.take(Self::REACH)).find(|at| self.marks[*at] == mark)?;
        next.set(at + 1);
        (self.is_guessed.get(at) != Some(&true)).then(|| &self.found[at])
    }
}

/// Like [`Current`], but notes each read, so that its key need not be looked up again. It does not read code.
pub struct Noting<'a, 'c, S> {
    pub current: Current<'a, 'c, S>,
    pub hints: (Hints<'a>, Cell<usize>),
    pub reads: RefCell<&'a mut Vec<Read>>,
}

impl<S: StateReader> StateReader for Noting<'_, '_, S> {
    #[inline(always)]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let (Current(cells, state), mark) = (&self.current, Mark::new(chain, key));
        if let Some(cell) = cells.table.find(mark) {
            self.reads.borrow_mut().push(Read::Cell(cell));
            return Some(match key {
                Key::Storage(..) => Value::word(cells.field(cell, Field::Word)),
                _ => cells.first(cell).value(|field| cells.table.get(cell, field)),
            });
        }
        let found = match self.hints.0.recall(mark, &self.hints.1) {
            Some(found) => *found,
            None => Found::new(chain, key, &state.get(chain, key)?),
        };
        self.reads.borrow_mut().push(Read::State(mark, found));
        Some(found.value(|_| None))
    }
}

impl<'c> Cells<'c> {
    pub fn with_capacity(cells: usize) -> Self {
        Self {
            table: Table::with_capacity(cells),
            loans: Vec::new(),
            own: Vec::new(),
            codes: HashMap::default(),
            coinbases: [None; MAX_CHAINS as usize],
            code: Load::default(),
        }
    }

    /// Of the changes so far.
    #[inline]
    pub fn load(&self) -> Load {
        Load { weight: self.table.used() as u64 * weight::KEY, code_bytes: 0 } + self.code
    }

    /// Gives the origin of the first of these. The others' follow.
    pub fn borrow(&mut self, found: &'c [Found]) -> u32 {
        let first = self.loans.len();
        self.loans.extend(found.chunks(1 << LOAN_BITS));
        assert!(self.loans.len() < (OWN >> LOAN_BITS) as usize, "no offer has that many keys");
        (first as u32) << LOAN_BITS
    }

    #[inline]
    pub fn find(&self, mark: Mark) -> Slot {
        self.table.find(mark)
    }

    /// `found` must have the value from before the call, unless the key has a cell.
    #[inline]
    pub fn read(&self, mark: Mark, found: &Found) -> Read {
        self.find(mark).map_or_else(|| Read::State(mark, *found), Read::Cell)
    }

    /// The key's value, if this call has written it.
    #[inline]
    pub fn written(&self, slot: Slot) -> Option<Value> {
        self.now(slot.filter(|cell| self.table.is_written(*cell))?)
    }

    /// Before any commit, compares what a guess `saw` with the true state. If that differs, the key gets a dormant cell with the
    /// true value, as if this call had written it. So the guess is put right like any other that is stale.
    #[inline]
    pub fn refresh(&mut self, mark: Mark, saw: &Found, state: &impl StateReader) {
        let cell = match self.find(mark) {
            Some(cell) => cell,
            // A hash names its code for good.
            None if saw.kind == Kind::Code => return,
            None => {
                // What has been written is in memory.
                let Some(value) = state.get(saw.chain, &saw.key()) else { return };
                let found = Found::new(saw.chain, &saw.key(), &value);
                if found == *saw {
                    return;
                }
                let cell = self.open_marked(mark, || found);
                self.table.make_dormant(cell);
                self.set(cell, &value);
                cell
            }
        };
        if !self.first(cell).has_code_of(saw) {
            self.table.set(cell, Field::CodeHash, self.first(cell).field(Field::CodeHash));
        }
    }

    /// In no order.
    pub fn net_writes(&self) -> impl Iterator<Item = (Mark, Key, Value)> {
        let written = Vec::from_iter((0..self.table.len()).filter(|cell| self.table.is_written(*cell)));
        self.prefetch(&written);
        let cells =
            written.into_iter().chain(self.codes.keys().copied()).filter(|cell| self.is_net_write(*cell));
        cells.map(|cell| {
            (self.table.mark(cell), self.first(cell).key(), self.now(cell).expect("it is written"))
        })
    }

    #[inline]
    fn is_net_write(&self, cell: CellId) -> bool {
        let first = self.first(cell);
        let differs = |field| self.table.get(cell, field).is_some_and(|now| now != first.field(field));
        match first.kind {
            Kind::Account => [Field::Nonce, Field::Balance, Field::CodeHash].into_iter().any(differs),
            Kind::Storage => differs(Field::Word),
            Kind::Code => self.codes.contains_key(&cell),
        }
    }

    /// Applies a transaction that the machine ran, apart from its tip.
    pub fn commit_plain(&mut self, access: &Access) {
        for touch in &access.touches {
            let known = self.table.len();
            let cell = self.open(touch.chain, &touch.key, &touch.before);
            self.code = self.code + Load::of_code(touch, cell == known);
            touch.after.iter().for_each(|after| self.set(cell, after));
        }
    }

    /// Applies a transaction that programs for single calls ran and that opened no proxy, apart from its tip.
    pub fn commit_calls(
        &mut self,
        reads: &mut [Read],
        writes: impl Iterator<Item = (usize, Value)>,
        codes: impl Iterator<Item = (usize, B256)>,
        state: &impl StateReader,
    ) {
        let count = reads.len();
        let mut cell = |this: &mut Self, read: usize| match &reads[read] {
            Read::Cell(cell) => *cell,
            Read::State(mark, found) => {
                let cell = this.open_marked(*mark, || *found);
                reads[read] = Read::Cell(cell);
                cell
            }
        };
        for read in 0..count {
            let cell = cell(self, read);
            self.table.note_use(cell);
        }
        for (read, value) in writes {
            let cell = cell(self, read);
            self.set(cell, &value);
        }
        for (read, hash) in codes {
            let cell = cell(self, read);
            let chain = self.table.mark(cell).chain();
            let bytes = || state.code_by_hash(chain, hash).map(|code| code.len());
            self.note_code(cell, || bytes().unwrap_or(MAX_CODE_SIZE) as u64);
        }
    }

    /// Whether a tip can be paid on this chain without the coinbase's account.
    #[inline]
    pub fn has_coinbase(&self, chain: Chain) -> bool {
        self.coinbases[chain.index()].is_some()
    }

    /// `before` is the coinbase's account from before the call.
    pub fn open_coinbase(&mut self, tip: &Tip, before: &Value) {
        let used = self.table.used();
        let cell = self.open(tip.chain, &tip.key(), before);
        self.table.set_only_paid(cell, self.table.used() > used);
        self.table.set(cell, Field::Balance, self.field(cell, Field::Balance));
        self.coinbases[tip.chain.index()] = Some(cell);
    }

    #[inline]
    pub fn credit(&mut self, tip: &Tip) {
        let cell = self.coinbases[tip.chain.index()].expect("it has been opened");
        self.table.set(cell, Field::Balance, self.field(cell, Field::Balance).saturating_add(tip.amount));
    }

    /// See [`crate::Outcome::coinbase_used`].
    pub fn coinbase_used(&self, env: &Env) -> ChainSet {
        let is_used = |chain: &Chain| {
            self.find(Mark::new(*chain, &Key::Account(env.coinbase)))
                .is_some_and(|cell| !self.table.is_only_paid(cell) && !self.table.is_dormant(cell))
        };
        ChainSet::first(MAX_CHAINS).iter().filter(is_used).collect()
    }

    /// Code that a program stands for has no cell, but the changes list it.
    #[inline]
    pub fn note_code(&mut self, cell: CellId, bytes: impl FnOnce() -> u64) {
        if self.table.note_code(cell) {
            self.code = self.code + Load { weight: weight::KEY, code_bytes: bytes() };
        }
    }

    /// Gives an account that has no code the proxy's, in which `code` ends.
    #[cold]
    pub fn open_proxy(&mut self, cell: CellId, code: U256) {
        let code = code.to_be_bytes_trimmed_vec();
        let hash = keccak256(&code);
        self.code = self.code + Load { weight: code.len() as u64, code_bytes: code.len() as u64 };
        self.table.set(cell, Field::Nonce, U256::ONE);
        self.table.set(cell, Field::CodeHash, hash.into());
        let cell = self.open(self.table.mark(cell).chain(), &Key::Code(hash), &Value::Absent);
        self.codes.insert(cell, code.into());
    }

    #[inline]
    fn first(&self, cell: CellId) -> &Found {
        match self.table.origin(cell) {
            own @ OWN.. => &self.own[(own - OWN) as usize],
            lent => &self.loans[(lent >> LOAN_BITS) as usize][(lent % (1 << LOAN_BITS)) as usize],
        }
    }

    #[inline(always)]
    pub fn field(&self, cell: CellId, field: Field) -> U256 {
        self.table.get(cell, field).unwrap_or_else(|| self.first(cell).field(field))
    }

    /// `None` for code that has only been read.
    #[inline]
    fn now(&self, cell: CellId) -> Option<Value> {
        match self.first(cell) {
            Found { kind: Kind::Code, .. } => self.codes.get(&cell).cloned().map(Value::Code),
            first => Some(first.value(|field| self.table.get(cell, field))),
        }
    }

    fn set(&mut self, cell: CellId, value: &Value) {
        match value {
            Value::Word(word) => self.table.set(cell, Field::Word, *word),
            Value::Code(code) => drop(self.codes.insert(cell, code.clone())),
            _ if self.first(cell).kind == Kind::Storage => self.table.set(cell, Field::Word, U256::ZERO),
            account => {
                for field in [Field::Balance, Field::Nonce] {
                    self.table.set(cell, field, field.of(account));
                }
                // Drafts do not say which code they saw, so any write of it would spoil them.
                if self.field(cell, Field::CodeHash) != Field::CodeHash.of(account) {
                    self.table.set(cell, Field::CodeHash, Field::CodeHash.of(account));
                }
            }
        }
    }

    /// The key's cell. If it needs a new one, `first` must give its value from before the call.
    pub fn try_open(&mut self, mark: Mark, first: impl FnOnce() -> Option<Found>) -> Slot {
        let first = if self.find(mark).is_some() { None } else { Some(first()?) };
        Some(self.open_marked(mark, || first.expect("it has a cell")))
    }

    fn open(&mut self, chain: Chain, key: &Key, first: &Value) -> CellId {
        self.open_marked(Mark::new(chain, key), || Found::new(chain, key, first))
    }

    #[inline]
    fn open_marked(&mut self, mark: Mark, first: impl FnOnce() -> Found) -> CellId {
        let known = self.table.len();
        let cell = self.table.open(mark, OWN + self.own.len() as u32);
        if cell == known {
            self.own.push(first());
        }
        cell
    }
}
