//! Random histories, against a state that is all in memory.

use super::*;
use alloy_primitives::{Address, U256};
use flotilla_chain::{leaves, snapshot_folder};
use flotilla_protocol::{
    Changes, Part as BlockPart, RecordHeader, Value, codec,
    genesis::{ImportedLeaves, Unreadable},
};
use flotilla_trie::{MemoryState, prefix};
use flotilla_verifier::RootPair;
use object_store::memory::InMemory;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::runtime::Runtime;

const CHAIN: Chain = Chain::new(1).unwrap();
const WHOLE: Shard = Shard { chain: CHAIN, bits: 0, index: 0 };
const CONTRACT: Address = Address::repeat_byte(7);
const SLOTS: Slot = 12;

fn key(number: u64) -> Key {
    Key::Storage(CONTRACT, U256::from(number))
}

/// So many keys. The odd ones are imported, and the rest are in two chunks.
struct Start(u64);

impl Start {
    fn keys(&self, remainder: u64, of: u64) -> impl Iterator<Item = (Key, Value)> {
        let numbers = (0..self.0).filter(move |number| number % of == remainder);
        numbers.map(|number| (key(number), Value::word(U256::from(number + 1))))
    }
}

impl GenesisState for Start {
    fn chunks(&self, _: Chain) -> usize {
        2
    }

    fn produce(&self, _: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
        self.keys(2 * chunk as u64, 4).for_each(|(key, value)| sink(key, value));
    }

    fn imported(&self, shard: Shard) -> Result<Option<ImportedLeaves>, Unreadable> {
        let state = MemoryState::from_iter(self.keys(1, 2));
        let piece = leaves::encode(state.leaves().filter(|leaf| shard.contains(leaf.path)));
        Ok(Some(ImportedLeaves { count: 0, bytes: 0, pieces: Box::new([Ok(piece.into())].into_iter()) }))
    }
}

struct World {
    runtime: Runtime,
    past: Past,
    /// By slot.
    headers: Vec<Arc<RecordHeader>>,
    states: Vec<MemoryState>,
    accesses: Vec<Accesses>,
}

impl World {
    fn new(seed: u64, keys: u64, part_bytes: u64) -> Self {
        let (runtime, params) = (Runtime::new().unwrap(), Params { chains: 1, ..Params::default() });
        let archive = Archive::new(Arc::new(InMemory::new()), "".into(), &params);
        let (headers, states) =
            (vec![RecordHeader::genesis(&params).into()], vec![Start(keys).keys(0, 1).collect()]);
        let past =
            Past::new(archive, params, Arc::new(Start(keys)), std::env::temp_dir(), runtime.handle().clone());
        let mut world = Self {
            runtime,
            past: Past { part_bytes, ..past },
            headers,
            states,
            accesses: vec![Accesses::default()],
        };
        let mut random = StdRng::seed_from_u64(seed);
        for _ in 0..SLOTS {
            let mut changes = Changes::default();
            let count = random.random_range(0..3) * random.random_range(0..20);
            for number in BTreeSet::from_iter((0..count).map(|_| random.random_range(0..keys + 5))) {
                match random.random_range(0..4u64) {
                    3 => changes.reads.push(key(number)),
                    word => changes.writes.push((key(number), Value::word(U256::from(word)))),
                }
            }
            world.add(changes);
        }
        world
    }

    fn add(&mut self, changes: Changes) {
        let mut header =
            RecordHeader { frames: 1, ..RecordHeader::empty(self.headers.last().unwrap().child(0, 0), 1) };
        let (accesses, mut parts) = (Accesses::new([&changes]), Vec::new());
        if !changes.is_empty() {
            let (info, part) = BlockPart { changes, ..BlockPart::new(CHAIN, 0) }.encode();
            header.blocks[0].add(&info);
            parts.push(part);
        }
        let (header, mut state) = (Arc::new(header), self.states.last().unwrap().clone());
        state.apply(&accesses);
        let info = SlotInfo { header: header.clone(), roots: None, is_final: true };
        let record = Record { header: header.clone(), blocks: [(CHAIN, parts)].into() };
        self.runtime.block_on(self.past.archive.write(info, record)).unwrap();
        self.headers.push(header);
        self.states.push(state);
        self.accesses.push(accesses);
    }

    fn put(&self, start_of_name: &str, bytes: Vec<u8>) -> B256 {
        let hash = codec::hash_bytes(&bytes);
        self.runtime
            .block_on(self.past.archive.put_object(&format!("{start_of_name}{hash:x}"), bytes.into()))
            .unwrap();
        hash
    }

    /// Of four slices, in the format that chain nodes write. Gives the names of its objects.
    fn snapshot(&self, shard: Shard, slot: Slot, state: &MemoryState) -> Vec<String> {
        let slice = |number| {
            let is_in = |path: &B256| shard.contains(path) && prefix(path, shard.bits + 2) % 4 == number;
            vec![self.put("state/", leaves::encode(state.leaves().filter(|leaf| is_in(leaf.path))))]
        };
        let (objects, no_index) = (Vec::from_iter((0..4).map(slice)), (0u64, [0u8; 2]));
        let name =
            format!("{}/{slot:012}-0-{:x}-", snapshot_folder(shard), self.headers[slot as usize].hash());
        self.put(&name, codec::encode(&(slot, (0u64, 1u64 << 12), no_index, (shard, 2u8), &objects, false)));
        objects.concat().iter().map(|hash| format!("state/{hash:x}")).collect()
    }

    fn delete(&self, name: &str) {
        self.runtime.block_on(self.past.archive.delete_object(name)).unwrap();
    }

    fn roots(&self, slot: Slot, bits: u8) -> ChainRoots {
        let state = &self.states[slot as usize];
        let shards = Shard::all(CHAIN, bits).map(|shard| state.shard_root(shard)).collect();
        ChainRoots { before: B256::ZERO, after: state.root(), shards }
    }

    /// All that it gives from slot `first` on.
    fn assert_right(&self, first: Slot) {
        let ends = RootPair { before: self.roots(first - 1, 0).after, after: self.roots(SLOTS, 0).after };
        let rebuilt = self.past.witnesses(first..=SLOTS, &[ends]).unwrap();
        for slot in first..=SLOTS {
            let (given, before) = (&rebuilt.of(slot).unwrap()[&CHAIN], &self.states[slot as usize - 1]);
            for (shard, given) in Shard::all(CHAIN, given.len().ilog2() as u8).zip(given) {
                assert_eq!(
                    *given,
                    before.witness(shard, &self.accesses[slot as usize]),
                    "{shard} in slot {slot}"
                );
            }
        }
        let (state, mut words) = (&self.states[first as usize], self.past.words(CHAIN, CONTRACT, first));
        for number in 0..8 {
            let (bits, accesses) = (number as u8 % 4, Accesses::reading(&[key(number)]));
            let proof = self.past.prove(CHAIN, first, &self.roots(first, bits), key(number)).unwrap();
            assert_eq!(
                proof,
                Vec::from_iter(Shard::all(CHAIN, bits).map(|shard| state.witness(shard, &accesses)))
            );
            let word =
                words.get(U256::from(number)).unwrap().unwrap_or(self.states[0].get(&key(number)).as_word());
            assert_eq!(word, state.get(&key(number)).as_word());
        }
        let keys = Vec::from_iter((0..320).map(key));
        assert_eq!(
            self.past.values(CHAIN, first, &keys).unwrap(),
            Vec::from_iter(keys.iter().map(|it| state.get(it)))
        );
    }
}

#[test]
fn witnesses_and_proofs_equal_those_of_a_whole_state_however_it_is_cut() {
    for (seed, (keys, part_bytes)) in (0..).zip([(2, 1 << 30), (3, 16), (9, 1), (300, 1 << 30), (300, 1_000)])
    {
        let world = World::new(seed, keys, part_bytes);
        assert_eq!(
            genesis_roots(&Start(keys), &world.past.params, &world.past.scratch).unwrap(),
            [world.states[0].root()]
        );
        world.assert_right(1);
        // The chain was split, and only some of its new shards have snapshots, of several slots.
        for (bits, index, slot) in [(0, 0, 2), (1, 0, 4), (2, 1, 6), (2, 3, 7), (1, 1, 11)] {
            world.snapshot(Shard { chain: CHAIN, bits, index }, slot, &world.states[slot as usize]);
        }
        [2, 3, 8, 12].into_iter().for_each(|first| world.assert_right(first));
    }
}

#[test]
fn a_snapshot_needs_neither_genesis_nor_earlier_records_and_a_bad_one_is_passed_over() {
    let mut world = World::new(9, 300, 1_000);
    world.past.source = Box::new(Arc::new(Start(0)));
    let oldest = world.snapshot(WHOLE, 3, &world.states[3]);
    (1..=3).for_each(|slot| world.runtime.block_on(world.past.archive.set_aside(slot)).unwrap());
    let lost = world.snapshot(WHOLE, 7, &world.states[7]).into_iter().find(|name| !oldest.contains(name));
    world.delete(&lost.unwrap());
    world.assert_right(9);

    // One that is whole, but false.
    world.snapshot(WHOLE, 8, &Start(299).keys(0, 1).collect());
    let prove = || world.past.prove(CHAIN, 9, &world.roots(9, 0), key(1));
    assert_eq!(prove().unwrap(), [world.states[9].witness(WHOLE, &Accesses::reading(&[key(1)]))]);

    world.runtime.block_on(world.past.archive.set_aside(5)).unwrap();
    assert!(matches!(prove(), Err(Error::Store(cause)) if cause.is_not_found()));
}

#[test]
fn genesis_has_roots_and_proofs_without_a_record() {
    let world = World::new(11, 30, 1_000);
    let (roots, state) = (world.past.roots(0).unwrap().unwrap(), &world.states[0]);
    assert_eq!(roots[0].after, state.root());
    let proof = world.past.prove(CHAIN, 0, &roots[0], key(1)).unwrap();
    assert_eq!(proof, [state.witness(WHOLE, &Accesses::reading(&[key(1)]))]);
}

#[test]
fn a_state_that_lacks_its_root_gives_no_witness() {
    let mut world = World::new(10, 300, 1_000);
    let ends = RootPair { before: world.roots(4, 0).after, after: B256::repeat_byte(1) };
    assert!(matches!(world.past.witnesses(5..=9, &[ends]), Err(Error::WrongState { .. })));
    (world.past.source, world.past.genesis) = (Box::new(Arc::new(Start(1_000))), Mutex::default());
    assert!(matches!(world.past.prove(CHAIN, 9, &world.roots(9, 1), key(1)), Err(Error::WrongState { .. })));
}
