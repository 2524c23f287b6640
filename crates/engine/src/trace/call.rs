//! Calls within one chain, starting with the transaction's own.

use super::{
    Tracer, Unsupported,
    frame::Frame,
    graph::ZERO,
    memory::Returned,
    meter::Meter,
    world::{AccountId, World, is_precompile},
};
use crate::program::{Byte, COSTS, EndingShape, Input, Pure, Reg};
use alloy_eips::eip7702::constants::EIP7702_DELEGATION_DESIGNATOR;
use alloy_primitives::{Address, B256, Bytes, U256};
use flotilla_machine::proxy;
use flotilla_protocol::{CallOutcome, SYSTEM_ADDRESS, is_long_revert};
use revm::bytecode::opcode::{CALL, DELEGATECALL, STATICCALL};

const MAX_DEPTH: u16 = 24;

pub struct Message {
    pub chain: Reg,
    /// Where `tx.origin` is the signer itself.
    pub origin_chain: Reg,
    pub caller: Reg,
    /// Whose storage and balance the frame uses.
    pub target: Reg,
    pub value: Reg,
    pub input: Vec<Byte>,
    pub gas: Reg,
    pub depth: u16,
    pub is_static: bool,
    pub is_delegated: bool,
}

pub struct Ending {
    pub outcome: CallOutcome,
    pub output: Vec<Byte>,
    pub meter: Meter,
}

/// What a caller learns of its callee, and pays, before it can call.
pub struct Callee {
    address: Reg,
    /// After any delegation.
    pub code_hash: B256,
    pub code: Bytes,
    pub gas: Reg,
    /// The part of `gas` that the caller does not pay for.
    pub stipend: u64,
}

impl<W: World> Tracer<'_, W> {
    pub(super) fn transaction(&mut self, input: Vec<Byte>) -> Result<EndingShape, Unsupported> {
        let [home, signer, to, value, gas] =
            [Input::Home, Input::Signer, Input::To, Input::Value, Input::Gas].map(|input| self.input(input));
        let sender = self.warm_account(home, signer)?;
        self.world.open_nonce_key(&mut self.graph, home)?;
        let own_code = self.code(sender)?.1;
        if !own_code.is_empty() && self.delegate(&own_code).is_none() {
            return Err(Unsupported::Native);
        }
        let target = self.warm_account(home, to)?;
        let (mut code_hash, mut code) = self.code(target)?;
        if let Some(delegate) = self.delegate(&code) {
            let owner = self.warm_account(home, delegate)?;
            (code_hash, code) = self.delegated_code(owner)?;
        }
        let callee = Callee { address: to, code_hash, code, gas, stipend: 0 };
        let message = Message {
            chain: home,
            origin_chain: home,
            caller: signer,
            target: to,
            value,
            input,
            gas,
            depth: 0,
            is_static: false,
            is_delegated: false,
        };
        let ending = self.call(&message, &callee)?;
        // Only the machine prices that.
        if ending.outcome != CallOutcome::Success && is_long_revert(self.facts.env.rules, ending.output.len())
        {
            return Err(Unsupported::LongRevert);
        }
        let shape = self.shape_of(&ending);
        self.check_size().map(|()| shape)
    }

    /// CALL, DELEGATECALL or STATICCALL, up to the push of its result.
    pub(super) fn call_instruction(
        &mut self,
        frame: &mut Frame,
        opcode: u8,
    ) -> Result<CallOutcome, Unsupported> {
        let parent = frame.message;
        let [gas, address] = frame.cursor.pop()?;
        let [value] = if opcode == CALL { frame.cursor.pop()? } else { [ZERO] };
        let [input_at, input_len, output_at, output_len] = frame.cursor.pop()?;
        if parent.is_static && self.graph.truth(value) {
            return Err(Unsupported::Halt);
        }
        let input = frame.span(&mut self.graph, input_at, input_len)?;
        let input = frame.read(&mut self.graph, input)?;
        let window = frame.span(&mut self.graph, output_at, output_len)?;
        frame.reserve(&mut self.graph, window)?;
        frame.pay_for_memory(&mut self.graph)?;
        let address = self.graph.address(address);
        let asked = Some(gas).filter(|_| frame.last_gas != Some(gas));
        let callee = self.prepare(&mut frame.meter, parent.chain, address, value, asked)?;
        let is_delegated = opcode == DELEGATECALL;
        let (caller, target, value) = if is_delegated {
            (parent.caller, parent.target, parent.value)
        } else {
            (parent.target, address, value)
        };
        let message = Message {
            caller,
            target,
            value,
            input,
            gas: callee.gas,
            depth: parent.depth + 1,
            is_static: parent.is_static || opcode == STATICCALL,
            is_delegated,
            ..*parent
        };
        let ending = self.call(&message, &callee)?;
        frame.meter.absorb(&mut self.graph, &ending.meter);
        frame.meter.discount(callee.stipend);
        frame.write(&mut self.graph, window, &ending.output)?;
        frame.returned = Returned::Traced(ending.output);
        Ok(ending.outcome)
    }

    /// Pays for a call, apart from its base cost, and works out its gas: `asked`, or else as much as it may have.
    pub(super) fn prepare(
        &mut self,
        meter: &mut Meter,
        chain: Reg,
        address: Reg,
        value: Reg,
        asked: Option<Reg>,
    ) -> Result<Callee, Unsupported> {
        let account = self.visit(meter, chain, address)?;
        let (mut code_hash, mut code) = self.code(account)?;
        let has_code = !code.is_empty();
        if let Some(delegate) = self.delegate(&code) {
            meter.charge(COSTS.warm_storage_read_cost());
            let owner = self.visit(meter, chain, delegate)?;
            (code_hash, code) = self.delegated_code(owner)?;
        }
        let mut stipend = 0;
        if self.graph.truth(value) {
            meter.charge(COSTS.transfer_value_cost());
            if !has_code {
                self.pay_if_new(meter, account);
            }
            // An unused stipend comes back, so the frame's last guard would not cover this moment.
            meter.require(&mut self.graph, 0)?;
            stipend = COSTS.call_stipend();
        }
        let asked = asked.unwrap_or_else(|| self.graph.constant(U256::MAX));
        let (remaining, extra) = (self.gas_to_pass(meter)?, self.graph.number(stipend));
        let forwarded = self.graph.binary(Pure::Forward, remaining, asked);
        Ok(Callee {
            address,
            code_hash,
            code,
            gas: self.graph.binary(Pure::AddGas, forwarded, extra),
            stipend,
        })
    }

    /// Where this code points, if it is an EIP-7702 delegation.
    fn delegate(&mut self, code: &[u8]) -> Option<Reg> {
        let address = Address::try_from(code.strip_prefix(&EIP7702_DELEGATION_DESIGNATOR)?).ok()?;
        Some(self.graph.constant(address.into_word().into()))
    }

    /// The system contract and proxies refuse to be delegated to, which only the machine models.
    fn delegated_code(&mut self, owner: AccountId) -> Result<(B256, Bytes), Unsupported> {
        match self.reserved(self.world.address(owner)) {
            Some(SYSTEM_ADDRESS) => Err(Unsupported::Native),
            _ => Some(self.code(owner)?)
                .filter(|(_, code)| proxy::parse(code, self.facts.env.chain_ids).is_none())
                .ok_or(Unsupported::Native),
        }
    }

    pub(super) fn call(&mut self, message: &Message, callee: &Callee) -> Result<Ending, Unsupported> {
        if message.depth > MAX_DEPTH {
            return Err(Unsupported::TooLong);
        }
        self.atomically(|tracer| {
            if !message.is_delegated && tracer.graph.truth(message.value) {
                let from = tracer.account(message.chain, message.caller)?;
                let to = tracer.account(message.chain, message.target)?;
                tracer.debit(from, message.value)?;
                tracer.credit(to, message.value)?;
            }
            match (tracer.reserved(callee.address), proxy::parse(&callee.code, tracer.facts.env.chain_ids)) {
                (Some(SYSTEM_ADDRESS), _) => tracer.system_frame(message),
                (Some(address), _) if is_precompile(&address) => W::run_precompile(tracer, message, address),
                (_, Some((chain, target))) => tracer.proxy_frame(message, chain, target),
                _ if callee.code.is_empty() => {
                    tracer.end(CallOutcome::Success, Vec::new(), Meter::new(message.gas))
                }
                _ if callee.code[0] == 0xef => Err(Unsupported::Native),
                _ => W::run_code(tracer, message, callee),
            }
        })
    }

    /// Runs `body`, and undoes it unless it succeeds. Its reads and guards stay.
    pub(super) fn atomically(
        &mut self,
        body: impl FnOnce(&mut Self) -> Result<Ending, Unsupported>,
    ) -> Result<Ending, Unsupported> {
        let checkpoint = self.world.checkpoint(&mut self.graph);
        let ending = body(self)?;
        if ending.outcome != CallOutcome::Success {
            self.world.revert(&mut self.graph, checkpoint);
        }
        Ok(ending)
    }

    /// Ends a frame, with a guard that it had enough gas.
    pub(super) fn end(
        &mut self,
        outcome: CallOutcome,
        output: Vec<Byte>,
        mut meter: Meter,
    ) -> Result<Ending, Unsupported> {
        meter.require(&mut self.graph, 0)?;
        if outcome != CallOutcome::Success {
            meter.refund = ZERO;
        }
        Ok(Ending { outcome, output, meter })
    }

    pub(super) fn shape_of(&mut self, ending: &Ending) -> EndingShape {
        let Ending { outcome, output, meter } = ending;
        EndingShape {
            outcome: *outcome,
            spent: meter.spent(&mut self.graph),
            refund: meter.refund,
            output: self.graph.template(output),
        }
    }
}
