//! The verifier node: asks the log what is unverified, takes its share, and posts what it finds.

use crate::{
    FetchError, GetReport, Report, Signers, Sources, assignment,
    fetch::RETRY_DELAY,
    report::Obstacles,
    room::Room,
    task::{Shared, Task, judge},
};
use flotilla_log::{Unverified, Work};
use flotilla_net::{Node, Router, ServeError};
use flotilla_protocol::{ChainSet, RecordHash, UnknownRules};
use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::watch, task::JoinSet};

/// How many of the oldest unverified records are worked on at once. With the [`Room`], it bounds memory.
const RECORDS_AT_ONCE: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Serve(#[from] ServeError),
    #[error(transparent)]
    Rules(#[from] UnknownRules),
}

pub async fn run(node: Node) -> Result<(), Error> {
    let (reporter, report) = watch::channel(None);
    let router = Router::new().route_operator(move |GetReport| std::future::ready(report.borrow().clone()));
    tokio::select! {
        stopped = node.serve(router) => Ok(stopped?),
        unknown = take_work(&node, reporter) => Err(unknown.into()),
    }
}

/// What this verifier has under way for one record. Dropping it abandons that.
struct Job {
    first_seen: Instant,
    /// Chains that are being verified, or were.
    taken: ChainSet,
    replaying_whole: bool,
    obstacles: Obstacles,
    tasks: JoinSet<(Task, Result<(), FetchError>)>,
}

/// Ends only at a record whose rules this release lacks, since it would call that invalid.
async fn take_work(node: &Node, reporter: watch::Sender<Option<Report>>) -> UnknownRules {
    let sources = Sources::new(&node.net, node.cluster.clone());
    let signers = Arc::new(Signers::new((node.spec.cache_mib as usize) << 19));
    let shared = Arc::new(Shared { sources, signers, room: Room::new() });
    let least_round = Duration::from_millis(node.cluster.params.slot_ms * 3 / 2).max(Duration::from_secs(2));
    let mut jobs = HashMap::<RecordHash, Job>::new();
    let mut last: Option<Work> = None;
    loop {
        let work = shared.sources.log.work(last.as_ref()).await;
        node.ready.set(work.is_ok());
        let Ok(work) = work else {
            tokio::time::sleep(RETRY_DELAY).await;
            continue;
        };
        metrics::gauge!("flotilla_verifier_unverified_slots").set(work.records.len() as f64);
        let records = &work.records[..work.records.len().min(RECORDS_AT_ONCE)];
        if let Err(unknown) = records.iter().try_for_each(|record| record.header.env.rules.check()) {
            return unknown;
        }
        jobs.retain(|hash, _| records.iter().any(|record| record.hash == *hash));
        jobs.values_mut().for_each(Job::release_failed);

        let place = work.verifiers.iter().position(|(name, _)| *name == node.spec.name);
        let cores: Vec<_> = work.verifiers.iter().map(|(_, cores)| *cores).collect();
        for record in records {
            let idle = jobs.values().all(|job| job.tasks.is_empty());
            let job = jobs.entry(record.hash).or_insert_with(Job::new);
            let task = if record.disputed {
                // A whole replay is the last word, so it waits until it can check witnesses against known roots.
                let can_judge = record.before.is_some() || record.header.slot() == 1;
                let judged = job.replaying_whole || record.judged_by.contains(&node.spec.name);
                (can_judge && !judged).then_some(Task::Whole)
            } else {
                // Stuck shares move on every round. It is long enough that a healthy verifier is rarely overtaken.
                let round = least_round + assignment::longest(&record.header, &cores).min(2 * least_round);
                let rounds = if idle { job.first_seen.elapsed().div_duration_f32(round) as usize } else { 0 };
                let share = |place, round| assignment::share(&record.header, place, &cores, round);
                let mine = place.map(|place| share(place, 0).union(share(place, rounds))).unwrap_or_default();
                let chains = mine.intersection(record.missing).difference(job.taken);
                (!chains.is_empty()).then_some(Task::Chains(chains))
            };
            if let Some(task) = task {
                job.start(task, shared.clone(), record.clone());
            }
        }
        reporter.send_replace(records.first().map(|oldest| jobs[&oldest.hash].report(oldest)));
        last = Some(work);
    }
}

impl Job {
    fn new() -> Self {
        Self {
            first_seen: Instant::now(),
            taken: ChainSet::EMPTY,
            replaying_whole: false,
            obstacles: Obstacles::default(),
            tasks: JoinSet::new(),
        }
    }

    fn start(&mut self, task: Task, shared: Arc<Shared>, record: Unverified) {
        match task {
            Task::Chains(chains) => self.taken = self.taken.union(chains),
            Task::Whole => self.replaying_whole = true,
        }
        let obstacles = self.obstacles.clone();
        self.tasks.spawn(async move {
            let outcome = judge(&shared, &record, task, &obstacles).await;
            if let Err(error) = &outcome {
                obstacles.note(error);
                tracing::warn!(slot = record.header.slot(), ?task, %error, "cannot verify yet");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            (task, outcome)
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
