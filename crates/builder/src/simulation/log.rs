//! The ledger with its bodies and its network, and shards that hold what it made final.

use super::{Coverage, clients, params};
use alloy_primitives::{B256, Bytes, TxHash};
use flotilla_log::ledger::{
    Applied, Command, Effects, Item, Ledger, Notice, Outcome, Proposal, Rejection, StoreAddress,
};
use flotilla_machine::MemoryState;
use flotilla_protocol::{
    ChainRoots, Entry, EntryKind, Epoch, Event, Frame, FrameHash, LogIndex, Part, Verdict,
};
use rand::{RngExt, rngs::StdRng};
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Instant,
};

/// One run's appends, on their way.
pub struct Wire {
    pub author: &'static str,
    pub epoch: Epoch,
    pub items: VecDeque<Item>,
}

pub struct Log {
    pub ledger: Ledger,
    pub events: Vec<(LogIndex, Event)>,
    pub bodies: HashMap<FrameHash, Arc<Frame>>,
    pub wires: Vec<Wire>,
    /// When the lease's holder was last heard.
    pub heard: Instant,
    /// When the time was zero.
    pub began: Instant,
    /// The state at the end of each final slot.
    pub finals: Vec<MemoryState>,
    /// Where each transaction first got a receipt, on any branch.
    pub first_receipts: HashMap<TxHash, LogIndex>,
    redo_total: u64,
    /// Until then the shards are slow to answer.
    pub slow_until: Instant,
    pub coverage: Coverage,
}

/// A frame's parts, and its transactions' home entries in order.
pub fn open(frame: &Frame) -> (Vec<Part>, Vec<Entry>) {
    let parts: Vec<_> = frame.body.iter().map(|part| part.decode().unwrap()).collect();
    let entries = parts.iter().flat_map(|part| part.entries.clone());
    let mut homes: Vec<_> = entries.filter(|entry| entry.kind != EntryKind::Guest).collect();
    homes.sort_by_key(Entry::order);
    (parts, homes)
}

impl Log {
    pub fn new(now: Instant) -> Self {
        let store = StoreAddress { name: "log-0".into(), host: String::new(), port: 0 };
        Self {
            ledger: Ledger::genesis(params(), vec![store]),
            events: Vec::new(),
            bodies: HashMap::new(),
            wires: Vec::new(),
            heard: now,
            began: now,
            finals: vec![clients::genesis()],
            first_receipts: HashMap::new(),
            redo_total: 0,
            slow_until: now,
            coverage: Coverage::default(),
        }
    }

    pub fn redo_cursor(&self) -> u64 {
        self.ledger.status(String::new()).redo_cursor
    }

    pub fn is_redoing(&self) -> bool {
        self.redo_cursor() < self.redo_total
    }

    pub fn event(&self, notice: Notice) -> Event {
        match notice {
            Notice::Frame(frame) => Event::Frame(self.bodies[&frame.hash].clone()),
            Notice::Other(event) => event,
        }
    }

    pub fn take_epoch(&mut self, author: &str, current: Epoch, now: Instant) {
        if self.apply(author, Command::TakeEpoch { current, nonce: self.ledger.index() }).is_ok() {
            self.coverage.takeovers_during_redo += u32::from(self.is_redoing());
            self.heard = now;
        }
    }

    pub fn reorg(&mut self, depth: u64, first: Vec<Bytes>) {
        let (branch, was_redoing) = (self.ledger.status(String::new()).branch, self.is_redoing());
        let done =
            self.apply("operator", Command::Reorg { branch, depth, first, nonce: self.ledger.index() });
        self.coverage.reorgs_during_redo += u32::from(done.is_ok() && was_redoing);
    }

    pub fn reject_a_record(&mut self) {
        let Some(record) = self.ledger.unverified().next() else { return };
        for verifier in ["verifier-0", "verifier-1"] {
            let (slot, record) = (record.header.slot(), record.hash);
            self.apply(verifier, Command::Reject { slot, record, whole: true }).unwrap();
        }
        self.coverage.invalid_records += 1;
    }

    /// Accepts every record unseen. The judge replays them at the end.
    pub fn verify(&mut self) {
        for record in self.ledger.unverified().collect::<Vec<_>>() {
            let verdict = |chain| Verdict {
                slot: record.header.slot(),
                record: record.hash,
                chain,
                roots: ChainRoots { before: B256::ZERO, after: B256::ZERO, shards: vec![B256::ZERO] },
                links: Default::default(),
            };
            let verdicts = params().all_chains().iter().map(verdict).collect();
            self.apply("verifier-0", Command::Verdicts(verdicts)).unwrap();
        }
    }

    pub fn deliver_appends(&mut self, rng: &mut StdRng, now: Instant) {
        for wire in 0..self.wires.len() {
            while !self.wires[wire].items.is_empty() && rng.random_ratio(2, 5) {
                let Wire { author, epoch, items } = &mut self.wires[wire];
                let (author, command) =
                    (*author, Command::Append { epoch: *epoch, items: vec![items.pop_front().unwrap()] });
                match self.apply(author, command) {
                    Ok(Applied::Appended { stopped: None, .. }) => self.heard = now,
                    Ok(Applied::Appended { stopped: Some(Rejection::Reorged(_)), .. }) => {
                        self.coverage.appends_after_reorg += 1;
                    }
                    Err(Rejection::Fenced(_)) => self.coverage.appends_after_fence += 1,
                    other => panic!("a builder appended something that it should not have: {other:?}"),
                }
            }
        }
    }

    fn apply(&mut self, author: &str, command: Command) -> Outcome {
        let (mut effects, passing) = (Effects::default(), self.is_redoing().then(|| self.redo_cursor()));
        let outcome = self.ledger.apply(Proposal { author: author.into(), command }, &mut effects);
        for (index, notice) in effects.notices {
            let event = self.event(notice);
            match &event {
                Event::Reorg(reorg) => self.redo_total = reorg.redo.transactions(),
                Event::Frame(frame) => {
                    let (parts, homes) = open(frame);
                    self.coverage.frames_passing_a_redo +=
                        u32::from(passing == Some(frame.header.redo_cursor));
                    self.coverage.dropped += parts.iter().map(|part| part.dropped.len() as u32).sum::<u32>();
                    homes
                        .iter()
                        .for_each(|entry| _ = self.first_receipts.entry(entry.context.hash).or_insert(index));
                }
                _ => {}
            }
            self.events.push((index, event));
        }
        for listing in effects.finals {
            let mut state = self.finals[self.finals.len() - 1].clone();
            for part in listing.frames.iter().flat_map(|frame| open(&self.bodies[&frame.hash]).0) {
                part.changes.writes.into_iter().for_each(|(key, value)| state.set(part.chain, key, value));
            }
            self.finals.push(state);
        }
        outcome
    }
}
