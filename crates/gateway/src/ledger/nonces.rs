//! The nonces and keys that an unfinished redo may change. Most redos are never asked, so each chain's are read on demand.

use alloy_primitives::{Address, Bytes, TxHash, keccak256};
use flotilla_protocol::{
    Chain, ChainIds, EncodedPart, Key, KeyStart, MAX_CHAINS, Redo, RedoSource, Sender, Transaction, Value,
    authorities,
};
use foldhash::{HashMap, HashSet, fast::RandomState};
use std::{
    hash::{BuildHasher, Hash},
    sync::OnceLock,
};

/// Those of abandoned transactions, competing ones, and the authorizations in both, and those that an account's code
/// used in an abandoned frame. It may list some that are dealt with.
pub struct OwedNonces {
    parts: Vec<(Chain, EncodedPart)>,
    competing: Vec<Bytes>,
    ids: ChainIds,
    /// Each signer's highest, under any key, by chain index.
    read: [OnceLock<HashMap<Address, u64>>; MAX_CHAINS as usize],
    /// The same for nonce keys.
    keyed: [OnceLock<HashMap<Sender, u64>>; MAX_CHAINS as usize],
    /// The transactions that have those.
    keyed_hashes: [OnceLock<HashSet<TxHash>>; MAX_CHAINS as usize],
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
            keyed: [const { OnceLock::new() }; _],
            keyed_hashes: [const { OnceLock::new() }; _],
            written: [const { OnceLock::new() }; _],
            hasher: RandomState::default(),
        }
    }

    /// Whether this nonce or a later one is owed. A delegated account's code can use those between, by creating contracts.
    ///
    /// The first question about a chain decodes all of its parts.
    pub fn reaches(&self, sender @ Sender { home, signer, .. }: Sender, start: KeyStart, nonce: u64) -> bool {
        let of_key = || self.keyed[home.index()].get_or_init(|| self.read_keyed(home)).get(&sender);
        let of_signer = || self.read[home.index()].get_or_init(|| self.read(home)).get(&signer);
        // Otherwise a new key starts wherever the redo leaves the account's own nonce.
        let counts_alone = sender.is_keyed() && start == KeyStart::Zero;
        (if counts_alone { of_key() } else { of_signer() }) >= Some(&nonce)
    }

    /// Whether an abandoned transaction of this home names a nonce key.
    pub fn is_keyed(&self, home: Chain, hash: &TxHash) -> bool {
        let keyed = || self.abandoned(home).filter(|it| it.sender().is_keyed());
        self.keyed_hashes[home.index()]
            .get_or_init(|| keyed().map(|it| keccak256(it.raw)).collect())
            .contains(hash)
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
        let competing = self
            .competing(chain)
            .flat_map(|it| authorities(&it.raw).into_iter().chain([(it.signer, Some(it.nonce()), false)]));
        highest(
            abandoned.chain(created).chain(competing).filter_map(|(signer, nonce, _)| Some((signer, nonce?))),
        )
    }

    fn read_keyed(&self, chain: Chain) -> HashMap<Sender, u64> {
        let nonces = self.abandoned(chain).chain(self.competing(chain)).map(|it| (it.sender(), it.nonce()));
        highest(nonces.filter(|(sender, _)| sender.is_keyed()))
    }

    /// Their hashes are left zero.
    fn abandoned(&self, chain: Chain) -> impl Iterator<Item = Transaction> {
        let parts = self.parts.iter().filter(move |(on, _)| *on == chain);
        let entries = parts.flat_map(|(_, part)| part.decode_signed()).flat_map(|it| it.transactions);
        entries.flat_map(|it| Transaction::with_signer_and_hash(it.raw, it.signer, TxHash::ZERO, self.ids))
    }

    fn competing(&self, chain: Chain) -> impl Iterator<Item = Transaction> {
        let is_here = move |raw: &&Bytes| {
            Transaction::with_signer((*raw).clone(), Address::ZERO, self.ids).is_ok_and(|it| it.home == chain)
        };
        self.competing.iter().filter(is_here).flat_map(|raw| Transaction::recover(raw.clone(), self.ids))
    }
}

fn highest<Whose: Hash + Eq>(nonces: impl Iterator<Item = (Whose, u64)>) -> HashMap<Whose, u64> {
    let mut highest = HashMap::default();
    for (whose, nonce) in nonces {
        highest.entry(whose).and_modify(|most| *most = nonce.max(*most)).or_insert(nonce);
    }
    highest
}
