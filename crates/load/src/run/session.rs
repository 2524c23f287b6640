//! One lane's transactions, from the first send to a final outcome. It does no I/O but queueing requests.
//!
//! An attempt with an unknown end is sent again, as the same bytes. After that no refusal is taken as definite,
//! because the earlier attempt may still execute.

use super::{
    Shared,
    gateways::Gateways,
    link::LinkEvent,
    receipts::{Seeker, Sought, Tracked, Unsettled},
    wire::{Answered, Receipted, ReorgEvent, Reply, ReplyError, TxStatus, WireReceipt, refusal_or_doubt},
};
use crate::{
    history::{Answer, GatewayId, HEAVY_GAS, Item, Micros, Outcome, ReorgNotice, SendId, TxState},
    traffic::{Generated, Lane},
};
use alloy_primitives::{Bytes, hex, map::HashMap};
use serde::de::DeserializeOwned;
use serde_json::{Value, value::RawValue};
use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
};

/// Past this many unanswered sends, a lane records further ones as unanswered without sending them.
const MAX_IN_FLIGHT: usize = 1 << 20;
const RETRY_DELAY: Micros = 200_000;
/// For how long a transaction in doubt is sent again when it is refused.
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

struct InFlight {
    tracked: Tracked,
    raw: Bytes,
    /// `None` while it waits to be sent again.
    gateway: Option<GatewayId>,
    /// When an attempt last had an unknown end.
    doubted: Option<Micros>,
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
    seeker: Seeker,
    records_reorgs: bool,
    /// The connected gateways that refused the subscription to reorgs, as one does while it cannot reach the log.
    unsubscribed: Vec<GatewayId>,
}

impl Session {
    pub fn new(shared: Arc<Shared>, lane: Lane, records_reorgs: bool) -> Self {
        Self {
            lane,
            items: Vec::new(),
            gateways: Gateways::new(shared.header.gateways.len()),
            shared,
            in_flight: HashMap::default(),
            retries: VecDeque::new(),
            unsettled: Unsettled::default(),
            seeker: Seeker::default(),
            records_reorgs,
            unsubscribed: Vec::new(),
        }
    }

    /// Whether every transaction so far has a lasting outcome.
    pub fn is_settled(&self) -> bool {
        self.in_flight.is_empty() && self.unsettled.is_empty() && self.seeker.is_empty()
    }

    pub fn send(&mut self, now: Micros, Generated { id, scheduled, user, class, plan, signed }: Generated) {
        self.items.push(signed.sent(id, class, plan, scheduled, now));
        self.items.extend((signed.gas_limit > HEAVY_GAS).then_some(Item::Heavy(id)));
        let tracked = Tracked { id, hash: signed.hash, account: (user, signed.home), nonce: signed.nonce };
        if self.in_flight.len() >= MAX_IN_FLIGHT {
            self.answer(id, now, 0, Outcome::Unknown(crate::history::NOT_SENT.into()));
            return self.lane.release_nonce(tracked.account, tracked.nonce);
        }
        self.in_flight.insert(id, InFlight { tracked, raw: signed.raw, gateway: None, doubted: None });
        self.attempt(now, id);
    }

    fn attempt(&mut self, now: Micros, id: SendId) {
        let Some(send) = self.in_flight.get_mut(&id) else { return };
        let (raw, gateways) = (hex::encode_prefixed(&send.raw), &self.gateways);
        let ask = |gateway: &GatewayId| {
            gateways.ask(*gateway, id << 2 | SEND, "eth_sendRawTransactionSync", format_args!(r#""{raw}""#))
        };
        send.gateway = gateways.route(send.tracked.account.0).filter(ask);
        if send.gateway.is_none() {
            self.retries.push_back((now + RETRY_DELAY, id));
        }
    }

    /// Sends again what is due, and asks after revoked transactions. Cheap enough for every turn of the loop.
    pub fn pursue(&mut self, now: Micros) {
        while let Some((_, id)) = self.retries.pop_front_if(|(due, _)| *due <= now) {
            self.attempt(now, id);
        }
        let gateways = &self.gateways;
        self.seeker.poll(now, |Sought { tracked, misses, .. }| {
            let (kind, method) = match (misses + 1) % MISSES_PER_STATUS {
                0 => (STATUS, "flotilla_getTransactionStatus"),
                _ => (RECEIPT, "eth_getTransactionReceipt"),
            };
            let ask = |gateway: &GatewayId| {
                gateways.ask(*gateway, tracked.id << 2 | kind, method, format_args!(r#""{}""#, tracked.hash))
            };
            gateways.route(tracked.account.0).filter(ask)
        });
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
                self.unsubscribed.retain(|other| *other != gateway);
                self.leave(now, gateway, "the connection was lost");
            }
            LinkEvent::Reply(at, text) => match serde_json::from_str::<Receipted>(&text) {
                Ok(Receipted { id: request, result }) if request & 3 == SEND => {
                    self.gateways.heard(gateway, at);
                    if let Some(send) = self.in_flight.remove(&(request >> 2)) {
                        self.shared.progress.receipts.fetch_add(1, Relaxed);
                        self.received(at, gateway, send.tracked, &result);
                    }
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
        if reply.error.is_none() && request != SUBSCRIBE {
            self.gateways.heard(gateway, at);
        }
        let id = request >> 2;
        match (request & 3, reply.error) {
            (SEND, Some(error)) => self.failed(at, gateway, id, error),
            (SEND, None) => self.failed(
                at,
                gateway,
                id,
                ReplyError { code: 0, message: "not a receipt".into(), data: Value::Null },
            ),
            (OWN, Some(_)) if request == SUBSCRIBE => self.unsubscribed.push(gateway),
            (OWN, _) => {}
            (kind, _) => self.sought(at, gateway, id, kind, reply.result),
        }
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
        let Some(send) = self.in_flight.get_mut(&id).filter(|send| send.gateway == Some(gateway)) else {
            return;
        };
        send.gateway = None;
        let (tracked, answered) = (send.tracked, refusal_or_doubt(&error));
        match answered {
            Answered::Doubt => send.doubted = Some(at),
            Answered::NotReady => {
                self.gateways.distrust(gateway);
                if !self.gateways.answers(gateway) && self.gateways.any_answers() {
                    return self.attempt(at, id);
                }
            }
            Answered::NonceUsed { .. } | Answered::Refused => {}
        }
        let in_doubt = send.doubted.is_some();
        if let Answered::NonceUsed { next } = answered {
            self.lane.skip_nonces(tracked.account, next);
            // Had this very transaction used the nonce, the gateway would have given its receipt.
            self.in_flight.remove(&id);
        } else if send.doubted.is_some_and(|doubted| at < doubted + DOUBT_PATIENCE) {
            self.retries.push_back((at + RETRY_DELAY, id));
        } else {
            self.lane.release_nonce(tracked.account, tracked.nonce);
            self.in_flight.remove(&id);
        }
        self.shared.progress.refused.fetch_add((!in_doubt).into(), Relaxed);
        self.answer(
            id,
            at,
            gateway,
            if in_doubt { Outcome::Unknown } else { Outcome::Refused }(error.cause()),
        );
    }

    fn sought(&mut self, at: Micros, gateway: GatewayId, id: SendId, kind: u64, result: Option<&RawValue>) {
        let Some(sought @ Sought { tracked, .. }) = self.seeker.answered(id) else { return };
        if kind == STATUS {
            match parse::<TxStatus>(result).map(|status| status.state) {
                Some(TxState::Dropped) => {
                    self.lane.release_nonce(tracked.account, tracked.nonce);
                    self.answer(id, at, gateway, Outcome::Dropped);
                }
                _ => self.seeker.missed(at, sought),
            }
            return;
        }
        // A gateway that has not seen the reorg yet gives the old receipt again.
        let stands = |wire: &WireReceipt| !self.unsettled.is_abandoned(wire.slot(), wire.branch.to());
        match parse::<WireReceipt>(result).filter(stands) {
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

    /// Moves everything that waits on `gateway` elsewhere, in the order first sent.
    fn leave(&mut self, now: Micros, gateway: GatewayId, cause: &str) {
        self.seeker.leave(gateway);
        let mut moved = Vec::new();
        for send in self.in_flight.values_mut().filter(|send| send.gateway == Some(gateway)) {
            send.doubted = Some(now);
            moved.push(send.tracked.id);
        }
        moved.sort_unstable();
        for id in moved {
            self.answer(id, now, gateway, Outcome::Unknown(cause.into()));
            self.attempt(now, id);
        }
    }

    fn answer(&mut self, id: SendId, at: Micros, gateway: GatewayId, outcome: Outcome) {
        self.items.push(Item::Answer(Answer { id, at, gateway, outcome }));
    }
}

fn parse<T: DeserializeOwned>(result: Option<&RawValue>) -> Option<T> {
    serde_json::from_str(result?.get())
        .inspect_err(|error| tracing::warn!(%error, "a result does not parse"))
        .ok()
}
