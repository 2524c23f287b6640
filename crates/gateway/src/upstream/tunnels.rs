//! The few tunnels to a full gateway, which all clients share. Each client has a stream in one, with its own flow control.
//!
//! A stream starts with the client's address, as 16 bytes, and then carries the frames of a WebSocket.

use crate::{clients::ClientId, limits};
use flotilla_net::Peer;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    future::poll_fn,
    net::{IpAddr, Ipv6Addr},
    task::{Poll, ready},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter},
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_util::compat::{Compat, FuturesAsyncReadCompatExt, TokioAsyncReadCompatExt};
use tokio_util::task::AbortOnDropHandle;
use yamux::{Config, Connection, Mode};

/// One connection between machines may carry only tens of megabytes a second.
const TUNNELS: usize = 4;
/// The most that a stream holds unread.
pub const WINDOW_BYTES: usize = yamux::DEFAULT_CREDIT as usize;
/// The library ends a tunnel that has more, and counts those that it is still closing.
const MOST_STREAMS: usize = 1 << 18;
/// In place of an address, it asks for a byte at every [`limits::TUNNEL_BEAT`].
const BEATS: u128 = u128::MAX;

pub type Stream = Compat<yamux::Stream>;
type Asker = oneshot::Sender<Stream>;

#[derive(Serialize, Deserialize)]
pub struct Opening;

#[derive(Default)]
pub struct Tunnels([Mutex<Option<Tunnel>>; TUNNELS]);

/// It closes when this is dropped.
struct Tunnel {
    peer: Peer,
    wanted: mpsc::UnboundedSender<Asker>,
    _task: AbortOnDropHandle<Option<()>>,
}

impl Tunnels {
    pub async fn open(&self, peer: Peer, client: ClientId) -> Option<Stream> {
        let wanted = {
            let mut tunnel = self.0[client.connection as usize % TUNNELS].lock();
            tunnel.take_if(|tunnel| tunnel.wanted.is_closed() || tunnel.peer.name() != peer.name());
            tunnel.get_or_insert_with(|| Tunnel::start(peer)).wanted.clone()
        };
        let address = match client.address {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        open(&wanted, address.to_bits()).await
    }
}

impl Tunnel {
    fn start(peer: Peer) -> Self {
        metrics::counter!("flotilla_gateway_tunnels_total").increment(1);
        let ((wanted, queue), called) = (mpsc::unbounded_channel(), peer.clone());
        let task = tokio::spawn(async move { maintain(called.tunnel(&Opening).await.ok()?, queue).await });
        Self { peer, wanted, _task: AbortOnDropHandle::new(task) }
    }
}

async fn open(wanted: &mpsc::UnboundedSender<Asker>, address: u128) -> Option<Stream> {
    let (asker, stream) = oneshot::channel();
    wanted.send(asker).ok()?;
    let mut stream = stream.await.ok()?;
    stream.write_u128(address).await.ok().map(|()| stream)
}

/// It ends if the beats stop, since nothing else tells of a connection that was lost on the way.
async fn maintain(
    tunnel: impl AsyncRead + AsyncWrite + Unpin,
    queue: mpsc::UnboundedReceiver<Asker>,
) -> Option<()> {
    let mut connection = multiplex(tunnel, Mode::Client);
    let mut beats = poll_fn(|cx| connection.poll_new_outbound(cx)).await.ok()?.compat();
    let hear = async {
        beats.write_u128(BEATS).await.ok()?;
        while let Ok(Ok(_)) = timeout(limits::FEED_STALL, beats.read_u8()).await {}
        None
    };
    tokio::select! {
        biased;
        ended = carry(connection, queue) => ended,
        ended = hear => ended,
    }
}

/// Moves the bytes of all streams, and opens those that are `wanted`.
async fn carry(
    mut connection: Connection<impl futures::AsyncRead + futures::AsyncWrite + Unpin>,
    mut wanted: mpsc::UnboundedReceiver<Asker>,
) -> Option<()> {
    let mut next = None;
    poll_fn(|cx| {
        loop {
            if connection.poll_next_inbound(cx).is_ready() {
                return Poll::Ready(None);
            }
            if next.is_none() {
                next = ready!(wanted.poll_recv(cx));
            }
            let opened = ready!(connection.poll_new_outbound(cx));
            let Some((asker, stream)) = next.take().zip(opened.ok()) else { return Poll::Ready(None) };
            _ = asker.send(stream.compat());
        }
    })
    .await
}

/// The full gateway's end of one tunnel. Each stream is served by a task, which ends with the tunnel at the latest.
pub async fn accept<Served: Future<Output = ()> + Send>(
    tunnel: impl AsyncRead + AsyncWrite + Unpin,
    serve: impl FnOnce(IpAddr, Stream) -> Served + Clone + Send + 'static,
) {
    let (mut connection, mut tasks) = (multiplex(tunnel, Mode::Server), JoinSet::new());
    while let Some(Ok(stream)) = poll_fn(|cx| connection.poll_next_inbound(cx)).await {
        while tasks.try_join_next().is_some() {}
        let (mut stream, serve) = (stream.compat(), serve.clone());
        tasks.spawn(async move {
            match stream.read_u128().await {
                Ok(BEATS) => {
                    while stream.write_u8(0).await.is_ok() {
                        sleep(limits::TUNNEL_BEAT).await;
                    }
                }
                Ok(address) => serve(Ipv6Addr::from_bits(address).to_canonical(), stream).await,
                Err(_) => {}
            }
        });
    }
}

fn multiplex<T: AsyncRead + AsyncWrite + Unpin>(tunnel: T, mode: Mode) -> Connection<Compat<BufWriter<T>>> {
    let mut config = Config::default();
    // With no more than this in all, no stream's window grows.
    config
        .set_max_connection_receive_window(Some(MOST_STREAMS * WINDOW_BYTES))
        .set_max_num_streams(MOST_STREAMS);
    Connection::new(BufWriter::new(tunnel).compat(), config, mode)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_tunnel_lasts_while_it_is_idle_and_ends_once_it_is_silent() {
        let ((ours, theirs), (_wanted, queue)) = (tokio::io::duplex(1 << 10), mpsc::unbounded_channel());
        let (tunnel, mut served) =
            (tokio::spawn(maintain(ours, queue)), Box::pin(accept(theirs, async |_, _| ())));
        assert!(timeout(10 * limits::FEED_STALL, &mut served).await.is_err() && !tunnel.is_finished());
        assert!(timeout(2 * limits::FEED_STALL, tunnel).await.is_ok());
    }

    #[tokio::test]
    async fn a_stream_that_is_not_read_holds_up_no_other() {
        let ((ours, theirs), (wanted, queue)) = (tokio::io::duplex(1 << 10), mpsc::unbounded_channel());
        tokio::spawn(maintain(ours, queue));
        tokio::spawn(accept(theirs, async |address: IpAddr, mut stream: Stream| {
            _ = stream.write_all(address.to_string().repeat(WINDOW_BYTES).as_bytes()).await;
        }));
        let mut streams = Vec::new();
        for address in [0xffff_0a00_0001, 1] {
            streams.push(open(&wanted, address).await.unwrap());
        }
        for address in ["::1", "10.0.0.1"] {
            let mut text = String::new();
            streams.pop().unwrap().read_to_string(&mut text).await.unwrap();
            assert!(text == address.repeat(WINDOW_BYTES), "{address}");
        }
    }
}
