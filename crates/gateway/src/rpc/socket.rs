//! One WebSocket.
//!
//! Its calls run concurrently and are answered as they finish. A frame resolves hundreds of sends at once,
//! so all replies that are ready go out in one write. Reading never waits for writing until the [`Backlog`] is full.
//!
//! Calls are exempt from tokio's budget. Once a task has spent that, every ready call would be polled in vain and
//! woken again, which is quadratic in a backlog. The task yields by the clock instead.

use super::{
    Answer, answer,
    backlog::{Backlog, Kind},
};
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
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};
use tokio::{
    sync::mpsc,
    task::coop::unconstrained,
    time::{Sleep, sleep},
};

/// The whole buffer is zeroed before every read, so it is kept small.
const READ_BUFFER_BYTES: usize = 16 << 10;
const QUEUED_NOTIFICATIONS: usize = 1024;
/// The most messages that one round reads. It may finish twice as many calls, so that those never pile up.
const BURST: usize = 256;
/// A socket with a backlog lets other tasks run this often.
const TURN: Duration = Duration::from_millis(2);
/// One that is being refused for load lets requests gather this long. A write costs more than several refusals.
const REST: Duration = Duration::from_millis(3);

/// The socket has closed, failed or stalled.
struct Ended;

impl From<axum::Error> for Ended {
    fn from(_: axum::Error) -> Self {
        Self
    }
}

pub fn accept(upgrade: WebSocketUpgrade, api: Arc<Api>, chain: Option<Chain>) -> Response {
    let upgrade = upgrade.max_message_size(limits::REQUEST_BYTES).max_frame_size(limits::REQUEST_BYTES);
    upgrade.read_buffer_size(READ_BUFFER_BYTES).on_upgrade(move |socket| async move {
        let (pushes, queue) = mpsc::channel(QUEUED_NOTIFICATIONS);
        converse(socket, &Client::new(api, chain, Some(Subscriptions::new(pushes))), queue).await;
    })
}

async fn converse(socket: WebSocket, client: &Client, mut pushes: mpsc::Receiver<Push>) {
    let mut wire = Wire { socket, backlog: Backlog::new(), pushed: 0, stall: None };
    let mut running = FuturesUnordered::new();
    // The size of the messages in `running`, each counted as at least a call's usual share of the limit.
    let mut load = 0;
    // Pending only if no part had anything to do, and then each has arranged to be woken.
    let mut round = |cx: &mut Context| -> Poll<Result<bool, Ended>> {
        let (mut read, mut finished, mut has_refused) = (0, 0, false);
        client.set_backlogged(!wire.backlog.takes_sends(Instant::now()));
        while read < BURST
            && load < limits::SOCKET_BYTES
            && !wire.backlog.is_full()
            && let Poll::Ready(request) = wire.poll_request(cx)?
        {
            read += 1;
            load += weight(&request);
            running.push(unconstrained(respond(client, request)));
        }
        while finished < 2 * BURST
            && !wire.backlog.is_full()
            && let Poll::Ready(Some((weight, answer))) = running.poll_next_unpin(cx)
        {
            finished += 1;
            load -= weight;
            if let Some(Answer { text, kind, is_overloaded }) = answer {
                has_refused |= is_overloaded;
                wire.queue(text, kind);
            }
        }
        let mut pushed = Vec::new();
        if wire.pushed < BURST && pushes.poll_recv_many(cx, &mut pushed, BURST).is_ready() {
            finished += pushed.len();
            pushed.into_iter().for_each(|push| wire.push(push));
        }
        let written = wire.write(cx)?;
        let may_rest = has_refused && read < BURST && finished < 2 * BURST;
        if read + finished + written > 0 { Poll::Ready(Ok(may_rest)) } else { Poll::Pending }
    };
    let mut turn_began = Instant::now();
    while let Ok(may_rest) = poll_fn(&mut round).await {
        if may_rest {
            sleep(REST).await;
            turn_began = Instant::now();
        } else if turn_began.elapsed() > TURN {
            tokio::task::yield_now().await;
            turn_began = Instant::now();
        }
    }
}

struct Wire {
    socket: WebSocket,
    /// Each message with whether a subscription pushed it.
    backlog: Backlog<(Message, bool)>,
    /// How many of those there are. The rest wait in their subscriptions, where they cost no memory.
    pushed: usize,
    /// Runs while the socket takes nothing.
    stall: Option<Pin<Box<Sleep>>>,
}

impl Wire {
    fn poll_request(&mut self, cx: &mut Context) -> Poll<Result<Bytes, Ended>> {
        loop {
            match ready!(self.socket.poll_next_unpin(cx)).ok_or(Ended)?? {
                Message::Text(text) => return Poll::Ready(Ok(text.into())),
                Message::Binary(bytes) => return Poll::Ready(Ok(bytes)),
                Message::Ping(_) | Message::Pong(_) | Message::Close(_) => {}
            }
        }
    }

    fn queue(&mut self, text: String, kind: Kind) {
        let bytes = text.len();
        self.backlog.push((Message::text(text), false), bytes, kind);
    }

    fn push(&mut self, push: Push) {
        let (bytes, message) = match push {
            Push::Notification(text) => (text.len(), Message::text(text)),
            Push::Broken(reason) => {
                let frame = CloseFrame { code: close_code::AGAIN, reason: reason.into() };
                (reason.len(), Message::Close(Some(frame)))
            }
        };
        self.pushed += 1;
        self.backlog.push((message, true), bytes, Kind::Other);
    }

    /// Writes as much as the socket takes without waiting, and says how many messages that was.
    fn write(&mut self, cx: &mut Context) -> Result<usize, Ended> {
        let (mut written, mut room) = (0, self.socket.poll_ready_unpin(cx)?.map(Ok));
        if room.is_ready() && !self.backlog.is_empty() {
            self.backlog.serve(|(message, is_pushed)| {
                self.pushed -= usize::from(is_pushed);
                written += 1;
                room = match self.socket.start_send_unpin(message) {
                    Ok(()) => self.socket.poll_ready_unpin(cx),
                    Err(error) => Poll::Ready(Err(error)),
                };
                matches!(room, Poll::Ready(Ok(())))
            });
        }
        let is_flushed = room?.is_ready() && self.socket.poll_flush_unpin(cx)?.is_ready();
        if is_flushed || written > 0 {
            self.stall = None;
        } else if self
            .stall
            .get_or_insert_with(|| Box::pin(sleep(limits::SOCKET_STALL)))
            .poll_unpin(cx)
            .is_ready()
        {
            return Err(Ended);
        }
        Ok(written)
    }
}

async fn respond(client: &Client, request: Bytes) -> (usize, Option<Answer>) {
    (weight(&request), answer(client, &request).await)
}

fn weight(request: &Bytes) -> usize {
    request.len().max(limits::SOCKET_BYTES / limits::SOCKET_CALLS)
}
