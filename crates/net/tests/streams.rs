use bytes::Bytes;
use flotilla_net::{
    Accepted, OrderedStream, Peer, Router, Signal,
    testing::{TestCluster, specs},
};
use flotilla_protocol::{Params, cluster::Role, rpc::Opening};
use serde::{Deserialize, Serialize};
use std::{io::ErrorKind, time::Duration};
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::JoinHandle,
    time::{sleep, timeout},
};

const LONG: Duration = Duration::from_secs(60);

type Numbered = (u64, Bytes);
type End = OrderedStream<Numbered, Numbered>;

#[derive(Serialize, Deserialize)]
struct Talk;

impl Opening for Talk {
    const METHOD: &str = "talk";
    const WINDOW_BYTES: usize = 64 << 10;
    type Up = Numbered;
    type Down = Numbered;
}

#[derive(Serialize, Deserialize)]
struct PulsedTalk;

impl Opening for PulsedTalk {
    const METHOD: &str = Talk::METHOD;
    const WINDOW_BYTES: usize = Talk::WINDOW_BYTES;
    const IS_PULSED: bool = true;
    type Up = Numbered;
    type Down = Numbered;
}

fn numbered(number: u64) -> Numbered {
    (number, vec![number as u8; 1000].into())
}

struct Rig {
    test: TestCluster,
    server: JoinHandle<()>,
    connections: mpsc::UnboundedReceiver<Accepted>,
}

impl Rig {
    fn start() -> Self {
        let test = TestCluster::new(Params::default(), [specs(Role::Log, 2), specs(Role::Chain, 1)].concat());
        let (node, (accepted, connections)) = (test.node("log-0"), mpsc::unbounded_channel());
        let router = Router::new().streams(Role::Log, move |_, Talk, connection| {
            _ = accepted.send(connection);
            async {}
        });
        Self { test, server: tokio::spawn(async move { node.serve(router).await.unwrap() }), connections }
    }

    fn peer(&self, from: &str) -> Peer {
        self.test.node(from).net.peer(&self.test.cluster.nodes[0])
    }

    /// Each of its connections breaks once it has carried this much to the server, and loses what was on its way back.
    async fn breaking_peer(&self, bytes: u64) -> Peer {
        let (listener, mut spec) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), self.test.cluster.nodes[0].clone());
        let port = std::mem::replace(&mut spec.port, listener.local_addr().unwrap().port());
        tokio::spawn(async move {
            while let Ok((mut caller, _)) = listener.accept().await {
                let Ok(mut server) = TcpStream::connect(("127.0.0.1", port)).await else { continue };
                let ((up, mut to_caller), (mut down, mut to_server)) = (caller.split(), server.split());
                let mut up = up.take(bytes);
                tokio::select! {
                    _ = tokio::io::copy(&mut up, &mut to_server) => {}
                    _ = tokio::io::copy(&mut down, &mut to_caller) => {}
                }
            }
        });
        self.test.network(&flotilla_net::Caller::node(&self.test.cluster.nodes[1])).peer(&spec)
    }

    async fn accept(&mut self, caller: &mut End) -> End {
        loop {
            tokio::select! {
                connection = self.connections.recv() => return End::accept::<Talk>(connection.unwrap()),
                _ = caller.signal_if(false) => {}
            }
        }
    }
}

/// Runs both ends until the server's has a message.
async fn pass(caller: &mut End, server: &mut End) -> u64 {
    loop {
        tokio::select! {
            (number, _) = server.receive() => return number,
            _ = caller.signal_if(false) => {}
        }
    }
}

#[tokio::test]
async fn messages_come_in_order_and_once_both_ways_though_connections_keep_breaking() {
    const COUNT: u64 = 2_000;
    let mut rig = Rig::start();
    let mut caller = rig.breaking_peer(300_000).await.stream(&Talk);
    let mut server = rig.accept(&mut caller).await;
    let (mut sent, mut received, mut resumed) = ([0; 2], [0; 2], 0);
    let talk = async {
        while received != [COUNT; 2] {
            for (end, sent) in [&mut caller, &mut server].into_iter().zip(&mut sent) {
                while end.has_room() && *sent < COUNT {
                    end.send(&numbered(*sent));
                    *sent += 1;
                }
            }
            let (end, signal) = tokio::select! {
                signal = caller.signal() => (0, signal),
                signal = server.signal() => (1, signal),
                Some(connection) = rig.connections.recv() => {
                    server.resume(connection);
                    resumed += 1;
                    continue;
                }
            };
            if let Signal::Message(message) = signal {
                assert_eq!(message, numbered(received[end]));
                received[end] += 1;
            }
        }
    };
    timeout(LONG, talk).await.unwrap();
    assert!(resumed >= 6, "{resumed}");
}

#[tokio::test]
async fn a_reader_that_stops_holds_the_writer_to_a_window_and_can_still_write() {
    let mut rig = Rig::start();
    let mut caller = rig.peer("log-1").stream(&Talk);
    let mut server = rig.accept(&mut caller).await;
    let sent = (0..)
        .take_while(|number| caller.has_room().then(|| caller.send(&numbered(*number))).is_some())
        .count();
    assert!((60..=66).contains(&sent), "{sent}");

    server.send(&numbered(7));
    assert_eq!(pass(&mut server, &mut caller).await, 7);
    // Longer than a beat, which tells all that was taken.
    tokio::select! {
        () = sleep(Duration::from_millis(700)) => assert!(!caller.has_room()),
        signal = caller.signal() => panic!("{signal:?}"),
        signal = server.signal_if(false) => panic!("{signal:?}"),
    }
    let room = async {
        loop {
            tokio::select! {
                signal = caller.signal() => return signal,
                _ = server.receive() => {}
            }
        }
    };
    assert!(matches!(timeout(LONG, room).await, Ok(Signal::Room)));
}

#[tokio::test]
async fn a_server_that_has_forgotten_a_stream_goes_on_from_what_was_not_taken() {
    let mut rig = Rig::start();
    let mut caller = rig.peer("log-1").stream(&Talk);
    let mut first = rig.accept(&mut caller).await;
    // Large enough for its credit to go back at once, ahead of the answer.
    caller.send(&(0, vec![0; Talk::WINDOW_BYTES].into()));
    assert_eq!(pass(&mut caller, &mut first).await, 0);
    first.send(&numbered(10));
    assert_eq!(pass(&mut first, &mut caller).await, 10);

    caller.send(&numbered(1));
    drop(first);
    let mut second = rig.accept(&mut caller).await;
    assert_eq!(pass(&mut caller, &mut second).await, 1);
    second.send(&numbered(11));
    assert_eq!(pass(&mut second, &mut caller).await, 11);
}

#[tokio::test]
async fn a_caller_learns_that_it_is_forbidden_or_that_nobody_listens() {
    let rig = Rig::start();
    let mut stranger = rig.peer("chain-0").stream(&Talk);
    let mut until = async |is_it: fn(&std::io::Error) -> bool| {
        while !matches!(stranger.signal().await, Signal::Broken(error) if is_it(&error)) {}
    };
    timeout(LONG, until(|error| error.to_string().contains("may not make that request"))).await.unwrap();
    rig.server.abort();
    timeout(LONG, until(|error| error.kind() == ErrorKind::ConnectionRefused)).await.unwrap();
}

#[tokio::test]
async fn a_silent_connection_is_replaced() {
    let mut rig = Rig::start();
    let mut caller = rig.peer("log-1").stream(&Talk);
    let _never_polled = rig.accept(&mut caller).await;
    timeout(LONG, rig.accept(&mut caller)).await.unwrap();
}

#[tokio::test]
async fn a_caller_that_expects_pulses_gives_a_connection_up_within_a_second() {
    let mut rig = Rig::start();
    let mut caller = rig.peer("log-1").stream(&PulsedTalk);
    let mut server = rig.accept(&mut caller).await;
    server.send(&numbered(0));
    pass(&mut server, &mut caller).await;
    tokio::time::pause();
    let silent_from = tokio::time::Instant::now();
    assert!(matches!(caller.signal().await, Signal::Broken(error) if error.kind() == ErrorKind::TimedOut));
    assert!(silent_from.elapsed() < Duration::from_millis(1_100));
}
