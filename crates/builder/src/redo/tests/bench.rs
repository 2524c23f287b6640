//! A sequencer on its own, with the log and the shards played by hand.

use super::*;
use crate::{
    effect::Packing,
    outbox::StepId,
    trial::{Attempt, Finding},
};

pub struct Bench {
    pub sequencer: Sequencer,
    pub now: Instant,
    /// The serial engine's, which counts work and does not move `now`.
    pub work: flotilla_engine::Clock,
    pub branch: u64,
    pub start: Option<RedoStart>,
    /// The redo whose keys are being read for the next run, and the one whose keys were for this run.
    pub ahead: Option<RedoStart>,
    pub taken: Option<RedoStart>,
    pub executed: Vec<TxHash>,
    pub transactions: Vec<Arc<Transaction>>,
    pub results: Vec<Executed>,
    pub frames: Vec<Arc<Frame>>,
    pub abandoned: Vec<Arc<Frame>>,
    pub refused: Vec<TxHash>,
    pub refusals: Vec<Refusal>,
    /// Its shard never answers for this account.
    pub unreadable: Option<Key>,
    pub after_invalid_record: bool,
    /// Whether the log commits frames.
    pub commits: bool,
    pub uncommitted: Vec<(StepId, Packing, u64)>,
    /// Those of the next branch.
    pub settings: Option<flotilla_protocol::Settings>,
    pub timestamp: u64,
    pub cursor: u64,
    pub seals: u64,
    /// What the last seal insisted on.
    pub next_rules: Option<flotilla_protocol::Rules>,
    /// What the shards hold.
    pub state: fn(&Key) -> Value,
    /// One of these is submitted before each step.
    pub stream: VecDeque<Arc<Transaction>>,
    pub assembler: Option<Linker>,
    pub child: Option<Box<dyn FnMut(Attempt) -> Finding>>,
}

impl Bench {
    /// A standby that has caught up.
    pub fn new() -> Self {
        Self::with(Executor::serial)
    }

    pub fn parallel() -> Self {
        Self::with(|params| Executor::new(params, 2, Arc::default()).unwrap())
    }

    pub fn with(executor: fn(&Params) -> Executor) -> Self {
        Self::with_cache(1, executor)
    }

    pub fn with_cache(mib: u64, executor: fn(&Params) -> Executor) -> Self {
        let (params, now) = (Params { slot_ms: 3_600_000, ..Params::default() }, Instant::now());
        let executor = executor(&params);
        let work = executor.clock.clone();
        let sequencer = Sequencer::new("this".into(), params.clone(), mib, executor, now);
        let mut bench = Self {
            sequencer,
            now,
            work,
            branch: 0,
            start: None,
            ahead: None,
            taken: None,
            executed: Vec::new(),
            transactions: Vec::new(),
            results: Vec::new(),
            frames: Vec::new(),
            abandoned: Vec::new(),
            refused: Vec::new(),
            refusals: Vec::new(),
            unreadable: None,
            after_invalid_record: false,
            commits: false,
            uncommitted: Vec::new(),
            settings: None,
            timestamp: 0,
            cursor: 0,
            seals: 0,
            next_rules: None,
            state: only_coin,
            stream: VecDeque::new(),
            assembler: None,
            child: None,
        };
        bench.follow(Event::CaughtUp { lease: Lease::default(), redo: None, redo_cursor: 0 });
        bench
    }

    pub fn take_over(&mut self) {
        self.follow(Event::Epoch(Lease { epoch: 1, holder: Some("this".into()) }));
    }

    pub fn reorg(&mut self, transactions: u64) {
        self.reorg_with(vec![RedoSource::Abandoned { frame: B256::ZERO, skip: 0, count: transactions }]);
    }

    /// A reorg that revokes these frames, whose keys are then read.
    pub fn abandon(&mut self, frames: &[Arc<Frame>]) {
        self.abandon_for(&[], frames);
    }

    pub fn abandon_for(&mut self, competing: &[Arc<Transaction>], frames: &[Arc<Frame>]) {
        self.revoke(competing, frames, Vec::new());
    }

    fn revoke(&mut self, competing: &[Arc<Transaction>], frames: &[Arc<Frame>], rest: Vec<RedoSource>) {
        let competing = competing.iter().map(|it| RedoSource::Competing(it.raw.clone()));
        let source = |it: &Arc<Frame>| RedoSource::Abandoned {
            frame: it.header.hash(),
            skip: 0,
            count: it.header.transactions().max(1),
        };
        self.abandoned.extend_from_slice(frames);
        self.reorg_with(competing.chain(frames.iter().map(source)).chain(rest).collect());
        self.read_owed_keys();
    }

    /// A further reorg, as the log makes it. It revokes the frames so far, and inherits the rest of the redo.
    pub fn abandon_again_for(&mut self, competing: &[Arc<Transaction>]) {
        let (redo, frames) = (self.start.take().unwrap().redo, std::mem::take(&mut self.frames));
        let rest = if self.cursor < redo.transactions() { redo.inherited(self.cursor) } else { Vec::new() };
        (self.executed, self.transactions, self.results, self.cursor) = Default::default();
        self.revoke(competing, &frames, rest);
    }

    pub fn body(&self, hash: &B256) -> Arc<Frame> {
        self.abandoned.iter().chain(&self.frames).find(|frame| frame.header.hash() == *hash).unwrap().clone()
    }

    pub fn read_owed_keys(&mut self) {
        let owed = OwedKeys::of(self.start.as_ref().unwrap(), |hash| self.body(hash));
        self.handle(Input::Run(RunNews::OwedKeys(owed)));
    }

    pub fn load_all(&mut self) {
        self.load_sources(0..usize::MAX);
    }

    pub fn load_sources(&mut self, which: Range<usize>) {
        let sources = self.start.as_ref().unwrap().sources().take(which.end).skip(which.start);
        let sources = Vec::from_iter(sources.map(|source| Source::new(source, |hash| self.body(hash))));
        let mut chunk = Chunk::of(&sources, ChainIds::TEST);
        if self.child.is_some() {
            chunk.suspect(&[]);
        }
        self.handle(Input::Run(RunNews::Redo(chunk)));
    }

    /// After its committed frames.
    pub fn value(&self, (chain, key): ChainKey) -> Value {
        let parts =
            self.frames.iter().rev().flat_map(|frame| &frame.body).map(|it| it.decode_changes().unwrap());
        let mut writes = parts.filter(|(on, _)| *on == chain).flat_map(|(_, changes)| changes.writes);
        writes.find(|(written, _)| *written == key).map_or_else(|| (self.state)(&key), |(_, value)| value)
    }

    pub fn reorg_with(&mut self, sources: Vec<RedoSource>) {
        self.branch += 1;
        let fork = Arc::new(RecordHeader::genesis(&Params::default()));
        let redo = Redo { sources, after_invalid_record: self.after_invalid_record }.into();
        self.follow(Event::Reorg(
            Reorg {
                open: flotilla_protocol::SlotEnv {
                    settings: self.settings,
                    ..fork.child(self.branch, self.timestamp)
                },
                fork,
                dropped: Vec::new(),
                redo,
            }
            .into(),
        ));
    }

    pub fn follow(&mut self, event: Event) {
        self.handle(Input::Log { index: 0, event, digest: None });
    }

    /// Also lets a tenth of a second pass.
    pub fn handle(&mut self, input: Input) {
        self.sequencer.receive(input, self.now);
        for _ in 0..10 {
            self.now += Duration::from_millis(10);
            if let Some(transaction) = self.stream.pop_front() {
                let transactions = vec![Pending::new(transaction, 0, self.now)];
                self.sequencer.receive(Input::Submitted { epoch: 1, transactions }, self.now);
            }
            self.sequencer.sweep_and_step(self.now);
            self.sequencer.wait_for_engine();
            self.sequencer.fetch(self.now);
            self.sequencer.take_effects().into_iter().for_each(|effect| self.perform(effect));
        }
    }

    pub fn perform(&mut self, effect: Effect) {
        match effect {
            Effect::StartRun(start) => {
                self.uncommitted.clear();
                (self.start, self.taken) = (start.redo, self.ahead.take());
                self.assembler = Some(Linker { epoch: start.epoch, tip: start.tip });
            }
            Effect::Publish(Job::Frame { id, packing, redo_cursor, .. }) => {
                let batch = packing.batch();
                self.transactions.extend(batch.transactions.iter().map(|it| it.transaction.clone()));
                self.results.extend(batch.transactions.iter().map(|included| included.to_executed()));
                self.cursor = redo_cursor;
                self.executed.extend(batch.transactions.iter().map(|included| included.transaction.hash));
                self.uncommitted.push((id, packing, redo_cursor));
                if self.commits {
                    self.commit();
                }
            }
            Effect::Try(attempt) => {
                let finding = self.child.as_mut().unwrap()(*attempt);
                self.sequencer.handle(Input::Run(RunNews::Tried(finding)), self.now);
            }
            Effect::ReadOwedKeys(redo) => self.ahead = redo,
            Effect::Publish(Job::Seal { rules, .. }) => {
                (self.seals, self.next_rules) = (self.seals + 1, rules)
            }
            Effect::Refuse { refusals, .. } => {
                self.refused.extend(refusals.iter().map(|it| it.hash));
                self.refusals.extend(refusals.into_iter().map(|it| it.refusal));
            }
            Effect::Fetch { mut keys, .. } => {
                keys.retain(|(_, key)| Some(*key) != self.unreadable);
                let values = keys.iter().map(|(_, key)| (self.state)(key)).collect();
                self.sequencer.handle(Input::Fetched(Fetched { slot: 0, keys, values }), self.now);
            }
            _ => {}
        }
    }

    /// The log commits every frame of this run that it has been sent.
    pub fn commit(&mut self) {
        let Some(linker) = &mut self.assembler else { return };
        for (id, packing, redo_cursor) in self.uncommitted.drain(..) {
            let body = packing.body();
            let frame = Arc::new(linker.frame(body, redo_cursor));
            id.set(frame.header.hash()).unwrap();
            self.frames.push(frame.clone());
            self.sequencer
                .handle(Input::Log { index: 0, event: Event::Frame(frame), digest: None }, self.now);
        }
    }

    pub fn submit<const N: usize>(&mut self, transactions: [&Arc<Transaction>; N]) {
        let transactions = transactions.map(|it| Pending::new(it.clone(), 0, self.now)).into();
        self.handle(Input::Submitted { epoch: 1, transactions });
    }

    /// Has each refused for a cause, as after a trial.
    pub fn set_aside<const N: usize>(&mut self, transactions: [&Arc<Transaction>; N]) {
        let transactions = transactions.map(|it| Pending::new(it.clone(), 0, self.now)).into();
        self.handle(Input::SetAside { epoch: 1, transactions, refusal: Refusal::Poisonous });
    }

    /// Fetches a user's account, as the prefetcher does before it passes a send on.
    pub fn warm(&mut self, user: u8) {
        self.perform(Effect::Fetch { window: 0..=0, keys: vec![(home(user), Key::Account(address(user)))] });
    }

    /// The redo's keys are those of this payment, which has its first place.
    pub fn owe(&mut self, owed: &Arc<Transaction>) {
        self.owe_at(0, owed);
    }

    pub fn owe_at(&mut self, start: u64, owed: &Arc<Transaction>) {
        let keys = Gathering::new(self.start.as_ref().unwrap());
        let survey = |_: &_| Survey::of(&frame_of(&[(owed.clone(), 21_000)])).into();
        keys.add(
            &[(start, RedoSource::Abandoned { frame: B256::ZERO, skip: 0, count: 1 })],
            survey,
            ChainIds::TEST,
        );
        self.handle(Input::Run(RunNews::OwedKeys(keys.finish())));
    }

    pub fn load(&mut self, owed: &Arc<Transaction>) {
        self.handle(Input::Run(RunNews::Redo(Chunk::of(&[source(owed)], ChainIds::TEST))));
    }

    pub fn wait(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
        self.submit([]);
    }

    pub fn suspects(&self) -> u64 {
        self.start.as_ref().unwrap().suspects
    }
}
