//! Makes a [`Block`] by following code with a stack of registers. It looks at nothing but the code.

use super::{
    STATIC_GAS,
    block::{Block, Exit, FIRST_CONSTANT, MOST_INPUTS, Op, Register, Target, compute},
    programs::Registers,
};
use alloy_primitives::U256;
use revm::bytecode::{Bytecode, opcode::*};

/// Each may need a register for its result.
pub(super) const MOST_INSTRUCTIONS: usize = FIRST_CONSTANT - MOST_INPUTS;
/// After so many, a block ends at the next JUMPDEST, where other paths may share the one that follows.
const ENOUGH_INSTRUCTIONS: usize = 160;
/// How many instructions after a branch are searched for a revert.
const LOOKAHEAD: usize = 40;
/// A block is not interrupted, so each of its instructions must be quick.
const MOST_HASHED_BYTES: u64 = 136;

struct Translator<'a> {
    code: &'a Bytecode,
    registers: &'a mut Registers,
    pc: usize,
    /// The top of the stack, down to the deepest word that has been used.
    stack: Vec<Register>,
    inputs: usize,
    growth: usize,
    gas: u16,
    ops: Vec<Op>,
    exits: Vec<Exit>,
    looked_ahead: usize,
}

/// The block that starts at `pc`, if the instruction there can be in one, and how many instructions were read.
pub(super) fn translate(code: &Bytecode, pc: usize, registers: &mut Registers) -> (Option<Block>, usize) {
    let (stack, ops, exits) = Default::default();
    let mut translator =
        Translator { code, registers, pc, stack, inputs: 0, growth: 0, gas: 0, ops, exits, looked_ahead: 0 };
    let mut count = 0;
    let to = loop {
        let opcode = code.bytes_slice()[translator.pc];
        let limit = if opcode == JUMPDEST { ENOUGH_INSTRUCTIONS } else { MOST_INSTRUCTIONS };
        let Some(info) =
            OpCode::info_by_op(opcode).filter(|&info| count < limit && translator.admits(opcode, info))
        else {
            break Target::Pc(translator.pc as u32);
        };
        count += 1;
        if let Some(to) = translator.add(opcode, info) {
            break to;
        }
    };
    let read = count + translator.looked_ahead;
    ((count > 0).then(|| translator.finish(to)), read)
}

fn is_pure(opcode: u8) -> bool {
    compute(opcode, U256::ZERO, U256::ZERO).is_some()
}

impl Translator<'_> {
    fn admits(&self, opcode: u8, info: OpCodeInfo) -> bool {
        let is_quick = match opcode {
            PUSH0..=SWAP16 | POP | JUMP | JUMPI | JUMPDEST | MLOAD | MSTORE | MSTORE8 => true,
            EXP | BYTE | SLOAD | SSTORE | TLOAD | TSTORE | GAS => true,
            ADDRESS | CALLER | CALLVALUE | CALLDATALOAD | CALLDATASIZE | RETURNDATASIZE | TIMESTAMP => true,
            KECCAK256 => {
                let length =
                    self.stack.iter().rev().nth(1).and_then(|&length| self.registers.constant(length));
                length.is_some_and(|length| length <= MOST_HASHED_BYTES)
            }
            _ => is_pure(opcode),
        };
        is_quick && self.inputs + usize::from(info.inputs()).saturating_sub(self.stack.len()) <= MOST_INPUTS
    }

    /// Gives where the block goes, if this ends it.
    fn add(&mut self, opcode: u8, info: OpCodeInfo) -> Option<Target> {
        while self.stack.len() < info.inputs().into() {
            self.stack.insert(0, self.inputs as Register);
            self.inputs += 1;
        }
        let (immediate, height) = (immediate(self.code, self.pc), self.stack.len());
        self.pc += 1 + immediate.len();
        self.gas += STATIC_GAS[usize::from(opcode)];
        match opcode {
            JUMPDEST => {}
            POP => _ = self.pop(),
            PUSH0..=PUSH32 => self.stack.push(self.registers.holding(U256::from_be_slice(immediate))),
            DUP1..=DUP16 => self.stack.push(self.stack[height - 1 - usize::from(opcode - DUP1)]),
            SWAP1..=SWAP16 => self.stack.swap(height - 1, height - 2 - usize::from(opcode - SWAP1)),
            JUMP => {
                let to = self.pop();
                return self.jump(to);
            }
            JUMPI => return self.branch(),
            _ => self.operate(opcode, info),
        }
        self.growth = self.growth.max(self.stack.len().saturating_sub(self.inputs));
        None
    }

    fn pop(&mut self) -> Register {
        self.stack.pop().expect("the instruction's inputs are there")
    }

    fn operate(&mut self, opcode: u8, info: OpCodeInfo) {
        let a = if info.inputs() > 0 { self.pop() } else { 0 };
        let b = if info.inputs() > 1 { self.pop() } else { a };
        let constants = self.registers.constant(a).zip(self.registers.constant(b));
        let result = match constants.and_then(|(a, b)| compute(opcode, a, b)) {
            Some(constant) => self.registers.holding(constant),
            None => self.emit(opcode, a, b),
        };
        self.stack.extend((info.outputs() > 0).then_some(result));
    }

    /// Each op has a register of its own, by its place.
    fn emit(&mut self, opcode: u8, a: Register, b: Register) -> Register {
        let result = (MOST_INPUTS + self.ops.len()) as u8;
        self.ops.push(Op { opcode, result, a, b, gas: self.gas });
        result.into()
    }

    fn target(&self, register: Register) -> Target {
        let pc = self.registers.constant(register).map(|pc| pc.saturating_to());
        pc.filter(|&pc| is_destination(self.code, pc))
            .map_or(Target::Jump(register), |pc| Target::Pc(pc as u32))
    }

    fn jump(&mut self, to: Register) -> Option<Target> {
        let Target::Pc(pc) = self.target(to) else { return Some(Target::Jump(to)) };
        self.pc = pc as usize;
        None
    }

    /// The block goes on after a JUMPI, unless only a revert follows. The other way is an exit.
    fn branch(&mut self) -> Option<Target> {
        let (to, mut condition) = (self.pop(), self.pop());
        if let Some(condition) = self.registers.constant(condition) {
            return if condition.is_zero() { None } else { self.jump(to) };
        }
        let (mut other_way, mut leaves_if_zero) = (self.target(to), false);
        if let Target::Pc(pc) = other_way
            && self.soon_reverts()
        {
            (other_way, leaves_if_zero) = (Target::Pc(self.pc as u32), true);
            self.pc = pc as usize;
        }
        let source = |register: Register| self.ops.get(usize::from(register).checked_sub(MOST_INPUTS)?);
        while let Some(negation) = source(condition).filter(|op| op.opcode == ISZERO) {
            (condition, leaves_if_zero) = (negation.a, !leaves_if_zero);
        }
        self.emit(if leaves_if_zero { JUMP } else { JUMPI }, condition, self.exits.len() as Register);
        self.exit(other_way);
        None
    }

    fn soon_reverts(&mut self) -> bool {
        let (mut pc, mut pushed) = (self.pc, None);
        for _ in 0..LOOKAHEAD {
            self.looked_ahead += 1;
            let Some(&opcode) = self.code.bytes_slice().get(pc) else { break };
            let immediate = immediate(self.code, pc);
            pc = match (opcode, pushed) {
                (REVERT | INVALID, _) => return true,
                (JUMP, Some(to)) => to,
                (JUMP | JUMPI | STOP | RETURN, _) => break,
                _ => pc + 1 + immediate.len(),
            };
            pushed = (!immediate.is_empty()).then(|| U256::from_be_slice(immediate).saturating_to());
        }
        false
    }

    fn exit(&mut self, to: Target) {
        let unmoved = (0..self.inputs as Register).rev().zip(&self.stack);
        let kept = unmoved.take_while(|(input, register)| input == *register).count();
        let (dropped, pushed) = ((self.inputs - kept) as u8, self.stack[kept..].into());
        self.exits.push(Exit { gas: self.gas, dropped, pushed, to });
    }

    /// Leaves out the arithmetic whose result nothing uses.
    fn finish(mut self, to: Target) -> Block {
        self.exit(to);
        let mut used = [false; FIRST_CONSTANT + 1];
        let place = |register: Register| usize::from(register).min(FIRST_CONSTANT);
        for Exit { pushed, to, .. } in &self.exits {
            pushed.iter().for_each(|&register| used[place(register)] = true);
            if let Target::Jump(register) = to {
                used[place(*register)] = true;
            }
        }
        self.ops.reverse();
        self.ops.retain(|op| {
            let is_needed = used[usize::from(op.result)] || !is_pure(op.opcode);
            used[place(op.a)] |= is_needed;
            used[place(op.b)] |= is_needed && !matches!(op.opcode, JUMP | JUMPI);
            is_needed
        });
        self.ops.reverse();
        Block { inputs: self.inputs, growth: self.growth, ops: self.ops.into(), exits: self.exits.into() }
    }
}

/// What the instruction at `pc` pushes. revm pads code, so that a real one is never cut short.
fn immediate(code: &Bytecode, pc: usize) -> &[u8] {
    match code.bytes_slice()[pc..] {
        [opcode @ PUSH1..=PUSH32, ref rest @ ..] => rest.get(..usize::from(opcode - PUSH0)).unwrap_or(rest),
        _ => &[],
    }
}

fn is_destination(code: &Bytecode, pc: usize) -> bool {
    code.legacy_jump_table().is_some_and(|table| table.is_valid(pc))
}
