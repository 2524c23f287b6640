//! The machine, and its plain use: executing a signed transaction.

use crate::{
    Access, Budget, Env, Hashes, Status,
    code::CodeCache,
    frame::Run,
    host::World,
    instructions::Programs,
    state::{Source, State},
    tx::Tx,
};
use alloy_primitives::Bytes;
use flotilla_protocol::{Chain, Executed, Key, Refusal, StateReader, Transaction, TxContext};
use revm::{
    context_interface::cfg::GasParams,
    interpreter::Stack,
    precompile::{PrecompileSpecId, Precompiles},
    primitives::hardfork::SpecId,
};
use std::{cell::Cell, rc::Rc, sync::Arc};

/// The most memory and stacks that a machine keeps for the next transaction.
const SPARE_MEMORY_BYTES: usize = 1 << 20;
const SPARE_STACKS: usize = 32;

/// Executes transactions. Keep one for each thread: it holds buffers, hashes and analysed bytecode, and nothing that
/// can affect a result.
pub struct Machine {
    fork: Fork,
    state: State,
    codes: CodeCache,
    pub(crate) programs: Programs,
    hashes: Hashes,
    memory: Vec<u8>,
    stacks: Vec<Stack>,
}

/// One fork's fork.
pub(crate) struct Fork {
    pub spec: SpecId,
    pub gas: GasParams,
    pub precompiles: &'static Precompiles,
    pub recover: Option<Recover>,
}

/// Gives the output of the precompile that recovers signers, for an input of at most 128 bytes.
pub type Recover = Arc<dyn Fn(&[u8]) -> Bytes + Send + Sync>;

/// That precompile ignores any more.
pub(crate) const RECOVERY_INPUT_BYTES: usize = 128;

/// A transaction that can be included, whether it succeeded or reverted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub executed: Executed,
    pub access: Access,
    pub status: Status,
    /// Before refunds.
    pub gas_spent: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// Fetch these keys and try again. The list is a guess beyond its first miss: some keys may prove
    /// unnecessary, and the next attempt may find more.
    #[error("{} keys are not in memory", .0.len())]
    Missing(Vec<(Chain, Key)>),
}

impl Default for Machine {
    fn default() -> Self {
        Self::new()
    }
}

impl Machine {
    pub fn hashes(&self) -> &Hashes {
        &self.hashes
    }

    pub fn new() -> Self {
        Self::at_fork(SpecId::OSAKA)
    }

    /// With their names in EIP-7910.
    pub fn precompiles() -> impl Iterator<Item = (&'static str, alloy_primitives::Address)> {
        Self::new().fork.precompiles.inner().iter().map(|(address, it)| (it.id().name(), *address))
    }

    /// For machines that keep running the same transactions, and so share what they have recovered. No verifier's does.
    pub fn with_recover(recover: Recover) -> Self {
        let mut machine = Self::new();
        machine.fork.recover = Some(recover);
        machine
    }

    /// A machine for Ethereum's tests of an earlier fork.
    ///
    /// # Panics
    ///
    /// Unless the fork is from Cancun to Osaka.
    pub fn at_fork(spec: SpecId) -> Self {
        assert!((SpecId::CANCUN..=SpecId::OSAKA).contains(&spec), "the machine does not implement {spec}");
        let precompiles = Precompiles::new(PrecompileSpecId::from_spec_id(spec));
        Self {
            fork: Fork { spec, gas: GasParams::new_spec(spec), precompiles, recover: None },
            state: State::default(),
            codes: CodeCache::new(spec.is_enabled_in(SpecId::PRAGUE)),
            programs: Programs::default(),
            hashes: Hashes::default(),
            memory: Vec::new(),
            stacks: Vec::new(),
        }
    }

    /// Applies every check that needs no state, and gives the transaction's intrinsic gas.
    pub fn validate(&self, env: &Env, transaction: &Transaction) -> Result<u64, Refusal> {
        self.initial_gas(env, transaction).map(|(intrinsic, _)| intrinsic)
    }

    /// The same checks. Gives the intrinsic gas and the floor that EIP-7623 puts under the gas used.
    pub fn initial_gas(&self, env: &Env, transaction: &Transaction) -> Result<(u64, u64), Refusal> {
        let gas = Tx::signed(env, transaction).validate(env, &self.fork)?;
        Ok((gas.intrinsic, gas.floor))
    }

    pub fn execute(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        transaction: &Transaction,
    ) -> Result<Outcome, Error> {
        self.execute_tx(env, state, &Tx::signed(env, transaction))
    }

    /// Whether the last transaction read its slot's number, time or randomness, or a block's hash. If not, it has the
    /// same result in any slot that has the same rules, until it expires.
    pub fn has_read_slot(&self) -> bool {
        self.state.has_read_slot.get()
    }

    /// Whether it read `prevrandao` or a block's hash, which differ on another branch.
    pub fn has_read_randomness(&self) -> bool {
        self.state.has_read_randomness.get()
    }

    pub(crate) fn execute_tx(
        &mut self,
        env: &Env,
        state: &dyn StateReader,
        tx: &Tx,
    ) -> Result<Outcome, Error> {
        self.start(env, state, tx.context(env), tx.base_fee).transact(tx)
    }

    pub(crate) fn is_precompile(&self, address: &alloy_primitives::Address) -> bool {
        self.fork.precompiles.contains(address)
    }

    /// The accounts that paid or were paid coin in the last execution, apart from its tip. A failed entry is none.
    pub fn coin_parties(&self) -> impl Iterator<Item = alloy_primitives::Address> {
        self.state.coin_parties()
    }

    /// The payer and payee of each transfer of coin that stands in the last run, and how much of it was not burnt. Fees are none.
    pub fn coin_payments(
        &self,
    ) -> impl Iterator<Item = (alloy_primitives::Address, alloy_primitives::Address, alloy_primitives::U256)>
    {
        self.state.coin_payments()
    }

    /// Starts a transaction with nothing left of the last, even if that one panicked.
    pub(crate) fn start<'a>(
        &'a mut self,
        env: &'a Env,
        reader: &'a dyn StateReader,
        context: TxContext,
        base_fee: u64,
    ) -> Run<'a> {
        self.state.clear();
        self.stacks.truncate(SPARE_STACKS);
        self.memory.clear();
        self.memory.shrink_to(SPARE_MEMORY_BYTES);
        let world = World {
            env,
            fork: &self.fork,
            source: Source::new(reader, env.rules),
            state: &mut self.state,
            codes: &mut self.codes,
            hashes: &mut self.hashes,
            context,
            knows_standing: false,
            base_fee,
            chain: context.home,
            origin_chain: context.home,
            origin_proxy: Cell::new(None),
            last_selfdestruct: Default::default(),
        };
        let memory = Rc::new(std::mem::take(&mut self.memory).into());
        Run {
            world,
            memory,
            spare_memory: &mut self.memory,
            spare_stacks: &mut self.stacks,
            programs: &mut self.programs,
            budget: Budget::UNLIMITED,
            gas_to_burn: u64::MAX,
            assured_gas: 0,
            is_stopped: false,
            script: None,
            tracer: None,
            static_senders: Vec::new(),
        }
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        *self.spare_memory = self.memory.take();
    }
}
