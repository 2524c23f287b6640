//! What nodes and commands read from disk.

use crate::{
    Target, choose, choosing,
    cluster::{self, RUNTIME},
};
use bytes::Bytes;
use flotilla_chain::{Ledger, Settings};
use flotilla_load::{
    Population, Workload,
    history::{self, Class, Header, Item, Plan, Reader, Writer},
};
use flotilla_log_server::testing::extend_journal;
use flotilla_protocol::{Chain, Key, RecordHeader, genesis::GenesisState};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
};
use tempfile::{TempDir, tempdir};

/// A chain node's store at genesis.
struct Store {
    dir: TempDir,
    keys: Vec<(Chain, Key)>,
    tables: Vec<(PathBuf, Vec<u8>)>,
}

static TRUE_STORE: LazyLock<Store> = LazyLock::new(|| {
    let (dir, genesis, params, mut keys) =
        (tempdir().unwrap(), cluster::genesis(), cluster::params(), Vec::new());
    flotilla_chain::genesis::build(&settings(dir.path()), &genesis, RecordHeader::genesis(&params).hash())
        .unwrap();
    for chain in params.all_chains().iter() {
        genesis.produce_all(chain, &mut |key, _| keys.push((chain, key)));
    }
    Store { keys, tables: files_in(&dir.path().join("store/tables")), dir }
});

/// The name and bytes of a true journal's one segment.
static SEGMENT: LazyLock<(PathBuf, Vec<u8>)> = LazyLock::new(|| {
    let dir = tempdir().unwrap();
    for batch in [&["one", "two"][..], &["three"]] {
        RUNTIME.block_on(extend_journal(dir.path(), batch.iter().map(|text| Bytes::from(*text)))).unwrap();
    }
    let (path, bytes) = files_in(dir.path()).remove(0);
    (path.file_name().unwrap().into(), bytes)
});

/// The newest segment of a log node's journal, as a crash or a bad disk left it.
pub const JOURNAL: Target = Target {
    name: "journal",
    seeds: || vec![SEGMENT.1.clone()],
    run: |input| {
        let dir = tempdir().unwrap();
        fs::write(dir.path().join(&SEGMENT.0), input).unwrap();
        let open =
            |more: Option<&'static str>| RUNTIME.block_on(extend_journal(dir.path(), more.map(Bytes::from)));
        let Ok(mut recovered) = open(Some("more")) else { return false };
        recovered.push("more".into());
        assert_eq!(open(None).unwrap(), recovered, "what was recovered stays, and so does what was added");
        recovered.len() > 1
    },
};

/// One of a chain node's state tables.
pub const STORE: Target = Target {
    name: "store",
    seeds: || (0..).zip(&TRUE_STORE.tables).map(|(place, (_, bytes))| choosing(place, bytes)).collect(),
    run: |input| {
        let Store { dir, keys, tables } = &*TRUE_STORE;
        let (place, bytes) = choose(input, tables.len());
        let (path, true_bytes) = &tables[place];
        fs::write(path, bytes).unwrap();
        let read = Ledger::open(settings(dir.path())).and_then(|ledger| ledger.stored().read(0, keys));
        fs::write(path, true_bytes).unwrap();
        read.is_ok()
    },
};

/// A client history.
pub const HISTORY: Target = Target {
    name: "history",
    seeds: || {
        let (dir, traffic) = (tempdir().unwrap(), cluster::traffic());
        let sent =
            traffic.lane(0, 1).map(|each| each.signed.sent(each.id, Class::Cross, Plan::Succeed, 0, 1));
        let items: Vec<_> = sent.chain([Item::End { at: 2 }]).collect();
        Writer::create(dir.path(), &Header::default()).unwrap().write(&items).unwrap();
        vec![fs::read(history::file_of(dir.path(), 0)).unwrap()]
    },
    run: |input| {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, input).unwrap();
        Reader::open(file.path()).and_then(Reader::items).is_ok()
    },
};

/// A workload file.
pub const WORKLOAD: Target = Target {
    name: "workload",
    seeds: || vec![cluster::WORKLOAD.into(), include_str!("../../../workloads/three-failures.toml").into()],
    run: |input| {
        let Ok(workload) = Workload::parse(&String::from_utf8_lossy(input)) else { return false };
        _ = (Population::of(&workload, false).validate(), workload.transactions(), workload.duration());
        true
    },
};

fn settings(dir: &Path) -> Settings {
    static NODE: LazyLock<flotilla_protocol::cluster::NodeSpec> = LazyLock::new(cluster::chain_node);
    Settings::new(&NODE, dir.into())
}

fn files_in(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths.into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}
