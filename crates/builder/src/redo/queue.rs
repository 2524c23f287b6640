//! What is left of a redo. No I/O.
//!
//! The builder goes through it in passes, in the old order. While the redo is [on schedule](super::schedule) one pass
//! does it all. After that a transaction that has to wait steps out, with its signers' later ones, for the next pass.
//! What earlier transactions could change, such as a balance or a cost, drops one only when none of them is owed.

use super::{
    Chunk, RedoStart,
    chunk::Item,
    effort::Moment,
    pass::{Creators, Pass, Signers},
    schedule::Phase,
    solo::Solo,
};
use alloy_consensus::Transaction as _;
use alloy_primitives::Address;
use flotilla_engine::{LeftOut, Order, Outcome};
use flotilla_protocol::{Batch, FRAME_DROPPED, Places, RedoSource, Refusal, Transaction};
use flotilla_view::ChainKey;
use foldhash::HashSet;
use std::{collections::VecDeque, hint::black_box, ops::Range, sync::Arc, time::Instant};

/// The most transactions, and signed bytes, that are offered for one frame. A large frame costs every node
/// less for each transaction, and nobody is waiting for any one of these.
const FRAME_TRANSACTIONS: usize = 2048;
const FRAME_BYTES: usize = 1 << 20;
/// How far beyond the furthest committed place a builder executes, and so how many its successor must suspect.
/// When the log is the bottleneck, it is also how many a new frame has to queue behind.
pub const RUN_AHEAD: u64 = 8 * FRAME_TRANSACTIONS as u64;
/// How many transactions are loaded ahead, so that their keys arrive before they are needed.
const LOOKAHEAD: usize = 12 * FRAME_TRANSACTIONS;
/// One attempt tries transactions for about this much gas.
const TRIED_GAS: u64 = 4_000_000;
/// A solo's rounds must be short. The transactions behind its own may prove costly meanwhile.
const SOLO_TRANSACTIONS: usize = 32;

pub struct RedoQueue {
    /// Then the plain machine [checks](crate::checked) every result, which takes strict order.
    pub after_invalid_record: bool,
    total: u64,
    /// How many competing transactions lead the branch. Nothing passes those.
    leading: u64,
    /// How many places this queue has to deal with, has loaded, and has dealt with.
    owed: u64,
    loaded: u64,
    done: u64,
    /// The place after the last that is loaded, and after the furthest that is dealt with.
    loaded_to: u64,
    reached: u64,
    /// The rest of this pass.
    coming: VecDeque<Item>,
    pass: Pass,
    /// In strict order a whole run of invalid transactions is found in one frame.
    has_met_invalid: bool,
    holds: Vec<Hold>,
    moment: Moment,
    pub solo: Solo,
}

/// One of a signer's transactions or authorizations has stepped out, or has since been dealt with.
#[derive(Clone, Copy, Debug)]
pub enum Hold {
    Begin(Address),
    End(Address),
}

/// Items that are out of the queue until [`RedoQueue::settle`].
pub struct Offer {
    pub transactions: Vec<Arc<Transaction>>,
    pub order: Order,
    pub may_step_out: bool,
    items: Vec<Item>,
}

impl Offer {
    /// The item of each of its transactions.
    pub(super) fn offered(&mut self) -> Vec<&mut Item> {
        self.items.iter_mut().filter(|item| item.transaction.is_some()).collect()
    }
}

pub struct Settled {
    pub batch: Batch,
    /// How many places it deals with, and those of them beyond the cursor.
    pub places: usize,
    pub ahead: Places,
    pub missing: Vec<ChainKey>,
    pub holds: Vec<Hold>,
}

impl RedoQueue {
    pub fn new(start: &RedoStart) -> Self {
        let is_competing = |source: &&RedoSource| matches!(source, RedoSource::Competing(_));
        Self {
            after_invalid_record: start.redo.after_invalid_record,
            total: start.redo.transactions(),
            leading: start.redo.sources.iter().take_while(is_competing).count() as u64,
            owed: start.sources().map(|(_, source)| source.transactions()).sum(),
            loaded: 0,
            done: 0,
            loaded_to: start.cursor,
            reached: start.cursor,
            coming: VecDeque::new(),
            pass: Pass::default(),
            has_met_invalid: false,
            holds: Vec::new(),
            moment: Moment::default(),
            solo: Solo::default(),
        }
    }

    /// The first place that is still owed, whether or not the log has committed those before it.
    pub fn cursor(&self) -> u64 {
        self.pass.first_place().map_or(self.next_place(), |first| first.min(self.next_place()))
    }

    /// Every place before this one is dealt with, or has stepped out.
    pub fn next_place(&self) -> u64 {
        let unloaded = if self.loaded < self.owed { self.loaded_to } else { self.total };
        self.coming.front().map_or(unloaded, |next| next.place)
    }

    /// Those that have stepped out.
    pub(super) fn creators(&self) -> &Creators {
        &self.pass.creators
    }

    pub fn is_finished(&self) -> bool {
        self.done >= self.owed
    }

    pub fn is_leading(&self) -> bool {
        self.cursor() < self.leading
    }

    /// Notes a frame of new work, or a seal.
    pub fn disturb(&mut self) {
        self.moment.other_steps += 1;
    }

    pub fn is_next_costly(&self) -> bool {
        self.coming.front().is_some_and(|next| next.effort.is_costly(self.moment))
    }

    /// Whether a frame can be offered, given the furthest place that the log has.
    pub fn is_ready(&self, committed: u64) -> bool {
        let has_items = !self.coming.is_empty() || self.loaded >= self.owed;
        has_items && self.reached + FRAME_TRANSACTIONS as u64 <= committed + RUN_AHEAD
    }

    /// The keys that everything is waiting for, if anything is.
    pub fn blocked_on(&self, phase: Phase, now: Instant) -> &[ChainKey] {
        let next = self.coming.front().filter(|_| self.is_in_order(phase, now));
        next.map_or(&[], |next| &next.effort.missing)
    }

    fn is_in_order(&self, phase: Phase, now: Instant) -> bool {
        phase == Phase::InOrder || self.is_leading() || self.solo.until(now).is_some()
    }

    pub fn wants_more(&self) -> bool {
        self.coming.len() < LOOKAHEAD
    }

    /// `gas_limit` is a slot's. A transaction that asks for more would never fit.
    pub fn extend(&mut self, chunk: Chunk, gas_limit: u64) {
        self.loaded += chunk.len() as u64;
        self.loaded_to = self.loaded_to.max(chunk.end());
        self.coming.extend(chunk.items.into_iter().map(|mut item| {
            item.transaction.take_if(|transaction| crate::pending::exceeds(transaction, gas_limit));
            item
        }));
    }

    /// Starts another pass if this one is over, and sees to the oldest transactions that are owed.
    /// `burn_over` says for each transaction whether it would now spend more than so much gas.
    pub fn prepare(
        &mut self,
        phase: Phase,
        now: Instant,
        burn_over: impl FnOnce(&[(&Transaction, u64)]) -> Vec<bool>,
    ) {
        if self.coming.is_empty() && self.loaded >= self.owed {
            let mut items = std::mem::take(&mut self.pass).items;
            items.sort_by_key(|item| item.place);
            self.coming = items.into();
        }
        if !self.pass.items.is_empty() {
            return;
        }
        match phase {
            Phase::InOrder => self.try_gas(1, burn_over),
            Phase::Passing => {}
            Phase::Overdue => self.try_gas(FRAME_TRANSACTIONS, burn_over),
        }
        // A competing transaction has no receipt to lose, and holds up everything.
        let (moment, end) = (self.moment, if phase == Phase::Overdue { self.total } else { self.leading });
        let oldest = self.coming.iter_mut().filter(|item| item.transaction.is_some());
        oldest
            .take_while(|item| item.place < end && item.effort.is_costly(moment))
            .for_each(Item::strike_as_costly);
        self.solo.end_if_over(self.coming.front(), moment, now);
        // A second proof of cost is of no use while that neither keeps others waiting nor drops it.
        let is_undecided = |item: &&mut Item| {
            item.transaction.is_some() && !(phase == Phase::Passing && item.effort.was_ever_costly())
        };
        if let Some(oldest) = self.coming.front_mut().filter(is_undecided) {
            self.solo.begin_if_due(oldest, moment, now);
        }
    }

    /// Finds out which of the first `most` need too much gas, as far as the first that gives no cause to ask.
    fn try_gas(&mut self, most: usize, burn_over: impl FnOnce(&[(&Transaction, u64)]) -> Vec<bool>) {
        let (mut trials, mut efforts, mut tried_gas) = (Vec::new(), Vec::new(), 0);
        for Item { transaction, effort, .. } in self.coming.iter_mut().take(most) {
            let Some(transaction) = transaction.as_deref().filter(|_| !effort.is_costly(self.moment)) else {
                continue;
            };
            let Some(gas) = effort.take_trial(transaction.envelope.gas_limit()) else { break };
            trials.push((transaction, gas));
            efforts.push(effort);
            tried_gas += gas;
            if tried_gas >= TRIED_GAS {
                break;
            }
        }
        let costly = efforts.into_iter().zip(burn_over(&trials)).filter(|(_, is_over)| *is_over);
        costly.for_each(|(effort, _)| effort.prove_costly(self.moment));
    }

    /// The next transactions before the place `end`. `is_wanted` says whether a key is on its way, and `created_in`
    /// which places may yet change a hidden account.
    pub fn offer(
        &mut self,
        phase: Phase,
        mut end: u64,
        now: Instant,
        is_wanted: impl Fn(&ChainKey) -> bool,
        created_in: impl Fn(&ChainKey) -> Option<Range<u64>>,
    ) -> Offer {
        let seeks_invalid = self.pass.items.is_empty() && std::mem::take(&mut self.has_met_invalid);
        let may_step_out = !self.is_in_order(phase, now) && !seeks_invalid;
        let order = if may_step_out && !self.after_invalid_record { Order::BySigner } else { Order::Strict };
        let most = self.solo.until(now).map_or(FRAME_TRANSACTIONS, |_| SOLO_TRANSACTIONS);
        // Each count is in another core's cache. Reads wait for them together, and increments would take turns.
        let next = self.coming.iter().take(FRAME_TRANSACTIONS).filter_map(|item| item.transaction.as_ref());
        black_box(next.map(|it| Arc::strong_count(it) + it.raw.len()).sum::<usize>());

        let (mut items, mut signers, mut hashes, mut bytes) = (Vec::new(), Signers::default(), 0, 0);
        while items.len() < most
            && let Some(mut item) = self.coming.pop_front_if(|next| next.place < end)
        {
            item.awaits.take_if(|(key, place)| created_in(key).is_none_or(|places| !places.contains(place)));
            let awaited = item.awaits.map(|(_, place)| place);
            let is_behind = awaited.is_some_and(|place| place < item.place && self.pass.has(place));
            if may_step_out && (is_behind || self.pass.holds_back(&item, &is_wanted)) {
                self.step_out(item);
                continue;
            }
            // Any of them may be dropped.
            hashes += item.listed.len() + usize::from(item.revisions);
            bytes += item.transaction.as_ref().map_or(0, |transaction| transaction.raw.len());
            let could_pass = may_step_out && !signers.admit(&item, order);
            if !items.is_empty() && (hashes > FRAME_DROPPED || bytes > FRAME_BYTES || could_pass) {
                self.coming.push_front(item);
                break;
            }
            // An account is hidden from a whole offer, so one that was held for a later transaction goes without that.
            end = awaited.filter(|place| *place > item.place).map_or(end, |place| end.min(place));
            items.push(item);
        }
        let transactions = items.iter().filter_map(|item| item.transaction.clone()).collect();
        Offer { transactions, order, items, may_step_out }
    }

    /// Takes an offer back. Its dealt with transactions are added to `garbage`, for another thread to free.
    pub fn settle(
        &mut self,
        offer: Offer,
        outcome: Outcome,
        now: Instant,
        garbage: &mut Vec<Arc<Transaction>>,
    ) -> Settled {
        let Outcome { mut batch, left_out, .. } = outcome;
        self.moment.redone += batch.transactions.len() as u64;
        let (mut verdicts, mut offered, mut included) = (left_out.into_iter().peekable(), 0.., 0..);
        let (mut stayed, mut waiting) = (Vec::<Item>::new(), HashSet::default());
        let (mut places, mut missing) = (Vec::with_capacity(offer.items.len()), Vec::new());
        for mut item in offer.items {
            let index = item.transaction.as_ref().and_then(|_| offered.next());
            let verdict = verdicts.next_if(|(at, _)| Some(*at) == index).map(|(_, verdict)| verdict);
            let has_turn = offer.may_step_out || stayed.is_empty();
            match (&item.transaction, verdict) {
                (Some(_), None) => {
                    batch.transactions[included.next().expect("it is endless")].revisions = item.revisions;
                    batch.dropped.append(&mut item.listed);
                }
                (Some(transaction), Some(verdict)) => {
                    let is_oldest =
                        stayed.is_empty() && self.pass.first_place().is_none_or(|first| item.place < first);
                    if !is_final(&verdict, is_oldest) {
                        self.has_met_invalid |= offer.may_step_out && !verdict.will_return();
                        let is_turn = waiting.insert(transaction.signer) && has_turn;
                        let is_own_wait = is_turn && !matches!(verdict, LeftOut::Behind | LeftOut::NoRoom);
                        item.effort.note(&verdict, self.moment);
                        if let LeftOut::Missing(keys) = verdict {
                            missing.extend(keys);
                        }
                        if is_own_wait && offer.may_step_out {
                            self.step_out(item)
                        } else {
                            stayed.push(item)
                        }
                        continue;
                    }
                    self.has_met_invalid = true;
                    item.drop_into(&mut batch.dropped);
                }
                (None, _) if !has_turn => {
                    stayed.push(item);
                    continue;
                }
                (None, _) => {
                    self.has_met_invalid = true;
                    item.drop_into(&mut batch.dropped);
                }
            }
            places.push(item.place);
            self.holds.extend(item.held.into_iter().flatten().map(Hold::End));
            garbage.extend(item.transaction);
        }
        garbage.extend(offer.transactions);
        stayed.into_iter().rev().for_each(|item| self.coming.push_front(item));
        self.solo.end_if_over(self.coming.front(), self.moment, now);
        self.done += places.len() as u64;
        self.reached = places.last().map_or(self.reached, |last| self.reached.max(last + 1));

        let cursor = self.cursor();
        let runs = places[places.partition_point(|place| *place < cursor)..].chunk_by(|a, b| a + 1 == *b);
        let ahead = runs.map(|run| run[0]..run[0] + run.len() as u64).collect();
        Settled { batch, places: places.len(), ahead, missing, holds: std::mem::take(&mut self.holds) }
    }

    fn step_out(&mut self, mut item: Item) {
        if item.held.is_none() {
            let signers = Vec::from_iter(item.signers());
            self.holds.extend(signers.iter().copied().map(Hold::Begin));
            item.held = Some(signers);
        }
        self.pass.add(item);
    }
}

/// Whether a transaction is to be dropped. One that lacks funds or a nonce may get them from any that is owed before it.
fn is_final(verdict: &LeftOut, is_oldest: bool) -> bool {
    match verdict {
        LeftOut::Refused(Refusal::Overloaded { .. }) => false,
        LeftOut::Refused(Refusal::NonceTooHigh { .. } | Refusal::InsufficientFunds { .. }) => is_oldest,
        other => !other.will_return(),
    }
}
