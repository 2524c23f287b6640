//! How far the log had come when a node last heard, kept in its data directory.
//!
//! So any node can tell voters that their disks are old, even after a full stop. A chain node keeps its own, from the
//! statuses that are pushed to it.

use crate::{
    LogClient,
    client::TELL_INTERVAL,
    messages::{Bookmark, Progress, SwapBookmarks},
};
use flotilla_net::{Node, health::shared_interval};
use flotilla_protocol::{RecordHash, RecordHeader, cluster::Role, codec};
use futures::future::{join, pending};
use std::{
    convert::Infallible,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    time::Duration,
};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

const FILE: &str = "bookmark";
const INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone)]
struct BookmarkFile {
    data_dir: PathBuf,
    genesis: RecordHash,
}

impl BookmarkFile {
    /// Its length never changes, so a write covers part of one sector.
    fn encode(&self, bookmark: Bookmark) -> Vec<u8> {
        let checksum = codec::digest("bookmark", &(self.genesis, bookmark));
        codec::encode(&(bookmark.0.to_le_bytes(), bookmark.1.to_le_bytes(), checksum.0))
    }

    /// `None` if it is missing, damaged or another network's.
    fn read(&self) -> Option<Bookmark> {
        let bytes = fs::read(self.data_dir.join(FILE)).ok()?;
        let (branch, index, _): (_, _, [u8; 32]) = codec::decode(&bytes).ok()?;
        Some((u64::from_le_bytes(branch), u64::from_le_bytes(index))).filter(|it| self.encode(*it) == bytes)
    }

    fn write(&self, bookmark: Bookmark) -> io::Result<()> {
        let bytes = self.encode(bookmark);
        let file = File::options().write(true).create(true).truncate(false).open(self.data_dir.join(FILE))?;
        file.write_all_at(&bytes, 0)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()
    }
}

/// Every node runs this beside its role.
pub async fn keep_bookmark(node: &Node, log: &LogClient) -> Infallible {
    if node.spec.role == Role::Chain {
        return pending().await;
    }
    let genesis = RecordHeader::genesis(&node.cluster.params).hash();
    let file = BookmarkFile { data_dir: node.data_dir.clone(), genesis };
    let reader = file.clone();
    let stored = spawn_blocking(move || reader.read()).await.ok().flatten();
    let (newest, heard) = watch::channel(stored.unwrap_or_default());
    join(follow(node, log, newest), store(file, heard)).await.0
}

async fn follow(node: &Node, log: &LogClient, newest: watch::Sender<Bookmark>) -> Infallible {
    loop {
        let bookmark = *newest.borrow();
        let tell = async {
            sleep(TELL_INTERVAL).await;
            log.tell_progress(Progress { bookmark, ..Progress::default() }).await
        };
        // A voter has the log itself, and its disk has better things to sync.
        if log.voters().iter().all(|voter| voter.name() != node.spec.name) {
            let request = SwapBookmarks(bookmark);
            tokio::select! {
                biased;
                answer = log.0.leader.call(&request, Duration::ZERO) => if let Ok(later) = answer {
                    newest.send_if_modified(|old| std::mem::replace(old, later) != later);
                },
                never = tell => match never {},
            }
        }
        sleep(shared_interval(INTERVAL, node.net.roster.with_role(node.spec.role).len())).await;
    }
}

async fn store(file: BookmarkFile, mut heard: watch::Receiver<Bookmark>) {
    let mut has_failed = false;
    while heard.changed().await.is_ok() {
        let (file, bookmark) = (file.clone(), *heard.borrow_and_update());
        let written =
            spawn_blocking(move || file.write(bookmark)).await.unwrap_or_else(|panic| Err(panic.into()));
        if let (Err(error), false) = (&written, has_failed) {
            tracing::error!(%error, "cannot note how far the log has come");
        }
        has_failed = written.is_err();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bookmark_that_is_damaged_or_another_networks_counts_as_none() {
        let home = tempfile::tempdir().unwrap();
        let [own, other] = [1, 2].map(|byte| BookmarkFile {
            data_dir: home.path().into(),
            genesis: RecordHash::repeat_byte(byte),
        });
        fs::write(home.path().join(FILE), [7; 100]).unwrap();
        assert_eq!(own.read(), None);
        own.write((3, 4)).unwrap();
        assert_eq!((own.read(), other.read()), (Some((3, 4)), None));
        let mut bytes = own.encode((3, 4));
        bytes[9] ^= 0x40;
        fs::write(home.path().join(FILE), bytes).unwrap();
        assert_eq!(own.read(), None);
    }
}
