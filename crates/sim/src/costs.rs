//! What a transaction costs each role, in counts that a busy machine cannot move.

use super::{os, world::World};
use anyhow::{Context, Result, ensure};
use flotilla_protocol::meter::{self, Work};
use std::{collections::BTreeMap, fmt::Write, fs, path::Path};

/// Any change of code gives a run another schedule, which moves most counts by about 1%.
const TOLERANCE: f64 = 0.04;
/// Those of messages and syncs follow the sizes of batches, and move by about 5%.
const BATCHED_TOLERANCE: f64 = 0.15;
/// Rarer work than this, for each transaction, comes from timers and is not judged.
const LEAST: f64 = 0.01;

/// For each transaction, by role and then by kind of work.
pub type Costs = BTreeMap<String, BTreeMap<String, f64>>;

/// Stops counting, and sums up.
pub fn finish(world: &World, transactions: u64) -> Costs {
    let mut costs = Costs::new();
    for member in &world.members {
        let of_role = costs.entry(member.spec.role.to_string()).or_default();
        for (work, count) in Work::ALL.iter().zip(os::work_of(member.host)) {
            *of_role.entry(format!("{work:?}")).or_default() += count as f64 / transactions as f64;
        }
    }
    meter::switch(false);
    costs.values_mut().flat_map(BTreeMap::values_mut).for_each(|cost| *cost = (*cost * 1e3).round() / 1e3);
    costs
}

/// Now and then a schedule has another pattern altogether.
pub fn median(runs: &[Costs]) -> Costs {
    let mut median = runs[0].clone();
    for (role, costs) in &mut median {
        for (kind, cost) in costs {
            let mut all = Vec::from_iter(runs.iter().map(|run| run[role][kind]));
            all.sort_by(f64::total_cmp);
            *cost = all[all.len() / 2];
        }
    }
    median
}

pub fn table(costs: &Costs) -> String {
    let kinds = Work::ALL.map(|work| format!("{work:?}"));
    let mut table = kinds.iter().fold(format!("{:10}", ""), |line, kind| format!("{line}{kind:>14}"));
    for (role, costs) in costs {
        _ = write!(table, "\n{role:10}");
        kinds.iter().for_each(|kind| _ = write!(table, "{:14.3}", costs[kind]));
    }
    table
}

pub fn record(costs: &Costs, file: &Path) -> Result<()> {
    Ok(fs::write(file, serde_json::to_string_pretty(costs)? + "\n")?)
}

/// A gain fails too, until it is recorded, so that it cannot be lost again unnoticed.
pub fn compare(costs: &Costs, file: &Path) -> Result<()> {
    let recorded = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let recorded: Costs = serde_json::from_slice(&recorded)?;
    let mut moved = Vec::new();
    for (role, costs) in costs {
        for work in Work::ALL {
            let tolerance =
                if matches!(work, Work::Messages | Work::Syncs) { BATCHED_TOLERANCE } else { TOLERANCE };
            let kind = &format!("{work:?}");
            let now = costs[kind];
            let before = recorded.get(role).and_then(|costs| costs.get(kind)).copied().unwrap_or_default();
            if now.max(before) >= LEAST
                && (now > before * (1.0 + tolerance) || now < before * (1.0 - 2.0 * tolerance))
            {
                moved.push(format!("{role} {kind}: {before} before, and {now} now"));
            }
        }
    }
    ensure!(
        moved.is_empty(),
        "costs have moved. If that is meant, run this with --record.\n{}",
        moved.join("\n")
    );
    Ok(())
}
