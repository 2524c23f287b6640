//! A voter's ledger and its recent notices, shared between Raft and the handlers that wait on them.

use crate::ledger::{Effects, Ledger, Listing, Notice, Outcome, Proposal};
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
    work_version: watch::Sender<u64>,
    placement_version: watch::Sender<u64>,
    revocations_version: watch::Sender<u64>,
}

struct State {
    ledger: Ledger,
    /// Consecutive, and ending at the ledger's index.
    notices: VecDeque<(LogIndex, Notice)>,
}

fn is_of_records(notice: &Notice) -> bool {
    !matches!(notice, Notice::Frame(_) | Notice::Other(Event::Heartbeat | Event::RedoneAhead(_)))
}

fn raise(signal: &watch::Sender<u64>, value: u64) {
    signal.send_if_modified(|old| std::mem::replace(old, value) != value);
}

impl Feed {
    pub fn new(ledger: Ledger) -> Self {
        Self {
            newest: watch::Sender::new(ledger.index()),
            newest_of_records: watch::Sender::new(ledger.index()),
            work_version: watch::Sender::new(ledger.work_version()),
            placement_version: watch::Sender::new(ledger.placement_version()),
            revocations_version: watch::Sender::new(ledger.revocations().version()),
            state: State { ledger, notices: VecDeque::new() }.into(),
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
        state.notices.drain(..state.notices.len().saturating_sub(KEPT_NOTICES));
        raise(&self.newest, state.ledger.index());
        raise(&self.work_version, state.ledger.work_version());
        raise(&self.placement_version, state.ledger.placement_version());
        raise(&self.revocations_version, state.ledger.revocations().version());
        (outcome, effects.finals)
    }

    pub fn replace(&self, ledger: Ledger) {
        raise(&self.newest, ledger.index());
        raise(&self.newest_of_records, ledger.index());
        raise(&self.work_version, ledger.work_version());
        raise(&self.placement_version, ledger.placement_version());
        raise(&self.revocations_version, ledger.revocations().version());
        *self.state.lock() = State { ledger, notices: VecDeque::new() };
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

    /// The next wanted notices and the index that they cover, or `None` if some are no longer kept.
    pub fn notices(&self, after: LogIndex, with_frames: bool) -> Option<(Vec<(LogIndex, Notice)>, LogIndex)> {
        let State { ledger, notices } = &*self.state.lock();
        let unseen = usize::try_from(ledger.index().saturating_sub(after)).ok()?;
        let unseen = notices.range(notices.len().checked_sub(unseen)?..);
        let wanted = unseen.filter(|(_, notice)| with_frames || is_of_records(notice));
        let wanted: Vec<_> = wanted.take(MAX_NOTICES_SENT).cloned().collect();
        let through = wanted.get(MAX_NOTICES_SENT - 1).map_or(ledger.index().max(after), |(index, _)| *index);
        Some((wanted, through))
    }
}
