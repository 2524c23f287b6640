//! One WebSocket.
//!
//! Its calls run concurrently and are answered as they finish. A frame resolves hundreds of sends at once,
//! so all replies that are ready go out in one write.
//!
//! Calls are exempt from tokio's budget. Once a task has spent that, every ready call would be polled in vain and
//! woken again, which is quadratic in a backlog. The task yields by the clock instead.

use super::answer;
use crate::{
    limits,
    methods::{Api, Client, Push, Subscriptions},
};
use axum::{
    body::Bytes,
    extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code},
    response::Response,
};
use flotilla_protocol::Chain;
use futures::{FutureExt, SinkExt, StreamExt, stream::FuturesUnordered};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::mpsc, task::coop::unconstrained, time::timeout};

/// The whole buffer is zeroed before every read, so it is kept small.
const READ_BUFFER_BYTES: usize = 16 << 10;
const QUEUED_NOTIFICATIONS: usize = 1024;
/// The most messages that are read, or written, before turning to the other direction.
const BURST: usize = 256;
/// A socket with a backlog lets other tasks run this often.
const TURN: Duration = Duration::from_millis(5);

pub fn accept(upgrade: WebSocketUpgrade, api: Arc<Api>, chain: Option<Chain>) -> Response {
    let upgrade = upgrade.max_message_size(limits::REQUEST_BYTES).max_frame_size(limits::REQUEST_BYTES);
    upgrade.read_buffer_size(READ_BUFFER_BYTES).on_upgrade(move |socket| async move {
        let (pushes, queue) = mpsc::channel(QUEUED_NOTIFICATIONS);
        converse(socket, &Client::new(api, chain, Some(Subscriptions::new(pushes))), queue).await;
    })
}

async fn converse(mut socket: WebSocket, client: &Client, mut pushes: mpsc::Receiver<Push>) -> Option<()> {
    let mut running = FuturesUnordered::new();
    let (mut outgoing, mut pushed) = (Vec::new(), Vec::new());
    // The size of the messages in `running`, each counted as at least a call's usual share of the limit.
    let mut load = 0;
    let mut turn_began = Instant::now();
    loop {
        tokio::select! {
            first = socket.next(), if load < limits::SOCKET_BYTES => {
                let more = std::iter::from_fn(|| socket.next().now_or_never());
                for message in [first].into_iter().chain(more.take(BURST)) {
                    let request = match message?.ok()? {
                        Message::Text(text) => text.into(),
                        Message::Binary(bytes) => bytes,
                        Message::Ping(_) | Message::Pong(_) | Message::Close(_) => continue,
                    };
                    load += weight(&request);
                    running.push(unconstrained(respond(client, request)));
                    if load >= limits::SOCKET_BYTES {
                        break;
                    }
                }
            }
            Some(first) = running.next() => {
                let more = std::iter::from_fn(|| running.next().now_or_never().flatten());
                for (weight, reply) in [first].into_iter().chain(more.take(BURST)) {
                    load -= weight;
                    outgoing.extend(reply.map(Message::text));
                }
            }
            _ = pushes.recv_many(&mut pushed, BURST) => outgoing.extend(pushed.drain(..).map(|push| match push {
                Push::Notification(text) => Message::text(text),
                Push::Broken(reason) => Message::Close(Some(CloseFrame { code: close_code::AGAIN, reason: reason.into() })),
            })),
        }
        if !outgoing.is_empty() {
            let mut messages = futures::stream::iter(outgoing.drain(..).map(Ok));
            timeout(limits::SOCKET_STALL, socket.send_all(&mut messages)).await.ok()?.ok()?;
        }
        if turn_began.elapsed() > TURN {
            tokio::task::yield_now().await;
            turn_began = Instant::now();
        }
    }
}

async fn respond(client: &Client, request: Bytes) -> (usize, Option<String>) {
    (weight(&request), answer(client, &request).await)
}

fn weight(request: &Bytes) -> usize {
    request.len().max(limits::SOCKET_BYTES / limits::SOCKET_CALLS)
}
