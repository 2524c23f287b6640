use super::*;
use crate::program::{Code, Pure::*};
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
        let (stale, holds) = (regs[3], op.compute(regs).is_ok());
        let expected = std::mem::replace(&mut regs[3], stale);
        let mut know = |value: U256| {
            Known::new(random.random_range(value.bit_len()..=256), random.random_bool(0.7).then_some(value))
        };
        let known = [regs[0], regs[1], regs[2], expected].map(&mut know);
        let mut interpreted = false;
        _ = Routine::new(vec![op], &known, 0).run(regs, &[], |op, regs| {
            interpreted = true;
            op.compute(regs)
        });
        assert_eq!(regs[3], expected, "{op:?} of {:x?}", [regs[0], regs[1], regs[2]]);
        assert_eq!(
            interpreted,
            !holds || !cfg!(target_arch = "x86_64"),
            "{op:?} of {:x?}",
            [regs[0], regs[1]]
        );
    }
}
