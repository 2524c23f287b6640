//! Checks the view against a model that keeps a whole copy of the state at every frame boundary.

use alloy_primitives::{Address, U256};
use flotilla_protocol::{Account, Chain, Changes, Key, Slot, StateReader, Value};
use flotilla_view::{ChainKey, Fetched, Gone, Point, View};
use proptest::prelude::*;
use std::sync::atomic::{AtomicU64, Ordering};

const KEYS: usize = 12;
type State = [u64; KEYS];

fn key(number: usize) -> ChainKey {
    let chain = Chain::new(1 + number as u8 % 2).unwrap();
    (chain, Key::Storage(Address::ZERO, U256::from(number / 2)))
}

fn word(number: u64) -> Value {
    Value::word(U256::from(number))
}

fn write(view: &mut View, writes: impl IntoIterator<Item = (usize, u64)>) {
    let change = |(number, value)| {
        let (chain, key) = key(number);
        (chain, Changes { reads: Vec::new(), writes: vec![(key, word(value))] })
    };
    let changes: Vec<_> = writes.into_iter().map(change).collect();
    view.apply(changes.iter().map(|(chain, changes)| (*chain, changes)));
}

fn answer(slot: Slot, number: usize, value: u64) -> Fetched {
    Fetched { slot, keys: vec![key(number)], values: vec![word(value)] }
}

fn read(state: &impl StateReader, number: usize) -> Option<Value> {
    let (chain, key) = key(number);
    state.get(chain, &key)
}

/// Fetches enough other keys for the clock hand to go round several times.
fn churn(view: &mut View, round: usize) {
    for batch in 0..64 {
        let keys: Vec<_> = (0..256).map(|n| key(1_000 + (round * 64 + batch) * 256 + n)).collect();
        view.install(Fetched { slot: view.final_slot(), values: vec![word(1); keys.len()], keys }).unwrap();
    }
}

#[derive(Clone, Debug)]
enum Step {
    Frame(Vec<usize>),
    Seal,
    Finalize,
    Release,
    Rewind(prop::sample::Index),
    /// A shard's answer for any slot that is final or will be, however early or late it comes.
    Answer(usize, prop::sample::Index),
    Churn,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        6 => prop::collection::btree_set(0..KEYS, 0..4).prop_map(|keys| Step::Frame(keys.into_iter().collect())),
        4 => Just(Step::Seal),
        3 => Just(Step::Finalize),
        2 => Just(Step::Release),
        2 => any::<prop::sample::Index>().prop_map(Step::Rewind),
        6 => (0..KEYS, any::<prop::sample::Index>()).prop_map(|(key, slot)| Step::Answer(key, slot)),
        1 => Just(Step::Churn),
    ]
}

struct Model {
    view: View,
    /// Every boundary on the current branch, oldest first.
    points: Vec<(Point, State)>,
    abandoned: Vec<Point>,
    writes: u64,
}

impl Model {
    fn end_of(&self, slot: Slot) -> State {
        self.points.iter().find(|(point, _)| point.slot() == slot + 1).unwrap().1
    }

    fn take(&mut self, step: Step, round: usize) {
        let mut state = self.points.last().unwrap().1;
        let (open, final_slot) = (self.view.head().slot(), self.view.final_slot());
        match step {
            Step::Frame(keys) => {
                self.writes += 1;
                keys.iter().for_each(|number| state[*number] = self.writes);
                write(&mut self.view, keys.into_iter().map(|number| (number, self.writes)));
                self.points.push((self.view.head(), state));
            }
            Step::Seal => {
                self.view.seal();
                self.points.push((self.view.head(), state));
            }
            Step::Finalize => self.view.finalize((final_slot + 1).min(open - 1)),
            Step::Release => self.view.release(final_slot),
            Step::Rewind(index) => {
                let place = index.index(self.points.len());
                let to = self.points[place].0;
                assert_eq!(self.view.rewind(to).is_ok(), to.slot() > final_slot);
                if to.slot() > final_slot {
                    let dropped = self.points.split_off(place + 1).into_iter().map(|(point, _)| point);
                    // The start of a slot with no frames before it may come back, with the same state.
                    self.abandoned.extend(dropped.filter(|point| point.frames() > 0));
                }
            }
            Step::Answer(number, slot) => {
                let slot = slot.index(open as usize) as Slot;
                let taken = self.view.install(answer(slot, number, self.end_of(slot)[number])).is_ok();
                assert_eq!(taken, (self.view.horizon()..=final_slot).contains(&slot));
                assert!(!taken || read(&self.view, number).is_some());
            }
            Step::Churn => churn(&mut self.view, round),
        }
    }

    fn check(&self) {
        let at_horizon = self.end_of(self.view.horizon());
        for (point, state) in &self.points {
            let Ok(at) = self.view.at(*point) else {
                assert!(point.slot() <= self.view.horizon());
                continue;
            };
            for number in 0..KEYS {
                match read(&at, number) {
                    Some(value) => assert_eq!(value, word(state[number])),
                    None => {
                        // A miss must be one that a shard can fill, at any slot that it may be asked for.
                        assert_eq!(state[number], at_horizon[number]);
                        let mut window = self.view.window(*point).unwrap();
                        assert!(window.all(|slot| self.end_of(slot)[number] == state[number]));
                    }
                }
            }
        }
        assert!(self.abandoned.iter().all(|point| self.view.at(*point).is_err()));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn every_held_point_reads_as_the_model_does(steps in prop::collection::vec(step(), 1..120), cache_mib in 0..2u64) {
        let view = View::new(cache_mib * 64);
        let genesis = std::array::from_fn(|number| 1_000_000 * (number as u64 % 3));
        let mut model = Model { points: vec![(view.head(), genesis)], view, abandoned: Vec::new(), writes: 0 };
        for (round, step) in steps.into_iter().enumerate() {
            model.take(step, round);
            model.check();
        }
    }
}

fn seal_and_finalize(view: &mut View, slots: u64) {
    (0..slots).for_each(|_| view.seal());
    view.finalize(view.head().slot() - 1);
}

#[test]
fn a_late_answer_cannot_undo_a_write_that_was_evicted_meanwhile() {
    let mut view = View::new(0);
    let asked_at_genesis = answer(0, 0, 7);
    write(&mut view, [(0, 8)]);
    seal_and_finalize(&mut view, 3);
    view.release(3);
    churn(&mut view, 0);
    assert_eq!(read(&view, 0), None);

    assert_eq!(view.install(asked_at_genesis), Err(vec![key(0)]));
    assert_eq!(read(&view, 0), None);
}

#[test]
fn large_batches_lose_no_key() {
    let mut view = View::new(64);
    let (keys, values) = (0..6_000).map(|number| (key(number), word(1))).unzip();
    write(&mut view, (4_000..8_000).map(|number| (number, 2)));
    view.install(Fetched { slot: 0, keys, values }).unwrap();

    assert_eq!(view.keys(), 8_000);
    let genesis = view.at(view.end_of(0).unwrap()).unwrap();
    for number in 0..8_000 {
        assert_eq!(read(&view, number), Some(word(if number < 4_000 { 1 } else { 2 })));
        assert_eq!(read(&genesis, number), (number < 6_000).then(|| word(1)));
    }
}

#[test]
fn an_answer_from_a_shard_that_is_ahead_is_not_installed() {
    let mut view = View::new(1);
    view.seal();
    assert_eq!(view.install(answer(1, 0, 7)), Err(vec![key(0)]));
    assert_eq!(read(&view, 0), None);
}

#[test]
fn a_written_key_stays_until_shards_can_serve_it() {
    let mut view = View::new(0);
    write(&mut view, [(0, 8)]);
    seal_and_finalize(&mut view, 6);
    view.release(0);
    churn(&mut view, 0);
    assert_eq!(read(&view, 0), Some(word(8)));
}

#[test]
fn the_cache_keeps_near_its_budget_and_keeps_what_is_read() {
    let mut view = View::new(16);
    view.install(answer(0, 0, 7)).unwrap();
    for round in 0..64 {
        churn(&mut view, round);
        assert!(view.cached_bytes() < 32 << 20, "{} bytes", view.cached_bytes());
        if round > 8 {
            assert_eq!(read(&view, 0), Some(word(7)));
        } else {
            view.install(answer(0, 0, 7)).unwrap();
        }
    }
    assert!(view.keys() < 128 * 1024);
}

#[test]
fn restarting_keeps_the_cache_only_if_no_slot_was_missed() {
    let mut view = View::new(1);
    view.install(answer(0, 0, 7)).unwrap();
    write(&mut view, [(0, 8)]);
    let abandoned = view.head();
    view.restart(0);
    assert_eq!(read(&view, 0), Some(word(7)));
    assert_eq!(view.window(abandoned), Err(Gone));

    view.restart(5);
    assert_eq!(read(&view, 0), None);
    assert_eq!(view.window(view.head()), Ok(5..=5));
}

#[test]
fn a_key_with_thousands_of_versions_reads_right_at_each_across_a_rewind_and_a_release() {
    let mut view = View::new(1);
    let mut points = Vec::new();
    let extend = |view: &mut View, points: &mut Vec<(Point, u64)>, values: std::ops::Range<u64>| {
        for value in values {
            write(view, [(0, value)]);
            (0..value % 3).for_each(|_| write(view, [(1, value)]));
            points.push((view.head(), value));
            if value % 500 == 0 {
                view.seal();
            }
        }
    };
    extend(&mut view, &mut points, 1..3_000);
    points.truncate(2_222);
    view.rewind(points[2_221].0).unwrap();
    view.finalize(3);
    view.release(3);
    extend(&mut view, &mut points, 5_001..7_000);

    for (point, value) in points {
        let found = view.at(point).map(|at| read(&at, 0));
        assert_eq!(found, if value > 1_000 { Ok(Some(word(value))) } else { Err(Gone) });
    }
}

#[test]
fn a_view_that_hears_from_no_shard_lets_old_writes_go() {
    let mut view = View::new(0);
    let mut keys_after = |slots: std::ops::Range<usize>| {
        for slot in slots {
            write(&mut view, (slot * 500..(slot + 1) * 500).map(|number| (number, 1)));
            seal_and_finalize(&mut view, 1);
        }
        view.keys()
    };
    let (earlier, later) = (keys_after(0..200), keys_after(200..600));
    assert!(later < earlier * 3 / 2, "{earlier} keys grew to {later}");
    assert_eq!(view.window(view.head()), Ok(600 - 32..=600));
    assert_eq!((read(&view, 0), read(&view, 568 * 500)), (None, Some(word(1))));
}

#[test]
fn a_census_follows_writes_evictions_and_a_restart() {
    let mut view = View::new(0);
    let census = view.census();
    write(&mut view, (0..5_000).map(|number| (number, 1)));
    assert_eq!(census.missing(&[key(4_999), key(5_000), key(0), key(5_000)]), [key(5_000)]);

    seal_and_finalize(&mut view, 3);
    view.release(3);
    churn(&mut view, 0);
    assert_eq!(census.missing(&[key(0)]), [key(0)]);

    write(&mut view, [(0, 2)]);
    view.forget(3);
    write(&mut view, [(1, 2)]);
    assert_eq!(census.missing(&[key(0), key(1)]), [key(0)]);
}

#[test]
fn removing_their_neighbours_loses_no_pinned_key() {
    const PINNED: std::ops::Range<usize> = 10_000_000..10_020_000;
    let mut view = View::new(0);
    write(&mut view, PINNED.map(|number| (number, number as u64)));
    let kept = view.head();
    for round in 0..8 {
        write(&mut view, (PINNED.start..PINNED.end + 30_000).step_by(3).map(|number| (number, 1)));
        churn(&mut view, round);
        view.rewind(kept).unwrap();
        assert!(PINNED.clone().all(|number| read(&view, number) == Some(word(number as u64))));
        assert_eq!(read(&view, PINNED.end + 1), None);
    }
    assert!(view.keys() < PINNED.len() + 8 * 16_384 / 2, "{} keys", view.keys());
}

#[test]
fn every_kind_of_value_comes_back_as_it_went_in() {
    let wallet = Account { nonce: 3, balance: U256::MAX, code_hash: None };
    let contract = Account { code_hash: Some(U256::MAX.into()), ..wallet };
    let values = [
        Value::Absent,
        word(9),
        Value::Account(wallet),
        Value::Account(contract),
        Value::Code(vec![7; 900].into()),
    ];
    let (mut view, (chain, key)) = (View::new(1), key(0));
    let points = values.clone().map(|value| {
        view.apply([(chain, &Changes { reads: Vec::new(), writes: vec![(key, value)] })]);
        view.head()
    });
    assert_eq!(points.map(|point| read(&view.at(point).unwrap(), 0).unwrap()), values);

    assert_eq!(view.cached_bytes(), 0);
    seal_and_finalize(&mut view, 3);
    view.release(3);
    assert!(view.cached_bytes() > 900);
}

/// One thread writes frames, while another's fetches grow the index, move its words and give cells to other keys.
#[test]
fn reads_beside_writes_and_evictions_are_whole_and_miss_no_pinned_key() {
    const PINNED: std::ops::Range<usize> = 10_000_000..10_000_200;
    const FRAMES: u64 = 400;
    let value =
        |number: usize, frame: u64| Value::word(U256::from_limbs([frame, frame, frame, number as u64]));
    let mut view = View::new(0);
    let (writer, written) = (view.writer(), AtomicU64::new(0));
    let write = |frame| {
        let writes = Vec::from_iter(PINNED.map(|number| (key(number), value(number, frame))));
        _ = writer.write(writes.iter().map(|((chain, key), value)| (*chain, key, value)));
        written.store(frame, Ordering::Release);
    };
    write(0);
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| (1..=FRAMES).for_each(write));
        let reading = scope.spawn(|| {
            for number in PINNED.cycle().take_while(|_| written.load(Ordering::Acquire) < FRAMES) {
                let (least, found) = (written.load(Ordering::Acquire), read(&writer, number).unwrap());
                let frame = found.as_word().as_limbs()[0];
                assert!(frame >= least && found == value(number, frame), "{found:?} after frame {least}");
                assert!(read(&writer, number % 5_000).is_none_or(|found| found == value(number % 5_000, 1)));
            }
        });
        for first in (0..5_000).step_by(500).cycle().take_while(|_| !writing.is_finished()) {
            let (keys, values) = (first..first + 500).map(|number| (key(number), value(number, 1))).unzip();
            view.install(Fetched { slot: 0, keys, values }).unwrap();
        }
        reading.join().unwrap();
    });
}
