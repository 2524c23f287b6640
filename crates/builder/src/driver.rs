//! The sequencer's thread: it feeds the sequencer its inputs, and carries out its effects without waiting.

use crate::{
    effect::Effect,
    failover::HEARTBEAT_INTERVAL,
    fetch::Fetcher,
    follow::uptime,
    intake::Intake,
    offload::offload,
    run::{KeyReading, Run, Runner},
    sequencer::{Input, RunNews, Sequencer, Standing},
    stage::Stage,
    turns::Workers,
};
use flotilla_engine::Pulse;
use flotilla_protocol::Slot;
use futures::FutureExt;
use std::{
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{sleep, timeout_at},
};

/// The loop comes round at least this often, to expire waits and to show that it is alive.
const TICK: Duration = Duration::from_millis(20);
/// How long it takes inputs before it gives execution a turn.
const INPUT_TIME: Duration = Duration::from_millis(5);
/// The same while workers execute the frames, since one may be waiting for its next.
const SHORT_INPUT_TIME: Duration = Duration::from_micros(300);
/// How many lists of transactions are freed together. Each frame leaves one or two.
const GARBAGE_LISTS: usize = 8;
/// Shorter turns of the loop are many, and are not recorded.
const NOTABLE_TURN: Duration = Duration::from_micros(500);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

pub struct Driver {
    pub sequencer: Sequencer,
    pub runner: Runner,
    pub run: Option<Run>,
    pub key_reading: Option<KeyReading>,
    pub fetcher: Fetcher,
    pub workers: Workers,
    pub intake: Arc<Intake>,
    pub ready: flotilla_net::Ready,
    pub standing: watch::Sender<Standing>,
    pub window: watch::Sender<RangeInclusive<Slot>>,
    /// From the follower. The thread ends when this closes.
    pub events: mpsc::Receiver<Input>,
    pub submissions: mpsc::Receiver<Input>,
    pub answers: mpsc::Receiver<Input>,
    pub garbage: Vec<Box<dyn Send>>,
}

impl Driver {
    pub async fn run(mut self) {
        let mut reported = Instant::now();
        let [on_inputs, on_steps] = ["inputs", "steps"]
            .map(|work| metrics::counter!("flotilla_builder_busy_microseconds_total", "on" => work));
        let mut watchers = JoinSet::new();
        let watching = note_progress(self.sequencer.pulse(), self.standing.clone());
        watchers.spawn_on(self.runner.alarm.guard(watching), &self.runner.runtime);
        while !self.events.is_closed() {
            let now = Instant::now();
            let due = self.sequencer.due(now).map_or(now + TICK, |due| due.min(now + TICK));
            if due > now
                && let Ok(input) =
                    timeout_at(due.into(), self.next_input(true, !self.sequencer.awaits_log(now))).await
            {
                self.handle(input);
            }
            let awake = Instant::now();
            self.feed();
            // The shards answer while the frame executes.
            self.sequencer.fetch(Instant::now());
            self.perform();

            let (uptime, fed) = (uptime(), Instant::now());
            self.sequencer.keep_time(uptime, fed);
            self.sequencer.step(fed);
            let now = Instant::now();
            self.sequencer.fetch(now);
            self.perform();
            on_inputs.increment((fed - awake).as_micros() as u64);
            on_steps.increment((now - fed).as_micros() as u64);
            if now - awake >= NOTABLE_TURN {
                Stage::Turn.record(now - awake);
                Stage::Inputs.record(fed - awake);
            }
            if now >= reported + REPORT_INTERVAL {
                self.sequencer.report();
                self.ready.set_notice(self.sequencer.curfew().notice());
                self.free_garbage();
                reported = now;
            }
        }
    }

    /// A redo can keep the shards' answers coming without end, and they go before events and submissions.
    fn feed(&mut self) {
        if !self.take_inputs(true) {
            self.take_inputs(false);
        }
    }

    /// Says whether it took all that were waiting before its time was up.
    fn take_inputs(&mut self, wants_answers: bool) -> bool {
        let deadline =
            Instant::now() + if self.sequencer.feeds_workers() { SHORT_INPUT_TIME } else { INPUT_TIME };
        while let Some(input) = self.next_input(wants_answers, true).now_or_never() {
            self.handle(input);
            if Instant::now() >= deadline {
                return false;
            }
        }
        true
    }

    /// Cancel-safe. A run's news comes first, since the log's events about that run follow from it.
    async fn next_input(&mut self, wants_answers: bool, wants_submissions: bool) -> Input {
        let (wants_redo, wants_transactions) =
            (self.sequencer.wants_redo(), wants_submissions && self.sequencer.wants_transactions());
        let (news, redo) = self.run.as_mut().map(|run| (&mut run.news, &mut run.redo)).unzip();
        let news = async { news?.recv().await };
        let redo = async { redo?.recv().await };
        tokio::select! {
            biased;
            Some(news) = news => Input::Run(news),
            Some(answer) = self.answers.recv(), if wants_answers => answer,
            Some(event) = self.events.recv() => event,
            Some(chunk) = redo, if wants_redo => Input::Run(RunNews::Redo(chunk)),
            Some(batch) = self.submissions.recv(), if wants_transactions => batch,
        }
    }

    fn handle(&mut self, input: Input) {
        self.sequencer.handle(input, Instant::now());
        // At once, so that a run which has ended is not heard from again.
        self.perform();
    }

    fn perform(&mut self) {
        let standing = self.sequencer.standing(Instant::now());
        self.standing.send_modify(|shown| shown.update(standing));
        self.window.send_replace(self.sequencer.window());
        for effect in self.sequencer.take_effects() {
            match effect {
                Effect::Serve(term) => {
                    self.run = None;
                    if term.is_none() {
                        self.runner.faults.end_term();
                    }
                    self.intake.serve(term);
                }
                Effect::StartRun(start) => {
                    self.run = Some(self.runner.start(*start, self.key_reading.take()))
                }
                Effect::ReadOwedKeys(redo) => {
                    self.key_reading = redo.map(|redo| self.runner.read_owed_keys(redo))
                }
                Effect::Execute(task) => {
                    self.workers.give(*task, self.run.as_ref().expect("it is of this run").reporter.clone())
                }
                Effect::Publish(job) => _ = self.run.as_ref().map(|run| run.jobs.send(job).is_ok()),
                Effect::Try(attempt) => {
                    _ = self.run.as_ref().and_then(|run| run.attempts.as_ref()?.send(*attempt).ok())
                }
                Effect::EndTrial => self.run.iter_mut().for_each(|run| run.attempts = None),
                Effect::Fetch { window, keys } => self.fetcher.fetch(window, keys),
                Effect::Refuse { epoch, refusals } => {
                    let intake = self.intake.clone();
                    let _runtime = self.runner.runtime.enter();
                    tokio::spawn(self.runner.alarm.guard(offload(move || intake.refuse(epoch, refusals))));
                }
                Effect::Report(pressure) => self.intake.report(pressure),
                Effect::Free(transactions) => {
                    self.garbage.push(transactions);
                    if self.garbage.len() >= GARBAGE_LISTS {
                        self.free_garbage();
                    }
                }
            }
        }
    }

    /// Until a send is freed, the lobby refuses no copy of it.
    fn free_garbage(&mut self) {
        if !self.garbage.is_empty() {
            let garbage = std::mem::take(&mut self.garbage);
            self.runner.runtime.spawn_blocking(|| drop(garbage));
        }
    }
}

/// A loop that is held up by a transaction which is still spending its gas is not wedged, however long that takes.
async fn note_progress(pulse: Pulse, standing: watch::Sender<Standing>) {
    loop {
        let before = pulse.count();
        sleep(HEARTBEAT_INTERVAL).await;
        if pulse.count() > before {
            standing.send_modify(|standing| standing.stepped = Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{executor::Executor, intake::Preparer, prefetch::Predictor, redo::Loader};
    use flotilla_log_server::testing::TestLog;
    use flotilla_net::Alarm;
    use flotilla_net::testing::specs;
    use flotilla_protocol::{Params, cluster::Role};
    use flotilla_view::Shards;
    use tokio::{runtime::Handle, task::unconstrained};

    /// Far more than a turn can take.
    const ANSWERS: usize = 200_000;

    #[tokio::test(flavor = "multi_thread")]
    async fn events_and_submissions_are_taken_while_answers_keep_coming() {
        let params = Params { chains: 2, ..Params::default() };
        let nodes = TestLog::start(params.clone(), specs(Role::Builder, 1)).await;
        let (node, log, alarm) = (nodes.nodes.node("builder-0"), nodes.client("builder-0"), Alarm::default());
        let executor = Executor::serial(&params);
        let scout = executor.scout();
        let sequencer = Sequencer::new(node.spec.name, params, 1, executor, Instant::now());
        let [(follower, events), (gateway, submissions), (shards, answers)] = [ANSWERS; 3].map(mpsc::channel);
        let standing = watch::Sender::new(sequencer.standing(Instant::now()));
        let mut driver = Driver {
            ready: Default::default(),
            fetcher: Fetcher::new(
                Shards::new(&node.net, &nodes.nodes.cluster),
                shards.clone(),
                alarm.clone(),
            ),
            runner: Runner {
                runtime: Handle::current(),
                alarm,
                loader: Loader {
                    log: log.clone(),
                    chain_ids: flotilla_protocol::ChainIds::TEST,
                    census: sequencer.census(),
                    kept: Default::default(),
                    court: None,
                },
                log,
                faults: Arc::default(),
                standing: standing.subscribe(),
            },
            run: None,
            key_reading: None,
            intake: Intake::new(
                Preparer {
                    predictor: Predictor::new(scout, sequencer.census()).into(),
                    trials: None,
                    chain_ids: flotilla_protocol::ChainIds::TEST,
                },
                mpsc::channel(1).0,
                Alarm::default(),
            )
            .into(),
            standing,
            window: watch::Sender::new(sequencer.window()),
            sequencer,
            events,
            submissions,
            workers: Workers::start(0, &Arc::default()).unwrap().0,
            answers,
            garbage: Vec::new(),
        };
        let submitted = Input::Submitted { epoch: 1, transactions: Vec::new() };
        assert!(follower.try_send(Input::Stored(0)).is_ok() && gateway.try_send(submitted).is_ok());
        // Each turn takes at least one of the two.
        for _ in 0..2 {
            while shards.try_send(Input::Stored(0)).is_ok() {}
            unconstrained(async { driver.feed() }).await;
            assert!(!driver.answers.is_empty());
        }
        assert!(driver.events.is_empty() && gateway.capacity() == ANSWERS);
    }
}
