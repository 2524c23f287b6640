//! How long each fault interrupted service.

use super::{
    Percentiles, SECOND, WAIT_LIMIT_MS,
    fates::{Fates, since},
    millis,
};
use crate::{
    history::{FaultNote, Micros, NEVER},
    workload::FaultKind,
};
use rayon::prelude::*;
use serde::Serialize;

const STEP: Micros = 20_000;

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub kind: String,
    pub target: String,
    pub node: String,
    pub at_s: f64,
    /// Until the first receipt for a transaction that was sent after the fault.
    pub receipt_gap_ms: f64,
    /// From its reorg until the log had committed the last of the redo. Zero if it can cause none.
    pub redone_ms: f64,
    /// Until every revoked transaction has its new outcome, and a second begins whose sends have a p99
    /// wait of at most 100 ms.
    pub recovered_ms: f64,
    pub revoked: u64,
}

pub fn reports(fates: &Fates) -> Vec<FaultReport> {
    // A revocation is put down to the newest fault that can cause a reorg or, failing that, to the newest of all.
    let cause = |at: Micros| {
        let mut earlier = fates.faults.iter().take_while(|fault| fault.start <= at).enumerate();
        let reorg = earlier.clone().filter(|(_, fault)| fault.reorgs).last();
        reorg.or_else(|| earlier.by_ref().last()).map(|(index, _)| index)
    };
    let report = |(index, fault): (usize, &FaultNote)| {
        let revoked: Vec<_> =
            fates.revocations.iter().filter(|revocation| cause(revocation.at) == Some(index)).collect();
        let later = fates.sends.par_iter().filter(|fate| fate.wait.sent >= fault.applied);
        let first_receipt = later.map(|fate| fate.receipt).min().unwrap_or(NEVER);
        // A wrong builder does its harm only when the verifiers' reorg comes.
        let harmed = revoked.iter().map(|revocation| revocation.at).min().unwrap_or(fault.applied);
        let recovered = revoked
            .iter()
            .map(|revocation| revocation.resolved)
            .fold(prompt_again(fates, harmed), Micros::max);
        let redo = fates.redos.iter().find(|(began, _)| cause(*began) == Some(index));
        let redone = match redo {
            Some(&(_, at)) if fault.kind == FaultKind::Reorg.name() => since(fault.start, at),
            Some(&(began, at)) => since(began, at),
            None if fault.reorgs => NEVER,
            None => 0,
        };
        FaultReport {
            kind: fault.kind.clone(),
            target: fault.target.clone(),
            node: fault.node.clone(),
            at_s: fault.start as f64 / 1e6,
            receipt_gap_ms: millis(since(fault.start, first_receipt)),
            redone_ms: millis(redone),
            recovered_ms: millis(since(fault.start, recovered.max(first_receipt))),
            revoked: revoked.len() as u64,
        }
    };
    fates.faults.iter().enumerate().map(report).collect()
}

pub fn longest_receipt_gap_ms(fates: &Fates) -> u64 {
    let mut has_receipt = vec![false; (fates.duration / 1000) as usize];
    for fate in &fates.sends {
        if let Some(millisecond) = has_receipt.get_mut((fate.receipt / 1000) as usize) {
            *millisecond = true;
        }
    }
    has_receipt.split(|has| *has).map(|gap| gap.len() as u64).max().unwrap_or(0)
}

fn prompt_again(fates: &Fates, from: Micros) -> Micros {
    let prompt = |start: Micros, length: Micros| {
        Percentiles::of_waits(fates.between(start, start + length)).p99 <= WAIT_LIMIT_MS
    };
    (from..fates.duration)
        .step_by(STEP as usize)
        .find(|start| prompt(*start, STEP) && prompt(*start, SECOND))
        .unwrap_or(NEVER)
}
