//! The frames of one WebSocket: whole requests in, and replies out in the [`Backlog`]'s order.

use super::{
    backlog::{Backlog, Kind},
    compression::{Compressor, inflate_request},
    withdraw::Passes,
};
use crate::{
    clients::{Charge, Connection, Push, Unsent},
    limits,
};
use bytes::Bytes;
use flotilla_websocket::Inflow;
use futures::{FutureExt, SinkExt, StreamExt};
use std::{
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::{Instant, Interval, MissedTickBehavior, interval_at},
};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        self, Message,
        protocol::{
            CloseFrame, Role, WebSocketConfig,
            frame::{
                Frame,
                coding::{CloseCode, Data, OpCode},
            },
        },
    },
};

/// The whole buffer is zeroed before every read, so it is kept small.
const READ_BUFFER_BYTES: usize = 16 << 10;
/// Longer replies go in fragments. The library copies a frame into a buffer that never shrinks, and moves the
/// rest of it after every partial write.
const FRAGMENT_BYTES: usize = 128 << 10;
/// The library's buffers may grow by this much and be kept, as part of what any connection takes.
const KEPT_BYTES: usize = 8 << 10;
/// While replies are expected and memory is plentiful, they may keep this much more. Each frame's receipts would regrow them.
const BUSY_BYTES: usize = 5 * FRAGMENT_BYTES;
/// The library queues a pong for every ping. After this many, reading waits until they are written.
const UNWRITTEN_PONGS: usize = 64;

/// The socket has closed or failed, or its client no longer answers pings.
pub struct Ended;

impl From<tungstenite::Error> for Ended {
    fn from(_: tungstenite::Error) -> Self {
        Self
    }
}

/// A slice of the library's buffer, so a short call that waited with it would keep all of that.
pub struct Request(Bytes);

impl Request {
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn keep(self) -> Bytes {
        Bytes::copy_from_slice(&self.0)
    }
}

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

pub struct Wire {
    writer: Writer,
    /// The library's, once they have outgrown [`KEPT_BYTES`].
    buffers: Charge,
    /// The library has given every whole message that it has read.
    is_drained: bool,
    /// Each message with whether a subscription pushed it.
    pub backlog: Backlog<(Out, bool)>,
    /// How many of those there are. The rest wait in their subscriptions.
    pub pushed: usize,
    /// Calls are running, so its buffers will soon be needed again.
    pub expects_replies: bool,
    /// Pings read since the library was last known to have nothing to write.
    pongs: usize,
    pings: Interval,
    /// Intervals in a row in which nothing was read or written.
    quiet: u8,
}

pub enum Out {
    Text(Unsent, Passes),
    Control(Message),
}

type Socket = WebSocketStream<Inflow<Box<dyn Stream>>>;

fn socket_over(stream: Inflow<Box<dyn Stream>>) -> Socket {
    let config = WebSocketConfig::default()
        .max_message_size(Some(limits::REQUEST_BYTES))
        .max_frame_size(Some(limits::REQUEST_BYTES))
        .read_buffer_size(READ_BUFFER_BYTES);
    Socket::from_raw_socket(stream, Role::Server, Some(config)).now_or_never().expect("it does no I/O")
}

struct Writer {
    socket: Socket,
    /// The bytes that the library has been given since it last had none to write, and the most that this has been.
    unflushed: usize,
    most_unflushed: usize,
    /// Either end has sent a close, which only this `socket` knows of.
    is_closing: bool,
    compressor: Option<Compressor>,
    /// What is left of a reply in fragments. No other may come between those.
    rest: Unsent,
    /// Whether a reply in fragments follows a pong that gives its length.
    tells_lengths: bool,
}

impl Wire {
    pub fn open(stream: impl Stream + 'static, connection: &Connection, compresses: bool) -> Self {
        let socket = socket_over(Inflow::new(Box::new(stream), compresses));
        let compressor = compresses.then(|| Compressor::new(connection.clone()));
        let buffers = connection.charge(0);
        let (writer, pings) = (
            Writer {
                socket,
                unflushed: 0,
                most_unflushed: 0,
                is_closing: false,
                compressor,
                rest: Unsent::default(),
                tells_lengths: false,
            },
            every(limits::PING_INTERVAL),
        );
        Self {
            writer,
            buffers,
            is_drained: false,
            backlog: Backlog::new(),
            pushed: 0,
            expects_replies: false,
            pongs: 0,
            pings,
            quiet: 0,
        }
    }

    /// Has it tell the length of each long message first, in a pong.
    pub fn telling_lengths(mut self) -> Self {
        self.writer.tells_lengths = true;
        self
    }

    /// A client's silence counts only while this is being polled.
    pub fn poll_request(&mut self, cx: &mut Context) -> Poll<Result<Request, Ended>> {
        loop {
            if self.pongs >= UNWRITTEN_PONGS {
                ready!(self.writer.socket.poll_flush_unpin(cx))?;
                self.pongs = 0;
            }
            let message = self.writer.socket.poll_next_unpin(cx);
            self.is_drained = message.is_pending();
            self.count_buffers();
            let Poll::Ready(message) = message else { break };
            self.quiet = 0;
            match message.ok_or(Ended)?? {
                request @ (Message::Text(_) | Message::Binary(_)) => {
                    let mut request = request.into_data();
                    if self.writer.socket.get_mut().was_compressed() {
                        request = inflate_request(&request).or(Err(Ended))?.into();
                    }
                    return Poll::Ready(Ok(Request(request)));
                }
                Message::Close(_) => self.writer.is_closing = true,
                control => self.pongs += usize::from(control.is_ping()),
            }
        }
        loop {
            ready!(self.pings.poll_tick(cx));
            if self.writer.rest.is_empty() {
                self.writer.expect(0);
            }
            self.quiet += 1;
            match self.quiet {
                1 => {}
                2 => self.backlog.push((Out::Control(Message::Ping(Bytes::new())), false), 0, Kind::Error),
                _ => return Poll::Ready(Err(Ended)),
            }
        }
    }

    pub fn queue(&mut self, text: Unsent, kind: Kind, passes: Passes) {
        let bytes = text.len();
        self.backlog.push((Out::Text(text, passes), false), bytes, kind);
    }

    pub fn push(&mut self, push: Push) {
        let (bytes, out) = match push {
            Push::Notification(text) => (text.len(), Out::Text(text, Passes::NONE)),
            Push::Broken(reason) => {
                let frame = CloseFrame { code: CloseCode::Again, reason: reason.into() };
                (reason.len(), Out::Control(Message::Close(Some(frame))))
            }
        };
        self.pushed += 1;
        self.backlog.push((out, true), bytes, Kind::Other);
    }

    /// Writes as much as the socket takes without waiting, and says how many messages that was.
    pub fn write(&mut self, cx: &mut Context) -> Result<usize, Ended> {
        let (mut written, mut room) = (0, self.writer.poll_ready(cx));
        if matches!(room, Poll::Ready(Ok(()))) && !self.backlog.is_empty() {
            self.backlog.serve(std::time::Instant::now(), |(out, is_pushed)| {
                self.pushed -= usize::from(is_pushed);
                written += 1;
                // A peer that has vanished is found by these writes timing out.
                if matches!(out, Out::Text(..)) {
                    self.quiet = 0;
                }
                room = self
                    .writer
                    .start(out, &self.buffers.connection)
                    .map_or_else(|e| Poll::Ready(Err(e)), |()| self.writer.poll_ready(cx));
                matches!(room, Poll::Ready(Ok(())))
            });
        }
        if room?.is_ready() && self.writer.socket.poll_flush_unpin(cx)?.is_ready() {
            self.writer.unflushed = 0;
            self.free_buffers(cx);
        }
        self.count_buffers();
        Ok(written)
    }

    fn count_buffers(&mut self) {
        self.buffers.resize(self.writer.grown_bytes());
    }

    /// The library's buffers never shrink, so it is made anew at a moment when it holds nothing of any message.
    fn free_buffers(&mut self, cx: &mut Context) {
        let Self { writer, is_drained, buffers, .. } = self;
        let kept =
            if self.expects_replies && buffers.connection.is_memory_plentiful() { BUSY_BYTES } else { 0 };
        let is_empty = *is_drained && writer.socket.get_ref().is_between_messages();
        if is_empty && !writer.is_closing && writer.grown_bytes() > kept {
            let mut stream =
                std::mem::replace(writer.socket.get_mut(), Inflow::new(Box::new(tokio::io::empty()), false));
            stream.forget_room();
            (writer.socket, writer.most_unflushed) = (socket_over(stream), 0);
            // The new one has yet to wait for a request.
            cx.waker().wake_by_ref();
        }
    }
}

fn every(period: Duration) -> Interval {
    let mut ticks = interval_at(Instant::now() + period, period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

impl Writer {
    /// What the library's buffers may take beyond [`KEPT_BYTES`]. It writes once it has a fragment's worth, and doubles.
    fn grown_bytes(&self) -> usize {
        let to_write = 2 * self.most_unflushed.min(2 * FRAGMENT_BYTES);
        (self.socket.get_ref().room(limits::REQUEST_BYTES) + to_write).saturating_sub(KEPT_BYTES)
    }

    fn start(&mut self, out: Out, connection: &Connection) -> tungstenite::Result<()> {
        match out {
            Out::Control(message) => {
                self.is_closing |= message.is_close();
                self.socket.start_send_unpin(message)
            }
            Out::Text(text, passes) => {
                let text = passes.check(text, connection);
                if self.tells_lengths && text.len() > FRAGMENT_BYTES {
                    let length = (text.len() as u64).to_be_bytes().to_vec();
                    self.socket.start_send_unpin(Message::Frame(Frame::pong(length)))?;
                }
                self.expect(text.len());
                self.rest = text;
                self.send_fragment(Data::Text)
            }
        }
    }

    fn expect(&mut self, bytes: usize) {
        self.compressor.iter_mut().for_each(|compressor| compressor.expect(bytes, Instant::now()));
    }

    /// Ready once the last message is wholly with the library, and that has room for another.
    fn poll_ready(&mut self, cx: &mut Context) -> Poll<tungstenite::Result<()>> {
        loop {
            ready!(self.socket.poll_ready_unpin(cx))?;
            if self.rest.is_empty() {
                return Poll::Ready(Ok(()));
            }
            self.send_fragment(Data::Continue)?;
        }
    }

    fn send_fragment(&mut self, kind: Data) -> tungstenite::Result<()> {
        let (fragment, is_last) = (self.rest.take(FRAGMENT_BYTES), self.rest.is_empty());
        let deflater = self.compressor.as_mut().and_then(Compressor::deflater);
        let is_marked = deflater.is_some() && kind != Data::Continue;
        let payload = match deflater {
            Some(deflater) => deflater.deflate(&fragment, is_last).into(),
            None => fragment,
        };
        self.unflushed += payload.len();
        self.most_unflushed = self.most_unflushed.max(self.unflushed);
        let mut frame = Frame::message(payload, OpCode::Data(kind), is_last);
        frame.header_mut().rsv1 = is_marked;
        self.socket.start_send_unpin(Message::Frame(frame))
    }
}
