//! Native frames: calls to the system contract and to opened proxies.

use super::{
    Network,
    abi::{self, Function, IChains},
    crossing::{Crossing, OPEN_GAS},
    frames,
};
use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::{Revert, SolCall, SolError, SolValue};
use flotilla_protocol::{CallKind, Chain, Rules, SYSTEM_ADDRESS, genesis::SYSTEM_CODE};
use revm::{
    context::JournalTr,
    interpreter::{CallInputs, CallOutcome, CallScheme, Gas, InstructionResult, InterpreterResult},
    primitives::constants::CALL_STACK_LIMIT,
};

const LOOKUP_GAS: u64 = 100;
const DECLARE_GAS: u64 = 22_100;

pub enum Native {
    System,
    Proxy {
        chain_id: U256,
        target: Address,
    },
    /// Either one's code, run for another account.
    Delegated,
}

/// Why a native frame failed.
pub enum Failure {
    Revert(Bytes),
    OutOfGas,
}

/// The native frame that is running.
pub struct Frame {
    pub chain: Chain,
    pub address: Address,
    pub depth: usize,
    pub gas: Gas,
}

impl Frame {
    pub fn pay(&mut self, gas: u64) -> Result<(), Failure> {
        self.gas.record_regular_cost(gas).then_some(()).ok_or(Failure::OutOfGas)
    }
}

fn refuse<T>(reason: &str) -> Result<T, Failure> {
    Err(Failure::Revert(Revert::from(format!("flotilla: {reason}")).abi_encode().into()))
}

impl Network {
    pub(super) fn native_target(&mut self, chain: Chain, call: &CallInputs) -> Option<Native> {
        let code = call.known_bytecode.1.original_byte_slice();
        let proxy = abi::remote_of(code).map(|(chain_id, target)| Native::Proxy { chain_id, target });
        if proxy.is_none() && code != &SYSTEM_CODE[..] {
            return None;
        }
        let delegate = self.code_of(chain, call.bytecode_address).1.eip7702_address();
        let native = proxy
            .or((delegate.unwrap_or(call.bytecode_address) == SYSTEM_ADDRESS).then_some(Native::System))?;
        let borrows_code = matches!(call.scheme, CallScheme::DelegateCall | CallScheme::CallCode);
        Some(if borrows_code || delegate.is_some() { Native::Delegated } else { native })
    }

    pub(super) fn run_native(
        &mut self,
        chain: Chain,
        native: Native,
        call: &CallInputs,
        depth: usize,
    ) -> CallOutcome {
        let mut frame = Frame { chain, address: call.target_address, depth, gas: Gas::new(call.gas_limit) };
        let snapshot = self.snapshot(self.declared);
        let (result, output) = match self.native_body(&mut frame, native, call) {
            Ok(output) => (InstructionResult::Return, output),
            Err(Failure::Revert(data)) => (InstructionResult::Revert, data),
            Err(Failure::OutOfGas) => (InstructionResult::OutOfGas, Bytes::new()),
        };
        if !result.is_ok() {
            self.restore(snapshot);
        }
        CallOutcome::new(InterpreterResult::new(result, output, frame.gas), call.return_memory_offset.clone())
    }

    fn native_body(
        &mut self,
        frame: &mut Frame,
        native: Native,
        call: &CallInputs,
    ) -> Result<Bytes, Failure> {
        let (caller, value) = (call.caller, call.transfer_value().unwrap_or_default());
        let context = self.context(frame.chain);
        let input = call.input.bytes(context);
        if frame.depth > CALL_STACK_LIMIT as usize
            || (!value.is_zero()
                && context.journaled_state.transfer_loaded(caller, frame.address, value).is_some())
        {
            return Err(Failure::Revert(Bytes::new()));
        }
        let kind = if call.is_static { CallKind::Static } else { CallKind::Call };
        let is_declare = input.starts_with(&IChains::declareCall::SELECTOR);
        let function = match native {
            Native::Delegated => return refuse("cannot delegate"),
            Native::Proxy { chain_id, target: to } => {
                let far = self.far_chain(frame.chain, chain_id)?;
                let sweeps =
                    self.rules >= Rules::V3 && kind == CallKind::Call && value.is_zero() && input.is_empty();
                let held = self.context(frame.chain).journaled_state.state[&frame.address].info.balance;
                if sweeps && self.rules >= Rules::V4 && !held.is_zero() {
                    let (kind, caller, input) = (CallKind::Sweep, frame.address, Bytes::new());
                    self.cross(frame, Crossing { far, kind, caller, to, value: held, input })?;
                    if frame.depth == 0 {
                        return Ok(Bytes::new());
                    }
                }
                let value = if sweeps && self.rules == Rules::V3 { held } else { value };
                return self.cross(frame, Crossing { far, kind, caller, to, value, input });
            }
            Native::System if frame.depth > 0 && input.starts_with(&IChains::runCall::SELECTOR) => {
                return refuse("run must be the transaction's target");
            }
            Native::System if is_declare && self.rules == Rules::V1 => return refuse("bad calldata"),
            Native::System if is_declare && frame.depth > 0 => {
                return refuse("declare must be the transaction's target");
            }
            Native::System => Function::decode(&input).map_or_else(|| refuse("bad calldata"), Ok)?,
        };
        let mut forward = |chain_id, kind, to, input| {
            let far = self.far_chain(frame.chain, chain_id)?;
            Ok((self.cross(frame, Crossing { far, kind, caller, to, value, input })?,).abi_encode_params())
        };
        let output = match function {
            Function::CallOn { chain_id, to, data } => forward(chain_id, kind, to, data),
            _ if !value.is_zero() => refuse("not payable"),
            Function::ReadOn { chain_id, to, data } => forward(chain_id, CallKind::Static, to, data),
            Function::Run(legs) => self.run_legs(frame, legs),
            Function::Declare(chain_ids) => self.declare(frame, chain_ids),
            Function::Open { .. } if call.is_static => refuse("open in a static call"),
            Function::Open { chain_id, target } => self.open(frame, chain_id, target),
            Function::ProxyOf { chain_id, target } => {
                let of = self.known_chain(chain_id)?;
                frame.pay(LOOKUP_GAS)?;
                Ok(abi::alias(of, target, frame.chain, self.params.chain_ids).abi_encode())
            }
            Function::RemoteOf(proxy) => {
                let (access_gas, code) = self.code_of(frame.chain, proxy);
                frame.pay(LOOKUP_GAS + access_gas)?;
                let opened = abi::remote_of(code.original_byte_slice());
                Ok(opened.or_else(|| self.crossing_from(frame.chain, proxy)).unwrap_or_default().abi_encode())
            }
        };
        output.map(Bytes::from)
    }

    fn run_legs(&mut self, frame: &mut Frame, legs: Vec<IChains::Leg>) -> Result<Vec<u8>, Failure> {
        let mut results = Vec::new();
        for (index, IChains::Leg { chainId, to, value, data }) in legs.into_iter().enumerate() {
            let far = self.known_chain(chainId)?;
            self.origin_chain = far;
            let leg = Crossing { far, kind: CallKind::Leg, caller: self.signer, to, value, input: data };
            results.push(match self.cross(frame, leg) {
                Err(Failure::Revert(data)) if data.is_empty() && self.rules >= Rules::V2 => {
                    let named = IChains::LegFailed { index: U256::from(index), chainId };
                    return Err(Failure::Revert(named.abi_encode().into()));
                }
                result => result?,
            });
        }
        Ok((results,).abi_encode_params())
    }

    fn declare(&mut self, frame: &mut Frame, chain_ids: Vec<U256>) -> Result<Vec<u8>, Failure> {
        let mut word = U256::ZERO;
        for id in chain_ids {
            word.set_bit(self.known_chain(id)?.index(), true);
        }
        frame.pay(DECLARE_GAS)?;
        let slot = self.signer.into_word().into();
        let Ok(_) = self.context(frame.chain).journaled_state.sstore(SYSTEM_ADDRESS, slot, word);
        Ok(Vec::new())
    }

    fn open(&mut self, frame: &mut Frame, chain_id: U256, target: Address) -> Result<Vec<u8>, Failure> {
        let of = self.known_chain(chain_id)?;
        let proxy = abi::alias(of, target, frame.chain, self.params.chain_ids);
        frame.pay(LOOKUP_GAS)?;
        if of != frame.chain {
            let (access_gas, code) = self.code_of(frame.chain, proxy);
            frame.pay(access_gas)?;
            if code.is_empty() {
                frame.pay(OPEN_GAS)?;
                self.install_proxy(frame.chain, of, target);
            }
        }
        Ok(proxy.abi_encode())
    }

    fn known_chain(&self, id: U256) -> Result<Chain, Failure> {
        self.chain_of(id)
            .ok_or_else(|| Failure::Revert(IChains::UnknownChain { chainId: id }.abi_encode().into()))
    }

    /// The chain that a crossing from `near` may go to.
    fn far_chain(&mut self, near: Chain, id: U256) -> Result<Chain, Failure> {
        let far = self.known_chain(id)?;
        if far != near && !self.recorded_declaration.contains(far) {
            self.recorded_declaration = self.declared;
        }
        match far {
            far if far == near => refuse("call to own chain"),
            far if self.declared.contains(far) => Ok(far),
            far => {
                self.undeclared = Some(far);
                Err(Failure::Revert(frames::undeclared(far, self.params.chain_ids)))
            }
        }
    }
}
