//! What tracing one transaction may take. Gas bounds neither: a call hands 64 KiB to its callee for 100 gas, and the
//! tracer follows each of those bytes.

use crate::program::Template;

/// In units of about one byte handled. It covers every frame and every fresh start, and so all that they keep.
const MAX_WORK: usize = 32 << 20;
/// The weight of one program's templates, which the committer's thread walks whenever it extends a slice.
const MAX_KEPT: usize = 2 << 20;
pub const STEP: usize = 8;
/// For each unit of a precompile's gas. That allows for a few fresh starts of the most that a program may pay them.
pub const PRECOMPILE_GAS: usize = 64;
const PATCH: usize = 128;

#[derive(Clone, Copy, Default)]
pub struct Budget {
    work: usize,
    kept: usize,
}

impl Budget {
    pub fn spend(&mut self, work: usize) {
        self.work += work;
    }

    pub fn keep(&mut self, template: &Template) {
        let weight = template.len() + PATCH * template.patches();
        self.kept += weight;
        self.work += weight;
    }

    /// For another program of the same transaction.
    pub fn handed_on(self) -> Self {
        Self { kept: 0, ..self }
    }

    /// Takes over from the budget that was [handed on](Self::handed_on).
    pub fn take_back(&mut self, other: Self) {
        self.work = other.work;
    }

    pub fn has_work_left(&self) -> bool {
        self.work <= MAX_WORK
    }

    pub fn holds(&self) -> bool {
        self.has_work_left() && self.kept <= MAX_KEPT
    }
}
