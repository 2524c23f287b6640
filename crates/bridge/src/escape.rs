//! Taking a balance out of a frozen portal, by a proof against the last checkpoint's state.

use crate::{
    BRIDGE, COIN, Deployment, Error, Key, Result,
    abi::{Bridge, Holding, Portal},
};
use alloy_primitives::{Address, B256, Bytes, U64, U256, eip191_hash_message, keccak256};
use alloy_sol_types::SolValue;
use flotilla_protocol::{Chain, Key as StateKey, Value, codec};
use flotilla_trie::WITNESS_VERSION;
use serde::Deserialize;
use serde_json::json;

const _: () = assert!(WITNESS_VERSION == 2, "`Reader` reads version 2");
const EMPTY: u8 = 0;
const SUBTREE: u8 = 1;
const LISTED: u8 = 2;

#[derive(Deserialize)]
struct Reply {
    proof: Vec<Bytes>,
}

impl Deployment {
    /// Gives the amount.
    pub fn escape(&self, holder: &Key, chain: Chain, token: Address) -> Result<U256> {
        let (slot, _) = self.checkpointed_record()?.ok_or(Error::NoBalance)?;
        let (key, request) = if token == COIN {
            (StateKey::Account(holder.address()), json!([holder.address(), [], U64::from(slot)]))
        } else {
            let wrapped = self.home.read(BRIDGE, &Bridge::wrappedCall { token }, slot.into())?;
            let place = keccak256((holder.address(), U256::ZERO).abi_encode());
            (StateKey::Storage(wrapped, place.into()), json!([wrapped, [place], U64::from(slot)]))
        };
        let Reply { proof } = self.chain(chain).request("flotilla_getProof", request)?;
        let [witness] = &proof[..] else { return Err(Error::ProofFormat) };
        let (value, siblings) = open(witness, key.path()).ok_or(Error::ProofFormat)?;
        let account = value.as_account();
        let amount = if token == COIN { account.balance } else { value.as_word() };
        if amount.is_zero() {
            return Err(Error::NoBalance);
        }
        let holding = Holding {
            chain: chain.number(),
            token,
            amount,
            nonce: account.nonce,
            code_hash: account.code_hash.unwrap_or_default(),
            state_roots: self.home.slot(slot.into())?.state_roots(),
            siblings,
        };
        let signature = holder.sign(eip191_hash_message("flotilla.escape")).as_bytes().into();
        self.send_to_portal(holder, Portal::escapeCall { holding, signature }).map(|_| amount)
    }
}

/// A key's value, and its siblings from the root down, from a whole chain's witness of that key alone.
fn open(witness: &[u8], path: B256) -> Option<(Value, Vec<B256>)> {
    let mut reader = Reader { tags: &[], count: 0, data: witness.strip_prefix(&[WITNESS_VERSION])? };
    reader.tags = reader.sized()?;
    let goes_right = |depth: usize| Some(path.get(depth / 8)? & (0x80 >> (depth % 8)) != 0);
    // Nodes are in pre-order, so left siblings come on the way down, and right ones on the way up.
    let mut siblings = Vec::new();
    let value = loop {
        match reader.tag()? {
            SUBTREE if goes_right(siblings.len())? => siblings.push(Some(reader.sibling()?)),
            SUBTREE => siblings.push(None),
            LISTED => break codec::decode(reader.sized()?).ok()?,
            _ => return Some((Value::Absent, Vec::new())),
        }
    };
    for right in siblings.iter_mut().rev().filter(|sibling| sibling.is_none()) {
        *right = reader.sibling();
    }
    Some((value, siblings.into_iter().collect::<Option<_>>()?))
}

struct Reader<'a> {
    tags: &'a [u8],
    count: usize,
    data: &'a [u8],
}

impl<'a> Reader<'a> {
    /// Every length here is under 128, and so takes one byte.
    fn sized(&mut self) -> Option<&'a [u8]> {
        let length = *self.data.split_off_first()?;
        self.data.split_off(..usize::from(length))
    }

    fn tag(&mut self) -> Option<u8> {
        let tag = (self.tags.get(self.count / 4)? >> (2 * (self.count % 4))) & 3;
        self.count += 1;
        Some(tag)
    }

    fn sibling(&mut self) -> Option<B256> {
        match self.tag()? {
            EMPTY => Some(B256::ZERO),
            SUBTREE => self.data.split_off(..32).map(B256::from_slice),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HOME;
    use flotilla_protocol::Shard;
    use flotilla_trie::{Accesses, MemoryState, prefix};

    #[test]
    fn a_witness_gives_the_value_and_the_roots_of_the_neighbouring_subtrees() {
        let key = |number: u64| StateKey::Storage(BRIDGE, U256::from(number));
        let state =
            MemoryState::from_iter((0..100).map(|number| (key(number), Value::word(U256::from(number)))));
        for key in (0..120).map(key) {
            let witness = state.witness(Shard { chain: HOME, bits: 0, index: 0 }, &Accesses::reading(&[key]));
            let (value, siblings) = open(&witness, key.path()).unwrap();
            assert_eq!((&value, siblings.is_empty()), (&state.get(&key), value == Value::Absent));
            for (bits, sibling) in (1..=8).zip(siblings) {
                let index = prefix(&key.path(), bits) as u8 ^ 1;
                assert_eq!(sibling, state.shard_root(Shard { chain: HOME, bits, index }));
            }
            assert!(value == Value::Absent || open(&witness[..witness.len() - 1], key.path()).is_none());
        }
    }
}
