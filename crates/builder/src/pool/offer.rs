//! Choosing one frame's transactions, and taking back those that the engine left out.

use super::{EARLY_NONCE_WAIT, Pool, Senders, Ticket, Wait};
use crate::{
    admission::RETRY_AFTER,
    pending::{Pending, Sender},
};
use flotilla_engine::LeftOut;
use flotilla_protocol::{Overload, Refusal, Transaction, rpc::builder::LineId};
use flotilla_view::ChainKey;
use std::{
    cmp::Reverse,
    collections::VecDeque,
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

/// The most transactions, and signed bytes, that are offered for one frame.
pub const FRAME_TRANSACTIONS: usize = 2048;
const FRAME_BYTES: usize = 640 << 10;
/// A sender's turn is this long at least. It is longer when few others wait.
const SHORTEST_TURN: usize = 64;
/// A sender with a long queue gets a turn after this many of the others'.
const CONTINUING_EVERY: usize = 2 * SHORTEST_TURN;
/// Each round of fetching costs an execution, so a long chain of dependent cold reads is cut short.
/// What was fetched stays cached, and sending the transaction again continues from there.
const MAX_FETCH_ROUNDS: u8 = 64;

/// Transactions that are out of the pool until [`Pool::settle`].
#[derive(Default)]
pub struct Offer {
    pub transactions: Vec<Arc<Transaction>>,
    turns: Vec<Turn>,
    len: usize,
    bytes: usize,
}

struct Turn {
    sender: Sender,
    queue: VecDeque<Pending>,
    /// How many of `queue` are on offer.
    offered: usize,
    line: LineId,
}

#[derive(Default)]
pub struct Settled {
    pub included: Vec<Pending>,
    pub refused: Vec<(Pending, Refusal)>,
    /// Each ticket waits for one [answer](Pool::answer) for each key.
    pub missing: Vec<(Ticket, Vec<ChainKey>)>,
    /// Keys for transactions that wait behind another of their sender's.
    pub needed_later: Vec<ChainKey>,
}

impl Offer {
    pub fn is_full(&self) -> bool {
        self.len >= FRAME_TRANSACTIONS || self.bytes >= FRAME_BYTES
    }

    fn list(&mut self) {
        let offered = || self.turns.iter().flat_map(|turn| turn.queue.iter().take(turn.offered));
        // Each count is in another core's cache. Reads wait for them together, and increments would take turns.
        black_box(offered().map(|pending| Arc::strong_count(&pending.transaction)).sum::<usize>());
        self.transactions.reserve(self.len);
        self.transactions.extend(offered().map(|pending| pending.transaction.clone()));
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
    /// The next transactions, line after line. If the engine runs out of time, the last lines bear that.
    pub fn offer(&mut self) -> Offer {
        let order = self.lines.order();
        let senders: usize = order.iter().map(|(line, _)| self.lines.queue(*line).len()).sum();
        let mut offer =
            Offer { turns: Vec::with_capacity(senders.min(FRAME_TRANSACTIONS)), ..Offer::default() };
        let turn = (FRAME_TRANSACTIONS / senders.max(1)).max(SHORTEST_TURN);
        for (line, quota) in order {
            let mut offered = 0;
            while offered < quota
                && !offer.is_full()
                && let Some(ticket) = self.lines.queue(line).next()
            {
                offered += self.give_turn(ticket, line, turn.min(quota - offered), &mut offer);
            }
            self.lines.turn(line).offered = offered;
        }
        offer.list();
        offer
    }

    /// Returns how many of the sender's transactions it added.
    fn give_turn(&mut self, ticket: Ticket, line: LineId, most: usize, offer: &mut Offer) -> usize {
        let Some(queue) = self.take_turn(ticket) else { return 0 };
        let mut offered = 0;
        for pending in queue.iter().take(most) {
            let follows = pending.nonce - queue[0].nonce == offered as u64;
            // A storm gets no ride in another line behind its senders' other transactions.
            let is_stowaway = || line != LineId::Own(pending.lane) && self.lines.is_storm(pending.lane);
            if !follows || (offered > 0 && (offer.is_full() || is_stowaway() || self.waits_for_redo(pending)))
            {
                break;
            }
            offer.bytes += pending.size as usize;
            offer.len += 1;
            offered += 1;
        }
        offer.turns.push(Turn { sender: ticket.sender, queue, offered, line });
        offered
    }

    /// Takes an offer back, given the engine's verdicts in ascending order.
    pub fn settle(&mut self, offer: Offer, left_out: Vec<(usize, LeftOut)>, now: Instant) -> Settled {
        let mut settled = Settled::default();
        settled.included.reserve(offer.len - left_out.len());
        let mut verdicts = left_out.into_iter().peekable();
        let mut start = 0;
        let mut unfinished = Vec::new();
        for mut turn in offer.turns {
            let mut kept = 0;
            let mut obstacle = None;
            for place in start..start + turn.offered {
                let verdict = verdicts.next_if(|(index, _)| *index == place).map(|(_, verdict)| verdict);
                let refusal = match verdict {
                    None => None,
                    Some(LeftOut::Panicked) => Some(Refusal::Poisonous),
                    Some(LeftOut::Refused(refusal)) if !matches!(refusal, Refusal::NonceTooHigh { .. }) => {
                        Some(refusal)
                    }
                    Some(verdict) => {
                        match verdict {
                            LeftOut::Missing(keys) if obstacle.is_some() => settled.needed_later.extend(keys),
                            verdict => _ = obstacle.get_or_insert(verdict),
                        }
                        kept += 1;
                        continue;
                    }
                };
                let pending = turn.queue.remove(kept).expect("it was offered from this queue");
                self.forget(&pending);
                match refusal {
                    None => settled.included.push(pending),
                    Some(refusal) => settled.refused.push((pending, refusal)),
                }
            }
            start += turn.offered;
            let tally = self.lines.turn(turn.line);
            tally.finished += turn.offered - kept;
            if matches!(obstacle, Some(LeftOut::Throttled { .. }))
                && turn.line == LineId::Own(turn.queue[0].lane)
            {
                tally.throttled += kept;
            }
            if !turn.queue.is_empty() {
                unfinished.push((turn, obstacle));
            } else if turn.queue.capacity() == 1 && self.spare.len() < FRAME_TRANSACTIONS {
                self.spare.push(turn.queue);
            }
        }
        // Backwards, because most go back to the front of a line and must keep their order.
        for (turn, obstacle) in unfinished.into_iter().rev() {
            self.put_back(turn, obstacle, now, &mut settled);
        }
        self.lines.end_turn();
        settled
    }

    fn put_back(&mut self, turn: Turn, obstacle: Option<LeftOut>, now: Instant, settled: &mut Settled) {
        let Turn { sender, mut queue, .. } = turn;
        match obstacle {
            None => {
                let (ticket, line) = self.line_up(sender, queue);
                line.continuing.push_back(ticket);
            }
            Some(LeftOut::Missing(keys)) if !keys.is_empty() => {
                queue[0].fetch_rounds = queue[0].fetch_rounds.saturating_add(1);
                let exhausted = queue[0].fetch_rounds > MAX_FETCH_ROUNDS;
                let ticket = self.seat(sender, queue, Wait::Keys(keys.len()));
                if exhausted {
                    let evicted = self.evict(ticket).into_iter();
                    settled.refused.extend(
                        evicted.map(|pending| (pending, Overload::ColdReads.retry_in(Duration::ZERO))),
                    );
                } else {
                    settled.missing.push((ticket, keys));
                }
            }
            // With no line left for it, it could wait only in the way of others.
            Some(LeftOut::Throttled { .. }) if !self.lines.separate(queue[0].lane) => {
                queue.iter().for_each(|pending| self.forget(pending));
                settled.refused.extend(
                    queue.into_iter().map(|pending| (pending, Overload::BusyContracts.retry_in(RETRY_AFTER))),
                );
            }
            Some(LeftOut::Refused(Refusal::NonceTooHigh { expected, .. })) => {
                self.await_nonce(sender, queue, expected, now, settled);
            }
            Some(_) => {
                let (ticket, line) = self.line_up(sender, queue);
                line.resumed.push_front(ticket);
            }
        }
    }

    /// Refuses the transactions that have waited long enough for nonce `expected`. The rest wait on.
    fn await_nonce(
        &mut self,
        sender: Sender,
        queue: VecDeque<Pending>,
        expected: u64,
        now: Instant,
        settled: &mut Settled,
    ) {
        let deadline = |pending: &Pending| pending.arrived + EARLY_NONCE_WAIT;
        let (expired, waiting): (VecDeque<_>, VecDeque<_>) =
            queue.into_iter().partition(|pending| deadline(pending) <= now);
        for pending in expired {
            self.forget(&pending);
            let refusal = Refusal::NonceTooHigh { expected, got: pending.nonce };
            settled.refused.push((pending, refusal));
        }
        if let Some(first) = waiting.iter().map(deadline).min() {
            let bytes = waiting.iter().map(Pending::bytes).sum();
            let ticket = self.seat(sender, waiting, Wait::Nonce(bytes));
            self.early.add(sender, bytes);
            self.deadlines.push(Reverse((first, ticket)));
        }
    }
}
