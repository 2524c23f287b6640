//! The one procedure that finds how far a stream may have come.
//!
//! Ask the members for their tails until there is a [`Finding`]. Then have the ledger take the longest, by ordinary Raft
//! entries, which copy its bodies to a majority. If its holder dies meanwhile, or the leader changes, begin again.
//!
//! A survey that stops the stream then [closes](crate::Register::close) it, for a takeover, a reorg, a restart or a change
//! of voters. One that does not has found a place past every receipt, as a linearizable read needs.

use crate::{Evidence, Place, Process, Stream, StreamId, Voter, majority, planted};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub stream: StreamId,
    /// The voter's process in it. The voter may not have heard of the stream yet.
    pub named: Process,
    /// That is always safe, so it needs no entry in Raft first.
    pub stops: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tail {
    pub end: Place,
    pub evidence: Evidence,
}

/// No item from `end` on was chosen when the survey began. If it stopped the stream, none ever will be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub end: Place,
    /// Each has the items up to there that the ledger lacks.
    pub holders: Vec<Voter>,
}

#[derive(Clone)]
pub struct Survey {
    stream: Stream,
    stops: bool,
    tails: BTreeMap<Voter, Tail>,
}

impl Survey {
    pub fn new(stream: Stream, stops: bool) -> Self {
        // A voter that the stream does not name is known to have acknowledged nothing.
        let unnamed = stream.members.iter().filter(|(_, process)| process.is_none());
        let nothing = Tail { end: Place::default(), evidence: Evidence::Proven };
        Self { tails: unnamed.map(|(voter, _)| (*voter, nothing)).collect(), stream, stops }
    }

    pub fn questions(&self) -> impl Iterator<Item = (Voter, Question)> {
        let ask = |named| Question { stream: self.stream.id, named, stops: self.stops };
        self.stream.members.iter().filter_map(move |(voter, process)| Some((*voter, ask((*process)?))))
    }

    pub fn hear(&mut self, voter: Voter, tail: Tail) {
        assert!(self.stream.members.get(&voter).is_some_and(Option::is_some), "nobody asked that voter");
        self.tails.insert(voter, tail);
    }

    pub fn silent(&self) -> impl Iterator<Item = Voter> {
        self.stream.members.keys().copied().filter(|voter| !self.tails.contains_key(voter))
    }

    /// `None` while the voters that have not answered could have an item that the others lack or have forgotten.
    pub fn finding(&self) -> Option<Finding> {
        let (voters, evidence) = (self.stream.members.len(), self.tails.values().map(|tail| tail.evidence));
        let is_enough = self.tails.len() == voters
            || Evidence::is_intact(evidence, voters)
            || planted!(SmallSurvey) && self.tails.len() + 1 >= majority(voters);
        is_enough.then(|| self.longest())
    }

    /// Whether the finding would hold however many of the other disks were old.
    pub fn is_proven(&self) -> bool {
        let proven = self.tails.values().filter(|tail| tail.evidence == Evidence::Proven);
        proven.count() >= majority(self.stream.members.len())
    }

    /// On the operator's word, any majority will do. Receipts may be lost, so the log must then begin a new branch.
    pub fn vouched_finding(&self) -> Option<Finding> {
        (self.tails.len() >= majority(self.stream.members.len())).then(|| self.longest())
    }

    fn longest(&self) -> Finding {
        let end = self.tails.values().map(|tail| tail.end).max().unwrap_or_default();
        let holders = self.tails.iter().filter(|(_, tail)| tail.end == end).map(|(voter, _)| *voter);
        Finding { end, holders: holders.collect() }
    }
}
