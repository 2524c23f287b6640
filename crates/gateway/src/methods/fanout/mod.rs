//! Gives logs to many subscriptions at once. Each log is read, looked up and rendered once for a whole [`Cohort`].
//!
//! A subscription joins at the start of a slot, so thousands that resume together make few cohorts, and those merge as
//! they meet. Cohorts go through three stages that run side by side, so none waits for one that is far behind it.

mod cohort;
mod index;
#[cfg(test)]
mod tests;

pub use cohort::{Member, Message};

use super::log_pages::PartLogs;
use crate::{
    ledger::{Cursor, Ledger, Next, Reach},
    limits,
    mirror::Mirror,
};
use cohort::Cohort;
use flotilla_protocol::{ChainSet, Slot};
use futures::future::select_all;
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::Notify, task::spawn_blocking};

/// How often members that have ended are looked for.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// In sealed slots.
    Behind,
    /// At the start of the open slot.
    Joining,
    Live,
}

/// The subscriptions that have one reach. They all render a log alike.
pub struct Fanout {
    reach: Reach,
    cache: Arc<PartLogs>,
    /// What each stage has yet to take up.
    arrivals: [(Mutex<Vec<Cohort>>, Notify); 3],
}

/// What some cohorts do next, as of one moment. So those that reach the end have equal cursors.
struct Plan {
    /// `None` for one that waits for others to reach it.
    moves: Vec<Option<Next>>,
    open: Slot,
    finalized: Slot,
}

fn merge_into(cohorts: &mut Vec<Cohort>, new: Cohort) {
    match cohorts.iter_mut().find(|it| (it.chains, it.cursor) == (new.chains, new.cursor)) {
        Some(same) => same.merge(new),
        None => cohorts.push(new),
    }
}

impl Fanout {
    pub fn new(reach: Reach, cache: Arc<PartLogs>) -> Arc<Self> {
        Arc::new(Self { reach, cache, arrivals: Default::default() })
    }

    /// The cursor is at the start of a slot.
    pub fn join(&self, member: Member, chains: ChainSet, cursor: Cursor, open: Slot) {
        let mut cohort = Cohort::new(chains, cursor);
        cohort.add(member);
        self.hand_to(if cursor.slot < open { Stage::Behind } else { Stage::Joining }, cohort);
    }

    fn hand_to(&self, stage: Stage, cohort: Cohort) {
        let (cohorts, arrived) = &self.arrivals[stage as usize];
        merge_into(&mut cohorts.lock(), cohort);
        arrived.notify_one();
    }

    pub async fn run(self: Arc<Self>, mirror: Arc<Mirror>) -> Infallible {
        let stages = [Stage::Behind, Stage::Joining, Stage::Live];
        select_all(stages.map(|stage| Box::pin(self.run_stage(stage, &mirror)))).await.0
    }

    async fn run_stage(self: &Arc<Self>, stage: Stage, mirror: &Arc<Mirror>) -> Infallible {
        let (mut cohorts, mut news) = (Vec::new(), super::feed::news(mirror, self.reach));
        let period = Duration::from_millis(limits::CHECKPOINT_SLOTS * mirror.params.slot_ms);
        let (mut last_round, mut last_sweep) = (Instant::now(), Instant::now());
        loop {
            self.take_up(stage, &mut cohorts);
            let mut has_more = false;
            if !cohorts.is_empty() {
                news.mark_unchanged();
                let elapsed = std::mem::replace(&mut last_round, Instant::now()).elapsed();
                let sweeps = last_sweep.elapsed() >= SWEEP_INTERVAL;
                last_sweep = if sweeps { last_round } else { last_sweep };
                let (fanout, mirror) = (self.clone(), mirror.clone());
                let round = spawn_blocking(move || {
                    cohorts.iter_mut().filter(|_| sweeps).for_each(Cohort::remove_ended);
                    let plan = mirror.ledger().ok().map(|ledger| fanout.plan(stage, &cohorts, &ledger));
                    (fanout.advance(stage, &mut cohorts, plan, elapsed.div_duration_f64(period)), cohorts)
                });
                (has_more, cohorts) = round.await.expect("a round does not panic");
            }
            if !has_more {
                tokio::select! {
                    _ = news.changed(), if !cohorts.is_empty() => {}
                    () = self.arrivals[stage as usize].1.notified() => {}
                }
            }
        }
    }

    /// Those that are behind wait for the next pass, or else a stream of them could keep the others waiting for ever.
    fn take_up(&self, stage: Stage, cohorts: &mut Vec<Cohort>) {
        if stage != Stage::Behind || cohorts.is_empty() {
            cohorts.append(&mut self.arrivals[stage as usize].0.lock());
        }
    }

    fn plan(&self, stage: Stage, cohorts: &[Cohort], ledger: &Ledger) -> Plan {
        let oldest = cohorts.iter().map(|cohort| cohort.cursor.slot).min();
        let next = |Cohort { cursor, chains, .. }: &Cohort| {
            (stage != Stage::Behind || Some(cursor.slot) == oldest)
                .then(|| ledger.next(*cursor, *chains, self.reach))
        };
        let (open, finalized) = (ledger.open_env().slot, ledger.heights().finalized);
        Plan { moves: cohorts.iter().map(next).collect(), open, finalized }
    }

    /// Moves each cohort, and gives checkpoints to a `share` of its members. False if all are at the end.
    ///
    /// What the ledger cannot give, each member must fetch or wait for by itself, at its own connection's cost.
    fn advance(&self, stage: Stage, cohorts: &mut Vec<Cohort>, plan: Option<Plan>, share: f64) -> bool {
        let Some(Plan { moves, open, finalized }) = plan else {
            cohorts.drain(..).for_each(|mut cohort| cohort.disband());
            return false;
        };
        let mut has_more = false;
        for (mut cohort, next) in std::mem::take(cohorts).into_iter().zip(moves) {
            let (is_on_branch, is_at_end) = match next {
                None => (false, false),
                Some(Next::End) => (true, true),
                Some(Next::Step(step)) if cohort.pass(&self.cache, &step).is_ok() => {
                    (!step.removed, !step.removed && step.header.is_none())
                }
                Some(_) => {
                    cohort.disband();
                    continue;
                }
            };
            if is_on_branch && stage == Stage::Live {
                cohort.check_in(share, cohort.cursor.slot.min(finalized + 1));
            }
            match stage {
                _ if cohort.is_empty() => {}
                Stage::Behind if cohort.cursor.slot >= open => self.hand_to(Stage::Joining, cohort),
                Stage::Joining if is_at_end => self.hand_to(Stage::Live, cohort),
                _ => {
                    has_more |= !is_at_end;
                    merge_into(cohorts, cohort);
                }
            }
        }
        has_more
    }
}
