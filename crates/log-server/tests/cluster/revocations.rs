use crate::{
    support::*,
    witnesses::{restored_with_two_holders, tell},
};
use flotilla_log::{ChangeError, Progress, ledger::Change};
use flotilla_net::{Revocations, testing::specs};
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
    tokio::spawn(flotilla_log_server::run(voter.clone()));
    eventually("the voter's return", async || voter.ready.get().then_some(())).await;

    for name in ["chain-0", "chain-1"] {
        let node = log.nodes.node(name);
        node.net.revoked.add(&Revocations([("both".into(), 1), (format!("only-{name}"), 1)].into()));
        tell(node, Progress::default());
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
async fn a_change_of_voters_does_not_count_on_a_revoked_one_that_has_yet_to_stop() {
    let mut log = start(config(5)).await;
    let name = |id: u16| format!("log-{id}");
    for id in 0..5 {
        log.ready(&name(id)).await;
    }
    let leader = log.leader().await;
    let followers = Vec::from_iter((0..5).filter(|id| name(*id) != leader));
    log.stop_node(&name(followers[0])).await;
    // These voters do not attend, so none hears of it.
    let revoke = async || log.operator().revoke(Revocations([(name(followers[1]), 1)].into())).await.ok();
    eventually("the revocation", revoke).await;

    let outcome = log.operator().change_nodes(Change::RemoveVoter(followers[2])).await;
    assert!(
        matches!(&outcome, Err(ChangeError::Refused(why)) if why.contains("of the 4 voters would be ready")),
        "{outcome:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_log_waits_for_the_operator_if_one_node_remembers_a_revocation() {
    let remembered = Revocations([("stolen".into(), 1)].into());
    for (witness, is_true) in [("chain-0", true), ("gateway-0", false)] {
        let (log, _) = restored_with_two_holders().await;
        for name in ["chain-0", "chain-1", "gateway-0"] {
            let node = log.nodes.node(name);
            if name == witness {
                node.net.revoked.add(&remembered);
            }
            tell(node, Progress::default());
        }
        let voter = log.nodes.node("log-0");
        tokio::spawn(flotilla_log_server::run(voter.clone()));
        let cause = format!("revokes stolen, as {witness} remembers");
        eventually("a wait", async || {
            assert!(!voter.ready.get(), "the key counts again");
            voter.ready.reason().filter(|reason| reason.contains(&cause))
        })
        .await;

        let expected = if is_true { remembered.clone() } else { Revocations::default() };
        if !voter.net.revoked.add(&expected) {
            log.vouch(&[witness]).await.unwrap();
        }
        let listed = async || log.operator().revocations().await.ok().filter(|listed| *listed == expected);
        eventually("the operator's list", listed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_retirements_at_once_only_the_one_that_leaves_enough_is_made() {
    let mut config = config(3);
    config.nodes.retain(|node| node.role == Role::Log);
    config
        .nodes
        .extend([specs(Role::Builder, 2), specs(Role::Verifier, 3), specs(Role::Gateway, 2)].concat());
    let log = start(config).await;
    let operator = log.operator();
    for names in [["builder-0", "builder-1"], ["verifier-0", "verifier-1"], ["gateway-0", "gateway-1"]] {
        let outcomes = futures::future::join_all(names.map(|name| operator.retire(name))).await;
        let made = outcomes.iter().position(Result::is_ok).unwrap();
        assert!(matches!(&outcomes[1 - made], Err(ChangeError::Refused(why)) if why.contains("too few")));
        assert_eq!(operator.retire(names[made]).await, Ok(()), "it may be repeated");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_that_is_down_is_missed_though_shards_have_never_changed() {
    let mut config = config(3);
    config.nodes.retain(|node| node.role == Role::Log);
    config.nodes.extend(specs(Role::Chain, 1));
    config.nodes[3].shards =
        flotilla_protocol::Shard::all(flotilla_protocol::Chain::new(1).unwrap(), 0).collect();
    let log = start(config).await;
    let releases = eventually("an answer", async || log.operator().releases().await.ok()).await;
    assert!(releases.absent.contains(&"chain-0".into()), "{releases:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_that_is_down_count_as_a_successor() {
    assert_keeps_one_that_runs(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_one_that_has_only_just_died() {
    assert_keeps_one_that_runs(true).await;
}

/// Two builders of three run, and both are retired at once.
async fn assert_keeps_one_that_runs(has_third_run: bool) {
    let mut config = config(3);
    config.nodes.retain(|node| node.role == Role::Log);
    config.nodes.extend(specs(Role::Builder, 3));
    let log = start(config).await;
    let (operator, running) = (log.operator(), ["builder-0", "builder-1"]);
    let attend = async |node: flotilla_net::Node| {
        flotilla_log::attend(&node, flotilla_log::Release::this(), async |_| ()).await
    };
    for node in running.map(|name| log.nodes.node(name)) {
        tokio::spawn(attend(node.clone()));
        tokio::spawn(async move { node.serve(flotilla_net::Router::new()).await });
    }
    let third = has_third_run.then(|| tokio::spawn(attend(log.nodes.node("builder-2"))));
    let have_come = |it: &flotilla_log::messages::Releases| {
        it.nodes.keys().filter(|name| name.starts_with("builder")).count() == 2 + usize::from(has_third_run)
    };
    eventually("the builders", async || operator.releases().await.ok().filter(have_come)).await;
    third.inspect(|task| task.abort());
    let outcomes = futures::future::join_all(running.map(|name| operator.retire(name))).await;
    let made = outcomes.iter().position(Result::is_ok).unwrap();
    assert!(
        matches!(&outcomes[1 - made], Err(ChangeError::Refused(why)) if why.contains("no other builder runs"))
    );
}
