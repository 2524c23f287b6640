//! The instructions that touch only the stack and the program counter, and the merging of branches made of them.

use super::{
    Unsupported,
    budget::STEP,
    graph::{Graph, ZERO},
};
use crate::program::{COSTS, Pure, Reg, SPEC};
use alloy_primitives::U256;
use revm::{
    bytecode::{Bytecode, opcode::*},
    interpreter::{STACK_LIMIT, instructions::gas_table_spec},
};

/// What each instruction costs before any dynamic part.
pub const BASE_COST: [u16; 256] = gas_table_spec(SPEC);
/// How many instructions each arm of a branch is followed for in search of the place where they meet.
const ARM_STEPS: usize = 48;
/// And in search of a revert.
const REVERT_STEPS: usize = 256;

/// A place in a frame's code, with its stack.
#[derive(Clone, Default)]
pub struct Cursor {
    pub pc: usize,
    pub stack: Vec<Reg>,
    /// Gas that [`Cursor::step`] has spent and the frame's meter has not yet taken.
    pub gas: u64,
}

impl Cursor {
    pub fn opcode(&self, code: &Bytecode) -> u8 {
        code.original_byte_slice().get(self.pc).copied().unwrap_or(STOP)
    }

    pub fn pop<const N: usize>(&mut self) -> Result<[Reg; N], Unsupported> {
        let mut popped = [ZERO; N];
        for reg in &mut popped {
            *reg = self.stack.pop().ok_or(Unsupported::Halt)?;
        }
        Ok(popped)
    }

    pub fn push(&mut self, reg: Reg) -> Result<(), Unsupported> {
        self.stack.push(reg);
        if self.stack.len() > STACK_LIMIT { Err(Unsupported::Halt) } else { Ok(()) }
    }

    pub fn peek(&self, depth: usize) -> Result<Reg, Unsupported> {
        self.stack.iter().rev().nth(depth).copied().ok_or(Unsupported::Halt)
    }

    /// Executes the next instruction, unless it needs a guard or anything outside the cursor. Returns whether it did.
    pub fn step(&mut self, graph: &mut Graph, code: &Bytecode) -> Result<bool, Unsupported> {
        graph.budget.spend(STEP);
        let opcode = self.opcode(code);
        let mut next = self.pc + 1;
        match opcode {
            PUSH0..=PUSH32 => {
                let len = usize::from(opcode - PUSH0);
                let immediate = code.original_byte_slice().get(next..next + len).ok_or(Unsupported::Halt)?;
                self.push(graph.constant(U256::from_be_slice(immediate)))?;
                next += len;
            }
            DUP1..=DUP16 => self.push(self.peek(usize::from(opcode - DUP1))?)?,
            SWAP1..=SWAP16 => {
                let depth = usize::from(opcode - SWAP1) + 1;
                self.peek(depth)?;
                let top = self.stack.len() - 1;
                self.stack.swap(top, top - depth);
            }
            POP => drop(self.pop::<1>()?),
            JUMPDEST => {}
            PC => self.push(graph.number(self.pc as u64))?,
            JUMP | JUMPI => {
                let taken = if opcode == JUMP { Some(true) } else { graph.known_truth(self.peek(1)?) };
                let (Some(target), Some(taken)) = (graph.known(self.peek(0)?), taken) else {
                    return Ok(false);
                };
                self.stack.truncate(self.stack.len() - if opcode == JUMP { 1 } else { 2 });
                if taken {
                    next = destination(code, target)?;
                }
            }
            EXP => {
                let Some(exponent) = graph.known(self.peek(1)?) else { return Ok(false) };
                self.gas += COSTS.exp_cost(exponent);
                self.compute(graph, Pure::Exp, false)?;
            }
            _ => {
                let Some(pure) = pure(opcode) else { return Ok(false) };
                self.compute(graph, pure, matches!(opcode, GT | SGT))?;
            }
        }
        self.gas += u64::from(BASE_COST[usize::from(opcode)]);
        self.pc = next;
        Ok(true)
    }

    /// At a JUMPI whose arms meet again having touched only the stack, takes both arms at once, so that the
    /// program needs no guard. Returns the gas that depends on the condition.
    pub fn merge(&mut self, graph: &mut Graph, code: &Bytecode) -> Option<Reg> {
        graph.budget.spend(self.stack.len());
        let mut fork = self.clone();
        let [target, condition] = fork.pop().ok()?;
        fork.gas += u64::from(BASE_COST[usize::from(JUMPI)]);
        let target = destination(code, graph.known(target)?).ok()?;
        let if_taken = Self { pc: target, ..fork.clone() }.landings(graph, code);
        let if_not = Self { pc: fork.pc + 1, ..fork }.landings(graph, code);
        let (taken, not) = if_taken.iter().find_map(|taken| {
            let meets = |not: &&Self| not.pc == taken.pc && not.stack.len() == taken.stack.len();
            Some((taken, if_not.iter().find(meets)?))
        })?;
        let pairs = taken.stack.iter().zip(&not.stack);
        // `&&` and `||` feed a branch that needs a guard anyway, and two guards cost less than merging.
        if pairs.clone().next_back().is_some_and(|(a, b)| a != b && graph.bits(*a).max(graph.bits(*b)) <= 1) {
            return None;
        }
        self.stack = pairs.map(|(taken, not)| graph.apply(Pure::Select, [condition, *taken, *not])).collect();
        self.pc = taken.pc;
        self.gas = taken.gas.min(not.gas);
        let [taken, not] = [taken, not].map(|arm| graph.number(arm.gas - self.gas));
        Some(graph.apply(Pure::Select, [condition, taken, not]))
    }

    /// Whether both ways from this JUMPI go on. Most branches are checks, of which one arm only reverts.
    pub fn is_fork(&self, graph: &mut Graph, code: &Bytecode) -> bool {
        graph.budget.spend(REVERT_STEPS);
        let target = self.peek(0).and_then(|target| destination(code, graph.value(target)));
        target.is_ok_and(|target| [target, self.pc + 1].iter().all(|pc| surely_reverts(code, *pc).is_none()))
    }

    /// The cursor at each jump destination that it reaches without a guard.
    fn landings(mut self, graph: &mut Graph, code: &Bytecode) -> Vec<Self> {
        let mut landings = Vec::new();
        for _ in 0..ARM_STEPS {
            if self.opcode(code) == JUMPDEST {
                landings.push(self.clone());
            }
            if self.step(graph, code) != Ok(true) {
                break;
            }
        }
        landings
    }

    fn compute(&mut self, graph: &mut Graph, pure: Pure, flipped: bool) -> Result<(), Unsupported> {
        let mut args = [ZERO; 3];
        for arg in &mut args[..pure.arity()] {
            [*arg] = self.pop()?;
        }
        if flipped {
            args.swap(0, 1);
        }
        self.push(graph.apply(pure, args))
    }
}

pub fn destination(code: &Bytecode, target: U256) -> Result<usize, Unsupported> {
    let target = target.saturating_to();
    let valid = code.legacy_jump_table().is_some_and(|table| table.is_valid(target));
    valid.then_some(target).ok_or(Unsupported::Halt)
}

/// Follows the jumps to addresses that are pushed on the way, as far as the next branch.
fn surely_reverts(code: &Bytecode, mut pc: usize) -> Option<()> {
    let (bytes, mut stack) = (code.original_byte_slice(), vec![None; REVERT_STEPS]);
    for _ in 0..REVERT_STEPS {
        let opcode = *bytes.get(pc)?;
        let (info, top) = (OpCode::info_by_op(opcode)?, stack.len().checked_sub(1)?);
        let immediate = bytes.get(pc + 1..pc + 1 + usize::from(info.immediate_size()))?;
        pc += 1 + immediate.len();
        match opcode {
            REVERT | INVALID => return Some(()),
            JUMPI | STOP | RETURN | SELFDESTRUCT => return None,
            JUMP => pc = stack.pop()??,
            PUSH0..=PUSH32 => stack.push(Some(U256::from_be_slice(immediate).saturating_to())),
            DUP1..=DUP16 => stack.push(stack[top.checked_sub(usize::from(opcode - DUP1))?]),
            SWAP1..=SWAP16 => stack.swap(top, top.checked_sub(usize::from(opcode - SWAP1) + 1)?),
            _ => {
                stack.truncate(stack.len().checked_sub(info.inputs().into())?);
                stack.extend((0..info.outputs()).map(|_| None));
            }
        }
    }
    None
}

fn pure(opcode: u8) -> Option<Pure> {
    Some(match opcode {
        ADD => Pure::Add,
        MUL => Pure::Mul,
        SUB => Pure::Sub,
        DIV => Pure::Div,
        SDIV => Pure::SDiv,
        MOD => Pure::Mod,
        SMOD => Pure::SMod,
        ADDMOD => Pure::AddMod,
        MULMOD => Pure::MulMod,
        SIGNEXTEND => Pure::SignExtend,
        LT | GT => Pure::Lt,
        SLT | SGT => Pure::SLt,
        EQ => Pure::Eq,
        ISZERO => Pure::IsZero,
        AND => Pure::And,
        OR => Pure::Or,
        XOR => Pure::Xor,
        NOT => Pure::Not,
        BYTE => Pure::Byte,
        SHL => Pure::Shl,
        SHR => Pure::Shr,
        SAR => Pure::Sar,
        CLZ => Pure::Clz,
        _ => return None,
    })
}
