//! Tells every node the roster, the placement, the rules and the revoked keys.

use super::Routes;
use crate::server::Voter;
use alloy_primitives::B256;
use flotilla_log::messages::*;
use flotilla_net::{Caller, Revocations, Roll, Router};
use flotilla_protocol::{Placement, Rules, codec};
use std::sync::Arc;
use tokio::time::timeout;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter)
        .add(None, placement)
        .add_if(|caller| !caller.is_publisher(), attend)
        .add_if(|caller| !caller.is_publisher(), enrol)
        .add(None, |voter, _, GetRoll| async move { voter.confirm_lead().await.map(|()| voter.roll()) })
        .add(None, |voter, _, GetRevocations| async move {
            voter.read_confirmed(|ledger| ledger.revocations().clone()).await
        })
        .add(None, |voter, _, GetArchivedRevocations| async move {
            voter.lead(|_, _| *voter.archived_revocations.lock())
        })
        .add(None, |voter, _, GetReleases| async move {
            let roster = voter.names_and_roles();
            let (rules, placement) = (voter.feed.read(|ledger| ledger.rules()), voter.placement());
            let holds_shards = |name: &str| placement.holder(name).is_some_and(|it| !it.shards.is_empty());
            voter.lead(|presence, _| presence.attendance.releases(rules, &roster, holds_shards))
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

async fn enrol(
    voter: Arc<Voter>,
    caller: Caller,
    Enrol { own, process, seen }: Enrol,
) -> Result<Result<Option<(B256, Roll)>, Twin>, NotLeader> {
    voter.confirm_lead().await?;
    if let Some(twin) = voter.twin_of(&caller.name, &own, process).await {
        return Ok(Err(twin));
    }
    voter.enrol(&caller, own, process).await?;
    let news = voter.log.roster().wait_for(|_| {
        let roll = voter.roll();
        let digest = codec::digest("roll", &roll);
        (Some(digest) != seen).then_some((digest, roll))
    });
    Ok(Ok(timeout(ATTEND_POLL, news).await.ok()))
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
