//! Contracts that are written to mislead the tracer, or to cost it far more than their gas.

use super::{asm::*, duel::*};
use alloy_primitives::{Address, U256};
use flotilla_engine::Stats;
use flotilla_machine::{proxy, proxy_of};
use std::{sync::mpsc, time::Duration};

const TARGET: Address = Address::repeat_byte(0xc0);
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

fn argument() -> Asm {
    asm().push(4).ops(&[CALLDATALOAD])
}

/// Fills memory with the low byte of the word that it pops, so that no byte runs into the next.
fn spread(bytes: u64) -> Asm {
    let double = |code: Asm, bit: u32| code.push(1u64 << bit).push(0).push(1u64 << bit).ops(&[MCOPY]);
    (0..bytes.ilog2()).fold(asm().ops(&[PUSH0, MSTORE8]), double)
}

fn repeated(times: usize, code: impl Fn(u64) -> Asm) -> Asm {
    (0..times as u64).map(code).fold(asm(), Asm::then)
}

/// What the engine has learned after a few calls of `code`.
fn learned_from(code: Asm) -> Stats {
    let (done, stats) = mpsc::channel();
    std::thread::spawn(move || {
        let mut duel = Duel::new();
        duel.install(CHAINS[0], TARGET, &code.0, 0);
        for number in 1..=4 {
            let input = [&[1, 2, 3, 4][..], &U256::from(number).to_be_bytes::<32>()].concat();
            let offer = [duel.sign(user(0), call(CHAINS[0], TARGET, input))];
            assert!(duel.frame(&offer).batch.transactions[0].executed.context.success);
        }
        done.send(duel.parallel.stats())
    });
    stats.recv_timeout(PATIENCE).expect("the tracer ends")
}

#[test]
fn an_offset_that_is_reached_by_countless_ways_is_traced() {
    let level = |_| asm().ops(&[DUP1, ADD]).then(spread(32)).ops(&[PUSH0, MLOAD]);
    let offset = |at| asm().push(at).push(31).ops(&[MSTORE8, PUSH0, MLOAD, CALLDATALOAD, POP]);
    let code = argument().then(repeated(5, level)).then(repeated(250, offset));
    assert!(learned_from(code).programs > 0);
}

#[test]
fn no_program_hashes_more_scattered_bytes_than_the_committer_can_walk() {
    let hashes = |bytes: u64| {
        let hash = |less| asm().push(bytes - less).ops(&[PUSH0, KECCAK256, XOR]);
        argument().then(spread(bytes)).push(0).then(repeated(8, hash)).save(0)
    };
    assert!(learned_from(hashes(64)).programs > 0);
    let Stats { programs, fragments, .. } = learned_from(hashes(64 << 10));
    assert_eq!((programs, fragments), (0, 0));
}

/// The calldata's floor hides the gas of the first calls, which end at an undeclared chain whichever way they go.
#[test]
fn a_call_to_an_account_that_delegates_to_a_proxy_is_not_forwarded() {
    let (mut duel, far, delegator) = (Duel::new(), proxy_of(CHAINS[1], TARGET), user(9));
    duel.install(CHAINS[0], far, &proxy::code(CHAINS[1], TARGET), 0);
    duel.install(CHAINS[0], delegator, &[&[0xef, 1, 0], &far[..]].concat(), 0);
    let code =
        asm().call(delegator, &[]).ops(&[POP]).then(argument()).if_zero(asm().call(far, &[]).ops(&[POP]));
    duel.install(CHAINS[0], TARGET, &code.0, 0);
    for succeeds in [false, false, false, true] {
        let input = [&[1, 2, 3, 4][..], &U256::from(succeeds).to_be_bytes::<32>(), &[0xab; 3_000]].concat();
        let offer = [duel.sign(user(0), call(CHAINS[0], TARGET, input))];
        assert_eq!(duel.frame(&offer).batch.transactions[0].executed.context.success, succeeds);
    }
}
