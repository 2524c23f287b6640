use super::{
    listener,
    wire::{Ended, Wire},
};
use crate::{
    clients::{Capacity, Clients},
    limits,
};
use axum::{Router, routing::get};
use futures::{SinkExt, StreamExt};
use std::{
    future::poll_fn,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    task::Poll,
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream},
    net::TcpStream,
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};
use tokio_tungstenite::{WebSocketStream, tungstenite::protocol::Role};

const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nhost: gateway\r\nconnection: close\r\n\r\n";

fn two_places() -> Arc<Clients> {
    Clients::new(Capacity { connections: 2, bytes: 1 << 20, subscriptions: 0 })
}

fn serve() -> SocketAddr {
    serve_within(1 << 20)
}

fn serve_within(bytes: usize) -> SocketAddr {
    let clients = Clients::new(Capacity { connections: 2, bytes, subscriptions: 0 });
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
    let mut wire = Wire::open(ours, &two_places().admit(Ipv4Addr::LOCALHOST.into()).unwrap(), false).await;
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
    let mut wire = Wire::open(ours, &two_places().admit(Ipv4Addr::LOCALHOST.into()).unwrap(), false).await;
    let mut client = WebSocketStream::from_raw_socket(theirs, Role::Client, None).await;
    client.send("{}".into()).await.unwrap();
    assert!(poll_fn(|cx| wire.poll_request(cx)).await.is_ok_and(|request| request.is_unique()));
}
