//! Committing what whole programs ran. Nothing here reads the transaction unless it is left out, a slice hashes its
//! data, or a long transaction holds a reservation.

use super::{Committer, contended};
use crate::{
    LeftOut,
    calls::Record,
    cells::{Hints, Trail},
    draft::{Drafts, Head, Standing, apply_hop},
    facts::{Facts, Terms},
    found::Found,
    hop::{Bridge, Keys, hop},
    library::{Fork, Library, Path, PathId},
    parallel::{
        guess::Guess,
        shares::{Contract, target},
    },
    program::{Field, Reg, Registers},
};
use alloy_primitives::U256;
use flotilla_machine::{Env, Hashed, Outcome, Tip};
use flotilla_protocol::{StateReader, Transaction};
use std::{ops::Range, sync::Arc, time::Duration};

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
    /// For each transaction that was committed by a draft: which draft, and how.
    pub taken: Vec<(u8, Taken)>,
    /// The registers of receipts that redos and hops have worked out.
    pub redone: Vec<U256>,
    pub reruns: Record,
    /// Guesses for the worker to free.
    pub stale: Vec<(Box<Outcome>, Trail)>,
}

pub enum Taken {
    AsDrafted,
    Redone,
    Across(Arc<Bridge>),
}

/// Who charges a contract for the time that a transaction's drafts take.
enum Meter {
    Off,
    Since(Contract, Duration),
    Callers,
}

/// Why no draft was committed.
#[derive(Clone, Copy)]
pub enum Setback {
    Inadmissible,
    /// The redo of one would take time that the call, or the contract to blame, may not have.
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
        let mut meter = if may_take_time { Meter::Callers } else { Meter::Off };
        let result = self.by_any_draft(transaction, (drafted, guess), &mut meter, regs);
        if let Meter::Since(contract, started) = meter {
            self.shares.charge(contract, self.setting.plain.clock.now() - started);
        }
        result
    }

    #[inline]
    fn by_any_draft(
        &mut self,
        transaction: &Transaction,
        (drafted, guess): (&mut Drafted, &Guess),
        meter: &mut Meter,
        regs: &mut Registers,
    ) -> Result<Option<Setback>, LeftOut> {
        let mut setback = None;
        for at in drafted.own.clone() {
            let known = self.cells.table.extent();
            let result = self.by_draft(transaction, (drafted, at), || guess.facts(), meter, regs);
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
        meter: &mut Meter,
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
        let Self { cells, buffers, notes, tallies, shares, .. } = self;
        let tally = &mut tallies[*root as usize];
        let known = cells.table.extent();
        let draft = drafts.locate((head, program, slice), origin, &mut cells.table, &mut buffers.cells);
        let blame = |table| {
            contended(draft.changed(table).map(|seen| key(seen.access)).map(|it| (it.chain, it.key())))
        };
        let mut may_take_time = |table| {
            if matches!(meter, Meter::Off) && shares.is_enforced() {
                let (contract, deadlines) =
                    (blame(table).unwrap_or_else(|| target(transaction)), &setting.deadlines);
                if (!shares.is_quiet() && deadlines.stops_all_work())
                    || shares.is_spent(&contract, || deadlines.time_left())
                {
                    return false;
                }
                *meter = Meter::Since(contract, setting.plain.clock.now());
            }
            true
        };
        let (gas_used, is_redone) = match draft.standing(&cells.table) {
            Standing::Current(gas_used) => (gas_used, false),
            Standing::Stale if slice.is_free || may_take_time(&cells.table) => {
                match draft.redo(&cells.table, &facts, regs) {
                    Ok(gas_used) => (gas_used, true),
                    Err(failed) => {
                        let blame = blame(&cells.table);
                        // A later draft is likelier to hold, and a hop could write what is reserved.
                        if at + 1 == drafted.own.end && self.aside.reservation.holder().is_none() {
                            if !may_take_time(&cells.table) {
                                return Ok(Some(Setback::Costly(blame)));
                            }
                            cells.table.truncate(known);
                            if self.by_hop(transaction, (drafted, at, failed), facts, regs)? {
                                return Ok(None);
                            }
                        }
                        self.tallies[*root as usize].wasted += 1;
                        return Ok(Some(Setback::Spoiled(blame)));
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
        let tip = self::tip(setting.plain.env, terms, gas_used);
        super::commit((cells, &mut self.roll), setting.state, (gas_used, *weight), tip, |cells| {
            draft.apply(cells, is_redone.then_some(regs), gas_used)
        })?;
        verdicts.taken.push((at as u8, if is_redone { Taken::Redone } else { Taken::AsDrafted }));
        if is_redone {
            verdicts.redone.extend(slice.kept[..slice.redone].iter().map(|reg| regs[*reg]));
        }
        tally.served += 1;
        self.stats.redone += 1;
        self.stats.second_drafts += u64::from(at > drafted.own.start);
        Ok(None)
    }

    /// Says whether it has committed another path than the draft's, whose slice has just stopped at `failed`. None of the
    /// draft's cells may be open, since the other path need not read them all.
    #[inline(never)]
    fn by_hop<'f>(
        &mut self,
        transaction: &Transaction,
        (drafted, at, failed): (&mut Drafted, usize, Reg),
        facts: impl Fn() -> &'f Facts<'f>,
        regs: &mut Registers,
    ) -> Result<bool, LeftOut> {
        let (Self { cells, buffers, setting, roll, .. }, head) = (&mut *self, &drafted.drafts.heads[at]);
        let (from, known, ids) = (setting.library.path(head.path), cells.table.extent(), &mut buffers.cells);
        let keys =
            Keys { marks: &drafted.drafts.marks[head.keys as usize..], origin: drafted.origin + head.keys };
        let cross = |bridge: &Bridge| {
            bridge
                .cross((keys, &facts), (cells, ids), setting.state, regs)
                .inspect_err(|_| cells.table.truncate(known))
        };
        let Some(bridge) = hop(setting.library, (from, failed), cross) else { return Ok(false) };
        let (gas_used, terms) = (bridge.program.effects.gas_used(&head.terms, regs), &head.terms);
        let (used, tip) =
            ((gas_used, head.weight - from.weight + bridge.weight), tip(setting.plain.env, terms, gas_used));
        super::commit((cells, roll), setting.state, used, tip, |cells| {
            apply_hop(&bridge, (cells, ids), regs, (terms, gas_used))
        })?;
        // Where a counter picks the keys, forecasts take the work off the committer altogether.
        if Arc::ptr_eq(&bridge.stencil, &from.slice.stencil) {
            *self.notes.in_vain.entry(target(transaction)).or_default() += 1;
        }
        drafted.verdicts.redone.extend(bridge.sent().map(|reg| regs[reg]));
        drafted.verdicts.taken.push((at as u8, Taken::Across(bridge)));
        self.tallies[from.root as usize].served += 1;
        self.stats.redone += 1;
        self.stats.hopped += 1;
        Ok(true)
    }
}

#[inline]
fn tip(env: &Env, terms: &Terms, gas_used: u64) -> Option<Tip> {
    Some(Tip { chain: terms.home, coinbase: env.coinbase, amount: terms.tip(gas_used) })
        .filter(|tip| !tip.amount.is_zero())
}
