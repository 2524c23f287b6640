//! What execution knows of its slot.

use alloy_primitives::{Address, B256, U256};
use flotilla_protocol::{Chain, ChainIds, ChainSet, KeyStart, Params, Rules, Sender, SlotEnv, Transaction};
use std::{collections::BTreeSet, sync::Arc};

/// The block environment of every chain in one slot. Make it once a slot.
#[derive(Clone)]
pub struct Env {
    pub chains: ChainSet,
    /// The block number.
    pub number: u64,
    pub rules: Rules,
    pub timestamp: u64,
    pub prevrandao: B256,
    pub coinbase: Address,
    pub base_fee: u64,
    /// Otherwise the coinbase is paid it.
    pub burns_base_fee: bool,
    pub gas_limit: u64,
    pub chain_ids: ChainIds,
    pub key_start: KeyStart,
    /// Charges tips under any rules, as Ethereum does. Only comparisons with Ethereum need it.
    pub always_tips: bool,
    /// Takes a block number.
    pub ancestor_hash: Arc<dyn Fn(Chain, u64) -> B256 + Send + Sync>,
    /// Accounts whose code a simulation has replaced. That code runs even in place of a precompile or the system contract.
    pub overridden_code: BTreeSet<(Chain, Address)>,
}

impl Env {
    /// # Panics
    ///
    /// If this release does not know the slot's rules, since any result could be wrong.
    pub fn new(params: &Params, slot: &SlotEnv) -> Self {
        if let Err(unknown) = slot.rules.check() {
            panic!("slot {}: {unknown}", slot.slot);
        }
        let (history, settings, first) = (slot.clone(), params.settings_in(slot), params.first_block);
        Self {
            chains: params.all_chains(),
            number: first.number(slot.slot),
            rules: slot.rules,
            timestamp: slot.timestamp,
            prevrandao: slot.seed(),
            coinbase: params.coinbase_in(slot),
            base_fee: settings.base_fee,
            burns_base_fee: settings.fee_recipient.is_none(),
            gas_limit: settings.slot_gas_limit,
            chain_ids: params.chain_ids,
            key_start: params.key_start().under(slot.rules),
            always_tips: false,
            ancestor_hash: Arc::new(move |chain, number| {
                first.slot(number).map_or(B256::ZERO, |slot| history.ancestor_hash(chain, slot))
            }),
            overridden_code: BTreeSet::new(),
        }
    }

    /// Whether only the slot differs. Otherwise no result or program of one holds in the other.
    pub fn has_constants_of(&self, other: &Self) -> bool {
        let constants = |env: &Self| {
            let Self {
                chains,
                rules,
                coinbase,
                base_fee,
                burns_base_fee,
                gas_limit,
                chain_ids,
                key_start,
                always_tips,
                number: _,
                timestamp: _,
                prevrandao: _,
                ancestor_hash: _,
                overridden_code: _,
            } = *env;
            (chains, rules, coinbase, base_fee, burns_base_fee, gas_limit, chain_ids, key_start, always_tips)
        };
        constants(self) == constants(other) && self.overridden_code == other.overridden_code
    }

    /// Whether a transaction that signs this expiry is invalid here. Before version 6 only builders looked at it.
    pub fn is_past(&self, expires_at_ms: Option<u64>) -> bool {
        self.rules >= Rules::V6 && expires_at_ms.is_some_and(|at| self.timestamp.saturating_mul(1000) >= at)
    }

    /// Whose nonce a transaction uses here. Before version 6 a nonce key meant nothing.
    #[inline]
    pub fn sender(&self, transaction: &Transaction) -> Sender {
        if self.rules >= Rules::V6 {
            transaction.sender()
        } else {
            Sender::own(transaction.home, transaction.signer)
        }
    }

    /// The chain of this network that has this id.
    pub fn chain(&self, chain_id: U256) -> Option<Chain> {
        Chain::from_word(chain_id, self.chain_ids).filter(|chain| self.chains.contains(*chain))
    }

    /// How much of an offered tip is charged. A tip buys no place in the order, so from version 2 none is.
    pub fn tip(&self, offered: u128) -> u128 {
        if self.rules < Rules::V2 || self.always_tips { offered } else { 0 }
    }

    pub(crate) fn chain_id(&self, chain: Chain) -> U256 {
        U256::from(chain.id(self.chain_ids))
    }
}
