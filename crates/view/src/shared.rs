//! A view for many readers and one writer.

use crate::{ChainKey, FetchError, Gone, Point, Shards, View};
use flotilla_protocol::{Chain, Key, StateReader, Value};
use futures::StreamExt;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::{
    pin::pin,
    sync::{Arc, Weak},
};

#[derive(Clone, Debug, thiserror::Error)]
pub enum LoadError {
    #[error(transparent)]
    Gone(#[from] Gone),
    #[error(transparent)]
    Fetch(#[from] FetchError),
}

/// Cheap to clone.
#[derive(Clone)]
pub struct SharedView {
    view: Arc<RwLock<View>>,
    shards: Shards,
}

/// The state at one [`Point`]. It locks the view only for each read, so a long execution holds up nobody.
/// Once the point is [`Gone`] every read misses, and [`SharedView::load`] says why.
#[derive(Clone)]
pub struct Snapshot {
    view: Arc<RwLock<View>>,
    point: Point,
}

impl SharedView {
    /// Also spawns the task that unpins written keys as the shards catch up.
    pub fn new(shards: Shards, cache_mib: u64) -> Self {
        let view = Arc::new(RwLock::new(View::new(cache_mib)));
        tokio::spawn(shards.alarm().guard(release_stored_slots(Arc::downgrade(&view), shards.clone())));
        Self { view, shards }
    }

    pub fn shards(&self) -> &Shards {
        &self.shards
    }

    /// The writer waits for this guard, so execute on a [`Snapshot`] instead.
    pub fn read(&self) -> RwLockReadGuard<'_, View> {
        self.view.read()
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, View> {
        self.view.write()
    }

    pub fn snapshot(&self, point: Point) -> Snapshot {
        Snapshot { view: self.view.clone(), point }
    }

    /// Brings keys that missed at `point` into memory.
    pub async fn load(&self, point: Point, mut keys: Vec<ChainKey>) -> Result<(), LoadError> {
        loop {
            let window = self.read().window(point)?;
            if keys.is_empty() {
                return Ok(());
            }
            let mut answers = pin!(self.shards.read(window, std::mem::take(&mut keys)));
            while let Some(answer) = answers.next().await {
                let fetched = answer.map_err(|unfetched| unfetched.error)?;
                keys.extend(self.write().install(fetched).err().into_iter().flatten());
            }
        }
    }
}

impl Snapshot {
    pub fn point(&self) -> Point {
        self.point
    }
}

impl StateReader for Snapshot {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.view.read().at(self.point).ok()?.get(chain, key)
    }
}

async fn release_stored_slots(view: Weak<RwLock<View>>, shards: Shards) {
    let mut progress = shards.watch_progress();
    while let Some((slot, view)) = progress.next().await.zip(view.upgrade()) {
        view.write().release(slot);
    }
}
