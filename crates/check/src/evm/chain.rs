//! One chain's revm, over the judge's state. It is stock, but for noting storage accesses in the journal,
//! and for a `SELFDESTRUCT` that would overflow.

use super::journal::Journal;
use crate::state::ChainState;
use alloy_primitives::{Address, B256, KECCAK256_EMPTY, U256, map::HashMap};
use flotilla_protocol::{Account, FirstBlock, Key, Params, Rules, SlotEnv, Value};
use revm::{
    Context, Database, MainBuilder, MainContext, MainnetEvm,
    bytecode::{Bytecode, opcode},
    context::{BlockEnv, CfgEnv, JournalTr, LocalContext, TxEnv},
    interpreter::{
        Instruction, InstructionContext, InstructionExecResult, InstructionResult,
        instructions::{block_info, host},
        interpreter::EthInterpreter,
    },
    primitives::hardfork::SpecId,
    state::AccountInfo,
};
use std::{cell::RefCell, convert::Infallible, rc::Rc};

pub type SharedJournal = Rc<RefCell<Journal>>;
pub type ChainContext = Context<BlockEnv, TxEnv, CfgEnv, Store, revm::Journal<Store>, SharedJournal>;
pub type ChainEvm = MainnetEvm<ChainContext>;

pub struct Store {
    pub state: ChainState,
    pub slot: SlotEnv,
    first_block: FirstBlock,
    /// What the transaction under way has read on this chain.
    pub slot_reads: SlotReads,
    analysed: Analysed,
}

/// What a transaction has read of its slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct SlotReads {
    /// `prevrandao`, or a block's hash.
    pub randomness: bool,
    pub timestamp: bool,
}

type Analysed = Rc<RefCell<HashMap<B256, Bytecode>>>;

/// What the chains of one network share.
#[derive(Clone, Default)]
pub struct Common {
    pub journal: SharedJournal,
    /// A callee reads its input from its caller's memory.
    memory: LocalContext,
    analysed: Analysed,
}

pub fn new_evm(
    state: ChainState,
    slot: SlotEnv,
    block: BlockEnv,
    common: Common,
    params: &Params,
) -> ChainEvm {
    let Common { journal, memory, analysed } = common;
    let Params { chain_ids: ids, first_block, .. } = *params;
    let cfg = CfgEnv::new_with_spec(SpecId::OSAKA).with_chain_id(state.chain().id(ids));
    let rules = slot.rules;
    let store = Store { state, slot, first_block, analysed, slot_reads: SlotReads::default() };
    let mut evm = Context::mainnet()
        .with_cfg(cfg)
        .with_block(block)
        .with_db(store)
        .with_chain(journal)
        .with_local(memory)
        .build_mainnet();
    evm.ctx.journaled_state.warm_precompiles(evm.precompiles.warm_addresses());
    let instructions = evm.instruction.instruction_table_mut();
    instructions[opcode::SLOAD as usize] = Instruction::new(sload);
    instructions[opcode::SSTORE as usize] = Instruction::new(sstore);
    instructions[opcode::DIFFICULTY as usize] = Instruction::new(prevrandao);
    instructions[opcode::TIMESTAMP as usize] = Instruction::new(timestamp);
    if rules >= Rules::V3 {
        instructions[opcode::SELFDESTRUCT as usize] = Instruction::new(selfdestruct);
    }
    evm
}

type Step<'a> = InstructionContext<'a, ChainContext, EthInterpreter>;

fn sload(Step { interpreter, host }: Step<'_>) -> InstructionExecResult {
    let slot = interpreter.stack.peek(0)?;
    host::sload(Step { interpreter, host })?;
    host.chain.borrow_mut().read((interpreter.input.target_address, slot), interpreter.stack.peek(0)?);
    Ok(())
}

fn sstore(Step { interpreter, host }: Step<'_>) -> InstructionExecResult {
    let (slot, value) = (interpreter.stack.peek(0)?, interpreter.stack.peek(1)?);
    host::sstore(Step { interpreter, host })?;
    host.chain.borrow_mut().write((interpreter.input.target_address, slot), value);
    Ok(())
}

fn prevrandao(step: Step<'_>) -> InstructionExecResult {
    step.host.journaled_state.database.slot_reads.randomness = true;
    block_info::difficulty(step)
}

fn timestamp(step: Step<'_>) -> InstructionExecResult {
    step.host.journaled_state.database.slot_reads.timestamp = true;
    block_info::timestamp(step)
}

fn selfdestruct(Step { interpreter, host }: Step<'_>) -> InstructionExecResult {
    let (own, heir) =
        (interpreter.input.target_address, Address::from_word(interpreter.stack.peek(0)?.into()));
    let balance = |host: &ChainContext, of| host.journaled_state.state[&of].info.balance;
    let amount = balance(host, own);
    match host::selfdestruct(Step { interpreter, host }) {
        Err(InstructionResult::SelfDestruct) if heir != own && balance(host, heir) < amount => {
            Err(InstructionResult::OverflowPayment)
        }
        ended => ended,
    }
}

/// What a transaction did to one chain's native coin.
#[derive(Default)]
pub struct CoinFlow {
    /// Wrapping.
    pub removed: U256,
    pub self_destructed: bool,
}

/// Ends the transaction on this chain and writes its changes to the state.
pub fn commit(context: &mut ChainContext, flow: &mut CoinFlow) {
    let accounts = context.journaled_state.finalize();
    let Store { state, slot, .. } = &mut context.journaled_state.database;
    let rules = slot.rules;
    for (address, account) in accounts.into_iter().filter(|(_, account)| account.is_touched()) {
        let mut after = Account::default();
        if account.is_selfdestructed() {
            flow.self_destructed = true;
        } else {
            let AccountInfo { nonce, balance, code_hash, .. } = account.info;
            after =
                Account { nonce, balance, code_hash: (code_hash != KECCAK256_EMPTY).then_some(code_hash) };
            if rules.built_in_code(&address).is_some() {
                after.code_hash = state.get(Key::Account(address)).as_account().code_hash;
            }
            for (slot, word) in account.changed_storage_slots() {
                state.set(Key::Storage(address, *slot), Value::word(word.present_value));
            }
        }
        let before = state.set(Key::Account(address), Value::account(after)).as_account();
        flow.removed += before.balance.wrapping_sub(after.balance);
        if let Some((hash, code)) =
            after.code_hash.zip(account.info.code).filter(|_| after.code_hash != before.code_hash)
        {
            state.set(Key::Code(hash), Value::Code(code.original_bytes()));
        }
    }
}

impl Database for Store {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        if let Some(code) = self.slot.rules.built_in_code(&address).map(Bytecode::new_legacy) {
            let Account { balance, nonce, .. } = self.state.get(Key::Account(address)).as_account();
            return Ok(Some(AccountInfo::new(balance, nonce, code.hash_slow(), code)));
        }
        let Value::Account(account) = *self.state.get(Key::Account(address)) else { return Ok(None) };
        let code = account.code_hash.map_or(Ok(Bytecode::default()), |hash| self.code_by_hash(hash))?;
        Ok(Some(AccountInfo::new(account.balance, account.nonce, account.evm_code_hash(), code)))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Infallible> {
        let Value::Code(code) = self.state.get(Key::Code(hash)) else { return Ok(Bytecode::default()) };
        let analyse =
            || Bytecode::new_raw_checked(code.clone()).unwrap_or_else(|_| Bytecode::new_legacy(code.clone()));
        Ok(self.analysed.borrow_mut().entry(hash).or_insert_with(analyse).clone())
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(self.state.get(Key::Storage(address, slot)).as_word())
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Infallible> {
        self.slot_reads.randomness = true;
        Ok(self
            .first_block
            .slot(number)
            .map_or(B256::ZERO, |slot| self.slot.ancestor_hash(self.state.chain(), slot)))
    }
}
