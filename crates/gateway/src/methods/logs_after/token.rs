//! The cursor that `flotilla_getLogsAfter` gives its clients. No I/O.
//!
//! No node stores abandoned blocks, so a gateway that started after a reorg cannot look up what that removed. A token
//! therefore carries the logs that its client holds and that are not final yet. Its client can change it, and so mislead
//! only itself.

use crate::{
    error::RpcError,
    ledger::{Cursor, Offset},
    methods::feed::SlotChanges,
    render::Json,
};
use alloy_primitives::{B256, Bytes};
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::{Branch, ChainSet, Slot, codec};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::collections::BTreeSet;

/// The JSON that a token carries at most. Compressed and in hex, it must fit a request.
pub const CARRIED_BYTES: usize = 2 << 20;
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
    #[serde(skip)]
    pub start: Start,
}

/// How a token began, which says what a reorg below its first block means for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Start {
    /// Tokens begun before rules 5 do not say.
    #[default]
    Unknown,
    Number,
    /// At `latest`, on this branch. "From now on" includes all of every later one.
    Latest(Branch),
}

impl Start {
    pub fn since(self) -> Option<Branch> {
        if let Self::Latest(branch) = self { Some(branch) } else { None }
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Given {
    slot: Cursor,
    count: usize,
    /// They begin with its first log. They may lack the last, or have more, whose removals the client has had.
    runs: Vec<Run>,
}

/// One step's logs as a JSON array. It is compressed once, and opened only to give removals.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    count: u32,
    json_bytes: u32,
    compressed: Bytes,
}

impl Run {
    fn of(logs: &[Json]) -> Self {
        let json = Json::array(logs.iter().cloned()).to_string();
        let compressed = zstd::bulk::compress(json.as_bytes(), 1).expect("it has room").into();
        Self { count: logs.len() as u32, json_bytes: json.len() as u32, compressed }
    }

    fn removals(&self) -> Option<Vec<Json>> {
        let json = zstd::bulk::decompress(&self.compressed, self.json_bytes as usize).ok()?;
        let logs: Vec<&RawValue> = serde_json::from_slice(&json).ok()?;
        let removal = |log: &RawValue| {
            let (before, after) = log.get().split_once(r#","removed":false"#)?;
            Some(format!(r#"{before},"removed":true{after}"#).into())
        };
        logs.into_iter().map(removal).collect()
    }
}

impl Given {
    fn is_carried(&self) -> bool {
        self.runs.iter().map(|run| run.count as usize).sum::<usize>() >= self.count
    }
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
    pub fn new(first: Slot, start: Start, cursor: Cursor, anchor: Cursor) -> Self {
        Self { first, cursor, anchor, unfinal: Vec::new(), start }
    }

    /// Notes what its client is about to be given.
    pub fn follow(&mut self, changes: &[SlotChanges], cursor: Cursor, anchor: Cursor) {
        (self.cursor, self.anchor) = (cursor, anchor);
        self.unfinal.retain(|given| given.slot.slot >= anchor.slot);
        for SlotChanges { from, removed, items } in changes.iter().filter(|it| it.from.slot >= anchor.slot) {
            let (slot, room) = (from.at_end(), CARRIED_BYTES.saturating_sub(self.carried_bytes()));
            let last = self.unfinal.pop_if(|given| given.slot == slot);
            let mut given = last.unwrap_or(Given { slot, count: 0, runs: Vec::new() });
            if *removed {
                given.count = given.count.saturating_sub(items.len());
            } else {
                if given.is_carried() && items.iter().map(|log| log.len() + 1).sum::<usize>() < room {
                    given.runs.push(Run::of(items));
                }
                given.count = given.count.saturating_add(items.len());
            }
            self.unfinal.extend(Some(given).filter(|given| given.count > 0));
        }
    }

    pub fn carried_bytes(&self) -> usize {
        self.unfinal.iter().flat_map(|given| &given.runs).map(|run| run.json_bytes as usize).sum()
    }

    pub fn unfinal_slots(&self) -> Vec<Cursor> {
        self.unfinal.iter().map(|given| given.slot).collect()
    }

    /// Goes back to `cursor`, which follows the first `kept` of those slots. Gives the others' logs as removals, newest
    /// first, or `None` if it does not carry them all.
    pub fn rewind(&mut self, kept: usize, cursor: Cursor) -> Result<Option<Vec<Json>>, RpcError> {
        let gone = self.unfinal.split_off(kept);
        self.cursor = cursor;
        if !gone.iter().all(Given::is_carried) {
            return Ok(None);
        }
        let mut removals = Vec::new();
        for Given { count, runs, .. } in gone {
            let runs = runs.iter().map(Run::removals).collect::<Option<Vec<_>>>().ok_or_else(invalid)?;
            removals.extend(runs.into_iter().flatten().take(count));
        }
        removals.reverse();
        Ok(Some(removals))
    }

    /// Goes back to the start of the cursor's slot, for a client that discards its logs of that.
    pub fn restart_slot(&mut self) {
        self.cursor.offset = Offset::START;
        self.unfinal.retain(|given| given.slot.slot < self.cursor.slot);
    }

    /// Each release has added to the end. No form can be read as another, since that leaves bytes over or lacks some.
    pub fn encode(&self, scope: Scope) -> Bytes {
        let mut bytes = match (self.cursor.offset.entry, self.start) {
            (None, Start::Unknown) => codec::encode(self),
            (Some(entry), Start::Unknown) => codec::encode(&(self, entry)),
            (entry, Start::Number) => codec::encode(&(self, (entry, Some(false)))),
            (entry, Start::Latest(branch)) => codec::encode(&(self, (entry, Some(true)), branch)),
        };
        bytes.extend(scope.check(&bytes));
        bytes.into()
    }

    pub fn decode(scope: Scope, bytes: &[u8]) -> Result<Self, RpcError> {
        let checked = bytes.split_last_chunk().filter(|(body, check)| scope.check(body) == **check);
        let (body, _) = checked.ok_or_else(invalid)?;
        let (mut token, (entry, is_latest), since): (Self, _, _) = codec::decode(body)
            .map(|token| (token, (None, None), None))
            .or_else(|_| codec::decode(body).map(|(token, entry)| (token, (Some(entry), None), None)))
            .or_else(|_| codec::decode(body).map(|(token, added)| (token, added, None)))
            .or_else(|_| codec::decode(body).map(|(token, added, since)| (token, added, Some(since))))
            .map_err(|_| invalid())?;
        token.cursor.offset.entry = entry;
        token.start = match is_latest {
            None => Start::Unknown,
            Some(false) => Start::Number,
            // 0.5.0 lowered `first` at each reorg instead, so only branches after the cursor's remain.
            Some(true) => Start::Latest(since.unwrap_or(token.cursor.branch)),
        };
        let is_ordered = token.unfinal.is_sorted_by(|a, b| a.slot.slot < b.slot.slot);
        (is_ordered && token.carried_bytes() <= CARRIED_BYTES).then_some(token).ok_or_else(invalid)
    }
}

fn invalid() -> RpcError {
    RpcError::invalid_params("invalid cursor: it is damaged, or was made for another URL, address or topics")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Story;

    fn log(nth: usize, removed: bool) -> String {
        format!(r#"{{"nth":{nth},"removed":{removed}}}"#)
    }

    #[test]
    fn no_form_is_taken_for_another() {
        let (cursor, scope) =
            (Cursor::before(&Story::new(0).seal().env), Scope::new(ChainSet::EMPTY, &Filter::new()));
        let chains = flotilla_protocol::Params::default().all_chains();
        let entries = chains.iter().flat_map(|chain| [0, 1, 128, u32::MAX].map(|rank| Some((rank, chain))));
        for entry in entries.chain([None]) {
            for start in [0, 1, 128].map(Start::Latest).into_iter().chain([Start::Unknown, Start::Number]) {
                let mut token = Token::new(1, start, cursor, cursor);
                token.cursor.offset.entry = entry;
                assert_eq!(Token::decode(scope, &token.encode(scope)).unwrap(), token);
            }
        }
    }

    #[test]
    fn it_removes_only_what_its_client_still_holds_and_forgets_what_is_final() {
        let mut story = Story::new(0);
        let slots = [(); 3].map(|()| Cursor::before(&story.seal().env));
        let step = |slot: usize, logs: &[usize], removed| SlotChanges {
            from: slots[slot],
            removed,
            items: logs.iter().map(|nth| log(*nth, removed).into()).collect(),
        };
        let (mut token, scope) =
            (Token::new(1, Start::Number, slots[0], slots[0]), Scope::new(ChainSet::EMPTY, &Filter::new()));
        token.follow(&[step(0, &[0], false), step(1, &[1], false), step(2, &[2], false)], slots[2], slots[0]);
        token.follow(&[step(2, &[3, 4], false), step(2, &[4], true)], slots[2], slots[1]);

        let removals =
            Token::decode(scope, &token.encode(scope)).unwrap().rewind(0, slots[1]).unwrap().unwrap();
        assert_eq!(Vec::from_iter(removals.iter().map(Json::to_string)), [3, 2, 1].map(|nth| log(nth, true)));
    }
}
