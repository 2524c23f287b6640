//! What nodes and `restore` read from an archive.

use crate::{
    Target, choose, choosing,
    cluster::RUNTIME,
    records::{EXPORT, FIXTURE},
};
use alloy_primitives::B256;
use flotilla_chain::{Soundness, check_snapshot, snapshot_folder};
use flotilla_index::fuzzing;
use flotilla_log_server::{
    server::{Archive, ArchiveError},
    testing::archive_in,
};
use flotilla_protocol::{ChainSet, RecordHeader, Shard, SlotInfo, codec};
use std::{fs, path::PathBuf, sync::LazyLock};
use tempfile::{TempDir, tempdir};

/// It has one record, and its anchor.
struct Filled {
    archive: Archive,
    objects: [(PathBuf, Vec<u8>); 2],
    _dir: TempDir,
}

static FILLED: LazyLock<Filled> = LazyLock::new(|| {
    let (dir, header) = (tempdir().unwrap(), EXPORT.record.header.clone());
    let archive = archive_in(&[dir.path()], &FIXTURE.params);
    RUNTIME.block_on(archive.put_anchor(&header, B256::ZERO)).unwrap();
    RUNTIME
        .block_on(archive.write(SlotInfo { header, roots: None, is_final: true }, EXPORT.record.clone()))
        .unwrap();
    let folder = dir.path().join(format!("{:x}", RecordHeader::genesis(&FIXTURE.params).hash()));
    let anchor = fs::read_dir(folder.join("shards/anchors")).unwrap().next().unwrap().unwrap().path();
    let objects =
        [folder.join("000000000001.record"), anchor].map(|path| (path.clone(), fs::read(path).unwrap()));
    Filled { archive, objects, _dir: dir }
});

/// A record's object, and unless the first byte is zero its index has the right checksum. Every reader must agree.
pub const ARCHIVED_RECORD: Target = Target {
    name: "archived-record",
    seeds: || [0, 1].map(|choice| choosing(choice, &FILLED.objects[0].1)).into(),
    run: |input| {
        let ((choice, object), archive) = (choose(input, 2), &FILLED.archive);
        let mut object = object.to_vec();
        if let Some((prefix, rest)) = object.split_first_chunk_mut::<8>().filter(|_| choice == 1)
            && let Some(index) = rest.get(..u32::from_le_bytes(*prefix.first_chunk().unwrap()) as usize)
        {
            prefix[4..].copy_from_slice(&crc32fast::hash(index).to_le_bytes());
        }
        fs::write(&FILLED.objects[0].0, object).unwrap();
        RUNTIME.block_on(async {
            _ = archive.read(1, ChainSet::first(u8::MAX), 1..u64::MAX).await;
            let record = archive.record(1).await.ok().map(|(_, record)| record);
            assert_eq!(archive.check_whole(1).await.is_ok(), record.is_some());
            assert!(archive.probe(1).await.is_ok() || record.is_none());
            let Some(record) = record else { return false };
            assert!(
                record.header.hash() != EXPORT.record.header.hash() || record.blocks == EXPORT.record.blocks
            );
            true
        })
    },
};

/// An anchor's object, less its checksum.
pub const ANCHOR: Target = Target {
    name: "anchor",
    seeds: || vec![FILLED.objects[1].1.split_last_chunk::<4>().unwrap().0.into()],
    run: |input| {
        fs::write(&FILLED.objects[1].0, [input, &crc32fast::hash(input).to_le_bytes()].concat()).unwrap();
        let header = unless_refused(RUNTIME.block_on(FILLED.archive.anchor(1, B256::ZERO))).flatten();
        let chain = FIXTURE.parts[0].chain;
        header.map(|header| (header.evm_hash(chain), header.env.ancestor_hash(chain, 0))).is_some()
    },
};

/// A shard's snapshot, under a name that has its hash.
pub const SNAPSHOT: Target = Target {
    name: "snapshot",
    seeds: || {
        let [state, id] = ["state/", "index/"].map(|folder| put(folder, &[]));
        let (slot, size, chunk) = (9u64, (1u64, 1u64), (id, [0u8; 16], [0xffu8; 16], 0u32));
        let index = (slot, [vec![vec![chunk]], Vec::new()]);
        vec![codec::encode(&(slot, size, index, (shard(), 0u8), vec![vec![state]], false))]
    },
    run: |input| {
        let name = format!("{:x}", put(&format!("{}/", snapshot_folder(shard())), input));
        unless_refused(RUNTIME.block_on(check_snapshot(&FILLED.archive, shard(), &name)))
            == Some(Soundness::Whole)
    },
};

/// A sorted file or a manifest of the index that history servers search.
pub const HISTORY_INDEX: Target = Target {
    name: "history-index",
    seeds: || (0..).zip(fuzzing::samples()).map(|(kind, sample)| choosing(kind, &sample)).collect(),
    run: |input| {
        let (kind, object) = choose(input, 4);
        fuzzing::accepts(kind, object)
    },
};

fn unless_refused<T>(read: Result<T, ArchiveError>) -> Option<T> {
    match read {
        Err(ArchiveError::OtherFormat { .. }) => None,
        read => Some(read.unwrap()),
    }
}

fn shard() -> Shard {
    Shard::of(FIXTURE.parts[0].chain, 0, &B256::ZERO)
}

fn put(folder: &str, object: &[u8]) -> B256 {
    let hash = codec::hash_bytes(object);
    RUNTIME
        .block_on(FILLED.archive.put_object(&format!("{folder}{hash:x}"), object.to_vec().into()))
        .unwrap();
    hash
}
