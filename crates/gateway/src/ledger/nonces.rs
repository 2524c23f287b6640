//! The nonces and keys that an unfinished redo may change. Most redos are never asked, so each chain's are read on demand.

use alloy_primitives::{Address, Bytes};
use flotilla_protocol::{
    Chain, ChainIds, EncodedPart, Key, MAX_CHAINS, Redo, RedoSource, Transaction, Value, authorities,
};
use foldhash::{HashMap, HashSet, fast::RandomState};
use std::{hash::BuildHasher, sync::OnceLock};

/// Those of abandoned transactions, competing ones, and the authorizations in both, and those that an account's code
/// used in an abandoned frame. It may list some that are dealt with.
pub struct OwedNonces {
    parts: Vec<(Chain, EncodedPart)>,
    competing: Vec<Bytes>,
    ids: ChainIds,
    /// Each signer's highest, by chain index.
    read: [OnceLock<HashMap<Address, u64>>; MAX_CHAINS as usize],
    /// Hashes of the keys that the abandoned frames wrote, by chain index.
    written: [OnceLock<HashSet<u64>>; MAX_CHAINS as usize],
    hasher: RandomState,
}

impl OwedNonces {
    pub(super) fn new(redo: &Redo, parts: Vec<(Chain, EncodedPart)>, ids: ChainIds) -> Self {
        let raw = |source: &RedoSource| match source {
            RedoSource::Competing(raw) => Some(raw.clone()),
            _ => None,
        };
        Self {
            parts,
            ids,
            competing: redo.sources.iter().filter_map(raw).collect(),
            read: [const { OnceLock::new() }; _],
            written: [const { OnceLock::new() }; _],
            hasher: RandomState::default(),
        }
    }

    /// Whether this nonce or a later one is owed. A delegated account's code can use those between, by creating contracts.
    ///
    /// The first question about a chain decodes all of its parts.
    pub fn reaches(&self, chain: Chain, signer: Address, nonce: u64) -> bool {
        self.read[chain.index()].get_or_init(|| self.read(chain)).get(&signer) >= Some(&nonce)
    }

    pub fn wrote(&self, chain: Chain, key: &Key) -> bool {
        let read = || {
            let parts = self.parts.iter().filter(|(on, _)| *on == chain);
            let writes = parts.flat_map(|(_, part)| part.decode_changes()).flat_map(|(_, it)| it.writes);
            writes.map(|(key, _)| self.hasher.hash_one(key)).collect()
        };
        // Code is stored by its hash, so it cannot change.
        !matches!(key, Key::Code(_))
            && self.written[chain.index()].get_or_init(read).contains(&self.hasher.hash_one(key))
    }

    /// What cannot be decoded cannot be redone either.
    fn read(&self, chain: Chain) -> HashMap<Address, u64> {
        let parts = self.parts.iter().filter(|(on, _)| *on == chain);
        let written =
            parts.clone().flat_map(|(_, part)| part.decode_listed()).flat_map(|it| it.changes.writes);
        let created = written.filter_map(|written| match written {
            (Key::Account(address), Value::Account(account)) if account.code_hash.is_some() => {
                Some((address, account.nonce.checked_sub(1), false))
            }
            _ => None,
        });
        let abandoned = parts.flat_map(|(_, part)| part.decode_senders()).flat_map(|(_, senders)| senders);
        let is_here = |raw: &&Bytes| {
            Transaction::with_signer((*raw).clone(), Address::ZERO, self.ids).is_ok_and(|it| it.home == chain)
        };
        let competing =
            self.competing.iter().filter(is_here).flat_map(|raw| Transaction::recover(raw.clone(), self.ids));
        let competing = competing
            .flat_map(|it| authorities(&it.raw).into_iter().chain([(it.signer, Some(it.nonce()), false)]));
        let mut highest = HashMap::default();
        for (signer, nonce) in
            abandoned.chain(created).chain(competing).filter_map(|(signer, nonce, _)| Some((signer, nonce?)))
        {
            highest.entry(signer).and_modify(|most| *most = nonce.max(*most)).or_insert(nonce);
        }
        highest
    }
}
