//! The judge's crossing rules against the nodes', on random programs.

use crate::{
    network::{CHAINS, IChains, Network, SIGNERS, Signer, chain, funded, proxy_of},
    programs::{CONTRACTS, Code, Dice, contract},
};
use alloy_consensus::{TxEip1559, TxEip7702};
use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_primitives::{B256, Bytes, TxKind, U256};
use alloy_sol_types::{Revert, SolCall, SolError};
use flotilla_machine::{COIN_LOG_ADDRESS, Env, declared_chains};
use flotilla_protocol::{
    CallOutcome, Chain, ChainIds, ChainSet, Executed, Key, Params, RecordHeader, Rules, SYSTEM_ADDRESS,
    Transaction, Value,
    genesis::{Genesis, GenesisAccount},
    naming_nonce_key, read_kept_output,
};
use rand::{SeedableRng, rngs::StdRng};
use revm::bytecode::opcode::*;
use std::collections::BTreeSet;

/// Each of these must come up, or the programs have stopped reaching a rule.
const RULES: &[&str] = &[
    "Call Success",
    "Call Failure",
    "Call Undeclared",
    "Static Success",
    "Static Failure",
    "Static Undeclared",
    "Leg Success",
    "Leg Failure",
    "Leg Undeclared",
    "Sweep Success",
    "Sweep Failure",
    "NoCode",
    "a coin log at home",
    "a coin log on another chain",
    "a payment that is undone",
    "long revert data that is kept whole",
    "long revert data that sets the gas used",
    "long revert data that is cut short",
    "a failure that is caught",
    "a success that is undone",
    "a return to an earlier chain",
    "a call to a proxy on the far chain",
    "a callback to the signer's chain from a far leg",
    "value that crosses",
    "a refund that crosses",
    "input over 1,024 bytes",
    "output over 1,024 bytes",
    "an output that is abridged",
    "too little gas for the far chain",
    "far reads and writes",
    "far logs",
    "UnknownChain",
    "UndeclaredChain",
    "flotilla: cannot delegate",
    "flotilla: run must be the transaction's target",
    "flotilla: declare must be the transaction's target",
    "a standing declaration that is used",
    "LegFailed",
    "flotilla: bad calldata",
    "flotilla: not payable",
    "flotilla: open in a static call",
    "flotilla: call to own chain",
    "a new nonce key",
    "a nonce key that is used again",
    "a new nonce key that starts above zero",
];

#[test]
fn both_implementations_agree_on_random_programs() {
    let seeds = std::env::var("CROSSING_SEEDS").map_or(120, |seeds| seeds.parse().unwrap());
    let reached: BTreeSet<String> = std::thread::scope(|scope| {
        let share =
            |first| move || (first..seeds).step_by(4).flat_map(compare_one_network).collect::<BTreeSet<_>>();
        let threads = [0, 1, 2, 3].map(|first| scope.spawn(share(first)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let missed: Vec<_> = RULES.iter().filter(|rule| !reached.contains(**rule)).collect();
    assert!(missed.is_empty(), "no program reached {missed:?}");
}

#[test]
fn a_home_leg_that_cannot_pay_for_its_output_undoes_its_crossings_before_the_earlier_legs() {
    let read = IChains::readOnCall {
        chainId: U256::from(chain(2).id(ChainIds::TEST)),
        to: contract(1),
        data: Bytes::new(),
    };
    let input = read.abi_encode();
    // Passes its input to the system contract, and returns 50,000 bytes.
    let mut code = Code::default();
    code.ops(&[CALLDATASIZE, PUSH0, PUSH0, CALLDATACOPY, PUSH0, PUSH0, CALLDATASIZE, PUSH0]);
    code.push(SYSTEM_ADDRESS.as_slice()).ops(&[GAS, STATICCALL]).number(50_000).ops(&[PUSH0, RETURN]);
    let mut genesis = funded();
    genesis.alloc.insert(contract(0), GenesisAccount::contract(code.0.into()));
    let mut network = Network::new(genesis);

    let leg = |number, to, data| IChains::Leg {
        chainId: U256::from(chain(number).id(ChainIds::TEST)),
        to,
        value: U256::ZERO,
        data,
    };
    let at_home = leg(1, contract(0), input.into());
    let legs = vec![at_home.clone(), at_home, leg(2, contract(1), Bytes::new())];
    let (to, input) = (SYSTEM_ADDRESS.into(), IChains::runCall { legs }.abi_encode().into());
    let fields = TxEip1559 { to, input, gas_limit: 1_200_000, ..network.blank(Signer(0), chain(1)) };
    let executed = network.frame(vec![Signer(0).sign(fields)]);
    let undone: Vec<_> = executed[0].journal.iter().map(|call| call.undone).collect();
    assert_eq!(undone, [Some(6), Some(5)]);
    network.seal();
    crate::assert_finds(&network.check(None), &[]);
}

/// Releases before 0.3.0 took a genesis that makes this possible.
#[test]
fn a_selfdestruct_that_would_overflow_its_heir_fails_from_version_3_of_the_rules() {
    let (heir, rich) = (contract(1), U256::MAX - U256::from(8));
    for (rules, value, success, left) in [
        (Rules::V2, 100, true, U256::from(91)),
        (Rules::V3, 100, false, rich),
        (Rules::V3, 8, true, U256::MAX),
    ] {
        let mut code = Code::default();
        code.push(heir.as_slice()).ops(&[SELFDESTRUCT]);
        let mut genesis = funded();
        genesis.alloc.insert(contract(0), GenesisAccount::contract(code.0.clone().into()));
        genesis.alloc.insert(heir, GenesisAccount { balance: rich, ..GenesisAccount::default() });
        for (to, input) in [(TxKind::Call(contract(0)), Bytes::new()), (TxKind::Create, code.0.into())] {
            let mut network = Network::under(rules, genesis.clone());
            let fields =
                TxEip1559 { to, input, value: U256::from(value), ..network.blank(Signer(0), chain(1)) };
            assert_eq!(network.frame(vec![Signer(0).sign(fields)])[0].context.success, success);
            assert_eq!(network.value(chain(1), Key::Account(heir)).as_account().balance, left);
            network.seal();
            crate::assert_finds(&network.check(None), &[]);
        }
    }
}

#[test]
fn an_empty_call_forwards_the_coins_that_an_unopened_proxy_got_from_version_3_of_the_rules() {
    let (target, far) = (contract(1), chain(2));
    let proxy = proxy_of(far, target, ChainIds::TEST);
    let open = IChains::openCall { chainId: U256::from(far.id(ChainIds::TEST)), target }.abi_encode();
    let access_list = AccessList(vec![AccessListItem {
        address: SYSTEM_ADDRESS,
        storage_keys: vec![U256::from(far.id(ChainIds::TEST)).into()],
    }]);
    for (rules, last) in [(Rules::V2, [9, 4]), (Rules::V3, [0, 13]), (Rules::V4, [0, 13])] {
        let mut genesis = funded();
        genesis.alloc.insert(target, GenesisAccount::contract([STOP].into()));
        let mut network = Network::under(rules, genesis);
        for (to, value, input, balances) in [
            (proxy, 9, vec![], [9, 0]),
            (SYSTEM_ADDRESS, 0, open.clone(), [9, 0]),
            (proxy, 4, vec![], [9, 4]),
            (proxy, 0, vec![1], [9, 4]),
            (proxy, 0, vec![], last),
        ] {
            let (to, value, input, access_list) =
                (to.into(), U256::from(value), input.into(), access_list.clone());
            let fields = TxEip1559 { to, value, input, access_list, ..network.blank(Signer(0), chain(1)) };
            assert!(network.frame(vec![Signer(0).sign(fields)])[0].context.success);
            let balance = |(on, of)| network.value(on, Key::Account(of)).as_account().balance.to::<u64>();
            assert_eq!([(chain(1), proxy), (far, target)].map(balance), balances);
        }
        network.seal();
        crate::assert_finds(&network.check(None), &[]);
    }
}

/// Releases before 0.3.0 took a genesis that makes this possible.
#[test]
fn a_sweep_that_would_overflow_its_target_fails() {
    let (target, far) = (contract(1), chain(2));
    let proxy = proxy_of(far, target, ChainIds::TEST);
    let mut genesis = funded();
    for (address, balance) in [(target, U256::MAX), (proxy, U256::ONE)] {
        genesis.alloc.insert(address, GenesisAccount { balance, ..GenesisAccount::default() });
    }
    let (mut network, id) = (Network::new(genesis), U256::from(far.id(ChainIds::TEST)));
    for (to, input, success) in [
        (SYSTEM_ADDRESS, IChains::declareCall::new((vec![id],)).abi_encode(), true),
        (SYSTEM_ADDRESS, IChains::openCall::new((id, target)).abi_encode(), true),
        (proxy, Vec::new(), false),
    ] {
        let fields = TxEip1559 { to: to.into(), input: input.into(), ..network.blank(Signer(0), chain(1)) };
        assert_eq!(network.frame(vec![Signer(0).sign(fields)])[0].context.success, success);
    }
    network.seal();
    crate::assert_finds(&network.check(None), &[]);
}

fn compare_one_network(seed: u64) -> impl Iterator<Item = String> {
    let old = [Rules::V1, Rules::V2, Rules::V3, Rules::V4]
        .into_iter()
        .flat_map(move |rules| compare_under(rules, seed));
    old.chain(seed.is_multiple_of(3).then(|| compare_with_keys(seed)).into_iter().flatten())
}

/// With an odd seed the network begins under rules 5, where the same access lists name no keys.
fn compare_with_keys(seed: u64) -> BTreeSet<String> {
    let mut dice = Dice(StdRng::seed_from_u64(seed));
    let mut network = Network::under([Rules::V6, Rules::V5][seed as usize % 2], genesis(&mut dice));
    let (mut reached, mut sent) = (BTreeSet::new(), Vec::new());
    for next_rules in [Rules::V6, Rules::V7, Rules::V7, Rules::V7] {
        let env = Env::new(&network.params, &network.open.header.env);
        // So that some keys are first used under each version.
        let last_key = 2 + 2 * u8::from(env.rules >= Rules::V7);
        for _ in 0..5 {
            let mut frame = Vec::new();
            for signer in (0..SIGNERS as u8).map(Signer) {
                let mut fields = fields(&mut dice, &network, signer);
                fields
                    .access_list
                    .0
                    .push(naming_nonce_key(B256::with_last_byte(dice.below((last_key + 1).into()) as u8)));
                let sender = env.sender(&signer.sign(fields.clone()));
                fields.nonce = sender.next_nonce(env.key_start, &network).unwrap();
                let is_new = network.value(sender.home, sender.nonce_leaf()) == Value::Absent;
                let rule = match (is_new, fields.nonce) {
                    (true, 0) => "a new nonce key",
                    (true, _) => "a new nonce key that starts above zero",
                    (false, _) => "a nonce key that is used again",
                };
                reached.extend(sender.is_keyed().then(|| rule.into()));
                frame.push(perhaps_delegating(&mut dice, &network, signer, fields, sender.is_keyed()));
            }
            let ran = network.frame(frame.clone());
            sent.extend(frame.into_iter().filter(|it| ran.iter().any(|ran| ran.context.hash == it.hash)));
        }
        let mut again = network.clone();
        assert_eq!(again.frame(sent.clone()), [], "seed {seed}");
        network.seal();
        network.header().env.rules = next_rules;
    }
    let findings = network.check(None);
    assert!(findings.found.is_empty() && findings.compared["transactions"] > 40, "seed {seed}: {findings}");
    reached
}

fn compare_under(rules: Rules, seed: u64) -> BTreeSet<String> {
    let mut dice = Dice(StdRng::seed_from_u64(seed));
    let mut network = Network::under(rules, genesis(&mut dice));
    let mut reached = BTreeSet::new();
    for _ in 0..4 {
        for _ in 0..5 {
            let signers: Vec<_> = (0..SIGNERS as u8).map(Signer).collect();
            let frame: Vec<_> =
                signers.iter().map(|&signer| transaction(&mut dice, &network, signer)).collect();
            let env = network_env(rules);
            let own: Vec<_> = frame.iter().map(|sent| (sent.hash, declared_chains(&env, sent))).collect();
            for executed in network.frame(frame) {
                note_rules(rules, &executed, &mut reached);
                let beyond = |own| !executed.touched().difference(own).is_empty();
                if own.iter().any(|&(hash, own)| hash == executed.context.hash && beyond(own)) {
                    reached.insert("a standing declaration that is used".into());
                }
            }
        }
        network.seal();
    }
    let findings = network.check(None);
    assert!(findings.found.is_empty(), "seed {seed}: {findings}");
    assert!(findings.compared["transactions"] > 40, "seed {seed}: {findings}");
    reached
}

fn network_env(rules: Rules) -> Env {
    let params = Params { chains: CHAINS, rules, ..Params::default() };
    Env::new(&params, &RecordHeader::genesis(&params).env)
}

fn genesis(dice: &mut Dice) -> Genesis {
    let mut genesis = funded();
    for chain in ChainSet::first(CHAINS).iter() {
        let alloc = genesis.chain_alloc.entry(chain).or_default();
        for index in 0..CONTRACTS {
            let (balance, storage) = (U256::from(dice.below(5000)), [(U256::ONE, U256::ONE)].into());
            alloc.insert(
                contract(index),
                GenesisAccount { balance, storage, ..GenesisAccount::contract(dice.program(true)) },
            );
        }
        // Coins sent to a proxy before it is opened.
        let early = GenesisAccount { balance: U256::from(9), ..GenesisAccount::default() };
        alloc.insert(proxy_of(dice.chain(), dice.contract(), ChainIds::TEST), early);
    }
    genesis
}

fn transaction(dice: &mut Dice, network: &Network, signer: Signer) -> Transaction {
    let fields = fields(dice, network, signer);
    perhaps_delegating(dice, network, signer, fields, false)
}

fn fields(dice: &mut Dice, network: &Network, signer: Signer) -> TxEip1559 {
    let home = dice.chain();
    let mut fields = network.blank(signer, home);
    fields.max_priority_fee_per_gas = dice.pick(&[0, 7]);
    fields.gas_limit = 70_000 + dice.pick(&[0, 50_000, 500_000, 2_000_000]) + dice.below(50_000) as u64;
    fields.value = if dice.one_in(6) { U256::from(dice.below(1000)) } else { U256::ZERO };
    let target = if dice.one_in(6) { SYSTEM_ADDRESS } else { dice.address() };
    (fields.to, fields.input) = match dice.below(10) {
        0 => (TxKind::Create, dice.program(true)),
        1..4 => (SYSTEM_ADDRESS.into(), dice.legs().into()),
        4 if dice.one_in(2) => {
            let standing = vec![dice.chain_id(), dice.chain_id()];
            (SYSTEM_ADDRESS.into(), IChains::declareCall::new((standing,)).abi_encode().into())
        }
        _ => (target.into(), dice.input_for(target)),
    };
    let all = (1..=CHAINS).map(|number| U256::from(chain(number).id(ChainIds::TEST)));
    let ids: Vec<_> = if dice.one_in(4) { vec![dice.chain_id(), dice.chain_id()] } else { all.collect() };
    let declaration =
        AccessListItem { address: SYSTEM_ADDRESS, storage_keys: ids.into_iter().map(Into::into).collect() };
    let hint = AccessListItem { address: dice.contract(), storage_keys: vec![U256::ONE.into()] };
    fields.access_list = AccessList([declaration, hint].into_iter().filter(|_| !dice.one_in(8)).collect());
    fields
}

fn perhaps_delegating(
    dice: &mut Dice,
    network: &Network,
    signer: Signer,
    fields: TxEip1559,
    is_keyed: bool,
) -> Transaction {
    let home = Chain::from_id(fields.chain_id, ChainIds::TEST).unwrap();
    match fields.to {
        TxKind::Call(to) if dice.one_in(12) => {
            let authority = Signer(dice.below(SIGNERS) as u8);
            let nonce = network.blank(authority, home).nonce + u64::from(authority == signer && !is_keyed);
            let delegate = if dice.one_in(4) { SYSTEM_ADDRESS } else { dice.address() };
            signer.sign(TxEip7702 {
                authorization_list: vec![authority.authorize(delegate, nonce)],
                to,
                chain_id: fields.chain_id,
                nonce: fields.nonce,
                gas_limit: fields.gas_limit,
                max_fee_per_gas: fields.max_fee_per_gas,
                max_priority_fee_per_gas: fields.max_priority_fee_per_gas,
                value: fields.value,
                access_list: fields.access_list,
                input: fields.input,
            })
        }
        _ => signer.sign(fields),
    }
}

fn note_rules(rules: Rules, executed: &Executed, reached: &mut BTreeSet<String>) {
    let home = executed.context.home;
    for output in executed.journal.iter().map(|call| &call.response.output).chain([&executed.output]) {
        reached.extend(IChains::NoCode::abi_decode(output).map(|_| "NoCode".into()));
        reached.extend(Revert::abi_decode(output).map(|revert| revert.reason));
        reached.extend(IChains::UnknownChain::abi_decode(output).map(|_| "UnknownChain".into()));
        reached.extend(IChains::UndeclaredChain::abi_decode(output).map(|_| "UndeclaredChain".into()));
    }
    reached.extend(IChains::LegFailed::abi_decode(&executed.output).map(|_| "LegFailed".into()));
    reached.extend((executed.output.len() == 1024).then(|| "an output that is abridged".into()));
    if !executed.context.success && executed.output.len() > 1024 && rules >= Rules::V4 {
        let (start, length) = read_kept_output(rules, &executed.output);
        let fate = match start.len() as u64 {
            kept if kept < length => "is cut short",
            kept if 10 * kept == executed.gas_used => "sets the gas used",
            _ => "is kept whole",
        };
        reached.insert(format!("long revert data that {fate}"));
    }
    for (chain, _) in executed.logs.iter().filter(|(_, log)| log.address == COIN_LOG_ADDRESS) {
        reached
            .insert(if *chain == home { "a coin log at home" } else { "a coin log on another chain" }.into());
    }
    for call in &executed.journal {
        let (request, response) = (&call.request, &call.response);
        let succeeded = response.outcome == CallOutcome::Success;
        let forwarded = executed
            .journal
            .iter()
            .any(|next| (next.entered, next.request.depth) == (call.entered + 1, request.depth + 1));
        reached.insert(format!("{:?} {:?}", request.kind, response.outcome));
        let rules = [
            ("a failure that is caught", !succeeded && executed.context.success),
            ("a success that is undone", call.undone.is_some() && executed.context.success),
            ("a return to an earlier chain", succeeded && call.to_chain == home),
            ("a call to a proxy on the far chain", forwarded && request.to != SYSTEM_ADDRESS),
            (
                "a callback to the signer's chain from a far leg",
                call.to_chain == home && request.origin_chain != home,
            ),
            ("value that crosses", succeeded && !request.value.is_zero()),
            (
                "a payment that is undone",
                call.undone.is_some() && !request.value.is_zero() && executed.context.success,
            ),
            ("a refund that crosses", response.gas_refunded != 0),
            ("input over 1,024 bytes", request.input.len() > 1024),
            ("output over 1,024 bytes", response.output.len() > 1024),
            ("too little gas for the far chain", response.gas_used == request.gas),
            ("far reads and writes", !call.effects.reads.is_empty() && !call.effects.writes.is_empty()),
            ("far logs", executed.logs.iter().any(|(chain, _)| *chain != home)),
        ];
        reached.extend(rules.into_iter().filter(|(_, met)| *met).map(|(rule, _)| rule.into()));
    }
}

#[test]
fn both_implementations_take_burnt_coin_off_coin_logs_from_version_7_of_the_rules() {
    // With one byte of input it destroys itself for an heir, and with two for itself.
    let mut code = Code::default();
    code.ops(&[CALLDATASIZE, PUSH1, 5, JUMPI, STOP, JUMPDEST]).push(contract(1).as_slice());
    code.ops(&[CALLDATASIZE, PUSH1, 1, EQ, PUSH1, 36, JUMPI, POP, ADDRESS, JUMPDEST, SELFDESTRUCT]);
    let mut init = Code::default();
    init.ops(&[PUSH1, 38, DUP1, PUSH1, 9, PUSH0, CODECOPY, PUSH0, RETURN]).ops(&code.0);
    let mut factory = Code::default();
    factory.ops(&[PUSH1, 47, DUP1, PUSH1, 11, PUSH0, CODECOPY, PUSH0, PUSH0, CREATE, STOP]).ops(&init.0);
    for (rules, far) in [(Rules::V6, chain(2)), (Rules::V7, chain(1)), (Rules::V7, chain(2))] {
        let mut genesis = funded();
        genesis.alloc.insert(contract(0), GenesisAccount::contract(factory.0.clone().into()));
        let (mut network, mut amounts) = (Network::under(rules, genesis), BTreeSet::new());
        for number in 0..64 {
            let forwarder =
                contract(0).create(network.value(far, Key::Account(contract(0))).as_account().nonce);
            let leg = |to, (value, length): (u8, usize)| IChains::Leg {
                chainId: U256::from(far.id(ChainIds::TEST)),
                to,
                value: U256::from(value),
                data: vec![0; length].into(),
            };
            let steps =
                [0, 2, 4].map(|shift| leg(forwarder, [(5, 0), (0, 1), (5, 1), (0, 2)][number >> shift & 3]));
            let legs = [leg(contract(0), (0, 0))].into_iter().chain(steps).collect();
            let (to, input) = (SYSTEM_ADDRESS.into(), IChains::runCall { legs }.abi_encode().into());
            let fields = TxEip1559 { to, input, gas_limit: 900_000, ..network.blank(Signer(0), chain(1)) };
            let [executed] = network.frame(vec![Signer(0).sign(fields)]).try_into().unwrap();
            assert!(executed.context.success);
            amounts.extend(executed.logs.iter().map(|(_, log)| U256::from_be_slice(&log.data).to::<u8>()));
        }
        assert_eq!(amounts, if rules == Rules::V6 { [5].into() } else { [0, 5].into() });
        network.seal();
        crate::assert_finds(&network.check(None), &[]);
    }
}
