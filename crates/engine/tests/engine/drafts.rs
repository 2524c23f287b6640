//! A contract with one function for each way in which a draft can go stale, called at random.

use super::{
    asm::*,
    duel::{CHAINS, Duel, KEYED_SEEDS, call, signed, user},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, TxKind, U256};
use flotilla_engine::{Engine, Stats};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const CONTRACT: Address = Address::repeat_byte(0xc0);
const CREATOR: u8 = 15;
const FRAMES: u64 = 16;

fn functions() -> [Asm; 9] {
    let argument = || asm().push(4).ops(&[CALLDATALOAD]);
    let count = |slot| asm().load(slot).push(1).ops(&[ADD]).save(slot);
    let show = |value: Asm| value.ops(&[PUSH0, PUSH0, LOG1]);
    let is_seen = |slot| asm().load(slot).ops(&[TIMESTAMP, EQ]);
    let once = |slot| asm().ops(&[TIMESTAMP]).save(slot);
    [
        // One reads what only the other writes.
        argument().save(0),
        show(asm().load(0)),
        // A contended value decides a branch, and a key.
        count(1).load(1).push(7).ops(&[AND]).if_zero(count(2)),
        count(3).then(argument()).load(3).push(3).ops(&[SHR]).push(100).ops(&[ADD, SSTORE]),
        // The account may have just been given code.
        show(argument().ops(&[EXTCODESIZE])),
        // A price oracle, and one whose later calls only read what the slot's first has written.
        is_seen(4)
            .if_zero(once(4).load(0).if_zero(count(5)))
            .then(count(6))
            .then(show(asm().load(6)))
            .then(once(4)),
        is_seen(7).if_zero(once(7).then(count(8))).then(show(asm().load(8))).then(once(7)),
        // Spares them that first path.
        once(7),
        // Takes the time back, so that the slot's first path comes again.
        asm().set(4, 1).set(7, 1),
    ]
}

/// `between_frames` may do anything to the parallel engine.
pub fn play(seed: u64, between_frames: impl Fn(&mut Engine)) -> Result<Stats, String> {
    let (mut random, mut duel) = (StdRng::seed_from_u64(seed), Duel::new());
    duel.uses_keys = seed >= KEYED_SEEDS;
    let dispatch = |code: Asm, (number, body): (u64, Asm)| {
        let selector = asm().ops(&[PUSH0, CALLDATALOAD]).push(224).ops(&[SHR]);
        code.then(selector.push(number).ops(&[XOR]).if_zero(body.ops(&[STOP])))
    };
    duel.install(CHAINS[0], CONTRACT, &(0..).zip(functions()).fold(asm(), dispatch).0, 0);
    for frame in 0..FRAMES {
        let created = U256::from_be_slice(&user(CREATOR).create(frame)[..]);
        let mut offer = Vec::from_iter((0..100).map(|_| {
            let function = if random.random_bool(0.01) { 8 } else { random.random_range(0..8) };
            let argument = if function == 4 { created } else { U256::from(random.random_range(0..3)) };
            let tx =
                call(CHAINS[0], CONTRACT, [&[0, 0, 0, function][..], &argument.to_be_bytes::<32>()].concat());
            match random.random_range(0..20) {
                // It is refused, so none of its keys may be listed as read.
                0 => signed(user(14), TxEip1559 { nonce: 1, ..tx }),
                _ => duel.sign(user(random.random_range(0..6)), tx),
            }
        }));
        let creation = call(CHAINS[0], Address::ZERO, asm().push(1).ops(&[PUSH0, RETURN]).0);
        let creation = duel.sign(user(CREATOR), TxEip1559 { to: TxKind::Create, ..creation });
        offer.insert(random.random_range(0..offer.len()), creation);
        duel.try_frame(&offer)?;
        between_frames(&mut duel.parallel);
        if random.random_bool(0.5) {
            duel.next_slot();
        }
    }
    Ok(duel.parallel.stats())
}
