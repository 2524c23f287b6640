//! Random contracts whose paths fork on values that every call changes, so that most drafts end on the wrong path.

use super::{
    asm::*,
    duel::{CHAINS, Duel, KEYED_SEEDS, call, declare, user},
};
use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256, U256};
use flotilla_engine::{Engine, Stats};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const CONTRACT: Address = Address::repeat_byte(0xc0);
const CALLEE: Address = Address::repeat_byte(0xc1);
const FRAMES: u64 = 24;

fn argument() -> Asm {
    asm().push(4).ops(&[CALLDATALOAD])
}

fn count(slot: Asm) -> Asm {
    slot.ops(&[DUP1, SLOAD]).push(1).ops(&[ADD, SWAP1, SSTORE])
}

fn hash(word: Asm) -> Asm {
    word.ops(&[PUSH0, MSTORE]).push(9).push(32).ops(&[MSTORE]).push(64).ops(&[PUSH0, KECCAK256])
}

/// A few values that drift, and that differ from caller to caller, so that workers come to see every path.
fn contended(random: &mut StdRng) -> Asm {
    let sum = asm().load(random.random_range(0..2)).then(argument()).ops(&[ADD]);
    sum.push(random.random_range(0..3)).ops(&[SHR]).push([1, 3][random.random_range(0..2)]).ops(&[AND])
}

fn step(random: &mut StdRng, depth: u32) -> Asm {
    let show = |value: Asm| value.ops(&[PUSH0, PUSH0, LOG1]);
    let slot = asm().push(random.random_range(1..5));
    match random.random_range(0..if depth < 2 { 14 } else { 10 }) {
        0 => count(slot),
        1 => show(slot.ops(&[SLOAD])),
        2 => show(hash(argument())),
        3 => count(hash(asm().ops(&[CALLER]))),
        4 => count(hash(contended(random))),
        // Its key may be one that the path has, or comes to have.
        5 => show(contended(random).ops(&[SLOAD])),
        6 => show(asm().ops(&[CALLER, BALANCE])),
        7 => asm().call_as(CALL, CALLEE, random.random_range(0..2), &[]).ops(&[POP]),
        8 => asm().call_on(CHAINS[1], CALLEE).ops(&[POP]),
        9 if depth > 0 => asm().revert(),
        9 => show(asm().ops(&[GAS])),
        _ => contended(random).if_zero(step(random, depth + 1).then(step(random, depth + 1))),
    }
}

/// `between_frames` may do anything to the parallel engine.
pub fn play(seed: u64, between_frames: impl Fn(&mut Engine)) -> Result<Stats, String> {
    let (random, mut duel) = (&mut StdRng::seed_from_u64(seed), Duel::new());
    duel.uses_keys = seed >= KEYED_SEEDS;
    let mut code = count(asm().push(0));
    for _ in 0..random.random_range(1..4) {
        code = code.then(step(random, 0)).then(contended(random)).if_zero(step(random, 1));
    }
    duel.install(CHAINS[0], CONTRACT, &code.then(step(random, 0)).0, 1_000_000);
    for chain in CHAINS {
        duel.install(chain, CALLEE, &count(asm().push(0)).log(1).0, 0);
    }
    let mut access_list = declare(&CHAINS[..2]);
    if random.random_bool(0.3) {
        access_list.0.push(AccessListItem { address: CONTRACT, storage_keys: vec![B256::with_last_byte(2)] });
    }
    let lacks_keys = random.random_bool(0.2);
    duel.drafts_ahead = seed % 2 == 1;
    for _ in 0..FRAMES {
        let offer = Vec::from_iter((0..random.random_range(20..40)).map(|_| {
            let input = [&[0; 4][..], &U256::from(random.random_range(0..16)).to_be_bytes::<32>()].concat();
            let tx = TxEip1559 { access_list: access_list.clone(), ..call(CHAINS[0], CONTRACT, input) };
            duel.sign(user(random.random_range(0..12)), tx)
        }));
        if lacks_keys { duel.try_cold_frames(offer) } else { duel.try_frame(&offer).map(drop) }?;
        between_frames(&mut duel.parallel);
    }
    Ok(duel.parallel.stats())
}
