//! Choosing one frame's transactions, and taking back those that the engine left out.

use super::{EARLY_NONCE_WAIT, Pool, Senders, Ticket, Wait, fit::Share};
use crate::{
    assembler::identity,
    lobby::Delay,
    pending::{Pending, Sender},
};
use alloy_primitives::TxHash;
use flotilla_engine::LeftOut;
use flotilla_lanes::LONG_GAS;
use flotilla_protocol::{
    Overload, Refusal, Transaction,
    rpc::builder::{Lane, LineId},
};
use flotilla_view::ChainKey;
use foldhash::HashMap;
use std::{
    cmp::Reverse,
    collections::VecDeque,
    hash::Hash,
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

/// The most transactions, and signed bytes, that are offered for one frame.
pub const FRAME_TRANSACTIONS: usize = 2048;
const FRAME_BYTES: usize = 640 << 10;
/// What a frame's origins take for each further gateway that sent a transaction. They must fit in an entry of the log.
const COPY_BYTES: usize = 13;
/// A sender's turn is this long, unless the frame has room when everybody in its line has had one.
const TURN: usize = 64;
/// A sender with a long queue gets a turn after this many of the others'.
const CONTINUING_EVERY: usize = 2 * TURN;
/// Each round of fetching costs an execution, so a long chain of dependent cold reads is cut short.
/// What was fetched stays cached, and sending the transaction again continues from there.
pub const MAX_FETCH_ROUNDS: u8 = 64;
/// A long call takes up to this long if it has a thread to itself.
const USUAL_RUN: Duration = Duration::from_millis(100);

/// Transactions that are out of the pool until [`Pool::settle`]. Meanwhile it must be given none of their senders'.
#[derive(Default)]
pub struct Offer {
    pub transactions: Vec<Arc<Transaction>>,
    turns: Vec<Turn>,
    /// For each of `transactions`, its place if they were listed turn by turn.
    places: Vec<usize>,
    len: usize,
    most: usize,
    /// How much more gas it may ask for.
    gas: u64,
    bytes: usize,
    share: Share,
}

struct Turn {
    sender: Sender,
    queue: VecDeque<Pending>,
    /// How many of `queue` are on offer.
    offered: usize,
    line: LineId,
    /// It counts towards the offer's [`Share`].
    is_fitted: bool,
}

#[derive(Default)]
pub struct Settled {
    pub included: Vec<Pending>,
    pub refused: Vec<(Pending, Refusal)>,
    /// Those refused for load, each sender's from the first of them on.
    pub shed: Vec<(Overload, VecDeque<Pending>)>,
    /// Likewise those whose turn came after their deadline.
    pub late: Vec<VecDeque<Pending>>,
    /// Each ticket waits for one [answer](Pool::answer) for each key.
    pub missing: Vec<(Ticket, Vec<ChainKey>)>,
    /// Keys for transactions that wait behind another of their sender's.
    pub needed_later: Vec<ChainKey>,
}

impl Offer {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn strands(&self) -> impl Iterator<Item = impl Hash> {
        self.turns.iter().map(|turn| turn.queue[0].strand())
    }

    pub fn priority_calls(&self) -> Vec<TxHash> {
        let offered = self.turns.iter().flat_map(|turn| turn.queue.iter().take(turn.offered));
        offered.filter(|it| it.lane == Lane::PRIORITY).map(|it| it.transaction.hash).collect()
    }

    fn is_full(&self) -> bool {
        self.len >= self.most || self.gas == 0 || self.bytes >= FRAME_BYTES
    }

    /// Lists the turns from `first` on, which are one line's, in order of arrival. A sender's keep their nonce order.
    fn list(&mut self, first: usize) {
        let mut listed = Vec::with_capacity(self.len - self.places.len());
        for turn in &self.turns[first..] {
            let mut arrival = 0;
            for pending in turn.queue.iter().take(turn.offered) {
                arrival = pending.place.max(arrival);
                listed.push((arrival, self.places.len() + listed.len(), &pending.transaction));
            }
        }
        listed.sort_by_key(|(arrival, ..)| *arrival);
        // Each count is in another core's cache. Reads wait for them together, and increments would take turns.
        black_box(listed.iter().map(|(.., transaction)| Arc::strong_count(transaction)).sum::<usize>());
        self.places.extend(listed.iter().map(|(_, place, _)| place));
        self.transactions.extend(listed.into_iter().map(|(.., transaction)| transaction.clone()));
    }
}

impl Senders {
    fn len(&self) -> usize {
        self.resumed.len() + self.fresh.len() + self.continuing.len()
    }

    fn next(&mut self) -> Option<Ticket> {
        // Long queues neither wait out the whole line for each turn, nor crowd it out.
        let owed = self.continuing.pop_front_if(|_| self.passed >= CONTINUING_EVERY);
        self.passed = if owed.is_some() { 0 } else { self.passed.saturating_add(1) };
        let next = owed.or_else(|| self.resumed.pop_front()).or_else(|| self.fresh.pop_front());
        next.or_else(|| self.continuing.pop_front())
    }
}

impl Pool {
    #[cfg(test)]
    pub fn offer(&mut self, gas: u64) -> Offer {
        self.offer_up_to(FRAME_TRANSACTIONS, gas)
    }

    /// The next transactions, line after line, until they ask for `gas`. If the engine runs out of time, the last lines bear that.
    pub fn offer_up_to(&mut self, most: usize, gas: u64) -> Offer {
        let order = self.lines.order();
        // A line is behind if the newest offer has left any of it.
        order.iter().for_each(|(line, _)| self.lines.turn(*line).latecomers = 0);
        (self.lines.is_turn_running, self.offers) = (false, self.offers + 1);
        let senders: usize = order.iter().map(|(line, _)| self.lines.queue(*line).len()).sum();
        let mut offer = Offer { turns: Vec::with_capacity(senders.min(most)), most, gas, ..Offer::default() };
        let leading = usize::from(order[0].0 == LineId::Priority);
        offer.share = self.fits.share(&order[leading..]);
        for (place, (line, quota)) in order.into_iter().enumerate() {
            let is_fitted = line != LineId::Common && place >= leading;
            let quota = if is_fitted { quota.min(self.fits.room(&offer.share)) } else { quota };
            let (first, start) = (offer.turns.len(), offer.len);
            let room = |offer: &Offer| quota - (offer.len - start);
            while room(&offer) > 0
                && !offer.is_full()
                && let Some(ticket) = self.lines.queue(line).next()
            {
                if let Some(queue) = self.take_turn(ticket).and_then(|it| self.join_convoy(ticket.sender, it))
                {
                    offer.turns.push(Turn { sender: ticket.sender, queue, offered: 0, line, is_fitted });
                    self.extend_turn(offer.turns.len() - 1, TURN.min(room(&offer)), &mut offer);
                }
            }
            for turn in first..offer.turns.len() {
                self.extend_turn(turn, room(&offer), &mut offer);
            }
            offer.share.offered += if is_fitted { offer.len - start } else { 0 };
            offer.list(first);
        }
        self.lines.is_turn_running = true;
        offer
    }

    /// Adds up to `most` more of one sender's transactions.
    fn extend_turn(&self, number: usize, most: usize, offer: &mut Offer) {
        for _ in 0..most {
            let Turn { queue, offered, line, .. } = &offer.turns[number];
            let Some(pending) = queue.get(*offered).filter(|it| !it.has_expired(self.time)) else { return };
            let follows = pending.nonce - queue[0].nonce == *offered as u64;
            // A storm gets no ride in another line behind its senders' other transactions, and nothing does behind a priority call.
            let is_stowaway = || {
                let own = self.lines.line_of(pending.lane);
                own != *line && (*line == LineId::Priority || self.lines.is_storm(own))
            };
            if *offered > 0 && (!follows || offer.is_full() || is_stowaway() || self.waits_for_redo(pending))
            {
                return;
            }
            if !pending.take() {
                return;
            }
            offer.bytes += pending.size as usize + COPY_BYTES * (pending.claims.len() - 1);
            offer.gas = offer.gas.saturating_sub(pending.gas_limit.into());
            offer.len += 1;
            offer.turns[number].offered += 1;
        }
    }

    /// Takes an offer back, given the engine's verdicts in ascending order.
    pub fn settle(&mut self, offer: Offer, mut left_out: Vec<(usize, LeftOut)>, now: Instant) -> Settled {
        self.lines.is_turn_running = false;
        let mut settled = Settled::default();
        settled.included.reserve(offer.len - left_out.len());
        left_out.iter_mut().for_each(|(place, _)| *place = offer.places[*place]);
        left_out.sort_by_key(|(place, _)| *place);
        let mut verdicts = left_out.into_iter().peekable();
        let mut start = 0;
        let (mut unfinished, mut share) = (Vec::new(), offer.share);
        for mut turn in offer.turns {
            let mut kept = 0;
            let mut obstacle = None;
            for place in start..start + turn.offered {
                let verdict = verdicts.next_if(|(index, _)| *index == place).map(|(_, verdict)| verdict);
                let refusal = match verdict {
                    None => None,
                    Some(LeftOut::Panicked) => Some(Refusal::Poisonous),
                    Some(LeftOut::Refused(refusal))
                        if !matches!(refusal, Refusal::NonceTooHigh { .. } | Refusal::Overloaded { .. }) =>
                    {
                        Some(refusal)
                    }
                    Some(verdict) => {
                        match verdict {
                            LeftOut::Missing(keys) if obstacle.is_some() => settled.needed_later.extend(keys),
                            verdict => _ = obstacle.get_or_insert(verdict),
                        }
                        turn.queue[kept].wait(Delay::Turn);
                        kept += 1;
                        continue;
                    }
                };
                let pending = turn.queue.remove(kept).expect("it was offered from this queue");
                self.forget(&pending);
                if let Some(next) = turn.queue.get_mut(kept) {
                    // It could not begin while a long call ran. In a storm it would only have queued.
                    let was_held_up = pending.is_long && !self.lines.is_storm(turn.line);
                    next.postpone(if was_held_up { now } else { pending.since });
                }
                match refusal {
                    None => settled.included.push(pending),
                    Some(refusal) => settled.refused.push((pending, refusal)),
                }
            }
            start += turn.offered;
            if obstacle == Some(LeftOut::NoRoom) && turn.is_fitted {
                share.cut += kept;
            }
            if obstacle == Some(LeftOut::Running) && !std::mem::replace(&mut turn.queue[0].is_long, true) {
                turn.queue.iter_mut().skip(1).for_each(Pending::stop_clock);
            }
            // Long calls that queue for the engine's other threads are a backlog too, though one alone is not.
            let is_underway = obstacle == Some(LeftOut::Running)
                && (self.lines.turn(turn.line).underway == 0 || now < turn.queue[0].arrived + USUAL_RUN);
            if matches!(obstacle, Some(LeftOut::Throttled { .. } | LeftOut::Running)) && !is_underway {
                self.lines.separate(turn.queue[0].lane);
            }
            let has_moved = turn.queue.front().is_some_and(|next| self.lines.line_of(next.lane) != turn.line);
            let tally = self.lines.turn(turn.line);
            tally.offered += turn.offered;
            tally.finished += turn.offered - kept;
            match obstacle {
                _ if has_moved => {}
                Some(LeftOut::Throttled { .. }) => tally.throttled += kept,
                _ if is_underway => tally.underway += turn.queue.len(),
                Some(LeftOut::Missing(_)) => {
                    tally.finished += kept;
                    tally.missed += kept;
                }
                _ => {}
            }
            if has_moved
                && matches!(obstacle, Some(LeftOut::Throttled { .. } | LeftOut::Running | LeftOut::NoRoom))
            {
                // It came after those that were moved before it, and before those that joined that line directly.
                let (ticket, line) = self.line_up(turn.sender, turn.queue);
                line.resumed.push_back(ticket);
            } else if !turn.queue.is_empty() {
                unfinished.push((turn, obstacle));
            } else if turn.queue.capacity() == 1 && self.spare.len() < FRAME_TRANSACTIONS {
                self.spare.push(turn.queue);
            }
        }
        self.fits.note(share);
        // Backwards, because most go back to the front of a line and must keep their order.
        for (turn, obstacle) in unfinished.into_iter().rev() {
            self.put_back(turn, obstacle, now, &mut settled);
        }
        self.offers -= 1;
        self.end_turn(now);
        settled
    }

    /// Those who came after the newest offer are no backlog for as long as that is out.
    pub fn end_turn(&mut self, now: Instant) {
        let lines = if self.offers > 0 { self.lines.order() } else { Vec::new() };
        let late =
            Vec::from_iter(lines.into_iter().map(|(line, _)| (line, self.lines.turn(line).latecomers)));
        self.lines.end_turn(now);
        late.into_iter().for_each(|(line, latecomers)| self.lines.turn(line).latecomers = latecomers);
        self.lines.is_turn_running = self.offers > 0;
    }

    /// Tells the lines the gas of priority calls, and of those that looked like long calls. `ran` has each identity's.
    pub fn note_gas(&mut self, included: &[Pending], ran: &[(usize, u64)]) {
        let is_notable = |it: &&Pending| u64::from(it.gas_limit) > LONG_GAS || it.lane == Lane::PRIORITY;
        let lanes: HashMap<_, _> =
            included.iter().filter(is_notable).map(|it| (identity(&it.transaction), it.lane)).collect();
        let mut priority = 0;
        for (identity, gas_used) in ran.iter().take_while(|_| !lanes.is_empty()) {
            match lanes.get(identity) {
                Some(&Lane::PRIORITY) => priority += gas_used,
                Some(lane) => self.lines.used(*lane, *gas_used),
                None => {}
            }
        }
        self.lines.worked(priority, ran.iter().map(|(_, gas_used)| gas_used).sum::<u64>() - priority);
    }

    fn put_back(&mut self, turn: Turn, obstacle: Option<LeftOut>, now: Instant, settled: &mut Settled) {
        let Turn { sender, mut queue, .. } = turn;
        match obstacle {
            None => {
                while let Some(expired) = queue.pop_front_if(|first| first.has_expired(self.time)) {
                    self.forget(&expired);
                    settled.refused.push((expired, Refusal::Expired));
                }
                queue.iter_mut().take(1).filter(|it| it.is_stopped()).for_each(|it| it.postpone(now));
                if queue.front().is_some_and(Pending::is_late) {
                    queue.iter().for_each(|pending| self.forget(pending));
                    settled.late.push(queue);
                } else if !queue.is_empty() {
                    let (ticket, line) = self.line_up(sender, queue);
                    line.continuing.push_back(ticket);
                }
            }
            Some(LeftOut::Missing(keys)) if !keys.is_empty() => {
                queue[0].fetch_rounds = queue[0].fetch_rounds.saturating_add(1);
                if queue[0].fetch_rounds > MAX_FETCH_ROUNDS {
                    self.shed(queue, Overload::ColdReads, settled);
                } else {
                    settled.missing.push((self.seat(sender, queue, Wait::Keys(keys.len(), now)), keys));
                }
            }
            Some(LeftOut::Refused(Refusal::Overloaded { reason: Overload::RedoStalled, .. })) => {
                self.await_next_slot(sender, queue)
            }
            Some(LeftOut::Refused(Refusal::Overloaded { reason, .. })) => self.shed(queue, reason, settled),
            Some(LeftOut::Refused(Refusal::NonceTooHigh { expected, .. })) => {
                self.await_nonce(sender, queue, expected, now, &mut settled.refused);
            }
            Some(_) => {
                let (ticket, line) = self.line_up(sender, queue);
                line.resumed.push_front(ticket);
            }
        }
    }

    fn shed(&mut self, queue: VecDeque<Pending>, reason: Overload, settled: &mut Settled) {
        queue.iter().for_each(|pending| self.forget(pending));
        settled.shed.push((reason, queue));
    }

    /// Refuses the transactions that have waited long enough for nonce `expected`. The rest wait on.
    fn await_nonce(
        &mut self,
        sender: Sender,
        queue: VecDeque<Pending>,
        expected: u64,
        now: Instant,
        refused: &mut Vec<(Pending, Refusal)>,
    ) {
        let time = self.time;
        let deadline = |it: &Pending| {
            let patience = it.arrived + EARLY_NONCE_WAIT;
            it.time_left(time).map_or(patience, |left| patience.min(now + left.min(EARLY_NONCE_WAIT)))
        };
        let (expired, mut waiting): (VecDeque<_>, VecDeque<_>) =
            queue.into_iter().partition(|pending| deadline(pending) <= now);
        for pending in expired {
            self.forget(&pending);
            let gap = Refusal::NonceTooHigh { expected, got: pending.nonce };
            let refusal = if pending.has_expired(self.time) { Refusal::Expired } else { gap };
            refused.push((pending, refusal));
        }
        if let Some(first) = waiting.iter().map(deadline).min() {
            waiting.iter_mut().for_each(|pending| self.early.count(pending));
            let bytes = waiting.iter().map(Pending::bytes).sum();
            let ticket = self.seat(sender, waiting, Wait::Nonce(bytes));
            self.early.add(sender, bytes);
            self.nonce_waits.push(Reverse((first, ticket)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::pending;

    #[test]
    fn those_that_come_while_a_frame_executes_are_no_backlog() {
        let (mut now, mut pool) = (Instant::now(), Pool::default());
        for turn in 0..100 {
            now += Duration::from_millis(10);
            let offer = pool.offer(u64::MAX);
            pool.insert(pending(turn % 2, (turn / 2).into(), 0, now)).unwrap();
            assert_eq!(pool.settle(offer, Vec::new(), now).included.len(), usize::from(turn > 0));
        }
        assert_eq!(pool.lines.backlog().wait(LineId::Common), Duration::ZERO);
    }
}
