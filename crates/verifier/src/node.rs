//! The verifier node: asks the log what is unverified, takes its share, and posts what it finds.

use crate::{
    FetchError, Invalid, Sources, Witnessed, assignment,
    chain_replay::replay_chain_on_trust,
    fetch::compute,
    replay_record,
    signers::{Signers, check_claims},
};
use flotilla_log::{Unverified, Work};
use flotilla_net::{Node, Router, ServeError};
use flotilla_protocol::{Chain, ChainSet, Links, Record, RecordHash, RecordHeader, Verdict};
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::task::JoinSet;

/// How many of the oldest unverified records are worked on at once. It bounds memory.
const RECORDS_AT_ONCE: usize = 3;
/// How many blocks of one record are fetched or replayed at once.
const BLOCKS_AT_ONCE: usize = 16;
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub async fn run(node: Node) -> Result<(), ServeError> {
    tokio::select! {
        stopped = node.serve(Router::new()) => stopped,
        never = take_work(&node) => never,
    }
}

/// What this verifier has under way for one record. Dropping it abandons that.
struct Job {
    first_seen: Instant,
    /// Chains that are being verified, or were.
    taken: ChainSet,
    replaying_whole: bool,
    tasks: JoinSet<(Task, Result<(), FetchError>)>,
}

#[derive(Clone, Copy, Debug)]
enum Task {
    Chains(ChainSet),
    Whole,
}

async fn take_work(node: &Node) -> ! {
    let sources = Sources::new(&node.net, node.cluster.clone());
    let signers = Arc::new(Signers::new((node.spec.cache_mib as usize) << 19));
    // Stuck shares move on every round. It is long enough that a healthy verifier is rarely overtaken.
    let round = Duration::from_millis(node.cluster.params.slot_ms * 3 / 2).max(Duration::from_secs(2));
    let mut jobs = HashMap::<RecordHash, Job>::new();
    let mut last: Option<Work> = None;
    loop {
        let work = sources.log.work(last.as_ref()).await;
        node.ready.set(work.is_ok());
        let Ok(work) = work else {
            tokio::time::sleep(RETRY_DELAY).await;
            continue;
        };
        metrics::gauge!("flotilla_verifier_unverified_slots").set(work.records.len() as f64);
        let records = &work.records[..work.records.len().min(RECORDS_AT_ONCE)];
        jobs.retain(|hash, _| records.iter().any(|record| record.hash == *hash));
        jobs.values_mut().for_each(Job::release_failed);

        let place = work.verifiers.iter().position(|name| *name == node.spec.name);
        for record in records {
            let idle = jobs.values().all(|job| job.tasks.is_empty());
            let job = jobs.entry(record.hash).or_insert_with(Job::new);
            let task = if record.disputed {
                // A whole replay is the last word, so it waits until it can check witnesses against known roots.
                let can_judge = record.before.is_some() || record.header.slot() == 1;
                let judged = job.replaying_whole || record.judged_by.contains(&node.spec.name);
                (can_judge && !judged).then_some(Task::Whole)
            } else {
                let rounds = if idle { job.first_seen.elapsed().div_duration_f32(round) as usize } else { 0 };
                let share =
                    |place, round| assignment::share(&record.header, place, work.verifiers.len(), round);
                let mine = place.map(|place| share(place, 0).union(share(place, rounds))).unwrap_or_default();
                let chains = mine.intersection(record.missing).difference(job.taken);
                (!chains.is_empty()).then_some(Task::Chains(chains))
            };
            if let Some(task) = task {
                job.start(task, sources.clone(), signers.clone(), record.clone());
            }
        }
        last = Some(work);
    }
}

impl Job {
    fn new() -> Self {
        Self {
            first_seen: Instant::now(),
            taken: ChainSet::EMPTY,
            replaying_whole: false,
            tasks: JoinSet::new(),
        }
    }

    fn start(&mut self, task: Task, sources: Sources, signers: Arc<Signers>, record: Unverified) {
        match task {
            Task::Chains(chains) => self.taken = self.taken.union(chains),
            Task::Whole => self.replaying_whole = true,
        }
        self.tasks.spawn(async move {
            let outcome = judge(&sources, &signers, &record, task).await;
            if let Err(error) = &outcome {
                tracing::warn!(slot = record.header.slot(), ?task, %error, "cannot verify yet");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            (task, outcome)
        });
    }

    /// Makes the work of tasks that could not finish available again.
    fn release_failed(&mut self) {
        while let Some(finished) = self.tasks.try_join_next() {
            match finished.expect("a verifier that panics must stop") {
                (_, Ok(())) => {}
                (Task::Chains(chains), Err(_)) => self.taken = self.taken.difference(chains),
                (Task::Whole, Err(_)) => self.replaying_whole = false,
            }
        }
    }
}

/// Does one task and tells the log the result.
async fn judge(
    sources: &Sources,
    signers: &Arc<Signers>,
    unverified: &Unverified,
    task: Task,
) -> Result<(), FetchError> {
    let started = Instant::now();
    let verified = match task {
        Task::Chains(chains) => verify_chains(sources, signers, unverified, chains).await,
        Task::Whole => verify_whole(sources, unverified).await,
    };
    metrics::histogram!("flotilla_verifier_task_seconds").record(started.elapsed());
    let Err(FetchError::Invalid(invalid)) = verified else { return verified };
    let slot = unverified.header.slot();
    tracing::error!(slot, ?task, %invalid, "invalid record");
    metrics::counter!("flotilla_verifier_rejections_total").increment(1);
    Ok(sources.log.reject(slot, unverified.hash, matches!(task, Task::Whole), invalid.to_string()).await?)
}

/// Posts the verdicts that it can reach, even if other chains have no witness yet.
async fn verify_chains(
    sources: &Sources,
    signers: &Arc<Signers>,
    unverified: &Unverified,
    chains: ChainSet,
) -> Result<(), FetchError> {
    let record = read_record(sources, unverified, chains).await?;
    let mut busiest_first: Vec<_> = chains.iter().collect();
    busiest_first.sort_by_key(|chain| std::cmp::Reverse(record.header.blocks[chain.index()].bytes));
    let verify = |chain| {
        let (record, params, hash) = (record.clone(), sources.cluster.params.clone(), unverified.hash);
        async move {
            let witnessed = witnessed(sources, unverified, record.clone(), chain).await?;
            let signers = signers.clone();
            let replayed = compute(move || {
                let claims = replay_chain_on_trust(&params, &record.header, &witnessed, Some(&signers))?;
                Ok::<_, Invalid>((verdict(&record.header, hash, witnessed), claims))
            });
            Ok(replayed.await?)
        }
    };
    let results: Vec<Result<_, FetchError>> =
        stream::iter(busiest_first).map(verify).buffer_unordered(BLOCKS_AT_ONCE).collect().await;

    let (mut verdicts, mut claims, mut failure) = (Vec::new(), Vec::new(), None);
    for result in results {
        match result {
            Ok((verdict, unchecked)) => {
                verdicts.push(verdict);
                claims.extend(unchecked);
            }
            Err(invalid @ FetchError::Invalid(_)) => return Err(invalid),
            Err(error) => failure = Some(error),
        }
    }
    compute(move || check_claims(&claims)).await?;
    if !verdicts.is_empty() {
        sources.log.post_verdicts(verdicts).await?;
    }
    failure.map_or(Ok(()), Err)
}

async fn verify_whole(sources: &Sources, unverified: &Unverified) -> Result<(), FetchError> {
    let (params, hash) = (sources.cluster.params.clone(), unverified.hash);
    let record = read_record(sources, unverified, params.all_chains()).await?;
    let fetches = stream::iter(params.all_chains().iter());
    let fetches = fetches.map(|chain| witnessed(sources, unverified, record.clone(), chain));
    let chains: Vec<_> = fetches.buffered(BLOCKS_AT_ONCE).try_collect().await?;
    let verdicts = compute(move || {
        replay_record(&params, &record.header, &chains)?;
        Ok::<_, Invalid>(chains.into_iter().map(|chain| verdict(&record.header, hash, chain)).collect())
    });
    Ok(sources.log.post_verdicts(verdicts.await?).await?)
}

async fn read_record(
    sources: &Sources,
    of: &Unverified,
    chains: ChainSet,
) -> Result<Arc<Record>, FetchError> {
    Ok(sources.log.read_record(of.header.slot(), of.hash, chains).await?.into())
}

async fn witnessed(
    sources: &Sources,
    unverified: &Unverified,
    record: Arc<Record>,
    chain: Chain,
) -> Result<Witnessed, FetchError> {
    let transactions = record.header.blocks[chain.index()].totals.home;
    let previous = unverified.before.as_ref().map(|roots| roots[chain.index()].clone());
    let (witnessed, witnesses) = sources.witnessed(record, chain, previous).await?;
    let bytes = witnesses.iter().map(|witness| witness.len() as u64).sum();
    metrics::counter!("flotilla_verifier_witness_bytes_total").increment(bytes);
    metrics::counter!("flotilla_verifier_transactions_total").increment(transactions);
    Ok(witnessed)
}

fn verdict(header: &RecordHeader, record: RecordHash, Witnessed { block, roots, .. }: Witnessed) -> Verdict {
    Verdict { slot: header.slot(), record, chain: block.chain, roots, links: Links::of(&block.parts) }
}
