//! Finds the stored values that a path only adds to and compares, so that a guess of it survives changes to them.
//!
//! Suppose that such a value is higher by some amount. Every term of its sum is then higher by as much. Unless a term
//! reaches zero, the change of sign, or a word that it is compared with, the path and the gas for storing stay the same.
//! So the guess is exact once the amount is added to what it writes there, and to its journal.

use super::{Effect, Trace};
use crate::program::{Code, Op, Pure, Reg};
use alloy_primitives::U256;

const MAX_TERMS: usize = 8;
const SIGN: U256 = U256::from_limbs([0, 0, 0, 1 << 63]);

/// One load of a slot or a balance, and everything that its path does with the value.
#[derive(Clone)]
pub struct Sum {
    pub account: Reg,
    /// `None` for the balance.
    pub slot: Option<Reg>,
    /// The load, and the stores of its terms to the same place.
    pub uses: u32,
    /// The value, and what adding to it or taking from it gives.
    pub terms: Vec<Reg>,
    /// A term, and a word that it is compared with. No other sum has that as a term.
    pub bounds: Vec<(Reg, Reg)>,
}

/// By how much a value may be lower or higher than a run found it.
#[derive(Clone, Copy, Default)]
pub struct Room {
    pub down: u128,
    pub up: u128,
}

impl Room {
    pub const ALL: Self = Self { down: u128::MAX, up: u128::MAX };

    #[inline]
    pub fn limit(&mut self, down: U256, up: U256) {
        *self = Self { down: self.down.min(down.saturating_to()), up: self.up.min(up.saturating_to()) };
    }

    /// A term stays short of `bound` both ways round, or else stays on it.
    #[inline]
    fn avoid(&mut self, term: U256, bound: U256) {
        match term.wrapping_sub(bound) {
            U256::ZERO => *self = Self::default(),
            above => self.limit(above - U256::ONE, !above),
        }
    }

    /// `shift` wraps, so it may be negative.
    #[inline]
    pub fn admits(self, shift: U256) -> bool {
        shift <= U256::from(self.up) || shift.wrapping_neg() <= U256::from(self.down)
    }
}

impl Sum {
    pub fn visit(&mut self, visit: &mut impl FnMut(&mut Reg)) {
        let bounds = self.bounds.iter_mut().flat_map(|(term, bound)| [term, bound]);
        [&mut self.account]
            .into_iter()
            .chain(&mut self.slot)
            .chain(&mut self.terms)
            .chain(bounds)
            .for_each(visit);
    }

    #[inline]
    pub fn narrow(&self, room: &mut Room, value: impl Fn(Reg) -> U256) {
        for term in &self.terms {
            room.avoid(value(*term), U256::ZERO);
            room.avoid(value(*term), SIGN);
        }
        self.bounds.iter().for_each(|(term, bound)| room.avoid(value(*term), value(*bound)));
    }
}

impl Trace {
    /// `live` has every node that the whole path needs.
    pub(super) fn sums(&self, live: &[usize]) -> Vec<Sum> {
        // `None` stands for the path's end.
        let mut users = vec![Vec::new(); self.nodes.len()];
        self.end.clone().visit(&mut |reg| users[usize::from(*reg)].push(None));
        let ops = || live.iter().filter_map(|at| self.nodes[*at].op);
        ops().for_each(|op| self.visit_inputs(op, &mut |reg| users[usize::from(*reg)].push(Some(op))));

        // Of two that meet, only one may move: if possible, one that is stored.
        let mut sums = Vec::from_iter(ops().filter_map(|op| self.sum(op, &users)));
        sums.sort_by_key(|sum| sum.uses == 1);
        let mut moves = vec![false; self.nodes.len()];
        sums.retain(|Sum { terms, bounds, .. }| {
            let is_alone = !terms
                .iter()
                .chain(bounds.iter().map(|(_, bound)| bound))
                .any(|reg| moves[usize::from(*reg)]);
            terms.iter().for_each(|term| moves[usize::from(*term)] |= is_alone);
            is_alone
        });
        sums
    }

    fn sum(&self, load: Op, users: &[Vec<Option<Op>>]) -> Option<Sum> {
        let (account, slot) = match *self.effect(load)? {
            Effect::Sload { account, slot } => (account, Some(slot)),
            Effect::Balance { account } => (account, None),
            _ => return None,
        };
        let (mut sum, mut uses) =
            (Sum { account, slot, uses: 1, terms: vec![load.out], bounds: Vec::new() }, Vec::new());
        for at in 0..MAX_TERMS {
            for op in sum.terms.get(at).map_or(&[][..], |term| &users[usize::from(*term)]) {
                let op = *uses.push_mut((*op)?);
                sum.terms.extend(matches!(op.code, Code::Pure(Pure::Add | Pure::Sub)).then_some(op.out));
            }
            (sum.terms.len() <= MAX_TERMS).then_some(())?;
        }
        for op @ Op { args: [a, b, _], .. } in uses {
            use {crate::program::Pure::*, Code::*};
            // Register zero, which stands for no operand, is a constant.
            match (op.code, op.args.map(|arg| sum.terms.contains(&arg))) {
                (Code::Pure(Add), [false, true, _])
                | (Code::Pure(Add | Sub | Select), [true, false, false]) => {}
                (Code::Pure(IsZero) | ExpectZero | ExpectNonZero, _) => {}
                (Code::Pure(Lt | SLt | Eq) | ExpectLess | ExpectAtLeast | ExpectEqual, [is_a, is_b, _]) => {
                    sum.bounds.extend((is_a != is_b).then_some(if is_a { (a, b) } else { (b, a) }));
                }
                _ => {
                    let place = match *self.effect(op)? {
                        super::Effect::Sstore { account, slot, .. } => (account, Some(slot)),
                        super::Effect::SetBalance { account, .. } => (account, None),
                        _ => return None,
                    };
                    sum.uses += (place == (account, slot)).then_some(1)?;
                }
            }
        }
        Some(sum)
    }

    fn effect(&self, op: Op) -> Option<&Effect> {
        (op.code == Code::Effect).then(|| &self.effects[usize::from(op.imm)])
    }
}
