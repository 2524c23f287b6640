//! The turns that reads take: one among their client's, and one among the whole gateway's.

use crate::{error::RpcError, limits};
use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::Mutex;
use std::{net::IpAddr, sync::Arc, time::Duration};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

/// Kept for clients that have no other read in progress.
const FOR_SINGLE_READS: usize = limits::CONCURRENT_READS / 4;
/// The part of that which is kept for addresses that hold less than is free.
const FOR_OTHER_ADDRESSES: usize = limits::CONCURRENT_READS / 16;
/// A read from any other address must also leave room for this many of its kind. So lighter ones pass where heavy
/// ones have queued, which is all that tells clients apart behind a proxy.
const HEADROOM: usize = 8;

/// The gateway's turns.
#[derive(Default)]
pub struct Shared(Mutex<Taken>);

#[derive(Default)]
struct Taken {
    total: usize,
    by_address: HashMap<IpAddr, usize>,
}

/// It is given back when dropped.
pub struct Turn {
    shared: Arc<Shared>,
    address: IpAddr,
    weight: usize,
}

impl Shared {
    fn take(self: &Arc<Self>, address: IpAddr, weight: usize, is_only_read: bool) -> Option<Turn> {
        let mut taken = self.0.lock();
        let (free, held) = (limits::CONCURRENT_READS - taken.total, taken.by_address.get(&address));
        let kept = match held {
            _ if !is_only_read => FOR_SINGLE_READS,
            Some(held) if *held >= free => FOR_OTHER_ADDRESSES + HEADROOM * weight,
            _ => 0,
        };
        if free < kept + weight {
            return None;
        }
        taken.total += weight;
        *taken.by_address.entry(address).or_default() += weight;
        Some(Turn { shared: self.clone(), address, weight })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut taken = self.shared.0.lock();
        taken.total -= self.weight;
        match taken.by_address[&self.address] - self.weight {
            0 => taken.by_address.remove(&self.address),
            left => taken.by_address.insert(self.address, left),
        };
    }
}

/// The client's turn, and the gateway's.
pub type Both = (OwnedSemaphorePermit, Turn);

pub struct Turns {
    address: IpAddr,
    own: Arc<Semaphore>,
    /// The turns that refused reads keep. Only a socket has any: it outlasts its refusals, and can ask again at once.
    kept: Option<Arc<Mutex<Option<OwnedSemaphorePermit>>>>,
}

impl Turns {
    pub fn new(address: IpAddr, is_socket: bool) -> Self {
        Self { address, own: Semaphore::new(limits::CLIENT_READS).into(), kept: is_socket.then(Arc::default) }
    }

    /// Waits for the client's earlier reads, but refuses if the gateway is full.
    ///
    /// Refused reads keep a socket's turns until the first may be retried. Otherwise a few clients that retry at once
    /// would spend all the gateway's cores and links on refusals.
    pub async fn take(&self, gateway: &Arc<Shared>, weight: u32) -> Result<Both, RpcError> {
        let own = self.own.clone().acquire_many_owned(weight).await.expect("it is never closed");
        let is_only_read = self.own.available_permits() + weight as usize == limits::CLIENT_READS;
        if let Some(shared) = gateway.take(self.address, weight as usize, is_only_read) {
            return Ok((own, shared));
        }
        if let Some(kept) = &self.kept {
            match &mut *kept.lock() {
                Some(earlier) => earlier.merge(own),
                none => {
                    *none = Some(own);
                    let (kept, wait) = (kept.clone(), Duration::from_millis(limits::RETRY_AFTER_MS.into()));
                    tokio::spawn(sleep(wait).map(move |()| *kept.lock() = None));
                }
            }
        }
        Err(RpcError::OVERLOADED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::Ipv4Addr;
    use tokio::time::Instant;

    const ONE: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1));
    const OTHER: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 2));

    #[tokio::test(start_paused = true)]
    async fn only_a_socket_that_keeps_asking_a_full_gateway_is_slowed() {
        let full = Arc::<Shared>::default();
        let _all = full.take(OTHER, limits::CONCURRENT_READS, true).unwrap();
        let time_for = async |is_socket, reads| {
            let (turns, started) = (Turns::new(ONE, is_socket), Instant::now());
            for _ in 0..reads {
                assert!(turns.take(&full, 1).await.is_err_and(|error| error.is_overload()));
            }
            started.elapsed().as_millis() as u32 / limits::RETRY_AFTER_MS
        };
        assert_eq!(time_for(true, limits::CLIENT_READS).await, 0);
        assert_eq!(time_for(true, 4 * limits::CLIENT_READS).await, 3);
        assert_eq!(time_for(false, 4 * limits::CLIENT_READS).await, 0);
    }

    #[tokio::test]
    async fn clients_with_many_reads_leave_room_for_one_with_a_single_read() {
        let (gateway, mut taken) = (Arc::default(), Vec::new());
        for turns in (0..64).map(|_| Turns::new(ONE, false)) {
            for _ in 0..limits::CLIENT_READS / 2 {
                taken.extend(turns.take(&gateway, 2).await);
            }
        }
        assert!(taken.len() < limits::CONCURRENT_READS / 2);
        assert!(Turns::new(ONE, false).take(&gateway, 256).await.is_ok());
    }

    #[tokio::test]
    async fn connections_with_one_read_each_leave_room_for_lighter_reads_and_other_addresses() {
        let (gateway, mut taken) = (Arc::default(), Vec::new());
        let take = async |address, weight| Turns::new(address, false).take(&gateway, weight).await;
        for weight in [256, 64, 1] {
            taken.push(take(ONE, weight).await.expect("heavier reads shut it out"));
            while let Ok(turn) = take(ONE, weight).await {
                taken.push(turn);
            }
            assert!(take(OTHER, 256).await.is_ok());
        }
        taken.clear();
        assert!(gateway.0.lock().by_address.is_empty());
    }
}
