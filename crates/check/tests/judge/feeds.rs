//! Feeds of logs, right and with planted faults.

use crate::{
    counts,
    network::{Signer, chain},
    programs::Code,
    run::Run,
};
use alloy_consensus::TxEip1559;
use alloy_primitives::TxKind;
use flotilla_check::Violation::*;
use flotilla_load::history::*;
use revm::bytecode::opcode::*;

#[test]
fn a_feed_must_have_just_its_logs_in_order() {
    let (mut run, mut digests) = (Run::new(), Vec::new());
    for (signer, index) in [(Signer(0), 0), (Signer(1), 1), (Signer(0), 2), (Signer(0), 0)] {
        if digests.len() == 3 {
            run.seal(1);
        }
        let input = Code::default().ops(&[CALLER, PUSH0, PUSH0, PUSH0, LOG2]).0.clone().into();
        let sent =
            signer.sign(TxEip1559 { to: TxKind::Create, input, ..run.network.blank(signer, chain(1)) });
        let id = run.note_send(&sent, Class::Other);
        let block = run.network.header().env.block_hash(chain(1));
        let (address, topics) =
            (sent.signer.create(sent.nonce()), &[Default::default(), sent.signer.into_word()]);
        digests.push(FeedLog { block, transaction: sent.hash, index, address, topics, data: &[] }.digest());
        let receipt = run.execute(&sent);
        run.answer(id, receipt);
    }
    let found = |slots, given: &[usize]| {
        let (mut run, mut logs) = (run.clone(), FeedDigest::default());
        given.iter().for_each(|nth| logs.add(digests[*nth]));
        let followed = Followed { topic: 1, user: Signer(0).address(), slots, logs };
        run.items.push(Item::Reader(ReaderNote::Followed(followed)));
        counts(&run.judge())
    };
    assert_eq!(found(1..3, &[0, 2, 3]), []);
    assert_eq!(found(2..3, &[3]), []);
    assert_eq!(found(1..3, &[0, 3]), [(FeedGap, 1)]);
    assert_eq!(found(1..2, &[]), [(FeedGap, 2)]);
    for wrong in [&[2, 0][..], &[0, 2, 2], &[0, 1]] {
        assert_eq!(found(1..2, wrong), [(WrongFeed, 1)]);
    }
}
