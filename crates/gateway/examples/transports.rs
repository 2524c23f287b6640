//! Server CPU per `eth_sendRawTransactionSync` over a WebSocket: jsonrpsee against a plain loop on axum.
//!
//! Both servers answer every waiting request with a receipt-sized reply each 10 ms, as frames do.

use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use futures::{FutureExt, SinkExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde_json::value::RawValue;
use std::{process::Command, time::Duration};
use tokio::sync::oneshot;

const PER_MS: usize = 20;
const SECONDS: usize = 4;
static WAITING: Mutex<Vec<oneshot::Sender<()>>> = Mutex::new(Vec::new());

async fn receipt() -> Box<RawValue> {
    let (sender, frame) = oneshot::channel();
    WAITING.lock().push(sender);
    frame.await.unwrap();
    RawValue::from_string(format!("\"{}\"", "0".repeat(2000))).unwrap()
}

#[derive(serde::Deserialize)]
struct Call<'a> {
    #[serde(borrow)]
    id: &'a RawValue,
}

async fn plain(mut socket: WebSocket) {
    let mut running = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(Ok(Message::Text(text))) = socket.next() => running.push(async move {
                let call: Call = serde_json::from_str(&text).unwrap();
                format!(r#"{{"jsonrpc":"2.0","id":{},"result":{}}}"#, call.id, receipt().await)
            }),
            Some(reply) = running.next() => {
                socket.feed(Message::text(reply)).await.unwrap();
                while let Some(Some(reply)) = running.next().now_or_never() {
                    socket.feed(Message::text(reply)).await.unwrap();
                }
                socket.flush().await.unwrap();
            }
            else => return,
        }
    }
}

async fn serve(kind: &str, address: &str) {
    tokio::spawn(async {
        loop {
            tokio::time::sleep(Duration::from_millis(10)).await;
            std::mem::take(&mut *WAITING.lock()).into_iter().for_each(|sender| _ = sender.send(()));
        }
    });
    if kind == "jsonrpsee" {
        let mut module = jsonrpsee::RpcModule::new(());
        let send = |_, _, _| async { jsonrpsee::core::RpcResult::Ok(receipt().await) };
        module.register_async_method("eth_sendRawTransactionSync", send).unwrap();
        jsonrpsee::server::Server::builder().build(address).await.unwrap().start(module).stopped().await;
    } else {
        use axum::serve::ListenerExt;
        let upgrade = |ws: WebSocketUpgrade| async { ws.read_buffer_size(16 << 10).on_upgrade(plain) };
        let listener = tokio::net::TcpListener::bind(address).await.unwrap();
        let listener = listener.tap_io(|stream| stream.set_nodelay(true).unwrap());
        axum::serve(listener, axum::Router::new().route("/", axum::routing::get(upgrade))).await.unwrap();
    }
}

async fn measure(kind: &str) {
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let mut server = Command::new(std::env::current_exe().unwrap()).args([kind, &address]).spawn().unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    let (mut sink, replies) =
        tokio_tungstenite::connect_async(format!("ws://{address}")).await.unwrap().0.split();
    let total = SECONDS * 1000 * PER_MS;
    let answered = tokio::spawn(replies.take(total).count());
    let mut ticks = tokio::time::interval(Duration::from_millis(1));
    let raw = "ab".repeat(300);
    for id in 0..total {
        let call = format!(
            r#"{{"jsonrpc":"2.0","id":{id},"method":"eth_sendRawTransactionSync","params":["0x{raw}"]}}"#
        );
        sink.feed(call.into()).await.unwrap();
        if (id + 1) % PER_MS == 0 {
            sink.flush().await.unwrap();
            ticks.tick().await;
        }
    }
    assert_eq!(answered.await.unwrap(), total);
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", server.id())).unwrap();
    let ticks: f64 = stat.split(' ').skip(13).take(2).map(|field| field.parse::<f64>().unwrap()).sum();
    println!("{kind}: {:.1} µs of server CPU per call", ticks * 10_000.0 / total as f64);
    server.kill().unwrap();
    server.wait().unwrap();
}

#[tokio::main(worker_threads = 3)]
async fn main() {
    if let [kind, address] = &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        return serve(kind, address).await;
    }
    for _ in 0..3 {
        measure("jsonrpsee").await;
        measure("plain").await;
    }
}
