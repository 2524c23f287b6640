//! One builder process: a sequencer, with its I/O done late and in random order.

use super::{
    BUILDERS,
    clients::Clients,
    log::{Log, Wire},
    params,
    workers::Workers,
};
use crate::{
    assembler::Linker,
    clock::Clock,
    effect::{Effect, Job, RunStart},
    executor::Executor,
    failover::Failover,
    redo::{Chunk, OwedKeys, RedoStart, Source},
    sequencer::{Input, RunNews, Sequencer, seal_id},
};
use flotilla_log::ledger::Item;
use flotilla_protocol::{ChainIds, Event, Lease, RedoSource, Seal, Sealing, Slot};
use flotilla_view::{ChainKey, Fetched};
use rand::{RngExt, rngs::StdRng};
use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, Instant},
};

pub struct Process {
    pub name: &'static str,
    pub paused_until: Instant,
    pub sequencer: Sequencer,
    /// What gateways have sent since its last tick.
    pub submitted: Vec<Input>,
    workers: Workers,
    failover: Failover,
    /// What a new follower is given, ahead of the live events.
    replay: VecDeque<Input>,
    next_event: usize,
    run: Option<Run>,
    fetches: Vec<(RangeInclusive<Slot>, Vec<ChainKey>)>,
}

struct Run {
    linker: Linker,
    wire: usize,
    news: VecDeque<RunNews>,
    redo: VecDeque<(u64, RedoSource)>,
    recover_signers: bool,
    unread: Option<RedoStart>,
}

impl Process {
    pub fn start(name: &'static str, (workers, cache_mib): (usize, u64), log: &Log, now: Instant) -> Self {
        let executor = if workers > 0 { Executor::counting(&params()) } else { Executor::serial(&params()) };
        let mut process = Self {
            submitted: Vec::new(),
            workers: Workers::default(),
            name,
            paused_until: now,
            sequencer: Sequencer::new(name.into(), params(), cache_mib, executor, now),
            failover: Failover::new(name.into(), BUILDERS.map(String::from).into()),
            replay: VecDeque::new(),
            next_event: 0,
            run: None,
            fetches: Vec::new(),
        };
        // Nothing here exceeds its allowance, so nothing may fail even with no budget.
        // Workers take no part in a redo that has none.
        process.sequencer.set_redo_budget(Duration::from_secs(workers.min(1) as u64));
        process.sequencer.employ(workers);
        process.sequencer.handle(Input::Time(Clock::new(Duration::ZERO, log.began)), now);
        process.subscribe(log);
        process
    }

    fn subscribe(&mut self, log: &Log) {
        for event in log.ledger.replay(true).into_iter().map(|notice| log.event(notice)) {
            let is_last = matches!(event, Event::CaughtUp { .. });
            let index = if is_last { log.ledger.index() } else { 0 };
            self.replay.push_back(Input::Log { index, event, digest: None });
        }
        self.next_event = log.events.len();
    }

    pub fn tick(&mut self, log: &mut Log, clients: &mut Clients, rng: &mut StdRng, now: Instant) {
        if now < self.paused_until {
            return;
        }
        // The others come after its step.
        if rng.random() {
            self.take_submissions(now);
        }
        while rng.random_ratio(5, 6) {
            if let Some(input) = self.next_input(log, rng, now) {
                self.sequencer.handle(input, now);
                self.perform(log, clients);
            }
        }
        if let Some(done) = self.workers.tick(rng, &mut log.coverage) {
            self.run.as_mut().unwrap().news.push_back(RunNews::Done(done.into()));
        }
        self.sequencer.wait_for_engine();
        self.sequencer.sweep_and_step(now);
        self.take_submissions(now);
        self.sequencer.fetch(now);
        self.perform(log, clients);

        let standing = self.sequencer.standing(now);
        if standing.building && standing.lease.as_ref() == Some(log.ledger.lease()) {
            log.heard = now;
        }
        let is_caught_up = self.replay.is_empty() && self.next_event == log.events.len();
        if let Some(epoch) =
            self.failover.epoch_to_succeed(&standing, is_caught_up.then(|| now - log.heard), None, now)
        {
            log.take_epoch(self.name, epoch, now);
        }
    }

    fn take_submissions(&mut self, now: Instant) {
        for input in self.submitted.drain(..) {
            self.sequencer.receive(input, now);
        }
    }

    fn next_input(&mut self, log: &Log, rng: &mut StdRng, now: Instant) -> Option<Input> {
        if let Some(news) = self.run.as_mut().and_then(|run| run.news.pop_front()) {
            return Some(Input::Run(news));
        }
        match rng.random_range(0..12) {
            0..6 => self.replay.pop_front().or_else(|| self.next_live_event(log, now)),
            6..9 if now < log.slow_until && !rng.random_ratio(1, 20) => None,
            6..9 => self.answer_a_fetch(log, rng),
            9..11 => self.load_redo(log),
            11 if rng.random_ratio(1, 4) => self.read_owed_keys(log),
            _ => Some(Input::Stored(log.finals.len() as Slot - 1)),
        }
    }

    fn next_live_event(&mut self, log: &Log, now: Instant) -> Option<Input> {
        let (index, event) = log.events.get(self.next_event)?.clone();
        self.next_event += 1;
        if let Event::Epoch(Lease { epoch, holder: None }) = event {
            self.failover.fenced(&self.sequencer.standing(now).lease.unwrap(), epoch);
            self.subscribe(log);
            return Some(Input::Distrust(epoch));
        }
        Some(Input::Log { index, event, digest: None })
    }

    fn answer_a_fetch(&mut self, log: &Log, rng: &mut StdRng) -> Option<Input> {
        let chosen = (!self.fetches.is_empty()).then(|| rng.random_range(0..self.fetches.len()))?;
        let (window, keys) = self.fetches.swap_remove(chosen);
        if rng.random_ratio(1, 10) {
            return Some(Input::FetchFailed(keys));
        }
        // One answer in ten is as stale as one that was held up for many slots.
        let slot = if rng.random_ratio(1, 10) {
            rng.random_range(0..=*window.end())
        } else {
            rng.random_range(window)
        };
        let values = keys.iter().map(|(chain, key)| log.finals[slot as usize].value(*chain, key)).collect();
        Some(Input::Fetched(Fetched { slot, keys, values }))
    }

    fn load_redo(&mut self, log: &Log) -> Option<Input> {
        let run = self.run.as_mut().filter(|_| self.sequencer.wants_redo())?;
        let mut chunk = Chunk::of(&[fetch(run.redo.pop_front()?, log)], ChainIds::TEST);
        if run.recover_signers {
            chunk.correct_signers();
        }
        Some(Input::Run(RunNews::Redo(chunk)))
    }

    fn read_owed_keys(&mut self, log: &Log) -> Option<Input> {
        let start = self.run.as_mut()?.unread.take()?;
        Some(Input::Run(RunNews::OwedKeys(OwedKeys::of(&start, |hash| log.bodies[hash].clone()))))
    }

    fn perform(&mut self, log: &mut Log, clients: &mut Clients) {
        for effect in self.sequencer.take_effects() {
            if let Effect::Serve(_) | Effect::StartRun(_) = effect {
                self.workers.end_run(&mut log.coverage);
            }
            match effect {
                Effect::Execute(task) => self.workers.give(task),
                Effect::Serve(_) => self.run = None,
                Effect::StartRun(start) => {
                    let RunStart { epoch, tip, redo: unread } = *start;
                    log.wires.push(Wire { author: self.name, epoch, items: VecDeque::new() });
                    self.run = Some(Run {
                        linker: Linker { epoch, tip },
                        wire: log.wires.len() - 1,
                        news: VecDeque::new(),
                        redo: unread.iter().flat_map(RedoStart::sources).collect(),
                        recover_signers: unread.as_ref().is_some_and(|start| start.redo.after_invalid_record),
                        unread,
                    });
                }
                Effect::Publish(job) => self.run.as_mut().unwrap().publish(job, log),
                Effect::Fetch { window, keys } => self.fetches.push((window, keys)),
                Effect::Refuse { refusals, .. } => {
                    refusals.into_iter().for_each(|it| clients.refused(log, it))
                }
                Effect::Try(_) => unreachable!("no chunk is readied for a trial"),
                Effect::ReadOwedKeys(_) | Effect::EndTrial | Effect::Report(_) | Effect::Free(_) => {}
            }
        }
    }
}

fn fetch(owed: (u64, RedoSource), log: &Log) -> Source {
    Source::new(owed, |hash| log.bodies[hash].clone())
}

impl Run {
    fn publish(&mut self, job: Job, log: &mut Log) {
        let item = match job {
            Job::Frame { id, packing, redo_cursor, .. } => {
                let frame = self.linker.frame(packing.body(), redo_cursor);
                let header = Arc::new(frame.header.clone());
                id.set(header.hash()).unwrap();
                log.bodies.insert(header.hash(), frame.into());
                Item::SentFrame { header, origins: Default::default() }
            }
            Job::Seal { id, next_timestamp, verified, settings, rules } => {
                let position = self.linker.tip.position();
                let sealing = Sealing { salt: position.previous, verified };
                let seal = Seal {
                    position,
                    next_timestamp,
                    rules: rules.unwrap_or(flotilla_protocol::Rules::NEWEST),
                    sealing,
                    settings,
                };
                self.linker.tip.apply_seal(seal);
                let next = self.linker.tip.env().clone();
                id.set(seal_id(&next)).unwrap();
                self.news.push_back(RunNews::SlotOpened(next));
                Item::Seal(seal)
            }
        };
        log.wires[self.wire].items.push_back(item);
    }
}
