//! Accepts connections up to a limit, and refuses the rest before reading their requests.

use super::{RpcError, message::rejection};
use crate::limits;
use axum::serve::Listener;
use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
};

/// Clients that send over HTTP open connections by the thousand.
const BACKLOG: u32 = 4096;

pub struct CappedListener {
    listener: TcpListener,
    places: Arc<Semaphore>,
    refusals: Arc<Semaphore>,
}

/// Keeps its place until it is dropped, through an upgrade to WebSocket too.
pub struct Connection {
    stream: TcpStream,
    _place: OwnedSemaphorePermit,
}

impl CappedListener {
    pub fn bind(address: SocketAddr, connections: usize) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Connections inherit this, so a peer that vanished does not keep its place for ever.
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        Ok(Self {
            listener: socket.listen(BACKLOG)?,
            places: Arc::new(Semaphore::new(connections)),
            refusals: Arc::new(Semaphore::new(limits::REFUSED_CONNECTIONS)),
        })
    }
}

impl Listener for CappedListener {
    type Io = Connection;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Connection, SocketAddr) {
        loop {
            let (stream, peer) = Listener::accept(&mut self.listener).await;
            if let Ok(place) = self.places.clone().try_acquire_owned() {
                _ = stream.set_nodelay(true);
                _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(limits::UNSENT_BYTES);
                return (Connection { stream, _place: place }, peer);
            }
            metrics::counter!("flotilla_gateway_refused_connections_total").increment(1);
            if let Ok(place) = self.refusals.clone().try_acquire_owned() {
                let refusal = refuse(Connection { stream, _place: place });
                tokio::spawn(tokio::time::timeout(limits::REFUSAL_LINGER, refusal));
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}

async fn refuse(mut connection: Connection) -> io::Result<u64> {
    let body = rejection(RpcError::OVERLOADED);
    let response = format!(
        "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\nretry-after: 1\r\n\
         access-control-allow-origin: *\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    // Some clients take a response that comes before their request for a broken connection.
    connection.stream.readable().await?;
    connection.write_all(response.as_bytes()).await?;
    connection.shutdown().await?;
    // Closing with the request unread would reset the connection, and the response could be lost.
    tokio::io::copy(&mut connection, &mut tokio::io::sink()).await
}

impl AsyncRead for Connection {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
