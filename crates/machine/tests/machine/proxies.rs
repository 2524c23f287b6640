//! Opening and calling proxies, and misuse of the system contract.

use crate::{asm::*, network::*, single_chain::*};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, TxKind, U256};
use alloy_sol_types::{SolCall, SolError, SolValue};
use flotilla_machine::{IChains, abi::Function, proxy, proxy_of};
use flotilla_protocol::{Chain, ChainIds, Rules, SYSTEM_ADDRESS};
use proptest::{collection::vec, prelude::*};

fn remote(network: &mut Network, proxy: Address) -> (U256, Address) {
    let output = network.call(SYSTEM_ADDRESS, &remote_of(proxy), &[]).output;
    SolValue::abi_decode(&output).unwrap()
}

#[test]
fn an_opened_proxy_forwards_calls_and_value_from_this_chain_only() {
    let mut network = Network::new();
    network.deploy(B, Y, asm().ops(&[CALLER]).save(0).ops(&[PUSH0, CALLDATALOAD]).finish(RETURN));
    let proxy = proxy_of(B, Y, ChainIds::TEST);
    network.fund(A, proxy, 9);
    assert_eq!(remote(&mut network, proxy), Default::default());
    for _ in 0..2 {
        assert_eq!(network.call(SYSTEM_ADDRESS, &open(B, Y), &[]).output, proxy.abi_encode());
    }
    assert_eq!(remote(&mut network, proxy), (U256::from(B.id(ChainIds::TEST)), Y));
    assert_eq!(remote(&mut network, SYSTEM_ADDRESS), Default::default());
    assert_eq!(network.account(C, proxy), Default::default());

    let executed = network.send(TxEip1559 { value: U256::from(4), ..network.tx(A, proxy, &[7; 32], &[B]) });
    assert_eq!(executed.output[..], [7; 32]);
    assert_eq!(network.slot(B, Y, 0), word(proxy_of(A, USER, ChainIds::TEST)));
    assert_eq!([network.balance(A, proxy), network.balance(B, Y)], [9, 4]);

    network.deploy(
        A,
        X,
        asm().address(proxy).ops(&[EXTCODESIZE]).save(0).address(SYSTEM_ADDRESS).ops(&[EXTCODESIZE]).save(1),
    );
    network.call(X, &[], &[]);
    assert_eq!([0, 1].map(|slot| network.slot(A, X, slot)), [30, 1]);
}

#[test]
fn a_static_crossings_sender_is_known_only_on_the_chain_that_it_entered_and_while_it_lasts() {
    let ask =
        || asm().call_as(STATICCALL, SYSTEM_ADDRESS, 0, &remote_of(proxy_of(A, X, ChainIds::TEST))).pass_on();
    let read = |chain, to| asm().call_as(STATICCALL, SYSTEM_ADDRESS, 0, &read_on(chain, to, &[]));
    let known = (U256::from(A.id(ChainIds::TEST)), X);
    for (rules, near, far, expected) in [
        (Rules::V4, read(B, Y).pass_on(), ask(), known),
        (Rules::V3, read(B, Y).pass_on(), ask(), Default::default()),
        (Rules::V4, read(B, Y).pass_on(), read(C, Z).pass_on(), Default::default()),
        (Rules::V4, read(B, Y).then(read(C, Y)).pass_on(), ask(), Default::default()),
    ] {
        let mut network = Network::new();
        network.env.rules = rules;
        for (chain, address, code) in [(A, X, near), (B, Y, far), (C, Z, ask()), (C, Y, read(B, Y).pass_on())]
        {
            network.deploy(chain, address, code);
        }
        let executed = network.call(X, &[], &[B, C]);
        assert!(executed.context.success && executed.output.ends_with(&expected.abi_encode()));
        assert_eq!(network.account(B, proxy_of(A, X, ChainIds::TEST)), Default::default());
    }
}

#[test]
fn on_its_own_chain_an_account_stands_for_itself() {
    let mut network = Network::new();
    let proxy_of_call = |chain: Chain| {
        IChains::proxyOfCall { chainId: U256::from(chain.id(ChainIds::TEST)), target: Y }.abi_encode()
    };
    for (input, expected) in
        [(proxy_of_call(A), Y), (open(A, Y), Y), (proxy_of_call(B), proxy_of(B, Y, ChainIds::TEST))]
    {
        assert_eq!(network.call(SYSTEM_ADDRESS, &input, &[]).output, expected.abi_encode());
    }
    for address in [Y, proxy_of(A, Y, ChainIds::TEST), proxy_of(B, Y, ChainIds::TEST)] {
        assert_eq!(network.account(A, address), Default::default());
    }
}

#[test]
fn nobody_can_borrow_the_code_of_the_system_contract_or_a_proxy() {
    let mut network = Network::new();
    network.call(SYSTEM_ADDRESS, &open(B, Y), &[]);
    let input = call_on(B, Y, &[]);
    for (nonce, target) in (0..).zip([SYSTEM_ADDRESS, proxy_of(B, Y, ChainIds::TEST)]) {
        for op in [DELEGATECALL, CALLCODE] {
            network.deploy(A, X, asm().call_as(op, target, 0, &input).pass_on());
            assert_eq!(network.call(X, &[], &[B]).output, reason("flotilla: cannot delegate"));
        }
        let delegated =
            with_authorizations(network.tx(A, authority(), &input, &[B]), vec![authorize(0, target, nonce)]);
        assert_eq!(network.include(&delegated).executed.output, reason("flotilla: cannot delegate"));
    }
}

#[test]
fn nobody_can_deploy_a_proxy_or_a_system_contract() {
    let mut network = Network::new();
    let mut deploy = |code: &[u8]| {
        let tx = TxEip1559 { to: TxKind::Create, ..network.tx(A, X, &asm().ops(code).deployer().0, &[]) };
        network.send(tx).context.success
    };
    assert!(deploy(&[INVALID]) && !deploy(&proxy::code(B, Y, ChainIds::TEST)));
    let executed = network.call(USER.create(0), &call_on(B, Y, &[]), &[B]);
    assert!(!executed.context.success && executed.journal.is_empty());
}

#[test]
fn misuse_reverts_with_a_reason_that_the_caller_can_catch() {
    let mut network = Network::new();
    let unknown = IChains::UnknownChain { chainId: U256::from(UNKNOWN.id(ChainIds::TEST)) }.abi_encode();
    let mut dirty_address = open(B, Y);
    dirty_address[36] = 1;
    let cases = [
        (CALL, 0, call_on(A, Y, &[]), reason("flotilla: call to own chain")),
        (CALL, 0, read_on(A, Y, &[]), reason("flotilla: call to own chain")),
        (CALL, 0, call_on(UNKNOWN, Y, &[]), unknown.clone().into()),
        (CALL, 0, open(UNKNOWN, Y), unknown.into()),
        (CALL, 1, read_on(B, Y, &[]), reason("flotilla: not payable")),
        (STATICCALL, 0, open(B, Y), reason("flotilla: open in a static call")),
        (CALL, 1, vec![], reason("flotilla: bad calldata")),
        (CALL, 0, dirty_address, reason("flotilla: bad calldata")),
        (CALL, 0, call_on(B, Y, &[1; 40])[..160].to_vec(), reason("flotilla: bad calldata")),
    ];
    network.fund(A, X, 10);
    for (op, value, input, expected) in cases {
        network.deploy(
            A,
            X,
            asm().call_as(op, SYSTEM_ADDRESS, value, &input).save(0).output().ops(&[RETURN]),
        );
        let executed = network.call(X, &[], &[B]);
        assert_eq!((executed.context.success, executed.output), (true, expected));
        assert_eq!((network.slot(A, X, 0), network.balance(A, X)), (U256::ZERO, 10));
    }
}

proptest! {
    #[test]
    fn damaged_calldata_decodes_inside_the_input_or_not_at_all(
        damage in vec((0..18usize, prop_oneof![0..600u64, any::<u64>()]), 0..4),
        length in 0..700usize,
    ) {
        let mut input = run(&[(A, X, 1, &[1; 40]), (B, Y, 2, &[2; 40])]);
        for (index, word) in damage {
            input[4 + 32 * index..][..32].copy_from_slice(&word.abi_encode());
        }
        input.truncate(length);
        let decoded = Function::decode(Rules::NEWEST, &input);
        if let Some(Function::Run(legs)) = &decoded {
            prop_assert!(legs.iter().all(|(leg, _)| leg.data.end <= input.len()));
        }
        // Whatever alloy's strict decoder accepts, this one reads the same way.
        if let Ok(call) = IChains::runCall::abi_decode_validate(&input) {
            let Some(Function::Run(legs)) = decoded else { panic!("not decoded") };
            let ours = legs.into_iter().map(|(leg, value)| (leg.chain_id, leg.to, value, input[leg.data].to_vec()));
            prop_assert!(ours.eq(call.legs.into_iter().map(|leg| (leg.chainId, leg.to, leg.value, leg.data.to_vec()))));
        }
    }
}
