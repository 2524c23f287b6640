//! A connection that carries a role's own protocol in place of calls, with the back-pressure of a socket.
//!
//! It starts with `TUNNEL: u8, length: u16` (little-endian) and that many bytes of an encoded opening.

use crate::{isolation::Isolation, revocation::PeerKey, tagged, traffic};
use futures::{
    FutureExt,
    future::{BoxFuture, Fuse, FusedFuture, select},
};
use serde::Serialize;
use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf},
    time::{Interval, MissedTickBehavior, interval},
};

/// No message starts with this.
pub(crate) const TUNNEL: u8 = 0xff;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// One task must do both its reading and its writing, and flush what it writes.
pub struct Tunnel {
    stream: Box<dyn Stream>,
    isolation: Isolation,
    checks: Interval,
    /// Its key's revocation, or whatever else closes it.
    end: Fuse<BoxFuture<'static, io::Error>>,
    /// It has had an opening, so what it carries is not counted as messages are.
    is_opaque: bool,
}

impl Tunnel {
    pub(crate) fn new(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        key: PeerKey,
        isolation: Isolation,
    ) -> Self {
        let mut checks = interval(Isolation::CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            stream: Box::new(stream),
            isolation,
            checks,
            end: key.revocation().map(|_| io::ErrorKind::PermissionDenied.into()).boxed().fuse(),
            is_opaque: false,
        }
    }

    /// Closes it with the error that `end` gives.
    pub(crate) fn until(self, end: impl Future<Output = io::Error> + Send + 'static) -> Self {
        Self { end: select(self.end, end.boxed()).map(|first| first.factor_first().0).boxed().fuse(), ..self }
    }

    pub(crate) async fn write_opening(&mut self, opening: &impl Serialize) -> io::Result<()> {
        self.is_opaque = true;
        let opening = tagged::encode(opening);
        let length = u16::try_from(opening.len()).map_err(io::Error::other)?;
        self.write_all(&[&[TUNNEL][..], &length.to_le_bytes(), &opening].concat()).await?;
        self.flush().await
    }

    pub(crate) async fn read_opening(&mut self) -> io::Result<Vec<u8>> {
        self.is_opaque = true;
        self.read_u8().await?;
        let mut opening = vec![0; self.read_u16_le().await?.into()];
        self.read_exact(&mut opening).await.map(|_| opening)
    }

    fn poll_stream(&mut self, cx: &mut Context) -> Poll<io::Result<Pin<&mut dyn Stream>>> {
        if self.end.is_terminated() {
            return Poll::Ready(Err(io::ErrorKind::PermissionDenied.into()));
        }
        if let Poll::Ready(error) = self.end.poll_unpin(cx) {
            return Poll::Ready(Err(error));
        }
        while self.isolation.is_on() {
            ready!(self.checks.poll_tick(cx));
        }
        Poll::Ready(Ok(Pin::new(&mut *self.stream)))
    }
}

impl AsyncRead for Tunnel {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(self.poll_stream(cx))?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Tunnel {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(ready!(self.poll_stream(cx))?.poll_write_vectored(cx, pieces))?;
        if self.is_opaque {
            traffic::count("tunnel", written);
        }
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_stream(cx))?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_stream(cx))?.poll_shutdown(cx)
    }
}
