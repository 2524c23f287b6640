//! The state in memory.
//!
//! A view holds every write since the end of one final slot, its *horizon*, and a cache of values as of
//! the horizon. Each key has one cell, so a read at the head is one lookup.

use crate::{
    Census, ChainKey, Fetched, Writer, Written,
    layers::{Gone, Layers, Point, Stamp},
    stripe::Stripe,
    table::{NEWEST, Table},
};
use flotilla_protocol::{Chain, Changes, Event, Key, Slot, StateReader, Value};
use std::{ops::RangeInclusive, sync::Arc, thread};

/// The horizon stays this many slots behind what shards can serve. That leaves time for reads in flight,
/// and lets a copy that lags a little answer too.
const HORIZON_MARGIN: Slot = 1;
/// Shards that lag this far behind the final slot, or are out of reach, no longer hold the horizon back. Their keys cannot
/// be fetched until they catch up.
const MAX_HORIZON_LAG: Slot = 32;
/// A rewind of more frames than this takes a thread for each stripe.
const FEW_FRAMES: Stamp = 128;

/// As a [`StateReader`], gives the state at the head.
pub struct View {
    table: Arc<Table>,
    layers: Layers,
    final_slot: Slot,
}

/// A view's state at one [`Point`].
#[derive(Clone, Copy)]
pub struct At<'a> {
    view: &'a View,
    stamp: Stamp,
}

impl View {
    /// A view at genesis. The limit covers cached keys. Writes since the horizon come on top, and the
    /// log's limit on unfinal slots and `MAX_HORIZON_LAG` bound those.
    pub fn new(cache_mib: u64) -> Self {
        let table = Table::new((cache_mib as usize).saturating_mul(1 << 20));
        Self { table: table.into(), layers: Layers::new(), final_slot: 0 }
    }

    /// The oldest slot whose end can be read.
    pub fn horizon(&self) -> Slot {
        self.layers.horizon()
    }

    pub fn final_slot(&self) -> Slot {
        self.final_slot
    }

    pub fn head(&self) -> Point {
        self.layers.head()
    }

    /// The end of a sealed slot, if it is held.
    pub fn end_of(&self, slot: Slot) -> Option<Point> {
        self.before_frame(slot.checked_add(1)?, 0)
    }

    /// The point after a slot's first `frames` frames, if it is held.
    pub fn before_frame(&self, slot: Slot, frames: u32) -> Option<Point> {
        self.layers.point(slot, frames)
    }

    pub fn at(&self, point: Point) -> Result<At<'_>, Gone> {
        self.layers.check(point)?;
        Ok(At { view: self, stamp: point.stamp })
    }

    /// How many keys are in memory, pinned ones included.
    pub fn keys(&self) -> usize {
        self.table.stripes.iter().map(Stripe::len).sum()
    }

    /// Roughly what the evictable keys take.
    pub fn cached_bytes(&self) -> usize {
        self.table.stripes.iter().map(Stripe::cached_bytes).sum()
    }

    pub fn census(&self) -> Census {
        Census(self.table.clone())
    }

    pub fn writer(&self) -> Writer {
        Writer(self.table.clone())
    }

    /// Adds one frame to the open slot.
    pub fn apply<'a>(&mut self, frame: impl IntoIterator<Item = (Chain, &'a Changes)>) {
        let writes = |(chain, changes): (Chain, &'a Changes)| {
            changes.writes.iter().map(move |(key, value)| (chain, key, value))
        };
        self.adopt(self.table.write(frame.into_iter().flat_map(writes)));
    }

    /// The same for the oldest that a [`Writer`] has written. Until then its values are at the head, but at no [`Point`].
    pub fn adopt(&mut self, frame: Written) {
        self.layers.push_frame(frame.0);
    }

    fn end_of_final(&self, slot: Slot) -> Option<Point> {
        self.end_of(slot).filter(|_| slot <= self.final_slot)
    }

    /// Follows any event but a frame, which its follower decodes and passes to [`Self::apply`].
    pub fn observe(&mut self, event: &Event) {
        match event {
            Event::Start { base, .. } => self.restart(base.slot()),
            Event::Sealed { .. } => self.seal(),
            Event::Final { slot } => self.finalize(*slot),
            Event::Reorg(reorg) => {
                let fork = self.end_of(reorg.fork.slot());
                fork.and_then(|fork| self.rewind(fork).ok()).expect("a reorg forks from a slot that is held");
            }
            Event::CaughtUp { .. }
            | Event::Epoch(_)
            | Event::Heartbeat
            | Event::Origins(_)
            | Event::Configured(_)
            | Event::Prioritised(_)
            | Event::Extract(_)
            | Event::Frame(_)
            | Event::Verified { .. } => {}
        }
    }

    /// Ends the open slot, and opens the next.
    pub fn seal(&mut self) {
        self.layers.seal();
    }

    /// Notes that a sealed slot is final.
    pub fn finalize(&mut self, slot: Slot) {
        assert!(slot < self.head().slot(), "only a sealed slot can be final");
        self.final_slot = self.final_slot.max(slot);
        if self.horizon() + MAX_HORIZON_LAG < slot {
            self.advance_horizon(slot - MAX_HORIZON_LAG);
        }
    }

    /// Undoes everything after `to`, reopening its slot. Refuses to touch a final slot. No [`Writer`] may write meanwhile.
    pub fn rewind(&mut self, to: Point) -> Result<(), Gone> {
        self.layers.check(to)?;
        if to.slot() <= self.final_slot {
            return Err(Gone);
        }
        let (stripes, undone) = (self.table.stripes.iter(), self.head().stamp - to.stamp);
        self.layers.rewind(to);
        if undone > FEW_FRAMES {
            thread::scope(|scope| stripes.for_each(|stripe| _ = scope.spawn(|| stripe.rewind(to.stamp))));
        } else {
            stripes.for_each(|stripe| stripe.rewind(to.stamp));
        }
        Ok(())
    }

    /// Forgets all that came after the final slot `base`. The cache survives unless slots were missed.
    pub fn restart(&mut self, base: Slot) {
        let is_known =
            base == self.final_slot && self.end_of(base).is_some_and(|end| self.rewind(end).is_ok());
        if !is_known {
            self.forget(base);
        }
    }

    /// Forgets everything, cached values too, and opens the slot after the final slot `base`.
    pub fn forget(&mut self, base: Slot) {
        let stamp = self.table.next_stamp();
        self.layers.restart(base, stamp);
        self.table.stripes.iter().for_each(|stripe| stripe.clear(stamp));
        self.final_slot = base;
    }

    /// Notes that every shard can serve `slot`, so that keys written long enough ago may be evicted.
    pub fn release(&mut self, slot: Slot) {
        self.advance_horizon(slot.min(self.final_slot).saturating_sub(HORIZON_MARGIN));
    }

    fn advance_horizon(&mut self, slot: Slot) {
        self.layers.advance_horizon(slot);
        self.table.stripes.iter().for_each(|stripe| stripe.advance_horizon(self.layers.horizon_stamp()));
    }

    /// The final slots at which shards may read the keys that are missing at `point`.
    pub fn window(&self, point: Point) -> Result<RangeInclusive<Slot>, Gone> {
        self.layers.check(point)?;
        Ok(self.horizon()..=self.final_slot.min(point.slot() - 1))
    }

    /// Caches what shards answered. An answer counts only if its slot is final here and every later
    /// layer is still held. Otherwise a write could fall between the two, so the keys must be fetched again.
    /// Either way it gives the keys back.
    pub fn install(&mut self, fetched: Fetched) -> Result<Vec<ChainKey>, Vec<ChainKey>> {
        self.install_all(std::slice::from_ref(&fetched));
        if self.end_of_final(fetched.slot).is_some() { Ok(fetched.keys) } else { Err(fetched.keys) }
    }

    /// The same for answers that nobody waits for.
    pub fn install_all(&mut self, answers: &[Fetched]) {
        for answers in answers.chunk_by(|a, b| a.slot == b.slot) {
            let Some(end) = self.end_of_final(answers[0].slot) else { continue };
            let values = answers.iter().flat_map(|answer| answer.keys.iter().zip(&answer.values));
            let values = values.map(|((chain, key), value)| (*chain, key, value));
            self.table.deal(values, |stripe, values| stripe.fill(values, end.stamp));
        }
    }

    /// Whether the key's value at the head is in memory. Like a read, this keeps it there for longer.
    pub fn contains(&self, chain: Chain, key: &Key) -> bool {
        self.get(chain, key).is_some()
    }
}

impl StateReader for View {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.table.get(chain, key, NEWEST)
    }

    fn prefetch(&self, keys: &[ChainKey]) {
        self.table.prefetch(keys);
    }
}

impl StateReader for At<'_> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.view.table.get(chain, key, self.stamp)
    }
}
