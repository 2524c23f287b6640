//! One gateway's stream in one epoch.
//!
//! Its batches are taken only as fast as the pool's queue has room for them. The gateway then runs out of credit, and
//! keeps the rest, which it can still refuse. Batches that have come meanwhile go on together.

use super::prepare::{Batch, Opened, Prepared, Preparer};
use crate::{pending::Session, prefetch::Arrival};
use flotilla_net::{Accepted, OrderedStream, Signal};
use flotilla_protocol::rpc::builder::{Down, PULSE_INTERVAL, Pressure, Refused, Up};
use futures::{StreamExt, stream};
use std::sync::Arc;
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, MissedTickBehavior, interval},
};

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
    let (groups, queued) = mpsc::channel(1);
    tokio::select! {
        biased;
        () = outward.talk(&inward, &groups) => {}
        () = inward.pass_on(queued) => {}
    }
}

impl Outward {
    async fn talk(mut self, inward: &Inward, groups: &mpsc::Sender<Vec<Batch>>) {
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
                Ok(free) = groups.reserve(), if place.is_none() => place = Some(free),
                signal = self.stream.signal_if(has_room && place.is_some()) => {
                    if let Signal::Message(first) = signal {
                        place.take().expect("it wanted a message").send(self.gather(first, inward));
                    }
                }
            }
        }
    }

    fn gather(&mut self, first: Up, Inward { session, opened, preparer, .. }: &Inward) -> Vec<Batch> {
        let (mut group, mut count, mut next, arrived) = (Vec::new(), 0, Some(first), Instant::now());
        while let Some(message) = next {
            match message {
                Up::Suspects(suspects) => preparer.greet(opened, *session, suspects),
                Up::Batch { counted_at, transactions } => {
                    let transit =
                        counted_at.map(|at| (arrived - opened.at).saturating_sub(at)).unwrap_or_default();
                    count += transactions.len();
                    group.push(Batch { transactions, arrived: arrived.into_std(), transit });
                }
            }
            next = if count < GROUP { self.stream.take() } else { None };
        }
        group
    }
}

impl Inward {
    async fn pass_on(&self, mut groups: mpsc::Receiver<Vec<Batch>>) {
        let groups = stream::poll_fn(|context| groups.poll_recv(context))
            .filter(|group| std::future::ready(!group.is_empty()));
        let prepare = |group| self.preparer.prepare(&self.opened, self.session, group);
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
