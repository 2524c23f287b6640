//! Open-loop reads, in equal shares: balances, nonces, calls and receipts. A thread has a socket to each chain on each gateway.

use super::Items;
use crate::{
    contracts::{Contract, balance_slot, balanceOfCall},
    history::{Asked, GatewayId, Item, Level, Micros, NEVER, Query, ReaderNote, StateRead},
    run::{
        Shared,
        link::{self, LinkEvent},
        wire::Reply,
    },
};
use alloy_primitives::{Bytes, map::HashMap};
use alloy_sol_types::SolCall;
use flotilla_protocol::Chain;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use std::sync::Arc;
use tokio::{sync::mpsc, time::timeout_at};

/// One read in so many is timed, and one in so many goes to the judge. They are odd, so every kind has its share.
const TIMED_PERIOD: u64 = 17;
const JUDGED_PERIOD: u64 = 251;
/// How long after the last read is due it waits for answers.
const LAST_WAIT: Micros = 5_000_000;
const MOST_UNANSWERED: usize = 1 << 18;
const BURST: usize = 1_024;

struct Unanswered {
    link: usize,
    chain: Chain,
    start: Micros,
    judged: Option<Query>,
}

struct Asker {
    shared: Arc<Shared>,
    rate: f64,
    gateways: Arc<[GatewayId]>,
    /// By chain, and then by place in `gateways`.
    links: Vec<Option<mpsc::Sender<String>>>,
    random: Xoshiro256PlusPlus,
    unanswered: HashMap<u64, Unanswered>,
    items: Items,
    served: u64,
    waits: Vec<Micros>,
}

pub async fn ask(shared: Arc<Shared>, thread: u64, rate: f64, gateways: Arc<[GatewayId]>, items: Items) {
    let ((events, mut inbox), mut links) = (mpsc::channel(16 * BURST), Vec::new());
    for chain in shared.traffic.population.all_chains().iter() {
        for gateway in gateways.iter() {
            let url = link::url(&shared, *gateway, Some(chain));
            tokio::spawn(link::maintain_at(shared.clone(), url, links.len() as GatewayId, events.clone()));
            links.push(None);
        }
    }
    let seed = !shared.traffic.workload.seed ^ u64::from(shared.header.generator) << 48 ^ thread << 32;
    let (random, (unanswered, served, waits)) = (Xoshiro256PlusPlus::seed_from_u64(seed), Default::default());
    let mut asker =
        Asker { shared: shared.clone(), rate, gateways, links, random, unanswered, items, served, waits };
    let (end, mut next, mut arrived) = (shared.header.duration_us, 0, Vec::new());
    loop {
        let (now, most) = (shared.now().min(end), next + BURST as u64);
        while asker.due(next) < now && next < most {
            if asker.send(next).is_none() {
                asker.end(next, NEVER);
            }
            next += 1;
        }
        let is_over = asker.due(next) >= end;
        if is_over && (asker.unanswered.is_empty() || shared.now() >= end + LAST_WAIT) {
            break;
        }
        let wake = shared.instant(if is_over { end + LAST_WAIT } else { asker.due(next) + 1 });
        _ = timeout_at(wake.into(), inbox.recv_many(&mut arrived, 2 * BURST)).await;
        arrived.drain(..).for_each(|(link, event)| asker.hear(link.into(), event));
    }
    asker.give_up(|_| true);
    asker.write_counts();
}

impl Asker {
    fn due(&self, id: u64) -> Micros {
        (id as f64 * 1e6 / self.rate) as Micros
    }

    /// Gives the chain, the method, its arguments, and what it reads if the judge is to see that.
    fn compose(&mut self, id: u64) -> (Chain, &'static str, String, Option<Query>) {
        if id.is_multiple_of(4)
            && let Some((_, sent)) = self.shared.samples.pick(self.random.random())
        {
            return (sent.home, "eth_getTransactionReceipt", format!(r#""{}""#, sent.hash), None);
        }
        let due = self.due(id);
        let user = self.shared.traffic.sender_at(due, &mut self.random);
        let (owner, token) = (user.address, Contract::Token(0).address());
        let (method, first, query) = match id % 4 {
            1 => {
                let data = Bytes::from(balanceOfCall { owner }.abi_encode());
                let call = format!(r#"{{"to":"{token:#x}","data":"{data}"}}"#);
                ("eth_call", call, Query::Storage(token, balance_slot(owner)))
            }
            2 => ("eth_getTransactionCount", format!(r#""{owner:#x}""#), Query::Nonce(owner)),
            _ => ("eth_getBalance", format!(r#""{owner:#x}""#), Query::Balance(owner)),
        };
        (user.home, method, first + r#","latest""#, id.is_multiple_of(JUDGED_PERIOD).then_some(query))
    }

    /// It goes to any gateway that is connected.
    fn send(&mut self, id: u64) -> Option<()> {
        (self.unanswered.len() < MOST_UNANSWERED).then_some(())?;
        let ((chain, method, params, judged), count) = (self.compose(id), self.gateways.len());
        let first = self.random.random_range(0..count);
        let mut links = (first..first + count).map(|turn| chain.index() * count + turn % count);
        let (link, requests) = links.find_map(|link| Some((link, self.links[link].as_ref()?)))?;
        let start = self.shared.now();
        requests
            .try_send(format!(r#"{{"jsonrpc":"2.0","id":{id},"method":"{method}","params":[{params}]}}"#))
            .ok()?;
        self.unanswered.insert(id, Unanswered { link, chain, start, judged });
        Some(())
    }

    fn hear(&mut self, link: usize, event: LinkEvent) {
        match event {
            LinkEvent::Up(requests) => self.links[link] = Some(requests),
            LinkEvent::Reply(at, text) => _ = self.answered(at, &text),
            LinkEvent::Down if self.links[link].take().is_some() => self.give_up(|read| read.link == link),
            LinkEvent::Down => {}
        }
    }

    fn answered(&mut self, at: Micros, text: &str) -> Option<()> {
        let Reply { id, error, result, .. } = serde_json::from_str(text).ok()?;
        let Unanswered { link, chain, start, judged } = self.unanswered.remove(&id?)?;
        self.end(id?, if error.is_none() { at } else { NEVER });
        let asked = Asked { gateway: self.gateways[link % self.gateways.len()], start, end: at };
        let (query, value) = (judged?, serde_json::from_str(result?.get()).ok()?);
        self.items.send(Item::Read(StateRead { asked, level: Level::Latest, chain, query, value })).ok()
    }

    fn give_up(&mut self, is_lost: impl Fn(&Unanswered) -> bool) {
        for (id, _) in Vec::from_iter(self.unanswered.extract_if(|_, read| is_lost(read))) {
            self.end(id, NEVER);
        }
    }

    fn end(&mut self, id: u64, at: Micros) {
        self.served += u64::from(at != NEVER);
        if id.is_multiple_of(TIMED_PERIOD) {
            self.waits.push(if at == NEVER { NEVER } else { at.saturating_sub(self.due(id)) });
        }
        if self.waits.len() == BURST {
            self.write_counts();
        }
    }

    fn write_counts(&mut self) {
        let (served, waits) = (std::mem::take(&mut self.served), std::mem::take(&mut self.waits));
        _ = self.items.send(Item::Reader(ReaderNote::Reads { served, waits }));
    }
}
