//! A history in memory: the files of all generators, merged and put on one clock.

use crate::Error;
use alloy_primitives::{TxHash, map::HashMap};
use flotilla_load::history::{
    self, Answer, Asked, Class, FaultNote, Finality, Head, Item, Micros, Outcome, Plan, ProbeRead, Query,
    Reader, Receipt, ReorgNotice, SendId, Sent, StateRead, StatusPoll,
};
use flotilla_protocol::{Chain, ChainSet, Key, Slot};
use rayon::prelude::*;
use std::path::Path;

/// One signed transaction. A generator may sign the same bytes twice, so it can stand for several [`Sent`].
pub struct Send {
    pub hash: TxHash,
    pub home: Chain,
    pub declared: ChainSet,
    pub class: Class,
    pub plan: Plan,
    /// No byte of it had left before this.
    pub sent: Micros,
    /// How many of its sends were not definitely refused.
    pub unrefused: u16,
    /// The client learned that a receipt was revoked.
    pub told_revoked: bool,
    pub told_dropped: bool,
}

pub struct Received {
    /// An index into [`History::sends`].
    pub send: usize,
    pub at: Micros,
    pub receipt: Receipt,
}

#[derive(Default)]
pub struct History {
    pub sends: Vec<Send>,
    /// Ordered by send, and then by time.
    pub receipts: Vec<Received>,
    pub heads: Vec<Head>,
    pub finalities: Vec<Finality>,
    pub reorgs: Vec<ReorgNotice>,
    /// Each with the index of its send.
    pub statuses: Vec<(usize, StatusPoll)>,
    pub probes: Vec<(usize, ProbeRead)>,
    pub reads: Vec<StateRead>,
    pub faults: Vec<FaultNote>,
    /// Every generator's file is here, to its end.
    pub complete: bool,
    pub first_slot: Slot,
    last_slot: Slot,
    /// How long load was offered.
    pub duration: Micros,
    /// Sends by half of their hash, which is enough to tell them apart.
    by_hash: HashMap<[u8; 16], u32>,
}

impl History {
    pub fn read(path: &Path) -> Result<Self, Error> {
        let files = history::files(path)?;
        let mut this = Self { first_slot: Slot::MAX, ..Self::default() };
        let (mut by_id, mut about_sends) = (HashMap::<SendId, u32>::default(), Vec::new());
        let (mut generators, mut ended) = (0, 0);
        for file in &files {
            let reader = Reader::open(file)?;
            let header = &reader.header;
            generators = header.generators.max(generators);
            this.first_slot = header.first_slot.min(this.first_slot);
            this.duration = header.duration_us.max(this.duration);
            let clock_error = if files.len() > 1 { header.clock_error_us } else { 0 };
            for item in reader {
                match widen(item?, clock_error) {
                    Item::Sent(sent) => drop(by_id.insert(sent.id, this.add_send(&sent))),
                    Item::Answer(answer) => {
                        let send = *by_id.get(&answer.id).ok_or(Error::UnknownSend(answer.id))?;
                        this.add_answer(send as usize, answer);
                    }
                    Item::Head(head) => this.heads.push(head),
                    Item::Finality(finality) => this.finalities.push(finality),
                    Item::Reorg(notice) => this.reorgs.push(notice),
                    Item::Read(read) => this.reads.push(read),
                    Item::Fault(fault) => this.faults.push(fault),
                    Item::End { .. } => ended += 1,
                    item @ (Item::Status(_) | Item::Probe(_)) => about_sends.push(item),
                }
            }
        }
        for item in about_sends {
            let send = |id| by_id.get(&id).map(|&send| send as usize).ok_or(Error::UnknownSend(id));
            match item {
                Item::Status(status) => this.statuses.push((send(status.id)?, status)),
                Item::Probe(probe) => this.probes.push((send(probe.id)?, probe)),
                _ => {}
            }
        }
        this.complete = ended >= generators.max(1);
        this.receipts.par_sort_unstable_by_key(|received| (received.send, received.at));
        this.last_slot =
            this.heads.iter().map(|head| head.sealed).fold(this.last_slot_with_a_receipt(), Slot::max);
        Ok(this)
    }

    fn add_send(&mut self, sent: &Sent) -> u32 {
        let Sent { hash, home, declared, class, plan, sent, .. } = *sent;
        let index = *self.by_hash.entry(half(&hash)).or_insert(self.sends.len() as u32);
        match self.sends.get_mut(index as usize) {
            Some(same) => {
                (same.sent, same.unrefused) = (same.sent.min(sent), same.unrefused.saturating_add(1))
            }
            None => {
                let (told_revoked, told_dropped) = (false, false);
                let send = Send {
                    hash,
                    home,
                    declared,
                    class,
                    plan,
                    sent,
                    unrefused: 1,
                    told_revoked,
                    told_dropped,
                };
                self.sends.push(send);
            }
        }
        index
    }

    fn add_answer(&mut self, index: usize, Answer { at, outcome, .. }: Answer) {
        let send = &mut self.sends[index];
        match outcome {
            Outcome::Receipt(receipt) => self.receipts.push(Received { send: index, at, receipt }),
            Outcome::Unknown(cause) if cause != history::NOT_SENT => {}
            Outcome::Refused(_) | Outcome::Unknown(_) => send.unrefused = send.unrefused.saturating_sub(1),
            Outcome::Revoked => send.told_revoked = true,
            Outcome::Dropped => send.told_dropped = true,
        }
    }

    pub fn find(&self, hash: &TxHash) -> Option<usize> {
        self.by_hash.get(&half(hash)).map(|&send| send as usize)
    }

    /// Whether the history should hold every send that ended up in this slot.
    pub fn covers(&self, slot: Slot) -> bool {
        self.complete && (self.first_slot..=self.last_slot).contains(&slot)
    }

    pub fn last_slot_with_a_receipt(&self) -> Slot {
        self.receipts.iter().map(|received| received.receipt.slot).max().unwrap_or(0)
    }

    pub fn keys_read(&self) -> impl Iterator<Item = (Chain, Key)> {
        self.reads.iter().map(|read| (read.chain, key_of(read.query)))
    }
}

pub fn key_of(query: Query) -> Key {
    match query {
        Query::Balance(address) | Query::Nonce(address) => Key::Account(address),
        Query::Storage(address, slot) => Key::Storage(address, slot),
    }
}

fn half(hash: &TxHash) -> [u8; 16] {
    *hash.first_chunk().expect("a hash has 32 bytes")
}

/// Moves starts earlier and ends later, so that an order seen between two clocks is a true one.
fn widen(mut item: Item, error: Micros) -> Item {
    let earlier = |time: &mut Micros| *time = time.saturating_sub(error);
    let later = |time: &mut Micros| *time = time.saturating_add(error);
    match &mut item {
        Item::Sent(Sent { sent: start, .. }) => earlier(start),
        Item::Answer(Answer { at: end, .. }) | Item::Reorg(ReorgNotice { at: end, .. }) => later(end),
        Item::Head(Head { asked: Asked { start, end, .. }, .. })
        | Item::Finality(Finality { asked: Asked { start, end, .. }, .. })
        | Item::Status(StatusPoll { asked: Asked { start, end, .. }, .. })
        | Item::Read(StateRead { asked: Asked { start, end, .. }, .. })
        | Item::Probe(ProbeRead { asked: Asked { start, end, .. }, .. })
        | Item::Fault(FaultNote { start, applied: end, .. }) => {
            earlier(start);
            later(end);
        }
        Item::End { .. } => {}
    }
    item
}
