//! A host's addresses. A slow lookup outlives the call that began it, and holds up only the first connection.

use parking_lot::Mutex;
use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};
use tokio::{net::lookup_host, sync::watch, time::timeout};

/// After this, the addresses that were last found are tried. TLS tells if they have become another node's.
const PATIENCE: Duration = Duration::from_millis(100);

type Found = Result<Vec<SocketAddr>, String>;

#[derive(Default)]
pub(super) struct Lookup {
    last_found: Arc<Mutex<Option<Vec<SocketAddr>>>>,
    /// It runs for as long as its channel is open.
    newest: Mutex<Option<watch::Receiver<Option<Found>>>>,
}

impl Lookup {
    pub async fn addresses(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.parse::<IpAddr>() {
            return Ok(vec![(address, port).into()]);
        }
        let (mut running, known) = (self.running(host, port), self.last_found.lock().clone());
        let fresh = async {
            let found = running.wait_for(Option::is_some).await.ok().and_then(|found| found.clone());
            found.unwrap_or_else(|| Err("its lookup was dropped".into())).map_err(io::Error::other)
        };
        match known {
            Some(known) => Ok(timeout(PATIENCE, fresh).await.ok().and_then(Result::ok).unwrap_or(known)),
            None => fresh.await,
        }
    }

    fn running(&self, host: &str, port: u16) -> watch::Receiver<Option<Found>> {
        let start = || {
            let (outcome, running) = watch::channel(None);
            let (name, last_found) = ((host.to_owned(), port), self.last_found.clone());
            tokio::spawn(async move {
                let found = lookup_host(name).await.map(Vec::from_iter).map_err(|error| error.to_string());
                if let Ok(addresses) = &found {
                    *last_found.lock() = Some(addresses.clone());
                }
                outcome.send_replace(Some(found));
            });
            running
        };
        let mut newest = self.newest.lock();
        newest.take_if(|lookup| lookup.has_changed().is_err());
        newest.get_or_insert_with(start).clone()
    }
}
