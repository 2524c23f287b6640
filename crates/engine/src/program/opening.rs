//! Runs the preludes of several transactions in step. Their hashes then fill the lanes of a vector, and the memory of
//! all their keys is waited for at once.

use super::{Access, Code, Op, Program, Reg, Registers, Template, word_at};
use crate::facts::Facts;
use alloy_primitives::U256;
use flotilla_protocol::{Chain, KeccakBatch, Key};

/// A prelude with more registers, or that hashes more bytes, runs alone.
const MAX_REGISTERS: usize = 512;
const MAX_HASHED: usize = 16 << 10;

/// A prelude whose operations' registers come first, in their order. Programs that differ only later have equal ones.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Recipe {
    /// Each round needs the hashes of the one before.
    rounds: Vec<Vec<Op>>,
    hashed: Vec<Template>,
    /// Their registers follow the operations'.
    constants: Vec<U256>,
}

#[derive(Clone)]
pub struct Opening {
    pub recipe: Recipe,
    ops: usize,
    /// The recipe's, and then those that only keys need.
    constants: Vec<U256>,
    accesses: Vec<Access>,
}

impl Opening {
    pub fn new(program: &Program) -> Option<Self> {
        let ops = &program.ops[..program.prelude.ops];
        let mut constants: Vec<U256> = Vec::new();
        let rename = |constants: &mut Vec<U256>, reg: &mut Reg| {
            let at = program.constants.get(usize::from(*reg)).map(|value| {
                let known = constants.iter().position(|other| other == value);
                ops.len() + known.unwrap_or_else(|| (constants.len(), constants.push(*value)).0)
            });
            *reg = at
                .or_else(|| ops.iter().position(|op| op.out == *reg))
                .expect("a prelude needs only itself") as Reg;
        };
        if ops.len() > MAX_REGISTERS {
            return None;
        }
        // For each operation, the first round in which its result is there.
        let (mut recipe, mut ready) = (Recipe::default(), Vec::new());
        for (out, op) in (0..).zip(ops) {
            let (mut op, mut round) = (Op { out, ..*op }, 0);
            let mut visit = |reg: &mut Reg| {
                rename(&mut constants, reg);
                round = round.max(ready.get(usize::from(*reg)).copied().unwrap_or(0));
            };
            let (used, unused) = op.args.split_at_mut(op.code.arity());
            used.iter_mut().for_each(&mut visit);
            unused.fill(0);
            if op.code == Code::Keccak {
                let mut template = program.hashed[usize::from(op.imm)].clone();
                template.visit(&mut visit);
                op.imm = recipe.hashed.len() as u16;
                recipe.hashed.push(template);
            }
            ready.push(round + usize::from(op.code == Code::Keccak));
            recipe.rounds.resize(recipe.rounds.len().max(round + 1), Vec::new());
            recipe.rounds[round].push(op);
        }
        recipe.constants.clone_from(&constants);
        let mut accesses = program.prelude.accesses.clone();
        for Access { chain, address, slot, .. } in &mut accesses {
            [chain, address].into_iter().chain(slot).for_each(|reg| rename(&mut constants, reg));
        }
        let hashed: usize = recipe.hashed.iter().map(Template::len).sum();
        (ops.len() + constants.len() <= MAX_REGISTERS && hashed <= MAX_HASHED).then_some(Self {
            recipe,
            ops: ops.len(),
            constants,
            accesses,
        })
    }
}

/// One thread's tools.
#[derive(Default)]
pub struct Openings {
    regs: Registers,
    batch: KeccakBatch,
    /// Where the batch's hashes go.
    awaited: Vec<Reg>,
    /// Where each transaction's registers start.
    bases: Vec<Reg>,
    pub keys: Vec<(Chain, Key)>,
}

impl Openings {
    pub const MAX_TRANSACTIONS: usize = (1 << Reg::BITS) / MAX_REGISTERS - 1;

    /// Leaves their keys in [`Self::keys`]. Each transaction must have the shape of its opening's program.
    pub fn run(&mut self, transactions: &[(&Opening, &Facts)]) {
        let Self { regs, batch, awaited, bases, keys } = self;
        (regs.base, _, _) = (0, bases.clear(), keys.clear());
        for (opening, _) in transactions {
            bases.push(regs.base);
            regs.frame()[opening.ops..][..opening.constants.len()].copy_from_slice(&opening.constants);
            regs.base += (opening.ops + opening.constants.len()) as Reg;
        }
        for round in 0..transactions.iter().map(|(opening, _)| opening.recipe.rounds.len()).max().unwrap_or(0)
        {
            for ((Opening { recipe, .. }, facts), base) in transactions.iter().zip(&*bases) {
                regs.base = *base;
                for op in recipe.rounds.get(round).into_iter().flatten() {
                    match op.code {
                        Code::Input(input) => regs[op.out] = facts.input(input),
                        Code::Calldata => regs[op.out] = word_at(facts.calldata, op.imm.into()),
                        Code::Keccak => {
                            batch.push_with(|out| {
                                recipe.hashed[usize::from(op.imm)].append(out, regs, facts.calldata)
                            });
                            awaited.push(base + op.out);
                        }
                        _ => op.compute(regs).expect("a prelude has no guards"),
                    }
                }
            }
            regs.base = 0;
            awaited.drain(..).zip(batch.finish()).for_each(|(reg, hash)| regs[reg] = hash.into());
        }
        for ((opening, facts), base) in transactions.iter().zip(&*bases) {
            (regs.base, regs.chain_ids) = (*base, Some(facts.env.chain_ids));
            keys.extend(opening.accesses.iter().filter_map(|access| access.key(regs)));
        }
    }

    /// Starts with what the prelude's operations gave, for one of the last run's transactions.
    pub fn results(&mut self, transaction: usize) -> &[U256] {
        self.regs.base = self.bases[transaction];
        self.regs.frame()
    }
}
