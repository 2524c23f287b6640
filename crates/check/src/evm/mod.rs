//! A second implementation of the combined machine, written from `docs/reference/crossings.md` alone.
//!
//! Each chain has its own stock revm, which does all that Ethereum specifies. Calls nest on the Rust stack.
//! A frame takes a snapshot of the other declared chains when it starts, and restores it if it fails.

mod abi;
mod chain;
mod coin_logs;
mod crossing;
mod failed;
mod frames;
mod journal;
mod keys;
mod system;

pub use chain::SlotReads;

use crate::state::ChainState;
use alloy_consensus::{Transaction as _, TxType};
use alloy_primitives::{Address, Bytes, U256};
use chain::{ChainContext, ChainEvm, CoinFlow, Common, SharedJournal};
use flotilla_protocol::{
    Chain, ChainSet, Executed, Key, Log, Params, Rules, SYSTEM_ADDRESS, Settings, SlotEnv, Transaction,
    TxContext, codec,
};
use keys::NonceKey;
use revm::{
    context::{
        BlockEnv, JournalTr, TxEnv,
        result::{EVMError, ExecutionResult, InvalidTransaction},
    },
    context_interface::either::Either,
    handler::{EthFrame, Handler, MainnetHandler},
};
use std::{collections::HashMap, convert::Infallible};

/// Enough stack for calls 1,024 deep.
pub const STACK_BYTES: usize = 64 << 20;

type Invalid = EVMError<Infallible>;

/// Every chain of the network.
pub struct Network {
    params: Params,
    rules: Rules,
    settings: Settings,
    chains: Vec<ChainEvm>,
    journal: SharedJournal,
    /// Interpreters to use again.
    spare_frames: Vec<EthFrame>,
    // The rest describes the transaction under way.
    signer: Address,
    declared: ChainSet,
    /// It leaves out the standing declaration unless that is needed.
    recorded_declaration: ChainSet,
    /// Where `tx.origin` is the signer itself.
    origin_chain: Chain,
    /// The undeclared chain that it reached for, once it has.
    undeclared: Option<Chain>,
    /// The crossings that are under way: the near chain, the caller and the far chain.
    crossings: Vec<(Chain, Address, Chain)>,
    /// For the coin log that last had this place on a chain, the length of that chain's journal then.
    logged_at: HashMap<(Chain, usize), usize>,
}

pub struct Outcome {
    pub executed: Executed,
    /// Native coin that was burned, as its fee or by `SELFDESTRUCT`.
    pub destroyed: U256,
    pub slot_reads: SlotReads,
    /// For a failed entry, what running it would have cost. `None` if it could not have run.
    pub cost: Option<Cost>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    pub gas_used: u32,
    /// The accounts, code and storage that it read.
    pub keys: u16,
    pub uses_precompile: bool,
}

impl Network {
    /// Takes the state of each chain, in order.
    pub fn new(params: &Params, slot: &SlotEnv, states: impl Iterator<Item = ChainState>) -> Self {
        let settings = params.settings_in(slot);
        let block = BlockEnv {
            number: U256::from(params.first_block.number(slot.slot)),
            timestamp: U256::from(slot.timestamp),
            beneficiary: settings.fee_recipient.unwrap_or(params.coinbase),
            gas_limit: settings.slot_gas_limit,
            basefee: settings.base_fee,
            prevrandao: Some(slot.seed()),
            ..BlockEnv::default()
        };
        let common = Common::default();
        Self {
            params: params.clone(),
            rules: slot.rules,
            settings,
            chains: states
                .map(|state| chain::new_evm(state, slot.clone(), block.clone(), common.clone(), params))
                .collect(),
            journal: common.journal,
            spare_frames: Vec::new(),
            signer: Address::ZERO,
            declared: ChainSet::EMPTY,
            recorded_declaration: ChainSet::EMPTY,
            origin_chain: Chain::new(1).expect("there is a chain 1"),
            undeclared: None,
            crossings: Vec::new(),
            logged_at: HashMap::new(),
        }
    }

    pub fn states(&mut self) -> impl Iterator<Item = &mut ChainState> {
        self.chains.iter_mut().map(|evm| &mut evm.ctx.journaled_state.database.state)
    }

    /// Applies a transaction whose home is in this network. One that is invalid changes nothing.
    pub fn execute(&mut self, transaction: &Transaction) -> Result<Outcome, String> {
        self.require_unexpired(transaction)?;
        self.run(transaction, true)
    }

    /// As "Expiry" in `docs/build/sending.md` has it.
    fn require_unexpired(&mut self, transaction: &Transaction) -> Result<(), String> {
        let now_ms = self.context(transaction.home).block.timestamp * U256::from(1_000);
        match transaction.expires_at_ms() {
            Some(at) if self.rules >= Rules::V6 && now_ms >= at => Err(format!("it expired at {at} ms")),
            _ => Ok(()),
        }
    }

    fn run(&mut self, transaction: &Transaction, keeps_changes: bool) -> Result<Outcome, String> {
        let Transaction { hash, signer, home, .. } = *transaction;
        let key = self.nonce_key(transaction)?;
        if let Some(key) = key.filter(|key| key.next != transaction.nonce() || key.next == u64::MAX) {
            return Err(format!("its key's next nonce is {}, and it has {}", key.next, transaction.nonce()));
        }
        self.recorded_declaration = self.declaration(transaction);
        let declared = self.recorded_declaration.union(self.standing_declaration(home, signer));
        let (mut tx, coinbase) = (tx_env(self.rules, transaction), self.context(home).block.beneficiary);
        tx.nonce = key.map_or(tx.nonce, |key| key.own);
        let gas_price = revm::context::Transaction::effective_gas_price(&tx, self.settings.base_fee.into());
        (self.signer, self.declared, self.origin_chain, self.undeclared) = (signer, declared, home, None);
        for chain in declared.iter() {
            let context = self.context(chain);
            context.tx = if chain == home { tx.clone() } else { TxEnv { gas_price, ..TxEnv::default() } };
            context.journaled_state.warm_coinbase_account(coinbase);
        }

        let (result, mut keys, mut uses_precompile) =
            (self.transact(home, key), usize::from(key.is_some()), false);
        let (mut logs, mut flow, mut slot_reads) = (Vec::new(), CoinFlow::default(), SlotReads::default());
        for chain in declared.iter() {
            let context = self.context(chain);
            let emitted = match &result {
                Ok(result) if chain == home => result.logs().to_vec(),
                Ok(_) => context.journaled_state.take_logs(),
                Err(_) => {
                    context.journaled_state.discard_tx();
                    Vec::new()
                }
            };
            logs.extend(emitted.into_iter().map(|log| {
                let (topics, data) = log.data.split();
                (chain, Log { address: log.address, topics, data })
            }));
            let here = std::mem::take(&mut context.journaled_state.database.slot_reads);
            slot_reads.randomness |= here.randomness;
            slot_reads.timestamp |= here.timestamp;
            let accounts = context.journaled_state.state.values();
            keys += accounts
                .map(|it| 1 + usize::from(!it.info.is_empty_code_hash()) + it.storage.len())
                .sum::<usize>();
            let precompiles = Address::with_last_byte(1)..=Address::left_padding_from(&[1, 0]);
            uses_precompile |=
                context.journaled_state.state.keys().any(|address| precompiles.contains(address));
            if keeps_changes {
                chain::commit(context, &mut flow)
            } else {
                _ = context.journaled_state.finalize()
            }
        }

        let result = result.map_err(|invalid| invalid.to_string())?;
        if let Some(key) = key.filter(|_| keeps_changes) {
            self.use_nonce(key, transaction);
        }
        let (success, gas_used) = (result.is_success(), result.tx_gas_used());
        let burned_fee = if self.settings.fee_recipient.is_none() { self.fee(gas_used) } else { U256::ZERO };
        let executed = Executed {
            context: TxContext {
                hash,
                signer,
                home,
                declared: self.recorded_declaration,
                gas_price,
                success,
            },
            gas_used,
            output: self.recorded(result.into_output().unwrap_or_default(), success, tx.gas_limit),
            logs,
            journal: self.journal.borrow_mut().take(),
        };
        Ok(Outcome {
            executed,
            slot_reads,
            cost: Some(Cost {
                gas_used: gas_used as u32,
                keys: keys.try_into().unwrap_or(u16::MAX),
                uses_precompile,
            }),
            destroyed: if flow.self_destructed { flow.removed } else { burned_fee },
        })
    }

    /// A transaction's output as "Records" in `docs/reference/formats.md` has it.
    fn recorded(&self, output: Bytes, success: bool, gas_limit: u64) -> Bytes {
        if self.rules == Rules::V1 || output.len() < 1_024 {
            return output;
        }
        let room = if self.rules >= Rules::V4 && !success { gas_limit as usize / 10 } else { 984 };
        let mut kept = output[..room.min(output.len())].to_vec();
        kept.extend((output.len() as u64).to_be_bytes());
        kept.extend(codec::hash_bytes(&output));
        kept.into()
    }

    /// revm's own steps at home, with [`Self::run_frame`] in place of its frame loop.
    fn transact(&mut self, home: Chain, key: Option<NonceKey>) -> Result<ExecutionResult, Invalid> {
        const PAID_UP_FRONT: &str = "before Amsterdam, intrinsic gas covers everything up to the first frame";
        let mut revm = MainnetHandler::<ChainEvm, Invalid, EthFrame>::default();
        let evm = &mut self.chains[home.index()];
        revm.validate_env(evm)?;
        let mut intrinsic = revm.validate_initial_tx_gas(evm)?;
        intrinsic.initial_regular_gas += key.map_or(0, |key| key.gas);
        let (initial_gas, gas_limit) = (intrinsic.initial_total_gas(), evm.ctx.tx.gas_limit);
        if initial_gas > gas_limit {
            return Err(InvalidTransaction::CallGasCostMoreThanGasLimit { initial_gas, gas_limit }.into());
        }
        revm.validate_against_state_and_deduct_caller(evm, &mut intrinsic)?;
        if let Some(key) = key {
            let signer = evm.ctx.journaled_state.state.get_mut(&self.signer).expect("it has just paid");
            signer.info.nonce = key.own;
        }
        let mut gas = revm.tx_gas(evm, &intrinsic);
        let refund = revm.pre_execution(evm, &mut gas)?.expect(PAID_UP_FRONT).eip7702_refund;
        let first = revm.first_frame_input(evm, &mut gas)?.expect(PAID_UP_FRONT);

        let mut result = self.run_frame(home, first);
        if self.rules >= Rules::V7 {
            self.declared.iter().for_each(|chain| self.take_burns_off_coin_logs(chain));
        }

        let evm = &mut self.chains[home.index()];
        if self.rules >= Rules::V4 && result.instruction_result().is_revert() {
            let kept = (result.interpreter_result().output.len() as u64).min(evm.ctx.tx.gas_limit / 10);
            intrinsic.floor_gas = intrinsic.floor_gas.max(10 * kept);
        }
        revm.last_frame_result(evm, &mut result, &mut gas)?;
        let gas = revm.post_execution(evm, &mut result, intrinsic, refund as i64)?;
        if let Some(recipient) = self.settings.fee_recipient {
            let fee = self.fee(gas.tx_gas_used());
            let Ok(()) = self.context(home).journaled_state.balance_incr(recipient, fee);
        }
        revm.execution_result(&mut self.chains[home.index()], result, gas)
    }

    fn fee(&self, gas_used: u64) -> U256 {
        U256::from(gas_used) * U256::from(self.settings.base_fee)
    }

    fn declaration(&self, Transaction { envelope, home, .. }: &Transaction) -> ChainSet {
        let listed = envelope.access_list().into_iter().flat_map(|list| list.iter());
        let listed = listed.filter(|item| item.address == SYSTEM_ADDRESS).flat_map(|item| &item.storage_keys);
        let mut ids: Vec<U256> = listed.map(|&key| key.into()).collect();
        if envelope.to() == Some(SYSTEM_ADDRESS)
            && let Some(abi::Function::Run(legs)) = abi::Function::decode(envelope.input())
        {
            ids.extend(legs.iter().map(|leg| leg.chainId));
        }
        ids.into_iter().filter_map(|id| self.chain_of(id)).chain([*home]).collect()
    }

    fn standing_declaration(&mut self, home: Chain, signer: Address) -> ChainSet {
        if self.rules == Rules::V1 {
            return ChainSet::EMPTY;
        }
        let key = Key::Storage(SYSTEM_ADDRESS, signer.into_word().into());
        let word = self.context(home).journaled_state.database.state.get(key).as_word();
        self.params.all_chains().iter().filter(|chain| word.bit(chain.index())).collect()
    }

    fn chain_of(&self, id: U256) -> Option<Chain> {
        Chain::from_word(id, self.params.chain_ids).filter(|chain| chain.index() < self.chains.len())
    }

    fn context(&mut self, chain: Chain) -> &mut ChainContext {
        &mut self.chains[chain.index()].ctx
    }
}

fn tx_env(rules: Rules, Transaction { envelope, signer, .. }: &Transaction) -> TxEnv {
    let authorizations = envelope.authorization_list().unwrap_or_default();
    let (mut tx_type, mut tip) = (envelope.tx_type(), envelope.max_priority_fee_per_gas());
    // From version 2 a valid transaction pays as if it had offered no tip, whatever its type.
    if rules >= Rules::V2 && tip.is_none_or(|tip| tip <= envelope.max_fee_per_gas()) {
        (tx_type, tip) = (if envelope.is_eip7702() { tx_type } else { TxType::Eip1559 }, Some(0));
    }
    TxEnv {
        tx_type: tx_type as u8,
        caller: *signer,
        gas_limit: envelope.gas_limit(),
        gas_price: envelope.max_fee_per_gas(),
        gas_priority_fee: tip,
        kind: envelope.kind(),
        value: envelope.value(),
        data: envelope.input().clone(),
        nonce: envelope.nonce(),
        chain_id: envelope.chain_id(),
        access_list: envelope.access_list().cloned().unwrap_or_default(),
        authorization_list: authorizations.iter().cloned().map(Either::Left).collect(),
        blob_hashes: Vec::new(),
        max_fee_per_blob_gas: 0,
    }
}
