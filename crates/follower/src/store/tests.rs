use super::*;
use crate::state::ChainState;
use flotilla_protocol::{Params, Tip};
use std::fs;

fn open(dir: &Path) -> Result<Store, Error> {
    let params = Params { chains: 1, ..Params::default() };
    Store::open(dir, || Ok(Scope { chains: params.all_chains(), params }))
}

fn chain() -> Chain {
    Chain::new(1).unwrap()
}

#[test]
fn a_power_cut_that_tears_the_last_batch_loses_only_that() {
    let (dir, paths) = (tempfile::tempdir().unwrap(), [0xa1, 0xb2].map(B256::repeat_byte));
    let store = open(dir.path()).unwrap();
    paths.iter().for_each(|path| store.databases.commit(store.state_rows(chain(), 1, path, &[7])).unwrap());
    assert!(matches!(open(dir.path()), Err(Error::InUse)));
    drop(store);
    let journal = dir.path().join("state/0.jnl");
    let mut bytes = fs::read(&journal).unwrap();
    let at = bytes.windows(32).position(|path| path == paths[1]).unwrap();
    bytes[at..][..32].fill(0);
    fs::write(journal, bytes).unwrap();

    let store = open(dir.path()).unwrap();

    assert_eq!(Vec::from_iter(store.leaves(chain(), 0, 0).map(|leaf| leaf.unwrap().0)), paths[..1]);
}

#[test]
fn past_leaves_are_right_however_many_versions_they_have() {
    let (dir, slots) = (tempfile::tempdir().unwrap(), 0..4 * MOST_PASSED as u64);
    let store = open(dir.path()).unwrap();
    // Each key is written with its own period. Every third write deletes it.
    let periods = [1, 2, 3, 50, 255];
    let written = |period: u8, slot: Slot| {
        let value =
            if (slot / u64::from(period)).is_multiple_of(3) { Vec::new() } else { codec::encode(&slot) };
        (slot > 0 && slot.is_multiple_of(period.into()))
            .then(|| (B256::with_last_byte(period), Slice::from(value)))
    };
    let mut rows = Vec::new();
    for slot in slots.clone() {
        let writes = periods.iter().filter_map(|period| written(*period, slot));
        rows.extend(writes.flat_map(|(path, value)| store.state_rows(chain(), slot, &path, &value)));
    }
    store.databases.commit(rows).unwrap();

    for slot in slots {
        let newest =
            periods.iter().filter_map(|period| (0..=slot).rev().find_map(|slot| written(*period, slot)));
        let expected = Vec::from_iter(newest.filter(|(_, value)| !value.is_empty()));
        assert_eq!(store.past_leaves(chain(), 0, slot).unwrap(), expected, "slot {slot}");
    }
}

#[test]
fn a_slot_that_was_cut_short_can_be_finished_only_with_the_same_record() {
    let dir = tempfile::tempdir().unwrap();
    let [begun, other] = [1, 2].map(|chains| FinalHeader {
        record: RecordHeader::genesis(&Params { chains, ..Params::default() }).into(),
        roots: None,
    });
    open(dir.path()).unwrap().begin(&begun.record).unwrap();
    let store = open(dir.path()).unwrap();
    assert!(matches!(store.write(&other, Vec::new()), Err(Error::OtherHistory(0))));
    store.write(&begun, Vec::new()).unwrap();
}

/// Stores a genesis of one leaf and some empty slots. Gives the root.
fn fill(store: &Store, newest: Slot) -> [(Chain, B256); 1] {
    store.databases.commit(store.state_rows(chain(), 0, &B256::ZERO, &[7])).unwrap();
    let mut record = RecordHeader::genesis(&store.scope.params);
    let mut tip = Tip::open(record.child(0, 1), 1);
    for _ in 0..=newest {
        store.write(&FinalHeader { record: record.into(), roots: None }, Vec::new()).unwrap();
        record = tip.seal(1);
    }
    [(chain(), ChainState::load(store, chain()).unwrap().root())]
}

#[test]
fn a_store_with_no_marks_is_audited_and_then_marked() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path()).unwrap();
    let roots = fill(&store, 3);
    let clear = |table: &Table| table.iter().for_each(|row| table.remove(row.key().unwrap()).unwrap());

    clear(&store.parts);
    store.check_whole(3, &roots).unwrap();
    assert_eq!(store.parts.len().unwrap(), 4);
    let first = Listing { hash: B256::ZERO, chain: chain(), slot: 3, frame: u32::MAX, rank: u32::MAX };
    assert!(store.listings(Address::ZERO, &first, 9).unwrap().is_empty());

    clear(&store.versions);
    assert!(matches!(store.check_whole(3, &roots), Err(Error::Incomplete(0))));
}

#[test]
fn a_store_that_has_lost_older_headers_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path()).unwrap();
    let roots = fill(&store, 3);
    store.headers.remove(Slot::to_be_bytes(2)).unwrap();
    assert!(matches!(store.check_whole(3, &roots), Err(Error::Incomplete(2))));
}

#[test]
fn rows_that_are_ahead_of_a_lost_state_admit_no_other_history() {
    let dir = tempfile::tempdir().unwrap();
    fill(&open(dir.path()).unwrap(), 3);
    fs::remove_dir_all(dir.path().join("state")).unwrap();
    let other = FinalHeader { record: RecordHeader::genesis(&Params::default()).into(), roots: None };
    assert!(matches!(open(dir.path()).unwrap().write(&other, Vec::new()), Err(Error::OtherHistory(0))));
}

#[test]
fn it_opens_after_a_kill_that_left_a_database_half_made() {
    for folder in ["blocks", "blocks.new"] {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir_all(dir.path().join(folder).join("keyspaces")).unwrap();
        fs::write(dir.path().join(folder).join("0.jnl"), []).unwrap();
        open(dir.path()).unwrap();
    }
}

/// In it `0xf0…` passed on to `0xa1…` the one wei that it was paid by a contract's constructor.
#[test]
fn a_store_of_version_1_gets_the_parties_that_it_lacked() {
    let dir = tempfile::tempdir().unwrap();
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/src/store/0.5.0.tar.gz");
    assert!(
        std::process::Command::new("tar")
            .arg("-xzf")
            .arg(fixture)
            .current_dir(&dir)
            .status()
            .unwrap()
            .success()
    );
    let newest =
        Listing { hash: B256::ZERO, chain: chain(), slot: Slot::MAX, frame: u32::MAX, rank: u32::MAX };
    let listed = |store: &Store| {
        [0xf0, 0xa1].map(|byte| store.listings(Address::repeat_byte(byte), &newest, 9).unwrap())
    };

    let store = Arc::new(open(dir.path()).unwrap());
    let [forwarder, payee] = listed(&store);
    assert_eq!((forwarder.len(), payee.len()), (0, 1));
    drop(crate::Follower::resume(store, || Err(Error::Version)).unwrap());

    let store = open(dir.path()).unwrap();
    assert!(!store.has_short_lists);
    assert_eq!(
        listed(&store).map(|list| Vec::from_iter(list.iter().map(|it| it.hash))),
        [[payee[0].hash]; 2]
    );
}
