//! What each transaction of a call is guessed to write, for those after it to read. Readers take no lock.

use crate::mark::Mark;
use flotilla_protocol::Value;
use std::sync::{
    OnceLock,
    atomic::{AtomicU64, Ordering},
};

const BUCKETS_PER_TRANSACTION: usize = 16;
/// A link is a transaction's place in the offer and then a write's among its own, or else this.
const END: u64 = u64::MAX;

pub struct Version {
    mark: Mark,
    value: Value,
    /// The version that came to this bucket before.
    next: AtomicU64,
}

#[derive(Default)]
pub struct Versions {
    /// The newest version in each.
    buckets: Vec<AtomicU64>,
    written: Vec<OnceLock<Vec<Version>>>,
}

impl Version {
    pub fn new(mark: Mark, value: Value) -> Self {
        Self { mark, value, next: AtomicU64::new(END) }
    }
}

impl Versions {
    pub fn new(transactions: usize) -> Self {
        let buckets = (transactions * BUCKETS_PER_TRANSACTION).next_power_of_two();
        Self {
            buckets: (0..buckets).map(|_| AtomicU64::new(END)).collect(),
            written: (0..transactions).map(|_| OnceLock::new()).collect(),
        }
    }

    /// Once for each transaction. One key's writers should come in order, or else readers may get an older value.
    pub fn publish(&self, index: usize, versions: Vec<Version>) {
        for (number, version) in self.written[index].get_or_init(|| versions).iter().enumerate() {
            _ = self.bucket(version.mark).try_update(Ordering::Release, Ordering::Acquire, |head| {
                version.next.store(head, Ordering::Relaxed);
                Some((index as u64) << 32 | number as u64)
            });
        }
    }

    fn bucket(&self, mark: Mark) -> &AtomicU64 {
        &self.buckets[mark.hash() as usize & (self.buckets.len() - 1)]
    }

    /// The last value written before this place in the offer.
    #[inline]
    pub fn get(&self, mark: Mark, before: usize) -> Option<&Value> {
        let mut link = self.bucket(mark).load(Ordering::Acquire);
        while link != END {
            let writer = (link >> 32) as usize;
            let version = &self.written[writer].get()?[link as u32 as usize];
            if writer < before && version.mark == mark {
                return Some(&version.value);
            }
            link = version.next.load(Ordering::Relaxed);
        }
        None
    }
}
