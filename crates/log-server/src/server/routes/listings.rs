//! Lists the frames of slots.

use super::{Routes, Shelves};
use crate::server::{Voter, ancestry::Ancestry};
use flotilla_log::{
    ledger::{Ledger, Listing},
    messages::*,
};
use flotilla_net::Router;
use flotilla_protocol::RecordHeader;
use std::{sync::Arc, time::Duration};

/// A reader hears of a seal from the leader, up to about this long before other voters do.
const SEAL_DELAY: Duration = Duration::from_millis(40);

pub(super) fn add(
    router: Router,
    voter: Arc<Voter>,
    shelves: Arc<Shelves>,
    ancestry: Option<Arc<Ancestry>>,
) -> Router {
    let router = Routes(router, voter.clone())
        .add(None, |voter, _, ListUnfinal(only)| async move {
            voter.confirm_lead().await?;
            Ok(voter.feed.read(|ledger| {
                ledger
                    .unfinal_frames()
                    .filter(|frame| only.is_none_or(|hash| hash == frame.hash))
                    .cloned()
                    .collect()
            }))
        })
        .add(None, |voter, _, ListAbandoned| async move {
            voter.confirm_lead().await?;
            Ok(voter.feed.read(|ledger| ledger.abandoned()))
        })
        .add(None, |voter, _, ListFrames { slot, from, chains, is_sealed }| async move {
            if is_sealed {
                voter.feed.wait_for_seal(slot, SEAL_DELAY).await;
            }
            voter.feed.read(|ledger| {
                let all = ledger.listing(slot).map_or(ledger.open_frames(), |listing| &listing.frames);
                let all = &all[..all.partition_point(|frame| frame.slot == slot)];
                let wanted =
                    all.iter().skip(from).filter(|frame| !frame.chains.intersection(chains).is_empty());
                Listed { frames: wanted.cloned().collect(), count: all.len() }
            })
        })
        .0;
    Routes(router, Arc::new((voter, shelves, ancestry)))
        .add(
            None,
            |node, _, request| async move { lookup(&node.0, &node.1, node.2.as_deref(), request).await },
        )
        .0
}

async fn lookup(
    voter: &Voter,
    shelves: &Shelves,
    ancestry: Option<&Ancestry>,
    Lookup { slot, with_frames }: Lookup,
) -> Result<Found, NotLeader> {
    if with_frames && voter.lead(|_, _| ()).is_err() {
        voter.feed.wait_for_seal(slot, SEAL_DELAY).await;
    }
    let is_leader = voter.confirm_lead().await;
    let (held, status) = voter.feed.read(|ledger| {
        let genesis = || Listing::new(RecordHeader::genesis(ledger.params()).into(), Vec::new());
        (
            if slot == 0 { Some(genesis()) } else { ledger.listing(slot).cloned() },
            Ledger::status(ledger, String::new()),
        )
    });
    // The slot that a restore began from may have its frames in the archive only.
    let held = held.filter(|held| !held.frames.is_empty() || held.info.header.frames == 0);
    let trim =
        |listing: Listing| if with_frames { listing } else { Listing { frames: [].into(), ..listing } };
    // An unfinal slot may have changed, and only the leader would know. A reader of frames checks the hash.
    if !with_frames && slot > status.finalized || slot > status.sealed {
        is_leader?;
    }
    let archive = ancestry.filter(|_| slot <= status.archived);
    match held {
        // Nobody restores an archived slot's bodies, though the ledger may list it for as long as finality waits.
        Some(listing) if slot > 0 && archive.is_some() => return Ok(Found::InArchive(trim(listing))),
        Some(listing) => return Ok(Found::OnLog(trim(listing))),
        None if slot > status.sealed => return Ok(Found::NotSealed),
        None => {}
    }
    let stored = shelves.store.listing(slot).await.ok().flatten().map(trim);
    Ok(match (stored, archive) {
        (Some(listing), Some(_)) => Found::InArchive(listing),
        (Some(listing), None) => Found::OnLog(listing),
        (None, None) => Found::Missing,
        (None, Some(archive)) => match archive.info(slot).await {
            Ok(info) => Found::InArchive(Listing { info, frames: [].into() }),
            Err(error) => {
                tracing::error!(slot, %error, "cannot read the archive");
                Found::Missing
            }
        },
    })
}
