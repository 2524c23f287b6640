//! Two archives in directories.

use crate::support::*;
use flotilla_archive::{Archive, ArchiveError, ObjectScrub, init_directory};
use flotilla_protocol::codec;
use tempfile::TempDir;

fn pair() -> (Archive, [TempDir; 2]) {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let urls = dirs.each_ref().map(|dir| init_directory(dir.path()).unwrap());
    (Archive::open(&urls, None, &params()).unwrap(), dirs)
}

/// Gives the number of writes.
async fn scrub(archive: &Archive) -> u64 {
    let (mut pass, mut writes) = (ObjectScrub::default(), 0);
    while let Some((_, more)) = pass.step(archive).await.unwrap() {
        writes += more;
    }
    writes
}

#[tokio::test]
async fn a_scrub_leaves_each_archive_with_every_object_whole() {
    let (both, _dirs) = pair();
    let (copies, hash, mut names) = (both.copies(), codec::hash_bytes(b"contents"), Vec::new());
    for (good, bad) in [(0, 1), (1, 0)] {
        let [absent, named, opaque] =
            [format!("absent/{good}"), format!("state/{good}-{hash:x}"), format!("index/{good}")];
        for name in [&named, &opaque] {
            copies[bad].put_object(name, "cont".into()).await.unwrap();
        }
        for name in [absent, named, opaque] {
            copies[good].put_object(&name, "contents".into()).await.unwrap();
            names.push(name);
        }
        copies[good].leave("notes", good as u64, &7).await.unwrap();
    }
    // Both archives get a spare of an object that its name cannot judge.
    assert_eq!(scrub(&both).await, 10);
    for copy in &copies {
        for name in &names {
            assert!(copy.whole_object(name, |bytes| bytes == b"contents").await.unwrap().is_some(), "{name}");
        }
        assert_eq!(copy.left("notes").await.unwrap().len(), 2);
    }
    assert_eq!(scrub(&both).await, 0);
}

#[tokio::test]
async fn neither_archive_gets_a_record_that_the_other_contradicts() {
    let ((both, _dirs), ours, theirs) = (pair(), record(vec![1]), record(vec![2]));
    let copies = both.copies();
    copies[1].write(theirs.0, theirs.1).await.unwrap();
    assert_eq!(both.later_than(0).await.unwrap(), Some(1));
    assert!(matches!(both.write(ours.0.clone(), ours.1.clone()).await, Err(ArchiveError::OtherRecord(1))));
    assert!(copies[0].slots().await.unwrap().is_empty());

    copies[0].write(ours.0, ours.1).await.unwrap();
    assert!(matches!(both.hash_of(1).await, Err(ArchiveError::Diverged(1))));
}

#[test]
fn one_archive_does_not_pass_for_two() {
    let (_, [dir, elsewhere]) = pair();
    let link = elsewhere.path().join("link");
    std::os::unix::fs::symlink(&dir, &link).unwrap();
    let urls = [dir.path(), &link].map(|path| init_directory(path).unwrap());
    assert!(matches!(Archive::open(&urls, None, &params()), Err(ArchiveError::SameArchive(..))));
}

#[tokio::test]
async fn a_record_in_a_later_format_is_named_and_never_overwritten() {
    let ((both, [dir, _other]), (info, record)) = (pair(), record(vec![1]));
    both.write(info.clone(), record.clone()).await.unwrap();
    let path = dir.path().join(format!("{:x}/000000000001.record", info.header.env.parent));
    let mut later = std::fs::read(&path).unwrap();
    later[8] += 1;
    let length = u32::from_le_bytes(*later.first_chunk().unwrap()) as usize;
    let checksum = crc32fast::hash(&later[8..][..length]);
    later[4..8].copy_from_slice(&checksum.to_le_bytes());
    std::fs::write(&path, &later).unwrap();
    let refusal = both.replace(info, record).await.unwrap_err().to_string();
    assert!(refusal.contains("000000000001.record") && refusal.contains("format version 2"), "{refusal}");
    assert_eq!(std::fs::read(path).unwrap(), later);
}

#[tokio::test]
async fn claiming_and_retiring_write_no_byte_to_a_directory() {
    use std::os::unix::fs::MetadataExt;
    let (archive, dirs) = pair();
    let folder =
        dirs[0].path().join(format!("{:x}", flotilla_protocol::RecordHeader::genesis(&params()).hash()));
    let stamp = |name| folder.join(name).metadata().ok().map(|it| (it.ino(), it.len()));
    archive.put_object("state/a", "leaves".into()).await.unwrap();
    let before = stamp("shards/state/a");
    archive.claim_pruning("runner").await.unwrap();
    archive.retire_object("state/a").await.unwrap();
    assert_eq!(stamp("pruning/runner").unwrap().1, 0);
    assert_eq!((stamp("shards/state/a"), stamp("shards/spare-retired/state/a")), (None, before));
}
