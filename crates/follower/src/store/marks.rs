//! Shows at each start that every table has every slot.
//!
//! A database silently cuts a journal where it does not decode, and a copy of a running store has each database at
//! another slot. Tables are flushed apart, so each can lose other batches. A slot's batch therefore puts a mark in each
//! table. A slot that lacks one is audited, since 0.4.0 wrote none. The newest state needs none, as it has roots.

use super::{Row, Store, get, subtree_key, tables::Table};
use crate::{Error, proof::SUBTREE_BITS, state::tree_of};
use alloy_primitives::B256;
use fjall::Slice;
use flotilla_gateway::Listing;
use flotilla_index::named;
use flotilla_protocol::{Chain, RecordHash, RecordHeader, Slot, codec};
use flotilla_trie::prefix;
use rayon::prelude::*;
use std::{collections::BTreeSet, ptr, sync::Arc};

/// An audit that is cut short loses this many slots of its work at most.
const AUDITED_AT_ONCE: usize = 256;

/// No other key begins so: no chain has the number 0, and in a listing's key the address is followed by ones.
const PREFIX: [u8; 21] = [0; 21];

fn mark_key(slot: Slot) -> Slice {
    [&PREFIX[..], &slot.to_be_bytes()].concat().into()
}

fn unmarked(table: &Table, newest: Slot) -> Result<Vec<Slot>, Error> {
    let (mut slots, mut missing) = (0..=newest, Vec::new());
    for row in table.range(mark_key(0)..=mark_key(newest)) {
        let key = row.key()?;
        missing.extend(slots.by_ref().take_while(|slot| !key.ends_with(&slot.to_be_bytes())));
    }
    missing.extend(slots);
    Ok(missing)
}

impl Store {
    pub(super) fn marked_tables(&self) -> [&Table; 6] {
        [&self.parts, &self.versions, &self.subtrees, &self.hashes, &self.drops, &self.addresses]
    }

    pub(super) fn marks(&self, record: &RecordHeader) -> [Row<'_>; 6] {
        let (key, hash) = (mark_key(record.slot()), Slice::from(codec::encode(&record.hash())));
        self.marked_tables().map(|table| Row(table, key.clone(), Some(hash.clone())))
    }

    /// A table may be many slots ahead of the headers.
    pub(super) fn has_rows_of_another(&self, record: &RecordHeader) -> Result<bool, Error> {
        let (key, hash) = (mark_key(record.slot()), record.hash());
        self.marked_tables().into_iter().try_fold(false, |found, table| {
            Ok(found || get::<RecordHash>(table, &key)?.is_some_and(|marked| marked != hash))
        })
    }

    /// Fails unless every table has the slots up to `newest`.
    pub(crate) fn check_whole(&self, newest: Slot, genesis_roots: &[(Chain, B256)]) -> Result<(), Error> {
        // A header is its own mark.
        for (slot, row) in (0..=newest).zip(self.headers.iter()) {
            (*row.key()? == slot.to_be_bytes()).then_some(()).ok_or(Error::Incomplete(slot))?;
        }
        let tables = self.marked_tables().into_par_iter();
        let doubted: Vec<_> = tables.map(|table| unmarked(table, newest)).collect::<Result<_, _>>()?;
        let doubted = Vec::from_iter(BTreeSet::from_iter(doubted.into_iter().flatten()));
        if !doubted.is_empty() {
            tracing::info!(slots = doubted.len(), "checking stored slots against their records");
        }
        let audit = |&slot: &Slot| {
            let record = self.final_header(slot)?.ok_or(Error::Incomplete(slot))?.record;
            for &(chain, root) in genesis_roots {
                let is_whole = match slot {
                    0 => tree_of(SUBTREE_BITS, |subtree| self.past_leaves(chain, subtree, 0))?.root() == root,
                    _ => self.has_block(&record, chain)?,
                };
                is_whole.then_some(()).ok_or(Error::Incomplete(slot))?;
            }
            Ok(self.marks(&record))
        };
        doubted.chunks(AUDITED_AT_ONCE).try_for_each(|slots| {
            let marks: Vec<_> = slots.par_iter().map(audit).collect::<Result<_, Error>>()?;
            self.databases.commit(marks.into_iter().flatten())
        })
    }

    /// A table has all of a batch or none, so one row speaks for it.
    fn has_block(&self, header: &Arc<RecordHeader>, chain: Chain) -> Result<bool, Error> {
        let slot = header.slot();
        let Some(block) = self.block(header, chain)? else { return Ok(false) };
        let mut rows = self.rows(slot, &block)?;
        if let Some(written) = block.accesses.all().iter().find(|access| access.write.is_some()) {
            rows.push(Row(
                &self.subtrees,
                subtree_key(chain, prefix(&written.path, SUBTREE_BITS), slot),
                None,
            ));
        }
        for packed in &block.parts {
            let part = packed.encoded.decode()?;
            if let Some(entry) = part.entries.iter().find(|entry| entry.is_listed()) {
                let listing =
                    Listing { hash: entry.context.hash, chain, slot, frame: part.frame, rank: entry.rank };
                rows.extend(named(chain, entry).map(|party| self.listing_row(party, &listing)));
                break;
            }
        }
        for table in self.marked_tables() {
            if let Some(Row(_, key, _)) = rows.iter().find(|row| ptr::eq(row.0, table))
                && !table.contains_key(key)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
