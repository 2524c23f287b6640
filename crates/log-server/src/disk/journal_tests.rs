use super::{
    Disk, FileDisk, Io,
    journal::{Journal, Label, Write},
};
use crate::server::{Error, Halt};
use bytes::Bytes;
use parking_lot::Mutex;
use proptest::prelude::*;
use std::{fs, ops::Range, path::Path, sync::Arc};

const FIRST_SEGMENT: &str = "test-0000000000";

/// Reads every record, and then writes each of `more` in a batch of its own.
fn reopen(dir: &Path, segment_bytes: u64, more: &[Vec<u8>]) -> Result<Vec<Vec<u8>>, Error> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (disk, halt) = (Arc::new(FileDisk::open(dir).await?), Halt(tokio::sync::mpsc::channel(1).0));
        let (journal, records) = Journal::open(disk, "test", segment_bytes, halt).await?;
        let mut found = Vec::new();
        for (_, place) in records {
            found.push(journal.read(place).await?.to_vec());
        }
        for data in more {
            let (write, durable) = Write::new(Label::default(), data.clone().into());
            journal.reserve().await?.send(write);
            durable.await?;
        }
        Ok(found)
    })
}

fn records() -> impl Strategy<Value = Vec<Vec<u8>>> {
    prop::collection::vec(any::<Vec<u8>>(), 2..6)
}

#[tokio::test]
async fn a_record_that_must_wait_holds_back_later_ones_and_no_earlier_one() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, halt) =
        (Arc::new(FileDisk::open(dir.path()).await.unwrap()), Halt(tokio::sync::mpsc::channel(1).0));
    let (journal, _) = Journal::open(disk, "test", u64::MAX, halt).await.unwrap();
    let (release, released) = tokio::sync::oneshot::channel::<()>();
    let [first, mut second, third] =
        ["first", "second", "third"].map(|it| Write::new(Label::default(), it.into()));
    second.0.after = Some(Box::pin(async { _ = released.await }));
    for write in [first.0, second.0, third.0] {
        journal.reserve().await.unwrap().send(write);
    }
    let written = || {
        let text = String::from_utf8_lossy(&fs::read(dir.path().join(FIRST_SEGMENT)).unwrap()).into_owned();
        ["first", "second", "third"].map(|data| text.contains(data))
    };
    first.1.await.unwrap();
    assert_eq!(written(), [true, false, false]);
    drop(release);
    third.1.await.unwrap();
    assert_eq!(written(), [true; 3]);
}

#[test]
fn another_versions_segment_is_refused_and_left_whole() {
    let dir = tempfile::tempdir().unwrap();
    reopen(dir.path(), u64::MAX, &[vec![7]]).unwrap();
    let path = dir.path().join(FIRST_SEGMENT);
    let mut bytes = fs::read(&path).unwrap();
    bytes[3] = b'1';
    let checksum = crc32fast::hash(&bytes[..60]);
    bytes[60..64].copy_from_slice(&checksum.to_le_bytes());
    fs::write(&path, &bytes).unwrap();
    assert!(matches!(reopen(dir.path(), u64::MAX, &[]), Err(Error::Version { found: '1', .. })));
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_torn_tail_is_dropped_and_writing_goes_on(records in records(), cut in 1..64usize, noise: Vec<u8>) {
        let dir = tempfile::tempdir()?;
        reopen(dir.path(), u64::MAX, &records)?;
        let bytes = fs::read(dir.path().join(FIRST_SEGMENT))?;
        let (kept, lost) = bytes.split_at(bytes.len() - cut);
        fs::write(dir.path().join(FIRST_SEGMENT), [kept, &[!lost[0]], &noise].concat())?;
        let (whole, torn) = records.split_at(records.len() - 1);
        prop_assert_eq!(reopen(dir.path(), u64::MAX, torn)?, whole);
        prop_assert_eq!(reopen(dir.path(), u64::MAX, &[])?, records);
    }

    #[test]
    fn damage_before_the_last_batch_is_an_error(records in records(), at: prop::sample::Index, closed: bool) {
        let dir = tempfile::tempdir()?;
        let segment_bytes = if closed { 1 } else { u64::MAX };
        reopen(dir.path(), segment_bytes, &records)?;
        let mut bytes = fs::read(dir.path().join(FIRST_SEGMENT))?;
        bytes[at.index(2 * 64 + records[0].len())] ^= 0x10;
        fs::write(dir.path().join(FIRST_SEGMENT), bytes)?;
        let is_corrupt = matches!(reopen(dir.path(), segment_bytes, &[]), Err(Error::Corrupt { .. }));
        prop_assert!(is_corrupt);
    }
}

fn small_records() -> Vec<Vec<u8>> {
    (1..=200).map(|byte| vec![byte; 100]).collect()
}

#[test]
fn small_batches_overwrite_zeros_which_no_closed_segment_keeps() {
    let dir = tempfile::tempdir().unwrap();
    reopen(dir.path(), 20_000, &small_records()).unwrap();
    let last_byte = |file| fs::read(dir.path().join(file)).unwrap().pop();
    assert!(last_byte(FIRST_SEGMENT) > Some(0) && last_byte("test-0000000001") == Some(0));
    assert_eq!(reopen(dir.path(), 20_000, &[]).unwrap(), small_records());
}

#[test]
fn many_closed_segments_of_short_and_long_records_open_in_order() {
    let dir = tempfile::tempdir().unwrap();
    // The third of each five ends so that the next prefix crosses the end of what was read ahead.
    let lengths = [0, 100, (128 << 10) - 260, 9_000, 200_000].repeat(20);
    let records = Vec::from_iter((1..).zip(lengths).map(|(byte, length)| vec![byte; length]));
    reopen(dir.path(), 300_000, &records).unwrap();
    assert!(reopen(dir.path(), 300_000, &[]).unwrap() == records);
}

#[test]
fn a_segment_that_ends_in_zeros_is_salvaged_without_its_head() {
    let dir = tempfile::tempdir().unwrap();
    reopen(dir.path(), u64::MAX, &small_records()).unwrap();
    let mut bytes = fs::read(dir.path().join(FIRST_SEGMENT)).unwrap();
    bytes[20] ^= 1;
    fs::write(dir.path().join(FIRST_SEGMENT), bytes).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let disk = Arc::new(FileDisk::open(dir.path()).await.unwrap());
        assert_eq!(Journal::salvage(disk, "test").await.unwrap().1.len(), 200);
    });
}

/// A prefix as anyone can make it who does not know the salt.
fn unsalted_prefix(version: u8, batch: u64, data: &[u8]) -> Vec<u8> {
    let lengths = [data.len() as u32, crc32fast::hash(data)].map(u32::to_le_bytes).concat();
    let fields = [b"FLJ", &[version][..], &batch.to_le_bytes(), &lengths, &[0; 40]].concat();
    [&fields[..], &crc32fast::hash(&fields).to_le_bytes()].concat()
}

fn lookalikes() -> Vec<u8> {
    (1..64).flat_map(|n| b"23".map(|version| unsalted_prefix(version, 64 * n, &[]))).flatten().collect()
}

#[test]
fn a_torn_write_is_dropped_though_its_data_looks_like_later_batches() {
    for loses_its_prefix in [false, true] {
        let (dir, data) = (tempfile::tempdir().unwrap(), lookalikes());
        reopen(dir.path(), u64::MAX, &[vec![7], data.clone()]).unwrap();
        let mut bytes = fs::read(dir.path().join(FIRST_SEGMENT)).unwrap();
        let start = bytes.len() - data.len();
        match loses_its_prefix {
            true => bytes[start - 64..start].fill(0),
            false => bytes.truncate(bytes.len() - 1),
        }
        fs::write(dir.path().join(FIRST_SEGMENT), bytes).unwrap();
        assert_eq!(reopen(dir.path(), u64::MAX, &[]).unwrap(), [[7]]);
    }
}

#[test]
fn a_segment_of_version_2_is_recovered_and_writing_goes_on_in_another() {
    let (dir, torn) = (tempfile::tempdir().unwrap(), lookalikes());
    let whole = [unsalted_prefix(b'2', 0, &[7]), vec![7]].concat();
    let bytes = [&whole[..], &unsalted_prefix(b'2', 65, &torn), &torn[..torn.len() - 1]].concat();
    fs::write(dir.path().join(FIRST_SEGMENT), bytes).unwrap();
    assert_eq!(reopen(dir.path(), u64::MAX, &[vec![8]]).unwrap(), [[7]]);
    assert_eq!(reopen(dir.path(), u64::MAX, &[]).unwrap(), [[7], [8]]);
    assert_eq!(fs::read(dir.path().join(FIRST_SEGMENT)).unwrap(), whole);
}

#[test]
fn after_a_segment_of_version_2_a_lost_first_prefix_is_torn_unless_more_was_synced() {
    let record = |batch, data: &[u8]| [&unsalted_prefix(b'2', batch, data), data].concat();
    let open = |second: Option<Vec<u8>>| {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("test-0000000001");
        fs::write(dir.path().join(FIRST_SEGMENT), record(0, &[7])).unwrap();
        reopen(dir.path(), u64::MAX, &[vec![8]]).unwrap();
        let mut bytes = second.unwrap_or_else(|| fs::read(&path).unwrap());
        bytes[..64].fill(0);
        fs::write(path, bytes).unwrap();
        reopen(dir.path(), u64::MAX, &[vec![9]]).and_then(|_| reopen(dir.path(), u64::MAX, &[]))
    };
    assert_eq!(open(Some([record(0, &[8]), record(0, &[8])].concat())).unwrap(), [[7], [9]]);
    let two_batches = [record(0, &[8]), record(65, &[8])].concat();
    assert!(matches!(open(Some(two_batches)), Err(Error::Corrupt { .. })));
    assert!(matches!(open(None), Err(Error::Corrupt { .. })), "the head of version 3 was synced");
}

/// Reads come from `cache` until that is dropped. All else goes to `disk`.
struct Cached {
    cache: Mutex<Option<FileDisk>>,
    disk: FileDisk,
}

impl Disk for Cached {
    fn read(&self, file: String, ranges: Vec<Range<u64>>) -> Io<Vec<Bytes>> {
        self.cache.lock().as_ref().unwrap_or(&self.disk).read(file, ranges)
    }

    fn drop_cached(&self, file: String) -> Io<()> {
        *self.cache.lock() = None;
        self.disk.drop_cached(file)
    }

    fn list(&self) -> Io<Vec<(String, u64)>> {
        self.disk.list()
    }

    fn write(&self, file: String, offset: u64, data: Vec<Bytes>) -> Io<()> {
        self.disk.write(file, offset, data)
    }

    fn truncate(&self, file: String, length: u64) -> Io<()> {
        self.disk.truncate(file, length)
    }

    fn remove(&self, file: String) -> Io<()> {
        self.disk.remove(file)
    }

    fn free_bytes(&self) -> Io<u64> {
        self.disk.free_bytes()
    }
}

#[test]
fn a_record_that_a_failed_sync_left_only_in_the_cache_does_not_count() {
    let [cache, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    reopen(cache.path(), u64::MAX, &[vec![7], vec![8]]).unwrap();
    let mut bytes = fs::read(cache.path().join(FIRST_SEGMENT)).unwrap();
    let second = bytes.len() - 65;
    bytes[second..].fill(0);
    fs::write(disk.path().join(FIRST_SEGMENT), bytes).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let cache = Mutex::new(Some(FileDisk::open(cache.path()).await.unwrap()));
        let disk = Arc::new(Cached { cache, disk: FileDisk::open(disk.path()).await.unwrap() });
        let halt = Halt(tokio::sync::mpsc::channel(1).0);
        assert_eq!(Journal::open(disk, "test", u64::MAX, halt).await.unwrap().1.len(), 1);
    });
}
