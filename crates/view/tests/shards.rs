//! The shard client against stand-in chain nodes on real sockets.

use alloy_primitives::{Address, B256, U256};
use flotilla_net::{
    Router,
    testing::{TestCluster, specs},
};
use flotilla_protocol::{
    Chain, Key, Params, Shard, StateReader, Value,
    cluster::Role,
    rpc::shard::{
        PIECE_BYTES, Page, Parts, Piece, Progress, Prove, Read, ShardError, Values, Witness, WitnessPiece,
    },
};
use flotilla_view::{ChainKey, FetchError, LoadError, Shards, SharedView};
use futures::{FutureExt, StreamExt, future::join_all};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const CHAIN: Chain = Chain::new(1).unwrap();

#[derive(Clone, Copy, Default, PartialEq)]
enum Mood {
    #[default]
    Well,
    Paused,
    Behind,
    /// Answers with one value too few.
    Short,
    /// Gives only the first piece of a witness.
    Fading,
}

#[derive(Default)]
struct StandIn {
    mood: Mood,
    reads: usize,
}

/// One chain in two shards. Nodes 0 and 1 hold the first, and nodes 2 and 3 the second.
struct Rig {
    shards: Shards,
    nodes: Vec<Arc<Mutex<StandIn>>>,
    _cluster: TestCluster,
}

fn value_of(key: &Key) -> Value {
    Value::word(key.path().into())
}

fn keys() -> Vec<ChainKey> {
    (0..100).map(|slot| (CHAIN, Key::Storage(Address::ZERO, U256::from(slot)))).collect()
}

async fn read(node: Arc<Mutex<StandIn>>, shard: Shard, request: Read) -> Result<Values, ShardError> {
    node.lock().reads += 1;
    assert!(request.keys.iter().all(|(_, key)| shard.contains(&key.path())));
    assert!(
        request.keys.iter().filter(|(_, key)| matches!(key, Key::Code(_))).count() * 24_576 <= PIECE_BYTES
    );
    let mut values: Vec<_> = request.keys.iter().map(|(_, key)| value_of(key)).collect();
    let mood = node.lock().mood;
    match mood {
        Mood::Well | Mood::Fading => {}
        Mood::Paused => std::future::pending().await,
        Mood::Behind => return Err(ShardError::Behind),
        Mood::Short => _ = values.pop(),
    }
    Ok(Values { slot: request.newest, values })
}

/// A node's witness is its name, a letter to a piece.
fn piece(node: &Mutex<StandIn>, name: &str, number: usize) -> Result<Piece, ShardError> {
    match node.lock().mood {
        Mood::Fading if number > 0 => Err(ShardError::Failed("faded".into())),
        _ => Ok(Piece { bytes: vec![name.as_bytes()[number]].into(), count: name.len() }),
    }
}

impl Rig {
    async fn start() -> Self {
        let mut specs = specs(Role::Chain, 4);
        for (id, spec) in (0..).zip(&mut specs) {
            spec.shards = vec![Shard { chain: CHAIN, bits: 1, index: id / 2 }];
        }
        let cluster = TestCluster::new(Params { chains: 1, ..Params::default() }, specs.clone());
        let mut nodes = Vec::new();
        for (reached, spec) in [9, 4, 3, 7].into_iter().zip(specs) {
            let (node, stand_in) = (cluster.node(&spec.name), Arc::<Mutex<StandIn>>::default());
            nodes.push(stand_in.clone());
            let (witness, prover) = (stand_in.clone(), stand_in.clone());
            let router = Router::new()
                .route(move |request: Read| read(stand_in.clone(), spec.shards[0], request))
                .route(move |WitnessPiece { number, .. }| {
                    std::future::ready(piece(&witness, &spec.name, number))
                })
                .route(move |_: Prove| {
                    let has_slot = prover.lock().mood != Mood::Behind;
                    std::future::ready(has_slot.then(|| "proof".into()).ok_or(ShardError::Behind))
                })
                .route(|_: Parts| tokio::time::sleep(Duration::from_secs(4)).map(|()| Ok(Page::default())))
                .route(move |_: Progress| std::future::ready(Ok(reached)));
            tokio::spawn(async move { node.serve(router).await });
        }
        let shards = Shards::new(&cluster.operator(), &cluster.cluster);
        // The least over shards of the most over copies, once all four listen.
        while shards.progress().await != Some(7) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Self { shards, nodes, _cluster: cluster }
    }

    async fn read_all(&self) -> Result<(), FetchError> {
        let values = self.shards.read_at(0, &keys()).await?;
        assert_eq!(values, keys().iter().map(|(_, key)| value_of(key)).collect::<Vec<_>>());
        Ok(())
    }
}

#[tokio::test]
async fn reads_are_batched() {
    let rig = Rig::start().await;
    for _ in 0..20 {
        rig.read_all().await.unwrap();
    }
    let reads: Vec<_> = rig.nodes.iter().map(|node| node.lock().reads).collect();
    assert!(
        reads.chunks(2).all(|copies| copies[0].max(copies[1]) <= 20 && copies[0] + copies[1] >= 20),
        "{reads:?}"
    );
}

#[tokio::test]
async fn reads_that_wait_for_one_node_share_a_request_and_each_gets_its_own_values() {
    let rig = Rig::start().await;
    let keys = keys();
    // Reads of different slots cannot share.
    let read =
        |(n, key): (u64, &ChainKey)| rig.shards.read(n % 2..=n % 2, vec![*key]).collect::<Vec<_>>().boxed();
    let mut reads: Vec<_> = (0..).zip(&keys).map(read).collect();
    // This runtime has one thread, so no request goes before every read has been started.
    reads.iter_mut().for_each(|read| assert!(read.now_or_never().is_none()));
    for ((n, key), answers) in (0..).zip(&keys).zip(join_all(reads).await) {
        let [Ok(fetched)] = &answers[..] else { panic!("{answers:?}") };
        assert_eq!(
            (fetched.slot, &fetched.keys, &fetched.values),
            (n % 2, &vec![*key], &vec![value_of(&key.1)])
        );
    }
    // Two slots of two shards, and at worst a second copy of each.
    let requests: usize = rig.nodes.iter().map(|node| node.lock().reads).sum();
    assert!((4..=8).contains(&requests), "{requests} requests");
}

#[tokio::test]
async fn a_bad_copy_is_covered_for_and_then_avoided() {
    for mood in [Mood::Paused, Mood::Behind, Mood::Short] {
        let rig = Rig::start().await;
        // A hedge can take the reader off the copy that it prefers for a while, so each is the bad one in turn.
        let mut asked = 0;
        for bad in rig.nodes[..2].iter().cycle().take(6) {
            *bad.lock() = StandIn { mood, ..StandIn::default() };
            for _ in 0..40 {
                rig.read_all().await.unwrap();
            }
            asked = std::mem::take(&mut *bad.lock()).reads;
            if asked > 0 {
                break;
            }
        }
        assert!((1..10).contains(&asked), "asked {asked} times");
    }
}

#[tokio::test]
async fn a_failed_read_is_an_error_and_never_zero() {
    let rig = Rig::start().await;
    rig.nodes[2..].iter().for_each(|node| node.lock().mood = Mood::Behind);
    let view = SharedView::new(rig.shards.clone(), 1);
    let head = view.read().head();

    let error = view.load(head, keys()).await.unwrap_err();
    assert!(matches!(error, LoadError::Fetch(FetchError::Refused { error: ShardError::Behind, .. })));
    let (chain, unserved) = keys().into_iter().find(|(_, key)| key.path()[0] >= 0x80).unwrap();
    assert_eq!(view.snapshot(head).get(chain, &unserved), None);

    rig.nodes[3].lock().mood = Mood::Well;
    view.load(head, keys()).await.unwrap();
    assert_eq!(view.snapshot(head).get(chain, &unserved), Some(value_of(&unserved)));
}

#[tokio::test]
async fn a_witness_can_be_asked_of_another_copy() {
    let rig = Rig::start().await;
    let shard = Shard { chain: CHAIN, bits: 1, index: 1 };
    let request = Witness { shard, slot: 1, record: B256::ZERO };
    let mut asked = Vec::new();
    for _ in 0..2 {
        let (witness, node) = rig.shards.witness(&request, &asked).await.unwrap();
        assert_eq!(witness, node);
        asked.push(node);
    }
    asked.sort();
    assert_eq!(asked, ["chain-2", "chain-3"]);
    assert_eq!(rig.shards.witness(&request, &asked).await, Err(FetchError::NoCopy(shard)));
}

#[tokio::test]
async fn a_witness_that_breaks_off_comes_whole_from_another_copy() {
    let rig = Rig::start().await;
    let request = Witness { shard: Shard { chain: CHAIN, bits: 1, index: 1 }, slot: 1, record: B256::ZERO };
    for (fading, other) in [(2, "chain-3"), (3, "chain-2")] {
        (0..4)
            .for_each(|id| rig.nodes[id].lock().mood = if id == fading { Mood::Fading } else { Mood::Well });
        for _ in 0..2 {
            assert_eq!(rig.shards.witness(&request, &[]).await, Ok((other.into(), other.into())));
        }
    }
}

#[tokio::test]
async fn reads_of_code_are_cut_to_fit_a_piece() {
    let rig = Rig::start().await;
    let code = (0..3000).map(|number| (CHAIN, Key::Code(U256::from(number).into())));
    let keys = Vec::from_iter(code.chain(keys()));
    let values = rig.shards.read_at(0, &keys).await.unwrap();
    assert!(values.into_iter().eq(keys.iter().map(|(_, key)| value_of(key))));
}

#[tokio::test]
async fn a_proof_waits_for_a_copy_to_store_its_slot() {
    let rig = Rig::start().await;
    rig.nodes.iter().for_each(|node| node.lock().mood = Mood::Behind);
    let request = Prove { shard: Shard { chain: CHAIN, bits: 1, index: 0 }, slot: 12, keys: Vec::new() };
    let mut proof = rig.shards.prove(&request).boxed();
    assert!(tokio::time::timeout(Duration::from_millis(500), &mut proof).await.is_err());
    rig.nodes[1].lock().mood = Mood::Well;
    assert_eq!(proof.await.unwrap(), "proof");
}

#[tokio::test]
async fn one_part_may_take_as_long_as_fetching_its_whole_block() {
    assert!(Rig::start().await.shards.parts(CHAIN, 1, Some(0)).await.is_ok());
}
