//! Which failed entries a redo was owed.

use crate::support::*;
use alloy_primitives::{Bytes, keccak256};
use flotilla_log_server::testing::made_up_frame;
use flotilla_protocol::{Chain, ChainSet, Entry, EntryKind, FailedEntry, Part, Tip, TxContext};
use std::collections::HashSet;

const HOME: Chain = Chain::new(2).unwrap();

fn claim(transaction: u8, revisions: u16) -> FailedEntry {
    FailedEntry { home: HOME, hash: keccak256([transaction]), revisions }
}

/// Seals a slot with one entry, in a frame that says that the redo has reached `cursor`.
async fn seal_with(builder: &mut Builder, transaction: u8, revisions: u16, cursor: u64) {
    let (hash, declared) = (keccak256([transaction]), ChainSet::only(HOME));
    let context =
        TxContext { hash, signer: Default::default(), home: HOME, declared, gas_price: 1, success: true };
    let kind =
        EntryKind::Home { raw: [transaction].into(), gas_used: 21_000, output: Bytes::new(), revisions };
    let entries = vec![Entry { rank: 0, context, kind, logs: Vec::new(), calls: Vec::new() }];
    let (_, part) = Part { entries, ..Part::new(HOME, 0) }.encode();
    let frame = made_up_frame(&mut builder.tip, builder.epoch, cursor, [(HOME, part.0)]);
    builder.appender.frame(frame).await.unwrap();
    builder.slot(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_what_a_reorg_revoked_is_owed_and_a_later_reorg_does_not_hide_that() {
    let log = start(config(3)).await;
    let (mut builder, reader) = (Builder::take_over(log.client("builder-0")).await, log.client("gateway-0"));
    let reorg = async |builder: &mut Builder| {
        let reorg = log.operator().reorg(1, Vec::new()).await.unwrap();
        builder.tip = Tip::open(reorg.open.clone(), CHAINS);
        builder.appender = builder.log.appender(builder.epoch);
    };
    let claims = || vec![claim(1, 1), claim(2, 1), claim(2, 2), claim(3, 1)];
    let unowed = async |slot| reader.unowed(slot, claims()).await.unwrap();

    seal_with(&mut builder, 1, 0, 0).await;
    seal_with(&mut builder, 2, 0, 0).await;
    assert_eq!(unowed(2).await, HashSet::from_iter(claims()));
    reorg(&mut builder).await;
    seal_with(&mut builder, 2, 1, u64::MAX).await;
    let expected = HashSet::from([claim(1, 1), claim(2, 2), claim(3, 1)]);
    assert_eq!(unowed(2).await, expected);

    seal_with(&mut builder, 3, 0, u64::MAX).await;
    reorg(&mut builder).await;
    assert_eq!(unowed(2).await, &expected - &HashSet::from([claim(3, 1)]));
    assert!(unowed(0).await.is_empty(), "a final slot is not judged");
}
