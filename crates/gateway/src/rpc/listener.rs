//! Accepts connections, serves HTTP on those that have a place, and refuses the rest before reading their requests.

use super::close_if;
use crate::{
    clients::{Capacity, Clients, Connection, Tcp},
    error::RpcError,
    limits,
    message::rejection,
    upstream::Links,
};
use axum::{Extension, Router, extract::Request, middleware::map_request, serve::Listener};
use flotilla_protocol::Overload;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use socket2::SockRef;
use std::{convert::Infallible, io, net::SocketAddr, sync::Arc};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    time::timeout,
};
use tower::{Layer, util::MapResponseLayer};

/// Clients that send over HTTP open connections by the thousand.
const BACKLOG: u32 = 4096;

pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Handlers get each request's [`Connection`], [`Links`] and [`Tcp`] as extensions.
pub async fn serve(mut listener: TcpListener, clients: Arc<Clients>, router: Router) -> Infallible {
    let refusals = Arc::new(Semaphore::new(limits::REFUSED_CONNECTIONS));
    loop {
        let (stream, peer) = Listener::accept(&mut listener).await;
        if let Some(connection) = clients.admit(peer.ip()) {
            let router = router.clone();
            tokio::spawn(
                async move { connection.until_evicted(converse(stream, &connection, router)).await },
            );
            continue;
        }
        metrics::counter!("flotilla_gateway_refused_connections_total").increment(1);
        if limits::REFUSED_CONNECTIONS - refusals.available_permits() >= flotilla_net::most_files() / 32 {
            continue;
        }
        if let Ok(place) = refusals.clone().try_acquire_owned() {
            tokio::spawn(async move { (timeout(limits::REFUSAL_LINGER, refuse(stream)).await, place) });
        }
    }
}

/// Serves other routes with the same limits, on at most so many connections. Handlers get the client's `IpAddr`.
pub async fn serve_bounded(listener: TcpListener, connections: usize, router: Router) -> Infallible {
    let name_client = async |Extension(connection): Extension<Connection>, mut request: Request| {
        request.extensions_mut().insert(connection.id().address);
        request
    };
    let clients = Clients::new(Capacity {
        connections,
        bytes: limits::CLIENTS_BYTES,
        idle_bytes: limits::CONNECTION_BYTES,
        subscriptions: 0,
    });
    serve(listener, clients, router.layer(map_request(name_client))).await
}

pub(super) async fn converse(stream: TcpStream, connection: &Connection, router: Router) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_notsent_lowat(limits::UNSENT_BYTES)?;
    SockRef::from(&stream).set_tcp_user_timeout(Some(limits::WRITE_STALL))?;
    timeout(limits::FIRST_BYTE_WAIT, first_byte(&stream)).await??;
    let stream = Tcp::new(stream, Some(connection.charge(0)));
    let extensions = (Extension(connection.clone()), Extension(Links::default()), Extension(stream.clone()));
    let tcp = stream.clone();
    let closing = MapResponseLayer::new(move |response| close_if(!tcp.may_idle(), response));
    let service = TowerToHyperService::new((closing, extensions).layer(router));
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(limits::HTTP_IDLE)
        .max_buf_size(limits::HEADER_BYTES)
        .half_close(true)
        .serve_connection(TokioIo::new(stream.clone()), service)
        .with_upgrades()
        .await;
    stream.end_http();
    served.map_err(io::Error::other)
}

/// Also ends if the client closes. Readiness would not do: tokio marks a new socket as readable.
async fn first_byte(stream: &TcpStream) -> io::Result<usize> {
    stream.peek(&mut [0]).await
}

pub(super) async fn refuse(mut stream: TcpStream) -> io::Result<u64> {
    let body = rejection(RpcError::overloaded(Overload::Connections));
    let response = format!(
        "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\nretry-after: 1\r\n\
         access-control-allow-origin: *\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    // Some clients take a response that comes before their request for a broken connection.
    first_byte(&stream).await?;
    stream.write_all(response.as_bytes()).await?;
    stream.shutdown().await?;
    // Closing with the request unread would reset the connection, and the response could be lost.
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
}
