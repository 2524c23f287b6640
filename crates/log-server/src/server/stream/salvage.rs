//! While the log is in doubt there is no leader to close its stream, and a member that answers now may die before there
//! is one. So each voter surveys the stream meanwhile, and copies its longest tail. A stopped member's answer stays true.
//!
//! But the operator may put another disk in its place, which raises another doubt. The survey then begins again.

use super::{closing::fetch_items, peer_of, survey_among};
use crate::server::Voter;
use flotilla_commit::{Finding, Item as _, Ledger as _, Place, Stream, Survey};
use flotilla_log::ledger::Streamed;
use flotilla_probe::{Bug, Step, is_planted, step};
use std::{convert::Infallible, time::Duration};
use tokio::time::sleep;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub(super) struct Salvage {
    /// The entry that opened it may never be committed, and another may then have its id.
    pub stream: Stream,
    /// How many doubts had been raised when the survey began.
    pub raised: u64,
    /// It has a finding.
    pub survey: Survey,
    /// Those of the longest tail that this voter's log lacked. It holds their bodies.
    items: Vec<Streamed>,
}

impl Salvage {
    pub fn items(&self, from: Place) -> impl Iterator<Item = &Streamed> {
        self.items.iter().skip_while(move |item| item.place() < from)
    }
}

pub(super) fn doubts_raised(voter: &Voter) -> u64 {
    if is_planted(Bug::StaleSalvage) { 0 } else { voter.trust.get().raised }
}

pub(in crate::server) async fn salvage_in_doubt(voter: &Voter) -> Infallible {
    loop {
        _ = voter.trust.watch().wait_for(|belief| !belief.open.is_empty()).await;
        if let Some(salvaged) = salvage(voter).await {
            step(Step::Reached("a stream was salvaged"));
            *voter.streams.salvage.lock() = Some(salvaged);
        }
        sleep(RETRY_PAUSE).await;
    }
}

async fn salvage(voter: &Voter) -> Option<Salvage> {
    // Its ledger has applied none of these entries yet.
    let replay = voter.wal.replay().ok()?;
    let (stream, from) = replay.feed.read(|ledger| Some((ledger.stream()?.clone(), ledger.place())))?;
    let raised = doubts_raised(voter);
    voter
        .streams
        .salvage
        .lock()
        .as_ref()
        .is_none_or(|it| it.stream != stream || it.raised != raised)
        .then_some(())?;
    let (id, peer) = (stream.id, |id| peer_of(voter, &replay.feed, id));
    let survey = survey_among(voter, stream.clone(), true, peer).await;
    let hasty = (survey.is_over() && is_planted(Bug::StaleSalvage)).then(|| survey.longest());
    let (Finding { end, holders }, mut items) = (survey.finding().or(hasty)?, Vec::<Streamed>::new());
    for holder in holders.into_iter().filter_map(peer) {
        while let from = items.last().map_or(from, Streamed::end)
            && from < end
            && let Some(more) = fetch_items(voter, &holder, id, from).await
        {
            items.extend(more);
        }
    }
    (items.last().map_or(from, Streamed::end) >= end).then_some(Salvage { stream, raised, survey, items })
}
