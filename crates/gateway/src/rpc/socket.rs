//! One WebSocket.
//!
//! Its calls run concurrently and are answered as they finish. A frame resolves hundreds of sends at once,
//! so all replies that are ready go out in one write. Reading never waits for writing until the backlog is full.
//!
//! Once receipts fill it, sends are left unpolled, so that no more are made. Single reads go on, since they hold
//! turns that others need, and they wait for room by themselves.
//!
//! Calls are exempt from tokio's budget. Once a task has spent that, every ready call would be polled in vain and
//! woken again, which is quadratic in a backlog. The task yields by the clock instead.

use super::{
    Answer, answer,
    backlog::Kind,
    intake::Intake,
    wire::{Ended, Stream, Wire},
    withdraw::Passes,
};
use crate::{
    clients::{Connection, Push},
    limits,
    methods::{Answered, Api, Client, Origin, Polling, SendBatches, Subscriptions},
    workers::Seat,
};
use axum::{
    body::Body,
    extract::Request,
    http::{HeaderValue, StatusCode, header::SEC_WEBSOCKET_EXTENSIONS},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use flotilla_protocol::Chain;
use flotilla_websocket::{ACCEPTANCE, is_acceptable};
use futures::{StreamExt, stream::FuturesUnordered};
use hyper_util::rt::TokioIo;
use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};
use tokio::{sync::mpsc, task::coop::unconstrained, time::sleep};
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;

const QUEUED_NOTIFICATIONS: usize = 1024;
/// The most messages that one round reads. It may finish twice as many calls, so that those never pile up.
pub(super) const BURST: usize = 256;
/// A socket with a backlog lets other tasks run this often.
pub(super) const TURN: Duration = Duration::from_millis(2);
/// One that is being refused for load lets requests gather this long. A write costs more than several refusals.
const REST: Duration = Duration::from_millis(3);
/// And it keeps its [`Seat::Crowd`] for this long after its last such refusal.
const IN_CROWD: Duration = Duration::from_secs(1);

pub fn accept(
    request: Request,
    api: Arc<Api>,
    connection: Connection,
    origin: Origin,
    chain: Option<Chain>,
) -> Response {
    let mut response = match create_response_with_body(&request, Body::empty) {
        Ok(response) => response,
        Err(cause) => return (StatusCode::BAD_REQUEST, cause.to_string()).into_response(),
    };
    let offers = request.headers().get_all(SEC_WEBSOCKET_EXTENSIONS);
    let compresses = offers.iter().flat_map(HeaderValue::to_str).any(is_acceptable);
    if compresses {
        response.headers_mut().insert(SEC_WEBSOCKET_EXTENSIONS, HeaderValue::from_static(ACCEPTANCE));
    }
    tokio::spawn(async move {
        let Ok(stream) = hyper::upgrade::on(request).await else { return };
        serve(TokioIo::new(stream), compresses, api, connection, origin, chain).await;
    });
    response
}

/// Serves a stream that carries a WebSocket's frames.
pub async fn serve(
    stream: impl Stream + 'static,
    compresses: bool,
    api: Arc<Api>,
    connection: Connection,
    origin: Origin,
    chain: Option<Chain>,
) {
    let wire = Wire::open(stream, &connection, compresses);
    let wire = if matches!(origin, Origin::Gateway) { wire.telling_lengths() } else { wire };
    let (pushes, queue) = mpsc::channel(QUEUED_NOTIFICATIONS);
    let runtimes = api.workers.runtimes.clone();
    let client =
        Arc::new(Client::new(api, connection.clone(), origin, chain, Some(Subscriptions::new(pushes))));
    let (intake, is_refused) = (Intake::new(runtimes.intake.clone()), Arc::new(AtomicBool::new(false)));
    let watched = (client.clone(), is_refused.clone());
    let seat = move || match (watched.0.has_sent(), watched.1.load(Relaxed)) {
        (false, _) => Seat::Readers,
        (true, false) => Seat::Node,
        (true, true) => Seat::Crowd,
    };
    let conversation =
        async move { connection.until_evicted(converse(wire, &client, queue, intake, &is_refused)).await };
    runtimes.host(Box::pin(conversation), seat).await;
}

/// What has calls to finish.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Reads,
    Sends,
    Pausable,
}

async fn converse(
    mut wire: Wire,
    client: &Client,
    mut pushes: mpsc::Receiver<Push>,
    mut intake: Intake,
    is_refused: &AtomicBool,
) {
    let (mut pausable, mut reads) = (FuturesUnordered::new(), FuturesUnordered::new());
    let mut sends = SendBatches::new(client);
    // The size of the messages in those, each counted as at least a call's usual share of the limit.
    let (mut load, mut charge) = (0, client.connection.charge(0));
    let mut refused_at = None;
    // Pending only if no part had anything to do, and then each has arranged to be woken.
    let mut round = |cx: &mut Context, intake: &mut Intake| -> Poll<Result<bool, Ended>> {
        let (mut read, mut finished, mut has_refused) = (0, 0, false);
        client.set_backlogged(!wire.backlog.takes_sends());
        let is_within_share = load == 0 || client.connection.is_within_share();
        // A few compressed bytes can be a long request, and what a round reads is counted only after it.
        let most = limits::SOCKET_BYTES.min(load + limits::REQUEST_BYTES);
        let allowance = intake.allowance(cx, client.has_sent());
        // Once a send has gone the other way, the next batch must not pass it, and so is left to the next round.
        let (read_at, mut has_unbatched, mut is_cut_short) = (tokio::time::Instant::now(), false, false);
        while read < allowance
            && !is_cut_short
            && is_within_share
            && load < most
            && !wire.backlog.is_full()
            && let Poll::Ready(request) = wire.poll_request(cx)?
        {
            read += 1;
            let bytes = request.bytes();
            load += weight(bytes);
            let polling = Polling::of(bytes);
            if polling == Polling::Pausable {
                if sends.gather(bytes, weight(bytes)) {
                    is_cut_short = has_unbatched;
                    continue;
                }
                sends.submit(read_at);
                has_unbatched = true;
            }
            let running = if polling == Polling::Pausable { &mut pausable } else { &mut reads };
            running.push(unconstrained(respond(client, request.keep(), polling)));
        }
        if !is_cut_short {
            sends.submit(read_at);
        }
        for source in [Source::Reads, Source::Sends, Source::Pausable] {
            let most = finished + 2 * BURST;
            while finished < most
                && (source == Source::Reads || !wire.backlog.is_full() || wire.backlog.takes_sends())
                && let Poll::Ready(Some((weight, answer))) = match source {
                    Source::Reads => reads.poll_next_unpin(cx),
                    Source::Sends => sends.poll_next(cx).map(|answered| Some(answer_of(client, answered))),
                    Source::Pausable => pausable.poll_next_unpin(cx),
                }
            {
                finished += 1;
                load -= weight;
                if let Some(Answer { text, kind, is_overloaded, passes }) = answer {
                    has_refused |= is_overloaded;
                    wire.queue(text, kind, passes);
                    // A round can make hundreds of large replies.
                    if client.connection.is_evicted() {
                        return Poll::Ready(Err(Ended));
                    }
                }
            }
        }
        charge.resize(load);
        intake.took(read, allowance, client.has_sent());
        let mut pushed = Vec::new();
        if wire.pushed < BURST && pushes.poll_recv_many(cx, &mut pushed, BURST).is_ready() {
            finished += pushed.len();
            pushed.into_iter().for_each(|push| wire.push(push));
        }
        wire.expects_replies = load > 0;
        let written = wire.write(cx)?;
        refused_at =
            if has_refused { Some(read_at) } else { refused_at.filter(|at| read_at < *at + IN_CROWD) };
        is_refused.store(refused_at.is_some(), Relaxed);
        let is_surging = has_refused || (read > 0 && sends.is_refused);
        let may_rest = is_surging && !is_cut_short && read < allowance && finished < 2 * BURST;
        if read + finished + written > 0 { Poll::Ready(Ok(may_rest)) } else { Poll::Pending }
    };
    // A turn ends whenever the task waits.
    let mut turn_began = None;
    loop {
        let timed_round = poll_fn(|cx| {
            let began = turn_began.take().unwrap_or_else(Instant::now);
            round(cx, &mut intake).map_ok(|may_rest| (may_rest, began))
        });
        let Ok((may_rest, began)) = timed_round.await else { return };
        let intake_turn = intake.turn.take();
        if intake_turn.is_some() || (!may_rest && began.elapsed() > TURN) {
            tokio::task::yield_now().await;
        } else if !may_rest {
            turn_began = Some(began);
        }
        drop(intake_turn);
        if may_rest {
            sleep(REST).await;
        }
    }
}

async fn respond(client: &Client, request: Bytes, polling: Polling) -> (usize, Option<Answer>) {
    (weight(&request), answer(client, &request, polling).await)
}

fn answer_of(client: &Client, answered: Answered) -> (usize, Option<Answer>) {
    let Answered { weight, text, pass, is_overloaded } = answered;
    let kind = if pass.is_some() { Kind::Receipt } else { Kind::Error };
    (
        weight,
        Some(Answer {
            text: client.connection.send(text),
            kind,
            is_overloaded,
            passes: Passes::Single(pass),
        }),
    )
}

fn weight(request: &[u8]) -> usize {
    request.len().max(limits::CALL_BYTES)
}
