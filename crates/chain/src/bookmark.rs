//! How far the log had come when this node last heard.
//!
//! The node gets no frames, but each pushed status counts them. So after a full stop it can tell voters that their disks
//! are old, even if those lack no seal.

use crate::{
    error::{At, Result},
    files::{StoreDir, read_footer, sync, write_footer},
    in_thread,
};
use flotilla_log::{LogClient, Progress, Status};
use flotilla_protocol::{Branch, LogIndex, RecordHeader};
use std::{convert::Infallible, fs::File, os::unix::fs::FileExt};
use tokio::sync::watch;

/// What the disk showed at the start, with the newest seal and bookmark that the node has heard of since.
#[derive(Clone)]
pub struct Seen {
    progress: watch::Sender<Progress>,
    pushed: watch::Receiver<Option<Status>>,
}

impl Seen {
    pub fn new(on_disk: Progress, log: &LogClient) -> Self {
        Self { progress: watch::Sender::new(on_disk), pushed: log.pushed_status() }
    }

    pub fn note_seal(&self, record: &RecordHeader) {
        self.progress.send_modify(|seen| seen.sealed = seen.sealed.max((record.env.branch, record.slot())));
    }

    pub fn progress(&self) -> Progress {
        let heard = self.pushed.borrow().as_ref().map(|status| (status.branch, status.index));
        // Voters differ in how far they have applied the log.
        self.progress.send_modify(|seen| seen.bookmark = seen.bookmark.max(heard.unwrap_or_default()));
        *self.progress.borrow()
    }
}

/// Zeros if it is missing or damaged, since the node then knows nothing.
pub fn read(dir: &StoreDir) -> (Branch, LogIndex) {
    let path = dir.bookmark();
    let stored: Option<[[u8; 8]; 2]> = File::open(&path).ok().and_then(|file| read_footer(&file, &path).ok());
    stored.unwrap_or_default().map(u64::from_le_bytes).into()
}

/// Its length never changes, so this overwrites part of one sector.
fn write(dir: &StoreDir, (branch, index): (Branch, LogIndex)) -> Result<()> {
    let (path, mut bytes) = (dir.bookmark(), Vec::new());
    write_footer(&mut bytes, 0, &[branch, index].map(u64::to_le_bytes)).at(&path)?;
    let file = File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
    let is_new = file.metadata().at(&path)?.len() == 0;
    file.write_all_at(&bytes, 0).and_then(|()| file.sync_data()).at(&path)?;
    if is_new { sync(dir.path()) } else { Ok(()) }
}

pub async fn keep(seen: &Seen, dir: StoreDir) -> Infallible {
    let (mut pushed, mut kept) = (seen.pushed.clone(), None);
    loop {
        _ = pushed.changed().await;
        let bookmark = seen.progress().bookmark;
        if kept == Some(bookmark) {
            continue;
        }
        let dir = dir.clone();
        match in_thread(move || write(&dir, bookmark)).await {
            Ok(()) => kept = Some(bookmark),
            Err(error) => tracing::error!(%error, "cannot note how far the log has come"),
        }
    }
}
