//! Gives gateways that only send their own entries.

use super::{Routes, Shelves};
use flotilla_log::messages::{FollowExtracts, GetExtract};
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

pub(super) fn add(router: Router, shelves: Arc<Shelves>) -> Router {
    let is_gateway = |caller: &Caller| caller.role == Some(Role::Gateway);
    Routes(router, shelves.clone())
        .add(Some(Role::Gateway), |node, _, request: GetExtract| async move {
            node.extracts.read(&node.store, request).await
        })
        .0
        .stream_if(is_gateway, move |_, FollowExtracts { session }| shelves.extracts.followers.add(session))
}
