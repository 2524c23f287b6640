//! A whole cluster inside this process, so that libFuzzer sees what its handlers do with an input.

use flotilla_load::{Population, Traffic, Workload, population::PopulationState};
use flotilla_log_server::{server::Tuning, testing::TestLog};
use flotilla_net::{
    Node,
    testing::{TestCluster, spec, specs},
};
use flotilla_protocol::{
    Params, Shard,
    cluster::{NodeSpec, Role},
};
use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};
use tokio::runtime::Runtime;

pub const WORKLOAD: &str = "
    name = 'fuzz'
    seed = 1
    chains = 3
    users = 8
    [[phase]]
    seconds = 1
    rate = 30
    mix = [
      { kind = 'cross_swap', share = 0.3, span = [2, 3], fail_share = 0.2, pool = { chain = 1, version = 'v2' } },
      { kind = 'cross_payment', share = 0.3, span = [2, 2], fail_share = 0.2, undeclared_share = 0.2 },
      { kind = 'token_transfer', share = 0.3 },
      { kind = 'deploy', share = 0.1 },
    ]";

pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
pub static CLUSTER: LazyLock<TestLog> = LazyLock::new(|| RUNTIME.block_on(start()));

pub fn workload() -> Workload {
    Workload::parse(WORKLOAD).unwrap()
}

pub fn traffic() -> Arc<Traffic> {
    Traffic::new(workload(), Population::of(&workload(), false)).unwrap()
}

pub fn params() -> Params {
    Params { chains: traffic().population.chains, slot_ms: 500, ..Params::default() }
}

pub fn genesis() -> PopulationState {
    let population = &traffic().population;
    population.state(population.genesis(None, &[]).unwrap())
}

/// It holds every shard.
pub fn chain_node() -> NodeSpec {
    let shards = params().all_chains().iter().flat_map(|chain| Shard::all(chain, 1)).collect();
    NodeSpec { shards, ..spec("chain-0", Role::Chain) }
}

async fn start() -> TestLog {
    let counts = [(Role::Log, 3), (Role::Builder, 1), (Role::Verifier, 2), (Role::Gateway, 1)];
    let nodes = counts.into_iter().flat_map(|(role, count)| specs(role, count)).chain([chain_node()]);
    let log = TestLog::start_in(TestCluster::new(params(), nodes.collect()), Tuning::default()).await;
    let others = log.nodes.cluster.nodes.iter().filter(|node| node.role != Role::Log);
    let others: Vec<Node> = others.map(|node| log.nodes.node(&node.name)).collect();
    others.iter().for_each(|node| drop(tokio::spawn(run(node.clone()))));
    while !others.iter().all(|node| node.ready.get()) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    log
}

async fn run(node: Node) {
    let name = node.spec.name.clone();
    let stopped = match node.spec.role {
        Role::Chain => format!("{:?}", flotilla_chain::run(node, Arc::new(genesis())).await),
        Role::Builder => format!("{:?}", flotilla_builder::run(node).await),
        Role::Verifier => format!("{:?}", flotilla_verifier::run(node).await),
        Role::Gateway => format!("{:?}", flotilla_gateway::run(node).await),
        Role::Log => unreachable!("the test log runs these"),
    };
    panic!("{name} stopped: {stopped}");
}
