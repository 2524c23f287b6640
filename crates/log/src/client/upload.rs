//! Copies one frame's body to the log's nodes.
//!
//! Each byte leaves the builder once. A small body goes to one holder, which relays it to the others, so it waits for
//! few links. Of a large one each holder relays a third, which is sooner on slow links. Those between take the [`route`]
//! that has lately been sooner. Every holder answers the builder itself. What is late is sent again within a [`Budget`],
//! and by a holder rather than the builder if that may help.
//!
//! Frames commit in order, so one late answer delays many. Nodes that [lag](lags) are therefore passed over, and where
//! all three copies must be synced, a spare node gets a fourth and any three will do.

mod lags;
mod route;

use super::{
    choice::{Choice, is_well, trouble},
    hedging::{Budget, Waits},
    stores::{Store, crossing_time},
};
use crate::{
    COPIES,
    ledger::StoreId,
    messages::{Piece, PutBody, Share, StoreError},
};
use bytes::Bytes;
use flotilla_probe::{Step, step, threshold};
use flotilla_protocol::Origins;
use futures::{StreamExt, stream::FuturesUnordered};
use lags::Lags;
use parking_lot::Mutex;
use route::{Route, Routes};
use std::{
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, sleep_until},
};

/// A smaller body always goes whole.
const MIDDLING_BODY: usize = 48 << 10;
/// From this size a body always goes in thirds. It takes nearly 5 ms to cross a slow link whole.
pub(super) const LARGE_BODY: usize = 160 << 10;
/// How soon to try again after a node has failed, or the budget has run out.
const RETRY_PAUSE: Duration = Duration::from_millis(5);
/// The wait doubles with each attempt, this many times.
const MAX_DOUBLINGS: usize = 4;
/// A body that has taken this many times the usual patience may use the budget's reserve.
const URGENT: u32 = 3;
/// A slow node is the spare for one body in this many, which shows when it has recovered.
const PROBE_PERIOD: usize = 4;

/// What one builder's uploads share.
#[derive(Default)]
pub(super) struct Hedging {
    waits: Waits,
    routes: Routes,
    /// Answers that come after an upload has ended count too.
    lags: Arc<Mutex<Lags>>,
    from_builder: Budget,
    from_holders: Budget,
}

pub(super) struct Upload<'a> {
    pub choice: Choice<'a>,
    pub hedging: &'a Mutex<Hedging>,
    pub body: Bytes,
    pub origins: Arc<Origins>,
}

#[derive(Default)]
struct Progress {
    synced: Vec<StoreId>,
    /// Those that were asked to sync it, and have not answered.
    awaited: Vec<StoreId>,
    /// Those that the builder has sent the whole body, in order,
    relays: Vec<StoreId>,
    /// and of those the ones that have not failed.
    relaying: Vec<StoreId>,
    resends: usize,
    /// When the first node answered that depends on another for the body.
    first_answer: Arc<OnceLock<Instant>>,
    /// They go on even if nobody waits for their answers.
    calls: FuturesUnordered<JoinHandle<(StoreId, Result<(), StoreError>)>>,
}

/// A node that gets the body like a holder, but passes it on to nobody.
type Spare = Option<Arc<Store>>;

fn ids(stores: &[Arc<Store>]) -> Vec<StoreId> {
    stores.iter().map(|store| store.id).collect()
}

impl Upload<'_> {
    /// Returns the body's holders once enough have synced it. The last copy goes on being sent.
    pub async fn run(&self, large: usize) -> Result<Vec<StoreId>, String> {
        let mut holders = self.choice.choose(COPIES, |_| false);
        // A body that merely has to wait for its turn must not use up the budget.
        while !self.choice.is_safe(&ids(&holders)) && holders.len() < COPIES {
            sleep(RETRY_PAUSE).await;
            holders = self.choice.choose(COPIES, |_| false);
        }
        let slow = self.hedging.lock().lags.lock().slow();
        let (holders, spare) = self.pass_over(&slow, large).unwrap_or((holders, None));
        let (started, mut progress) = (Instant::now(), Progress::default());
        let fixed = self.fixed_route(&holders, &slow, large);
        let route = fixed.unwrap_or_else(|| self.hedging.lock().routes.choose());
        self.send(&mut progress, &holders, spare, route);
        let mut due = started + self.patience();
        while !self.choice.is_safe(&progress.synced) {
            let backoff = 1 << progress.resends.min(MAX_DOUBLINGS);
            tokio::select! {
                biased;
                Some(Ok((id, answer))) = progress.calls.next() => {
                    progress.awaited.retain(|other| *other != id);
                    match answer {
                        _ if progress.synced.contains(&id) => {}
                        Ok(()) => progress.synced.push(id),
                        Err(StoreError::Invalid(cause)) => return Err(cause),
                        Err(_) => {
                            progress.relaying.retain(|other| *other != id);
                            if !self.choice.is_safe(&[&progress.synced[..], &progress.awaited].concat()) {
                                due = due.min(Instant::now() + backoff * RETRY_PAUSE);
                            }
                        }
                    }
                }
                () = sleep_until(due) => {
                    let is_resent = self.resend(&mut progress, started.elapsed() > URGENT * self.patience());
                    due = Instant::now() + if is_resent { 2 * backoff * self.patience() } else { RETRY_PAUSE };
                }
            }
        }
        let hedging = &mut *self.hedging.lock();
        hedging.waits.note(started.elapsed().saturating_sub(crossing_time(self.body.len() as u64)));
        if fixed.is_none() {
            hedging.routes.note(route, started.elapsed());
        }
        hedging.from_builder.earn(self.body.len());
        hedging.from_holders.earn((COPIES - 1) * self.body.len());
        Ok(self.choice.holders(progress.synced, progress.awaited))
    }

    /// A busy link is no fault, so the bytes that are on their way count. Those that wait for a node in trouble do not.
    fn patience(&self) -> Duration {
        let stores = self.choice.stores.all();
        let well = stores.iter().filter(|store| is_well(store));
        let queued: usize = well.map(|store| store.uploading.load(Relaxed)).sum();
        self.hedging.lock().waits.patience() + crossing_time(queued.max(self.body.len()) as u64)
    }

    /// The holders and a spare, if there are enough well nodes to choose from.
    fn pass_over(&self, slow: &[StoreId], large: usize) -> Option<(Vec<Arc<Store>>, Spare)> {
        let mut holders = self.choice.choose(COPIES + 2, |_| false);
        holders.retain(|store| is_well(store));
        holders.sort_by_key(|store| slow.contains(&store.id));
        let others = holders.split_off(COPIES.min(holders.len()));
        // A large body's bytes cost more than its tail.
        let wants_spare = self.body.len() < large && !self.choice.is_safe(ids(&holders).get(..COPIES - 1)?);
        let last = others.last()?;
        let is_probed = slow.contains(&last.id) && self.choice.turn.is_multiple_of(PROBE_PERIOD);
        let spare = if is_probed { Some(last) } else { others.first().filter(|_| wants_spare) };
        self.choice.is_safe(&ids(&holders)).then(|| (holders, spare.cloned()))
    }

    /// `None` if either may be sooner.
    fn fixed_route(&self, holders: &[Arc<Store>], slow: &[StoreId], large: usize) -> Option<Route> {
        let are_well = holders.iter().all(|store| is_well(store) && store.is_proven());
        match self.body.len() {
            bytes if are_well && bytes >= large => Some(Route::Thirds),
            bytes
                if are_well
                    && bytes >= threshold(MIDDLING_BODY)
                    && !holders.iter().any(|store| slow.contains(&store.id)) =>
            {
                None
            }
            _ => Some(Route::Whole),
        }
    }

    /// Only this first choice of holders passes the body on, so no follower gets it twice.
    fn send(&self, progress: &mut Progress, holders: &[Arc<Store>], spare: Spare, route: Route) {
        let in_pieces = route == Route::Thirds;
        step(Step::Reached(if in_pieces { "split upload" } else { "whole upload" }));
        let (all, relay) = (ids(holders), self.best_relay(holders, progress).filter(|_| !in_pieces));
        let targets = [&all[..], &ids(spare.as_slice())].concat();
        for (place, store) in holders.iter().enumerate() {
            let piece = match in_pieces {
                true => Some(Piece::of(&self.body, place, all.len())),
                false => (relay == Some(store.id)).then(|| Piece::whole(&self.body)),
            };
            let relay_to = if piece.is_some() { &targets[..] } else { &[] };
            self.put(progress, store, piece, relay_to, Some(Share::among(&all, store.id)));
        }
        spare.iter().for_each(|spare| self.put(progress, spare, None, &[], None));
    }

    /// Shuns the nodes that may be to blame, and sends the body to the best of those that lack it, if the budget allows.
    fn resend(&self, progress: &mut Progress, is_urgent: bool) -> bool {
        let (all, Progress { synced, awaited, relays, resends, .. }) = (self.choice.stores.all(), &*progress);
        let has_spread = synced.len() > 1;
        let suspects = match relays.last() {
            // A relay that has not answered may have had nothing to relay.
            Some(&relay) if synced.is_empty() => vec![relay],
            Some(&relay) if !has_spread => [&awaited[..], &[relay]].concat(),
            _ => awaited.clone(),
        };
        suspects.into_iter().for_each(|id| all[usize::from(id)].shun());
        // Copies in one place may be as many as wanted, and still not enough.
        let mut targets =
            self.choice.choose(COPIES.saturating_sub(synced.len()).max(1), |id| synced.contains(&id));
        if *resends > 0 {
            // All may be suspect by now, and then the same ones would be chosen for ever.
            let chosen = ids(&targets);
            targets.extend(
                self.choice.choose(1, |id| [synced, awaited, &chosen].iter().any(|ids| ids.contains(&id))),
            );
        }
        let relay = self.best_relay(&targets, progress);
        // Holders may be unable to reach each other, so the builder takes turns with them.
        let holder = synced.get(resends / 2 % synced.len().max(1));
        let holder = holder.filter(|_| relay.is_none() || has_spread && resends % 2 == 0);
        let (mut hedging, bytes) = (self.hedging.lock(), self.body.len());
        let (source, piece) = match (holder, relay) {
            _ if targets.is_empty() => return false,
            (Some(&holder), _) if hedging.from_holders.try_spend(targets.len() * bytes, is_urgent) => {
                (holder, None)
            }
            (None, Some(relay)) if hedging.from_builder.try_spend(bytes, is_urgent) => {
                (relay, Some(Piece::whole(&self.body)))
            }
            _ => return false,
        };
        drop(hedging);
        let from = if piece.is_some() { "builder" } else { "holder" };
        metrics::counter!("flotilla_log_resent_bodies_total", "from" => from).increment(1);
        progress.resends += 1;
        self.put(progress, &all[usize::from(source)], piece, &ids(&targets), None);
        for store in &targets {
            if !progress.awaited.contains(&store.id) {
                self.put(progress, store, None, &[], None);
            }
        }
        true
    }

    /// The well node that owes the least. None gets a second chance before the others have had one.
    fn best_relay(&self, stores: &[Arc<Store>], progress: &Progress) -> Option<StoreId> {
        let slow = self.hedging.lock().lags.lock().slow();
        let rank = |store: &&Arc<Store>| {
            let chances = progress.relays.iter().filter(|id| **id == store.id).count();
            (
                chances,
                trouble(store),
                !store.is_proven(),
                slow.contains(&store.id),
                store.uploading.load(Relaxed),
                self.choice.lot(store),
            )
        };
        stores
            .iter()
            .filter(|store| !progress.relaying.contains(&store.id))
            .min_by_key(rank)
            .map(|store| store.id)
    }

    fn put(
        &self,
        progress: &mut Progress,
        store: &Arc<Store>,
        piece: Option<Piece>,
        relay_to: &[StoreId],
        share: Option<Share>,
    ) {
        let (id, bytes) = (store.id, piece.as_ref().map_or(0, |piece| piece.bytes.len()));
        if !progress.synced.contains(&id) && !progress.awaited.contains(&id) {
            progress.awaited.push(id);
        }
        if piece.as_ref().is_some_and(|piece| piece.count == 1) {
            progress.relays.push(id);
            progress.relaying.push(id);
        }
        let relay_to = relay_to.iter().copied().filter(|other| *other != id).collect();
        let call = store.put(
            PutBody { frame: self.choice.frame, piece, relay_to, share, origins: self.origins.clone() },
            bytes,
        );
        // A relay is a hop ahead of the others.
        let is_comparable = progress.resends == 0 && !progress.relays.contains(&id);
        let (lags, first_answer) = (self.hedging.lock().lags.clone(), progress.first_answer.clone());
        progress.calls.push(tokio::spawn(async move {
            let answer = call.await;
            if is_comparable && answer.is_ok() {
                lags.lock().note(id, first_answer.get_or_init(Instant::now).elapsed());
            }
            (id, answer)
        }));
    }
}
