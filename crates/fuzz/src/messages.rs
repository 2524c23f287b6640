//! What nodes send one another.

use crate::{
    Target, choose, choosing,
    cluster::{self, CLUSTER, RUNTIME},
    frames::FRAME,
};
use flotilla_load::traffic::Generated;
use flotilla_log_server::testing::{is_raft_message, sample_raft_messages, sample_requests};
use flotilla_net::{CallError, OrderedStream, Peer, Refusal, Signal, tagged, testing};
use flotilla_protocol::{
    Key, Shard, Slot,
    rpc::{
        Request,
        builder::{Down, Lane, Open, Submission, Up},
        shard::{Locate, Parts, Progress, Read, Relay, Sought, Witness},
    },
};
use std::{
    sync::{LazyLock, Mutex},
    time::Duration,
};
use tokio::time::timeout;

/// Many requests wait for news, and are left to.
const PATIENCE: Duration = Duration::from_millis(20);
const LOG: &str = "the log's leader";

/// Each method, with a node that may call it and one that serves it. Log nodes' reports and Raft messages are left
/// out, because those may name addresses that the others then connect to.
const ROUTES: &[(&str, &str, &str)] = &[
    ("log.put", "builder-0", LOG),
    ("log.share", "builder-0", LOG),
    ("log.relay", "log-0", LOG),
    ("log.offer", "builder-0", LOG),
    ("log.committed", "gateway-0", LOG),
    ("log.propose", "builder-0", LOG),
    ("log.propose", "verifier-0", LOG),
    ("log.work", "verifier-0", LOG),
    ("log.subscribe", "gateway-0", LOG),
    ("log.await_lead", "gateway-0", LOG),
    ("log.unfinal", "gateway-0", LOG),
    ("log.lookup", "gateway-0", LOG),
    ("log.body", "gateway-0", LOG),
    ("log.parts", "gateway-0", LOG),
    ("log.archive_page", "gateway-0", LOG),
    ("shard.read", "gateway-0", "chain-0"),
    ("shard.witness", "gateway-0", "chain-0"),
    ("shard.locate", "gateway-0", "chain-0"),
    ("shard.parts", "gateway-0", "chain-0"),
    ("chain.pin", "gateway-0", "chain-0"),
    ("chain.slice", "gateway-0", "chain-0"),
    ("shard.relay_read", "gateway-0", "chain-0"),
    ("shard.relay_progress", "gateway-0", "chain-0"),
];

static PEERS: LazyLock<Vec<Peer>> = LazyLock::new(|| {
    let (nodes, leader) = (&CLUSTER.nodes, RUNTIME.block_on(CLUSTER.leader()));
    let _runtime = RUNTIME.enter();
    let peer = |&(_, from, to): &(&str, &str, &str)| {
        nodes.node(from).net.peer(nodes.cluster.node(if to == LOG { &leader } else { to }).unwrap())
    };
    ROUTES.iter().map(peer).collect()
});

/// The bytes that arrive on a connection.
pub const WIRE: Target = Target {
    name: "wire",
    seeds: || vec![[&[1, 2, 3, 0, 0, 0][..], &[7; 8], b"me", b"ant"].concat().repeat(2)],
    run: |input| RUNTIME.block_on(testing::count_messages(input)) > 0,
};

/// The body of a request or an answer between voters, or a snapshot.
pub const RAFT: Target = Target {
    name: "raft",
    seeds: || {
        let nodes = &CLUSTER.nodes;
        let samples = RUNTIME.block_on(async {
            let voter = nodes.node("log-0").net.peer(nodes.cluster.node("log-1").unwrap());
            sample_raft_messages(&voter, cluster::params()).await
        });
        assert_eq!(samples.iter().position(|sample| !is_raft_message(sample)), None);
        samples.into_iter().map(Vec::from).collect()
    },
    run: is_raft_message,
};

/// The body of a request to a running node.
pub const MESSAGE: Target = Target {
    name: "message",
    seeds: message_seeds,
    run: |input| {
        let (route, body) = choose(input, ROUTES.len());
        let (peer, method) = (&PEERS[route], ROUTES[route].0);
        match RUNTIME.block_on(testing::exchange(peer, method, body.to_vec().into(), PATIENCE)) {
            Err(CallError::Refused(Refusal::Malformed(_))) => false,
            Err(CallError::Refused(refusal @ Refusal::UnknownMethod)) => panic!("{method}: {refusal}"),
            Err(CallError::Unknown(cause)) if cause.contains("panicked") => panic!("{method}: {cause}"),
            _ => true,
        }
    },
};

/// A message on a gateway's stream to a running builder.
pub const STREAM: Target = Target {
    name: "stream",
    seeds: stream_seeds,
    run: |input| {
        let Ok(message) = tagged::decode::<Up>(input) else { return false };
        LazyLock::force(&CLUSTER);
        let mut stream = GATEWAY.lock().unwrap();
        let answer = async {
            loop {
                if stream.is_none() {
                    *stream = open_stream().await;
                }
                let Some(open) = &mut *stream else { continue };
                open.send(&message);
                match open.signal().await {
                    // On a busy machine the builder may have taken another epoch.
                    Signal::Broken(_) => *stream = None,
                    _ => break,
                }
            }
        };
        RUNTIME.block_on(async { timeout(Duration::from_secs(15), answer).await.expect("no pulse came") });
        true
    },
};

static GATEWAY: Mutex<Option<OrderedStream<Up, Down>>> = Mutex::new(None);

async fn open_stream() -> Option<OrderedStream<Up, Down>> {
    let (nodes, epoch) = (&CLUSTER.nodes, CLUSTER.operator().status().await.ok()?.lease.epoch);
    let builder = nodes.node("gateway-0").net.peer(nodes.cluster.node("builder-0").unwrap());
    Some(builder.stream(&Open { epoch, session: rand::random() }))
}

fn stream_seeds() -> Vec<Vec<u8>> {
    let submission = |Generated { signed, .. }| Submission {
        raw: signed.raw,
        hash: signed.hash,
        signer: signed.signer,
        lane: Lane(0),
        waited_ms: 0,
        expires_at_ms: None,
    };
    let transactions = cluster::traffic().lane(0, 1).take(2).map(submission).collect();
    let messages = [
        Up::Suspects(vec![Default::default()]),
        Up::Batch { counted_at: Some(Duration::ZERO), transactions },
    ];
    messages.iter().map(|message| tagged::encode(message).into()).collect()
}

/// True requests, since a fuzzer would seldom guess the names of their fields.
fn message_seeds() -> Vec<Vec<u8>> {
    let params = cluster::params();
    let frame = &*FRAME;
    let hash = frame.header.hash();
    let chains = params.all_chains();
    let chain = chains.iter().next().expect("there are chains");
    let keys = chains.iter().map(|chain| (chain, Key::Code(hash))).collect();
    let read = Read { oldest: 0, newest: u64::MAX, keys };
    let shard = Shard::of(chain, 0, &hash);
    let slices = Grid { shard, levels: 1 };
    let transfer = Transfer { slot: 0, shard, shards: vec![shard], slices, number: 0, piece: 0 };
    let requests = [
        seed_of(&Witness { shard, slot: 1, record: hash }.piece(0)),
        seed_of(&Parts::of(chain, 1, None)),
        seed_of(&read),
        seed_of(&Locate(chains.iter().map(|chain| Sought::new(chain, hash, 0)).collect())),
        seed_of(&Relay { placement: 0, requests: vec![(0, read)] }),
        seed_of(&Relay { placement: 0, requests: vec![(0, Progress), (1, Progress)] }),
    ];
    let routed = |(method, request): (&str, bytes::Bytes)| {
        let routes = (0..ROUTES.len()).filter(|route| ROUTES[*route].0 == method);
        Vec::from_iter(routes.map(|route| choosing(route, &request)))
    };
    let transfers = ["chain.pin", "chain.slice"].map(|method| (method, tagged::encode(&transfer)));
    requests.into_iter().chain(transfers).chain(sample_requests(frame)).flat_map(routed).collect()
}

/// Has the fields of both requests by which a shard is copied. Each skips the other's.
#[derive(serde::Serialize)]
struct Transfer {
    slot: Slot,
    shard: Shard,
    shards: Vec<Shard>,
    slices: Grid,
    number: usize,
    piece: usize,
}

#[derive(serde::Serialize)]
struct Grid {
    shard: Shard,
    levels: u8,
}

fn seed_of<R: Request>(request: &R) -> (&'static str, bytes::Bytes) {
    (R::METHOD, tagged::encode(request))
}
