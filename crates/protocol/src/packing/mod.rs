//! The stored form of a [`Part`](crate::Part).
//!
//! Nearly all of a part is EVM words, and most of those repeat or are mostly zeros. So each distinct word is
//! stored once, in a table and without its leading zeros, and the rest names words by their place in it. zstd then
//! has a quarter as much to read, and once that is undone any entry can be read alone.
//!
//! ```text
//! stored  = version zstd(part)
//! part    = chain frame list(item) changes list(entry) list(word)
//! item    = length:0..=32 bytes  |  MAPPING word word      the second is Solidity's slot for a key and a base
//! word    = a place in COMMON_WORDS followed by the table: one byte, two, or FAR_PLACE and four
//! bytes   = length, a word for the first length % 32 of them, and a word or a NESTED bytes for the rest
//! list(x) = count x*
//! ```
//!
//! Counts, lengths and other integers are LEB128. [`pack`] has the order of the fields.

mod envelope;
mod mappings;
mod pack;
mod reader;
mod source;
mod unpack;
mod words;
mod writer;

pub(crate) use envelope::{compress, decompress};
pub(crate) use reader::{Left, Reader, Table};
pub(crate) use source::{EntrySource, PartSource};

use alloy_primitives::{B256, U256, b256};

/// A first byte below this is a whole place.
const ONE_BYTE_PLACES: usize = 224;
/// Places below this take two bytes, the first of which is below the reserved ones.
const TWO_BYTE_PLACES: usize = ONE_BYTE_PLACES + (item::STRING as usize - ONE_BYTE_PLACES) * 256;
/// Stands for the ABI encoding of a call inside other bytes: its length, itself and its padding.
const NESTED: u8 = 254;
const FAR_PLACE: u8 = 255;
/// What follows a selector and whole words, to fill the last word.
const CALL_PADDING: [u8; 28] = [0; 28];
const MAPPING: u8 = 33;
/// Enough to keep Keccak's lanes full, and few enough to stay in the first cache.
const HASHES_AT_ONCE: usize = 32;
/// A thread keeps its buffers for the next part, unless this one took more bytes than this.
const KEPT_BYTES: usize = 1 << 20;

/// Bits of an entry's first byte.
mod flag {
    pub const SUCCESS: u8 = 1;
    pub const HOME: u8 = 2;
    /// The transaction's home is not the part's chain, and follows.
    pub const FOREIGN: u8 = 4;
    /// It declares other than just its home, and the set follows.
    pub const DECLARES: u8 = 8;
    /// The signed bytes are stored item by item, as RLP.
    pub const RLP: u8 = 16;
    /// Its hash is that of the signed bytes, and is left out.
    pub const HASHES: u8 = 32;
    /// It was a long run, whose milliseconds of CPU time follow its revisions.
    pub const TIMED: u8 = 64;
    /// From rules 6: it is its frame's first, and the frame's weight and listings follow.
    pub const CHARGED: u8 = 128;
}

/// Reserved first bytes in RLP that is stored item by item. Any other starts the word of an integer.
mod item {
    pub const STRING: u8 = 251;
    pub const LIST: u8 = 252;
    /// 32 bytes that are unlikely to repeat: half a signature.
    pub const RANDOM: u8 = 253;
}

/// Every table starts with the numbers below this.
const SMALL_NUMBERS: u64 = 8;
const TRANSFER: B256 = b256!("0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef");

/// Words that a part need not store: small numbers, ABI offsets, and what the most used interfaces name.
const COMMON_WORDS: [B256; 28] = {
    const fn number(value: u64) -> B256 {
        B256::new(U256::from_limbs([value, 0, 0, 0]).to_be_bytes())
    }
    [
        number(0),
        number(1),
        number(2),
        number(3),
        number(4),
        number(5),
        number(6),
        number(7),
        number(0x20),
        number(0x40),
        number(0x60),
        number(0x80),
        number(0xa0),
        number(0xc0),
        number(0xe0),
        B256::new([0xff; 32]),
        // The system contract.
        number(0xf107),
        // ERC-20's `transfer`, `approve` and `transferFrom`, then `Transfer` and `Approval`.
        number(0xa9059cbb),
        number(0x095ea7b3),
        number(0x23b872dd),
        TRANSFER,
        b256!("0x8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b925"),
        // Uniswap V2's `Sync` and `Swap`, and V3's `Swap`.
        b256!("0x1c411e9a96e071241c2f21f7726b17ae89e3cab4c78be50e062b03a9fffbbad1"),
        b256!("0xd78ad95fa46c994b6551d0da85fc275fe613ce37657fb8d5e3d130840159d822"),
        b256!("0xc42079f94a6350d7e6235f29174924f928cc2ac818eb64fed8004e115fbcca67"),
        // Wrapped ether's `Deposit` and `Withdrawal`, and `Error(string)`.
        b256!("0xe1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c"),
        b256!("0x7fcf532c15f0a6db0bd6d0e038bea71d30d808c7d98cb3bf7268a95bf5081b65"),
        number(0x08c379a0),
    ]
};
