//! A client's TCP stream, which also tells whether a reply has reached the client's machine.
//!
//! A write succeeds even if the client has gone, or the way to it has. Only its acknowledgement shows that neither has.

use super::{Charge, Delivery};
use crate::limits;
use parking_lot::Mutex;
use rustix::ioctl::{Getter, Opcode, ioctl};
use std::{
    ffi::c_int,
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, sleep},
};

/// The kernel wakes nobody for an acknowledgement, so it is asked, less and less often.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Tcp(Arc<Mutex<State>>);

struct State {
    stream: TcpStream,
    written: u64,
    /// What has been read since the last write, which bounds what the HTTP library has had to gather.
    unanswered: usize,
    buffers: Option<Charge>,
    /// Their replies end in the buffer of the library that writes here.
    unflushed: Vec<Delivery>,
}

impl Tcp {
    /// `buffers` grows with those of the HTTP library.
    pub fn new(stream: TcpStream, buffers: Option<Charge>) -> Self {
        Self(Arc::new(Mutex::new(State {
            stream,
            written: 0,
            unanswered: 0,
            buffers,
            unflushed: Vec::new(),
        })))
    }

    /// The HTTP library has let go of it, to a WebSocket or for good.
    pub fn end_http(&self) {
        self.0.lock().buffers = None;
    }

    /// Confirms `delivery` once the result is confirmed, and what is written up to the next flush is acknowledged.
    pub fn once_acknowledged(self, delivery: Delivery) -> Delivery {
        Delivery::new(move |is_taken| {
            if is_taken {
                self.0.lock().unflushed.push(delivery);
            }
        })
    }

    /// Whether the first `bytes` of the stream come to be acknowledged.
    async fn acknowledges(&self, bytes: u64) -> bool {
        let (deadline, mut pause) = (Instant::now() + limits::WRITE_STALL, FIRST_PAUSE);
        loop {
            {
                let State { stream, written, .. } = &*self.0.lock();
                let is_last_look = stream.peer_addr().is_err() || Instant::now() > deadline;
                let has_come = unacknowledged(stream).is_ok_and(|rest| bytes + rest <= *written);
                if has_come || is_last_look {
                    return has_come;
                }
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    fn write(
        &self,
        io: impl FnOnce(Pin<&mut TcpStream>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let State { stream, written, unanswered, .. } = &mut *self.0.lock();
        *unanswered = 0;
        io(Pin::new(stream)).map_ok(|bytes| {
            *written += bytes as u64;
            bytes
        })
    }
}

/// How many written bytes the other end has yet to acknowledge.
fn unacknowledged(stream: &TcpStream) -> io::Result<u64> {
    const SIOCOUTQ: Opcode = 0x5411;
    #[expect(unsafe_code, reason = "no library wraps this request")]
    // SAFETY: for a socket, the kernel answers this request by writing one `int`.
    let bytes = unsafe { ioctl(stream, Getter::<SIOCOUTQ, c_int>::new()) }?;
    bytes.try_into().map_err(io::Error::other)
}

impl AsyncRead for Tcp {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (State { stream, unanswered, buffers, .. }, before) =
            (&mut *self.0.lock(), buffer.filled().len());
        let read = Pin::new(stream).poll_read(cx, buffer);
        *unanswered = limits::HEADER_BYTES.min(*unanswered + buffer.filled().len() - before);
        if let Some(buffers) = buffers {
            // Its buffer doubles, and never shrinks.
            buffers.resize(buffers.bytes().max(limits::CONNECTION_BYTES + 2 * *unanswered));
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
        let State { stream, written, unflushed, .. } = &mut *self.0.lock();
        if !unflushed.is_empty() {
            let (tcp, bytes, deliveries) = (self.clone(), *written, std::mem::take(unflushed));
            tokio::spawn(async move {
                if tcp.acknowledges(bytes).await {
                    deliveries.into_iter().for_each(Delivery::confirm);
                }
            });
        }
        Pin::new(stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpSocket,
        sync::oneshot,
    };

    const REPLY_BYTES: usize = 64 << 10;

    /// Writes a reply that fits the gateway's kernel but not the client's. Gives the client, and the delivery's end.
    async fn written_reply() -> (TcpStream, oneshot::Receiver<bool>) {
        let [ours, theirs] = [(); 2].map(|()| TcpSocket::new_v4().unwrap());
        ours.set_send_buffer_size(2 * REPLY_BYTES as u32).and(theirs.set_recv_buffer_size(1 << 10)).unwrap();
        ours.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = ours.listen(1).unwrap();
        let client = theirs.connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut tcp, (settle, settled)) =
            (Tcp::new(listener.accept().await.unwrap().0, None), oneshot::channel());
        tcp.clone().once_acknowledged(Delivery::new(|is_delivered| _ = settle.send(is_delivered))).confirm();
        tcp.write_all(&[0; REPLY_BYTES]).await.unwrap();
        tcp.shutdown().await.and(tcp.flush().await).unwrap();
        (client, settled)
    }

    #[tokio::test]
    async fn a_written_reply_is_delivered_only_if_all_of_it_reaches_the_client() {
        let (client, settled) = written_reply().await;
        drop(client);
        assert_eq!(settled.await, Ok(false));

        let (mut client, settled) = written_reply().await;
        assert_eq!(client.read_to_end(&mut Vec::new()).await.unwrap(), REPLY_BYTES);
        assert_eq!(settled.await, Ok(true));
    }
}
