//! Execution that takes nothing on the fast engine's word, for the redo of a rejected record. No I/O.
//!
//! The fast engine proposes a frame in runs of consecutive transactions. While it goes on to the next, the plain machine
//! replays each run on another core, from the state that the proposals before it claim. The first run starts from the
//! true state, so each run that agrees proves the start of the next. The frame ends at the first that does not, with the
//! plain machine's result for it.
//!
//! While all goes well, a worker takes a whole frame instead, and replays it before the view gets its writes. One that is not
//! [proven](is_proven) is void, with all that followed it, and comes here.

mod run;
#[cfg(test)]
mod tests;

pub use run::{Proposed, is_proven};

use flotilla_engine::{Engine, LeftOut, Limits, Order, Outcome, Pulse};
use flotilla_protocol::{Params, SlotEnv, StateReader, TX_GAS_CAP, Transaction};
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use run::{Finding, Run};
use std::{
    io,
    sync::{Arc, OnceLock},
    time::Instant,
};

/// A run takes this share of what is left, so that the later a replay starts, the sooner it is over.
const RUN_SHARE: usize = 6;
/// The fast engine gains too little on fewer transactions.
const SHORTEST_RUN: usize = 96;
/// A replay is not interrupted, so long transactions go into runs of their own.
const RUN_GAS: u64 = 2 * TX_GAS_CAP;
const MAX_RUNS: usize = 32;

pub struct Checker {
    pool: ThreadPool,
    /// Serial engines, one for each thread of the pool.
    plain: Vec<Mutex<Engine>>,
}

pub struct Checked {
    /// Exactly what plain serial execution gives.
    pub outcome: Outcome,
    /// Whether the fast engine had proposed something else.
    pub found_fault: bool,
}

impl Checker {
    pub fn start(params: &Params, threads: usize, pulse: &Pulse) -> io::Result<Self> {
        let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|at| format!("checker-{at}"));
        let pool = pool.build().map_err(io::Error::other)?;
        let plain = |_| Mutex::new(Engine::serial(params.clone()).with_pulse(pulse.clone()));
        Ok(Self { plain: (0..pool.current_num_threads()).map(plain).collect(), pool })
    }

    /// Executes `offer` in strict order. `propose` is the fast engine.
    pub fn execute<S: StateReader + Sync>(
        &self,
        state: &S,
        env: &SlotEnv,
        offer: &[Arc<Transaction>],
        limits: Limits,
        mut propose: impl FnMut(&Proposed<S>, &[Arc<Transaction>], Limits) -> Outcome,
    ) -> Checked {
        let started = Instant::now();
        let mut left = Limits { order: Order::Strict, ..limits };
        let mut slots: [OnceLock<Run>; MAX_RUNS] = Default::default();
        let mut changes = self.pool.in_place_scope(|scope| {
            let (mut start, mut is_blocked) = (0, false);
            for (number, slot) in slots.iter().enumerate() {
                let rest = &offer[start..];
                // Behind one that waits, all the others only report their missing keys, or start if they are long.
                let length = if is_blocked { rest.len() } else { (rest.len() / RUN_SHARE).max(SHORTEST_RUN) };
                let offered = &rest[..length.min(rest.len())];
                let before = Proposed::new(state, &slots[..number]);
                let limits = Limits { gas: left.gas.min(RUN_GAS), ..left };
                let proposal = propose(&before, offered, limits);
                let run = slot.get_or_init(|| Run::new(start, offered.len(), limits, proposal));
                scope.spawn(move |_| {
                    let thread = rayon::current_thread_index().expect("replays run in the pool");
                    run.replay(&mut self.plain[thread].lock(), &before, env, offer);
                });
                (start, left) = (run.places.end, run.leaves(left));
                is_blocked = run.obstacle().is_some_and(|why| *why != LeftOut::NoRoom);
                let is_stuck = if is_blocked { offered.len() == rest.len() } else { run.places.is_empty() };
                let is_full = left.load.weight == 0 || left.load.code_bytes == 0;
                if start == offer.len() || is_stuck || is_full || started.elapsed() >= limits.time {
                    break;
                }
            }
            // The last replays are still going on.
            Proposed::new(state, &slots).changes()
        });

        let mut found_fault = false;
        let unproven = |(number, slot): (usize, &OnceLock<Run>)| {
            let run = slot.get()?;
            let finding = *run.finding.get()?;
            (finding != Finding::Agrees).then_some((number, finding, run.places.clone(), run.limits))
        };
        if let Some((number, finding, places, limits)) = slots.iter().enumerate().find_map(unproven) {
            found_fault = finding == Finding::Differs;
            // The replay had no limits, and the true result may be costlier than the proposed one.
            let before = Proposed::new(state, &slots[..number]);
            let plain = self.plain[0].lock().execute(&before, env, &offer[places.clone()], limits);
            slots[number..].fill_with(OnceLock::new);
            slots[number] = Run::new(places.start, places.len(), limits, plain).into();
            changes = Proposed::new(state, &slots).changes();
        }
        let mut outcome = join(slots.into_iter().map_while(OnceLock::into_inner), offer.len());
        outcome.batch.changes = changes;
        Checked { outcome, found_fault }
    }
}

/// The runs as one outcome of the whole offer, apart from its changes.
fn join(runs: impl Iterator<Item = Run>, offered: usize) -> Outcome {
    let (mut joined, mut end) = (Outcome::default(), 0);
    for Run { places, offered, outcome: Outcome { mut batch, left_out, load, coinbase_used, .. }, .. } in runs
    {
        // What waited in the run before was offered again.
        joined.left_out.retain(|(place, _)| *place < places.start);
        joined.left_out.extend(left_out.into_iter().map(|(place, why)| (places.start + place, why)));
        joined.batch.transactions.append(&mut batch.transactions);
        joined.coinbase_used = joined.coinbase_used.union(coinbase_used);
        (joined.load, end) = (joined.load + load, places.start + offered);
    }
    joined.left_out.extend((end..offered).map(|place| (place, LeftOut::NoRoom)));
    joined
}
