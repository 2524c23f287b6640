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
        Answer, Asked, GatewayId, HASH_ONLY, HEAVY_GAS, InDoubt, Item, LOST, LOST_EARLIER, Micros,
        NO_RECEIPT, Outcome, RETRY_DELAY, ReorgNotice, SendId, TxState,
    },
    traffic::{Generated, Lane},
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

/// A request's id is a send's id with one of these in its low two bits.
const SEND: u64 = 0;
const RECEIPT: u64 = 1;
const STATUS: u64 = 2;
const OWN: u64 = 3;
const PING: u64 = OWN;
const SUBSCRIBE: u64 = 1 << 2 | OWN;

/// How a transaction is first sent. One in doubt is always sent again in sync, as a resend.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Method {
    Sync,
    /// As a stock wallet does: `eth_sendRawTransaction`, and then asking for the receipt. The hash is a promise, so
    /// any gateway is asked, and the transaction is never sent again.
    Plain,
}

struct InFlight {
    tracked: Tracked,
    raw: Bytes,
    method: Method,
    attempts: Attempts,
}

pub struct Session {
    pub lane: Lane,
    /// What is yet to be written to the history.
    pub items: Vec<Item>,
    shared: Arc<Shared>,
    gateways: Gateways,
    in_flight: HashMap<SendId, InFlight>,
    retries: VecDeque<(Micros, SendId)>,
    unsettled: Unsettled,
    revoked: Seeker,
    /// The plain sends that have their hash. They do not wait behind the revoked ones.
    hashed: Seeker,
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
            gateways: Gateways::new(shared.passes_check.clone()),
            shared,
            in_flight: HashMap::default(),
            retries: VecDeque::new(),
            unsettled: Unsettled::default(),
            revoked: Seeker::default(),
            hashed: Seeker::default(),
            records_reorgs,
            unsubscribed: Vec::new(),
        }
    }

    /// Whether every transaction so far has a lasting outcome.
    pub fn is_settled(&self) -> bool {
        self.in_flight.is_empty()
            && self.hashed.is_empty()
            && self.unsettled.is_empty()
            && self.revoked.is_empty()
    }

    pub fn send(
        &mut self,
        now: Micros,
        Generated { id, scheduled, user, class, plan, signed, key, is_priority }: Generated,
        method: Method,
    ) {
        self.items.push(signed.sent(id, class, plan, scheduled, now));
        self.items.extend((signed.gas_limit > HEAVY_GAS).then_some(Item::Heavy(id)));
        self.items.extend((key != 0 || is_priority).then_some(Item::Terms { id, key, is_priority }));
        let tracked =
            Tracked { id, hash: signed.hash, account: (user, signed.home), key, nonce: signed.nonce };
        if self.in_flight.len() >= MAX_IN_FLIGHT {
            self.answer(id, now, 0, Outcome::Unknown(crate::history::NOT_SENT.into()));
            self.lane.give_back_key(tracked.account, key);
            return self.lane.release_nonce(tracked.account, key, tracked.nonce);
        }
        self.in_flight
            .insert(id, InFlight { tracked, raw: signed.raw, method, attempts: Attempts::default() });
        self.attempt(now, id);
    }

    fn attempt(&mut self, now: Micros, id: SendId) {
        let Some(send) = self.in_flight.get_mut(&id) else { return };
        let (raw, gateways) = (hex::encode_prefixed(&send.raw), &self.gateways);
        let (method, options) = match (send.method, send.attempts.doubted) {
            (Method::Plain, None) => ("eth_sendRawTransaction", ""),
            (Method::Sync, None) => ("eth_sendRawTransactionSync", ""),
            (_, Some(_)) => ("eth_sendRawTransactionSync", r#",null,{"resend":true}"#),
        };
        // A gateway has one request at a time, so that its reply is known to be its last word.
        let ask = |gateway: &GatewayId| {
            send.attempts.owed_by(*gateway) == Some(Owes::Reply)
                || gateways.ask(*gateway, id << 2 | SEND, method, format_args!(r#""{raw}"{options}"#))
        };
        let holder = send.attempts.holders().find(|gateway| gateways.answers(*gateway));
        match holder.or_else(|| gateways.route(send.tracked.account.0)).filter(ask) {
            Some(gateway) => send.attempts.begin(now, gateway),
            None => self.retries.push_back((now + RETRY_DELAY, id)),
        }
    }

    /// Sends again what is due, and asks for receipts. Cheap enough for every turn of the loop.
    pub fn pursue(&mut self, now: Micros) {
        while let Some((_, id)) = self.retries.pop_front_if(|(due, _)| *due <= now) {
            self.attempt(now, id);
        }
        let gateways = &self.gateways;
        self.hashed.poll(now, |sought| ask_after(gateways, sought.tracked.id as u32 ^ sought.misses, sought));
        self.revoked.poll(now, |sought| ask_after(gateways, sought.tracked.account.0, sought));
    }

    /// Checks on the gateways and on finality. Call it about ten times a second.
    pub fn tend(&mut self, now: Micros) {
        for gateway in self.gateways.ids() {
            self.gateways.ask(gateway, PING, "flotilla_getStatus", format_args!(""));
            if !self.gateways.answers(gateway) && self.gateways.any_answers() {
                self.leave(now, gateway, crate::history::SILENT);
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
        if reply.error.is_none() && request != SUBSCRIBE {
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
            (kind, error) => self.sought(at, gateway, id, kind, error.map_or(Ok(reply.result), Err)),
        }
    }

    /// A send's result that is no receipt.
    fn acknowledged(&mut self, at: Micros, gateway: GatewayId, id: SendId, result: Option<&RawValue>) {
        let Some(send) = self.in_flight.get(&id) else { return };
        if send.method == Method::Sync || parse::<TxHash>(result) != Some(send.tracked.hash) {
            let error =
                ReplyError { code: 0, message: "not a receipt, nor its hash".into(), data: Value::Null };
            return self.failed(at, gateway, id, error);
        }
        self.hashed.seek(send.tracked);
        self.lane.give_back_key(send.tracked.account, send.tracked.key);
        self.in_flight.remove(&id);
        self.answer(id, at, gateway, Outcome::Unknown(HASH_ONLY.into()));
        self.pursue(at);
    }

    fn executed(&mut self, at: Micros, gateway: GatewayId, id: SendId, receipt: &WireReceipt) {
        if let Some(send) = self.in_flight.remove(&id) {
            self.shared.progress.receipts.fetch_add(1, Relaxed);
            self.lane.give_back_key(send.tracked.account, send.tracked.key);
            self.received(at, gateway, send.tracked, receipt);
        }
    }

    fn dropped(&mut self, at: Micros, gateway: GatewayId, tracked: Tracked) {
        self.lane.release_nonce(tracked.account, tracked.key, tracked.nonce);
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
            self.lane.skip_nonces(tracked.account, tracked.key, next);
            self.lane.give_back_key(tracked.account, tracked.key);
            // Had this very transaction used the nonce, the gateway would have given its receipt.
            self.in_flight.remove(&id);
        } else if !is_definite && !was_awaited {
            return;
        } else if is_definite || given_up.is_some() {
            self.items.extend(given_up.map(Item::InDoubt));
            self.lane.release_nonce(tracked.account, tracked.key, tracked.nonce);
            // One that is given up may still run, so its key stays busy.
            if is_definite {
                self.lane.give_back_key(tracked.account, tracked.key);
            }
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

    fn sought(
        &mut self,
        at: Micros,
        gateway: GatewayId,
        id: SendId,
        kind: u64,
        reply: Result<Option<&RawValue>, ReplyError>,
    ) {
        let hashed = self.hashed.answered(id);
        let is_hashed = hashed.is_some();
        let Some(sought @ Sought { tracked, .. }) = hashed.or_else(|| self.revoked.answered(id)) else {
            return;
        };
        if is_hashed && kind == RECEIPT && matches!(reply, Ok(None)) {
            self.answer(id, at, gateway, Outcome::Unknown(NO_RECEIPT.into()));
        }
        let result = reply.ok().flatten();
        if kind == STATUS && parse(result).is_some_and(|it: TxStatus| it.state == TxState::Dropped) {
            self.dropped(at, gateway, tracked);
        } else if kind == RECEIPT
            && let Some(receipt) = self.standing_receipt(result)
        {
            self.shared.progress.receipts.fetch_add(is_hashed.into(), Relaxed);
            self.received(at, gateway, tracked, &receipt);
        } else {
            if is_hashed { &mut self.hashed } else { &mut self.revoked }.missed(at, sought);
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
            self.revoked.seek(tracked);
        }
    }

    /// Moves everything that waits on `gateway` elsewhere, in the order first sent, and gives those.
    fn leave(&mut self, now: Micros, gateway: GatewayId, cause: &str) -> Vec<SendId> {
        self.revoked.leave(gateway);
        self.hashed.leave(gateway);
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

/// Asks the gateway of `user`, and gives that if it could.
fn ask_after(gateways: &Gateways, user: u32, Sought { tracked, misses, .. }: &Sought) -> Option<GatewayId> {
    let (kind, method) = match (misses + 1) % MISSES_PER_STATUS {
        0 => (STATUS, "flotilla_getTransactionStatus"),
        _ => (RECEIPT, "eth_getTransactionReceipt"),
    };
    let (request, hash) = (tracked.id << 2 | kind, tracked.hash);
    gateways
        .route(user)
        .filter(|gateway| gateways.ask(*gateway, request, method, format_args!(r#""{hash}""#)))
}

fn parse<T: DeserializeOwned>(result: Option<&RawValue>) -> Option<T> {
    serde_json::from_str(result?.get())
        .inspect_err(|error| tracing::warn!(%error, "a result does not parse"))
        .ok()
}
