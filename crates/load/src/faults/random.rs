//! Turns each `random` fault into a seeded series of plain ones.

use crate::workload::{Fault, FaultKind, Target, Workload};
use flotilla_protocol::ChainSet;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

const REORG_SHARE: f64 = 0.2;
/// In seconds. A gap lets the last victim catch up, since a cluster promises to survive one loss a role.
const LASTING: std::ops::Range<f64> = 0.5..4.0;
const GAP: std::ops::Range<f64> = 4.0..7.0;

/// The workload's faults, with no `random` one left.
pub fn expand(workload: &Workload) -> Vec<Fault> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(workload.seed);
    let chains = ChainSet::first(workload.chains).iter().collect::<Vec<_>>();
    let load_ends = workload.duration() as f64 / 1e6;
    let mut faults = Vec::new();
    for listed in &workload.faults {
        if listed.kind != FaultKind::Random {
            faults.push(*listed);
            continue;
        }
        let (mut at, end) =
            (listed.at, listed.seconds.map_or(load_ends, |seconds| load_ends.min(listed.at + seconds)));
        while at < end {
            let fault = if random.random_bool(REORG_SHARE) {
                Fault {
                    at,
                    kind: FaultKind::Reorg,
                    target: None,
                    seconds: None,
                    depth: Some(random.random_range(1..=3)),
                    ..*listed
                }
            } else {
                let role = Target::ROLES.get(random.random_range(0..=Target::ROLES.len())).copied();
                let drawn =
                    role.unwrap_or_else(|| Target::Chain(chains[random.random_range(0..chains.len())]));
                let kind = FaultKind::TARGETED[random.random_range(0..FaultKind::TARGETED.len())];
                Fault {
                    at,
                    kind,
                    target: listed.target.or(Some(drawn)),
                    seconds: Some(random.random_range(LASTING)),
                    depth: None,
                    ..*listed
                }
            };
            at += fault.seconds.unwrap_or(0.0) + random.random_range(GAP);
            faults.push(fault);
        }
    }
    faults
}
