//! The part of a program that finds its keys and chooses its path, without the state.
//!
//! Keys come only from the transaction and from signposts. A path may also depend on other values: which token a
//! swap pays out shows in an amount that is worked out from the reserves. For those, the traced transaction's
//! values stand in, unless that would foretell a revert.

use crate::{
    facts::Facts,
    library::PathId,
    program::{Code, Exit, Field, Op, Opening, Program, Reg, Registers},
};
use alloy_primitives::U256;
use flotilla_protocol::{CallOutcome, Chain, Key, Value};

/// Stand-ins are not worth more operations than this.
const MAX_OPS: usize = 256;

pub struct Sketch {
    /// Has the operations that the keys and the forks need.
    program: Program,
    all_ops: Vec<Op>,
    /// The whole prelude, with its number as in the library, and the registers of its results.
    pub opening: Option<(u32, Opening)>,
    opened: Vec<Reg>,
    /// For each register, whether it depends on a stand-in.
    is_blind: Vec<bool>,
    all_stand_ins: Vec<(Reg, U256)>,
    stand_ins: Vec<(Reg, U256)>,
    /// The guards at which to look for another path.
    forks: Vec<Reg>,
    /// For each access, whether it is a signpost.
    signposts: Vec<bool>,
    /// Where to go instead, if this path ends in a revert that only the state can foretell.
    hope: Option<PathId>,
}

impl Sketch {
    /// `regs` has the results of the transaction that was traced.
    pub fn new(program: &Program, regs: &Registers) -> Self {
        let steering = program.needed(|op| op.code == Code::Open);
        let is_written = |access| program.effects.writes.iter().any(|write| write.access == access);
        let needs_stand_in = |op: &Op| match op.code {
            Code::Observe(Field::CodeHash) => !program.accesses[usize::from(op.imm)].with_code,
            Code::Observe(Field::Word) => !steering[usize::from(op.out)] || is_written(op.imm),
            Code::Observe(_) => true,
            _ => false,
        };
        let is_blind = program.tainted(needs_stand_in);
        let (observed, mut all_ops): (Vec<Op>, Vec<Op>) =
            program.ops.iter().partition(|op| needs_stand_in(op));
        all_ops.retain(|op| op.code != Code::Open || !is_blind[usize::from(op.out)]);
        let mut sketch = Self {
            program: program.clone(),
            all_ops,
            opening: None,
            opened: program.ops[..program.prelude.ops].iter().map(|op| op.out).collect(),
            is_blind,
            all_stand_ins: observed.iter().map(|op| (op.out, regs[op.out])).collect(),
            stand_ins: Vec::new(),
            forks: Vec::new(),
            signposts: Vec::new(),
            hope: None,
        };
        sketch.trim();
        sketch
    }

    /// Notes that the path `id` branches off at `guard`.
    pub fn branch(&mut self, guard: Reg, id: PathId, branch: &Self) {
        let is_blind = self.is_blind[usize::from(guard)];
        if is_blind && !self.succeeds() && branch.program.accesses.len() > self.program.accesses.len() {
            self.hope.get_or_insert(id);
        } else if (!is_blind || branch.succeeds()) && !self.forks.contains(&guard) {
            self.forks.push(guard);
            self.trim();
            if is_blind && self.program.ops.len() > MAX_OPS {
                self.forks.pop();
                self.trim();
            }
        }
    }

    pub fn check(&self, facts: &Facts) -> Result<(), Exit> {
        self.program.shape.check(facts)
    }

    fn succeeds(&self) -> bool {
        self.program.effects.ending.outcome == CallOutcome::Success
    }

    fn trim(&mut self) {
        let Self { program, all_ops, all_stand_ins, stand_ins, forks, signposts, opened, .. } = self;
        program.ops.clone_from(all_ops);
        let needed = program.needed(|op| op.code == Code::Open || forks.contains(&op.out));
        let is_needed = |reg: Reg| needed.get(usize::from(reg)) == Some(&true);
        program.ops.retain(|op| is_needed(op.out));
        program.prelude.ops = opened.iter().filter(|reg| is_needed(**reg)).count();
        *stand_ins = all_stand_ins.iter().filter(|(reg, _)| is_needed(*reg)).copied().collect();
        *signposts = vec![false; program.accesses.len()];
        for op in program.ops.iter().filter(|op| matches!(op.code, Code::Observe(_))) {
            signposts[usize::from(op.imm)] = true;
        }
    }

    /// Appends the path's keys, or else gives a likelier path. `None` if the transaction has another shape, for
    /// which there is no path.
    pub fn run(
        &self,
        (facts, opened): (&Facts, Option<(u32, &[U256])>),
        regs: &mut Registers,
        signpost: impl Fn((Chain, Key)) -> Option<Value>,
        route: impl Fn(Exit) -> Option<PathId>,
        keys: &mut Vec<(Chain, Key)>,
    ) -> Option<Option<PathId>> {
        self.stand_ins.iter().for_each(|(reg, value)| regs[*reg] = *value);
        let read = |access: usize, place| {
            let value = if self.signposts[access] { signpost(place) } else { None };
            if value.is_none() {
                keys.push(place);
            }
            value
        };
        let opened = opened.filter(|(recipe, _)| self.opening.as_ref().is_some_and(|(own, _)| own == recipe));
        let opened = opened.map(|(_, results)| (&self.opened[..], results));
        match self.program.explore(facts, opened, regs, read, |exit| route(exit).is_some()) {
            Ok(()) => Some(self.hope),
            Err(exit) => route(exit).map(Some),
        }
    }
}
