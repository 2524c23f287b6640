//! "Coin logs" in `docs/reference/crossings.md`, from revm's own journal.

use super::Network;
use alloy_primitives::{Address, Log, U256, address};
use alloy_sol_types::{SolEvent, sol};
use flotilla_protocol::Chain;
use revm::{JournalEntry, context::JournalTr};
use std::collections::HashMap;

const COIN_LOGGER: Address = address!("0xfffffffffffffffffffffffffffffffffffffffe");

sol! {
    event Transfer(address indexed from, address indexed to, uint256 amount);
}

/// The coin that an account has received, oldest first, each amount with its log's place if it has one.
type Receipts = Vec<(U256, Option<usize>)>;

fn burn(receipts: &mut Receipts, mut amount: U256) {
    for (received, _) in receipts.iter_mut().rev() {
        let part = amount.min(*received);
        (*received, amount) = (*received - part, amount - part);
    }
}

impl Network {
    /// The payment must be the next change of a balance on that chain.
    pub(super) fn log_payment(&mut self, chain: Chain, from: Address, to: Address, amount: U256) {
        if !amount.is_zero() {
            let state = &mut self.chains[chain.index()].ctx.journaled_state;
            self.logged_at.insert((chain, state.logs.len()), state.journal.len());
            state.log(Log { address: COIN_LOGGER, data: Transfer { from, to, amount }.encode_log_data() });
        }
    }

    pub(super) fn take_burns_off_coin_logs(&mut self, chain: Chain) {
        let state = &mut self.chains[chain.index()].ctx.journaled_state.inner;
        let destroyed = state.state.iter().filter(|(_, account)| account.is_selfdestructed());
        let mut received: HashMap<_, Receipts> =
            destroyed.map(|(address, _)| (*address, Vec::new())).collect();
        if received.is_empty() {
            return;
        }
        let decoded = |log: &Log| {
            Transfer::decode_log_data(log)
                .ok()
                .filter(|it| log.address == COIN_LOGGER && received.contains_key(&it.to))
        };
        let logs = Vec::from_iter(
            state.logs.iter().enumerate().filter_map(|(place, log)| Some((place, decoded(log)?))),
        );
        let mut unmatched = logs.iter().peekable();
        for (step, entry) in state.journal.iter().enumerate() {
            let mut log_for = |to| {
                unmatched.next_if(|(place, log)| log.to == to && self.logged_at[&(chain, *place)] <= step)
            };
            let receipt = match *entry {
                JournalEntry::BalanceTransfer { to, balance, .. } => Some((to, balance, log_for(to))),
                JournalEntry::BalanceChange { address, .. } => {
                    log_for(address).map(|log| (address, log.1.amount, Some(log)))
                }
                JournalEntry::AccountDestroyed { address, target, had_balance, .. } if address == target => {
                    burn(received.get_mut(&address).expect("it is destroyed"), had_balance);
                    None
                }
                JournalEntry::AccountDestroyed { target, had_balance, .. } => {
                    Some((target, had_balance, None))
                }
                _ => None,
            };
            if let Some((to, amount, log)) = receipt {
                received
                    .get_mut(&to)
                    .into_iter()
                    .for_each(|it| it.push((amount, log.map(|(place, _)| *place))));
            }
        }
        for (address, mut receipts) in received {
            burn(&mut receipts, state.state[&address].info.balance);
            for (amount, place) in receipts.into_iter().filter_map(|(amount, place)| Some((amount, place?))) {
                state.logs[place].data.data = amount.to_be_bytes_vec().into();
            }
        }
    }
}
