//! One frame's way through a worker.

use super::{
    Entry, Shared, Summary,
    overlay::{Layer, Layers, Overlay},
    relay::Leg,
};
use crate::{
    assembler::Encoded,
    budget::{Room, Spent},
    checked::is_proven,
    executor::note_call,
    faults::{self, Faults},
    redo::{FeeRecipient, Lent, Pass, Returned},
    stage::Stage,
};
use alloy_primitives::TxHash;
use flotilla_engine::{Committed, Engine, Fork, LeftOut, Limits, Load, LongRuns, Order, Outcome, Turn};
use flotilla_protocol::{Chain, Key, SlotEnv, Transaction, Value};
use flotilla_view::{ChainKey, Written};
use parking_lot::RwLockReadGuard;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::oneshot;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// It keeps to one thread, and is drafted while others that run ahead commit.
    Ahead,
    /// No other frame is out, and it recruits the engine's helpers.
    Alone,
}

/// What the sequencer decides of a frame.
pub struct Plan {
    pub offer: Vec<Arc<Transaction>>,
    /// The redo's items, if the offer is of those.
    pub lent: Option<Lent>,
    /// Given if the offer is of new transactions, in a redo.
    pub pass: Option<Pass>,
    /// Given if the plain machine must [check](crate::checked) the loan.
    pub plain: Option<Box<Engine>>,
    /// See [`Engine::allow`].
    pub allowed: LongRuns,
    /// See [`Engine::prefer`].
    pub preferred: Vec<TxHash>,
    pub env: SlotEnv,
    pub engine: Fork,
    pub manner: Manner,
    pub room: Room,
    pub time: Duration,
}

pub struct Task {
    pub(super) plan: Plan,
    pub(super) turn: u64,
    pub(super) shared: Arc<Shared>,
    /// What the plan's room already counts of the baton's total.
    pub(super) settled: Spent,
    pub(super) commit: Leg<(Spent, Layers)>,
    pub(super) write: Leg<()>,
    pub(super) entry: Leg<()>,
    pub(super) encoder: oneshot::Sender<Encoded>,
}

/// What became of a task. If it is void it has had no effect, and nor has any later one that was out with it.
#[derive(Default)]
pub struct Done {
    pub turn: u64,
    pub(super) spent: Spent,
    pub frame: Option<Made>,
    pub left_out: Vec<(usize, LeftOut)>,
    pub wanted: Vec<ChainKey>,
    pub returned: Option<Returned>,
    /// It would have written a key that the redo is owed. So it has had no effect, but later ones go on.
    pub has_clashed: bool,
    /// See the [`Engine`]'s methods of these names.
    pub reserving: Option<TxHash>,
    pub needs_slot: bool,
    pub roughness: f64,
    pub needs_helpers: bool,
}

pub struct Made {
    pub written: Written,
    pub entry: Entry,
}

/// The part of a task that one frame at a time does.
struct Commit<'a, F> {
    plan: &'a Plan,
    shared: &'a Shared,
    overlay: &'a Overlay<'a>,
    settled: Spent,
    before_waiting: Option<F>,
    /// `None` once its turn has ended.
    leg: Option<Leg<(Spent, Layers)>>,
    write: Option<Leg<()>>,
    /// With when that began.
    open: Option<(RwLockReadGuard<'a, bool>, Instant)>,
    /// The baton. `None` if it is void.
    spent: Option<Spent>,
    /// Those that the next turn may need, and this frame's own until the view has it.
    layers: Layers,
    own: Option<Arc<Layer>>,
    written: Option<Written>,
    has_clashed: bool,
    /// Until then its writes stay out of the view, so that the overlay is still the state from before it.
    awaits_check: bool,
}

impl Task {
    /// Whether its offer passes a redo.
    pub fn passes(&self) -> bool {
        self.plan.pass.is_some()
    }

    /// `engine` is the one that this thread keeps. It calls `before_waiting` for its turn, and `report` before it encodes.
    pub fn run(
        self,
        (engine, faults): (&mut Option<Engine>, &Faults),
        before_waiting: impl FnOnce(),
        report: impl FnOnce(Done),
    ) {
        let Self { mut plan, turn, shared, settled, commit, write, entry, encoder } = self;
        let (engine, cells, started) = (plan.engine.clone().engine(engine), &shared.cells, Instant::now());
        faults::crash_if_called(faults.crash_address(), &plan.offer);
        engine.allow(std::mem::take(&mut plan.allowed));
        engine.prefer(std::mem::take(&mut plan.preferred));
        let mut plain = plan.plain.take();
        let overlay = &Overlay::new(cells, plan.pass.as_ref());
        let mut commit = Commit {
            plan: &plan,
            shared: &shared,
            overlay,
            settled,
            before_waiting: Some(before_waiting),
            leg: Some(commit),
            write: Some(write),
            layers: Layers::new(),
            own: None,
            open: None,
            spent: None,
            written: None,
            has_clashed: false,
            awaits_check: plain.is_some(),
        };
        let Plan { env, offer, room, .. } = &plan;
        let mut outcome = match plan.manner {
            Manner::Ahead => engine.execute_ahead(overlay, env, offer, (plan.limits(*room), &mut commit)),
            Manner::Alone => engine.execute_in_turn(overlay, env, offer, &mut commit),
        };
        if let (Some(plain), Some(outcome), Some(own)) = (&mut plain, &mut outcome, &commit.own) {
            if own.matches(&outcome.batch) && is_proven(plain, (overlay, env), offer, outcome) {
                commit.awaits_check = false;
                commit.flush();
            } else {
                commit.spent = None;
            }
        }
        let (spent, written, has_clashed) = (commit.spent, commit.written.take(), commit.has_clashed);
        drop(commit);
        let passes = plan.pass.take().is_some();
        let Some((mut outcome, spent)) = outcome.zip(spent) else {
            return report(Done {
                turn,
                left_out: no_room(if passes { plan.offer.len() } else { 0 }),
                returned: plan.lent.map(|lent| lent.give_back(plan.offer)),
                roughness: engine.roughness(),
                ..Done::default()
            });
        };
        if has_clashed {
            outcome = Outcome { left_out: no_room(plan.offer.len()), ..Outcome::default() };
        }
        let long_runs = engine.long_runs();
        note_call(&mut outcome, (plan.offer.len(), &long_runs), started);
        FeeRecipient::mark_uses(&mut outcome, &plan.env);
        let Outcome { mut batch, left_out, load, wanted, .. } = outcome;
        let returned = plan.lent.take().map(|lent| lent.account(&mut batch, &left_out, &long_runs));
        let summary = Summary::of(&batch);

        let Some(()) = entry.take() else { return };
        let entered = written.map(|written| (written, shared.books.lock().enter(batch, load, cells)));
        entry.pass(());
        let (frame, draft) = entered
            .map(|(written, (draft, usage))| (Made { written, entry: Entry { usage, summary } }, draft))
            .unzip();
        let needs_helpers = engine.needs_helpers();
        report(Done {
            turn,
            spent,
            frame,
            left_out,
            wanted,
            returned,
            has_clashed,
            reserving: engine.reserving(),
            needs_slot: engine.needs_slot(),
            roughness: engine.roughness(),
            needs_helpers,
        });
        if let Some(draft) = draft {
            // If this frame needed them, so will the next, which is about to begin.
            let are_helpers_idle = plan.manner == Manner::Alone && !needs_helpers;
            draft.encode(faults, are_helpers_idle.then_some(engine), |encoded| _ = encoder.send(encoded));
        }
    }
}

fn no_room(offered: usize) -> Vec<(usize, LeftOut)> {
    (0..offered).map(|place| (place, LeftOut::NoRoom)).collect()
}

impl Plan {
    /// With no room, they let no transaction in.
    fn limits(&self, room: Room) -> Limits {
        let limits = room.limits().unwrap_or(Limits { load: Load::default(), ..Limits::NONE });
        let limits = self.pass.as_ref().map_or(limits, |pass| Limits {
            gas: limits.gas.min(pass.limits.gas),
            transaction_gas: limits.transaction_gas.min(pass.limits.transaction_gas),
            load: Load {
                weight: limits.load.weight.min(pass.limits.load.weight),
                code_bytes: limits.load.code_bytes.min(pass.limits.load.code_bytes),
            },
            ..limits
        });
        Limits {
            time: self.time,
            order: if self.lent.is_some() { Order::Strict } else { Order::Free },
            ..limits
        }
    }
}

impl<F> Commit<'_, F> {
    fn write_to_view(&mut self, writes: &[(Chain, Key, Value)]) {
        let writes = writes.iter().map(|(chain, key, value)| (*chain, key, value));
        self.written = Some(Stage::Writes.time(|| self.shared.cells.write(writes)));
    }
}

impl<F: FnOnce()> Turn for Commit<'_, F> {
    fn begin(&mut self) -> Option<Limits> {
        (self.before_waiting.take()?)();
        let (spent, layers) = Stage::Waiting.time(|| self.leg.as_ref()?.take())?;
        self.open = Some((Some(self.shared.is_open.read()).filter(|is_open| **is_open)?, Instant::now()));
        (self.spent, self.layers) = (Some(spent), self.overlay.cover(layers));
        Some(self.plan.limits(self.plan.room.after(spent - self.settled)))
    }

    fn write(&mut self, Committed { writes, left_out, gas_used, load }: Committed) {
        let lent = self.plan.lent.as_ref();
        if lent.is_some() && !Lent::accepts(left_out) {
            self.spent = None;
        } else if self.plan.pass.as_ref().is_some_and(|pass| !pass.allows(&writes)) {
            self.has_clashed = true;
        } else if lent.is_some() || left_out.len() < self.plan.offer.len() {
            match self.plan.manner {
                Manner::Ahead => self.layers.push(self.own.insert(Layer::new(writes)).clone()),
                Manner::Alone => self.write_to_view(&writes),
            }
            let dropped = lent.map_or(0, Lent::most_dropped);
            self.spent = self.spent.map(|spent| spent.and_frame(gas_used, load, dropped));
        }
    }

    fn end(&mut self) {
        let began = self.open.take().expect("its turn has begun").1;
        if let Some((leg, spent)) = self.leg.take().zip(self.spent) {
            leg.pass((spent, std::mem::take(&mut self.layers)));
        }
        Stage::InTurn.record(began.elapsed());
        metrics::counter!("flotilla_builder_turn_microseconds_total")
            .increment(began.elapsed().as_micros() as u64);
    }

    fn flush(&mut self) -> bool {
        if self.awaits_check {
            return false;
        }
        let leg = self.write.take().filter(|leg| self.spent.is_some() && leg.take().is_some());
        let is_open = self.shared.is_open.read();
        let Some(leg) = leg.filter(|_| *is_open) else {
            self.spent = None;
            return false;
        };
        let own = self.own.take();
        if let Some(own) = &own {
            self.write_to_view(&own.writes);
            own.retire();
        }
        leg.pass(());
        true
    }
}
