use bytes::Bytes;
use flotilla_net::{
    CallError, Caller, Identity, KeyError, Member, Mismatch, Network, OPERATOR, Peer, Refusal, Revocations,
    Router, VERSIONS,
    control::{Isolate, Ping, Probe},
    testing::{TestCluster, cluster, specs},
    write_keys,
};
use flotilla_protocol::{
    Params,
    cluster::{NodeSpec, Role},
    request,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinHandle,
    time::sleep,
};

const LONG: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Echo(Bytes, Duration);
request!(Echo, "echo", Bytes);

#[derive(Serialize, Deserialize)]
struct WhoAmI;
request!(WhoAmI, "who", String);

fn two_nodes() -> TestCluster {
    TestCluster::new(Params::default(), [specs(Role::Log, 1), specs(Role::Verifier, 1)].concat())
}

fn server_of(test: &TestCluster, network: &Network) -> Peer {
    network.peer(&test.cluster.nodes[0])
}

async fn start(test: &TestCluster) -> JoinHandle<()> {
    start_node(test, test.node("log-0")).await
}

async fn start_node(test: &TestCluster, node: flotilla_net::Node) -> JoinHandle<()> {
    let router = Router::new()
        .route(|Echo(bytes, delay)| async move {
            sleep(delay).await;
            bytes
        })
        .tunnels(Role::Verifier, |addend: u8, mut tunnel| async move {
            while let Ok(byte) = tunnel.read_u8().await {
                _ = tunnel.write_u8(byte + addend).await;
                _ = tunnel.flush().await;
            }
        })
        .route_role(Role::Verifier, |caller, WhoAmI| async move { caller.name.to_string() });
    let server = tokio::spawn(async move { node.serve(router).await.unwrap() });
    while server_of(test, &test.operator()).call(&Probe, LONG).await.is_err() {
        sleep(Duration::from_millis(5)).await;
    }
    server
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_calls_of_all_sizes_get_their_own_answers() {
    let test = two_nodes();
    let _server = start(&test).await;
    let peer = &server_of(&test, &test.node("verifier-0").net);
    let calls = (0..200u8).map(|n| async move {
        let sent = Bytes::from(vec![n; 1 << (n % 22)]);
        let delay = Duration::from_millis(u64::from(n % 7));
        assert_eq!(peer.call(&Echo(sent.clone(), delay), LONG).await.unwrap(), sent);
    });
    futures::future::join_all(calls).await;
}

#[tokio::test]
async fn handlers_know_their_callers_and_roles_are_enforced() {
    let test = two_nodes();
    let _server = start(&test).await;
    let (verifier, operator) = (test.node("verifier-0").net, test.operator());
    assert_eq!(server_of(&test, &verifier).call(&WhoAmI, LONG).await.unwrap(), "verifier-0");
    let forbidden = CallError::Refused(Refusal::Forbidden);
    assert_eq!(server_of(&test, &operator).call(&WhoAmI, LONG).await.unwrap_err(), forbidden);
    assert_eq!(server_of(&test, &verifier).call(&Probe, LONG).await.unwrap_err(), forbidden);
}

/// As happens to the calls in a buffered stream while its reader awaits something else.
#[tokio::test]
async fn a_call_that_is_left_unpolled_while_it_connects_holds_up_no_other() {
    let test = two_nodes();
    let _server = start(&test).await;
    let peer = server_of(&test, &test.node("verifier-0").net);
    let mut parked = std::pin::pin!(peer.call(&WhoAmI, LONG));
    assert!(futures::poll!(&mut parked).is_pending());
    assert_eq!(peer.call(&WhoAmI, LONG / 6).await.unwrap(), "verifier-0");
    assert_eq!(parked.await.unwrap(), "verifier-0");
}

#[tokio::test]
async fn a_key_from_another_cluster_is_refused() {
    let test = two_nodes();
    let _server = start(&test).await;
    let foreign = flotilla_net::Authority::generate().unwrap().issue(&Caller::operator()).unwrap();
    let stranger = Network::new(Identity::from_pem(&foreign).unwrap());
    assert!(matches!(server_of(&test, &stranger).call(&Probe, LONG).await, Err(CallError::NotSent(_))));
}

#[tokio::test]
async fn the_server_checks_the_client_too() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let test = two_nodes();
    write_keys(ours.path(), &test.cluster).unwrap();
    write_keys(theirs.path(), &test.cluster).unwrap();
    let mut node = test.node("log-0");
    node.net = Network::new(Identity::load(ours.path(), "log-0").unwrap());
    tokio::spawn(async move { node.serve(Router::new()).await });
    let operator = Network::new(Identity::load(ours.path(), OPERATOR).unwrap());
    while server_of(&test, &operator).call(&Probe, LONG).await.is_err() {}

    // This caller trusts our authority, but its own certificate is from another.
    let read = |dir: &tempfile::TempDir| std::fs::read_to_string(dir.path().join("operator.pem")).unwrap();
    let split = |pem: String| {
        let (own, root) = pem.split_at(pem.rfind("-----BEGIN").unwrap());
        (own.to_owned(), root.to_owned())
    };
    let mixed = Identity::from_pem(&(split(read(&theirs)).0 + &split(read(&ours)).1)).unwrap();
    assert!(server_of(&test, &Network::new(mixed)).call(&Probe, LONG).await.is_err());
}

#[tokio::test]
async fn errors_tell_unsent_from_unknown_and_calls_reconnect() {
    let test = two_nodes();
    let peer = server_of(&test, &test.node("verifier-0").net);
    assert!(!peer.call(&WhoAmI, LONG).await.unwrap_err().may_have_run());
    let server = start(&test).await;
    while peer.call(&WhoAmI, LONG).await.is_err() {}
    let slow = Echo(Bytes::new(), LONG);
    assert!(peer.call(&slow, Duration::from_millis(50)).await.unwrap_err().may_have_run());
    server.abort();
    _ = server.await;
    let _server = start(&test).await;
    while peer.call(&WhoAmI, LONG).await.is_err() {}
}

#[tokio::test]
async fn a_long_poll_survives_but_an_isolated_node_is_noticed() {
    let test = two_nodes();
    let _server = start(&test).await;
    let peer = server_of(&test, &test.node("verifier-0").net);
    peer.call(&Echo(Bytes::new(), Duration::from_secs(5)), LONG).await.unwrap();
    let operator = server_of(&test, &test.operator());
    assert!(operator.call(&Isolate { duration: LONG }, LONG).await.unwrap());
    let error = peer.call(&WhoAmI, LONG).await.unwrap_err();
    assert!(error.to_string().contains("fell silent"), "{error}");
    operator.call(&Isolate { duration: Duration::ZERO }, LONG).await.unwrap();
    peer.call(&WhoAmI, LONG).await.unwrap();
}

#[tokio::test]
async fn isolation_needs_fault_injection() {
    let mut config = cluster(Params::default(), specs(Role::Log, 1));
    config.fault_injection = false;
    let test = TestCluster::of(config);
    let _server = start(&test).await;
    assert!(!server_of(&test, &test.operator()).call(&Isolate { duration: LONG }, LONG).await.unwrap());
}

#[test]
fn new_keys_need_the_authority_that_signed_the_others() {
    let (ours, theirs, test) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), two_nodes());
    let authority = ours.path().join("authority.pem");
    [&ours, &theirs].iter().for_each(|dir| write_keys(dir.path(), &test.cluster).unwrap());
    let offline = std::fs::read(&authority).unwrap();
    std::fs::remove_file(&authority).unwrap();
    write_keys(ours.path(), &test.cluster).expect("no key is needed");

    let larger = cluster(Params::default(), specs(Role::Log, 2));
    assert!(matches!(write_keys(ours.path(), &larger), Err(KeyError::NoAuthority(..))));
    assert!(!authority.exists());
    std::fs::copy(theirs.path().join("authority.pem"), &authority).unwrap();
    assert!(matches!(write_keys(ours.path(), &larger), Err(KeyError::OtherAuthority(..))));
    assert!(!ours.path().join("log-1.pem").exists());

    std::fs::write(&authority, offline).unwrap();
    write_keys(ours.path(), &larger).unwrap();
    assert!(Identity::load(ours.path(), "log-1").is_ok());
}

#[tokio::test]
async fn a_tunnel_opens_only_for_its_role_and_stalls_in_a_partition() {
    let test = two_nodes();
    let _server = start(&test).await;
    let open = async |network: &Network| server_of(&test, network).tunnel(&5u8).await.unwrap();
    assert!(open(&test.operator()).await.read_u8().await.is_err());

    let mut tunnel = open(&test.node("verifier-0").net).await;
    let mut add = async |byte| {
        tunnel.write_u8(byte).await.unwrap();
        tunnel.flush().await.unwrap();
        tunnel.read_u8().await.unwrap()
    };
    assert_eq!(add(1).await, 6);
    let (started, cut) = (std::time::Instant::now(), Duration::from_millis(300));
    assert!(server_of(&test, &test.operator()).call(&Isolate { duration: cut }, LONG).await.unwrap());
    assert_eq!(add(2).await, 7);
    assert!(started.elapsed() >= cut);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_key_loses_its_open_calls_and_tunnels_at_either_end_and_opens_no_more() {
    for revoked in ["verifier-0", "log-0"] {
        let test = two_nodes();
        let (server, client) = (test.node("log-0"), test.node("verifier-0").net);
        let other_end = if revoked == "log-0" { client.clone() } else { server.net.clone() };
        let _server = start_node(&test, server).await;
        let peer = server_of(&test, &client);
        let mut tunnel = peer.tunnel(&1u8).await.unwrap();
        tunnel.write_u8(1).await.and(tunnel.flush().await).unwrap();
        assert_eq!(tunnel.read_u8().await.unwrap(), 2);

        let endless = Echo(Bytes::new(), 2 * LONG);
        let revoke = async {
            peer.call(&WhoAmI, LONG).await.unwrap();
            other_end.revoked.add(&Revocations([(revoked.into(), 1)].into()));
        };
        let (call, read, ()) = tokio::join!(peer.call(&endless, LONG), tunnel.read_u8(), revoke);
        assert!(call.unwrap_err().to_string().contains("connection lost") && read.is_err());
        let refusal = peer.call(&WhoAmI, LONG).await.unwrap_err().to_string();
        assert!(refusal.contains("key has been revoked"), "{refusal}");
        assert!(async { peer.tunnel(&1u8).await?.read_u8().await }.await.is_err());
        server_of(&test, &test.operator()).call(&Probe, LONG).await.unwrap();
    }
}

/// Lookups run on the blocking pool, so keeping its one thread busy makes each take 4 to 8 s.
#[test]
fn slow_lookups_of_a_host_cost_only_time() {
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build();
    runtime.unwrap().block_on(async {
        let test = two_nodes();
        let _server = start(&test).await;
        let named = NodeSpec { host: "localhost".into(), ..test.cluster.nodes[0].clone() };
        test.operator().peer(&named).call(&Probe, LONG).await.unwrap();

        let delay = || tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_secs(4)));
        let mut running = delay();
        tokio::spawn(async move {
            loop {
                _ = std::mem::replace(&mut running, delay()).await;
            }
        });
        let peer = test.operator().peer(&named);
        for _ in 0..3 {
            if peer.call(&Probe, LONG).await.is_ok() {
                return;
            }
            sleep(Duration::from_millis(100)).await;
        }
        panic!("no connection opens");
    });
}

#[tokio::test]
async fn releases_connect_only_if_their_versions_overlap() {
    let test = two_nodes();
    let _server = start(&test).await;
    let probe = async |versions| {
        server_of(&test, &test.network_speaking(&Caller::operator(), versions)).call(&Probe, LONG).await
    };
    let newest = *VERSIONS.end();
    probe(newest..=newest + 1).await.unwrap();
    let error = probe(newest + 1..=newest + 2).await.unwrap_err();
    assert!(matches!(&error, CallError::NotSent(cause) if cause.contains("share no version")), "{error}");
}

#[tokio::test]
async fn a_caller_is_refused_once_the_network_has_moved_past_its_release() {
    let (test, newest) = (two_nodes(), flotilla_protocol::Rules::NEWEST);
    let mut node = test.node(&test.cluster.nodes[0].name);
    let next = || newest.number()..=newest.next().number();
    node.net = test.network_speaking(&Caller::node(&node.spec), next());
    let [old, new] =
        [VERSIONS, next()].map(|it| server_of(&test, &test.network_speaking(&Caller::operator(), it)));
    let call = async {
        node.net.version.raise(newest);
        old.call(&Probe, LONG).await.unwrap();
        assert!(!node.net.version.has_reached(newest.next()));
        node.net.version.raise(newest.next());
        assert!(node.net.version.has_reached(newest.next()));
        new.call(&Probe, LONG).await.unwrap();
        old.call(&Probe, LONG).await.unwrap_err()
    };
    tokio::select! {
        biased;
        ended = node.serve(Router::new()) => panic!("{ended:?}"),
        error = call => assert!(matches!(error, CallError::Refused(Refusal::Outdated { .. })), "{error}"),
    }
}

#[tokio::test]
async fn a_chain_node_seldom_dials_a_log_node_that_is_down() {
    let test = TestCluster::new(Params::default(), [specs(Role::Log, 1), specs(Role::Chain, 1)].concat());
    let listener = tokio::net::TcpListener::bind(("127.0.0.1", test.cluster.nodes[0].port)).await.unwrap();
    let (peer, mut dials) = (server_of(&test, &test.node("chain-0").net), 0);
    let hang_up = async {
        while listener.accept().await.is_ok() {
            dials += 1;
        }
    };
    let keep_calling = async {
        while peer.call(&Probe, LONG).await.is_err() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    _ = tokio::time::timeout(Duration::from_millis(900), futures::future::join(hang_up, keep_calling)).await;
    assert!((1..=5).contains(&dials), "{dials}");
}

#[tokio::test]
async fn other_parameters_count_only_from_a_node_that_proves_who_it_is() {
    let (test, strangers) = (two_nodes(), two_nodes());
    let _server = start(&test).await;
    let mismatch = async |callers: &TestCluster, revoked: &[&str]| {
        let network = callers.network_with_params(&Caller::operator(), &Params::default());
        network.revoked.add(&Revocations(revoked.iter().map(|name| (name.to_string(), 1)).collect()));
        server_of(&test, &network).call(&Probe, LONG).await.unwrap_err();
        network.mismatch("log-0")
    };
    assert_eq!(mismatch(&test, &[]).await, Some(Mismatch::Params));
    assert_eq!(mismatch(&strangers, &[]).await, None);
    assert_eq!(mismatch(&test, &["log-0"]).await, None);
}

/// A gateway's way to the builder, which leads to `link` instead. The voter's way is sound.
async fn cut_off_from_builder(link: &TcpListener) -> (TestCluster, Peer) {
    let nodes = [Role::Log, Role::Builder, Role::Gateway].map(|role| specs(role, 1)).concat();
    let test = TestCluster::new(Params::default(), nodes);
    let (_voter, builder) = (start(&test).await, test.node("builder-0"));
    let router =
        Router::new().route_role(Role::Gateway, |caller, WhoAmI| async move { caller.name.to_string() });
    tokio::spawn(async move { builder.serve(router).await });
    let mut config = (*test.cluster).clone();
    config.nodes[1].port = link.local_addr().unwrap().port();
    let gateway = test.node_with("gateway-0", &config).net;
    let peer = gateway.peer(&config.nodes[1]);
    (test, peer)
}

async fn assert_reaches_builder(link_resets: bool) {
    let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (_test, peer) = cut_off_from_builder(&link).await;
    let reset = async {
        loop {
            // Closing with bytes unread sends a reset.
            _ = link.accept().await.unwrap().0.peek(&mut [0]).await;
        }
    };
    let calls = async {
        while peer.call(&WhoAmI, LONG).await.is_err() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = reset, if link_resets => {}
        reached = tokio::time::timeout(Duration::from_secs(3), calls) => reached.expect("it found no other way"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_reaches_the_builder_past_a_silent_link() {
    assert_reaches_builder(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_reaches_the_builder_past_a_link_that_resets_connections() {
    assert_reaches_builder(true).await;
}

/// The gateway's way to the builder leads to a port that stays silent until the link heals.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_reaches_the_builder_through_a_voter_until_its_own_link_heals() {
    let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (test, peer) = cut_off_from_builder(&link).await;
    let port = test.cluster.nodes[1].port;
    assert_eq!(peer.call(&WhoAmI, LONG).await.unwrap(), "gateway-0");

    let (carried, mut has_carried) = tokio::sync::watch::channel(0);
    tokio::spawn(async move {
        while let Ok((near, _)) = link.accept().await {
            let (mut from_far, mut to_far) =
                TcpStream::connect(("127.0.0.1", port)).await.unwrap().into_split();
            let ((from_near, mut to_near), carried) = (near.into_split(), carried.clone());
            tokio::spawn(async move { tokio::io::copy(&mut from_far, &mut to_near).await });
            tokio::spawn(async move {
                let bytes = tokio::io::copy(&mut from_near.take(8_000), &mut to_far).await;
                carried.send_modify(|most| *most = bytes.unwrap_or(0).max(*most));
            });
        }
    });
    let calls = async {
        loop {
            _ = peer.call(&Echo(vec![0; 8_000].into(), Duration::ZERO), LONG).await;
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        _ = tokio::time::timeout(LONG, calls) => panic!("its calls still pass through the voter"),
        _ = has_carried.wait_for(|bytes| *bytes == 8_000) => {}
    }
}

/// A node whose config had `from` has told this network that it is at `to`.
fn note_move(network: &Network, from: &NodeSpec, to: &NodeSpec) {
    [from, to].into_iter().for_each(|at| network.roster.hear(&at.name, Member::of(at)));
}

/// The same node on a machine that answers nothing.
async fn switched_off(node: &NodeSpec) -> (TcpListener, NodeSpec) {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = silent.local_addr().unwrap().port();
    (silent, NodeSpec { port, ..node.clone() })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_relays_to_where_the_builder_has_moved() {
    let nodes = [Role::Log, Role::Builder, Role::Gateway].map(|role| specs(role, 1)).concat();
    let test = TestCluster::new(Params::default(), nodes);
    let (builder, mut config) = (test.node("builder-0"), (*test.cluster).clone());
    let (_left, old) = switched_off(&builder.spec).await;
    config.nodes[1] = old.clone();
    let [voter, gateway] = ["log-0", "gateway-0"].map(|name| test.node_with(name, &config));
    note_move(&voter.net, &old, &builder.spec);
    for node in [voter, builder] {
        tokio::spawn(async move { node.serve(Router::new()).await });
    }
    assert_eq!(gateway.net.peer(&old).call(&Ping, LONG).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_attempt_to_connect_waits_for_the_machine_that_a_node_has_left() {
    let test = two_nodes();
    let (network, moved) = (test.operator(), &test.cluster.nodes[0]);
    let (_left, old) = switched_off(moved).await;
    note_move(&network, &old, moved);
    let peer = network.peer(&old);
    for _ in 0..4 {
        let error = peer.call(&Ping, LONG).await.unwrap_err().to_string();
        assert!(error.contains(&format!(":{}: Connection refused", moved.port)), "{error}");
        sleep(Duration::from_millis(50)).await;
    }
    let _server = start(&test).await;
    futures::future::try_join_all((0..4).map(|_| peer.tunnel(&()))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_moved_back_is_found_before_the_roster_says_so() {
    let test = two_nodes();
    let (_server, network, back) = (start(&test).await, test.operator(), &test.cluster.nodes[0]);
    let (_left, between) = switched_off(back).await;
    note_move(&network, back, &between);
    let peer = network.peer(back);
    let calls = async { while peer.call(&Ping, Duration::from_secs(1)).await.is_err() {} };
    tokio::time::timeout(LONG, calls).await.unwrap();
    futures::future::try_join_all((0..4).map(|_| peer.tunnel(&()))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_call_waits_for_the_thread_that_opened_its_connection_on_another_runtime() {
    let test = two_nodes();
    let _server = start(&test).await;
    let (peer, main) = (server_of(&test, &test.node("verifier-0").net), tokio::runtime::Handle::current());
    let first = peer.clone();
    let open = move || {
        flotilla_net::host_calls_on(main);
        let own = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        own.block_on(first.call(&WhoAmI, LONG)).unwrap();
        own
    };
    let standing_still = std::thread::spawn(open).join().unwrap();
    let answer = peer.call(&WhoAmI, LONG).await;
    standing_still.shutdown_background();
    assert_eq!(answer.unwrap(), "verifier-0");
}
