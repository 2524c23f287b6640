//! What is left to do of one path, once another's slice has run as far as a failed guard.
//!
//! A bridge runs every guard of its path, and opens every key, unless the other path has established the very same
//! expression on the true state. So if it gets to its end, its results are the path's, however it was chosen.

use super::names::{Name, Namer, sources};
use crate::{
    cells::{CellId, Cells},
    facts::Facts,
    found::Found,
    library::Path,
    mark::Mark,
    program::{Code, Effects, EndingShape, Field, Op, Program, Reg, Registers, Stencil, Template},
    routine::Routine,
};
use alloy_primitives::U256;
use flotilla_protocol::StateReader;
use foldhash::{HashMap, HashSet};
use std::sync::Arc;

const UNOPENED: CellId = CellId::MAX;

pub struct Bridge {
    /// The path's, with only its constants, keys, hashes and writes.
    pub program: Program,
    pub codes: Vec<(u16, u32)>,
    pub weight: u64,
    pub stencil: Arc<Stencil>,
    /// Where each word of the stencil comes from.
    words: Vec<Word>,
    /// Its registers follow those of the slice.
    base: Reg,
    /// From one of those to one of its own.
    copies: Vec<(Reg, Reg)>,
    /// For each of its accesses, the draft's that has the same key.
    shared: Vec<Option<u16>>,
    routine: Routine,
}

#[derive(Clone, Copy)]
enum Word {
    /// Its place among those that the worker kept.
    Kept(u16),
    Sent(Reg),
}

/// What a draft and its slice have established, by name.
#[derive(Default)]
pub struct Established {
    pub guards: HashSet<Name>,
    /// Those in the committer's registers, and those that the worker kept.
    values: HashMap<Name, Reg>,
    kept: HashMap<Name, u16>,
    accesses: HashMap<Name, u16>,
}

impl Established {
    /// Once the slice has stopped at `failed`. Nothing that the slice takes for granted may have changed.
    pub fn before(Path { program, slice, .. }: &Path, names: &[Name], failed: Reg) -> Self {
        let mut has_run = vec![None; names.len()];
        let ran = slice.ops().iter().take_while(|op| op.out != failed).count();
        slice.ops().iter().enumerate().for_each(|(at, op)| has_run[usize::from(op.out)] = Some(at < ran));
        // The worker's value of a register is true if its inputs are. What it found is of use only if its key is.
        let (mut is_true, mut is_open) = (vec![true; names.len()], vec![false; program.accesses.len()]);
        let mut known = Self::default();
        for op in &program.ops {
            let (out, access) = (usize::from(op.out), usize::from(op.imm));
            is_true[out] = match op.code {
                Code::Observe(_) | Code::Listed => is_open[access],
                _ => {
                    has_run[out] != Some(false) && program.inputs_of(op).all(|reg| is_true[usize::from(reg)])
                }
            };
            match op.code {
                _ if !is_true[out] => {}
                Code::Open => (is_open[access], _) = (true, known.accesses.insert(names[out], op.imm)),
                code if code.is_guard() => _ = known.guards.insert(names[out]),
                _ => known.values.extend(has_run[out].map(|_| (names[out], op.out))),
            }
        }
        let name = |reg: Reg| is_true[usize::from(reg)].then(|| names[usize::from(reg)]);
        let loaded = slice.inputs.iter().copied().chain(slice.watched.iter().map(|seen| seen.reg));
        known.values.extend(loaded.filter_map(|reg| Some((name(reg)?, reg))));
        let steady = (0..).zip(&slice.kept).skip(slice.redone);
        known.kept.extend(steady.filter_map(|(at, reg)| Some((name(*reg)?, at))));
        known
    }
}

/// A draft's keys.
#[derive(Clone, Copy)]
pub struct Keys<'d> {
    pub marks: &'d [Mark],
    /// That of the first.
    pub origin: u32,
}

impl Bridge {
    /// `None` for a path that opens a proxy.
    pub fn new(from: &Path, failed: Reg, to: &Path) -> Option<Self> {
        let (mut namer, Path { program, slice, .. }) = (Namer::default(), to);
        let base = Reg::try_from(from.program.registers()).ok()?;
        Reg::try_from(usize::from(base) + program.registers()).ok()?;
        program.effects.writes.iter().all(|write| write.field != Field::CodeHash).then_some(())?;
        let (known, names) =
            (Established::before(from, &namer.names(&from.program), failed), namer.names(program));
        let name = |reg: Reg| &names[usize::from(reg)];

        let word = |reg: &Reg| known.kept.get(name(*reg)).map_or(Word::Sent(*reg), |at| Word::Kept(*at));
        let (words, mut is_needed) = (Vec::from_iter(slice.kept.iter().map(word)), vec![false; names.len()]);
        sent(&words)
            .chain(program.effects.committed_regs())
            .for_each(|reg| is_needed[usize::from(reg)] = true);
        let (mut ops, mut copies, mut shared) = (Vec::new(), Vec::new(), vec![None; program.accesses.len()]);
        let mut hashed = vec![Template::default(); program.hashed.len()];
        for op in program.ops.iter().rev() {
            let imm = usize::from(op.imm);
            let runs = match op.code {
                Code::Open => {
                    shared[imm] = known.accesses.get(name(op.out)).copied();
                    shared[imm].is_none()
                }
                code if code.is_guard() => !known.guards.contains(name(op.out)),
                _ if !is_needed[usize::from(op.out)] => false,
                _ => known.values.get(name(op.out)).map(|from| copies.push((*from, op.out))).is_none(),
            };
            if runs {
                ops.push(*op);
                // What was found is read from its cell, with no need of its key.
                let inputs = sources(program, op).filter(|_| !matches!(op.code, Code::Observe(_)));
                inputs.for_each(|reg| is_needed[usize::from(reg)] = true);
                if op.code == Code::Keccak {
                    hashed[imm] = program.hashed[imm].clone();
                }
            }
        }
        ops.reverse();
        let ending = EndingShape { output: Template::default(), ..program.effects.ending };
        let writes = program.effects.writes.clone();
        Some(Self {
            routine: Routine::new(ops, &program.known, 0),
            program: Program {
                shape: program.shape.clone(),
                chain_ids: program.chain_ids,
                constants: program.constants.clone(),
                ops: Vec::new(),
                prelude: Default::default(),
                known: Vec::new(),
                routines: Default::default(),
                hashed,
                accesses: program.accesses.clone(),
                effects: Effects { ending, writes, logs: Vec::new(), journal: Vec::new(), standing: 0 },
            },
            codes: slice.codes.clone(),
            weight: to.weight,
            stencil: slice.stencil.clone(),
            words,
            base,
            copies,
            shared,
        })
    }

    pub fn ops(&self) -> &[Op] {
        self.routine.ops()
    }

    /// Roughly how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.program.bytes() + self.routine.bytes()
    }

    /// Opens the path's cells into `ids`, and leaves its results in `regs`, which must be as the slice left them. Or else it
    /// gives the guard that failed, if that is why it stopped.
    pub fn cross<'f>(
        &self,
        (keys, facts): (Keys, impl Fn() -> &'f Facts<'f>),
        (cells, ids): (&mut Cells, &mut Vec<CellId>),
        state: &impl StateReader,
        regs: &mut Registers,
    ) -> Result<(), Option<Reg>> {
        let Self { program, base, .. } = self;
        regs.base = 0;
        self.copies.iter().for_each(|(from, to)| regs[base + to] = regs[*from]);
        regs.base = *base;
        regs.frame()[..program.constants.len()].copy_from_slice(&program.constants);
        let mut open = |at: u16| cells.table.open(keys.marks[usize::from(at)], keys.origin + u32::from(at));
        ids.clear();
        ids.extend(self.shared.iter().map(|access| access.map_or(UNOPENED, &mut open)));
        self.routine.run(regs, &[], |op, regs| {
            let access = usize::from(op.imm);
            match op.code {
                Code::Open => {
                    let (chain, key) = program.accesses[access].key(regs).ok_or(None)?;
                    let cell = cells.try_open(Mark::new(chain, &key), || {
                        Some(Found::new(chain, &key, &state.get(chain, &key)?))
                    });
                    ids[access] = cell.filter(|cell| !ids.contains(cell)).ok_or(None)?;
                }
                Code::Observe(field) => regs[op.out] = cells.field(ids[access], field),
                Code::Input(_) | Code::Calldata | Code::Keccak | Code::Listed => {
                    program.step(op, facts(), regs).or(Err(None))?
                }
                _ => op.compute(regs).or(Err(Some(op.out)))?,
            }
            Ok(())
        })
    }

    /// The words of its stencil that the worker lacks.
    pub fn sent(&self) -> impl Iterator<Item = Reg> {
        sent(&self.words)
    }

    /// All its stencil's words. It takes its own from the start of `sent`.
    pub fn words(&self, kept: &[U256], sent: &mut &[U256]) -> impl Iterator<Item = U256> {
        self.words.iter().map(|word| match word {
            Word::Kept(at) => kept[usize::from(*at)],
            Word::Sent(_) => *sent.split_off_first().expect("they were added"),
        })
    }

    #[cfg(test)]
    pub fn tamper(&mut self, change: impl Fn(&mut [Op])) {
        let mut ops = self.ops().to_vec();
        change(&mut ops);
        self.routine = Routine::interpreted(ops, &[]);
    }
}

fn sent(words: &[Word]) -> impl Iterator<Item = Reg> {
    words.iter().filter_map(|word| if let Word::Sent(reg) = word { Some(*reg) } else { None })
}
