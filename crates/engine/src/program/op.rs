//! The operations of a register program.

use crate::routine::Kind;
use alloy_primitives::U256;
use flotilla_machine::division;
use revm::{
    context_interface::{cfg::GasParams, context::SStoreResult},
    interpreter::instructions::i256::i256_cmp,
    primitives::hardfork::SpecId,
};
use std::{hint::select_unpredictable, sync::LazyLock};

pub const SPEC: SpecId = SpecId::OSAKA;
pub static COSTS: LazyLock<GasParams> = LazyLock::new(|| GasParams::new_spec(SPEC));

/// Names a 256-bit value that is assigned once.
pub type Reg = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Op {
    pub code: Code,
    pub out: Reg,
    /// Only the first [`Code::arity`] mean anything.
    pub args: [Reg; 3],
    /// An offset or an index, for the codes that say so.
    pub imm: u16,
}

impl Op {
    pub fn operands(&self) -> &[Reg] {
        &self.args[..self.code.arity()]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Code {
    Pure(Pure),
    Input(Input),
    /// The word of the transaction's data at offset `imm`.
    Calldata,
    /// The hash of the program's template number `imm`.
    Keccak,
    /// The hash of two words, as for an entry of a mapping.
    HashPair,
    /// Puts the register's constant in it, for an operation that machine code hands back.
    Constant,
    /// The word at an offset in the frame's [memory](crate::calls::Memory). These two stop if that is too far.
    Load,
    /// Puts the second operand there.
    Store,
    /// Reads access number `imm` from the state. It exits if an earlier access has the same key.
    Open,
    /// One field of what access number `imm` found.
    Observe(Field),
    /// Whether the key of access number `imm` is in the transaction's access list.
    Listed,
    /// Does a call program's effect number `imm`.
    Effect,
    /// No operation: a call's parameter, or a further result of the effect before it.
    Given,
    /// The word at offset `imm` of a callee's output.
    Returned,
    /// Guards, which exit unless their operands are as expected.
    ExpectZero,
    ExpectNonZero,
    ExpectLess,
    ExpectAtLeast,
    ExpectEqual,
}

impl Code {
    pub const KINDS: Kind = 7;

    #[inline(always)]
    pub fn kind(self) -> Kind {
        match self {
            Self::Input(_) => 1,
            Self::Keccak => 2,
            Self::HashPair => 3,
            Self::Open => 4,
            Self::Observe(_) => 5,
            Self::Returned => 6,
            _ => 0,
        }
    }

    pub fn arity(self) -> usize {
        match self {
            Self::Pure(pure) => pure.arity(),
            Self::Input(_) | Self::Calldata | Self::Keccak | Self::Open | Self::Observe(_) | Self::Listed => {
                0
            }
            Self::Effect | Self::Given | Self::Constant => 0,
            Self::Load | Self::Returned | Self::ExpectZero | Self::ExpectNonZero => 1,
            Self::HashPair | Self::Store | Self::ExpectLess | Self::ExpectAtLeast | Self::ExpectEqual => 2,
        }
    }

    pub fn is_guard(self) -> bool {
        use Code::*;
        matches!(self, ExpectZero | ExpectNonZero | ExpectLess | ExpectAtLeast | ExpectEqual)
    }

    pub fn can_exit(self) -> bool {
        self.is_guard() || self == Self::Open
    }
}

/// What a program may know of its transaction and slot, apart from the transaction's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Signer,
    To,
    Value,
    /// The home chain's id.
    Home,
    /// Bit `n - 1` is set if chain `n` is declared.
    Declared,
    /// The gas limit less the intrinsic gas.
    Gas,
    GasPrice,
    /// The gas limit times the gas price.
    Prepaid,
    /// Where the system contract keeps the nonce of its key.
    NonceSlot,
    Timestamp,
    Number,
    Prevrandao,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Field {
    Word,
    Balance,
    Nonce,
    /// Zero for an account with no code.
    CodeHash,
}

/// Total functions of up to three words. Those named after EVM instructions take operands in stack order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Pure {
    Add,
    Mul,
    Sub,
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
    /// `if a != 0 { b } else { c }`
    Select,
    /// `a * b / b == a`, which is how contracts check a product for overflow.
    MulFits,
    /// Sums and differences of gas, which wrap at 64 bits.
    AddGas,
    SubGas,
    /// The gas that a call gets when `a` is left and `b` is asked for (EIP-150).
    Forward,
    /// What SSTORE adds to a warm slot's base cost, given the original, present and new values.
    StoreCost,
    /// The refund for the same three values, in 64-bit two's complement.
    StoreRefund,
}

/// About how long a cheap operation takes. Budgets count in these.
pub const OP_NANOS: usize = 3;

impl Pure {
    pub fn arity(self) -> usize {
        match self {
            Self::IsZero | Self::Not | Self::Clz => 1,
            Self::AddMod | Self::MulMod | Self::Select | Self::StoreCost | Self::StoreRefund => 3,
            _ => 2,
        }
    }

    /// About how long it takes.
    pub fn nanos(self) -> usize {
        match self {
            Self::Exp => 3000,
            Self::Div | Self::SDiv | Self::Mod | Self::SMod | Self::AddMod | Self::MulMod => 50,
            Self::Mul => 10,
            _ => OP_NANOS,
        }
    }

    /// The cheap operations work on halves, which stay in machine registers. Through `U256` each result took a
    /// trip over the stack that cost several times the operation.
    #[inline(always)]
    pub fn apply(self, a: &U256, b: &U256, c: &U256) -> U256 {
        let (x, y) = (Halves::of(a), Halves::of(b));
        let truth = |holds: bool| Halves { high: 0, low: holds.into() };
        let result = match self {
            Self::Add => {
                let (low, carry) = x.low.overflowing_add(y.low);
                Halves { high: x.high.wrapping_add(y.high).wrapping_add(carry.into()), low }
            }
            Self::Sub => {
                let (low, borrow) = x.low.overflowing_sub(y.low);
                Halves { high: x.high.wrapping_sub(y.high).wrapping_sub(borrow.into()), low }
            }
            Self::Mul => {
                let (low, carry) = x.low.carrying_mul(y.low, 0);
                Halves {
                    high: carry
                        .wrapping_add(x.low.wrapping_mul(y.high))
                        .wrapping_add(x.high.wrapping_mul(y.low)),
                    low,
                }
            }
            Self::AddGas => Halves { high: 0, low: (x.low as u64).wrapping_add(y.low as u64).into() },
            Self::SubGas => Halves { high: 0, low: (x.low as u64).wrapping_sub(y.low as u64).into() },
            Self::Lt => truth(x < y),
            Self::Eq => truth(x == y),
            Self::IsZero => truth(x.is_zero()),
            Self::And => Halves { high: x.high & y.high, low: x.low & y.low },
            Self::Or => Halves { high: x.high | y.high, low: x.low | y.low },
            Self::Xor => Halves { high: x.high ^ y.high, low: x.low ^ y.low },
            Self::Not => Halves { high: !x.high, low: !x.low },
            Self::Shl => match x.small() {
                0 => y,
                by @ 1..128 => Halves { high: y.high << by | y.low >> (128 - by), low: y.low << by },
                by @ 128..256 => Halves { high: y.low << (by - 128), low: 0 },
                _ => truth(false),
            },
            Self::Shr => match x.small() {
                0 => y,
                by @ 1..128 => Halves { high: y.high >> by, low: y.low >> by | y.high << (128 - by) },
                by @ 128..256 => Halves { high: 0, low: y.high >> (by - 128) },
                _ => truth(false),
            },
            Self::Select => Halves::of(select_unpredictable(x.is_zero(), c, b)),
            _ => Halves::of(&self.apply_costly(a, b, c)),
        };
        result.word()
    }

    #[inline(never)]
    fn apply_costly(self, a: &U256, b: &U256, c: &U256) -> U256 {
        self.costly(a, b, c)
    }

    /// [`Self::apply`] for a caller that knows the operation.
    #[inline(always)]
    pub fn apply_inline(self, a: &U256, b: &U256, c: &U256) -> U256 {
        if matches!(self, Self::Shl | Self::Shr) { self.apply(a, b, c) } else { self.costly(a, b, c) }
    }

    #[inline(always)]
    fn costly(self, a: &U256, b: &U256, c: &U256) -> U256 {
        let small = Halves::of(a).small();
        let store = || SStoreResult { original_value: *a, present_value: *b, new_value: *c };
        match self {
            Self::Div => division::unsigned(a, b).0,
            Self::SDiv => division::signed(a, b).0,
            Self::Mod => division::unsigned(a, b).1,
            Self::SMod => division::signed(a, b).1,
            Self::AddMod => a.add_mod(*b, *c),
            Self::MulMod => division::mul_mod(a, b, c),
            Self::Exp => a.wrapping_pow(*b),
            Self::SignExtend if small >= 31 => *b,
            Self::SignExtend => (*b << (248 - 8 * small)).arithmetic_shr(248 - 8 * small),
            Self::SLt => U256::from(i256_cmp(a, b).is_lt()),
            Self::Byte if small >= 32 => U256::ZERO,
            Self::Byte => U256::from(b.byte(31 - small)),
            Self::Sar => b.arithmetic_shr(small.min(255)),
            Self::Clz => U256::from(a.leading_zeros()),
            Self::MulFits if b.is_zero() => U256::from(a.is_zero()),
            Self::MulFits => {
                U256::from(a.leading_zeros() + b.leading_zeros() >= 256 || a.checked_mul(*b).is_some())
            }
            Self::Forward => U256::from(COSTS.call_stipend_reduction(a.wrapping_to()).min(b.saturating_to())),
            Self::StoreCost => U256::from(COSTS.sstore_dynamic_gas(true, &store(), false)),
            Self::StoreRefund => U256::from(COSTS.sstore_refund(true, &store()) as u64),
            cheap => unreachable!("{cheap:?} works on halves"),
        }
    }
}

/// A word, which compares as the word does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Halves {
    high: u128,
    low: u128,
}

impl Halves {
    #[inline(always)]
    pub fn of(word: &U256) -> Self {
        let half = |at: usize| u128::from(word.as_limbs()[at + 1]) << 64 | u128::from(word.as_limbs()[at]);
        Self { high: half(2), low: half(0) }
    }

    #[inline(always)]
    pub fn is_zero(self) -> bool {
        self.high | self.low == 0
    }

    /// The value, or 256 if it is more.
    #[inline(always)]
    fn small(self) -> usize {
        if self.high == 0 { self.low.min(256) as usize } else { 256 }
    }

    #[inline(always)]
    fn word(self) -> U256 {
        U256::from_limbs([
            self.low as u64,
            (self.low >> 64) as u64,
            self.high as u64,
            (self.high >> 64) as u64,
        ])
    }
}
