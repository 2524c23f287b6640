//! What a call program does to its transaction's state.

use super::memory::{Load, Store};
use crate::{
    program::{Code, EndingShape, LogShape, Reg, RequestShape, Template},
    routine::Kind,
};
use alloy_primitives::{Address, B256};
use flotilla_protocol::CallOutcome;

/// A frame's chain, origin chain, caller, target, value and gas. They are its first registers.
pub type Params = [Reg; 6];

/// Results go to the operation's register and those after it. `account` is what [`Effect::Account`] gave.
#[derive(Clone, PartialEq)]
#[repr(u8)]
pub enum Effect {
    Account {
        chain: Reg,
        address: Reg,
    },
    /// Gives whether that is free.
    Warm {
        account: Reg,
    },
    Balance {
        account: Reg,
    },
    Nonce {
        account: Reg,
    },
    /// Gives the code's hash.
    Code {
        is_read: bool,
        account: Reg,
    },
    SetBalance {
        account: Reg,
        value: Reg,
    },
    /// Gives whether it was open already.
    OpenProxy {
        account: Reg,
        code: Reg,
    },
    /// Gives the signer's standing declaration, which is in this slot.
    Standing {
        account: Reg,
        slot: Reg,
    },
    /// Gives the word, and the gas beyond the base cost.
    Sload {
        account: Reg,
        slot: Reg,
    },
    /// Gives the gas beyond the base cost, and the refund.
    Sstore {
        account: Reg,
        slot: Reg,
        value: Reg,
    },
    Tload {
        account: Reg,
        slot: Reg,
    },
    Tstore {
        account: Reg,
        slot: Reg,
        value: Reg,
    },
    BlockHash {
        chain: Reg,
        number: Reg,
    },
    Load(Load),
    Store(Box<Store>),
    Log(Box<LogShape>),
    Checkpoint,
    Revert {
        checkpoint: Reg,
    },
    /// The two ends of a crossing.
    Enter(Box<(RequestShape, Template)>),
    Exit(Box<EndingShape>),
    /// Gives where the output is, its length and the outcome, the gas spent, and the refund.
    Invoke(Box<(Callee, Params, Template)>),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Callee {
    Code { hash: B256, depth: u16, is_static: bool },
    Precompile(Address),
}

impl Effect {
    /// Theirs follow those of other operations.
    pub const KINDS: Kind = Code::KINDS + 21;

    #[inline(always)]
    pub fn kind(&self) -> Kind {
        let own = match self {
            Self::Account { .. } => 0,
            Self::Warm { .. } => 1,
            Self::Balance { .. } => 2,
            Self::Nonce { .. } => 3,
            Self::Code { .. } => 4,
            Self::SetBalance { .. } => 5,
            Self::OpenProxy { .. } => 6,
            Self::Standing { .. } => 7,
            Self::Sload { .. } => 8,
            Self::Sstore { .. } => 9,
            Self::Tload { .. } => 10,
            Self::Tstore { .. } => 11,
            Self::BlockHash { .. } => 12,
            Self::Load(_) => 13,
            Self::Store(_) => 14,
            Self::Log(_) => 15,
            Self::Checkpoint => 16,
            Self::Revert { .. } => 17,
            Self::Enter(_) => 18,
            Self::Exit(_) => 19,
            Self::Invoke(_) => 20,
        };
        Code::KINDS + own
    }

    /// An invocation's second result, which one guard can pin.
    pub fn shape(outcome: CallOutcome, output_len: usize) -> u64 {
        (output_len as u64) << 2 | outcome as u64
    }

    pub fn visit(&mut self, visit: &mut impl FnMut(&mut Reg)) {
        match self {
            Self::Load(Load::Memory { offset, .. } | Load::Input { offset, .. }) => visit(offset),
            Self::Checkpoint | Self::Load(_) => {}
            Self::Store(store) => {
                store.0.iter_mut().for_each(&mut *visit);
                store.1.visit(visit);
            }
            Self::Warm { account: a }
            | Self::Balance { account: a }
            | Self::Nonce { account: a }
            | Self::Code { account: a, .. }
            | Self::Revert { checkpoint: a } => visit(a),
            Self::Account { chain: a, address: b }
            | Self::BlockHash { chain: a, number: b }
            | Self::SetBalance { account: a, value: b }
            | Self::OpenProxy { account: a, code: b }
            | Self::Standing { account: a, slot: b }
            | Self::Sload { account: a, slot: b }
            | Self::Tload { account: a, slot: b } => [a, b].into_iter().for_each(visit),
            Self::Sstore { account, slot, value } | Self::Tstore { account, slot, value } => {
                [account, slot, value].into_iter().for_each(visit)
            }
            Self::Log(log) => log.visit(visit),
            Self::Enter(crossing) => {
                crossing.0.visit(visit);
                crossing.1.visit(visit);
            }
            Self::Exit(ending) => ending.visit(visit),
            Self::Invoke(call) => {
                call.1.iter_mut().for_each(&mut *visit);
                call.2.visit(visit);
            }
        }
    }

    /// How many bytes it copies.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Store(store) => store.1.len(),
            Self::Log(log) => log.data.len(),
            Self::Enter(crossing) => crossing.1.len(),
            Self::Exit(ending) => ending.output.len(),
            Self::Invoke(call) => call.2.len(),
            _ => 0,
        }
    }
}
