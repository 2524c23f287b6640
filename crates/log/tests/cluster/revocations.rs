use crate::{archive::restore_voter, support::*};
use flotilla_log::{GetProgress, SlotInfo, Vouch, testing::TestLog};
use flotilla_net::{
    Revocations, Router,
    testing::{TestCluster, specs},
};
use flotilla_protocol::{RecordHeader, Shard, cluster::Role};
use std::time::Duration;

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

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_log_waits_for_the_operator_if_one_node_remembers_a_revocation() {
    let remembered = Revocations([("stolen".into(), 1)].into());
    for (witness, is_true) in [("chain-0", true), ("gateway-0", false)] {
        let mut config = config(1);
        let mut holders = specs(Role::Chain, 2);
        holders
            .iter_mut()
            .for_each(|it| it.shards = ALL.iter().flat_map(|chain| Shard::all(chain, 0)).collect());
        config.nodes.extend(holders);
        let header = RecordHeader::empty(RecordHeader::genesis(&config.params).child(0, 0), CHAINS).into();
        let log = TestLog::stopped(TestCluster::of(config), Default::default());
        restore_voter(&log, "log-0", SlotInfo { header, roots: None, is_final: true }).await;
        for name in ["chain-0", "chain-1", "gateway-0"] {
            let node = log.nodes.node(name);
            if name == witness {
                node.net.revoked.add(&remembered);
            }
            let router = Router::new().route(|GetProgress| std::future::ready(Default::default()));
            tokio::spawn(async move { node.serve(router).await });
        }
        let voter = log.nodes.node("log-0");
        tokio::spawn(flotilla_log::run(voter.clone()));
        let cause = format!("revokes stolen, as {witness} remembers");
        eventually("a wait", async || {
            assert!(!voter.ready.get(), "the key counts again");
            voter.ready.reason().filter(|reason| reason.contains(&cause))
        })
        .await;

        let expected = if is_true { remembered.clone() } else { Revocations::default() };
        if !voter.net.revoked.add(&expected) {
            log.nodes.operator().peer(&voter.spec).call(&Vouch, Duration::from_secs(30)).await.unwrap();
        }
        let listed = async || log.operator().revocations().await.ok().filter(|listed| *listed == expected);
        eventually("the operator's list", listed).await;
    }
}
