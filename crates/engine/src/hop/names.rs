//! Names for a program's registers that mean the same in other programs.
//!
//! A register's value is an expression of the transaction and of the state before it. Its name is a number for that expression.

use crate::program::{Code, Op, Program, Pure, Template};
use alloy_primitives::U256;
use foldhash::{HashMap, quality::FixedState};
use smallvec::SmallVec;
use std::hash::BuildHasher;

pub type Name = u64;

/// The name of the guard that holds just when this one fails.
pub fn opposite(guard: Name) -> Name {
    guard ^ 1
}

#[derive(PartialEq, Eq, Hash)]
enum Expression {
    Constant(U256),
    Operation(Code, u16, SmallVec<[Name; 3]>),
    /// The template's own registers are all zero.
    Keccak(Template, SmallVec<[Name; 3]>),
}

/// Gives two registers the same name only if their expressions are the same.
#[derive(Default)]
pub struct Namer(HashMap<Expression, Name>);

impl Namer {
    /// By register.
    pub fn names(&mut self, program: &Program) -> Vec<Name> {
        names(program, |expression| {
            let next = self.0.len() as Name;
            *self.0.entry(expression).or_insert(next)
        })
    }
}

/// By register. They need no table, but can collide, so they may only guide a choice.
pub fn nicknames(program: &Program) -> Vec<Name> {
    names(program, |expression| FixedState::default().hash_one(expression))
}

fn names(program: &Program, mut number: impl FnMut(Expression) -> u64) -> Vec<Name> {
    let mut names = Vec::from_iter(program.constants.iter().map(|it| number(Expression::Constant(*it)) << 1));
    names.resize(program.registers().max(names.len()), 0);
    for op in &program.ops {
        let mut inputs = SmallVec::from_iter(sources(program, op).map(|reg| names[usize::from(reg)]));
        let (expression, is_opposite) = match op.code {
            Code::Keccak => {
                let mut template = program.hashed[usize::from(op.imm)].clone();
                template.visit(&mut |reg| *reg = 0);
                (Expression::Keccak(template, inputs), false)
            }
            Code::Calldata => (Expression::Operation(op.code, op.imm, inputs), false),
            Code::ExpectNonZero => (Expression::Operation(Code::ExpectZero, 0, inputs), true),
            Code::ExpectAtLeast => (Expression::Operation(Code::ExpectLess, 0, inputs), true),
            Code::Pure(
                Pure::Add | Pure::AddGas | Pure::Mul | Pure::Eq | Pure::And | Pure::Or | Pure::Xor,
            ) => {
                inputs.sort_unstable();
                (Expression::Operation(op.code, 0, inputs), false)
            }
            Code::Pure(_) | Code::Input(_) | Code::Open | Code::Observe(_) | Code::Listed => {
                (Expression::Operation(op.code, 0, inputs), false)
            }
            Code::ExpectZero | Code::ExpectLess | Code::ExpectEqual => {
                (Expression::Operation(op.code, 0, inputs), false)
            }
            other => unreachable!("no whole program has {other:?}"),
        };
        names[usize::from(op.out)] = number(expression) << 1 | Name::from(is_opposite);
    }
    names
}

/// Its inputs, or the registers of the key that it looks at.
pub fn sources(program: &Program, op: &Op) -> impl Iterator<Item = crate::program::Reg> {
    let key = matches!(op.code, Code::Observe(_) | Code::Listed)
        .then(|| program.accesses[usize::from(op.imm)].regs());
    program.inputs_of(op).chain(key.into_iter().flatten())
}
