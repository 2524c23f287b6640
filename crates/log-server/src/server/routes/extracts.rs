//! Gives gateways that only send their own entries.

use super::{Routes, Shelves};
use flotilla_log::messages::{AlterExtracts, FollowExtracts, GetExtract};
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::{Arc, atomic::Ordering::Relaxed};

pub(super) fn add(router: Router, shelves: Arc<Shelves>) -> Router {
    let is_gateway = |caller: &Caller| caller.role == Some(Role::Gateway);
    Routes(router, shelves.clone())
        .add(Some(Role::Gateway), |node, _, request: GetExtract| async move {
            node.extracts.read(&node.store, request).await
        })
        .add_for_operator(|node, AlterExtracts| async move {
            node.extracts.alters.store(node.node.cluster.fault_injection, Relaxed);
            node.node.cluster.fault_injection
        })
        .0
        .stream_if(is_gateway, move |_, FollowExtracts { session }| shelves.extracts.followers.add(session))
}
