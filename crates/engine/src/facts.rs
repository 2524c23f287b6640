//! What is known of a transaction before any state is read.

use crate::program::{COSTS, Field, Input};
use alloy_consensus::Transaction as _;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, U256};
use flotilla_machine::{Env, Machine, declared_chains};
use flotilla_protocol::{
    Account, CallOutcome, Chain, Key, KeyStart, SYSTEM_ADDRESS, Transaction, TxContext, Value,
};
use revm::primitives::BLOCK_HASH_HISTORY;

pub const MAX_CALLDATA: usize = 32 << 10;
/// Programs search the access list from the start for each key.
const MAX_LISTED_KEYS: usize = 128;

/// The place of a nonce key's slot among a keyed transaction's reads.
pub const NONCE_KEY: u16 = 1;

#[derive(Clone, Copy)]
pub struct Facts<'a> {
    pub env: &'a Env,
    pub context: TxContext,
    pub to: Address,
    pub calldata: &'a [u8],
    pub terms: Terms,
    value: U256,
    /// The system contract's slot that holds its key's nonce, or zero.
    nonce_slot: U256,
    access_list: &'a [AccessListItem],
}

/// What decides whether a transaction may be sent, and what it pays.
#[derive(Clone, Copy)]
pub struct Terms {
    pub home: Chain,
    pub nonce: u64,
    /// Whether that is a nonce key's. Every program then reads the key's slot second, as [`NONCE_KEY`].
    pub is_keyed: bool,
    pub gas_limit: u64,
    intrinsic_gas: u64,
    floor_gas: u64,
    gas_price: u128,
    /// The coinbase's part of that.
    tip: u128,
    pub max_cost: U256,
}

/// How much of the access list a program has to consult.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Listing {
    /// It is empty, or only declares chains.
    Chains,
    Keys,
    /// As for `Keys`, and it names a nonce key.
    Keyed,
}

impl<'a> Facts<'a> {
    /// `None` for a transaction that only the machine can judge: an invalid one, a creation, a delegation, or the
    /// first use of a key that starts at the account's nonce.
    pub fn new(machine: &Machine, env: &'a Env, transaction: &'a Transaction) -> Option<Self> {
        let Transaction { envelope, hash, signer, home, .. } = transaction;
        let access_list = envelope.access_list().map_or(&[][..], |list| &list.0);
        let listed_keys: usize = access_list.iter().map(|item| 1 + item.storage_keys.len()).sum();
        let calldata = envelope.input();
        if envelope.is_eip7702() || calldata.len() > MAX_CALLDATA || listed_keys > MAX_LISTED_KEYS {
            return None;
        }
        let (value, gas_limit) = (envelope.value(), envelope.gas_limit());
        let (intrinsic_gas, floor_gas) = machine.initial_gas(env, transaction).ok()?;
        let tip = env.tip(envelope.effective_tip_per_gas(env.base_fee)?);
        let gas_price = u128::from(env.base_fee) + tip;
        let max_cost = price(gas_limit, envelope.max_fee_per_gas()).checked_add(value)?;
        let sender = env.sender(transaction);
        let nonce_slot = match sender.nonce_leaf() {
            // With any other nonce, such a use is inadmissible.
            Key::Storage(..) if envelope.nonce() == 0 && env.key_start != KeyStart::Zero => return None,
            Key::Storage(_, slot) => slot,
            _ => U256::ZERO,
        };
        Some(Self {
            terms: Terms {
                home: *home,
                nonce: envelope.nonce(),
                is_keyed: sender.is_keyed(),
                gas_limit,
                intrinsic_gas,
                floor_gas,
                gas_price,
                tip: if env.burns_base_fee { tip } else { gas_price },
                max_cost,
            },
            context: TxContext {
                hash: *hash,
                signer: *signer,
                home: *home,
                declared: declared_chains(env, transaction),
                gas_price,
                success: false,
            },
            to: envelope.to()?,
            env,
            calldata,
            value,
            nonce_slot,
            access_list,
        })
    }

    #[inline]
    pub fn input(&self, input: Input) -> U256 {
        match input {
            Input::Signer => self.context.signer.into_word().into(),
            Input::To => self.to.into_word().into(),
            Input::Value => self.value,
            Input::Home => U256::from(self.context.home.id(self.env.chain_ids)),
            Input::Declared => U256::from(self.context.declared.bits()),
            Input::Gas => U256::from(self.terms.gas_limit - self.terms.intrinsic_gas),
            Input::GasPrice => U256::from(self.context.gas_price),
            Input::Prepaid => self.terms.fee(self.terms.gas_limit),
            Input::NonceSlot => self.nonce_slot,
            Input::Timestamp => U256::from(self.env.timestamp),
            Input::Number => U256::from(self.env.number),
            Input::Prevrandao => self.env.prevrandao.into(),
        }
    }

    /// What BLOCKHASH gives.
    pub fn block_hash(&self, chain: Chain, number: U256) -> U256 {
        let recent = self.env.number.saturating_sub(BLOCK_HASH_HISTORY)..self.env.number;
        let hash = |number| (self.env.ancestor_hash)(chain, number).into();
        u64::try_from(number).ok().filter(|number| recent.contains(number)).map_or(U256::ZERO, hash)
    }

    /// The context in its receipt. `standing` is its signer's standing declaration if it read that, or else zero.
    #[inline]
    pub fn final_context(&self, outcome: CallOutcome, standing: &U256) -> TxContext {
        let mut context = TxContext { success: outcome == CallOutcome::Success, ..self.context };
        if !standing.is_zero() {
            let chains = self.env.chains.iter().filter(|chain| standing.bit(chain.index()));
            context.declared = context.declared.union(chains.collect());
        }
        context
    }

    pub fn listing(&self) -> Listing {
        if self.terms.is_keyed {
            return Listing::Keyed;
        }
        let only_chains = self.access_list.iter().all(|item| item.address == SYSTEM_ADDRESS);
        if only_chains { Listing::Chains } else { Listing::Keys }
    }

    pub fn lists(&self, chain: Chain, key: &Key) -> bool {
        chain == self.context.home
            && self.access_list.iter().any(|item| match *key {
                Key::Account(address) => item.address == address,
                Key::Storage(address, slot) => {
                    item.address == address && item.storage_keys.contains(&slot.into())
                }
                Key::Code(_) => false,
            })
    }
}

impl Terms {
    /// Whether a sender with this next nonce and balance may send the transaction now.
    pub fn is_admissible(&self, nonce: u64, balance: U256) -> bool {
        nonce == self.nonce && balance >= self.max_cost
    }

    /// Where a program's reads have its next nonce.
    #[inline]
    pub fn nonce_place(&self) -> (u16, Field) {
        if self.is_keyed { (NONCE_KEY, Field::Word) } else { (0, Field::Nonce) }
    }

    /// Before refunds, when the first frame spent this much.
    pub fn gas_spent(&self, spent: u64) -> u64 {
        self.intrinsic_gas + spent
    }

    /// What the receipt shows when the first frame spent this much and earned this refund.
    pub fn gas_used(&self, spent: u64, refund: i64) -> u64 {
        let spent = self.gas_spent(spent);
        let refund = (refund.max(0) as u64).min(spent / COSTS.max_refund_quotient());
        (spent - refund).max(self.floor_gas)
    }

    /// The sender's account once it has used its nonce and paid for its gas.
    pub fn charge(&self, sender: &Value, gas_used: u64) -> Value {
        let sender = sender.as_account();
        Value::account(Account {
            nonce: sender.nonce + u64::from(!self.is_keyed),
            balance: sender.balance - self.fee(gas_used),
            ..sender
        })
    }

    #[inline]
    pub fn fee(&self, gas: u64) -> U256 {
        price(gas, self.gas_price)
    }

    /// What the coinbase is owed.
    #[inline]
    pub fn tip(&self, gas_used: u64) -> U256 {
        price(gas_used, self.tip)
    }
}

#[inline]
fn price(gas: u64, per_gas: u128) -> U256 {
    U256::from(gas) * U256::from(per_gas)
}
