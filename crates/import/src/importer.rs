//! One import: a thread parses, others check and deal the accounts, and then all sort and store the leaves.

use crate::{
    Error, Manifest, Result, Store,
    accounts::{Accounts, Tally},
    dump::{Dumped, Parser, Summary},
    manifest::{Part, Piece},
    roots,
    sorter::{Scratch, Spool},
    store::OBJECTS_AT_ONCE,
};
use alloy_primitives::{Address, B256};
use flotilla_chain::leaves;
use flotilla_protocol::{Chain, codec};
use futures::executor::block_on;
use parking_lot::Mutex;
use rayon::prelude::*;
use std::{
    collections::{BTreeSet, VecDeque},
    io::Read,
    mem::take,
    path::Path,
    sync::{
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

/// Each costs memory, and one parser cannot keep more busy.
const MOST_THREADS: usize = 8;
const BATCH_BYTES: usize = 1 << 20;

/// Tests lower these, to reach the paths of a large dump with a small one.
#[derive(Clone, Copy)]
pub struct Limits {
    /// An account's further slots go to a file.
    pub held_slots: usize,
    /// The most that one thread sorts at once.
    pub sort_bytes: u64,
    /// An object ends with the leaf that brings it to this size.
    pub piece_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { held_slots: 1 << 17, sort_bytes: 16 << 20, piece_bytes: 1 << 20 }
    }
}

#[derive(Default)]
pub struct Progress {
    pub accounts: AtomicU64,
    /// Zero until the dump has passed its checks.
    pub bytes_to_store: AtomicU64,
    pub bytes_stored: AtomicU64,
}

pub struct Import<'a> {
    /// With none, it only works out the manifest.
    pub store: Option<&'a Store>,
    pub chain: Chain,
    pub block: u64,
    /// The operator's word that the dump need not have its state root.
    pub is_edited: bool,
    /// These count towards the state root, and are then left out.
    pub without: BTreeSet<Address>,
    pub scratch: &'a Path,
    pub limits: Limits,
    pub progress: &'a Progress,
}

impl Import<'_> {
    /// Gives the manifest and its hash. A dump that is refused leaves the store as it was.
    pub fn run(&self, dump: impl Read) -> Result<(B256, Manifest)> {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(threads).build().expect("threads can be started");
        let scratch = Scratch { dir: self.scratch, sort_bytes: self.limits.sort_bytes };
        // Otherwise a wrong directory would show only once the dump had filled the buffers.
        tempfile::tempfile_in(self.scratch)?;
        let was_begun = self.store.map(|store| store.begin(self.chain)).transpose()?;

        let accounts = Accounts::new(scratch, &pool, &self.without);
        let summary = self.deal(dump, &accounts, threads);
        let Accounts { leaves, ethereum, tally, .. } = accounts;
        let tally = tally.into_inner();
        let repeated = |address: &[u8]| Error::Account(Address::from_slice(address), "it is listed twice");
        let checked = summary.and_then(|summary| {
            let root = pool.install(|| roots::root(ethereum, size_of::<Address>(), repeated))?;
            self.check(&summary, root, &tally).map(|()| root)
        });
        if let (Err(_), Some(store), Some(false)) = (&checked, self.store, was_begun) {
            // If this fails too, the mark only makes `plan` ask for a finished import.
            _ = store.unmark(self.chain);
        }
        let (state_root, parts) = (checked?, leaves.into_parts());

        self.progress.bytes_to_store.store(parts.iter().map(|part| part.bytes).sum(), Relaxed);
        let parts = pool.install(|| {
            parts.into_par_iter().with_max_len(1).map(|part| self.store_part(part)).collect::<Result<_>>()
        })?;
        let Tally { supply, exposed, left_out, .. } = tally;
        let (exposed, left_out) = (Vec::from_iter(exposed), Vec::from_iter(left_out));
        let manifest = Manifest { block: self.block, state_root, left_out, supply, exposed, parts };
        let bytes = codec::encode(&manifest);
        let hash = codec::hash_bytes(&bytes);
        self.store.map_or(Ok(()), |store| store.finish(self.chain, hash, bytes)).map(|()| (hash, manifest))
    }

    fn deal(&self, dump: impl Read, accounts: &Accounts, threads: usize) -> Result<Summary> {
        let (batches, queue) = mpsc::sync_channel::<Vec<(Address, Dumped)>>(1);
        let (queue, failure) = (Mutex::new(queue), Mutex::new(None));
        let next = || queue.lock().recv().ok();
        let summary = thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| {
                    while let Some(batch) = next() {
                        if let Err(error) = batch
                            .into_iter()
                            .try_for_each(|(address, account)| accounts.add(address, account))
                        {
                            failure.lock().get_or_insert(error);
                        }
                    }
                });
            }
            let send = move |batch| batches.send(batch).expect("the queue outlives the threads");
            let (mut batch, mut bytes) = (Vec::new(), 0);
            let sink = &mut |address, account: Dumped| {
                self.progress.accounts.fetch_add(1, Relaxed);
                bytes += size_of::<Dumped>() + account.code.len() + 64 * account.storage.held.capacity();
                let is_full = bytes >= BATCH_BYTES || account.storage.is_spilled();
                batch.push((address, account));
                if !is_full {
                    return Ok(());
                }
                bytes = 0;
                send(take(&mut batch));
                failure.lock().take().map_or(Ok(()), Err)
            };
            let summary =
                Parser { scratch: self.scratch, held_slots: self.limits.held_slots, sink }.read(dump)?;
            send(batch);
            Ok::<_, Error>(summary)
        })?;
        failure.into_inner().map_or(Ok(summary), Err)
    }

    fn check(&self, summary: &Summary, found: B256, tally: &Tally) -> Result<()> {
        if let Some(height) = summary.height.filter(|height| self.block < *height) {
            return Err(Error::BelowHeight(height));
        }
        match summary.root {
            Some(named) if named == found => {}
            Some(named) if !self.is_edited => return Err(Error::WrongRoot { named, found }),
            None if summary.is_lines && !self.is_edited => {
                return Err(Error::Shape(
                    "has no first line with its `root`, so nothing shows that it is whole. If you edited it, add --edited",
                ));
            }
            _ => {
                if let Some((address, word)) = tally.ambiguous.clone() {
                    return Err(Error::Ambiguous(address, word));
                }
            }
        }
        if !tally.forbidden.is_empty() {
            let all = BTreeSet::from_iter(tally.forbidden.keys().chain(&self.without));
            return Err(Error::Barred {
                faults: tally.forbidden.values().map(ToString::to_string).collect(),
                without: all.into_iter().map(ToString::to_string).collect(),
            });
        }
        if let Some(&address) = self.without.difference(&tally.left_out).next() {
            return Err(Error::NotListed(address));
        }
        Ok(tally.check_supply()?)
    }

    fn store_part(&self, spool: Spool) -> Result<Part> {
        let (dealt, mut part, mut uploads) = (spool.bytes, Part::default(), VecDeque::new());
        let (mut piece, mut last, mut count) = (Vec::new(), None, 0);
        let mut upload = |piece: Vec<u8>| {
            let first_path = B256::from_slice(&piece[..32]);
            part.bytes += piece.len() as u64;
            let hash = codec::hash_bytes(&piece);
            part.pieces.push(Piece { first_path, hash });
            uploads.extend(self.store.map(|store| store.put_leaves(self.chain, hash, piece.into())));
            uploads.drain(..uploads.len().saturating_sub(OBJECTS_AT_ONCE)).try_for_each(block_on)
        };
        spool.for_each_sorted(&mut |leaf| {
            // Repeated accounts and slots were refused, so this is code, whose key is its hash.
            if last.replace(*leaf.path) == Some(*leaf.path) {
                return Ok(());
            }
            leaves::put(&mut piece, leaf);
            count += 1;
            if piece.len() >= self.limits.piece_bytes { upload(take(&mut piece)) } else { Ok(()) }
        })?;
        if !piece.is_empty() {
            upload(piece)?;
        }
        uploads.into_iter().try_for_each(block_on)?;
        self.progress.bytes_stored.fetch_add(dealt, Relaxed);
        Ok(Part { leaves: count, ..part })
    }
}
