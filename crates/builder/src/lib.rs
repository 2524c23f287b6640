//! The builder, which is also the standby.
//!
//! ```text
//! gateways ─► intake ─► prefetch ─┐                  ┌─► workers ─► appender ─► log
//! log ──────► follow ─────────────┼─► sequencer ─────┼─► refusals ─► gateways
//! shards ───► fetch ──────────────┘   (one thread)   └─► fetch ─► shards
//! ```
//!
//! The `sequencer` decides everything and does no I/O. It keeps the `head` (the committed tip and the view),
//! and while it holds the epoch a `term` (the `pool`, `admission`, the `redo` and the `outbox`). The `driver`
//! runs it on its own thread, and workers execute and encode its frames by `turns`. Decoding and waiting happen elsewhere.

mod admission;
mod assembler;
mod budget;
mod chase;
mod checked;
mod clock;
mod cold;
mod curfew;
mod digest;
mod driver;
mod effect;
mod executor;
mod failover;
mod faults;
mod fetch;
mod follow;
mod gate;
mod head;
mod intake;
mod lobby;
mod offload;
mod outbox;
mod pending;
mod pool;
mod prefetch;
mod redo;
mod run;
mod sequencer;
#[cfg(test)]
mod simulation;
mod stage;
mod steering;
mod term;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;
mod trial;
mod turns;

pub use curfew::Curfew;
pub use trial::{TrialCommand, serve_trials};

use crate::{
    driver::Driver,
    executor::Executor,
    failover::{Failover, Peers, Relief},
    faults::Faults,
    fetch::Fetcher,
    follow::Following,
    intake::{Intake, Preparer, Trials},
    prefetch::{Predictor, Prefetcher},
    redo::{Kept, Loader},
    run::Runner,
    sequencer::{Input, Sequencer},
    trial::{Court, Notices},
    turns::{STACK_BYTES, Workers},
};
use flotilla_lanes::Tuning;
use flotilla_log::LogClient;
use flotilla_net::{Node, Router, ServeError, control::is_callable, health::Condition};
use flotilla_protocol::{cluster::Role, rpc::builder::Misbehave};
use flotilla_view::{Shards, Vetter};
use futures::StreamExt;
use futures::future::BoxFuture;
use std::{sync::Arc, time::Instant};
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
};

/// The length of each of the execution thread's queues, in events, batches or answers.
const QUEUE: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Serve(#[from] ServeError),
    #[error(transparent)]
    Rules(#[from] flotilla_protocol::UnknownRules),
    #[error(transparent)]
    OtherHistory(#[from] flotilla_log::OtherHistory),
    #[error("cannot start a thread: {0}")]
    Thread(#[from] std::io::Error),
    #[error("one of the builder's tasks panicked")]
    Panicked,
}

/// Follows the log, and builds whenever it holds the epoch. Returns only on a fatal error.
///
/// This suits a builder that shares its process, as in a test. Otherwise use [`run_with_trials`].
pub async fn run(node: Node) -> Result<(), Error> {
    run_tuned(node, None, Tuning::default()).await
}

/// Like [`run`], but first tries out in a child process whatever may have stopped the previous builder, and
/// heeds a bridge's curfew.
pub fn run_with_trials(
    node: Node,
    command: Option<TrialCommand>,
    curfew: watch::Receiver<Curfew>,
) -> BoxFuture<'static, Result<(), Error>> {
    Box::pin(serve(node, command, Tuning::default(), curfew))
}

/// Like [`run_with_trials`], with other values for flow control. Gateways must have the same.
/// It is boxed so that this crate compiles it, and its callers do not.
pub fn run_tuned(
    node: Node,
    command: Option<TrialCommand>,
    tuning: Tuning,
) -> BoxFuture<'static, Result<(), Error>> {
    Box::pin(serve(node, command, tuning, watch::channel(Curfew::Off).1))
}

async fn serve(
    node: Node,
    command: Option<TrialCommand>,
    tuning: Tuning,
    curfew: watch::Receiver<Curfew>,
) -> Result<(), Error> {
    let Node { spec, cluster, net, .. } = &node;
    let log = LogClient::of(&node);
    let placement = log.placements();
    let shards = Shards::following(net, placement.clone(), Vetter::new(log.clone()));

    let faults = Arc::<Faults>::default();
    let executor = Executor::new(&cluster.params, spec.threads, faults.clone())?;
    let scout = executor.scout();
    let mut sequencer =
        Sequencer::new(spec.name.clone(), cluster.params.clone(), spec.cache_mib, executor, Instant::now());
    sequencer.tune(tuning);
    sequencer.heed(curfew);
    sequencer.employ(Workers::count(spec.threads));
    let (workers, worker_stopped) = Workers::start(Workers::count(spec.threads), &faults)?;

    let (standing_sender, standing) = watch::channel(sequencer.standing(Instant::now()));
    let (window_sender, window) = watch::channel(sequencer.window());
    let [(follower, events), (stored, answers)] = [QUEUE; 2].map(mpsc::channel);
    let (gateways, arrivals) = mpsc::channel(QUEUE);
    let (submitter, submissions) = mpsc::channel(QUEUE);
    let alarm = node.net.alarm.clone();
    let fetcher = Fetcher::new(shards.clone(), stored.clone(), alarm.clone());
    let prefetching = Prefetcher { fetcher: fetcher.clone(), window }.run(arrivals, submitter.clone());
    let mut tasks = JoinSet::new();
    let court = command.map(|command| {
        let (params, faults, inquiries) = (cluster.params.clone(), faults.clone(), stored.clone());
        Court {
            command,
            params,
            faults,
            docket: Arc::default(),
            summons: Arc::default(),
            sequencer: submitter,
            inquiries,
        }
    });
    let peers = Arc::<Peers>::default();
    tasks.spawn(alarm.guard(peers.clone().connect(node.clone())));
    let docket = court.as_ref().map(|court| court.docket.clone());
    let trials = court.clone().map(|court| {
        let (docket, summons) = (court.docket.clone(), court.summons.clone());
        tasks.spawn(alarm.guard(court.run(alarm.clone())));
        let notices = Notices::new(peers.clone(), &node.data_dir, &mut docket.lock());
        Trials { docket, summons, notices, roster: net.roster.clone() }
    });
    let chain_ids = cluster.params.chain_ids;
    let loader = Loader {
        log: log.clone(),
        chain_ids,
        census: sequencer.census(),
        kept: Kept::beside_cache_of(spec.cache_mib),
        court,
    };
    let predictor = Arc::new(Predictor::new(scout, sequencer.census()));
    let preparer = Preparer { predictor: predictor.clone(), trials, chain_ids };
    let intake = Arc::new(Intake::new(preparer, gateways, alarm.clone()));
    tasks.spawn(alarm.guard(intake.clone().sweep()));
    let builders = net.roster.with_role(Role::Builder).into_iter().map(|builder| builder.name).collect();
    let following = Following {
        chain_ids,
        roster: net.roster.clone(),
        log: log.clone(),
        failover: Failover::new(spec.name.clone(), builders),
        kept: loader.kept.clone(),
        presence: peers.presence.clone(),
        predictor,
        rehearsed: Instant::now(),
        sequencer: follower,
        standing: standing.clone(),
    };
    let followed = log.clone();
    let router = intake.route(misbehaviour(faults.clone(), cluster.fault_injection));
    let router = peers.route(router, move |notices| {
        docket.iter().for_each(|docket| docket.lock().noticed.hear(notices, Instant::now()))
    });
    let relief = Relief {
        node: node.clone(),
        log: log.clone(),
        shards: shards.clone(),
        placement,
        standing: standing.clone(),
    };
    let router = log.serve_bodies(router);
    let stopped = spawn_execution_thread(Driver {
        ready: node.ready.clone(),
        sequencer,
        runner: Runner { runtime: Handle::current(), alarm, log, loader, faults, standing },
        run: None,
        key_reading: None,
        fetcher,
        intake,
        standing: standing_sender,
        window: window_sender,
        events,
        submissions,
        workers,
        answers,
        garbage: Vec::new(),
    })?;

    let [callable] = node.ready.require(["callable"]);
    tokio::select! {
        biased;
        served = node.serve(router) => Ok(served?),
        unknown = following.run(&node.ready) => Err(unknown.into()),
        other = followed.other_history() => Err(other.into()),
        never = relief.watch() => match never {},
        never = watch_callers(&callable, &node) => match never {},
        () = report_progress(shards, stored) => unreachable!("it never ends"),
        _ = tokio::spawn(prefetching) => Err(Error::Panicked),
        _ = stopped => Err(Error::Panicked),
        () = worker_stopped => Err(Error::Panicked),
    }
}

/// A standby that no gateway can call would take over in vain.
async fn watch_callers(condition: &Condition, node: &Node) -> std::convert::Infallible {
    loop {
        let gateways =
            Vec::from_iter(node.net.roster.with_role(Role::Gateway).iter().map(|it| node.net.peer(it)));
        condition.check(is_callable(node, &gateways).await, "no gateway can call it");
        tokio::time::sleep(std::time::Duration::from_secs(if condition.holds() { 4 } else { 1 })).await;
    }
}

async fn report_progress(shards: Shards, sequencer: mpsc::Sender<Input>) {
    let mut progress = shards.watch_progress();
    while let Some(slot) = progress.next().await {
        _ = sequencer.send(Input::Stored(slot)).await;
    }
}

/// The thread has a runtime of its own, only for its timer and channels.
fn spawn_execution_thread(driver: Driver) -> std::io::Result<oneshot::Receiver<()>> {
    let (alive, stopped) = oneshot::channel();
    std::thread::Builder::new().name("sequencer".into()).stack_size(STACK_BYTES).spawn(move || {
        let _alive = alive;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        // Unconstrained, or tokio's fairness budget would make full channels look empty.
        runtime.expect("a timer needs no resources").block_on(tokio::task::unconstrained(driver.run()));
    })?;
    Ok(stopped)
}

fn misbehaviour(faults: Arc<Faults>, fault_injection: bool) -> Router {
    Router::new().route_operator(move |fault: Misbehave| {
        if fault_injection {
            faults.arm(fault);
        }
        std::future::ready(fault_injection)
    })
}
