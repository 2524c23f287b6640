//! What chain nodes tell a log that starts.

use crate::{archive::restore_voter, support::*};
use flotilla_log::{GetProgress, Progress, SlotInfo};
use flotilla_log_server::testing::TestLog;
use flotilla_net::{
    Node, Router,
    testing::{TestCluster, specs},
};
use flotilla_protocol::{RecordHash, RecordHeader, Shard, cluster::Role};

/// Also gives the record of slot 1, which is its newest. No node runs yet.
pub async fn restored_with_two_holders() -> (TestLog, RecordHash) {
    let mut config = config(1);
    let mut holders = specs(Role::Chain, 2);
    holders.iter_mut().for_each(|it| it.shards = ALL.iter().flat_map(|chain| Shard::all(chain, 0)).collect());
    config.nodes.extend(holders);
    let header = RecordHeader::empty(RecordHeader::genesis(&config.params).child(0, 0), CHAINS);
    let record = header.hash();
    let log = TestLog::stopped(TestCluster::of(config), Default::default());
    restore_voter(&log, "log-0", SlotInfo { header: header.into(), roots: None, is_final: true }).await;
    (log, record)
}

pub fn tell(node: Node, progress: Progress) {
    let router = Router::new().route(move |GetProgress| std::future::ready(progress));
    tokio::spawn(async move { node.serve(router).await });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_vouch_passes_over_a_silent_holder_but_not_one_that_has_another_final_record() {
    for agrees in [true, false] {
        let (log, own) = restored_with_two_holders().await;
        let newest_final = (1, if agrees { own } else { RecordHash::repeat_byte(7) });
        tell(log.nodes.node("chain-0"), Progress { newest_final, has_shards: true, ..Progress::default() });
        let voter = log.nodes.node("log-0");
        tokio::spawn(flotilla_log_server::run(voter.clone()));
        let named = if agrees { "chain-1" } else { "chain-0" };
        let has_heard = |reason: &String| reason.contains(named) && (agrees || reason.contains("slot 1"));
        eventually("a wait", async || voter.ready.reason().filter(has_heard)).await;
        let served = log.vouch(&["chain-0", "chain-1"]).await;
        assert_eq!(served.is_ok(), agrees, "only the slot 1 that was final may be served");
    }
}
