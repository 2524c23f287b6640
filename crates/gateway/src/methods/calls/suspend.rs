//! Runs a call that stops at each cold key, and goes on from there once the key has been fetched.
//!
//! Its stack is that of a thread of its own, which runs only while a worker waits for it. So it takes its connection's
//! turns like any other job, and holds no worker during a fetch.

use crate::{
    clients::{Charge, Connection, hold},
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
use tokio::{
    sync::{Notify, OwnedSemaphorePermit},
    time::timeout,
};

/// What such a call counts as: a machine, and the memory of all the frames that a transaction's gas can buy.
const BYTES: usize = 32 << 20;

/// The calls that are suspended. Each holds a clone, and notifies it as it ends.
#[derive(Default)]
pub struct Suspended(Arc<Notify>);

pub struct Room {
    held: Option<(Charge, OwnedSemaphorePermit)>,
    ended: Arc<Notify>,
}

impl Suspended {
    /// If other suspended calls have the spare memory or its connection's share, a call waits for one to end, but no
    /// longer than it has `spent` running. If all such calls went on at full speed, they would leave the suspended ones no turns.
    pub async fn room(&self, spent: Duration) -> Option<Room> {
        let connection = Connection::current();
        let spare = || {
            let share = connection.suspended().try_acquire_owned().ok()?;
            Some((connection.charge_if_spare(BYTES)?, share))
        };
        let mut held = spare();
        if held.is_none() && Arc::strong_count(&self.0) > 1 {
            _ = timeout(spent, self.0.notified()).await;
            held = spare();
        }
        Some(Room { held: Some(held?), ended: self.0.clone() })
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.held = None;
        self.ended.notify_one();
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

    /// Whether another address gets a room once this many connections have taken all that they can.
    async fn has_room_beside(connections: usize) -> bool {
        let (clients, suspended) = (crate::rpc::clients(), Suspended::default());
        let connect = |host| clients.admit([10, 0, 0, host].into()).unwrap();
        let (room, mut rooms) = (|| suspended.room(Duration::from_secs(1)), Vec::new());
        for _ in 0..connections {
            connect(1).scope(async { rooms.extend(iter::from_fn(|| room().now_or_never()?)) }).await;
        }
        assert!(!rooms.is_empty());
        connect(2).scope(room()).await.is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn one_connections_walks_leave_room_for_anothers() {
        assert!(has_room_beside(1).await);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "N239:")]
    async fn known_n239_two_connections_walks_leave_room_for_anothers() {
        assert!(has_room_beside(2).await, "N239: it waited, and got none");
    }
}
