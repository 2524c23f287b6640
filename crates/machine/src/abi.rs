//! The system contract's calldata.
//!
//! Decoding gives ranges of the input instead of copies. Offsets may overlap, so a copying decoder could be
//! made to allocate far more than the input's size before any gas is charged.

use alloy_primitives::{Address, U256};
use alloy_sol_types::SolCall;
use flotilla_protocol::Rules;
use std::ops::Range;

alloy_sol_types::sol!("../../contracts/IChains.sol");

/// A call to make on some chain. `data` is a range of the system contract's input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    pub chain_id: U256,
    pub to: Address,
    pub data: Range<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Function {
    /// Each leg, with its value.
    Run(Vec<(Target, U256)>),
    CallOn(Target),
    ReadOn(Target),
    ProxyOf(U256, Address),
    Open(U256, Address),
    RemoteOf(Address),
    Declare(Vec<U256>),
}

impl Function {
    pub fn is_run(input: &[u8]) -> bool {
        input.starts_with(&IChains::runCall::SELECTOR)
    }

    pub fn is_declare(rules: Rules, input: &[u8]) -> bool {
        rules >= Rules::V2 && input.starts_with(&IChains::declareCall::SELECTOR)
    }

    pub fn decode(rules: Rules, input: &[u8]) -> Option<Self> {
        let args = Tuple { input, start: 4 };
        Some(match *input.first_chunk()? {
            IChains::runCall::SELECTOR => Self::Run(args.legs()?),
            IChains::callOnCall::SELECTOR => Self::CallOn(args.target(2)?),
            IChains::readOnCall::SELECTOR => Self::ReadOn(args.target(2)?),
            IChains::proxyOfCall::SELECTOR => Self::ProxyOf(args.word(0)?, args.address(1)?),
            IChains::openCall::SELECTOR => Self::Open(args.word(0)?, args.address(1)?),
            IChains::remoteOfCall::SELECTOR => Self::RemoteOf(args.address(0)?),
            _ if Self::is_declare(rules, input) => Self::Declare(args.words(0)?),
            _ => return None,
        })
    }
}

/// ABI words from `start`, which is also where their offsets count from.
#[derive(Clone, Copy)]
struct Tuple<'a> {
    input: &'a [u8],
    start: usize,
}

impl Tuple<'_> {
    fn word(self, index: usize) -> Option<U256> {
        Some(U256::from_be_bytes::<32>(*self.input.get(self.start + 32 * index..)?.first_chunk()?))
    }

    fn address(self, index: usize) -> Option<Address> {
        self.word(index).filter(|word| word.bit_len() <= 160).map(|word| Address::from_word(word.into()))
    }

    /// An offset or a length, neither of which can exceed the input's size.
    fn size(self, index: usize) -> Option<usize> {
        self.word(index)?.try_into().ok().filter(|size| *size <= self.input.len())
    }

    fn follow(self, index: usize) -> Option<Self> {
        Some(Self { start: self.start + self.size(index)?, ..self })
    }

    /// The length and the content of a dynamic array.
    fn array(self, index: usize) -> Option<(usize, Self)> {
        let array = self.follow(index)?;
        Some((array.size(0)?, Self { start: array.start + 32, ..self }))
    }

    fn words(self, index: usize) -> Option<Vec<U256>> {
        let (count, words) = self.array(index)?;
        (0..count).map(|index| words.word(index)).collect()
    }

    fn target(self, data_index: usize) -> Option<Target> {
        let (length, Self { start, .. }) = self.array(data_index)?;
        let data = start..start + length;
        self.input.get(data.clone())?;
        Some(Target { chain_id: self.word(0)?, to: self.address(1)?, data })
    }

    fn legs(self) -> Option<Vec<(Target, U256)>> {
        let (count, legs) = self.array(0)?;
        (0..count).map(|index| legs.follow(index).and_then(|leg| leg.target(3).zip(leg.word(2)))).collect()
    }
}
