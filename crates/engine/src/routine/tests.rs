use super::*;
use crate::{
    calls::{Load, Memory},
    program::{Code, Pure::*},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// Words with runs of ones and zeros at the limbs' edges, where carries go wrong.
fn word(random: &mut StdRng) -> U256 {
    let limb =
        |_| *[0, 1, u64::MAX, u64::MAX, 1 << 63, random.random(), random.random()].choose(random).unwrap();
    let word = U256::from_limbs(std::array::from_fn(limb));
    match random.random_range(0..4) {
        0 => U256::from(random.random_range(0..260)),
        1 => word >> random.random_range(0..256usize),
        _ => word,
    }
}

#[test]
fn machine_code_does_what_the_interpreter_does_however_much_is_known() {
    let pure = [
        Add,
        AddGas,
        Mul,
        Sub,
        SubGas,
        Div,
        SDiv,
        Mod,
        SMod,
        AddMod,
        MulMod,
        Exp,
        SignExtend,
        Lt,
        SLt,
        Eq,
        IsZero,
        And,
        Or,
        Xor,
        Not,
        Byte,
        Shl,
        Shr,
        Sar,
        Clz,
        Select,
        MulFits,
        Forward,
        StoreCost,
        StoreRefund,
    ];
    let guards =
        [Code::ExpectZero, Code::ExpectNonZero, Code::ExpectLess, Code::ExpectAtLeast, Code::ExpectEqual];
    let (random, regs) = (&mut StdRng::seed_from_u64(1), &mut Registers::default());
    for code in pure.map(Code::Pure).into_iter().chain(guards).cycle().take(72_000) {
        let op = Op { code, out: 3, args: [0, if random.random_bool(0.1) { 0 } else { 1 }, 2], imm: 0 };
        (0..4).for_each(|reg| regs[reg] = word(random));
        if random.random_bool(0.1) {
            regs[2] = regs[random.random_range(0..2)];
        }
        let (stale, holds) = (regs[3], op.compute(regs).is_ok());
        let expected = std::mem::replace(&mut regs[3], stale);
        let mut know = |value: U256| {
            Known::new(random.random_range(value.bit_len()..=256), random.random_bool(0.5).then_some(value))
        };
        let known = [regs[0], regs[1], regs[2], expected].map(&mut know);
        let mut interpreted = false;
        let (routine, operands) = (Routine::new(vec![op], &known, 0), [regs[0], regs[1], regs[2]]);
        (0..3)
            .filter(|reg| known[usize::from(*reg)].constant.is_some())
            .for_each(|reg| regs[reg] = word(random));
        _ = routine.run(regs, &[], |op, regs| {
            interpreted = true;
            op.compute(regs)
        });
        assert_eq!(regs[3], expected, "{op:?} of {operands:x?}");
        assert_eq!(interpreted, !holds || !cfg!(target_arch = "x86_64"), "{op:?} of {operands:x?}");
    }
}

/// Registers far apart and close together, as in a slice.
#[test]
fn long_routines_reach_every_register() {
    let (random, regs) = (&mut StdRng::seed_from_u64(2), &mut Registers::default());
    for _ in 0..200 {
        let (mut assigned, mut ops) = (vec![0, 1, 2], Vec::new());
        assigned.iter().for_each(|reg| regs[*reg] = word(random));
        for _ in 0..100 {
            let code = Code::Pure(*[Add, Sub, Xor, Mul, Div, Shr, Select, MulMod].choose(random).unwrap());
            let code = if random.random_bool(0.05) { Code::Keccak } else { code };
            let out = assigned[assigned.len() - 1] + [1, 1, 1, 2, 5, 300].choose(random).unwrap();
            ops.push(Op { code, out, args: [(); 3].map(|()| *assigned.choose(random).unwrap()), imm: 0 });
            assigned.push(out);
        }
        let interpret = |op: &Op, regs: &mut Registers| match op.code {
            Code::Keccak => Op { code: Code::Pure(Not), ..*op }.compute(regs),
            _ => op.compute(regs),
        };
        ops.iter().for_each(|op| interpret(op, regs).unwrap());
        let expected = Vec::from_iter(ops.iter().map(|op| std::mem::take(&mut regs[op.out])));
        Routine::new(ops.clone(), &[], 0).run(regs, &[], interpret).unwrap();
        assert!(ops.iter().map(|op| regs[op.out]).eq(expected));
    }
}

#[test]
fn machine_code_keeps_within_a_frames_memory_and_grows_it_as_the_interpreter_does() {
    let (random, regs) = (&mut StdRng::seed_from_u64(3), &mut Registers::default());
    let last = U256::from(Memory::FRAME_BYTES - 32);
    for _ in 0..2000 {
        let edge =
            *[U256::ZERO, last, U256::ONE << 32, U256::ONE << 64, word(random)].choose(random).unwrap();
        let offset = edge.wrapping_add(U256::from(random.random_range(0..70))).wrapping_sub(U256::from(35));
        (regs[0], regs[1], _) = (offset, word(random), regs.memory.clear());
        let known = [regs[0], regs[1]]
            .map(|value| Known::new(value.bit_len(), random.random_bool(0.5).then_some(value)));
        let ops = [Code::Store, Code::Load].map(|code| Op { code, out: 2, args: [0, 1, 0], imm: 0 });
        let stops = Routine::new(ops.into(), &known, 0).run(regs, &[], |_, _| Err(())).is_err();
        assert_eq!(stops, offset > last || !cfg!(target_arch = "x86_64"));
        let size = if stops { 0 } else { offset.to::<usize>().next_multiple_of(32) + 32 };
        assert_eq!(regs.memory.load(Load::Size, &[], &offset), Some(U256::from(size)));
        if !stops {
            let stored = U256::from_be_slice(regs.memory.reach(&offset, 32).unwrap());
            assert_eq!([stored, regs[2]], [regs[1]; 2]);
        }
    }
}

#[test]
#[should_panic(expected = "in the interpreter")]
fn a_panic_gets_past_machine_code() {
    let op = Op { code: Code::Keccak, out: 0, args: [0; 3], imm: 0 };
    _ = Routine::new(vec![op], &[], 0)
        .run::<()>(&mut Registers::default(), &[], |_, _| panic!("in the interpreter"));
}
