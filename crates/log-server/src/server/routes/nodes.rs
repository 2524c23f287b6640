//! Lists the log's nodes, and changes them.

use super::Routes;
use crate::server::{Voter, reconfigure};
use flotilla_log::messages::*;
use flotilla_net::Router;
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter)
        .add(None, |voter, _, ListStores| async move {
            voter.confirm_lead().await?;
            voter.log_nodes()
        })
        .add(Some(Role::Builder), |voter, caller, StoresUnder { epoch, version }| async move {
            let is_holder = voter.feed.read(|ledger| ledger.is_holder(&caller.name, epoch));
            voter.lead(|presence, _| {
                presence.stored_under = presence.stored_under.max(if is_holder { version } else { 0 })
            })
        })
        .add_for_operator(|voter, request: ChangeNodes| async move {
            voter.lead(|_, _| ())?;
            Ok(reconfigure::take(&voter, request).await)
        })
        .add_for_operator(|voter, Retire(name)| async move {
            voter.lead(|_, _| ())?;
            Ok(reconfigure::retire(&voter, name).await)
        })
        .0
}
