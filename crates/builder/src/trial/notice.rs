//! Tells the standbys, and this builder's next process, of each transaction before it can execute.
//!
//! Gateways name suspects too, but the one that sent a culprit may be gone or have restarted, and its client may then
//! send it through another, at any later time.
//!
//! A notice need only have left this process, so nothing waits for an answer. The task that has the transactions writes
//! it to each standby's [stream](Peers) itself, as little-endian prints.

use super::{Docket, notebook::Notebook};
use crate::failover::Peers;
use alloy_primitives::TxHash;
use flotilla_protocol::rpc::builder::Submission;
use foldhash::HashSet;
use parking_lot::Mutex;
use std::{
    io,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout_at,
};

/// A write to the page cache takes microseconds. Once one has taken this long, nothing waits for the disk until it ends.
const STALL: Duration = Duration::from_millis(4);
const MAX_QUEUED: usize = 1024;
/// Longer than a transaction stays in a builder's pool.
pub(super) const GENERATION: Duration = Duration::from_secs(10);

/// The start of a hash. Two transactions that share one only share a trial.
pub(super) type Print = u64;

fn print(hash: &TxHash) -> Print {
    Print::from_le_bytes(*hash.first_chunk().expect("a hash is longer"))
}

/// What another builder was given in its last one or two generations. Only its notices age them.
#[derive(Default)]
pub struct Noticed {
    generations: [HashSet<Print>; 2],
    newest_since: Option<Instant>,
}

impl Noticed {
    fn extend(&mut self, prints: impl IntoIterator<Item = Print>, now: Instant) {
        if self.newest_since.is_none_or(|since| now >= since + GENERATION) {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.newest_since = Some(now);
        }
        self.generations[0].extend(prints);
    }

    /// Takes another builder's notices.
    pub fn hear(&mut self, prints: &[u8], now: Instant) {
        self.extend(prints.as_chunks().0.iter().copied().map(Print::from_le_bytes), now);
    }

    pub fn contains(&self, hash: &TxHash) -> bool {
        self.generations.iter().any(|prints| prints.contains(&print(hash)))
    }

    pub fn remove(&mut self, hash: &TxHash) {
        self.generations.iter_mut().for_each(|prints| _ = prints.remove(&print(hash)));
    }
}

#[derive(Default)]
pub struct Notices {
    peers: Arc<Peers>,
    scribe: Option<Scribe>,
}

/// The notebook's thread.
struct Scribe {
    /// Each sender is dropped once its prints are written.
    queue: mpsc::Sender<(Vec<u8>, oneshot::Sender<()>)>,
    writing_since: Arc<Mutex<Option<Instant>>>,
}

impl Notices {
    /// They are also kept in `dir`, and the docket gets those that are there already.
    pub fn new(peers: Arc<Peers>, dir: &Path, docket: &mut Docket) -> Self {
        let scribe = Notebook::open(dir, Instant::now()).and_then(|(mut notebook, earlier)| {
            docket.noticed.extend(earlier, Instant::now());
            Scribe::start(move |prints| notebook.write(prints, Instant::now()))
        });
        // A builder needs its disk for nothing else, so it serves without.
        let scribe =
            scribe.inspect_err(|error| tracing::warn!(%error, "cannot keep notices in the data directory"));
        Self { peers, scribe: scribe.ok() }
    }

    /// Returns when they have left this process, except for a standby or a disk that has stalled.
    pub async fn send(&self, transactions: impl Iterator<Item = &Submission>) {
        let prints =
            Vec::from_iter(transactions.flat_map(|submission| print(&submission.hash).to_le_bytes()));
        let written = self.scribe.as_ref().map(|scribe| scribe.write(prints.clone()));
        self.peers.tell(&prints).await;
        if let Some(written) = written {
            written.await;
        }
    }
}

impl Scribe {
    fn start(mut write: impl FnMut(&[u8]) -> io::Result<()> + Send + 'static) -> io::Result<Self> {
        let (queue, mut queued) = mpsc::channel(MAX_QUEUED);
        let scribe = Self { queue, writing_since: Arc::default() };
        let (writing_since, mut notices, mut has_failed) = (scribe.writing_since.clone(), Vec::new(), false);
        std::thread::Builder::new().name("notebook".into()).spawn(move || {
            while queued.blocking_recv_many(&mut notices, MAX_QUEUED) > 0 {
                *writing_since.lock() = Some(Instant::now());
                let error =
                    write(&Vec::from_iter(notices.iter().map(|(prints, _)| &prints[..])).concat()).err();
                *writing_since.lock() = None;
                notices.clear();
                if let (false, Some(error)) = (std::mem::replace(&mut has_failed, error.is_some()), error) {
                    tracing::warn!(%error, "cannot note which transactions this builder is given");
                }
            }
        })?;
        Ok(scribe)
    }

    /// Starts at once.
    fn write(&self, prints: Vec<u8>) -> impl Future<Output = ()> + use<> {
        let ((done, written), now) = (oneshot::channel(), Instant::now());
        let stalls_at = self.writing_since.lock().unwrap_or(now) + STALL;
        _ = self.queue.try_send((prints, done));
        async move {
            if now < stalls_at {
                _ = timeout_at(stalls_at.into(), written).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn a_notice_is_kept_for_a_generation_and_then_until_another_comes() {
        let (mut noticed, start) = (Noticed::default(), Instant::now());
        let hashes = [1, 2, 3].map(TxHash::repeat_byte);
        for (age, hash) in (0..).zip(&hashes) {
            noticed.extend(vec![print(hash)], start + GENERATION * age);
        }
        assert_eq!(hashes.map(|hash| noticed.contains(&hash)), [false, true, true]);
    }

    #[tokio::test]
    async fn nothing_waits_for_a_disk_that_has_stalled_and_it_misses_nothing() {
        let (disk, written) = std::sync::mpsc::sync_channel(0);
        let scribe =
            Scribe::start(move |prints| disk.send(prints.to_vec()).map_err(io::Error::other)).unwrap();
        scribe.write(vec![1]).await;
        while scribe.writing_since.lock().is_none_or(|since| since.elapsed() < STALL) {
            tokio::time::sleep(STALL).await;
        }
        assert!([2, 3].iter().all(|print| scribe.write(vec![*print]).now_or_never().is_some()));
        assert!(written.iter().take(2).eq([vec![1], vec![2, 3]]));
    }
}
