//! A run's figures, worked out from its history alone, so the histories of several generators add up.
//!
//! Times run from the scheduled send. A refused or unanswered send is infinitely slow, which JSON shows as `null`.

mod chart;
mod fates;
mod outcomes;
mod readers;
mod recovery;
mod series;
mod summary;

pub use outcomes::Bystanders;
pub use readers::ReadersReport;
pub use recovery::FaultReport;
pub use series::{ClassWindow, Second, SlowRequest, Window};

use crate::{
    history::{Class, HistoryError, Micros, NEVER, Plan},
    run::{Costs, Sent},
};
use fates::{Fate, Fates, since};
use rayon::prelude::*;
use serde::Serialize;
use std::{collections::BTreeMap, path::Path};

const SECOND: Micros = 1_000_000;
pub(crate) const WINDOW: Micros = 10 * SECOND;
const CLASSES: [Class; 5] = [Class::Hot, Class::Cross, Class::Cold, Class::Other, Class::Maker];

/// The conditions under which a rate counts as held.
const MAX_WARM_UP: Micros = 30 * SECOND;
const WAIT_LIMIT_MS: f64 = 100.0;
const FINAL_LIMIT: Micros = 15 * SECOND;
const LAG_LIMIT_SLOTS: u64 = 2;
const REVERT_LIMIT: f64 = 0.01;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub seconds: f64,
    pub offered_tps: f64,
    /// Final transactions over the length of the load, or longer if receipts or finality fell behind it.
    pub final_tps: f64,
    pub gas_per_s: f64,
    pub sent: u64,
    /// These three count final transactions only.
    pub succeeded: u64,
    pub reverted: u64,
    pub unplanned_reverts: u64,
    pub refused: u64,
    /// Neither refused nor given a receipt.
    pub unanswered: u64,
    /// Given a receipt, but not final when the run ended.
    pub unfinal: u64,
    /// Receipts that were revoked. A transaction counts once for each.
    pub revoked: u64,
    pub refusals: BTreeMap<String, u64>,
    /// Of the refusals for load.
    pub refusal_reasons: BTreeMap<String, u64>,
    /// Among those that were refused.
    pub refusal_ms: Percentiles,
    pub receipt_ms: Percentiles,
    /// Until a receipt or a definite refusal.
    pub outcome_ms: Percentiles,
    /// `None` for a history of version 3, which has no gas limits.
    pub bystanders: Option<Bystanders>,
    /// The worst p99 of any 10 s window.
    pub worst_window_p99_ms: f64,
    /// The worst p99 of any one class in any window after the warm-up.
    pub worst_steady_p99_ms: f64,
    /// The whole windows in the run's first quarter, and at most 30 s.
    pub warm_up_s: u64,
    pub classes: BTreeMap<Class, ClassReport>,
    pub final_ms: Percentiles,
    /// How late the generator itself sent. It is part of every wait.
    pub send_lag_ms: Percentiles,
    pub verifier_lag_slots_max: u64,
    /// The longest that the load went on with no receipt arriving.
    pub longest_receipt_gap_ms: u64,
    pub faults: Vec<FaultReport>,
    pub readers: Option<ReadersReport>,
    pub record_bytes_per_tx: Option<f64>,
    pub witness_bytes_per_tx: Option<f64>,
    pub cpu_us_per_tx: BTreeMap<String, f64>,
    /// What each role sent to other nodes.
    pub sent_bytes_per_tx: BTreeMap<String, f64>,
    pub messages_per_tx: BTreeMap<String, f64>,
    /// The same by method, for the whole run.
    pub sent_by_method: BTreeMap<String, BTreeMap<String, Sent>>,
    /// `None` until the history has been checked.
    pub violations: Option<u64>,
    pub slowest: Vec<SlowRequest>,
    pub windows: Vec<Window>,
    pub series: Vec<Second>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ClassReport {
    pub sent: u64,
    pub final_tps: f64,
    pub p99_ms: f64,
    pub refused: u64,
}

fn millis(time: Micros) -> f64 {
    if time == NEVER { f64::INFINITY } else { time as f64 / 1e3 }
}

impl Percentiles {
    /// Exact, by nearest rank. All are zero if there are no times.
    fn of(times: impl ParallelIterator<Item = Micros>) -> Self {
        let mut times: Vec<Micros> = times.collect();
        let (count, mut below) = (times.len(), 0);
        // Each selection leaves the larger times behind it, so the next looks only at those.
        let mut at = |per_mille: usize| match (count * per_mille).div_ceil(1000).checked_sub(1) {
            Some(rank) => {
                let from = std::mem::replace(&mut below, rank);
                millis(*times[from..].select_nth_unstable(rank - from).1)
            }
            None => 0.0,
        };
        Self { p50: at(500), p99: at(990), p999: at(999), max: at(1000) }
    }

    fn of_waits<'a>(fates: impl IntoParallelIterator<Item = &'a Fate>) -> Self {
        Self::of(fates.into_par_iter().map(Fate::receipt_wait))
    }

    fn of_refusals<'a>(fates: impl IntoParallelIterator<Item = &'a Fate>) -> Self {
        let refused = fates.into_par_iter().filter(|fate| fate.is_refused());
        Self::of(refused.map(|fate| since(fate.scheduled, fate.refusal)))
    }

    fn of_finality(fates: &[Fate]) -> Self {
        Self::of(fates.par_iter().map(|fate| since(fate.scheduled, fate.finalized)))
    }

    fn of_send_lag(fates: &[Fate]) -> Self {
        Self::of(fates.par_iter().map(|fate| since(fate.scheduled, fate.wait.sent)))
    }
}

fn count<'a>(fates: impl IntoParallelIterator<Item = &'a Fate>, holds: impl Fn(&Fate) -> bool + Sync) -> u64 {
    fates.into_par_iter().filter(|fate| holds(fate)).count() as u64
}

fn of_class(fates: &[Fate], class: Class) -> impl ParallelIterator<Item = &Fate> {
    fates.par_iter().filter(move |fate| fate.class == class)
}

impl Report {
    /// `history` is one generator's file, or a directory of them.
    pub fn new(history: &Path, costs: &Costs) -> Result<Self, HistoryError> {
        let fates = Fates::read(history)?;
        let sends = &fates.sends[..];
        let seconds = fates.duration as f64 / 1e6;
        let done = |fate: &Fate| fate.receipt.max(fate.finalized.saturating_sub(FINAL_LIMIT));
        let finals = || sends.par_iter().filter(|fate| fate.is_final());
        let took = finals().map(done).reduce(|| fates.duration, Micros::max) as f64 / 1e6;

        let warm_up = (fates.duration / 4).min(MAX_WARM_UP) / WINDOW * WINDOW;
        let windows = series::windows(&fates, costs);
        let steady = windows.iter().skip((warm_up / WINDOW) as usize).map(|window| window.worst_class_p99_ms);
        let class_report = |class| ClassReport {
            sent: of_class(sends, class).count() as u64,
            final_tps: count(of_class(sends, class), Fate::is_final) as f64 / took,
            p99_ms: Percentiles::of_waits(of_class(sends, class)).p99,
            refused: count(of_class(sends, class), Fate::is_refused),
        };
        let per_tx = |total: f64| (costs.transactions > 0).then(|| total / costs.transactions as f64);
        let cpu = costs.cpu.iter().filter_map(|(role, seconds)| Some((role.clone(), per_tx(seconds * 1e6)?)));
        let sent = |figure: fn(&Sent) -> f64| {
            let of_role = |(role, methods): (&String, &BTreeMap<_, _>)| {
                Some((role.clone(), per_tx(methods.values().map(figure).sum())?))
            };
            costs.sent.iter().filter_map(of_role).collect()
        };
        Ok(Self {
            workload: fates.workload.clone(),
            seconds,
            offered_tps: sends.len() as f64 / seconds,
            final_tps: finals().count() as f64 / took,
            gas_per_s: finals().map(|fate| u64::from(fate.gas_used)).sum::<u64>() as f64 / took,
            sent: sends.len() as u64,
            succeeded: count(finals(), |fate| fate.success),
            reverted: count(finals(), |fate| !fate.success),
            unplanned_reverts: count(finals(), |fate| !fate.success && fate.plan == Plan::Succeed),
            refused: count(sends, Fate::is_refused),
            unanswered: count(sends, |fate| !fate.is_refused() && fate.receipt == NEVER),
            unfinal: count(sends, |fate| fate.receipt != NEVER && !fate.is_final()),
            revoked: fates.revocations.len() as u64,
            refusals: fates.refusals.clone(),
            refusal_reasons: fates.refusal_reasons.clone(),
            outcome_ms: outcomes::percentiles(sends),
            bystanders: fates.marks_heavy_sends.then(|| Bystanders::of(&fates)),
            refusal_ms: Percentiles::of_refusals(sends),
            receipt_ms: Percentiles::of_waits(sends),
            worst_window_p99_ms: windows.iter().map(|window| window.p99_ms).fold(0.0, f64::max),
            worst_steady_p99_ms: steady.fold(0.0, f64::max),
            warm_up_s: warm_up / SECOND,
            classes: CLASSES
                .into_iter()
                .map(|class| (class, class_report(class)))
                .filter(|(class, report)| *class != Class::Maker || report.sent > 0)
                .collect(),
            final_ms: Percentiles::of_finality(sends),
            send_lag_ms: Percentiles::of_send_lag(sends),
            verifier_lag_slots_max: fates.verifier_lag.values().copied().max().unwrap_or(0),
            longest_receipt_gap_ms: recovery::longest_receipt_gap_ms(&fates),
            faults: recovery::reports(&fates),
            readers: fates.readers.report(seconds),
            record_bytes_per_tx: per_tx(costs.record_bytes as f64),
            witness_bytes_per_tx: costs.witness_bytes_per_tx,
            cpu_us_per_tx: cpu.collect(),
            sent_bytes_per_tx: sent(|sent| sent.bytes),
            messages_per_tx: sent(|sent| sent.messages),
            sent_by_method: costs.sent.clone(),
            violations: None,
            slowest: series::slowest(&fates),
            windows,
            series: series::seconds(&fates),
        })
    }

    /// The conditions for holding a rate that this run did not meet. A run with faults is judged by its
    /// recovery instead of its waits.
    pub fn missed_conditions(&self) -> Vec<String> {
        let calm = self.faults.is_empty();
        let reverts = self.unplanned_reverts as f64 / (self.succeeded + self.reverted).max(1) as f64;
        let conditions = [
            (
                calm && self.worst_steady_p99_ms > WAIT_LIMIT_MS,
                "p99 receipt wait is over 100 ms in some class and window",
            ),
            (calm && self.final_ms.p99 > millis(FINAL_LIMIT), "p99 send-to-final is over 15 s"),
            (
                calm && self.verifier_lag_slots_max > LAG_LIMIT_SLOTS,
                "verification fell more than 2 slots behind",
            ),
            (
                self.faults.iter().any(|fault| fault.recovered_ms.is_infinite()),
                "service did not recover from a fault",
            ),
            (self.unfinal > 0, "some receipts did not become final"),
            (
                calm && self.readers.is_some_and(|it| it.push_ms.p99.max(it.read_ms.p99) > WAIT_LIMIT_MS),
                "p99 wait of readers is over 100 ms",
            ),
            (self.readers.is_some_and(|it| it.unfinished_sockets > 0), "some feeds did not reach the end"),
            (reverts >= REVERT_LIMIT, "unplanned reverts are 1% or more"),
            (self.violations.is_some_and(|violations| violations > 0), "a promise was broken"),
        ];
        conditions
            .into_iter()
            .filter(|(missed, _)| *missed)
            .map(|(_, condition)| condition.to_owned())
            .collect()
    }
}
