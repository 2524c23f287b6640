//! Whether a chain node's answers are of the log's history.
//!
//! A node compares its store with the log when it starts, and stops when it sees the log restored. One that runs through
//! a restore while cut off from the log does neither, so readers compare for themselves. They all stop at a restore too,
//! so a node that has once followed the reader's log needs no further check.

use flotilla_log::{GetFinalSlot, LogClient, LogError};
use flotilla_net::Peer;
use flotilla_protocol::{Branch, RecordHash, RecordHeader, Slot};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::{Mutex, RwLock};
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
const ASK_TIMEOUT: Duration = Duration::from_secs(3);

/// What a [`Vetter`] asks of the log.
pub trait Lineage: Send + Sync + 'static {
    /// The open slot's branch, or `None` if the log has never given up a history.
    fn branch(&self) -> BoxFuture<'_, Result<Option<Branch>, LogError>>;

    /// `None` if the slot is not final.
    fn final_header(&self, slot: Slot) -> BoxFuture<'_, Result<Option<Arc<RecordHeader>>, LogError>>;
}

impl Lineage for LogClient {
    fn branch(&self) -> BoxFuture<'_, Result<Option<Branch>, LogError>> {
        Box::pin(async {
            let status = self.status().await?;
            Ok(status.may_have_gone_back().then_some(status.branch))
        })
    }

    fn final_header(&self, slot: Slot) -> BoxFuture<'_, Result<Option<Arc<RecordHeader>>, LogError>> {
        Box::pin(
            async move { Ok(self.header(slot).await?.filter(|info| info.is_final).map(|info| info.header)) },
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// What the node has as final is the log's. It may still take a next slot from a history that was given up.
    SoFar,
    /// It has a record that only this log can have given it.
    Lasting,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Distrust {
    #[error("its final slot {0} is not the log's; restart it")]
    OtherHistory(Slot),
    #[error("its history could not be compared with the log's: {0}")]
    Unknown(String),
}

type Comparison = Shared<BoxFuture<'static, Result<Trust, Distrust>>>;

/// Cheap to clone. The default has no log, and trusts every node.
#[derive(Clone, Default)]
pub struct Vetter(Option<Arc<Inner>>);

struct Inner {
    log: Arc<dyn Lineage>,
    /// The log's first answer to [`Lineage::branch`].
    branch: watch::Receiver<Option<Option<Branch>>>,
    /// The nodes with [`Trust::Lasting`].
    trusted: RwLock<HashSet<String>>,
    /// By node, the last record that was compared.
    compared: Mutex<HashMap<String, (RecordHash, Comparison)>>,
}

impl Vetter {
    /// Asks the log at once, so that a later outage stops no reads.
    pub fn new(log: impl Lineage) -> Self {
        let (log, (known, branch)) = (Arc::new(log), watch::channel(None));
        let asked = log.clone();
        tokio::spawn(async move {
            while !known.is_closed() && known.borrow().is_none() {
                match asked.branch().await {
                    Ok(branch) => _ = known.send(Some(branch)),
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            }
        });
        Self(Some(Inner { log, branch, trusted: RwLock::default(), compared: Mutex::default() }.into()))
    }

    /// Judges the answers that a node has given so far, so call it after each.
    pub async fn vet(&self, node: &Peer, patience: Duration) -> Result<Trust, Distrust> {
        let Some(inner) = self.0.as_ref().filter(|inner| !inner.trusts(node)) else {
            return Ok(Trust::Lasting);
        };
        // It goes on if the caller leaves, or a node that always loses the race to another copy would never be trusted.
        let (inner, node) = (inner.clone(), node.clone());
        let vetting = tokio::spawn(timeout(patience.max(ASK_TIMEOUT), inner.vet(node)));
        timeout(patience, vetting).await.map_err(unknown)?.map_err(unknown)?.map_err(unknown)?
    }
}

impl Inner {
    fn trusts(&self, node: &Peer) -> bool {
        *self.branch.borrow() == Some(None) || self.trusted.read().contains(node.name())
    }

    async fn vet(self: Arc<Self>, node: Peer) -> Result<Trust, Distrust> {
        let branch = *self.branch.clone().wait_for(Option::is_some).await.map_err(unknown)?;
        let Some(branch) = branch.flatten() else { return Ok(Trust::Lasting) };
        let (slot, record) = node.call(&GetFinalSlot, ASK_TIMEOUT).await.map_err(unknown)?;
        let trust = self.comparison(&node, branch, slot, record).await?;
        if trust == Trust::Lasting {
            self.trusted.write().insert(node.name().into());
        }
        Ok(trust)
    }

    /// Callers share it while the node stays at this record, unless it has failed.
    fn comparison(&self, node: &Peer, branch: Branch, slot: Slot, record: RecordHash) -> Comparison {
        let mut compared = self.compared.lock();
        match compared.get(node.name()) {
            Some((last, known)) if *last == record && known.peek().is_none_or(Result::is_ok) => known.clone(),
            _ => {
                let comparison = compare(self.log.clone(), branch, slot, record).boxed().shared();
                compared.insert(node.name().into(), (record, comparison.clone()));
                comparison
            }
        }
    }
}

/// A record's hash covers all before it, and no history that was given up has one on `branch` or a later one.
async fn compare(
    log: Arc<dyn Lineage>,
    branch: Branch,
    slot: Slot,
    record: RecordHash,
) -> Result<Trust, Distrust> {
    // An empty store has no history.
    if (slot, record) == (0, RecordHash::ZERO) {
        return Ok(Trust::SoFar);
    }
    let header = log.final_header(slot).await.map_err(unknown)?;
    let header = header.filter(|header| header.hash() == record).ok_or(Distrust::OtherHistory(slot))?;
    Ok(if header.env.branch >= branch { Trust::Lasting } else { Trust::SoFar })
}

fn unknown(cause: impl ToString) -> Distrust {
    Distrust::Unknown(cause.to_string())
}
