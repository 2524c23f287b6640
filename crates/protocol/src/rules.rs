//! Versions of the execution rules. Every slot names its own, so a record replays the same in any later release.
//!
//! The open slot's is also the cluster's version, which turns on new messages, commands and stored formats.

use alloy_primitives::{Address, Bytes, address, bytes};
use serde::{Deserialize, Serialize};
use std::{fmt, num::NonZeroU16};

/// How many low bits of a [packed](Rules::pack) integer are left for its own value.
const VALUE_BITS: u32 = 48;

/// Where EIP-2935 puts the contract that gives past block hashes.
pub const HISTORY_ADDRESS: Address = address!("0x0000F90827F1C53a10cb7A02335B175320002935");

/// It keeps no storage, so it sees as far back as BLOCKHASH does. `journal/execution-rules.md` says why.
///
/// ```text
/// h = blockhash(calldataload(0)); if h == 0 || calldatasize != 32 { revert(0, 0) }; mstore(0, h); return(0, 32)
/// ```
const HISTORY_CODE: Bytes = bytes!("0x5f3540801536602018176013575f5260205ff35b5f5ffd");

/// A version of everything that decides a transaction's results. Test for a change with `rules >= Rules::V2`.
///
/// A later release's version decodes too, so that a node can name what it lacks. See [`Rules::check`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Rules(NonZeroU16);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "version {0} of the execution rules is needed, and this release knows only up to {newest}: upgrade Flotilla",
    newest = Rules::NEWEST
)]
pub struct UnknownRules(pub Rules);

impl Rules {
    /// Those of release 0.1.0.
    pub const V1: Self = Self(NonZeroU16::MIN);
    /// Those of release 0.2.0.
    pub const V2: Self = Self::V1.next();
    /// Those of release 0.3.0.
    pub const V3: Self = Self::V2.next();
    /// Those of release 0.4.0.
    pub const V4: Self = Self::V3.next();
    /// Those of release 0.5.0.
    pub const V5: Self = Self::V4.next();
    /// Those of release 0.6.0, and the oldest under which slots are still built.
    pub const V6: Self = Self::V5.next();
    /// `docs/operate/upgrade.md` lists what each changes. Once a version is released, its results never change.
    pub const V7: Self = Self::V6.next();
    pub const NEWEST: Self = Self::V7;

    pub const fn new(number: NonZeroU16) -> Self {
        Self(number)
    }

    pub const fn number(self) -> u16 {
        self.0.get()
    }

    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Nothing may execute or judge a slot whose rules fail this.
    pub fn check(self) -> Result<(), UnknownRules> {
        if self <= Self::NEWEST { Ok(()) } else { Err(UnknownRules(self)) }
    }

    /// The code that an address has on every chain, whatever the state holds for it.
    #[inline]
    pub fn built_in_code(self, address: &Address) -> Option<Bytes> {
        (*address == HISTORY_ADDRESS && self >= Self::V2).then_some(HISTORY_CODE)
    }

    /// Puts the version in the top 16 bits of an integer that never needs them. They are zero for [`Self::V1`],
    /// whose values had no field for it, and so keep their bytes and hashes.
    pub(crate) fn pack(self, value: u64) -> u64 {
        u64::from(self.0.get() - 1) << VALUE_BITS | value & ((1 << VALUE_BITS) - 1)
    }

    pub(crate) fn unpack(packed: u64) -> (Self, u64) {
        (Self(Self::V1.0.saturating_add((packed >> VALUE_BITS) as u16)), packed & ((1 << VALUE_BITS) - 1))
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
