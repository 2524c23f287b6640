//! Transactions that may have left, and whose outcome the user has not been told yet.
//!
//! Each has a file, with a line of hex for every version that was signed. Only those with the last one's nonce count.

use crate::{Error, Result};
use alloy_consensus::{Signed, TxEip1559};
use alloy_eips::{Decodable2718, Encodable2718};
use alloy_primitives::hex;
use parking_lot::Mutex;
use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

/// A command's. Drop it only once the command has printed its outcome.
pub struct Outbox {
    folder: PathBuf,
    /// The last entry that succeeded. A command that is killed before it has said so goes on with that, and says so then.
    untold: Mutex<Option<Entry>>,
}

impl Outbox {
    pub fn new(folder: PathBuf) -> Arc<Self> {
        Arc::new(Self { folder, untold: Mutex::default() })
    }

    /// Whether this folder has a transaction that may still take effect.
    pub fn has_any(folder: &Path) -> bool {
        let is_written = |file: fs::DirEntry| file.metadata().is_ok_and(|it| it.len() > 0);
        fs::read_dir(folder).is_ok_and(|files| files.flatten().any(is_written))
    }

    /// The command has gone on to its next transaction, so the last needs no telling.
    pub(crate) fn open(&self, name: &str) -> Result<Entry> {
        self.close_untold()?;
        Entry::open(&self.folder, name)
    }

    pub(crate) fn keep_until_told(&self, entry: Entry) {
        *self.untold.lock() = Some(entry);
    }

    fn close_untold(&self) -> Result<()> {
        self.untold.lock().take().map_or(Ok(()), Entry::close)
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        // Printing panics if it fails.
        if !thread::panicking()
            && let Err(error) = self.close_untold()
        {
            tracing::error!(%error, "remove that file, or the same command will report this outcome again");
        }
    }
}

#[derive(Default)]
pub(crate) struct Entry {
    /// `None` if it is kept in memory alone.
    file: Option<(PathBuf, File)>,
    /// Oldest first.
    versions: Vec<Signed<TxEip1559>>,
}

impl Entry {
    /// Fails while another process has it open.
    fn open(outbox: &Path, name: &str) -> Result<Self> {
        let path = outbox.join(name);
        let open = || -> io::Result<Self> {
            fs::create_dir_all(outbox)?;
            let file = File::options().read(true).append(true).create(true).open(&path)?;
            file.try_lock()?;
            for folder in outbox.canonicalize()?.ancestors().take(2) {
                File::open(folder)?.sync_all()?;
            }
            // A line that was cut short never left.
            let text = io::read_to_string(&file)?;
            let whole = &text[..text.rfind('\n').map_or(0, |last| last + 1)];
            file.set_len(whole.len() as u64)?;
            let decode = |line| Signed::decode_2718_exact(&hex::decode(line).ok()?).ok();
            let versions = whole.lines().map(decode).collect::<Option<_>>();
            Ok(Self {
                versions: versions.ok_or(io::ErrorKind::InvalidData)?,
                file: Some((path.clone(), file)),
            })
        };
        open().map_err(|cause| Error::Outbox(path.clone(), cause))
    }

    pub fn name(&self) -> String {
        let name = self.file.as_ref().and_then(|(path, _)| path.file_name());
        name.unwrap_or_default().display().to_string()
    }

    pub fn versions(&self) -> &[Signed<TxEip1559>] {
        self.versions.chunk_by(|one, next| one.tx().nonce == next.tx().nonce).next_back().unwrap_or_default()
    }

    pub fn add(&mut self, version: Signed<TxEip1559>) -> Result<()> {
        if let Some((path, file)) = &mut self.file {
            let saved = writeln!(file, "{}", hex::encode_prefixed(version.encoded_2718()));
            saved.and_then(|()| file.sync_all()).map_err(|cause| Error::Outbox(path.clone(), cause))?;
        }
        self.versions.push(version);
        Ok(())
    }

    /// Its outcome is known, so the same command now means another transaction.
    pub fn close(mut self) -> Result<()> {
        let Some((path, _lock)) = self.file.take() else { return Ok(()) };
        let removed = fs::remove_file(&path).and_then(|()| File::open(path.with_file_name("."))?.sync_all());
        removed.map_err(|cause| Error::Outbox(path, cause))
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        if let Some((path, _)) = self.file.as_ref().filter(|_| self.versions.is_empty()) {
            // An empty file that stays does no harm.
            _ = fs::remove_file(path);
        }
    }
}
