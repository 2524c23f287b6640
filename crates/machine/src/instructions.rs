//! The loop that runs a frame's instructions.
//!
//! The instructions are revm's own. Its loop calls each through a pointer; this one names the common ones, so
//! that they are compiled in place. Only KECCAK256 is replaced, by one that remembers.

use crate::{budget::POLL_GAS, host::World};
use revm::{
    bytecode::opcode::*,
    interpreter::{
        GasTable, InstructionContext, InstructionResult, InstructionTable, Interpreter, InterpreterAction,
        instruction_table, instructions::gas_table_spec, interpreter::EthInterpreter,
        interpreter_types::Jumps as _,
    },
    primitives::hardfork::SpecId,
};

/// The same in every fork from Berlin to Osaka.
const STATIC_GAS: GasTable = gas_table_spec(SpecId::OSAKA);

/// Runs until the frame ends, or starts another. `None` if it has first spent [`POLL_GAS`].
pub(crate) fn run(interpreter: &mut Interpreter, world: &mut World) -> Option<InterpreterAction> {
    let floor = interpreter.gas.remaining().saturating_sub(POLL_GAS);
    let result = loop {
        if interpreter.gas.remaining() < floor {
            return None;
        }
        if let Err(result) = step(interpreter, world) {
            break result;
        }
    };
    if interpreter.bytecode.action.is_none() {
        interpreter.halt(result);
    }
    Some(interpreter.take_next_action())
}

#[inline(always)]
fn step(interpreter: &mut Interpreter, host: &mut World) -> Result<(), InstructionResult> {
    macro_rules! execute {
        ($opcode:ident) => {{
            begin(interpreter, $opcode)?;
            const { table()[$opcode as usize] }.execute(InstructionContext { interpreter, host })?
        }};
    }
    // Choosing among all opcodes is most of an instruction's cost, so the usual successors are tried first.
    macro_rules! if_next {
        ($opcode:ident $($then:block)?) => {
            if interpreter.bytecode.opcode() == $opcode {
                execute!($opcode);
                $($then)?
            }
        };
    }
    macro_rules! if_branch {
        () => {
            if_next!(PUSH2 { if_next!(JUMPI { if_next!(JUMPDEST) }) })
        };
    }
    macro_rules! dispatch {
        ($($opcode:ident $($then:block)?)*) => {
            match interpreter.bytecode.opcode() {
                $($opcode => {
                    execute!($opcode);
                    $($then)?
                })*
                KECCAK256 => keccak256(interpreter, host)?,
                _ => interpreter.step(const { &table() }, &STATIC_GAS, host)?,
            }
        };
    }
    dispatch! {
        PUSH2 { if_next!(JUMPI); if_next!(JUMP); if_next!(JUMPDEST) }
        JUMP { if_next!(JUMPDEST) }
        EQ { if_branch!() }
        ISZERO { if_branch!() }
        POP { if_next!(POP) }
        ADD MUL SUB LT GT SLT AND OR NOT SHL SHR MLOAD MSTORE JUMPI JUMPDEST
        PUSH0 PUSH1 PUSH3 PUSH4 PUSH20 PUSH32
        DUP1 DUP2 DUP3 DUP4 DUP5 DUP6 DUP7 DUP8 DUP9 DUP10 DUP11 DUP12
        SWAP1 SWAP2 SWAP3 SWAP4 SWAP5 SWAP6
    }
    Ok(())
}

const fn table<'a>() -> InstructionTable<EthInterpreter, World<'a>> {
    instruction_table()
}

/// Moves past the opcode and pays its fixed cost.
#[inline(always)]
fn begin(interpreter: &mut Interpreter, opcode: u8) -> Result<(), InstructionResult> {
    interpreter.bytecode.relative_jump(1);
    pay(interpreter, STATIC_GAS[usize::from(opcode)].into())
}

#[inline(always)]
fn pay(interpreter: &mut Interpreter, gas: u64) -> Result<(), InstructionResult> {
    if interpreter.gas.record_regular_cost(gas) { Ok(()) } else { Err(InstructionResult::OutOfGas) }
}

#[inline(never)]
fn keccak256(interpreter: &mut Interpreter, world: &mut World) -> Result<(), InstructionResult> {
    begin(interpreter, KECCAK256)?;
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
