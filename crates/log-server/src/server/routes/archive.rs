//! Reads and writes the archive for other nodes.

use super::{Routes, Shelves};
use crate::server::{
    Archive, ArchiveError,
    ownership::{self, Unproved},
};
use bytes::Bytes;
use flotilla_log::messages::*;
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::time::timeout;

/// A hold has only the name of a bucket.
const HOLD_BYTES: usize = 4 << 10;

impl Shelves {
    fn archive(&self) -> Result<&Archive, StoreError> {
        self.archive.as_ref().ok_or(StoreError::Invalid("there is no archive".into()))
    }

    /// Fails if an archive is shown to be another history's.
    async fn own_archive(&self) -> Result<&Archive, StoreError> {
        let archive = self.archive()?;
        let proof = async {
            let archived = self.log.status().await?.archived;
            ownership::prove(&self.node, &self.log, std::slice::from_ref(archive), archive, archived).await
        };
        match proof.await {
            Err(foreign @ Unproved::Foreign(_)) => Err(StoreError::Failed(foreign.to_string())),
            _ => Ok(archive),
        }
    }

    fn source(&self, source: Source) -> Result<Archive, StoreError> {
        let place = match source {
            Source::Any => return self.archive().cloned(),
            Source::First => 0,
            Source::Second => 1,
        };
        self.archive()?.copies().into_iter().nth(place).ok_or(StoreError::NoSuchArchive)
    }
}

/// Publishers leave holds for `archive prune`. Those of an older network have the operator's key.
fn keeps_objects(caller: &Caller) -> bool {
    caller.role.is_none_or(|role| role == Role::Chain)
}

fn is_hold(name: &str, bytes: &[u8]) -> bool {
    let parts = Vec::from_iter(name.split('/').skip_while(|part| part.starts_with("spare-")));
    let is_plain = |part: &str| part.chars().all(|it| it.is_ascii_hexdigit() || it == '-');
    matches!(parts[..], ["holds", reader, at] if is_plain(reader) && is_plain(at))
        && bytes.len() <= HOLD_BYTES
}

pub(super) fn add(router: Router, shelves: Arc<Shelves>) -> Router {
    Routes(router, shelves)
        .add(None, |node, _, ReadArchive { slot, chains, offset, source }| async move {
            let page = offset..offset.saturating_add(ARCHIVE_PAGE_BYTES);
            let pieces = node.source(source)?.read(slot, chains, page).await?;
            node.pacer.pace(pieces.iter().map(Bytes::len).sum()).await;
            Ok(pieces)
        })
        .add(Some(Role::Log), |node, _, CheckArchived(slot, hash)| async move {
            Ok(node.archive()?.check(slot, hash).await?)
        })
        .add(Some(Role::Log), |node, _, CheckToken(token)| async move {
            Ok(node.archive()?.check_token(&token).await?)
        })
        .add(Some(Role::Chain), |node, _, HasRecord(slot)| async move {
            match node.archive()?.info(slot).await {
                Err(error) if error.is_cold() => Ok(false),
                Err(error) if error.is_loss() => Ok(!error.is_not_found()),
                found => Ok(found.map(|_| true)?),
            }
        })
        .add(None, |node, _, CheckArchives { within, with_writes }| async move {
            let (id, own) = tokio::join!(
                timeout(within, node.archive()?.check_id()),
                timeout(within, node.own_archive())
            );
            id.or(Err(ArchiveError::Silent))??;
            own.ok().transpose()?;
            if with_writes && let Some((slot, cause)) = &*node.unarchived.lock() {
                return Err(StoreError::Failed(format!("it cannot archive slot {slot}: {cause}")));
            }
            Ok(node.unmended.load(Relaxed))
        })
        .add_if(keeps_objects, |node, _, CheckObject { name, hash }| async move {
            Ok(node.archive()?.check_object(&name, &format!("{hash:x}")).await?)
        })
        .add_if(keeps_objects, |node, caller, PutObject { name, bytes }| async move {
            if caller.is_publisher() && !is_hold(&name, &bytes) {
                return Err(StoreError::Invalid("a publisher may store only holds".into()));
            }
            node.pacer.pace(bytes.len()).await;
            Ok(node.own_archive().await?.put_object(&name, bytes).await?)
        })
        .add(Some(Role::Chain), |node, _, GetObject { name, range, source }| async move {
            let found = match node.source(source) {
                Err(StoreError::NoSuchArchive) => None,
                archive => archive?.get_object(&name, range).await?,
            };
            node.pacer.pace(found.as_ref().map_or(0, Bytes::len)).await;
            Ok(found)
        })
        .add(Some(Role::Chain), |node, _, ListObjects(folder)| async move {
            let Some(archive) = &node.archive else { return Ok(Vec::new()) };
            Ok(archive.list_objects(&folder).await?)
        })
        .0
}
