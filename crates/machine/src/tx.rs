//! A transaction's fields, signed or not, and the rules that need no state.

use crate::{Env, abi::Function, gas, machine::Fork};
use alloy_consensus::Transaction as _;
use alloy_eips::{eip2930::AccessListItem, eip7702::SignedAuthorization};
use alloy_primitives::{Address, B256, Bytes, TxHash, TxKind, U256};
use flotilla_protocol::{
    Chain, ChainSet, Key, Refusal, Rules, SYSTEM_ADDRESS, Sender, TX_GAS_CAP, Transaction, TxContext,
    nonce_key, signed_expiry,
};
use revm::primitives::{eip3860::MAX_INITCODE_SIZE, hardfork::SpecId};

#[derive(Clone, Copy)]
pub(crate) struct Tx<'a> {
    pub hash: TxHash,
    pub signer: Address,
    pub home: Chain,
    /// `None` in an unsigned call, whose sender may have any nonce, and code.
    pub nonce: Option<u64>,
    pub gas_limit: u64,
    pub base_fee: u64,
    pub max_fee: u128,
    pub max_priority_fee: u128,
    pub to: TxKind,
    pub value: U256,
    pub input: &'a Bytes,
    pub access_list: &'a [AccessListItem],
    pub authorizations: Option<&'a [SignedAuthorization]>,
    /// Declared whatever the other fields say.
    pub also_declared: ChainSet,
}

pub(crate) struct InitialGas {
    pub intrinsic: u64,
    /// What EIP-7623 puts under the gas used.
    pub floor: u64,
}

impl InitialGas {
    pub fn within(self, gas_limit: u64) -> Result<Self, Refusal> {
        let want = self.intrinsic.max(self.floor);
        if gas_limit < want { Err(Refusal::IntrinsicGas { have: gas_limit, want }) } else { Ok(self) }
    }
}

/// The chains that a transaction declares itself, without its signer's standing declaration.
pub fn declared_chains(env: &Env, transaction: &Transaction) -> ChainSet {
    Tx::signed(env, transaction).declared(env)
}

impl<'a> Tx<'a> {
    pub fn signed(env: &Env, transaction: &'a Transaction) -> Self {
        let Transaction { envelope, hash, signer, home, .. } = transaction;
        Self {
            hash: *hash,
            signer: *signer,
            home: *home,
            nonce: Some(envelope.nonce()),
            gas_limit: envelope.gas_limit(),
            base_fee: env.base_fee,
            max_fee: envelope.max_fee_per_gas(),
            max_priority_fee: envelope.priority_fee_or_price(),
            to: envelope.kind(),
            value: envelope.value(),
            input: envelope.input(),
            access_list: envelope.access_list().map_or(&[], |list| &list.0),
            authorizations: envelope.authorization_list(),
            also_declared: ChainSet::EMPTY,
        }
    }

    pub fn context(&self, env: &Env) -> TxContext {
        let gas_price = self.max_fee.min(env.tip(self.max_priority_fee).saturating_add(self.base_fee.into()));
        let Self { hash, signer, home, .. } = *self;
        TxContext { hash, signer, home, declared: self.declared(env), gas_price, success: false }
    }

    pub fn declared(&self, env: &Env) -> ChainSet {
        let mut declared = self.also_declared.union(ChainSet::only(self.home));
        let mut declare = |chain_id| env.chain(chain_id).into_iter().for_each(|chain| declared.insert(chain));
        for item in self.access_list.iter().filter(|item| item.address == SYSTEM_ADDRESS) {
            item.storage_keys.iter().for_each(|key| declare((*key).into()));
        }
        if self.to == TxKind::Call(SYSTEM_ADDRESS)
            && let Some(Function::Run(legs)) = Function::decode(env.rules, self.input)
        {
            legs.iter().for_each(|(leg, _)| declare(leg.chain_id));
        }
        declared
    }

    /// Whose nonce it uses, or would if it were signed.
    pub fn sender(&self, env: &Env) -> Result<Sender, Refusal> {
        let key = if env.rules >= Rules::V6 {
            nonce_key(self.access_list, self.to.is_create())?
        } else {
            B256::ZERO
        };
        Ok(Sender { home: self.home, signer: self.signer, key })
    }

    /// The access list, as keys of the home chain.
    pub fn listed_keys(&self) -> impl Iterator<Item = Key> {
        self.access_list.iter().flat_map(|AccessListItem { address, storage_keys }| {
            let slots = storage_keys.iter().map(|key| Key::Storage(*address, (*key).into()));
            [Key::Account(*address)].into_iter().chain(slots)
        })
    }

    /// The most that the sender can be charged, or `None` if that overflows.
    pub fn max_cost(&self) -> Option<U256> {
        (U256::from(self.gas_limit) * U256::from(self.max_fee)).checked_add(self.value)
    }

    pub fn validate(&self, env: &Env, fork: &Fork) -> Result<InitialGas, Refusal> {
        let invalid = |reason: &str| Err(Refusal::Invalid(reason.into()));
        if !env.chains.contains(self.home) {
            return Err(Refusal::WrongChain(self.home.id(env.chain_ids)));
        }
        if self.gas_limit > TX_GAS_CAP && self.nonce.is_some() && fork.spec.is_enabled_in(SpecId::OSAKA) {
            return Err(Refusal::GasCap);
        }
        if self.gas_limit > env.gas_limit {
            return invalid("exceeds block gas limit");
        }
        if self.max_priority_fee > self.max_fee {
            return Err(Refusal::TipAboveFeeCap);
        }
        if self.max_fee < self.base_fee.into() {
            return Err(Refusal::FeeCapTooLow);
        }
        if self.nonce.is_some() && env.is_past(signed_expiry(self.access_list)) {
            return Err(Refusal::Expired);
        }
        if self.nonce == Some(u64::MAX) {
            return invalid("nonce has max value");
        }
        if self.to.is_create() && self.input.len() > MAX_INITCODE_SIZE {
            return invalid("max initcode size exceeded");
        }
        if self.authorizations.is_some_and(<[_]>::is_empty) {
            return invalid("EIP-7702 transaction with empty auth list");
        }
        if self.authorizations.is_some() && self.to.is_create() {
            return invalid("EIP-7702 transaction cannot be used to create contract");
        }
        // Any other first use of a key shows only in the state.
        let opens_key = self.sender(env)?.is_keyed() && self.nonce == Some(0);
        let new_key = if opens_key { gas::NEW_NONCE_KEY } else { 0 };
        // revm would count the data's zeros twice, and slowly, so it is given none.
        let costs = &fork.gas;
        let base = costs.initial_tx_gas(
            &[],
            self.to.is_create(),
            self.access_list.len() as u64,
            self.access_list.iter().map(|item| item.storage_keys.len() as u64).sum(),
            self.authorizations.map_or(0, <[_]>::len) as u64,
            None,
        );
        let zeros = count_zeros(self.input);
        let tokens = zeros + (self.input.len() as u64 - zeros) * costs.tx_token_non_zero_byte_multiplier();
        let init_code = if self.to.is_create() { costs.tx_initcode_cost(self.input.len()) } else { 0 };
        let gas = InitialGas {
            intrinsic: base.initial_total_gas() + tokens * costs.tx_token_cost() + init_code + new_key,
            floor: base.floor_gas() + tokens * costs.tx_floor_cost_per_token(),
        };
        gas.within(self.gas_limit)
    }
}

/// Counts in bytes, which fill a vector register.
fn count_zeros(bytes: &[u8]) -> u64 {
    let count = |bytes: &[u8]| u64::from(bytes.iter().map(|byte| u8::from(*byte == 0)).sum::<u8>());
    bytes.chunks(128).map(count).sum()
}
