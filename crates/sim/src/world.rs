//! The cluster's machines, and starting a node on one as `flotilla node` does.

use super::{
    oracle,
    os::Host,
    run,
    scenario::{self, SURGE, Scenario},
};
use anyhow::Result;
use flotilla_load::Population;
use flotilla_log::{LogClient, Release};
use flotilla_log_server::server;
use flotilla_net::{Identity, Network, Node, OPERATOR, Ready};
use flotilla_protocol::{
    Params,
    cluster::{Cluster, NodeSpec, Role},
    genesis::GenesisState,
};
use parking_lot::Mutex;
use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};
use tokio::time::{Instant, sleep_until};

const KEYS: &str = "keys";

pub struct World {
    pub cluster: Arc<Cluster>,
    pub population: Population,
    pub genesis: Arc<dyn GenesisState>,
    pub members: Vec<Member>,
    /// The operator's.
    pub net: Network,
    pub log: LogClient,
    pub has_fixed_voters: bool,
    /// How many log nodes may be lost, whichever vote at the time.
    pub minority: usize,
    /// Whether a power cut may undo changes to directories.
    pub loses_names: bool,
    tunings: Tunings,
}

pub struct Member {
    pub spec: NodeSpec,
    pub host: Host,
    disk: PathBuf,
    /// Whether its newest process has been given cause to stop.
    may_stop: Arc<AtomicBool>,
    /// That of its newest process.
    ready: Mutex<Ready>,
}

impl Member {
    pub fn allow_stop(&self) {
        self.may_stop.store(true, Relaxed);
    }

    pub fn cut_power(&self) {
        self.host.cut_power();
        _ = fs::remove_file(memory(&self.spec));
    }

    pub async fn stop(&self) {
        let ready = self.ready.lock().clone();
        ready.stop().await;
        self.host.kill();
    }
}

impl World {
    /// Its files go in the current directory.
    pub fn create(scenario: &Scenario) -> Result<Self> {
        // Rayon's global pool starts here, so that its threads do not die with a node.
        rayon::current_num_threads();
        let members = scenario.nodes.iter().map(|(spec, hardware)| {
            let host = Host::add(&spec.name, hardware.clone());
            let spec = NodeSpec { host: host.ip().to_string(), ..spec.clone() };
            Member {
                disk: Path::new("data").join(&spec.name),
                spec,
                host,
                may_stop: Arc::default(),
                ready: Mutex::default(),
            }
        });
        let members: Vec<_> = members.collect();
        for Member { spec, host, disk, .. } in &members {
            host.mount(disk, (spec.role == Role::Log).then_some(oracle::on_sync))?;
        }
        let logs = members.iter().filter(|member| member.spec.role == Role::Log);
        let voters = logs.clone().filter(|member| member.spec.voter).count();
        oracle::start(logs.map(|member| member.host).collect(), voters);
        let has_fixed_voters = scenario.operator.is_none();
        let minority = if has_fixed_voters { (voters - 1) / 2 } else { 1 };
        let params = Params { timestamp: UNIX_EPOCH.elapsed()?.as_secs(), ..scenario.params.clone() };
        let nodes = members.iter().map(|member| member.spec.clone()).collect();
        let mut cluster = flotilla_net::testing::cluster(params, nodes);
        if scenario.has_archive {
            fs::create_dir("archive")?;
            cluster.archives.push(flotilla_archive::init_directory(&std::path::absolute("archive")?)?);
        }
        cluster.validate()?;
        flotilla_net::write_keys(KEYS.as_ref(), &cluster)?;

        let population = Population::of(&scenario.workload, false);
        let genesis = Arc::new(population.state(population.genesis(None, &[])?));
        let (net, cluster) = (network(&cluster, OPERATOR)?, Arc::new(cluster));
        let log = LogClient::new(&net, cluster.clone());
        let tunings = (scenario.log_tuning.clone(), scenario.flow_tuning, scenario.index_slots);
        Ok(Self {
            cluster,
            population,
            genesis,
            members,
            net,
            log,
            has_fixed_voters,
            minority,
            loses_names: scenario.loses_names,
            tunings,
        })
    }

    /// A node that stops by itself fails the run, unless that is [allowed](Member::allow_stop).
    pub fn start(&self, member: &Member) {
        let (spec, data_dir, ready) = (member.spec.clone(), member.disk.clone(), Ready::default());
        *member.ready.lock() = ready.clone();
        let may_stop = member.may_stop.clone();
        may_stop.store(false, Relaxed);
        let (cluster, genesis, tuning) = (self.cluster.clone(), self.genesis.clone(), self.tunings.clone());
        let run = move || -> Result<()> {
            let mut runtime = tokio::runtime::Builder::new_multi_thread();
            let runtime = runtime.worker_threads(spec.threads.max(2)).enable_all().build()?;
            let _context = runtime.enter();
            let net = network(&cluster, &spec.name)?;
            let node = Node { ready, ..Node::new(spec, &cluster, data_dir, net) };
            let log = LogClient::of(&node);
            runtime.block_on(async {
                let stopped = tokio::select! {
                    biased;
                    stopped = run_role(node.clone(), genesis, tuning) => stopped,
                    never = flotilla_log::keep_bookmark(&node, &log) => match never {},
                    why = flotilla_log::attend(&node, Release::this(), |_| async {}) => Err(why.into()),
                };
                if !may_stop.load(Relaxed) {
                    run::abort("node-stopped", format!("{}: {stopped:?}", Host::current().name()));
                }
                tracing::info!("STOPPED {stopped:?}");
                Host::current().kill();
                std::future::pending().await
            })
        };
        member.host.spawn(|| run().unwrap_or_else(|error| panic!("cannot start: {error}")));
    }

    /// Slows a role's machines during the surge of a load that begins at `origin`.
    pub async fn throttle(&self, role: Role, origin: Instant) {
        let members = self.members.iter().filter(|member| member.spec.role == role);
        let mut speeds: Vec<_> = members.map(|member| (member.host, scenario::slow_work_ns(role))).collect();
        for at in [SURGE.start, SURGE.end] {
            sleep_until(origin + Duration::from_secs(at)).await;
            for (host, other) in &mut speeds {
                *other = host.replace_work_ns(*other);
            }
        }
    }

    pub fn unready(&self) -> Vec<&str> {
        let unready = self.members.iter().filter(|member| !member.ready.lock().get());
        unready.map(|member| member.spec.name.as_str()).collect()
    }
}

/// Stands for a file on a tmpfs.
fn memory(node: &NodeSpec) -> PathBuf {
    format!("{}.memory", node.name).into()
}

type Tunings = (server::Tuning, flotilla_lanes::Tuning, u64);

fn network(cluster: &Cluster, name: &str) -> Result<Network> {
    Ok(Network::new(Identity::load(KEYS.as_ref(), name)?.with_params(&cluster.params)))
}

async fn run_role(
    node: Node,
    genesis: Arc<dyn GenesisState>,
    (tuning, flow, index_slots): Tunings,
) -> Result<()> {
    match node.spec.role {
        Role::Log => {
            let host =
                server::Host { tuning, ..server::Host::with_memory(&node, &memory(&node.spec)).await? };
            server::run_on(&node, host, |router| node.serve(router)).await?;
        }
        Role::Chain => flotilla_chain::run_tuned(node, genesis, index_slots).await?,
        Role::Builder => flotilla_builder::run_tuned(node, None, flow).await?,
        Role::Verifier => flotilla_verifier::run(node).await?,
        Role::Gateway => flotilla_gateway::run_tuned(node, None, flow).await?,
    }
    Ok(())
}
