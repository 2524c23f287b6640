//! A log node's only way to its disk. Simulations supply their own, which loses what was not synced.

mod files;
pub(crate) mod journal;
#[cfg(test)]
mod journal_tests;
mod memory;
mod stamp;
mod watched;

pub use files::FileDisk;
pub use memory::{Mark, Subject, memory_of};
pub(crate) use watched::{Hangs, Watched};

use alloy_primitives::B256;
use bytes::Bytes;
use futures::future::BoxFuture;
use std::{io, ops::Range};

pub type Io<T> = BoxFuture<'static, io::Result<T>>;

/// A flat directory of files. Every change is durable once its future completes.
pub trait Disk: Send + Sync + 'static {
    /// Each file's name and length.
    fn list(&self) -> Io<Vec<(String, u64)>>;
    /// Creates the file if need be. After a crash before completion, any of the new bytes may be garbage.
    /// `offset` is at most the file's length.
    fn write(&self, file: String, offset: u64, data: Vec<Bytes>) -> Io<()>;
    /// Ranges that pass the end of the file come back short.
    fn read(&self, file: String, ranges: Vec<Range<u64>>) -> Io<Vec<Bytes>>;
    /// Makes later reads give what the disk has. After a failed sync, a cache may keep bytes that never reached it.
    fn drop_cached(&self, _file: String) -> Io<()> {
        Box::pin(std::future::ready(Ok(())))
    }
    /// Also makes what remains durable.
    fn truncate(&self, file: String, length: u64) -> Io<()>;
    fn remove(&self, file: String) -> Io<()>;
    fn free_bytes(&self) -> Io<u64>;
    /// The same for as long as the files are those that the node wrote, and another in any copy of them.
    /// A disk that cannot tell passes for a copy.
    fn stamp(&self) -> Io<B256> {
        Box::pin(std::future::ready(Ok(B256::from(rand::random::<[u8; 32]>()))))
    }
    /// Leaves this in the machine's memory, where it lasts until a reboot.
    fn remember(&self, _: Subject, _: Mark) {}
    fn recall(&self, _: Subject) -> Option<Mark> {
        None
    }
}
