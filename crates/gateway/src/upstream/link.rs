//! One connection's reads and subscriptions, on their way to a full gateway and back.
//!
//! Each connection has a stream of its own, and the full gateway counts it as a connection from the client's address. So
//! clients share that gateway as if they had connected to it, and one that reads slowly holds up only itself.
//! An idle link closes, unless the full gateway holds something for it.

use super::{
    RETRY_PAUSE, Upstream,
    frames::{self, Incoming},
    tunnels::{Stream, WINDOW_BYTES},
    unreachable,
};
use crate::{
    clients::{Charge, Connection, Outgoing, Push},
    error::RpcError,
    limits,
    message::{self, Relayed},
    render::Json,
};
use flotilla_net::Peer;
use flotilla_protocol::Chain;
use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::Mutex;
use std::{io, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncWriteExt, BufReader, ReadHalf, WriteHalf},
    sync::{mpsc, oneshot},
    time::{Instant, sleep},
};

/// By this call a gateway that only sends says whether its client got the changes that a poll gave.
pub const SETTLE_POLL: &str = "flotilla_settlePoll";
/// What a link counts as while it reads all that comes.
const LINK_BYTES: usize = 16 << 10;
const IDLE: Duration = Duration::from_secs(1);
const WRITTEN_AT_ONCE: usize = 256;

/// A connection's link, made when it is first needed and again after it breaks. It closes with the last clone of this.
#[derive(Clone, Default)]
pub struct Links(Arc<Mutex<Option<Link>>>);

struct Link {
    /// Bounded by the connection's limits on unanswered calls.
    requests: mpsc::UnboundedSender<Request>,
    next_id: u64,
}

struct Request {
    id: u64,
    frame: Vec<u8>,
    /// For the frame, and its copy on the way out.
    _charge: Charge,
    subscribes: bool,
    /// Its reply cannot be asked for again.
    moves_filter: bool,
    answer: oneshot::Sender<Option<Answer>>,
}

type Answer = Outgoing<Result<Json, RpcError>>;

struct Conversation {
    connection: Connection,
    pushes: Option<mpsc::Sender<Push>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    unanswered: HashMap<u64, Request>,
    has_subscribed: bool,
    /// The full gateway ends a filter whose poll is unsettled when the link closes.
    has_polled: bool,
}

/// One call, and the connection that made it.
pub struct Call<'a> {
    pub connection: &'a Connection,
    /// Where its notifications go, if it is a WebSocket.
    pub pushes: Option<&'a mpsc::Sender<Push>>,
    pub chain: Option<Chain>,
    pub method: &'a str,
    pub params: Option<&'a str>,
}

impl Call<'_> {
    /// A settlement that was repeated could confirm a later poll.
    fn moves_filter(&self) -> bool {
        matches!(self.method, "eth_getFilterChanges" | SETTLE_POLL)
    }
}

impl Links {
    /// A read that is cut off is asked again, of another full gateway if need be.
    pub async fn ask(&self, upstream: &Arc<Upstream>, call: Call<'_>) -> Result<Json, RpcError> {
        let mut first_failure = None;
        loop {
            match self.send(upstream, &call).await {
                Ok(Some(answer)) => return answer.reply,
                // The poll may have moved its filter on, so another would skip those changes without a word.
                Ok(None) if call.moves_filter() => return Err(RpcError::UnknownFilter),
                Ok(None) | Err(_) => {}
            }
            if first_failure.get_or_insert_with(Instant::now).elapsed() > limits::CATCH_UP_TIMEOUT {
                return Err(unreachable());
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Makes a call about the present link's subscriptions. If that has broken, they have ended.
    pub fn tell(&self, call: Call) {
        self.0.lock().iter_mut().for_each(|link| drop(link.send(&call)));
    }

    /// Gives `None` if the link broke after the call was written, and fails if it did before.
    fn send(&self, upstream: &Arc<Upstream>, call: &Call) -> oneshot::Receiver<Option<Answer>> {
        let mut link = self.0.lock();
        link.take_if(|link| link.requests.is_closed());
        let link = link.get_or_insert_with(|| {
            let (requests, queue) = mpsc::unbounded_channel();
            let (connection, pushes) = (call.connection.clone(), call.pushes.cloned());
            tokio::spawn(
                Conversation { connection, pushes, state: Mutex::default() }.run(upstream.clone(), queue),
            );
            Link { requests, next_id: 0 }
        });
        link.send(call)
    }
}

impl Link {
    fn send(&mut self, call: &Call) -> oneshot::Receiver<Option<Answer>> {
        self.next_id += 1;
        let (id, (answer, answered)) = (self.next_id, oneshot::channel());
        let frame = frames::text(message::relay(id, call.chain, call.method, call.params).as_bytes());
        let (_charge, subscribes) = (call.connection.charge(2 * frame.len()), call.method == "eth_subscribe");
        _ = self.requests.send(Request {
            id,
            frame,
            _charge,
            subscribes,
            moves_filter: call.moves_filter(),
            answer,
        });
        answered
    }
}

impl Conversation {
    async fn run(self, upstream: Arc<Upstream>, mut queue: mpsc::UnboundedReceiver<Request>) {
        let _buffers = self.connection.charge(LINK_BYTES);
        let (this, requests, tunnels) = (&self, &mut queue, &upstream.tunnels);
        let converse = |peer: Peer| async move {
            let stream = tunnels.open(peer, this.connection.id()).await?;
            let ((reader, writer), (pings, pinged)) = (tokio::io::split(stream), mpsc::channel(1));
            tokio::select! {
                ended = this.read(reader, pings) => ended.ok(),
                ended = this.write(writer, requests, pinged) => ended.ok(),
            }
        };
        upstream.with_chosen(converse).await;
        drop(queue);
        let State { unanswered, has_subscribed, .. } = std::mem::take(&mut *self.state.lock());
        unanswered.into_values().for_each(|request| _ = request.answer.send(None));
        if let Some(pushes) = self.pushes.filter(|_| has_subscribed) {
            _ = pushes.send(Push::Broken("the gateway that served a subscription has broken it off")).await;
        }
    }

    async fn write(
        &self,
        mut stream: WriteHalf<Stream>,
        queue: &mut mpsc::UnboundedReceiver<Request>,
        mut pinged: mpsc::Receiver<()>,
    ) -> io::Result<()> {
        let mut requests = Vec::new();
        loop {
            let mut bytes = tokio::select! {
                count = queue.recv_many(&mut requests, WRITTEN_AT_ONCE) => match count {
                    0 => return Ok(()),
                    _ => Vec::new(),
                },
                Some(()) = pinged.recv() => frames::pong(),
                () = self.idle() => return Ok(()),
            };
            for mut request in requests.drain(..) {
                bytes.extend(std::mem::take(&mut request.frame));
                let mut state = self.state.lock();
                state.has_polled |= request.moves_filter;
                state.unanswered.insert(request.id, request);
            }
            stream.write_all(&bytes).await?;
            stream.flush().await?;
        }
    }

    async fn read(&self, stream: ReadHalf<Stream>, pings: mpsc::Sender<()>) -> io::Result<()> {
        let (mut stream, mut charge) = (BufReader::new(stream), self.connection.charge(0));
        loop {
            self.await_client(self.connection.room_for_replies()).await;
            let incoming = frames::read(&mut stream, &mut charge, |start| self.may_be_refused(start)).await?;
            charge.resize(0);
            match incoming {
                Incoming::Text(text) => self.await_client(self.deliver(text)).await,
                Incoming::Skipped(start, refusal) => {
                    Relayed::id_in(start.start())
                        .into_iter()
                        .for_each(|id| self.answer(id, 0, Err(refusal.clone())));
                }
                Incoming::Ping => _ = pings.try_send(()),
                Incoming::Close => return Ok(()),
            }
        }
    }

    /// The stream's window can fill meanwhile.
    async fn await_client(&self, wait: impl Future<Output = ()>) {
        let mut wait = std::pin::pin!(tokio::task::coop::unconstrained(wait));
        if wait.as_mut().now_or_never().is_none() {
            let _window = self.connection.charge(WINDOW_BYTES);
            wait.await;
        }
    }

    /// Ends once nothing would be lost with the link.
    async fn idle(&self) {
        loop {
            sleep(IDLE).await;
            let State { unanswered, has_subscribed: false, has_polled: false } = &*self.state.lock() else {
                break;
            };
            if unanswered.is_empty() {
                return;
            }
        }
        std::future::pending().await
    }

    fn may_be_refused(&self, start: &str) -> bool {
        let unanswered = &self.state.lock().unanswered;
        Relayed::id_in(start).and_then(|id| unanswered.get(&id)).is_some_and(|request| !request.moves_filter)
    }

    fn answer(&self, id: u64, bytes: usize, result: Result<Json, RpcError>) {
        let Some(request) = self.state.lock().unanswered.remove(&id) else { return };
        self.state.lock().has_subscribed |= request.subscribes && result.is_ok();
        _ = request.answer.send(Some(self.connection.outgoing(bytes, result)));
    }

    async fn deliver(&self, text: Json) {
        let bytes = text.len();
        match Relayed::parse(text) {
            Relayed::Reply { id, result } => self.answer(id, bytes, result),
            Relayed::Notification(text) => {
                if let Some(pushes) = &self.pushes {
                    _ = pushes.send(Push::Notification(self.connection.send(text))).await;
                }
            }
        }
    }
}
