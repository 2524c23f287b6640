//! What counts as a payment of coin. The index, traces and coin logs all have it from here.
//!
//! A transfer in a call that stands is a payment, less what its payee burns in the same transaction. Only an account that
//! the transaction creates and destroys can burn coin, and it burns first what came last.

use super::{AccountIndex, State, Undo};
use crate::{COIN_LOG_ADDRESS, COIN_LOG_TOPIC};
use alloy_primitives::{Address, U256};
use flotilla_protocol::{Log, Rules};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy)]
pub(super) struct Transfer {
    from: AccountIndex,
    to: AccountIndex,
    amount: U256,
    /// Its coin log's place among the logs.
    log: Option<usize>,
}

impl State {
    pub fn note_transfer(&mut self, from: AccountIndex, to: AccountIndex, amount: U256) {
        self.undo.extend((!amount.is_zero()).then_some(Undo::Paid(Transfer { from, to, amount, log: None })));
    }

    pub fn note_burn(&mut self, account: AccountIndex, amount: U256) {
        self.undo.push(Undo::Burnt(account, amount));
    }

    /// Gives the transfer that has just been made a log, in EIP-7708's form.
    pub fn log_transfer(&mut self) {
        let Some(Undo::Paid(Transfer { from, to, amount, log })) = self.undo.last_mut() else {
            unreachable!("nothing comes between a transfer and its log");
        };
        let [(_, from), (chain, to)] = [*from, *to].map(|account| *self.accounts.key(account));
        let (topics, data) =
            (vec![COIN_LOG_TOPIC, from.into_word(), to.into_word()], amount.to_be_bytes_vec().into());
        *log = Some(self.logs.len());
        self.logs.push((chain, Log { address: COIN_LOG_ADDRESS, topics, data }));
    }

    /// Works the payments out, once the last call has ended and before any fee is paid.
    pub fn settle_payments(&mut self, rules: Rules) {
        self.payments.extend(self.undo.iter().filter_map(|undo| match undo {
            Undo::Paid(transfer) => Some(*transfer),
            _ => None,
        }));
        if self.payments.is_empty() || !self.accounts.iter().any(|(_, cell)| cell.destroyed) {
            return;
        }
        if rules >= Rules::V7 { self.deduct_burns() } else { self.void_late_payments() }
    }

    fn deduct_burns(&mut self) {
        let destroyed = self.accounts.iter().enumerate().filter(|(_, (_, cell))| cell.destroyed);
        let mut burnt =
            BTreeMap::from_iter(destroyed.map(|(account, (_, cell))| (account, cell.info.balance)));
        let mut payments = self.payments.iter_mut().rev();
        for undo in self.undo.iter().rev() {
            match *undo {
                Undo::Burnt(account, amount) => *burnt.entry(account).or_default() += amount,
                Undo::Paid(Transfer { from, to, amount, log }) => {
                    let payment = payments.next().expect("each transfer is listed");
                    let Some(burnt) = burnt.get_mut(&to).filter(|_| from != to) else { continue };
                    (payment.amount, *burnt) = (amount.saturating_sub(*burnt), burnt.saturating_sub(amount));
                    if let Some(log) = log {
                        self.logs[log].1.data = payment.amount.to_be_bytes_vec().into();
                    }
                }
                _ => {}
            }
        }
    }

    /// Stored cursors count these slots' payments, so this stays: if a destroyed account ends with any coin, nothing that
    /// reached it after its destruction is a payment. Their coin logs have the whole transfers.
    fn void_late_payments(&mut self) {
        let (mut burning, mut payments) = (BTreeSet::new(), self.payments.iter_mut());
        for undo in &self.undo {
            match *undo {
                Undo::Destroyed(account) if !self.accounts[account].info.balance.is_zero() => {
                    burning.insert(account);
                }
                Undo::Paid(Transfer { to, .. }) => {
                    let payment = payments.next().expect("each transfer is listed");
                    payment.amount = if burning.contains(&to) { U256::ZERO } else { payment.amount };
                }
                _ => {}
            }
        }
    }

    /// The payer, the payee and the amount paid, for each transfer that stands, in order.
    pub fn coin_payments(&self) -> impl Iterator<Item = (Address, Address, U256)> {
        let address = |account| self.accounts.key(account).1;
        self.payments.iter().map(move |it| (address(it.from), address(it.to), it.amount))
    }
}
