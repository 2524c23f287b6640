//! Programs for single calls, which compose.
//!
//! A whole program covers one path through a transaction, so a transaction that makes several calls has as many as
//! the product of theirs. A call program covers one frame, and invokes whichever program suits each call that it
//! makes, unless that has so few paths that it is [taken in](Split). It acts on a [state](state) of the transaction's own, so its keys may coincide and its loops may go round
//! any number of times.
//!
//! A frame's paths form a tree of [`Fragment`]s. One whose guard fails hands its registers to the next, so nothing is
//! done twice. If there is no next, the transaction is left to the machine.

mod effect;
mod grow;
mod places;
mod run;
mod state;

pub use effect::{Callee, Effect, Params};
pub use grow::{Forest, Node, Split, Trace};
pub use run::{Buffers, precompile};
pub use state::State;

use crate::{
    program::{EndingShape, Exit, Reg, Template},
    routine::Routine,
};
use alloy_primitives::{Address, B256, Bytes, U256};
use foldhash::HashMap;
use quick_cache::{OptionsBuilder, UnitWeighter, sync::Cache};
use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

const REMEMBERED_PRECOMPILE_CALLS: usize = 8192;

pub type FragmentId = u32;

/// All that a frame's programs take to be constant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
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
}

/// A place where a fragment is looked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Entry(Entry),
    Exit(FragmentId, Exit),
}

/// Whole integers hash several times faster than the fields would.
impl Hash for Route {
    #[inline(always)]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let (low, high) = match *self {
            Self::Entry(Entry { code_hash, selector, len, depth, .. }) => {
                let call =
                    u64::from(u32::from_le_bytes(selector)) << 32 | u64::from(len) << 16 | u64::from(depth);
                (U256::from_le_bytes(code_hash.0).as_limbs()[0], call)
            }
            Self::Exit(id, Exit { guard, found }) => (found, u64::from(id) << 16 | u64::from(guard)),
        };
        hasher.write_u128(u128::from(high) << 64 | u128::from(low));
    }
}

/// One path from a route to the end of the frame.
pub struct Fragment {
    route: Route,
    /// Those that machine code does not have within it.
    constants: Vec<(Reg, U256)>,
    #[cfg(test)]
    known: Vec<crate::routine::Known>,
    /// How many it needs, those of the fragments before it included.
    registers: usize,
    routine: Routine,
    hashed: Vec<Template>,
    effects: Vec<Effect>,
    ending: EndingShape,
    /// Roughly its time, in operations.
    cost: usize,
    /// The same if all took equally long.
    size: usize,
    /// The memory that the learner keeps for it.
    branch_bytes: usize,
}

impl Fragment {
    /// Roughly how much memory it takes, with what the learner keeps.
    pub fn bytes(&self) -> usize {
        self.routine.bytes() + self.branch_bytes + 16 * self.size
    }
}

/// The fragments learned so far. Unlike the routes between whole programs, theirs are relied on.
pub struct Calls {
    routes: HashMap<Route, (FragmentId, Arc<Fragment>)>,
    added: FragmentId,
    /// The gas and the output for each input's hash. What a worker has computed, the committer need not.
    precompiled: Cache<(Address, B256), (u64, Bytes)>,
}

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
        Self { routes: HashMap::default(), added: 0, precompiled }
    }
}

impl Calls {
    /// Fragments must come in the order in which their [`Forest`] made them.
    pub fn add(&mut self, fragment: Arc<Fragment>) {
        self.routes.insert(fragment.route, (self.added, fragment));
        self.added += 1;
    }

    #[cfg(test)]
    pub fn tamper(&mut self, change: impl Fn(&mut Vec<crate::program::Op>, &mut Vec<Effect>)) {
        for (_, fragment) in self.routes.values_mut() {
            let (mut ops, mut effects) = (fragment.routine.ops().to_vec(), fragment.effects.clone());
            change(&mut ops, &mut effects);
            *fragment = Arc::new(Fragment {
                constants: fragment.constants.clone(),
                routine: Routine::new(ops, &fragment.known, 0),
                known: fragment.known.clone(),
                hashed: fragment.hashed.clone(),
                effects,
                ending: fragment.ending.clone(),
                ..**fragment
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
