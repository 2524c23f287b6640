//! Contracts that are written to mislead the tracer, or to cost it far more than their gas.

use super::{asm::*, duel::*};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use flotilla_engine::{Forecasts, Stats};
use flotilla_machine::{proxy, proxy_of};
use flotilla_protocol::{ChainIds, Transaction};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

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
        done.send(duel.parallel.stats()).is_ok()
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

/// Runs `body`, which must keep the stack's height, so many times. It starts with one word.
fn looped(start: Asm, times: u64, body: Asm) -> Asm {
    let start = start.push(times);
    let at = start.0.len() as u64;
    let round = start.ops(&[JUMPDEST, SWAP1]).then(body).ops(&[SWAP1]).push(1).ops(&[SWAP1, SUB, DUP1]);
    round.push(at).ops(&[JUMPI, POP])
}

fn call_with(duel: &mut Duel, sender: u8, selector: u8, argument: u64) -> Arc<Transaction> {
    let input = [&[selector; 4][..], &U256::from(argument).to_be_bytes::<32>()].concat();
    duel.sign(user(sender), TxEip1559 { gas_limit: 6_000_000, ..call(CHAINS[0], TARGET, input) })
}

/// Turns the word on the stack into another, for little gas and much work or memory.
fn costly_step(rng: &mut StdRng) -> Asm {
    let (bytes, op) = (1 << rng.random_range(5..15), [MUL, DIV, SDIV, SMOD, SAR, SIGNEXTEND, BYTE]);
    match rng.random_range(0..9) {
        0 => asm().ops(&[DUP1, op[rng.random_range(0..op.len())]]),
        1 => asm().ops(&[DUP1, NOT, SWAP1, DUP1, MULMOD]),
        2 => asm().push(u64::MAX).ops(&[SWAP1, EXP]),
        3 => spread(bytes).push(bytes).ops(&[PUSH0, KECCAK256]),
        4 => asm().ops(&[DUP1]).then(spread(bytes)).push(bytes).ops(&[PUSH0, LOG0]),
        5 => spread(32).ops(&[PUSH0, MLOAD]),
        6 => asm().ops(&[DUP1, DUP1, TSTORE, DUP1, TLOAD, ADD]),
        7 => asm().load(0).ops(&[XOR, DUP1, MUL]),
        // Hands over scattered bytes, to be hashed or copied.
        _ => {
            let arguments = spread(bytes).push(32).push(0).push(bytes).push(0).push(rng.random_range(2..=4));
            arguments.ops(&[GAS, STATICCALL, POP, PUSH0, MLOAD])
        }
    }
}

/// One engine meets them all, and most come again with other selectors, each of which asks for programs of its own.
#[test]
fn random_contracts_cost_the_engine_little_more_than_their_gas() {
    let (mut duel, mut excess) = (Duel::new(), 0);
    for seed in 0..48 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let steps = Vec::from_iter((0..rng.random_range(1..3)).map(|_| costly_step(rng)));
        let body = repeated(rng.random_range(1..12), |_| steps.iter().cloned().fold(asm(), Asm::then));
        let code = looped(argument().ops(&[NOT]), 1 << rng.random_range(0..10), body).save(0);
        duel.install(CHAINS[0], TARGET, &code.0, 0);
        // The search follows up whatever is learned for too little gas.
        for selector in 1..=16 {
            let before = duel.parallel.stats();
            let offer = [0, 1].map(|sender| call_with(&mut duel, sender, selector, 7));
            let gas = duel.frame(&offer).batch.transactions[0].executed.gas_used;
            let after = duel.parallel.stats();
            let steps = after.recompiled - before.recompiled;
            assert!(steps <= gas, "seed {seed}: {steps} operations compiled again for {gas} gas");
            let bytes = |stats: Stats| stats.program_bytes + stats.fragment_bytes;
            let unpaid = (bytes(after) - bytes(before)).saturating_sub(16 * gas);
            excess += unpaid;
            assert!(excess <= 32 << 20, "seed {seed}: {excess} bytes of programs beyond their gas");
            if unpaid == 0 {
                break;
            }
        }
    }
    assert!(excess > 0 && duel.parallel.stats().programs > 24, "the search found nothing costly");
}

#[test]
fn slow_arithmetic_is_left_to_the_machine_which_can_be_stopped() {
    let fragments = |op| {
        let (mut duel, callee) = (Duel::with(false, Forecasts::IfNeeded), user(20));
        let body = repeated(10, |_| {
            asm().ops(&[DUP1, NOT, SWAP1, DUP1, op]).ops(&[XOR][..usize::from(op != MULMOD)])
        });
        duel.install(CHAINS[0], callee, &looped(asm().ops(&[GAS]), 200, body).finish(RETURN).0, 0);
        duel.install(CHAINS[0], TARGET, &repeated(20, |_| asm().call(callee, &[]).ops(&[POP])).0, 0);
        let offer = [call_with(&mut duel, 0, 1, 0)];
        assert!(duel.frame(&offer).batch.transactions[0].executed.context.success);
        duel.parallel.stats().fragments
    };
    assert_eq!([ADD, MULMOD].map(|op| fragments(op) > 0), [true, false]);
}

/// Each of a reader's paths takes 60 slots to be steady, until writers change them all in one frame.
#[test]
fn a_call_compiles_little_again_however_many_values_turn_out_contended() {
    const PATHS: u8 = 5;
    let mut duel = Duel::new();
    let write = asm().push(1).then(argument()).ops(&[SLOAD, ADD]).then(argument()).ops(&[SSTORE, STOP]);
    let sum = asm().push(3).then(repeated(60, |slot| asm().load(slot).ops(&[ADD])));
    let start = asm().ops(&[PUSH0, CALLDATALOAD]).push(224).ops(&[SHR]).if_zero(write).then(sum);
    let code = looped(start, 150, repeated(40, |_| asm().ops(&[DUP1, MUL]))).finish(RETURN);
    duel.install(CHAINS[0], TARGET, &code.0, 0);
    let reads = |duel: &mut Duel| Vec::from_iter((1..=PATHS).map(|path| call_with(duel, 1, path, 0)));
    let offer = reads(&mut duel);
    duel.frame(&offer);
    assert_eq!(duel.parallel.stats().programs, u64::from(PATHS));

    let mut offer = Vec::new();
    for slot in (50..60).rev() {
        offer.push(call_with(&mut duel, 0, 0, slot));
        offer.extend(reads(&mut duel));
    }
    duel.frame(&offer);
    let recompiled = duel.parallel.stats().recompiled;
    assert!((1..20_000).contains(&recompiled), "{recompiled} operations");
}

/// The calldata's floor hides the gas of the first calls, which end at an undeclared chain whichever way they go.
#[test]
fn a_call_to_an_account_that_delegates_to_a_proxy_is_not_forwarded() {
    let (mut duel, far, delegator) = (Duel::new(), proxy_of(CHAINS[1], TARGET, ChainIds::TEST), user(9));
    duel.install(CHAINS[0], far, &proxy::code(CHAINS[1], TARGET, ChainIds::TEST), 0);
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
