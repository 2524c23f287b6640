//! A run over time: each second, each window, and the moments at which it was slowest.

use super::{
    CLASSES, Percentiles, SECOND, WINDOW, count,
    fates::{Fate, Fates, since},
    millis,
};
use crate::{
    history::{Class, GatewayId, Micros, NEVER},
    run::{Costs, Effort},
};
use flotilla_protocol::Slot;
use rayon::prelude::*;
use serde::Serialize;
use std::{cmp::Reverse, collections::BTreeMap};

const SLOWEST: usize = 10;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Second {
    /// Of the sends that were scheduled in this second.
    pub sent: u64,
    pub refused: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// First receipts that arrived in this second.
    pub receipts: u64,
}

/// The sends that were scheduled in ten seconds, and the cluster meanwhile.
#[derive(Clone, Debug, Serialize)]
pub struct Window {
    pub start_s: u64,
    pub offered_tps: f64,
    pub final_tps: f64,
    pub refused: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub worst_class_p99_ms: f64,
    pub final_p99_ms: f64,
    pub send_lag_p99_ms: f64,
    pub verifier_lag_slots: Slot,
    /// Of the largest node of each role.
    pub memory_mib: BTreeMap<String, u64>,
    #[serde(flatten)]
    pub effort: Effort,
    /// Those that sent anything.
    pub classes: BTreeMap<Class, ClassWindow>,
    /// The priority calls among them, if there were any.
    pub priority: Option<ClassWindow>,
}

/// One class in one window, with the served and the refused timed apart. Storms and overload are judged by it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ClassWindow {
    pub sent: u64,
    pub served: u64,
    pub refused: u64,
    /// The part of those that had expired.
    pub expired: u64,
    /// Of all of them, so it is infinite if over 1% got no receipt.
    pub p99_ms: f64,
    pub served_p99_ms: f64,
    pub refusal_p99_ms: f64,
}

impl ClassWindow {
    /// `None` if no send `belongs`.
    fn new(window: &[Fate], belongs: impl Fn(&Fate) -> bool + Sync) -> Option<Self> {
        let sends = || window.par_iter().filter(|fate| belongs(fate));
        let served = || sends().filter(|fate| fate.receipt != NEVER);
        Some(Self {
            sent: Some(sends().count() as u64).filter(|sent| *sent > 0)?,
            served: served().count() as u64,
            refused: count(sends(), Fate::is_refused),
            expired: count(sends(), |fate| fate.has_expired),
            p99_ms: Percentiles::of_waits(sends()).p99,
            served_p99_ms: Percentiles::of_waits(served()).p99,
            refusal_p99_ms: Percentiles::of_refusals(sends()).p99,
        })
    }
}

/// The longest wait for a receipt among one second's sends.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SlowRequest {
    pub scheduled_s: f64,
    pub wait_ms: f64,
    /// How much of the wait was the generator's own.
    pub send_lag_ms: f64,
    pub class: Class,
    pub chain: u8,
    pub gateway: GatewayId,
    pub slot: Slot,
}

fn starts(end: Micros, step: Micros) -> impl IndexedParallelIterator<Item = Micros> {
    (0..end.div_ceil(step) as usize).into_par_iter().map(move |number| number as Micros * step)
}

pub fn seconds(fates: &Fates) -> Vec<Second> {
    let receipts = || fates.sends.iter().map(|fate| fate.receipt).filter(|at| *at != NEVER);
    let second = |start: Micros| {
        let sends = fates.between(start, start + SECOND);
        let waits = Percentiles::of_waits(sends);
        Second {
            sent: sends.len() as u64,
            refused: count(sends, Fate::is_refused),
            p50_ms: waits.p50,
            p99_ms: waits.p99,
            receipts: 0,
        }
    };
    let end = receipts().fold(fates.duration, |end, at| end.max(at + 1));
    let mut series: Vec<Second> = starts(end, SECOND).map(second).collect();
    receipts().for_each(|at| series[(at / SECOND) as usize].receipts += 1);
    series
}

pub fn windows(fates: &Fates, costs: &Costs) -> Vec<Window> {
    let window = |start: Micros| {
        let sends = fates.between(start, start + WINDOW);
        let (waits, seconds) =
            (Percentiles::of_waits(sends), WINDOW.min(fates.duration - start) as f64 / 1e6);
        let of_class = |class| Some((class, ClassWindow::new(sends, |fate| fate.class == class)?));
        let classes = BTreeMap::from_iter(CLASSES.into_iter().filter_map(of_class));
        let memory = costs.memory.get((start / WINDOW) as usize).into_iter().flatten();
        Window {
            start_s: start / SECOND,
            offered_tps: sends.len() as f64 / seconds,
            final_tps: count(sends, Fate::is_final) as f64 / seconds,
            refused: count(sends, Fate::is_refused),
            p50_ms: waits.p50,
            p99_ms: waits.p99,
            worst_class_p99_ms: classes.values().map(|figures| figures.p99_ms).fold(0.0, f64::max),
            final_p99_ms: Percentiles::of_finality(sends).p99,
            send_lag_p99_ms: Percentiles::of_send_lag(sends).p99,
            verifier_lag_slots: fates.verifier_lag.get(&start).copied().unwrap_or(0),
            memory_mib: memory.map(|(role, bytes)| (role.clone(), bytes >> 20)).collect(),
            effort: costs.effort.get((start / WINDOW) as usize).cloned().unwrap_or_default(),
            classes,
            priority: ClassWindow::new(sends, |fate| fate.is_priority),
        }
    };
    starts(fates.duration, WINDOW).map(window).collect()
}

/// One request a second at most, or a single stall would fill the list.
pub fn slowest(fates: &Fates) -> Vec<SlowRequest> {
    let of_second = |start: Micros| {
        let answered = fates.between(start, start + SECOND).iter().filter(|fate| fate.receipt != NEVER);
        answered.max_by_key(|fate| fate.receipt_wait())
    };
    let mut slowest: Vec<&Fate> = starts(fates.duration, SECOND).filter_map(of_second).collect();
    slowest.sort_by_key(|fate| Reverse(fate.receipt_wait()));
    let describe = |fate: &Fate| SlowRequest {
        scheduled_s: fate.scheduled as f64 / 1e6,
        wait_ms: millis(fate.receipt_wait()),
        send_lag_ms: millis(since(fate.scheduled, fate.wait.sent)),
        class: fate.class,
        chain: fate.wait.home.number(),
        gateway: fate.gateway,
        slot: fate.slot.into(),
    };
    slowest.into_iter().take(SLOWEST).map(describe).collect()
}
