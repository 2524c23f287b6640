//! Chain numbers, chain ids and sets of chains.

use alloy_primitives::{Address, U256, address};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The most chains that one network can have.
pub const MAX_CHAINS: u8 = 64;
/// Where the `IChains` system contract sits on every chain.
pub const SYSTEM_ADDRESS: Address = address!("0x000000000000000000000000000000000000f107");

/// One network's chain ids: chain `n` has the id `base + n`. A signature is good on any network with the same ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ChainIds {
    pub base: u64,
}

impl ChainIds {
    /// Those of test networks, and of every network that was planned before release 0.4.0. Nothing that serves or
    /// judges a network may assume them: its own are in [`Params`](crate::Params).
    pub const TEST: Self = Self { base: 7_350_000 };

    /// Every base is a multiple of this, so that a contract can tell it from its own chain's id.
    pub const STEP: u64 = 100;

    /// Says what the base must be, if no network may have it.
    pub fn check(self) -> Result<(), &'static str> {
        /// The largest chain id that MetaMask takes.
        const MAX_ID: u64 = 4_503_599_627_370_476;
        match self.base {
            0 => Err("more than 0, since 1 is Ethereum's id"),
            31_300 => Err("another, since 31337 is the id of Foundry's and Hardhat's own chain"),
            base if !base.is_multiple_of(Self::STEP) => Err("a multiple of 100"),
            base if base > MAX_ID - u64::from(MAX_CHAINS) => {
                Err("at most 4503599627370400, or wallets refuse its ids")
            }
            _ => Ok(()),
        }
    }

    /// What stored data means if it names no ids.
    pub const fn unnamed() -> Self {
        Self::TEST
    }

    /// Stored data leaves these out, so that it keeps the bytes and the hash that older releases gave it.
    pub fn go_unnamed(&self) -> bool {
        *self == Self::unnamed()
    }
}

/// A chain's number, from 1 to [`MAX_CHAINS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Chain(u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("chains are numbered from 1 to {MAX_CHAINS}")]
pub struct ChainOutOfRange;

impl Chain {
    pub const fn new(number: u8) -> Option<Self> {
        if number >= 1 && number <= MAX_CHAINS { Some(Self(number)) } else { None }
    }

    #[inline]
    pub fn from_id(chain_id: u64, ids: ChainIds) -> Option<Self> {
        Self::new(chain_id.checked_sub(ids.base)?.try_into().ok()?)
    }

    /// The chain whose id is this EVM word.
    #[inline]
    pub fn from_word(chain_id: U256, ids: ChainIds) -> Option<Self> {
        Self::from_id(chain_id.try_into().ok()?, ids)
    }

    pub const fn number(self) -> u8 {
        self.0
    }

    pub const fn id(self, ids: ChainIds) -> u64 {
        ids.base + self.0 as u64
    }

    /// This chain's place in a list that has one item per chain.
    pub const fn index(self) -> usize {
        self.0 as usize - 1
    }
}

impl TryFrom<u8> for Chain {
    type Error = ChainOutOfRange;

    fn try_from(number: u8) -> Result<Self, ChainOutOfRange> {
        Self::new(number).ok_or(ChainOutOfRange)
    }
}

impl From<Chain> for u8 {
    fn from(chain: Chain) -> u8 {
        chain.0
    }
}

impl std::str::FromStr for Chain {
    type Err = ChainOutOfRange;

    fn from_str(number: &str) -> Result<Self, ChainOutOfRange> {
        number.parse().ok().and_then(Self::new).ok_or(ChainOutOfRange)
    }
}

impl fmt::Display for Chain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A set of chains, iterated in ascending order.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainSet(u64);

impl ChainSet {
    pub const EMPTY: Self = Self(0);

    /// Chains 1 to `count`.
    pub const fn first(count: u8) -> Self {
        if count >= MAX_CHAINS { Self(u64::MAX) } else { Self((1 << count) - 1) }
    }

    pub const fn only(chain: Chain) -> Self {
        Self(1 << chain.index())
    }

    pub fn insert(&mut self, chain: Chain) {
        self.0 |= Self::only(chain).0;
    }

    pub fn remove(&mut self, chain: Chain) {
        self.0 &= !Self::only(chain).0;
    }

    pub const fn contains(self, chain: Chain) -> bool {
        self.0 & Self::only(chain).0 != 0
    }

    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub const fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub const fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Bit `n - 1` stands for chain `n`.
    pub const fn bits(self) -> u64 {
        self.0
    }

    pub const fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub const fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Chain> + Clone {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let lowest = Chain::new(rest.trailing_zeros() as u8 + 1)?;
            rest &= rest - 1;
            Some(lowest)
        })
    }
}

impl FromIterator<Chain> for ChainSet {
    fn from_iter<I: IntoIterator<Item = Chain>>(chains: I) -> Self {
        chains.into_iter().map(Self::only).fold(Self::EMPTY, Self::union)
    }
}

impl fmt::Debug for ChainSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(Chain::number)).finish()
    }
}
