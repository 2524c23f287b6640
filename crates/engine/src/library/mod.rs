//! The programs learned so far, arranged so that a failed guard leads to the next one worth trying.
//!
//! The arrangement is only a guide. Each program checks everything that it relies on.
//!
//! Calls that overlap each keep the library as they found it. A copy shares its programs, so it costs little.

mod merit;

pub use merit::Tally;

use crate::{
    calls::{Calls, Route},
    facts::{Facts, Listing},
    program::{Exit, Opening, Program, Recipe, Slice},
};
use alloy_primitives::B256;
use flotilla_protocol::{Key, StateReader};
use foldhash::{HashMap, HashSet};
use merit::Merit;
use std::{cmp::Reverse, sync::Arc};

/// The most programs that one transaction tries.
const MAX_DEPTH: u8 = 8;
/// The most programs under one entry. Paths that go on multiplying are left to the programs for single calls.
const MAX_FAMILY: u32 = 64;
const MATURE_FAMILY: u32 = 8;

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
    pub root: PathId,
    depth: u8,
}

/// How many paths a root has, and how they have done.
#[derive(Clone, Copy, Default)]
struct Family {
    paths: u32,
    merit: Merit,
}

#[derive(Clone, Default)]
pub struct Library {
    /// Counts evictions of paths, after which their numbers may be given to others.
    pub edition: u64,
    /// The edition in which it was last emptied.
    first_edition: u64,
    pub calls: Calls,
    paths: Vec<Option<Arc<Path>>>,
    /// By root.
    families: Vec<Family>,
    vacant: Vec<PathId>,
    routes: HashMap<Fork, PathId>,
    recipes: Arc<Recipes>,
    /// Of the paths.
    bytes: usize,
    capacity: usize,
}

#[derive(Clone, Default)]
struct Recipes {
    numbers: HashMap<Recipe, u32>,
    next: u32,
}

impl Library {
    /// Its paths take at most about `capacity` bytes.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, ..Self::default() }
    }

    #[inline]
    pub fn path(&self, id: PathId) -> &Path {
        self.paths[id as usize].as_ref().expect("it has not been evicted")
    }

    fn family(&self, root: PathId) -> &Family {
        &self.families[root as usize]
    }

    pub fn family_size(&self, root: PathId) -> u32 {
        self.family(root).paths
    }

    pub fn family_of(&self, root: PathId) -> impl Iterator<Item = &Path> {
        self.paths.iter().flatten().map(|path| &**path).filter(move |path| path.root == root)
    }

    /// Every path's number is below this.
    pub fn path_ids(&self) -> usize {
        self.paths.len()
    }

    /// What is learned at a fork holds for as long as this stays the same.
    pub fn edition_of(&self, fork: Fork) -> u64 {
        if let Fork::Call(_) = fork { self.first_edition } else { self.edition }
    }

    /// The first path that has the transaction's shape, or else the place if a program could be added there.
    pub fn start(&self, facts: &Facts, state: &impl StateReader) -> Result<PathId, Option<Fork>> {
        let target = state.get(facts.context.home, &Key::Account(facts.to)).unwrap_or_default();
        let mut id = self.route(Fork::entry(facts, target.as_account().code_hash))?;
        if self.family(id).merit.is_resting() {
            return Err(None);
        }
        while let Err(exit) = self.path(id).program.shape.check(facts) {
            id = self.route(Fork::Exit(id, exit))?;
        }
        Ok(id)
    }

    pub fn route(&self, fork: Fork) -> Result<PathId, Option<Fork>> {
        self.routes.get(&fork).copied().ok_or_else(|| self.has_room(fork).then_some(fork))
    }

    /// The root of a fork's entry, if that has enough paths to be judged by how they do.
    pub fn mature_root(&self, fork: Fork) -> Option<PathId> {
        Some(self.lineage(fork)?.0).filter(|root| self.family(*root).paths >= MATURE_FAMILY)
    }

    /// Whether enough of an entry's drafts are spoiled to prepare each for a rerun.
    pub fn is_fragile(&self, root: PathId) -> bool {
        self.family(root).merit.is_fragile
    }

    fn has_room(&self, fork: Fork) -> bool {
        self.lineage(fork)
            .is_none_or(|(root, depth)| depth < MAX_DEPTH && self.family(root).paths < MAX_FAMILY)
    }

    pub fn add(
        &mut self,
        fork: Fork,
        program: Program,
        slice: Slice,
        opening: Option<Opening>,
    ) -> Option<PathId> {
        if self.routes.contains_key(&fork) {
            return None;
        }
        let id = self.vacant.pop().unwrap_or_else(|| (self.paths.len() as PathId, self.paths.push(None)).0);
        let (root, depth) = self.lineage(fork).unwrap_or((id, 0));
        self.bytes += bytes(&program, &slice);
        let opening = opening.map(|opening| Arc::make_mut(&mut self.recipes).number(opening));
        let weight = program.effects.weight();
        self.paths[id as usize] = Some(Path { weight, opening, program, slice, root, depth }.into());
        self.families.resize(self.paths.len(), Family::default());
        self.families[root as usize].paths += 1;
        self.routes.insert(fork, id);
        Some(id)
    }

    pub fn replace_slice(&mut self, id: PathId, slice: Slice) {
        self.bytes = self.bytes + slice.bytes() - self.path(id).slice.bytes();
        let old = self.path(id);
        let path = Path { program: old.program.clone(), slice, opening: old.opening.clone(), ..*old };
        self.paths[id as usize] = Some(path.into());
    }

    /// `tallies` is by root, and starts again.
    pub fn review(&mut self, tallies: &mut [Tally]) {
        for (family, tally) in self.families.iter_mut().zip(tallies) {
            if family.paths > 0 {
                family.merit.review(*tally);
            }
            *tally = Tally::default();
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes > self.capacity
    }

    /// Evicts the entries that have been idle longest until a quarter of it is free. Gives their number, and their paths.
    pub fn make_room(&mut self) -> (usize, HashSet<PathId>) {
        let mut ids = Vec::from_iter(self.routes.values().map(|id| (self.path(*id).root, *id)));
        ids.sort_unstable_by_key(|(root, id)| (Reverse(self.family(*root).merit.idle), Reverse(*root), *id));
        let (mut entries, mut evicted) = (0, HashSet::default());
        for family in ids.chunk_by(|a, b| a.0 == b.0) {
            if self.bytes <= self.capacity / 4 * 3 {
                break;
            }
            for (_, id) in family {
                let path = self.paths[*id as usize].take().expect("it has one route");
                self.bytes -= bytes(&path.program, &path.slice);
                self.families[*id as usize] = Family::default();
                self.vacant.push(*id);
                evicted.insert(*id);
            }
            entries += 1;
        }
        self.routes.retain(|_, id| !evicted.contains(id));
        let recipes =
            HashSet::from_iter(self.paths.iter().flatten().filter_map(|path| Some(path.opening.as_ref()?.0)));
        Arc::make_mut(&mut self.recipes).numbers.retain(|_, number| recipes.contains(number));
        self.edition += 1;
        (entries, evicted)
    }

    #[cfg(test)]
    pub fn tamper(&mut self, change: impl Fn(&mut Program)) {
        for path in self.paths.iter_mut().flatten().map(|path| Arc::get_mut(path).unwrap()) {
            change(&mut path.program);
            path.program.compile();
            path.opening =
                Opening::new(&path.program).map(|opening| Arc::make_mut(&mut self.recipes).number(opening));
            path.slice = Slice::new(&path.program, &Vec::from_iter(path.slice.covered()));
        }
    }

    #[cfg(test)]
    pub fn tamper_with_slices(&mut self, change: impl Fn(&Program, &mut Slice)) {
        self.paths
            .iter_mut()
            .flatten()
            .map(|path| Arc::get_mut(path).unwrap())
            .for_each(|path| change(&path.program, &mut path.slice));
    }

    /// Gives the paths that it had.
    pub fn clear(&mut self) -> HashSet<PathId> {
        let edition = self.edition + 1;
        let empty =
            Self { edition, first_edition: edition, calls: self.calls.emptied(), ..Self::new(self.capacity) };
        std::mem::replace(self, empty).routes.into_values().collect()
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

impl Recipes {
    fn number(&mut self, opening: Opening) -> (u32, Opening) {
        let number = *self.numbers.entry(opening.recipe.clone()).or_insert(self.next);
        self.next = self.next.strict_add((number == self.next).into());
        (number, opening)
    }
}
