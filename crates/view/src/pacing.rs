//! Keeps requests from flooding this machine's network when there are hundreds of chain nodes.
//!
//! A batch of keys touches nearly every node, and a machine runs out of packets long before it runs out of bytes. So
//! only a few requests are in flight at once. Reads that wait for the same node go out together when its turn comes,
//! which makes requests larger under load rather than more frequent.

use crate::{
    replicas::{NodeId, Replica, Replicas},
    shards::{FetchError, SMALL},
};
use flotilla_protocol::rpc::shard::{Read, ShardError, Values};
use std::{ops::Range, pin::pin, sync::Arc};
use tokio::{
    sync::{SemaphorePermit, watch},
    time::timeout,
};

/// The most keys in one request.
pub(crate) const MAX_READ_KEYS: usize = 4096;
/// Enough to fill a round trip of a few milliseconds, and few enough not to delay the log's traffic by more.
pub(crate) const READS_IN_FLIGHT: usize = 64;
/// Likewise for questions about history, which clients can ask without limit and which must not hold up reads.
pub(crate) const LOOKUPS_IN_FLIGHT: usize = 32;

/// A request that has not gone yet, and can take more keys.
pub(crate) struct Waiting {
    request: Read,
    flight: watch::Receiver<Flight>,
}

enum Flight {
    Waiting,
    Sent,
    Landed(Result<Values, FetchError>),
}

/// One read's share of a request.
pub(crate) struct Seat {
    keys: Range<usize>,
    flight: watch::Receiver<Flight>,
}

impl Seat {
    /// Adds a read to a request that waits for `node`, or starts one.
    pub fn take(replicas: &Arc<Replicas>, node: NodeId, read: &Read) -> Self {
        let mut queue = replicas.nodes[node].waiting.lock();
        let fits = |Waiting { request, .. }: &Waiting| {
            (request.oldest, request.newest) == (read.oldest, read.newest)
                && request.keys.len() + read.keys.len() <= MAX_READ_KEYS
        };
        let place = queue.iter().position(fits).unwrap_or_else(|| {
            let (progress, flight) = watch::channel(Flight::Waiting);
            queue.push(Waiting { request: Read { keys: Vec::new(), ..*read }, flight });
            tokio::spawn(fly(replicas.clone(), node, progress));
            queue.len() - 1
        });
        let Waiting { request, flight } = &mut queue[place];
        let first = request.keys.len();
        request.keys.extend(&read.keys);
        Self { keys: first..request.keys.len(), flight: flight.clone() }
    }

    pub async fn sent(&mut self) {
        _ = self.flight.wait_for(|flight| !matches!(flight, Flight::Waiting)).await;
    }

    pub async fn answer(mut self) -> Result<Values, FetchError> {
        match self.flight.wait_for(|flight| matches!(flight, Flight::Landed(_))).await.as_deref() {
            Ok(Flight::Landed(Ok(all))) => {
                Ok(Values { slot: all.slot, values: all.values[self.keys].to_vec() })
            }
            Ok(Flight::Landed(Err(error))) => Err(error.clone()),
            _ => Err(FetchError::Stopped),
        }
    }
}

/// Waits for room, and sends the request with whatever keys it has by then.
async fn fly(replicas: Arc<Replicas>, node: NodeId, progress: watch::Sender<Flight>) {
    let room = replicas.reads.acquire().await.ok();
    let replica = &replicas.nodes[node];
    let ours = progress.subscribe();
    let waiting = replica.waiting.lock().extract_if(.., |waiting| waiting.flight.same_channel(&ours)).next();
    let Some(Waiting { request, .. }) = waiting else { return };
    progress.send_replace(Flight::Sent);

    let answer = occupy(room, replica, replica.call(&request, SMALL)).await.and_then(|answer| {
        let fits = answer.values.len() == request.keys.len()
            && (request.oldest..=request.newest).contains(&answer.slot);
        let misfit = || replica.refused(ShardError::Failed("its answer does not fit the request".into()));
        fits.then_some(answer).ok_or_else(misfit)
    });
    progress.send_replace(Flight::Landed(answer));
}

/// Keeps `room` during a call. A slow or dead node gives it up, so that it holds nobody else back.
pub(crate) async fn occupy<T>(
    room: Option<SemaphorePermit<'_>>,
    replica: &Replica,
    call: impl Future<Output = T>,
) -> T {
    let mut call = pin!(call);
    let prompt = timeout(replica.patience(), &mut call).await;
    drop(room);
    match prompt {
        Ok(answer) => answer,
        Err(_) => call.await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::{Address, U256};
    use flotilla_net::testing::{TestCluster, specs};
    use flotilla_protocol::{Chain, Key, Params, cluster::Role};
    use futures::FutureExt;

    #[tokio::test]
    async fn with_no_room_nothing_goes_and_reads_join_one_request() {
        let cluster = TestCluster::new(Params::default(), specs(Role::Chain, 1));
        let replicas = Arc::new(Replicas::new(&cluster.operator(), &cluster.cluster));
        let room = replicas.reads.acquire_many(READS_IN_FLIGHT as u32).await.unwrap();
        let mut seats = Vec::new();
        for slot in 0..100 {
            let keys = vec![(Chain::new(1).unwrap(), Key::Storage(Address::ZERO, U256::from(slot)))];
            seats.push(Seat::take(&replicas, 0, &Read { oldest: 0, newest: 0, keys }));
            tokio::task::yield_now().await;
        }
        let waiting =
            || Vec::from_iter(replicas.nodes[0].waiting.lock().iter().map(|one| one.request.keys.len()));
        assert_eq!(waiting(), [100]);
        assert!(seats.iter_mut().all(|seat| seat.sent().now_or_never().is_none()));

        drop(room);
        seats[99].sent().await;
        assert!(waiting().is_empty());
    }
}
