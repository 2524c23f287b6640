//! Runs one frame's code on nodes.

use super::{
    Tracer, Unsupported,
    budget::STEP,
    call::{Callee, Ending, Message},
    cursor::{BASE_COST, Cursor},
    graph::{Graph, ONE, ZERO},
    memory::{Memory, Returned, Span, padded},
    meter::Meter,
    world::World,
};
use crate::program::{Byte, COSTS, Input, LogShape, Pure, Reg};
use alloy_primitives::{B256, Bytes};
use flotilla_protocol::CallOutcome;
use quick_cache::sync::Cache;
use revm::bytecode::{Bytecode, opcode::*};
use std::{array, convert::Infallible, sync::LazyLock};

/// In a frame with joins, a trace passes this many forks. It ends at the next, or at any branch after this many steps.
const FORKS: usize = 2;
const STEPS_BETWEEN_JOINS: usize = 4000;

/// Recent code with its jump destinations, by its hash.
static ANALYSED: LazyLock<Cache<B256, Bytecode>> = LazyLock::new(|| Cache::new(256));

pub struct Frame<'a> {
    pub message: &'a Message,
    pub cursor: Cursor,
    pub meter: Meter,
    pub memory: Memory,
    pub returned: Returned,
    /// How many this trace has passed.
    forks: usize,
    /// What GAS last pushed. A call that asks for it asks for at least all that is left.
    pub last_gas: Option<Reg>,
}

impl<'a> Frame<'a> {
    pub fn new(message: &'a Message, memory: Memory) -> Self {
        let (cursor, meter, returned) =
            (Cursor::default(), Meter::new(message.gas), Returned::Traced(Vec::new()));
        Self { message, cursor, meter, memory, returned, forks: 0, last_gas: None }
    }

    fn sized(&mut self, graph: &mut Graph, offset: Reg, len: u64) -> Result<Span, Unsupported> {
        let len = graph.number(len);
        self.span(graph, offset, len)
    }

    fn pop_bytes(&mut self, graph: &mut Graph) -> Result<Vec<Byte>, Unsupported> {
        let [offset, len] = self.cursor.pop()?;
        let span = self.span(graph, offset, len)?;
        self.read(graph, span)
    }

    /// Does an instruction that copies to memory from the input, some code, the last output or memory.
    fn copy(&mut self, graph: &mut Graph, code: &[u8], opcode: u8) -> Result<(), Unsupported> {
        let [to, from, len] = self.cursor.pop()?;
        let to = self.span(graph, to, len)?;
        self.meter.charge(if opcode == MCOPY { COSTS.mcopy_cost(to.len) } else { COSTS.copy_cost(to.len) });
        let bytes = match opcode {
            CALLDATACOPY => self.input(graph, from, to.len)?,
            RETURNDATACOPY => self.returned(graph, from, to.len)?,
            CODECOPY | EXTCODECOPY => {
                let code = code.iter().skip(graph.pin(from).saturating_to());
                padded(code.copied().map(Byte::Const), to.len)
            }
            _ => self.span(graph, from, len).and_then(|from| self.read(graph, from))?,
        };
        self.write(graph, to, &bytes)
    }
}

impl<W: World> Tracer<'_, W> {
    pub(super) fn analyse(&mut self, Callee { code_hash, code, .. }: &Callee) -> Bytecode {
        self.graph.budget.spend(code.len() / STEP);
        let Ok(code) = ANALYSED.get_or_insert_with(code_hash, || {
            Ok::<_, Infallible>(Bytecode::new_legacy(Bytes::copy_from_slice(code)))
        });
        code
    }

    pub(super) fn run_code(&mut self, message: &Message, callee: &Callee) -> Result<Ending, Unsupported> {
        let code = self.analyse(callee);
        // A selector chooses the path, so it is better checked once than compared with every function's.
        let selector = message.input.iter().take(4);
        self.graph.structural.extend(selector.filter_map(|byte| byte.as_calldata()));
        let ending = self.run_frame(&mut Frame::new(message, Memory::Traced(Vec::new())), &code)?;
        Ok(ending.expect("the frame has no joins"))
    }

    /// `None` if it has stopped before a JUMPI, which is to be a join.
    pub(super) fn run_frame(
        &mut self,
        frame: &mut Frame,
        code: &Bytecode,
    ) -> Result<Option<Ending>, Unsupported> {
        loop {
            self.count_step()?;
            if self.steps > STEPS_BETWEEN_JOINS && frame.has_joins() && frame.cursor.opcode(code) == JUMPI {
                return Ok(None);
            }
            if frame.cursor.step(&mut self.graph, code)? {
                continue;
            }
            frame.meter.charge(std::mem::take(&mut frame.cursor.gas));
            let opcode = frame.cursor.opcode(code);
            if matches!(opcode, GAS | SSTORE | STOP | INVALID) {
                frame.pay_for_memory(&mut self.graph)?;
            }
            match opcode {
                // These only settle what stopped the cursor, which then executes the instruction.
                JUMP | JUMPI => {
                    if !self.settle_jump(frame, code)? {
                        return Ok(None);
                    }
                }
                EXP if !frame.has_joins() => drop(self.graph.pin(frame.cursor.peek(1)?)),
                STOP | RETURN | REVERT => {
                    let output =
                        if opcode == STOP { Vec::new() } else { frame.pop_bytes(&mut self.graph)? };
                    frame.pay_for_memory(&mut self.graph)?;
                    let outcome = if opcode == REVERT { CallOutcome::Failure } else { CallOutcome::Success };
                    return self.end(outcome, output, frame.meter).map(Some);
                }
                INVALID if W::HAS_HALTS => {
                    frame.meter.require(&mut self.graph, 0)?;
                    let meter = Meter::having_spent(frame.message.gas, frame.message.gas, ZERO);
                    return Ok(Some(Ending { outcome: CallOutcome::Failure, output: Vec::new(), meter }));
                }
                CALL | DELEGATECALL | STATICCALL => {
                    frame.meter.charge(BASE_COST[usize::from(opcode)].into());
                    match self.call_instruction(frame, opcode)? {
                        outcome @ CallOutcome::Undeclared => {
                            let Returned::Traced(output) = &frame.returned else {
                                unreachable!("it has just returned")
                            };
                            return self.end(outcome, output.clone(), frame.meter).map(Some);
                        }
                        outcome => {
                            frame.cursor.push(if outcome == CallOutcome::Success { ONE } else { ZERO })?
                        }
                    }
                    frame.cursor.pc += 1;
                }
                _ => {
                    frame.meter.charge(BASE_COST[usize::from(opcode)].into());
                    if let Some(result) = self.instruction(frame, code, opcode)? {
                        frame.cursor.push(result)?;
                    }
                    frame.cursor.pc += 1;
                }
            }
        }
    }

    /// Says whether the trace goes on past it.
    fn settle_jump(&mut self, frame: &mut Frame, code: &Bytecode) -> Result<bool, Unsupported> {
        let graph = &mut self.graph;
        graph.pin(frame.cursor.peek(0)?);
        if frame.cursor.opcode(code) == JUMP || graph.known_truth(frame.cursor.peek(1)?).is_some() {
            return Ok(true);
        }
        if let Some(gas) = self.merge_branches.then(|| frame.cursor.merge(graph, code)).flatten() {
            frame.meter.charge_node(graph, gas);
            return Ok(true);
        }
        frame.forks += usize::from(frame.has_joins() && frame.cursor.is_fork(graph, code));
        if frame.forks <= FORKS {
            graph.truth(frame.cursor.peek(1)?);
        }
        Ok(frame.forks <= FORKS)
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
            RETURNDATASIZE => frame.returned_size(graph)?,
            MSIZE => frame.memory_size(graph)?,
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
                let bytes = frame.input(graph, offset, 32)?;
                graph.assemble(array::from_fn(|at| bytes[at]))
            }
            MLOAD => {
                let [offset] = frame.cursor.pop()?;
                let bytes = frame.sized(graph, offset, 32).and_then(|span| frame.read(graph, span))?;
                graph.assemble(array::from_fn(|at| bytes[at]))
            }
            KECCAK256 => {
                let bytes = frame.pop_bytes(graph)?;
                frame.meter.charge(COSTS.keccak256_cost(bytes.len()));
                W::keccak(graph, &bytes)
            }
            // Each byte of the exponent is paid for.
            EXP => {
                let [base, exponent] = frame.cursor.pop()?;
                let [rounded, three, price] =
                    [256 + 7, 3, COSTS.exp_cost(graph.value(ONE))].map(|it| graph.number(it));
                let zeros = graph.unary(Pure::Clz, exponent);
                let bits = graph.binary(Pure::SubGas, rounded, zeros);
                let bytes = graph.binary(Pure::Shr, three, bits);
                let gas = graph.binary(Pure::Mul, bytes, price);
                frame.meter.charge_node(graph, gas);
                graph.binary(Pure::Exp, base, exponent)
            }
            SLOAD => {
                let [slot] = frame.cursor.pop()?;
                self.world.sload(graph, &mut frame.meter, [message.chain, message.target, slot])?
            }
            TLOAD => {
                let [slot] = frame.cursor.pop()?;
                self.world.tload(graph, [message.chain, message.target, slot])?
            }
            BLOCKHASH => {
                let [number] = frame.cursor.pop()?;
                self.world.block_hash(graph, message.chain, number)?
            }
            SELFBALANCE => {
                let account = self.account(message.chain, message.target)?;
                self.balance(account)
            }
            BALANCE | EXTCODESIZE | EXTCODEHASH => {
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
                let span = frame.sized(graph, offset, if opcode == MSTORE { 32 } else { 1 })?;
                let bytes = graph.node(value).bytes;
                frame.write(graph, span, &bytes[32 - span.len..])?;
            }
            MCOPY | CALLDATACOPY | CODECOPY | RETURNDATACOPY => {
                frame.copy(graph, code.original_byte_slice(), opcode)?
            }
            EXTCODECOPY => {
                let [address] = frame.cursor.pop()?;
                let address = graph.address(address);
                let account = self.visit(&mut frame.meter, message.chain, address)?;
                let (_, code) = self.code(account)?;
                frame.copy(&mut self.graph, &code, opcode)?;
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
                let data = frame.pop_bytes(graph)?;
                frame.meter.charge(COSTS.log_cost(opcode - LOG0, data.len() as u64));
                let topics = (LOG0..opcode).map(|_| frame.cursor.pop().map(|[topic]| topic));
                let topics = topics.collect::<Result<_, _>>()?;
                let data = graph.template(&data);
                self.world
                    .log(graph, LogShape { chain: message.chain, address: message.target, topics, data });
            }
            _ => return Err(Unsupported::Instruction(opcode)),
        }
        Ok(())
    }
}
