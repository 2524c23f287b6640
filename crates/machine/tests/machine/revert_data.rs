//! What a record keeps of a failed transaction's revert data, and what that costs.

use crate::{asm::*, network::*};
use alloy_consensus::TxEip1559;
use flotilla_protocol::{Rules, read_kept_output};

/// How many bytes of the output are kept, and the gas used.
fn end_with(rules: Rules, op: u8, length: u64, gas_limit: u64) -> (u64, u64) {
    let mut network = Network::new();
    network.env.rules = rules;
    let copy_of_code = asm().push(length).ops(&[DUP1, PUSH0, PUSH0, CODECOPY, PUSH0, op]);
    let code = copy_of_code.ops(&Vec::from_iter((0..length).map(|at| (at % 251) as u8)));
    network.deploy(A, X, code.clone());
    let executed = network.send(TxEip1559 { gas_limit, ..network.tx(A, X, &[], &[]) });
    let (start, whole) = read_kept_output(rules, &executed.output);
    assert!(code.0.starts_with(start) && whole == length);
    (start.len() as u64, executed.gas_used)
}

#[test]
fn what_the_gas_used_covers_is_kept_whole_at_no_charge() {
    for length in [0, 1, 983, 984, 1_023, 1_024, 1_025, 2_100] {
        let whole = end_with(Rules::V1, REVERT, length, 30_000);
        assert_eq!(whole.0, length);
        assert_eq!(
            end_with(Rules::V3, REVERT, length, 30_000),
            (if length < 1_024 { length } else { 984 }, whole.1)
        );
        assert_eq!(end_with(Rules::V4, REVERT, length, 30_000), whole);
    }
}

#[test]
fn longer_data_is_paid_for_as_far_as_the_gas_limit_goes() {
    assert_eq!(end_with(Rules::V4, REVERT, 20_000, 1_000_000), (20_000, 200_000));
    assert_eq!(end_with(Rules::V4, REVERT, 20_000, 100_009), (10_000, 100_000));
}

#[test]
fn the_output_of_a_success_is_still_abridged_and_free() {
    assert_eq!(
        end_with(Rules::V4, RETURN, 20_000, 1_000_000),
        (984, end_with(Rules::V1, RETURN, 20_000, 1_000_000).1)
    );
}
