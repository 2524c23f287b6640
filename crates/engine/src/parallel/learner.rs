//! A thread that traces transactions which the machine has run, off the path of any receipt.

use crate::{
    cells::Cells,
    facts::Facts,
    library::Fork,
    program::{Arena, Program, Registers, Slice},
    scout::Sketch,
    trace::trace,
};
use alloy_primitives::U256;
use flotilla_machine::{Access, Env, Machine};
use flotilla_protocol::{Chain, Included, Key, StateReader, Value};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// A transaction that found no program, and what the machine made of it.
pub struct Lesson {
    pub edition: u64,
    pub fork: Fork,
    pub env: Env,
    pub included: Included,
    pub access: Access,
    pub merge_branches: bool,
}

pub struct Learned {
    pub edition: u64,
    pub fork: Fork,
    pub result: Result<(Program, Slice, Sketch), Failure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Unsupported,
    /// The tracer and the machine disagree, which is a bug in one of them.
    Rejected,
}

#[derive(Default)]
pub struct Learner {
    machine: Machine,
    regs: Registers,
}

/// The state as one transaction saw it.
struct Before<'a>(&'a Access);

impl StateReader for Before<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0
            .touches
            .iter()
            .find(|touch| touch.chain == chain && touch.key == *key)
            .map(|touch| touch.before.clone())
    }
}

impl Learner {
    pub fn learn(&mut self, lesson: Lesson) -> Learned {
        let result =
            catch_unwind(AssertUnwindSafe(|| self.program(&lesson))).unwrap_or(Err(Failure::Rejected));
        if matches!(result, Err(Failure::Rejected)) {
            tracing::warn!(hash = %lesson.included.transaction.hash, "a trace disagrees with the machine, and is not used");
        }
        Learned { edition: lesson.edition, fork: lesson.fork, result }
    }

    fn program(&mut self, lesson: &Lesson) -> Result<(Program, Slice, Sketch), Failure> {
        let facts = Facts::new(&self.machine, &lesson.env, &lesson.included.transaction)
            .ok_or(Failure::Unsupported)?;
        let program = trace(&facts, &Before(&lesson.access), lesson.merge_branches).map_err(|why| {
            tracing::debug!(hash = %lesson.included.transaction.hash, "no program: {why}");
            Failure::Unsupported
        })?;
        if !self.reproduces(&program, &facts, lesson) {
            return Err(Failure::Rejected);
        }
        let slice = Slice::new(&program, None, None);
        tracing::debug!(ops = program.ops.len(), hashes = program.hashes(), slice = slice.len(), fork = ?lesson.fork, "learned");
        tracing::trace!("the program is:\n{program}");
        let sketch = Sketch::new(&program, &self.regs);
        Ok((program, slice, sketch))
    }

    fn reproduces(&mut self, program: &Program, facts: &Facts, lesson: &Lesson) -> bool {
        let mut found = Vec::new();
        if program.run(facts, &Before(&lesson.access), &mut self.regs, &mut found).is_err() {
            return false;
        }
        let (mut ours, mut theirs) = (Cells::with_capacity(0), Cells::with_capacity(0));
        let slots = &mut vec![None; found.len()];
        ours.copy(program, &found, slots);
        ours.commit_program(program, facts, &self.regs, lesson.included.executed.gas_used, slots);
        theirs.commit_plain(&lesson.access);
        program.effects.executed(facts, &self.regs, &mut Arena::default()) == lesson.included.executed
            && facts.tip(lesson.included.executed.gas_used)
                == lesson.access.tip.map_or(U256::ZERO, |tip| tip.amount)
            && ours.changes() == theirs.changes()
    }
}
