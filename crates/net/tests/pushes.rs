use bytes::Bytes;
use flotilla_net::{
    CallError, Caller, Peer, Refusal, Router,
    control::Probe,
    testing::{TestCluster, specs},
};
use flotilla_protocol::{Params, cluster::Role, request};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::{sync::mpsc, time::sleep};

const LONG: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Count {
    to: u64,
    /// With none, the stream falls silent instead of ending.
    padding: usize,
}
request!(Count, "count", (u64, Bytes));

/// Each stream reports every number that it gives on a channel of its own, which closes when the stream is dropped.
type Streams = mpsc::UnboundedReceiver<mpsc::UnboundedReceiver<u64>>;

async fn start() -> (TestCluster, Peer, Streams) {
    let test = TestCluster::new(Params::default(), specs(Role::Log, 2));
    let (opened, streams) = mpsc::unbounded_channel();
    let router = Router::new().stream_if(Caller::is_operator, move |_, Count { to, padding }| {
        let (given, numbers) = mpsc::unbounded_channel();
        _ = opened.send(numbers);
        let silence = stream::pending().take(usize::from(padding == 0));
        stream::iter(0..to)
            .chain(silence)
            .inspect(move |n| _ = given.send(*n))
            .map(move |n| (n, vec![0; padding].into()))
    });
    let node = test.node("log-0");
    let peer = test.operator().peer(&node.spec);
    tokio::spawn(async move { node.serve(router).await.unwrap() });
    while peer.call(&Probe, LONG).await.is_err() {
        sleep(Duration::from_millis(5)).await;
    }
    (test, peer, streams)
}

#[tokio::test]
async fn every_response_arrives_in_order() {
    let (_test, peer, _) = start().await;
    let mut counted = peer.subscribe(&Count { to: 500, padding: 9000 }, LONG).await.unwrap();
    for n in 0..500 {
        assert_eq!(counted.next(LONG).await.unwrap().unwrap().0, n);
    }
    assert_eq!(counted.next(LONG).await, Ok(None));
}

#[tokio::test]
async fn a_reader_that_stops_holds_back_only_its_stream_and_one_that_leaves_ends_it() {
    let (_test, peer, mut streams) = start().await;
    let unread = peer.subscribe(&Count { to: 1000, padding: 1 << 20 }, LONG).await.unwrap();
    let mut given = streams.recv().await.unwrap();
    sleep(Duration::from_millis(500)).await;
    peer.call(&Probe, LONG).await.unwrap();
    drop(unread);
    while let Some(n) = given.recv().await {
        assert!(n < 100, "{n} MiB were buffered");
    }
}

#[tokio::test]
async fn a_refusal_or_silence_is_an_error_for_good() {
    let (test, peer, _) = start().await;
    let endless = Count { to: 1, padding: 0 };
    let stranger = test.node("log-1").net.peer(&test.cluster.nodes[0]);
    let refused = stranger.subscribe(&endless, LONG).await.unwrap().next(LONG).await;
    assert_eq!(refused, Err(CallError::Refused(Refusal::Forbidden)));

    let mut counted = peer.subscribe(&endless, LONG).await.unwrap();
    counted.next(LONG).await.unwrap();
    assert!(counted.next(Duration::from_millis(50)).await.is_err());
    assert!(counted.next(Duration::MAX).await.is_err());
}
