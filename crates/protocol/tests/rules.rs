//! Slots and parameters name their execution rules.

use flotilla_protocol::{Params, RecordHeader, Rules, Tip, UnknownRules, codec};

#[test]
fn a_records_hash_commits_to_its_rules_even_unknown_ones() {
    let genesis = RecordHeader::genesis(&Params { rules: Rules::V1, ..Params::default() });
    let hashes = [Rules::V1, Rules::V2, Rules::NEWEST.next()].map(|rules| {
        let record = Tip::open(genesis.child(0, 1).upgraded(rules), 64).seal(2);
        let read: RecordHeader = codec::decode(&codec::encode(&record)).unwrap();
        assert_eq!((read.slot(), read.env.rules, read.child(0, 2).rules), (1, rules, rules));
        assert_eq!(rules.check().err(), (rules > Rules::NEWEST).then_some(UnknownRules(rules)));
        read.hash()
    });
    assert!(hashes[0] != hashes[1] && hashes[1] != hashes[2]);
}

#[test]
fn a_new_network_begins_with_the_newest_rules() {
    let params: Params = codec::decode(&codec::encode(&Params::default())).unwrap();
    assert_eq!(params, Params::default());
    assert_eq!(RecordHeader::genesis(&params).child(0, 0).rules, Rules::NEWEST);
}
