//! Gathers the [`Evidence`] of this voter's own disk, and leaves that for its next start.
//!
//! Once a voter is sure, it notes the [stamp](Disk::stamp) of its directory, which no copy has. It also notes a random
//! token, and from then on leaves that in its [machine's memory](Disk::remember) with the place of each synced write,
//! before anyone hears of the write. Notes that a start cannot confirm are dropped before it writes anything else.

use super::{Evidence, Wal};
use crate::disk::{Disk, journal::Place};
use alloy_primitives::B256;
use parking_lot::Mutex;
use std::{io, sync::Arc};

pub(in crate::server) struct Custody {
    disk: Arc<dyn Disk>,
    wal: Wal,
    stamp: B256,
    evidence: Mutex<Evidence>,
}

impl Custody {
    /// Nothing else may write to `wal` meanwhile.
    pub async fn open(disk: Arc<dyn Disk>, wal: Wal) -> io::Result<Self> {
        let (notes, stamp, mark) = (wal.notes(), disk.stamp().await?, disk.recall());
        let evidence = match mark {
            Some([token, place]) if notes.token == Some(token) && wal.opened_at().to_bytes() >= place => {
                Evidence::Proven
            }
            None if notes.stamp == Some(stamp) => Evidence::Original,
            _ => Evidence::Suspect,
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
    pub(super) fn suspect(&self) {
        *self.evidence.lock() = Evidence::Suspect;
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

    fn mark_with(&self, token: [u8; 16]) {
        let disk = self.disk.clone();
        self.wal.after_each_sync(move |place: Place| disk.remember([token, place.to_bytes()]));
    }
}
