use super::{
    FileDisk,
    journal::{Journal, Label, Write},
};
use crate::server::{Error, Halt};
use proptest::prelude::*;
use std::{fs, path::Path, sync::Arc};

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
        bytes[at.index(64 + records[0].len())] ^= 0x10;
        fs::write(dir.path().join(FIRST_SEGMENT), bytes)?;
        let is_corrupt = matches!(reopen(dir.path(), segment_bytes, &[]), Err(Error::Corrupt { .. }));
        prop_assert!(is_corrupt);
    }
}
