//! Runs a call that stops at each cold key, and goes on from there once the key has been fetched.
//!
//! Its stack is that of a thread of its own, which runs only while a worker waits for it. So it takes its connection's
//! turns like any other job, and holds no worker during a fetch.

use crate::{
    clients::{Charge, ClientId, Connection, hold},
    error::RpcError,
    mirror::State,
    workers::Workers,
};
use flotilla_machine::Machine;
use flotilla_protocol::Value;
use flotilla_view::ChainKey;
use foldhash::HashMap;
use parking_lot::Mutex;
use std::{panic::resume_unwind, sync::Arc, thread, time::Duration};
use tokio::{sync::Notify, time::timeout};

/// What such a call counts as: a machine, and the memory of all the frames that a transaction's gas can buy.
const BYTES: usize = 32 << 20;
/// There is memory for fifteen. Past this many, a call gets a room only if its connection has none.
const FOR_ANY: usize = 12;
/// Past this many, only if its address has none.
const FOR_CONNECTIONS: usize = 14;

#[derive(Default)]
pub struct Suspended(Arc<Rooms>);

#[derive(Default)]
struct Rooms {
    /// One for each call that is suspended.
    holders: Mutex<Vec<ClientId>>,
    freed: Notify,
}

pub struct Room {
    charge: Charge,
    rooms: Arc<Rooms>,
}

impl Suspended {
    /// If other suspended calls have the spare memory or its connection's share, a call waits for one to end, but no
    /// longer than it has `spent` running. If all such calls went on at full speed, they would leave the suspended ones no turns.
    pub async fn room(&self, spent: Duration) -> Option<Room> {
        let room = self.take();
        if room.is_some() || self.0.holders.lock().is_empty() {
            return room;
        }
        _ = timeout(spent, self.0.freed.notified()).await;
        self.take()
    }

    fn take(&self) -> Option<Room> {
        let (connection, mut holders) = (Connection::current(), self.0.holders.lock());
        let most = match connection.id() {
            id if holders.contains(&id) => FOR_ANY,
            id if holders.iter().any(|holder| holder.address == id.address) => FOR_CONNECTIONS,
            _ => usize::MAX,
        };
        let charge = (holders.len() < most).then(|| connection.charge_if_spare(BYTES))??;
        holders.push(connection.id());
        Some(Room { charge, rooms: self.0.clone() })
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let mut holders = self.rooms.holders.lock();
        let own = holders.iter().position(|id| *id == self.charge.connection.id());
        holders.swap_remove(own.expect("every room has a holder"));
        self.charge.resize(0);
        self.rooms.freed.notify_one();
    }
}

enum Step<T> {
    Missed(ChainKey),
    Finished(T, Box<State>),
}

pub async fn run<T: Send + 'static>(
    workers: &Workers,
    room: Room,
    mut state: State,
    call: impl FnOnce(&mut Machine, &mut State) -> T + Send + 'static,
) -> Result<(T, State), RpcError> {
    let ((resume, resumed), (stop, steps)) = (flume::bounded::<Option<Value>>(1), flume::bounded(1));
    let (mut base, missed, started) = (state.base(), stop.clone(), resumed.clone());
    let fetched = Mutex::new(HashMap::default());
    state.cold = Some(Box::new(move |key| {
        let fetch = || {
            _ = missed.send(Step::Missed(key));
            // The request has ended, so the call must not run on.
            resumed.recv().ok().flatten().unwrap_or_else(|| resume_unwind(Box::new(())))
        };
        fetched.lock().entry(key).or_insert_with(fetch).clone()
    }));
    let run = move || {
        let _room = room;
        if started.recv().is_ok() {
            let result = call(&mut Machine::new(), &mut state);
            state.cold = None;
            _ = stop.send(Step::Finished(result, state.into()));
        }
    };
    thread::Builder::new().name("reads".into()).spawn(run).or(Err(RpcError::OVERLOADED))?;

    let mut value = None;
    loop {
        let (resume, steps) = (resume.clone(), steps.clone());
        let step = workers.execute(move |_| resume.send(value).ok().and_then(|()| steps.recv().ok())).await?;
        value = match step.ok_or_else(|| RpcError::Internal("the request caused a panic".into()))? {
            Step::Missed((chain, key)) => Some(base.read(chain, key).await?),
            Step::Finished(result, state) => return Ok((result, *state)),
        };
        hold(size_of::<(ChainKey, Value)>())?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::{iter, pin::pin};
    use tokio::time::Instant;

    #[tokio::test(start_paused = true)]
    async fn a_call_with_no_room_gives_way_only_to_suspended_ones_and_follows_the_first_to_end() {
        let connection = crate::rpc::clients().admit([10, 0, 0, 1].into()).unwrap();
        let (suspended, spent) = (Suspended::default(), Duration::from_secs(1));
        let check = async {
            let requests = connection.charge(crate::limits::CLIENTS_BYTES / 2);
            assert!(matches!(suspended.room(spent).now_or_never(), Some(None)));
            drop(requests);

            let mut rooms = Vec::from_iter(iter::from_fn(|| suspended.room(spent).now_or_never()?));
            let started = Instant::now();
            assert!(suspended.room(spent).await.is_none());
            assert_eq!(started.elapsed(), spent);

            let mut waiting = pin!(suspended.room(spent));
            assert!(waiting.as_mut().now_or_never().is_none());
            rooms.pop();
            assert!(waiting.await.is_some());
            assert_eq!(started.elapsed(), spent);
        };
        connection.scope(check).await;
    }

    /// Whether `host` gets a room once a connection from each of the `busy` hosts has taken all that it can.
    async fn has_room(host: u8, busy: impl IntoIterator<Item = u8>, comes_first: bool) -> bool {
        let (clients, suspended) = (crate::rpc::clients(), Suspended::default());
        let connect = |host| clients.admit([10, 0, 0, host].into()).unwrap();
        let (room, mut rooms) = (|| suspended.room(Duration::from_secs(1)), Vec::new());
        let _request = comes_first.then(|| connect(host).charge(1));
        for host in busy {
            connect(host).scope(async { rooms.extend(iter::from_fn(|| room().now_or_never()?)) }).await;
        }
        assert!(rooms.len() >= FOR_ANY);
        connect(host).scope(room()).await.is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn walks_leave_room_for_another_connections_and_any_number_of_connections_for_another_address() {
        for (connections, host) in [(1, 1), (1, 2), (2, 1), (2, 2), (99, 2)] {
            for comes_first in [true, false] {
                let busy = iter::repeat_n(1, connections);
                assert!(
                    has_room(host, busy, comes_first).await,
                    "{host} beside {connections}, {comes_first}"
                );
            }
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "N239:")]
    async fn known_n239_the_walks_of_several_addresses_leave_room_for_another() {
        assert!(has_room(9, 1..=3, true).await);
        assert!(has_room(9, 1..=5, true).await, "N239: they hold every room");
    }
}
