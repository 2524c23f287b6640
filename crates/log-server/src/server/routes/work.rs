//! Shows verifiers their work.

use super::{Routes, write};
use crate::server::Voter;
use flotilla_log::{ledger::Command, messages::*};
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::{sync::Arc, time::Duration};

/// Verifiers work on this many milliseconds of slots at once, within these numbers. That bounds their memory.
const WORK_AHEAD_MS: u64 = 4000;
const LEAST_RECORDS: u64 = 3;
const MOST_RECORDS: u64 = 8;
/// A rejection waits for a second one until the other verifiers have been silent for this long.
const JURY_WAIT: Duration = Duration::from_secs(5);

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter).add(Some(Role::Verifier), work).0
}

async fn work(
    voter: Arc<Voter>,
    caller: Caller,
    GetWork { seen_version, cores, workload }: GetWork,
) -> Result<Work, NotLeader> {
    if let Some((slot, record)) = voter.feed.read(|ledger| ledger.rejected_only_by(&caller.name))
        && voter.lead(|presence, _| presence.leases.is_alone(&caller.name, JURY_WAIT))?
    {
        tracing::warn!(
            slot,
            verifier = &*caller.name,
            "dropping a record that the only live verifier rejects"
        );
        _ = write(&voter, voter.name(), Command::Reject { slot, record, whole: true }).await?;
    }
    let work = lease(&voter, &caller, cores, &workload)?;
    if Some(work.version) != seen_version {
        return Ok(work);
    }
    voter.feed.wait_for_work(seen_version, IDLE_POLL).await;
    lease(&voter, &caller, cores, &workload)
}

fn lease(voter: &Voter, caller: &Caller, cores: u16, workload: &Workload) -> Result<Work, NotLeader> {
    // The ledger is read under the presence's lock, so the leases never see it go back.
    voter.lead(|presence, _| {
        let (records, placement, version) = voter.feed.read(|ledger| {
            let count = WORK_AHEAD_MS.div_ceil(ledger.params().slot_ms).clamp(LEAST_RECORDS, MOST_RECORDS);
            (
                Vec::from_iter(ledger.unverified().take(count as usize)),
                ledger.placement_version(),
                ledger.work_version(),
            )
        });
        let leased = presence.leases.pull(&caller.name, cores, workload, &records);
        Work { records, leased, verifiers: presence.leases.takers(version), placement, version }
    })
}
