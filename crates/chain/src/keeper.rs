//! Keeps a node's store in line with the placement, and sends what is old to the archive.
//!
//! It does one thing at a time, beside the ledger. The ledger pauses only to take a [`Change`].

use crate::{
    Ledger, READ_WINDOW, Settings,
    error::{Error, Failure, Result},
    in_thread,
    index::{Archiver, CHUNK_ROWS},
    service::Published,
    snapshot,
    stored::{Stored, finest},
    transfer::{self, Job},
};
use flotilla_log::LogClient;
use flotilla_net::Node;
use flotilla_protocol::{Placement, Shard, Slot, genesis::GenesisState, rpc::shard::GetHolding};
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

const PAUSE: Duration = Duration::from_millis(500);
/// After a failure to get new shards.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// How long readers get to learn that a shard has left this node.
const RELEASE_DELAY: Duration = Duration::from_secs(2);
/// After a failure of the archive, or while the log has not archived the slots in question.
const ARCHIVE_PAUSE: Duration = Duration::from_secs(10);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

pub enum Change {
    /// New shards, no further on than the node's own.
    Join(Box<Ledger>),
    /// Shards that the node's tablets make up. It lets go of the other tablets.
    Hold(Vec<Shard>),
}

pub struct Keeper {
    pub node: Node,
    pub log: LogClient,
    pub settings: Settings,
    pub genesis: Arc<dyn GenesisState>,
    pub placements: watch::Receiver<Arc<Placement>>,
    pub published: Published,
}

impl Keeper {
    /// Works until the ledger must change.
    pub async fn next_change(&self) -> Result<Change> {
        let mut placements = self.placements.clone();
        let version = transfer::patiently(|| self.log.placement()).await.version;
        _ = placements.wait_for(|placement| placement.version >= version).await;
        self.sweep().await?;
        let mut is_cache_due = true;
        loop {
            let (placement, stored) = (placements.borrow_and_update().clone(), self.stored());
            let duties = placement.duties(&self.node.spec.name, stored.slot + 1);
            // A config can be stale or mistaken, so only the log can take a shard away.
            if placement.version == 0 && !stored.shards.iter().all(|shard| shard.is_covered_by(&duties)) {
                return Err(Error::OtherShards);
            }
            if stored.shards.is_empty() {
                self.node.ready.set(duties.is_empty());
            }
            if finest(&duties).into_iter().any(|shard| !stored.is_made_of_tablets(shard)) {
                match Job::new(self, &stored, &duties).run().await {
                    Ok(joiner) => return Ok(Change::Join(joiner.into())),
                    Err(failure) => failure.report("cannot get this node's new shards yet")?,
                }
                sleep(RETRY_PAUSE).await;
                self.sweep().await?;
                continue;
            }
            let shards = self.shards_to_hold(&placement, &stored, duties).await;
            if shards != stored.shards && placements.borrow().version == placement.version {
                return Ok(Change::Hold(shards));
            }
            drop(stored);
            let pause = self.tend_archive(&placement, &mut is_cache_due).await.or_else(|failure| {
                metrics::counter!("flotilla_chain_archive_failures_total").increment(1);
                failure.report("cannot use the archive").map(|()| ARCHIVE_PAUSE)
            })?;
            _ = timeout(pause, self.newer_than(&placement)).await;
        }
    }

    pub fn stored(&self) -> Arc<Stored> {
        self.published.borrow().clone().expect("the store is open")
    }

    async fn newer_than(&self, placement: &Placement) {
        _ = self.placements.clone().wait_for(|newest| newest.version != placement.version).await;
    }

    /// Removes what is left of shards that the node has let go of, or did not finish copying.
    async fn sweep(&self) -> Result<()> {
        let stored = self.stored();
        in_thread(move || stored.sweep()).await
    }

    /// For work that only reads, or writes objects that nothing names yet. A new placement cuts it short.
    async fn unless_moved<T>(
        &self,
        placement: &Placement,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<Option<T>, Failure> {
        tokio::select! {
            biased;
            () = self.newer_than(placement) => Ok(None),
            done = work => done.map(Some),
        }
    }

    /// Its duties, and whatever else it has that no holder confirms having.
    async fn shards_to_hold(
        &self,
        placement: &Placement,
        stored: &Stored,
        mut shards: Vec<Shard>,
    ) -> Vec<Shard> {
        shards.retain(|&shard| stored.is_made_of_tablets(shard));
        let leaving =
            Vec::from_iter(stored.shards.iter().copied().filter(|shard| !shard.is_covered_by(&shards)));
        if leaving.is_empty() {
            return shards;
        }
        sleep(RELEASE_DELAY).await;
        let heirs = placement.holders.iter().filter(|holder| {
            holder.shards.iter().any(|held| leaving.iter().any(|shard| shard.overlaps(*held)))
        });
        let peers = Vec::from_iter(heirs.map(|heir| (self.node.net.peer(&heir.spec()), heir.shards.clone())));
        let ask = |(peer, served): (flotilla_net::Peer, Vec<Shard>)| async move {
            let holding = peer.call(&GetHolding, ASK_TIMEOUT).await.ok()?.ok()?;
            Some(Vec::from_iter(served.into_iter().filter(|&shard| holding.has(shard))))
        };
        let elsewhere =
            Vec::from_iter(join_all(peers.into_iter().map(ask)).await.into_iter().flatten().flatten());
        shards.extend(leaving.into_iter().filter(|shard| !shard.is_covered_by(&elsewhere)));
        shards.sort();
        shards
    }

    /// Sees to one shard that is due. Returns how long to wait before the next.
    async fn tend_archive(
        &self,
        placement: &Placement,
        is_cache_due: &mut bool,
    ) -> Result<Duration, Failure> {
        let stored = self.stored();
        let (history, dir, slot) = (stored.history.clone(), stored.dir.clone(), stored.slot);
        // A shard that is being split counts as whole, since the split may yet be called off.
        let is_part = |part: &Shard| stored.shards.iter().any(|whole| whole != part && whole.includes(*part));
        let wholes = stored.shards.iter().filter(|shard| !is_part(shard));
        let shards = Vec::from_iter(wholes.flat_map(|&shard| history.archived_parts(shard)));
        drop(stored);
        let archiver = Archiver { log: &self.log, history: &history, dir: &dir, chunk_rows: CHUNK_ROWS };
        if std::mem::take(is_cache_due) {
            self.unless_moved(placement, archiver.tend_cache(&shards, self.settings.block_bytes)).await?;
        }
        let epoch = self.settings.index_slots;
        // Shards and their copies take turns. That spreads the work, and a later copy finds its objects there.
        let rank = |shard: Shard| {
            let holders = placement.holders.iter().filter(|holder| holder.serves(shard));
            holders.take_while(|holder| holder.name != self.node.spec.name).count() as u64
        };
        let goal = |shard: Shard, archived: Slot| {
            let turn = (u64::from(shard.chain.number()) * 7 + u64::from(shard.index)) % (epoch / 2).max(1);
            slot.saturating_sub(READ_WINDOW + turn + rank(shard) * epoch / 8).min(archived) / epoch * epoch
        };
        let most_behind =
            shards.iter().copied().filter(|&shard| goal(shard, Slot::MAX) > history.manifest(shard).through);
        let Some(shard) = most_behind.min_by_key(|&shard| history.manifest(shard).through) else {
            return Ok(PAUSE);
        };
        // A restore goes back as far as the archived records, and no manifest may be ahead of it.
        let through = goal(shard, self.log.status().await?.archived);
        if through <= history.manifest(shard).through {
            return Ok(ARCHIVE_PAUSE);
        }
        *is_cache_due = true;
        if let Some(manifest) = self.unless_moved(placement, archiver.extend(shard, through)).await? {
            let history = history.clone();
            in_thread(move || history.set_manifest(shard, manifest).and_then(|()| history.prune(shard)))
                .await?;
            tracing::debug!(%shard, through, "archived the index");
            let snapshot = snapshot::take_if_due(&self.log, self.stored(), shard, epoch, 1 + rank(shard));
            self.unless_moved(placement, snapshot).await?;
        }
        Ok(Duration::ZERO)
    }
}
