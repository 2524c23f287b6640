//! Hands out each account's nonces, the refused ones first.

use super::Account;
use alloy_primitives::map::HashMap;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Nonces {
    next: HashMap<Account, u64>,
    released: BTreeSet<(Account, u64)>,
}

impl Nonces {
    pub fn take(&mut self, account: Account) -> u64 {
        if let Some(nonce) = self.take_released(account, u64::MAX) {
            return nonce;
        }
        let next = self.next.entry(account).or_default();
        *next += 1;
        *next - 1
    }

    pub fn release(&mut self, account: Account, nonce: u64) {
        self.released.insert((account, nonce));
    }

    pub fn skip_to(&mut self, account: Account, next: u64) {
        while self.take_released(account, next).is_some() {}
        let held = self.next.entry(account).or_default();
        *held = next.max(*held);
    }

    fn take_released(&mut self, account: Account, below: u64) -> Option<u64> {
        let lowest = *self.released.range((account, 0)..(account, below)).next()?;
        self.released.take(&lowest).map(|(_, nonce)| nonce)
    }
}
