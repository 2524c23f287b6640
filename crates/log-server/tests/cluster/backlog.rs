//! More unfinal slots than a builder now seals, as earlier releases left after a long stall of finality.

use crate::support::*;
use flotilla_log::Select;
use flotilla_log_server::testing::TestLog;
use flotilla_net::testing::TestCluster;
use flotilla_protocol::Event;

/// They do not fit in one message.
const SLOTS: u64 = 17_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_loads_seventeen_thousand_unfinal_slots_and_goes_on() {
    let log = TestLog::start_in(TestCluster::of(config(1)), Default::default()).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    for _ in 1..SLOTS {
        builder.appender.seal(builder.tip.plain_seal(1)).await.unwrap();
        builder.tip.seal(1);
    }
    builder.slot(0).await;
    let mut follower = log.client("gateway-0").follow(Select::Frames);
    let sealed = |event| if let Event::Sealed { record, .. } = event { Some(record.slot()) } else { None };
    for slot in 1..=SLOTS {
        assert_eq!(find(&mut follower, sealed).await, slot);
    }
    assert_eq!(builder.slot(0).await, find(&mut follower, sealed).await);
}
