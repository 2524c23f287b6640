//! What an attester must know of imported chains.
//!
//! Their objects have the hashes of keys, and not the keys. So nothing in them shows storage that was planted under a
//! token's address or the bridge's, and each attester must make them again from the dump. That also proves their supply.

use crate::{Error, Result, backing::Unbacked};
use alloy_primitives::Address;
use flotilla_import::Store;
use flotilla_protocol::{Chain, ChainSet, Value, codec, genesis::ImportedChain};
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
            if is_such(&self.store.account(
                chain,
                &self.store.manifest(chain, imported.manifest)?,
                address,
            )?) {
                return Ok(true);
            }
            self.notes.iter().try_for_each(|folder| note(folder, &name))?;
        }
        Ok(false)
    }
}
