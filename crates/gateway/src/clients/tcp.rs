//! A client's TCP stream, which a request can also ask whether the client is still there.
//!
//! A client that gives up on a request closes its connection, and writing the reply succeeds all the same. One that has
//! only half closed looks the same until then, but does not answer the reply with a reset.

use super::{Charge, Delivery};
use crate::limits;
use parking_lot::Mutex;
use socket2::SockRef;
use std::{
    io::{self, ErrorKind, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::sleep,
};

/// Longer than a round trip.
const RESET_WAIT: Duration = Duration::from_secs(1);
/// What the HTTP library starts with, which is part of what any connection takes.
const FIRST_BUFFER_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub struct Tcp(Arc<Mutex<State>>);

struct State {
    stream: TcpStream,
    /// The kernel reports an error only once.
    has_failed: bool,
    /// What has been read since the last write, which bounds what the HTTP library has had to gather.
    unanswered: usize,
    buffers: Option<Charge>,
}

impl Tcp {
    /// `buffers` grows with those of the HTTP library.
    pub fn new(stream: TcpStream, buffers: Option<Charge>) -> Self {
        Self(Arc::new(Mutex::new(State { stream, has_failed: false, unanswered: 0, buffers })))
    }

    /// The HTTP library has let go of it, to a WebSocket or for good.
    pub fn end_http(&self) {
        self.0.lock().buffers = None;
    }

    /// Whether it may wait for another request. Only closing frees its buffers, so grown ones stay only on a quiet gateway.
    pub fn may_idle(&self) -> bool {
        self.0.lock().buffers.as_ref().is_none_or(|it| it.bytes() == 0 || it.connection.is_memory_plentiful())
    }

    /// Ends once the client has given up a request that has just come. One that only half closes does so at once.
    pub async fn abandoned(&self) {
        sleep(RESET_WAIT).await;
        let was_open = self.is_open();
        while !self.0.lock().has_failed && self.is_open() == was_open {
            sleep(RESET_WAIT).await;
        }
    }

    /// Confirms `delivery` once the result is confirmed, unless the client has left by then. A later reset proves
    /// nothing: some proxies read the whole reply, and send one in place of its acknowledgement.
    pub fn unless_abandoned(self, delivery: Delivery) -> Delivery {
        let confirm = move || delivery.confirm();
        Delivery::new(move |is_written| match is_written.then(|| self.is_open()) {
            None => {}
            Some(true) => confirm(),
            Some(false) => drop(tokio::spawn(async move {
                sleep(RESET_WAIT).await;
                let state = self.0.lock();
                (!state.has_failed && matches!(state.stream.take_error(), Ok(None))).then(confirm);
            })),
        })
    }

    fn is_open(&self) -> bool {
        let peeked = self.with(|stream| match SockRef::from(&*stream).peek(&mut [MaybeUninit::uninit()]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Poll::Pending,
            peeked => Poll::Ready(peeked),
        });
        matches!(peeked, Poll::Pending | Poll::Ready(Ok(1)))
    }

    fn write<T>(&self, io: impl FnOnce(Pin<&mut TcpStream>) -> Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        self.0.lock().unanswered = 0;
        self.with(io)
    }

    fn with<T>(&self, io: impl FnOnce(Pin<&mut TcpStream>) -> Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        let mut state = self.0.lock();
        let result = io(Pin::new(&mut state.stream));
        state.has_failed |= matches!(result, Poll::Ready(Err(_)));
        result
    }
}

impl AsyncRead for Tcp {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = self.with(|stream| stream.poll_read(cx, buffer));
        let State { unanswered, buffers, .. } = &mut *self.0.lock();
        *unanswered = limits::HEADER_BYTES.min(*unanswered + buffer.filled().len() - before);
        if let Some(buffers) = buffers.as_mut().filter(|_| *unanswered >= FIRST_BUFFER_BYTES) {
            // Its buffer doubles, and never shrinks.
            buffers.resize(buffers.bytes().max(2 * *unanswered));
        }
        read
    }
}

impl AsyncWrite for Tcp {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.write(|stream| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.write(|stream| stream.poll_write_vectored(cx, pieces))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.with(|stream| stream.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.with(|stream| stream.poll_shutdown(cx))
    }
}
