//! Folds a history into what became of each send.

use super::{WINDOW, readers::Samples};
use crate::history::{
    self, Answer, Class, FaultNote, GatewayId, HistoryError, Item, Micros, NEVER, Outcome, Overload, Places,
    Plan, Reader, SendId, Wait,
};
use alloy_primitives::{B256, map::HashMap};
use flotilla_protocol::Slot;
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

#[derive(Clone, Copy)]
pub struct Fate {
    pub class: Class,
    pub plan: Plan,
    pub is_heavy: bool,
    pub is_priority: bool,
    /// Whether it was refused for its expiry.
    pub has_expired: bool,
    pub scheduled: Micros,
    pub wait: Wait,
    /// When the first receipt arrived.
    pub receipt: Micros,
    /// Which gateway gave it, and for which slot.
    pub gateway: GatewayId,
    pub slot: u32,
    /// When the client learned that its newest receipt is final.
    pub finalized: Micros,
    /// When it was definitely refused.
    pub refusal: Micros,
    /// Of the newest receipt.
    pub success: bool,
    pub gas_used: u32,
    block: u64,
}

impl Fate {
    pub fn receipt_wait(&self) -> Micros {
        since(self.scheduled, self.receipt)
    }

    pub fn is_refused(&self) -> bool {
        self.refusal != NEVER
    }

    pub fn is_final(&self) -> bool {
        self.finalized != NEVER
    }
}

pub fn since(start: Micros, end: Micros) -> Micros {
    if end == NEVER { NEVER } else { end.saturating_sub(start) }
}

pub struct Revocation {
    pub at: Micros,
    /// When the new outcome arrived.
    pub resolved: Micros,
}

#[derive(Default)]
pub struct Fates {
    pub workload: String,
    pub duration: Micros,
    /// The workload's sends, without the probes, in the order scheduled.
    pub sends: Vec<Fate>,
    pub revocations: Vec<Revocation>,
    pub faults: Vec<FaultNote>,
    /// The most that verification was behind in each window.
    pub verifier_lag: BTreeMap<Micros, Slot>,
    /// How often each cause of refusal came up.
    pub refusals: BTreeMap<String, u64>,
    /// The same for each reason that refusals for load gave.
    pub refusal_reasons: BTreeMap<String, u64>,
    /// When each reorg began at the log, and when its redo had ended.
    pub redos: Vec<(Micros, Micros)>,
    pub marks_heavy_sends: bool,
    pub readers: Samples,
}

/// Enough of a block's hash to tell it from every other in a run.
fn block_key(hash: &B256) -> u64 {
    hash[..8].iter().fold(0, |key, byte| key << 8 | u64::from(*byte))
}

impl Fates {
    pub fn read(path: &Path) -> Result<Self, HistoryError> {
        let read = |file: PathBuf| Self::of_file(Reader::open(&file)?);
        let mut each: Vec<Self> =
            history::files(path)?.into_par_iter().map(read).collect::<Result<_, _>>()?;
        let mut fates = each.pop().unwrap_or_default();
        fates.sends.reserve_exact(each.iter().map(|other| other.sends.len()).sum());
        each.into_iter().for_each(|other| fates.merge(other));
        fates.sends.par_sort_unstable_by_key(|fate| fate.scheduled);
        fates.faults.sort_by_key(|fault| fault.start);
        Ok(fates)
    }

    fn merge(&mut self, other: Self) {
        self.sends.par_extend(other.sends);
        self.revocations.extend(other.revocations);
        self.faults.extend(other.faults);
        self.redos.extend(other.redos);
        self.readers.merge(other.readers);
        self.marks_heavy_sends &= other.marks_heavy_sends;
        for (window, lag) in other.verifier_lag {
            self.note_lag(window, lag);
        }
        for (counts, more) in
            [(&mut self.refusals, other.refusals), (&mut self.refusal_reasons, other.refusal_reasons)]
        {
            more.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count);
        }
    }

    fn note_lag(&mut self, at: Micros, lag: Slot) {
        let most = self.verifier_lag.entry(at / WINDOW * WINDOW).or_default();
        *most = lag.max(*most);
    }

    fn of_file(reader: Reader) -> Result<Self, HistoryError> {
        let (workload, duration) = (reader.header.workload.clone(), reader.header.duration_us);
        let mut fates =
            Self { workload, duration, marks_heavy_sends: reader.marks_heavy_sends, ..Self::default() };
        let mut places = Places::default();
        let mut unresolved = HashMap::<SendId, usize>::default();
        let mut final_blocks = HashMap::<u64, Micros>::default();
        reader.stream(Some, |item| match item {
            Item::Sent(sent) if sent.class != Class::Probe => {
                fates.readers.add(&item);
                places.insert(sent.id, fates.sends.len());
                fates.sends.push(Fate {
                    class: sent.class,
                    plan: sent.plan,
                    is_heavy: false,
                    is_priority: false,
                    has_expired: false,
                    gateway: 0,
                    slot: 0,
                    scheduled: sent.scheduled,
                    wait: Wait::new(&sent),
                    receipt: NEVER,
                    finalized: NEVER,
                    refusal: NEVER,
                    success: false,
                    gas_used: 0,
                    block: 0,
                });
            }
            Item::Answer(answer) => {
                if let Some(place) = places.get(answer.id) {
                    fates.answer(place, answer, &mut unresolved);
                }
            }
            Item::Finality(finality) => {
                for (hash, _) in &finality.blocks {
                    let learned = final_blocks.entry(block_key(hash)).or_insert(NEVER);
                    *learned = finality.asked.end.min(*learned);
                }
            }
            Item::Head(head) => fates.note_lag(head.asked.end, head.sealed.saturating_sub(head.verified)),
            Item::Heavy(id) => {
                places.get(id).into_iter().for_each(|place| fates.sends[place].is_heavy = true)
            }
            Item::Terms { id, key, is_priority } => {
                if let Some(fate) = places.get(id).map(|place| &mut fates.sends[place]) {
                    (fate.wait.key, fate.is_priority) = (key, is_priority);
                }
            }
            Item::Redone { began, at } => fates.redos.push((began, at)),
            Item::Reader(_) => fates.readers.add(&item),
            Item::Fault(note) => fates.faults.push(note),
            _ => {}
        })?;
        fates.sends.par_iter_mut().for_each(|fate| {
            fate.finalized =
                final_blocks.get(&fate.block).map_or(NEVER, |learned| fate.receipt.max(*learned));
        });
        Ok(fates)
    }

    fn answer(
        &mut self,
        place: usize,
        Answer { id, at, gateway, outcome }: Answer,
        unresolved: &mut HashMap<SendId, usize>,
    ) {
        let fate = &mut self.sends[place];
        fate.wait.answer(at, &outcome);
        if let (Outcome::Receipt(_) | Outcome::Dropped, false) = (&outcome, unresolved.is_empty())
            && let Some(revocation) = unresolved.remove(&id)
        {
            self.revocations[revocation].resolved = at;
        }
        match outcome {
            Outcome::Receipt(receipt) => {
                if at < fate.receipt {
                    (fate.receipt, fate.gateway, fate.slot) = (at, gateway, receipt.slot as u32);
                }
                fate.block = block_key(&receipt.block_hash);
                (fate.success, fate.gas_used) = (receipt.success, receipt.gas_used as u32);
            }
            Outcome::Refused(cause) => {
                (fate.refusal, fate.has_expired) = (at, cause.starts_with(history::EXPIRED));
                if let Some(Overload { reason, .. }) = Overload::parse(&cause) {
                    *self.refusal_reasons.entry(reason.unwrap_or_else(|| "unnamed".into())).or_default() += 1;
                }
                *self.refusals.entry(cause.split(':').next().unwrap_or_default().to_owned()).or_default() +=
                    1;
            }
            Outcome::Revoked => {
                unresolved.insert(id, self.revocations.len());
                self.revocations.push(Revocation { at, resolved: NEVER });
            }
            Outcome::Unknown(_) | Outcome::Dropped => {}
        }
    }

    /// The sends that were scheduled in `start..end`.
    pub fn between(&self, start: Micros, end: Micros) -> &[Fate] {
        let place = |at| self.sends.partition_point(|fate| fate.scheduled < at);
        &self.sends[place(start)..place(end.max(start))]
    }
}
