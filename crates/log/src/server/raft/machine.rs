//! Applies committed entries to the ledger, and snapshots it.

use super::{LogId, Snapshot, SnapshotMeta, Types, Wal};
use crate::{
    ledger::{Applied, Ledger},
    server::{Error, feed::Feed, store::Store},
};
use bytes::Bytes;
use futures::{FutureExt, Stream, TryStreamExt, future::BoxFuture};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::StoredMembershipOf,
};
use parking_lot::Mutex;
use std::{io, sync::Arc};

type PendingWrite = Mutex<Option<BoxFuture<'static, io::Result<()>>>>;

pub(in crate::server) struct Machine {
    pub feed: Arc<Feed>,
    store: Arc<Store>,
    wal: Wal,
    /// The membership in here never changes.
    applied: SnapshotMeta,
    /// The write of the newest final slot's listing.
    listing: PendingWrite,
}

impl Machine {
    /// Fails if the disk is from a cluster with another genesis or other voters.
    pub fn new(wal: Wal, store: Arc<Store>, genesis: &Ledger) -> Result<Self, Error> {
        let Snapshot { meta, snapshot } = wal.snapshot();
        let ledger = Ledger::decode(&snapshot)?;
        let voters = ledger.stores().iter().take(meta.last_membership.membership().voter_ids().count());
        let same_voters =
            voters.map(|voter| &voter.name).eq(genesis.stores().iter().map(|voter| &voter.name));
        if ledger.params() != genesis.params() || !same_voters {
            return Err(Error::OtherCluster);
        }
        Ok(Self { feed: Feed::new(ledger).into(), store, wal, applied: meta, listing: Mutex::default() })
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied.last_log_id = Some(entry.log_id);
            let (outcome, finals) = match entry.payload {
                EntryPayload::Normal(proposal) => self.feed.apply(proposal),
                _ => (Ok(Applied::Done), Vec::new()),
            };
            // Later entries may mean what this release does not know.
            self.feed.read(Ledger::rules).check().map_err(io::Error::other)?;
            if let Some(responder) = responder {
                responder.send(outcome);
            }
            for listing in finals.iter().filter(|listing| !self.store.has_listing(listing.info.header.slot()))
            {
                let written = self.store.put_listing(listing).await?.map(|place| place.map(drop));
                *self.listing.lock() = Some(written.boxed());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder {
            ledger: self.feed.read(Ledger::clone),
            meta: self.applied.clone(),
            listing: self.listing.get_mut().take().into(),
            wal: self.wal.clone(),
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let ledger = Ledger::decode(&snapshot).map_err(io::Error::other)?;
        self.wal.checkpoint(Snapshot { meta: meta.clone(), snapshot }).await?;
        self.applied = meta.clone();
        self.feed.replace(ledger);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(Some(self.wal.snapshot()))
    }
}

pub(in crate::server) struct SnapshotBuilder {
    ledger: Ledger,
    meta: SnapshotMeta,
    listing: PendingWrite,
    wal: Wal,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        // The snapshot replaces the entries from which listings could be made again, so they go to disk first.
        if let Some(written) = self.listing.get_mut().take() {
            written.await?;
        }
        let snapshot = Snapshot { meta: self.meta.clone(), snapshot: self.ledger.encode().into() };
        self.wal.checkpoint(snapshot.clone()).await?;
        Ok(snapshot)
    }
}
