//! Roots against NOMT's, and witnesses both honest and hostile.

use alloy_primitives::{Address, B256, U256, b256};
use flotilla_protocol::{Chain, Changes, Key, Shard, Value, codec::hash_bytes};
use flotilla_trie::*;
use nomt_core::{hasher::Blake3Hasher, update::build_trie};
use proptest::{collection::vec, prelude::*, sample::Index};
use std::convert::Infallible;

const CHAIN: Chain = Chain::new(7).unwrap();
const WHOLE: Shard = Shard { chain: CHAIN, bits: 0, index: 0 };

fn key(number: u16) -> Key {
    Key::Storage(Address::ZERO, U256::from(number))
}

fn word(number: u8) -> Value {
    Value::word(U256::from(number))
}

fn reads(keys: impl IntoIterator<Item = Key>) -> Accesses {
    Accesses::new([&Changes { reads: keys.into_iter().collect(), writes: vec![] }])
}

/// Blocks over a space of keys that is often tiny, so that subtrees empty and collapse. A third of writes delete.
fn blocks() -> impl Strategy<Value = Vec<Accesses>> {
    prop_oneof![1..6u16, 6..60u16, 60..3000u16].prop_flat_map(|keys| {
        let size = 0..usize::from(keys).min(600) + 1;
        let write = ((0..keys).prop_map(key), (0..3u8).prop_map(word));
        let changes = (vec((0..keys).prop_map(key), 0..20), vec(write, size));
        vec(changes.prop_map(|(reads, writes)| Accesses::new([&Changes { reads, writes }])), 1..6)
    })
}

fn nomt_root(state: &MemoryState) -> B256 {
    let padded = |value: &[u8]| match value.len() {
        length @ ..64 => [value, &vec![0; 63 - length], &[length as u8]].concat(),
        _ => [value, &[0]].concat(),
    };
    let leaves = state.leaves().map(|leaf| (leaf.path.0, hash_bytes(&padded(leaf.value)).0));
    build_trie::<Blake3Hasher>(0, leaves, |_| {}).into()
}

struct Bucketed<'a> {
    state: &'a MemoryState,
    shard: Shard,
    levels: u8,
}

impl Buckets for Bucketed<'_> {
    type Error = Infallible;

    fn leaves(&mut self, bucket: usize) -> Result<Vec<Leaf<'_>>, Infallible> {
        let wanted = u64::from(self.shard.index) << self.levels | bucket as u64;
        Ok(self
            .state
            .leaves()
            .filter(|leaf| prefix(leaf.path, self.shard.bits + self.levels) == wanted)
            .collect())
    }
}

/// The state before the last block, and that block.
fn last_step(mut blocks: Vec<Accesses>) -> (MemoryState, Accesses) {
    let (mut state, last) = (MemoryState::default(), blocks.pop().unwrap());
    blocks.iter().for_each(|block| state.apply(block));
    (state, last)
}

#[test]
fn keys_of_each_kind_and_values_of_each_length_give_nomts_root() {
    let keys = |byte| {
        [Key::Account(Address::with_last_byte(byte)), key(byte.into()), Key::Code(B256::with_last_byte(byte))]
    };
    let write = |length: u8| keys(length).map(|key| (key, Value::Code(vec![0; length.into()].into())));
    let changes = Changes { reads: vec![], writes: (0..100).flat_map(write).collect() };
    let mut state = MemoryState::default();
    state.apply(&Accesses::new([&changes]));
    assert_eq!(state, MemoryState::from_iter(changes.writes));
    assert_eq!((state.leaves().count(), state.root()), (300, nomt_root(&state)));
    // If this changes, raise the version of all that holds roots: witnesses, exports, stores and the log's segments.
    assert_eq!(state.root(), b256!("0x08e03892a35a8bb3d04152039fb109a8670194c8bc971bc6725e6f16eb703c6e"));
}

proptest! {
    #[test]
    fn trees_and_witnesses_give_nomts_roots(blocks in blocks(), bits in 0..4u8, split in 0..4u8, levels in 0..7u8) {
        let mut state = MemoryState::default();
        let mut trees = vec![Tree::new(bits + split, vec![EMPTY_ROOT; 1 << levels]); 1 << (bits + split)];
        for block in &blocks {
            let (mut before, mut after) = (vec![], vec![]);
            let mut parts = Shard::all(CHAIN, bits + split);
            for (shard, trees) in Shard::all(CHAIN, bits).zip(trees.chunks_mut(1 << split)) {
                let apply = |(tree, shard): (&mut Tree, Shard)| {
                    tree.apply(block.of(shard), &mut Bucketed { state: &state, shard, levels })
                };
                let Ok(sections) = trees.iter_mut().zip(&mut parts).map(apply).collect::<Result<Vec<_>, _>>();
                let witness = witness(bits, &sections, block.of(shard));
                prop_assert_eq!(&witness, &state.witness(shard, block));
                let transition = verify(shard, &witness, block)?;
                let old: Vec<_> = block.keys(shard).iter().map(|key| (*key, state.get(key))).collect();
                prop_assert_eq!(transition.old, old);
                prop_assert_eq!(transition.after, combine(&Vec::from_iter(trees.iter().map(Tree::root))));
                before.push(transition.before);
                after.push(transition.after);
            }
            prop_assert_eq!(combine(&before), nomt_root(&state));
            state.apply(block);
            prop_assert_eq!(combine(&after), nomt_root(&state));
            prop_assert_eq!(state.root(), nomt_root(&state));
        }
    }

    #[test]
    fn refreshing_undoes_a_block(blocks in blocks(), levels in 0..7u8) {
        let (state, block) = last_step(blocks);
        let mut buckets = Bucketed { state: &state, shard: WHOLE, levels };
        let mut tree = Tree::new(0, vec![EMPTY_ROOT; 1 << levels]);
        let Ok(()) = tree.refresh(&Vec::from_iter(0..1 << levels), &mut buckets);
        let Ok(_) = tree.apply(block.all(), &mut buckets);
        let mut stale: Vec<_> = block.all().iter().map(|at| prefix(&at.path, levels) as usize).collect();
        stale.dedup();
        let Ok(()) = tree.refresh(&stale, &mut buckets);
        prop_assert_eq!(tree.root(), nomt_root(&state));
    }

    #[test]
    fn a_changed_witness_never_proves_the_root(
        blocks in blocks(),
        edits in vec((any::<Index>(), 1..=255u8, 0..4u8), 50),
    ) {
        let (state, block) = last_step(blocks);
        let (honest, root) = (state.witness(WHOLE, &block), state.root());
        for (at, byte, edit) in edits {
            let (mut witness, at) = (honest.clone(), at.index(honest.len()));
            match edit {
                0 => witness[at] ^= byte,
                1 => witness.insert(at + 1, byte),
                2 => drop(witness.remove(at)),
                _ => witness.truncate(at),
            }
            prop_assert!(!verify(WHOLE, &witness, &block).is_ok_and(|proved| proved.before == root));
        }
    }

    #[test]
    fn noise_never_proves_the_root(tags in vec(any::<u8>(), 0..100), data in vec(any::<u8>(), 0..2000)) {
        let state = MemoryState::from_iter((0..50).map(|n| (key(n), word(1))));
        let writes = (0..4).map(|n| (key(n), word(n as u8))).collect();
        let block = Accesses::new([&Changes { reads: vec![], writes }]);
        let witness = [vec![WITNESS_VERSION, tags.len() as u8], tags, data].concat();
        prop_assert!(!verify(WHOLE, &witness, &block).is_ok_and(|proved| proved.before == state.root()));
    }
}

#[test]
fn the_last_write_wins_and_later_reads_keep_it() {
    let first = Changes { reads: vec![key(2)], writes: vec![(key(1), word(1))] };
    let second = Changes { reads: vec![], writes: vec![(key(1), word(2))] };
    let third = Changes { reads: vec![key(1)], writes: vec![] };
    let (mut state, block) = (MemoryState::default(), Accesses::new([&first, &second, &third]));
    state.apply(&block);
    assert_eq!((block.all().len(), state.get(&key(1))), (2, word(2)));
}

#[test]
fn a_lone_leaf_cannot_be_pushed_aside_to_prove_its_absence() {
    let root = MemoryState::from_iter([(key(1), word(1))]).root();
    // A branch, with nothing on the key's side and the leaf's hash on the other.
    let tags = if key(1).path()[0] < 0x80 { 0b01_00_01 } else { 0b00_01_01 };
    let witness = [&[WITNESS_VERSION, 1, tags], root.as_slice()].concat();
    let refusal = WitnessError::Shape("a branch has fewer than two leaves");
    assert_eq!(verify(WHOLE, &witness, &reads([key(1)])), Err(refusal));
}

#[test]
fn a_lone_leaf_cannot_move_to_another_shard() {
    let state = MemoryState::from_iter([(key(1), word(1))]);
    let home = Shard::of(CHAIN, 1, &key(1).path());
    let other = Shard { index: 1 - home.index, ..home };
    let shown = state.witness(home, &reads([]));
    let hidden = [&[WITNESS_VERSION, 1, 0b01], state.root().as_slice()].concat();
    assert_eq!(verify(other, &shown, &reads([])), Err(WitnessError::Shape("a leaf is out of place")));
    assert_eq!(
        verify(other, &hidden, &reads([])),
        Err(WitnessError::Shape("the shard's only leaf is hidden"))
    );
}

#[test]
fn a_witness_cannot_go_deeper_than_a_path() {
    let witness = [vec![WITNESS_VERSION, 0x80, 2], vec![0b01_01_01_01; 256], vec![1; 32 * 256]].concat();
    let refusal = WitnessError::Shape("a branch is below the end of a path");
    assert_eq!(verify(WHOLE, &witness, &reads([key(1)])), Err(refusal));
}
