//! How soon sends had an outcome, and how those fared that had no part in any storm.

use super::{
    Percentiles, WINDOW, count,
    fates::{Fate, Fates, since},
};
use crate::history::{Class, Micros, SignerDigest, Wait};
use alloy_primitives::map::HashMap;
use rayon::prelude::*;
use serde::Serialize;

/// Sends that are not hot or heavy, from a sender with no hot or heavy send outstanding.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Bystanders {
    pub sent: u64,
    pub worst_window_p99_ms: f64,
    pub refused: u64,
}

/// Leaves out the sends that waited behind a refused nonce.
pub fn percentiles(sends: &[Fate]) -> Percentiles {
    let gaps_closed = Wait::gaps_closed(sends, |fate| &fate.wait);
    let unhindered = sends.par_iter().zip(gaps_closed).filter(|(fate, closed)| *closed <= fate.wait.sent);
    Percentiles::of(unhindered.map(|(fate, _)| since(fate.scheduled, fate.wait.outcome)))
}

impl Bystanders {
    pub(super) fn of(fates: &Fates) -> Self {
        let mut busy_until = HashMap::<SignerDigest, Micros>::default();
        let mut stands_by = |fate: &&Fate| {
            let is_involved = matches!(fate.class, Class::Hot | Class::Maker) || fate.is_heavy;
            if is_involved {
                let until = busy_until.entry(fate.wait.signer).or_default();
                *until = fate.wait.outcome.max(*until);
            }
            !is_involved && busy_until.get(&fate.wait.signer).is_none_or(|until| *until <= fate.wait.sent)
        };
        let mut all = Self { sent: 0, worst_window_p99_ms: 0.0, refused: 0 };
        for window in fates.sends.chunk_by(|a, b| a.scheduled / WINDOW == b.scheduled / WINDOW) {
            let bystanders: Vec<&Fate> = window.iter().filter(&mut stands_by).collect();
            let p99 = Percentiles::of_waits(bystanders.par_iter().copied()).p99;
            all.sent += bystanders.len() as u64;
            all.worst_window_p99_ms = p99.max(all.worst_window_p99_ms);
            all.refused += count(bystanders, Fate::is_refused);
        }
        all
    }
}
