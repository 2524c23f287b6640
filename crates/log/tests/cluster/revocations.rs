use crate::support::*;
use flotilla_log::GetProgress;
use flotilla_net::{Revocations, Router, testing::specs};
use flotilla_protocol::cluster::Role;

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_restarts_beside_a_leader_takes_the_revocations_of_two_late_chain_nodes() {
    let mut config = config(3);
    config.nodes.extend(specs(Role::Chain, 2));
    let mut log = start(config).await;
    let leader = log.leader().await;
    let follower = if leader == "log-0" { "log-1" } else { "log-0" };
    log.stop_node(follower).await;
    let voter = log.nodes.node(follower);
    tokio::spawn(flotilla_log::run(voter.clone()));
    eventually("the voter's return", async || voter.ready.get().then_some(())).await;

    for name in ["chain-0", "chain-1"] {
        let node = log.nodes.node(name);
        node.net.revoked.add(&Revocations([("both".into(), 1), (format!("only-{name}"), 1)].into()));
        let router = Router::new().route(|GetProgress| std::future::ready(Default::default()));
        tokio::spawn(async move { node.serve(router).await });
    }
    let taken = async || Some(voter.net.revoked.get()).filter(|taken| taken.version() > 0);
    assert_eq!(Vec::from_iter(eventually("a revocation", taken).await.0.into_keys()), ["both"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_refuses_a_revocation_that_would_leave_no_quorum() {
    let mut log = start(config(3)).await;
    let of = |name: &str| Revocations([(name.into(), 1)].into());
    futures::future::join_all(["log-0", "log-1"].map(|voter| log.ready(voter))).await;
    log.stop_node("log-2").await;
    log.leader().await;
    let refusal = log.operator().revoke(of("log-1")).await.unwrap_err().to_string();
    assert!(refusal.contains("of the 3 voters would be ready"), "{refusal}");
    eventually("the dead voter is revoked", async || log.operator().revoke(of("log-2")).await.ok()).await;
    assert_eq!(log.operator().revocations().await, Ok(of("log-2")));
}
