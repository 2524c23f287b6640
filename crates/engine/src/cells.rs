//! The true state during one call: every key that an included transaction has read, and its value now.

use crate::{
    facts::Facts,
    program::{Field, Found, Program, Registers},
};
use alloy_primitives::{U256, keccak256};
use flotilla_machine::{Access, Tip};
use flotilla_protocol::{Account, Chain, Changes, Key, MAX_CHAINS, StateReader, Value};
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use std::{cmp::Reverse, collections::BTreeMap, hash::BuildHasher, sync::LazyLock};

static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// A key with its hash, which workers compute so that the committer need not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Place {
    hash: u64,
    pub chain: Chain,
    pub key: Key,
}

impl Place {
    #[inline]
    pub fn new(chain: Chain, key: Key) -> Self {
        Self { hash: HASHER.hash_one((chain, &key)), chain, key }
    }
}

struct Cell {
    place: Place,
    first: Value,
    written: Option<Value>,
    /// Whether a program ran this account's code.
    with_code: bool,
}

impl Cell {
    fn now(&self) -> &Value {
        self.written.as_ref().unwrap_or(&self.first)
    }
}

/// A cell's number, or `None` for a key that has no cell and so still has its value from before the call.
pub type Slot = Option<u32>;

pub struct Cells {
    table: HashTable<u32>,
    cells: Vec<Cell>,
    by_chain: Vec<Vec<u32>>,
}

impl Default for Cells {
    fn default() -> Self {
        Self { table: HashTable::new(), cells: Vec::new(), by_chain: vec![Vec::new(); MAX_CHAINS.into()] }
    }
}

/// The cells over the state from before the call.
pub struct Current<'a, S>(pub &'a Cells, pub &'a S);

impl<S: StateReader> StateReader for Current<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0.value(self.0.find(&Place::new(chain, *key))).cloned().or_else(|| self.1.get(chain, key))
    }
}

impl Cells {
    pub fn clear(&mut self) {
        self.table.clear();
        self.cells.clear();
        self.by_chain.iter_mut().for_each(Vec::clear);
    }

    #[inline]
    pub fn find(&self, place: &Place) -> Slot {
        self.table.find(place.hash, |cell| self.cells[*cell as usize].place == *place).copied()
    }

    #[inline]
    pub fn value(&self, slot: Slot) -> Option<&Value> {
        slot.map(|cell| self.cells[cell as usize].now())
    }

    /// Applies a transaction that the machine ran, apart from its tip.
    pub fn commit_plain(&mut self, access: &Access) {
        for touch in &access.touches {
            let cell = self.open(&Place::new(touch.chain, touch.key), &touch.before);
            if touch.after.is_some() {
                cell.written.clone_from(&touch.after);
            }
        }
    }

    /// Applies a transaction that a program ran, apart from its tip. `slots` has a slot for each of `found`.
    pub fn commit_program(
        &mut self,
        program: &Program,
        facts: &Facts,
        regs: &Registers,
        gas_used: u64,
        found: &[Found],
        slots: &mut [Slot],
    ) {
        for ((found, slot), access) in found.iter().zip(&mut *slots).zip(&program.accesses) {
            let cell = *slot.get_or_insert_with(|| self.add(&found.place, &found.value));
            self.cells[cell as usize].with_code |= access.with_code;
        }
        let cell_of = |access: u16| slots[usize::from(access)].expect("every key has a cell by now") as usize;
        for write in &program.effects.writes {
            let (cell, value) = (&mut self.cells[cell_of(write.access)], regs[write.value]);
            match write.field {
                Field::Word => cell.written = Some(Value::word(value)),
                Field::CodeHash => self.open_proxy(cell_of(write.access), value),
                _ => {
                    cell.written = Some(Value::account(Account { balance: value, ..cell.now().as_account() }))
                }
            }
        }
        let sender = &mut self.cells[cell_of(0)];
        sender.written = Some(Value::account(facts.charge(sender.now().as_account(), gas_used)));
    }

    /// `before` is the coinbase's account from before the call.
    pub fn credit(&mut self, tip: &Tip, before: &Found) {
        let cell = self.open(&before.place, &before.value);
        cell.written = Some(tip.credit(cell.now()));
    }

    /// The chains that have cells, those with the most first.
    pub fn chains(&self) -> Vec<Chain> {
        let mut lists: Vec<_> = self.by_chain.iter().filter(|cells| !cells.is_empty()).collect();
        lists.sort_unstable_by_key(|cells| Reverse(cells.len()));
        lists.into_iter().map(|cells| self.cells[cells[0] as usize].place.chain).collect()
    }

    /// Each chain's net writes and its other reads, sorted by key, as the machine's overlay gives them.
    pub fn changes(&self) -> BTreeMap<Chain, Changes> {
        self.chains().into_iter().map(|chain| (chain, self.changes_of(chain))).collect()
    }

    pub fn changes_of(&self, chain: Chain) -> Changes {
        let cells = self.by_chain[chain.index()].iter().map(|cell| &self.cells[*cell as usize]);
        let (mut reads, mut writes) = (Vec::with_capacity(cells.len()), Vec::with_capacity(cells.len()));
        let mut codes_run = Vec::new();
        for cell in cells {
            let key = &cell.place.key;
            let is_changed = |last: &Value| *last != cell.first || matches!(key, Key::Code(_));
            let list = if cell.written.as_ref().is_some_and(is_changed) { &mut writes } else { &mut reads };
            list.push((leading_bits(key), cell));
            if cell.with_code {
                codes_run.extend(cell.now().as_account().code_hash);
            }
        }
        codes_run.sort_unstable();
        codes_run.dedup();
        for list in [&mut reads, &mut writes] {
            list.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.place.key.cmp(&b.1.place.key)));
        }
        let mut keys = Vec::with_capacity(reads.len() + codes_run.len());
        keys.extend(reads.into_iter().map(|(_, cell)| cell.place.key));
        // Code sorts last.
        let first_code = keys.partition_point(|key| !matches!(key, Key::Code(_)));
        keys.extend(
            codes_run.into_iter().map(Key::Code).filter(|key| self.find(&Place::new(chain, *key)).is_none()),
        );
        keys[first_code..].sort_unstable();
        Changes {
            reads: keys,
            writes: writes.into_iter().map(|(_, cell)| (cell.place.key, cell.now().clone())).collect(),
        }
    }

    fn open_proxy(&mut self, cell: usize, code: U256) {
        let cell = &mut self.cells[cell];
        let (chain, account) = (cell.place.chain, cell.now().as_account());
        if account.code_hash.is_none() {
            let code = code.to_be_bytes_trimmed_vec();
            let hash = keccak256(&code);
            cell.written = Some(Value::account(Account { nonce: 1, code_hash: Some(hash), ..account }));
            self.open(&Place::new(chain, Key::Code(hash)), &Value::Absent).written =
                Some(Value::Code(code.into()));
        }
    }

    fn open(&mut self, place: &Place, first: &Value) -> &mut Cell {
        let cell = self.find(place).unwrap_or_else(|| self.add(place, first));
        &mut self.cells[cell as usize]
    }

    fn add(&mut self, place: &Place, first: &Value) -> u32 {
        let cell = self.cells.len() as u32;
        self.cells.push(Cell { place: *place, first: first.clone(), written: None, with_code: false });
        self.by_chain[place.chain.index()].push(cell);
        self.table.insert_unique(place.hash, cell, |cell| self.cells[*cell as usize].place.hash);
        cell
    }
}

/// Sorts as the key does, apart from ties, and several times faster.
fn leading_bits(key: &Key) -> (u128, u128) {
    let (kind, address, slot) = match key {
        Key::Account(address) => (0, address, 0),
        Key::Storage(address, slot) => (1, address, slot.as_limbs()[3]),
        Key::Code(_) => return (u128::MAX, 0),
    };
    let [low, middle, high, _] = U256::from_be_bytes(address.into_word().0).into_limbs().map(u128::from);
    (kind << 96 | high << 64 | middle, low << 64 | u128::from(slot))
}
