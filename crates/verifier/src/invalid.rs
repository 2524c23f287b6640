//! The ways in which a record can be wrong.

use alloy_primitives::TxHash;
use flotilla_protocol::{Chain, Key, Refusal, Value, codec::DecodeError};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("chain {chain}: {fault}")]
pub struct Invalid {
    pub chain: Chain,
    pub fault: Fault,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("its block is missing")]
    MissingBlock,
    #[error("its parts are not those that the header commits to")]
    Uncommitted,
    #[error("a part does not decode: {0}")]
    Undecodable(#[from] DecodeError),
    #[error("{0}")]
    Malformed(&'static str),
    #[error("transaction {0} is not valid: {1}")]
    Refused(TxHash, Refusal),
    #[error("transaction {0} does not replay as published: {1}")]
    Diverged(TxHash, String),
    #[error("transaction {0} has a failed entry, but no reorg revoked it")]
    NotOwed(TxHash),
    #[error("frame {frame} leaves {key:?} at {published:?}, but replay gives {replayed:?}")]
    WrongWrite { frame: u32, key: Box<Key>, published: Box<Value>, replayed: Box<Value> },
    #[error("it disagrees with chain {0} about the calls between them")]
    BrokenLink(Chain),
}

impl Fault {
    pub(crate) fn on(self, chain: Chain) -> Invalid {
        Invalid { chain, fault: self }
    }
}
