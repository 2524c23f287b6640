//! Sorts one chain's genesis by path, keeping only what falls in some of its tablets.

use super::imported::{Imported, merge};
use crate::{
    budget::Budget,
    error::{At, Error, Result},
    files::StoreDir,
    state::{Grid, Size, TableWriter, leaves},
};
use alloy_primitives::B256;
use flotilla_protocol::{Key, Shard, Value, codec, genesis::Filler};
use flotilla_trie::{Leaf, paths, prefix};
use parking_lot::Mutex;
use std::{
    fs::{self, File},
    io::Write,
    path::PathBuf,
};

const PARTITION_LEVELS: u8 = 4;
const PARTITIONS: usize = 1 << PARTITION_LEVELS;
const SPILL_BYTES: usize = 64 << 10;
const USUAL_LEAF_BYTES: u64 = 70;
/// How many paths are hashed together.
const BATCH: usize = 256;

pub struct Sorter<'a> {
    dir: &'a StoreDir,
    /// All the chain's tablets have this many.
    tablet_bits: u8,
    filler: Option<Filler>,
    /// By the index of their tablet. Empty for a tablet that is not wanted.
    partitions: Vec<Vec<Mutex<Partition>>>,
}

struct Partition {
    leaves: Spool,
    /// A [`Ticket`] for each of the filler's keys.
    tickets: Spool,
}

impl Partition {
    fn keys(&self) -> u64 {
        self.leaves.count + self.tickets.count
    }
}

/// Stands for a key of the filler until it is sorted: the 32 bits of its path after the tablet's, and its slot.
type Ticket = u64;

impl<'a> Sorter<'a> {
    pub fn new(dir: &'a StoreDir, tablets: &[Shard], filler: Option<Filler>) -> Self {
        let mut partitions =
            Vec::from_iter(Shard::all(tablets[0].chain, tablets[0].bits).map(|_| Vec::new()));
        for &tablet in tablets {
            let spool =
                |kind, number| Spool::new(dir.table(tablet).with_extension(format!("{kind}{number}")));
            let partition =
                |number| Partition { leaves: spool("leaves", number), tickets: spool("tickets", number) };
            partitions[usize::from(tablet.index)].extend((0..PARTITIONS).map(partition).map(Mutex::new));
        }
        Self { dir, tablet_bits: tablets[0].bits, filler, partitions }
    }

    /// Takes the keys that `produce` gives to its sink.
    pub fn deal(&self, produce: impl FnOnce(&mut dyn FnMut(Key, Value))) -> Result<()> {
        let (mut batch, mut dealt) = (Vec::new(), Ok(()));
        produce(&mut |key, value| {
            if dealt.is_ok() && value != Value::Absent {
                batch.push((key, value));
            }
            if batch.len() == BATCH {
                dealt = self.deal_batch(&std::mem::take(&mut batch));
            }
        });
        dealt.and_then(|()| self.deal_batch(&batch))
    }

    fn deal_batch(&self, batch: &[(Key, Value)]) -> Result<()> {
        for (path, (_, value)) in paths(batch.iter().map(|(key, _)| *key)).zip(batch) {
            if let Some(partition) = self.partition_of(prefix(&path, self.tablet_bits + 32)) {
                let leaf = Leaf { path: &path, value: &codec::encode(value) };
                partition.lock().leaves.add(|bytes| leaves::put(bytes, leaf))?;
            }
        }
        Ok(())
    }

    /// Takes one of so many equal parts of the filler.
    pub fn deal_filler(&self, part: u64, parts: u64) -> Result<()> {
        let Some(filler) = &self.filler else { return Ok(()) };
        let end = filler.slots * (part + 1) / parts;
        let mut kept = [(0, 0); BATCH];
        for first in (filler.slots * part / parts..end).step_by(BATCH) {
            let slots = (first..end.min(first + BATCH as u64)).map(|slot| slot as u32);
            // Whether a key is wanted cannot be predicted, so this does not branch on it.
            let mut count = 0;
            for (path, slot) in paths(slots.clone().map(|slot| filler.key(slot))).zip(slots) {
                let lead = prefix(&path, self.tablet_bits + 32);
                kept[count] = (lead, slot);
                count += usize::from(!self.partitions[(lead >> 32) as usize].is_empty());
            }
            for &(lead, slot) in &kept[..count] {
                let ticket: Ticket = lead << 32 | u64::from(slot);
                let partition = self.partition_of(lead).expect("it was kept");
                partition.lock().tickets.add(|bytes| bytes.extend_from_slice(&ticket.to_le_bytes()))?;
            }
        }
        Ok(())
    }

    /// `lead` is a path's tablet index and the 32 bits after it.
    fn partition_of(&self, lead: u64) -> Option<&Mutex<Partition>> {
        self.partitions[(lead >> 32) as usize].get((lead as u32 >> (32 - PARTITION_LEVELS)) as usize)
    }

    /// How much a tablet will have.
    pub fn size(&self, tablet: Shard, imported: &Imported) -> Size {
        let leaves =
            self.partitions[usize::from(tablet.index)].iter().map(|partition| partition.lock().keys()).sum();
        [Size { leaves, bytes: leaves * USUAL_LEAF_BYTES }, imported.size()].into_iter().sum()
    }

    /// Returns the tablet's root. `report` hears of the keys as they are written.
    pub fn write_table(
        &self,
        tablet: Shard,
        mut imported: Imported,
        budget: Budget,
        report: impl Fn(u64),
    ) -> Result<B256> {
        let partitions = &self.partitions[usize::from(tablet.index)];
        let mut writer =
            TableWriter::create(self.dir.table(tablet), tablet, self.size(tablet, &imported), 0, budget)?;
        writer.refine(PARTITION_LEVELS);
        let slices = writer.slices();
        for (number, partition) in partitions.iter().enumerate() {
            let partition = &mut *partition.lock();
            let (listed, tickets) = (partition.leaves.take()?, partition.tickets.take()?);
            let mut listed = leaves::decode(&listed).ok_or_else(|| Error::corrupt(&partition.leaves.path))?;
            let mut tickets =
                Vec::from_iter(tickets.as_chunks().0.iter().copied().map(Ticket::from_le_bytes));
            if (listed.len() + tickets.len()) as u64 != partition.keys() {
                return Err(Error::corrupt(&partition.leaves.path));
            }
            listed.sort_unstable_by_key(|leaf| leaves::order(leaf.path));
            tickets.sort_unstable();
            let (mut listed, mut tickets) = (&listed[..], &tickets[..]);
            for slice in slices.covering(Grid { shard: tablet, levels: PARTITION_LEVELS }, number..number + 1)
            {
                let (these, redeemed);
                (these, listed) =
                    listed.split_at(listed.partition_point(|leaf| slices.bucket_of(leaf.path) == slice));
                (redeemed, tickets) = tickets.split_at(
                    tickets.partition_point(|ticket| (ticket >> (64 - slices.levels)) as usize == slice),
                );
                let fetched = imported.take(slices, slice)?;
                if fetched.is_empty() {
                    self.write_slice(&mut writer, these, redeemed)?;
                    continue;
                }
                let fetched = leaves::decode(&fetched).ok_or(Error::BadLeaves(tablet))?;
                report(fetched.len() as u64);
                self.write_slice(&mut writer, &merge(these, fetched), redeemed)?;
            }
            report(partition.keys());
        }
        Ok(writer.finish(|_| Ok(()))?.1.root())
    }

    fn write_slice(&self, writer: &mut TableWriter, listed: &[Leaf], tickets: &[Ticket]) -> Result<()> {
        let Some(filler) = &self.filler else { return writer.push(listed) };
        let slots = tickets.iter().map(|&ticket| ticket as u32);
        let paths = Vec::from_iter(paths(slots.clone().map(|slot| filler.key(slot))));
        let (mut values, mut ends) = (Vec::with_capacity(40 * paths.len()), vec![0]);
        for slot in slots {
            codec::encode_into(&Value::Word((filler.word)(slot)), &mut values);
            ends.push(values.len());
        }
        let leaf = |(path, ends): (_, &[usize])| Leaf { path, value: &values[ends[0]..ends[1]] };
        let mut all = Vec::from_iter(paths.iter().zip(ends.windows(2)).map(leaf));
        // Only keys whose tickets tie are out of order. The last sort then has two runs to merge.
        let lead = |leaf: &Leaf| prefix(leaf.path, self.tablet_bits + 32);
        for tied in all.chunk_by_mut(|a, b| lead(a) == lead(b)) {
            tied.sort_unstable_by_key(|leaf| leaves::order(leaf.path));
        }
        all.extend(listed);
        all.sort_by_key(|leaf| leaves::order(leaf.path));
        writer.push(&all)
    }
}

/// Items in no order, in a file and a buffer.
struct Spool {
    path: PathBuf,
    buffer: Vec<u8>,
    spilled: bool,
    count: u64,
}

impl Spool {
    fn new(path: PathBuf) -> Self {
        Self { path, buffer: Vec::new(), spilled: false, count: 0 }
    }

    fn add(&mut self, put: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        put(&mut self.buffer);
        self.count += 1;
        // With a margin, so that the next item seldom doubles the buffer.
        if self.buffer.len() + 128 > SPILL_BYTES {
            let mut file = File::options().create(true).append(true).open(&self.path).at(&self.path)?;
            file.write_all(&self.buffer).at(&self.path)?;
            self.buffer.clear();
            self.spilled = true;
        }
        Ok(())
    }

    /// The file goes as soon as it is read, so the disk never holds the state twice.
    fn take(&mut self) -> Result<Vec<u8>> {
        let mut bytes = std::mem::take(&mut self.buffer);
        if self.spilled {
            bytes.append(&mut fs::read(&self.path).at(&self.path)?);
            fs::remove_file(&self.path).at(&self.path)?;
        }
        Ok(bytes)
    }
}
