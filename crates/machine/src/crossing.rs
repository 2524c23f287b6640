//! A call's passage from one chain to another.
//!
//! All that passes is a [`CallRequest`] one way and a [`CallResponse`] the other. Every cost that depends on
//! the far chain's state is charged over there, out of the request's gas. So either side can be replayed
//! without the other's state.

use crate::{
    IChains,
    frame::{Exit, Message, Run, Scheme, Status},
    gas, proxy_of,
    system::{Meter, Native},
};
use alloy_primitives::{Address, Bytes};
use flotilla_protocol::{CallKind, CallOutcome, CallRequest, CallResponse, Chain, Rules};
use revm::{
    bytecode::Bytecode,
    interpreter::{CallInput, InstructionResult},
};

pub use revm::primitives::eip7708::{
    ETH_TRANSFER_LOG_ADDRESS as COIN_LOG_ADDRESS, ETH_TRANSFER_LOG_TOPIC as COIN_LOG_TOPIC,
};

/// A static crossing opens no proxy, so only this tells what its sender stands for.
pub(crate) struct StaticSender {
    /// The chain that the crossing entered. No other may use it, since a replay sees only its own chain's crossings.
    pub chain: Chain,
    pub proxy: Address,
    pub remote: (Chain, Address),
}

impl Run<'_> {
    /// Makes a call on `chain`, which for a leg may be the current one.
    pub fn send(&mut self, chain: Chain, request: CallRequest) -> Exit {
        let (here, gas) = (self.world.chain, request.gas);
        if chain == here {
            return self.arrive(here, here, &request);
        }
        let response = if self.script.is_some() {
            self.answer_from_script(chain, request)
        } else {
            self.cross(here, chain, request)
        };
        let status = match response.outcome {
            CallOutcome::Success => Status::Success,
            CallOutcome::Failure => Status::Revert,
            CallOutcome::Undeclared => {
                // A replay of the home chain must check the far chain's claim against the standing declaration.
                self.world.add_standing();
                Status::Undeclared
            }
        };
        Exit {
            status,
            gas_left: gas - response.gas_used,
            refund: response.gas_refunded,
            output: response.output,
        }
    }

    /// Runs the far side of a crossing, and records it in the journal.
    pub fn cross(&mut self, from: Chain, to: Chain, request: CallRequest) -> CallResponse {
        let entered = self.world.state.journal.enter(from, to, request.clone());
        let exit = self.arrive(from, to, &request);
        let outcome = match exit.status {
            Status::Success => CallOutcome::Success,
            Status::Revert | Status::Halt(_) => CallOutcome::Failure,
            Status::Undeclared => CallOutcome::Undeclared,
        };
        let gas_used = request.gas - exit.gas_left;
        let response = CallResponse { outcome, gas_used, gas_refunded: exit.refund, output: exit.output };
        self.world.state.journal.exit(entered, response.clone());
        response
    }

    fn arrive(&mut self, from: Chain, to: Chain, request: &CallRequest) -> Exit {
        let outer = (self.world.chain, self.world.origin_chain);
        (self.world.chain, self.world.origin_chain) = (to, request.origin_chain);
        let exit = self.atomically(|run| Meter::run(request.gas, |meter| run.deliver(meter, from, request)));
        (self.world.chain, self.world.origin_chain) = outer;
        exit
    }

    /// Calls the target as the CALL instruction would. A sweep treats it as an account with no code.
    fn deliver(&mut self, meter: &mut Meter, from: Chain, request: &CallRequest) -> Native {
        let CallRequest { kind, to, value, .. } = *request;
        let caller = self.fund_sender(meter, from, request)?;
        let code = self.pay_for_target(meter, request)?;
        self.require_code(meter, request, code.as_ref())?;

        let costs = &self.world.fork.gas;
        let forwarded = costs.call_stipend_reduction(meter.left);
        meter.left -= forwarded;
        let is_static = kind == CallKind::Static;
        let message = Message {
            scheme: if is_static { Scheme::StaticCall } else { Scheme::Call },
            caller,
            to,
            code_address: to,
            code,
            value,
            input: CallInput::Bytes(request.input.clone()),
            gas: forwarded + if value.is_zero() { 0 } else { costs.call_stipend() },
            depth: request.depth.into(),
            is_static,
        };
        let (outer, chain) = (self.static_senders.len(), self.world.chain);
        self.static_senders.extend(is_static.then_some(StaticSender {
            chain,
            proxy: caller,
            remote: (from, request.caller),
        }));
        let mut exit = self.call_with(&message, |run| {
            run.log_coins(&message);
            match kind {
                CallKind::Sweep => Exit::new(Status::Success, message.gas, Bytes::new()),
                CallKind::Leg | CallKind::Call | CallKind::Static => run.dispatch(&message),
            }
        });
        self.static_senders.truncate(outer);
        meter.left += std::mem::take(&mut exit.gas_left);
        meter.pay(gas::data(self.world.env.rules, exit.output.len()))?;
        meter.settle(exit)
    }

    /// Gives the call's sender, and credits it with any value that has left the near chain.
    fn fund_sender(&mut self, meter: &mut Meter, from: Chain, request: &CallRequest) -> Native<Address> {
        let CallRequest { kind, caller, value, .. } = *request;
        let address = match kind {
            CallKind::Leg | CallKind::Sweep => caller,
            CallKind::Call | CallKind::Static => proxy_of(from, caller, self.world.env.chain_ids),
        };
        let sender = self.world.warm(address);
        if kind == CallKind::Call {
            self.open_proxy(meter, sender, from, caller)?;
        }
        if matches!(kind, CallKind::Call | CallKind::Sweep) {
            self.world.state.credit(sender, value).ok_or(Exit::halt(InstructionResult::OverflowPayment))?;
        }
        Ok(address)
    }

    /// Pays what CALL does before it forwards gas, and gives the code to run, after any delegation.
    fn pay_for_target(&mut self, meter: &mut Meter, request: &CallRequest) -> Native<Option<Bytecode>> {
        let (costs, pays) = (&self.world.fork.gas, !request.value.is_zero());
        meter.pay(if pays { costs.transfer_value_cost() } else { 0 })?;
        let target = self.pay_access(meter, request.to)?;
        if self.world.state.accounts[target].info.is_empty() {
            meter.pay(costs.new_account_cost(true, pays))?;
        }
        if request.kind == CallKind::Sweep {
            return Ok(None);
        }
        let code_owner = match self.world.delegate(target) {
            Some(delegate) => self.pay_access(meter, delegate)?,
            None => target,
        };
        Ok(self.world.code(code_owner).cloned())
    }

    /// Input that nothing would read fails the call. The caller cannot check that itself, as a proxy always has code.
    fn require_code(&self, meter: &Meter, request: &CallRequest, code: Option<&Bytecode>) -> Native<()> {
        let is_unread = !request.input.is_empty()
            && code.is_none_or(Bytecode::is_empty)
            && self.precompile(request.to).is_none();
        // A placeholder has no code, and a run that goes on finds more of its missing keys.
        if is_unread && self.world.env.rules >= Rules::V4 && !self.world.source.is_guessing() {
            let chain_id = self.world.env.chain_id(self.world.chain);
            return Err(meter.revert(IChains::NoCode { chainId: chain_id, target: request.to }));
        }
        Ok(())
    }

    /// No transaction on this chain shows the payment, so a log does. The cost of the value covers it.
    fn log_coins(&mut self, message: &Message) {
        if self.world.env.rules >= Rules::V4 && !message.value.is_zero() {
            self.world.state.log_transfer();
        }
    }
}
