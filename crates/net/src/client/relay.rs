//! A way round one cut link.
//!
//! Only the builder and the log's leader can decide a send that a gateway has forwarded. So a gateway that cannot reach
//! such a node has a voter pass its bytes on. TLS still runs from end to end.

use super::{CONNECT_TIMEOUT, Dialer, Opened, lookup::Lookup};
use crate::{Address, Caller, Roster, Router, Tunnel, wire};
use flotilla_protocol::cluster::{NodeSpec, Role};
use futures::{FutureExt, StreamExt, TryFutureExt, future::ready, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::copy_bidirectional,
    time::{Instant, sleep, timeout},
};

/// How long the direct way is tried alone.
const HEAD_START: Duration = Duration::from_millis(300);
/// How often a relayed connection tries the direct way, to close once that works.
const DIRECT_INTERVAL: Duration = Duration::from_secs(5);

/// How long a link may reset connections before voters are tried, and how long they then have.
const RESET_DETOUR: Duration = Duration::from_secs(1);

/// A link that resets connections looks like a node that has stopped, which is far likelier, and whose callers must learn
/// that at once. So voters are tried only after a while, and then seldom. This holds when that is next due.
#[derive(Default)]
pub(super) struct Resets(Mutex<Option<Instant>>);

impl Resets {
    fn is_due(&self) -> bool {
        let (mut next, now) = (self.0.lock(), Instant::now());
        let is_due = now >= *next.get_or_insert(now + RESET_DETOUR);
        if is_due {
            *next = Some(now + DIRECT_INTERVAL);
        }
        is_due
    }

    fn forget(&self) {
        *self.0.lock() = None;
    }
}

fn is_reset(error: &io::Error) -> bool {
    use ErrorKind::*;
    matches!(error.kind(), ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof)
}

/// A tunnel's opening. The voter finds the address itself.
#[derive(Serialize, Deserialize)]
struct Relay {
    to: String,
}

fn decides_sends(node: &NodeSpec) -> bool {
    matches!(node.role, Role::Builder | Role::Log)
}

async fn socket_to(Address { host, port }: Address) -> io::Result<wire::Socket> {
    wire::dial(&Lookup::default().addresses(&host, port).await?).await
}

pub(crate) fn add_route(router: Router, roster: Roster) -> Router {
    router.tunnels(Role::Gateway, move |Relay { to }, mut tunnel| {
        let target = roster.get(&to).filter(decides_sends).map(|node| roster.address_of(&node));
        let pass_on = async move {
            let mut socket =
                timeout(CONNECT_TIMEOUT, socket_to(target.ok_or(ErrorKind::NotFound)?)).await??;
            copy_bidirectional(&mut tunnel, &mut socket).await
        };
        pass_on.map(move |ended| tracing::debug!(to, ?ended, "stopped relaying"))
    })
}

impl Dialer {
    /// Connects directly, or else through a voter.
    pub(super) async fn reach(self: &Arc<Self>, addresses: &[SocketAddr]) -> io::Result<Opened> {
        let direct = self.directly(addresses);
        if self.role != Some(Role::Gateway) || !decides_sends(&self.to) {
            return direct.await;
        }
        let relayed = sleep(HEAD_START).then(|()| self.through_any_voter(addresses));
        tokio::select! {
            biased;
            opened = direct => match opened {
                Err(cut) if matches!(cut.kind(), ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable) => {
                    self.through_any_voter(addresses).await.ok_or(cut)
                }
                Err(refusal) if is_reset(&refusal) && self.resets.is_due() => {
                    let relayed = timeout(RESET_DETOUR, self.through_any_voter(addresses)).await;
                    relayed.ok().flatten().inspect(|_| self.resets.forget()).ok_or(refusal)
                }
                opened => opened.inspect(|_| self.resets.forget()),
            },
            Some(opened) = relayed => Ok(opened),
        }
    }

    pub(super) async fn directly(&self, addresses: &[SocketAddr]) -> io::Result<Opened> {
        let dial = || async {
            let stream = wire::tuned(tokio::net::TcpStream::connect(addresses).await?)?;
            Ok(match self.role {
                Some(Role::Gateway) => wire::buffered(self.losses.count(stream, self.to.role)),
                _ => wire::buffered(stream),
            })
        };
        self.shake_hands(dial).await
    }

    async fn through_any_voter(self: &Arc<Self>, addresses: &[SocketAddr]) -> Option<Opened> {
        let voters = self.roster.voters().into_iter().filter(|voter| voter.name != self.to.name);
        let attempts = FuturesUnordered::from_iter(voters.map(|voter| async move {
            let socket =
                |tunnel: Tunnel| wire::buffered(tunnel.until(self.clone().healed(addresses.to_vec())));
            let opened = self.shake_hands(|| self.tunnel_through(&voter).map_ok(socket)).await.ok()?;
            tracing::warn!(to = self.to.name, through = voter.name, "cannot reach a node directly");
            Some(opened)
        }));
        attempts.filter_map(ready).next().await
    }

    async fn tunnel_through(&self, voter: &NodeSpec) -> io::Result<Tunnel> {
        let socket = socket_to(self.roster.address_of(voter)).await?;
        let (stream, key) = self.authenticate(&self.connector, Caller::node(voter), socket).await?;
        let mut tunnel = Tunnel::new(stream, key, self.isolation.clone());
        tunnel.write_opening(&Relay { to: self.to.name.clone() }).await.map(|()| tunnel)
    }

    async fn healed(self: Arc<Self>, addresses: Vec<SocketAddr>) -> io::Error {
        loop {
            sleep(DIRECT_INTERVAL).await;
            if let Ok(Ok(_)) = timeout(CONNECT_TIMEOUT, self.directly(&addresses)).await {
                return io::Error::other("the direct link works again");
            }
        }
    }
}
