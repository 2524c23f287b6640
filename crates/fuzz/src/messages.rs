//! What nodes send one another.

use crate::{
    Target, choose, choosing,
    cluster::{self, CLUSTER, RUNTIME},
    records::FIXTURE,
};
use flotilla_load::traffic::Generated;
use flotilla_log::testing::{made_up_frame, pack_frame};
use flotilla_net::{CallError, Peer, Refusal, testing};
use flotilla_protocol::{
    RecordHeader, Tip,
    codec::{self, FORMAT_VERSION},
    rpc::builder::{Lane, Submission, Submit},
};
use std::{sync::LazyLock, time::Duration};

/// Many requests wait for news, and are left to.
const PATIENCE: Duration = Duration::from_millis(20);
const LOG: &str = "the log's leader";

/// Each method, with a node that may call it and one that serves it. No caller is a log node, because those
/// may name addresses that the others then connect to.
const ROUTES: &[(&str, &str, &str)] = &[
    ("log.put", "builder-0", LOG),
    ("builder.submit", "gateway-0", "builder-0"),
    ("log.propose", "builder-0", LOG),
    ("log.propose", "verifier-0", LOG),
    ("log.work", "verifier-0", LOG),
    ("log.subscribe", "gateway-0", LOG),
    ("log.poll", "gateway-0", LOG),
    ("log.unfinal", "gateway-0", LOG),
    ("log.lookup", "gateway-0", LOG),
    ("log.body", "gateway-0", LOG),
    ("log.parts", "gateway-0", LOG),
    ("log.archive", "gateway-0", LOG),
    ("builder.refusals", "gateway-0", "builder-0"),
    ("builder.allowances", "gateway-0", "builder-0"),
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

/// True requests for the first two routes, and runs of ones for all: most fields accept a 1.
fn message_seeds() -> Vec<Vec<u8>> {
    let params = cluster::params();
    let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
    let parts =
        params.all_chains().iter().zip(&FIXTURE.parts).map(|(chain, part)| (chain, part.encode().1.0));
    let frame = codec::encode(&pack_frame(&made_up_frame(&mut tip, 1, 0, parts)));
    let submission = |Generated { signed, .. }| Submission {
        raw: signed.raw,
        hash: signed.hash,
        signer: signed.signer,
        earlier_builders: 0,
        lane: Lane(0),
    };
    let transactions = cluster::traffic().lane(0, 1).take(2).map(submission).collect();
    let batch = codec::encode(&Submit { epoch: 1, session: 1, sequence: 0, transactions });
    let runs = (0..ROUTES.len()).flat_map(|route| {
        (1..48).map(move |length| choosing(route, &[vec![FORMAT_VERSION], vec![1; length]].concat()))
    });
    runs.chain([choosing(0, &frame), choosing(1, &batch)]).collect()
}
