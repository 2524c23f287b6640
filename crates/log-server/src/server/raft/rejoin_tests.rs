use super::{
    Incarnations, Vote, addresses::Address, ballot::Ballots, rejoin::just_below, standing::Standing,
};
use bytes::Bytes;
use flotilla_net::{CallError, Caller, Channel, Network, Transport, testing::specs};
use flotilla_protocol::cluster::{NodeSpec, Role};
use futures::future::{BoxFuture, join, join3};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// Voters that are all in boot 1.
struct Running;

impl Transport for Running {
    fn channel(&self, _: &NodeSpec) -> Arc<dyn Channel> {
        Arc::new(Self)
    }
}

impl Channel for Running {
    fn exchange(&self, _: &'static str, _: Bytes, _: Duration) -> BoxFuture<'_, Result<Bytes, CallError>> {
        let standing = Standing {
            sync: Default::default(),
            tally: Default::default(),
            boot: 1,
            vote: Vote::new(0, 0),
            configuration: Default::default(),
            floor: None,
            barred: None,
            is_sure: true,
            evidence: super::Evidence::Proven,
            kept: Default::default(),
            stopped: [].into(),
            incarnations: Default::default(),
            cleared: [].into(),
        };
        Box::pin(async move { Ok(flotilla_net::tagged::encode(&standing)) })
    }
}

async fn counted(confirming: impl Future) -> bool {
    timeout(Duration::from_secs(60), confirming).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_vote_from_before_its_givers_restart_elects_nobody() {
    let network = Network::simulated(Caller::operator(), Arc::new(Running));
    let cluster = flotilla_net::testing::cluster(Default::default(), specs(Role::Log, 5));
    let (log, ballots) = (
        flotilla_log::LogClient::new(&network, cluster.clone().into()),
        Ballots::new(Incarnations::new("log-0".into(), Duration::ZERO).into()),
    );
    let address = |giver: usize| Address::new(&From::from(&cluster.nodes[giver]), log.clone()).into();
    let grant = |term, giver, boot| ballots.confirm(Vote::new(term, 0), 2, address(giver), boot);

    assert!(!counted(grant(1, 1, 1)).await, "two votes of five");
    assert!(!counted(grant(2, 2, 1)).await, "the other vote was for an earlier campaign");
    assert!(!counted(join(grant(3, 1, 0), grant(3, 2, 1))).await, "voter 1 has restarted");
    assert!(counted(join3(grant(4, 1, 0), grant(4, 2, 1), grant(4, 3, 1))).await);
    assert!(counted(join(grant(5, 1, 1), grant(5, 2, 1))).await);
}

#[test]
fn a_silent_voter_is_barred_from_every_term_that_it_may_have_won() {
    let leader = |term, voter| Vote::new(term, voter).leader_id;
    for (term, voter) in [(7, 2), (7, 0)] {
        let bar = just_below(leader(term, voter)).unwrap();
        assert!(bar < leader(term, voter), "the leader of term 7 goes on");
        let others = [(7, 0), (7, 1), (6, 3), (6, 1000)].map(|(term, voter)| leader(term, voter));
        assert!(others.iter().all(|other| (*other <= bar) == (*other < leader(term, voter))));
    }
    assert_eq!(just_below(leader(0, 0)), None);
}
