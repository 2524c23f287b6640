//! Tells the network's time.

use super::Routes;
use crate::{
    server::{
        Voter,
        time::{self, ReadClocks},
    },
    time::{GetTime, VouchForTime},
};
use flotilla_net::Router;
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    let timed = voter.clone();
    let router = router.route_operator(move |VouchForTime(vouched)| {
        let voter = timed.clone();
        async move { time::vouch(&voter, vouched).await }
    });
    Routes(router, voter)
        .add(None, |voter, _, GetTime| async move { time::tell(&voter).await })
        .add(Some(Role::Log), |voter, _, ReadClocks| async move { voter.time.read() })
        .0
}
