//! Two processes with one key.

use flotilla_log::{Dismissal, Release, attend};
use flotilla_log_server::testing::TestLog;
use flotilla_net::{
    Hints, Router,
    control::SwapHints,
    testing::{TestCluster, specs},
};
use flotilla_protocol::{Params, cluster::Role};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const LONG: Duration = Duration::from_secs(30);

#[tokio::test(flavor = "multi_thread")]
async fn a_second_process_is_dismissed_though_the_leader_has_had_its_hints() {
    let nodes = [specs(Role::Log, 1), specs(Role::Verifier, 2)].concat();
    let log = TestLog::start_in(TestCluster::new(Params::default(), nodes), Default::default()).await;
    let [first, mut second] = [(); 2].map(|()| log.nodes.node("verifier-0"));
    second.spec.port = log.nodes.cluster.node("verifier-1").unwrap().port;
    for node in [first.clone(), second.clone()] {
        tokio::spawn(async move { node.serve(Router::new()).await });
    }
    let attending = first.clone();
    tokio::spawn(async move { attend(&attending, Release::this(), async |_| ()).await });
    while first.net.roster.hints().entries.is_empty() {
        sleep(Duration::from_millis(20)).await;
    }

    let swap = SwapHints { own: second.entry(), hints: Hints::default() };
    second.net.peer(&log.nodes.cluster.nodes[0]).call(&swap, LONG).await.unwrap();
    let dismissal = timeout(LONG, attend(&second, Release::this(), async |_| ())).await;
    assert!(matches!(dismissal, Ok(Dismissal::Twin(_))), "{dismissal:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_when_the_leader_can_call_neither() {
    let nodes = [specs(Role::Log, 1), specs(Role::Verifier, 2)].concat();
    let log = TestLog::start_in(TestCluster::new(Params::default(), nodes), Default::default()).await;
    let [first, mut second] = [(); 2].map(|()| log.nodes.node("verifier-0"));
    second.spec.port = log.nodes.cluster.node("verifier-1").unwrap().port;
    let attending = first.clone();
    let stays = tokio::spawn(async move { attend(&attending, Release::this(), async |_| ()).await });
    while first.net.roster.hints().entries.is_empty() {
        sleep(Duration::from_millis(20)).await;
    }
    let dismissal = timeout(LONG, attend(&second, Release::this(), async |_| ())).await;
    assert!(matches!(dismissal, Ok(Dismissal::Twin(_))) && !stays.is_finished(), "{dismissal:?}");
}
