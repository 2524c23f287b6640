//! The programs learned so far, arranged so that a failed guard leads to the next one worth trying.
//!
//! The arrangement is only a guide. Each program checks everything that it relies on.

use crate::{
    calls::{Calls, Growth, Route},
    facts::{Facts, Listing},
    program::{Exit, Opening, Program, Recipe, Reg, Slice},
};
use alloy_primitives::B256;
use flotilla_protocol::{Key, StateReader};
use foldhash::HashMap;

/// A library that passes this size starts again from empty, which hot contracts refill within a few calls.
const CAPACITY_BYTES: usize = 256 << 20;
/// The most programs that one transaction tries.
const MAX_DEPTH: u8 = 8;
/// The most programs under one entry. Paths that go on multiplying are left to the programs for single calls.
const MAX_FAMILY: u32 = 64;
/// How many operations one call compiles again, unless one program has more. That takes about a millisecond.
const COVERED_OPS: usize = 12_000;
const MAX_GAPS: usize = 1 << 16;

pub type PathId = u32;

/// A place where a program is looked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fork {
    Entry {
        code_hash: Option<B256>,
        selector: [u8; 4],
        len: u16,
        listing: Listing,
    },
    Exit(PathId, Exit),
    /// Among the programs for single calls.
    Call(Route),
}

impl Fork {
    /// Where a transaction starts if its target has this code.
    pub fn entry(facts: &Facts, code_hash: Option<B256>) -> Self {
        let selector = code_hash.and(facts.calldata.first_chunk().copied()).unwrap_or_default();
        Self::Entry { code_hash, selector, len: facts.calldata.len() as u16, listing: facts.listing() }
    }
}

pub struct Path {
    pub program: Program,
    pub slice: Slice,
    /// With a number that paths share if their recipes are equal.
    pub opening: Option<(u32, Opening)>,
    /// That of the program's effects.
    pub weight: u64,
    /// The first path under the same entry.
    root: PathId,
    depth: u8,
    /// For a root, how many paths it has.
    family: u32,
}

/// A fork with no program.
struct Gap {
    /// How many more transactions must end up here before one is traced.
    wait: u32,
    tries: u32,
    is_being_traced: bool,
}

#[derive(Default)]
pub struct Library {
    /// Counts restarts, each of which makes all earlier forks meaningless.
    pub edition: u64,
    pub calls: Calls,
    paths: Vec<Path>,
    routes: HashMap<Fork, PathId>,
    recipes: HashMap<Recipe, u32>,
    gaps: HashMap<Fork, Gap>,
    bytes: usize,
}

impl Library {
    pub fn path(&self, id: PathId) -> &Path {
        &self.paths[id as usize]
    }

    /// The first path that has the transaction's shape, or else the place if a program could be added there.
    pub fn start(&self, facts: &Facts, state: &impl StateReader) -> Result<PathId, Option<Fork>> {
        let target = state.get(facts.context.home, &Key::Account(facts.to)).unwrap_or_default();
        let mut id = self.route(Fork::entry(facts, target.as_account().code_hash))?;
        while let Err(exit) = self.path(id).program.shape.check(facts) {
            id = self.route(Fork::Exit(id, exit))?;
        }
        Ok(id)
    }

    pub fn route(&self, fork: Fork) -> Result<PathId, Option<Fork>> {
        self.routes.get(&fork).copied().ok_or_else(|| self.has_room(fork).then_some(fork))
    }

    /// Counts a transaction that found no program at `fork`, and says whether it is worth tracing.
    /// Forks that resist tracing, and entries that already have many paths, wait longer.
    pub fn wants(&mut self, fork: Fork, patience: u32) -> bool {
        let family = self.lineage(fork).map_or(0, |(root, _)| self.path(root).family);
        if self.gaps.len() >= MAX_GAPS {
            self.gaps.clear();
        }
        let gap = self.gaps.entry(fork).or_insert(Gap {
            wait: patience * (1 + family / 32),
            tries: 0,
            is_being_traced: false,
        });
        if gap.wait > 0 || gap.is_being_traced {
            gap.wait = gap.wait.saturating_sub(1);
            return false;
        }
        gap.tries += 1;
        gap.is_being_traced = true;
        gap.wait = patience << (3 + 2 * gap.tries).min(14);
        true
    }

    fn has_room(&self, fork: Fork) -> bool {
        self.lineage(fork)
            .is_none_or(|(root, depth)| depth < MAX_DEPTH && self.path(root).family < MAX_FAMILY)
    }

    /// Lets a fork be traced again, after a trace gave no program.
    pub fn give_up(&mut self, fork: Fork) {
        self.gaps.entry(fork).and_modify(|gap| gap.is_being_traced = false);
    }

    /// Whether the last trace at this fork gave no program.
    pub fn has_given_up(&self, fork: Fork) -> bool {
        self.gaps.get(&fork).is_some_and(|gap| gap.tries > 0 && !gap.is_being_traced)
    }

    pub fn add(
        &mut self,
        fork: Fork,
        program: Program,
        slice: Slice,
        opening: Option<Opening>,
    ) -> Option<PathId> {
        if self.bytes > CAPACITY_BYTES {
            self.clear();
            return None;
        }
        if self.routes.contains_key(&fork) {
            return None;
        }
        let id = self.paths.len() as PathId;
        let (root, depth) = self.lineage(fork).unwrap_or((id, 0));
        self.bytes += bytes(&program, &slice);
        let opening = opening.map(|opening| numbered(&mut self.recipes, opening));
        self.paths.push(Path {
            weight: program.effects.weight(),
            opening,
            program,
            slice,
            root,
            depth,
            family: 0,
        });
        self.paths[root as usize].family += 1;
        self.routes.insert(fork, id);
        self.gaps.remove(&fork);
        Some(id)
    }

    /// Takes in what a trace at `fork` has added to the programs for single calls.
    pub fn add_fragments(&mut self, fork: Fork, growth: &Growth) {
        self.gaps.remove(&fork);
        self.calls.update(growth);
    }

    /// Extends paths' slices to values that have turned out to be contended, the smallest first and only as far as one
    /// call can afford. Later calls find the others again. Gives the size of those programs, in operations.
    pub fn cover(&mut self, contended: impl IntoIterator<Item = (PathId, Reg)>) -> usize {
        let sized = |(id, observed)| (self.path(id).program.ops.len(), id, observed);
        let mut contended = Vec::from_iter(contended.into_iter().map(sized));
        contended.sort_unstable();
        let mut done = 0;
        for same in contended.chunk_by(|a, b| a.1 == b.1) {
            let (ops, id, _) = same[0];
            if done > 0 && done + ops > COVERED_OPS {
                break;
            }
            done += ops;
            let observed = Vec::from_iter(same.iter().map(|(.., observed)| *observed));
            let path = &mut self.paths[id as usize];
            let slice = Slice::new(&path.program, Some(&path.slice), &observed);
            self.bytes += slice.bytes().saturating_sub(path.slice.bytes());
            path.slice = slice;
        }
        done
    }

    #[cfg(test)]
    pub fn tamper(&mut self, change: impl Fn(&mut Program)) {
        for path in &mut self.paths {
            change(&mut path.program);
            path.program.compile();
            path.opening = Opening::new(&path.program).map(|opening| numbered(&mut self.recipes, opening));
            path.slice = Slice::new(&path.program, Some(&path.slice), &[]);
        }
    }

    #[cfg(test)]
    pub fn tamper_with_slices(&mut self, change: impl Fn(&Program, &mut Slice)) {
        self.paths.iter_mut().for_each(|path| change(&path.program, &mut path.slice));
    }

    pub fn clear(&mut self) {
        *self = Self { edition: self.edition + 1, ..Self::default() };
    }

    /// The root and the depth that a path at this fork would have, unless it would be a root itself.
    fn lineage(&self, fork: Fork) -> Option<(PathId, u8)> {
        let Fork::Exit(parent, _) = fork else { return None };
        Some((self.path(parent).root, self.path(parent).depth + 1))
    }
}

/// What a path takes. Scouts keep a copy of the program.
pub fn bytes(program: &Program, slice: &Slice) -> usize {
    2 * program.bytes() + slice.bytes()
}

fn numbered(recipes: &mut HashMap<Recipe, u32>, opening: Opening) -> (u32, Opening) {
    let next = recipes.len() as u32;
    (*recipes.entry(opening.recipe.clone()).or_insert(next), opening)
}
