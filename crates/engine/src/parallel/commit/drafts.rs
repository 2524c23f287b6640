//! Committing what whole programs ran. Nothing here reads the transaction unless it is left out, a slice hashes its
//! data, or a long transaction holds a reservation.

use super::{Committer, contended};
use crate::{
    LeftOut,
    calls::Record,
    cells::{Hints, Trail},
    draft::{Drafts, Head, Standing},
    facts::Facts,
    found::Found,
    library::{Fork, Library, Path, PathId},
    parallel::{guess::Guess, shares::Contract},
    program::{Field, Registers},
};
use alloy_primitives::U256;
use flotilla_machine::{Hashed, Outcome, Tip};
use flotilla_protocol::{StateReader, Transaction};
use std::ops::Range;

/// The drafts of one transaction, of which at most one holds.
pub struct Drafted<'t> {
    pub drafts: &'t Drafts,
    /// Its places among the heads.
    pub own: Range<usize>,
    /// The keys behind the drafts' marks, and the origin of the first.
    pub found: &'t [Found],
    pub origin: u32,
    /// Its own, or none.
    pub hashes: &'t [Hashed],
    pub verdicts: &'t mut Verdicts,
}

impl<'t> Drafted<'t> {
    /// What the first draft has looked up.
    pub fn hints(&self, library: &Library) -> Hints<'t> {
        let Some(head) = self.drafts.heads[self.own.clone()].first() else { return Hints::default() };
        let keys = head.keys as usize..head.keys as usize + library.path(head.path).program.accesses.len();
        Hints { marks: &self.drafts.marks[keys.clone()], found: &self.found[keys], is_guessed: &[] }
    }
}

/// What the committer tells a worker.
#[derive(Default)]
pub struct Verdicts {
    /// For each transaction that was committed by a draft: which draft, and whether it was redone.
    pub taken: Vec<(u8, bool)>,
    /// The registers of receipts that redos have worked out.
    pub redone: Vec<U256>,
    pub reruns: Record,
    /// Guesses for the worker to free.
    pub stale: Vec<(Box<Outcome>, Trail)>,
}

/// Why no draft was committed.
#[derive(Clone, Copy)]
pub enum Setback {
    Inadmissible,
    /// The redo of one would take a share of the call's time, which this contract is to blame for.
    Costly(Option<Contract>),
    /// None can give the result.
    Spoiled(Option<Contract>),
}

impl<S: StateReader> Committer<'_, '_, '_, S> {
    /// A walk that found no program was wasted, unless its entry is still being learned.
    pub fn count_dead_ends(&mut self, dead_ends: &[(PathId, Option<Fork>)]) {
        for (root, fork) in dead_ends {
            self.tallies[*root as usize].wasted += u32::from(
                self.is_unlearnable(fork.filter(|fork| self.setting.library.mature_root(*fork).is_none())),
            );
        }
    }

    /// Commits the first draft that holds, or says why none was.
    #[inline]
    pub(super) fn by_drafts(
        &mut self,
        transaction: &Transaction,
        (drafted, guess): (&mut Drafted, &Guess),
        may_take_time: bool,
        regs: &mut Registers,
    ) -> Result<Option<Setback>, LeftOut> {
        let mut setback = None;
        for at in drafted.own.clone() {
            let known = self.cells.table.extent();
            let result = self.by_draft(transaction, (drafted, at), || guess.facts(), may_take_time, regs);
            if let Ok(None) = result {
                return result;
            }
            self.cells.table.truncate(known);
            match result? {
                Some(Setback::Spoiled(blame)) => _ = setback.get_or_insert(Setback::Spoiled(blame)),
                other => return Ok(other),
            }
        }
        Ok(setback)
    }

    /// Unless it commits the draft, it leaves cells open that the caller must drop.
    #[inline]
    fn by_draft<'f>(
        &mut self,
        transaction: &Transaction,
        (drafted, at): (&mut Drafted, usize),
        facts: impl Fn() -> &'f Facts<'f>,
        may_take_time: bool,
        regs: &mut Registers,
    ) -> Result<Option<Setback>, LeftOut> {
        let Drafted { drafts, found, origin, ref mut verdicts, .. } = *drafted;
        let (head, setting) = (&drafts.heads[at], self.setting);
        let Path { program, slice, root, .. } = setting.library.path(head.path);
        let key = |access: u16| &found[head.keys as usize + usize::from(access)];
        if self.aside.reservation.holder().is_some() {
            let writes = program.effects.writes.iter().filter(|write| write.field != Field::CodeHash);
            let keys = writes.map(|write| write.access).chain([0]).map(key);
            self.yield_to_reservation(transaction, keys.map(|found| (found.chain, found.key())))?;
        }
        let Self { cells, buffers, notes, tallies, .. } = self;
        let tally = &mut tallies[*root as usize];
        let draft = drafts.locate((head, program, slice), origin, &mut cells.table, &mut buffers.cells);
        let blame = |table| {
            contended(draft.changed(table).map(|seen| key(seen.access)).map(|it| (it.chain, it.key())))
        };
        let (gas_used, is_redone) = match draft.standing(&cells.table) {
            Standing::Current(gas_used) => (gas_used, false),
            Standing::Stale if slice.is_free || may_take_time => {
                match draft.redo(&cells.table, facts, regs) {
                    Some(gas_used) => (gas_used, true),
                    None => {
                        tally.wasted += 1;
                        return Ok(Some(Setback::Spoiled(blame(&cells.table))));
                    }
                }
            }
            Standing::Stale => return Ok(Some(Setback::Costly(blame(&cells.table)))),
            Standing::Uncovered(observed) => {
                notes.contended.insert((head.path, observed));
                return Ok(Some(Setback::Spoiled(blame(&cells.table))));
            }
            Standing::Inadmissible => return Ok(Some(Setback::Inadmissible)),
        };
        let Head { terms, weight, .. } = head;
        let (chain, coinbase) = (terms.home, setting.plain.env.coinbase);
        let tip =
            Some(Tip { chain, coinbase, amount: terms.tip(gas_used) }).filter(|tip| !tip.amount.is_zero());
        super::commit((cells, &mut self.roll), setting.state, (gas_used, *weight), tip, |cells| {
            draft.apply(cells, is_redone.then_some(regs), gas_used)
        })?;
        verdicts.taken.push((at as u8, is_redone));
        if is_redone {
            verdicts.redone.extend(slice.kept[..slice.redone].iter().map(|reg| regs[*reg]));
        }
        tally.served += 1;
        self.stats.redone += 1;
        self.stats.second_drafts += u64::from(at > drafted.own.start);
        Ok(None)
    }
}
