//! What a starting member has heard from its peers, and whether that is enough. No I/O.
//!
//! It goes by the voters of the newest log that it hears of. Those differ by at most one from any set that has committed
//! an entry or elected a leader since. So a majority of them, without the member itself, meets every quorum that counted
//! on what the member may have forgotten.

use super::{Configuration, LogId, Vote, farewell::Farewell, standing::Standing};
use std::collections::BTreeMap;

/// By name.
pub(super) type Answers = BTreeMap<String, Standing>;

pub(super) struct Survey {
    pub configuration: Configuration,
    /// Those of its other voters.
    pub answers: Answers,
    /// The member's own, if it shows that its disk is the newest.
    pub farewell: Option<Farewell>,
    votes: bool,
}

impl Survey {
    /// The member's disk has this `standing`.
    pub fn new(
        name: &str,
        standing: (Vote, Option<LogId>),
        mut configuration: Configuration,
        mut answers: Answers,
    ) -> Self {
        answers.values().for_each(|peer| configuration.update(&peer.configuration));
        answers.retain(|peer, _| configuration.votes(peer));
        let kept_by = |peer: &String| answers.get(peer).filter(|it| it.is_sure)?.kept.farewell.as_ref();
        let holds = |farewell: &&Farewell| {
            (farewell.standing, farewell.members) == (standing, configuration.since)
                && farewell.keepers.iter().all(|keeper| kept_by(keeper) == Some(farewell))
        };
        let farewell = answers.keys().filter_map(kept_by).find(holds).cloned();
        Self { votes: configuration.votes(name), configuration, answers, farewell }
    }

    fn is_complete(&self) -> bool {
        self.answers.len() + usize::from(self.votes) == self.configuration.voters.len()
    }

    /// Whether every quorum has a member that is known to have forgotten nothing.
    pub fn is_sure(&self) -> bool {
        self.answers.values().filter(|peer| peer.is_sure).count() + usize::from(self.farewell.is_some())
            >= self.configuration.quorum()
    }

    /// Enough that are sure or, for a voter, all. On the operator's word, any quorum will do.
    pub fn is_enough(&self, is_vouched: bool) -> bool {
        let is_quorum = self.answers.len() + 1 >= self.configuration.quorum();
        self.is_sure() || self.votes && (self.is_complete() || is_vouched && is_quorum)
    }

    /// A peer that is itself catching up stands in with its floor for peers that did not answer.
    pub fn floor(&self) -> Option<LogId> {
        let floor_of = |peer: &Standing| peer.last().max(peer.floor.filter(|_| !self.is_complete()));
        self.answers.values().map(floor_of).max().flatten()
    }
}
