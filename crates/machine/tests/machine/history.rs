//! EIP-2935's contract, which the rules supply.

use crate::{
    asm::{asm, call_on},
    network::*,
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{B256, U256};
use flotilla_protocol::{HISTORY_ADDRESS, Rules, SYSTEM_ADDRESS};

fn number(slot: u64) -> [u8; 32] {
    U256::from(slot).to_be_bytes()
}

#[test]
fn it_gives_the_hash_of_its_own_chains_block_whatever_genesis_put_there() {
    let mut network = Network::new();
    network.deploy(A, HISTORY_ADDRESS, asm().revert());
    let [home, far] = [A, B].map(|chain| (network.env.ancestor_hash)(chain, 8));
    assert!(home != far && home != B256::ZERO);
    assert_eq!(network.call(HISTORY_ADDRESS, &number(8), &[]).output[..], home[..]);
    let crossed = network.call(SYSTEM_ADDRESS, &call_on(B, HISTORY_ADDRESS, &number(8)), &[B]);
    assert_eq!(crossed.output[64..], far[..]);
}

#[test]
fn it_reverts_unless_asked_for_exactly_one_block_of_its_window() {
    let mut network = Network::new();
    let too_long = [&number(8)[..], &[0]].concat();
    for input in [&number(7)[..], &number(9), &[0xff; 32], &number(8)[1..], &too_long, &[]] {
        assert!(!network.call(HISTORY_ADDRESS, input, &[]).context.success);
    }
}

#[test]
fn its_code_is_never_stored() {
    let mut network = Network::new();
    network.send(TxEip1559 { value: U256::from(5), ..network.tx(A, HISTORY_ADDRESS, &number(8), &[]) });
    assert_eq!(
        (network.balance(A, HISTORY_ADDRESS), network.account(A, HISTORY_ADDRESS).code_hash),
        (5, None)
    );
}

#[test]
fn the_first_rules_leave_its_address_to_the_state() {
    let mut network = Network::new();
    network.env.rules = Rules::V1;
    let executed = network.call(HISTORY_ADDRESS, &number(8), &[]);
    assert!(executed.context.success && executed.output.is_empty());
    network.deploy(A, HISTORY_ADDRESS, asm().revert());
    assert!(!network.call(HISTORY_ADDRESS, &number(8), &[]).context.success);
}
