//! One key and its newest version, which any thread can read while one writes.
//!
//! It is a sequence lock over atomic words. A reader that meets a write gets no answer, and never a torn one.

use crate::{
    history::{Stored, Version},
    layers::Stamp,
};
use alloy_primitives::U256;
use flotilla_protocol::{Account, Chain, Key, Value};
use std::sync::atomic::{
    AtomicBool, AtomicU8, AtomicU32, AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
    fence,
};

/// What a cell holds. With the last, the value is kept beside the cells.
const VACANT: u8 = 0;
const ABSENT: u8 = 1;
const WORD: u8 = 2;
const WALLET: u8 = 3;
const CONTRACT: u8 = 4;
const OTHER: u8 = 5;

/// A whole key and its chain, so no two are ever taken for each other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Name {
    /// The address, and then the kind and the chain.
    pub head: [u64; 3],
    /// The slot or the code's hash. Zero for an account.
    pub tail: [u64; 4],
}

/// Two cache lines, of which most writes change only the second.
#[derive(Default)]
#[repr(C, align(128))]
pub(crate) struct Cell {
    head: [AtomicU64; 3],
    /// An account's name needs none, so a contract's has its code's hash here.
    tail: [AtomicU64; 4],
    _rest_of_line: u64,
    word: [AtomicU64; 4],
    nonce: AtomicU64,
    /// The frame that last wrote it.
    since: AtomicU64,
    previous: AtomicU32,
    leap: AtomicU32,
    /// Odd during a write.
    sequence: AtomicU32,
    holds: AtomicU8,
    /// Since the clock hand last passed.
    pub used: AtomicBool,
}

const _: () = assert!(size_of::<Cell>() == 128);

#[inline(always)]
fn load<const N: usize>(words: &[AtomicU64; N]) -> [u64; N] {
    std::array::from_fn(|at| words[at].load(Relaxed))
}

#[inline(always)]
fn store<const N: usize>(words: &[AtomicU64; N], values: [u64; N]) {
    words.iter().zip(values).for_each(|(word, value)| word.store(value, Relaxed));
}

impl Name {
    #[inline(always)]
    pub fn new(chain: Chain, key: &Key) -> Self {
        let (kind, address, tail) = match key {
            Key::Account(address) => (0, address.into_array(), [0; 4]),
            Key::Storage(address, slot) => (1, address.into_array(), slot.into_limbs()),
            Key::Code(hash) => (2, [0; 20], U256::from_le_bytes(hash.0).into_limbs()),
        };
        let [first @ .., a, b, c, d] = address;
        let (first, last) = (u128::from_le_bytes(first), [a, b, c, d, kind, chain.number(), 0, 0]);
        Self { head: [first as u64, (first >> 64) as u64, u64::from_le_bytes(last)], tail }
    }

    #[inline(always)]
    fn is_account(&self) -> bool {
        self.head[2].to_le_bytes()[4] == 0
    }
}

impl Cell {
    /// The value and its frame, unless the cell is another key's, is being written, or keeps its value elsewhere.
    #[inline(always)]
    pub fn read(&self, name: &Name) -> Option<(Value, Stamp)> {
        let sequence = self.sequence.load(Acquire);
        let (is_named, value, since) = (self.has(name), self.value(), self.since());
        fence(Acquire);
        let is_whole = sequence.is_multiple_of(2) && self.sequence.load(Relaxed) == sequence;
        Some((value.filter(|_| is_named && is_whole)?, since))
    }

    /// Reads a little of each line.
    #[inline(always)]
    pub fn touch(&self) -> u64 {
        self.head[0].load(Relaxed) ^ self.since()
    }

    #[inline(always)]
    pub fn note_use(&self) {
        // Storing only when needed keeps a hot key's cache line shared between the reading cores.
        if !self.used.load(Relaxed) {
            self.used.store(true, Relaxed);
        }
    }

    // The rest is exact only while nobody else writes.

    #[inline(always)]
    pub fn has(&self, name: &Name) -> bool {
        let differs = |sum, (word, wanted): (&AtomicU64, u64)| sum | (word.load(Relaxed) ^ wanted);
        let head = self.head.iter().zip(name.head).fold(0, differs);
        head == 0 && (name.is_account() || self.tail.iter().zip(name.tail).fold(0, differs) == 0)
    }

    pub fn name(&self) -> Name {
        let name = Name { head: load(&self.head), tail: [0; 4] };
        if name.is_account() { name } else { Name { tail: load(&self.tail), ..name } }
    }

    #[inline(always)]
    pub fn since(&self) -> Stamp {
        self.since.load(Relaxed)
    }

    pub fn is_vacant(&self) -> bool {
        self.holds.load(Relaxed) == VACANT
    }

    /// `other` gives the value if that is kept elsewhere.
    #[inline(always)]
    pub fn version(&self, other: impl FnOnce() -> Box<Value>) -> Version {
        let value = match self.holds.load(Relaxed) {
            VACANT => Stored::Unknown,
            WORD => Stored::Word(U256::from_limbs(load(&self.word))),
            _ => self.value().map_or_else(|| Stored::Other(other()), |value| Stored::of(&value)),
        };
        let [previous, leap] = [&self.previous, &self.leap].map(|place| place.load(Relaxed));
        Version { value, since: self.since(), previous, leap }
    }

    /// Gives it to a key whose value is unknown.
    pub fn occupy(&self, name: &Name) {
        self.write(|| {
            store(&self.head, name.head);
            store(&self.tail, name.tail);
            self.holds.store(VACANT, Relaxed);
            self.since.store(0, Relaxed);
        })
    }

    /// Gives back a value that must be kept elsewhere.
    #[inline(always)]
    pub fn set(&self, Version { value, since, previous, leap }: Version) -> Option<Box<Value>> {
        let mut other = None;
        self.write(|| {
            let (holds, word, nonce) = match value {
                Stored::Unknown => (VACANT, U256::ZERO, 0),
                Stored::Absent => (ABSENT, U256::ZERO, 0),
                Stored::Word(word) => (WORD, word, 0),
                Stored::Wallet(nonce, balance) => (WALLET, balance, nonce),
                Stored::Other(value) => match *value {
                    Value::Account(Account { nonce, balance, code_hash: Some(hash) })
                        if self.name().is_account() =>
                    {
                        store(&self.tail, U256::from_le_bytes(hash.0).into_limbs());
                        (CONTRACT, balance, nonce)
                    }
                    _ => {
                        other = Some(value);
                        (OTHER, U256::ZERO, 0)
                    }
                },
            };
            store(&self.word, word.into_limbs());
            self.nonce.store(nonce, Relaxed);
            self.holds.store(holds, Relaxed);
            self.since.store(since, Relaxed);
            self.previous.store(previous, Relaxed);
            self.leap.store(leap, Relaxed);
        });
        other
    }

    #[inline(always)]
    fn value(&self) -> Option<Value> {
        let word = U256::from_limbs(load(&self.word));
        let account = |code_hash| Account { nonce: self.nonce.load(Relaxed), balance: word, code_hash };
        Some(match self.holds.load(Relaxed) {
            ABSENT => Value::Absent,
            WORD => Value::Word(word),
            WALLET => Value::Account(account(None)),
            CONTRACT => {
                Value::Account(account(Some(U256::from_limbs(load(&self.tail)).to_le_bytes().into())))
            }
            _ => return None,
        })
    }

    #[inline(always)]
    fn write(&self, stores: impl FnOnce()) {
        let sequence = self.sequence.load(Relaxed);
        self.sequence.store(sequence.wrapping_add(1), Relaxed);
        fence(Release);
        stores();
        self.sequence.store(sequence.wrapping_add(2), Release);
    }
}
