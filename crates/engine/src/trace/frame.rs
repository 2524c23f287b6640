//! Runs one frame's code on nodes.

use super::{
    Tracer, Unsupported,
    budget::STEP,
    call::{Ending, Message},
    cursor::{BASE_COST, Cursor},
    graph::{Graph, ONE, ZERO},
    meter::Meter,
    world::World,
};
use crate::program::{Byte, COSTS, Input, LogShape, Reg};
use alloy_primitives::{Bytes, U256};
use flotilla_protocol::CallOutcome;
use revm::bytecode::{Bytecode, opcode::*};
use std::{array, ops::Range};

const MAX_MEMORY: usize = 64 << 10;

pub struct Frame<'a> {
    pub message: &'a Message,
    pub cursor: Cursor,
    pub meter: Meter,
    pub memory: Vec<Byte>,
    pub returned: Vec<Byte>,
    /// What GAS last pushed. A call that asks for it asks for at least all that is left.
    pub last_gas: Option<Reg>,
}

impl Frame<'_> {
    /// Pins a range of memory, and grows the memory to hold it.
    pub fn range(&mut self, graph: &mut Graph, offset: Reg, len: Reg) -> Result<Range<usize>, Unsupported> {
        let len: usize = graph.pin(len).saturating_to();
        if len == 0 {
            return Ok(0..0);
        }
        let start: usize = graph.pin(offset).saturating_to();
        let end = start.checked_add(len).filter(|end| *end <= MAX_MEMORY).ok_or(Unsupported::TooLong)?;
        graph.budget.spend(len + end.saturating_sub(self.memory.len()));
        if end > self.memory.len() {
            let words = end.div_ceil(32);
            self.meter.charge(COSTS.memory_cost(words) - COSTS.memory_cost(self.memory.len() / 32));
            self.memory.resize(32 * words, Byte::ZERO);
        }
        Ok(start..end)
    }

    fn sized(&mut self, graph: &mut Graph, offset: Reg, len: u64) -> Result<Range<usize>, Unsupported> {
        let len = graph.number(len);
        self.range(graph, offset, len)
    }

    fn pop_range(&mut self, graph: &mut Graph) -> Result<Range<usize>, Unsupported> {
        let [offset, len] = self.cursor.pop()?;
        self.range(graph, offset, len)
    }

    /// Does an instruction that copies to memory from `source`, which gives the byte at any offset.
    fn copy(&mut self, graph: &mut Graph, source: impl Fn(usize) -> Option<Byte>) -> Result<(), Unsupported> {
        let [to, from, len] = self.cursor.pop()?;
        let range = self.range(graph, to, len)?;
        self.meter.charge(COSTS.copy_cost(range.len()));
        let from: usize = graph.pin(from).saturating_to();
        for (at, byte) in self.memory[range].iter_mut().enumerate() {
            *byte = source(from.saturating_add(at)).unwrap_or(Byte::ZERO);
        }
        Ok(())
    }
}

impl<W: World> Tracer<'_, W> {
    pub(super) fn run_code(&mut self, message: &Message, code: &Bytes) -> Result<Ending, Unsupported> {
        self.graph.budget.spend(code.len() / STEP);
        let code = &Bytecode::new_legacy(code.clone());
        // A selector chooses the path, so it is better checked once than compared with every function's.
        let selector = message.input.iter().take(4);
        self.graph.structural.extend(selector.filter_map(|byte| byte.as_calldata()));
        let mut frame = Frame {
            message,
            cursor: Cursor::default(),
            meter: Meter::new(message.gas),
            memory: Vec::new(),
            returned: Vec::new(),
            last_gas: None,
        };
        loop {
            self.count_step()?;
            if frame.cursor.step(&mut self.graph, code)? {
                continue;
            }
            frame.meter.charge(std::mem::take(&mut frame.cursor.gas));
            match frame.cursor.opcode(code) {
                // These only settle what stopped the cursor, which then executes the instruction.
                JUMP | JUMPI => self.settle_jump(&mut frame, code)?,
                EXP => drop(self.graph.pin(frame.cursor.peek(1)?)),
                opcode @ (STOP | RETURN | REVERT) => {
                    let range = if opcode == STOP { 0..0 } else { frame.pop_range(&mut self.graph)? };
                    let outcome = if opcode == REVERT { CallOutcome::Failure } else { CallOutcome::Success };
                    return self.end(outcome, frame.memory[range].to_vec(), frame.meter);
                }
                INVALID if W::HAS_HALTS => {
                    frame.meter.require(&mut self.graph, 0)?;
                    let meter = Meter::having_spent(message.gas, message.gas, ZERO);
                    return Ok(Ending { outcome: CallOutcome::Failure, output: Vec::new(), meter });
                }
                opcode @ (CALL | DELEGATECALL | STATICCALL) => {
                    frame.meter.charge(BASE_COST[usize::from(opcode)].into());
                    match self.call_instruction(&mut frame, opcode)? {
                        outcome @ CallOutcome::Undeclared => {
                            return self.end(outcome, frame.returned, frame.meter);
                        }
                        outcome => {
                            frame.cursor.push(if outcome == CallOutcome::Success { ONE } else { ZERO })?
                        }
                    }
                    frame.cursor.pc += 1;
                }
                opcode => {
                    frame.meter.charge(BASE_COST[usize::from(opcode)].into());
                    if let Some(result) = self.instruction(&mut frame, code, opcode)? {
                        frame.cursor.push(result)?;
                    }
                    frame.cursor.pc += 1;
                }
            }
        }
    }

    fn settle_jump(&mut self, frame: &mut Frame, code: &Bytecode) -> Result<(), Unsupported> {
        let graph = &mut self.graph;
        graph.pin(frame.cursor.peek(0)?);
        if frame.cursor.opcode(code) == JUMP || graph.known_truth(frame.cursor.peek(1)?).is_some() {
            return Ok(());
        }
        match self.merge_branches.then(|| frame.cursor.merge(graph, code)).flatten() {
            Some(gas) => frame.meter.charge_node(graph, gas),
            None => drop(graph.truth(frame.cursor.peek(1)?)),
        }
        Ok(())
    }

    /// Executes an instruction that neither jumps nor ends the frame. Returns what it pushes.
    fn instruction(
        &mut self,
        frame: &mut Frame,
        code: &Bytecode,
        opcode: u8,
    ) -> Result<Option<Reg>, Unsupported> {
        let message = frame.message;
        let graph = &mut self.graph;
        if message.is_static && matches!(opcode, SSTORE | TSTORE | LOG0..=LOG4) {
            return Err(Unsupported::Halt);
        }
        Ok(Some(match opcode {
            ADDRESS => message.target,
            CALLER => message.caller,
            CALLVALUE => message.value,
            CHAINID => message.chain,
            CALLDATASIZE => graph.number(message.input.len() as u64),
            CODESIZE => graph.number(code.len() as u64),
            RETURNDATASIZE => graph.number(frame.returned.len() as u64),
            MSIZE => graph.number(frame.memory.len() as u64),
            COINBASE => graph.constant(self.facts.env.coinbase.into_word().into()),
            BASEFEE => graph.number(self.facts.env.base_fee),
            GASLIMIT => graph.number(self.facts.env.gas_limit),
            ORIGIN => self.origin(message),
            GASPRICE => self.input(Input::GasPrice),
            TIMESTAMP => self.input(Input::Timestamp),
            NUMBER => self.input(Input::Number),
            DIFFICULTY => self.input(Input::Prevrandao),
            GAS => *frame.last_gas.insert(frame.meter.remaining(graph)),
            CALLDATALOAD => {
                let [offset] = frame.cursor.pop()?;
                let offset: usize = graph.pin(offset).saturating_to();
                let byte =
                    |at: usize| message.input.get(offset.saturating_add(at)).copied().unwrap_or(Byte::ZERO);
                graph.assemble(array::from_fn(byte))
            }
            MLOAD => {
                let [offset] = frame.cursor.pop()?;
                let range = frame.sized(graph, offset, 32)?;
                graph.assemble(array::from_fn(|at| frame.memory[range.start + at]))
            }
            KECCAK256 => {
                let range = frame.pop_range(graph)?;
                frame.meter.charge(COSTS.keccak256_cost(range.len()));
                graph.keccak(&frame.memory[range])
            }
            SLOAD => {
                let [slot] = frame.cursor.pop()?;
                self.world.sload(graph, &mut frame.meter, [message.chain, message.target, slot])?
            }
            TLOAD => {
                let [slot] = frame.cursor.pop()?;
                self.world.tload(graph, [message.chain, message.target, slot])?
            }
            SELFBALANCE => {
                let account = self.account(message.chain, message.target)?;
                self.balance(account)
            }
            BALANCE | EXTCODESIZE => {
                let [address] = frame.cursor.pop()?;
                let address = graph.address(address);
                self.inspect(&mut frame.meter, message.chain, address, opcode)?
            }
            _ => return self.statement(frame, code, opcode).map(|()| None),
        }))
    }

    /// Executes an instruction that pushes nothing.
    fn statement(&mut self, frame: &mut Frame, code: &Bytecode, opcode: u8) -> Result<(), Unsupported> {
        let message = frame.message;
        let graph = &mut self.graph;
        match opcode {
            MSTORE | MSTORE8 => {
                let [offset, value] = frame.cursor.pop()?;
                let range = frame.sized(graph, offset, if opcode == MSTORE { 32 } else { 1 })?;
                frame.memory[range.clone()].copy_from_slice(&graph.node(value).bytes[32 - range.len()..]);
            }
            MCOPY => {
                let [to, from, len] = frame.cursor.pop()?;
                let (to, from) = (frame.range(graph, to, len)?, frame.range(graph, from, len)?);
                frame.meter.charge(COSTS.mcopy_cost(from.len()));
                frame.memory.copy_within(from, to.start);
            }
            CALLDATACOPY => frame.copy(graph, |at| message.input.get(at).copied())?,
            CODECOPY => {
                frame.copy(graph, |at| code.original_byte_slice().get(at).copied().map(Byte::Const))?
            }
            RETURNDATACOPY => {
                let end = graph.pin(frame.cursor.peek(1)?).saturating_add(graph.pin(frame.cursor.peek(2)?));
                if end > U256::from(frame.returned.len()) {
                    return Err(Unsupported::Halt);
                }
                let returned = std::mem::take(&mut frame.returned);
                frame.copy(graph, |at| returned.get(at).copied())?;
                frame.returned = returned;
            }
            SSTORE => {
                let [slot, value] = frame.cursor.pop()?;
                self.sstore(&mut frame.meter, [message.chain, message.target, slot], value)?;
            }
            TSTORE => {
                let [slot, value] = frame.cursor.pop()?;
                self.world.tstore(graph, [message.chain, message.target, slot], value)?;
            }
            LOG0..=LOG4 => {
                let range = frame.pop_range(graph)?;
                frame.meter.charge(COSTS.log_cost(opcode - LOG0, range.len() as u64));
                let topics = (LOG0..opcode).map(|_| frame.cursor.pop().map(|[topic]| topic));
                let topics = topics.collect::<Result<_, _>>()?;
                let data = graph.template(&frame.memory[range]);
                self.world
                    .log(graph, LogShape { chain: message.chain, address: message.target, topics, data });
            }
            _ => return Err(Unsupported::Instruction(opcode)),
        }
        Ok(())
    }
}
