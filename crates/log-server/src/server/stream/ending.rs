//! Gathers all that is known of where a stream ends: its members' tails, what was salvaged, and what witnesses saw chosen.

use super::{
    Streams, open_stream, peer,
    salvage::{Salvage, doubts_raised},
    survey_among,
};
use crate::server::Voter;
use flotilla_commit::{Evidence, Finding, Inquiry, Place, Question, Stream};
use flotilla_log::messages::Awaited;
use flotilla_net::{Caller, Peer};
use flotilla_probe::{Bug, is_planted};
use flotilla_protocol::cluster::Role;

pub(in crate::server) struct Ending {
    pub inquiry: Inquiry<Awaited>,
    pub longest: Finding,
}

impl Ending {
    /// Stops the members. The log that has the stream open is at `logged`. Those that have `failed` count as silent.
    pub async fn find(
        voter: &Voter,
        stream: Stream,
        logged: Place,
        peer: impl Fn(u64) -> Option<Peer> + Copy,
        failed: &[u64],
    ) -> Self {
        let asked = |id| peer(id).filter(|_| !failed.contains(&id));
        let mut survey = survey_among(voter, stream.clone(), true, asked).await;
        let own =
            stream.members.keys().copied().find(|id| asked(*id).is_some_and(|it| it.name() == voter.name()));
        let (mut longest, raised) = (survey.longest(), doubts_raised(voter));
        let holds = |it: &&Salvage| it.stream == stream && it.raised == raised;
        if let Some((salvage, own)) = voter.streams.salvage.lock().as_ref().filter(holds).zip(own) {
            if is_planted(Bug::StaleSalvage) && !survey.is_over() {
                (survey, longest) = (salvage.survey.clone(), salvage.survey.longest());
            }
            survey.absorb(&salvage.survey);
            if salvage.survey.longest().end >= longest.end {
                longest = Finding { holders: vec![own], ..survey.longest() };
            }
        }
        let name =
            |id| Awaited::voter(&peer(id).map_or_else(|| format!("voter {id}"), |it| it.name().into()));
        let ahead = |name: &str| Awaited::seen_by(name, format_args!("a frame which {name} saw chosen"));
        let witnesses = voter.streams.witnesses.lock();
        let inquiry = survey.inquiry(name, logged, witnesses.iter().map(|(name, seen)| (ahead(name), *seen)));
        Self { inquiry, longest }
    }
}

/// Whether enough members answer this voter.
pub(super) async fn can_close(voter: &Voter, stream: Stream) -> bool {
    let ending = Ending::find(voter, stream, Place::default(), |id| peer(voter, id), &[]).await;
    !ending.inquiry.lacks_voters(|_| false)
}

impl Streams {
    /// A node has several clients, most of which follow no stream, and may restart. So only its furthest word counts.
    pub fn hear_witness(&self, caller: &Caller, chosen: Place) {
        if matches!(caller.role, Some(Role::Builder | Role::Gateway)) {
            let mut witnesses = self.witnesses.lock();
            let furthest = witnesses.entry(caller.name.clone()).or_default();
            if is_planted(Bug::ForgottenWitness) {
                *furthest = chosen;
            }
            // A log that has gone back has a later branch, but may have an earlier epoch.
            *furthest = std::cmp::max_by_key(*furthest, chosen, |it| (it.branch, *it));
        }
    }
}

impl Voter {
    /// Whether the open stream may have chosen receipts that this voter has forgotten, and that no audit would bring back.
    /// The stream could then not close without every other member.
    pub fn may_lack_tail(&self) -> bool {
        let (own, open) = (self.rejoin.configuration().member(self.name()), open_stream(self));
        let question = own.zip(open).and_then(|(own, open)| {
            Some(Question { stream: open.id, named: (*open.members.get(&own)?)?, stops: false })
        });
        question.is_some_and(|it| self.answer(it).is_none_or(|it| it.tail.evidence != Evidence::Proven))
    }
}
