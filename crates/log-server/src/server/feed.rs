//! A voter's ledger and its recent notices, shared between Raft and the handlers that wait on them.

use flotilla_log::{
    ledger::{Effects, Ledger, Listing, Mark, Notice, Outcome, Proposal},
    messages::{Cursor, Gap},
};
use flotilla_protocol::{Event, LogIndex, Slot};
use parking_lot::Mutex;
use std::{collections::VecDeque, time::Duration};
use tokio::{sync::watch, time::timeout};

/// A follower that is further behind than this starts again.
const KEPT_NOTICES: usize = 16_384;
const MAX_NOTICES_SENT: usize = 512;

pub(super) struct Feed {
    state: Mutex<State>,
    /// Several signals, so that hundreds of followers of records sleep through the frames.
    newest: watch::Sender<LogIndex>,
    newest_of_records: watch::Sender<LogIndex>,
    /// Sent on at every change.
    applied: watch::Sender<()>,
    work_version: watch::Sender<u64>,
    placement_version: watch::Sender<u64>,
    revocations_version: watch::Sender<u64>,
}

struct State {
    ledger: Ledger,
    /// Consecutive, and ending at the ledger's index.
    notices: VecDeque<(LogIndex, Notice)>,
    /// The ledger's before the first notice, and after the command that brought about each.
    marks: VecDeque<Mark>,
}

impl State {
    fn new(ledger: Ledger) -> Self {
        Self { marks: [ledger.mark()].into(), notices: VecDeque::new(), ledger }
    }

    /// How many of the notices a follower has seen, unless it is further behind.
    fn place(&self, seen: Cursor) -> Option<usize> {
        self.notices.len().checked_sub(self.ledger.index().saturating_sub(seen.index) as usize)
    }
}

fn is_of_records(notice: &Notice) -> bool {
    !matches!(notice, Notice::Frame(_) | Notice::Other(Event::Heartbeat | Event::Origins(_)))
}

fn raise(signal: &watch::Sender<u64>, value: u64) {
    signal.send_if_modified(|old| std::mem::replace(old, value) != value);
}

impl Feed {
    pub fn new(ledger: Ledger) -> Self {
        Self {
            newest: watch::Sender::new(ledger.index()),
            newest_of_records: watch::Sender::new(ledger.index()),
            applied: watch::Sender::default(),
            work_version: watch::Sender::new(ledger.work_version()),
            placement_version: watch::Sender::new(ledger.placement_version()),
            revocations_version: watch::Sender::new(ledger.revocations().version()),
            state: State::new(ledger).into(),
        }
    }

    pub fn read<T>(&self, query: impl FnOnce(&Ledger) -> T) -> T {
        query(&self.state.lock().ledger)
    }

    /// Also returns the slots that became final.
    pub fn apply(&self, proposal: Proposal) -> (Outcome, Vec<Listing>) {
        let mut effects = Effects::default();
        let state = &mut *self.state.lock();
        let outcome = state.ledger.apply(proposal, &mut effects);
        if effects.notices.iter().any(|(_, notice)| is_of_records(notice)) {
            raise(&self.newest_of_records, state.ledger.index());
        }
        state.notices.extend(effects.notices);
        state.marks.resize(state.notices.len() + 1, state.ledger.mark());
        let surplus = state.notices.len().saturating_sub(KEPT_NOTICES);
        state.notices.drain(..surplus);
        state.marks.drain(..surplus);
        raise(&self.newest, state.ledger.index());
        raise(&self.work_version, state.ledger.work_version());
        raise(&self.placement_version, state.ledger.placement_version());
        raise(&self.revocations_version, state.ledger.revocations().version());
        self.applied.send_replace(());
        (outcome, effects.finals)
    }

    pub fn replace(&self, ledger: Ledger) {
        raise(&self.newest, ledger.index());
        raise(&self.newest_of_records, ledger.index());
        raise(&self.work_version, ledger.work_version());
        raise(&self.placement_version, ledger.placement_version());
        raise(&self.revocations_version, ledger.revocations().version());
        *self.state.lock() = State::new(ledger);
        self.applied.send_replace(());
    }

    pub fn applied(&self) -> watch::Receiver<()> {
        self.applied.subscribe()
    }

    pub async fn wait_for_notices(&self, after: LogIndex, with_frames: bool, hold: Duration) {
        let mut signal = if with_frames { &self.newest } else { &self.newest_of_records }.subscribe();
        _ = timeout(hold, signal.wait_for(|newest| *newest > after)).await;
    }

    pub async fn wait_for_seal(&self, slot: Slot, hold: Duration) {
        let mut signal = self.newest_of_records.subscribe();
        let sealed =
            async { while self.read(Ledger::sealed_slot) < slot && signal.changed().await.is_ok() {} };
        _ = timeout(hold, sealed).await;
    }

    pub async fn wait_for_work(&self, seen_version: Option<u64>, hold: Duration) {
        _ = timeout(hold, self.work_version.subscribe().wait_for(|version| Some(*version) != seen_version))
            .await;
    }

    pub async fn wait_for_placement(&self, after: u64, hold: Duration) {
        _ = timeout(hold, self.placement_version.subscribe().wait_for(|version| *version > after)).await;
    }

    pub async fn wait_for_revocations(&self, seen: Option<u64>, hold: Duration) {
        _ = timeout(hold, self.revocations_version.subscribe().wait_for(|version| Some(*version) != seen))
            .await;
    }

    /// Whether a follower was given something that this ledger lacks. It must be up to date.
    pub fn contradicts(&self, seen: Cursor) -> bool {
        let state = self.state.lock();
        state.place(seen).is_some_and(|place| state.marks[place] != seen.mark)
    }

    /// The next wanted notices. A follower that is ahead of the ledger is refused, so the ledger must be up to date.
    pub fn news(&self, after: Cursor, with_frames: bool) -> Result<(Vec<(LogIndex, Notice)>, Cursor), Gap> {
        let state @ State { ledger, notices, marks } = &*self.state.lock();
        let Some(seen) = state.place(after) else { return Err(Gap::TooFarBehind) };
        if marks[seen] != after.mark {
            return Err(Gap::OtherHistory);
        }
        if after.index > ledger.index() {
            // Only heartbeats were lost.
            return Err(Gap::TooFarBehind);
        }
        let wanted = notices.range(seen..).filter(|(_, notice)| with_frames || is_of_records(notice));
        let wanted: Vec<_> = wanted.take(MAX_NOTICES_SENT).cloned().collect();
        let index = wanted.get(MAX_NOTICES_SENT - 1).map_or(ledger.index(), |(index, _)| *index);
        let through = Cursor { index, mark: marks[seen + (index - after.index) as usize] };
        Ok((wanted, through))
    }
}
