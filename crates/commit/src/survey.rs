//! The one procedure that finds how far a stream may have come.
//!
//! Ask the members for their tails until there is a [`Finding`]. Then have the ledger take the longest, by ordinary Raft
//! entries, which copy its bodies to a majority. If its holder dies meanwhile, or the leader changes, begin again.
//!
//! A survey that stops the stream then [closes](crate::Register::close) it, for a takeover, a reorg, a restart or a change
//! of voters. One that does not has found a place past every receipt, as a linearizable read needs.

use crate::{Evidence, Inquiry, Place, Process, Stream, StreamId, Verdict, Voter, Witness};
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

    /// A stopped member's answer stays true, so it stands in for one that is now silent or has less.
    pub fn absorb(&mut self, earlier: &Self) {
        assert!(self.stream == earlier.stream && earlier.stops, "those answers may be out of date");
        for (voter, tail) in &earlier.tails {
            self.tails.entry(*voter).and_modify(|own| *own = *tail.max(own)).or_insert(*tail);
        }
    }

    /// The ledger is at `logged`, and each witness has seen the items before its place chosen.
    pub fn inquiry<N: Clone>(
        &self,
        name: impl Fn(Voter) -> N,
        logged: Place,
        witnesses: impl IntoIterator<Item = (N, Place)>,
    ) -> Inquiry<N> {
        let shown = |voter: &Voter| (name(*voter), self.tails.get(voter).map(|tail| tail.evidence));
        let mut inquiry = Inquiry::of_voters(self.stream.members.keys().map(shown));
        // Beside a proven majority, a witness that is ahead has heard of a later stream.
        if !inquiry.is_proven() {
            let reached = self.longest().end.max(logged);
            let ahead =
                witnesses.into_iter().filter(|(_, seen)| seen.shares_run_with(reached) && *seen > reached);
            inquiry.witnesses.extend(ahead.map(|(name, _)| (name, Witness::Ahead)));
        }
        inquiry
    }

    /// Of the members alone.
    fn verdict(&self) -> Verdict<Voter> {
        self.inquiry(|voter| voter, Place::default(), []).verdict(|_| false)
    }

    /// Whether no further answer is needed.
    pub fn is_over(&self) -> bool {
        !matches!(self.verdict(), Verdict::Wait(_))
    }

    /// `None` while some voter could have an item that the others lack, or most may have forgotten one.
    pub fn finding(&self) -> Option<Finding> {
        (self.verdict() == Verdict::Serve).then(|| self.longest())
    }

    /// Of the tails that it has heard. Only an [`Inquiry`] can say what that is worth.
    pub fn longest(&self) -> Finding {
        let end = self.tails.values().map(|tail| tail.end).max().unwrap_or_default();
        let holders = self.tails.iter().filter(|(_, tail)| tail.end == end).map(|(voter, _)| *voter);
        Finding { end, holders: holders.collect() }
    }
}
