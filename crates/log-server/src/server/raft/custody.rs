//! Gathers the [`Evidence`] of this voter's own disk, and leaves that for its next start.
//!
//! Once a voter is sure, it notes the [stamp](Disk::stamp) of its directory, which no copy has. It also notes a random
//! token, and from then on leaves that in its [machine's memory](Disk::remember) with the place of each synced write,
//! before anyone hears of the write. Notes that a start cannot confirm are dropped before it writes anything else.
//!
//! Bodies are in other files. So the memory also has the last item of a stream that was synced with its body, which tells a
//! write that a crash cut short from one that was damaged later.

use super::{Evidence, Wal, farewell::Keepers, standing::Boot};
use crate::disk::{Disk, Mark, Subject, journal::Place};
use alloy_primitives::B256;
use flotilla_commit::Digest;
use parking_lot::Mutex;
use std::{io, sync::Arc, time::Duration};
use tokio::time::sleep;

/// A mark may not be all zeros.
const MARKED: [u8; 16] = [1; 16];
const STAMP_INTERVAL: Duration = Duration::from_millis(500);

pub(in crate::server) struct Custody {
    disk: Arc<dyn Disk>,
    wal: Wal,
    /// As of the start.
    stamp: B256,
    evidence: Mutex<Evidence>,
}

impl Custody {
    /// Nothing else may write to `wal` meanwhile.
    pub async fn open(disk: Arc<dyn Disk>, wal: Wal) -> io::Result<Self> {
        let (notes, stamp, mark) = (wal.notes(), disk.stamp().await?, disk.recall(Subject::Journal));
        let evidence = match mark {
            // A backup may have the mark too.
            _ if notes.stamp != Some(stamp) => Evidence::Suspect,
            Some([token, place]) if notes.token == Some(token) && wal.opened_at().to_bytes() >= place => {
                Evidence::Proven
            }
            None => Evidence::Original,
            Some(_) => Evidence::Suspect,
        };
        tracing::info!(?evidence, "checked whether this disk may be old");
        let custody = Self { disk, wal, stamp, evidence: evidence.into() };
        notes
            .token
            .into_iter()
            .filter(|_| evidence == Evidence::Proven)
            .for_each(|token| custody.mark_with(token));
        custody.drop_unconfirmed().await?;
        Ok(custody)
    }

    pub fn evidence(&self) -> Evidence {
        *self.evidence.lock()
    }

    /// [`Self::drop_unconfirmed`] must follow before the cause is overwritten.
    pub(super) fn limit(&self, most: Evidence) {
        let mut evidence = self.evidence.lock();
        *evidence = most.min(*evidence);
    }

    pub(super) async fn drop_unconfirmed(&self) -> io::Result<()> {
        let evidence = self.evidence();
        let noting = self.wal.note(|notes| {
            notes.token.take_if(|_| evidence != Evidence::Proven);
            notes.stamp.take_if(|_| evidence == Evidence::Suspect);
        });
        noting.await
    }

    /// The disk must have all that this voter may ever have promised.
    pub async fn adopt(&self) -> io::Result<()> {
        let token = self.wal.notes().token.unwrap_or_else(rand::random);
        let noting = self.wal.note(|notes| {
            (notes.stamp, notes.token) = (Some(self.stamp), Some(token));
            self.mark_with(token);
        });
        noting.await?;
        *self.evidence.lock() = Evidence::Proven;
        Ok(())
    }

    /// Follows [`Self::adopt`]. A running voter knows that its disk is the newest, whatever `chown` has done to the stamp.
    pub async fn renew_stamp(&self) -> io::Result<()> {
        loop {
            sleep(STAMP_INTERVAL).await;
            // One that cannot be written fails the next start, which says why.
            if let Ok(stamp) = self.disk.stamp().await
                && self.wal.notes().stamp != Some(stamp)
            {
                self.wal.note(|notes| notes.stamp = Some(stamp)).await?;
            }
        }
    }

    /// Call it before anyone hears that this item and all before it are synced. `None` if there is no such item.
    pub fn mark_whole(&self, item: Option<Digest>) {
        self.disk.remember(Subject::Stream, [MARKED, item.unwrap_or_default()]);
    }

    /// Whether any of these items of a stream was synced with its body. `None` if the machine's memory cannot tell.
    pub fn was_whole(&self, items: &[Digest]) -> Option<bool> {
        self.disk.recall(Subject::Stream).map(|[_, last]| items.contains(&last))
    }

    /// Call it before any of these voters hears a [farewell](super::farewell), and with none once that is void. Only a
    /// proven start needs them, so they need not outlast a reboot. It needs only one, so those that do not fit are left out.
    ///
    /// The note holds while the disk's last start is one of `starts`, so not once release 0.6.0 has run.
    pub(super) fn note_keepers(&self, starts: [Boot; 2], ids: impl IntoIterator<Item = u64>) {
        let (mut mark, words) = (Mark::default(), starts.into_iter().chain(ids.into_iter().map(|id| id + 1)));
        for (place, word) in mark.as_flattened_mut().as_chunks_mut().0.iter_mut().zip(words) {
            *place = word.to_le_bytes();
        }
        self.disk.remember(Subject::Keepers, mark);
    }

    /// Reads that note, and makes it hold for this start too.
    pub(super) fn inherit_keepers(&self, boot: Boot) -> Keepers {
        let Some(last) = self.wal.notes().own.map(|start| start.boot) else { return Keepers::Noted(vec![]) };
        let mark = self.disk.recall(Subject::Keepers).unwrap_or_default();
        let words =
            Vec::from_iter(mark.as_flattened().as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)));
        let (starts, ids) = words.split_at(2);
        if !starts.contains(&last) {
            return Keepers::Unnoted(last);
        }
        let ids = Vec::from_iter(ids.iter().filter_map(|id| id.checked_sub(1)));
        self.note_keepers([last, boot], ids.clone());
        Keepers::Noted(ids)
    }

    fn mark_with(&self, token: [u8; 16]) {
        let disk = self.disk.clone();
        self.wal
            .after_each_sync(move |place: Place| disk.remember(Subject::Journal, [token, place.to_bytes()]));
    }
}
