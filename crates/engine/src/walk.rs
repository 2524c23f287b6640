//! Finding the whole program that fits a transaction.
//!
//! The library's routes lead from the first path that was learned, which may be a rare one, and each program that is
//! tried starts again. So each thread remembers where its walks have tended to end, and tries there first.

use crate::{
    facts::Facts,
    found::Found,
    library::{Fork, Library, PathId},
    program::{Exit, Registers, Stop},
};
use alloy_primitives::U256;
use flotilla_protocol::{Chain, Key, StateReader};
use foldhash::HashMap;

/// How many shortcuts one transaction tries.
const MAX_HOPS: usize = 3;
const MAX_SHORTCUTS: usize = 1 << 14;
/// How many walks in a row must end elsewhere before a shortcut surely changes.
const MAX_VOTES: u8 = 4;

pub enum Walk {
    /// The registers hold this path's results.
    Arrived(PathId),
    /// With the place, if a program could be added there.
    DeadEnd(Option<Fork>),
    Missing(Vec<(Chain, Key)>),
}

/// The start of a walk, or else a guard of the path that has just failed.
type Turning = (PathId, Option<Exit>);

#[derive(Default)]
pub struct Shortcuts {
    /// Of the library.
    edition: u64,
    /// The end of most walks from there, by a running majority vote.
    ends: HashMap<Turning, (Option<PathId>, u8)>,
}

impl Shortcuts {
    /// Where a walk from `start` goes first.
    pub fn first(&self, library: &Library, start: PathId) -> PathId {
        self.get((start, None)).filter(|_| self.edition == library.edition).unwrap_or(start)
    }

    fn get(&self, turning: Turning) -> Option<PathId> {
        self.ends.get(&turning)?.0
    }

    fn vote(&mut self, turning: Turning, end: Option<PathId>) {
        let (leader, votes) = self.ends.entry(turning).or_default();
        match *votes {
            _ if *leader == end => *votes = MAX_VOTES.min(*votes + 1),
            0 => *leader = end,
            _ => *votes -= 1,
        }
    }
}

pub struct Walker<'w, S> {
    pub library: &'w Library,
    pub facts: &'w Facts<'w>,
    pub state: &'w S,
    /// A recipe's number, and its results for this transaction.
    pub opened: Option<(u32, &'w [U256])>,
    pub regs: &'w mut Registers,
    /// What the program that fits has read is added here.
    pub found: &'w mut Vec<Found>,
}

impl<S: StateReader> Walker<'_, S> {
    /// `start` is from [`Library::start`].
    pub fn walk(&mut self, start: PathId, shortcuts: &mut Shortcuts) -> Walk {
        if shortcuts.edition != self.library.edition || shortcuts.ends.len() > MAX_SHORTCUTS {
            *shortcuts = Shortcuts { edition: self.library.edition, ..Shortcuts::default() };
        }
        let mut turnings = [(start, None); MAX_HOPS + 1];
        let mut hops = 0;
        let walk = loop {
            let Some(id) = shortcuts.get(turnings[hops]).filter(|_| hops < MAX_HOPS) else {
                break self.by_routes(start, &turnings[..=hops]);
            };
            match self.run(id) {
                Ok(()) => break Walk::Arrived(id),
                Err(Stop::Exit(exit)) => (turnings[hops + 1], hops) = ((id, Some(exit)), hops + 1),
                Err(Stop::Missing) => break self.by_routes(start, &turnings[..=hops]),
            }
        };
        let end = match walk {
            Walk::Arrived(id) => Some(id),
            Walk::DeadEnd(_) => None,
            Walk::Missing(_) => return walk,
        };
        turnings[..=hops].iter().for_each(|turning| shortcuts.vote(*turning, end));
        walk
    }

    /// Tries programs in the library's order until one's guards all hold. Those that have `failed` need not run again.
    pub fn by_routes(&mut self, start: PathId, failed: &[Turning]) -> Walk {
        let (mut id, mut missing) = (start, Vec::new());
        loop {
            let stop = match failed.iter().find_map(|(path, exit)| exit.filter(|_| *path == id)) {
                Some(exit) => Err(Stop::Exit(exit)),
                None if missing.is_empty() => self.run(id),
                None => Err(Stop::Missing),
            };
            let read = |_, place @ (chain, key)| {
                let value = self.state.get(chain, &key);
                if value.is_none() && !missing.contains(&place) {
                    missing.push(place);
                }
                value
            };
            let exit = match stop {
                Ok(()) => return Walk::Arrived(id),
                Err(Stop::Exit(exit)) => exit,
                Err(Stop::Missing) => {
                    match self.library.path(id).program.explore(self.facts, None, self.regs, read, |_| true) {
                        Ok(()) => return Walk::Missing(missing),
                        Err(exit) => exit,
                    }
                }
            };
            match self.library.route(Fork::Exit(id, exit)) {
                Ok(next) => id = next,
                Err(fork) => return Walk::DeadEnd(fork),
            }
        }
    }

    fn run(&mut self, id: PathId) -> Result<(), Stop> {
        let (path, start) = (self.library.path(id), self.found.len());
        let is_own = |recipe| path.opening.as_ref().is_some_and(|(own, _)| *own == recipe);
        let prelude = self.opened.filter(|(recipe, _)| is_own(*recipe)).map(|(_, results)| results);
        let result = path.program.run(self.facts, prelude, self.state, self.regs, self.found);
        result.inspect_err(|_| self.found.truncate(start))
    }
}
