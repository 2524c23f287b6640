//! A crossing or a leg. The numbered steps are those of "A crossing" in `docs/reference/crossings.md`.

use super::{
    Network, abi,
    system::{Failure, Frame},
};
use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::SolError;
use flotilla_protocol::{CallKind, CallOutcome, CallRequest, CallResponse, Chain, Rules};
use revm::{
    bytecode::Bytecode,
    context::JournalTr,
    context_interface::journaled_state::account::JournaledAccountTr,
    interpreter::{
        CallInput, CallInputs, CallScheme, CallValue, FrameInput, SharedMemory, interpreter_action::FrameInit,
    },
};

pub const OPEN_GAS: u64 = 25_000;
const CROSSING_GAS: u64 = 2_600;
const COLD_GAS: u64 = 2_600;
const WARM_GAS: u64 = 100;
const VALUE_GAS: u64 = 9_000;
const NEW_ACCOUNT_GAS: u64 = 25_000;
const STIPEND: u64 = 2_300;

pub struct Crossing {
    pub far: Chain,
    pub kind: CallKind,
    pub caller: Address,
    pub to: Address,
    pub value: U256,
    pub input: Bytes,
}

fn data_gas(rules: Rules, data: &[u8]) -> u64 {
    let length = data.len() as u64;
    if rules == Rules::V1 { 8 * length.saturating_sub(1024) } else { 16 * length.saturating_sub(132) }
}

impl Network {
    pub(super) fn cross(&mut self, frame: &mut Frame, crossing: Crossing) -> Result<Bytes, Failure> {
        let Crossing { far, kind, caller, to, value, ref input } = crossing;
        // 1.
        frame.pay(data_gas(self.rules, input))?;
        if far == frame.chain {
            return self.all_or_nothing(frame, &crossing);
        }
        frame.pay(CROSSING_GAS)?;
        // 2.
        if kind != CallKind::Leg {
            let Ok(mut native) = self.context(frame.chain).journaled_state.load_account_mut(frame.address);
            native.decr_balance(value);
        }
        // 3.
        let (gas, refunded, depth) = (frame.gas.remaining(), frame.gas.refunded(), frame.depth as u16 + 1);
        let (origin_chain, input) = (self.origin_chain, input.clone());
        let request = CallRequest { kind, caller, to, value, gas, depth, origin_chain, input };
        self.journal.borrow_mut().enter(frame.chain, far, request);

        let result = self.all_or_nothing(frame, &crossing);
        let failed = if self.undeclared.is_some() { CallOutcome::Undeclared } else { CallOutcome::Failure };
        let spent = gas - frame.gas.remaining();
        let (outcome, gas_used, gas_refunded, output) = match &result {
            Ok(output) => (CallOutcome::Success, spent, frame.gas.refunded() - refunded, output.clone()),
            Err(Failure::Revert(data)) => (failed, spent, 0, data.clone()),
            Err(Failure::OutOfGas) => (failed, gas, 0, Bytes::new()),
        };
        self.journal.borrow_mut().exit(CallResponse { outcome, gas_used, gas_refunded, output });
        result
    }

    /// Steps 4 to 7, which are undone together if one fails.
    fn all_or_nothing(&mut self, frame: &mut Frame, crossing: &Crossing) -> Result<Bytes, Failure> {
        let snapshot = self.snapshot(self.declared);
        match self.on_far_chain(frame, crossing).inspect_err(|_| self.restore(snapshot)) {
            // It is the leg that has failed, and `run` goes on to name it.
            Err(Failure::OutOfGas) if crossing.kind == CallKind::Leg => {
                frame.gas.spend_all();
                Err(Failure::Revert(Bytes::new()))
            }
            result => result,
        }
    }

    fn on_far_chain(&mut self, frame: &mut Frame, crossing: &Crossing) -> Result<Bytes, Failure> {
        let Crossing { far, kind, caller, to, value, .. } = *crossing;
        if kind == CallKind::Sweep {
            return self.credit_swept(frame, crossing).map(|()| Bytes::new());
        }
        // 4.
        let sender = if kind == CallKind::Leg {
            caller
        } else {
            abi::proxy_address(frame.chain, caller, self.params.chain_ids)
        };
        let (_, sender_code) = self.code_of(far, sender);
        if kind == CallKind::Call {
            if sender_code.is_empty() {
                frame.pay(OPEN_GAS)?;
                self.install_proxy(far, frame.chain, caller);
            }
            let Ok(()) = self.context(far).journaled_state.balance_incr(sender, value);
        }
        // 5.
        let (access_gas, mut code) = self.code_of(far, to);
        frame.pay(access_gas)?;
        if let Some(delegate) = code.eip7702_address() {
            let (access_gas, delegated) = self.code_of(far, delegate);
            frame.pay(access_gas)?;
            code = delegated;
        }
        if !value.is_zero() {
            frame.pay(self.value_gas(far, to))?;
        }
        if self.rules >= Rules::V4 {
            if code.is_empty()
                && !crossing.input.is_empty()
                && !self.chains[far.index()].precompiles.contains(&to)
            {
                let error =
                    abi::IChains::NoCode { chainId: U256::from(far.id(self.params.chain_ids)), target: to };
                return Err(Failure::Revert(error.abi_encode().into()));
            }
            self.log_payment(far, sender, to, value);
        }
        // 6.
        let forwarded = frame.gas.remaining() - frame.gas.remaining() / 64;
        frame.pay(forwarded)?;
        let is_static = kind == CallKind::Static;
        let call = CallInputs {
            input: CallInput::Bytes(crossing.input.clone()),
            return_memory_offset: 0..0,
            gas_limit: forwarded + if value.is_zero() { 0 } else { STIPEND },
            reservoir: 0,
            bytecode_address: to,
            known_bytecode: (code.hash_slow(), code),
            target_address: to,
            caller: sender,
            value: CallValue::Transfer(value),
            scheme: if is_static { CallScheme::StaticCall } else { CallScheme::Call },
            is_static,
            charged_new_account_state_gas: false,
        };
        let origin = abi::alias(self.origin_chain, self.signer, far, self.params.chain_ids);
        let context = self.context(far);
        let outer_origin = std::mem::replace(&mut context.tx.caller, origin);
        let mut memory = SharedMemory::new_with_buffer(context.local.shared_memory_buffer.clone());
        let frame_input = FrameInput::Call(call.into());
        let init = FrameInit { depth: frame.depth + 1, memory: memory.new_child_context(), frame_input };
        let outer_crossings = self.crossings.len();
        self.crossings.extend((kind != CallKind::Leg).then_some((frame.chain, caller, far)));
        let result = self.run_frame(far, init).into_interpreter_result();
        self.crossings.truncate(outer_crossings);
        memory.free_child_context();
        self.context(far).tx.caller = outer_origin;

        let output = if result.result.is_ok_or_revert() { result.output } else { Bytes::new() };
        if result.result.is_ok_or_revert() {
            frame.gas.erase_cost(result.gas.remaining());
        }
        // 7.
        frame.pay(data_gas(self.rules, &output))?;
        if !result.result.is_ok() {
            return Err(Failure::Revert(output));
        }
        frame.gas.record_refund(result.gas.refunded());
        Ok(output)
    }

    /// The far side of a sweep, which costs what a payment to an account with no code does.
    fn credit_swept(&mut self, frame: &mut Frame, sweep: &Crossing) -> Result<(), Failure> {
        let Crossing { far, caller: proxy, to, value, .. } = *sweep;
        let state = &mut self.context(far).journaled_state;
        let Ok(_) = state.load_account(proxy);
        let Ok(target) = state.load_account(to);
        let access_gas = if target.is_cold { COLD_GAS } else { WARM_GAS };
        let overflows = target.info.balance.checked_add(value).is_none();
        frame.pay(access_gas + self.value_gas(far, to))?;
        if overflows {
            frame.pay(frame.gas.remaining() - frame.gas.remaining() / 64)?;
            return Err(Failure::Revert(Bytes::new()));
        }
        frame.gas.erase_cost(STIPEND);
        self.log_payment(far, proxy, to, value);
        let Ok(()) = self.context(far).journaled_state.balance_incr(to, value);
        Ok(())
    }

    fn value_gas(&mut self, chain: Chain, to: Address) -> u64 {
        let Ok(target) = self.context(chain).journaled_state.load_account(to);
        VALUE_GAS + if target.is_empty() { NEW_ACCOUNT_GAS } else { 0 }
    }

    /// The chain id and the caller of a crossing that is under way on `chain` with this sender.
    pub(super) fn crossing_from(&self, chain: Chain, sender: Address) -> Option<(U256, Address)> {
        let ids = self.params.chain_ids;
        let mut here = self.crossings.iter().filter(|(.., far)| self.rules >= Rules::V4 && *far == chain);
        let (near, caller, _) =
            here.find(|(near, caller, _)| abi::proxy_address(*near, *caller, ids) == sender)?;
        Some((U256::from(near.id(ids)), *caller))
    }

    /// Warms an account, and returns what that access costs and the account's own code.
    pub(super) fn code_of(&mut self, chain: Chain, address: Address) -> (u64, Bytecode) {
        let Ok(account) = self.context(chain).journaled_state.load_account_with_code(address);
        (if account.is_cold { COLD_GAS } else { WARM_GAS }, account.info.code.clone().unwrap_or_default())
    }

    /// Opens, on chain `on`, the proxy of `target` of chain `of`.
    pub(super) fn install_proxy(&mut self, on: Chain, of: Chain, target: Address) {
        let ids = self.params.chain_ids;
        let Ok(mut proxy) =
            self.context(on).journaled_state.load_account_mut(abi::proxy_address(of, target, ids));
        proxy.set_nonce(1);
        proxy.set_code_and_hash_slow(Bytecode::new_legacy(abi::proxy_code(of, target, ids)));
    }
}
