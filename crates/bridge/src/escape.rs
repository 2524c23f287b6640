//! Taking a balance out of a frozen portal, by a proof against the last checkpoint's state.

use crate::{
    BRIDGE, COIN, Deployment, Error, Key, Node, Result,
    abi::{Bridge, Checkpoint, Holding, Portal},
};
use alloy_eips::BlockNumberOrTag::Number;
use alloy_primitives::{Address, B256, Bytes, U64, U256, eip191_hash_message, keccak256};
use alloy_sol_types::{SolCall, SolValue};
use flotilla_protocol::{Chain, Key as StateKey, Shard, Slot, Value, codec};
use flotilla_trie::{
    Access, Accesses, BucketHasher, EMPTY_ROOT, Leaf, WITNESS_VERSION, combine, verify, within,
};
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
        let (_, holding) = self.last_balance(chain, token, holder.address())?;
        let (amount, signature) =
            (holding.amount, holder.sign(eip191_hash_message("flotilla.escape")).as_bytes().into());
        self.send_to_portal(holder, Portal::escapeCall { holding, signature }).map(|_| amount)
    }

    /// The last checkpoint, and a balance then, which is not zero.
    pub(crate) fn last_balance(
        &self,
        chain: Chain,
        token: Address,
        holder: Address,
    ) -> Result<(Checkpoint, Holding)> {
        let last = self.last_checkpoint_at(self.ethereum.present()?)?;
        last.record().ok_or(Error::NoBalance)?;
        let holding = self.holding(&last, chain, token, holder)?;
        if holding.amount.is_zero() { Err(Error::NoBalance) } else { Ok((last, holding)) }
    }

    pub(crate) fn holding(
        &self,
        at: &Checkpoint,
        chain: Chain,
        token: Address,
        holder: Address,
    ) -> Result<Holding> {
        let key = if token == COIN {
            StateKey::Account(holder)
        } else {
            let wrapped = self.read_bridge(at, &Bridge::wrappedCall { token })?;
            StateKey::Storage(wrapped, keccak256((holder, U256::ZERO).abi_encode()).into())
        };
        let (value, siblings) = self.prove(at, chain, key)?;
        let account = value.as_account();
        Ok(Holding {
            chain: chain.number(),
            token,
            amount: if token == COIN { account.balance } else { value.as_word() },
            nonce: account.nonce,
            code_hash: account.code_hash.unwrap_or_default(),
            state_roots: self.state_roots(at)?,
            siblings,
        })
    }

    fn read_bridge<C: SolCall>(&self, at: &Checkpoint, call: &C) -> Result<C::Return> {
        match &self.archived {
            Some(archived) => archived.read(at, call),
            None => self.home.read(BRIDGE, call, Number(at.slot)),
        }
    }

    pub(crate) fn state_roots(&self, at: &Checkpoint) -> Result<Vec<B256>> {
        match &self.archived {
            Some(archived) => archived.state_roots(at),
            None => Ok(self.home.slot(at.slot.into())?.state_roots()),
        }
    }

    /// An account or a word at a checkpoint, and its siblings.
    pub(crate) fn prove(&self, at: &Checkpoint, chain: Chain, key: StateKey) -> Result<(Value, Vec<B256>)> {
        if let Some(archived) = &self.archived {
            return archived.prove(at, chain, key);
        }
        let witnesses = witnesses_from(&self.chain(chain), at.slot, key)?;
        open(chain, &witnesses, key, &proved_with(key)).ok_or(Error::ProofFormat)
    }
}

/// Each shard's witness of a key and its account. They are not checked.
pub(crate) fn witnesses_from(node: &Node, slot: Slot, key: StateKey) -> Result<Vec<Bytes>> {
    let request = match key {
        StateKey::Account(account) => json!([account, [], U64::from(slot)]),
        StateKey::Storage(account, place) => json!([account, [B256::from(place)], U64::from(slot)]),
        _ => return Err(Error::ProofFormat),
    };
    Ok(node.request::<Reply>("flotilla_getProof", request)?.proof)
}

/// A key's value, and its siblings from the root down, from each shard's witness of some keys that include it.
pub(crate) fn open(
    chain: Chain,
    witnesses: &[Bytes],
    key: StateKey,
    accesses: &Accesses,
) -> Option<(Value, Vec<B256>)> {
    let bits = (0..=u8::BITS as u8).find(|bits| 1 << bits == witnesses.len())?;
    let own = Shard::of(chain, bits, &key.path());
    let data = witnesses[usize::from(own.index)].strip_prefix(&[WITNESS_VERSION])?;
    let mut reader = Reader { data, sought: key.path(), ..Reader::default() };
    reader.tags = reader.sized()?;
    reader.subtree(bits.into(), within(accesses.all(), own))?;

    let root = |(shard, witness): (Shard, &Bytes)| Some(verify(shard, witness, accesses).ok()?.before);
    let roots: Vec<_> = Shard::all(chain, bits).zip(witnesses).map(root).collect::<Option<_>>()?;
    for height in 0..bits {
        let sibling = combine(roots.chunks(1 << height).nth(usize::from(own.index >> height ^ 1))?);
        // A leaf that is alone in its shard moves up until it has a neighbour.
        if sibling != EMPTY_ROOT || !reader.siblings.is_empty() {
            reader.siblings.push(sibling);
        }
    }
    reader.siblings.reverse();
    Some((reader.value, reader.siblings))
}

pub(crate) fn proved_with(key: StateKey) -> Accesses {
    match key {
        StateKey::Storage(account, _) => Accesses::reading(&[key, StateKey::Account(account)]),
        _ => Accesses::reading(&[key]),
    }
}

/// It checks nothing, since the portal does.
#[derive(Default)]
struct Reader<'a> {
    tags: &'a [u8],
    count: usize,
    data: &'a [u8],
    sought: B256,
    value: Value,
    siblings: Vec<B256>,
}

impl<'a> Reader<'a> {
    fn sized(&mut self) -> Option<&'a [u8]> {
        let sized;
        (sized, self.data) = postcard::take_from_bytes(self.data).ok()?;
        Some(sized)
    }

    fn tag(&mut self) -> Option<u8> {
        let tag = (self.tags.get(self.count / 4)? >> (2 * (self.count % 4))) & 3;
        self.count += 1;
        Some(tag)
    }

    /// The hash of the next subtree, which has these keys under it.
    fn subtree(&mut self, depth: usize, keys: &[Access]) -> Option<B256> {
        match self.tag()? {
            EMPTY => Some(B256::ZERO),
            SUBTREE if keys.is_empty() => self.data.split_off(..32).map(B256::from_slice),
            SUBTREE if depth < 256 => {
                let side = |path: &B256| usize::from(path[depth / 8] >> (7 - depth % 8)) & 1;
                let (left, right) = keys.split_at(keys.partition_point(|key| side(&key.path) == 0));
                let children = [self.subtree(depth + 1, left)?, self.subtree(depth + 1, right)?];
                if keys.iter().any(|key| key.path == self.sought) {
                    self.siblings.push(children[1 - side(&self.sought)]);
                }
                Some(combine(&children))
            }
            LISTED => {
                let which = if keys.len() > 1 { *self.data.split_off_first()? } else { 0 };
                let leaf = Leaf { path: &keys.get(usize::from(which))?.path, value: self.sized()? };
                if *leaf.path == self.sought {
                    self.value = codec::decode(leaf.value).ok()?;
                }
                let mut hasher = BucketHasher::default();
                hasher.push(0, [leaf]);
                hasher.finish().pop()
            }
            // Another key's leaf shows that the value is absent, so no hash matters.
            _ => self.data.split_off(..64).map(|_| B256::ZERO),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HOME;
    use flotilla_trie::{MemoryState, prefix};

    fn open(chain: Chain, witnesses: &[Bytes], key: StateKey) -> Option<(Value, Vec<B256>)> {
        super::open(chain, witnesses, key, &proved_with(key))
    }

    fn key(number: u64) -> StateKey {
        match number {
            1 => StateKey::Account(BRIDGE),
            _ => StateKey::Storage(BRIDGE, U256::from(number)),
        }
    }

    fn state(keys: u64) -> MemoryState {
        MemoryState::from_iter((0..keys).map(|number| (key(number), Value::word(U256::from(number)))))
    }

    fn witnesses(state: &MemoryState, bits: u8, key: StateKey) -> Vec<Bytes> {
        Shard::all(HOME, bits).map(|shard| state.witness(shard, &proved_with(key)).into()).collect()
    }

    #[test]
    fn a_witness_gives_the_value_and_the_roots_of_the_neighbouring_subtrees() {
        let state = state(100);
        for key in (0..300).map(key) {
            let mut whole = witnesses(&state, 0, key);
            let (value, siblings) = open(HOME, &whole, key).unwrap();
            assert!(value == state.get(&key) && siblings.len() > 3);
            for (bits, sibling) in (1..=8).zip(siblings).filter(|_| value != Value::Absent) {
                let index = prefix(&key.path(), bits) as u8 ^ 1;
                assert_eq!(sibling, state.shard_root(Shard { chain: HOME, bits, index }));
            }
            whole[0] = whole[0].slice(..whole[0].len() - 1);
            assert!(open(HOME, &whole, key).is_none());
        }
    }

    #[test]
    fn any_number_of_shards_gives_the_same_proof() {
        for keys in [2, 3, 7, 40] {
            let state = state(keys);
            for key in (1..keys).map(key) {
                let proof = |bits| open(HOME, &witnesses(&state, bits, key), key).unwrap();
                for bits in [1, 3, 8] {
                    assert_eq!(proof(bits), proof(0), "{keys} keys in {bits} bits");
                }
                assert!(open(HOME, &witnesses(&state, 2, key)[..3], key).is_none());
            }
        }
    }
}
