//! Finds the fields of stored values that a path only adds to, compares or leaves alone, so that a guess of it survives
//! changes to them.
//!
//! Suppose that such a field is higher by some amount. Wherever shifts and masks take it, every term of its sum is then
//! higher by as much. Unless a term reaches zero, the field's top bit or its end, or a word that it is compared with, no
//! other bit changes, and nor do the path and the gas for storing. So the guess is exact once the amount is added to what
//! it writes there, and to its journal.

use super::{
    Effect, Trace,
    room::{Bits, Room},
};
use crate::program::{Code, Op, Pure, Reg, Registers};
use alloy_primitives::U256;
use std::{cell::Cell, collections::BTreeSet};

/// Of one field.
const MAX_CARRIERS: usize = 32;
/// How often one load's word is looked at, whole or in parts.
const MAX_TRIES: usize = 24;
/// How many uses all flows together may visit, for each node of the path. Every load could otherwise reach every node.
const VISITS_PER_NODE: usize = 8;
/// About how many operations' time it takes to narrow a room once.
const CHECK_OPS: usize = 4;

/// A register, and the lowest of the bits in which it has a field.
type Carrier = (Reg, u16);

/// One load of a slot or a balance, and everything that its path does with the value.
#[derive(Clone)]
pub struct Sum {
    pub account: Reg,
    /// `None` for the balance.
    pub slot: Option<Reg>,
    /// The load, and the stores to the same place that carry all its fields.
    pub uses: u32,
    /// The bits of its fields. The others must not change.
    pub free: U256,
    pub fields: Vec<Field>,
}

#[derive(Clone)]
pub struct Field {
    bits: Bits,
    /// The value, and what adding to it or taking from it gives.
    pub terms: Vec<Carrier>,
    /// With a word that it is compared with, in which those bits do not move.
    pub bounds: Vec<(Carrier, Reg)>,
}

/// Where a field goes on a path.
struct Flow {
    field: Field,
    carriers: Vec<Carrier>,
    stores: BTreeSet<Reg>,
}

/// Why some bits are no field. If a shift or a mask parts them, this says how many are below the cut.
type Cut = Option<u16>;

impl Sum {
    /// Roughly the time that noting it takes, in operations.
    pub fn cost(&self) -> usize {
        let checks = |field: &Field| 2 + 2 * field.terms.len() + field.bounds.len();
        CHECK_OPS * self.fields.iter().map(checks).sum::<usize>()
    }

    pub fn bytes(&self) -> usize {
        let of =
            |field: &Field| size_of::<Field>() + size_of_val(&*field.terms) + size_of_val(&*field.bounds);
        size_of::<Self>() + self.fields.iter().map(of).sum::<usize>()
    }

    pub fn visit(&mut self, visit: &mut impl FnMut(&mut Reg)) {
        [&mut self.account].into_iter().chain(&mut self.slot).for_each(&mut *visit);
        for Field { terms, bounds, .. } in &mut self.fields {
            terms.iter_mut().for_each(|(term, _)| visit(term));
            bounds.iter_mut().flat_map(|((term, _), bound)| [term, bound]).for_each(&mut *visit);
        }
    }
}

impl Field {
    #[inline]
    pub fn room(&self, read: usize, regs: &Registers) -> Room {
        let (mut room, value) = (Room::new(read, self.bits), |reg, low| self.at(low).of(&regs[reg]));
        self.terms.iter().for_each(|&(term, low)| room.keep_sign(value(term, low)));
        self.bounds
            .iter()
            .for_each(|&((term, low), bound)| room.keep_order(value(term, low), value(bound, low)));
        room
    }

    fn at(&self, low: u16) -> Bits {
        Bits { low, ..self.bits }
    }
}

/// A whole path, by node.
struct Path<'t> {
    trace: &'t Trace,
    /// `None` stands for the path's end.
    users: Vec<Vec<Option<Reg>>>,
    /// The bits that can be set.
    ones: Vec<U256>,
    /// `None` once they are overdrawn.
    visits_left: Cell<Option<usize>>,
}

impl Trace {
    /// `live` has every node that the whole path needs. A path that is too tangled has no sums, so its reads must be exact.
    pub(super) fn sums(&self, live: &[usize]) -> Vec<Sum> {
        let (users, visits) = (vec![Vec::new(); self.nodes.len()], VISITS_PER_NODE * live.len());
        let mut path = Path { trace: self, users, ones: Vec::new(), visits_left: Some(visits).into() };
        self.end.clone().visit(&mut |reg| path.users[usize::from(*reg)].push(None));
        let ops = || live.iter().filter_map(|at| self.nodes[*at].op);
        ops().for_each(|op| {
            self.visit_inputs(op, &mut |reg| path.users[usize::from(*reg)].push(Some(op.out)))
        });
        (0..self.nodes.len()).for_each(|at| path.ones.push(path.ones_of(at)));

        // Of two fields that meet, only one may move: if possible, one that is stored.
        let mut loads = Vec::from_iter(ops().filter_map(|op| path.flows(op)));
        if path.visits_left.get().is_none() {
            return Vec::new();
        }
        loads.sort_by_key(|(_, flows)| flows.iter().all(|flow| flow.stores.is_empty()));
        let (mut moving, mut claimed) = (vec![U256::ZERO; self.nodes.len()], BTreeSet::new());
        let sum = |((account, slot), mut flows): (_, Vec<Flow>)| {
            let mut stores = BTreeSet::from_iter(flows.iter().flat_map(|flow| &flow.stores).copied());
            flows.retain(|Flow { field, carriers, stores: own }| {
                let bounds = field.bounds.iter().map(|&((_, low), bound)| (bound, low));
                let is_still =
                    |(reg, low): Carrier| (moving[usize::from(reg)] & field.at(low).mask()).is_zero();
                let moves = *own == stores
                    && stores.is_disjoint(&claimed)
                    && carriers.iter().copied().chain(bounds).all(is_still);
                for &(reg, low) in carriers.iter().filter(|_| moves) {
                    moving[usize::from(reg)] |= field.at(low).mask();
                }
                moves
            });
            let free = flows.iter().map(|flow| flow.field.bits.mask()).reduce(|all, more| all | more)?;
            let (uses, fields) =
                (1 + stores.len() as u32, flows.into_iter().map(|flow| flow.field).collect());
            claimed.append(&mut stores);
            Some(Sum { account, slot, uses, free, fields })
        };
        loads.into_iter().filter_map(sum).collect()
    }
}

/// An account, and its slot or else its balance.
type Place = (Reg, Option<Reg>);

impl Path<'_> {
    fn constant(&self, reg: Reg) -> Option<U256> {
        self.trace.nodes[usize::from(reg)].known.constant
    }

    fn effect(&self, op: Op) -> Option<&Effect> {
        (op.code == Code::Effect).then(|| &self.trace.effects[usize::from(op.imm)])
    }

    /// A node's users, if the budget covers a visit to each.
    fn visit_users(&self, reg: Reg) -> Result<&[Option<Reg>], Cut> {
        let users = &self.users[usize::from(reg)][..];
        self.visits_left.update(|left| left?.checked_sub(users.len()));
        self.visits_left.get().and(Some(users)).ok_or(None)
    }

    /// The nodes before it must have theirs.
    fn ones_of(&self, at: usize) -> U256 {
        let node = &self.trace.nodes[at];
        let Some(Op { code, args: [a, b, _], .. }) = node.op else { return node.value };
        let [x, y] = [a, b].map(|reg| self.ones[usize::from(reg)]);
        let ones = match (code, self.constant(a)) {
            (Code::Pure(pure @ (Pure::And | Pure::Or)), _)
            | (Code::Pure(pure @ (Pure::Shl | Pure::Shr)), Some(_)) => pure.apply(&x, &y, &y),
            _ => U256::MAX,
        };
        ones & !(U256::MAX << node.bits)
    }

    /// If the operation is a load, cuts its word where the path does, and gives the parts that are fields.
    fn flows(&self, load: Op) -> Option<(Place, Vec<Flow>)> {
        let place = match *self.effect(load)? {
            Effect::Sload { account, slot } => (account, Some(slot)),
            Effect::Balance { account } => (account, None),
            _ => return None,
        };
        let (mut parts, mut flows) = (vec![Bits::ALL], Vec::new());
        for at in 0..MAX_TRIES {
            let Some(&bits @ Bits { low, len }) = parts.get(at) else { break };
            match self.flow(load.out, place, bits) {
                Ok(flow) => flows.push(flow),
                Err(Some(cut)) => {
                    parts.extend([Bits { low, len: cut }, Bits { low: low + cut, len: len - cut }])
                }
                Err(None) => {}
            }
        }
        Some((place, flows))
    }

    fn flow(&self, word: Reg, place: Place, bits: Bits) -> Result<Flow, Cut> {
        use {crate::program::Pure::*, Code::*};
        let (mut carriers, mut stores) = (vec![(word, bits.low)], BTreeSet::new());
        let mut field = Field { bits, terms: carriers.clone(), bounds: Vec::new() };
        // In the order of the path, so that every operand is settled before its use.
        let mut ahead = BTreeSet::from_iter(self.visit_users(word)?);
        while let Some(user) = ahead.pop_first() {
            let op = user.and_then(|user| self.trace.nodes[usize::from(user)].op).ok_or(None)?;
            // Register zero, which stands for no operand, is a constant.
            let lows = op.args.map(|arg| carriers.iter().find(|(reg, _)| *reg == arg).map(|(_, low)| *low));
            let [a, b, _] = op.args;
            match (op.code, lows) {
                (Code::Pure(IsZero | Select) | ExpectZero | ExpectNonZero, [_, None, None]) => {}
                (Code::Pure(Lt | SLt | Eq) | ExpectLess | ExpectAtLeast | ExpectEqual, _) => match lows {
                    [Some(low), None, _] => field.bounds.push(((a, low), b)),
                    [None, Some(low), _] => field.bounds.push(((b, low), a)),
                    [ours, theirs, _] => (ours == theirs).then_some(()).ok_or(None)?,
                },
                (Code::Pure(pure), _) => {
                    let Some(low) = self.carry(pure, op, lows, bits.len)? else { continue };
                    (carriers.len() < MAX_CARRIERS).then(|| carriers.push((op.out, low))).ok_or(None)?;
                    field.terms.extend(matches!(pure, Add | Sub).then_some((op.out, low)));
                    ahead.extend(self.visit_users(op.out)?);
                }
                _ => {
                    let (to, value) = match *self.effect(op).ok_or(None)? {
                        super::Effect::Sstore { account, slot, value } => ((account, Some(slot)), value),
                        super::Effect::SetBalance { account, value } => ((account, None), value),
                        _ => return Err(None),
                    };
                    (to == place && carriers.contains(&(value, bits.low)))
                        .then(|| stores.insert(op.out))
                        .ok_or(None)?;
                }
            }
        }
        Ok(Flow { field, carriers, stores })
    }

    /// Where the result has a field of this length, if it depends on it at all. `lows` says where the operands have it.
    fn carry(&self, pure: Pure, op: Op, lows: [Option<u16>; 3], len: u16) -> Result<Option<u16>, Cut> {
        use Pure::*;
        let number =
            || self.constant(op.args[0]).map(|number| number.saturating_to::<u16>().min(256)).ok_or(None);
        // Whether a mask keeps the whole field, rather than none of it.
        let keeps = |mask: U256, low: u16| {
            let own = mask >> low;
            let run = own.trailing_ones().max(own.trailing_zeros()) as u16;
            if run < len { Err(Some(run)) } else { Ok(own.bit(0)) }
        };
        let other = op.args[usize::from(lows[0].is_some())];
        Ok(match (pure, lows) {
            (Add | Sub, [Some(low), None, _]) | (Add, [None, Some(low), _]) => Some(low),
            (Select, [_, ours, theirs]) if ours == theirs => ours,
            (And | Or, [Some(low), None, _] | [None, Some(low), _]) => {
                match (pure, keeps(self.ones[usize::from(other)], low)?) {
                    (And, false) => None,
                    (And, true) => self.constant(other).map(|_| Some(low)).ok_or(None)?,
                    (_, may_overlap) => (!may_overlap).then_some(Some(low)).ok_or(None)?,
                }
            }
            (Shl, [None, Some(low), _]) => keeps(U256::MAX >> number()?, low)?.then_some(low + number()?),
            (Shr | Sar, [None, Some(low), _]) => {
                keeps(U256::MAX << number()?, low)?.then_some(low.wrapping_sub(number()?))
            }
            (SignExtend, [None, Some(low), _]) => {
                keeps(!(U256::MAX << (8 * number()? + 8)), low)?.then_some(low)
            }
            _ => return Err(None),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        calls::{End, Entry, compile::Node},
        routine::Known,
    };

    /// The sums of a path that adds up `2^depth` loads of a balance in pairs, and compares the total as many times.
    fn of_compared_total(depth: u32) -> Vec<Sum> {
        let node = |op| Node { op, value: U256::ZERO, bits: 256, known: Known::NOTHING };
        let mut nodes = vec![node(None)];
        let mut push = |code, a, b| {
            let out = nodes.len() as Reg;
            nodes.push(node(Some(Op { code, out, args: [a, b, 0], imm: 0 })));
            out
        };
        let mut terms = Vec::from_iter((0..1 << depth).map(|_| push(Code::Effect, 0, 0)));
        while terms.len() > 1 {
            terms = terms.chunks(2).map(|pair| push(Code::Pure(Pure::Add), pair[0], pair[1])).collect();
        }
        (0..1 << depth).for_each(|_| _ = push(Code::Pure(Pure::Lt), terms[0], 0));
        let trace = Trace {
            entry: Entry::default(),
            start: crate::calls::Place::Start,
            given: Vec::new(),
            has_joins: false,
            generation: 0,
            nodes,
            hashed: Vec::new(),
            effects: vec![Effect::Balance { account: 0 }],
            end: End::Join(0, Vec::new()),
        };
        trace.sums(&Vec::from_iter(0..trace.nodes.len()))
    }

    #[test]
    fn a_path_whose_every_load_reaches_every_comparison_is_given_up() {
        assert!(!of_compared_total(2).is_empty());
        assert!((6..=10).all(|depth| of_compared_total(depth).is_empty()));
    }
}
