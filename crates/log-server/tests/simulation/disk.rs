//! A disk that takes its time, and on power loss keeps a random part of what was being written.

use crate::dice::Dice;
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_log_server::disk::{Disk, Io, Mark, Subject};
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};
use tokio::time::sleep;

pub type Files = BTreeMap<String, Vec<u8>>;

/// Files that are put back with this one are a snapshot of the volume, and without it a copy.
pub const STAMP: &str = "stamp";

#[derive(Default)]
pub struct Platter {
    pub files: Files,
    /// Writes that have begun and not finished, with their offsets.
    writing: BTreeMap<String, (u64, Vec<u8>)>,
    /// Counts power losses. Operations begun before the last one never finish.
    boot: u64,
    /// The longest that a write takes.
    pub sync_ms: u64,
    /// Every write takes this much more.
    pub lag_ms: u64,
    /// And one of bodies this much more.
    pub bodies_lag_ms: u64,
    pub nearly_full: bool,
    /// Unless it is nearly full. `None` is plenty.
    pub free_mib: Option<u64>,
    /// Its machine's.
    pub memory: BTreeMap<Subject, Mark>,
}

impl Platter {
    pub fn lose_power(&mut self, dice: &Dice) {
        (self.boot, self.memory) = (self.boot + 1, BTreeMap::new());
        for (file, (offset, mut bytes)) in std::mem::take(&mut self.writing) {
            if dice.chance(0.5) {
                bytes.truncate(dice.index(bytes.len() + 1));
            }
            if dice.chance(0.3) && !bytes.is_empty() {
                let start = dice.index(bytes.len());
                let end = start + dice.index(bytes.len() - start);
                bytes[start..end].fill(0);
            }
            self.store(file, offset, bytes);
        }
    }

    fn store(&mut self, file: String, offset: u64, bytes: Vec<u8>) {
        let (file, start) = (self.files.entry(file).or_default(), offset as usize);
        file.splice(start..file.len().min(start + bytes.len()), bytes);
    }
}

pub struct SimDisk {
    platter: Arc<Mutex<Platter>>,
    boot: u64,
    dice: Dice,
}

impl SimDisk {
    pub fn mount(platter: Arc<Mutex<Platter>>, dice: Dice) -> Self {
        let boot = platter.lock().boot;
        Self { platter, boot, dice }
    }

    fn after<T: 'static>(
        &self,
        max_ms: u64,
        act: impl FnOnce(&mut Platter) -> Option<T> + Send + 'static,
    ) -> Io<T> {
        self.after_exactly(self.dice.below(max_ms + 1), act)
    }

    fn after_exactly<T: 'static>(
        &self,
        delay: u64,
        act: impl FnOnce(&mut Platter) -> Option<T> + Send + 'static,
    ) -> Io<T> {
        let (platter, boot) = (self.platter.clone(), self.boot);
        Box::pin(async move {
            if delay > 0 {
                sleep(Duration::from_millis(delay)).await;
            }
            let mut platter = platter.lock();
            if platter.boot != boot {
                return Err(io::Error::other("the power is off"));
            }
            act(&mut platter).ok_or(io::ErrorKind::NotFound.into())
        })
    }
}

impl Disk for SimDisk {
    fn list(&self) -> Io<Vec<(String, u64)>> {
        self.after(1, |disk| {
            Some(disk.files.iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
        })
    }

    fn write(&self, file: String, offset: u64, data: Vec<Bytes>) -> Io<()> {
        let mut platter = self.platter.lock();
        if platter.boot == self.boot {
            platter.writing.insert(file.clone(), (offset, data.concat()));
        }
        let lag_ms = platter.lag_ms + if file.starts_with("bodies") { platter.bodies_lag_ms } else { 0 };
        self.after_exactly(lag_ms + self.dice.below(platter.sync_ms + 1), move |disk| {
            let (offset, bytes) = disk.writing.remove(&file)?;
            disk.store(file, offset, bytes);
            Some(())
        })
    }

    fn read(&self, file: String, ranges: Vec<Range<u64>>) -> Io<Vec<Bytes>> {
        self.after(self.dice.chance(0.1).into(), move |disk| {
            let bytes = disk.files.get(&file)?;
            let clamp = |at: u64| bytes.len().min(at as usize);
            Some(
                ranges
                    .iter()
                    .map(|range| bytes[clamp(range.start)..clamp(range.end)].to_vec().into())
                    .collect(),
            )
        })
    }

    fn truncate(&self, file: String, length: u64) -> Io<()> {
        self.after(3, move |disk| disk.files.get_mut(&file).map(|bytes| bytes.truncate(length as usize)))
    }

    fn remove(&self, file: String) -> Io<()> {
        self.after(3, move |disk| disk.files.remove(&file).map(drop))
    }

    fn free_bytes(&self) -> Io<u64> {
        self.after(0, |disk| {
            Some(if disk.nearly_full { 100 << 20 } else { disk.free_mib.map_or(u64::MAX, |mib| mib << 20) })
        })
    }

    fn stamp(&self) -> Io<B256> {
        self.after_exactly(0, |disk| {
            let stamp = disk.files.entry(STAMP.into()).or_insert_with(|| rand::random::<[u8; 32]>().into());
            Some(B256::from_slice(stamp))
        })
    }

    fn remember(&self, subject: Subject, mark: Mark) {
        let mut platter = self.platter.lock();
        if platter.boot == self.boot {
            platter.memory.insert(subject, mark);
        }
    }

    fn recall(&self, subject: Subject) -> Option<Mark> {
        self.platter.lock().memory.get(&subject).copied()
    }
}
