//! A workload's `[readers]`: sockets that each follow one user's logs, and open-loop reads.

mod feed;
mod queries;
mod sockets;

use super::{RunError, Shared, blocking};
use crate::{
    history::{GatewayId, Item},
    workload::Readers,
};
use futures::{FutureExt, future::try_join_all};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

const SOCKETS_PER_THREAD: usize = 6_000;
const READS_PER_THREAD: f64 = 30_000.0;
/// Sockets are opened this far apart, before the load begins.
const OPENING_GAP: Duration = Duration::from_micros(200);
/// Open files for everything but those sockets.
const OTHER_FILES: u64 = 1_000;
const WRITE_INTERVAL: Duration = Duration::from_millis(500);

type Items = mpsc::UnboundedSender<Item>;

/// One generator's share.
pub struct Share {
    /// The busiest senders, which are also the busiest recipients.
    users: Vec<u32>,
    rate: f64,
    gateways: Arc<[GatewayId]>,
}

impl Share {
    pub fn new(readers: &Readers, options: &super::Options) -> Result<Self, RunError> {
        let all = 0..options.gateways.len() as GatewayId;
        if let Some(unknown) = readers.gateways.iter().find(|gateway| !all.contains(gateway)) {
            return Err(RunError::Options(format!("readers.gateways: there is no gateway {unknown}")));
        }
        let users =
            Vec::from_iter((options.generator.into()..readers.sockets).step_by(options.generators.into()));
        if !users.is_empty() {
            allow_files(users.len() as u64 + OTHER_FILES)?;
        }
        let gateways = if readers.gateways.is_empty() { all.collect() } else { readers.gateways[..].into() };
        Ok(Self { users, rate: readers.rate / f64::from(options.generators), gateways })
    }

    pub fn lead_time(&self) -> Duration {
        OPENING_GAP * self.users.len() as u32
    }

    /// Returns once the run has stopped, and every feed has reached its end or patience has run out.
    pub async fn read(self, shared: &Arc<Shared>) -> Result<(), RunError> {
        let (followers, askers) =
            (self.users.len().div_ceil(SOCKETS_PER_THREAD), (self.rate / READS_PER_THREAD).ceil());
        let follow = (0..followers).map(|thread| {
            let users = Vec::from_iter(self.users.iter().copied().skip(thread).step_by(followers));
            let (gateways, gap) = (self.gateways.clone(), OPENING_GAP * followers as u32);
            on_thread(shared, move |shared, items| sockets::follow(shared, users, gateways, gap, items))
                .boxed()
        });
        let ask = (0..askers as u64).map(|thread| {
            let (gateways, rate) = (self.gateways.clone(), self.rate / askers);
            on_thread(shared, move |shared, items| queries::ask(shared, thread, rate, gateways, items))
                .boxed()
        });
        let threads = Vec::from_iter(follow.chain(ask));
        try_join_all(threads).await.map(drop)
    }
}

/// The usual soft limit is 1,024.
fn allow_files(needed: u64) -> Result<(), RunError> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Some(most) = maximum.filter(|most| *most < needed) {
        return Err(RunError::Options(format!(
            "readers.sockets needs {needed} open files here, and `ulimit -Hn` allows {most}: use more generators"
        )));
    }
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).map_err(std::io::Error::from)?)
}

/// Runs `work` on a thread of its own, and writes its items to the history. Dropping the future stops it.
async fn on_thread<F: Future<Output = ()>>(
    shared: &Arc<Shared>,
    work: impl FnOnce(Arc<Shared>, Items) -> F + Send + 'static,
) -> Result<(), RunError> {
    let (shared, (_wanted, unwanted)) = (shared.clone(), oneshot::channel::<()>());
    blocking(move || {
        let (items, mut unwritten) = mpsc::unbounded_channel();
        let write = async {
            let mut block = Vec::new();
            while unwritten.recv_many(&mut block, usize::MAX).await > 0 {
                shared.history.write(&std::mem::take(&mut block))?;
                tokio::time::sleep(WRITE_INTERVAL).await;
            }
            Ok(())
        };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            tokio::select! {
                (written, ()) = async { tokio::join!(write, work(shared.clone(), items)) } => written,
                _ = unwanted => Ok(()),
            }
        })
    })
    .await
}
