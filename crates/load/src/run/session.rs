//! One lane's transactions, from the first send to a final outcome. It does no I/O but queueing requests.
//!
//! An attempt with an unknown end is sent again, as the same bytes. A refusal is definite only once every gateway that
//! had the transaction has refused it, and never if an attempt was lost with its connection.

mod subscription;

use super::{
    Shared,
    attempts::{Attempts, Owes},
    gateways::Gateways,
    link::LinkEvent,
    receipts::{Seeker, Sought, Tracked, Unsettled},
    wire::{
        Answered, Receipted, ReorgEvent, Reply, ReplyError, Status, TxStatus, WireReceipt, refusal_or_doubt,
    },
};
use crate::{
    history::{
        Answer, Asked, GatewayId, HASH_ONLY, HEAVY_GAS, InDoubt, Item, LOST, LOST_EARLIER, Micros, Outcome,
        POLL_DELAY_BEHIND_A_GAP, RETRY_DELAY, ReorgNotice, SendId, TxState,
    },
    traffic::{Account, Generated, Lane},
};
use alloy_primitives::{Bytes, TxHash, hex, map::HashMap};
use serde::de::DeserializeOwned;
use serde_json::{Value, value::RawValue};
use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use subscription::Subscription;

/// Past this many unanswered sends, a lane records further ones as unanswered without sending them.
const MAX_IN_FLIGHT: usize = 1 << 20;
/// For how long a transaction with a lost attempt is sent again when it is refused.
const DOUBT_PATIENCE: Micros = 10_000_000;
/// Every so many misses, a revoked transaction's status is asked for, in case it was dropped.
const MISSES_PER_STATUS: u32 = 4;
/// How often a send that has its hash is asked after.
const POLL_DELAY: Micros = 50_000;

/// A request's id is a send's id with one of these in its low two bits.
const SEND: u64 = 0;
const RECEIPT: u64 = 1;
const STATUS: u64 = 2;
const OWN: u64 = 3;
const PING: u64 = OWN;
const SUBSCRIBE: u64 = 1 << 2 | OWN;

/// How a transaction is first sent. One in doubt is always sent again in sync.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Method {
    Sync,
    /// As a stock wallet does: `eth_sendRawTransaction`, and then asking by hash.
    Plain,
}

struct InFlight {
    tracked: Tracked,
    raw: Bytes,
    method: Method,
    attempts: Attempts,
}

impl InFlight {
    /// A gateway keeps such a send for a minute.
    fn waits_behind_a_gap(&self, lane: &Lane) -> bool {
        self.attempts.polled().is_some() && lane.has_gap_before(self.tracked.account, self.tracked.nonce)
    }
}

struct Poll {
    id: SendId,
    due: Micros,
    /// When its gateway last had no outcome for it.
    missed: Micros,
}

pub struct Session {
    pub lane: Lane,
    /// What is yet to be written to the history.
    pub items: Vec<Item>,
    shared: Arc<Shared>,
    gateways: Gateways,
    in_flight: HashMap<SendId, InFlight>,
    retries: VecDeque<(Micros, SendId)>,
    polls: VecDeque<Poll>,
    unsettled: Unsettled,
    seeker: Seeker,
    records_reorgs: bool,
    /// The connected gateways that refused the subscription to reorgs, as one does while it cannot reach the log.
    unsubscribed: Vec<GatewayId>,
    /// By gateway.
    subscriptions: Vec<Subscription>,
}

impl Session {
    pub fn new(shared: Arc<Shared>, lane: Lane, records_reorgs: bool) -> Self {
        Self {
            lane,
            items: Vec::new(),
            subscriptions: vec![Subscription::default(); shared.header.gateways.len()],
            gateways: Gateways::new(shared.header.gateways.len()),
            shared,
            in_flight: HashMap::default(),
            retries: VecDeque::new(),
            polls: VecDeque::new(),
            unsettled: Unsettled::default(),
            seeker: Seeker::default(),
            records_reorgs,
            unsubscribed: Vec::new(),
        }
    }

    /// Whether every transaction so far has a lasting outcome, or has its hash and cannot run unless more are sent.
    pub fn is_settled(&self) -> bool {
        self.in_flight.values().all(|send| send.waits_behind_a_gap(&self.lane))
            && self.unsettled.is_empty()
            && self.seeker.is_empty()
    }

    /// Whether a send of this account has no outcome yet. It looks at every send in flight.
    pub fn awaits(&self, account: Account) -> bool {
        self.in_flight.values().any(|send| send.tracked.account == account)
    }

    pub fn send(
        &mut self,
        now: Micros,
        Generated { id, scheduled, user, class, plan, signed }: Generated,
        method: Method,
    ) {
        self.items.push(signed.sent(id, class, plan, scheduled, now));
        self.items.extend((signed.gas_limit > HEAVY_GAS).then_some(Item::Heavy(id)));
        let tracked = Tracked { id, hash: signed.hash, account: (user, signed.home), nonce: signed.nonce };
        if self.in_flight.len() >= MAX_IN_FLIGHT {
            self.answer(id, now, 0, Outcome::Unknown(crate::history::NOT_SENT.into()));
            return self.lane.release_nonce(tracked.account, tracked.nonce);
        }
        self.in_flight
            .insert(id, InFlight { tracked, raw: signed.raw, method, attempts: Attempts::default() });
        self.attempt(now, id);
    }

    fn attempt(&mut self, now: Micros, id: SendId) {
        let Some(send) = self.in_flight.get_mut(&id) else { return };
        let (raw, gateways) = (hex::encode_prefixed(&send.raw), &self.gateways);
        let is_plain = send.method == Method::Plain && send.attempts.doubted.is_none();
        let method = if is_plain { "eth_sendRawTransaction" } else { "eth_sendRawTransactionSync" };
        // A gateway has one request at a time, so that its reply is known to be its last word.
        let ask = |gateway: &GatewayId| {
            send.attempts.owed_by(*gateway) == Some(Owes::Reply)
                || gateways.ask(*gateway, id << 2 | SEND, method, format_args!(r#""{raw}""#))
        };
        let holder = send.attempts.holders().find(|gateway| gateways.answers(*gateway));
        match holder.or_else(|| gateways.route(send.tracked.account.0)).filter(ask) {
            Some(gateway) => send.attempts.begin(now, gateway),
            None => self.retries.push_back((now + RETRY_DELAY, id)),
        }
    }

    /// Sends again what is due, and asks after revoked transactions. Cheap enough for every turn of the loop.
    pub fn pursue(&mut self, now: Micros) {
        while let Some((_, id)) = self.retries.pop_front_if(|(due, _)| *due <= now) {
            self.attempt(now, id);
        }
        while let Some(poll @ Poll { id, missed, .. }) = self.polls.pop_front_if(|poll| poll.due <= now) {
            let is_early = |send: &InFlight| send.waits_behind_a_gap(&self.lane);
            if now < missed + POLL_DELAY_BEHIND_A_GAP && self.in_flight.get(&id).is_some_and(is_early) {
                self.polls.push_back(Poll { due: now + POLL_DELAY, ..poll });
            } else {
                self.poll(now, id, RECEIPT);
            }
        }
        let gateways = &self.gateways;
        self.seeker.poll(now, |Sought { tracked, misses, .. }| {
            let kind = if (misses + 1) % MISSES_PER_STATUS == 0 { STATUS } else { RECEIPT };
            gateways.route(tracked.account.0).filter(|gateway| ask_after(gateways, *gateway, tracked, kind))
        });
    }

    /// Asks the gateway that gave a send its hash, unless the send has moved on.
    fn poll(&mut self, now: Micros, id: SendId, kind: u64) {
        let Some(send) = self.in_flight.get(&id) else { return };
        if send
            .attempts
            .polled()
            .is_some_and(|gateway| !ask_after(&self.gateways, gateway, &send.tracked, kind))
        {
            self.poll_later(now, id);
        }
    }

    fn poll_later(&mut self, now: Micros, id: SendId) {
        self.polls.push_back(Poll { id, due: now + POLL_DELAY, missed: now });
    }

    /// Checks on the gateways and on finality. Call it about ten times a second.
    pub fn tend(&mut self, now: Micros) {
        for gateway in self.gateways.ids() {
            self.gateways.ask(gateway, PING, "flotilla_getStatus", format_args!(""));
            if !self.gateways.answers(gateway) && self.gateways.any_answers() {
                self.leave(now, gateway, "the gateway went silent");
            }
        }
        std::mem::take(&mut self.unsubscribed).into_iter().for_each(|gateway| self.subscribe(gateway));
        self.settle(now, 0);
    }

    fn subscribe(&self, gateway: GatewayId) {
        self.gateways.ask(gateway, SUBSCRIBE, "eth_subscribe", format_args!(r#""flotilla_reorgs""#));
    }

    pub fn handle(&mut self, now: Micros, gateway: GatewayId, event: LinkEvent) {
        match event {
            LinkEvent::Up(requests) => {
                self.gateways.set_link(gateway, Some(requests));
                self.subscribe(gateway);
            }
            LinkEvent::Down => {
                self.gateways.set_link(gateway, None);
                self.subscriptions[usize::from(gateway)].lose(now);
                self.unsubscribed.retain(|other| *other != gateway);
                let moved = self.leave(now, gateway, LOST);
                let owed =
                    self.in_flight.iter_mut().filter_map(|(id, it)| it.attempts.lose(gateway).then_some(*id));
                let mut earlier = Vec::from_iter(owed.filter(|id| moved.binary_search(id).is_err()));
                earlier.sort_unstable();
                for id in earlier {
                    self.answer(id, now, gateway, Outcome::Unknown(LOST_EARLIER.into()));
                }
            }
            LinkEvent::Reply(at, text) => match serde_json::from_str::<Receipted>(&text) {
                Ok(Receipted { id: request, result }) if request & 3 == SEND => {
                    self.gateways.heard(gateway, at);
                    self.executed(at, gateway, request >> 2, &result);
                }
                _ => match serde_json::from_str(&text) {
                    Ok(reply) => self.reply(at, gateway, reply),
                    Err(error) => tracing::warn!(gateway, %error, "a gateway's reply does not parse"),
                },
            },
        }
    }

    /// Any reply but the receipt for a send.
    fn reply(&mut self, at: Micros, gateway: GatewayId, reply: Reply<'_>) {
        if let Some(notification) = reply.params {
            return self.reorged(at, gateway, notification.result);
        }
        let Some(request) = reply.id else { return };
        let id = request >> 2;
        if matches!(request & 3, RECEIPT | STATUS) && self.in_flight.contains_key(&id) {
            return self.polled(at, gateway, id, request & 3, reply.result);
        }
        // A gateway gives a hash after a second, even if it reaches nobody.
        if reply.error.is_none() && request != SUBSCRIBE && request & 3 != SEND {
            self.gateways.heard(gateway, at);
        }
        match (request & 3, reply.error) {
            (SEND, Some(error)) => self.failed(at, gateway, id, error),
            (SEND, None) => self.acknowledged(at, gateway, id, reply.result),
            (OWN, Some(_)) if request == SUBSCRIBE => self.unsubscribed.push(gateway),
            (OWN, None) if request == SUBSCRIBE => self.subscriptions[usize::from(gateway)].confirm(),
            (OWN, None) if self.records_reorgs => {
                let subscription = &mut self.subscriptions[usize::from(gateway)];
                let lapse = parse(reply.result).and_then(|it: Status| subscription.show(gateway, it.branch));
                self.items.extend(lapse.map(Item::Lapse));
            }
            (OWN, _) => {}
            (kind, _) => self.sought(at, gateway, id, kind, reply.result),
        }
    }

    /// A send's result that is no receipt.
    fn acknowledged(&mut self, at: Micros, gateway: GatewayId, id: SendId, result: Option<&RawValue>) {
        let Some(send) = self.in_flight.get_mut(&id) else { return };
        if send.method == Method::Sync || parse::<TxHash>(result) != Some(send.tracked.hash) {
            let error =
                ReplyError { code: 0, message: "not a receipt, nor its hash".into(), data: Value::Null };
            return self.failed(at, gateway, id, error);
        }
        send.attempts.hold(gateway);
        self.answer(id, at, gateway, Outcome::Unknown(HASH_ONLY.into()));
        self.poll(at, id, RECEIPT);
    }

    fn polled(&mut self, at: Micros, gateway: GatewayId, id: SendId, kind: u64, result: Option<&RawValue>) {
        let InFlight { tracked, attempts, .. } = &self.in_flight[&id];
        // After a resend, an earlier status says nothing of what the gateway holds.
        if attempts.polled() != Some(gateway) {
            return;
        }
        if kind == RECEIPT {
            return match self.standing_receipt(result) {
                Some(receipt) => self.executed(at, gateway, id, &receipt),
                None => self.poll(at, id, STATUS),
            };
        }
        match parse::<TxStatus>(result) {
            Some(status) if status.state == TxState::Refused => {
                self.failed(at, gateway, id, status.refusal())
            }
            Some(status) if status.state == TxState::Dropped => {
                self.dropped(at, gateway, *tracked);
                self.in_flight.remove(&id);
            }
            _ => self.poll_later(at, id),
        }
    }

    fn executed(&mut self, at: Micros, gateway: GatewayId, id: SendId, receipt: &WireReceipt) {
        if let Some(send) = self.in_flight.remove(&id) {
            self.shared.progress.receipts.fetch_add(1, Relaxed);
            self.received(at, gateway, send.tracked, receipt);
        }
    }

    fn dropped(&mut self, at: Micros, gateway: GatewayId, tracked: Tracked) {
        self.lane.release_nonce(tracked.account, tracked.nonce);
        self.answer(tracked.id, at, gateway, Outcome::Dropped);
    }

    /// A gateway that has not seen a reorg yet gives the old receipt again.
    fn standing_receipt(&self, result: Option<&RawValue>) -> Option<WireReceipt> {
        parse::<WireReceipt>(result)
            .filter(|wire| !self.unsettled.is_abandoned(wire.slot(), wire.branch.to()))
    }

    fn received(&mut self, at: Micros, gateway: GatewayId, tracked: Tracked, wire: &WireReceipt) {
        let (receipt, branch) = (wire.receipt(), wire.branch.to());
        for log in &wire.logs {
            let position = (branch, receipt.slot, receipt.index);
            self.shared.traffic.prices.observe(
                tracked.account.1,
                position,
                log.address,
                &log.topics,
                &log.data,
            );
        }
        self.unsettled.hold(receipt.slot, branch, tracked);
        self.answer(tracked.id, at, gateway, Outcome::Receipt(receipt));
    }

    fn failed(&mut self, at: Micros, gateway: GatewayId, id: SendId, error: ReplyError) {
        let Some(InFlight { tracked, attempts, .. }) = self.in_flight.get_mut(&id) else { return };
        if attempts.owed_by(gateway).is_none() {
            return;
        }
        let (tracked, answered, was_awaited) = (*tracked, refusal_or_doubt(&error), attempts.is_at(gateway));
        if answered == Answered::Doubt {
            attempts.hold(gateway);
            if was_awaited {
                attempts.leave(at);
            }
        } else {
            attempts.close(gateway);
        }
        if answered == Answered::NotReady && was_awaited {
            self.gateways.distrust(gateway);
            if !self.gateways.answers(gateway) && self.gateways.any_answers() {
                return self.attempt(at, id);
            }
        }
        let is_definite = attempts.is_owed_nothing() && !attempts.is_lost;
        let overdue = attempts.doubted.filter(|doubted| doubted.last + DOUBT_PATIENCE <= at);
        let given_up = overdue.filter(|_| attempts.is_owed_nothing() && attempts.is_lost).map(|doubted| {
            InDoubt { id, since: doubted.first, last: Asked { gateway, start: attempts.began, end: at } }
        });
        if let Answered::NonceUsed { next } = answered {
            self.lane.skip_nonces(tracked.account, next);
            // Had this very transaction used the nonce, the gateway would have given its receipt.
            self.in_flight.remove(&id);
        } else if !is_definite && !was_awaited {
            return;
        } else if is_definite || given_up.is_some() {
            self.items.extend(given_up.map(Item::InDoubt));
            self.lane.release_nonce(tracked.account, tracked.nonce);
            self.in_flight.remove(&id);
        } else {
            self.retries.push_back((at + RETRY_DELAY, id));
        }
        self.shared.progress.refused.fetch_add(is_definite.into(), Relaxed);
        self.answer(
            id,
            at,
            gateway,
            if is_definite { Outcome::Refused } else { Outcome::Unknown }(error.cause()),
        );
    }

    fn sought(&mut self, at: Micros, gateway: GatewayId, id: SendId, kind: u64, result: Option<&RawValue>) {
        let Some(sought @ Sought { tracked, .. }) = self.seeker.answered(id) else { return };
        if kind == STATUS {
            match parse::<TxStatus>(result).map(|status| status.state) {
                Some(TxState::Dropped) => self.dropped(at, gateway, tracked),
                _ => self.seeker.missed(at, sought),
            }
            return;
        }
        match self.standing_receipt(result) {
            Some(receipt) => self.received(at, gateway, tracked, &receipt),
            None => self.seeker.missed(at, sought),
        }
    }

    fn reorged(&mut self, at: Micros, gateway: GatewayId, event: ReorgEvent) {
        let fork = event.fork_slot.to();
        self.unsettled.reorged(event.branch.to(), fork);
        if self.records_reorgs {
            self.items.push(Item::Reorg(ReorgNotice { at, gateway, fork, dropped: event.dropped }));
            self.items.push(Item::Branch(event.branch.to()));
        }
        self.settle(at, gateway);
    }

    fn settle(&mut self, now: Micros, gateway: GatewayId) {
        let finals = &self.shared.finals;
        let (finalized, revoked) =
            self.unsettled.settle(|slot| finals.lock().get(&slot).map(|slot| slot.branch));
        self.shared.progress.finalized.fetch_add(finalized, Relaxed);
        self.shared.progress.revoked.fetch_add(revoked.len() as u64, Relaxed);
        for tracked in revoked {
            self.answer(tracked.id, now, gateway, Outcome::Revoked);
            self.seeker.seek(tracked);
        }
    }

    /// Moves everything that waits on `gateway` elsewhere, in the order first sent, and gives those.
    fn leave(&mut self, now: Micros, gateway: GatewayId, cause: &str) -> Vec<SendId> {
        self.seeker.leave(gateway);
        let mut moved = Vec::new();
        for send in self.in_flight.values_mut().filter(|send| send.attempts.is_at(gateway)) {
            send.attempts.leave(now);
            moved.push(send.tracked.id);
        }
        moved.sort_unstable();
        for &id in &moved {
            self.answer(id, now, gateway, Outcome::Unknown(cause.into()));
            self.attempt(now, id);
        }
        moved
    }

    fn answer(&mut self, id: SendId, at: Micros, gateway: GatewayId, outcome: Outcome) {
        self.items.push(Item::Answer(Answer { id, at, gateway, outcome }));
    }
}

fn ask_after(gateways: &Gateways, gateway: GatewayId, tracked: &Tracked, kind: u64) -> bool {
    let method = if kind == STATUS { "flotilla_getTransactionStatus" } else { "eth_getTransactionReceipt" };
    gateways.ask(gateway, tracked.id << 2 | kind, method, format_args!(r#""{}""#, tracked.hash))
}

fn parse<T: DeserializeOwned>(result: Option<&RawValue>) -> Option<T> {
    serde_json::from_str(result?.get())
        .inspect_err(|error| tracing::warn!(%error, "a result does not parse"))
        .ok()
}
