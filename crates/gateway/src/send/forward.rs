//! The conversation with the builder: batches go one way and refusals and reports of its backlog come back.
//!
//! It lasts for one epoch. The follower starts a new one only after applying every frame of the old builder,
//! so what is still pending then is exactly what that builder did not publish.

use super::{Outcome, Sender, builder_clock::BuilderClock};
use alloy_primitives::TxHash;
use flotilla_net::Peer;
use flotilla_protocol::{
    Chain, Epoch, Lease,
    rpc::{
        Request,
        builder::{AwaitPressure, Greet, NotBuilding, Refusals, Refused, Submit},
    },
};
use futures::{StreamExt, stream, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    future::pending,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::time::sleep_until;

const BATCH_BYTES: usize = 256 << 10;
const BATCHES_IN_FLIGHT: usize = 8;
/// Each batch wakes several threads here and in the builder, and a wake-up can cost as much as a signature.
/// So a busy gateway sends them at least this far apart. A quiet one never waits.
const LEAST_GAP: Duration = Duration::from_micros(750);
/// A gateway is busy with more pending transactions than this.
const BUSY: usize = 16;
/// Longer than the builder holds a call. A gateway whose link is too slow for it hears no reports, and turns unready.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// What was forwarded needs its refusal, however slow the link. A connection that falls silent fails its calls by itself.
const REFUSALS_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
const ANSWERS_AT_ONCE: usize = 256;
const LOOKUPS_AT_ONCE: usize = 256;

impl Sender {
    pub(super) fn is_busy(&self) -> bool {
        self.pending().len() > BUSY
    }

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
        self.submit_to(&self.node.net.peer(&builder), lease.epoch, self.session()).await
    }

    async fn submit_to(&self, peer: &Peer, epoch: Epoch, session: u64) -> Infallible {
        // Nothing counts as forwarded until this builder has shown that it is there.
        let suspects = self.pending().forwarded().into_iter().map(|(_, hash)| hash).collect();
        // These stay suspects, since their clients may send them again.
        self.pending().shed_surge(Instant::now());
        insist(peer, &Greet { epoch, session, suspects }, CALL_TIMEOUT).await;
        tracing::info!(builder = peer.name(), epoch, "forwarding");
        self.unanswered_sweeps.store(0, Relaxed);
        self.tell_readiness();

        let clock = Mutex::<BuilderClock>::default();
        let submit = async {
            let (mut in_flight, mut sequence) = (FuturesUnordered::new(), 0);
            let mut due = tokio::time::Instant::now();
            loop {
                let (now, is_busy) = (tokio::time::Instant::now(), self.is_busy());
                while now >= due
                    && in_flight.len() < BATCHES_IN_FLIGHT
                    && let transactions = self.pending().take_batch(epoch, BATCH_BYTES, now.into_std())
                    && !transactions.is_empty()
                {
                    metrics::counter!("flotilla_gateway_forwarded_total")
                        .increment(transactions.len() as u64);
                    let is_full = transactions.iter().map(|it| it.raw.len()).sum::<usize>() >= BATCH_BYTES;
                    due = if is_full || !is_busy { now } else { now + LEAST_GAP };
                    let counted_at = clock.lock().at(now.into_std());
                    let batch = Submit { epoch, session, sequence, transactions, counted_at };
                    sequence += 1;
                    in_flight.push(async move { insist(peer, &batch, CALL_TIMEOUT).await });
                }
                let is_gathering = now < due;
                tokio::select! {
                    Some(()) = in_flight.next() => {}
                    () = sleep_until(due), if is_gathering => {}
                    () = self.queued.notified(), if !is_gathering => {}
                }
            }
        };
        tokio::select! {
            never = submit => never,
            never = self.collect_refusals(peer, Refusals { epoch, session, seen: 0 }) => never,
            never = self.recover_missed_receipts() => never,
            never = self.follow_pressure(peer, epoch, &clock) => never,
        }
    }

    async fn follow_pressure(&self, peer: &Peer, epoch: Epoch, clock: &Mutex<BuilderClock>) -> Infallible {
        let mut seen = 0;
        loop {
            let asked = Instant::now();
            let (edition, pressure) = insist(peer, &AwaitPressure { epoch, seen }, CALL_TIMEOUT).await;
            pressure.clock.into_iter().for_each(|reading| clock.lock().note(reading, asked..=Instant::now()));
            self.unanswered_sweeps.store(0, Relaxed);
            if std::mem::replace(&mut seen, edition) < edition {
                tracing::trace!(?pressure, lag = ?self.lag.excess(), "reported");
                self.pending().hear(epoch, pressure, self.lag.excess(), Instant::now());
            }
        }
    }

    /// It asks for more while earlier ones wait for the follower, or each would wait out its lag twice.
    async fn collect_refusals(&self, peer: &Peer, request: Refusals) -> Infallible {
        let epoch = request.epoch;
        let answers = stream::unfold(request, |mut request| async move {
            let refused = await_refusals(peer, &request).await;
            request.seen += refused.refusals.len() as u64;
            Some((refused, request))
        });
        let pass_on = |Refused { through, refusals }| async move {
            metrics::counter!("flotilla_gateway_builder_refusals_total").increment(refusals.len() as u64);
            // If another copy of one of these executed, its frame resolves it first.
            self.mirror.reach(through).await;
            refusals.into_iter().for_each(|(hash, refusal)| self.pending().refused(epoch, hash, refusal));
        };
        answers.for_each_concurrent(ANSWERS_AT_ONCE, pass_on).await;
        unreachable!("the answers never end")
    }

    /// After the follower has skipped frames, looks for what was forwarded in the history. The builder still has the rest.
    async fn recover_missed_receipts(&self) -> Infallible {
        loop {
            self.resumed.notified().await;
            let forwarded = self.pending().forwarded();
            let look_up = |(home, hash)| async move {
                let outcome = self.look_up(home, hash).await;
                outcome.into_iter().for_each(|outcome| self.pending().conclude(&hash, outcome));
            };
            stream::iter(forwarded).for_each_concurrent(LOOKUPS_AT_ONCE, look_up).await;
        }
    }

    /// `None` if the transaction has not executed.
    async fn look_up(&self, home: Chain, hash: TxHash) -> Option<Outcome> {
        match self.find(home, hash).await {
            Ok(found) => found.map(|transaction| {
                Outcome::ExecutedEarlier(transaction.into(), self.pending().origin(&hash, None))
            }),
            Err(error) => Some(Outcome::Unknown(format!("the history is {error}"))),
        }
    }
}

async fn await_refusals(peer: &Peer, request: &Refusals) -> Refused {
    insist(peer, request, REFUSALS_TIMEOUT).await
}

/// Repeats a call until the builder takes it. A new route ends the wait by dropping it.
async fn insist<R, T>(peer: &Peer, request: &R, timeout: Duration) -> T
where
    R: Request<Response = Result<T, NotBuilding>>,
{
    loop {
        if let Ok(Ok(response)) = peer.call(request, timeout).await {
            return response;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_net::{
        Router,
        testing::{TestCluster, spec},
    };
    use flotilla_protocol::{Params, cluster::Role};
    use tokio::time::{sleep, timeout};

    #[tokio::test]
    async fn refusals_are_collected_though_every_answer_takes_over_two_seconds() {
        let nodes = vec![spec("builder", Role::Builder), spec("gateway", Role::Gateway)];
        let test = TestCluster::new(Params::default(), nodes);
        let builder = test.node("builder");
        let peer = test.node("gateway").net.peer(&builder.spec);
        let router = Router::new().route_role(Role::Gateway, |_, _: Refusals| async {
            sleep(Duration::from_millis(2_200)).await;
            Ok(Refused { through: 7, ..Refused::default() })
        });
        tokio::spawn(async move { builder.serve(router).await });
        let request = Refusals { epoch: 1, session: 1, seen: 0 };
        let refused = timeout(Duration::from_secs(20), await_refusals(&peer, &request)).await;
        assert_eq!(refused.expect("it gave up every call").through, 7);
    }
}
