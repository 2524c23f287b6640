//! Proves by hashes that each archive ends with one of the log's own records.
//!
//! A copy of the cluster has the same archive ids and branches, so nothing less tells its records from the log's. The
//! log writes only to archives that are empty or proved. A mount can be swapped at any time, so that is proved at the
//! start and again for each record that is written.

use super::{
    Archive, ArchiveError,
    ancestry::{CHAIN, WINDOW, listed_hash},
    mend::header_on_chain_nodes,
};
use flotilla_archive::Finding;
use flotilla_log::{LogClient, LogError};
use flotilla_net::{Node, Peer};
use flotilla_protocol::{RecordHeader, Rules, Slot};
use std::sync::Arc;

type Header = Arc<RecordHeader>;

#[derive(Debug, thiserror::Error)]
pub(super) enum Unproved {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(
        "an archive ends with another history's record, of slot {0}, so nothing is archived; put the right one back"
    )]
    Foreign(Slot),
}

/// For a log that serves, and has archived up to this slot in `all` these archives. Proves one or both of them.
pub(super) async fn prove(
    node: &Node,
    log: &LogClient,
    all: &[Archive],
    archive: &Archive,
    archived: Slot,
) -> Result<(), Unproved> {
    let ends = ends_of(archive, archived).await?;
    let own = match log.header(archived + 1).await? {
        Some(next) => next.header,
        // A restored log may have sealed nothing since.
        None => log.header(archived).await?.ok_or(LogError::NotFound)?.header,
    };
    let mut chain_nodes = Vec::new();
    if ends.iter().any(|end| end.slot() < archived) {
        let holders = log.placement().await?.holders;
        chain_nodes.extend(holders.iter().map(|holder| node.net.peer(&holder.spec())));
    }
    Witnesses { archives: all, chain_nodes }.prove(&own, &ends).await.map_err(|error| match error {
        ArchiveError::OtherRecord(slot) | ArchiveError::Diverged(slot) => Unproved::Foreign(slot),
        other => other.into(),
    })
}

/// Each archive's newest record among those that the log has `archived`.
pub(super) async fn ends_of(archive: &Archive, archived: Slot) -> Result<Vec<Header>, ArchiveError> {
    let mut ends = Vec::new();
    for copy in archive.copies() {
        ends.extend(newest_in(&copy, archived).await?);
    }
    Ok(ends)
}

/// The newest record up to `archived` that an archive has undamaged. One whose disk gives none is not empty.
async fn newest_in(archive: &Archive, archived: Slot) -> Result<Option<Header>, ArchiveError> {
    let (mut slots, mut unreadable) = (Vec::from_iter((archived > 0).then_some(archived)), Vec::new());
    while let Some(slot) = slots.pop() {
        match archive.info(slot).await {
            Ok(info) => {
                // What hid the newer ones may have been an outage that has just ended.
                for (newer, _) in unreadable {
                    match archive.info(newer).await {
                        Err(error) if error.needs_mending() => {}
                        found => return Ok(Some(found?.header)),
                    }
                }
                return Ok(Some(info.header));
            }
            Err(error) => match error.finding() {
                Finding::Unknown => return Err(error),
                Finding::BadSector => unreadable.push((slot, error)),
                Finding::Damaged | Finding::Absent => {}
            },
        }
        if slot == archived {
            slots.extend(archive.slots().await?.range(..archived));
        }
    }
    unreadable.pop().map_or(Ok(None), |(_, error)| Err(error))
}

/// Where the headers between the log and an archive's end may be.
pub(super) struct Witnesses<'a> {
    pub archives: &'a [Archive],
    pub chain_nodes: Vec<Peer>,
}

impl Witnesses<'_> {
    /// `own` is a header of the log's that is no older than any of the archives' `ends`.
    pub async fn prove(&self, own: &Header, ends: &[Header]) -> Result<(), ArchiveError> {
        let mut foreign = Vec::new();
        for end in ends {
            let is_own = self.descends(own.clone(), end).await.ok_or(ArchiveError::Unproved(end.slot()))?;
            foreign.extend((!is_own).then(|| end.slot()));
        }
        match foreign.first() {
            None => Ok(()),
            Some(&slot) if foreign.len() < ends.len() => Err(ArchiveError::Diverged(slot)),
            Some(&slot) => Err(ArchiveError::OtherRecord(slot)),
        }
    }

    /// `None` if a header on the way is missing.
    async fn descends(&self, mut own: Header, end: &RecordHeader) -> Option<bool> {
        let slot = end.slot();
        while own.slot() > slot + 1 {
            if own.slot() <= slot + WINDOW {
                // Under earlier rules, what is listed for a record does not fix its contents. Its child does.
                let is_listed = listed_hash(&own, slot) == end.evm_hash(CHAIN);
                if !is_listed || end.env.rules >= Rules::V4 {
                    return Some(is_listed);
                }
            }
            own = self.ancestor(&own, own.slot().saturating_sub(WINDOW).max(slot + 1)).await?;
        }
        Some([own.hash(), own.env.parent].contains(&end.hash()))
    }

    async fn ancestor(&self, of: &RecordHeader, slot: Slot) -> Option<Header> {
        let is_listed = |header: &RecordHeader| header.evm_hash(CHAIN) == listed_hash(of, slot);
        for archive in self.archives {
            if let Ok(info) = archive.info_if(slot, is_listed).await {
                return Some(info.header);
            }
        }
        Some(header_on_chain_nodes(&self.chain_nodes, slot, is_listed).await?.header)
    }
}
