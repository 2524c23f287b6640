//! Sequences of nonces. A signer has its account's own on each home chain, and one more for each nonce key.

use crate::{Account, Chain, Key, Params, Refusal, Rules, SYSTEM_ADDRESS, StateReader, Value};
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256, U256, address, keccak256};
use serde::{Deserialize, Serialize};
use std::hash::{Hash, Hasher};

/// In an access list, its one storage key is the transaction's nonce key, from [`Rules::V6`].
pub const NONCE_KEY_ADDRESS: Address = address!("0x000000000000000000000000000000000000f10a");

/// A sequence of nonces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sender {
    pub home: Chain,
    pub signer: Address,
    /// Zero for the account's own sequence.
    pub key: B256,
}

impl Hash for Sender {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let [a, b, c, d, rest @ ..] = self.signer.into_array();
        hasher.write_u64(u64::from_le_bytes([a, b, c, d, self.home.index() as u8, 0, 0, 0]));
        hasher.write_u128(u128::from_le_bytes(rest));
        if self.is_keyed() {
            hasher.write(self.key.as_slice());
        }
    }
}

/// The first nonce of a key that has never been used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyStart {
    Zero,
    /// On a network that began before [`Rules::V6`]. Bytes that named a key then used the account's own nonce, so only a
    /// sequence that starts above all of those can never run them again.
    OwnNonce,
    /// The same from [`Rules::V7`]: [`HIGH_NONCE`], so that a key does not move with its account. Only a genesis can put
    /// the account's own nonce higher, and then that counts.
    High,
}

/// No account can pay to use this many nonces, and JavaScript's numbers still hold it.
pub const HIGH_NONCE: u64 = 1 << 40;

impl KeyStart {
    /// What it is in a slot with these rules.
    pub fn under(self, rules: Rules) -> Self {
        if self == Self::OwnNonce && rules >= Rules::V7 { Self::High } else { self }
    }
}

impl Params {
    /// That of the first slots with nonce keys. See [`KeyStart::under`] for later ones.
    pub fn key_start(&self) -> KeyStart {
        if self.rules >= Rules::V6 { KeyStart::Zero } else { KeyStart::OwnNonce }
    }
}

impl Sender {
    /// The account's own sequence.
    pub const fn own(home: Chain, signer: Address) -> Self {
        Self { home, signer, key: B256::ZERO }
    }

    /// What all of a signer's sequences on this chain share, with its balance.
    pub const fn account(&self) -> (Chain, Address) {
        (self.home, self.signer)
    }

    #[inline]
    pub fn is_keyed(&self) -> bool {
        self.key != B256::ZERO
    }

    /// Where the home chain keeps the next nonce. A key's is a word of the system contract, which costs a hash to find.
    #[inline]
    pub fn nonce_leaf(&self) -> Key {
        if !self.is_keyed() {
            return Key::Account(self.signer);
        }
        Key::Storage(SYSTEM_ADDRESS, keccak256([self.signer.into_word().0, self.key.0].as_flattened()).into())
    }

    /// The next nonce, given what the signer's account and [the leaf](Self::nonce_leaf) hold.
    #[inline]
    pub fn next_nonce_in(&self, start: KeyStart, account: &Account, leaf: &Value) -> u64 {
        match (leaf, start) {
            _ if !self.is_keyed() => account.nonce,
            (Value::Word(next), _) => next.saturating_to(),
            (_, KeyStart::Zero) => 0,
            (_, KeyStart::OwnNonce) => account.nonce,
            (_, KeyStart::High) => account.nonce.max(HIGH_NONCE),
        }
    }

    /// `None` unless the signer's account and the leaf are in memory.
    pub fn next_nonce(&self, start: KeyStart, state: &(impl StateReader + ?Sized)) -> Option<u64> {
        let account = state.get(self.home, &Key::Account(self.signer))?;
        let leaf = if self.is_keyed() { state.get(self.home, &self.nonce_leaf())? } else { Value::Absent };
        Some(self.next_nonce_in(start, &account.as_account(), &leaf))
    }

    /// What the leaf holds once its next nonce is `next`.
    pub fn leaf_with_nonce(&self, leaf: &Value, next: u64) -> Value {
        if self.is_keyed() {
            Value::word(U256::from(next))
        } else {
            Value::account(Account { nonce: next, ..leaf.as_account() })
        }
    }
}

/// The nonce key that an access list names, or zero.
#[inline]
pub fn nonce_key(access_list: &[AccessListItem], is_creation: bool) -> Result<B256, Refusal> {
    let mut named = access_list.iter().filter(|item| item.address == NONCE_KEY_ADDRESS);
    match (named.next().map(|item| &item.storage_keys[..]), named.next()) {
        (None, _) => Ok(B256::ZERO),
        (Some([key]), None) if is_creation && !key.is_zero() => Err(Refusal::KeyedCreation),
        (Some([key]), None) => Ok(*key),
        _ => Err(Refusal::MalformedNonceKey),
    }
}

/// The item of an access list that names a nonce key.
pub fn naming_nonce_key(key: B256) -> AccessListItem {
    AccessListItem { address: NONCE_KEY_ADDRESS, storage_keys: vec![key] }
}
