//! Which of Ethereum's blocks to read at. A node may be behind, and each request may reach another node.

use crate::{
    Error, Node, Result,
    rpc::{Receipt, retrying},
    send::RESEND_INTERVAL,
};
use alloy_eips::BlockNumberOrTag::{self, Finalized, Latest};
use alloy_primitives::{B256, U64};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{
    sync::atomic::Ordering::Relaxed,
    thread,
    time::{Duration, UNIX_EPOCH},
};

/// One of Ethereum's slots.
pub(crate) const BLOCK_S: u64 = 12;
const MOST_LAG: Duration = Duration::from_secs(5 * BLOCK_S);
/// For what can be done again. It leaves room for this machine's clock to be wrong.
pub(crate) const MOST_AGE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Header {
    pub number: U64,
    pub hash: B256,
    pub timestamp: U64,
}

impl Header {
    pub fn within(self, most_age: Duration) -> Result<Self> {
        let age = unix_time().saturating_sub(self.timestamp.to());
        if age > most_age.as_secs() { Err(Error::Behind(age)) } else { Ok(self) }
    }
}

pub fn unix_time() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Node {
    pub(crate) fn header(&self, at: BlockNumberOrTag) -> Result<Header> {
        self.request("eth_getBlockByNumber", json!([at, false]))
    }

    /// The node's newest block, once that has all that this process has sent. A node that is syncing or old gives none.
    pub(crate) fn head(&self) -> Result<Header> {
        if unix_time().abs_diff(self.synced_at.load(Relaxed)) >= BLOCK_S {
            self.check_synced()?;
        }
        self.head_within(MOST_AGE)
    }

    /// The same, for what cannot be undone.
    pub(crate) fn present(&self) -> Result<Header> {
        self.check_synced()?;
        self.head_within(MOST_LAG)
    }

    fn check_synced(&self) -> Result<()> {
        let is_synced = self.request::<Value>("eth_syncing", json!([]))? == false;
        self.synced_at.store(if is_synced { unix_time() } else { 0 }, Relaxed);
        is_synced.then_some(()).ok_or(Error::Syncing)
    }

    fn head_within(&self, most_age: Duration) -> Result<Header> {
        let least = self.newest_receipt.load(Relaxed);
        let look = || match self.header(Latest)? {
            head if head.number < U64::from(least) => Err(Error::LacksBlock(least)),
            head => Ok(head),
        };
        retrying(MOST_LAG, look, |error| matches!(error, Error::LacksBlock(_)))?.within(most_age)
    }

    /// The number of the newest finalized block, and a head that is not behind it. While finality stalls, nodes drop that
    /// block's state.
    pub(crate) fn finality(&self) -> Result<(u64, Header)> {
        let (finalized, head) = (self.header(Finalized)?, self.head()?);
        let has_it = head.number > finalized.number || head.hash == finalized.hash;
        if has_it { Ok((finalized.number.to(), head)) } else { Err(Error::LacksBlock(finalized.number.to())) }
    }

    /// Waits until Ethereum has finalized this block or another in its place.
    pub(crate) fn becomes_final(&self, block: Header) -> Result<bool> {
        while self.header(Finalized)?.number < block.number {
            thread::sleep(RESEND_INTERVAL);
        }
        Ok(self.header(block.number.into())?.hash == block.hash)
    }

    pub(crate) fn has_finalized(&self, receipt: &Receipt) -> Result<bool> {
        let (number, hash) = (receipt.block_number, receipt.block_hash);
        Ok(self.header(Finalized)?.number >= number && Some(self.header(number.into())?.hash) == hash)
    }
}
