//! Every duel checks what a batch unpacks to. These check what it leaves out.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, call, user},
};
use alloy_primitives::{Address, B256, U256, keccak256};
use flotilla_protocol::{Grouped, Key};

const CONTRACT: Address = Address::repeat_byte(0xc0);

/// Of the mapping whose slot is on the stack.
fn entry(key: Asm) -> Asm {
    asm().push(32).ops(&[MSTORE]).then(key).ops(&[PUSH0, MSTORE]).push(64).ops(&[PUSH0, KECCAK256])
}

#[test]
fn a_slot_that_a_program_has_hashed_is_stored_as_that_hash_unless_that_is_longer() {
    let (caller, argument) = (|| asm().ops(&[CALLER]), || asm().push(4).ops(&[CALLDATALOAD]));
    let count = || asm().ops(&[DUP1, SLOAD]).push(1).ops(&[ADD, SWAP1, SSTORE]);
    let plain = asm().push(700).then(entry(caller())).then(count());
    let nested = asm().push(5).then(entry(caller())).then(entry(argument())).then(count());
    // No entry shows this key.
    let hidden = asm().push(9).then(entry(argument().ops(&[NOT]))).then(count());
    let mut duel = Duel::new();
    duel.install(CHAINS[0], CONTRACT, &plain.then(nested).then(hidden).0, 0);

    let stored_slots = [0, 1, 2, 3].map(|frame| {
        let argument = keccak256([frame]);
        let offer = [duel.sign(user(frame), call(CHAINS[0], CONTRACT, [&[0; 4], &argument[..]].concat()))];
        let batch =
            duel.parallel.execute(&duel.state, &duel.slot, &offer, flotilla_engine::Limits::NONE).batch;
        duel.frame(&offer);
        let (_, part) = Grouped::new(batch, 0).encode(CHAINS[0]);
        let writes = part.decode().unwrap().changes.writes.into_iter();
        let slots =
            writes.filter_map(|(key, _)| if let Key::Storage(_, slot) = key { Some(slot) } else { None });
        let is_stored = |slot: &U256| part.0.windows(32).any(|bytes| bytes == B256::from(*slot));
        slots.filter(is_stored).count()
    });
    assert_eq!([stored_slots[0], stored_slots[3]], [3, 1], "{:?}", duel.parallel.stats());
}
