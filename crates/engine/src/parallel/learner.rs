//! A thread that traces transactions which the machine has run, off the path of any receipt.

use crate::{
    Options,
    calls::{Buffers, Forest, Grain, Growth},
    cells::Cells,
    draft::Drafts,
    facts::Facts,
    library::{self, Fork},
    program::{Opening, Program, Registers, Slice, Stencilled},
    scout::Sketch,
    trace::{Unsupported, trace_calls, trace_whole},
};
use alloy_primitives::U256;
use flotilla_machine::{Access, Env, Machine, Outcome};
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

/// What an ordinary lesson adds to the library at most, for each unit of its gas and in all. Larger ones share an
/// allowance until the library next has to evict, so they cannot push out what is in use.
const BYTES_PER_GAS: u64 = 8;
const ORDINARY_BYTES: u64 = 2 << 20;
const OUTSIZE_ALLOWANCE: u64 = 16 << 20;

/// A transaction that found no program, and what it read.
pub struct Lesson {
    pub edition: u64,
    pub fork: Fork,
    pub env: Env,
    pub transaction: Arc<Transaction>,
    pub access: Access,
    pub options: Options,
}

pub struct Learned {
    pub edition: u64,
    pub fork: Fork,
    pub result: Result<Programs, Failure>,
}

pub enum Programs {
    Whole(Box<(Program, Slice, Option<Opening>, Sketch)>),
    Calls(Growth),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Unsupported,
    /// The tracer and the machine disagree, which is a bug in one of them.
    Rejected,
}

impl From<Unsupported> for Failure {
    fn from(why: Unsupported) -> Self {
        tracing::debug!("no program: {why}");
        Self::Unsupported
    }
}

#[derive(Default)]
pub struct Learner {
    machine: Machine,
    regs: Registers,
    buffers: Buffers,
    /// With the edition of the library that has its fragments.
    forest: (u64, Forest),

    /// How much of the allowance has been used.
    outsize_bytes: u64,
}

/// The state as the transaction saw it. Its touches must be sorted.
impl StateReader for Lesson {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let touches = &self.access.touches;
        let at = touches.binary_search_by(|touch| (touch.chain, &touch.key).cmp(&(chain, key))).ok();
        let is_tipped = self.access.tip.is_some_and(|tip| (tip.chain, tip.key()) == (chain, *key));
        at.map(|at| touches[at].before.clone()).or(is_tipped.then_some(Value::Absent))
    }
}

impl Learner {
    pub fn learn(&mut self, mut lesson: Lesson) -> Learned {
        lesson.access.touches.sort_by_key(|touch| (touch.chain, touch.key));
        if self.forest.0 != lesson.edition {
            (self.forest, self.outsize_bytes) = ((lesson.edition, Forest::default()), 0);
        }
        let result =
            catch_unwind(AssertUnwindSafe(|| self.programs(&lesson))).unwrap_or(Err(Failure::Rejected));
        if matches!(result, Err(Failure::Rejected)) {
            tracing::warn!(hash = %lesson.transaction.hash, fork = ?lesson.fork, "a trace disagrees with the machine, and is not used");
        }
        self.forest.1.roll_back();
        self.forest.1.trim_split(lesson.options.library_bytes / 8);
        Learned { edition: lesson.edition, fork: lesson.fork, result }
    }

    fn afford(&mut self, bytes: usize, outcome: &Outcome) -> Result<(), Unsupported> {
        let bytes = bytes as u64;
        if bytes > ORDINARY_BYTES.min(BYTES_PER_GAS * outcome.executed.gas_used) {
            let all = Some(self.outsize_bytes + bytes).filter(|all| *all <= OUTSIZE_ALLOWANCE);
            self.outsize_bytes = all.ok_or(Unsupported::TooLong)?;
        }
        Ok(())
    }

    fn programs(&mut self, lesson: &Lesson) -> Result<Programs, Failure> {
        let facts =
            Facts::new(&self.machine, &lesson.env, &lesson.transaction).ok_or(Failure::Unsupported)?;
        // An earlier lesson in the queue often has the same path.
        if matches!(lesson.fork, Fork::Call(_))
            && self.forest.1.calls.run(&facts, lesson, &mut self.regs, &mut self.buffers).is_ok()
        {
            return Ok(Programs::Calls(Growth::default()));
        }
        let expected =
            self.machine.execute(&lesson.env, lesson, &lesson.transaction).or(Err(Failure::Rejected))?;
        if let Fork::Call(_) = lesson.fork {
            return self.fragments(&facts, lesson, expected).map(Programs::Calls);
        }
        let program = trace_whole(&facts, lesson, lesson.options.merge_branches)?;
        let slice = Slice::new(&program, &[]);
        self.afford(library::bytes(&program, &slice), &expected)?;
        if !self.reproduces((&program, &slice), &facts, lesson, &expected) {
            return Err(Failure::Rejected);
        }
        tracing::debug!(ops = program.ops.len(), hashes = program.hashes(), slice = slice.len(), fork = ?lesson.fork, "learned");
        tracing::trace!("the program is:\n{program}");
        let sketch = Sketch::new(&program, &self.regs);
        let opening = Opening::new(&program);
        Ok(Programs::Whole(Box::new((program, slice, opening, sketch))))
    }

    fn fragments(
        &mut self,
        facts: &Facts,
        lesson: &Lesson,
        mut expected: Outcome,
    ) -> Result<Growth, Failure> {
        if lesson.options.join_at_once {
            self.forest.1.split.first = Grain::Joined;
        }
        for trace in trace_calls(facts, lesson, &mut self.forest.1.split, lesson.options.merge_branches)? {
            self.forest.1.grow(trace).ok_or(Failure::Rejected)?;
        }
        self.afford(self.forest.1.new_bytes(), &expected)?;
        // It may pass a limit that only running it applies.
        let mut ours = self
            .forest
            .1
            .calls
            .run(facts, lesson, &mut self.regs, &mut self.buffers)
            .or(Err(Unsupported::TooLong))?;
        for outcome in [&mut ours, &mut expected] {
            outcome.access.touches.sort_unstable_by_key(|touch| (touch.chain, touch.key));
        }
        if (ours.executed, ours.access, ours.gas_spent)
            != (expected.executed, expected.access, expected.gas_spent)
        {
            return Err(Failure::Rejected);
        }
        let growth = self.forest.1.keep(lesson.options.library_bytes);
        if growth.evicted > 0 {
            self.outsize_bytes = 0;
        }
        tracing::debug!(fragments = growth.fragments, fork = ?lesson.fork, "learned");
        Ok(growth)
    }

    fn reproduces(
        &mut self,
        (program, slice): (&Program, &Slice),
        facts: &Facts,
        lesson: &Lesson,
        expected: &Outcome,
    ) -> bool {
        let mut found = Vec::new();
        if program.run(facts, None, lesson, &mut self.regs, &mut found).is_err() {
            return false;
        }
        let (mut ours, mut theirs) = (Cells::with_capacity(0), Cells::with_capacity(0));
        let (mut drafts, mut cells, gas_used) = (Drafts::default(), Vec::new(), expected.executed.gas_used);
        drafts.push((0, program, slice), (facts.terms, 0), &self.regs, &found, true);
        let draft = drafts.locate(
            (&drafts.heads[0], program, slice),
            ours.borrow(&found),
            &mut ours.table,
            &mut cells,
        );
        draft.apply(&mut ours, None, gas_used);
        theirs.commit_plain(&expected.access);
        let mut sheet = Stencilled::with_capacity(slice.kept.len(), facts.env.rules);
        sheet.push(&slice.stencil).extend(slice.kept.iter().map(|reg| self.regs[*reg]));
        Arc::new(sheet).receipt(0, facts).into_executed(facts.calldata) == expected.executed
            && facts.terms.gas_spent(program.effects.ending.spent(&self.regs)) == expected.gas_spent
            && facts.terms.tip(gas_used) == expected.access.tip.map_or(U256::ZERO, |tip| tip.amount)
            && ours.changes() == theirs.changes()
    }
}
