//! The loop that runs a frame's instructions.
//!
//! Most run as part of a [`Block`](block::Block), which has the effect that they would have one by one. The rest are
//! revm's own, and so is whatever in a block needs more than arithmetic. Only KECCAK256 is replaced, by one that
//! remembers.

mod block;
mod programs;
#[cfg(test)]
mod tests;
mod translate;

pub(crate) use programs::Programs;

use crate::{budget::POLL_GAS, host::World};
use revm::{
    bytecode::opcode::KECCAK256,
    interpreter::{
        GasTable, InstructionContext, InstructionResult, Interpreter, InterpreterAction, instruction_table,
        instructions::gas_table_spec, interpreter::EthInterpreter, interpreter_types::Jumps as _,
    },
    primitives::hardfork::SpecId,
};

/// The same in every fork from Berlin to Osaka.
static STATIC_GAS: GasTable = gas_table_spec(SpecId::OSAKA);

/// Init code runs once, so blocks repay their translation only in a loop. It takes this many single steps first.
const INIT_STEPS: usize = 500;

/// An error ends the run, whether the frame has failed, finished or started another.
type Flow = Result<(), InstructionResult>;

/// Runs until the frame ends, or starts another. `None` if it has first spent [`POLL_GAS`].
pub(crate) fn run(
    interpreter: &mut Interpreter,
    world: &mut World,
    programs: &mut Programs,
    is_init_code: bool,
) -> Option<InterpreterAction> {
    let floor = interpreter.gas.remaining().saturating_sub(POLL_GAS);
    let result = 'ended: {
        for _ in 0..if is_init_code { INIT_STEPS } else { 0 } {
            if interpreter.gas.remaining() < floor {
                return None;
            }
            if let Err(result) = step(interpreter, world) {
                break 'ended result;
            }
        }
        run_blocks(interpreter, world, programs, floor)?
    };
    if interpreter.bytecode.action.is_none() {
        interpreter.halt(result);
    }
    Some(interpreter.take_next_action())
}

/// `None` if the gas falls below `floor` first.
fn run_blocks(
    interpreter: &mut Interpreter,
    world: &mut World,
    programs: &mut Programs,
    floor: u64,
) -> Option<InstructionResult> {
    let mut program = programs.of(&interpreter.bytecode);
    while interpreter.gas.remaining() >= floor {
        let flow = match program.block_at(interpreter.bytecode.pc()) {
            Some((block, registers)) if block.fits(&interpreter.stack) => {
                block.run(registers, interpreter, world)
            }
            _ => step(interpreter, world),
        };
        if let Err(result) = flow {
            return Some(result);
        }
    }
    None
}

fn step(interpreter: &mut Interpreter, world: &mut World) -> Flow {
    let opcode = interpreter.bytecode.opcode();
    interpreter.bytecode.relative_jump(1);
    pay(interpreter, STATIC_GAS[usize::from(opcode)].into())?;
    execute(opcode, interpreter, world)
}

/// Does an instruction whose fixed cost is paid.
#[inline(always)]
fn execute(opcode: u8, interpreter: &mut Interpreter, host: &mut World) -> Flow {
    if opcode == KECCAK256 {
        return keccak256(interpreter, host);
    }
    let table = const { &instruction_table::<EthInterpreter, World>() };
    table[usize::from(opcode)].execute(InstructionContext { interpreter, host })
}

#[inline(always)]
fn pay(interpreter: &mut Interpreter, gas: u64) -> Flow {
    if interpreter.gas.record_regular_cost(gas) { Ok(()) } else { Err(InstructionResult::OutOfGas) }
}

#[inline(never)]
fn keccak256(interpreter: &mut Interpreter, world: &mut World) -> Flow {
    let [offset, len] = interpreter.stack.popn().ok_or(InstructionResult::StackUnderflow)?;
    let size = |word| usize::try_from(word).or(Err(InstructionResult::InvalidOperandOOG));
    let len = size(len)?;
    pay(interpreter, world.fork.gas.keccak256_cost(len))?;
    let hash = if len == 0 {
        world.hashes.keccak(&[])
    } else {
        let offset = size(offset)?;
        interpreter.resize_memory(&world.fork.gas, offset, len)?;
        world.hashes.keccak(&interpreter.memory.slice_len(offset, len))
    };
    let fits = interpreter.stack.push(hash);
    debug_assert!(fits, "two words were popped");
    Ok(())
}
