//! What one transaction has seen and done, on all chains, with one undo log.
//!
//! Everything here is emptied when a transaction starts, however the last one ended.

mod journal;
mod payments;
mod source;
mod table;

pub use journal::{Entered, Journal, Mark as JournalMark};
pub(crate) use source::{PLACEHOLDER, Source};

use crate::{Touch, code::CodeCache};
use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256, keccak256};
use flotilla_protocol::{Account, Chain, Key, Log, Value};
use payments::Transfer;
use revm::{bytecode::Bytecode, state::AccountInfo};
use std::cell::Cell;
use table::Table;

/// An account's place in [`State::accounts`].
pub(crate) type AccountIndex = usize;
type SlotKey = (Chain, Address, U256);

#[derive(Default)]
pub(crate) struct State {
    pub accounts: Table<(Chain, Address), AccountCell>,
    pub slots: Table<SlotKey, SlotCell>,
    pub transient: Table<SlotKey, U256>,
    /// The access list. Listing a key warms it without reading it.
    pub listed: Table<(Chain, Key), ()>,
    pub logs: Vec<(Chain, Log)>,
    pub journal: Journal,
    /// Whether it has asked for anything that differs from one slot to the next.
    pub has_read_slot: Cell<bool>,
    pub has_read_randomness: Cell<bool>,
    codes_read: Table<(Chain, B256), Value>,
    undo: Vec<Undo>,
    /// Once the transaction has ended.
    payments: Vec<Transfer>,
}

pub(crate) struct AccountCell {
    before: Account,
    /// `code` is `None` until it is needed.
    pub info: AccountInfo,
    pub warm: bool,
    /// By this transaction.
    pub created: bool,
    pub destroyed: bool,
    /// Its code comes from the rules, and is never stored.
    built_in: bool,
}

pub(crate) struct SlotCell {
    pub original: U256,
    pub present: U256,
    pub warm: bool,
    owner: AccountIndex,
    /// False for the storage of a contract that this transaction created.
    read: bool,
}

enum Undo {
    WarmAccount(AccountIndex),
    Balance(AccountIndex, U256),
    Nonce(AccountIndex, u64),
    Code(AccountIndex, B256, Option<Bytecode>),
    Created(AccountIndex),
    Destroyed(AccountIndex),
    WarmSlot(usize),
    Store(usize, U256),
    Transient(usize, U256),
    /// These two undo nothing, and are here to go with the call that made them.
    Paid(Transfer),
    Burnt(AccountIndex, U256),
}

#[derive(Clone, Copy)]
pub(crate) struct Checkpoint {
    undo: usize,
    logs: usize,
    journal: journal::Mark,
}

impl AccountCell {
    pub fn has_code(&self) -> bool {
        self.info.code_hash != KECCAK256_EMPTY
    }

    fn after(&self) -> Account {
        if self.destroyed {
            return Account::default();
        }
        let code_hash = if self.built_in {
            self.before.code_hash
        } else {
            self.has_code().then_some(self.info.code_hash)
        };
        Account { nonce: self.info.nonce, balance: self.info.balance, code_hash }
    }
}

impl State {
    pub fn clear(&mut self) {
        let Self {
            accounts,
            slots,
            transient,
            listed,
            logs,
            journal,
            has_read_slot,
            has_read_randomness,
            codes_read,
            undo,
            payments,
        } = self;
        has_read_slot.set(false);
        has_read_randomness.set(false);
        accounts.clear();
        slots.clear();
        transient.clear();
        listed.clear();
        logs.clear();
        journal.clear();
        codes_read.clear();
        undo.clear();
        payments.clear();
    }

    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { undo: self.undo.len(), logs: self.logs.len(), journal: self.journal.mark() }
    }

    pub fn revert(&mut self, checkpoint: Checkpoint) {
        self.logs.truncate(checkpoint.logs);
        self.journal.revert(checkpoint.journal);
        for undo in self.undo.drain(checkpoint.undo..).rev() {
            match undo {
                Undo::WarmAccount(account) => self.accounts[account].warm = false,
                Undo::Balance(account, balance) => self.accounts[account].info.balance = balance,
                Undo::Nonce(account, nonce) => self.accounts[account].info.nonce = nonce,
                Undo::Code(account, hash, code) => {
                    let info = &mut self.accounts[account].info;
                    (info.code_hash, info.code) = (hash, code);
                }
                Undo::Created(account) => self.accounts[account].created = false,
                Undo::Destroyed(account) => self.accounts[account].destroyed = false,
                Undo::WarmSlot(slot) => self.slots[slot].warm = false,
                Undo::Store(slot, word) => self.slots[slot].present = word,
                Undo::Transient(slot, word) => self.transient[slot] = word,
                Undo::Paid(_) | Undo::Burnt(..) => {}
            }
        }
    }

    /// Reads an account, leaving it as warm or cold as it was.
    pub fn account(&mut self, source: &mut Source, chain: Chain, address: Address) -> AccountIndex {
        self.accounts.find_or_add((chain, address), || {
            let before = source.get(chain, Key::Account(address)).as_account();
            let Account { nonce, balance, .. } = before;
            let code = source.rules.built_in_code(&address).map(Bytecode::new_legacy);
            let (built_in, code_hash) =
                (code.is_some(), code.as_ref().map_or(before.evm_code_hash(), Bytecode::hash_slow));
            let info = AccountInfo { balance, nonce, code_hash, account_id: None, code };
            AccountCell { before, info, warm: false, created: false, destroyed: false, built_in }
        })
    }

    /// An account's code, if it has any.
    pub fn code(
        &mut self,
        source: &mut Source,
        cache: &mut CodeCache,
        account: AccountIndex,
    ) -> Option<&Bytecode> {
        let (chain, _) = *self.accounts.key(account);
        let cell = &mut self.accounts[account];
        let hash = cell.info.code_hash;
        cell.has_code().then(|| {
            &*cell.info.code.get_or_insert_with(|| {
                let read = self.codes_read.find_or_add((chain, hash), || source.code(chain, hash));
                match &self.codes_read[read] {
                    Value::Code(code) => cache.analyse(hash, code),
                    _ => cache.analyse(hash, &[]),
                }
            })
        })
    }

    /// Reads a storage slot, leaving it as warm or cold as it was.
    pub fn slot(&mut self, source: &mut Source, chain: Chain, address: Address, slot: U256) -> usize {
        let owner = self.account(source, chain, address);
        let read = !self.accounts[owner].created;
        self.slots.find_or_add((chain, address, slot), || {
            let word =
                if read { source.get(chain, Key::Storage(address, slot)).as_word() } else { U256::ZERO };
            SlotCell { original: word, present: word, warm: false, owner, read }
        })
    }

    pub fn warm_account(&mut self, account: AccountIndex) {
        if !std::mem::replace(&mut self.accounts[account].warm, true) {
            self.undo.push(Undo::WarmAccount(account));
        }
    }

    pub fn warm_slot(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.slots[slot].warm, true) {
            self.undo.push(Undo::WarmSlot(slot));
        }
    }

    pub fn balance(&self, account: AccountIndex) -> U256 {
        self.accounts[account].info.balance
    }

    pub fn set_balance(&mut self, account: AccountIndex, balance: U256) {
        let old = std::mem::replace(&mut self.accounts[account].info.balance, balance);
        self.undo.push(Undo::Balance(account, old));
    }

    /// `None` if the balance is too small.
    pub fn debit(&mut self, account: AccountIndex, amount: U256) -> Option<()> {
        self.balance(account).checked_sub(amount).map(|rest| self.set_balance(account, rest))
    }

    /// `None` if the balance would overflow.
    pub fn credit(&mut self, account: AccountIndex, amount: U256) -> Option<()> {
        self.balance(account).checked_add(amount).map(|sum| self.set_balance(account, sum))
    }

    pub fn set_nonce(&mut self, account: AccountIndex, nonce: u64) {
        let old = std::mem::replace(&mut self.accounts[account].info.nonce, nonce);
        self.undo.push(Undo::Nonce(account, old));
    }

    pub fn set_code(&mut self, cache: &mut CodeCache, account: AccountIndex, code: &Bytes) {
        let info = &mut self.accounts[account].info;
        self.undo.push(Undo::Code(account, info.code_hash, info.code.take()));
        info.code_hash = keccak256(code);
        info.code = Some(cache.analyse(info.code_hash, code));
    }

    pub fn mark_created(&mut self, account: AccountIndex) {
        self.accounts[account].created = true;
        self.undo.push(Undo::Created(account));
    }

    pub fn mark_destroyed(&mut self, account: AccountIndex) {
        if !std::mem::replace(&mut self.accounts[account].destroyed, true) {
            self.undo.push(Undo::Destroyed(account));
        }
    }

    pub fn store(&mut self, slot: usize, word: U256) {
        let old = std::mem::replace(&mut self.slots[slot].present, word);
        self.undo.push(Undo::Store(slot, old));
    }

    pub fn store_transient(&mut self, key: SlotKey, word: U256) {
        let slot = self.transient.find_or_add(key, || U256::ZERO);
        let old = std::mem::replace(&mut self.transient[slot], word);
        self.undo.push(Undo::Transient(slot, old));
    }

    /// The accounts whose balance has changed in calls that stand, even if it then changed back.
    pub fn coin_parties(&self) -> impl Iterator<Item = Address> {
        let mut moved = vec![false; self.accounts.len()];
        for undo in &self.undo {
            if let &Undo::Balance(account, old) = undo {
                moved[account] |= old != self.balance(account);
            }
        }
        self.accounts.iter().zip(moved).filter_map(|((&(_, address), _), moved)| moved.then_some(address))
    }

    /// The transaction's reads and writes, once it has ended.
    pub fn touches(&mut self) -> Vec<Touch> {
        let mut touches = Vec::with_capacity(self.accounts.len() + self.slots.len() + self.codes_read.len());
        let mut new_code = Table::<(Chain, B256), Bytes>::default();
        for (&(chain, address), cell) in self.accounts.iter() {
            let (before, after) = (cell.before, cell.after());
            if let (Some(hash), Some(code)) = (after.code_hash, &cell.info.code)
                && after.code_hash != before.code_hash
            {
                new_code.find_or_add((chain, hash), || code.original_bytes());
            }
            let after = (after != before).then(|| Value::account(after));
            touches.push(Touch { chain, key: Key::Account(address), before: Value::account(before), after });
        }
        for (&(chain, address, slot), cell) in self.slots.iter() {
            let last = if self.accounts[cell.owner].destroyed { U256::ZERO } else { cell.present };
            let after = (last != cell.original).then(|| Value::word(last));
            if cell.read || after.is_some() {
                let key = Key::Storage(address, slot);
                touches.push(Touch { chain, key, before: Value::word(cell.original), after });
            }
        }
        for (&key, _) in new_code.iter() {
            self.codes_read.find_or_add(key, || Value::Absent);
        }
        touches.extend(self.codes_read.drain().map(|((chain, hash), before)| {
            let after = new_code.get(&(chain, hash)).cloned().map(Value::Code);
            Touch { chain, key: Key::Code(hash), before, after }
        }));
        touches
    }
}
