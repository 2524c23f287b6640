//! A slot whose every frame ends in the heaviest transaction that it may.

use super::*;
use alloy_primitives::{B256, U256};
use flotilla_machine::MemoryState;
use flotilla_protocol::{Batch, Chain, Changes, Key, TX_GAS_CAP, Value};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::collections::VecDeque;

const CHAIN: Chain = Chain::new(1).unwrap();
const SLOT: Duration = Duration::from_millis(2_500);

/// A budget with its meter.
struct Metered(Budget, Meter);

impl Metered {
    fn new(budget: Budget) -> Self {
        Self(budget, Meter::default())
    }

    fn spend(&mut self, batch: &Batch, load: Load, state: &MemoryState) {
        self.0.spend(self.1.measure(batch, load, state));
    }
}

impl std::ops::Deref for Metered {
    type Target = Budget;

    fn deref(&self) -> &Budget {
        &self.0
    }
}

fn empty_slot() -> (Params, Metered, RecordHeader) {
    let params = Params { slot_ms: SLOT.as_millis() as u64, ..Params::default() };
    let committed = RecordHeader::genesis(&params);
    (params, Metered::new(Budget::after(&committed)), committed)
}

/// Reads the contracts with these numbers, each a mebibyte long.
fn reading(numbers: impl Iterator<Item = u64>, state: &mut MemoryState) -> Batch {
    static CODE: [u8; 1 << 20] = [0; _];
    let reads =
        Vec::from_iter(numbers.map(|number| Key::Code(B256::left_padding_from(&number.to_be_bytes()))));
    reads.iter().for_each(|key| state.set(CHAIN, *key, Value::Code((&CODE).into())));
    Batch { changes: [(CHAIN, Changes { reads, writes: Vec::new() })].into(), ..Batch::default() }
}

#[test]
fn no_run_of_frames_exceeds_a_budget_however_late_the_log_commits_them() {
    for seed in 0..200 {
        let (rng, mut state) = (&mut StdRng::seed_from_u64(seed), MemoryState::default());
        let (params, mut budget, mut committed) = empty_slot();
        let (compresses, reads_code, lag) = (seed % 2 == 0, seed % 3 == 0, rng.random_range(0..8));
        let (mut in_flight, mut total, mut block, mut code) = (VecDeque::new(), 0, 0, 0);
        for until_seal in (0..=500).rev().map(|step| SLOT * step / 500) {
            if let Some(Limits { load: room, .. }) = budget.limits(&params, &committed, until_seal) {
                let mut near = |most: u64| rng.random_range(most / 2..=most);
                let last = if compresses { MAX_TX_WEIGHT } else { MAX_TX_CHAIN_WEIGHT };
                let weight = near(room.weight + last);
                let mib = if reads_code { near(room.code_bytes + MAX_TX_CODE_BYTES) >> 20 } else { 0 };
                let batch = reading(code..code + mib, &mut state);
                budget.spend(&batch, Load { weight, code_bytes: mib << 20 }, &state);
                let bytes = if compresses { 100 } else { weight::most_bytes(weight) };
                (total, block, code) = (total + weight, block + bytes, code + mib);
                in_flight.push_back(bytes);
            }
            if rng.random_range(0..=lag) == 0
                && let Some(bytes) = in_flight.pop_front()
            {
                committed.frames += 1;
                committed.blocks[0].bytes += bytes;
            }
        }
        let used = [(total, MAX_SLOT_WEIGHT), (block, MAX_BLOCK_BYTES), (code << 20, MAX_SLOT_CODE_BYTES)];
        assert!(used.iter().all(|(used, most)| used <= most), "seed {seed}: {used:?}");
        // The slowest log here commits too few frames for half of the slot's weight.
        assert!(
            used.iter().any(|(used, most)| *used > (most / 2).min(1 << 30)),
            "seed {seed} was held back: {used:?}"
        );
    }
}

/// Fills a slot with frames that each end in the heaviest transaction. `frame` is given each one's weight before that.
fn fill(mut frame: impl FnMut(u64, &mut RecordHeader) -> Batch) -> u64 {
    let ((params, mut budget, mut committed), mut total) = (empty_slot(), 0);
    while let Some(Limits { load, .. }) = budget.limits(&params, &committed, Duration::ZERO) {
        let (batch, weight) = (frame(load.weight, &mut committed), load.weight + MAX_TX_CHAIN_WEIGHT);
        budget.spend(&batch, Load { weight, code_bytes: 0 }, &MemoryState::default());
        committed.frames += 1;
        total += weight;
    }
    total
}

fn listing(numbers: impl Iterator<Item = u64>) -> Batch {
    let reads = numbers.map(|number| Key::Storage(Default::default(), U256::from(number))).collect();
    Batch { changes: [(CHAIN, Changes { reads, writes: Vec::new() })].into(), ..Batch::default() }
}

#[test]
fn a_slot_that_is_full_of_keys_fits_a_verifier() {
    for distinct in [u64::MAX, 1_000_000] {
        let (mut frames, mut listings) = (0, 0);
        fill(|weight, _| {
            let numbers = listings..listings + weight / weight::KEY + MAX_TX_KEYS;
            (frames, listings) = (frames + 1, numbers.end);
            listing(numbers.map(|number| number % distinct))
        });
        let footprint = weight::footprint(frames * PARTS, listings, listings.min(distinct), 0);
        let least = if listings < distinct { 4 << 30 } else { 3 << 30 };
        assert!((least..=5 << 30).contains(&footprint), "{listings} listings take {} MiB", footprint >> 20);
    }
}

/// Like those of `tidewater.toml`, each weighs 3,100, is stored in 400 bytes, and lists three new keys and three busy ones.
#[test]
fn a_slot_holds_a_million_ordinary_transactions() {
    let (params, mut budget, mut committed) = empty_slot();
    for frame in 1..=1_000 {
        let room = budget.limits(&params, &committed, SLOT - SLOT * frame / 1_000).unwrap().load;
        let (new, load) = (u64::from(frame) * 3_000.., Load { weight: 3_100_000, code_bytes: 0 });
        assert!(room.weight >= load.weight, "frame {frame} does not fit");
        let batch = listing((0..3_000).chain(new.take(3_000)));
        budget.spend(&batch, load, &MemoryState::default());
        committed.frames += 1;
        committed.blocks[frame as usize % 3].bytes += 400_000;
    }
}

#[test]
fn so_does_one_that_stores_much_on_every_chain() {
    let mut stored = 0;
    fill(|weight, committed| {
        let (bytes, chain) =
            (weight::most_bytes(weight + MAX_TX_CHAIN_WEIGHT), committed.frames as usize % 64);
        committed.blocks[chain].bytes += bytes;
        stored += bytes;
        Batch::default()
    });
    assert!((256 << 20..=512 << 20).contains(&stored), "it stores {} MiB", stored >> 20);
}

#[test]
fn a_burst_takes_half_of_a_slot_and_then_short_transactions_go_first() {
    let (params, mut budget, mut committed) = empty_slot();
    let limits = |budget: &Budget, committed: &_, until_seal| budget.limits(&params, committed, until_seal);
    assert_eq!(limits(&budget, &committed, SLOT).unwrap().transaction_gas, u64::MAX);
    while let Some(Limits { load, .. }) = limits(&budget, &committed, SLOT) {
        budget.spend(&Batch::default(), load, &MemoryState::default());
        committed.frames += 1;
    }
    assert!(budget.load.weight <= MAX_SLOT_WEIGHT / 2);
    let gas_after = |budget: &Budget, millis| {
        limits(budget, &committed, SLOT - Duration::from_millis(millis)).map(|limits| limits.transaction_gas)
    };
    assert_eq!([1, 200].map(|millis| gas_after(&budget, millis)), [Some(LIGHT_GAS), Some(u64::MAX)]);
    budget.0.next_slot(None);
    assert_eq!(gas_after(&budget, 0), Some(u64::MAX));
}

#[test]
fn code_that_every_frame_runs_counts_once_a_slot() {
    let ((_, mut budget, _), mut state) = (empty_slot(), MemoryState::default());
    for _ in 0..1_000 {
        budget.spend(&reading(0..8, &mut state), Load { weight: 0, code_bytes: 8 << 20 }, &state);
    }
    assert_eq!(budget.load.code_bytes, 8 << 20);
}

#[test]
fn a_successor_assumes_the_worst_of_its_predecessors_frames() {
    let (params, _, mut committed) = empty_slot();
    let is_ample = |gas_used| {
        (committed.frames, committed.blocks[0].totals.gas_used) = (3, gas_used);
        Budget::after(&committed).is_ample(&params, &committed)
    };
    assert_eq!([63_000, TX_GAS_CAP].map(is_ample), [true, false]);
}

#[test]
fn new_transactions_leave_a_redo_the_code_that_it_owes_and_take_the_rest() {
    for (owed_mib, asks) in [(0, TX_GAS_CAP), (29, 1_500_000), (150, TX_GAS_CAP), (191, 50_000)] {
        let ((params, mut budget, committed), mut state) = (empty_slot(), MemoryState::default());
        let (owes, mut read) = (Reserve { code_bytes: owed_mib << 20, ..Reserve::default() }, 0);
        let mut spend = |budget: &mut Metered, mib| {
            let batch = reading(read..read + mib, &mut state);
            budget.spend(&batch, Load { weight: 0, code_bytes: mib << 20 }, &state);
            read += mib;
        };
        let beside = |budget: &Budget| budget.limits_beside_redo(&params, &committed, owes, asks);
        assert!(beside(&budget).unwrap().transaction_gas > 2 * LIGHT_GAS, "{owed_mib}");
        while let Some(Limits { load, transaction_gas, .. }) = beside(&budget) {
            let last = transaction_gas.saturating_mul(MAX_CODE_BYTES_PER_GAS).min(MAX_TX_CODE_BYTES);
            spend(&mut budget, (load.code_bytes + last) >> 20);
        }
        spend(&mut budget, owed_mib);
        assert!(
            budget.limits(&params, &committed, Duration::ZERO).unwrap().transaction_gas >= asks,
            "{owed_mib}"
        );
    }
}

#[test]
#[should_panic(expected = "N625:")]
fn known_n625_sends_pass_the_redo_of_a_slot_that_used_over_half_of_its_bytes() {
    let (params, budget, committed) = empty_slot();
    let owes = Reserve { slot_bytes: MAX_SLOT_BYTES * 3 / 4, ..Reserve::default() };
    assert!(budget.limits_beside_redo(&params, &committed, owes, 0).is_some(), "N625: there is no room");
}

#[test]
fn takeovers_in_a_redo_keep_a_slot_within_its_weight() {
    let ((params, _, mut committed), mut weight) = (empty_slot(), 0);
    for _ in 0..4 {
        let mut budget = Metered::new(Budget::in_redo(&committed));
        budget.0.inherit((committed.slot(), weight));
        while let Some(Limits { load, .. }) =
            budget.limits_beside_redo(&params, &committed, Reserve::default(), 0)
        {
            budget.spend(&Batch::default(), load, &MemoryState::default());
            committed.frames += 1;
            weight += load.weight;
        }
    }
    assert!(weight <= MAX_SLOT_WEIGHT, "it weighs {} MiB", weight >> 20);
}

/// A worker's limits come from the room at its offer, and from what the frames since then said at their commits.
#[test]
fn frames_that_are_not_yet_metered_leave_no_more_room_than_they_will() {
    for seed in 0..20 {
        let (rng, mut state) = (&mut StdRng::seed_from_u64(seed), MemoryState::default());
        let ((params, mut budget, committed), mut spent) = (empty_slot(), Spent::default());
        let (at_offer, mut next) = (budget.room(&params, &committed, SLOT), 0);
        while let Some(early) = at_offer.after(spent).limits() {
            let exact = budget.limits(&params, &committed, SLOT).unwrap();
            assert!(early.load.weight <= exact.load.weight && early.load.code_bytes <= exact.load.code_bytes);
            assert!(early.transaction_gas <= exact.transaction_gas && early.gas <= exact.gas);
            let (weight, mib) = (rng.random_range(0..=early.load.weight), rng.random_range(0..=seed));
            let (load, keys) = (Load { weight, code_bytes: mib << 20 }, weight / weight::KEY);
            let batch =
                if mib > 0 { reading(next..next + mib, &mut state) } else { listing(next..next + keys) };
            budget.spend(&batch, load, &state);
            (spent, next) = (spent.and_frame(0, load, 0), next + keys + mib);
        }
    }
}
