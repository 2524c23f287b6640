//! The operations of a register program.

use alloy_primitives::U256;
use revm::{
    context_interface::{cfg::GasParams, context::SStoreResult},
    interpreter::instructions::i256::{i256_cmp, i256_div, i256_mod},
    primitives::hardfork::SpecId,
};
use std::sync::LazyLock;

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
    /// Reads access number `imm` from the state. It exits if an earlier access has the same key.
    Open,
    /// One field of what access number `imm` found.
    Observe(Field),
    /// Whether the key of access number `imm` is in the transaction's access list.
    Listed,
    /// Guards, which exit unless their operands are as expected.
    ExpectZero,
    ExpectNonZero,
    ExpectLess,
    ExpectAtLeast,
    ExpectEqual,
}

impl Code {
    pub fn arity(self) -> usize {
        match self {
            Self::Pure(pure) => pure.arity(),
            Self::Input(_) | Self::Calldata | Self::Keccak | Self::Open | Self::Observe(_) | Self::Listed => {
                0
            }
            Self::ExpectZero | Self::ExpectNonZero => 1,
            Self::ExpectLess | Self::ExpectAtLeast | Self::ExpectEqual => 2,
        }
    }

    pub fn can_exit(self) -> bool {
        !matches!(
            self,
            Self::Pure(_) | Self::Input(_) | Self::Calldata | Self::Keccak | Self::Observe(_) | Self::Listed
        )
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
    /// The gas that a call gets when `a` is left and `b` is asked for (EIP-150).
    Forward,
    /// What SSTORE adds to a warm slot's base cost, given the original, present and new values.
    StoreCost,
    /// The refund for the same three values, in two's complement.
    StoreRefund,
}

impl Pure {
    pub fn arity(self) -> usize {
        match self {
            Self::IsZero | Self::Not | Self::Clz => 1,
            Self::AddMod | Self::MulMod | Self::Select | Self::StoreCost | Self::StoreRefund => 3,
            _ => 2,
        }
    }

    #[inline(always)]
    pub fn apply(self, a: &U256, b: &U256, c: &U256) -> U256 {
        let truth = |holds: bool| U256::from_limbs([holds.into(), 0, 0, 0]);
        let small = |word: &U256| word.saturating_to::<usize>();
        let store = || SStoreResult { original_value: *a, present_value: *b, new_value: *c };
        match self {
            Self::Add => a.wrapping_add(*b),
            Self::Mul => a.wrapping_mul(*b),
            Self::Sub => a.wrapping_sub(*b),
            Self::Div => a.checked_div(*b).unwrap_or_default(),
            Self::SDiv => i256_div(*a, *b),
            Self::Mod => a.checked_rem(*b).unwrap_or_default(),
            Self::SMod => i256_mod(*a, *b),
            Self::AddMod => a.add_mod(*b, *c),
            Self::MulMod => a.mul_mod(*b, *c),
            Self::Exp => a.wrapping_pow(*b),
            Self::SignExtend if small(a) >= 31 => *b,
            Self::SignExtend => {
                let unused = 248 - 8 * small(a);
                (*b << unused).arithmetic_shr(unused)
            }
            Self::Lt => truth(a < b),
            Self::SLt => truth(i256_cmp(a, b).is_lt()),
            Self::Eq => truth(a == b),
            Self::IsZero => truth(a.is_zero()),
            Self::And => a & b,
            Self::Or => a | b,
            Self::Xor => a ^ b,
            Self::Not => !*a,
            Self::Byte if small(a) >= 32 => U256::ZERO,
            Self::Byte => U256::from(b.byte(31 - small(a))),
            Self::Shl => b.wrapping_shl(small(a).min(256)),
            Self::Shr => b.wrapping_shr(small(a).min(256)),
            Self::Sar => b.arithmetic_shr(small(a).min(255)),
            Self::Clz => U256::from(a.leading_zeros()),
            Self::Select => *if a.is_zero() { c } else { b },
            Self::MulFits if b.is_zero() => truth(a.is_zero()),
            Self::MulFits => {
                truth(a.leading_zeros() + b.leading_zeros() >= 256 || a.checked_mul(*b).is_some())
            }
            Self::Forward => U256::from(COSTS.call_stipend_reduction(a.wrapping_to()).min(b.saturating_to())),
            Self::StoreCost => U256::from(COSTS.sstore_dynamic_gas(true, &store(), false)),
            Self::StoreRefund => {
                let refund = COSTS.sstore_refund(true, &store());
                let sign = (refund >> 63) as u64;
                U256::from_limbs([refund as u64, sign, sign, sign])
            }
        }
    }
}
