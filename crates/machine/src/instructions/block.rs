//! A stretch of code with one entry, in terms of registers. Pushes, copies, swaps and most jumps are gone from it.
//!
//! The stack's bounds are checked once, on entry. Fixed costs are paid late: before each instruction that revm does,
//! and at the exit. Nothing else can fail or be seen outside the frame, so a frame that runs out of gas does so with
//! the same reads, and for the same reason, as it would step by step.

use super::{Flow, execute, pay};
use crate::{division, host::World};
use alloy_primitives::U256;
use revm::{
    bytecode::opcode::*,
    interpreter::{InstructionResult, Interpreter, STACK_LIMIT, Stack, interpreter_types::Jumps as _},
};

/// First the words from the top of the stack down, then results, and from [`FIRST_CONSTANT`] on a program's constants.
pub(super) type Register = u16;
pub(super) const MOST_INPUTS: usize = 32;
pub(super) const FIRST_CONSTANT: usize = 256;

pub(super) struct Block {
    /// How many words it reads from the stack.
    pub inputs: usize,
    /// The most by which its instructions would raise the stack.
    pub growth: usize,
    pub ops: Box<[Op]>,
    /// Those that branches name, and then the one after the last op.
    pub exits: Box<[Exit]>,
}

/// An instruction with at most two operands and one result.
///
/// A JUMPI takes the exit numbered `b` if `a` is not zero, and a JUMP does so if it is zero.
#[derive(Clone, Copy)]
pub(super) struct Op {
    pub opcode: u8,
    pub result: u8,
    pub a: Register,
    pub b: Register,
    /// The fixed costs from the block's entry up to and including this instruction.
    pub gas: u16,
}

pub(super) struct Exit {
    /// The fixed costs from the block's entry.
    pub gas: u16,
    /// It takes so many words off the stack that the block began with, and then pushes these.
    pub dropped: u8,
    pub pushed: Box<[Register]>,
    pub to: Target,
}

#[derive(Clone, Copy)]
pub(super) enum Target {
    /// The start of an instruction.
    Pc(u32),
    /// It may be no valid destination.
    Jump(Register),
}

/// The instructions that depend only on their operands, and are common enough to do here.
#[inline(always)]
pub(super) fn compute(opcode: u8, a: U256, b: U256) -> Option<U256> {
    const SIGN: U256 = U256::from_limbs([0, 0, 0, 1 << 63]);
    let shift = || a.saturating_to::<usize>();
    Some(match opcode {
        ADD => a.wrapping_add(b),
        MUL => a.wrapping_mul(b),
        SUB => a.wrapping_sub(b),
        DIV | MOD | SDIV | SMOD => divide(opcode, &a, &b),
        SIGNEXTEND => {
            let spare = 248 - 8 * shift().min(31);
            (b << spare).arithmetic_shr(spare)
        }
        SAR => b.arithmetic_shr(shift().min(255)),
        LT => U256::from(a < b),
        GT => U256::from(a > b),
        SLT => U256::from(a ^ SIGN < b ^ SIGN),
        SGT => U256::from(a ^ SIGN > b ^ SIGN),
        EQ => U256::from(is_zero(a ^ b)),
        ISZERO => U256::from(is_zero(a)),
        AND => a & b,
        OR => a | b,
        XOR => a ^ b,
        NOT => !a,
        SHL => b.wrapping_shl(shift()),
        SHR => b.wrapping_shr(shift()),
        _ => return None,
    })
}

#[inline(never)]
fn divide(opcode: u8, a: &U256, b: &U256) -> U256 {
    let (quotient, remainder) =
        if matches!(opcode, DIV | MOD) { division::unsigned(a, b) } else { division::signed(a, b) };
    if matches!(opcode, DIV | SDIV) { quotient } else { remainder }
}

/// Limb by limb, since a wider load would wait for the stores of a result.
#[inline(always)]
fn is_zero(word: U256) -> bool {
    let [a, b, c, d] = word.into_limbs();
    a | b | c | d == 0
}

impl Block {
    /// Whether none of its instructions can find the stack too low or too high. Those that revm does need room for
    /// two operands and a result.
    #[inline(always)]
    pub fn fits(&self, stack: &Stack) -> bool {
        self.inputs <= stack.len() && stack.len() + self.growth + 3 <= STACK_LIMIT
    }

    #[inline(always)]
    pub fn run(&self, registers: &mut [U256], interpreter: &mut Interpreter, world: &mut World) -> Flow {
        for (register, word) in registers[..self.inputs].iter_mut().zip(interpreter.stack.data().iter().rev())
        {
            *register = *word;
        }
        let (mut paid, mut exit) = (0, self.exits.len() - 1);
        for op in &self.ops {
            let (a, b, result) = (usize::from(op.a), usize::from(op.b), usize::from(op.result));
            // One arm for each opcode, so that there is one choice to make.
            macro_rules! dispatch {
                ($($pure:ident)*; $($arms:tt)*) => {
                    match op.opcode {
                        $($pure => {
                            registers[result] = compute($pure, registers[a], registers[b]).expect("it is pure");
                            continue;
                        })*
                        $($arms)*
                    }
                };
            }
            dispatch! {
                ADD MUL SUB DIV MOD SDIV SMOD SIGNEXTEND LT GT SLT SGT EQ ISZERO AND OR XOR NOT SHL SHR SAR;
                JUMPI => if is_zero(registers[a]) { continue } else { exit = b; break },
                JUMP => if is_zero(registers[a]) { exit = b; break } else { continue },
                MLOAD => if let Some(word) = word_at(&mut interpreter.memory.context_memory_mut(), registers[a]) {
                    registers[result] = U256::from_be_bytes(*word);
                    continue;
                },
                MSTORE => if let Some(word) = word_at(&mut interpreter.memory.context_memory_mut(), registers[a]) {
                    *word = registers[b].to_be_bytes();
                    continue;
                },
                _ => {}
            }
            pay(interpreter, (op.gas - paid).into())?;
            paid = op.gas;
            op.leave_to_revm(registers, interpreter, world)?;
        }
        let exit = &self.exits[exit];
        pay(interpreter, (exit.gas - paid).into())?;
        exit.take(registers, interpreter)
    }
}

/// `None` if memory would have to grow.
#[inline(always)]
fn word_at(memory: &mut [u8], offset: U256) -> Option<&mut [u8; 32]> {
    memory.get_mut(usize::try_from(offset).ok()?..)?.first_chunk_mut()
}

impl Op {
    #[inline(never)]
    fn leave_to_revm(self, registers: &mut [U256], interpreter: &mut Interpreter, world: &mut World) -> Flow {
        // Whatever it does not pop lies under its result.
        let height = interpreter.stack.len();
        interpreter.stack.data_mut().extend([self.b, self.a].map(|operand| registers[usize::from(operand)]));
        execute(self.opcode, interpreter, world)?;
        let stack = interpreter.stack.data_mut();
        registers[usize::from(self.result)] = stack.last().copied().unwrap_or_default();
        stack.truncate(height);
        Ok(())
    }
}

impl Exit {
    #[inline(always)]
    fn take(&self, registers: &[U256], interpreter: &mut Interpreter) -> Flow {
        let stack = interpreter.stack.data_mut();
        stack.truncate(stack.len() - usize::from(self.dropped));
        stack.extend(self.pushed.iter().map(|&register| registers[usize::from(register)]));
        let pc = match self.to {
            Target::Pc(pc) => pc as usize,
            Target::Jump(register) => {
                let pc = registers[usize::from(register)].saturating_to();
                interpreter
                    .bytecode
                    .is_valid_legacy_jump(pc)
                    .then_some(pc)
                    .ok_or(InstructionResult::InvalidJump)?
            }
        };
        interpreter.bytecode.absolute_jump(pc);
        Ok(())
    }
}
