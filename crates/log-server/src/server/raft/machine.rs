//! Applies committed entries to the ledger, and snapshots it.

use super::{
    Configuration, LogId, Snapshot, SnapshotMeta, Types, Wal,
    wal::{first_snapshot, is_empty},
};
use crate::server::{Error, feed::Feed, store::Store};
use bytes::Bytes;
use flotilla_log::ledger::{Applied, Ledger};
use flotilla_net::ClusterVersion;
use flotilla_probe::{Step, step};
use futures::{FutureExt, Stream, TryStreamExt, future::BoxFuture};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::StoredMembershipOf,
};
use parking_lot::Mutex;
use std::{collections::BTreeSet, io, sync::Arc};
use tokio::sync::watch;

type PendingWrite = Mutex<Option<BoxFuture<'static, io::Result<()>>>>;

pub(in crate::server) struct Machine {
    pub feed: Arc<Feed>,
    pub voters: watch::Sender<BTreeSet<u64>>,
    store: Arc<Store>,
    wal: Wal,
    version: ClusterVersion,
    applied: SnapshotMeta,
    /// The write of the newest final slot's listing.
    listing: PendingWrite,
}

impl Machine {
    /// Fails if the disk is from a cluster with another genesis.
    pub fn new(
        wal: Wal,
        store: Arc<Store>,
        genesis: &Ledger,
        version: ClusterVersion,
    ) -> Result<Self, Error> {
        let Snapshot { meta, snapshot } = wal.snapshot();
        let ledger = Ledger::decode(&snapshot)?;
        if ledger.params() != genesis.params() {
            return Err(Error::OtherCluster);
        }
        let voters = watch::Sender::new(meta.last_membership.voter_ids().collect());
        let machine = Self {
            feed: Feed::new(ledger).into(),
            voters,
            store,
            wal,
            version,
            applied: meta,
            listing: Mutex::default(),
        };
        machine.raise_version();
        Ok(machine)
    }

    /// Shuts out the releases that the ledger has moved past.
    fn raise_version(&self) {
        if let Some(rules) = self.feed.read(Ledger::moved_to) {
            self.version.raise(rules);
        }
    }

    /// An empty log must begin as its peers' did, though the config may name other voters by now.
    pub async fn found_on(&mut self, peers: &Configuration) -> io::Result<()> {
        let (own, founders) = (self.wal.configuration(), &peers.nodes[..peers.founders]);
        let is_same = own.nodes.iter().map(|it| &it.name).eq(founders.iter().map(|it| &it.name));
        if is_same || !is_empty(own.last) {
            return Ok(());
        }
        let genesis = Ledger::genesis(self.feed.read(|ledger| ledger.params().clone()), founders.into());
        let Snapshot { meta, snapshot } = first_snapshot(&genesis);
        self.install_snapshot(&meta, snapshot).await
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
                EntryPayload::Membership(members) => {
                    self.voters.send_replace(members.voter_ids().collect());
                    step(Step::VotersCommitted(entry.log_id.index, &self.voters.borrow()));
                    self.applied.last_membership = StoredMembership::new(Some(entry.log_id), members);
                    (Ok(Applied::Done), Vec::new())
                }
                EntryPayload::Blank => (Ok(Applied::Done), Vec::new()),
            };
            self.feed.read(Ledger::check_version).map_err(io::Error::other)?;
            self.raise_version();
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
        self.voters.send_replace(meta.last_membership.voter_ids().collect());
        self.feed.replace(ledger);
        self.raise_version();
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
