//! Tells every node the placement, the rules and the revoked keys.

use super::Routes;
use crate::{messages::*, server::Voter};
use flotilla_net::{Caller, Revocations, Router};
use flotilla_protocol::{Placement, Rules};
use std::sync::Arc;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter)
        .add(None, placement)
        .add(None, attend)
        .add(None, |voter, _, GetRevocations| async move {
            voter.read_confirmed(|ledger| ledger.revocations().clone()).await
        })
        .add(None, |voter, _, GetReleases| async move {
            let (rules, retired) =
                voter.feed.read(|ledger| (ledger.rules(), ledger.members().retired.clone()));
            voter.lead(|presence, _| {
                presence.attendance.excuse(&retired);
                presence.attendance.releases(rules)
            })
        })
        .0
}

async fn placement(
    voter: Arc<Voter>,
    _: Caller,
    GetPlacement { after }: GetPlacement,
) -> Result<Option<Arc<Placement>>, NotLeader> {
    let Some(after) = after else { return voter.read_confirmed(|ledger| ledger.placement().cloned()).await };
    voter.lead(|_, _| ())?;
    voter.feed.wait_for_placement(after, PLACEMENT_POLL).await;
    Ok(voter.feed.read(|ledger| ledger.placement().filter(|placed| placed.version > after).cloned()))
}

async fn attend(
    voter: Arc<Voter>,
    caller: Caller,
    Attend { release, revocations: seen, pause }: Attend,
) -> Result<(Rules, Option<Revocations>), NotLeader> {
    voter.lead(|presence, _| presence.attendance.hear(&caller.name, release, pause))?;
    voter.feed.wait_for_revocations(seen, ATTEND_POLL).await;
    Ok(voter.feed.read(|ledger| {
        (ledger.rules(), Some(ledger.revocations()).filter(|now| Some(now.version()) != seen).cloned())
    }))
}
