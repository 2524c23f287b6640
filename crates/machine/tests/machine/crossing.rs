//! `callOn` and `readOn`: senders, rollback, re-entry, value and the journal.

use crate::{asm::*, network::*};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, Bytes, U256, keccak256};
use alloy_sol_types::SolValue;
use flotilla_machine::proxy_of;
use flotilla_protocol::{CallKind, CallOutcome, ChainIds, SYSTEM_ADDRESS, StorageAccess};

fn access(address: Address, slot: u64, value: u64) -> StorageAccess {
    StorageAccess { address, slot: U256::from(slot), value: U256::from(value) }
}

#[test]
fn the_far_side_has_its_own_chain_and_sees_proxies_of_the_caller_and_signer() {
    let mut network = Network::new();
    let observe = [CALLER, ORIGIN, CHAINID, NUMBER, TIMESTAMP];
    let observer = (0..)
        .zip(observe)
        .fold(asm(), |code, (slot, op)| code.ops(&[op]).save(slot))
        .push(8)
        .ops(&[BLOCKHASH])
        .save(5);
    network.deploy(A, X, asm().call_on(B, X).then(observer.clone()));
    network.deploy(B, X, observer);
    network.call(X, &[], &[B]);

    let seen = |chain| Vec::from_iter((0..6).map(|slot| network.slot(chain, X, slot)));
    let block = |chain: flotilla_protocol::Chain| {
        [
            U256::from(chain.id(ChainIds::TEST)),
            U256::from(9),
            U256::from(1_000),
            (network.env.ancestor_hash)(chain, 8).into(),
        ]
    };
    assert_eq!(seen(A), [&[word(USER), word(USER)][..], &block(A)].concat());
    assert_eq!(
        seen(B),
        [&[word(proxy_of(A, X, ChainIds::TEST)), word(proxy_of(A, USER, ChainIds::TEST))][..], &block(B)]
            .concat()
    );
    assert_ne!(block(A)[3], block(B)[3]);
    let preimage = ("flotilla.proxy", U256::from(A.id(ChainIds::TEST)), X).abi_encode_packed();
    assert_eq!(proxy_of(A, X, ChainIds::TEST), Address::from_word(keccak256(preimage)));
}

#[test]
fn the_same_address_on_another_chain_cannot_pass_for_the_caller() {
    let mut network = Network::new();
    let only = |caller| asm().address(caller).ops(&[CALLER, EQ]).if_zero(asm().revert()).set(0, 1);
    // On B, Y trusts the local X and Z trusts A's X. Chain C has an X too.
    network.deploy(B, Y, only(X));
    network.deploy(B, Z, only(proxy_of(A, X, ChainIds::TEST)));
    for chain in [A, C] {
        network.deploy(chain, X, asm().call_on(B, Y).save(0).call_on(B, Z).save(1));
        network.send(network.tx(chain, X, &[], &[B]));
    }
    assert_eq!([0, 1].map(|slot| network.slot(A, X, slot)), [0, 1]);
    assert_eq!([0, 1].map(|slot| network.slot(C, X, slot)), [0, 0]);

    // Nor does a signer who calls callOn act as itself over there.
    network.deploy(B, Y, only(USER));
    assert!(!network.call(SYSTEM_ADDRESS, &call_on(B, Y, &[]), &[B]).context.success);
}

#[test]
fn a_callback_to_the_sender_goes_home_and_sees_uncommitted_writes() {
    let mut network = Network::new();
    let first_entry =
        asm().set(0, 5).push(6).ops(&[PUSH0, TSTORE]).call_on(B, X).ops(&[POP]).load(1).save(4).ops(&[STOP]);
    let re_entry =
        asm().load(0).save(1).ops(&[PUSH0, TLOAD]).save(2).ops(&[CALLER]).save(3).ops(&[ORIGIN]).save(5);
    network.deploy(A, X, asm().ops(&[CALLDATASIZE]).if_zero(first_entry).then(re_entry));
    let call_back = asm().invoke(CALL, asm().ops(&[CALLER, GAS]), 0, &[1]);
    network.deploy(B, X, asm().ops(&[PUSH0, TLOAD]).save(2).then(call_back).pass_on());
    let journal = network.call(X, &[], &[B]).journal;

    assert_eq!([1, 2, 4].map(|slot| network.slot(A, X, slot)), [5, 6, 5]);
    assert_eq!(
        [3, 5].map(|slot| network.slot(A, X, slot)),
        [word(proxy_of(B, X, ChainIds::TEST)), word(USER)]
    );
    assert_eq!(network.slot(B, X, 2), 0, "transient storage is per chain");
    let shape = Vec::from_iter(
        journal
            .iter()
            .map(|call| (call.from_chain, call.to_chain, call.request.depth, call.entered, call.exited)),
    );
    assert_eq!(shape, [(A, B, 2, 1, 4), (B, A, 4, 2, 3)]);
}

#[test]
fn a_caught_remote_revert_undoes_a_third_chain_and_nothing_else() {
    let mut network = Network::new();
    network.deploy(
        A,
        X,
        asm().set(0, 1).log(1).call_on(B, Y).ops(&[ISZERO]).save(1).call_on(C, X).ops(&[POP]),
    );
    network.deploy(
        B,
        Y,
        asm()
            .set(0, 1)
            .call_as(CALL, SYSTEM_ADDRESS, 40, &call_on(C, Z, &[]))
            .if_zero(asm().ops(&[INVALID]))
            .revert(),
    );
    network.fund(B, Y, 100);
    network.deploy(C, Z, asm().set(0, 1).log(2).create(0, &asm().set(0, 1).deployer()).ops(&[POP]));
    network.deploy(C, X, asm().log(3));
    let executed = network.call(X, &[], &[B, C]);

    assert!(executed.context.success);
    assert_eq!([network.slot(A, X, 0), network.slot(A, X, 1)], [1, 1]);
    assert_eq!([network.slot(B, Y, 0), network.slot(C, Z, 0)], [0, 0]);
    assert_eq!([network.balance(B, Y), network.balance(C, Z)], [100, 0]);
    for (chain, address) in
        [(C, Z.create(1)), (C, proxy_of(B, Y, ChainIds::TEST)), (B, proxy_of(A, X, ChainIds::TEST))]
    {
        assert_eq!(network.account(chain, address), Default::default());
    }
    assert_eq!(
        Vec::from_iter(executed.logs.iter().map(|(chain, log)| (*chain, log.topics[0][31]))),
        [(A, 1), (C, 3)]
    );
    let outcomes = Vec::from_iter(executed.journal.iter().map(|call| (call.response.outcome, call.undone)));
    assert_eq!(
        outcomes,
        [(CallOutcome::Failure, None), (CallOutcome::Success, Some(4)), (CallOutcome::Success, None)]
    );
}

#[test]
fn return_and_revert_data_pass_through() {
    let mut network = Network::new();
    network.deploy(A, X, asm().call_on(B, Y).pass_on());
    let answer = Bytes::from(U256::from(42).abi_encode());
    network.deploy(B, Y, asm().push(42).finish(RETURN));
    assert_eq!(network.call(X, &[], &[B]).output, answer.abi_encode());
    network.deploy(B, Y, asm().push(42).finish(REVERT));
    assert_eq!(network.call(X, &[], &[B]).output, answer);
}

#[test]
fn value_is_debited_here_and_credited_there() {
    let mut network = Network::new();
    let supply = network.supply();
    let tx = TxEip1559 { value: U256::from(500), ..network.tx(A, SYSTEM_ADDRESS, &call_on(B, Y, &[]), &[B]) };
    let gas_used = network.send(tx).gas_used;

    assert_eq!(network.balance(A, USER), FUNDS - 500 - gas_used * (BASE_FEE + TIP));
    assert_eq!([network.balance(B, Y), network.balance(B, USER)], [500, FUNDS]);
    assert_eq!(
        [network.balance(A, SYSTEM_ADDRESS), network.balance(B, proxy_of(A, USER, ChainIds::TEST))],
        [0, 0]
    );
    assert_eq!([A, B].map(|chain| network.balance(chain, network.env.coinbase)), [gas_used * TIP, 0]);
    assert_eq!(network.supply(), supply - U256::from(gas_used * BASE_FEE));
}

#[test]
fn the_static_flag_follows_calls_across_chains_and_opens_no_proxy() {
    let mut network = Network::new();
    network.deploy(B, Y, asm().call_on(C, Z).pass_on());
    for (op, input) in [(CALL, read_on(B, Y, &[])), (STATICCALL, call_on(B, Y, &[]))] {
        network.deploy(A, X, asm().call_as(op, SYSTEM_ADDRESS, 0, &input).pass_on());
        network.deploy(C, Z, asm().set(0, 1));
        assert!(!network.call(X, &[], &[B, C]).context.success);

        network.deploy(C, Z, asm().load(0).finish(RETURN));
        let executed = network.call(X, &[], &[B, C]);
        assert!(executed.context.success);
        assert_eq!(
            Vec::from_iter(executed.journal.iter().map(|call| call.request.kind)),
            [CallKind::Static; 2]
        );
        assert_eq!(network.account(B, proxy_of(A, X, ChainIds::TEST)).code_hash, None);
    }
}

#[test]
fn the_journal_has_each_calls_own_first_reads_and_last_standing_writes() {
    let mut network = Network::new();
    network.deploy(A, X, asm().set(9, 9).call_on(B, Y).ops(&[POP]));
    let body = asm().load(2).set(2, 3).load(2).set(2, 4).set(1, 5).call(Z, &[]).call_on(C, Z);
    network.deploy(B, Y, body);
    network.deploy(B, Z, asm().load(7).set(7, 1).revert());
    network.deploy(C, Z, asm().set(0, 6));
    let journal = network.call(X, &[], &[B, C]).journal;

    assert_eq!(journal[0].effects.reads, [access(Y, 2, 0), access(Z, 7, 0)]);
    assert_eq!(journal[0].effects.writes, [access(Y, 1, 5), access(Y, 2, 4)]);
    assert_eq!(journal[1].effects.writes, [access(Z, 0, 6)]);
}

#[test]
fn a_precompile_can_be_the_target() {
    let mut network = Network::new();
    let identity = Address::with_last_byte(4);
    let executed = network.call(SYSTEM_ADDRESS, &call_on(B, identity, b"echo"), &[B]);
    assert_eq!(executed.output, Bytes::from_static(b"echo").abi_encode());
}

#[test]
fn the_deepest_recursion_that_gas_allows_fits_a_small_thread() {
    let recurse = || {
        let mut network = Network::new();
        for (here, there) in [(A, B), (B, A)] {
            network.deploy(here, X, asm().call_on(there, X));
        }
        network.deploy(A, Y, asm().call(Y, &[]));
        let mut deepest = |to| network.send(TxEip1559 { gas_limit: 1 << 24, ..network.tx(A, to, &[], &[B]) });
        (deepest(X).journal.len(), deepest(Y).context.success)
    };
    let (crossings, success) =
        std::thread::Builder::new().stack_size(128 << 10).spawn(recurse).unwrap().join().unwrap();
    assert!(crossings > 100 && success, "{crossings}");
}
