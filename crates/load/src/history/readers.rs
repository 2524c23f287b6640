//! What a workload's `[readers]` saw. They see too much to keep, so feeds are kept as digests, and times as samples.

use super::{LogsDigest, Micros};
use alloy_primitives::{Address, B256, TxHash};
use flotilla_protocol::Slot;
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReaderNote {
    Followed(Followed),
    /// A feed gave a log of a [sampled](push_sample) transaction.
    Pushed {
        transaction: u64,
        at: Micros,
    },
    /// `waits` are those of a sample. A read that failed waited [for ever](super::NEVER).
    Reads {
        served: u64,
        waits: Vec<Micros>,
    },
    /// A socket has stopped, and whether its feeds had reached the end of the run.
    Socket {
        is_complete: bool,
    },
}

/// What one feed gave of some slots, less what it removed, by the time that it called them complete and final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Followed {
    /// The feed has the logs, on all chains, whose topic of this number is the user.
    pub topic: u8,
    pub user: Address,
    pub slots: Range<Slot>,
    pub logs: FeedDigest,
}

/// A digest of logs, with their places, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedDigest {
    pub count: u64,
    digest: u64,
}

pub struct FeedLog<'a> {
    pub block: B256,
    pub transaction: TxHash,
    /// `logIndex`.
    pub index: u64,
    pub address: Address,
    pub topics: &'a [B256],
    pub data: &'a [u8],
}

impl FeedLog<'_> {
    pub fn digest(&self) -> u64 {
        let mut digest = LogsDigest::default();
        digest.add(&self.address, &[self.block, self.transaction], &self.index.to_le_bytes());
        digest.add(&self.address, self.topics, self.data);
        digest.finish()
    }
}

impl FeedDigest {
    /// Takes a [`FeedLog::digest`].
    pub fn add(&mut self, log: u64) {
        (self.count, self.digest) = (self.count + 1, self.digest.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ log);
    }
}

/// A short name for the one transaction in 16 whose logs are timed.
pub fn push_sample(hash: &TxHash) -> Option<u64> {
    Some(u64::from_le_bytes(*hash.first_chunk()?)).filter(|name| name % 16 == 0)
}
