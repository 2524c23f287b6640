//! The list of payments, traces and coin logs agree with each other, and with balances.

use crate::{asm::*, network::*, random::Generator};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use flotilla_machine::{COIN_LOG_ADDRESS, CallFrame};
use flotilla_protocol::{Chain, Rules, SYSTEM_ADDRESS};

const HOT: Address = Address::repeat_byte(0x77);
const STEPS: usize = 7;

type Paid = (Address, Address, u64);

fn paid_in(frame: &CallFrame) -> Vec<Paid> {
    let own = Some((frame.from, frame.to, frame.paid.to())).filter(|it: &Paid| it.2 > 0);
    own.into_iter().chain(frame.calls.iter().flat_map(paid_in)).collect()
}

fn listed(network: &Network) -> Vec<Paid> {
    let all = network.machine.coin_payments().map(|(from, to, amount)| (from, to, amount.to()));
    all.filter(|it: &Paid| it.2 > 0).collect()
}

/// One `run` that creates a forwarder and then takes these steps. Gives the payments, the coin logs, and what
/// the forwarder and its heir end with.
fn forward(rules: Rules, chain: Chain, steps: &[usize]) -> (Address, Vec<Paid>, Vec<Paid>, [u64; 2]) {
    let mut network = Network::new();
    network.env.rules = rules;
    let on = |length, body: Asm| asm().push(length).ops(&[CALLDATASIZE, SUB]).if_zero(body);
    let code = on(1, asm().address(HOT).ops(&[SELFDESTRUCT]))
        .then(on(2, asm().ops(&[ADDRESS, SELFDESTRUCT])))
        .then(on(3, asm().call_as(CALL, HOT, 3, &[])));
    network.deploy(chain, X, asm().create(0, &code.deployer()));
    let forwarder = X.create(network.account(chain, X).nonce);
    network.deploy(chain, Y, asm().call_as(CALL, forwarder, 2, &[]));
    network.deploy(chain, Z, asm().call_as(CALL, Y, 0, &[]).revert());
    network.deploy(chain, Address::repeat_byte(0x44), asm().call(Z, &[]));
    network.fund(chain, Y, 100);
    let kinds: [(Address, u64, &[u8]); STEPS] = [
        (forwarder, 5, &[]),
        (Y, 0, &[]),
        (Address::repeat_byte(0x44), 0, &[]),
        (forwarder, 0, &[0]),
        (forwarder, 1, &[0]),
        (forwarder, 0, &[0; 2]),
        (forwarder, 0, &[0; 3]),
    ];
    let calls = [(X, 0, &[][..])].into_iter().chain(steps.iter().map(|step| kinds[*step]));
    let legs = Vec::from_iter(calls.map(|(to, value, input)| (chain, to, value, input)));
    let transaction =
        sign(TxEip1559 { gas_limit: 2_000_000, ..network.tx(A, SYSTEM_ADDRESS, &run(&legs), &[]) });
    let (_, root) = network.machine.trace(&network.env, &network.state, &transaction).unwrap();
    let payments = listed(&network);
    assert_eq!(paid_in(&root), payments, "{steps:?}");

    let executed = network.include(&transaction).executed;
    assert!(executed.context.success);
    let logs = executed.logs.iter().filter(|(_, log)| log.address == COIN_LOG_ADDRESS).map(|(_, log)| {
        let [from, to] = [1, 2].map(|topic| Address::from_word(log.topics[topic]));
        (from, to, U256::from_be_slice(&log.data).to())
    });
    let logs = logs.filter(|it: &Paid| it.2 > 0).collect();
    (forwarder, payments, logs, [forwarder, HOT].map(|address| network.balance(chain, address)))
}

#[test]
fn payments_add_up_to_balances_however_a_forwarder_is_paid_and_destroyed() {
    for number in 0..STEPS.pow(4) {
        let steps = [0, 1, 2, 3].map(|place| number / STEPS.pow(place) % STEPS);
        let (forwarder, payments, logs, balances) = forward(Rules::NEWEST, [A, B][number % 2], &steps);
        for (address, balance) in [forwarder, HOT].into_iter().zip(balances) {
            let sum = |end: fn(&Paid) -> Address| {
                payments.iter().filter(|it| end(it) == address).map(|it| it.2).sum::<u64>()
            };
            assert_eq!(sum(|it| it.1), sum(|it| it.0) + balance, "{steps:?}: {payments:?}");
        }
        assert_eq!(logs, Vec::from_iter(payments.into_iter().filter(|it| it.0 == USER)), "{steps:?}");
    }
}

#[test]
fn slots_from_before_rules_7_keep_their_payments_and_logs() {
    // It is flushed, paid, flushed and paid again.
    let (forwarder, payments, logs, _) = forward(Rules::V6, B, &[3, 0, 3, 0]);
    assert_eq!(payments, [(forwarder, HOT, 5)]);
    assert_eq!(logs, [(USER, forwarder, 5); 2]);
}

#[test]
fn traces_and_the_list_agree_on_random_programs() {
    let mut count = 0;
    for seed in 0..300 {
        let mut random = Generator::new(seed, &[A, B, C]);
        let mut network = random.network();
        let transaction = sign(random.transaction(&network));
        let (_, root) = network.machine.trace(&network.env, &network.state, &transaction).unwrap();
        // A `CALLCODE` names the code's owner, and pays its own caller.
        let amounts = |payments: Vec<Paid>| {
            Vec::from_iter(payments.into_iter().map(|(from, _, amount)| (from, amount)))
        };
        assert_eq!(amounts(paid_in(&root)), amounts(listed(&network)), "seed {seed}");
        count += listed(&network).len();
    }
    assert!(count > 100, "{count}");
}
