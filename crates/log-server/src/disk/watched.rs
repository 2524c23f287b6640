//! Tells when a disk hangs, which no error does.

use super::{Disk, Io, Mark, Subject};
use alloy_primitives::B256;
use bytes::Bytes;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::{sync::watch, time::timeout};

/// An operation that takes longer than this has hung.
const PATIENCE: Duration = Duration::from_secs(5);

/// Counts the operations that have hung and are still waited for.
#[derive(Clone, Default)]
pub(crate) struct Hangs(watch::Sender<usize>);

impl Hangs {
    pub fn any(&self) -> bool {
        *self.0.borrow() > 0
    }

    pub fn watch(&self) -> watch::Receiver<usize> {
        self.0.subscribe()
    }

    fn time<T: 'static>(&self, mut operation: Io<T>) -> Io<T> {
        let hangs = self.clone();
        Box::pin(async move {
            if let Ok(outcome) = timeout(PATIENCE, &mut operation).await {
                return outcome;
            }
            let _hang = Hang::new(hangs);
            operation.await
        })
    }
}

/// Counts until it is dropped.
struct Hang(Hangs);

impl Hang {
    fn new(hangs: Hangs) -> Self {
        if !hangs.any() {
            tracing::error!("the disk hangs, so this node neither leads nor counts as a copy");
        }
        hangs.0.send_modify(|count| *count += 1);
        Self(hangs)
    }
}

impl Drop for Hang {
    fn drop(&mut self) {
        self.0.0.send_modify(|count| *count -= 1);
    }
}

pub(crate) struct Watched {
    pub disk: Arc<dyn Disk>,
    pub hangs: Hangs,
}

impl Disk for Watched {
    fn list(&self) -> Io<Vec<(String, u64)>> {
        self.hangs.time(self.disk.list())
    }

    fn write(&self, file: String, offset: u64, data: Vec<Bytes>) -> Io<()> {
        self.hangs.time(self.disk.write(file, offset, data))
    }

    fn read(&self, file: String, ranges: Vec<Range<u64>>) -> Io<Vec<Bytes>> {
        self.hangs.time(self.disk.read(file, ranges))
    }

    fn drop_cached(&self, file: String) -> Io<()> {
        self.hangs.time(self.disk.drop_cached(file))
    }

    fn truncate(&self, file: String, length: u64) -> Io<()> {
        self.hangs.time(self.disk.truncate(file, length))
    }

    fn remove(&self, file: String) -> Io<()> {
        self.hangs.time(self.disk.remove(file))
    }

    fn free_bytes(&self) -> Io<u64> {
        self.hangs.time(self.disk.free_bytes())
    }

    fn stamp(&self) -> Io<B256> {
        self.hangs.time(self.disk.stamp())
    }

    fn remember(&self, subject: Subject, mark: Mark) {
        self.disk.remember(subject, mark);
    }

    fn recall(&self, subject: Subject) -> Option<Mark> {
        self.disk.recall(subject)
    }
}
