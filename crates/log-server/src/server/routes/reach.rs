//! Tells how far the log's history goes, and takes the operator's word on it.

use super::{Routes, Shelves};
use crate::server::{Voter, reach};
use flotilla_log::messages::*;
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

pub(super) fn add(router: Router, voter: Arc<Voter>, shelves: Arc<Shelves>) -> Router {
    let router = Routes(router, voter.clone())
        .add_for_operator(|voter, Vouch| async move {
            if voter.rejoin.takes_part() {
                voter.trust.vouch();
            }
        })
        .0;
    let trust = voter.trust.clone();
    let may_answer = |caller: &Caller| matches!(caller.role, None | Some(Role::Chain));
    let router = router.route_if(may_answer, move |caller: Caller, AnswerFor(name, progress)| {
        match caller.is_operator() {
            true => trust.hear_for(name, progress),
            false => trust.hear_chain_node(&caller.name, progress),
        }
        std::future::ready(())
    });
    Routes(router, Arc::new((voter, shelves)))
        .add(Some(Role::Log), |node, _, request| async move {
            reach::of_leader(&node.0, &node.1.store, request).await
        })
        .add(Some(Role::Log), |node, _, request| async move {
            reach::of_held(&node.0, &node.1.store, request).await
        })
        .0
}
