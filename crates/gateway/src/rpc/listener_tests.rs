use super::{
    backlog::Kind,
    listener,
    wire::{Ended, Wire},
    withdraw::Passes,
};
use crate::{
    clients::{Capacity, Clients, Tcp},
    limits,
};
use axum::{Router, routing::get};
use futures::{SinkExt, StreamExt};
use std::{
    future::poll_fn,
    net::{Ipv4Addr, SocketAddr},
    pin::pin,
    sync::Arc,
    task::Poll,
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream},
    net::TcpStream,
    task::{JoinHandle, yield_now},
    time::{Instant, sleep, timeout},
};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        Message,
        protocol::{
            Role,
            frame::{
                Frame,
                coding::{Data, OpCode},
            },
        },
    },
};

const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nhost: gateway\r\nconnection: close\r\n\r\n";

fn two_places() -> Arc<Clients> {
    Clients::new(Capacity { connections: 2, bytes: 1 << 20, idle_bytes: 0, subscriptions: 0 })
}

fn serve() -> SocketAddr {
    serve_within(1 << 20)
}

fn serve_within(bytes: usize) -> SocketAddr {
    let clients = Clients::new(Capacity { connections: 2, bytes, idle_bytes: 0, subscriptions: 0 });
    let listener = listener::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0))).unwrap();
    let address = listener.local_addr().unwrap();
    let slowly = async || {
        sleep(Duration::from_millis(20)).await;
        "served"
    };
    tokio::spawn(listener::serve(listener, clients, Router::new().route("/", get(slowly))));
    address
}

async fn response(mut stream: TcpStream) -> String {
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

async fn ask(mut stream: TcpStream) -> String {
    stream.write_all(REQUEST).await.unwrap();
    response(stream).await
}

#[tokio::test]
async fn a_connection_past_the_limit_is_refused_until_another_closes() {
    let address = serve();
    let connect = async || TcpStream::connect(address).await.unwrap();
    let (first, _second) = (connect().await, connect().await);

    let refusal = ask(connect().await).await;
    let (head, body) = refusal.split_once("\r\n\r\n").unwrap();
    assert!(head.starts_with("HTTP/1.1 503") && head.ends_with(&format!("length: {}", body.len())), "{head}");
    assert_eq!(serde_json::from_str::<serde_json::Value>(body).unwrap()["error"]["code"], -32005);

    assert!(ask(first).await.ends_with("served"));
    assert!(ask(connect().await).await.ends_with("served"));
}

#[tokio::test]
async fn a_client_that_has_closed_its_sending_half_gets_its_reply() {
    let mut stream = TcpStream::connect(serve()).await.unwrap();
    stream.write_all(REQUEST).await.unwrap();
    stream.shutdown().await.unwrap();
    assert!(response(stream).await.ends_with("served"));
}

#[tokio::test]
async fn unfinished_headers_count_as_memory() {
    let mut stream = TcpStream::connect(serve_within(104 << 10)).await.unwrap();
    stream.write_all(format!("GET / HTTP/1.1\r\nx: {:a<60000}", "").as_bytes()).await.unwrap();
    assert!(timeout(limits::HTTP_IDLE / 4, stream.read_u8()).await.is_ok_and(|read| read.is_err()));
}

#[tokio::test(start_paused = true)]
async fn a_silent_connection_is_closed() {
    let (ours, theirs) = accepted().await;
    let (connection, started) = (two_places().admit(Ipv4Addr::LOCALHOST.into()).unwrap(), Instant::now());
    assert!(listener::converse(ours, &connection, Router::new()).await.is_err());
    assert_eq!(started.elapsed(), limits::FIRST_BYTE_WAIT);
    assert_eq!(response(theirs).await, "");
}

#[tokio::test(start_paused = true)]
async fn a_refusal_does_not_come_before_the_request() {
    let (ours, theirs) = accepted().await;
    assert!(timeout(limits::REFUSAL_LINGER, listener::refuse(ours)).await.is_err());
    assert_eq!(response(theirs).await, "");
}

/// The gateway's end of a new connection, and the client's.
async fn accepted() -> (TcpStream, TcpStream) {
    let listener = listener::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0))).unwrap();
    let theirs = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (listener.accept().await.unwrap().0, theirs)
}

/// The gateway's end of a socket on which it is asked nothing, and the client's.
async fn idle_socket() -> (JoinHandle<Result<(), Ended>>, WebSocketStream<DuplexStream>) {
    let (ours, theirs) = tokio::io::duplex(1 << 10);
    let mut wire = Wire::open(ours, &two_places().admit(Ipv4Addr::LOCALHOST.into()).unwrap(), false);
    let served = poll_fn(move |cx| {
        assert!(wire.poll_request(cx)?.is_pending());
        wire.write(cx)?;
        Poll::Pending
    });
    (tokio::spawn(served), WebSocketStream::from_raw_socket(theirs, Role::Client, None).await)
}

#[tokio::test(start_paused = true)]
async fn an_idle_socket_lasts_for_as_long_as_it_answers_pings() {
    let (served, mut client) = idle_socket().await;
    let mut pings = 0;
    let listen = async {
        while client.next().await.unwrap().unwrap().is_ping() {
            pings += 1;
        }
    };
    assert!(timeout(21 * limits::PING_INTERVAL, listen).await.is_err());
    assert!(pings == 10 && !served.is_finished(), "{pings}");

    let deaf_since = Instant::now();
    assert!(served.await.unwrap().is_err());
    assert!(deaf_since.elapsed() <= 3 * limits::PING_INTERVAL);
}

#[tokio::test]
async fn a_request_keeps_none_of_the_buffer_that_it_was_read_into() {
    let (ours, theirs) = tokio::io::duplex(1 << 10);
    let mut wire = Wire::open(ours, &two_places().admit(Ipv4Addr::LOCALHOST.into()).unwrap(), false);
    let mut client = WebSocketStream::from_raw_socket(theirs, Role::Client, None).await;
    client.send("{}".into()).await.unwrap();
    assert!(poll_fn(|cx| wire.poll_request(cx)).await.is_ok_and(|request| request.keep().is_unique()));
}

#[tokio::test]
async fn an_idle_socket_holds_nothing_for_its_long_messages_and_loses_none() {
    let clients = Clients::new(Capacity { connections: 2, bytes: 4 << 20, idle_bytes: 0, subscriptions: 0 });
    let [connection, other] = [(); 2].map(|()| clients.admit(Ipv4Addr::LOCALHOST.into()).unwrap());
    let (ours, theirs) = tokio::io::duplex(1_001);
    let mut wire = Wire::open(ours, &connection, false);
    tokio::spawn(poll_fn(move |cx| -> Poll<Result<(), Ended>> {
        while let Poll::Ready(request) = wire.poll_request(cx)? {
            wire.queue(
                connection.send(String::from_utf8(request.keep().into()).unwrap().into()),
                Kind::Other,
                Passes::NONE,
            );
        }
        wire.write(cx)?;
        Poll::Pending
    }));
    let mut client = WebSocketStream::from_raw_socket(theirs, Role::Client, None).await;
    for (length, first) in [(128_000, None), (9, None), (300_000, Some(0)), (70_000, Some(50_000)), (9, None)]
    {
        let text = "a".repeat(length);
        if let Some(first) = first {
            for (piece, kind) in [(&text[..first], Data::Text), (&text[first..], Data::Continue)] {
                let frame = Frame::message(piece.to_owned(), OpCode::Data(kind), kind == Data::Continue);
                client.send(Message::Frame(frame)).await.unwrap();
                yield_now().await;
            }
        } else {
            client.send(text.as_str().into()).await.unwrap();
        }
        assert!(client.next().await.unwrap().unwrap() == Message::from(text));
        assert!(other.charge_if_spare(2 << 20).is_some(), "something is still held after {length} bytes");
    }
}

#[tokio::test]
async fn an_http_connection_whose_buffers_grew_is_kept_only_while_memory_is_plentiful() {
    for (memory, header, is_kept) in [(1 << 20, 30_000, true), (1 << 17, 30_000, false), (1 << 10, 9, true)] {
        let mut stream = TcpStream::connect(serve_within(memory)).await.unwrap();
        let request = format!("GET / HTTP/1.1\r\nhost: gateway\r\nx: {:a<header$}\r\n\r\n", "");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
        let response = response(stream).await;
        assert!(
            response.ends_with("served") && response.contains("connection: close") != is_kept,
            "{response}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_is_abandoned_by_a_later_close_but_not_by_a_half_close() {
    for is_at_once in [true, false] {
        let (ours, mut theirs) = accepted().await;
        let tcp = Tcp::new(ours, None);
        let mut abandoned = pin!(tcp.abandoned());
        if !is_at_once {
            assert!(timeout(limits::READ_TIMEOUT, &mut abandoned).await.is_err());
        }
        theirs.shutdown().await.unwrap();
        // The paused clock would not wait for the close to arrive.
        assert_eq!(tcp.clone().read(&mut [0]).await.unwrap(), 0);
        assert_eq!(timeout(limits::READ_TIMEOUT, abandoned).await.is_err(), is_at_once);
    }
}
