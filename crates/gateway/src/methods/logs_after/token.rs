//! The cursor that `flotilla_getLogsAfter` gives its clients. No I/O.
//!
//! No node stores abandoned blocks, so a gateway that started after a reorg cannot look up what that removed. A token
//! therefore carries the logs that its client holds and that are not final yet. Its client can change it, and so mislead
//! only itself.

use crate::{error::RpcError, ledger::Cursor, methods::feed::SlotChanges, render::Json};
use alloy_primitives::{B256, Bytes};
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::{ChainSet, Slot, codec};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::collections::BTreeSet;

/// The JSON that a token carries at most. Compressed and in hex, it must fit a request.
const CARRIED_BYTES: usize = 2 << 20;
/// Leaves room for thousands of unfinal slots.
const DECODED_BYTES: usize = CARRIED_BYTES + (512 << 10);
const CHECK_BYTES: usize = 8;

/// The chains, addresses and topics that a token was made for. With any others it would remove the wrong logs.
#[derive(Clone, Copy)]
pub struct Scope(B256);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// What `fromBlock` was at the first call.
    pub first: Slot,
    pub cursor: Cursor,
    /// The start of a slot, at or before the cursor, that no reorg can undo.
    pub anchor: Cursor,
    /// Each slot since the anchor from which the client holds logs, oldest first.
    unfinal: Vec<Given>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Given {
    slot: Cursor,
    count: usize,
    /// The JSON of the first of them, or of all. Only a whole step's are added.
    logs: Vec<String>,
}

impl Scope {
    pub fn new(chains: ChainSet, filter: &Filter) -> Self {
        let topics = filter.topics.each_ref().map(|topics| BTreeSet::from_iter(topics.iter()));
        Self(codec::digest("log cursor 1", &(chains, BTreeSet::from_iter(filter.address.iter()), topics)))
    }

    fn check(self, body: &[u8]) -> [u8; CHECK_BYTES] {
        let digest = codec::digest("log cursor", &(self.0, codec::hash_bytes(body)));
        std::array::from_fn(|at| digest[at])
    }
}

impl Token {
    pub fn new(first: Slot, cursor: Cursor, anchor: Cursor) -> Self {
        Self { first, cursor, anchor, unfinal: Vec::new() }
    }

    /// Notes what its client is about to be given.
    pub fn follow(&mut self, changes: &[SlotChanges], cursor: Cursor, anchor: Cursor) {
        (self.cursor, self.anchor) = (cursor, anchor);
        self.unfinal.retain(|given| given.slot.slot >= anchor.slot);
        for SlotChanges { from, removed, items } in changes.iter().filter(|it| it.from.slot >= anchor.slot) {
            let (slot, room) = (from.at_end(), CARRIED_BYTES.saturating_sub(self.carried_bytes()));
            let last = self.unfinal.pop_if(|given| given.slot == slot);
            let mut given = last.unwrap_or(Given { slot, count: 0, logs: Vec::new() });
            if *removed {
                given.count = given.count.saturating_sub(items.len());
                given.logs.truncate(given.count);
            } else {
                if given.logs.len() == given.count && items.iter().map(Json::len).sum::<usize>() <= room {
                    given.logs.extend(items.iter().map(Json::to_string));
                }
                given.count = given.count.saturating_add(items.len());
            }
            self.unfinal.extend(Some(given).filter(|given| given.count > 0));
        }
    }

    pub fn carried_bytes(&self) -> usize {
        self.unfinal.iter().flat_map(|given| &given.logs).map(String::len).sum()
    }

    pub fn unfinal_slots(&self) -> Vec<Cursor> {
        self.unfinal.iter().map(|given| given.slot).collect()
    }

    /// Goes back to `cursor`, which follows the first `kept` of those slots. Gives the others' logs as removals, newest
    /// first, or `None` if it does not carry them all.
    pub fn rewind(&mut self, kept: usize, cursor: Cursor) -> Result<Option<Vec<Json>>, RpcError> {
        let gone = self.unfinal.split_off(kept);
        self.cursor = cursor;
        let removal = |log: &String| {
            let mut log: Map<_, _> = serde_json::from_str(log).map_err(|_| invalid())?;
            log.insert("removed".into(), Value::Bool(true));
            Ok(Json::of(&log))
        };
        let removals = || gone.iter().flat_map(|given| &given.logs).rev().map(removal).collect();
        gone.iter().all(|given| given.logs.len() == given.count).then(removals).transpose()
    }

    pub fn encode(&self, scope: Scope) -> Bytes {
        let mut bytes = zstd::bulk::compress(&codec::encode(self), 1).expect("it has room");
        bytes.extend(scope.check(&bytes));
        bytes.into()
    }

    pub fn decoded_bytes(bytes: &[u8]) -> Result<usize, RpcError> {
        let size = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten();
        Ok(size.filter(|size| *size <= DECODED_BYTES as u64).ok_or_else(invalid)? as usize)
    }

    pub fn decode(scope: Scope, bytes: &[u8]) -> Result<Self, RpcError> {
        let checked = bytes.split_last_chunk().filter(|(body, check)| scope.check(body) == **check);
        let (body, _) = checked.ok_or_else(invalid)?;
        let plain = zstd::bulk::decompress(body, Self::decoded_bytes(body)?).map_err(|_| invalid())?;
        let token: Self = codec::decode(&plain).map_err(|_| invalid())?;
        token.unfinal.is_sorted_by(|a, b| a.slot.slot < b.slot.slot).then_some(token).ok_or_else(invalid)
    }
}

fn invalid() -> RpcError {
    RpcError::invalid_params("invalid cursor: it is damaged, or was made for another URL, address or topics")
}
