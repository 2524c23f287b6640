//! One piece of a verifier's work: fetching and replaying some of a record, and telling the log the result.
//!
//! No step has a time limit but single requests, so a slow replay ends in the same finding as a quick one.

use crate::{
    Block, Fault, FetchError, Invalid, Recovery, Segment, Sources, Witnessed, replay_chain, replay_record,
    report::Obstacles,
    room::{Held, Needs, Room},
    segment::segments,
    spread::spread,
};
use flotilla_log::{LogError, RecordReader, Unverified};
use flotilla_machine::Env;
use flotilla_net::Peer;
use flotilla_protocol::{Chain, ChainSet, FailedEntry, Links, Record, Rules, Verdict};
use futures::{FutureExt, StreamExt, TryStreamExt, future::join, stream};
use std::{
    cmp::Reverse,
    collections::BTreeMap,
    mem::take,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

/// How many blocks of one record are fetched or replayed at once.
const BLOCKS_AT_ONCE: usize = 32;
/// Blocks whose turns fall in the same such fraction of a slot are read together.
const READS_IN_SLOT: u128 = 10;
/// A segment is this fraction of a slot on one core: enough for a batch of signatures, and little to wait for.
const SEGMENTS_IN_SLOT: u32 = 5;
/// Verdicts are posted together, but wait no longer than this for the next. Its shard may be out of reach.
const VERDICT_WAIT: Duration = Duration::from_secs(1);
/// A helper has two slots for a segment, and at least this.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);

/// For each block that is too large for one verifier: others that have time for it, with their threads.
pub(crate) type Helpers = BTreeMap<Chain, Vec<(Peer, usize)>>;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Task {
    Chains(ChainSet),
    Whole,
}

/// What the record itself shows, as against a [`FetchError`], which shows nothing.
type Finding<T> = Result<T, Invalid>;

/// What all of a verifier's tasks use.
pub(crate) struct Shared {
    pub sources: Sources,
    /// For records as they are stored. It is always taken first.
    pub stored: Room,
    /// For unpacked blocks and their witnesses.
    pub room: Room,
}

/// Blocks' turns count from `seen_at`, so those taken over from another verifier do not wait for theirs again.
pub(crate) async fn judge(
    Shared { sources, stored, room }: &Shared,
    unverified: &Unverified,
    seen_at: tokio::time::Instant,
    task: Task,
    helpers: &Helpers,
    obstacles: &Obstacles,
) -> Result<(), FetchError> {
    let (started, slot) = (Instant::now(), unverified.header.slot());
    let chains = match task {
        Task::Chains(chains) => chains,
        Task::Whole => sources.cluster.params.all_chains(),
    };
    let (header, is_late) = (&unverified.header, unverified.before.is_none());
    sources.workers.begin(slot, header.bytes(sources.cluster.params.all_chains()), is_late);
    let _stored = stored.take(header.bytes(chains)).await;
    let case = Case { sources, room, unverified, helpers, obstacles };
    let finding = match task {
        Task::Chains(chains) => case.verify_chains(chains, seen_at, is_late).await?,
        Task::Whole => case.verify_whole(chains).await?,
    };
    metrics::histogram!("flotilla_verifier_task_seconds").record(started.elapsed());
    let Err(invalid) = finding else { return Ok(()) };
    tracing::error!(slot, ?task, %invalid, "invalid record");
    metrics::counter!("flotilla_verifier_rejections_total").increment(1);
    Ok(sources.log.reject(slot, unverified.hash, matches!(task, Task::Whole), invalid).await?)
}

struct Case<'a> {
    sources: &'a Sources,
    room: &'a Room,
    unverified: &'a Unverified,
    helpers: &'a Helpers,
    obstacles: &'a Obstacles,
}

impl Case<'_> {
    /// Posts the verdicts that it can reach, even if other chains have no witness yet.
    async fn verify_chains(
        &self,
        chains: ChainSet,
        seen_at: tokio::time::Instant,
        is_late: bool,
    ) -> Result<Finding<()>, FetchError> {
        let header = &self.unverified.header;
        let turn = |chain| if is_late { Duration::ZERO } else { self.sources.log.turn(header, chain) };
        let mut busiest_first = Vec::from_iter(chains.iter().map(|chain| (chain, turn(chain))));
        busiest_first.sort_by_key(|(chain, _)| Reverse(header.blocks[chain.index()].bytes));
        let round = |turn: Duration| {
            turn.as_millis() * READS_IN_SLOT / u128::from(self.sources.cluster.params.slot_ms)
        };
        let mut results = Vec::new();
        for together in busiest_first.chunk_by(|a, b| round(a.1) == round(b.1)) {
            let (chains, turn) = (together.iter().map(|(chain, _)| *chain).collect(), together[0].1);
            let read = async move {
                if !turn.is_zero() {
                    tokio::time::sleep_until(seen_at + turn).await;
                }
                self.read(chains).await
            };
            let record = read.boxed().shared();
            results
                .extend(together.iter().map(|(chain, _)| self.verify_chain(*chain, record.clone()).boxed()));
        }
        let mut results = stream::iter(results).buffer_unordered(BLOCKS_AT_ONCE);
        let (mut verdicts, mut failure) = (Vec::new(), None);
        let mut posts = stream::FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(posted) = posts.next() => posted?,
                result = results.next() => match result {
                    Some(Ok(Ok(verdict))) => verdicts.push(verdict),
                    Some(Ok(Err(invalid))) => return Ok(Err(invalid)),
                    Some(Err(error)) => failure = Some(error),
                    None => break,
                },
                () = tokio::time::sleep(VERDICT_WAIT), if !verdicts.is_empty() => {
                    posts.push(self.sources.log.post_share(take(&mut verdicts)));
                }
            }
        }
        posts.extend((!verdicts.is_empty()).then(|| self.sources.log.post_share(verdicts)));
        posts.try_collect::<()>().await?;
        failure.map_or(Ok(Ok(())), Err)
    }

    async fn read(&self, chains: ChainSet) -> Result<Arc<Record>, LogError> {
        let record =
            RecordReader::new(self.sources.log.clone()).read(&self.unverified.header, chains).await?;
        self.obstacles.clear(None);
        Ok(record.into())
    }

    async fn verify_chain(
        &self,
        chain: Chain,
        record: impl Future<Output = Result<Arc<Record>, LogError>>,
    ) -> Result<Finding<Verdict>, FetchError> {
        let (params, record) = (self.sources.cluster.params.clone(), record.await?);
        let (block, room) = match self.decode_in_turn(&record, chain).await {
            Ok(decoded) => decoded,
            Err(invalid) => return Ok(Err(invalid)),
        };
        let witnessed = match self.witness(&record, block).await? {
            Ok(witnessed) => Arc::new(witnessed),
            Err(invalid) => return Ok(Err(invalid)),
        };
        let (header, shared) = (record.header.clone(), witnessed.clone());
        let links = match self.helpers.get(&chain) {
            Some(helpers) => {
                let links = self.sources.compute(move || shared.block.links());
                let (replayed, links) = join(self.verify_segments(&witnessed, helpers), links).await;
                replayed.and(links)
            }
            None => {
                self.sources.compute(move || replay_chain(&params, &header, &shared, Recovery::Lanes)).await
            }
        };
        let found = links.map(|links| {
            (verdict(self.unverified, &witnessed, links), witnessed.block.failed_entries().to_vec())
        });
        // Freeing a large block takes a while, and its verdict need not wait.
        self.sources.workers.pool().spawn_fifo(move || drop((witnessed, room)));
        self.if_owed(found).await
    }

    /// A verdict stands only if a redo was owed these failed entries of its blocks. A replay cannot show that.
    async fn if_owed<T>(&self, found: Finding<(T, Vec<FailedEntry>)>) -> Result<Finding<T>, FetchError> {
        let header = &self.unverified.header;
        Ok(match found {
            Ok((verdict, failed)) if header.env.rules >= Rules::V6 => {
                let unowed = self.sources.log.unowed(header.slot(), failed).await?;
                let first = unowed.into_iter().min_by_key(|entry| entry.hash);
                first.map_or(Ok(verdict), |entry| Err(Fault::NotOwed(entry.hash).on(entry.home)))
            }
            found => found.map(|(verdict, _)| verdict),
        })
    }

    /// Checks the signatures and replays the block, with help.
    async fn verify_segments(&self, witnessed: &Arc<Witnessed>, helpers: &[(Peer, usize)]) -> Finding<()> {
        let (header, params) = (&self.unverified.header, &self.sources.cluster.params);
        let verify = |places| {
            let (witnessed, env) = (witnessed.clone(), Env::new(params, &header.env));
            self.sources.compute(move || witnessed.frames().replay(&env, places, Recovery::Lanes).map(drop))
        };
        let slot = Duration::from_millis(params.slot_ms);
        let patience = (2 * slot).max(LEAST_PATIENCE);
        let lend = |helper: &Peer, places: Range<usize>| {
            let (helper, header, witnessed) = (helper.clone(), header.clone(), witnessed.clone());
            async move {
                let cut = self.sources.compute(move || Segment::cut(&header, &witnessed, places));
                let Some(segment) = cut.await else { return false };
                let answer = helper.call(&segment, patience).await;
                if answer != Ok(true) {
                    tracing::warn!(helper = helper.name(), ?answer, "a segment comes back unverified");
                }
                answer == Ok(true)
            }
        };
        // One segment keeps about three threads busy, and another covers the time between two.
        let at_once = |threads: usize| threads / 3 + 2;
        let helpers = helpers.iter().flat_map(|(peer, threads)| vec![peer.clone(); at_once(*threads)]);
        let segments = segments(&witnessed.block, slot / SEGMENTS_IN_SLOT);
        spread(segments, (at_once(self.sources.threads()), verify), (helpers.collect(), lend)).await
    }

    async fn verify_whole(&self, chains: ChainSet) -> Result<Finding<()>, FetchError> {
        let (params, unverified) = (self.sources.cluster.params.clone(), self.unverified.clone());
        let record = &self.read(chains).await?;
        // It holds every block at once.
        let _room = self.room.take(u64::MAX).await;
        let preparing = stream::iter(chains.iter()).map(|chain| async move {
            match self.decode(record, chain).await {
                Ok(block) => self.witness(record, block).await,
                Err(invalid) => Ok(Err(invalid)),
            }
        });
        let prepared: Vec<_> = preparing.buffered(BLOCKS_AT_ONCE).try_collect().await?;
        let replay = move || {
            let chains: Vec<_> = prepared.into_iter().collect::<Finding<_>>()?;
            let links = replay_record(&params, &unverified.header, &chains)?;
            let verdicts = chains.iter().zip(links).map(|(chain, links)| verdict(&unverified, chain, links));
            let failed = chains.iter().flat_map(|chain| chain.block.failed_entries()).copied();
            Ok((verdicts.collect(), failed.collect()))
        };
        Ok(match self.if_owed(self.sources.compute(replay).await).await? {
            Ok(verdicts) => Ok(self.sources.log.post_verdicts(verdicts).await?),
            Err(invalid) => Err(invalid),
        })
    }

    async fn decode_in_turn(&self, record: &Arc<Record>, chain: Chain) -> Finding<(Block, Held)> {
        let (room, shared) = (self.room.clone(), record.clone());
        match self.sources.compute(move || Block::decode_in(&room, &shared, chain)).await? {
            Ok(decoded) => Ok(decoded),
            Err(Needs(bytes)) => {
                let held = self.room.take(bytes).await;
                Ok((self.decode(record, chain).await?, held))
            }
        }
    }

    async fn decode(&self, record: &Arc<Record>, chain: Chain) -> Finding<Block> {
        let record = record.clone();
        self.sources.compute(move || Block::decode(&record, chain)).await
    }

    /// Gets a block ready to replay.
    async fn witness(&self, record: &Arc<Record>, block: Block) -> Result<Finding<Witnessed>, FetchError> {
        let (slot, hash, chain) = (record.header.slot(), self.unverified.hash, block.chain);
        // However long a chain node takes, the work done so far is kept.
        let retry = |error: &FetchError| {
            self.obstacles.note(error);
            error.is_early()
        };
        let offers = self.sources.offers(slot, hash, chain, retry).await?;
        let previous = self.unverified.before.as_ref().map(|roots| roots[chain.index()].clone());
        let (witnessed, witnesses) = match self.sources.witnessed(block, offers, previous).await {
            Ok(opened) => opened,
            // Chain nodes leave out the keys of a part that does not decode.
            Err(error) => {
                let record = record.clone();
                let checked = self.sources.compute(move || Block::decode(&record, chain)?.links()).await;
                return checked.map_or_else(|invalid| Ok(Err(invalid)), |_| Err(error));
            }
        };
        self.obstacles.clear(Some(chain));

        let bytes = witnesses.iter().map(|witness| witness.len() as u64).sum();
        metrics::counter!("flotilla_verifier_witness_bytes_total").increment(bytes);
        metrics::counter!("flotilla_verifier_transactions_total").increment(witnessed.block.totals.home);
        Ok(Ok(witnessed))
    }
}

fn verdict(Unverified { header, hash, .. }: &Unverified, witnessed: &Witnessed, links: Links) -> Verdict {
    Verdict {
        slot: header.slot(),
        record: *hash,
        chain: witnessed.block.chain,
        roots: witnessed.roots.clone(),
        links,
    }
}
