//! What an attester must know of imported chains.
//!
//! Their objects have the hashes of keys, and not the keys. So nothing in them shows storage that was planted under a
//! token's address or the bridge's, and each attester must make them again from the dump. That also proves their supply.

use crate::{
    Error, Result,
    backing::{Unbacked, WRAPPED_CODE},
};
use alloy_primitives::Address;
use flotilla_import::Store;
use flotilla_protocol::{
    Chain, ChainSet, Key, Value, codec,
    genesis::{CREATE2_FACTORY, ImportedChain},
};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

pub struct Imports {
    pub chains: BTreeMap<Chain, ImportedChain>,
    /// Whatever it gives is checked against the hashes in genesis.
    pub store: Store,
    /// An attester's folder, with an empty file for each check that has passed. The network's planner needs none.
    pub notes: Option<PathBuf>,
}

fn name_of(chain: Chain, imported: &ImportedChain) -> String {
    format!("{chain}-{:x}", codec::digest("import", &(imported.manifest, imported.supply)))
}

fn note(folder: &Path, name: &str) -> Result<()> {
    let write = || -> io::Result<()> {
        fs::create_dir_all(folder)?;
        File::create(folder.join(name))?;
        File::open(folder)?.sync_all()
    };
    write().map_err(|cause| Error::Notes(folder.into(), cause))
}

impl Imports {
    /// Notes that a dump has given this chain's manifest and supply.
    pub fn note_checked(notes: &Path, chain: Chain, imported: &ImportedChain) -> Result<()> {
        note(notes, &name_of(chain, imported))
    }

    fn is_noted(&self, name: &str) -> bool {
        self.notes.as_ref().is_some_and(|folder| folder.join(name).exists())
    }

    pub(crate) fn check_dumps(&self) -> Result<()> {
        let is_unchecked = |(chain, imported): &(&Chain, &ImportedChain)| {
            self.notes.is_some() && !self.is_noted(&name_of(**chain, imported))
        };
        self.chains
            .iter()
            .find(is_unchecked)
            .map_or(Ok(()), |(chain, _)| Err(Unbacked::Unchecked(*chain).into()))
    }

    fn value(&self, chain: Chain, key: Key) -> Result<Value> {
        Ok(self.store.value(chain, &self.store.manifest(chain, self.chains[&chain].manifest)?, key)?)
    }

    /// Refuses what anyone could have done to an old chain, and which would spoil the bridge only once it had deposits.
    pub(crate) fn check_usable(&self) -> Result<()> {
        for &chain in self.chains.keys() {
            // No lookup shows whether it has balances, so attesters could sign for no deposit of its token.
            if self.value(chain, Key::Code(WRAPPED_CODE))? != Value::Absent {
                Err(Unbacked::Wrapped(chain))?;
            }
            let factory = self.value(chain, Key::Account(CREATE2_FACTORY))?;
            if factory != Value::Absent && factory.as_account().code_hash.is_none() {
                Err(Unbacked::NoFactory(chain))?;
            }
        }
        Ok(())
    }

    /// Whether one of these chains has such an account at the address. An address must always have the same test.
    pub(crate) fn has(
        &self,
        chains: ChainSet,
        address: Address,
        is_such: fn(&Value) -> bool,
    ) -> Result<bool> {
        for (&chain, imported) in self.chains.iter().filter(|(chain, _)| chains.contains(**chain)) {
            let name = format!("{}-{address:x}", name_of(chain, imported));
            if self.is_noted(&name) {
                continue;
            }
            if is_such(&self.value(chain, Key::Account(address))?) {
                return Ok(true);
            }
            self.notes.iter().try_for_each(|folder| note(folder, &name))?;
        }
        Ok(false)
    }
}
