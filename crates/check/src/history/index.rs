//! A history in memory: the files of all generators, merged and put on one clock.
//!
//! Each receipt is compared with its transaction's fate as it is read. Only those that differ are kept.

use super::SECOND;
use crate::{
    Error,
    findings::{Tally, report},
    ledger::{FateId, Ledger},
};
use alloy_primitives::{
    TxHash,
    map::{HashMap, HashSet},
};
use flotilla_load::history::{
    self, Answer, Asked, Class, FaultNote, Finality, Followed, GatewayId, Head, InDoubt, Item, Lapse, Micros,
    NEVER, Outcome, Overload, Places, Plan, ProbeRead, Query, Reader, ReaderNote, Receipt, ReorgNotice,
    Resend, SendId, Sent, StateRead, StatusPoll, Wait,
};
use flotilla_protocol::{Branch, Chain, ChainSet, FirstBlock, Key, Slot};
use rayon::prelude::*;
use std::{collections::BTreeMap, path::Path};

/// Stands for `None` in the fields that every send has, where an `Option` would cost gigabytes.
const NO_PLACE: u32 = u32::MAX;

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
    fate: FateId,
    receipted: Micros,
}

impl Send {
    pub fn fate(&self) -> Option<FateId> {
        (self.fate != NO_PLACE).then_some(self.fate)
    }

    /// When a receipt first arrived that became final unchanged.
    pub fn receipted(&self) -> Option<Micros> {
        (self.receipted != NEVER).then_some(self.receipted)
    }
}

/// One [`Sent`].
pub struct Attempt {
    /// An index into [`History::sends`].
    pub send: u32,
    pub wait: Wait,
    pub is_priority: bool,
    /// It has had an answer other than its hash.
    has_heard: bool,
}

/// An answer to an [`Attempt`] that was neither an outcome nor a hash.
pub struct Setback {
    pub attempt: usize,
    pub at: Micros,
    /// The gateway whose connection ended while it owed an answer.
    pub lost: Option<GatewayId>,
    /// The gateway that the client left for its silence.
    pub silent: Option<GatewayId>,
    /// The client stopped waiting, and sent the transaction again or gave up.
    pub ends_wait: bool,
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
    pub attempts: Vec<Attempt>,
    /// The receipts that did not become final as given, ordered by send and then by time.
    pub changed: Vec<Received>,
    pub receipts: usize,
    /// How long each refusal for overload took, by the second in which it was sent.
    pub overload_refusals: BTreeMap<Micros, Vec<u32>>,
    /// The definite refusals of attempts that have a nonce key or are priority calls, with their causes.
    pub refused_terms: HashMap<usize, String>,
    /// When the attempts that have a nonce key got their hashes, which say that they have run.
    pub keyed_hashes: HashMap<usize, Micros>,
    /// The attempts that were turned away with no word on earlier sends, and when.
    pub unscreened: Vec<(usize, Micros)>,
    /// The most that a send left behind its schedule, by the second in which it left.
    pub lateness: BTreeMap<Micros, Micros>,
    /// The final transactions that no send shows to have the signer that their record names, in ascending order.
    pub unvouched: Vec<FateId>,
    pub heads: Vec<Head>,
    pub finalities: Vec<Finality>,
    pub lapses: Vec<Lapse>,
    pub reorgs: Vec<ReorgNotice>,
    /// Those that the notices named.
    pub branches: Vec<Branch>,
    /// Each with the index of its send.
    pub statuses: Vec<(usize, StatusPoll)>,
    pub probes: Vec<(usize, ProbeRead)>,
    pub resends: Vec<(usize, Resend)>,
    /// Those of them that went without `resend`.
    pub copies: Vec<(usize, Resend)>,
    /// The ids of the sends of [`Class::Probe`].
    pub probe_ids: Vec<(usize, SendId)>,
    /// When each send's client heard of a refusal, in order, even if an earlier attempt in doubt kept it from relying on that.
    pub refusals: Vec<(u32, Micros, GatewayId)>,
    /// The sends that a gateway was left with, or answered with no outcome. It may have refused them unheard.
    pub unheard: HashSet<(u32, GatewayId)>,
    /// The sends that a gateway gave a hash.
    pub hashed: HashSet<(u32, GatewayId)>,
    /// The other answers that were no outcome, ordered by attempt and then by time.
    pub setbacks: Vec<Setback>,
    /// Each attempt whose client was told that it was dropped, and when.
    pub drops: Vec<(usize, Micros)>,
    /// By attempt.
    pub in_doubt: HashMap<usize, InDoubt>,
    pub reads: Vec<StateRead>,
    pub followed: Vec<Followed>,
    pub faults: Vec<FaultNote>,
    /// By [`GatewayId`]. Empty if the generators differ.
    pub gateways: Vec<String>,
    has_unmarked_competitors: bool,
    /// Every generator's file is here, to its end.
    pub complete: bool,
    pub origin_unix_us: u64,
    pub first_slot: Slot,
    last_slot: Slot,
    /// How long load was offered.
    pub duration: Micros,
}

/// A history that is being read.
struct Loader<'a> {
    history: History,
    ledger: &'a Ledger,
    /// The send of each final transaction, and of each other one.
    by_fate: Vec<u32>,
    by_hash: HashMap<TxHash, u32>,
    tally: &'a Tally,
}

impl Loader<'_> {
    /// Returns whether the file reaches its end.
    fn add_file(&mut self, reader: Reader, clock_error: Micros) -> Result<bool, Error> {
        let (fates, mut places) = (&self.ledger.fates, Places::default());
        let (mut about_sends, mut unknown, mut ended) = (Vec::new(), None, false);
        let prepare = |item| {
            let fate = if let Item::Sent(sent) = &item { fates.find(&sent.hash) } else { None };
            Some((widen(item, clock_error), fate))
        };
        reader.stream(prepare, |(item, fate)| match item {
            Item::Sent(sent) => places.insert(sent.id, self.add_send(&sent, fate)),
            Item::Answer(answer) => match places.get(answer.id) {
                Some(attempt) => self.add_answer(attempt, answer),
                None => unknown = unknown.or(Some(answer.id)),
            },
            Item::InDoubt(doubt) => match places.get(doubt.id) {
                Some(attempt) => _ = self.history.in_doubt.insert(attempt, doubt),
                None => unknown = unknown.or(Some(doubt.id)),
            },
            Item::Terms { id, key, is_priority } => match places.get(id) {
                Some(attempt) => {
                    let attempt = &mut self.history.attempts[attempt];
                    (attempt.wait.key, attempt.is_priority) = (key, is_priority);
                }
                None => unknown = unknown.or(Some(id)),
            },
            Item::Head(head) => self.history.heads.push(head),
            Item::Finality(finality) => self.history.finalities.push(finality),
            Item::Reorg(notice) => self.history.reorgs.push(notice),
            Item::Branch(branch) => self.history.branches.push(branch),
            Item::Lapse(lapse) => self.history.lapses.push(lapse),
            Item::Read(read) => self.history.reads.push(read),
            Item::Fault(fault) => self.history.faults.push(fault),
            Item::End { .. } => ended = true,
            item @ (Item::Status(_) | Item::Probe(_) | Item::Resend(_) | Item::Copy(_)) => {
                about_sends.push(item)
            }
            Item::Reader(ReaderNote::Followed(followed)) => self.history.followed.push(followed),
            Item::Heavy(_) | Item::Redone { .. } | Item::Reader(_) => {}
        })?;
        if let Some(id) = unknown {
            return Err(Error::UnknownSend(id));
        }
        let attempts = &self.history.attempts;
        let send = |id: SendId| {
            Ok::<_, Error>(attempts[places.get(id).ok_or(Error::UnknownSend(id))?].send as usize)
        };
        for item in about_sends {
            if let Item::Copy(copy) = &item {
                self.history.copies.push((send(copy.id)?, copy.clone()));
            }
            match item {
                Item::Status(status) => self.history.statuses.push((send(status.id)?, status)),
                Item::Probe(probe) => self.history.probes.push((send(probe.id)?, probe)),
                Item::Resend(resend) | Item::Copy(resend) => {
                    let index = send(resend.id)?;
                    let unrefused = &mut self.history.sends[index].unrefused;
                    *unrefused =
                        unrefused.saturating_add((!matches!(resend.outcome, Outcome::Refused(_))).into());
                    let is_answer = |cause: &str| cause.starts_with("already executed");
                    if matches!(&resend.outcome, Outcome::Unknown(cause) if !is_answer(cause)) {
                        self.history.unheard.insert((index as u32, resend.asked.gateway));
                    }
                    self.history.resends.push((index, resend));
                }
                _ => {}
            }
        }
        Ok(ended)
    }

    /// Returns its place among the attempts.
    fn add_send(&mut self, sent: &Sent, fate: Option<FateId>) -> usize {
        let (wait, sends) = (Wait::new(sent), &mut self.history.sends);
        let Sent { id, hash, signer, home, declared, class, plan, scheduled, sent, .. } = *sent;
        let late = self.history.lateness.entry(sent - sent % SECOND).or_default();
        *late = sent.saturating_sub(scheduled).max(*late);
        let place = match fate {
            Some(fate) => {
                if self.ledger.fates[fate].signer != signer {
                    self.history.unvouched.push(fate);
                }
                &mut self.by_fate[fate as usize]
            }
            None => self.by_hash.entry(hash).or_insert(NO_PLACE),
        };
        if *place == NO_PLACE {
            *place = sends.len() as u32;
            let (unrefused, told_revoked, told_dropped) = (0, false, false);
            let (fate, receipted) = (fate.unwrap_or(NO_PLACE), NEVER);
            sends.push(Send {
                hash,
                home,
                declared,
                class,
                plan,
                sent,
                unrefused,
                told_revoked,
                told_dropped,
                fate,
                receipted,
            });
        }
        self.history.probe_ids.extend((class == Class::Probe).then_some((*place as usize, id)));
        let send = &mut sends[*place as usize];
        (send.sent, send.unrefused) = (send.sent.min(sent), send.unrefused.saturating_add(1));
        self.history.attempts.push(Attempt { send: *place, wait, is_priority: false, has_heard: false });
        self.history.attempts.len() - 1
    }

    fn add_answer(&mut self, attempt: usize, Answer { at, gateway, outcome, .. }: Answer) {
        let Self { history, ledger, tally, .. } = self;
        let Attempt { send: index, wait, has_heard, is_priority } = &mut history.attempts[attempt];
        let is_hash = matches!(&outcome, Outcome::Unknown(cause) if cause == history::HASH_ONLY);
        let is_first = !*has_heard;
        *has_heard |= !is_hash;
        wait.answer(at, &outcome);
        history.keyed_hashes.extend((is_hash && wait.key != 0).then_some((attempt, at)));
        if let Outcome::Refused(cause) = &outcome
            && (wait.key != 0 || *is_priority)
        {
            history.refused_terms.insert(attempt, cause.clone());
        }
        let (index, sent) = (*index as usize, wait.sent);
        let send = &mut history.sends[index];
        if let Outcome::Refused(cause) = &outcome
            && let Some(overload) = Overload::parse(cause)
        {
            // After an earlier answer, the time since the send is not that of one refusal.
            if is_first {
                let time = at.saturating_sub(sent).try_into().unwrap_or(u32::MAX);
                history.overload_refusals.entry(sent - sent % SECOND).or_default().push(time);
            }
            if overload.retry_after_ms.is_none() {
                report!(tally, NoRetryTime, "{}: {cause}", send.hash);
            }
        }
        if matches!(&outcome, Outcome::Refused(_))
            || matches!(&outcome, Outcome::Unknown(cause) if cause.starts_with("overloaded"))
        {
            history.refusals.push((index as u32, at, gateway));
        } else if is_hash {
            history.hashed.insert((index as u32, gateway));
        } else if matches!(outcome, Outcome::Unknown(_)) {
            history.unheard.insert((index as u32, gateway));
        }
        if matches!(&outcome, Outcome::Refused(cause) | Outcome::Unknown(cause) if cause.ends_with(history::UNSCREENED))
        {
            history.unscreened.push((attempt, at));
        }
        // A definite refusal of that kind is `refused-executed`.
        if matches!(outcome, Outcome::Unknown(_)) && outcome.says_nonce_is_used() && send.fate().is_some() {
            report!(
                tally,
                KnownRefused,
                "{} was told that its nonce is used, and had used it itself",
                send.hash
            );
        }
        match outcome {
            Outcome::Receipt(receipt) => {
                history.receipts += 1;
                history.last_slot = history.last_slot.max(receipt.slot);
                let lasting = send.fate().zip(ledger.block_hash(send.home, receipt.slot));
                if lasting.is_some_and(|(fate, block)| ledger.fates[fate].receipt(block) == receipt) {
                    send.receipted = send.receipted.min(at);
                } else {
                    history.changed.push(Received { send: index, at, receipt });
                }
            }
            Outcome::Unknown(_) if is_hash => tally.compared("plain sends' hashes", 1),
            Outcome::Unknown(cause) if cause == history::NO_RECEIPT => {
                let was_redone =
                    send.fate().is_some_and(|fate| ledger.revisions(&send.hash, &ledger.fates[fate]) > 0);
                if !was_redone && !ledger.dropped.contains_key(&send.hash) {
                    report!(
                        tally,
                        ReceiptChanged,
                        "{} had its hash, and no receipt on gateway {gateway}",
                        send.hash
                    );
                }
            }
            Outcome::Unknown(cause) if cause != history::NOT_SENT => {
                let ends_wait = cause != history::LOST_EARLIER;
                let lost = (cause == history::LOST || !ends_wait).then_some(gateway);
                let silent = (cause == history::SILENT).then_some(gateway);
                history.setbacks.push(Setback { attempt, at, lost, silent, ends_wait });
            }
            Outcome::Refused(_) | Outcome::Unknown(_) => send.unrefused = send.unrefused.saturating_sub(1),
            Outcome::Revoked => send.told_revoked = true,
            Outcome::Dropped => {
                send.told_dropped = true;
                history.drops.push((attempt, at));
            }
        }
    }

    fn check_all_were_sent(&mut self) {
        let (fates, was_sent) = (&self.ledger.fates, |id: FateId| self.by_fate[id as usize] != NO_PLACE);
        for (id, fate) in (0..).zip(&fates.all).filter(|(id, _)| !was_sent(*id)) {
            self.history.unvouched.push(id);
            if self.history.covers(fate.slot) && !fates.find_half(&fate.hash).is_some_and(was_sent) {
                report!(self.tally, NeverSent, "{}… in slot {}", fate.hash, fate.slot);
            }
        }
    }
}

pub fn last_slot_with_a_receipt(path: &Path, first: FirstBlock) -> Result<Slot, Error> {
    let slot_of = |item| match item {
        Item::Answer(Answer { outcome: Outcome::Receipt(receipt), .. }) => Some(receipt.slot),
        _ => None,
    };
    let mut last = 0;
    for file in history::files(path)? {
        Reader::open(&file)?.in_slots(first).stream(slot_of, |slot| last = last.max(slot))?;
    }
    Ok(last)
}

impl History {
    /// Also reports the final transactions that nobody sent.
    pub fn read(path: &Path, first: FirstBlock, ledger: &Ledger, tally: &Tally) -> Result<Self, Error> {
        let (files, finals) = (history::files(path)?, ledger.fates.all.len());
        // Memory that is never touched costs nothing, and growing would need room for two copies.
        let (sends, attempts) =
            (Vec::with_capacity(finals + finals / 2), Vec::with_capacity(finals + finals / 2));
        let history = Self { sends, attempts, first_slot: Slot::MAX, ..Self::default() };
        let mut loader =
            Loader { history, ledger, by_fate: vec![NO_PLACE; finals], by_hash: HashMap::default(), tally };
        let (mut generators, mut ended) = (1, 0);
        for (number, file) in files.iter().enumerate() {
            let (reader, this) = (Reader::open(file)?.in_slots(first), &mut loader.history);
            let header = &reader.header;
            this.has_unmarked_competitors |= !reader.marks_competitors;
            generators = header.generators.max(generators);
            if this.gateways != header.gateways {
                this.gateways = if number == 0 { header.gateways.clone() } else { Vec::new() };
            }
            this.first_slot = header.first_slot.min(this.first_slot);
            this.origin_unix_us = header.origin_unix_us;
            this.duration = header.duration_us.max(this.duration);
            let clock_error = if files.len() > 1 { header.clock_error_us } else { 0 };
            ended += u16::from(loader.add_file(reader, clock_error)?);
        }
        let this = &mut loader.history;
        this.complete = ended >= generators;
        this.refusals.par_sort_unstable();
        this.setbacks.par_sort_unstable_by_key(|setback| (setback.attempt, setback.at));
        this.statuses.par_sort_unstable_by_key(|(send, status)| (*send, status.asked.end));
        this.changed.par_sort_unstable_by_key(|received| (received.send, received.at));
        this.last_slot = this.heads.iter().map(|head| head.sealed).fold(this.last_slot, Slot::max);
        loader.check_all_were_sent();
        loader.history.unvouched.par_sort_unstable();
        Ok(loader.history)
    }

    /// Whether the history should hold every send that ended up in this slot.
    pub fn covers(&self, slot: Slot) -> bool {
        self.complete && (self.first_slot..=self.last_slot).contains(&slot)
    }

    /// When each send got its first lasting receipt, and each one that changed.
    pub fn arrivals(&self) -> impl Iterator<Item = (&Send, Micros)> {
        let lasting = self.sends.iter().filter_map(|send| Some((send, send.receipted()?)));
        lasting.chain(self.changed.iter().map(|received| (&self.sends[received.send], received.at)))
    }

    /// When this send's first receipt arrived that did not last.
    pub fn first_changed(&self, send: usize) -> Option<Micros> {
        let changed = self.changed.get(self.changed.partition_point(|received| received.send < send));
        changed.filter(|received| received.send == send).map(|received| received.at)
    }

    /// When its first receipt arrived, whether or not it lasted.
    pub fn first_receipt(&self, send: usize) -> Option<Micros> {
        self.first_changed(send).into_iter().chain(self.sends[send].receipted()).min()
    }

    /// Whether it was given to a reorg, to go first. An old history shows only that nobody had its receipt.
    pub fn may_compete(&self, send: usize) -> bool {
        let Send { class, plan, .. } = self.sends[send];
        let is_likely = || class == Class::Probe && self.first_receipt(send).is_none();
        plan == Plan::Compete || (self.has_unmarked_competitors && is_likely())
    }

    pub fn setbacks_of(&self, attempt: usize) -> impl Iterator<Item = &Setback> {
        let later = &self.setbacks[self.setbacks.partition_point(|setback| setback.attempt < attempt)..];
        later.iter().take_while(move |setback| setback.attempt == attempt)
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

/// Moves starts earlier and ends later, so that an order seen between two clocks is a true one.
fn widen(mut item: Item, error: Micros) -> Item {
    let earlier = |time: &mut Micros| *time = time.saturating_sub(error);
    let later = |time: &mut Micros| *time = time.saturating_add(error);
    match &mut item {
        Item::Sent(Sent { sent: start, .. }) => earlier(start),
        Item::Answer(Answer { at: end, .. })
        | Item::Lapse(Lapse { at: end, .. })
        | Item::Reorg(ReorgNotice { at: end, .. }) => later(end),
        Item::Head(Head { asked: Asked { start, end, .. }, .. })
        | Item::Finality(Finality { asked: Asked { start, end, .. }, .. })
        | Item::Status(StatusPoll { asked: Asked { start, end, .. }, .. })
        | Item::Resend(Resend { asked: Asked { start, end, .. }, .. })
        | Item::Copy(Resend { asked: Asked { start, end, .. }, .. })
        | Item::Read(StateRead { asked: Asked { start, end, .. }, .. })
        | Item::Probe(ProbeRead { asked: Asked { start, end, .. }, .. })
        | Item::Fault(FaultNote { start, applied: end, .. }) => {
            earlier(start);
            later(end);
        }
        Item::InDoubt(InDoubt { since, last: Asked { start, end, .. }, .. }) => {
            earlier(start);
            [since, end].into_iter().for_each(later);
        }
        Item::End { .. }
        | Item::Heavy(_)
        | Item::Redone { .. }
        | Item::Branch(_)
        | Item::Reader(_)
        | Item::Terms { .. } => {}
    }
    item
}
