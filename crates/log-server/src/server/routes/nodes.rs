//! Lists the log's nodes, and changes them.

use super::Routes;
use crate::server::{Voter, reconfigure};
use flotilla_log::messages::*;
use flotilla_net::Router;
use std::sync::Arc;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter)
        .add(None, |voter, _, ListStores| async move {
            voter.confirm_lead().await?;
            voter.log_nodes()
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
