//! The conversation with the builder: one ordered stream, on which batches go up, and refusals and its state come down.
//!
//! It lasts for one epoch. The follower starts a new one only after applying every frame of the old builder,
//! so what is still pending then is exactly what that builder did not publish.

use super::{Sender, builder_clock::BuilderClock};
use crate::aside::Sign;
use flotilla_net::{OrderedStream, Peer, Signal};
use flotilla_protocol::{
    Epoch, Lease,
    rpc::builder::{Down, Open, PULSE_INTERVAL, Pressure, Refused, Up},
};
use futures::{StreamExt, stream, stream::FuturesUnordered};
use std::{
    convert::Infallible,
    future::pending,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

const BATCH_BYTES: usize = 64 << 10;
/// A builder that has been silent for this long is sent only so many more batches. If it has failed, all that it was sent
/// needs a trial. If only the link has, a quiet gateway's sends outlast that.
const SILENCE: Duration = PULSE_INTERVAL.saturating_mul(3);
const BATCHES_IN_SILENCE: usize = 8;
const LOOKUPS_AT_ONCE: usize = 256;

/// What a builder has said.
#[derive(Default)]
struct Heard {
    /// When it last did, unless the connection has broken since.
    at: Option<Instant>,
    /// How many more batches may go if it has fallen silent. None goes before it has shown that it is there.
    spare_batches: usize,
    clock: BuilderClock,
    pressure: Option<Pressure>,
}

impl Sender {
    pub(super) async fn forward(self: Arc<Self>) -> Infallible {
        let mut routes = self.route.subscribe();
        loop {
            let route = routes.borrow_and_update().clone();
            tokio::select! {
                never = self.converse(route) => match never {},
                _ = routes.changed() => {}
            }
        }
    }

    async fn converse(&self, lease: Lease) -> Infallible {
        let Some(holder) = &lease.holder else { return pending().await };
        let builder = self.node.net.roster.wait_for(|roster| roster.get(holder)).await;
        let peer = self.node.net.peer(&builder);
        tokio::select! {
            biased;
            never = self.talk_to(&peer, lease.epoch) => never,
            never = self.recover_missed_receipts() => never,
        }
    }

    /// A send leaves as soon as it is queued. A batch is only what was queued while this task was busy or had no credit.
    async fn talk_to(&self, builder: &Peer, epoch: Epoch) -> Infallible {
        let mut stream = builder.stream(&Open { epoch, session: self.session() });
        let suspects = self.pending().forwarded().into_iter().map(|(_, hash)| hash).collect();
        stream.send(&Up::Suspects(suspects));
        // These stay suspects, since their clients may send them again.
        self.pending().shed_surge(Instant::now());

        let (mut heard, mut refusals) = (Heard::default(), FuturesUnordered::new());
        loop {
            self.submit(&mut stream, epoch, &mut heard);
            let first = tokio::select! {
                biased;
                signal = stream.signal() => signal,
                Some(()) = refusals.next() => continue,
                () = self.queued.notified(), if heard.spare_batches > 0 && stream.has_room() => continue,
            };
            let first = match first {
                Signal::Message(message) => message,
                Signal::Room => continue,
                Signal::Broken(_) => {
                    heard.at = None;
                    continue;
                }
            };
            let (now, is_first) = (Instant::now(), heard.clock.at(Instant::now()).is_none());
            for message in [first].into_iter().chain(std::iter::from_fn(|| stream.take())) {
                match message {
                    Down::Pulse(reading) => self.aside.note(Sign::Pulse, heard.clock.note(reading, now)),
                    Down::State(pressure) => heard.pressure = Some(pressure),
                    Down::Refused(refused) => refusals.push(self.pass_on(epoch, refused)),
                }
            }
            (heard.at, heard.spare_batches) = (Some(now), BATCHES_IN_SILENCE);
            self.unanswered_sweeps.store(0, Relaxed);
            if is_first && heard.clock.at(now).is_some() {
                tracing::info!(builder = builder.name(), epoch, "forwarding");
                self.tell_readiness();
            }
            if let Some(pressure) = heard.pressure.clone() {
                self.pending().hear(epoch, pressure, self.lag.excess(), now);
            }
        }
    }

    fn submit(&self, stream: &mut OrderedStream<Up, Down>, epoch: Epoch, heard: &mut Heard) {
        let now = Instant::now();
        let is_silent = heard.at.is_none_or(|at| now >= at + SILENCE);
        while stream.has_room() && heard.spare_batches > 0 {
            let transactions = self.pending().take_batch(epoch, BATCH_BYTES, now);
            let bytes = transactions.iter().map(|it| it.raw.len()).sum::<usize>();
            if !transactions.is_empty() {
                metrics::counter!("flotilla_gateway_forwarded_total").increment(transactions.len() as u64);
                stream.send(&Up::Batch { counted_at: heard.clock.at(now), transactions });
                heard.spare_batches -= usize::from(is_silent);
            }
            if bytes < BATCH_BYTES {
                return;
            }
        }
    }

    async fn pass_on(&self, epoch: Epoch, Refused { through, refusals }: Refused) {
        metrics::counter!("flotilla_gateway_builder_refusals_total").increment(refusals.len() as u64);
        // If another copy of one of these executed, its frame resolves it first.
        self.mirror.reach(through).await;
        refusals.into_iter().for_each(|(hash, refusal)| self.pending().refused(epoch, hash, refusal));
    }

    /// After the follower has skipped frames, looks for what was forwarded in the history. The builder still has the rest.
    async fn recover_missed_receipts(&self) -> Infallible {
        loop {
            self.resumed.notified().await;
            let forwarded = self.pending().forwarded();
            let look_up = |(home, hash)| async move {
                let Some(found) = self.find(home, hash).await.transpose() else { return };
                // A full gateway may be ahead of this one, whose own frames may yet say whose copy that was.
                _ = self.mirror.catch_up().await;
                let found = found.map(Into::into).map_err(|error| format!("the history is {error}"));
                self.pending().searched(&hash, found);
            };
            stream::iter(forwarded).for_each_concurrent(LOOKUPS_AT_ONCE, look_up).await;
        }
    }
}
