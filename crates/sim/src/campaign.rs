//! The command line: runs many seeds side by side, and sums up.

use super::{
    costs, nemesis, os,
    run::{self, Summary, Twists},
};
use anyhow::{Context, Result, ensure};
use clap::Parser;
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    ops::Range,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Command, Output},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// Set in the process that simulates a seed.
const CHILD_VARIABLE: &str = "FLOTILLA_SIM_CHILD";
/// The paths of nodes that some hundred seeds must reach.
const PATHS: [&str; 9] = [
    "whole shares",
    "coded shares",
    "a leader lacked a body",
    "a follower lacked a body",
    "a frame ahead of the ledger",
    "a seal ahead of the ledger",
    "a stream's tail was copied",
    "a stream stuck",
    "frames ahead",
];
/// On a file system in memory, the order of a directory and the hits of the page cache repeat.
const SCRATCH: &str = "/dev/shm";

/// Simulates a cluster under load and faults, once for each seed
#[derive(Parser)]
struct Args {
    /// One seed, whose whole transcript is shown, or a range such as 0..200
    #[arg(value_parser = seeds)]
    seeds: Range<u64>,
    /// Start no further seed after this long
    #[arg(long, value_name = "S")]
    seconds: Option<u64>,
    /// How many seeds run at once [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,
    #[command(flatten)]
    twists: Twists,
    /// Start no further seed once one has failed in this way, such as not-durable
    #[arg(long, value_name = "FAILURE")]
    until: Option<String>,
    /// Fail unless the seeds reach every fault and every marked path
    #[arg(long)]
    reach_all: bool,
    /// Run the main workload with no fault instead, and compare each role's median costs with those in this file
    #[arg(long, value_name = "FILE")]
    costs: Option<PathBuf>,
    /// Write them to that file
    #[arg(long, requires = "costs")]
    record: bool,
}

fn seeds(text: &str) -> Result<Range<u64>> {
    Ok(match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse()?..text.parse::<u64>()?.checked_add(1).context("too large")?,
    })
}

pub fn main() -> Result<()> {
    let Args { seeds, seconds, jobs, twists, until, reach_all, costs, record } = Args::parse();
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        run::simulate(seeds.start, twists);
    }
    rayon::ThreadPoolBuilder::new().num_threads(jobs.unwrap_or(0)).build_global()?;
    if let Some(file) = costs {
        ensure!(!seeds.is_empty(), "no seed was run");
        let runs: Vec<_> = seeds.into_par_iter().map(count_costs).collect::<Result<_>>()?;
        let costs = costs::median(&runs);
        println!("{}", costs::table(&costs));
        return if record { costs::record(&costs, &file) } else { costs::compare(&costs, &file) };
    }
    let (started, is_alone) = (Instant::now(), seeds.clone().nth(1).is_none());
    let is_found = AtomicBool::new(false);
    let goes_on = |_: &u64| {
        !is_found.load(Relaxed)
            && seconds.is_none_or(|seconds| started.elapsed() < Duration::from_secs(seconds))
    };
    let run = |seed| {
        let summary = run_seed(seed, twists, is_alone)?;
        is_found.fetch_or(until.as_ref().is_some_and(|kind| summary.failures.contains_key(kind)), Relaxed);
        if is_alone || !summary.failures.is_empty() || !summary.known.is_empty() {
            println!("seed {seed}: {summary}");
        }
        Ok((seed, summary))
    };
    let runs: BTreeMap<_, _> = seeds.take_while(goes_on).par_bridge().map(run).collect::<Result<_>>()?;

    let mut reached = BTreeMap::<&str, u64>::new();
    for event in runs.values().flat_map(|summary| summary.reached.iter().chain(summary.known.keys())) {
        *reached.entry(event).or_default() += 1;
    }
    let marks = nemesis::marks().chain(PATHS.map(String::from));
    let missed = Vec::from_iter(marks.filter(|mark| !reached.contains_key(mark.as_str())));
    let reached: Vec<_> = reached.iter().map(|(event, count)| format!("{event} {count}")).collect();
    let (seconds, sent) = runs.values().fold((0, 0), |sum, run| (sum.0 + run.seconds, sum.1 + run.sent));
    println!("{} seeds, {seconds} simulated seconds, {sent} transactions", runs.len());
    println!("Seeds with: {}", reached.join(", "));
    let failed: Vec<_> =
        runs.iter().filter(|(_, summary)| !summary.failures.is_empty()).map(|(seed, _)| seed).collect();
    ensure!(!runs.is_empty(), "no seed was run");
    ensure!(failed.is_empty(), "failed seeds: {failed:?}");
    ensure!(!reach_all || missed.is_empty(), "no seed reached {missed:?}");
    Ok(())
}

fn count_costs(seed: u64) -> Result<costs::Costs> {
    let summary = run_seed(seed, Twists::CALM, false)?;
    let has_refused = summary.reached.iter().any(|it| it.starts_with("refused"));
    ensure!(summary.failures.is_empty() && !has_refused, "seed {seed} was not calm: {summary}");
    Ok(summary.costs)
}

fn run_seed(seed: u64, twists: Twists, shows_transcript: bool) -> Result<Summary> {
    let dir = tempfile::Builder::new().prefix("flotilla-sim-").tempdir_in(SCRATCH)?;
    // By this name it is still there after a rebuild.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("flotilla-sim").current_dir(dir.path()).env_clear().env(CHILD_VARIABLE, "");
    command.arg(seed.to_string()).args(twists.words());
    command.env("RAYON_NUM_THREADS", "2").env("TMPDIR", dir.path());
    os::prepare_child(&mut command);
    let Output { status, stdout, stderr } = command.output().context("cannot start a simulation")?;
    let transcript = String::from_utf8_lossy(&stderr);
    if shows_transcript {
        print!("{transcript}");
    }
    Ok(serde_json::from_slice(&stdout).unwrap_or_else(|_| {
        let last = transcript.lines().next_back().unwrap_or_default();
        Summary { failures: [("crashed".into(), format!("{status}: {last}"))].into(), ..Summary::default() }
    }))
}
