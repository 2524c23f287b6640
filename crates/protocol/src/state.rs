//! One chain's state: a flat map from [`Key`] to [`Value`].

use crate::{Chain, codec};
use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256};
use serde::{Deserialize, Serialize};
use std::hash::{Hash, Hasher};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    Account(Address),
    Storage(Address, #[serde(with = "codec::word")] U256),
    /// Bytecode, under its Keccak hash.
    Code(B256),
}

/// Fast hashers take whole integers several times faster than the slices that a derived hash gives them.
impl Hash for Key {
    #[inline(always)]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let (kind, address, word) = match self {
            Self::Account(address) => (0, address, None),
            Self::Storage(address, slot) => (1, address, Some(*slot)),
            Self::Code(hash) => (2, &Address::ZERO, Some(U256::from_le_bytes(hash.0))),
        };
        let [a, b, c, d, rest @ ..] = address.into_array();
        hasher.write_u64(u64::from_le_bytes([a, b, c, d, kind, 0, 0, 0]));
        hasher.write_u128(u128::from_le_bytes(rest));
        if let Some(word) = word {
            word.into_limbs().into_iter().for_each(|limb| hasher.write_u64(limb));
        }
    }
}

impl Key {
    /// A frame lists this as read if it used the fee recipient's account for more than its fees.
    pub fn fee_marker(recipient: Address) -> Self {
        Self::Storage(recipient, U256::MAX)
    }

    /// The key's place in its chain's trie. Its leading bits choose the shard.
    pub fn path(&self) -> B256 {
        codec::hash_bytes(&self.padded())
    }

    /// What the path is the hash of. It is one whole block, because SIMD hashes many of those at once.
    #[inline]
    pub fn padded(&self) -> [u8; 64] {
        let mut block = [0; 64];
        match self {
            Self::Account(address) => block[..20].copy_from_slice(address.as_slice()),
            Self::Storage(address, slot) => {
                block[..20].copy_from_slice(address.as_slice());
                block[20..52].copy_from_slice(&slot.to_be_bytes::<32>());
                block[63] = 1;
            }
            Self::Code(hash) => {
                block[..32].copy_from_slice(hash.as_slice());
                block[63] = 2;
            }
        }
        block
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub nonce: u64,
    #[serde(with = "codec::word")]
    pub balance: U256,
    /// `None` for an account with no code.
    pub code_hash: Option<B256>,
}

impl Account {
    /// The code hash as the EVM sees it.
    pub fn evm_code_hash(&self) -> B256 {
        self.code_hash.unwrap_or(KECCAK256_EMPTY)
    }
}

/// What a key holds. Zero words and empty accounts are [`Value::Absent`]; the constructors see to that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    #[default]
    Absent,
    Account(Account),
    Word(#[serde(with = "codec::word")] U256),
    Code(Bytes),
}

impl Value {
    #[inline]
    pub fn word(word: U256) -> Self {
        if word.is_zero() { Self::Absent } else { Self::Word(word) }
    }

    #[inline]
    pub fn account(account: Account) -> Self {
        if account == Account::default() { Self::Absent } else { Self::Account(account) }
    }

    #[inline]
    pub fn as_word(&self) -> U256 {
        if let Self::Word(word) = self { *word } else { U256::ZERO }
    }

    #[inline]
    pub fn as_account(&self) -> Account {
        if let Self::Account(account) = self { *account } else { Account::default() }
    }

    pub fn as_code(&self) -> Bytes {
        if let Self::Code(code) = self { code.clone() } else { Bytes::new() }
    }

    /// The bytes that the trie's leaf commits to, or `None` if there is no leaf.
    pub fn leaf_bytes(&self) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(64);
        self.put_leaf_bytes(&mut bytes);
        Some(bytes).filter(|bytes| !bytes.is_empty())
    }

    /// Appends those, if there are any.
    pub fn put_leaf_bytes(&self, bytes: &mut Vec<u8>) {
        if *self != Self::Absent {
            codec::encode_into(self, bytes);
        }
    }
}

/// The state of all chains at one point in the order, as far as it is in memory.
pub trait StateReader {
    /// `None` means that the value is not in memory. It never stands for zero.
    fn get(&self, chain: Chain, key: &Key) -> Option<Value>;

    /// The code of an account that has this hash. A true state has it, so one that says otherwise is being written, and
    /// counts as not having it in memory.
    fn code_by_hash(&self, chain: Chain, hash: B256) -> Option<Bytes> {
        match self.get(chain, &Key::Code(hash))? {
            Value::Code(code) => Some(code),
            _ => None,
        }
    }

    /// Says that these keys are about to be read, so that a large table can wait for all their memory at once.
    fn prefetch(&self, _keys: &[(Chain, Key)]) {}
}

/// What a run of transactions did to one chain's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// Keys that were read and are not in `writes`, reads by reverted calls included. A published part
    /// may leave out a key that an earlier part of its slot lists. Builders look back only within a [run](Self::ends_run).
    pub reads: Vec<Key>,
    /// The last value of each key that ends up changed.
    pub writes: Vec<(Key, Value)>,
}

impl Changes {
    /// A block's parts form runs of about this many writes. Each run lists every key that it reads, so a verifier can
    /// replay it with no other's keys.
    pub const RUN_WRITES: usize = 1 << 14;

    /// Says whether the key is new here.
    pub fn add_read(&mut self, key: Key) -> bool {
        let is_written = self.writes.binary_search_by_key(&key, |(key, _)| *key).is_ok();
        let place = self.reads.binary_search(&key).err().filter(|_| !is_written);
        place.map(|place| self.reads.insert(place, key)).is_some()
    }

    /// Counts a block's next part into the `writes` of its run.
    pub fn ends_run(&self, writes: &mut usize) -> bool {
        *writes += self.writes.len();
        let is_full = *writes >= Self::RUN_WRITES;
        if is_full {
            *writes = 0;
        }
        is_full
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty() && self.writes.is_empty()
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.reads.iter().chain(self.writes.iter().map(|(key, _)| key))
    }
}
