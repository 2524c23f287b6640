//! Answers the requests of [`flotilla_protocol::rpc::shard`].
//!
//! Handlers work on the newest [`Stored`] and take no lock that slot processing or a checkpoint holds.

use crate::{
    MAX_READ_KEYS, blocks,
    error::Error,
    index::Finder,
    os,
    recall::Recall,
    stored::{Answer, Stored},
    witnesses,
};
use flotilla_net::Router;
use flotilla_protocol::{
    Shard, Slot,
    rpc::shard::{
        GetHolding, Locate, Page, Parts, Piece, Progress, Prove, Read, ShardError, Sighting, Sought, Values,
        Witness, WitnessPiece,
    },
};
use futures::future::try_join_all;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Semaphore, mpsc, oneshot, watch},
    time::{Instant, timeout, timeout_at},
};

/// How long a request waits for a slot that is about to be stored.
const SLOT_WAIT: Duration = Duration::from_secs(1);
/// After a stall many slots become final at once, and a gateway keeps only the newest. So a lookup waits for this many,
/// and for nearly as long as its caller does.
const BURST_SLOTS: Slot = 64;
const BURST_WAIT: Duration = Duration::from_millis(2500);
/// How long a request waits for a record that is about to be applied.
const RECORD_WAIT: Duration = Duration::from_secs(3);
/// A large read is split, so that the disk works on several of its keys at once.
const KEYS_PER_JOB: usize = 128;
const READ_THREADS: usize = 32;
const BULK_THREADS: usize = 8;
/// How long a proof waits for its turn.
const PROOF_WAIT: Duration = Duration::from_secs(2);

pub type Reply<T> = Result<T, ShardError>;

/// `None` until the store is open. Also changes whenever a record's witnesses are written.
pub type Published = watch::Receiver<Option<Arc<Stored>>>;

/// Reads of state have their own threads, so they never queue behind large requests.
#[derive(Clone, Copy)]
pub enum Lane {
    Read,
    Bulk,
    /// These give way to all other work.
    Copy,
}

#[derive(Clone)]
pub struct Service {
    published: Published,
    lanes: [Arc<Semaphore>; 3],
    copiers: Arc<rayon::ThreadPool>,
    /// Anyone can ask for proofs, so they are made one at a time.
    proving: Arc<Semaphore>,
    recall: Arc<Recall>,
    finder: Arc<Finder>,
    failures: mpsc::Sender<Error>,
}

impl Service {
    /// A failure of the store goes to `failures`, to stop the node.
    pub fn new(
        published: Published,
        failures: mpsc::Sender<Error>,
        recall: Recall,
        finder: Finder,
        cores: usize,
    ) -> Self {
        // One more, for the time that they wait for the disk.
        let copiers = Arc::new(os::UPKEEP.pool("copies", cores + 1));
        let lanes = [READ_THREADS, BULK_THREADS, 2 * (cores + 1)].map(|jobs| Arc::new(Semaphore::new(jobs)));
        Self {
            published,
            lanes,
            copiers,
            proving: Semaphore::new(1).into(),
            recall: recall.into(),
            finder: finder.into(),
            failures,
        }
    }

    pub fn router(self) -> Router {
        let [reads, witnesses, proofs, index, blocks, holding] = std::array::from_fn(|_| self.clone());
        Router::new()
            .route(move |request| reads.clone().read(request))
            .route(move |request| witnesses.clone().witness(request))
            .route(move |request| proofs.clone().prove(request))
            .route(move |request| index.clone().locate(request))
            .route(move |request| blocks.clone().parts(request))
            .route(move |GetHolding| {
                std::future::ready(
                    holding
                        .published
                        .borrow()
                        .as_ref()
                        .map(|stored| stored.holding())
                        .ok_or(ShardError::Behind),
                )
            })
            .route(move |_: Progress| std::future::ready(self.newest().map(|stored| stored.slot)))
    }

    async fn read(self, Read { oldest, newest, keys }: Read) -> Reply<Values> {
        if keys.iter().map(Read::weight).sum::<usize>() > MAX_READ_KEYS {
            return Err(ShardError::TooLarge);
        }
        let started = Instant::now();
        let stored = self.reaching(oldest).await?;
        let slot = stored.choose(oldest..=newest)?;
        let jobs = keys.chunks(KEYS_PER_JOB).map(|keys| {
            let (stored, keys) = (stored.clone(), keys.to_vec());
            self.on_disk(Lane::Read, move || stored.read(slot, &keys))
        });
        // Handing a small read to another thread and back takes longer than doing it.
        let values = match (keys.len() <= KEYS_PER_JOB).then(|| stored.read_cached(slot, &keys)).flatten() {
            Some(values) => values,
            None => try_join_all(jobs).await?.into_iter().flatten().collect(),
        };
        metrics::counter!("flotilla_chain_read_keys_total").increment(keys.len() as u64);
        metrics::histogram!("flotilla_chain_read_seconds").record(started.elapsed());
        Ok(Values { slot, values })
    }

    async fn witness(mut self, request: WitnessPiece) -> Reply<Piece> {
        let Witness { shard, slot, .. } = request.witness;
        let deadline = Instant::now() + RECORD_WAIT;
        loop {
            self.published.mark_unchanged();
            let stored = self.newest()?;
            let (dir, request) = (stored.dir.clone(), request.clone());
            let is_final = slot <= stored.slot;
            // Finality may need any other slot's witness, which a restart makes again.
            let read = move || match witnesses::read(&dir, request) {
                Err(error) if is_final => {
                    error.pass_over();
                    let may_pass = !matches!(error, Error::Corrupt(_));
                    Ok(Ok(may_pass.then(|| Err(ShardError::Failed(error.to_string())))))
                }
                read => read.map(Ok),
            };
            let refusal = match self.on_disk(Lane::Bulk, read).await? {
                Some(Ok(piece)) => return Ok(piece),
                Some(Err(refusal)) => refusal,
                None if !stored.shards.iter().any(|held| held.overlaps(shard)) => {
                    return Err(ShardError::NotHeld);
                }
                None if slot <= stored.slot => {
                    ShardError::Pruned { oldest: stored.oldest_witnessed.max(slot + 1) }
                }
                None => ShardError::Behind,
            };
            if slot <= stored.slot
                || !matches!(timeout_at(deadline, self.published.changed()).await, Ok(Ok(())))
            {
                return Err(refusal);
            }
        }
    }

    async fn prove(self, request: Prove) -> Reply<bytes::Bytes> {
        if request.keys.len() > Prove::MOST_KEYS {
            return Err(ShardError::TooLarge);
        }
        let stored = self.reaching(request.slot).await?;
        let turn =
            timeout(PROOF_WAIT, self.proving.clone().acquire_owned()).await.or(Err(ShardError::Busy))?;
        self.on_disk(Lane::Copy, move || (stored.prove(&request), turn).0).await
    }

    async fn locate(self, Locate(sought): Locate) -> Reply<Vec<Sighting>> {
        if sought.len() > Locate::MOST {
            return Err(ShardError::TooLarge);
        }
        let stored =
            self.reaching_for_lookup(sought.iter().map(|one| one.through).max().unwrap_or(0)).await?;
        for Sought { chain, hash, .. } in &sought {
            stored.state_of(*chain, hash).ok_or(ShardError::NotHeld)?;
        }
        let finder = self.finder.clone();
        let begin = move || {
            sought
                .into_iter()
                .map(|one| finder.begin(&stored.history, &stored.dir, one))
                .collect::<Result<Vec<_>, _>>()
        };
        let searches = self.on_disk(Lane::Bulk, move || begin().map(Ok)).await?;
        try_join_all(searches.into_iter().map(|search| self.finder.finish(search))).await
    }

    async fn parts(self, request: Parts) -> Reply<Page> {
        let Parts { chain, slot, frames } = request.clone();
        let stored = self.reaching_for_lookup(slot).await?;
        let stores = |shard: &&Shard| shard.chain == chain && shard.stores_block(slot);
        let shard = *stored.shards.iter().find(stores).ok_or(ShardError::NotHeld)?;
        let read = move || blocks::read(&stored.dir, &request).inspect_err(Error::pass_over).unwrap_or(None);
        match self.on_disk(Lane::Bulk, move || Ok(Ok(read()))).await? {
            Some(page) => Ok(page),
            None if slot == 0 => Ok(Page::default()),
            None => self.recall.parts(shard, slot, frames).await,
        }
    }

    /// The store, once it has shards.
    pub fn newest(&self) -> Reply<Arc<Stored>> {
        self.published.borrow().clone().filter(|stored| !stored.shards.is_empty()).ok_or(ShardError::Behind)
    }

    /// The store, once it has `slot`. Finality reaches every node at once, so callers are often just ahead.
    async fn reaching(&self, slot: Slot) -> Reply<Arc<Stored>> {
        self.reaching_within(slot, 1, SLOT_WAIT).await
    }

    async fn reaching_for_lookup(&self, slot: Slot) -> Reply<Arc<Stored>> {
        self.reaching_within(slot, BURST_SLOTS, BURST_WAIT).await
    }

    async fn reaching_within(&self, slot: Slot, slots: Slot, wait: Duration) -> Reply<Arc<Stored>> {
        if (1..=slots).contains(&slot.saturating_sub(self.newest()?.slot)) {
            let reached =
                |stored: &Option<Arc<Stored>>| stored.as_ref().is_some_and(|stored| stored.slot >= slot);
            _ = timeout(wait, self.published.clone().wait_for(reached)).await;
        }
        self.newest()
            .and_then(|stored| if stored.slot >= slot { Ok(stored) } else { Err(ShardError::Behind) })
    }

    /// Runs a job that may wait for the disk.
    pub async fn on_disk<T: Send + 'static>(
        &self,
        lane: Lane,
        job: impl FnOnce() -> Answer<T> + Send + 'static,
    ) -> Reply<T> {
        let permit = self.lanes[lane as usize].clone().acquire_owned().await;
        let (done, answer) = oneshot::channel();
        let work = move || _ = done.send((job(), permit).0);
        match lane {
            Lane::Read | Lane::Bulk => drop(tokio::task::spawn_blocking(work)),
            Lane::Copy => self.copiers.spawn(work),
        }
        answer.await.unwrap_or(Err(Error::Panicked)).unwrap_or_else(|failure| {
            let refusal = ShardError::Failed(failure.to_string());
            _ = self.failures.try_send(failure);
            Err(refusal)
        })
    }
}
