//! A lane's thread: it keeps the schedule, and passes events between the links and the session.

use super::{
    RunError, Shared, joined, link,
    probes::Prober,
    session::{Method, Session},
};
use crate::{
    history::{Item, Micros},
    traffic::Lane,
};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::{sync::mpsc, task::spawn_blocking, time::sleep_until};

/// The most sends, and then replies, that one turn of the loop deals with.
const BURST: usize = 256;
const QUEUED_REPLIES: usize = 1 << 14;
const MAX_UNWRITTEN_ITEMS: usize = 1 << 22;
/// At most one send in so many is plain.
const MIN_PLAIN_PERIOD: u64 = 11;
const TEND_INTERVAL: Micros = 100_000;
/// The longest sleep, which bounds the lateness of retries.
const IDLE: Micros = 10_000;

/// The `first` lane also sends the probes and records reorg notices.
pub fn drive(shared: Arc<Shared>, mut lane: Lane, first: bool) -> Result<(), RunError> {
    lane.run = shared.header.origin_unix_us;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let prober = first.then(|| Prober::new(&shared));
    runtime.block_on(keep_schedule(&shared, Session::new(shared.clone(), lane, first), prober))
}

async fn keep_schedule(
    shared: &Arc<Shared>,
    mut session: Session,
    mut prober: Option<Prober>,
) -> Result<(), RunError> {
    let (events, mut inbox) = mpsc::channel(QUEUED_REPLIES);
    for gateway in shared.gateway_ids() {
        tokio::spawn(link::maintain(shared.clone(), gateway, events.clone()));
    }
    let end = shared.header.duration_us;
    let (mut arrived, mut next_tending, mut quiet_since) = (Vec::new(), 0, end);
    let write = |items: Vec<Item>| {
        let shared = shared.clone();
        spawn_blocking(move || shared.history.write(&items))
    };
    let mut writing = write(Vec::new());
    while !shared.is_stopped() {
        let now = shared.now();
        if now > 0 {
            send_due(shared, &mut session, now);
            while let Some(prober) = prober.as_mut().filter(|prober| prober.next_due <= now.min(end)) {
                let probe = prober.next(shared, &mut session.lane);
                session.send(now, probe, Method::Sync);
            }
        }
        session.pursue(now);
        let next_due = session.lane.next_due();
        if now >= next_tending {
            next_tending = now + TEND_INTERVAL;
            session.tend(now);
            // A slow disk must not hold up the schedule. One write at a time keeps the items in order.
            if writing.is_finished() || session.items.len() > MAX_UNWRITTEN_ITEMS {
                joined(writing).await?;
                writing = write(std::mem::take(&mut session.items));
            }
            if next_due.is_some() || now < end || shared.expects_faults() {
                quiet_since = now.max(end);
            } else if session.is_settled() || now > quiet_since + shared.patience {
                break;
            }
        }

        let wake = next_due.unwrap_or(Micros::MAX).clamp(1, now + IDLE);
        if wake <= now {
            tokio::task::yield_now().await;
            arrived.extend(std::iter::from_fn(|| inbox.try_recv().ok()).take(4 * BURST));
        } else {
            tokio::select! {
                _ = inbox.recv_many(&mut arrived, BURST) => {}
                () = sleep_until(shared.instant(wake).into()) => {}
            }
        }
        let now = shared.now();
        arrived.drain(..).for_each(|(gateway, event)| session.handle(now, gateway, event));
    }
    joined(writing).await?;
    Ok(shared.history.write(&session.items)?)
}

fn send_due(shared: &Shared, session: &mut Session, now: Micros) {
    // About twenty samples a second, from all lanes together.
    let sample_every = (shared.traffic.workload.peak_rate() as u64 / 20).max(1);
    // As many are plain sends. The periods differ, so that only some of those are samples.
    let plain_every = (sample_every + 1).max(MIN_PLAIN_PERIOD);
    let mut sent = 0;
    session.lane.unix_ms = Some((shared.header.origin_unix_us + now) / 1000);
    while sent < BURST && session.lane.next_due().is_some_and(|due| due <= now) {
        let Some(generated) = session.lane.next() else { break };
        if generated.id % sample_every == 0 {
            shared.samples.push(generated.id, &generated.signed);
        }
        let method = if generated.id % plain_every == 0 { Method::Plain } else { Method::Sync };
        session.send(now, generated, method);
        sent += 1;
    }
    shared.progress.sent.fetch_add(sent as u64, Relaxed);
}
