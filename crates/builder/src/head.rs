//! What a builder knows whether or not it is building: the committed tip, and a warm view. No I/O.

use crate::{
    Curfew,
    clock::Clock,
    cold::ColdKeys,
    redo::{FeeRecipient, RUN_AHEAD, RedoStart, TIME_BUDGET},
};
use flotilla_lanes::{Pace, Tuning};
use flotilla_protocol::{
    Chain, Changes, Epoch, Event, FrameHash, FrameHeader, Lease, LogIndex, Params, RecordHeader, Redo,
    Settings, Slot, SlotEnv, Tip,
};
use flotilla_view::{Fetched, View};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;

pub struct Head {
    pub params: Params,
    /// Runs ahead of `tip` by the frames and seals that this builder has issued.
    pub view: View,
    /// What the view has yet to take in.
    pub prefetched: Vec<Fetched>,
    /// How many frames can be out at once.
    pub workers: usize,
    pub cold: ColdKeys,
    pub tuning: Tuning,
    pub pace: Pace,
    /// As committed.
    pub tip: Tip,
    open_frames: Vec<FrameHash>,
    /// The operator's newest.
    pub settings: Option<Settings>,
    pub curfew: watch::Receiver<Curfew>,
    /// The newest verified slot of the tip's branch.
    pub verified: Slot,
    /// When the tip's slot was seen to open.
    pub opened: Instant,
    /// It is set before the first event comes.
    pub clock: Clock,
    /// The index of the newest event.
    pub index: LogIndex,
    /// The branch's redo, until the frame that finishes it is committed.
    pub redo: Option<Arc<Redo>>,
    /// As committed.
    pub redo_cursor: u64,
    /// How many transactions at the redo's end no builder can have executed yet. A further reorg keeps that end.
    pub redo_untouched: u64,
    /// The epoch of the last fence, if no redo was under way then. Nobody can begin the next while that epoch lasts.
    pub calm_fence: Option<Epoch>,
    /// When it last saw a reorg, or caught up with one that is being redone.
    pub reorged_at: Option<Instant>,
    /// See [`TIME_BUDGET`].
    pub redo_budget: Duration,
}

impl Head {
    pub fn new(params: Params, cache_mib: u64, now: Instant) -> Self {
        let tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
        let (view, cold) = (View::new(cache_mib), ColdKeys::default());
        Self {
            params,
            view,
            prefetched: Vec::new(),
            workers: 0,
            cold,
            tuning: Tuning::default(),
            pace: Pace::new(Tuning::default()),
            tip,
            open_frames: Vec::new(),
            settings: None,
            curfew: watch::channel(Curfew::Off).1,
            verified: 0,
            opened: now,
            clock: Clock::new(Duration::ZERO, now),
            index: 0,
            redo: None,
            redo_cursor: 0,
            redo_untouched: 0,
            calm_fence: None,
            reorged_at: None,
            redo_budget: TIME_BUDGET,
        }
    }

    pub fn is_paused(&self) -> bool {
        self.settings.is_some_and(|settings| settings.paused)
    }

    /// Takes the view back to the committed tip.
    pub fn discard_uncommitted(&mut self) {
        let position = self.tip.position();
        let committed = self.view.before_frame(position.slot, position.index);
        committed.and_then(|point| self.view.rewind(point).ok()).expect("the view holds the open slot");
    }

    /// Applies another builder's frame, and fetches what it read: a takeover will need the same keys.
    pub fn apply(&mut self, frame: &[(Chain, Changes)], now: Instant) {
        self.view.apply(frame.iter().map(|(chain, changes)| (*chain, changes)));
        let reads = frame.iter().flat_map(|(chain, changes)| changes.reads.iter().map(|key| (*chain, *key)));
        self.cold.warm(&self.view, reads, now);
    }

    /// Moves everything but the view past a committed event.
    pub fn advance(&mut self, event: &Event, now: Instant) {
        let was_redoing = self.redo.is_some();
        match event {
            Event::Start { base, open } => {
                self.verified = base.slot();
                self.branch(open, None, now)
            }
            Event::Reorg(reorg) => {
                self.reorged_at = Some(now);
                self.verified = self.verified.min(reorg.fork.slot());
                self.branch(&reorg.open, Some(&reorg.redo), now)
            }
            Event::CaughtUp { redo, redo_cursor, .. } => {
                self.reorged_at = redo.is_some().then_some(now);
                (self.redo, self.redo_cursor) = (redo.clone(), *redo_cursor)
            }
            Event::Configured(settings) => return self.settings = Some(*settings),
            Event::Frame(frame) => self.extend(&frame.header),
            Event::Sealed { record, next } => {
                self.pace.sealed(
                    record.slot(),
                    record.gas_used(),
                    Duration::from_millis(self.params.slot_ms),
                    now,
                );
                self.open(next, now);
            }
            Event::Verified { slot, .. } => {
                self.verified = *slot;
                return self.pace.verified(*slot, now);
            }
            Event::Epoch(_) => return self.redo_untouched = self.redo_untouched.min(self.beyond_reach()),
            Event::Heartbeat
            | Event::Origins(_)
            | Event::Prioritised(_)
            | Event::Extract(_)
            | Event::Final { .. } => return,
        }
        self.redo.take_if(|redo| self.redo_cursor >= redo.transactions());
        if let Event::CaughtUp { lease: Lease { epoch, holder: None }, .. } = event
            && self.calm_fence == Some(*epoch)
        {
            self.redo_untouched = u64::MAX;
        } else if !was_redoing || matches!(event, Event::Frame(_)) {
            self.redo_untouched = self.beyond_reach();
        }
    }

    /// How many transactions at the redo's end a builder may not execute yet.
    fn beyond_reach(&self) -> u64 {
        self.redo_left().saturating_sub(RUN_AHEAD)
    }

    /// What is left of the redo. If `trusted` is given, only so many transactions at its end need no trial.
    pub fn redo_start(&self, trusted: Option<u64>) -> Option<RedoStart> {
        self.redo.clone().map(|redo| RedoStart {
            suspects: trusted.map_or(0, |trusted| self.redo_left().saturating_sub(trusted)),
            cursor: self.redo_cursor,
            open_frames: self.open_frames.clone(),
            fee_recipient: FeeRecipient::throughout(&redo, self.tip.env()),
            redo,
        })
    }

    pub fn curfew(&self) -> Curfew {
        self.curfew.borrow().at(self.tip.env().slot)
    }

    /// As committed.
    pub fn redo_left(&self) -> u64 {
        self.redo.as_ref().map_or(0, |redo| redo.transactions() - self.redo_cursor)
    }

    fn extend(&mut self, header: &FrameHeader) {
        self.tip.extend(header).expect("the log commits only frames that extend its tip");
        self.open_frames.push(self.tip.position().previous);
        self.redo_cursor = header.redo_cursor;
    }

    fn branch(&mut self, env: &SlotEnv, redo: Option<&Arc<Redo>>, now: Instant) {
        self.pace.forked(env.slot.saturating_sub(1));
        self.open(env, now);
        (self.redo, self.redo_cursor) = (redo.cloned(), 0);
    }

    fn open(&mut self, env: &SlotEnv, now: Instant) {
        self.tip = Tip::open(env.clone(), self.params.chains);
        self.open_frames.clear();
        self.opened = now;
    }
}
