//! What one import made.

use alloy_primitives::{Address, B256, U256};
use flotilla_protocol::{MAX_SHARD_BITS, Shard, codec};
use serde::{Deserialize, Serialize};

/// Its first byte is its version, which any change must raise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub block: u64,
    /// Ethereum's root of the dump's accounts, with those that were left out.
    pub state_root: B256,
    pub left_out: Vec<Address>,
    #[serde(with = "codec::word")]
    pub supply: U256,
    /// The accounts that have coin, of those whose keys are [published](crate::checks::published).
    pub exposed: Vec<Address>,
    /// One for each shard of the finest division, so they serve any other.
    pub(crate) parts: Vec<Part>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub leaves: u64,
    pub bytes: u64,
    pub pieces: Vec<Piece>,
}

/// One object of leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub first_path: B256,
    pub hash: B256,
}

impl Manifest {
    pub fn keys(&self) -> u64 {
        self.parts.iter().map(|part| part.leaves).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).sum()
    }

    pub(crate) fn parts_of(&self, shard: Shard) -> impl Iterator<Item = &Part> + Clone {
        shard.parts(MAX_SHARD_BITS).map(|finest| &self.parts[usize::from(finest.index)])
    }

    /// The only one that can have this path.
    pub(crate) fn piece_for(&self, path: &B256) -> Option<&Piece> {
        let pieces = &self.parts[usize::from(path[0])].pieces;
        pieces[..pieces.partition_point(|piece| piece.first_path <= *path)].last()
    }
}
