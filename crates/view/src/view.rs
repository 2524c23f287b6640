//! The state in memory.
//!
//! A view holds every write since the end of one final slot, its *horizon*, and a cache of values as of
//! the horizon. Each key has one entry, so a read at the head is one lookup.

use crate::{
    Census, ChainKey, Fetched,
    layers::{Gone, Layers, Point, Stamp},
    stripe::Stripe,
    table::Table,
};
use flotilla_protocol::{Chain, Changes, Event, Key, Slot, StateReader, Value};
use std::{io, ops::RangeInclusive};

/// The horizon stays this many slots behind what shards can serve. That leaves time for reads in flight,
/// and lets a copy that lags a little answer too.
const HORIZON_MARGIN: Slot = 1;
/// Shards that lag this far behind the final slot, or are out of reach, no longer hold the horizon back. Their keys cannot
/// be fetched until they catch up.
const MAX_HORIZON_LAG: Slot = 32;

/// As a [`StateReader`], gives the state at the head.
pub struct View {
    table: Table,
    layers: Layers,
    head: Stamp,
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
        Self { table, layers: Layers::new(), head: 0, final_slot: 0 }
    }

    /// Starts threads that help with large frames and answers. That takes less time, and a little more CPU.
    pub fn start_helpers(&mut self) -> io::Result<()> {
        self.table.start_helpers()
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
        self.table.census.clone()
    }

    /// Adds one frame to the open slot.
    pub fn apply<'a>(&mut self, frame: impl IntoIterator<Item = (Chain, &'a Changes)>) {
        self.apply_while(frame, &[], || ());
    }

    /// The same, and [installs](Self::install) answers too. It leaves this thread free for other work if the view has helpers.
    pub fn apply_while<'a, T>(
        &mut self,
        frame: impl IntoIterator<Item = (Chain, &'a Changes)>,
        answers: &[Fetched],
        meanwhile: impl FnOnce() -> T,
    ) -> T {
        self.head = self.layers.push_frame();
        self.update(&Vec::from_iter(frame), answers, meanwhile)
    }

    fn update<T>(
        &mut self,
        frame: &[(Chain, &Changes)],
        answers: &[Fetched],
        meanwhile: impl FnOnce() -> T,
    ) -> T {
        let by_slot = answers.chunk_by(|a, b| a.slot == b.slot);
        let by_slot = Vec::from_iter(by_slot.filter_map(|all| Some((self.end_of_final(all[0].slot)?, all))));
        let writes = frame.iter().map(|(_, changes)| changes.writes.len());
        let count = writes.chain(answers.iter().map(|answer| answer.keys.len())).sum();
        let update = |stripe: &mut Stripe| {
            for (end, answers) in &by_slot {
                let values = answers.iter().flat_map(|answer| answer.keys.iter().zip(&answer.values));
                stripe.fill(values.map(|((chain, key), value)| (*chain, key, value)), end.stamp);
            }
            let writes = frame
                .iter()
                .flat_map(|(chain, changes)| changes.writes.iter().map(|(key, value)| (*chain, key, value)));
            stripe.write(writes, self.head);
        };
        self.table.side_by_side(count, update, meanwhile)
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

    /// Undoes everything after `to`, reopening its slot. Refuses to touch a final slot.
    pub fn rewind(&mut self, to: Point) -> Result<(), Gone> {
        self.layers.check(to)?;
        if to.slot() <= self.final_slot {
            return Err(Gone);
        }
        self.layers.rewind(to);
        self.table.side_by_side(usize::MAX, |stripe| stripe.rewind(to.stamp), || ());
        self.head = to.stamp;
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
        self.layers.restart(base);
        self.head = self.layers.head().stamp;
        self.table.stripes.iter_mut().for_each(|stripe| stripe.clear(self.head));
        self.final_slot = base;
    }

    /// Notes that every shard can serve `slot`, so that keys written long enough ago may be evicted.
    pub fn release(&mut self, slot: Slot) {
        self.advance_horizon(slot.min(self.final_slot).saturating_sub(HORIZON_MARGIN));
    }

    fn advance_horizon(&mut self, slot: Slot) {
        self.layers.advance_horizon(slot);
        self.table.stripes.iter_mut().for_each(|stripe| stripe.advance_horizon(self.layers.horizon_stamp()));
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
        self.update(&[], answers, || ());
    }

    /// Whether the key's value at the head is in memory. Like a read, this keeps it there for longer.
    pub fn contains(&self, chain: Chain, key: &Key) -> bool {
        !self.table.get(chain, key, self.head).is_unknown()
    }
}

impl StateReader for View {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.table.get(chain, key, self.head).value()
    }

    fn prefetch(&self, keys: &[ChainKey]) {
        self.table.prefetch(keys);
    }
}

impl StateReader for At<'_> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.view.table.get(chain, key, self.stamp).value()
    }
}
