//! A call's passage from one chain to another.
//!
//! All that passes is a [`CallRequest`] one way and a [`CallResponse`] the other. Every cost that depends on
//! the far chain's state is charged over there, out of the request's gas. So either side can be replayed
//! without the other's state.

use crate::{
    frame::{Exit, Message, Run, Scheme, Status},
    gas, proxy_of,
    system::{Meter, Native},
};
use flotilla_protocol::{CallKind, CallOutcome, CallRequest, CallResponse, Chain};
use revm::interpreter::{CallInput, InstructionResult};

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

    /// Calls the target as the CALL instruction would, from the caller's proxy or, in a leg, from the signer.
    fn deliver(&mut self, meter: &mut Meter, from: Chain, request: &CallRequest) -> Native {
        let CallRequest { kind, to, value, .. } = *request;
        let caller = if kind == CallKind::Leg {
            request.caller
        } else {
            proxy_of(from, request.caller, self.world.env.chain_ids)
        };
        let sender = self.world.warm(caller);
        if kind == CallKind::Call {
            self.open_proxy(meter, sender, from, request.caller)?;
            self.world.state.credit(sender, value).ok_or(Exit::halt(InstructionResult::OverflowPayment))?;
        }

        let costs = &self.world.fork.gas;
        let pays = !value.is_zero();
        meter.pay(if pays { costs.transfer_value_cost() } else { 0 })?;
        let target = self.pay_access(meter, to)?;
        if self.world.state.accounts[target].info.is_empty() {
            meter.pay(costs.new_account_cost(true, pays))?;
        }
        let code_owner = match self.world.delegate(target) {
            Some(delegate) => self.pay_access(meter, delegate)?,
            None => target,
        };
        let forwarded = costs.call_stipend_reduction(meter.left);
        meter.left -= forwarded;

        let is_static = kind == CallKind::Static;
        let message = Message {
            scheme: if is_static { Scheme::StaticCall } else { Scheme::Call },
            caller,
            to,
            code_address: to,
            code: self.world.code(code_owner).cloned(),
            value,
            input: CallInput::Bytes(request.input.clone()),
            gas: forwarded + if pays { costs.call_stipend() } else { 0 },
            depth: request.depth.into(),
            is_static,
        };
        let mut exit = self.call(&message);
        meter.left += std::mem::take(&mut exit.gas_left);
        meter.pay(gas::data(self.world.env.rules, exit.output.len()))?;
        meter.settle(exit)
    }
}
