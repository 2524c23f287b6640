//! Follows each receipt until it is final or revoked, and each revoked transaction until it has a new outcome.

use crate::{
    history::{GatewayId, KeyNumber, Micros, SendId},
    traffic::Account,
};
use alloy_primitives::{TxHash, map::HashMap};
use flotilla_protocol::{Branch, Slot};
use std::collections::{BTreeMap, VecDeque};

/// How many revoked transactions a lane asks about at once. Gateways hold each question until the redo gets there.
pub const SEEK_WINDOW: usize = 16_384;
/// How long to wait before asking again about one that the builder's redo has not reached.
const SEEK_DELAY: Micros = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tracked {
    pub id: SendId,
    pub hash: TxHash,
    pub account: Account,
    pub key: KeyNumber,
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
    turn: u64,
}

/// Transactions whose outcome is asked for by hash, in the order of their old receipts, as in the builder's redo.
#[derive(Default)]
pub struct Seeker {
    waiting: BTreeMap<u64, Sought>,
    asked: HashMap<SendId, (GatewayId, Sought)>,
    /// Recent misses, and when each may be asked about again. They keep their places in the window.
    resting: VecDeque<(Micros, Sought)>,
    turns: u64,
}

impl Seeker {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.asked.is_empty() && self.resting.is_empty()
    }

    pub fn seek(&mut self, tracked: Tracked) {
        self.turns += 1;
        self.waiting.insert(self.turns, Sought { tracked, misses: 0, turn: self.turns });
    }

    /// `ask` gives the gateway that it asked, if it could.
    pub fn poll(&mut self, now: Micros, mut ask: impl FnMut(&Sought) -> Option<GatewayId>) {
        while let Some((_, sought)) = self.resting.pop_front_if(|(due, _)| *due <= now) {
            self.waiting.insert(sought.turn, sought);
        }
        while self.asked.len() + self.resting.len() < SEEK_WINDOW {
            let Some(next) = self.waiting.first_entry() else { return };
            let Some(gateway) = ask(next.get()) else { return };
            let sought = next.remove();
            self.asked.insert(sought.tracked.id, (gateway, sought));
        }
    }

    /// Give it back to [`Self::missed`] if the answer is no outcome.
    pub fn answered(&mut self, id: SendId) -> Option<Sought> {
        self.asked.remove(&id).map(|(_, sought)| sought)
    }

    pub fn missed(&mut self, now: Micros, sought: Sought) {
        self.resting.push_back((now + SEEK_DELAY, Sought { misses: sought.misses + 1, ..sought }));
    }

    /// Stops waiting for this gateway's answers.
    pub fn leave(&mut self, gateway: GatewayId) {
        let asked = self.asked.extract_if(|_, (at, _)| *at == gateway);
        self.waiting.extend(asked.map(|(_, (_, sought))| (sought.turn, sought)));
    }
}
