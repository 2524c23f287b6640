//! `flotilla node`: runs one role until it fails or is stopped.

use crate::{
    cluster_dir::{ClusterDir, GenesisSource, REVOCATIONS_FILE},
    files, local, monitor, node_lock,
    revocations_file::{contents, migrate, remembered},
    roster_file,
};
use anyhow::{Context, Result, bail, ensure};
use flotilla_builder::TrialCommand;
use flotilla_log::{LogClient, Release};
use flotilla_log_server::server::{Host, run_on};
use flotilla_net::{Mismatch, Node, Ready, Revocations, VERSIONS};
use flotilla_protocol::{
    Rules,
    cluster::{Cluster, NodeSpec, Role},
};
use std::{io::IsTerminal, num::NonZeroU16, path::PathBuf, time::Duration};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// What to log unless `RUST_LOG` says otherwise.
const DEFAULT_LOG_FILTER: &str = "warn,flotilla=info,openraft=off";
const START_POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// The node's name in the config
    #[arg(long)]
    name: String,
    /// Where the node stores its data [default: DIR/data/NAME]
    #[arg(long)]
    data_dir: Option<PathBuf>,
    /// Follow no newer execution rules than these, which keeps the whole network from moving past them
    #[arg(long, value_name = "VERSION")]
    rules: Option<NonZeroU16>,
}

pub fn run(Args { dir, name, data_dir, rules }: Args) -> Result<()> {
    local::end_with_parent()?;
    let cluster = dir.cluster()?;
    let spec = cluster.node(&name).with_context(|| format!("the config has no node named {name:?}"))?.clone();
    let release = Release { rules: rules.map_or(Rules::NEWEST, Rules::new), ..Release::this() };
    release.rules.check()?;
    let oldest = VERSIONS.start();
    ensure!(release.rules.number() >= *oldest, "this release runs only under rules {oldest} and later");
    let _lock = node_lock::acquire(&dir.lock(&name)).with_context(|| format!("cannot start {name}"))?;
    let data_dir = data_dir.unwrap_or_else(|| dir.data(&name));
    std::fs::create_dir_all(&data_dir).with_context(|| format!("cannot create {}", data_dir.display()))?;
    start_logging();
    let recorder = monitor::install_recorder(&spec, &release)?;
    crate::pauses::watch(spec.role)?;
    let is_alone = cluster.nodes.iter().filter(|node| node.host == spec.host).count() == 1;
    crate::memory::warm(&spec, is_alone)?;
    if is_alone && spec.role == Role::Builder {
        flotilla_workers::cores::claim(spec.threads)?;
    }
    // Every connection and shard file takes a descriptor, and the usual soft limit is 1,024.
    rlimit::increase_nofile_limit(u64::MAX)?;
    if !is_alone {
        flotilla_workers::shared::share_machine(spec.role != Role::Gateway);
    }
    rayon::ThreadPoolBuilder::new().num_threads(spec.threads).build_global()?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(runtime_workers(&spec))
        .enable_all()
        .build()?;

    let outcome = runtime.block_on(async {
        tracing::info!(name, role = %spec.role, version = release.version, rules = %release.rules, "starting");
        let net = dir.network(&name)?;
        let revocations_file = data_dir.join(REVOCATIONS_FILE);
        let network = flotilla_protocol::RecordHeader::genesis(&cluster.params).hash();
        migrate(&data_dir, network, &net.revoked.get())?;
        net.revoked.add(&remembered(&data_dir, network)?);
        // So that the node honours them from its next start on, before the log answers.
        let keep = |revoked: Revocations| files::keep_json(revocations_file.clone(), contents(revoked).of(network));
        let node = Node::new(spec, &cluster, data_dir, net);
        roster_file::load(&node);
        let terminations = signal(SignalKind::terminate())?;
        let log = LogClient::of(&node);
        tokio::spawn(roster_file::keep(node.clone()));
        tokio::select! {
            () = stop_at(terminations, &node.ready) => Ok(()),
            stopped = monitor::serve(&node, recorder) => stopped,
            voters = node.outvoted_on(Mismatch::Release, || log.voters()) => {
                bail!("this node cannot join {}: {}", voters.join(" and "), Mismatch::Release)
            }
            voters = node.outvoted_on(Mismatch::Params, || log.voters()) => {
                bail!("the `params` in config.toml differ from those of {}: copy theirs", voters.join(" and "))
            }
            dismissal = flotilla_log::attend(&node, release, keep) => Err(dismissal.into()),
            never = flotilla_log::keep_bookmark(&node, &log) => match never {},
            stopped = run_role(node.clone(), &dir) => stopped,
        }
    });
    runtime.shutdown_background();
    outcome
}

/// The first signal has the node hand over and drain, and a second cuts that short.
async fn stop_at(mut signals: Signal, ready: &Ready) {
    signals.recv().await;
    tracing::info!("stopping");
    tokio::select! {
        () = ready.stop() => tracing::info!("stopped"),
        _ = signals.recv() => {}
    }
}

/// Each further worker costs wake-ups at every message; see journal/runtime-threads.md.
fn runtime_workers(spec: &NodeSpec) -> usize {
    match spec.role {
        // Gateways read every request, even those that they refuse. Builders predict the keys of small batches.
        Role::Gateway | Role::Builder => (spec.threads / 2).max(2),
        // Heartbeats go on while one handles a large message.
        Role::Log => 2,
        Role::Chain | Role::Verifier => (spec.threads / 4).max(1),
    }
}

/// The mark is outside the data directory, so that it is still found if that is empty or another.
async fn note_start(log: LogClient, mark: PathBuf) {
    while !log.status().await.is_ok_and(|status| status.lease.epoch > 0) {
        tokio::time::sleep(START_POLL).await;
    }
    if let Ok(Err(error)) = tokio::task::spawn_blocking(move || files::write(&mark, "")).await {
        tracing::error!("{error:#}");
    }
}

async fn run_role(node: Node, dir: &ClusterDir) -> Result<()> {
    match node.spec.role {
        Role::Log => {
            let mark = dir.started(&node.spec.name);
            let host = Host { has_started: mark.try_exists()?, ..Host::of(&node).await? };
            if !host.has_started {
                tokio::spawn(note_start(LogClient::of(&node), mark));
            }
            if let Some(archive) = host.archive.clone().filter(|_| node.spec.voter) {
                tokio::spawn(crate::custody::watch_needed_records(LogClient::of(&node), archive));
                if let cluster @ Cluster { state: Some(_), .. } = dir.cluster()? {
                    tokio::spawn(crate::custody::keep_imports(dir.clone(), cluster));
                }
            }
            run_on(&node, host, |router| node.serve(router)).await?;
        }
        Role::Chain => {
            dir.check_genesis()?;
            flotilla_chain::run(node, GenesisSource::new(dir)).await?;
        }
        Role::Builder => {
            // This is the running binary even after an upgrade has replaced its file.
            let trials = TrialCommand { program: "/proc/self/exe".into(), args: vec!["trial".into()] };
            let curfew = crate::bridged::curfew::watch(dir, &node.data_dir)?;
            flotilla_builder::run_with_trials(node, Some(trials), curfew).await?;
        }
        Role::Verifier => flotilla_verifier::run(node).await?,
        Role::Gateway => {
            dir.check_genesis()?;
            flotilla_gateway::run_with_genesis(node, Some(dir.genesis_files())).await?;
        }
    }
    Ok(())
}

/// Logs to standard error: plain text on a terminal, and otherwise one JSON object a line.
pub fn start_logging() {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    // A failed write, as to a full disk, would be reported with `eprintln!`, which then panics.
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .log_internal_errors(false)
        .with_writer(std::io::stderr);
    if std::io::stderr().is_terminal() { logs.init() } else { logs.json().flatten_event(true).init() }
}
