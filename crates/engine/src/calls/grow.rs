//! Adds traces of single calls to the trees of their frames.
//!
//! The tracer is deterministic. So two traces from one entry are the same, node for node, up to a guard that they
//! answer differently, and only the rest becomes a new fragment.

use super::{Calls, Effect, Entry, Fragment, FragmentId, Params, Route};
use crate::{
    program::{Code, EndingShape, Exit, OP_NANOS, Op, Reg, Template},
    routine::{Known, Routine},
};
use alloy_primitives::{B256, U256};
use foldhash::{HashMap, HashSet};
use std::{collections::BTreeSet, sync::Arc};

/// A frame whose paths keep multiplying within itself gets no more fragments than this.
const MAX_FRAGMENTS: usize = 1024;
/// One that takes in its calls is split from them once it has this many.
const MAX_INLINED_FRAGMENTS: usize = 24;
const PARAMS: usize = size_of::<Params>() / size_of::<Reg>();
/// Copying or hashing this many bytes takes about as long as an operation.
const BYTES_PER_OP: usize = 2;

pub struct Node {
    /// `None` for a constant.
    pub op: Option<Op>,
    /// In the traced run.
    pub value: U256,
    pub known: Known,
}

/// One run of one frame. Its registers are places in `nodes`, and the first that are [`Code::Given`] are its parameters.
pub struct Trace {
    pub entry: Entry,
    /// That of the [`Split`] that it followed.
    pub generation: usize,
    pub nodes: Vec<Node>,
    pub hashed: Vec<Template>,
    pub effects: Vec<Effect>,
    pub ending: EndingShape,
}

/// What later traces are compared with, of the one that a fragment came from. Whole traces would soon fill the library.
struct Branch {
    generation: usize,
    ops: Box<[Option<Op>]>,
    /// The values of the nodes that have no operation.
    constants: Box<[U256]>,
    hashed: Box<[Template]>,
    effects: Box<[Effect]>,
    /// For each node, the register that has its value once the fragment has come that far.
    registers: Box<[Option<Reg>]>,
}

impl Branch {
    fn new(Trace { generation, nodes, hashed, effects, .. }: Trace, registers: Vec<Option<Reg>>) -> Self {
        Self {
            generation,
            ops: nodes.iter().map(|node| node.op).collect(),
            constants: nodes.iter().filter(|node| node.op.is_none()).map(|node| node.value).collect(),
            hashed: hashed.into(),
            effects: effects.into(),
            registers: registers.into(),
        }
    }

    fn bytes(&self) -> usize {
        let Self { ops, constants, hashed, effects, registers, .. } = self;
        let nodes = size_of_val(&**ops) + size_of_val(&**constants) + size_of_val(&**registers);
        let effects = size_of_val(&**effects) + effects.iter().map(Effect::bytes).sum::<usize>();
        nodes + effects + hashed.iter().map(Template::bytes).sum::<usize>()
    }

    fn first_difference(&self, trace: &Trace) -> Option<usize> {
        let mut constants = self.constants.iter();
        trace.nodes.iter().zip(&self.ops).position(|(node, op)| match *op {
            _ if node.op != *op => true,
            None => constants.next() != Some(&node.value),
            Some(Op { code: Code::Keccak, imm, .. }) => {
                self.hashed[usize::from(imm)] != trace.hashed[usize::from(imm)]
            }
            Some(Op { code: Code::Effect, imm, .. }) => {
                self.effects[usize::from(imm)] != trace.effects[usize::from(imm)]
            }
            Some(_) => false,
        })
    }
}

/// The functions that have proved to have many paths, or long ones. Their programs are kept apart from those of their
/// callers and callees, so that paths add up. Any other call becomes part of its caller's program, which is faster.
#[derive(Default)]
pub struct Split(HashSet<(B256, [u8; 4])>);

impl Split {
    pub fn contains(&self, entry: &Entry) -> bool {
        self.0.contains(&(entry.code_hash, entry.selector))
    }

    pub fn insert(&mut self, entry: &Entry) {
        self.0.insert((entry.code_hash, entry.selector));
    }

    /// Traces of different generations may differ anywhere.
    pub fn generation(&self) -> usize {
        self.0.len()
    }
}

/// The learner's side of [`Calls`].
#[derive(Default)]
pub struct Forest {
    pub calls: Calls,
    pub split: Split,
    /// By fragment.
    branches: Vec<Branch>,
    sizes: HashMap<Entry, usize>,
}

impl Forest {
    /// Gives the new fragment, if the trace took a new path and there is room. `Err` if the tracer has contradicted itself.
    pub fn grow(&mut self, trace: Trace) -> Result<Option<Arc<Fragment>>, ()> {
        let (mut route, mut inherited) = (Route::Entry(trace.entry), &[][..]);
        let mut next = PARAMS as Reg;
        while let Some((id, _)) = self.calls.routes.get(&route) {
            let known @ Branch { registers, .. } = &self.branches[*id as usize];
            let Some(first) = known.first_difference(&trace) else { return Ok(None) };
            // A pinned value is a constant just before its guard.
            let at = first + usize::from(trace.nodes[first].op.is_none());
            let ops = trace.nodes.get(at).and_then(|node| node.op).zip(known.ops.get(at).copied().flatten());
            let Some((ours, theirs)) =
                ops.filter(|(a, b)| a.code.is_guard() && b.code.is_guard() && a.args == b.args)
            else {
                if known.generation == trace.generation {
                    return Err(());
                }
                // The tree is out of date, and a new one takes its place.
                (route, inherited, next) = (Route::Entry(trace.entry), &[], PARAMS as Reg);
                self.sizes.remove(&trace.entry);
                break;
            };
            let out = registers[at].ok_or(())?;
            let exit = Exit::at(&Op { out, ..theirs }, trace.nodes[usize::from(ours.args[0])].value);
            (route, inherited, next) = (Route::Exit(*id, exit), &registers[..first], out + 1);
        }
        let size = self.sizes.entry(trace.entry).or_default();
        if *size >= MAX_FRAGMENTS {
            return Ok(None);
        }
        *size += 1;
        if *size >= MAX_INLINED_FRAGMENTS {
            self.split.insert(&trace.entry);
        }
        let (fragment, registers) = trace.fragment(route, inherited, next);
        let branch = Branch::new(trace, registers);
        let fragment = Arc::new(Fragment { branch_bytes: branch.bytes(), ..fragment });
        self.calls.add(fragment.clone());
        self.branches.push(branch);
        Ok(Some(fragment))
    }

    /// Takes back the newest fragments.
    pub fn prune(&mut self, count: usize) {
        if count == 0 {
            return;
        }
        self.branches.truncate(self.branches.len() - count);
        self.calls.added -= count as FragmentId;
        self.calls.routes.retain(|_, (id, _)| *id < self.branches.len() as FragmentId);
    }
}

impl Trace {
    /// The fragment for the nodes after those `inherited`, with registers from `next` on. It also computes any earlier
    /// node that it needs and that the fragments before it did not.
    fn fragment(
        &self,
        route: Route,
        inherited: &[Option<Reg>],
        mut next: Reg,
    ) -> (Fragment, Vec<Option<Reg>>) {
        let mut registers = inherited.to_vec();
        registers.resize(self.nodes.len(), None);
        if inherited.is_empty() && self.entry.code_hash != Entry::default().code_hash {
            let given = (0..self.nodes.len())
                .filter(|at| self.nodes[*at].op.is_some_and(|op| op.code == Code::Given));
            given.take(PARAMS).zip(0..).for_each(|(at, reg)| registers[at] = Some(reg));
        }
        let own = self.needed(inherited.len(), &registers);
        let (constants, ops): (Vec<usize>, Vec<usize>) =
            own.into_iter().partition(|at| self.nodes[*at].op.is_none());
        for at in constants.iter().chain(&ops) {
            registers[*at] = Some(next);
            next += 1;
        }
        let mut known = vec![Known::NOTHING; next.into()];
        for (node, reg) in self.nodes.iter().zip(&registers) {
            reg.iter().for_each(|reg| known[usize::from(*reg)] = node.known);
        }

        let rename =
            &mut |reg: &mut Reg| *reg = registers[usize::from(*reg)].expect("it was found to be needed");
        let (mut hashed, mut effects, mut ending) = (Vec::new(), Vec::new(), self.ending.clone());
        ending.visit(rename);
        let mut ops = Vec::from_iter(
            ops.iter().filter_map(|at| self.nodes[*at].op.filter(|op| op.code != Code::Given)),
        );
        for op in &mut ops {
            op.args[..op.code.arity()].iter_mut().chain([&mut op.out]).for_each(&mut *rename);
            let index = usize::from(op.imm);
            if op.code == Code::Keccak {
                op.imm = hashed.len() as u16;
                hashed.push_mut(self.hashed[index].clone()).visit(rename);
            } else if op.code == Code::Effect {
                op.imm = effects.len() as u16;
                effects.push_mut(self.effects[index].clone()).visit(rename);
            }
        }
        let bytes =
            hashed.iter().chain([&ending.output]).map(Template::len).chain(effects.iter().map(Effect::bytes));
        let bytes = bytes.sum::<usize>();
        let time = |op: &Op| if let Code::Pure(pure) = op.code { pure.nanos() / OP_NANOS } else { 1 };
        let cost = ops.iter().map(time).sum::<usize>() + bytes / BYTES_PER_OP;
        let size = ops.len() + bytes / BYTES_PER_OP;
        let routine = Routine::new(ops, &known, self.entry.len.into());
        let mut read = BTreeSet::from_iter(routine.interpreted().flat_map(Op::operands).copied());
        let note = &mut |reg: &mut Reg| _ = read.insert(*reg);
        ending.visit(note);
        hashed.iter_mut().for_each(|template| template.visit(note));
        effects.iter_mut().for_each(|effect| effect.visit(note));
        let fragment = Fragment {
            route,
            constants: read
                .into_iter()
                .filter_map(|reg| Some((reg, known[usize::from(reg)].constant?)))
                .collect(),
            #[cfg(test)]
            known,
            registers: next.into(),
            cost,
            size,
            branch_bytes: 0,
            routine,
            hashed,
            effects,
            ending,
        };
        (fragment, registers)
    }

    /// The guards and effects from node `first` on, and whatever they or the ending need that has no register yet.
    fn needed(&self, first: usize, registers: &[Option<Reg>]) -> Vec<usize> {
        let mut is_read = vec![false; self.nodes.len()];
        self.ending.clone().visit(&mut |reg| is_read[usize::from(*reg)] = true);
        let mut needed = Vec::new();
        for (at, node) in self.nodes.iter().enumerate().rev().filter(|(at, _)| registers[*at].is_none()) {
            let acts = |op: Op| op.code.is_guard() || matches!(op.code, Code::Effect | Code::Given);
            if !(is_read[at] || (at >= first && node.op.is_some_and(acts))) {
                continue;
            }
            needed.push(at);
            let Some(mut op) = node.op else { continue };
            let read = &mut |reg: &mut Reg| is_read[usize::from(*reg)] = true;
            match op.code {
                Code::Keccak => self.hashed[usize::from(op.imm)].clone().visit(read),
                Code::Effect => self.effects[usize::from(op.imm)].clone().visit(read),
                code => op.args[..code.arity()].iter_mut().for_each(read),
            }
        }
        needed.reverse();
        needed
    }
}
