//! The expiry that a transaction signs.

use crate::network::*;
use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::U256;
use flotilla_machine::{Error, ReplayError};
use flotilla_protocol::{EXPIRY_ADDRESS, Refusal, Rules};

#[test]
fn from_rules_6_no_entry_is_valid_once_the_timestamp_has_reached_its_earliest_expiry() {
    let Network { mut env, state, mut machine } = Network::new();
    let storage_keys = [U256::MAX, U256::from(2_000_000)].map(Into::into).into();
    let access_list = vec![AccessListItem { address: EXPIRY_ADDRESS, storage_keys }].into();
    let transaction = sign(TxEip1559 { access_list, ..Network::new().tx(A, X, &[], &[]) });
    let outcome = machine.execute(&env, &state, &transaction).unwrap();
    let entry = entries(&transaction, &outcome.executed).remove(&A).unwrap();

    for (rules, timestamp) in [(Rules::V6, 1_999), (Rules::V5, 2_000)] {
        (env.rules, env.timestamp) = (rules, timestamp);
        assert_eq!(machine.execute(&env, &state, &transaction).as_ref(), Ok(&outcome));
        assert!(machine.replay(&env, &state, A, &entry, Some(&transaction)).is_ok());
    }
    env.rules = Rules::V6;
    assert_eq!(machine.execute(&env, &state, &transaction), Err(Error::Refused(Refusal::Expired)));
    assert_eq!(machine.fail(&env, &state, &transaction), Err(Error::Refused(Refusal::Expired)));
    let replayed = machine.replay(&env, &state, A, &entry, Some(&transaction));
    assert_eq!(replayed, Err(ReplayError::Refused(Refusal::Expired)));
}
