//! Faults planted in the records, which need no history to be found.

use crate::{
    assert_finds,
    network::{Network, Signer, chain, funded},
    run::{COUNTER, count_on, with_counter},
};
use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256, U256};
use flotilla_check::{Evidence, Findings, Violation::*};
use flotilla_protocol::{
    ChainSet, EXPIRY_ADDRESS, Entry, EntryKind, Key, Part, Rules, Value, genesis::GenesisAccount,
};
use std::sync::Arc;

/// One frame, in which two transactions from chain 1 count on chains 1, 2 and 3. Part `n` is chain `n + 1`'s.
fn network_with(tamper: impl FnOnce(&mut Vec<Part>)) -> Network {
    let mut network = Network::new(with_counter());
    let transactions = [0, 1].map(|signer| count_on(&network, Signer(signer), &[1, 2, 3]));
    network.tampered_frame(transactions.into(), tamper);
    network.seal();
    network.seal();
    network
}

fn frame_with(tamper: impl FnOnce(&mut Vec<Part>)) -> Findings {
    network_with(tamper).check(None)
}

fn sealed_with(tamper: impl FnOnce(&mut Network)) -> Findings {
    let mut network = network_with(|_| {});
    tamper(&mut network);
    network.check(None)
}

fn entries(parts: &mut [Part]) -> impl Iterator<Item = &mut Entry> {
    parts.iter_mut().flat_map(|part| &mut part.entries)
}

fn write(part: &mut Part, key: Key) -> &mut Value {
    &mut part.changes.writes.iter_mut().find(|(written, _)| *written == key).unwrap().1
}

const COUNT: Key = Key::Storage(COUNTER, U256::ZERO);

#[test]
fn true_records_pass() {
    let findings = frame_with(|_| {});
    assert_finds(&findings, &[]);
    assert_eq!((findings.compared["transactions"], findings.compared["state roots"]), (2, 8));
}

#[test]
fn a_write_missing_on_one_chain() {
    assert_finds(
        &frame_with(|parts| parts[2].changes.writes.retain(|(key, _)| *key != COUNT)),
        &[HalfApplied],
    );
}

#[test]
fn a_write_that_no_transaction_made() {
    let stray = (Key::Storage(COUNTER, U256::from(9)), Value::word(U256::ONE));
    assert_finds(&frame_with(|parts| parts[1].changes.writes.push(stray)), &[HalfApplied]);
}

#[test]
fn a_wrong_value() {
    assert_finds(&frame_with(|parts| *write(&mut parts[1], COUNT) = Value::word(U256::ONE)), &[WrongWrite]);
}

#[test]
fn coin_from_nowhere() {
    let findings = frame_with(|parts| {
        let Value::Account(account) = write(&mut parts[0], Key::Account(Signer(0).address())) else {
            panic!()
        };
        account.balance += U256::ONE;
    });
    assert_finds(&findings, &[SupplyChanged, WrongWrite]);
}

#[test]
fn a_wrong_root_before_or_after() {
    assert_finds(
        &sealed_with(|network| network.sealed[0].roots[3].as_mut().unwrap().0 = B256::ZERO),
        &[WrongRoot],
    );
    assert_finds(
        &sealed_with(|network| network.sealed[1].roots[1].as_mut().unwrap().1 = B256::ZERO),
        &[WrongRoot],
    );
}

#[test]
fn a_final_record_that_is_not_verified() {
    assert_finds(&sealed_with(|network| network.sealed[0].roots[1] = None), &[Unverified]);
}

#[test]
fn a_far_read_from_the_start_of_the_slot() {
    let findings = frame_with(|parts| parts[1].entries[1].calls[0].effects.reads[0].value = U256::ZERO);
    assert_finds(&findings, &[WrongJournal]);
}

#[test]
fn a_call_that_one_end_does_not_list() {
    assert_finds(&frame_with(|parts| parts[2].entries[0].calls.clear()), &[WrongJournal]);
}

#[test]
fn a_wrong_status_gas_output_or_log() {
    assert_finds(
        &frame_with(|parts| entries(parts).for_each(|entry| entry.context.success = false)),
        &[WrongResult],
    );
    assert_finds(&frame_with(|parts| parts[2].entries[0].logs.clear()), &[WrongResult]);
    for (more_gas, kept_output) in [(1, usize::MAX), (0, 1)] {
        let findings = frame_with(|parts| {
            let EntryKind::Home { gas_used, output, .. } = &mut parts[0].entries[0].kind else { panic!() };
            *gas_used += more_gas;
            output.0.truncate(kept_output);
        });
        assert_finds(&findings, &[WrongResult]);
    }
}

#[test]
fn results_of_another_order() {
    let findings = frame_with(|parts| {
        entries(parts).for_each(|entry| entry.rank ^= 1);
        parts.iter_mut().for_each(|part| part.entries.reverse());
    });
    // The first to count pays for the new slots, so the balances differ too.
    assert_finds(&findings, &[WrongWrite, WrongRoot, WrongJournal, WrongResult]);
}

#[test]
fn chains_that_disagree_on_the_order_or_on_a_transaction() {
    assert_finds(&frame_with(|parts| parts[1].entries.reverse()), &[BlocksDisagree]);
    assert_finds(&frame_with(|parts| drop(parts[1].entries.pop())), &[BlocksDisagree]);
    let homeless = |parts: &mut Vec<Part>| {
        let guest = Entry { rank: 7, ..parts[1].entries[0].clone() };
        parts[1].entries.push(guest);
    };
    assert_finds(&frame_with(homeless), &[BlocksDisagree]);
}

#[test]
fn a_widened_declaration_or_an_undeclared_chain() {
    let widened =
        frame_with(|parts| entries(parts).for_each(|entry| entry.context.declared = ChainSet::first(4)));
    assert_finds(&widened, &[UndeclaredChain]);
    let visited = frame_with(|parts| {
        let entries = vec![Entry { logs: Vec::new(), calls: Vec::new(), ..parts[1].entries[0].clone() }];
        parts.push(Part { entries, ..Part::new(chain(4), 0) });
    });
    assert_finds(&visited, &[UndeclaredChain]);
}

#[test]
fn a_record_that_is_partial_or_does_not_follow() {
    assert_finds(
        &sealed_with(|network| drop(network.sealed[0].record.blocks.remove(&chain(4)))),
        &[BrokenRecord],
    );
    let orphan =
        |network: &mut Network| Arc::make_mut(&mut network.sealed[1].record.header).env.parent = B256::ZERO;
    assert_finds(&sealed_with(orphan), &[BrokenRecord]);
    let early_root =
        |network: &mut Network| Arc::make_mut(&mut network.sealed[1].record.header).sealing.verified = 2;
    assert_finds(&sealed_with(early_root), &[BrokenRecord]);
    let cut_short =
        sealed_with(|network| network.sealed[0].record.blocks.get_mut(&chain(3)).unwrap()[0].0.truncate(9));
    assert_finds(&cut_short, &[HalfApplied, BlocksDisagree, BrokenRecord]);
}

#[test]
fn a_transaction_under_another_signer_or_with_a_used_nonce() {
    let forged = frame_with(|parts| parts[0].entries[1].context.signer = Signer(5).address());
    assert!(forged.found.contains_key(&InvalidTransaction), "{forged}");
    let repeated = frame_with(|parts| {
        let again = Entry { rank: 2, ..parts[0].entries[0].clone() };
        parts[0].entries.push(again);
    });
    assert_finds(&repeated, &[InvalidTransaction]);
}

#[test]
fn from_rules_6_a_transaction_whose_signed_expiry_the_timestamp_has_reached() {
    let findings = |rules, ms_left, is_failed_entry: bool| {
        let mut network = Network::under(rules, funded());
        let storage_keys = vec![U256::from(network.header().env.timestamp * 1000 + ms_left).into()];
        let access_list = vec![AccessListItem { address: EXPIRY_ADDRESS, storage_keys }].into();
        let transaction = Signer(0).sign(TxEip1559 { access_list, ..network.blank(Signer(0), chain(1)) });
        (network.makes_failed_entries, network.revisions) = (is_failed_entry, is_failed_entry.into());
        // The builder's clock is behind the record's.
        network.header().env.timestamp -= 1;
        assert_eq!(network.frame(vec![transaction]).len(), 1);
        network.header().env.timestamp += 1;
        network.seal();
        network.check(None)
    };
    for is_failed_entry in [false, true] {
        assert!(findings(Rules::V6, 0, is_failed_entry).found.contains_key(&InvalidTransaction));
        assert_finds(&findings(Rules::V6, 1, is_failed_entry), &[]);
        assert_finds(&findings(Rules::V5, 0, is_failed_entry), &[]);
    }
}

#[test]
fn roots_hold_over_a_genesis_of_many_buckets() {
    let mut genesis = with_counter();
    genesis
        .alloc
        .get_mut(&COUNTER)
        .unwrap()
        .storage
        .extend((1..40_000).map(|slot| (U256::from(slot), U256::ONE)));
    let mut network = Network::new(genesis);
    network.frame(vec![count_on(&network, Signer(0), &[1, 2])]);
    network.seal();
    assert_finds(&network.check(None), &[]);
}

#[test]
fn cold_state_by_formula_is_read_and_only_roots_are_skipped() {
    let (cold, mut genesis) = (Address::repeat_byte(0xaa), funded());
    genesis.alloc.insert(cold, GenesisAccount { balance: U256::from(5), ..GenesisAccount::default() });
    let mut network = Network::new(genesis.clone());
    network.frame(vec![
        Signer(0).sign(alloy_consensus::TxEip1559 { value: U256::ONE, ..network.blank(Signer(0), chain(1)) }),
    ]);
    network.seal();

    network.genesis = funded();
    assert!(network.check(None).found.contains_key(&WrongWrite));
    let formula = move |chain, key: &Key| genesis.state(chain).remove(key).unwrap_or_default();
    let evidence = Evidence { cold: Some(Arc::new(formula)), ..network.evidence(None) };
    let findings = flotilla_check::check(&evidence, &Default::default(), &mut |_, _| {}).unwrap();
    assert_finds(&findings, &[]);
    assert!(findings.to_string().contains("Not checked: state roots"), "{findings}");
}
