//! What a starting member has heard from its peers, and whether that is enough. No I/O.
//!
//! It goes by the voters of the newest log that it hears of. Those differ by at most one from any set that has committed
//! an entry or elected a leader since. So a majority of them, without the member itself, meets every quorum that counted
//! on what the member may have forgotten.

use super::{
    Configuration, Evidence, LogId, Vote,
    farewell::{Farewell, Keepers},
    standing::{LeaderId, Standing},
};
use flotilla_commit::{Inquiry, Verdict};
use flotilla_log::{ledger::Clearings, messages::Awaited};
use std::collections::BTreeMap;

/// By name.
pub(super) type Answers = BTreeMap<String, Standing>;

pub(super) struct Survey {
    pub configuration: Configuration,
    /// Those of its other voters.
    pub answers: Answers,
    /// The member's own, if it shows that its disk is the newest.
    pub farewell: Option<Farewell>,
    /// Those of other voters, which answer for them.
    stopped: Vec<Farewell>,
    votes: bool,
    evidence: Evidence,
    inquiry: Inquiry<Awaited>,
}

impl Survey {
    /// The member's disk has this `standing` and `evidence`.
    pub fn new(
        name: &str,
        standing: (Vote, Option<LogId>),
        evidence: Evidence,
        keepers: &Keepers,
        mut configuration: Configuration,
        mut answers: Answers,
    ) -> Self {
        answers.values().for_each(|peer| configuration.update(&peer.configuration));
        answers.retain(|peer, _| configuration.votes(peer));
        // A start that no keeper hears of would leave the farewell to speak for a voter that has moved on.
        let heard = configuration.addresses().filter_map(|(id, it)| Some((id, &answers.get(&it.name)?.kept)));
        let spare = configuration.voters.len().saturating_sub(configuration.quorum());
        let voids_farewell = keepers.are_met(&Vec::from_iter(heard), spare);
        let evidence = if voids_farewell { evidence } else { evidence.min(Evidence::Original) };
        let kept_by = |peer: &String| answers.get(peer).filter(|it| it.is_sure)?.kept.farewell.as_ref();
        let holds = |farewell: &&Farewell| {
            (farewell.standing, farewell.members) == (standing, configuration.since)
                && farewell.keepers.iter().all(|keeper| kept_by(keeper) == Some(farewell))
        };
        let farewell = answers.keys().filter_map(kept_by).find(holds).cloned();
        let votes = configuration.votes(name);
        let shown =
            |voter: &str| answers.get(voter).map(|it| it.evidence).or((voter == name).then_some(evidence));
        let inquiry = configuration.inquiry(shown);
        let mut survey = Self { votes, evidence, inquiry, configuration, answers, farewell, stopped: vec![] };
        if !survey.is_sure() {
            let others = survey.configuration.addresses().filter(|(_, voter)| voter.name != name);
            // An entry that no running voter has would be a floor that none can reach.
            let newest = standing.1.max(survey.configuration.last);
            let stopped = others.filter_map(|(_, voter)| survey.farewell_of(&voter.name));
            survey.stopped = stopped.filter(|it| it.standing.1 <= newest).cloned().collect();
        }
        survey
    }

    /// That of a voter which gave no sure answer, if all of its keepers say that it has not started since.
    fn farewell_of(&self, voter: &str) -> Option<&Farewell> {
        let sure = |peer: &str| self.answers.get(peer).filter(|it| it.is_sure);
        let kept_by = |peer: &String| sure(peer)?.stopped.get(voter);
        let holds = |farewell: &&Farewell| {
            farewell.members == self.configuration.since
                && farewell.keepers.iter().all(|keeper| kept_by(keeper) == Some(farewell))
        };
        self.answers.keys().filter_map(kept_by).find(holds).filter(|_| sure(voter).is_none())
    }

    pub fn highest_vote(&self) -> Option<LeaderId> {
        let stopped = self.stopped.iter().map(|farewell| farewell.standing.0);
        self.answers.values().map(|peer| peer.vote).chain(stopped).map(|vote| vote.leader_id).max()
    }

    pub fn cleared(&self) -> impl Iterator<Item = &Clearings> {
        let farewells = self.farewell.iter().chain(&self.stopped).map(|farewell| &farewell.cleared);
        self.answers.values().map(|peer| &peer.cleared).chain(farewells)
    }

    fn is_complete(&self) -> bool {
        self.answers.len() + usize::from(self.votes) == self.configuration.voters.len()
    }

    /// Whether every quorum has a member that is known to have forgotten nothing.
    pub fn is_sure(&self) -> bool {
        // A lone voter has nothing to rejoin, so each of its starts is the log's.
        let is_proven = self.votes && self.evidence == Evidence::Proven && !self.answers.is_empty();
        self.answers.values().filter(|peer| peer.is_sure).count()
            + usize::from(self.farewell.is_some() || is_proven)
            + self.stopped.len()
            >= self.configuration.quorum()
    }

    /// Whether it and its peers are a majority whose disks are proven.
    fn is_proven(&self) -> bool {
        self.votes && self.inquiry.is_proven()
    }

    /// The voters without which it cannot go on. One that does not vote needs peers that are sure.
    pub fn awaited(&self, is_excused: impl Fn(&Awaited) -> bool) -> Option<Vec<Awaited>> {
        match self.inquiry.verdict(|it| self.votes && is_excused(it)) {
            _ if self.is_sure() => None,
            Verdict::Wait(silent) => Some(silent),
            Verdict::Serve | Verdict::NewBranch(_) => (!self.votes).then(Vec::new),
        }
    }

    /// A peer that is itself catching up stands in with its floor for peers that did not answer. Among proven
    /// disks none needs to, and voters that all start would hold each other to an entry that only a dead one has.
    pub fn floor(&self) -> Option<LogId> {
        let has_stand_ins = !self.is_complete() && (self.is_sure() || !self.is_proven());
        let floor_of = |peer: &Standing| peer.last().max(peer.floor.filter(|_| has_stand_ins));
        let stopped = self.stopped.iter().map(|farewell| farewell.standing.1);
        self.answers.values().map(floor_of).chain(stopped).max().flatten()
    }
}
