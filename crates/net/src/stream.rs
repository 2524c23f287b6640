//! Messages both ways, in order and once each, across any number of broken connections.
//!
//! The caller opens a connection with an [`Opening`], and opens another with the same whenever that breaks. The server
//! finds the stream that the opening names, and [resumes](OrderedStream::resume) it there. Each end numbers its messages,
//! keeps them until the other says that it has taken them, and sends what it keeps again on each new connection.
//!
//! What an end keeps is also its use of credit. So a reader that stops holds the writer back, by a known amount.
//!
//! A stream has no task. It reads, writes and reconnects only while its owner waits for a [`Signal`].

use crate::{
    Peer, Refusal, Tunnel,
    connection::SILENT_BEATS,
    server::BEAT_INTERVAL,
    tagged, traffic,
    wire::{HEADER_BYTES, Kind, MAX_MESSAGE_BYTES, Message, Reader, write_batch},
};
use bytes::{Buf, Bytes};
use flotilla_protocol::rpc::Opening;
use futures::{FutureExt, future::BoxFuture};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::VecDeque,
    future::poll_fn,
    io::{self, IoSlice},
    marker::PhantomData,
    pin::{Pin, pin},
    task::{Context, Poll, Waker, ready},
    time::Duration,
};
use tokio::{
    io::AsyncWrite,
    task::unconstrained,
    time::{Instant, Interval, MissedTickBehavior, interval_at, sleep},
};

/// The pause before each further attempt to connect doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(100)];
/// A reader gives credit back once it has taken a window divided by this, and with each beat.
const CREDIT_STEPS: usize = 16;
const PIECES_IN_WRITE: usize = 64;

#[derive(Debug)]
pub enum Signal<T> {
    Message(T),
    /// [`OrderedStream::has_room`] is true again.
    Room,
    /// A connection has ended, or none could be made. Nothing is lost, and the stream goes on.
    Broken(io::Error),
}

/// One end, which sends `Out` and receives `In`.
pub struct OrderedStream<Out, In> {
    method: &'static str,
    window: usize,
    /// What the other end is not known to have taken, from the message numbered `first_kept`.
    kept: Queue,
    first_kept: u64,
    /// What has come and is yet to be taken.
    inbox: Queue,
    /// The number of the next to come. An end that has had none starts wherever the other does.
    expected: Option<u64>,
    /// Taken since credit was last given.
    uncredited: usize,
    link: Option<Link>,
    caller: Option<Redial>,
    /// Signals that are due.
    broken: Option<io::Error>,
    was_full: bool,
    /// Of the task that last waited for a signal.
    waker: Waker,
    messages: PhantomData<fn(Out) -> In>,
}

/// A connection that a caller has opened for a stream.
pub struct Accepted {
    reader: Reader<Tunnel>,
    /// The number of the first message that the caller lacks.
    lacks: u64,
}

#[derive(Default)]
struct Queue {
    bodies: VecDeque<Bytes>,
    bytes: usize,
}

struct Link {
    reader: Reader<Tunnel>,
    unwritten: VecDeque<Bytes>,
    is_flushed: bool,
    ticks: Interval,
    /// Counts ticks, not time, so that a pause of this process is not taken for the other side's silence.
    silent_ticks: u32,
    has_heard: bool,
}

struct Redial {
    peer: Peer,
    opening: Bytes,
    is_pulsed: bool,
    attempt: Option<BoxFuture<'static, io::Result<Tunnel>>>,
    pause: Duration,
}

impl Peer {
    /// A stream to the other node's [`Router::streams`](crate::Router::streams).
    pub fn stream<O: Opening>(&self, opening: &O) -> OrderedStream<O::Up, O::Down> {
        let (peer, opening) = (self.clone(), tagged::encode(opening));
        let caller =
            Some(Redial { peer, opening, is_pulsed: O::IS_PULSED, attempt: None, pause: Duration::ZERO });
        OrderedStream { caller, ..OrderedStream::new::<O>() }
    }
}

impl<Out: Serialize, In: DeserializeOwned> OrderedStream<Out, In> {
    fn new<O: Opening>() -> Self {
        const { assert!(O::METHOD.len() <= u8::MAX as usize) };
        Self {
            method: O::METHOD,
            window: O::WINDOW_BYTES,
            kept: Queue::default(),
            first_kept: 0,
            inbox: Queue::default(),
            expected: None,
            uncredited: 0,
            link: None,
            caller: None,
            broken: None,
            was_full: false,
            waker: Waker::noop().clone(),
            messages: PhantomData,
        }
    }

    /// The server's end of a stream that it did not have. If an earlier process did, this gets all that that was not
    /// known to have taken.
    pub fn accept<O: Opening<Up = In, Down = Out>>(connection: Accepted) -> Self {
        let mut stream = Self { first_kept: connection.lacks, ..Self::new::<O>() };
        stream.resume(connection);
        stream
    }

    /// Goes on in another connection.
    pub fn resume(&mut self, connection: Accepted) {
        self.attach(Link::new(connection.reader));
    }

    pub fn is_connected(&self) -> bool {
        self.link.is_some()
    }

    /// Whether it has credit for another message, of any size.
    pub fn has_room(&self) -> bool {
        self.kept.bytes < self.window
    }

    /// It never waits, and ignores credit. The message leaves when the owner next waits for a signal, or flushes.
    pub fn send(&mut self, message: &Out) {
        let body = tagged::encode(message);
        assert!(body.len() <= MAX_MESSAGE_BYTES, "a message of {} is over the size limit", self.method);
        if let Some(link) = &mut self.link {
            link.queue(self.method, Message::reply(Kind::Item, self.kept.end(self.first_kept), body.clone()));
        }
        self.kept.push(body);
        self.was_full |= !self.has_room();
    }

    /// Writes what the socket takes now. Any task may call this.
    pub fn flush(&mut self) {
        let Some(link) = &mut self.link else { return };
        // Tokio would otherwise have a busy task's write yield.
        let write = pin!(unconstrained(poll_fn(|cx| link.poll_write(cx))));
        if let Poll::Ready(Err(error)) = write.poll(&mut Context::from_waker(&self.waker)) {
            (self.link, self.broken) = (None, Some(error));
            self.waker.wake_by_ref();
        }
    }

    /// It is safe to cancel.
    pub async fn signal(&mut self) -> Signal<In> {
        self.signal_if(true).await
    }

    /// The same, but with no message unless `wants_message`.
    pub async fn signal_if(&mut self, wants_message: bool) -> Signal<In> {
        poll_fn(|cx| self.poll_signal(cx, wants_message)).await
    }

    /// The next message, whatever happens meanwhile. It is safe to cancel.
    pub async fn receive(&mut self) -> In {
        loop {
            if let Signal::Message(message) = self.signal().await {
                return message;
            }
        }
    }

    pub fn poll_signal(&mut self, cx: &mut Context, wants_message: bool) -> Poll<Signal<In>> {
        self.waker.clone_from(cx.waker());
        if let Poll::Ready(error) = self.poll_link(cx) {
            (self.link, self.broken) = (None, Some(error));
        }
        if wants_message && let Some(message) = self.take() {
            Poll::Ready(Signal::Message(message))
        } else if let Some(error) = self.broken.take() {
            tracing::debug!(method = self.method, %error, "a stream has no connection");
            Poll::Ready(Signal::Broken(error))
        } else if self.has_room() && std::mem::take(&mut self.was_full) {
            Poll::Ready(Signal::Room)
        } else {
            Poll::Pending
        }
    }

    /// The next message, if that has been read already.
    pub fn take(&mut self) -> Option<In> {
        match tagged::decode(self.inbox.bodies.front()?) {
            Ok(message) => {
                self.uncredited += self.inbox.pop();
                if self.uncredited >= self.window / CREDIT_STEPS {
                    self.beat();
                }
                Some(message)
            }
            // Nothing may pass it, so the other end is left to send it again.
            Err(error) => {
                tracing::warn!(method = self.method, %error, "a stream is stuck at a message");
                (self.expected, self.inbox) = (Some(self.taken()), Queue::default());
                (self.link, self.broken) = (None, Some(io::Error::new(io::ErrorKind::InvalidData, error)));
                None
            }
        }
    }

    fn taken(&self) -> u64 {
        self.expected.map_or(0, |expected| expected - self.inbox.bodies.len() as u64)
    }

    /// Shows that this end is alive, and says how many messages it has taken.
    fn beat(&mut self) {
        let beat = Message::reply(Kind::Beat, self.taken(), Bytes::new());
        self.link.iter_mut().for_each(|link| link.queue("beat", beat.clone()));
        self.uncredited = 0;
    }

    fn attach(&mut self, mut link: Link) {
        for (number, body) in (self.first_kept..).zip(&self.kept.bodies) {
            link.queue(self.method, Message::reply(Kind::Item, number, body.clone()));
        }
        (self.link, self.broken) = (Some(link), None);
        self.beat();
    }

    /// Does all that the connection allows, and is ready when that has failed.
    fn poll_link(&mut self, cx: &mut Context) -> Poll<io::Error> {
        let mut work = || {
            if self.link.is_none() {
                let Some(caller) = &mut self.caller else { return Poll::Pending };
                let mut link = Link::new(Reader::new(ready!(caller.poll_dial(cx))?));
                let (method, body) = (self.method.into(), caller.opening.clone());
                let id = self.expected.unwrap_or(0);
                link.queue(self.method, Message { kind: Kind::Open, id, method, body });
                self.attach(link);
            }
            // What the other end said before it went is read before a write can fail.
            self.read(cx)?;
            while self.link().ticks.poll_tick(cx).is_ready() {
                self.tick()?;
            }
            ready!(self.link().poll_write(cx))?;
            Poll::<io::Result<std::convert::Infallible>>::Pending
        };
        work().map(|Err(error)| error)
    }

    fn link(&mut self) -> &mut Link {
        self.link.as_mut().expect("it is connected")
    }

    /// Only a writer that goes far beyond its credit makes it stop.
    fn is_reading(&self) -> bool {
        self.inbox.bytes < 2 * self.window
    }

    fn read(&mut self, cx: &mut Context) -> io::Result<()> {
        while self.is_reading() {
            let Poll::Ready(message) = self.link().poll_read(cx)? else { break };
            match message.kind {
                Kind::Item => self.arrive(message)?,
                Kind::Beat => self.release(message.id)?,
                _ => {
                    return Err(io::Error::other(
                        message.into_response().err().ok_or(io::ErrorKind::InvalidData)?,
                    ));
                }
            }
        }
        Ok(())
    }

    fn arrive(&mut self, Message { id, body, .. }: Message) -> io::Result<()> {
        let expected = self.expected.unwrap_or(id);
        if id > expected || id == u64::MAX {
            return Err(io::Error::other("the other end has skipped a message"));
        }
        if id == expected {
            self.inbox.push(body);
            self.expected = Some(id + 1);
        }
        Ok(())
    }

    fn release(&mut self, taken: u64) -> io::Result<()> {
        if taken > self.kept.end(self.first_kept) {
            return Err(io::Error::other("the other end has taken a message that was never sent"));
        }
        (self.first_kept..taken).for_each(|_| _ = self.kept.pop());
        self.first_kept = self.first_kept.max(taken);
        Ok(())
    }

    fn tick(&mut self) -> io::Result<()> {
        self.caller.iter_mut().for_each(|caller| caller.pause = Duration::ZERO);
        let (is_reading, is_pulsed) =
            (self.is_reading(), self.caller.as_ref().is_some_and(|it| it.is_pulsed));
        let link = self.link();
        link.silent_ticks += u32::from(is_reading);
        if link.silent_ticks > if is_pulsed && link.has_heard { 1 } else { SILENT_BEATS } {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "the other side fell silent"));
        }
        if link.unwritten.is_empty() {
            self.beat();
        }
        Ok(())
    }
}

impl Queue {
    fn push(&mut self, body: Bytes) {
        self.bytes += HEADER_BYTES + body.len();
        self.bodies.push_back(body);
    }

    /// Returns the credit that the first used.
    fn pop(&mut self) -> usize {
        let bytes = self.bodies.pop_front().map_or(0, |body| HEADER_BYTES + body.len());
        self.bytes -= bytes;
        bytes
    }

    /// The number after its last.
    fn end(&self, first: u64) -> u64 {
        first.saturating_add(self.bodies.len() as u64)
    }
}

impl Link {
    fn new(reader: Reader<Tunnel>) -> Self {
        let mut ticks = interval_at(Instant::now() + BEAT_INTERVAL, BEAT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            reader,
            unwritten: VecDeque::new(),
            is_flushed: true,
            ticks,
            silent_ticks: 0,
            has_heard: false,
        }
    }

    fn queue(&mut self, counted_as: &'static str, message: Message) {
        traffic::count(counted_as, HEADER_BYTES + message.method.len() + message.body.len());
        let pieces = [Bytes::copy_from_slice(&message.header()), message.method, message.body];
        self.unwritten.extend(pieces.into_iter().filter(|piece| !piece.is_empty()));
    }

    /// Any bytes are a sign of life, so a slow link is not given up in the middle of a large message.
    fn poll_read(&mut self, cx: &mut Context) -> Poll<io::Result<Message>> {
        let buffered = self.reader.buffered();
        let read = pin!(self.reader.next()).poll(cx);
        if read.is_ready() || self.reader.buffered() > buffered {
            (self.silent_ticks, self.has_heard) = (0, true);
        }
        read
    }

    fn poll_write(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut tunnel = Pin::new(&mut self.reader.stream);
        while !self.unwritten.is_empty() {
            let pieces =
                Vec::from_iter(self.unwritten.iter().take(PIECES_IN_WRITE).map(|it| IoSlice::new(it)));
            let mut written = ready!(tunnel.as_mut().poll_write_vectored(cx, &pieces))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            while let Some(piece) = self.unwritten.pop_front_if(|piece| piece.len() <= written) {
                written -= piece.len();
            }
            self.unwritten.front_mut().into_iter().for_each(|piece| piece.advance(written));
            self.is_flushed = false;
        }
        if !self.is_flushed {
            ready!(tunnel.poll_flush(cx))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }
}

impl Redial {
    fn poll_dial(&mut self, cx: &mut Context) -> Poll<io::Result<Tunnel>> {
        let attempt = self.attempt.get_or_insert_with(|| {
            let (peer, pause) = (self.peer.clone(), self.pause);
            self.pause = (2 * pause).clamp(PAUSES[0], PAUSES[1]);
            Box::pin(async move {
                if !pause.is_zero() {
                    sleep(pause).await;
                }
                peer.channel.dial().await
            })
        });
        let dialed = ready!(attempt.poll_unpin(cx));
        self.attempt = None;
        Poll::Ready(dialed)
    }
}

/// Takes a connection, given its encoded opening.
pub(crate) type Acceptor = Box<dyn FnOnce(Accepted) -> BoxFuture<'static, ()> + Send>;

/// The server's end of a new connection.
pub(crate) async fn serve(
    tunnel: Tunnel,
    route: impl FnOnce(&[u8], &[u8]) -> Result<Acceptor, Refusal>,
) -> io::Result<()> {
    let mut reader = Reader::new(tunnel);
    let Message { id: lacks, method, body, .. } = reader.next().await?;
    match route(&method, &body) {
        Ok(accept) => accept(Accepted { reader, lacks }).await,
        Err(refusal) => write_batch(&mut reader.stream, &[Message::refusal(0, &refusal)]).await?,
    }
    Ok(())
}
