//! One gateway's stream in one epoch.
//!
//! Each send waits in the [lobby](crate::lobby) from when it is read. Batches that have queued meanwhile go on together.
//! Once too many have, no more is read. The gateway then runs out of credit, and keeps the rest, which it can refuse itself.

use super::prepare::{Batch, Opened, Prepared, Preparer};
use crate::{lobby::Lobby, pending::Session, prefetch::Arrival};
use flotilla_net::{Accepted, OrderedStream, Signal};
use flotilla_protocol::rpc::builder::{Down, PULSE_INTERVAL, Pressure, Refused, Up};
use futures::{StreamExt, stream};
use std::{
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, MissedTickBehavior, interval},
};

/// The most batches that have been read, and are yet to be prepared.
pub(super) const QUEUED: usize = 256;
/// No further batch joins a group that has this many transactions.
const GROUP: usize = 256;
/// How many of a session's groups are prepared at once.
const PREPARING: usize = 4;

/// The half that talks to the gateway.
pub struct Outward {
    pub stream: OrderedStream<Down, Up>,
    pub connections: mpsc::UnboundedReceiver<Accepted>,
    pub refusals: mpsc::UnboundedReceiver<Refused>,
    pub pressure: watch::Receiver<Option<Pressure>>,
    pub lobby: Arc<Lobby>,
}

/// The half that passes batches on.
pub struct Inward {
    pub session: Session,
    pub opened: Arc<Opened>,
    pub preparer: Arc<Preparer>,
    pub arrivals: mpsc::Sender<Arrival>,
    pub refusals: mpsc::UnboundedSender<Refused>,
}

pub async fn run(outward: Outward, inward: Inward) {
    let (batches, queued) = mpsc::channel(QUEUED);
    tokio::select! {
        biased;
        () = outward.talk(&inward, &batches) => {}
        () = inward.pass_on(queued) => {}
    }
}

impl Outward {
    async fn talk(mut self, inward: &Inward, batches: &mpsc::Sender<Batch>) {
        let (mut pulses, mut place) = (interval(PULSE_INTERVAL), None);
        pulses.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.pressure.mark_changed();
        loop {
            let has_room = self.stream.has_room();
            let is_heard = has_room && self.stream.is_connected();
            tokio::select! {
                biased;
                Some(connection) = self.connections.recv() => {
                    self.stream.resume(connection);
                    pulses.reset_immediately();
                }
                Ok(()) = self.pressure.changed(), if is_heard => {
                    let pressure = self.pressure.borrow_and_update().clone();
                    pressure.into_iter().for_each(|pressure| self.stream.send(&Down::State(pressure)));
                }
                _ = pulses.tick(), if is_heard => self.stream.send(&Down::Pulse(inward.opened.at.elapsed())),
                Some(refused) = self.refusals.recv(), if has_room => self.stream.send(&Down::Refused(refused)),
                Ok(free) = batches.reserve(), if place.is_none() => place = Some(free),
                signal = self.stream.signal_if(has_room && place.is_some()) => {
                    let mut next = if let Signal::Message(first) = signal { Some(first) } else { None };
                    while let Some(message) = next {
                        if let Some(batch) = self.admit(message, inward) {
                            place.take().expect("it wanted a message").send(batch);
                            place = batches.try_reserve().ok();
                        }
                        next = if place.is_some() { self.stream.take() } else { None };
                    }
                }
            }
        }
    }

    fn admit(&mut self, message: Up, Inward { session, opened, preparer, .. }: &Inward) -> Option<Batch> {
        match message {
            Up::Suspects(suspects) => {
                preparer.greet(opened, *session, suspects);
                None
            }
            Up::Batch { counted_at, transactions } => {
                let now = Instant::now();
                let transit = counted_at.map(|at| (now - opened.at).saturating_sub(at)).unwrap_or_default();
                let sends =
                    transactions.iter().map(|it| (it.hash, Duration::from_millis(it.waited_ms.into())));
                let claims = self.lobby.enter(*session, sends, transit, now.into_std());
                Some(Batch { sends: transactions.into_iter().zip(claims).collect(), arrived: now.into_std() })
            }
        }
    }
}

impl Inward {
    async fn pass_on(&self, mut batches: mpsc::Receiver<Batch>) {
        let groups = stream::poll_fn(|context| poll_group(&mut batches, context));
        let prepare = |group| self.preparer.prepare(&self.opened, group);
        let mut prepared = groups.map(prepare).buffered(PREPARING);
        while let Some(Prepared { mut arrival, malformed }) = prepared.next().await {
            let Ok(place) = self.arrivals.reserve().await else { return };
            self.preparer.hold_suspects(&mut arrival);
            place.send(arrival);
            // No builder would execute these, so they need not wait for the log.
            if !malformed.is_empty() {
                _ = self.refusals.send(Refused { through: 0, refusals: malformed });
            }
        }
    }
}

fn poll_group(batches: &mut mpsc::Receiver<Batch>, context: &mut Context) -> Poll<Option<Vec<Batch>>> {
    let Some(first) = ready!(batches.poll_recv(context)) else { return Poll::Ready(None) };
    let (mut size, mut group) = (first.sends.len(), vec![first]);
    while size < GROUP
        && let Ok(batch) = batches.try_recv()
    {
        size += batch.sends.len();
        group.push(batch);
    }
    Poll::Ready(Some(group))
}
