//! Shows verifiers their work.

use super::Routes;
use crate::{messages::*, server::Voter};
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

/// How many records verifiers are shown.
const WORK_AHEAD: usize = 8;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter).add(Some(Role::Verifier), work).0
}

async fn work(
    voter: Arc<Voter>,
    caller: Caller,
    GetWork { seen_version, cores }: GetWork,
) -> Result<Work, NotLeader> {
    voter.lead(|roster, _| roster.hear_verifier(caller.name.clone(), cores))?;
    voter.hear(&caller)?;
    voter.feed.wait_for_work(seen_version, IDLE_POLL).await;
    let verifiers = voter.lead(|roster, _| roster.live_verifiers())?;
    Ok(voter.feed.read(|ledger| Work {
        records: ledger.unverified().take(WORK_AHEAD).collect(),
        verifiers,
        placement: ledger.placement_version(),
        version: ledger.work_version(),
    }))
}
