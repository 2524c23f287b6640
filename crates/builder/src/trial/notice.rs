//! Tells the standbys, and this builder's next process, of each transaction before it can execute.
//!
//! Gateways name suspects too, but the one that sent a culprit may be gone or have restarted, and its client may then
//! send it through another, at any later time.
//!
//! A notice need only have left this process, so nothing waits for an answer. The task that has the transactions writes
//! it to each standby's stream itself, as little-endian prints.

use super::{Docket, notebook::Notebook};
use alloy_primitives::{Bytes, TxHash};
use flotilla_net::{Node, OrderedStream, Router, Signal};
use flotilla_protocol::{
    cluster::Role,
    rpc::{Opening, builder::Submission},
};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    future::poll_fn,
    io,
    mem::take,
    path::Path,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};
use tokio::{
    sync::{mpsc, oneshot},
    time::{timeout, timeout_at},
};

/// A write to the page cache takes microseconds. Once one has taken this long, nothing waits for the disk until it ends.
const STALL: Duration = Duration::from_millis(4);
const MAX_QUEUED: usize = 1024;
const ROSTER_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than a transaction stays in a builder's pool.
pub(super) const GENERATION: Duration = Duration::from_secs(10);

/// The start of a hash. Two transactions that share one only share a trial.
pub(super) type Print = u64;

fn print(hash: &TxHash) -> Print {
    Print::from_le_bytes(*hash.first_chunk().expect("a hash is longer"))
}

#[derive(Serialize, Deserialize)]
struct Tell;

impl Opening for Tell {
    const METHOD: &str = "builder.notices";
    const WINDOW_BYTES: usize = 4 << 20;
    type Up = Bytes;
    type Down = ();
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

    pub fn contains(&self, hash: &TxHash) -> bool {
        self.generations.iter().any(|prints| prints.contains(&print(hash)))
    }

    pub fn remove(&mut self, hash: &TxHash) {
        self.generations.iter_mut().for_each(|prints| _ = prints.remove(&print(hash)));
    }
}

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct Notices {
    standbys: Arc<Standbys>,
    scribe: Option<Scribe>,
}

#[derive(Default)]
struct Standbys {
    streams: Mutex<HashMap<String, OrderedStream<Bytes, ()>>>,
    /// Whoever has the turn writes all of these, so notices that meet share a write.
    unsent: Mutex<Vec<u8>>,
    turn: tokio::sync::Mutex<()>,
}

/// The notebook's thread.
#[derive(Clone)]
struct Scribe {
    /// Each sender is dropped once its prints are written.
    queue: mpsc::Sender<(Vec<u8>, oneshot::Sender<()>)>,
    writing_since: Arc<Mutex<Option<Instant>>>,
}

impl Notices {
    /// A builder that holds no trials has no docket.
    pub fn serve(router: Router, docket: Option<Arc<Mutex<Docket>>>) -> Router {
        router.streams(Role::Builder, move |_, Tell, connection| {
            let (mut stream, docket) = (OrderedStream::accept::<Tell>(connection), docket.clone());
            async move {
                while let Signal::Message(bytes) = stream.signal().await {
                    let prints = bytes.as_chunks().0.iter().copied().map(Print::from_le_bytes);
                    if let Some(docket) = &docket {
                        docket.lock().noticed.extend(prints, Instant::now());
                    }
                }
            }
        })
    }

    /// Notices that are also kept in `dir`. The docket gets those that are there already.
    pub fn kept_in(dir: &Path, docket: &mut Docket) -> io::Result<Self> {
        let (mut notebook, earlier) = Notebook::open(dir, Instant::now())?;
        docket.noticed.extend(earlier, Instant::now());
        let scribe = Scribe::start(move |prints| notebook.write(prints, Instant::now()))?;
        Ok(Self { standbys: Arc::default(), scribe: Some(scribe) })
    }

    /// Keeps a stream open to each other builder, so that no notice waits for a handshake.
    pub async fn connect(self, node: Node) {
        loop {
            let mut others = node.net.roster.with_role(Role::Builder);
            others.retain(|builder| builder.name != node.spec.name);
            {
                let mut streams = self.standbys.streams.lock();
                streams.retain(|name, _| others.iter().any(|builder| builder.name == *name));
                for builder in &others {
                    streams
                        .entry(builder.name.clone())
                        .or_insert_with(|| node.net.peer(builder).stream(&Tell));
                }
            }
            let drive = poll_fn(|context| {
                for stream in self.standbys.streams.lock().values_mut() {
                    while stream.poll_signal(context, true).is_ready() {}
                }
                Poll::<()>::Pending
            });
            _ = timeout(ROSTER_INTERVAL, drive).await;
        }
    }

    /// Returns when they have left this process, except for a standby or a disk that has stalled.
    pub async fn send(&self, transactions: impl Iterator<Item = &Submission>) {
        let prints =
            Vec::from_iter(transactions.flat_map(|submission| print(&submission.hash).to_le_bytes()));
        self.standbys.unsent.lock().extend(&prints);
        let written = self.scribe.as_ref().map(|scribe| scribe.write(prints));
        self.standbys.write().await;
        if let Some(written) = written {
            written.await;
        }
    }
}

impl Standbys {
    async fn write(&self) {
        let _turn = self.turn.lock().await;
        let prints = Bytes::from(take(&mut *self.unsent.lock()));
        for stream in self.streams.lock().values_mut().filter(|it| it.has_room() && !prints.is_empty()) {
            stream.send(&prints);
            stream.flush();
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
    use crate::testing::{sign, submission};
    use flotilla_net::testing::{TestCluster, specs};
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

    #[tokio::test]
    async fn a_notice_has_left_by_the_time_that_its_transaction_goes_on() {
        let test = TestCluster::new(Default::default(), specs(Role::Builder, 2));
        let (standby, docket, notices) =
            (test.node("builder-1"), Arc::<Mutex<Docket>>::default(), Notices::default());
        let router = Notices::serve(Router::new(), Some(docket.clone()));
        tokio::spawn(async move { standby.serve(router).await });
        let connecting = tokio::spawn(notices.clone().connect(test.node("builder-0")));
        while !notices.standbys.streams.lock().values().any(OrderedStream::is_connected) {
            tokio::time::sleep(STALL).await;
        }
        // As in a crash, none of the builder's other tasks runs again.
        connecting.abort();
        let send = submission(&sign(0, 0, Default::default(), 1));
        notices.send([&send].into_iter()).now_or_never().expect("it waits for nothing");
        let arrival = async {
            while !docket.lock().noticed.contains(&send.hash) {
                tokio::time::sleep(STALL).await;
            }
        };
        timeout(Duration::from_secs(60), arrival).await.unwrap();
    }
}
