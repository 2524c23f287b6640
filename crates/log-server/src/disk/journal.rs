//! Checksummed records in append-only segment files, with group commit.
//!
//! A segment is named `<journal>-<number>`. Each record is a 64-byte prefix and then its data. The prefix is,
//! little-endian: `FLJ` and the version `3`; the offset of the record's batch (`u64`); the data's length and
//! CRC-32 (`u32` each); a slot (`u64`) and a 32-byte key for the owner's use; and the CRC-32 of all that.
//!
//! A segment starts with a *head*: a prefix with no data, synced on its own, whose slot is a random *salt*. The
//! CRC-32 of every other prefix starts from that, so no data that users choose can pass for a prefix. Segments of
//! version `2` have no head and a salt of zero. They are read, and never added to.
//!
//! A batch is synced before the next is written. So damage in the last batch is taken for a write that power
//! loss cut short, and is dropped. Damage anywhere before it is corruption, and an error. Only the newest segment may
//! end in [zeros](writer).

mod salvage;
mod writer;

use super::Disk;
use crate::server::{Error, Halt};
use alloy_primitives::B256;
use bytes::{Buf, BufMut, Bytes};
use flotilla_protocol::Slot;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use std::{io, ops::Range, sync::Arc};
use tokio::sync::{mpsc, oneshot};

const MAGIC: &[u8] = b"FLJ";
/// An ASCII digit. It covers what the records mean too, such as how the state roots in them were hashed.
const VERSION: u8 = b'3';
const UNSALTED: u8 = b'2';
const PREFIX_BYTES: u64 = 64;
const MAX_BATCH: usize = 256;
/// Each prefix says where the next is, so only the reads of different segments can overlap.
const SCANS_AT_ONCE: usize = 16;
/// After a record this short, a scan reads [`READ_AHEAD`] bytes, which are likely to hold many prefixes.
const SHORT_RECORD: u32 = 8 << 10;
const READ_AHEAD: u64 = 128 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Label {
    pub slot: Slot,
    pub key: B256,
}

/// Where a record's data is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Place {
    pub segment: u64,
    offset: u64,
    length: u32,
    checksum: u32,
}

impl Place {
    /// A later record's are greater.
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.segment) << 64 | u128::from(self.offset)).to_be_bytes()
    }

    fn end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

struct Prefix {
    batch: u64,
    label: Label,
    place: Place,
}

/// How a segment's prefixes are written.
#[derive(Clone, Copy)]
struct Format {
    version: u8,
    salt: u32,
}

impl Format {
    /// Where the first record is.
    fn start(self) -> u64 {
        if self.version == UNSALTED { 0 } else { PREFIX_BYTES }
    }
}

fn salted_checksum(salt: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize()
}

fn is_zeros(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

/// Where the next batch goes.
struct Tail {
    segment: u64,
    /// Zero until the segment has its head.
    end: u64,
    salt: u32,
}

impl Tail {
    fn empty(segment: u64) -> Self {
        Self { segment, end: 0, salt: rand::random() }
    }

    fn head(&self) -> Bytes {
        let label = Label { slot: self.salt.into(), key: B256::ZERO };
        let place = Place { segment: self.segment, offset: PREFIX_BYTES, length: 0, checksum: 0 };
        Prefix { batch: 0, label, place }.encode(0)
    }
}

impl Prefix {
    fn encode(&self, salt: u32) -> Bytes {
        let mut bytes = [MAGIC, &[VERSION]].concat();
        bytes.put_u64_le(self.batch);
        bytes.put_u32_le(self.place.length);
        bytes.put_u32_le(self.place.checksum);
        bytes.put_u64_le(self.label.slot);
        bytes.put_slice(self.label.key.as_slice());
        bytes.put_u32_le(salted_checksum(salt, &bytes));
        bytes.into()
    }

    /// The version and the fields of the prefix that `bytes` starts with, if it is whole.
    fn checked(bytes: &[u8], salt: u32) -> Option<(u8, &[u8])> {
        let (covered, checksum) = bytes.get(..PREFIX_BYTES as usize)?.split_last_chunk()?;
        let (version, fields) = covered.strip_prefix(MAGIC)?.split_first()?;
        (salted_checksum(salt, covered) == u32::from_le_bytes(*checksum)).then_some((*version, fields))
    }

    /// Reads the prefix that `bytes` starts with, which is at `offset` of `segment`.
    fn decode(bytes: &[u8], format: Format, segment: u64, offset: u64) -> Option<Self> {
        let (_, mut fields) =
            Self::checked(bytes, format.salt).filter(|(found, _)| *found == format.version)?;
        Some(Self {
            batch: fields.get_u64_le(),
            place: Place {
                segment,
                offset: offset + PREFIX_BYTES,
                length: fields.get_u32_le(),
                checksum: fields.get_u32_le(),
            },
            label: Label { slot: fields.get_u64_le(), key: B256::from_slice(fields) },
        })
    }
}

pub(crate) struct Write {
    pub label: Label,
    pub data: Bytes,
    /// The record must be in a later segment than every earlier batch.
    pub new_segment: bool,
    /// Neither this record nor any later one is written before this has ended.
    pub after: Option<BoxFuture<'static, ()>>,
    /// Called once the record is durable, in the order written. If the disk fails, the node halts instead.
    pub done: Box<dyn FnOnce(Place) + Send>,
}

impl Write {
    /// A write, and a way to wait for it.
    pub fn new(label: Label, data: Bytes) -> (Self, impl Future<Output = io::Result<Place>>) {
        let (done, durable) = oneshot::channel();
        let write = Self {
            label,
            data,
            new_segment: false,
            after: None,
            done: Box::new(|place| _ = done.send(place)),
        };
        (write, async { durable.await.map_err(|_| stopped()) })
    }
}

fn stopped() -> io::Error {
    io::Error::other("the node is stopping")
}

#[derive(Clone)]
pub(crate) struct Journal {
    files: Files,
    queue: mpsc::Sender<Write>,
}

impl Journal {
    /// Also returns every record, oldest first.
    pub async fn open(
        disk: Arc<dyn Disk>,
        name: &'static str,
        segment_bytes: u64,
        halt: Halt,
    ) -> Result<(Self, Vec<(Label, Place)>), Error> {
        let files = Files { disk, name };
        let (mut segments, mut records) = (files.segments().await?, Vec::new());
        let last = segments.pop();
        let mut previous = None;
        let scan = |(segment, length)| files.clone().scan_closed(segment, length);
        let mut scans = stream::iter(Vec::from_iter(segments.into_iter().map(scan))).buffered(SCANS_AT_ONCE);
        while let Some((format, found)) = scans.try_next().await? {
            previous = format;
            records.extend(found);
        }
        let tail = match last {
            Some((segment, length)) => files.recover(segment, length, previous, &mut records).await?,
            None => Tail::empty(0),
        };
        let (queue, queued) = mpsc::channel(4 * MAX_BATCH);
        let writer = tokio::spawn(files.clone().write_batches(queued, tail, segment_bytes));
        tokio::spawn(async move {
            match writer.await {
                Ok(Ok(())) => {}
                Ok(Err(error)) => halt.with(error.into()),
                Err(panic) => halt.with(panic.into()),
            }
        });
        Ok((Self { files, queue }, records))
    }

    /// A place in the queue, so that a caller can fix the order of its writes under its own lock.
    pub async fn reserve(&self) -> io::Result<mpsc::Permit<'_, Write>> {
        self.queue.reserve().await.map_err(|_| stopped())
    }

    /// Waits until it writes no more.
    pub async fn failure(&self) -> io::Error {
        self.queue.closed().await;
        stopped()
    }

    pub async fn read(&self, place: Place) -> Result<Bytes, Error> {
        let data = self.files.read(place.segment, place.offset..place.end()).await?;
        (crc32fast::hash(&data) == place.checksum).then_some(data).ok_or_else(|| self.corrupt(place))
    }

    /// Pieces of records' data, which the caller must check for itself.
    pub async fn read_unchecked(&self, pieces: &[(Place, Range<usize>)]) -> io::Result<Vec<Bytes>> {
        let in_file = |(place, piece): &(Place, Range<usize>)| {
            let [start, end] = [piece.start, piece.end].map(|at| (place.offset + at as u64).min(place.end()));
            start..end
        };
        let mut data = Vec::new();
        for run in pieces.chunk_by(|a, b| a.0.segment == b.0.segment) {
            let ranges = run.iter().map(in_file).collect();
            data.extend(self.files.disk.read(self.files.file(run[0].0.segment), ranges).await?);
        }
        Ok(data)
    }

    pub fn corrupt(&self, place: Place) -> Error {
        self.files.corrupt(place.segment, place.offset)
    }

    /// `segment` must not be the newest.
    pub async fn remove(&self, segment: u64) -> io::Result<()> {
        self.files.disk.remove(self.files.file(segment)).await
    }

    pub async fn remove_before(&self, segment: u64) -> io::Result<()> {
        for (older, _) in self.files.segments().await?.into_iter().filter(|(older, _)| *older < segment) {
            self.remove(older).await?;
        }
        Ok(())
    }
}

#[derive(Clone)]
struct Files {
    disk: Arc<dyn Disk>,
    name: &'static str,
}

impl Files {
    fn file(&self, segment: u64) -> String {
        format!("{}-{segment:010}", self.name)
    }

    fn corrupt(&self, segment: u64, offset: u64) -> Error {
        Error::Corrupt { file: self.file(segment), offset }
    }

    /// Each one's number and length, in order.
    async fn segments(&self) -> io::Result<Vec<(u64, u64)>> {
        let parse = |(file, length): (String, u64)| {
            Some((file.strip_prefix(self.name)?.strip_prefix('-')?.parse().ok()?, length))
        };
        let mut segments: Vec<_> = self.disk.list().await?.into_iter().filter_map(parse).collect();
        segments.sort_unstable();
        Ok(segments)
    }

    async fn read(&self, segment: u64, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.disk.read(self.file(segment), vec![range]).await?.pop().unwrap_or_default())
    }

    /// `None` if the segment has nothing but an unfinished head. Another version's is an error, and no torn write.
    async fn format(&self, segment: u64, length: u64) -> Result<Option<Format>, Error> {
        let first = self.read(segment, 0..length.min(PREFIX_BYTES)).await?;
        match Prefix::checked(&first, 0) {
            Some((version @ (VERSION | UNSALTED), _)) => {
                let unsalted = Format { version, salt: 0 };
                let head = Prefix::decode(&first, unsalted, segment, 0).filter(|_| version == VERSION);
                Ok(Some(Format { version, salt: head.map_or(0, |head| head.label.slot as u32) }))
            }
            Some((found, _)) => Err(Error::Version {
                file: self.file(segment),
                found: found.into(),
                supported: VERSION.into(),
            }),
            None if length <= PREFIX_BYTES => Ok(None),
            None => Err(self.corrupt(segment, 0)),
        }
    }

    /// Checks only prefixes. The data is checked when it is read.
    async fn scan_closed(
        self,
        segment: u64,
        length: u64,
    ) -> Result<(Option<Format>, Vec<(Label, Place)>), Error> {
        let mut records = Vec::<(Label, Place)>::new();
        let Some(format) = self.format(segment, length).await? else {
            return if length == 0 { Ok((None, records)) } else { Err(self.corrupt(segment, 0)) };
        };
        let (mut offset, mut bytes) = (format.start(), Bytes::new());
        while offset < length {
            if bytes.len() < PREFIX_BYTES as usize {
                let was_short = records.last().is_some_and(|(_, last)| last.length <= SHORT_RECORD);
                bytes = self
                    .read(segment, offset..offset + if was_short { READ_AHEAD } else { PREFIX_BYTES })
                    .await?;
            }
            let prefix = Prefix::decode(&bytes, format, segment, offset);
            let prefix = prefix.filter(|prefix| prefix.place.end() <= length);
            let Prefix { label, place, .. } = prefix.ok_or_else(|| self.corrupt(segment, offset))?;
            records.push((label, place));
            bytes.advance(bytes.len().min((place.end() - offset) as usize));
            offset = place.end();
        }
        Ok((Some(format), records))
    }

    /// Checks the newest segment, and drops a torn tail.
    async fn recover(
        &self,
        segment: u64,
        length: u64,
        previous: Option<Format>,
        records: &mut Vec<(Label, Place)>,
    ) -> Result<Tail, Error> {
        self.disk.drop_cached(self.file(segment)).await?;
        let bytes = self.read(segment, 0..length).await?;
        let is_salted = || bytes.windows(4).any(|start| start.split_last() == Some((&VERSION, MAGIC)));
        let unsalted = previous.filter(|previous| previous.version == UNSALTED);
        let format = match self.format(segment, length).await {
            // With no head before it, a segment's first prefix can be torn like any other.
            Err(Error::Corrupt { .. }) if unsalted.is_some() && !is_salted() => unsalted,
            format => format?,
        };
        let Some(format) = format else {
            self.disk.truncate(self.file(segment), 0).await?;
            return Ok(Tail::empty(segment));
        };
        let prefix_at = |offset: u64| Prefix::decode(bytes.get(offset as usize..)?, format, segment, offset);
        let is_whole = |Prefix { place, .. }: &Prefix| {
            bytes.get(place.offset as usize..place.end() as usize).map(crc32fast::hash)
                == Some(place.checksum)
        };
        let mut end = format.start();
        while let Some(Prefix { label, place, .. }) = prefix_at(end).filter(is_whole) {
            records.push((label, place));
            end = place.end();
        }
        let mut offset = end;
        while offset < length {
            offset = match prefix_at(offset) {
                Some(later) if (end + 1..=offset).contains(&later.batch) => {
                    return Err(self.corrupt(segment, end));
                }
                Some(torn) => torn.place.end(),
                None => offset + 1,
            };
        }
        if !is_zeros(&bytes[end as usize..]) {
            tracing::warn!(file = self.file(segment), bytes = length - end, "dropping an unfinished write");
        }
        self.disk.truncate(self.file(segment), end).await?;
        Ok(match format.version {
            VERSION => Tail { segment, end, salt: format.salt },
            _ => Tail::empty(segment + 1),
        })
    }
}
