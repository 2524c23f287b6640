//! One WebSocket to one gateway, kept open for as long as a lane runs.

use super::Shared;
use crate::history::{GatewayId, Micros};
use flotilla_protocol::Chain;
use flotilla_websocket::{Inflater, Inflow, OFFER};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use std::{future::poll_fn, net::IpAddr, sync::Arc, time::Duration};
use tokio::{net::TcpStream, sync::mpsc, task::coop::unconstrained, time::timeout};
use tokio_tungstenite::{
    MaybeTlsStream, WebSocketStream, connect_async_with_config,
    tungstenite::{
        Message, Utf8Bytes,
        client::IntoClientRequest,
        http::{HeaderValue, header::SEC_WEBSOCKET_EXTENSIONS},
        protocol::{Role, WebSocketConfig},
    },
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// The whole buffer is zeroed before every read.
const READ_BUFFER_BYTES: usize = 32 << 10;
const QUEUED_REQUESTS: usize = 1 << 20;
const REPLY_BYTES: usize = 64 << 20;
const BURST: usize = 1024;

pub enum LinkEvent {
    /// Takes requests for as long as this connection lasts.
    Up(mpsc::Sender<String>),
    Reply(Micros, Utf8Bytes),
    Down,
}

pub type Events = mpsc::Sender<(GatewayId, LinkEvent)>;

pub fn url(shared: &Shared, gateway: GatewayId, chain: Option<Chain>) -> String {
    let base = shared.header.gateways[usize::from(gateway)].replacen("http", "ws", 1);
    let path = chain.map_or("any".into(), |chain| format!("chain/{chain}"));
    format!("{}/{path}", base.trim_end_matches('/'))
}

pub async fn maintain(shared: Arc<Shared>, gateway: GatewayId, events: Events) {
    maintain_at(shared.clone(), url(&shared, gateway, None), gateway, events).await;
}

/// `gateway` only labels the events.
pub async fn maintain_at(shared: Arc<Shared>, url: String, gateway: GatewayId, events: Events) {
    while !events.is_closed() {
        converse(&shared, &url, gateway, &events).await;
        let _ = events.send((gateway, LinkEvent::Down)).await;
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

/// It asks for compression unless the gateway is on this machine, where bytes cost less than compressing them.
async fn connect(url: &str) -> Option<WebSocketStream<Inflow<MaybeTlsStream<TcpStream>>>> {
    let mut request = url.into_client_request().ok()?;
    let is_remote = !request.uri().host()?.parse().is_ok_and(|host: IpAddr| host.is_loopback());
    if is_remote {
        request.headers_mut().insert(SEC_WEBSOCKET_EXTENSIONS, HeaderValue::from_static(OFFER));
    }
    // A gateway says nothing unasked, so the handshake has read no frame.
    let stream = connect_async_with_config(request, None, true).await.ok()?.0.into_inner();
    let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
    Some(WebSocketStream::from_raw_socket(Inflow::new(stream, is_remote), Role::Client, Some(config)).await)
}

async fn converse(shared: &Shared, url: &str, gateway: GatewayId, events: &Events) -> Option<()> {
    let socket = Mutex::new(timeout(CONNECT_TIMEOUT, connect(url)).await.ok()??);
    let (requests, mut queue) = mpsc::channel(QUEUED_REQUESTS);
    events.send((gateway, LinkEvent::Up(requests))).await.ok()?;
    let write = async {
        let mut burst = Vec::new();
        while queue.recv_many(&mut burst, BURST).await > 0 {
            for request in burst.drain(..) {
                poll_fn(|cx| socket.lock().poll_ready_unpin(cx)).await.ok()?;
                socket.lock().start_send_unpin(Message::text(request)).ok()?;
            }
            poll_fn(|cx| socket.lock().poll_flush_unpin(cx)).await.ok()?;
        }
        None
    };
    let read = async {
        let mut inflater = Inflater::default();
        loop {
            let message = poll_fn(|cx| socket.lock().poll_next_unpin(cx)).await?.ok()?;
            if message.is_text() || message.is_binary() {
                let text = match socket.lock().get_mut().was_compressed() {
                    true => inflater.inflate(&message.into_data(), REPLY_BYTES).ok()?.try_into().ok()?,
                    false => message.into_text().ok()?,
                };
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
