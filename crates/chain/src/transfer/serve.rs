//! The sending side of a copy.

use super::{GetManifest, PIN_LAPSE, Pin, Slice};
use crate::{
    service::{Lane, Reply, Service},
    state::{Size, State},
    stored::Stored,
};
use flotilla_net::{Alarm, Router};
use flotilla_protocol::{
    Shard, Slot,
    rpc::shard::{Piece, ShardError},
};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};
use tokio::time::{Instant, sleep};

/// A pin holds on to old tables and runs, so there are few and they lapse.
const MAX_PINS: usize = 8;
const MAX_SLICE_BITS: u8 = 40;
const MAX_SLICE_BYTES: u64 = 16 << 20;

/// Each pinned slot's snapshot, and when it was last pinned.
type Pins = Mutex<HashMap<Slot, (Arc<Stored>, Instant)>>;

pub fn add_routes(router: Router, service: Service, alarm: Alarm) -> Router {
    let pins = Arc::<Pins>::default();
    let (pinning, pinned, indexed) = (service.clone(), pins.clone(), service.clone());
    router
        .route(move |GetManifest(shard)| {
            let manifest = |stored: Arc<Stored>| {
                let manifest = stored.history.manifest(shard).within(shard);
                let is_unproved = manifest.is_unproved;
                stored.tablets(shard, stored.slot).map(|_| (manifest, is_unproved))
            };
            std::future::ready(indexed.newest().and_then(manifest))
        })
        .route(move |request| std::future::ready(pin(&pinning, &pinned, &alarm, request)))
        .route(move |request| slice(service.clone(), pins.clone(), request))
}

fn pin(service: &Service, pins: &Arc<Pins>, alarm: &Alarm, Pin { slot, shards }: Pin) -> Reply<Vec<Size>> {
    let mut held = pins.lock();
    let stored = held.get(&slot).map_or_else(|| service.newest(), |(stored, _)| Ok(stored.clone()))?;
    let size = |&shard: &Shard| stored.tablets(shard, slot).map(|_| stored.size_of(shard));
    let sizes = shards.iter().map(size).collect::<Reply<_>>()?;
    if !held.contains_key(&slot) {
        if held.len() >= MAX_PINS {
            return Err(ShardError::Failed("too many copies are under way".into()));
        }
        tokio::spawn(alarm.guard(lapse(Arc::downgrade(pins), slot)));
    }
    held.insert(slot, (stored, Instant::now()));
    Ok(sizes)
}

async fn lapse(pins: Weak<Pins>, slot: Slot) {
    loop {
        sleep(PIN_LAPSE / 4).await;
        let Some(pins) = pins.upgrade() else { return };
        let mut held = pins.lock();
        if held.get(&slot).is_none_or(|(_, pinned)| pinned.elapsed() > PIN_LAPSE) {
            held.remove(&slot);
            return;
        }
    }
}

async fn slice(
    service: Service,
    pins: Arc<Pins>,
    Slice { shard, slices, number, slot, piece }: Slice,
) -> Reply<Piece> {
    let stored = pins.lock().get(&slot).map(|(stored, _)| stored.clone());
    let stored = stored.ok_or(ShardError::Failed("the slot is not pinned".into()))?;
    if slices.shard.bits.saturating_add(slices.levels) > MAX_SLICE_BITS || number >= slices.buckets() {
        return Err(ShardError::TooLarge);
    }
    let overlaps = |state: &&State| !state.table.grid.covering(slices, number..number + 1).is_empty();
    let states = stored.tablets(shard, slot)?;
    if !shard.includes(slices.shard) {
        return Err(ShardError::NotHeld);
    }
    let bytes =
        |state: &State| state.size().bytes >> slices.bits().saturating_sub(state.table.grid.shard.bits);
    if states.into_iter().filter(overlaps).map(bytes).sum::<u64>() > MAX_SLICE_BYTES {
        return Err(ShardError::TooLarge);
    }
    let read = move || {
        let bytes = stored.slice(slices, number, slot)?;
        let mut pieces = bytes.chunks(MAX_SLICE_BYTES as usize);
        let count = pieces.len();
        Ok(Ok(Piece { bytes: pieces.nth(piece).unwrap_or_default().to_vec().into(), count }))
    };
    service.on_disk(Lane::Copy, read).await
}
