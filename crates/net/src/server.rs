//! The answering end of connections.

use crate::{
    Caller, ClusterVersion, Network, Refusal, Revoked, Router, Tunnel, handshake,
    isolation::Isolation,
    push,
    revocation::PeerKey,
    stream, traffic,
    tunnel::TUNNEL,
    wire::{self, Kind, MAX_IN_FLIGHT, Message},
};
use flotilla_protocol::cluster::NodeSpec;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use std::{
    io,
    net::{IpAddr, SocketAddr},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    io::AsyncBufReadExt,
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

/// While a server is receiving or running a request, it shows that it is alive this often, unless an answer has.
pub(crate) const BEAT_INTERVAL: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds what callers can hold before they have proved who they are. They also get only a sixteenth of the files.
const MAX_HANDSHAKES: usize = 1024;
/// A caller whose key is revoked is told so for this long, and then cut off.
const FAREWELL: Duration = Duration::from_secs(1);
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(15));

#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("this node's key is for {0}")]
    WrongIdentity(String),
    #[error("one of this node's tasks panicked")]
    Panicked,
}

/// Loopback if `host` is, and otherwise every interface.
pub fn listen_ip(host: &str) -> IpAddr {
    match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => [0u16; 8].into(),
        _ if host == "localhost" => [127, 0, 0, 1].into(),
        _ => [0u8; 4].into(),
    }
}

/// How many files and sockets this process may have open.
pub fn most_files() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize)
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

pub(crate) async fn serve(spec: &NodeSpec, network: &Network, router: Router) -> Result<(), ServeError> {
    let identity = network.identity.as_ref().filter(|identity| identity.holder == Caller::node(spec));
    let identity = identity.ok_or_else(|| ServeError::WrongIdentity(network.name().into()))?;
    let address = SocketAddr::new(listen_ip(&spec.host), spec.port);
    let listener = listen(address).map_err(|cause| ServeError::Listen { address, cause })?;
    let (acceptor, router) = (TlsAcceptor::from(identity.server.clone()), Arc::new(router));
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
    let mut connections = JoinSet::new();
    loop {
        let (socket, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        let Ok(permit) = handshakes.clone().try_acquire_owned() else { continue };
        if MAX_HANDSHAKES - handshakes.available_permits() > most_files() / 16 {
            continue;
        }
        let (acceptor, router, isolation) = (acceptor.clone(), router.clone(), network.isolation.clone());
        let (revoked, version) = (network.revoked.clone(), network.version.clone());
        connections.spawn(async move {
            match authenticate(&acceptor, socket, &revoked, permit).await {
                Ok((stream, key)) => {
                    let caller = &key.holder;
                    let isolation = if caller.is_operator() { Isolation::default() } else { isolation };
                    let ended = answer(stream, &key, &router, &isolation, &version).await;
                    tracing::debug!(caller = &*caller.name, ?ended, "connection closed");
                }
                Err(error) => {
                    metrics::counter!("flotilla_net_failed_handshakes_total").increment(1);
                    tracing::debug!(%from, %error, "turned a connection away");
                }
            }
        });
    }
}

async fn authenticate(
    acceptor: &TlsAcceptor,
    socket: TcpStream,
    revoked: &Revoked,
    _permit: OwnedSemaphorePermit,
) -> io::Result<(TlsStream<wire::Socket>, PeerKey)> {
    SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
    let mut stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(wire::socket(socket)?)).await??;
    stream.get_mut().1.set_buffer_limit(Some(wire::WRITE_BYTES));
    let key = PeerKey::of(stream.get_ref().1, revoked)?;
    Ok((stream, key))
}

async fn answer(
    mut stream: TlsStream<wire::Socket>,
    key: &PeerKey,
    router: &Arc<Router>,
    isolation: &Isolation,
    version: &ClusterVersion,
) -> io::Result<()> {
    let caller = &key.holder;
    let mut cut_off = pin!(async {
        let error = key.clone().revocation().await;
        sleep(FAREWELL).await;
        error
    });
    let agreed = handshake::agreed_version(stream.get_ref().1);
    let first = tokio::select! {
        start = stream.fill_buf() => *start?.first().ok_or(io::ErrorKind::UnexpectedEof)?,
        error = &mut cut_off => return Err(error),
    };
    if [TUNNEL, Kind::Subscribe as u8, Kind::Open as u8].contains(&first) {
        version.admit(agreed).map_err(io::Error::other)?;
        let tunnel = Tunnel::new(stream, key.clone(), isolation.clone());
        return match first {
            TUNNEL => router.serve_tunnel(caller, tunnel).await,
            _ if first == Kind::Open as u8 => {
                stream::serve(tunnel, |method, opening| router.acceptor(caller, method, opening)).await
            }
            _ => push::serve(tunnel, caller, router).await,
        };
    }
    let (reader, writer) = tokio::io::split(stream);
    // Each running request reserves its reply's place. The spare places are for beats.
    let (replies, mut queued) = mpsc::channel(MAX_IN_FLIGHT + 64);
    let mut running = JoinSet::new();
    let (heard, answered) = (AtomicBool::new(false), Arc::new(AtomicBool::new(false)));
    let start = |Message { id, method, body, .. }| {
        let place = replies.clone().try_reserve_owned();
        let place = place.map_err(|_| io::Error::other("too many calls are in flight"))?;
        if key.is_revoked() {
            metrics::counter!("flotilla_net_revoked_calls_total").increment(1);
            place.send(Message::refusal(id, &Refusal::Revoked));
            return Ok(());
        }
        if let Err(refusal) = version.admit(agreed) {
            place.send(Message::refusal(id, &refusal));
            return Ok(());
        }
        let (router, caller, answered) = (router.clone(), caller.clone(), answered.clone());
        while running.try_join_next().is_some() {}
        running.spawn(async move {
            place.send(match router.dispatch(&caller, &method, body).await {
                Ok(response) => Message::reply(Kind::Response, id, response),
                Err(refusal) => Message::refusal(id, &refusal),
            });
            answered.store(true, Relaxed);
        });
        Ok(())
    };
    let beat = async {
        loop {
            sleep(BEAT_INTERVAL).await;
            let busy = heard.swap(false, Relaxed) || replies.capacity() < replies.max_capacity();
            if !answered.swap(false, Relaxed) && busy {
                traffic::count("beat", wire::HEADER_BYTES);
                _ = replies.try_send(Message::reply(Kind::Beat, 0, Default::default()));
            }
        }
    };
    let ended = tokio::select! {
        ended = wire::read_messages(reader, isolation, || heard.store(true, Relaxed), start) => ended,
        ended = wire::write_messages(writer, isolation, &mut queued) => ended,
        ended = beat => ended,
        error = cut_off => Err(error),
    };
    // A lost connection must not stop a handler halfway. Only the end of the server does.
    drop(queued);
    while running.join_next().await.is_some() {}
    ended
}
