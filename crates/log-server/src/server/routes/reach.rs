//! Tells how far the log's history goes, and takes the operator's word on it.

use super::{Routes, Shelves, leader::begin_history};
use crate::server::{Voter, guard, reach};
use flotilla_log::{
    ledger::{HistoryId, Ledger},
    messages::*,
};
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

pub(super) fn add(router: Router, voter: Arc<Voter>, shelves: Arc<Shelves>) -> Router {
    let router = Routes(router, voter.clone())
        .add_for_operator(|voter, vouch: Vouch| async move {
            let awaited = [voter.trust.get().awaited.clone(), voter.streams.awaited()].concat();
            Waiting { awaited, ticket: voter.trust.excuses.hear(vouch) }
        })
        .0;
    let trust = voter.trust.clone();
    let router = router.route_if(
        |caller| !caller.is_publisher(),
        move |caller: Caller, AnswerFor(name, progress)| {
            match caller.is_operator() {
                true => trust.hear_for(name, progress),
                false => trust.hear_progress(&caller.name, progress),
            }
            std::future::ready(())
        },
    );
    let router = Routes(router, voter.clone()).add_if(|caller| !caller.is_publisher(), swap_bookmarks).0;
    Routes(router, Arc::new((voter, shelves)))
        .add(Some(Role::Log), |node, _, request| async move {
            reach::of_leader(&node.0, &node.1.store, request).await
        })
        .add(Some(Role::Log), |node, _, request| async move {
            reach::of_held(&node.0, &node.1.store, request).await
        })
        .0
}

async fn swap_bookmarks(
    voter: Arc<Voter>,
    caller: Caller,
    SwapBookmarks(seen): SwapBookmarks,
) -> Result<Bookmark, NotLeader> {
    let bookmark = |ledger: &Ledger| {
        let status = ledger.status(String::new());
        (status.branch, status.index)
    };
    begin_history(&voter).await?;
    voter.confirm_lead().await?;
    let known = voter.feed.read(bookmark);
    // A log that has never restarted cannot have gone back. The node is then from before a second genesis.
    if seen <= known || voter.feed.read(|ledger| ledger.history().parent == HistoryId::default()) {
        return Ok(known);
    }
    let newest = voter.read_confirmed(bookmark).await?;
    if seen <= newest {
        return Ok(newest);
    }
    voter.trust.lose(voter.feed.read(|ledger| guard::loss(ledger, &caller.name, seen.1)));
    Err(NotLeader)
}
