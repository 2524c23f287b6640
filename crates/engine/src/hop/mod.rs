//! When a slice's guard fails, going on in a path that has the opposite guard, and running only what is new there.
//!
//! Paths through a busy pool fork near their ends, on things that no stale draft can foresee. A hop costs a tenth of a rerun.
//! This file only chooses the paths, and each [`Bridge`] checks all that it relies on.

mod bridge;
mod names;

pub use bridge::{Bridge, Keys};

use crate::{
    library::{Library, Path},
    program::{Code, Program, Reg},
};
use bridge::Established;
use foldhash::HashSet;
use names::{Name, nicknames, opposite};
use parking_lot::Mutex;
use std::sync::Arc;

/// How many bridges one transaction tries.
const MAX_TRIES: usize = 6;
const MAX_FORKS: usize = 128;
/// The committer makes bridges, which takes about a millisecond for programs of this size.
const MAX_OPS: usize = 8192;

/// Where a slice's failed guards lead.
pub struct Hops {
    /// The program's, in order of register.
    guards: Vec<(Reg, Name)>,
    /// Only a committer takes it, in its turn.
    forks: Mutex<Forks>,
}

#[derive(Default)]
struct Forks {
    all: Vec<Fork>,
    bytes: usize,
}

/// A guard that has failed.
struct Fork {
    /// The fork whose bridge has the guard, unless the slice does.
    after: Option<usize>,
    guard: Reg,
    /// Or else how many paths there were to choose from.
    way: Result<Way, u32>,
}

#[derive(Clone)]
struct Way {
    bridge: Arc<Bridge>,
    /// Those that it runs, in order.
    guards: Arc<[(Reg, Name)]>,
}

impl Hops {
    pub fn new(program: &Program) -> Self {
        let mut guards = Vec::new();
        if program.ops.len() <= MAX_OPS {
            let (names, ops) = (nicknames(program), program.ops.iter().filter(|op| op.code.is_guard()));
            guards.extend(ops.map(|op| (op.out, names[usize::from(op.out)])));
            guards.sort_unstable();
        }
        Self { guards, forks: Mutex::default() }
    }

    /// Without its bridges, which take at most about as much as its path.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.guards[..])
    }

    fn name(&self, guard: Reg) -> Option<Name> {
        self.guards.binary_search_by_key(&guard, |(reg, _)| *reg).ok().map(|at| self.guards[at].1)
    }

    #[cfg(test)]
    pub fn tamper(&mut self, change: impl Fn(&mut Bridge)) {
        let ways = self.forks.get_mut().all.iter_mut().filter_map(|fork| fork.way.as_mut().ok());
        ways.filter_map(|way| Arc::get_mut(&mut way.bridge)).for_each(change);
    }
}

/// Gives bridges to `cross` until one holds. The slice of `from` has stopped at `failed`.
pub fn hop(
    library: &Library,
    (from, failed): (&Path, Reg),
    mut cross: impl FnMut(&Bridge) -> Result<(), Option<Reg>>,
) -> Option<Arc<Bridge>> {
    let (forks, paths) = (&mut *from.slice.hops.forks.lock(), library.family_size(from.root));
    let (mut after, mut guard) = (None, failed);
    for _ in 0..MAX_TRIES {
        let known = forks.all.iter().position(|fork| (fork.after, fork.guard) == (after, guard));
        let at = known.or_else(|| {
            (forks.all.len() < MAX_FORKS).then(|| forks.all.push(Fork { after, guard, way: Err(0) }))?;
            Some(forks.all.len() - 1)
        })?;
        if forks.all[at].way.as_ref().is_err_and(|were| *were < paths) {
            forks.all[at].way = forks.find_way(library, (from, failed), at).ok_or(paths);
        }
        let bridge = &forks.all[at].way.as_ref().ok()?.bridge;
        match cross(bridge) {
            Ok(()) => return Some(bridge.clone()),
            Err(next) => (after, guard) = (Some(at), next?),
        }
    }
    None
}

impl Forks {
    fn find_way(&mut self, library: &Library, (from, failed): (&Path, Reg), fork: usize) -> Option<Way> {
        if from.slice.hops.guards.is_empty() || self.bytes > crate::library::bytes(&from.program, &from.slice)
        {
            return None;
        }
        // A key has changed if no guard has failed, and the same path may do with the new one.
        let is_new_key = from.slice.ops().iter().any(|op| op.out == failed && op.code == Code::Open);
        let (mut holds, wanted) = self.seen(from, fork);
        holds.extend(Established::before(from, &nicknames(&from.program), failed).guards);
        let fits = |to: &&Path| {
            let mut names = to.slice.hops.guards.iter().map(|(_, name)| *name);
            to.program.shape == from.program.shape
                && wanted.map_or(is_new_key && std::ptr::eq(*to, from), |wanted| {
                    names.clone().any(|it| it == wanted)
                })
                && names.all(|name| !holds.contains(&opposite(name)))
        };
        let unknown =
            |to: &&Path| to.slice.hops.guards.iter().filter(|(_, name)| !holds.contains(name)).count();
        let to = library.family_of(from.root).filter(fits).min_by_key(unknown)?;
        let bridge = Bridge::new(from, failed, to)?;
        self.bytes += bridge.bytes();
        let guards =
            bridge.ops().iter().filter_map(|op| Some((op.out, to.slice.hops.name(op.out)?))).collect();
        Some(Way { bridge: bridge.into(), guards })
    }

    /// The guards that the way to a fork has shown to hold, and among them the opposite of the last to fail.
    fn seen(&self, from: &Path, fork: usize) -> (HashSet<Name>, Option<Name>) {
        let Fork { after, guard, .. } = self.all[fork];
        let (mut holds, failed) = match after.map(|after| (after, &self.all[after].way)) {
            Some((after, Ok(Way { guards, .. }))) => {
                let ((mut holds, _), passed) =
                    (self.seen(from, after), guards.iter().take_while(|it| it.0 != guard).count());
                holds.extend(guards[..passed].iter().map(|(_, name)| name));
                (holds, guards.get(passed).map(|(_, name)| *name))
            }
            _ => (HashSet::default(), from.slice.hops.name(guard)),
        };
        holds.extend(failed.map(opposite));
        (holds, failed.map(opposite))
    }
}
