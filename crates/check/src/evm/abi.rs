//! The system contract's calldata, and the addresses and code of proxies.

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use alloy_sol_types::{SolCall, sol};
use flotilla_protocol::{Chain, ChainIds};

sol!("../../contracts/IChains.sol");

const PROXY_PREFIX: [u8; 2] = [0xef, 0xf1];

pub enum Function {
    Run(Vec<IChains::Leg>),
    CallOn { chain_id: U256, to: Address, data: Bytes },
    ReadOn { chain_id: U256, to: Address, data: Bytes },
    ProxyOf { chain_id: U256, target: Address },
    Open { chain_id: U256, target: Address },
    RemoteOf(Address),
    Declare(Vec<U256>),
}

impl Function {
    /// Decodes by the documented rules, which are stricter about addresses than a lenient ABI decoder and
    /// looser about padding than a strict one.
    pub fn decode(input: &Bytes) -> Option<Self> {
        let selector = *input.first_chunk()?;
        let args = Words(input.slice(4..));
        let ends = || args.word(0).zip(args.address(1));
        Some(match selector {
            IChains::runCall::SELECTOR => {
                let array = args.follow(0)?;
                let (count, items) = (array.size(0)?, array.skip(32)?);
                let leg = |index| {
                    let leg = items.follow(index)?;
                    let (to, value, data) = (leg.address(1)?, leg.word(2)?, leg.bytes(3)?);
                    Some(IChains::Leg { chainId: leg.word(0)?, to, value, data })
                };
                Self::Run((0..count).map(leg).collect::<Option<_>>()?)
            }
            IChains::callOnCall::SELECTOR => {
                Self::CallOn { chain_id: ends()?.0, to: ends()?.1, data: args.bytes(2)? }
            }
            IChains::readOnCall::SELECTOR => {
                Self::ReadOn { chain_id: ends()?.0, to: ends()?.1, data: args.bytes(2)? }
            }
            IChains::proxyOfCall::SELECTOR => Self::ProxyOf { chain_id: ends()?.0, target: ends()?.1 },
            IChains::openCall::SELECTOR => Self::Open { chain_id: ends()?.0, target: ends()?.1 },
            IChains::remoteOfCall::SELECTOR => Self::RemoteOf(args.address(0)?),
            IChains::declareCall::SELECTOR => {
                let array = args.follow(0)?;
                let (count, items) = (array.size(0)?, array.skip(32)?);
                Self::Declare((0..count).map(|index| items.word(index)).collect::<Option<_>>()?)
            }
            _ => return None,
        })
    }
}

/// The input from the start of one ABI tuple onwards.
struct Words(Bytes);

impl Words {
    fn word(&self, index: usize) -> Option<U256> {
        Some(U256::from_be_bytes(*self.0.get(index.checked_mul(32)?..)?.first_chunk::<32>()?))
    }

    fn size(&self, index: usize) -> Option<usize> {
        self.word(index)?.try_into().ok()
    }

    fn address(&self, index: usize) -> Option<Address> {
        self.word(index).filter(|word| word.bit_len() <= 160).map(|word| Address::from_word(word.into()))
    }

    fn skip(&self, bytes: usize) -> Option<Self> {
        (bytes <= self.0.len()).then(|| Self(self.0.slice(bytes..)))
    }

    fn follow(&self, index: usize) -> Option<Self> {
        self.skip(self.size(index)?)
    }

    fn bytes(&self, index: usize) -> Option<Bytes> {
        let value = self.follow(index)?;
        let (length, content) = (value.size(0)?, value.skip(32)?.0);
        (length <= content.len()).then(|| content.slice(..length))
    }
}

pub fn proxy_address(chain: Chain, target: Address, ids: ChainIds) -> Address {
    let id = B256::from(U256::from(chain.id(ids)));
    Address::from_word(keccak256([b"flotilla.proxy", id.as_slice(), target.as_slice()].concat()))
}

/// What stands for `target` of chain `of`, on chain `on`.
pub fn alias(of: Chain, target: Address, on: Chain, ids: ChainIds) -> Address {
    if of == on { target } else { proxy_address(of, target, ids) }
}

pub fn proxy_code(chain: Chain, target: Address, ids: ChainIds) -> Bytes {
    [&PROXY_PREFIX[..], &chain.id(ids).to_be_bytes(), target.as_slice()].concat().into()
}

/// The chain id and target that this code forwards to, if it is a proxy's.
pub fn remote_of(code: &[u8]) -> Option<(U256, Address)> {
    let (chain_id, target) = code.strip_prefix(&PROXY_PREFIX)?.split_first_chunk::<8>()?;
    Some((U256::from_be_slice(chain_id), target.try_into().ok()?))
}
