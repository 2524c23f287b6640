//! Slots and parameters name their execution rules.

use alloy_primitives::{B256, U256};
use flotilla_protocol::{
    Chain, ChainIds, Params, RecordHeader, Rules, Seal, Sealing, SlotEnv, Tip, UnknownRules, codec,
    slot_of_block_hash,
};
use std::collections::BTreeSet;

const HOME: Chain = Chain::new(1).unwrap();

fn seal(tip: &mut Tip, rules: Rules, salt: B256) -> RecordHeader {
    let sealing = Sealing { salt, verified: tip.env().slot - 1 };
    tip.apply_seal(Seal { rules, sealing, ..tip.plain_seal(2) })
}

#[test]
fn a_records_hash_commits_to_its_rules_even_unknown_ones() {
    let genesis = RecordHeader::genesis(&Params { rules: Rules::V1, ..Params::default() });
    let hashes = [Rules::V1, Rules::V2, Rules::V3, Rules::NEWEST.next()].map(|rules| {
        let record = Tip::open(genesis.child(0, 1).upgraded(rules), 64).seal(2);
        let read: RecordHeader = codec::decode(&codec::encode(&record)).unwrap();
        assert_eq!((read.slot(), read.env.rules, read.child(0, 2).rules), (1, rules, rules));
        assert_eq!(rules.check().err(), (rules > Rules::NEWEST).then_some(UnknownRules(rules)));
        read.hash()
    });
    assert_eq!(BTreeSet::from(hashes).len(), hashes.len());
}

#[test]
fn a_new_network_begins_with_the_newest_rules() {
    let params: Params = codec::decode(&codec::encode(&Params::default())).unwrap();
    assert_eq!(params, Params::default());
    assert_eq!(RecordHeader::genesis(&params).child(0, 0).rules, Rules::NEWEST);
}

#[test]
fn the_first_record_commits_to_the_genesis_files() {
    let hashes = [None, Some(B256::ZERO), Some(B256::repeat_byte(1))].map(|genesis| {
        let params = Params { genesis, ..Params::default() };
        assert_eq!(codec::decode(&codec::encode(&(&params, 7u8))), Ok((params.clone(), 7u8)));
        RecordHeader::genesis(&params).hash()
    });
    assert_eq!(BTreeSet::from(hashes).len(), hashes.len());
}

/// Seals slot 1 with many salts, and takes a hash from each slot 2.
fn assert_salt_decides_every_bit(hash_in: impl Fn(&SlotEnv) -> B256) {
    let tip = Tip::open(RecordHeader::genesis(&Params::default()).child(0, 1), 64);
    let (mut ones, mut zeros) = (B256::ZERO, B256::ZERO);
    for salt in 0..64 {
        let mut next = tip.clone();
        let record = seal(&mut next, Rules::NEWEST, U256::from(salt).into());
        assert_eq!(record.env.block_hash(HOME), tip.env().block_hash(HOME), "receipts have shown this one");
        assert_eq!(codec::decode(&codec::encode(&next)), Ok(next.clone()));
        let hash = hash_in(next.env());
        (ones, zeros) = (ones | hash, zeros | !hash);
    }
    assert_eq!(ones & zeros, !B256::ZERO);
}

#[test]
fn no_bit_of_a_blocks_hash_follows_from_the_slots_before_it() {
    assert_salt_decides_every_bit(|env| env.block_hash(HOME));
}

#[test]
fn no_bit_of_blockhash_is_decided_before_the_seal() {
    assert_salt_decides_every_bit(|env| env.ancestor_hash(HOME, 1));
}

#[test]
fn blocks_keep_their_hashes_and_are_found_by_them_under_later_rules() {
    let genesis = RecordHeader::genesis(&Params { rules: Rules::V1, ..Params::default() });
    let mut tip = Tip::open(genesis.child(0, 1), 64);
    let hash_under = |rules| seal(&mut tip, rules, B256::repeat_byte(9)).env.block_hash(HOME);
    let hashes = [Rules::V2, Rules::V3, Rules::V3, Rules::V4].map(hash_under);
    assert_eq!(tip.env().parent_block_hash(HOME), hashes[3]);
    tip.seal(2);
    for (slot, hash) in (1..).zip(hashes) {
        assert_eq!((slot_of_block_hash(&hash), tip.env().ancestor_hash(HOME, slot)), (slot, hash));
    }
    assert_eq!(hashes[1][26..], [0, 0, 0, 0, 0, 2]);
}

#[test]
fn a_stored_header_alone_gives_what_any_child_says_of_it() {
    let genesis = RecordHeader::genesis(&Params { rules: Rules::V1, ..Params::default() });
    let mut tip = Tip::open(genesis.child(0, 1), 64);
    for rules in [Rules::V2, Rules::V3, Rules::V4, Rules::V4, Rules::V4] {
        let record = seal(&mut tip, rules, B256::repeat_byte(9));
        assert_eq!(codec::decode(&codec::encode(&(&record, &tip))), Ok((record.clone(), tip.clone())));
        let (slot, is_old) = (record.slot(), record.env.rules < Rules::V4);
        assert_eq!(record.evm_hash(HOME) == record.env.block_hash(HOME), is_old);
        assert_eq!(record.state_root_slot(), if is_old { slot } else { slot - 1 });
        let after_reorg = record.child(1, 5).upgraded(Rules::V4).salted(B256::repeat_byte(1));
        for child in [tip.env(), &after_reorg] {
            assert_eq!(child.ancestor_hash(HOME, slot), record.evm_hash(HOME));
            assert_eq!(child.parent_block_hash(HOME), record.env.block_hash(HOME));
        }
    }
}

#[test]
fn the_first_record_commits_to_the_chain_ids() {
    let mut hashes = BTreeSet::new();
    for genesis in [None, Some(B256::ZERO)] {
        for chain_ids in [ChainIds::TEST, ChainIds { base: 100 }, ChainIds { base: 1_234_567_800 }] {
            let params = Params { genesis, chain_ids, ..Params::default() };
            assert_eq!(codec::decode(&codec::encode(&(&params, 7u8))), Ok((params.clone(), 7u8)));
            assert!(hashes.insert(RecordHeader::genesis(&params).hash()));
        }
    }
}
