//! The world as revm's interpreter sees it: whichever chain the current frame is on.

use crate::{
    Env, Hashes,
    code::CodeCache,
    machine::Fork,
    proxy_of,
    state::{AccountIndex, Source, State},
};
use alloy_primitives::{Address, B256, U256};
use flotilla_protocol::{Chain, Key, Log, StorageAccess, TxContext};
use revm::{
    bytecode::Bytecode,
    context_interface::{
        Host,
        cfg::GasParams,
        context::{SStoreResult, SelfDestructResult, StateLoad},
        host::LoadError,
        journaled_state::AccountInfoLoad,
    },
    primitives::eip3860::MAX_INITCODE_SIZE,
};
use std::cell::Cell;

pub(crate) struct World<'a> {
    pub env: &'a Env,
    pub fork: &'a Fork,
    pub source: Source<'a>,
    pub state: &'a mut State,
    pub codes: &'a mut CodeCache,
    pub hashes: &'a mut Hashes,
    pub context: TxContext,
    /// Whether the context needs nothing more from the standing declaration.
    pub knows_standing: bool,
    /// Zero in an unsigned call that offers no fee.
    pub base_fee: u64,
    /// Where the current frame runs.
    pub chain: Chain,
    /// Where `tx.origin` is the signer itself.
    pub origin_chain: Chain,
    /// The signer's proxy for one origin chain, because ORIGIN is too cheap to hash each time.
    pub origin_proxy: Cell<Option<(Chain, Address)>>,
    /// The heir and the amount, for traces.
    pub last_selfdestruct: (Address, U256),
}

impl World<'_> {
    /// The environment, for whatever in it differs from one slot to the next.
    fn read_slot(&self) -> &Env {
        self.state.has_read_slot.set(true);
        self.env
    }

    fn read_randomness(&self) -> &Env {
        self.state.has_read_randomness.set(true);
        self.read_slot()
    }

    pub fn account(&mut self, address: Address) -> AccountIndex {
        self.state.account(&mut self.source, self.chain, address)
    }

    /// Reads an account and warms it at no cost.
    pub fn warm(&mut self, address: Address) -> AccountIndex {
        let account = self.account(address);
        self.state.warm_account(account);
        account
    }

    pub fn code(&mut self, account: AccountIndex) -> Option<&Bytecode> {
        self.state.code(&mut self.source, self.codes, account)
    }

    /// Where an account's EIP-7702 delegation points.
    pub fn delegate(&mut self, account: AccountIndex) -> Option<Address> {
        self.code(account)?.eip7702_address()
    }

    /// Reads and warms an account, and says whether it was cold. A frame that cannot pay for a cold access
    /// sets `skip_cold`, and then nothing is read.
    pub fn access(&mut self, address: Address, skip_cold: bool) -> Result<(AccountIndex, bool), LoadError> {
        let known = self.state.accounts.find(&(self.chain, address));
        if let Some(account) = known.filter(|account| self.state.accounts[*account].warm) {
            return Ok((account, false));
        }
        let cold = !(self.is_listed(Key::Account(address))
            || address == self.env.coinbase
            || self.fork.precompiles.contains(&address));
        if cold && skip_cold {
            return Err(LoadError::ColdLoadSkipped);
        }
        Ok((self.warm(address), cold))
    }

    fn access_slot(
        &mut self,
        address: Address,
        key: U256,
        skip_cold: bool,
    ) -> Result<(usize, bool), LoadError> {
        let known = self.state.slots.find(&(self.chain, address, key));
        if let Some(slot) = known.filter(|slot| self.state.slots[*slot].warm) {
            return Ok((slot, false));
        }
        let cold = !self.is_listed(Key::Storage(address, key));
        if cold && skip_cold {
            return Err(LoadError::ColdLoadSkipped);
        }
        let slot = self.state.slot(&mut self.source, self.chain, address, key);
        self.state.warm_slot(slot);
        Ok((slot, cold))
    }

    fn is_listed(&self, key: Key) -> bool {
        self.state.listed.find(&(self.chain, key)).is_some()
    }
}

impl Host for World<'_> {
    fn basefee(&self) -> U256 {
        U256::from(self.base_fee)
    }

    fn blob_gasprice(&self) -> U256 {
        U256::ONE
    }

    fn gas_limit(&self) -> U256 {
        U256::from(self.env.gas_limit)
    }

    fn difficulty(&self) -> U256 {
        U256::ZERO
    }

    fn prevrandao(&self) -> Option<U256> {
        Some(self.read_randomness().prevrandao.into())
    }

    fn block_number(&self) -> U256 {
        U256::from(self.read_slot().number)
    }

    fn timestamp(&self) -> U256 {
        U256::from(self.read_slot().timestamp)
    }

    fn beneficiary(&self) -> Address {
        self.env.coinbase
    }

    fn slot_num(&self) -> U256 {
        U256::from(self.read_slot().number)
    }

    fn chain_id(&self) -> U256 {
        self.env.chain_id(self.chain)
    }

    fn effective_gas_price(&self) -> U256 {
        U256::from(self.context.gas_price)
    }

    /// `tx.origin`.
    fn caller(&self) -> Address {
        if self.chain == self.origin_chain {
            return self.context.signer;
        }
        let cached = self.origin_proxy.get().filter(|(chain, _)| *chain == self.origin_chain);
        let proxy = cached.map_or_else(
            || proxy_of(self.origin_chain, self.context.signer, self.env.chain_ids),
            |(_, proxy)| proxy,
        );
        self.origin_proxy.set(Some((self.origin_chain, proxy)));
        proxy
    }

    fn blob_hash(&self, _: usize) -> Option<U256> {
        None
    }

    fn max_initcode_size(&self) -> usize {
        MAX_INITCODE_SIZE
    }

    fn gas_params(&self) -> &GasParams {
        &self.fork.gas
    }

    fn is_amsterdam_eip8037_enabled(&self) -> bool {
        false
    }

    fn block_hash(&mut self, number: u64) -> Option<B256> {
        Some((self.read_randomness().ancestor_hash)(self.chain, number))
    }

    /// As in EIP-6780: only a contract that this transaction created is removed.
    fn selfdestruct(
        &mut self,
        address: Address,
        target: Address,
        skip_cold: bool,
    ) -> Result<StateLoad<SelfDestructResult>, LoadError> {
        let (heir, cold) = self.access(target, skip_cold)?;
        let account = self.account(address);
        let balance = self.state.balance(account);
        self.last_selfdestruct = (target, balance);
        let result = SelfDestructResult {
            had_value: !balance.is_zero(),
            target_exists: !self.state.accounts[heir].info.is_empty(),
            previously_destroyed: self.state.accounts[account].destroyed,
        };
        self.state.set_balance(account, U256::ZERO);
        self.state.set_balance(heir, self.state.balance(heir).wrapping_add(balance));
        self.state.note_transfer(account, heir, balance);
        if self.state.accounts[account].created {
            self.state.note_burn(account, self.state.balance(account));
            self.state.set_balance(account, U256::ZERO);
            self.state.mark_destroyed(account);
        }
        Ok(StateLoad::new(result, cold))
    }

    fn log(&mut self, log: alloy_primitives::Log) {
        let (topics, data) = log.data.split();
        self.state.logs.push((self.chain, Log { address: log.address, topics, data }));
    }

    fn sstore_skip_cold_load(
        &mut self,
        address: Address,
        key: U256,
        value: U256,
        skip_cold: bool,
    ) -> Result<StateLoad<SStoreResult>, LoadError> {
        let (slot, cold) = self.access_slot(address, key, skip_cold)?;
        let cell = &self.state.slots[slot];
        let result =
            SStoreResult { original_value: cell.original, present_value: cell.present, new_value: value };
        self.state.store(slot, value);
        self.state.journal.stored(StorageAccess { address, slot: key, value });
        Ok(StateLoad::new(result, cold))
    }

    fn sload_skip_cold_load(
        &mut self,
        address: Address,
        key: U256,
        skip_cold: bool,
    ) -> Result<StateLoad<U256>, LoadError> {
        let (slot, cold) = self.access_slot(address, key, skip_cold)?;
        let value = self.state.slots[slot].present;
        self.state.journal.loaded(StorageAccess { address, slot: key, value });
        Ok(StateLoad::new(value, cold))
    }

    fn tstore(&mut self, address: Address, key: U256, value: U256) {
        self.state.store_transient((self.chain, address, key), value);
    }

    fn tload(&mut self, address: Address, key: U256) -> U256 {
        self.state.transient.get(&(self.chain, address, key)).copied().unwrap_or_default()
    }

    fn load_account_info_skip_cold_load(
        &mut self,
        address: Address,
        load_code: bool,
        skip_cold: bool,
    ) -> Result<AccountInfoLoad<'_>, LoadError> {
        let (account, cold) = self.access(address, skip_cold)?;
        if load_code && self.code(account).is_none() {
            self.state.accounts[account].info.code.get_or_insert_default();
        }
        let info = &self.state.accounts[account].info;
        Ok(AccountInfoLoad::new(info, cold, info.is_empty()))
    }
}
