//! Tells the standbys, and this builder's next process, of each transaction before it can execute.
//!
//! Gateways name suspects too, but the one that sent a culprit may be gone or have restarted, and its client may then
//! send it through another, at any later time.
//!
//! A notice need only have left this process, so it goes down a tunnel and gets no answer. The tunnel carries
//! little-endian prints one way, and the other way only bytes which show that the standby is still there.

use super::{Docket, notebook::Notebook};
use alloy_primitives::TxHash;
use flotilla_net::{Node, Peer, Router, Tunnel};
use flotilla_protocol::{cluster::Role, rpc::builder::Submission};
use foldhash::HashSet;
use parking_lot::Mutex;
use std::{
    io,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{interval, sleep, timeout},
};

/// How long a batch waits for a tunnel that is full, or for a slow disk.
const PATIENCE: Duration = Duration::from_millis(4);
const MAX_QUEUED: usize = 1024;
const CONNECT_INTERVAL: Duration = Duration::from_millis(100);
const BEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A tunnel is replaced after this long with no beat.
const SILENCE: Duration = Duration::from_secs(3);
/// Longer than a transaction stays in a builder's pool.
pub(super) const GENERATION: Duration = Duration::from_secs(10);

/// The start of a hash. Two transactions that share one only share a trial.
pub(super) type Print = u64;

fn print(hash: &TxHash) -> Print {
    Print::from_le_bytes(*hash.first_chunk().expect("a hash is longer"))
}

struct Notice {
    prints: Vec<u8>,
    /// Closes once the notebook and every tunnel have taken them.
    _left: oneshot::Sender<()>,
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

/// The queues of the notebook and of each open tunnel. Cheap to clone.
#[derive(Clone, Default)]
pub struct Notices(Arc<Mutex<Vec<mpsc::Sender<Arc<Notice>>>>>);

impl Notices {
    /// A builder that holds no trials has no docket.
    pub fn serve(router: Router, docket: Option<Arc<Mutex<Docket>>>) -> Router {
        router.tunnels(Role::Builder, move |(), tunnel| {
            let docket = docket.clone();
            async move { _ = listen(tunnel, docket).await }
        })
    }

    /// Notices that are also kept in `dir`. The docket gets those that are there already.
    pub fn kept_in(dir: &Path, docket: &mut Docket) -> io::Result<Self> {
        let (mut notebook, earlier) = Notebook::open(dir, Instant::now())?;
        docket.noticed.extend(earlier, Instant::now());
        let ((queue, mut queued), mut has_failed) = (mpsc::channel::<Arc<Notice>>(MAX_QUEUED), false);
        std::thread::Builder::new().name("notebook".into()).spawn(move || {
            while let Some(notice) = queued.blocking_recv() {
                let error = notebook.write(&notice.prints, Instant::now()).err();
                if let (false, Some(error)) = (std::mem::replace(&mut has_failed, error.is_some()), error) {
                    tracing::warn!(%error, "cannot note which transactions this builder is given");
                }
            }
        })?;
        Ok(Self(Mutex::new(vec![queue]).into()))
    }

    /// Keeps a tunnel open to each other builder, so that no notice waits for a handshake.
    pub async fn connect(self, node: Node) {
        let (mut tunnels, mut names) = (JoinSet::new(), HashSet::from_iter([node.spec.name.clone()]));
        loop {
            while let Some(ended) = tunnels.try_join_next() {
                let name: String = ended.expect("a tunnel's task has panicked");
                names.remove(&name);
            }
            for builder in node
                .net
                .roster
                .with_role(Role::Builder)
                .into_iter()
                .filter(|it| names.insert(it.name.clone()))
            {
                let (this, peer) = (self.clone(), node.net.peer(&builder));
                tunnels.spawn(async move {
                    _ = this.tell(peer).await;
                    builder.name
                });
            }
            sleep(CONNECT_INTERVAL).await;
        }
    }

    async fn tell(self, standby: Peer) -> io::Result<()> {
        let mut tunnel = standby.tunnel(&()).await?;
        let ((queue, mut queued), mut notices) = (mpsc::channel(MAX_QUEUED), Vec::new());
        self.0.lock().retain(|queue| !queue.is_closed());
        self.0.lock().push(queue);
        let mut heard = Instant::now();
        loop {
            tokio::select! {
                _ = queued.recv_many(&mut notices, MAX_QUEUED) => {
                    let prints = Vec::from_iter(notices.iter().map(|notice| &notice.prints[..])).concat();
                    write(&mut tunnel, &prints).await?;
                    notices.clear();
                }
                beat = timeout(SILENCE.saturating_sub(heard.elapsed()), tunnel.read_u8()) => {
                    beat??;
                    heard = Instant::now();
                }
            }
        }
    }

    /// Returns when they are on their way to the standbys, or are late.
    pub async fn send(&self, batch: &[Submission]) {
        let prints = batch.iter().flat_map(|submission| print(&submission.hash).to_le_bytes()).collect();
        let (_left, has_left) = oneshot::channel();
        let notice = Arc::new(Notice { prints, _left });
        self.0.lock().iter().for_each(move |queue| _ = queue.try_send(notice.clone()));
        _ = timeout(PATIENCE, has_left).await;
    }
}

async fn listen(mut tunnel: Tunnel, docket: Option<Arc<Mutex<Docket>>>) -> io::Result<()> {
    let (mut beats, mut bytes) = (interval(BEAT_INTERVAL), Vec::with_capacity(16 << 10));
    loop {
        tokio::select! {
            // What a builder sent before it died is read before a beat can fail.
            biased;
            read = tunnel.read_buf(&mut bytes) => {
                if read? == 0 {
                    return Ok(());
                }
                let (prints, rest) = bytes.as_chunks();
                if let Some(docket) = &docket {
                    docket.lock().noticed.extend(prints.iter().copied().map(Print::from_le_bytes), Instant::now());
                }
                bytes.drain(..bytes.len() - rest.len());
            }
            _ = beats.tick() => write(&mut tunnel, &[0]).await?,
        }
    }
}

async fn write(tunnel: &mut Tunnel, bytes: &[u8]) -> io::Result<()> {
    timeout(SILENCE, async {
        tunnel.write_all(bytes).await?;
        tunnel.flush().await
    })
    .await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_is_kept_for_a_generation_and_then_until_another_comes() {
        let (mut noticed, start) = (Noticed::default(), Instant::now());
        let hashes = [1, 2, 3].map(TxHash::repeat_byte);
        for (age, hash) in (0..).zip(&hashes) {
            noticed.extend(vec![print(hash)], start + GENERATION * age);
        }
        assert_eq!(hashes.map(|hash| noticed.contains(&hash)), [false, true, true]);
    }
}
