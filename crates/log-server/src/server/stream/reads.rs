//! A receipt may be ahead of the ledger, so a linearizable read also asks the stream's members what they have acknowledged.
//!
//! That round runs beside Raft's, and the reader then waits for its own follower and not for the ledger.

use super::{check_impasse, open_stream, peer, survey_among};
use crate::server::Voter;
use flotilla_commit::{Ledger as _, Place, StreamId};
use flotilla_log::{
    messages::{NotLeader, Reached},
    rounds::Rounds,
};
use flotilla_probe::{Bug, is_planted};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// Each gives the stream that it found open, and where that ends if enough members said.
pub(super) struct Soundings(Rounds<Option<(StreamId, Option<Place>)>>);

impl Default for Soundings {
    fn default() -> Self {
        Self(Rounds::new(Semaphore::MAX_PERMITS))
    }
}

pub(in crate::server) async fn committed(voter: &Arc<Voter>) -> Result<Reached, NotLeader> {
    loop {
        voter.lead(|_, _| ()).and(check_impasse(voter))?;
        let sounding = voter.streams.soundings.0.join(|| sound(voter.clone()));
        let read = voter
            .read_confirmed(|it| (it.status(String::new()).index, it.place(), it.stream().map(|it| it.id)));
        let (index, place, open) = read.await?;
        if open.is_none() || is_planted(Bug::ReadBehindStream) {
            return Ok(Reached { index, place });
        }
        if let Some((_, end)) = sounding.await.flatten().filter(|(stream, _)| Some(*stream) == open) {
            return Ok(Reached { index, place: place.max(end.ok_or(NotLeader)?) });
        }
    }
}

async fn sound(voter: Arc<Voter>) -> Option<(StreamId, Option<Place>)> {
    let open = open_stream(&voter)?;
    let (id, survey) = (open.id, survey_among(&voter, open, false, |id| peer(&voter, id)).await);
    Some((id, survey.finding().map(|finding| finding.end)))
}
