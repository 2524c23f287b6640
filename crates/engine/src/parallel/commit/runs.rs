//! Committing what programs ran: as drafted if none of its keys has been written, or else after a redo.

use super::Committer;
use crate::{
    LeftOut,
    library::Path,
    parallel::guess::{Draft, Findings, Guess, Run, Scratch},
    program::Stale,
};
use alloy_primitives::U256;
use flotilla_machine::Tip;
use flotilla_protocol::{Chain, Key, StateReader, Value};
use std::hint::black_box;

impl<'c, S: StateReader> Committer<'c, '_, S> {
    /// Reads a little of each cache line that a chunk's turns will need. Another core wrote them, and this way they
    /// arrive together instead of one after another.
    pub fn prefetch(&self, guesses: &[Guess], findings: &Findings) {
        let runs = || {
            guesses.iter().filter_map(|guess| if let Guess::Program(run) = guess { Some(run) } else { None })
        };
        let headers =
            runs().map(|run| (run.found.start + run.carried.len()) as u64 + u64::from(run.draft.is_some()));
        let marks = findings.marks.iter().step_by(8).map(|mark| mark.hash());
        let mut sum = headers.chain(marks).fold(0, u64::wrapping_add);
        let mut touch = |word: u64| sum = sum.wrapping_add(word);
        for run in runs() {
            let (found, mut is_stale) = (&findings.found[run.found.clone()], false);
            for (mark, found) in findings.marks[run.found.clone()].iter().zip(found) {
                if let Some(is_written) = self.cells.peek(*mark) {
                    is_stale |= is_written;
                    touch(found.place.mark.hash() ^ u64::from(matches!(found.place.key, Key::Code(_))));
                }
            }
            if is_stale {
                let Path { slice, program, .. } = self.setting.library.path(run.path);
                slice.inputs(&run.carried).iter().step_by(2).for_each(|word| touch(word.as_limbs()[0]));
                for access in program.effects.drafted() {
                    touch(u64::from(matches!(found[usize::from(access)].value, Value::Absent)));
                }
                touch(run.facts.gas_used(0, 0) ^ run.facts.context.gas_price as u64);
            }
        }
        black_box(sum);
    }

    /// Finds the cells of a run's keys, and says whether any has been written.
    pub(super) fn locate(&mut self, run: &Run, findings: &Findings) -> bool {
        let keys = findings.marks[run.found.clone()].iter().zip(&findings.found[run.found.clone()]);
        let slots = &mut self.buffers.slots;
        slots.clear();
        slots.extend(keys.map(|(mark, found)| self.cells.find_marked(*mark, &found.place)));
        slots.iter().any(|slot| self.cells.written(*slot).is_some())
    }

    /// Whether the sender of a run that has been located may send the transaction now.
    pub(super) fn is_admissible(&self, run: &Run, findings: &Findings) -> bool {
        let sender =
            self.cells.written(self.buffers.slots[0]).unwrap_or(&findings.found[run.found.start].value);
        run.facts.is_admissible(&sender.as_account())
    }

    /// Says whether the run's path still holds, in which case the transaction is committed.
    pub(super) fn redo(
        &mut self,
        run: &mut Run,
        findings: &'c Findings,
        scratch: &mut Scratch,
    ) -> Result<bool, LeftOut> {
        let Path { program, slice, .. } = self.setting.library.path(run.path);
        let (found, marks) = (&findings.found[run.found.clone()], &findings.marks[run.found.clone()]);
        let written = |access: usize| self.cells.written(self.buffers.slots[access]);
        let result = if slice.is_current(found, written) {
            slice.restore(program, &run.carried, &mut scratch.regs);
            Ok(())
        } else {
            slice.redo(program, &run.facts, found, &mut run.carried, &mut scratch.regs, written)
        };
        match result {
            Ok(()) => {
                self.stats.redone += 1;
                let gas_used = program.effects.gas_used(&run.facts, &scratch.regs);
                let tip = self.tip(run.facts.context.home, run.facts.tip(gas_used));
                self.commit(gas_used, run.weight, tip, |cells, slots| {
                    cells.borrow(program, found, marks, slots);
                    cells.commit_program(program, &run.facts, &scratch.regs, gas_used, slots);
                })?;
                return Ok(true);
            }
            Err(Stale::Uncovered(observed)) => drop(self.notes.contended.insert((run.path, observed))),
            Err(Stale::Diverged) => self.buffers.has_diverged = true,
        }
        Ok(false)
    }

    /// The run's cells must have been located.
    pub(super) fn commit_draft(
        &mut self,
        run: &Run,
        draft: &Draft,
        findings: &'c Findings,
    ) -> Result<(), LeftOut> {
        let program = &self.setting.library.path(run.path).program;
        let marks = &findings.marks[run.found.clone()];
        self.commit(draft.gas_used, run.weight, self.tip(marks[0].chain(), draft.tip), |cells, slots| {
            cells.borrow(program, &findings.found[run.found.clone()], marks, slots);
            cells.commit_draft(program, &findings.drafted[draft.values..], slots);
        })
    }

    fn tip(&self, chain: Chain, amount: U256) -> Option<Tip> {
        (!amount.is_zero()).then_some(Tip { chain, coinbase: self.setting.plain.env.coinbase, amount })
    }
}
