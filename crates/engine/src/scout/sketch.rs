//! The part of a program that finds its keys and chooses its path, as far as signposts alone can tell.

use crate::{
    facts::Facts,
    library::PathId,
    program::{Code, Exit, Field, Op, Program, Reg, Registers},
};
use flotilla_protocol::{CallOutcome, Chain, Key, Value};

pub struct Sketch {
    program: Program,
    /// For each access, whether it is a signpost.
    signposts: Vec<bool>,
    /// Where to go instead, if this path ends in a revert that only the state can foretell.
    hope: Option<PathId>,
}

impl Sketch {
    pub fn new(program: &Program) -> Self {
        let steering = needed(program, program.ops.iter(), |op| op.code == Code::Open);
        let is_signpost = |op: &Op| match op.code {
            Code::Observe(Field::CodeHash) => program.accesses[usize::from(op.imm)].with_code,
            Code::Observe(Field::Word) => {
                steering[usize::from(op.out)]
                    && program.effects.writes.iter().all(|write| write.access != op.imm)
            }
            _ => false,
        };
        let mut signposts = vec![false; program.accesses.len()];
        let mut unknown = vec![false; program.registers()];
        for op in &program.ops {
            unknown[usize::from(op.out)] = match op.code {
                Code::Observe(_) if is_signpost(op) => {
                    signposts[usize::from(op.imm)] = true;
                    false
                }
                Code::Observe(_) => true,
                _ => program.inputs_of(op).any(|reg| unknown[usize::from(reg)]),
            };
        }
        let known = program.ops.iter().filter(|op| !unknown[usize::from(op.out)]);
        let kept = needed(program, known, |op| op.code.can_exit());
        let ops = program.ops.iter().filter(|op| kept[usize::from(op.out)]).copied().collect();
        Self { program: Program { ops, ..program.clone() }, signposts, hope: None }
    }

    /// Notes that the path `id` branches off at `guard`.
    pub fn branch(&mut self, guard: Reg, id: PathId, branch: &Self) {
        let is_blind = guard != 0 && self.program.ops.iter().all(|op| op.out != guard);
        let goes_further = branch.program.accesses.len() > self.program.accesses.len();
        if is_blind && goes_further && self.program.effects.ending.outcome != CallOutcome::Success {
            self.hope.get_or_insert(id);
        }
    }

    /// Appends the path's keys, or else gives a likelier path. `None` if the transaction has another shape, for
    /// which there is no path.
    pub fn run(
        &self,
        facts: &Facts,
        regs: &mut Registers,
        signpost: impl Fn((Chain, Key)) -> Option<Value>,
        route: impl Fn(Exit) -> Option<PathId>,
        keys: &mut Vec<(Chain, Key)>,
    ) -> Option<Option<PathId>> {
        let read = |access: usize, place| {
            let value = if self.signposts[access] { signpost(place) } else { None };
            if value.is_none() {
                keys.push(place);
            }
            value
        };
        match self.program.explore(facts, regs, read, |exit| route(exit).is_some()) {
            Ok(()) => Some(self.hope),
            Err(exit) => route(exit).map(Some),
        }
    }
}

/// For each register, whether it is a goal among `ops` or goes into one.
fn needed<'a>(
    program: &Program,
    ops: impl DoubleEndedIterator<Item = &'a Op>,
    is_goal: impl Fn(&Op) -> bool,
) -> Vec<bool> {
    let mut needed = vec![false; program.registers()];
    for op in ops.rev() {
        if needed[usize::from(op.out)] || is_goal(op) {
            program.inputs_of(op).chain([op.out]).for_each(|reg| needed[usize::from(reg)] = true);
        }
    }
    needed
}
