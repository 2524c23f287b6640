//! One WebSocket to one gateway, kept open for as long as a lane runs.

use super::Shared;
use crate::history::{GatewayId, Micros};
use futures::{SinkExt, StreamExt};
use std::{sync::Arc, time::Duration};
use tokio::{sync::mpsc, task::coop::unconstrained, time::timeout};
use tokio_tungstenite::{
    connect_async_with_config,
    tungstenite::{Message, Utf8Bytes, protocol::WebSocketConfig},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// The whole buffer is zeroed before every read.
const READ_BUFFER_BYTES: usize = 32 << 10;
const QUEUED_REQUESTS: usize = 1 << 20;
const BURST: usize = 1024;

pub enum LinkEvent {
    /// Takes requests for as long as this connection lasts.
    Up(mpsc::Sender<String>),
    Reply(Micros, Utf8Bytes),
    Down,
}

pub type Events = mpsc::Sender<(GatewayId, LinkEvent)>;

pub async fn maintain(shared: Arc<Shared>, gateway: GatewayId, events: Events) {
    let base = shared.header.gateways[usize::from(gateway)].replacen("http", "ws", 1);
    let url = format!("{}/any", base.trim_end_matches('/'));
    while !events.is_closed() {
        converse(&shared, &url, gateway, &events).await;
        let _ = events.send((gateway, LinkEvent::Down)).await;
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

async fn converse(shared: &Shared, url: &str, gateway: GatewayId, events: &Events) -> Option<()> {
    let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
    let (socket, _) =
        timeout(CONNECT_TIMEOUT, connect_async_with_config(url, Some(config), true)).await.ok()?.ok()?;
    let (mut sink, mut stream) = socket.split();
    let (requests, mut queue) = mpsc::channel(QUEUED_REQUESTS);
    events.send((gateway, LinkEvent::Up(requests))).await.ok()?;
    let write = async {
        let mut burst = Vec::new();
        while queue.recv_many(&mut burst, BURST).await > 0 {
            let messages = burst.drain(..).map(|request: String| Ok(Message::text(request)));
            sink.send_all(&mut futures::stream::iter(messages)).await.ok()?;
        }
        None
    };
    let read = async {
        loop {
            if let Message::Text(text) = stream.next().await?.ok()? {
                // Tokio's budget would let through 128 in a turn, fewer than a lane that is late sends in one.
                unconstrained(events.send((gateway, LinkEvent::Reply(shared.now(), text)))).await.ok()?;
            }
        }
    };
    tokio::select! {
        ended = write => ended,
        ended = read => ended,
    }
}
