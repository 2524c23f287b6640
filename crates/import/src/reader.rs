//! Reading imported state.

use crate::{Manifest, Result, Store};
use alloy_primitives::{Address, B256};
use bytes::Bytes;
use flotilla_chain::leaves;
use flotilla_protocol::{
    Chain, Key, Shard, Value, codec,
    genesis::{Filler, GenesisState, ImportedLeaves, Unreadable},
};
use std::collections::{BTreeMap, BTreeSet, HashMap};

impl Store {
    /// What an import has at a key.
    pub fn value(&self, chain: Chain, manifest: &Manifest, key: Key) -> Result<Value> {
        let path = key.path();
        let piece =
            self.leaves(chain, Vec::from_iter(manifest.piece_for(&path).copied())).next().transpose()?;
        Ok(piece.and_then(|piece| Indexed::new(piece).get(&path)).unwrap_or_default())
    }

    /// Those of the addresses at which an import has an account.
    pub fn accounts_among(
        &self,
        chain: Chain,
        manifest: &Manifest,
        addresses: impl Iterator<Item = Address>,
    ) -> Result<BTreeSet<Address>> {
        let placed = addresses.map(|address| (Key::Account(address).path(), address));
        let mut placed = Vec::from_iter(
            placed.filter_map(|(path, address)| Some((*manifest.piece_for(&path)?, path, address))),
        );
        placed.sort_by_key(|(_, path, _)| *path);
        let (groups, mut found) = (placed.chunk_by(|a, b| a.0 == b.0), BTreeSet::new());
        for (group, piece) in groups.clone().zip(self.leaves(chain, groups.map(|group| group[0].0).collect()))
        {
            let piece = Indexed::new(piece?);
            found.extend(
                group.iter().filter(|(_, path, _)| piece.get(path).is_some()).map(|(.., address)| address),
            );
        }
        Ok(found)
    }
}

/// A genesis with the imports that it names.
pub struct WithImports {
    listed: Box<dyn GenesisState>,
    store: Store,
    manifests: BTreeMap<Chain, Manifest>,
}

impl WithImports {
    /// Takes the hash of each chain's manifest.
    pub fn new(
        listed: Box<dyn GenesisState>,
        store: Store,
        hashes: impl IntoIterator<Item = (Chain, B256)>,
    ) -> Result<Self> {
        let read = |(chain, hash)| Ok((chain, store.manifest(chain, hash)?));
        Ok(Self { manifests: hashes.into_iter().map(read).collect::<Result<_>>()?, listed, store })
    }

    pub fn imported_keys(&self) -> u64 {
        self.manifests.values().map(Manifest::keys).sum()
    }

    pub fn into_memory(self) -> Result<InMemory> {
        let mut pieces = HashMap::new();
        for (&chain, manifest) in &self.manifests {
            let all = Vec::from_iter(manifest.parts.iter().flat_map(|part| part.pieces.iter().copied()));
            for (piece, bytes) in all.iter().zip(self.store.leaves(chain, all.clone())) {
                pieces.insert(piece.hash, Indexed::new(bytes?));
            }
        }
        Ok(InMemory { manifests: self.manifests, pieces })
    }
}

impl GenesisState for WithImports {
    fn chunks(&self, chain: Chain) -> usize {
        self.listed.chunks(chain)
    }

    fn produce(&self, chain: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
        self.listed.produce(chain, chunk, sink);
    }

    fn filler(&self, chain: Chain) -> Option<Filler> {
        self.listed.filler(chain)
    }

    fn imported(&self, shard: Shard) -> Result<Option<ImportedLeaves>, Unreadable> {
        let Some(manifest) = self.manifests.get(&shard.chain) else { return self.listed.imported(shard) };
        let parts = manifest.parts_of(shard);
        let pieces = parts.clone().flat_map(|part| part.pieces.iter().copied()).collect();
        Ok(Some(ImportedLeaves {
            count: parts.clone().map(|part| part.leaves).sum(),
            bytes: parts.map(|part| part.bytes).sum(),
            pieces: Box::new(self.store.leaves(shard.chain, pieces).map(|piece| Ok(piece?))),
        }))
    }
}

/// A piece that has passed its hash, with where each leaf starts.
struct Indexed(Bytes, Vec<u32>);

impl Indexed {
    fn new(piece: Bytes) -> Self {
        let leaves = leaves::decode(&piece).expect("the importer wrote it");
        let starts =
            leaves.iter().map(|leaf| (leaf.path.as_ptr().addr() - piece.as_ptr().addr()) as u32).collect();
        Self(piece, starts)
    }

    fn get(&self, path: &B256) -> Option<Value> {
        let Self(piece, starts) = self;
        let place =
            starts.binary_search_by_key(&path.as_slice(), |&start| &piece[start as usize..][..32]).ok()?;
        let end = starts.get(place + 1).map_or(piece.len(), |&end| end as usize);
        let leaf = leaves::decode(&piece[starts[place] as usize..end]).expect("the importer wrote it")[0];
        Some(codec::decode(leaf.value).expect("the importer wrote it"))
    }
}

/// All the imported keys of a genesis.
pub struct InMemory {
    manifests: BTreeMap<Chain, Manifest>,
    pieces: HashMap<B256, Indexed>,
}

impl InMemory {
    pub fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let path = key.path();
        self.pieces[&self.manifests.get(&chain)?.piece_for(&path)?.hash].get(&path)
    }
}
