//! `flotilla bench`: `up`, `load` with the workload's faults, and then `check`.

use super::{
    check,
    load::{self, WorkloadArgs},
    report, up,
};
use crate::{cluster_dir::ClusterDir, files, local, operator::Operator, origin::Origin};
use anyhow::{Context, Result, bail, ensure};
use flotilla_check::Findings;
use flotilla_load::{Population, Workload, report::Report};
use std::{path::PathBuf, time::Instant};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// Also write the figures as JSON
    #[arg(long, value_name = "R.json")]
    report: Option<PathBuf>,
    /// Run on the Uniswap bytecode in this node_modules directory instead of the built-in pool
    #[arg(long, value_name = "NODE_MODULES")]
    uniswap: Option<PathBuf>,
    /// Keep the cluster, its logs and the history in this new directory [default: a temporary one, kept
    /// only if the run fails]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// All ports lie in PORT..PORT+999 [default: a free range]
    #[arg(long)]
    port: Option<u16>,
    /// The length of a slot [default: 2500]
    #[arg(long, value_name = "MS")]
    slot_ms: Option<u64>,
    /// Fill each chain with this many gigabytes of cold state [default: what cold_share needs]
    #[arg(long, value_name = "GB")]
    state_gb: Option<f64>,
    #[command(flatten, next_help_heading = "Nodes")]
    size: up::Size,
}

pub async fn run(args: Args) -> Result<()> {
    let interrupted = local::interrupted()?;
    let workload = args.workload.read()?;
    let population = Population::of(&workload, args.uniswap.is_some());
    population.validate().with_context(|| args.workload.file.display().to_string())?;

    let scratch = tempfile::Builder::new().prefix("flotilla-bench-").tempdir()?;
    let dir = ClusterDir::new(args.dir.as_deref().unwrap_or(scratch.path()))?;
    ensure!(!dir.holds_cluster(), "{} already holds a cluster; give another --dir", dir.path().display());
    let users = population.users;
    let origin = Origin {
        given: Some(population),
        uniswap: args.uniswap,
        slot_ms: args.slot_ms,
        state_gb: args.state_gb,
        rules: workload.faults.iter().find_map(|fault| fault.from_rules),
        fault_injection: !workload.faults.is_empty(),
        ..Origin::default()
    };
    let port = args.port.map_or_else(local::free_ports, Ok)?;

    let started = Instant::now();
    let (mut local, cluster) = up::start(up::Args {
        dir: dir.clone(),
        port: Some(port),
        vouch_time: false,
        bridge_delay_s: None,
        exports: None,
        origin,
        size: args.size,
    })
    .await?;
    let bench = async {
        local.ready().await?;
        eprintln!(
            "{} nodes are ready after {:.1?}, with {users} users",
            cluster.nodes.len(),
            started.elapsed()
        );
        tokio::select! {
            measured = measure(&dir, workload) => measured,
            Err(error) = local.watch() => Err(error),
        }
    };
    let outcome = tokio::select! {
        outcome = bench => outcome,
        () = interrupted => bail!("interrupted"),
    };
    drop(local);

    let verdict = outcome.and_then(|(figures, findings)| {
        println!("{findings}\n");
        report::publish(&figures, args.report.as_deref())?;
        files::write_json(&dir.path().join("findings.json"), &findings)?;
        Ok(findings.verdict()?)
    });
    if verdict.is_err() {
        if args.dir.is_none() {
            _ = scratch.keep();
        }
        eprintln!("the cluster, its logs and the history are kept in {}", dir.path().display());
    }
    verdict
}

/// Loads the running cluster in `dir`, injects the workload's faults, and checks the history.
pub async fn measure(dir: &ClusterDir, workload: Workload) -> Result<(Report, Findings)> {
    let (options, population) = load::target(dir)?;
    let mut report = load::send(workload, population, options).await?;
    // Refusing for want of room breaks no promise, but such a run has measured nothing.
    let full = Operator::open(dir)?.log().full_nodes().await.unwrap_or_default();
    ensure!(
        full.is_empty(),
        "the disk under {} is nearly full, so the log refused work",
        dir.path().display()
    );
    let findings = check::judge(dir).await?;
    report.violations = Some(findings.violations());
    report.readers.iter_mut().for_each(|readers| readers.missed = Some(findings.missed_logs()));
    Ok((report, findings))
}
