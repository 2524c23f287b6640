//! One piece of a verifier's work: fetching and replaying some of a record, and telling the log the result.
//!
//! No step has a time limit but single requests, so a slow replay ends in the same finding as a quick one.

use crate::{
    Block, Claim, FetchError, Invalid, Segment, Signers, Sources, Witnessed, check_claims, replay_chain,
    replay_record,
    report::Obstacles,
    room::{Held, Needs, Room},
    segment::{self, segments},
    signers::MOST_IN_BATCH,
    spread::spread,
};
use flotilla_log::Unverified;
use flotilla_machine::Env;
use flotilla_net::Peer;
use flotilla_protocol::{Chain, ChainSet, Links, Record, Verdict};
use futures::{StreamExt, TryStreamExt, future::try_join, stream};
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
    pub signers: Arc<Signers>,
    /// For records as they are stored. It is always taken first.
    pub stored: Room,
    /// For unpacked blocks and their witnesses.
    pub room: Room,
}

pub(crate) async fn judge(
    Shared { sources, signers, stored, room }: &Shared,
    unverified: &Unverified,
    task: Task,
    helpers: &Helpers,
    obstacles: &Obstacles,
) -> Result<(), FetchError> {
    let (started, slot) = (Instant::now(), unverified.header.slot());
    let chains = match task {
        Task::Chains(chains) => chains,
        Task::Whole => sources.cluster.params.all_chains(),
    };
    let blocks = chains.iter().filter_map(|chain| unverified.header.blocks.get(chain.index()));
    let _stored = stored.take(blocks.map(|block| block.bytes).sum()).await;
    let record = sources.log.read_record(slot, unverified.hash, chains).await?.into();
    obstacles.clear(None);
    let case = Case { sources, room, unverified, record, helpers, obstacles };
    let finding = match task {
        Task::Chains(chains) => case.verify_chains(chains, signers).await?,
        Task::Whole => case.verify_whole(chains).await?,
    };
    metrics::histogram!("flotilla_verifier_task_seconds").record(started.elapsed());
    let Err(invalid) = finding else { return Ok(()) };
    tracing::error!(slot, ?task, %invalid, "invalid record");
    metrics::counter!("flotilla_verifier_rejections_total").increment(1);
    Ok(sources.log.reject(slot, unverified.hash, matches!(task, Task::Whole), invalid).await?)
}

/// A verdict that may be given once its block has replayed and these claims are found to hold.
struct Pending {
    verdict: Verdict,
    claims: Vec<Claim>,
}

struct Case<'a> {
    sources: &'a Sources,
    room: &'a Room,
    unverified: &'a Unverified,
    record: Arc<Record>,
    helpers: &'a Helpers,
    obstacles: &'a Obstacles,
}

impl Case<'_> {
    /// Posts the verdicts that it can reach, even if other chains have no witness yet.
    async fn verify_chains(
        &self,
        chains: ChainSet,
        signers: &Arc<Signers>,
    ) -> Result<Finding<()>, FetchError> {
        let mut busiest_first: Vec<_> = chains.iter().collect();
        busiest_first.sort_by_key(|chain| Reverse(self.record.header.blocks[chain.index()].bytes));
        let results = stream::iter(busiest_first).map(|chain| self.verify_chain(chain, signers.clone()));
        let mut results = results.buffer_unordered(BLOCKS_AT_ONCE);
        let (mut verdicts, mut claims, mut failure) = (Vec::new(), Vec::new(), None);
        let mut posts = stream::FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(posted) = posts.next() => if let Err(invalid) = posted? {
                    return Ok(Err(invalid));
                },
                result = results.next() => match result {
                    Some(Ok(Ok(Pending { verdict, claims: unchecked }))) => {
                        verdicts.push(verdict);
                        claims.extend(unchecked);
                    }
                    Some(Ok(Err(invalid))) => return Ok(Err(invalid)),
                    Some(Err(error)) => failure = Some(error),
                    None => break,
                },
                () = tokio::time::sleep(VERDICT_WAIT), if !verdicts.is_empty() => {
                    posts.push(self.post(take(&mut verdicts), take(&mut claims)));
                }
            }
        }
        posts.extend((!verdicts.is_empty()).then(|| self.post(verdicts, claims)));
        while let Some(finding) = posts.try_next().await? {
            if finding.is_err() {
                return Ok(finding);
            }
        }
        failure.map_or(Ok(Ok(())), Err)
    }

    /// Gives the verdicts if their claims hold.
    async fn post(&self, verdicts: Vec<Verdict>, claims: Vec<Claim>) -> Result<Finding<()>, FetchError> {
        if let Err(invalid) = self.sources.compute(move || check_claims(&claims)).await {
            return Ok(Err(invalid));
        }
        Ok(Ok(self.sources.log.post_share(verdicts).await?))
    }

    async fn verify_chain(
        &self,
        chain: Chain,
        signers: Arc<Signers>,
    ) -> Result<Finding<Pending>, FetchError> {
        let (params, header) = (self.sources.cluster.params.clone(), self.record.header.clone());
        let (block, room) = match self.decode_in_turn(chain).await {
            Ok(decoded) => decoded,
            Err(invalid) => return Ok(Err(invalid)),
        };
        if let Some(helpers) = self.helpers.get(&chain) {
            return Ok(match self.prepare(block, |_| Ok(Vec::new())).await? {
                Ok((witnessed, pending)) => {
                    self.verify_segments(witnessed, signers, helpers).await.map(|()| pending)
                }
                Err(invalid) => Err(invalid),
            });
        }
        let prepared =
            self.prepare(block, move |block| block.check_signers(Some(&signers), params.chain_ids)).await?;
        let replay = move || {
            let (witnessed, pending) = prepared?;
            let replayed = replay_chain(&params, &header, &witnessed);
            // Freeing a large block takes a while, and its verdict need not wait.
            rayon::spawn_fifo(move || drop((witnessed, room)));
            replayed.map(|()| pending)
        };
        Ok(self.sources.compute(replay).await)
    }

    /// Checks the signatures and replays the block, with help.
    async fn verify_segments(
        &self,
        witnessed: Witnessed,
        signers: Arc<Signers>,
        helpers: &[(Peer, usize)],
    ) -> Finding<()> {
        let (witnessed, params) = (Arc::new(witnessed), &self.sources.cluster.params);
        let verify = |places| {
            let (witnessed, signers, env) =
                (witnessed.clone(), signers.clone(), Env::new(params, &self.record.header.env));
            self.sources.compute(move || segment::verify(witnessed.frames(), places, &env, &signers))
        };
        let slot = Duration::from_millis(params.slot_ms);
        let patience = (2 * slot).max(LEAST_PATIENCE);
        let lend = |helper: &Peer, places: Range<usize>| {
            let (helper, record, witnessed) = (helper.clone(), self.record.clone(), witnessed.clone());
            async move {
                let cut = self.sources.compute(move || Segment::cut(&record, &witnessed, places));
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
        let segments = segments(&witnessed.block.parts, slot / SEGMENTS_IN_SLOT);
        spread(segments, (at_once(self.sources.threads()), verify), (helpers.collect(), lend)).await
    }

    /// Recovers every signature, and so leaves no claims.
    async fn verify_whole(&self, chains: ChainSet) -> Result<Finding<()>, FetchError> {
        let (params, header) = (self.sources.cluster.params.clone(), self.record.header.clone());
        // It holds every block at once.
        let _room = self.room.take(u64::MAX).await;
        let preparing = stream::iter(chains.iter()).map(|chain| async move {
            match self.decode(chain).await {
                Ok(block) => {
                    self.prepare(block, move |block| block.check_signers(None, params.chain_ids)).await
                }
                Err(invalid) => Ok(Err(invalid)),
            }
        });
        let prepared: Vec<_> = preparing.buffered(BLOCKS_AT_ONCE).try_collect().await?;
        let replay = move || {
            let (chains, pending): (Vec<_>, Vec<_>) = prepared.into_iter().collect::<Finding<_>>()?;
            replay_record(&params, &header, &chains)?;
            Ok(pending.into_iter().map(|pending| pending.verdict).collect())
        };
        Ok(match self.sources.compute(replay).await {
            Ok(verdicts) => Ok(self.sources.log.post_verdicts(verdicts).await?),
            Err(invalid) => Err(invalid),
        })
    }

    async fn decode_in_turn(&self, chain: Chain) -> Finding<(Block, Held)> {
        let (room, record) = (self.room.clone(), self.record.clone());
        match self.sources.compute(move || Block::decode_in(&room, &record, chain)).await? {
            Ok(decoded) => Ok(decoded),
            Err(Needs(bytes)) => {
                let held = self.room.take(bytes).await;
                Ok((self.decode(chain).await?, held))
            }
        }
    }

    async fn decode(&self, chain: Chain) -> Finding<Block> {
        let record = self.record.clone();
        self.sources.compute(move || Block::decode(&record, chain)).await
    }

    /// Gets a block ready to replay. All that needs no witness is done
    /// while the chain nodes are making those.
    async fn prepare(
        &self,
        mut block: Block,
        check_signers: impl FnOnce(&mut Block) -> Finding<Vec<Claim>> + Send + 'static,
    ) -> Result<Finding<(Witnessed, Pending)>, FetchError> {
        let (slot, hash, chain) = (self.record.header.slot(), self.unverified.hash, block.chain);
        let read = self.sources.compute(move || {
            let mut claims = check_signers(&mut block)?;
            // Fewer are cheaper to check together with other chains'.
            if claims.len() >= MOST_IN_BATCH {
                check_claims(&take(&mut claims))?;
            }
            Ok((Links::of(&block.parts), claims, block))
        });
        // However long a chain node takes, the work done so far is kept.
        let retry = |error: &FetchError| {
            self.obstacles.note(error);
            error.is_early()
        };
        // A finding stands even if no witness comes.
        let offers = async { Ok(self.sources.offers(slot, hash, chain, retry).await) };
        let ((links, claims, block), offers) = match try_join(read, offers).await {
            Ok(both) => both,
            Err(invalid) => return Ok(Err(invalid)),
        };
        let previous = self.unverified.before.as_ref().map(|roots| roots[chain.index()].clone());
        let (witnessed, witnesses) = self.sources.witnessed(block, offers?, previous).await?;
        self.obstacles.clear(Some(chain));

        let bytes = witnesses.iter().map(|witness| witness.len() as u64).sum();
        let transactions = self.record.header.blocks[chain.index()].totals.home;
        metrics::counter!("flotilla_verifier_witness_bytes_total").increment(bytes);
        metrics::counter!("flotilla_verifier_transactions_total").increment(transactions);
        let verdict = Verdict { slot, record: hash, chain, roots: witnessed.roots.clone(), links };
        Ok(Ok((witnessed, Pending { verdict, claims })))
    }
}
