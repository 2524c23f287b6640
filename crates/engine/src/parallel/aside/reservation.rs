//! Keeps still the keys of one transaction that is too long for the committer and whose result keeps going stale.

use crate::parallel::shares::Contract;
use alloy_primitives::TxHash;
use flotilla_protocol::{Chain, Key};
use foldhash::HashSet;
use std::time::Duration;

/// After a reservation has held up other transactions, none is made for this many times as long.
const REST: u32 = 2;

#[derive(Default)]
pub struct Reservation {
    held: Option<Held>,
    free_at: Duration,
    /// See [`crate::Engine::prefer`].
    pub preferred: HashSet<TxHash>,
}

struct Held {
    holder: TxHash,
    keys: HashSet<(Chain, Key)>,
    since: Duration,
    has_held_up: bool,
}

impl Reservation {
    pub fn holder(&self) -> Option<TxHash> {
        self.held.as_ref().map(|held| held.holder)
    }

    /// Says whether `holder` now has the keys.
    pub fn take(&mut self, holder: TxHash, keys: impl Iterator<Item = (Chain, Key)>, now: Duration) -> bool {
        if self.held.is_none() && now >= self.free_at {
            self.held = Some(Held { holder, keys: HashSet::default(), since: now, has_held_up: false });
        }
        let held = self.held.as_mut().filter(|held| held.holder == holder);
        held.map(|held| held.keys.extend(keys.filter(|(_, key)| !matches!(key, Key::Code(_))))).is_some()
    }

    pub fn release(&mut self, holder: TxHash, now: Duration) {
        if let Some(held) = self.held.take_if(|held| held.holder == holder)
            && held.has_held_up
        {
            self.free_at = now + REST * (now - held.since);
        }
    }

    /// The contract at which a transaction with these writes has to wait, if any. One that ran aside itself would
    /// not have been served sooner without the reservation.
    pub fn blocks(
        &mut self,
        writer: TxHash,
        is_long: bool,
        mut writes: impl Iterator<Item = (Chain, Key)>,
    ) -> Option<Contract> {
        let held =
            self.held.as_mut().filter(|held| held.holder != writer && !self.preferred.contains(&writer))?;
        let (chain, Key::Account(address) | Key::Storage(address, _)) =
            writes.find(|key| held.keys.contains(key))?
        else {
            return None;
        };
        held.has_held_up |= !is_long;
        Some((chain, address))
    }
}
