//! Hears log nodes' reports, and hands out their duties.

use super::{Routes, leader::propose};
use crate::{
    ledger::{Command, StoreAddress},
    messages::*,
    server::Voter,
};
use flotilla_archive::ARCHIVE_AHEAD;
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

/// A final slot passes to the next node whenever it has waited this many more slots for the archive.
const ARCHIVE_TURN: u64 = 8;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter)
        .add(None, |voter, _, ListStores| async move { stores(&voter) })
        .add(Some(Role::Log), report)
        .0
}

fn stores(voter: &Voter) -> Result<Vec<StoreInfo>, NotLeader> {
    let addresses = voter.feed.read(|ledger| ledger.stores().to_vec());
    voter.lead(|roster, _| {
        let describe = |address: StoreAddress| {
            let (alive, has_room) = roster.store(&address.name);
            StoreInfo { address, alive, has_room }
        };
        addresses.into_iter().map(describe).collect()
    })
}

async fn report(voter: Arc<Voter>, caller: Caller, report: Report) -> Result<Duties, NotLeader> {
    voter.lead(|roster, _| roster.hear_store(caller.name.clone(), report.has_room))?;
    let address = StoreAddress { name: caller.name.to_string(), host: report.host, port: report.port };
    if !voter.feed.read(|ledger| ledger.stores().contains(&address)) {
        tracing::info!(?address, "a log node is joining");
        _ = propose(&voter, &caller, Command::Join(address.clone())).await?;
    }
    let stores = stores(&voter)?;
    let you = stores.iter().position(|store| store.address == address).ok_or(NotLeader)?;
    if report.archive_matches {
        voter.trust.accept_archive();
    }
    let may_write_archive = voter.trust.get().archive_matches;
    // Live nodes take slots to the archive in turn.
    let live: Vec<_> = (0..stores.len()).filter(|&id| stores[id].alive || id == you).collect();
    Ok(voter.feed.read(|ledger| {
        let status = ledger.status(String::new());
        let turn = |slot: u64| slot + (status.finalized - slot) / ARCHIVE_TURN;
        let is_yours =
            |slot: &u64| may_write_archive && live[(turn(*slot) % live.len() as u64) as usize] == you;
        Duties {
            you: you as u16,
            finalized: status.finalized,
            archived: status.archived,
            keep_from: ledger.keep_from(),
            to_archive: ledger.unarchived().take(ARCHIVE_AHEAD).filter(is_yours).collect(),
            may_write_archive,
            stores,
        }
    }))
}
