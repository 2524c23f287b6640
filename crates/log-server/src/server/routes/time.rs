//! Tells the network's time.

use super::Routes;
use crate::server::{
    Voter,
    time::{self, ReadClocks},
};
use flotilla_log::time::{GetTime, VouchForTime};
use flotilla_net::Router;
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter)
        .add_for_operator(|voter, VouchForTime(vouched)| async move { time::vouch(&voter, vouched).await })
        .add(None, |voter, _, GetTime| async move { time::tell(&voter).await })
        .add(Some(Role::Log), |voter, _, ReadClocks| async move { voter.time.read() })
        .0
}
