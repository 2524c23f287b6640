//! Real sequencers against the real ledger, on a simulated clock and network.
//!
//! Each seed mixes crashes, pauses, reorgs, invalid records, stalled finality, late and failed cold reads,
//! and copies of transactions from a second gateway. Appends outlive the process that made them.
//! With workers, frames are also drafted on stale state, and are still out at reorgs and when seals are due.
//! `FLOTILLA_SEEDS` sets how many seeds run.

mod clients;
mod judge;
mod log;
mod process;
mod workers;

use clients::Clients;
use flotilla_probe::{Bug, Probes};
use flotilla_protocol::Params;
use log::Log;
use process::Process;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use std::{
    collections::BTreeSet,
    panic::catch_unwind,
    process::Command,
    time::{Duration, Instant},
};

const TICK: Duration = Duration::from_millis(5);
const TICKS_WITH_FAULTS: u32 = 3_000;
const TICKS_TO_SETTLE: u32 = 4_000;
const BUILDERS: [&str; 2] = ["builder-0", "builder-1"];

/// How often each race was met, so that the test fails if it stops meeting one.
#[derive(Debug, Default)]
struct Coverage {
    takeovers_during_redo: u32,
    reorgs_during_redo: u32,
    frames_passing_a_redo: u32,
    appends_after_reorg: u32,
    appends_after_fence: u32,
    dropped: u32,
    refused_copies: u32,
    invalid_records: u32,
    frames_drafted_ahead: u32,
    frames_abandoned: u32,
    redone_beside_others: u32,
    void_beside_others: u32,
    passed_on_workers: u32,
    redone: judge::Redone,
}

fn params() -> Params {
    Params { chains: 2, slot_ms: 200, max_unfinal_slots: 12, slot_gas_limit: 2_000_000, ..Params::default() }
}

/// Gives the log as the run leaves it.
fn simulate(seed: u64, workers: usize) -> Log {
    let (mut rng, mut now) = (StdRng::seed_from_u64(seed), Instant::now());
    let mut log = Log::new(now);
    let mut clients = Clients::new();
    // With no cache whatever may be evicted is. With one, more frames that overlap have all their keys.
    let setup = (workers, if workers > 0 { seed % 2 } else { 0 });
    let mut processes = BUILDERS.map(|name| Process::start(name, setup, &log, now));
    let mut verifiers_return = now;
    for tick in 0..TICKS_WITH_FAULTS + TICKS_TO_SETTLE {
        now += TICK;
        if tick < TICKS_WITH_FAULTS {
            clients.create(if workers > 0 { 2 } else { 100 }, &mut rng);
            // Faults come in bursts during a redo, which is otherwise too short to be hit.
            let odds = if log.is_redoing() { 100 } else { 700 };
            let victim = &mut processes[rng.random_range(0..BUILDERS.len())];
            // New frames overlap each other only outside a redo, so workers need spells without one.
            let is_lull = workers > 0 && tick % 1_000 < 600;
            match rng.random_range(0..odds) {
                _ if is_lull => {}
                0 => *victim = Process::start(victim.name, setup, &log, now),
                1 => victim.paused_until = now + TICK * rng.random_range(10..200),
                2 | 3 => log.reorg(rng.random_range(0..4), clients.competitor(&log, &mut rng)),
                4 if rng.random_ratio(1, 3) => log.reject_a_record(),
                5 => verifiers_return = now + TICK * rng.random_range(100..600),
                6 => log.slow_until = now + TICK * rng.random_range(300..900),
                7 => log.reorg(rng.random_range(0..4), Vec::new()),
                _ => {}
            }
        }
        for process in &mut processes {
            process.tick(&mut log, &mut clients, &mut rng, now);
        }
        log.deliver_appends(&mut rng, now);
        if now >= verifiers_return && rng.random_ratio(1, 20) {
            log.verify();
        }
        clients.send(&log, &mut processes, &mut rng, now);
    }
    log.coverage.redone = judge::check(&log, &clients);
    log.coverage.refused_copies = clients.refused_copies;
    log
}

fn run_seeds(usual: u64, workers: usize) -> Vec<Coverage> {
    let seeds = std::env::var("FLOTILLA_SEEDS").map_or(usual, |seeds| seeds.parse().unwrap());
    let run = |seed| {
        catch_unwind(|| simulate(seed, workers).coverage).unwrap_or_else(|_| panic!("seed {seed} failed"))
    };
    (0..seeds).into_par_iter().map(run).collect()
}

/// Has frames run ahead whatever they hold. Probes last for a process, so it runs the calling `test` again in one of its own,
/// and says whether this is that.
fn is_probed(test: &str, planted: Option<Bug>) -> bool {
    const VARIABLE: &str = "FLOTILLA_PROBED_TEST";
    if std::env::var_os(VARIABLE).is_some() {
        return flotilla_probe::install(Probes { on_step: |_| {}, planted, shrinkage: 8192 });
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output =
        command.args(["--exact", &format!("simulation::{test}")]).env(VARIABLE, "").output().unwrap();
    let summary = String::from_utf8_lossy(&output.stdout);
    assert!(summary.contains("test result: ok. 1 passed"), "{summary}");
    false
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "needs probes")]
fn frames_that_run_ahead_give_the_same_outcomes() {
    if is_probed("frames_that_run_ahead_give_the_same_outcomes", None) {
        let runs = run_seeds(16, 4);
        let met = |count: fn(&Coverage) -> u32| runs.iter().map(count).sum::<u32>();
        let counts = [
            ("frames drafted ahead", met(|run| run.frames_drafted_ahead)),
            ("frames out when their run ended", met(|run| run.frames_abandoned)),
            ("a redo's frames with others behind them", met(|run| run.redone_beside_others)),
            ("the same, come to nothing", met(|run| run.void_beside_others)),
            ("new frames that passed a redo on a worker", met(|run| run.passed_on_workers)),
        ];
        println!("{counts:?}");
        assert!(counts.iter().all(|(_, count)| *count > 0), "{counts:?}");
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "needs probes")]
fn a_skipped_refresh_is_caught() {
    if is_probed("a_skipped_refresh_is_caught", Some(Bug::SkippedRefresh)) {
        assert!((0..3).all(|seed| catch_unwind(|| simulate(seed, 4)).is_err()));
    }
}

#[test]
fn every_transaction_gets_one_right_outcome() {
    let runs = run_seeds(64, 0);
    let met = |count: fn(&Coverage) -> u32| runs.iter().map(count).sum::<u32>();
    let counts = [
        ("takeovers during a redo", met(|run| run.takeovers_during_redo)),
        ("reorgs during a redo", met(|run| run.reorgs_during_redo)),
        ("new frames that passed a redo", met(|run| run.frames_passing_a_redo)),
        ("results redone with no competitor", met(|run| run.redone.alone)),
        ("appends in flight at a reorg", met(|run| run.appends_after_reorg)),
        ("appends by a deposed builder", met(|run| run.appends_after_fence)),
        ("dropped transactions", met(|run| run.dropped)),
        ("refused copies of executed transactions", met(|run| run.refused_copies)),
        ("invalid records", met(|run| run.invalid_records)),
    ];
    println!("{counts:?}");
    assert!(counts.iter().all(|(_, count)| *count > 0));
    let (kept, moved) = (met(|run| run.redone.in_their_slots), met(|run| run.redone.moved));
    assert!(moved < kept / 50, "competitors crowded {moved} out of their slots, and {kept} kept theirs");
}

/// Each seed runs alone, and then among many more threads than there are cores to run them.
#[test]
fn a_seed_repeats_its_run_exactly_on_a_busy_machine() {
    const SEEDS: u64 = 4;
    let frames = |seed| BTreeSet::from_iter(simulate(seed, 0).bodies.into_keys());
    let alone = Vec::from_iter((0..SEEDS).map(frames));
    let copies = 2 * std::thread::available_parallelism().unwrap().get() as u64;
    std::thread::scope(|scope| {
        for seed in (0..SEEDS).cycle().take(copies.max(SEEDS) as usize) {
            let expected = &alone[seed as usize];
            scope.spawn(move || assert!(frames(seed) == *expected, "seed {seed} made other frames"));
        }
    });
}
