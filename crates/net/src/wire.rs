//! Messages on a connection.
//!
//! Each is `kind: u8, method length: u8, body length: u32, call id: u64` (little-endian), then the method's
//! name, then the body. Bodies are [`tagged`](crate::tagged). This framing and the encoding of a refusal
//! never change, so any release can read why another turns it away.

use crate::{CallError, Refusal, isolation::Isolation, losses::kernel, traffic, tunnel::Stream};
use bytes::{Buf, BufMut, Bytes, BytesMut};
pub use flotilla_protocol::MAX_MESSAGE_BYTES;
use flotilla_protocol::codec;
use std::io::{self, IoSlice};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::mpsc,
};

/// The most calls that one connection carries at once.
pub(crate) const MAX_IN_FLIGHT: usize = 4096;
pub(crate) const HEADER_BYTES: usize = 14;
const BUFFER_BYTES: usize = 16 << 10;
/// How much TLS encrypts before it writes. Each write ends in a short packet.
pub(crate) const WRITE_BYTES: usize = 512 << 10;

pub(crate) type Socket = BufReader<Box<dyn Stream>>;

pub(crate) async fn dial(addresses: &[std::net::SocketAddr]) -> io::Result<Socket> {
    socket(TcpStream::connect(addresses).await?)
}

pub(crate) fn socket(connection: TcpStream) -> io::Result<Socket> {
    Ok(buffered(tuned(connection)?))
}

pub(crate) fn tuned(connection: TcpStream) -> io::Result<TcpStream> {
    connection.set_nodelay(true)?;
    kernel::resend_soon(&connection);
    Ok(connection)
}

/// Readies a connection for TLS, which would otherwise make a system call for every 4 KiB that it reads.
pub(crate) fn buffered(connection: impl Stream + 'static) -> Socket {
    BufReader::with_capacity(64 << 10, Box::new(connection))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Request = 1,
    Response,
    /// The body is a [`Refusal`].
    Refused,
    /// The server is alive.
    Beat,
    /// A request for a stream of responses. It is the only message from its end of the connection.
    Subscribe,
    /// That stream has ended.
    End,
    /// Begins a connection of an [ordered stream](crate::stream). In place of a call's id, this has the number of the first
    /// message that the caller lacks, and a beat has the number of the first that its sender has not taken.
    Open,
    /// One of that stream's messages, with its number.
    Item,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Message {
    pub kind: Kind,
    pub id: u64,
    pub method: Bytes,
    pub body: Bytes,
}

impl Message {
    pub fn reply(kind: Kind, id: u64, body: Bytes) -> Self {
        Self { kind, id, method: Bytes::new(), body }
    }

    /// Counts as sent.
    pub fn request(kind: Kind, id: u64, method: &'static str, body: Bytes) -> Self {
        traffic::count(method, HEADER_BYTES + method.len() + body.len());
        Self { kind, id, method: method.into(), body }
    }

    pub fn refusal(id: u64, refusal: &Refusal) -> Self {
        Self::reply(Kind::Refused, id, codec::encode(refusal).into())
    }

    pub fn into_response(self) -> Result<Bytes, CallError> {
        match self.kind {
            Kind::Response => Ok(self.body),
            _ => Err(codec::decode::<Refusal>(&self.body)
                .map_or_else(|error| CallError::Unknown(error.to_string()), CallError::from)),
        }
    }

    pub fn header(&self) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        let mut rest = &mut header[..];
        rest.put_u8(self.kind as u8);
        rest.put_u8(self.method.len() as u8);
        rest.put_u32_le(self.body.len() as u32);
        rest.put_u64_le(self.id);
        header
    }

    /// Takes the first message off `buffer` if all of it is there, and otherwise makes room for it.
    fn take(buffer: &mut BytesMut) -> io::Result<Option<Self>> {
        let Some(mut header) = buffer.get(..HEADER_BYTES) else { return Ok(None) };
        let kinds = {
            use Kind::*;
            [Request, Response, Refused, Beat, Subscribe, End, Open, Item]
        };
        let tag = header.get_u8();
        let kind = kinds.into_iter().find(|kind| *kind as u8 == tag);
        let kind = kind.ok_or_else(|| io::Error::other("unknown kind of message"))?;
        let (method, body) = (usize::from(header.get_u8()), header.get_u32_le() as usize);
        let id = header.get_u64_le();
        if body > MAX_MESSAGE_BYTES {
            return Err(io::Error::other("a message is over the size limit"));
        }
        if let Some(missing @ 1..) = (HEADER_BYTES + method + body).checked_sub(buffer.len()) {
            buffer.reserve(missing);
            return Ok(None);
        }
        buffer.advance(HEADER_BYTES);
        let method = buffer.split_to(method).freeze();
        let message = Self { kind, id, method, body: buffer.split_to(body).freeze() };
        if body > 64 * BUFFER_BYTES {
            // Otherwise an idle connection would keep its largest message's memory.
            *buffer = BytesMut::from(&buffer[..]);
        }
        Ok(Some(message))
    }
}

pub(crate) struct Reader<S> {
    pub stream: S,
    buffer: BytesMut,
}

impl<S: AsyncRead + Unpin> Reader<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, buffer: BytesMut::new() }
    }

    /// How much it has read of later messages.
    pub fn buffered(&self) -> usize {
        self.buffer.len()
    }

    /// It is safe to cancel.
    pub async fn next(&mut self) -> io::Result<Message> {
        loop {
            if let Some(message) = Message::take(&mut self.buffer)? {
                return Ok(message);
            }
            self.fill().await?;
        }
    }

    async fn fill(&mut self) -> io::Result<()> {
        if self.buffer.capacity() == self.buffer.len() {
            self.buffer.reserve(BUFFER_BYTES);
        }
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}

/// Hands over each message that arrives, and reports every sign of life, until the connection fails.
pub(crate) async fn read_messages(
    stream: impl AsyncRead + Unpin,
    isolation: &Isolation,
    on_bytes: impl Fn(),
    mut on_message: impl FnMut(Message) -> io::Result<()>,
) -> io::Result<()> {
    let mut reader = Reader::new(stream);
    loop {
        let read = reader.fill().await;
        isolation.wait_out().await;
        read?;
        on_bytes();
        while let Some(message) = Message::take(&mut reader.buffer)? {
            on_message(message)?;
        }
    }
}

/// Sends queued messages, those that are waiting together in one write, so that packets leave full.
pub(crate) async fn write_messages(
    mut stream: impl AsyncWrite + Unpin,
    isolation: &Isolation,
    queue: &mut mpsc::Receiver<Message>,
) -> io::Result<()> {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, 64).await > 0 {
        isolation.wait_out().await;
        write_batch(&mut stream, &batch).await?;
        batch.clear();
    }
    Ok(())
}

pub(crate) async fn write_batch(stream: &mut (impl AsyncWrite + Unpin), batch: &[Message]) -> io::Result<()> {
    let headers: Vec<_> = batch.iter().map(Message::header).collect();
    let pieces =
        batch.iter().zip(&headers).flat_map(|(message, header)| [header, &*message.method, &message.body]);
    let mut pieces: Vec<_> = pieces.map(IoSlice::new).collect();
    let mut rest = &mut pieces[..];
    while !rest.is_empty() {
        match stream.write_vectored(rest).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    stream.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn a_message_survives_any_split(id: u64, method in "[a-z.]{0,20}", body: Vec<u8>, step in 1..40usize) {
            let sent = Message { kind: Kind::Request, id, method: method.into(), body: body.into() };
            let (mut buffer, mut received) = (BytesMut::new(), Vec::new());
            for chunk in [&sent.header()[..], &sent.method, &sent.body].concat().chunks(step) {
                buffer.put(chunk);
                received.extend(Message::take(&mut buffer).unwrap());
            }
            prop_assert_eq!(received, [sent]);
        }

        #[test]
        fn noise_never_claims_more_than_the_limit(kind in 0..9u8, noise: Vec<u8>) {
            let mut buffer = BytesMut::from(&[&[kind], &noise[..]].concat()[..]);
            while let Ok(Some(_)) = Message::take(&mut buffer) {}
            prop_assert!(buffer.capacity() <= MAX_MESSAGE_BYTES + 1024);
        }
    }
}
