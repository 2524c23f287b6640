//! A key that was read and what it held, in 96 bytes that own nothing.

use crate::program::Field;
use alloy_primitives::{Address, B256, U256};
use flotilla_protocol::{Account, Chain, Key, Value};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Account,
    Storage,
    /// Its bytes are not kept.
    Code,
}

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C, align(32))]
pub struct Found {
    /// A slot's word or an account's balance.
    word: U256,
    /// The slot, or a code hash, which is zero for none.
    name: U256,
    nonce: u64,
    address: Address,
    pub chain: Chain,
    pub kind: Kind,
}

impl Found {
    #[inline(always)]
    pub fn new(chain: Chain, key: &Key, value: &Value) -> Self {
        let (kind, address, name, word, nonce) = match *key {
            Key::Storage(address, slot) => (Kind::Storage, address, slot, value.as_word(), 0),
            Key::Code(hash) => (Kind::Code, Address::ZERO, hash.into(), U256::ZERO, 0),
            Key::Account(address) => {
                let Account { nonce, balance, code_hash } = value.as_account();
                (Kind::Account, address, code_hash.unwrap_or_default().into(), balance, nonce)
            }
        };
        Self { word, name, nonce, address, chain, kind }
    }

    #[inline]
    pub fn key(&self) -> Key {
        match self.kind {
            Kind::Account => Key::Account(self.address),
            Kind::Storage => Key::Storage(self.address, self.name),
            Kind::Code => Key::Code(self.name.into()),
        }
    }

    /// The other must be of the same key.
    #[inline]
    pub fn has_code_of(&self, other: &Self) -> bool {
        self.name == other.name
    }

    /// Sorts as the key does, apart from ties, and several times faster.
    #[inline]
    pub fn leading_bits(&self) -> (u128, u64) {
        let [high @ .., a, b, c, d] = self.address.into_array();
        let (high, low) = (u128::from_be_bytes(high), u64::from(u32::from_be_bytes([a, b, c, d])));
        let name = if self.kind == Kind::Account { 0 } else { self.name.as_limbs()[3] };
        ((self.kind as u128) << 120 | high >> 8, (high as u64) << 56 | low << 24 | name >> 40)
    }

    /// Reads both of its cache lines.
    #[inline]
    pub fn touch(&self) -> u64 {
        self.word.as_limbs()[0] ^ self.nonce
    }

    /// The field must be one that its kind has.
    #[inline]
    pub fn field(&self, field: Field) -> U256 {
        match field {
            Field::Word | Field::Balance => self.word,
            Field::Nonce => U256::from(self.nonce),
            Field::CodeHash => self.name,
        }
    }

    /// Of an account or a slot, once the fields that `written` gives have changed.
    #[inline(always)]
    pub fn value(&self, written: impl Fn(Field) -> Option<U256>) -> Value {
        let now = |field| written(field).unwrap_or_else(|| self.field(field));
        if self.kind == Kind::Storage {
            return Value::word(now(Field::Word));
        }
        let code_hash = Some(now(Field::CodeHash)).filter(|hash| !hash.is_zero()).map(B256::from);
        Value::account(Account {
            nonce: now(Field::Nonce).wrapping_to(),
            balance: now(Field::Balance),
            code_hash,
        })
    }
}
