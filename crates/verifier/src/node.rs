//! The verifier node: asks the log for leases on unverified chains, and posts what it finds.

use crate::{
    FetchError, GetReport, Report, Segment, Sources, assignment,
    fetch::RETRY_DELAY,
    report::Obstacles,
    room::Room,
    task::{Helpers, Shared, Task, judge},
};
use flotilla_log::{Unverified, Work, Workload};
use flotilla_net::{Node, Router, ServeError};
use flotilla_protocol::{
    ChainSet, MAX_SLOT_BYTES, MAX_SLOT_FOOTPRINT, RecordHash, UnknownRules, cluster::Role,
};
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::watch, task::JoinSet};

/// A silent shard takes 20 s to show again, so this must be long enough to make up for that.
const STUCK_MEMORY: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Serve(#[from] ServeError),
    #[error(transparent)]
    Rules(#[from] UnknownRules),
    #[error(transparent)]
    OtherHistory(#[from] flotilla_log::OtherHistory),
}

pub async fn run(node: Node) -> Result<(), Error> {
    let (reporter, report) = watch::channel(None);
    let sources =
        Sources::with(&node.net, node.cluster.clone(), flotilla_log::LogClient::of(&node), node.spec.threads);
    let shared =
        Arc::new(Shared { sources, stored: Room::new(MAX_SLOT_BYTES), room: Room::new(MAX_SLOT_FOOTPRINT) });
    let (helping, log) = (shared.clone(), shared.sources.log.clone());
    let router = Router::new()
        .route_operator(move |GetReport| std::future::ready(report.borrow().clone()))
        .route_role(Role::Verifier, move |_, segment| help(helping.clone(), segment));
    let give_up_leases = log.work(None, Workload { is_stopping: true, ..Workload::default() });
    tokio::select! {
        never = node.ready.on_stop(give_up_leases) => match never {},
        stopped = node.serve(router) => Ok(stopped?),
        unknown = take_work(&node, shared, reporter) => Err(unknown.into()),
        // What it knows of the placement would be of the old history.
        other = log.watch_history() => Err(other.into()),
    }
}

async fn help(shared: Arc<Shared>, segment: Segment) -> bool {
    let (cluster, room) = (shared.sources.cluster.clone(), shared.room.clone());
    let replays = shared.sources.compute(move || segment.replays_in(&room, &cluster.params)).await;
    metrics::counter!("flotilla_verifier_helped_segments_total").increment(replays.into());
    replays
}

/// What this verifier has under way for one record. Dropping it abandons that.
struct Job {
    seen_at: tokio::time::Instant,
    /// Chains that are being verified, or were.
    taken: ChainSet,
    replaying_whole: bool,
    obstacles: Obstacles,
    /// Each gives the time that it took.
    tasks: JoinSet<(Task, Result<Duration, FetchError>)>,
}

/// Ends only at a record whose rules this release lacks, since it would call that invalid.
async fn take_work(
    node: &Node,
    shared: Arc<Shared>,
    reporter: watch::Sender<Option<Report>>,
) -> UnknownRules {
    let slot = Duration::from_millis(node.cluster.params.slot_ms);
    let other = |name: &str| node.net.roster.get(name).filter(|_| name != node.spec.name);
    let mut jobs = BTreeMap::<RecordHash, Job>::new();
    let mut last: Option<Work> = None;
    let [has_log] = node.ready.require(["log"]);
    let (mut stuck, mut last_finished) = (Stuck::default(), None);
    loop {
        let begun = jobs.iter().map(|(hash, job)| (*hash, job.taken)).collect();
        let workload = Workload {
            begun,
            last_finished,
            is_stuck: stuck.is_stuck(&jobs, Instant::now()),
            is_stopping: node.ready.is_stopping(),
        };
        let work = shared.sources.log.work(last.as_ref(), workload).await;
        has_log.set(work.as_ref().err().map(ToString::to_string));
        let Ok(work) = work else {
            tokio::time::sleep(RETRY_DELAY).await;
            continue;
        };
        shared.sources.shards.reach_placement(work.placement).await;
        metrics::gauge!("flotilla_verifier_unverified_slots").set(work.records.len() as f64);
        let records = &work.records;
        if let Err(unknown) = records.iter().try_for_each(|record| record.header.env.rules.check()) {
            return unknown;
        }
        for record in last.iter().flat_map(|work| &work.records) {
            last_finished = jobs.get_mut(&record.hash).and_then(|job| job.collect(record)).or(last_finished);
        }
        jobs.retain(|hash, _| records.iter().any(|record| record.hash == *hash));

        let others = work
            .verifiers
            .iter()
            .filter_map(|(name, cores)| Some((node.net.peer(&other(name)?), usize::from(*cores))));
        let others = Vec::from_iter(others.take(assignment::MOST_HELPERS));
        let all_cores = work.verifiers.iter().map(|(_, cores)| usize::from(*cores)).sum();
        for (record, leased) in records.iter().zip(&work.leased) {
            let job = jobs.entry(record.hash).or_default();
            let task = if record.disputed {
                // A whole replay is the last word, so it waits until it can check witnesses against known roots.
                let can_judge = record.before.is_some() || record.header.slot() == 1;
                let judged = job.replaying_whole || record.judged_by.contains(&node.spec.name);
                (can_judge && !judged).then_some(Task::Whole)
            } else {
                let chains = leased.difference(job.taken);
                (!chains.is_empty()).then_some(Task::Chains(chains))
            };
            if let Some(task) = task {
                let needs_help = |chain: &_| {
                    !others.is_empty()
                        && assignment::needs_help(record, *chain, node.spec.threads, all_cores, slot)
                };
                let helpers = leased.iter().filter(needs_help).map(|chain| (chain, others.clone()));
                job.start(task, helpers.collect(), shared.clone(), record.clone());
            }
        }
        reporter.send_replace(records.first().map(|oldest| jobs[&oldest.hash].report(oldest)));
        last = Some(work);
    }
}

/// When a verifier last lacked a shard.
#[derive(Default)]
struct Stuck(Option<Instant>);

impl Stuck {
    fn is_stuck(&mut self, jobs: &BTreeMap<RecordHash, Job>, now: Instant) -> bool {
        if jobs.values().any(|job| job.obstacles.lacks_a_shard()) {
            self.0 = Some(now);
        }
        self.0.is_some_and(|since| now < since + STUCK_MEMORY)
    }
}

impl Default for Job {
    fn default() -> Self {
        let (taken, replaying_whole, obstacles, tasks) = Default::default();
        Self { seen_at: tokio::time::Instant::now(), taken, replaying_whole, obstacles, tasks }
    }
}

impl Job {
    fn start(&mut self, task: Task, helpers: Helpers, shared: Arc<Shared>, record: Unverified) {
        match task {
            Task::Chains(chains) => self.taken = self.taken.union(chains),
            Task::Whole => self.replaying_whole = true,
        }
        let (seen_at, obstacles) = (self.seen_at, self.obstacles.clone());
        self.tasks.spawn(async move {
            let began = Instant::now();
            let outcome = judge(&shared, &record, seen_at, task, &helpers, &obstacles).await;
            if let Err(error) = &outcome {
                obstacles.note(error);
                tracing::warn!(slot = record.header.slot(), ?task, %error, "cannot verify yet");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            (task, outcome.map(|()| began.elapsed()))
        });
    }

    fn report(&self, record: &Unverified) -> Report {
        Report {
            slot: record.header.slot(),
            missing: record.missing,
            disputed: record.disputed,
            working: !self.tasks.is_empty(),
            obstacles: self.obstacles.list(),
        }
    }

    /// Makes the work of tasks that could not finish available again. Gives the cost and time of one that did.
    fn collect(&mut self, record: &Unverified) -> Option<(Duration, Duration)> {
        let mut timed = None;
        while let Some(finished) = self.tasks.try_join_next() {
            match finished.expect("a verifier that panics must stop") {
                (Task::Chains(chains), Ok(time)) => timed = Some((record.cost(chains), time)),
                (Task::Whole, Ok(_)) => {}
                (Task::Chains(chains), Err(_)) => self.taken = self.taken.difference(chains),
                (Task::Whole, Err(_)) => self.replaying_whole = false,
            }
        }
        timed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::{Chain, Shard, rpc::shard::ShardError};
    use flotilla_view::FetchError::{NoCopy, Refused};

    #[tokio::test]
    async fn a_verifier_that_is_stuck_on_a_shard_covers_for_others_and_one_that_is_busy_does_not() {
        let (mut job, chain) = (Job::default(), Chain::new(1).unwrap());
        job.tasks.spawn(std::future::pending());
        let (obstacles, shard) = (job.obstacles.clone(), Shard::of_block(chain, 0, 1));
        let jobs = BTreeMap::from([(RecordHash::ZERO, job)]);
        let (mut stuck, now) = (Stuck::default(), Instant::now());
        assert!(!stuck.is_stuck(&jobs, now));
        obstacles
            .note(&FetchError::Witness(shard, Refused { node: "chain-0".into(), error: ShardError::Behind }));
        assert!(!stuck.is_stuck(&jobs, now), "its witness is only late");
        obstacles.note(&FetchError::Witness(shard, NoCopy(shard)));
        assert!(stuck.is_stuck(&jobs, now));
        obstacles.clear(Some(chain));
        assert!(stuck.is_stuck(&jobs, now + STUCK_MEMORY / 2));
        assert!(!stuck.is_stuck(&jobs, now + STUCK_MEMORY));
    }
}
