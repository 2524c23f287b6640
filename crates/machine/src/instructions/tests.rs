//! Blocks against revm's instructions, one by one.

use super::Programs;
use crate::{Env, Machine, MemoryState, Outcome, Status, tx::Tx};
use alloy_primitives::{Address, Bytes, U256, keccak256};
use flotilla_protocol::{Account, Chain, ChainSet, Key, Params, RecordHeader, Value};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use revm::{bytecode::opcode::*, interpreter::InstructionResult};

const CONTRACT: Address = Address::repeat_byte(0xcc);
/// Code is cut into sections of this size. Each starts with a JUMPDEST, and is filled with them.
const SECTION_BYTES: usize = 96;

fn word(random: &mut StdRng) -> U256 {
    let edges = [U256::ZERO, U256::from(32), U256::from(256), U256::ONE << 64, U256::ONE << 255];
    match random.random_range(0..8) {
        0 => U256::from_limbs(random.random()),
        1..4 => U256::from(random.random_range(0..200)),
        _ => edges
            .choose(random)
            .unwrap()
            .wrapping_add(U256::from(random.random_range(0..3)))
            .wrapping_sub(U256::ONE),
    }
}

fn push(word: U256) -> Vec<u8> {
    let bytes = word.to_be_bytes_trimmed_vec();
    [&[PUSH0 + bytes.len() as u8], &bytes[..]].concat()
}

/// A few instructions that seldom fail.
fn phrase(random: &mut StdRng, sections: usize) -> Vec<u8> {
    let place = push(U256::from(random.random_range(0..sections) * SECTION_BYTES));
    let offset = push(U256::from(random.random_range(0..200)));
    let arithmetic = [ADD, MUL, SUB, DIV, LT, GT, SLT, SGT, EQ, AND, OR, XOR, SHL, SHR, SAR, MOD, BYTE, EXP];
    let pick = |random: &mut StdRng, opcodes: &[u8]| *opcodes.choose(random).unwrap();
    match random.random_range(0..100) {
        0..14 => push(word(random)),
        14..28 => vec![random.random_range(DUP1..=DUP16)],
        28..42 => vec![random.random_range(SWAP1..=SWAP16)],
        42..60 => vec![random.random_range(DUP1..=DUP4), pick(random, &arithmetic)],
        60..66 => vec![pick(random, &[ISZERO, NOT, POP, SLOAD, TLOAD, CALLDATALOAD, GAS, PC, MSIZE, CALLER])],
        66..73 => [offset, vec![pick(random, &[MLOAD, MLOAD, MSTORE, MSTORE, MSTORE8])]].concat(),
        73..76 => [push(U256::from(random.random_range(0..160))), offset, vec![KECCAK256]].concat(),
        76..78 => vec![DUP2, pick(random, &[SSTORE, TSTORE, MULMOD])],
        78..86 => [vec![ISZERO; random.random_range(0..3)], place, vec![JUMPI]].concat(),
        86..88 => [vec![DUP3, ISZERO], place, vec![JUMPI, PUSH0, PUSH0, REVERT]].concat(),
        88..90 => [place, vec![JUMP]].concat(),
        // The same destination, which the translator cannot know.
        90..92 => [place, vec![CALLVALUE, ADD, pick(random, &[JUMP, JUMPI])]].concat(),
        92 => vec![random.random()],
        _ => vec![POP; random.random_range(1..4)],
    }
}

/// It ends by returning its memory and the top of its stack.
fn code(random: &mut StdRng) -> Vec<u8> {
    let height = *[3, 20, 40, 40, 60, 1_000, 1_020].choose(random).unwrap();
    let fill =
        Vec::from_iter((0..height).flat_map(|_| if height > 60 { vec![GAS] } else { push(word(random)) }));
    let (first, sections) = (fill.len().div_ceil(SECTION_BYTES), random.random_range(1..8));
    let mut code = fill;
    for section in first..first + sections {
        code.resize(section * SECTION_BYTES + 1, JUMPDEST);
        while code.len() < (section + 1) * SECTION_BYTES - 34 {
            code.extend(phrase(random, first + sections + 1));
        }
    }
    code.resize((first + sections) * SECTION_BYTES + 1, JUMPDEST);
    code.extend([MSIZE, MSTORE].repeat(random.random_range(0..20)));
    code.extend([MSIZE, PUSH0, RETURN]);
    code
}

fn run(machine: &mut Machine, code: &[u8], gas: u64) -> Outcome {
    let (params, home, hash) = (Params::default(), Chain::new(1).unwrap(), keccak256(code));
    let mut state = MemoryState::default();
    state.set(
        home,
        Key::Account(CONTRACT),
        Value::account(Account { code_hash: Some(hash), ..Account::default() }),
    );
    state.set(home, Key::Code(hash), Value::Code(Bytes::copy_from_slice(code)));
    let tx = Tx {
        hash,
        signer: Address::ZERO,
        home,
        nonce: None,
        gas_limit: 21_000 + gas,
        base_fee: 0,
        max_fee: 0,
        max_priority_fee: 0,
        to: CONTRACT.into(),
        value: U256::ZERO,
        input: &Bytes::new(),
        access_list: &[],
        authorizations: None,
        also_declared: ChainSet::EMPTY,
    };
    machine.execute_tx(&Env::new(&params, &RecordHeader::genesis(&params).env), &state, &tx).unwrap()
}

#[test]
fn blocks_end_as_single_steps_do_with_any_gas() {
    let (mut blocks, mut steps, mut endings) = (Machine::new(), Machine::new(), Vec::new());
    steps.programs = Programs::exhausted();
    let first_seed = rand::random::<u32>().into();
    for seed in first_seed..first_seed + 10_000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let code = code(random);
        let spent = run(&mut steps, &code, 60_000).gas_spent - 21_000;
        for gas in [
            60_000,
            spent,
            spent.saturating_sub(1),
            random.random_range(0..=spent),
            random.random_range(0..3_000),
        ] {
            blocks.programs = Programs::default();
            let expected = run(&mut steps, &code, gas);
            assert_eq!(run(&mut blocks, &code, gas), expected, "seed {seed}, with {gas} gas");
            endings.push(expected.status);
        }
    }
    use InstructionResult::*;
    let halts = [OutOfGas, MemoryOOG, StackUnderflow, StackOverflow, InvalidJump].map(Status::Halt);
    for ending in [Status::Success, Status::Revert].iter().chain(&halts) {
        assert!(endings.iter().filter(|status| *status == ending).count() > 50, "few end in {ending:?}");
    }
}
