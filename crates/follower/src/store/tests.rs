use super::*;
use flotilla_protocol::Params;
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
