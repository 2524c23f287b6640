//! One transaction's copies, as both the lobby and the execution thread see them.
//!
//! A copy ends once: by the lobby's refusal, by the builder's, or with its frame. The lobby refuses all of a seat's copies
//! together, and none while one is taken. So a refused copy never executes, and is never told twice.

use crate::pending::{Sender, Session};
use alloy_primitives::TxHash;
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::{sync::Arc, time::Instant};

pub type Sessions = SmallVec<[Session; 2]>;

/// What a send waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delay {
    /// To reach the pool: for a decoder, a queue or a trial.
    Intake,
    Turn,
    /// For keys that were asked for then.
    Shard(Instant),
    /// Cold keys that follow from each other.
    Chase,
    Redo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Open(Delay),
    /// It waits for an earlier nonce, which stops its clock.
    Stopped,
    /// It is on offer, or in a frame that the log has not confirmed.
    Taken,
    Ended,
}

#[derive(Debug)]
struct Copy {
    session: Session,
    since: Instant,
    stage: Stage,
    /// It met its deadline while a copy was taken. It gets no further turn, whatever happens to the deadline.
    is_overdue: bool,
}

#[derive(Debug)]
pub(super) struct Seat {
    pub hash: TxHash,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    copies: SmallVec<[Copy; 1]>,
    /// Known once it is decoded.
    nonce: Option<(Sender, u64)>,
}

/// What the lobby finds at a seat.
pub(super) enum Finding {
    Vacant,
    /// No copy's clock began before then.
    Waiting(Instant),
    /// It is refused once no copy is taken.
    Overdue,
    Late(Late),
}

/// A seat whose copies have just been refused.
pub(super) struct Late {
    pub sessions: Sessions,
    pub since: Instant,
    pub delay: Delay,
    pub nonce: Option<(Sender, u64)>,
}

/// One copy's hold on its seat. Dropping it ends the copy, and tells nobody.
#[derive(Debug)]
pub struct Claim {
    seat: Arc<Seat>,
    place: usize,
}

impl Seat {
    pub fn new(hash: TxHash) -> Arc<Self> {
        Self { hash, state: Mutex::default() }.into()
    }

    pub fn add(self: &Arc<Self>, session: Session, since: Instant, is_overdue: bool) -> Claim {
        let copies = &mut self.state.lock().copies;
        copies.push(Copy { session, since, stage: Stage::Open(Delay::Intake), is_overdue });
        Claim { seat: self.clone(), place: copies.len() - 1 }
    }

    pub fn is_vacant(&self) -> bool {
        self.state.lock().copies.iter().all(|copy| copy.stage == Stage::Ended)
    }

    /// Refuses its copies if one has waited since `cutoff`.
    pub fn inspect(&self, cutoff: Instant) -> Finding {
        let State { copies, nonce } = &mut *self.state.lock();
        let (mut oldest, mut late, mut is_taken, mut is_overdue) = (None::<Instant>, None, false, false);
        for copy in copies.iter_mut().filter(|copy| copy.stage != Stage::Ended) {
            copy.is_overdue |= copy.stage != Stage::Stopped && copy.since <= cutoff;
            is_taken |= copy.stage == Stage::Taken;
            if let (Stage::Open(delay), true) = (copy.stage, copy.is_overdue) {
                late.get_or_insert((copy.since, delay));
            }
            is_overdue |= copy.is_overdue;
            oldest = Some(oldest.map_or(copy.since, |oldest| oldest.min(copy.since)));
        }
        match late.filter(|_| !is_taken) {
            Some((since, delay)) => {
                let sessions = distinct(copies.iter_mut().filter_map(Copy::end));
                Finding::Late(Late { sessions, since, delay, nonce: *nonce })
            }
            None if is_overdue => Finding::Overdue,
            None => oldest.map_or(Finding::Vacant, Finding::Waiting),
        }
    }
}

impl Copy {
    fn end(&mut self) -> Option<Session> {
        (std::mem::replace(&mut self.stage, Stage::Ended) != Stage::Ended).then_some(self.session)
    }
}

impl State {
    fn is_overdue(&self) -> bool {
        self.copies.iter().any(|copy| copy.is_overdue && matches!(copy.stage, Stage::Open(_)))
    }
}

impl Claim {
    /// One that no lobby watches.
    #[cfg(test)]
    pub fn loose(hash: TxHash, session: Session, since: Instant) -> Self {
        Seat::new(hash).add(session, since, false)
    }

    pub(super) fn seat(&self) -> &Arc<Seat> {
        &self.seat
    }

    /// Gives the time that its deadline counts from, unless it has been refused.
    pub fn decoded(&self, sender: Sender, nonce: u64) -> Option<Instant> {
        let mut state = self.seat.state.lock();
        state.nonce = Some((sender, nonce));
        Some(&state.copies[self.place]).filter(|copy| copy.stage != Stage::Ended).map(|copy| copy.since)
    }

    /// `None` once it has ended.
    pub fn session(&self) -> Option<Session> {
        let copy = &self.seat.state.lock().copies[self.place];
        (copy.stage != Stage::Ended).then_some(copy.session)
    }

    /// Whether it has been refused, or soon will be.
    pub fn is_late(&self) -> bool {
        let state = self.seat.state.lock();
        state.copies[self.place].stage == Stage::Ended || state.is_overdue()
    }

    /// Keeps the lobby from refusing it until it [waits](Self::wait) again. False if it [is late](Self::is_late).
    pub fn take(&self) -> bool {
        let mut state = self.seat.state.lock();
        let is_in_time = state.copies[self.place].stage != Stage::Ended && !state.is_overdue();
        if is_in_time {
            state.copies[self.place].stage = Stage::Taken;
        }
        is_in_time
    }

    /// With no `delay` its clock stops.
    pub fn wait(&self, since: Instant, delay: Option<Delay>) {
        let copy = &mut self.seat.state.lock().copies[self.place];
        if copy.stage != Stage::Ended {
            // Its clock begins again after an earlier nonce.
            copy.is_overdue &= delay.is_some() && since <= copy.since;
            (copy.since, copy.stage) = (since, delay.map_or(Stage::Stopped, Stage::Open));
        }
    }

    pub fn has_taken_copy(&self) -> bool {
        self.seat.state.lock().copies.iter().any(|copy| copy.stage == Stage::Taken)
    }

    /// Gives the session that the caller must tell, unless the lobby has.
    pub fn end(&self) -> Option<Session> {
        self.seat.state.lock().copies[self.place].end()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.end();
    }
}

/// A gateway that has given up on a send may forward it again.
pub fn distinct(sessions: impl Iterator<Item = Session>) -> Sessions {
    let mut distinct = Sessions::new();
    for session in sessions {
        if !distinct.contains(&session) {
            distinct.push(session);
        }
    }
    distinct
}
