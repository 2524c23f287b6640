//! Takes the shares of new frames, passes them on, and stores the bodies that they make.

use super::{Routes, Shelves};
use crate::server::store::Need;
use flotilla_log::{ledger::Item, messages::*, shares::Share};
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::Arc;
use tokio::time::Instant;

pub(super) fn add(router: Router, shelves: Arc<Shelves>) -> Router {
    Routes(router, shelves.clone())
        .add(Some(Role::Builder), put)
        .add(Some(Role::Log), |node, _, RelayShare(share, echo)| async move {
            echo.into_iter().for_each(|echo| node.voter.hear_echo(echo));
            take(&node, share).await
        })
        .add(Some(Role::Builder), |node, _, PutBody(packed)| async move {
            node.store.take_packed(packed, Need::Usual).await
        })
        .0
        .stream_if(|_| true, move |caller, FollowShares| shelves.arrivals.add(caller.name))
}

async fn put(node: Arc<Shelves>, caller: Caller, request: PutShare) -> Result<(), StoreError> {
    let PutShare { share, offer, relay_to, is_for_followers, cuts } = request;
    let origins = if let Item::SentFrame { origins, .. } = &offer.1 { Some(origins.clone()) } else { None };
    let echo = node.voter.offer(&caller, offer);
    // A whole body is not passed on to voters.
    if let Some(echo) = echo.filter(|_| share.needed() == 1) {
        node.voter.echo(echo);
    }
    let mut sent = if is_for_followers { node.arrivals.pass_on(&caller.name, &share) } else { 0 };
    for store in node.log.0.stores.all().iter().filter(|it| relay_to.contains(&it.id) && it.takes_more()) {
        tokio::spawn(store.put(RelayShare(share.clone(), echo), share.bytes.len()));
        sent += 1;
    }
    node.pacer.note_frames(sent * share.bytes.len());
    if let Some(origins) = origins.filter(|_| cuts && node.extracts.are_wanted()) {
        let (node, frame) = (node.clone(), share.frame);
        tokio::spawn(async move { node.extracts.push(&node.store, frame, origins).await });
    }
    if sent > 0 {
        // Others may be waiting for the share, so it leaves before this node works on it.
        tokio::task::yield_now().await;
    }
    take(&node, share).await
}

/// A node that cannot use a share has still taken it, so only one of no possible frame is an error.
async fn take(node: &Shelves, share: Share) -> Result<(), StoreError> {
    let (frame, enough) = (share.frame, node.assembler.lock().add(share, Instant::now()));
    let Some(shares) = enough.map_err(|error| StoreError::Invalid(error.to_string()))? else { return Ok(()) };
    if !node.store.holds(&frame) && !node.store.is_full() {
        match shares.rebuild() {
            Ok(body) => _ = node.store.take(frame, body, Need::Usual).await,
            Err(error) => tracing::warn!(%frame, %error, "this node waits for the whole body instead"),
        }
    }
    Ok(())
}
