//! Checks each dumped account, and turns it into leaves of this network's trie and of Ethereum's.

use crate::{
    Error, Result,
    checks::{Forbidden, check_code, published},
    dump::Dumped,
    roots,
    slots::{Pair, Slots},
    sorter::{Scratch, Sorter},
};
use alloy_primitives::{Address, B256, U256, keccak256};
use alloy_rlp::Encodable;
use alloy_trie::{EMPTY_ROOT_HASH, TrieAccount, root::storage_root};
use flotilla_protocol::{
    Account, Key, MAX_CODE_BYTES, SYSTEM_ADDRESS, Value,
    genesis::{ExcessSupply, MAX_SUPPLY, OrphanStorage, Richest},
};
use flotilla_trie::{Leaf, paths};
use parking_lot::Mutex;
use rayon::ThreadPool;
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

/// Code that was among the last this many is not sorted again.
const KNOWN_CODES: usize = 1 << 19;
const REPEATED_SLOT: &str = "`storage` has a slot twice";

pub struct Accounts<'a> {
    pub leaves: Sorter<'a>,
    /// By the hash of its address: the address, and the account as Ethereum's trie has it.
    pub ethereum: Sorter<'a>,
    pub tally: Mutex<Tally>,
    scratch: Scratch<'a>,
    pool: &'a ThreadPool,
    without: &'a BTreeSet<Address>,
    published: HashSet<Address>,
    codes: Mutex<HashSet<B256>>,
}

#[derive(Default)]
pub struct Tally {
    pub supply: U256,
    pub exposed: BTreeSet<Address>,
    pub left_out: BTreeSet<Address>,
    pub forbidden: BTreeMap<Address, Forbidden>,
    /// A word that no account's `root` confirms.
    pub ambiguous: Option<(Address, String)>,
    richest: (U256, Address),
}

impl Tally {
    pub fn check_supply(&self) -> Result<(), Forbidden> {
        if self.supply < MAX_SUPPLY {
            Ok(())
        } else {
            Err(ExcessSupply(Richest::Account(self.richest.1)).into())
        }
    }
}

fn words(pairs: &[Pair]) -> impl Iterator<Item = (B256, U256)> + Clone {
    pairs
        .iter()
        .map(|&[slot, word]| (slot.into(), U256::from_be_bytes(word)))
        .filter(|(_, word)| !word.is_zero())
}

impl<'a> Accounts<'a> {
    pub fn new(scratch: Scratch<'a>, pool: &'a ThreadPool, without: &'a BTreeSet<Address>) -> Self {
        let (leaves, ethereum, published) =
            (Sorter::new(scratch), Sorter::new(scratch), published().collect());
        Self {
            leaves,
            ethereum,
            tally: Mutex::default(),
            scratch,
            pool,
            without,
            published,
            codes: Mutex::default(),
        }
    }

    pub fn add(&self, address: Address, account: Dumped) -> Result<()> {
        let Dumped { balance, nonce, code, storage, code_hash: named_hash, root, key, ambiguous, .. } =
            account;
        let require = |holds: bool, fault| if holds { Ok(()) } else { Err(Error::Account(address, fault)) };
        let (path, code_hash, is_kept) =
            (keccak256(address), keccak256(&code), !self.without.contains(&address));
        require(
            key.is_none_or(|key| key == path),
            "`key` is not the hash of the address, so geth may lack its preimage",
        )?;
        require(
            named_hash.is_none_or(|named| named == code_hash),
            "`code` does not have the `codeHash`: dump the code too",
        )?;
        let storage_root = self.add_storage(address, storage, is_kept)?;
        require(
            root.is_none_or(|root| root == storage_root),
            "`storage` does not have the `root`: dump all of the storage. Geth leaves out the slots whose preimages it lacks",
        )?;
        let mut value = address.to_vec();
        TrieAccount { nonce, balance, storage_root, code_hash }.encode(&mut value);
        self.ethereum.add(Leaf { path: &path, value: &value })?;
        if !is_kept {
            self.tally.lock().left_out.insert(address);
            return Ok(());
        }

        let allowed = check_code(address, &code, None).and(match code.len() as u64 {
            _ if address == SYSTEM_ADDRESS => Err(Forbidden::System),
            0 if nonce == 0 && storage_root != EMPTY_ROOT_HASH => Err(OrphanStorage(address).into()),
            length if length > MAX_CODE_BYTES => Err(Forbidden::LongCode(address)),
            _ => Ok(()),
        });
        if let Err(fault) = allowed {
            self.tally.lock().forbidden.insert(address, fault);
            return Ok(());
        }
        let code_hash = (!code.is_empty()).then_some(code_hash);
        self.add_leaf(
            &Key::Account(address).path(),
            Value::account(Account { nonce, balance, code_hash }),
            &mut value,
        )?;
        if let Some(hash) = code_hash.filter(|hash| self.is_new_code(*hash)) {
            self.add_leaf(&Key::Code(hash).path(), Value::Code(code), &mut value)?;
        }
        let mut tally = self.tally.lock();
        tally.supply = tally.supply.saturating_add(balance);
        tally.richest = tally.richest.max((balance, address));
        tally.exposed.extend(self.published.get(&address).filter(|_| !balance.is_zero()));
        if let Some(word) = ambiguous.filter(|_| root.is_none()) {
            tally.ambiguous = Some((address, word));
        }
        Ok(())
    }

    fn is_new_code(&self, hash: B256) -> bool {
        let mut codes = self.codes.lock();
        if codes.len() >= KNOWN_CODES {
            codes.clear();
        }
        codes.insert(hash)
    }

    fn add_leaf(&self, path: &B256, value: Value, buffer: &mut Vec<u8>) -> Result<()> {
        buffer.clear();
        value.put_leaf_bytes(buffer);
        if buffer.is_empty() { Ok(()) } else { Ok(self.leaves.add(Leaf { path, value: buffer })?) }
    }

    /// Gives Ethereum's root of it.
    fn add_storage(&self, address: Address, storage: Slots, is_kept: bool) -> Result<B256> {
        let keep = |pairs: &[Pair]| {
            let (kept, mut buffer) = (words(pairs).filter(|_| is_kept), Vec::new());
            let paths = paths(kept.clone().map(|(slot, _)| Key::Storage(address, slot.into())));
            paths
                .zip(kept)
                .try_for_each(|(path, (_, word))| self.add_leaf(&path, Value::Word(word), &mut buffer))
        };
        if !storage.is_spilled() {
            let mut hashed = Vec::from_iter(
                storage.held.iter().map(|[slot, word]| (keccak256(slot), U256::from_be_bytes(*word))),
            );
            hashed.sort_unstable_by_key(|(path, _)| *path);
            if hashed.windows(2).any(|pair| pair[0].0 == pair[1].0) {
                return Err(Error::Account(address, REPEATED_SLOT));
            }
            keep(&storage.held)?;
            return Ok(storage_root(hashed.into_iter().filter(|(_, word)| !word.is_zero())));
        }
        let has_zeros = AtomicBool::new(false);
        let root_of = |takes_zeros: bool| {
            let hashed = Sorter::new(self.scratch);
            storage.for_each_chunk(|pairs| {
                for [slot, word] in pairs {
                    let word = U256::from_be_bytes(*word);
                    if takes_zeros || !word.is_zero() {
                        hashed.add(Leaf {
                            path: &keccak256(slot),
                            value: &alloy_rlp::encode_fixed_size(&word),
                        })?;
                    } else {
                        has_zeros.store(true, Relaxed);
                    }
                }
                Ok(())
            })?;
            roots::root(hashed, 0, |_| Error::Account(address, REPEATED_SLOT))
        };
        self.pool.install(|| {
            storage.for_each_chunk(keep)?;
            let root = root_of(false)?;
            // The trie has no zeros, so it cannot show a slot that is listed both as set and as cleared.
            if has_zeros.load(Relaxed) {
                root_of(true)?;
            }
            Ok(root)
        })
    }
}
