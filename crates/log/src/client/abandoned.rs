//! Finds the revoked receipts that failed entries claim, in the frames that reorgs abandoned.

use super::{LogClient, LogError};
use crate::{
    ledger::{Abandoned, FrameRef},
    messages::ListAbandoned,
};
use alloy_primitives::keccak256;
use flotilla_protocol::{ChainSet, EncodedPart, FailedEntry, Slot};
use std::{collections::HashSet, time::Duration};
use tokio::task::spawn_blocking;

/// About how many bytes of frames it reads the parts of at once.
const READ_BYTES: u64 = 16 << 20;

impl LogClient {
    /// Those of a slot's failed entries that no redo was owed: their transactions have no abandoned entry with one
    /// revision fewer. It gives none for a slot that is final or was restored, since the log no longer knows.
    pub async fn unowed(
        &self,
        slot: Slot,
        entries: Vec<FailedEntry>,
    ) -> Result<HashSet<FailedEntry>, LogError> {
        let mut sought = HashSet::from_iter(entries);
        if sought.is_empty() {
            return Ok(sought);
        }
        let Abandoned { mut frames, complete_after } =
            self.0.leader.call(&ListAbandoned, Duration::ZERO).await?;
        if slot <= complete_after {
            return Ok(HashSet::new());
        }
        // A redo keeps its slots unless it overfills one.
        frames.sort_by_key(|frame| frame.slot.abs_diff(slot));
        let mut total = 0;
        let ends_read = move |frame: &FrameRef| {
            let before = total;
            total += frame.bytes;
            before / READ_BYTES < total / READ_BYTES
        };
        for frames in frames.split_inclusive(ends_read) {
            let chains = ChainSet::from_iter(sought.iter().map(|entry| entry.home));
            let parts = self.read_parts(frames, chains, READ_BYTES).await?;
            let search = move || {
                parts.values().flatten().flat_map(owed).for_each(|entry| _ = sought.remove(&entry));
                sought
            };
            sought = spawn_blocking(search).await.map_err(|_| LogError::Unavailable)?;
            if sought.is_empty() {
                break;
            }
        }
        Ok(sought)
    }
}

/// The failed entries that a redo of this part may give. One that does not decode is not redone.
fn owed(part: &EncodedPart) -> impl Iterator<Item = FailedEntry> {
    part.decode_signed().into_iter().flat_map(|part| {
        part.transactions.into_iter().map(move |entry| FailedEntry {
            home: part.chain,
            hash: keccak256(entry.raw),
            revisions: entry.revisions.saturating_add(1),
        })
    })
}
