//! The sending side of a copy.

use super::{Cursor, NextPage, Page, Pin};
use crate::{
    error::Result,
    history::IndexKey,
    service::{Lane, Reply, Service},
    state::{ReadBuffer, leaves},
    stored::Stored,
};
use flotilla_net::Router;
use flotilla_protocol::{Shard, Slot, rpc::shard::ShardError};
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// A pin holds on to old tables and runs, so there are few and they lapse.
const MAX_PINS: usize = 8;
const PIN_LAPSE: Duration = Duration::from_secs(60);
const PAGE_BYTES: usize = 1 << 20;
const PAGE_ROWS: usize = 16 << 10;

/// Each pinned slot's snapshot, and when it was last used.
type Pins = Mutex<HashMap<Slot, (Arc<Stored>, Instant)>>;

pub fn add_routes(router: Router, service: Service) -> Router {
    let pins = Arc::<Pins>::default();
    let (pinning, pinned) = (service.clone(), pins.clone());
    router
        .route(move |request| std::future::ready(pin(&pinning, &pinned, request)))
        .route(move |request| next_page(service.clone(), pins.clone(), request))
}

fn pin(service: &Service, pins: &Arc<Pins>, Pin { slot, shards }: Pin) -> Reply<Vec<u64>> {
    let stored = service.newest()?;
    stored.choose(slot..=slot)?;
    let size =
        |shard| stored.states.get(shard).map(|state| state.expected_leaves()).ok_or(ShardError::NotHeld);
    let sizes = shards.iter().map(size).collect::<Reply<_>>()?;
    let mut held = pins.lock();
    if !held.contains_key(&slot) {
        if held.len() >= MAX_PINS {
            return Err(ShardError::Failed("too many copies are under way".into()));
        }
        tokio::spawn(lapse(Arc::downgrade(pins), slot));
    }
    // Cursors are in terms of a snapshot's tables, so the first snapshot stays.
    held.entry(slot).or_insert((stored, Instant::now())).1 = Instant::now();
    Ok(sizes)
}

async fn lapse(pins: std::sync::Weak<Pins>, slot: Slot) {
    loop {
        sleep(PIN_LAPSE / 4).await;
        let Some(pins) = pins.upgrade() else { return };
        let mut held = pins.lock();
        if held.get(&slot).is_none_or(|(_, used)| used.elapsed() > PIN_LAPSE) {
            held.remove(&slot);
            return;
        }
    }
}

async fn next_page(
    service: Service,
    pins: Arc<Pins>,
    NextPage { shard, slot, from }: NextPage,
) -> Reply<Page> {
    let renew = |(stored, used): &mut (Arc<Stored>, Instant)| {
        *used = Instant::now();
        stored.clone()
    };
    let stored =
        pins.lock().get_mut(&slot).map(renew).ok_or(ShardError::Failed("the slot is not pinned".into()))?;
    stored.held(shard.chain, |_| shard)?;
    let read = move || match from {
        Cursor::Leaves(bucket) => leaves_page(&stored, shard, slot, bucket),
        Cursor::Blocks(first) => blocks_page(&stored, shard, first, slot),
        Cursor::Index(first) => index_page(&stored, shard, first, slot),
    };
    service.on_disk(Lane::Bulk, move || read().map(Ok)).await
}

fn leaves_page(stored: &Stored, shard: Shard, slot: Slot, first: usize) -> Result<Page> {
    let state = &stored.states[&shard];
    let all = state.table.grid.buckets();
    let buckets = state.span(first.min(all), PAGE_BYTES as u64);
    let next = if buckets.end < all { Cursor::Leaves(buckets.end) } else { Cursor::Blocks(1) };
    let leaves = leaves::encode(state.leaves(buckets, slot, &mut ReadBuffer::default())?).into();
    Ok(Page { leaves, next: Some(next), ..Page::default() })
}

fn blocks_page(stored: &Stored, shard: Shard, first: Slot, last: Slot) -> Result<Page> {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    for slot in (first..=last).filter(|&slot| Shard::of_block(shard.chain, shard.bits, slot) == shard) {
        if bytes >= PAGE_BYTES || slot - first >= PAGE_ROWS as u64 {
            return Ok(Page { parts, next: Some(Cursor::Blocks(slot)), ..Page::default() });
        }
        for (frame, part) in stored.history.parts(shard.chain, slot, 0..=u32::MAX)? {
            bytes += part.part.0.len();
            parts.push((slot, frame, part));
        }
    }
    Ok(Page { parts, next: Some(Cursor::Index(*IndexKey::range(shard).start())), ..Page::default() })
}

/// Rows for later slots are left out. The receiver makes them itself when it replays those slots.
fn index_page(stored: &Stored, shard: Shard, first: IndexKey, last: Slot) -> Result<Page> {
    let end = *IndexKey::range(shard).end();
    let mut index: Vec<_> =
        stored.history.index(first.min(end)..=end).take(PAGE_ROWS + 1).collect::<Result<_>>()?;
    let next = index.get(PAGE_ROWS).map(|(key, _)| Cursor::Index(*key));
    index.truncate(PAGE_ROWS);
    index.retain(|(_, location)| location.slot <= last);
    Ok(Page { index, next, ..Page::default() })
}
