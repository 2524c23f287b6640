//! Hears callers' round trips, and passes the builder's delays to its standbys.

use super::Routes;
use crate::server::Voter;
use flotilla_log::messages::*;
use flotilla_net::Router;
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter)
        .add(None, |voter, caller, report: RoundTrips| async move {
            if let Some(role) = caller.role {
                voter.reports.note(caller.name, role, report);
            }
            voter.log_nodes()
        })
        .add(Some(Role::Builder), |voter, caller, CompareBuilders { epoch, delays, cores }| async move {
            let is_holder = voter.feed.read(|ledger| ledger.is_holder(&caller.name, epoch));
            voter.lead(|presence, _| {
                if is_holder {
                    presence.hear_builder_delays(epoch, delays, cores);
                }
                presence.builder_delays(epoch, cores)
            })
        })
        .0
}
