//! What a builder knows whether or not it is building: the committed tip, and a warm view. No I/O.

use crate::{
    clock::Clock,
    cold::ColdKeys,
    redo::{GRACE, RUN_AHEAD, RedoStart, patience},
};
use flotilla_lanes::{Pace, Tuning};
use flotilla_protocol::{
    Chain, Changes, Event, FrameHeader, LogIndex, Params, Places, RecordHeader, Redo, RedoSource, Rules,
    Slot, SlotEnv, Tip,
};
use flotilla_view::View;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

pub struct Head {
    pub params: Params,
    /// Runs ahead of `tip` by the frames and seals that this builder has issued.
    pub view: View,
    pub cold: ColdKeys,
    pub tuning: Tuning,
    pub pace: Pace,
    /// As committed.
    pub tip: Tip,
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
    /// The places beyond it that frames have dealt with and `redo` does not show, in any order.
    redo_ahead: Places,
    /// The place after the furthest that is dealt with.
    pub redo_reached: u64,
    /// How many transactions at the redo's end no builder can have executed yet. A further reorg keeps that end.
    pub redo_untouched: u64,
    /// How many builders are known to have stopped during the redo. One that starts during it counts itself.
    pub redo_casualties: u32,
    /// Whether the redo may have frames from before rules 3, which earlier releases cannot build under.
    redo_may_be_old: bool,
    /// When new transactions began to wait for a redo.
    pub redo_since: Instant,
    /// When it last saw a reorg.
    pub reorged_at: Option<Instant>,
    /// How long any redo may take before it is overdue.
    pub redo_grace: Duration,
}

impl Head {
    pub fn new(params: Params, cache_mib: u64, now: Instant) -> Self {
        let tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
        let (view, cold) = (View::new(cache_mib), ColdKeys::default());
        Self {
            params,
            view,
            cold,
            tuning: Tuning::default(),
            pace: Pace::new(Tuning::default()),
            tip,
            verified: 0,
            opened: now,
            clock: Clock { time: Duration::ZERO, read_at: now },
            index: 0,
            redo: None,
            redo_cursor: 0,
            redo_ahead: Vec::new(),
            redo_reached: 0,
            redo_untouched: 0,
            redo_casualties: 0,
            redo_may_be_old: false,
            redo_since: now,
            reorged_at: None,
            redo_grace: GRACE,
        }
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
                let placed = redo.iter().flat_map(|redo| redo.placed());
                let done = placed.filter(|(_, source)| matches!(source, RedoSource::Done(_)));
                self.redo_reached = done.map(|(places, _)| places.end).fold(*redo_cursor, u64::max);
                (self.redo, self.redo_cursor) = (redo.clone(), *redo_cursor)
            }
            Event::RedoneAhead(places) => {
                self.redo_reached = places.iter().map(|places| places.end).fold(self.redo_reached, u64::max);
                return self.redo_ahead.extend_from_slice(places);
            }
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
            Event::Epoch(_) | Event::Heartbeat | Event::Final { .. } => return,
        }
        self.redo_may_be_old &= was_redoing;
        self.redo_may_be_old |= match event {
            Event::Reorg(reorg) => reorg.fork.env.rules < Rules::V3,
            // It may have begun under any rules that the network has had.
            Event::CaughtUp { .. } => self.params.rules < Rules::V3,
            _ => false,
        };
        self.redo.take_if(|redo| self.redo_cursor >= redo.transactions());
        if !was_redoing {
            self.redo_since = now;
            self.redo_casualties = matches!(event, Event::CaughtUp { .. }).into();
        }
        if !was_redoing || matches!(event, Event::Frame(_)) {
            let executed = self.redo_reached.saturating_sub(self.redo_cursor) + RUN_AHEAD;
            self.redo_untouched = self.redo_left().saturating_sub(executed);
        }
    }

    /// What is left of the redo. If `trusted` is given, only so many transactions at its end need no trial.
    pub fn redo_start(&self, trusted: Option<u64>, now: Instant) -> Option<RedoStart> {
        self.owed_redo().map(|redo| RedoStart {
            suspects: trusted.map_or(0, |trusted| self.redo_left().saturating_sub(trusted)),
            may_be_old: self.redo_may_be_old,
            is_thorough: self.redo_casualties > 1,
            patience: (self.redo_since + patience(self.redo_left())).saturating_duration_since(now),
            cursor: self.redo_cursor,
            redo,
        })
    }

    /// The redo, with every place marked that is dealt with beyond its cursor.
    pub fn owed_redo(&self) -> Option<Arc<Redo>> {
        let (mut redo, mut ahead) = (self.redo.clone()?, self.redo_ahead.clone());
        if !ahead.is_empty() {
            ahead.sort_unstable_by_key(|places| places.start);
            Arc::make_mut(&mut redo).mark_done(&ahead);
        }
        Some(redo)
    }

    /// As committed.
    pub fn redo_left(&self) -> u64 {
        self.redo.as_ref().map_or(0, |redo| redo.transactions() - self.redo_cursor)
    }

    fn extend(&mut self, header: &FrameHeader) {
        self.tip.extend(header).expect("the log commits only frames that extend its tip");
        self.redo_cursor = header.redo_cursor;
        self.redo_reached = self.redo_reached.max(self.redo_cursor);
    }

    fn branch(&mut self, env: &SlotEnv, redo: Option<&Arc<Redo>>, now: Instant) {
        self.pace.forked(env.slot.saturating_sub(1));
        self.open(env, now);
        (self.redo, self.redo_cursor) = (redo.cloned(), 0);
        (self.redo_ahead, self.redo_reached) = (Vec::new(), 0);
    }

    fn open(&mut self, env: &SlotEnv, now: Instant) {
        self.tip = Tip::open(env.clone(), self.params.chains);
        self.opened = now;
    }
}
