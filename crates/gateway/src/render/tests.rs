//! The hand-written JSON must read back through alloy's types.

use super::{Contents, Json, block, placed_transaction, receipt, receipt_bytes};
use crate::fixtures::{FAR, HOME, SIGNER, Story, TARGET, crossing, transaction};
use alloy_consensus::{Transaction as _, TxReceipt};
use alloy_primitives::{Bytes, U128, logs_bloom};
use alloy_rpc_types_eth::{Block, Transaction, TransactionReceipt};
use flotilla_protocol::{ChainIds, Params, Rules, SYSTEM_ADDRESS, keep_long_revert, kept_output};
use serde_json::{Value, from_str, from_value, json};

#[test]
fn quantities_have_no_leading_zeros() {
    for value in (0..128).flat_map(|bits| [1u128 << bits, (1 << bits) - 1]).chain([u128::MAX]) {
        assert_eq!(Json::quantity(value), Json::of(&U128::from(value)));
    }
}

#[test]
fn a_receipt_at_home_counts_from_the_start_of_its_block() {
    let mut story = Story::new(0);
    story.execute(vec![crossing(0, true)]);
    let placed =
        story.execute(vec![crossing(1, true)]).remove(0).find(&transaction(1).hash).unwrap().unwrap();

    let read: TransactionReceipt = from_str(&receipt(&placed).to_string()).unwrap();

    assert_eq!((read.from, read.to, read.contract_address), (SIGNER, Some(TARGET), None));
    assert_eq!((read.transaction_index, read.block_number), (Some(1), Some(1)));
    assert_eq!(
        (read.gas_used, read.inner.cumulative_gas_used(), read.effective_gas_price),
        (30_000, 60_000, 7)
    );
    assert_eq!(read.logs().iter().map(|log| log.log_index.unwrap()).collect::<Vec<_>>(), [2, 3]);
    assert_eq!(read.logs()[0].data().data[..], [0xcd; 33]);
    assert_eq!(read.inner.bloom(), logs_bloom(read.logs().iter().map(|log| &log.inner)));
}

#[test]
fn only_a_failure_with_data_has_a_revert_reason_and_one_that_is_cut_short_says_so() {
    let data = Vec::from_iter((0..5_000u32).map(|at| (at % 251) as u8));
    let start = |bytes: usize| Bytes::copy_from_slice(&data[..bytes]);
    for (success, output, reason, length) in [
        (true, start(4), None, None),
        (false, start(0), None, None),
        (false, start(1_023), Some(start(1_023)), None),
        (false, keep_long_revert(&start(1_024), 21_000).0, Some(start(1_024)), None),
        (false, keep_long_revert(&data, 30_000).0, Some(start(3_000)), Some("0x1388")),
        (false, kept_output(Rules::V3, start(5_000)), Some(start(984)), Some("0x1388")),
    ] {
        let mut included = crossing(0, success);
        included.rebuild(|executed| executed.output = output);
        let placed =
            Story::new(0).execute(vec![included]).remove(0).find(&transaction(0).hash).unwrap().unwrap();

        let text = receipt(&placed).to_string();

        let read: Value = from_str(&text).unwrap();
        assert_eq!([&read["revertReason"], &read["revertReasonLength"]], [&json!(reason), &json!(length)]);
        assert!(success || text.len() <= receipt_bytes(&placed));
    }
}

#[test]
fn away_from_home_it_is_a_free_call_from_the_system_contract() {
    let placed =
        Story::new(0).execute(vec![crossing(5, true)]).remove(1).find(&transaction(5).hash).unwrap().unwrap();

    let read: TransactionReceipt = from_str(&receipt(&placed).to_string()).unwrap();
    let object = placed_transaction(&placed);
    let shown: Transaction = from_value(object.clone()).unwrap();

    assert_eq!((read.from, read.gas_used, read.logs().len()), (SYSTEM_ADDRESS, 0, 1));
    assert_eq!(
        (shown.inner.signer(), shown.nonce(), shown.chain_id()),
        (SYSTEM_ADDRESS, 0, Some(FAR.id(ChainIds::TEST)))
    );
    assert_eq!(*shown.inner.tx_hash(), transaction(5).hash);
    assert_eq!(object["homeChainId"], format!("{:#x}", HOME.id(ChainIds::TEST)));
    assert_eq!(object["signer"], format!("{SIGNER:#x}"));
}

#[test]
fn blocks_link_to_their_parents_and_list_what_succeeded() {
    let mut story = Story::new(0);
    story.seal();
    story.execute(vec![crossing(0, false), crossing(1, true)]);
    story.seal();
    let read = |slot, contents| -> Block {
        let held = story.ledger.block(FAR, slot).unwrap();
        from_str(
            &block(&held, &Params::default(), contents, |_| Ok::<_, crate::error::RpcError>(()))
                .unwrap()
                .to_string(),
        )
        .unwrap()
    };

    let (parent, child) = (read(1, Contents::HeaderOnly), read(2, Contents::Transactions));

    assert_eq!(child.header.parent_hash, parent.header.hash);
    assert!(child.transactions.hashes().eq([transaction(1).hash]));
    assert!(read(2, Contents::Hashes).transactions.hashes().eq(child.transactions.hashes()));
}

#[test]
fn a_long_value_reads_the_same_in_pieces() {
    let items = Vec::from_iter([1, 70_000, 3, 200_000, 65_535, 0, 40_000].map(|length| "é".repeat(length)));
    let data = vec![0xab; 3 * super::PIECE_BYTES];
    let array = super::Json::array(items.iter().map(super::Json::of).chain([super::Json::long_data(&data)]));
    let (json, data) = (array.enclosed(&["{", r#""a":"#], "}"), alloy_primitives::hex::encode_prefixed(data));
    let expected = serde_json::json!({ "a": Vec::from_iter(items.iter().chain([&data])) }).to_string();
    assert!(json.len() == expected.len() && json.to_string() == expected);
    let long = json.into_pieces().filter(|piece| piece.len() > super::PIECE_BYTES);
    assert_eq!(long.count(), 2, "only the items that were long already");
}
