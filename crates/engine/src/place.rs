//! A key with its hash, which workers compute so that the committer need not.

use flotilla_protocol::{Chain, Key};
use foldhash::fast::RandomState;
use std::{hash::BuildHasher, sync::LazyLock};

static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// A byte of the hash that hash tables don't use.
const CHAIN_SHIFT: u32 = 40;

/// A key's hash, with its chain inside. Keys with different marks are different.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mark(u64);

impl Mark {
    pub fn hash(self) -> u64 {
        self.0
    }

    pub fn chain(self) -> Chain {
        Chain::new((self.0 >> CHAIN_SHIFT) as u8).expect("it was made from a chain")
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Place {
    pub mark: Mark,
    pub chain: Chain,
    pub key: Key,
}

impl Place {
    #[inline]
    pub fn new(chain: Chain, key: Key) -> Self {
        let hash = HASHER.hash_one((chain, &key)) & !(0xff << CHAIN_SHIFT);
        Self { mark: Mark(hash | u64::from(chain.number()) << CHAIN_SHIFT), chain, key }
    }
}
