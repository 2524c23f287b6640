//! Bounds the committer's time that any one contended contract can take in a call.

use alloy_consensus::Transaction as _;
use alloy_primitives::Address;
use flotilla_protocol::{Chain, Transaction};
use foldhash::HashMap;
use std::time::Duration;

pub type Contract = (Chain, Address);

/// For how many calls a target stays marked.
const MARKED_CALLS: u8 = 64;

pub fn target(transaction: &Transaction) -> Contract {
    (transaction.home, transaction.envelope.to().unwrap_or_default())
}

/// One contended contract is sure of one part in this many of a call's time limit.
const SHARES_OF_A_CALL: u32 = 3;
/// The committer gives up on a transaction after two calls' time. Far more than that was a stop of the process.
const MOST_SHARES_OWED: u32 = 10 * SHARES_OF_A_CALL;

/// A contract may also have the time that the others are not expected to need.
#[derive(Default)]
pub struct Shares {
    /// `None` while nothing is throttled.
    share: Option<Duration>,
    accounts: HashMap<Contract, Account>,
    /// By all contracts, in the last call and in this one.
    last_total: Duration,
    total: Duration,
    /// How many transactions are on offer, and how many have yet to take their turns.
    turns: usize,
    pub turns_left: usize,
}

#[derive(Default)]
struct Account {
    /// In the last call, and in this one.
    last: Duration,
    used: Duration,
    /// By one transaction in this call.
    longest: Duration,
    /// What such transactions took beyond the share, in earlier calls.
    owed: Duration,
}

impl Shares {
    /// `time` is the call's limit, if contracts are to be throttled.
    pub fn start_call(&mut self, time: Option<Duration>, transactions: usize) {
        let repaid = self.share.unwrap_or(Duration::MAX);
        self.accounts.retain(|_, account| {
            let owed = (account.owed + account.longest)
                .min(repaid.saturating_mul(MOST_SHARES_OWED))
                .saturating_sub(repaid);
            *account = Account { last: account.used, owed, ..Account::default() };
            !(owed + account.last).is_zero()
        });
        (self.share, self.turns_left) = (time.map(|time| time / SHARES_OF_A_CALL), transactions);
        self.turns = transactions;
        self.last_total = std::mem::take(&mut self.total);
    }

    pub fn is_enforced(&self) -> bool {
        self.share.is_some()
    }

    /// `left` gives what remains of the call's time. Other contracts are expected to need a quarter more than last time, and
    /// the turns to come as much uncharged time as those so far.
    pub fn is_spent(&self, contract: &Contract, left: impl FnOnce() -> Duration) -> bool {
        let Some((share, account)) = self.share.zip(self.accounts.get(contract)) else { return false };
        if account.owed + account.used < share {
            return false;
        }
        let left = left();
        let others = ((self.last_total - account.last) * 5 / 4).saturating_sub(self.total - account.used);
        let uncharged = (share * SHARES_OF_A_CALL).saturating_sub(left + self.total);
        let turns = uncharged * self.turns_left as u32 / (self.turns - self.turns_left) as u32;
        !account.owed.is_zero() || left <= others + turns + account.longest + share / 4
    }

    /// Whether all contracts together have used less than one share of this call.
    pub fn is_quiet(&self) -> bool {
        self.share.is_some_and(|share| self.total < share)
    }

    pub fn charge(&mut self, contract: Contract, time: Duration) {
        self.total += time;
        let account = self.accounts.entry(contract).or_default();
        (account.used, account.longest) = (account.used + time, account.longest.max(time));
    }
}

/// Targets of which something has lately been seen.
#[derive(Clone, Default)]
pub struct Marked(HashMap<Contract, u8>);

impl Marked {
    pub fn next_call(&mut self, newly: impl IntoIterator<Item = Contract>) {
        self.0.retain(|_, calls| {
            *calls -= 1;
            *calls > 0
        });
        self.0.extend(newly.into_iter().map(|target| (target, MARKED_CALLS)));
    }

    pub fn iter(&self) -> impl Iterator<Item = Contract> {
        self.0.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, target: Contract) {
        self.0.insert(target, MARKED_CALLS);
    }

    pub fn remove(&mut self, target: &Contract) {
        self.0.remove(target);
    }

    pub fn contains(&self, target: &Contract) -> bool {
        !self.0.is_empty() && self.0.contains_key(target)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_in_one_transaction_does_not_bar_its_contract_for_long() {
        let (mut shares, time) = (Shares::default(), Duration::from_millis(10));
        let contract = (Chain::new(1).unwrap(), Address::ZERO);
        shares.start_call(Some(time), 2);
        shares.charge(contract, Duration::from_secs(45));
        let barred = (0..100).take_while(|_| {
            shares.start_call(Some(time), 2);
            shares.turns_left = 1;
            shares.is_spent(&contract, || time)
        });
        assert!((1..=30).contains(&barred.count()));
    }
}
