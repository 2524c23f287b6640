//! The open connections, and the memory that the gateway holds for each.
//!
//! Connections and memory are shared by push-out, as in a switch's buffer: anyone may use what is free, and when
//! nothing is, whoever holds the most gives way. So a client that holds little is served whatever the others do.

mod delivery;
mod memory;
mod push_out;
mod quota;
mod tcp;
#[cfg(test)]
mod tests;

pub use delivery::Delivery;
pub use memory::{Charge, Outgoing, Push, Unsent, hold, size_of_reply};
pub use push_out::{ClientId, heaviest};
pub use quota::{Payer, Quotas, Use};
pub use tcp::Tcp;

use foldhash::HashMap;
use parking_lot::Mutex;
use std::{
    cell::RefCell,
    collections::BTreeSet,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};
use tokio::sync::{Notify, Semaphore};
use tokio_util::sync::CancellationToken;

tokio::task_local! {
    /// What the running read or subscription holds, and for whom.
    static CURRENT: RefCell<Charge>;
}

/// What all connections together may hold.
#[derive(Clone, Copy)]
pub struct Capacity {
    pub connections: usize,
    pub bytes: usize,
    /// What each connection counts as before it holds anything.
    pub idle_bytes: usize,
    pub subscriptions: usize,
}

pub struct Clients {
    pub capacity: Capacity,
    open: Mutex<HashMap<ClientId, Arc<Holdings>>>,
    crowds: Mutex<Crowds>,
    serials: AtomicU64,
    bytes: AtomicUsize,
    subscriptions: AtomicUsize,
}

/// Lets a full gateway refuse most newcomers without looking at every connection.
#[derive(Default)]
struct Crowds {
    by_address: HashMap<IpAddr, usize>,
    /// The same, with the counts first.
    by_size: BTreeSet<(usize, IpAddr)>,
}

impl Crowds {
    fn change(&mut self, address: IpAddr, by: isize) {
        let before = self.by_address.remove(&address).unwrap_or(0);
        self.by_size.remove(&(before, address));
        if let size @ 1.. = before.strict_add_signed(by) {
            self.by_address.insert(address, size);
            self.by_size.insert((size, address));
        }
    }

    fn would_be_largest(&self, address: IpAddr) -> bool {
        let own = self.by_address.get(&address).unwrap_or(&0) + 1;
        self.by_size.last().is_none_or(|(most, _)| own >= *most)
    }
}

#[derive(Default)]
struct Holdings {
    bytes: AtomicUsize,
    /// The part of `bytes` that is finished replies.
    unwritten: AtomicUsize,
    subscriptions: AtomicUsize,
    written: Notify,
    /// How often its work has waited for room for replies.
    stalls: AtomicU64,
    evicted: CancellationToken,
}

/// One HTTP or WebSocket connection. It keeps its place until the last clone is dropped.
#[derive(Clone)]
pub struct Connection(Arc<Open>);

struct Open {
    id: ClientId,
    clients: Arc<Clients>,
    holdings: Arc<Holdings>,
    jobs: Semaphore,
    lookups: Semaphore,
    /// Numbers the HTTP request that it is serving, or the upgrade that made it a WebSocket.
    request: AtomicU64,
}

/// A subscription's places.
pub struct Subscription(Connection, usize);

impl Clients {
    pub fn new(capacity: Capacity) -> Arc<Self> {
        let (open, crowds, serials, bytes, subscriptions) = Default::default();
        Arc::new(Self { capacity, open, crowds, serials, bytes, subscriptions })
    }

    /// `None` if the gateway is full and no other address has more connections, or nobody holds more memory.
    pub fn admit(self: &Arc<Self>, address: IpAddr) -> Option<Connection> {
        let id = ClientId { address, connection: self.serials.fetch_add(1, Relaxed) };
        let is_full = self.open.lock().len() >= self.capacity.connections;
        let is_largest = || self.crowds.lock().would_be_largest(address);
        if is_full
            && (is_largest() || !self.make_room("connections", self.capacity.connections, |_| 1, id, 1))
        {
            return None;
        }
        let Capacity { bytes: most, idle_bytes, .. } = self.capacity;
        if self.bytes.load(Relaxed) + idle_bytes > most
            && !self.make_room("memory", most, |of| of.bytes.load(Relaxed), id, idle_bytes)
        {
            return None;
        }
        self.crowds.lock().change(address, 1);
        self.bytes.fetch_add(idle_bytes, Relaxed);
        let holdings = Arc::new(Holdings { bytes: idle_bytes.into(), ..Holdings::default() });
        self.open.lock().insert(id, holdings.clone());
        let jobs = Semaphore::new(crate::limits::CLIENT_JOBS);
        Some(Connection(Arc::new(Open {
            id,
            clients: self.clone(),
            holdings,
            jobs,
            lookups: Semaphore::new(crate::limits::CLIENT_LOOKUPS),
            request: id.connection.into(),
        })))
    }

    /// Closes the heaviest connections until `asker` can have `wanted` more. False once it is the heaviest itself.
    fn make_room(
        &self,
        resource: &'static str,
        capacity: usize,
        held: impl Fn(&Holdings) -> usize,
        asker: ClientId,
        wanted: usize,
    ) -> bool {
        let mut open = self.open.lock();
        // Those already evicted are left out, since what they hold is being freed.
        while open.values().map(|holdings| held(holdings)).sum::<usize>() + wanted > capacity {
            let shares = open.iter().map(|(id, holdings)| (*id, held(holdings)));
            let Some(victim) = heaviest(shares, asker, wanted) else { return false };
            evict(&mut open, victim, resource);
        }
        true
    }
}

fn evict(open: &mut HashMap<ClientId, Arc<Holdings>>, id: ClientId, resource: &'static str) {
    if let Some(holdings) = open.remove(&id) {
        metrics::counter!("flotilla_gateway_evictions_total", "resource" => resource).increment(1);
        holdings.evicted.cancel();
    }
}

impl Connection {
    /// The one whose [`Self::scope`] this task is in.
    pub fn current() -> Self {
        CURRENT.with(|charge| charge.borrow().connection.clone())
    }

    /// Runs `work` on this connection's behalf, so that the memory and the threads that it uses are counted here.
    pub fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.charge(0).into(), work)
    }

    pub fn id(&self) -> ClientId {
        self.0.id
    }

    pub fn begin_request(&self) {
        self.0.request.store(self.0.clients.serials.fetch_add(1, Relaxed), Relaxed);
    }

    /// Owns what outlasts the connection. A proxy sends many clients' requests down one, so each counts apart.
    pub fn requester(&self) -> ClientId {
        ClientId { connection: self.0.request.load(Relaxed), ..self.0.id }
    }

    /// Limits the jobs that it has with the workers.
    pub fn jobs(&self) -> &Semaphore {
        &self.0.jobs
    }

    /// Limits the searches that its sends have begun, and whose results they have yet to take.
    pub fn lookups(&self) -> &Semaphore {
        &self.0.lookups
    }

    /// Drives the connection's I/O, and drops it if the connection has to give way.
    pub async fn until_evicted(&self, io: impl Future) {
        self.0.holdings.evicted.run_until_cancelled(io).await;
    }

    pub fn is_evicted(&self) -> bool {
        self.0.holdings.evicted.is_cancelled()
    }

    /// `None` if the gateway has no place left, and this connection has the most.
    pub fn subscribe(&self, places: usize) -> Option<Subscription> {
        let Open { id, clients, holdings, .. } = &*self.0;
        let (most, held) = (clients.capacity.subscriptions, |of: &Holdings| of.subscriptions.load(Relaxed));
        if clients.subscriptions.load(Relaxed) + places > most
            && !clients.make_room("subscriptions", most, held, *id, places)
        {
            return None;
        }
        clients.subscriptions.fetch_add(places, Relaxed);
        holdings.subscriptions.fetch_add(places, Relaxed);
        Some(Subscription(self.clone(), places))
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.clients.open.lock().remove(&self.id);
        self.clients.bytes.fetch_sub(self.clients.capacity.idle_bytes, Relaxed);
        self.clients.crowds.lock().change(self.id.address, -1);
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let Open { clients, holdings, .. } = &*self.0.0;
        clients.subscriptions.fetch_sub(self.1, Relaxed);
        holdings.subscriptions.fetch_sub(self.1, Relaxed);
    }
}
