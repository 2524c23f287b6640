//! What the background threads are given to trace and to compile, and how their results reach the library.

use super::{
    crew::Crew,
    learner::{Failure, Learned, Learner, Lesson, Programs},
};
use crate::{
    Stats,
    library::{self, Fork, Library, PathId},
    program::{Program, Reg, Slice},
    scout::Guide,
};
use foldhash::{HashMap, HashSet};
use std::{io, sync::Arc};

const MAX_JOBS: usize = 64;
const MAX_GAPS: usize = 1 << 16;
/// How many operations one call has compiled again, unless one program has more. That takes about a millisecond.
const COVERED_OPS: usize = 12_000;

/// A fork with no program.
struct Gap {
    /// How many more transactions must end up here before one is traced.
    wait: u32,
    failures: u32,
    is_being_traced: bool,
}

/// A path, in an edition of the library.
type PathName = (u64, PathId);

pub struct Lessons {
    /// For whole programs, and for those of single calls, which must not wait behind them.
    learners: [Crew<Lesson, Learned>; 2],
    slicer: Crew<(PathName, Program, Vec<Reg>), (PathName, Slice)>,
    being_sliced: HashSet<PathName>,
    gaps: HashMap<Fork, Gap>,
}

fn learner_for(fork: Fork) -> usize {
    matches!(fork, Fork::Call(_)).into()
}

impl Lessons {
    pub fn start() -> io::Result<Self> {
        let learner = || Crew::start("engine-learner", 1, MAX_JOBS, Learner::learn);
        let slice =
            |(): &mut (), (path, program, covered): (_, _, Vec<_>)| (path, Slice::new(&program, &covered));
        Ok(Self {
            learners: [learner()?, learner()?],
            slicer: Crew::start("engine-slicer", 1, MAX_JOBS, slice)?,
            being_sliced: HashSet::default(),
            gaps: HashMap::default(),
        })
    }

    /// Counts a transaction that found no program at `fork`, and has it traced if that is worth it. The first waits for
    /// `patience` others, and forks that resist tracing wait longer.
    pub fn offer(&mut self, fork: Fork, patience: u32, lesson: impl FnOnce() -> Option<Lesson>) {
        let learner = &mut self.learners[learner_for(fork)];
        if !learner.has_room() {
            return;
        } else if self.gaps.len() >= MAX_GAPS {
            self.gaps.clear();
        }
        let gap =
            self.gaps.entry(fork).or_insert(Gap { wait: patience, failures: 0, is_being_traced: false });
        if gap.wait > 0 || gap.is_being_traced {
            gap.wait = gap.wait.saturating_sub(1);
        } else if let Some(lesson) = lesson() {
            (gap.wait, gap.is_being_traced) = (patience << (5 + 2 * gap.failures).min(14), true);
            learner.give(lesson);
        }
    }

    /// Whether the last trace at this fork gave no program.
    pub fn has_given_up(&self, fork: Fork) -> bool {
        self.gaps.get(&fork).is_some_and(|gap| gap.failures > 0)
    }

    pub fn forget_gaps(&mut self) {
        self.gaps.clear();
    }

    /// Has paths' slices extended to values that have turned out to be contended, the smallest first. Later calls find
    /// again those that this one leaves. Gives the size of the programs, in operations.
    pub fn cover(&mut self, library: &Library, contended: impl IntoIterator<Item = (PathId, Reg)>) -> usize {
        let sized = |(id, observed)| (library.path(id).program.ops.len(), id, observed);
        let mut contended = Vec::from_iter(contended.into_iter().map(sized));
        contended.sort_unstable();
        let mut done = 0;
        for same in contended.chunk_by(|a, b| a.1 == b.1) {
            let (ops, id, _) = same[0];
            if (done > 0 && done + ops > COVERED_OPS) || !self.slicer.has_room() {
                break;
            } else if self.being_sliced.insert((library.edition, id)) {
                let path = library.path(id);
                let covered = same.iter().map(|(.., observed)| *observed).chain(path.slice.covered());
                self.slicer.give(((library.edition, id), path.program.clone(), covered.collect()));
                done += ops;
            }
        }
        done
    }

    /// Takes in what the threads have finished. With `wait`, that is everything that they were given.
    pub fn collect(&mut self, wait: bool, library: &mut Arc<Library>, guide: &mut Guide, stats: &mut Stats) {
        while let Some((name @ (edition, id), slice)) = self.slicer.collect(wait) {
            self.being_sliced.remove(&name);
            if edition == library.edition {
                Arc::make_mut(library).replace_slice(id, slice);
            }
        }
        while let Some(Learned { edition, fork, result }) =
            self.learners.iter_mut().find_map(|learner| learner.collect(wait))
        {
            match result {
                Ok(_) if edition != library.edition_of(fork) => {}
                Ok(Programs::Calls(growth)) => {
                    stats.fragments += growth.fragments as u64;
                    stats.fragment_bytes += growth.bytes as u64;
                    stats.joins += growth.joins as u64;
                    stats.evicted += growth.evicted as u64;
                    Arc::make_mut(library).calls.update(&growth);
                }
                Ok(Programs::Whole(whole)) => {
                    let (program, slice, opening, mut sketch) = *whole;
                    stats.programs += 1;
                    stats.program_bytes += library::bytes(&program, &slice) as u64;
                    if let Some(id) = Arc::make_mut(library).add(fork, program, slice, opening) {
                        sketch.opening.clone_from(&library.path(id).opening);
                        guide.announce(fork, id, sketch);
                    }
                }
                Err(failure) => {
                    stats.rejected_traces += u64::from(failure == Failure::Rejected);
                    self.gaps
                        .entry(fork)
                        .and_modify(|gap| (gap.failures, gap.is_being_traced) = (gap.failures + 1, false));
                    continue;
                }
            }
            self.gaps.remove(&fork);
        }
        if library.is_full() {
            let (entries, paths) = Arc::make_mut(library).make_room();
            stats.evicted += entries as u64;
            guide.withdraw(paths);
            self.gaps.retain(|fork, _| matches!(fork, Fork::Call(_)));
        }
    }
}
