//! Follows each receipt until it is final or revoked, and each revoked transaction until it has a new outcome.

use crate::{
    history::{GatewayId, Micros, SendId},
    traffic::Account,
};
use alloy_primitives::{TxHash, map::HashMap};
use flotilla_protocol::{Branch, Slot};
use std::collections::BTreeMap;

/// How many revoked transactions a lane asks about at once.
const SEEK_WINDOW: usize = 1024;
/// How long to wait once the asking has overtaken the builder's redo.
const SEEK_DELAY: Micros = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tracked {
    pub id: SendId,
    pub hash: TxHash,
    pub account: Account,
    pub nonce: u64,
}

/// Receipts that are not final yet.
#[derive(Default)]
pub struct Unsettled {
    held: BTreeMap<(Slot, Branch), Vec<Tracked>>,
    /// The fork of each reorg, by the branch that it began.
    forks: BTreeMap<Branch, Slot>,
}

impl Unsettled {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn hold(&mut self, slot: Slot, branch: Branch, tracked: Tracked) {
        self.held.entry((slot, branch)).or_default().push(tracked);
    }

    pub fn reorged(&mut self, branch: Branch, fork: Slot) {
        self.forks.insert(branch, fork);
    }

    pub fn is_abandoned(&self, slot: Slot, branch: Branch) -> bool {
        self.forks.range(branch + 1..).any(|(_, fork)| *fork < slot)
    }

    /// Gives up the receipts whose fate is known: how many are final, and the revoked ones. Finality also
    /// exposes a reorg whose notice never came.
    pub fn settle(&mut self, final_branch: impl Fn(Slot) -> Option<Branch>) -> (u64, Vec<Tracked>) {
        let (mut finalized, mut revoked) = (0, Vec::new());
        for ((slot, branch), receipts) in std::mem::take(&mut self.held) {
            match final_branch(slot) {
                Some(lasting) if lasting == branch => finalized += receipts.len() as u64,
                None if !self.is_abandoned(slot, branch) => drop(self.held.insert((slot, branch), receipts)),
                _ => revoked.extend(receipts),
            }
        }
        (finalized, revoked)
    }
}

#[derive(Clone, Copy)]
pub struct Sought {
    pub tracked: Tracked,
    pub misses: u32,
}

/// Transactions whose outcome is asked for by hash. The oldest go first, as they do in the builder's redo.
#[derive(Default)]
pub struct Seeker {
    waiting: BTreeMap<SendId, Sought>,
    asked: HashMap<SendId, (GatewayId, Sought)>,
    resume_at: Micros,
}

impl Seeker {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.asked.is_empty()
    }

    pub fn seek(&mut self, tracked: Tracked) {
        self.waiting.insert(tracked.id, Sought { tracked, misses: 0 });
    }

    /// `ask` gives the gateway that it asked, if it could.
    pub fn poll(&mut self, now: Micros, mut ask: impl FnMut(&Sought) -> Option<GatewayId>) {
        while now >= self.resume_at && self.asked.len() < SEEK_WINDOW {
            let Some(next) = self.waiting.first_entry() else { return };
            let Some(gateway) = ask(next.get()) else { return };
            let (id, sought) = next.remove_entry();
            self.asked.insert(id, (gateway, sought));
        }
    }

    pub fn answered(&mut self, id: SendId) -> Option<Sought> {
        self.asked.remove(&id).map(|(_, sought)| sought)
    }

    pub fn missed(&mut self, now: Micros, sought: Sought) {
        self.waiting.insert(sought.tracked.id, Sought { misses: sought.misses + 1, ..sought });
        self.resume_at = now + SEEK_DELAY;
    }

    /// Stops waiting for this gateway's answers.
    pub fn leave(&mut self, gateway: GatewayId) {
        let asked = self.asked.extract_if(|_, (at, _)| *at == gateway);
        self.waiting.extend(asked.map(|(id, (_, sought))| (id, sought)));
    }
}
