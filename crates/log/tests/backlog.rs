//! More unfinal slots than a builder now seals, as earlier releases left after a long stall of finality.

use flotilla_log::ledger::{Command, Effects, Item, Ledger, Proposal};
use flotilla_protocol::{MAX_MESSAGE_BYTES, Params, RecordHeader, Tip, codec};

#[test]
#[should_panic(expected = "N48:")]
fn known_n48_a_follower_can_load_fifteen_thousand_unfinal_slots() {
    let params = Params::default();
    let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
    let mut ledger = Ledger::genesis(params, Vec::new());
    let mut apply = |command| {
        ledger.apply(Proposal { author: "builder".into(), command }, &mut Effects::default()).unwrap()
    };
    apply(Command::TakeEpoch { current: 0, nonce: 7 });
    for _ in 0..15_000 {
        apply(Command::Append { epoch: 1, items: vec![Item::Seal(tip.plain_seal(0))] });
        tip.seal(0);
    }
    assert_eq!(ledger.status(String::new()).sealed, 15_000);
    let bytes = codec::encode(&ledger.replay(false)).len();
    assert!(bytes <= MAX_MESSAGE_BYTES, "N48: the first reply to a follower has {bytes} bytes");
}
