//! Runs a whole program.

use super::{Access, Code, Field, Halves, Op, Program, Reg, Shape, Template};
use crate::{calls::Memory, facts::Facts, found::Found, mark::Mark};
use alloy_primitives::{Address, U256};
use flotilla_machine::{Hashed, Hashes};
use flotilla_protocol::{Chain, ChainIds, Key, StateReader, Value};
use std::ops::{Index, IndexMut};

/// One thread's scratch space. There is room for every [`Reg`], so indexing needs no check.
pub struct Registers {
    words: Box<[U256; 1 << Reg::BITS]>,
    /// Where register zero is. Each call under way has registers of its own.
    pub base: Reg,
    /// Registers name chains by these ids. Every run sets them first.
    pub chain_ids: Option<ChainIds>,
    pub memory: Memory,
    /// A template's, for a moment.
    bytes: Vec<u8>,
    pub hashes: Hashes,
    /// Of the keys that [`Program::run`] has opened.
    pub marks: Vec<Mark>,
    /// Those of a prelude.
    keys: Vec<(Chain, Key)>,
    /// What [`Program::explore`] has read.
    values: Vec<Option<Value>>,
}

impl Default for Registers {
    fn default() -> Self {
        let words = vec![U256::ZERO; 1 << Reg::BITS].try_into().expect("the lengths are the same");
        Self {
            words,
            base: 0,
            chain_ids: None,
            memory: Memory::default(),
            bytes: Vec::new(),
            hashes: Hashes::default(),
            marks: Vec::new(),
            keys: Vec::new(),
            values: Vec::new(),
        }
    }
}

impl Registers {
    /// A whole program starts with this.
    pub fn load_constants(&mut self, program: &Program) {
        self.base = 0;
        self.chain_ids = Some(program.chain_ids);
        self.words[..program.constants.len()].copy_from_slice(&program.constants);
    }

    /// All registers from zero on.
    #[inline(always)]
    pub fn frame(&mut self) -> &mut [U256] {
        &mut self.words[self.base.into()..]
    }

    #[inline]
    pub fn with_bytes<T>(
        &mut self,
        template: &Template,
        calldata: &[u8],
        body: impl FnOnce(&mut Self, &[u8]) -> T,
    ) -> T {
        let mut bytes = std::mem::take(&mut self.bytes);
        bytes.clear();
        template.append(&mut bytes, self, calldata);
        let result = body(self, &bytes);
        self.bytes = bytes;
        result
    }

    #[inline(always)]
    pub fn hash_pair(&mut self, first: Reg, second: Reg) -> &Hashed {
        let [first, second] =
            [first, second].map(|reg| &self.words[usize::from(self.base.wrapping_add(reg))]);
        self.hashes.of_pair(first, second)
    }

    #[inline]
    pub fn address(&self, reg: Reg) -> Address {
        Address::from_word(self[reg].into())
    }

    /// A register that holds a small number.
    #[inline(always)]
    pub fn small(&self, reg: Reg) -> usize {
        self[reg].as_limbs()[0] as usize
    }

    #[inline]
    pub fn chain(&self, reg: Reg) -> Option<Chain> {
        Chain::from_word(self[reg], self.chain_ids?)
    }
}

impl Index<Reg> for Registers {
    type Output = U256;

    #[inline(always)]
    fn index(&self, reg: Reg) -> &U256 {
        &self.words[usize::from(self.base.wrapping_add(reg))]
    }
}

impl IndexMut<Reg> for Registers {
    #[inline(always)]
    fn index_mut(&mut self, reg: Reg) -> &mut U256 {
        &mut self.words[usize::from(self.base.wrapping_add(reg))]
    }
}

/// Where a transaction left a program's path. Transactions with the same exit are likely to share a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Exit {
    /// The failed guard's register, or zero for the shape.
    pub guard: Reg,
    /// A digest of what the guard found instead.
    pub found: u64,
}

pub enum Stop {
    Exit(Exit),
    /// A key is not in memory.
    Missing,
}

impl Field {
    #[inline]
    pub fn of(self, value: &Value) -> U256 {
        match (self, value) {
            (Self::Word, Value::Word(word)) => *word,
            (Self::Balance, Value::Account(account)) => account.balance,
            (Self::Nonce, Value::Account(account)) => U256::from(account.nonce),
            (Self::CodeHash, Value::Account(account)) => account.code_hash.unwrap_or_default().into(),
            _ => U256::ZERO,
        }
    }
}

impl Access {
    pub fn key(&self, regs: &Registers) -> Option<(Chain, Key)> {
        let address = regs.address(self.address);
        let key = self.slot.map_or(Key::Account(address), |slot| Key::Storage(address, regs[slot]));
        Some((regs.chain(self.chain)?, key))
    }
}

impl Shape {
    pub fn check(&self, facts: &Facts) -> Result<(), Exit> {
        let calldata = facts.calldata;
        let masked = || calldata.iter().zip(&self.mask).map(|(byte, mask)| byte & mask);
        let differs =
            masked().zip(&self.expected).fold(0, |differs, (byte, expected)| differs | (byte ^ expected));
        if differs == 0 && calldata.len() == self.mask.len() && facts.listing() == self.listing {
            return Ok(());
        }
        // Only the first difference tells layouts apart. Past it, the mask may cover an amount or an address.
        let first = (0..).zip(masked().zip(&self.expected)).find(|(_, (byte, expected))| byte != *expected);
        Err(Exit { guard: 0, found: first.map_or(0, |(at, (byte, _))| mix(at, byte.into())) })
    }
}

impl Program {
    /// Leaves the results in `regs`, and adds to `found` one item for each access, even if it stops. `opened` has
    /// the results of the prelude, if that has been run.
    pub fn run(
        &self,
        facts: &Facts,
        opened: Option<&[U256]>,
        state: &impl StateReader,
        regs: &mut Registers,
        found: &mut Vec<Found>,
    ) -> Result<(), Stop> {
        self.shape.check(facts).map_err(Stop::Exit)?;
        regs.load_constants(self);
        let start = found.len();
        regs.marks.clear();
        let [prelude, rest] = &*self.routines;
        if let Some(results) = opened {
            prelude.ops().iter().zip(results).for_each(|(op, result)| regs[op.out] = *result);
        } else {
            prelude.run(regs, facts.calldata, |op, regs| self.step(op, facts, regs)).map_err(Stop::Exit)?;
            let mut keys = std::mem::take(&mut regs.keys);
            keys.extend(self.prelude.accesses.iter().filter_map(|access| access.key(regs)));
            state.prefetch(&keys);
            keys.clear();
            regs.keys = keys;
        }
        rest.run(
            regs,
            facts.calldata,
            #[inline(always)]
            |op, regs| {
                match op.code {
                    Code::Open => {
                        let exit = |found| Stop::Exit(Exit { guard: op.out, found });
                        let (chain, key) =
                            self.accesses[usize::from(op.imm)].key(regs).ok_or(exit(u64::MAX))?;
                        let mark = Mark::new(chain, &key);
                        if let Some(twin) = regs.marks.iter().position(|earlier| *earlier == mark) {
                            return Err(exit(twin as u64));
                        }
                        regs.marks.push(mark);
                        found.push(Found::new(chain, &key, &state.get(chain, &key).ok_or(Stop::Missing)?));
                    }
                    Code::Observe(field) => regs[op.out] = found[start + usize::from(op.imm)].field(field),
                    _ => self.step(op, facts, regs).map_err(Stop::Exit)?,
                }
                Ok(())
            },
        )
    }

    /// Runs on a partial state, skipping whatever depends on a value that `read` does not give for its access.
    /// It stops at the wrong shape, and at a failed guard that `stops_at` accepts. `opened` has the results of the
    /// prelude by register, if that has been run.
    pub fn explore(
        &self,
        facts: &Facts,
        opened: Option<(&[Reg], &[U256])>,
        regs: &mut Registers,
        mut read: impl FnMut(usize, (Chain, Key)) -> Option<Value>,
        stops_at: impl Fn(Exit) -> bool,
    ) -> Result<(), Exit> {
        self.shape.check(facts)?;
        regs.load_constants(self);
        opened
            .into_iter()
            .flat_map(|(outs, results)| outs.iter().zip(results))
            .for_each(|(reg, result)| regs[*reg] = *result);
        // Stays empty for as long as everything is known.
        let mut unknown = Vec::new();
        regs.values.clear();
        regs.values.resize(self.accesses.len(), None);
        for op in &self.ops[opened.map_or(0, |_| self.prelude.ops)..] {
            let index = usize::from(op.imm);
            match op.code {
                _ if !unknown.is_empty() && self.inputs_of(op).any(|reg| unknown[usize::from(reg)]) => {
                    unknown[usize::from(op.out)] = true
                }
                Code::Open => {
                    regs.values[index] = self.accesses[index].key(regs).and_then(|place| read(index, place))
                }
                Code::Observe(field) => match &regs.values[index] {
                    Some(value) => regs[op.out] = field.of(value),
                    None => {
                        if unknown.is_empty() {
                            unknown.resize(self.registers(), false);
                        }
                        unknown[usize::from(op.out)] = true;
                    }
                },
                _ => self
                    .step(op, facts, regs)
                    .or_else(|exit| if stops_at(exit) { Err(exit) } else { Ok(()) })?,
            }
        }
        Ok(())
    }

    /// Does one operation that does not read the state.
    #[inline(always)]
    pub fn step(&self, op: &Op, facts: &Facts, regs: &mut Registers) -> Result<(), Exit> {
        regs[op.out] = match op.code {
            Code::Input(input) => facts.input(input),
            Code::Listed => {
                let key = self.accesses[usize::from(op.imm)].key(regs);
                U256::from(key.is_some_and(|(chain, key)| facts.lists(chain, &key)))
            }
            Code::Calldata => word_at(facts.calldata, op.imm.into()),
            Code::Keccak => {
                regs.with_bytes(&self.hashed[usize::from(op.imm)], facts.calldata, |regs, bytes| {
                    regs.hashes.keccak(bytes)
                })
            }
            _ => return op.compute(regs),
        };
        Ok(())
    }
}

impl Op {
    /// Does a pure operation or a guard.
    #[inline(never)]
    pub fn compute(&self, regs: &mut Registers) -> Result<(), Exit> {
        let [a, b, c] = self.args;
        let halves = |reg| Halves::of(&regs[reg]);
        let holds = match self.code {
            Code::Pure(pure) => {
                regs[self.out] = pure.apply(&regs[a], &regs[b], &regs[c]);
                true
            }
            Code::ExpectZero => halves(a).is_zero(),
            Code::ExpectNonZero => !halves(a).is_zero(),
            Code::ExpectLess => halves(a) < halves(b),
            Code::ExpectAtLeast => halves(a) >= halves(b),
            Code::ExpectEqual => halves(a) == halves(b),
            other => unreachable!("{other:?} needs more than registers"),
        };
        if holds { Ok(()) } else { Err(Exit::at(self, regs[a])) }
    }
}

impl Exit {
    /// At a guard whose first operand has this value.
    pub fn at(guard: &Op, value: U256) -> Self {
        let found =
            if guard.code == Code::ExpectEqual { value.into_limbs().into_iter().fold(0, mix) } else { 0 };
        Self { guard: guard.out, found }
    }
}

/// Zeros follow the bytes.
pub fn word_at(bytes: &[u8], offset: usize) -> U256 {
    let rest = &bytes[offset..];
    let mut word = [0; 32];
    match rest.first_chunk() {
        Some(whole) => word = *whole,
        None => word[..rest.len()].copy_from_slice(rest),
    }
    U256::from_be_bytes(word)
}

fn mix(digest: u64, word: u64) -> u64 {
    (digest.rotate_left(5) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
