use super::listener::CappedListener;
use axum::{Router, routing::get, serve::Listener};
use std::net::{Ipv4Addr, SocketAddr};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

async fn ask(mut stream: TcpStream) -> String {
    stream.write_all(b"GET / HTTP/1.1\r\nhost: gateway\r\nconnection: close\r\n\r\n").await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn a_connection_past_the_limit_is_refused_until_another_closes() {
    let listener = CappedListener::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)), 2).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, Router::new().route("/", get("served"))).into_future());
    let connect = async || TcpStream::connect(address).await.unwrap();
    let (first, _second) = (connect().await, connect().await);

    let refusal = ask(connect().await).await;
    let (head, body) = refusal.split_once("\r\n\r\n").unwrap();
    assert!(head.starts_with("HTTP/1.1 503") && head.ends_with(&format!("length: {}", body.len())), "{head}");
    assert_eq!(serde_json::from_str::<serde_json::Value>(body).unwrap()["error"]["code"], -32005);

    assert!(ask(first).await.ends_with("served"));
    assert!(ask(connect().await).await.ends_with("served"));
}
