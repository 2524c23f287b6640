//! Proxies: the address and code that stand for another chain's account.

use alloy_primitives::{Address, Bytes, U256, keccak256};
use flotilla_protocol::{Chain, ChainIds};

/// What the hash that gives a proxy its address starts with.
pub const DOMAIN: &[u8; 14] = b"flotilla.proxy";
/// EIP-3541 forbids deploying code that starts with `0xef`, so only the machine can make a proxy.
pub const CODE_PREFIX: [u8; 2] = [0xef, 0xf1];

/// The address that stands for `target` of `chain` on every other chain.
pub fn proxy_of(chain: Chain, target: Address, ids: ChainIds) -> Address {
    let mut preimage = [0; 66];
    preimage[..14].copy_from_slice(DOMAIN);
    preimage[14..46].copy_from_slice(&U256::from(chain.id(ids)).to_be_bytes::<32>());
    preimage[46..].copy_from_slice(target.as_slice());
    Address::from_word(keccak256(preimage))
}

/// An opened proxy's code. Its nonce is 1.
pub fn code(chain: Chain, target: Address, ids: ChainIds) -> Bytes {
    [&CODE_PREFIX[..], &chain.id(ids).to_be_bytes(), target.as_slice()].concat().into()
}

/// The inverse of [`code`].
pub fn parse(code: &[u8], ids: ChainIds) -> Option<(Chain, Address)> {
    let (chain_id, target) = code.strip_prefix(&CODE_PREFIX)?.split_first_chunk()?;
    Some((Chain::from_id(u64::from_be_bytes(*chain_id), ids)?, Address::try_from(target).ok()?))
}
