//! One seed's run: start the cluster, load it under faults, wait for it to recover, and judge it.

use super::{
    costs::{self, Costs},
    invariants,
    known::{Bug, Circumstances},
    nemesis::{Finale, Nemesis},
    oracle,
    os::{self, Hardware},
    planted,
    scenario::{SURGE, Scenario},
    transcript,
    world::World,
};
use anyhow::{Result, anyhow};
use flotilla_check::{Evidence, Failure, Findings, Gateways, Method, Occurrences};
use flotilla_load::{
    Traffic,
    history::{self, Item, Reader, Writer},
    report::Report,
    run::Options,
};
use flotilla_probe::Probes;
use flotilla_protocol::cluster::Role;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::Path,
    time::{Duration, SystemTime},
};
use tokio::time::{Instant, timeout};

const HISTORY: &str = "history";
/// For the load generator to read its users' nonces and to connect.
const LEAD_TIME: Duration = Duration::from_secs(1);
const TIME_LIMIT: Duration = Duration::from_secs(300);

/// The clients, the operator and the judge are never the bottleneck, and their clock is right.
const CLIENTS: Hardware = Hardware {
    cores: 64,
    work_ns: 1,
    latency: Duration::from_micros(100),
    bytes_per_second: 10_000_000_000,
    sync: Duration::ZERO,
    clock_error_ms: 0,
};

/// What the command line changes in every seed.
#[derive(clap::Args, Clone, Copy)]
pub struct Twists {
    /// Make every seed meet this open bug's condition
    #[arg(long, value_name = "BUG")]
    provoke: Option<Bug>,
    /// Give every seed this finale, and only a short load and no other fault before it
    #[arg(long, value_name = "FINALE", conflicts_with = "provoke")]
    finale: Option<Finale>,
    /// Give every seed a surge that overloads the machines of this role
    #[arg(long, value_name = "ROLE", conflicts_with_all = ["provoke", "finale"], value_parser = role)]
    slow: Option<Role>,
    /// Give every seed a surge in which frames overlap and conflict, and no fault
    #[arg(long, conflicts_with_all = ["provoke", "finale", "slow"])]
    overlap: bool,
    /// Plant this bug in the nodes, to see whether seeds fail
    #[arg(long, value_name = "BUG", value_parser = planted::named)]
    plant: Option<flotilla_probe::Bug>,
    /// For counting costs
    #[arg(long, hide = true)]
    calm: bool,
}

fn role(name: &str) -> serde_json::Result<Role> {
    serde_json::from_value(name.into())
}

impl Twists {
    pub const CALM: Self =
        Self { provoke: None, finale: None, slow: None, overlap: false, plant: None, calm: true };

    /// As arguments.
    pub fn words(self) -> impl Iterator<Item = String> {
        let provoke = self.provoke.map(|bug| format!("--provoke={bug:?}"));
        let finale = self.finale.map(|finale| format!("--finale={finale:?}"));
        let slow = self.slow.map(|role| format!("--slow={role}"));
        let plant = self.plant.map(|bug| format!("--plant={bug:?}"));
        let (overlap, calm) = (self.overlap.then(|| "--overlap".into()), self.calm.then(|| "--calm".into()));
        [provoke, finale, slow, overlap, plant, calm].into_iter().flatten()
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    /// Broken promises, crashes and failures to recover, each with an example.
    pub failures: BTreeMap<String, String>,
    /// The breaches that an open [`Bug`] accounts for.
    pub known: BTreeMap<String, String>,
    /// The faults and conditions that came up.
    pub reached: BTreeSet<String>,
    pub seconds: u64,
    pub sent: u64,
    pub digest: u64,
    pub costs: Costs,
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let reached = Vec::from_iter(self.reached.iter().map(String::as_str)).join(", ");
        write!(f, "{} sent in {} s, digest {:016x} ({reached})", self.sent, self.seconds, self.digest)?;
        self.failures.iter().try_for_each(|(kind, example)| write!(f, "\n    FAILED {kind}: {example}"))?;
        self.known.iter().try_for_each(|(kind, example)| write!(f, "\n    known {kind}: {example}"))
    }
}

/// Writes the [`Summary`] to standard output, and ends the process.
pub fn simulate(seed: u64, Twists { provoke, finale, slow, overlap, plant, calm }: Twists) -> ! {
    let scenario = match (provoke, finale, slow) {
        (Some(bug), ..) => Scenario::provoking(bug, seed),
        (_, Some(finale), _) => Scenario::ending_in(finale, seed),
        (.., Some(role)) => Scenario::overloading(role, seed),
        _ if calm => Scenario::calm(seed),
        // Few drawn seeds have frames that both overlap and conflict.
        _ if overlap || plant == Some(flotilla_probe::Bug::SkippedRefresh) => Scenario::overlapping(seed),
        _ => Scenario::draw(seed),
    };
    os::boot(seed, scenario.wake, "clients", CLIENTS);
    let probes = Probes { on_step: oracle::on_step, planted: plant, shrinkage: scenario.shrinkage };
    assert!(flotilla_probe::install(probes), "the simulation needs debug assertions");
    transcript::start();
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}\n{}", std::backtrace::Backtrace::force_capture());
        abort("panic", panic.to_string());
    }));
    // The first thread's stack is at an address that depends on the environment, and some hashers are seeded with it.
    let main = std::thread::Builder::new().stack_size(64 << 20).spawn(move || {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        runtime.expect("a runtime").block_on(async {
            match timeout(TIME_LIMIT, run(scenario)).await {
                Ok(Ok(summary)) => finish(summary),
                Ok(Err(error)) => abort("unfinished", format!("{error:#}")),
                Err(_) => abort("unfinished", format!("it took over {TIME_LIMIT:?}")),
            }
        })
    });
    _ = main.map(|main| main.join());
    unreachable!("it ends the process");
}

/// Fails the run from any host.
pub fn abort(kind: &str, example: String) -> ! {
    finish(Summary { failures: [(kind.into(), example)].into(), ..Summary::default() })
}

fn finish(summary: Summary) -> ! {
    let summary = Summary { seconds: os::elapsed().as_secs(), digest: os::traffic_digest(), ..summary };
    println!("{}", serde_json::to_string(&summary).expect("it is plain data"));
    os::exit(0)
}

async fn run(scenario: Scenario) -> Result<Summary> {
    let world: &World = Box::leak(World::create(&scenario)?.into());
    tracing::info!(bottleneck = ?scenario.bottleneck, archive = scenario.has_archive, "{:?}", world.cluster.params);
    world.members.iter().for_each(|member| world.start(member));
    tokio::spawn(invariants::watch(world));
    tokio::spawn(invariants::bound_effort());
    invariants::recovered(world).await.map_err(|lag| anyhow!("the cluster did not start: {lag}"))?;

    let offered = scenario.workload.phases.iter().map(|phase| phase.transactions()).sum();
    flotilla_protocol::meter::switch(scenario.counts_costs);
    let traffic = Traffic::new(scenario.workload, world.population.clone())?;
    let mut options = Options::new(world.cluster.gateway_urls(), HISTORY.into());
    options.start_at = Some(SystemTime::now() + LEAD_TIME);
    let origin = Instant::now() + LEAD_TIME;
    scenario.bottleneck.map(|role| tokio::spawn(world.throttle(role, origin)));
    let faults = Nemesis::run(world, origin, scenario.plot);
    let load = async { Ok(flotilla_load::run::run(traffic, options, Default::default()).await?) };
    let changes = async {
        let Some(random) = scenario.operator else { return Ok(Vec::new()) };
        Ok(super::operator::run(world, origin, random).await)
    };
    let (faults, usage, changes) = tokio::try_join!(faults, load, changes)?;
    let file = history::file_of(HISTORY.as_ref(), 0);
    Writer::reopen(&file)?.0.write(&faults)?;

    let mut summary = Summary::default();
    summary.failures.extend(invariants::recovered(world).await.err().map(|lag| ("stuck".into(), lag)));
    summary.costs = costs::finish(world, offered);
    let findings = tokio::task::spawn_blocking(|| check(world)).await??;
    let report = Report::new(&file, &usage)?;
    eprintln!("{findings}\n{}", serde_json::json!([report.sent, report.refusals, report.outcome_ms]));

    summary.sent = report.sent;
    summary.reached = oracle::reached();
    summary.reached.extend(scenario.bottleneck.map(|role| format!("slow {role}")));
    summary.reached.extend(report.refusal_reasons.keys().map(|reason| format!("refused for {reason}")));
    summary.reached.extend((report.revoked > 0).then(|| "revocations".into()));
    let note = |item| if let Item::Fault(note) = item { Some(note) } else { None };
    let notes: Vec<_> = faults.into_iter().filter_map(note).collect();
    summary.reached.extend(notes.iter().map(|note| note.kind.clone()).chain(changes));
    let outrun = invariants::outrun_by_resends(Reader::open(&file)?.items()?);
    let refusal = invariants::needless_refusal(&report.series, &notes, &outrun);
    summary.failures.extend(refusal.map(|example| ("needless-refusal".into(), example)));
    if let Err(failure @ (Failure::Gaps | Failure::NothingJudged)) = findings.verdict() {
        summary.failures.insert("unjudged".into(), failure.to_string());
    }
    let slowed = scenario.bottleneck.map(|_| SURGE.start * 1_000_000..SURGE.end * 1_000_000);
    let circumstances = Circumstances { slowed, faults: &notes, nodes: &world.cluster.nodes };
    for (violation, Occurrences { count, examples }) in findings.found {
        let bugs: Vec<_> = examples.iter().map(|example| circumstances.explain(violation, example)).collect();
        let unexplained = bugs.iter().position(Option::is_none);
        let example = &examples[unexplained.unwrap_or(0)];
        transcript::show_sends(&file, example)?;
        let (list, kind) = match bugs[0].filter(|_| unexplained.is_none()) {
            Some(bug) => (&mut summary.known, format!("{bug} {}", violation.name())),
            None => (&mut summary.failures, violation.name().into()),
        };
        list.insert(kind, format!("{count} times, such as {example}"));
    }
    Ok(summary)
}

fn check(world: &World) -> Result<Findings> {
    let evidence = Evidence {
        history: Some(Path::new(HISTORY)),
        params: &world.cluster.params,
        nodes: &world.cluster.nodes,
        genesis: &*world.genesis,
        cold: None,
        source: &Gateways::new(&world.cluster.gateway_urls(), None),
    };
    Ok(flotilla_check::check(
        &evidence,
        &Method { examples: usize::MAX, ..Method::default() },
        &mut |_, _| (),
    )?)
}
