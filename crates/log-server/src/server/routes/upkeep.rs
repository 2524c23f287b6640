//! Hears log nodes' reports, and hands out their duties.

use super::{Routes, leader::propose};
use crate::server::Voter;
use flotilla_archive::ARCHIVE_AHEAD;
use flotilla_log::{
    ledger::{Command, MembersCommand, StoreAddress},
    messages::*,
};
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

/// The next node takes over the archiving whenever this many more slots are final.
const ARCHIVE_TURN: u64 = 8;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter).add(Some(Role::Log), report).0
}

async fn report(voter: Arc<Voter>, caller: Caller, report: Report) -> Result<Duties, NotLeader> {
    if voter.rejoin.incarnations.is_replaced(&caller.name, report.start) {
        return Err(NotLeader);
    }
    voter.lead(|presence, _| presence.hear_store(caller.name.clone(), &report))?;
    let address = StoreAddress { name: caller.name.to_string(), host: report.host, port: report.port };
    if voter.feed.read(|ledger| ledger.members().zones.get(&address.name) != report.zone.as_ref()) {
        let zone = MembersCommand::Zone(address.name.clone(), report.zone);
        _ = propose(&voter, &caller, Command::Members(zone)).await?;
    }
    if !voter.feed.read(|ledger| ledger.stores().contains(&address)) {
        tracing::info!(?address, "a log node is joining");
        _ = propose(&voter, &caller, Command::Join(address.clone())).await?;
    }
    let stores = voter.log_nodes()?.stores;
    let you = stores.iter().position(|store| store.address == address).ok_or(NotLeader)?;
    if report.archive_matches {
        voter.trust.accept_archive();
    }
    let may_write_archive = voter.trust.get().archive_matches;
    // One node has all the slots, so that it can write them in order.
    let live: Vec<_> = (0..stores.len()).filter(|&id| stores[id].alive || id == you).collect();
    Ok(voter.feed.read(|ledger| {
        let status = ledger.status(String::new());
        let has_turn = live[(status.finalized / ARCHIVE_TURN % live.len() as u64) as usize] == you;
        let slots = if may_write_archive && has_turn { ARCHIVE_AHEAD } else { 0 };
        Duties {
            you: you as u16,
            finalized: status.finalized,
            archived: status.archived,
            keep_from: ledger.keep_from(),
            to_archive: ledger.unarchived().take(slots).collect(),
            may_write_archive,
            stores,
        }
    }))
}
