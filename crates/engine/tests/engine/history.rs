//! EIP-2935's contract has no code in the state, so programs for accounts without code must not serve it.

use crate::duel::{CHAINS, Duel, call, user};
use alloy_primitives::U256;
use flotilla_protocol::{HISTORY_ADDRESS, Rules};

#[test]
fn it_gives_a_hash_after_like_calls_to_plain_accounts_and_under_the_first_rules() {
    let mut duel = Duel::new();
    let hash = duel.slot.ancestor_hash(CHAINS[0], 0);
    for (rules, expected) in [(Rules::V1, &[][..]), (Rules::V2, &hash[..])] {
        duel.slot.rules = rules;
        for to in [user(1), user(2), user(3), HISTORY_ADDRESS, HISTORY_ADDRESS] {
            let lookup = duel.sign(user(0), call(CHAINS[0], to, U256::ZERO.to_be_bytes_vec()));
            let outcome = duel.frame(&[lookup]);
            if to == HISTORY_ADDRESS {
                assert_eq!(&outcome.batch.transactions[0].to_executed().output[..], expected);
            }
        }
    }
    assert!(duel.parallel.stats().programs > 0);
}
