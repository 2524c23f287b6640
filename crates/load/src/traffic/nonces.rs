//! Hands out each account's nonces, the refused ones first.

use super::Account;
use alloy_primitives::map::HashMap;
use std::collections::BTreeSet;

/// One map of a million accounts would stop its lane for tens of milliseconds each time that it grew.
const USERS_PER_MAP: u32 = 1 << 13;

#[derive(Default)]
pub struct Nonces {
    groups: HashMap<u32, Group>,
}

#[derive(Default)]
struct Group {
    next: HashMap<Account, u64>,
    /// No set is empty.
    released: HashMap<Account, BTreeSet<u64>>,
}

impl Nonces {
    pub fn take(&mut self, account: Account) -> u64 {
        if let Some(nonce) = self.take_released(account, u64::MAX) {
            return nonce;
        }
        let next = self.next_of(account);
        *next += 1;
        *next - 1
    }

    pub fn release(&mut self, account: Account, nonce: u64) {
        self.group(account).released.entry(account).or_default().insert(nonce);
    }

    pub fn skip_to(&mut self, account: Account, next: u64) {
        while self.take_released(account, next).is_some() {}
        let held = self.next_of(account);
        *held = next.max(*held);
    }

    fn next_of(&mut self, account: Account) -> &mut u64 {
        self.group(account).next.entry(account).or_default()
    }

    fn group(&mut self, account: Account) -> &mut Group {
        self.groups.entry(account.0 / USERS_PER_MAP).or_default()
    }

    fn take_released(&mut self, account: Account, below: u64) -> Option<u64> {
        let released = &mut self.group(account).released;
        let nonces = released.get_mut(&account).filter(|nonces| nonces.first() < Some(&below))?;
        let lowest = nonces.pop_first();
        if nonces.is_empty() {
            released.remove(&account);
        }
        lowest
    }
}
