//! Programs for single calls, which compose.
//!
//! A whole program covers one path through a transaction, so a transaction that makes several calls has as many as
//! the product of theirs. A call program covers one frame, and invokes whichever program suits each call that it
//! makes, unless that has so few paths that it is [taken in](Split). It acts on a [state](state) of the transaction's own, so its keys may coincide and its loops may go round
//! any number of times.
//!
//! A frame's paths form a [`Tree`] of [`Fragment`]s. One whose guard fails hands its registers to the next, so nothing is
//! done twice. If there is no next, the transaction is left to the machine. Where paths multiply, they [join](joins) again.

mod compile;
mod effect;
mod forest;
mod joins;
mod memory;
mod places;
mod record;
mod room;
mod run;
mod state;
mod sums;

pub use compile::{Node, Trace};
pub use effect::{Callee, Effect, Params};
pub use forest::{Forest, Growth};
pub use joins::{Grain, JoinId, Site, Split, Stack};
pub use memory::{Load, Memory};
pub use record::{Receipts, Record};
pub use room::Rooms;
pub use run::{Buffers, Purpose, precompile};
pub use state::{Source, State};
pub use sums::Sum;

use crate::{
    program::{EndingShape, Exit, Reg, Template},
    routine::Routine,
};
use alloy_primitives::{Address, B256, Bytes, U256};
use foldhash::{HashMap, quality::FixedState};
use quick_cache::{OptionsBuilder, UnitWeighter, sync::Cache};
use std::{
    hash::{BuildHasher, Hash, Hasher},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

const REMEMBERED_PRECOMPILE_CALLS: usize = 8192;

/// Within its tree.
type FragmentId = u32;

/// All that a frame's programs take to be constant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// Zero for the transaction itself, whose program calls its target.
    pub code_hash: B256,
    /// Zeros if the input is shorter.
    pub selector: [u8; 4],
    pub len: u16,
    pub depth: u16,
    pub is_static: bool,
}

impl Entry {
    pub fn transaction(calldata: &[u8]) -> Self {
        Self { len: calldata.len() as u16, ..Self::default() }
    }

    pub fn call(code_hash: B256, input: &[u8], depth: u16, is_static: bool) -> Self {
        let selector = input.first_chunk().copied().unwrap_or_default();
        Self { code_hash, selector, len: input.len() as u16, depth, is_static }
    }

    fn function(&self) -> joins::Function {
        (self.code_hash, self.selector)
    }
}

/// Whole integers hash several times faster than the fields would.
impl Hash for Entry {
    #[inline(always)]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { code_hash, selector, len, depth, .. } = *self;
        let call = u64::from(u32::from_le_bytes(selector)) << 32 | u64::from(len) << 16 | u64::from(depth);
        hasher
            .write_u128(u128::from(call) << 64 | u128::from(U256::from_le_bytes(code_hash.0).as_limbs()[0]));
    }
}

/// Where a fragment starts in its tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Start,
    Exit(FragmentId, Exit),
    Join(JoinId),
}

impl Hash for Place {
    #[inline(always)]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(match *self {
            Self::Start => 0,
            Self::Exit(id, Exit { guard, found }) => found ^ (u64::from(id) << 16 | u64::from(guard)),
            Self::Join(id) => !id,
        });
    }
}

/// A digest of an entry and a place at which a fragment is lacking. It only tells the learner what to trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Route(u64);

impl Route {
    #[cold]
    fn new(entry: &Entry, place: Place) -> Self {
        Self(FixedState::default().hash_one((entry, entry.is_static, place)))
    }
}

#[derive(Clone)]
pub enum End {
    Return(EndingShape),
    /// The frame goes on there, once each first register has been copied to the second, all at once.
    Join(JoinId, Vec<(Reg, Reg)>),
}

impl End {
    fn visit(&mut self, visit: &mut impl FnMut(&mut Reg)) {
        match self {
            Self::Return(ending) => ending.visit(visit),
            Self::Join(_, moves) => moves.iter_mut().for_each(|(from, _)| visit(from)),
        }
    }
}

/// One path from a place to the end of the frame, or to a join.
struct Fragment {
    #[cfg(test)]
    known: Vec<crate::routine::Known>,
    /// How many it needs, those of the fragments before it included.
    registers: usize,
    routine: Routine,
    hashed: Vec<Template>,
    effects: Vec<Effect>,
    end: End,
    /// Of its whole path, from the start of the frame or from a join.
    sums: Vec<Sum>,
    /// Roughly its time, in operations.
    cost: usize,
    /// That of noting its sums.
    sums_cost: usize,
    /// Its cost if all operations took equally long.
    size: usize,
    outline: Arc<compile::Outline>,
}

impl Fragment {
    /// Roughly how much memory it takes, with what the learner keeps.
    pub fn bytes(&self) -> usize {
        self.routine.bytes()
            + self.outline.bytes()
            + self.sums.iter().map(Sum::bytes).sum::<usize>()
            + 16 * self.size
    }
}

/// One entry's fragments. Unlike the routes between whole programs, their places are relied on.
#[derive(Clone, Default)]
struct Tree {
    fragments: HashMap<Place, (FragmentId, Arc<Fragment>)>,
    has_joins: bool,
    bytes: usize,
    /// Traces for which it had no room.
    turned_away: usize,
    /// When it last ran, in [`Calls::updates`].
    used: Arc<AtomicU64>,
}

/// The trees learned so far.
#[derive(Clone)]
pub struct Calls {
    trees: HashMap<Entry, Arc<Tree>>,
    updates: u64,
    /// The gas and the output for each input's hash. What a worker has computed, the committer need not.
    precompiled: Arc<Precompiled>,
}

type Precompiled = Cache<(Address, B256), (u64, Bytes)>;

impl Default for Calls {
    fn default() -> Self {
        let options = OptionsBuilder::new()
            .estimated_items_capacity(REMEMBERED_PRECOMPILE_CALLS)
            .weight_capacity(REMEMBERED_PRECOMPILE_CALLS as u64)
            // Most are needed once more, within the call. By default only 3% of the room is for such newcomers.
            .hot_allocation(0.1)
            .build()
            .expect("the options are valid");
        let precompiled = Cache::with_options(options, UnitWeighter, Default::default(), Default::default());
        Self { trees: HashMap::default(), updates: 0, precompiled: precompiled.into() }
    }
}

impl Calls {
    pub fn update(&mut self, growth: &Growth) {
        growth.trees.iter().for_each(|(entry, tree)| self.set(*entry, tree.clone()));
        self.updates += 1;
    }

    fn set(&mut self, entry: Entry, tree: Option<Arc<Tree>>) {
        match tree {
            Some(tree) => self.trees.insert(entry, tree),
            None => self.trees.remove(&entry),
        };
    }

    #[inline(always)]
    fn enter(&self, entry: &Entry) -> Option<&Tree> {
        let tree = self.trees.get(entry)?;
        // All workers read it, so it is seldom written.
        if tree.used.load(Relaxed) < self.updates {
            tree.used.store(self.updates, Relaxed);
        }
        Some(tree)
    }

    /// The fragments then have no machine code.
    #[cfg(test)]
    pub fn tamper(&mut self, change: impl Fn(&mut Vec<crate::program::Op>, &mut Vec<Effect>, &mut Vec<Sum>)) {
        for (_, fragment) in
            self.trees.values_mut().flat_map(|tree| Arc::make_mut(tree).fragments.values_mut())
        {
            let (mut ops, mut effects) = (fragment.routine.ops().to_vec(), fragment.effects.clone());
            let mut sums = fragment.sums.clone();
            change(&mut ops, &mut effects, &mut sums);
            *fragment = Arc::new(Fragment {
                routine: Routine::interpreted(ops, &fragment.known),
                known: fragment.known.clone(),
                hashed: fragment.hashed.clone(),
                effects,
                sums,
                end: fragment.end.clone(),
                outline: fragment.outline.clone(),
                ..**fragment
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_shares_recovered_signers_gives_the_same_results_and_recovers_each_once() {
        use crate::guard_tests::{asm::*, duel::*};
        let (mut duel, contract, calls) = (Duel::new(), Address::repeat_byte(0xc0), Calls::default());
        let copy = asm().ops(&[CALLDATASIZE, PUSH0, PUSH0, CALLDATACOPY, PUSH0, PUSH0, CALLDATASIZE, PUSH0]);
        duel.install(CHAINS[0], contract, &copy.push(1).ops(&[CALLVALUE, STATICCALL]).pass_on().0, 0);
        // A point of the curve has this `r`, so it gives some signer.
        let signature = [1, 27, 1, 5].map(B256::with_last_byte).concat();
        let mut machines = [calls.emptied().machine(), flotilla_machine::Machine::new()];
        for (length, gas) in [(128, 2_999), (128, 3_000), (200, 9_000), (127, 9_000), (0, 9_000)] {
            let input = signature.iter().copied().chain([7; 72]).take(length).collect();
            let tx =
                alloy_consensus::TxEip1559 { value: U256::from(gas), ..call(CHAINS[0], contract, input) };
            let tx = signed(user(0), tx);
            let [ours, theirs] =
                machines.each_mut().map(|it| it.execute(&duel.env(), &duel.state, &tx).unwrap());
            assert_eq!(ours, theirs);
            assert_eq!(ours.executed.output.len(), if length >= 128 && gas >= 3_000 { 32 } else { 0 });
        }
        assert_eq!(calls.precompiled.len(), 3);
    }

    #[test]
    fn a_calls_worth_of_precompile_results_is_remembered_however_many_came_before() {
        let cache = Calls::default().precompiled;
        let keys = Vec::from_iter((0..40_000).map(|at| (Address::ZERO, U256::from(at).into())));
        for call in keys.chunks(2000) {
            call.iter().for_each(|key| cache.insert(*key, Default::default()));
            assert!(call.iter().filter(|key| cache.get(*key).is_some()).count() > 1950);
        }
    }
}
