//! What one transaction has seen and done so far, with one undo log. A method that gives `None` has met something that
//! only the machine handles, such as a key that is not in memory, and only `start` may follow.

use super::{
    Record, Rooms, Sum,
    places::Places,
    record::Event,
    room::{Bits, Room},
};
use crate::{
    facts::{Facts, NONCE_KEY},
    program::{COSTS, EndingShape, Input, Registers, RequestShape},
};
use alloy_primitives::{Address, B256, U256, keccak256};
use flotilla_machine::Touch;
use flotilla_protocol::{Account, Chain, Key, SYSTEM_ADDRESS, StateReader, StorageAccess, Value, weight};
use foldhash::{HashMap, HashSet};
use revm::context_interface::context::SStoreResult;

/// The signer's account at home is the first.
const SIGNER: usize = 0;

/// A state, as programs read it. They are compiled only once, for all of these.
pub trait Source: StateReader {
    #[inline]
    fn account(&self, chain: Chain, address: Address) -> Option<Account> {
        Some(self.get(chain, &Key::Account(address))?.as_account())
    }

    #[inline]
    fn word(&self, chain: Chain, address: &Address, slot: &U256) -> Option<U256> {
        Some(self.get(chain, &Key::Storage(*address, *slot))?.as_word())
    }
}

impl<S: StateReader> Source for S {}

/// How a word or a balance has been used.
struct Usage {
    /// The loads and stores that are not known to belong to a [`Sum`].
    others: u32,
    /// The bits that all its sums allow to change.
    free: U256,
}

impl Usage {
    const NONE: Self = Self { others: 0, free: U256::MAX };

    fn free(&self) -> U256 {
        if self.others == 0 { self.free } else { U256::ZERO }
    }
}

struct AccountCell {
    /// How many keys were read before it.
    read: usize,
    chain: Chain,
    address: Address,
    before: Account,
    balance: U256,
    /// The code of a proxy that this transaction has opened, at the end of a word.
    proxy: Option<U256>,
    is_warm: bool,
    usage: Usage,
    is_code_read: bool,
}

struct SlotCell {
    read: usize,
    account: usize,
    slot: U256,
    original: U256,
    present: U256,
    /// The last crossing that loaded it, and that stored it.
    crossings: [usize; 2],
    is_warm: bool,
    usage: Usage,
}

enum Undo {
    WarmAccount(usize),
    Balance(usize, U256),
    Proxy(usize),
    WarmSlot(usize),
    Store(usize, U256),
    Transient(usize, U256, U256),
}

#[derive(Default)]
pub struct State {
    accounts: Vec<AccountCell>,
    slots: Vec<SlotCell>,
    /// Whether it has read a nonce key's slot, which has no cell.
    is_keyed: bool,
    account_places: Places,
    slot_places: Places,
    transient: HashMap<(usize, U256), U256>,
    pub record: Record,
    /// Those under way, by their numbers from one, and how many there have been.
    crossings: (Vec<usize>, usize),
    /// At least that of the logs, and of the crossings.
    weights: [u64; 2],
    /// The signer's standing declaration, once it has been read.
    pub standing: U256,
    undo: Vec<Undo>,
    /// The lengths of `undo` and of the record, and the logs' weight.
    checkpoints: Vec<(usize, usize, u64)>,
    rooms: Vec<Room>,
}

impl State {
    /// Forgets the last transaction, and takes this one's fee for all of its gas.
    pub fn start(&mut self, facts: &Facts, source: &dyn Source) -> Option<()> {
        let Self {
            accounts,
            slots,
            is_keyed,
            account_places,
            slot_places,
            transient,
            record,
            crossings,
            weights,
            standing,
            undo,
            checkpoints,
            rooms,
        } = self;
        accounts.clear();
        slots.clear();
        *is_keyed = false;
        account_places.clear();
        slot_places.clear();
        transient.clear();
        record.clear();
        crossings.0.clear();
        (crossings.1, *weights) = (0, [0; 2]);
        *standing = U256::ZERO;
        undo.clear();
        checkpoints.clear();
        rooms.clear();
        self.account(source, facts.context.home, &facts.input(Input::Signer))?;
        let signer = &mut self.accounts[SIGNER];
        let mut nonce = signer.before.nonce;
        if facts.terms.is_keyed {
            nonce = source
                .word(facts.context.home, &SYSTEM_ADDRESS, &facts.input(Input::NonceSlot))?
                .saturating_to();
            self.is_keyed = true;
        }
        facts
            .terms
            .is_admissible(nonce, signer.balance)
            .then(|| signer.balance -= facts.input(Input::Prepaid))
    }

    #[inline]
    pub fn account(&mut self, source: &dyn Source, chain: Chain, address: &U256) -> Option<usize> {
        let place = self.account_places.place(chain.index(), address);
        if place == self.accounts.len() {
            let address = Address::from_word((*address).into());
            let before = source.account(chain, address)?;
            self.accounts.push(AccountCell {
                read: self.reads(),
                chain,
                address,
                before,
                balance: before.balance,
                proxy: None,
                is_warm: false,
                usage: Usage::NONE,
                is_code_read: false,
            });
        }
        Some(place)
    }

    /// Says whether that is free.
    #[inline]
    pub fn warm(&mut self, facts: &Facts, account: usize) -> bool {
        let cell = &mut self.accounts[account];
        std::mem::replace(&mut cell.is_warm, true) || {
            self.undo.push(Undo::WarmAccount(account));
            facts.lists(cell.chain, &Key::Account(cell.address))
        }
    }

    pub fn balance(&mut self, account: usize) -> U256 {
        self.accounts[account].usage.others += 1;
        self.accounts[account].balance
    }

    pub fn set_balance(&mut self, account: usize, balance: U256) {
        self.accounts[account].usage.others += 1;
        self.undo
            .push(Undo::Balance(account, std::mem::replace(&mut self.accounts[account].balance, balance)));
    }

    pub fn nonce(&self, account: usize) -> U256 {
        U256::from(self.accounts[account].before.nonce) + U256::from(account == SIGNER && !self.is_keyed)
    }

    /// Zero for an account with no code.
    #[inline]
    pub fn code_hash(&mut self, account: usize, is_read: bool) -> Option<U256> {
        let cell = &mut self.accounts[account];
        cell.is_code_read |= is_read;
        cell.proxy.is_none().then(|| cell.before.code_hash.unwrap_or_default().into())
    }

    pub fn chain(&self, account: usize) -> Chain {
        self.accounts[account].chain
    }

    /// Says whether it was open already.
    pub fn open_proxy(&mut self, account: usize, code: U256) -> bool {
        let cell = &mut self.accounts[account];
        let was_open = cell.before.code_hash.is_some() || cell.proxy.is_some();
        if !was_open {
            cell.proxy = Some(code);
            self.undo.push(Undo::Proxy(account));
        }
        was_open
    }

    #[inline]
    fn slot(&mut self, source: &dyn Source, account: usize, slot: &U256) -> Option<usize> {
        let place = self.slot_places.place(account, slot);
        if place == self.slots.len() {
            let AccountCell { chain, address, .. } = &self.accounts[account];
            let word = source.word(*chain, address, slot)?;
            let read = self.reads();
            self.slots.push(SlotCell {
                read,
                account,
                slot: *slot,
                original: word,
                present: word,
                crossings: [0; 2],
                is_warm: false,
                usage: Usage::NONE,
            });
        }
        self.slots[place].usage.others += 1;
        Some(place)
    }

    /// Says whether that is free.
    #[inline]
    fn warm_slot(&mut self, facts: &Facts, place: usize) -> bool {
        let cell = &mut self.slots[place];
        std::mem::replace(&mut cell.is_warm, true) || {
            self.undo.push(Undo::WarmSlot(place));
            let AccountCell { chain, address, .. } = self.accounts[cell.account];
            facts.lists(chain, &Key::Storage(address, cell.slot))
        }
    }

    /// A crossing's journal has its first load of each slot, and its last store.
    #[inline]
    fn note_access(&mut self, place: usize, is_store: bool) {
        let (Some(&crossing), cell) = (self.crossings.0.last(), &mut self.slots[place]) else { return };
        let is_first = std::mem::replace(&mut cell.crossings[usize::from(is_store)], crossing) != crossing;
        self.weights[1] += weight::call(0, is_first.into()) - weight::call(0, 0);
        if is_first || is_store {
            let (read, address) = (cell.read as u32, self.accounts[cell.account].address);
            let access = StorageAccess { address, slot: cell.slot, value: cell.present };
            self.record.events.push(if is_store {
                Event::Store(read, access)
            } else {
                Event::Load(read, access)
            });
        }
    }

    pub fn read_standing(&mut self, source: &dyn Source, account: usize, slot: &U256) -> Option<U256> {
        let place = self.slot(source, account, slot)?;
        self.standing = self.slots[place].present;
        Some(self.standing)
    }

    /// Gives the word and the gas.
    #[inline]
    pub fn sload(
        &mut self,
        facts: &Facts,
        source: &dyn Source,
        account: usize,
        slot: &U256,
    ) -> Option<[U256; 2]> {
        let place = self.slot(source, account, slot)?;
        let gas = if self.warm_slot(facts, place) { 0 } else { COSTS.cold_storage_additional_cost() };
        let value = self.slots[place].present;
        self.note_access(place, false);
        Some([value, U256::from(gas)])
    }

    /// Gives the gas and the refund.
    #[inline]
    pub fn sstore(
        &mut self,
        facts: &Facts,
        source: &dyn Source,
        account: usize,
        slot: &U256,
        value: U256,
    ) -> Option<[U256; 2]> {
        let place = self.slot(source, account, slot)?;
        let is_cold = !self.warm_slot(facts, place);
        let cell = &mut self.slots[place];
        let store =
            SStoreResult { original_value: cell.original, present_value: cell.present, new_value: value };
        self.undo.push(Undo::Store(place, std::mem::replace(&mut cell.present, value)));
        self.note_access(place, true);
        Some(
            [COSTS.sstore_dynamic_gas(true, &store, is_cold), COSTS.sstore_refund(true, &store) as u64]
                .map(U256::from),
        )
    }

    pub fn tload(&self, account: usize, slot: &U256) -> U256 {
        self.transient.get(&(account, *slot)).copied().unwrap_or_default()
    }

    pub fn tstore(&mut self, account: usize, slot: &U256, value: U256) {
        let old = self.transient.insert((account, *slot), value);
        self.undo.push(Undo::Transient(account, *slot, old.unwrap_or_default()));
    }

    /// `write` appends the topics and then the data.
    #[inline]
    pub fn log(&mut self, chain: Chain, address: Address, topics: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let len = self.record.push(write, |len| Event::Log { chain, address, topics, len });
        self.weights[0] += weight::log(topics, len - 32 * topics);
    }

    /// `write` appends the crossing's input.
    #[inline]
    pub fn enter(&mut self, request: &RequestShape, regs: &Registers, write: impl FnOnce(&mut Vec<u8>)) {
        let event = |len| Event::Enter {
            kind: request.kind,
            chains: request.chains(regs),
            caller: regs.address(request.caller),
            to: regs.address(request.to),
            value: regs[request.value],
            gas: regs[request.gas].wrapping_to(),
            depth: request.depth,
            len,
        };
        self.weights[1] += weight::call(self.record.push(write, event), 0);
        self.crossings.1 += 1;
        self.crossings.0.push(self.crossings.1);
    }

    #[inline]
    pub fn exit(&mut self, ending: &EndingShape, regs: &Registers, write: impl FnOnce(&mut Vec<u8>)) {
        let event = |len| Event::Exit {
            outcome: ending.outcome,
            gas_used: ending.spent(regs),
            gas_refunded: ending.refund(regs),
            len,
        };
        self.weights[1] += weight::call(self.record.push(write, event), 0) - weight::call(0, 0);
        self.crossings.0.pop();
    }

    /// At least [`weight::entries`] of a run that has finished, apart from the signed bytes.
    pub fn weight(&self) -> u64 {
        self.weights[0] + self.weights[1] + weight::guests(self.crossings.1)
    }

    #[inline]
    pub fn checkpoint(&mut self) -> usize {
        self.checkpoints.push((self.undo.len(), self.record.events.len(), self.weights[0]));
        self.checkpoints.len() - 1
    }

    pub fn revert(&mut self, checkpoint: usize) {
        let (undo, first, logs) = self.checkpoints[checkpoint];
        self.weights[0] = logs;
        self.record.events.push(Event::Revert(first));
        for undo in self.undo.drain(undo..).rev() {
            match undo {
                Undo::WarmAccount(account) => self.accounts[account].is_warm = false,
                Undo::Balance(account, balance) => self.accounts[account].balance = balance,
                Undo::Proxy(account) => self.accounts[account].proxy = None,
                Undo::WarmSlot(place) => self.slots[place].is_warm = false,
                Undo::Store(place, word) => self.slots[place].present = word,
                Undo::Transient(account, slot, word) => _ = self.transient.insert((account, slot), word),
            }
        }
    }

    /// Gives back the fee that [`Self::start`] took.
    pub fn finish(&mut self, facts: &Facts, output: &[u8]) -> Option<()> {
        self.weights[0] +=
            weight::home(self.record.push(|bytes| bytes.extend_from_slice(output), Event::Output));
        let signer = &mut self.accounts[SIGNER];
        signer.balance.checked_add(facts.input(Input::Prepaid)).map(|balance| signer.balance = balance)
    }

    /// Notes a sum of a path that has just ended.
    #[inline]
    pub fn note_sum(&mut self, sum: &Sum, regs: &Registers) {
        let account = regs.small(sum.account);
        let (read, usage) = match sum.slot {
            Some(slot) => {
                let cell = &mut self.slots[self.slot_places.place(account, &regs[slot])];
                (cell.read, &mut cell.usage)
            }
            None => (self.accounts[account].read, &mut self.accounts[account].usage),
        };
        usage.others -= sum.uses;
        usage.free &= sum.free;
        self.rooms.extend(sum.fields.iter().map(|field| field.room(read, regs)));
    }

    /// Fills empty `rooms`.
    pub fn rooms(&self, facts: &Facts, rooms: &mut Rooms) {
        rooms.free.resize(self.reads(), U256::ZERO);
        self.accounts.iter().for_each(|cell| rooms.free[cell.read] = cell.usage.free());
        self.slots.iter().for_each(|cell| rooms.free[cell.read] = cell.usage.free());
        // The signer must be able to pay, and to take back its fee.
        let AccountCell { before, balance, .. } = self.accounts[SIGNER];
        let signers = rooms.fields.push_mut(Room::new(SIGNER, Bits::ALL));
        signers.limit(before.balance - facts.terms.max_cost, !balance.max(before.balance));
        rooms.fields.extend_from_slice(&self.rooms);
        rooms.sort();
    }

    /// How many keys it has read.
    fn reads(&self) -> usize {
        self.accounts.len() + self.slots.len() + usize::from(self.is_keyed)
    }

    pub fn has_opened_a_proxy(&self) -> bool {
        self.accounts.iter().any(|cell| cell.proxy.is_some())
    }

    /// The values that change, apart from any proxy's code, each with how many keys were read before its own.
    pub fn writes(&self, facts: &Facts, gas_used: u64) -> impl Iterator<Item = (usize, Value)> {
        let accounts =
            self.accounts.iter().filter_map(move |cell| Some((cell.read, cell.after(facts, gas_used)?)));
        let key = self.is_keyed.then(|| (NONCE_KEY.into(), Value::word(U256::from(facts.terms.nonce + 1))));
        accounts.chain(key).chain(self.slots.iter().filter_map(|cell| Some((cell.read, cell.after()?))))
    }

    /// The accounts whose code was read, numbered in the same way, with its hash.
    pub fn codes(&self) -> impl Iterator<Item = (usize, B256)> {
        self.accounts.iter().filter_map(|cell| Some((cell.read, cell.code_read()?)))
    }

    /// All reads and writes, as the machine gives them.
    pub fn touches(&self, facts: &Facts, source: &impl StateReader, gas_used: u64) -> Option<Vec<Touch>> {
        let mut touches = Vec::with_capacity(2 * self.accounts.len() + self.slots.len());
        let mut codes = HashSet::default();
        for cell @ &AccountCell { chain, .. } in &self.accounts {
            if let Some(code) = cell.proxy_code() {
                let key = Key::Code(keccak256(&code));
                touches.push(Touch {
                    chain,
                    key,
                    before: Value::Absent,
                    after: Some(Value::Code(code.into())),
                });
            } else if let Some(hash) = cell.code_read()
                && codes.insert((chain, hash))
            {
                let before = Value::Code(source.code_by_hash(chain, hash)?);
                touches.push(Touch { chain, key: Key::Code(hash), before, after: None });
            }
            let (before, after) = (Value::account(cell.before), cell.after(facts, gas_used));
            touches.push(Touch { chain, key: Key::Account(cell.address), before, after });
        }
        touches.extend(self.slots.iter().map(|cell| {
            let AccountCell { chain, address, .. } = self.accounts[cell.account];
            Touch {
                chain,
                key: Key::Storage(address, cell.slot),
                before: Value::word(cell.original),
                after: cell.after(),
            }
        }));
        touches.extend(self.is_keyed.then(|| {
            let [before, after] = [0, 1].map(|used| Value::word(U256::from(facts.terms.nonce + used)));
            let key = Key::Storage(SYSTEM_ADDRESS, facts.input(Input::NonceSlot));
            Touch { chain: facts.context.home, key, before, after: Some(after) }
        }));
        Some(touches)
    }
}

impl AccountCell {
    fn code_read(&self) -> Option<B256> {
        self.before.code_hash.filter(|_| self.is_code_read)
    }

    fn proxy_code(&self) -> Option<Vec<u8>> {
        self.proxy.map(|word| word.to_be_bytes_trimmed_vec())
    }

    #[inline(always)]
    fn after(&self, facts: &Facts, gas_used: u64) -> Option<Value> {
        let is_same = if self.read == SIGNER {
            facts.terms.is_keyed && self.balance - facts.terms.fee(gas_used) == self.before.balance
        } else {
            self.proxy.is_none() && self.balance == self.before.balance
        };
        (!is_same).then(|| self.changed(facts, gas_used))
    }

    fn changed(&self, facts: &Facts, gas_used: u64) -> Value {
        let after = Account { balance: self.balance, ..self.before };
        match self.proxy_code() {
            Some(code) => Value::account(Account { nonce: 1, code_hash: Some(keccak256(code)), ..after }),
            None if self.read == SIGNER => facts.terms.charge(&Value::account(after), gas_used),
            None => Value::account(after),
        }
    }
}

impl SlotCell {
    #[inline]
    fn after(&self) -> Option<Value> {
        (self.present != self.original).then(|| Value::word(self.present))
    }
}
