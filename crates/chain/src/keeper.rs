//! Keeps a node's store in line with the placement, and gives the [`Archivist`] its turns.
//!
//! It does one thing at a time, beside the ledger. The ledger pauses only to take a [`Change`].

use crate::{
    Ledger, Settings,
    archivist::Archivist,
    census::Askers,
    error::{Error, Failure, Result},
    in_thread,
    index::Suspect,
    intake::Offers,
    service::Published,
    stored::{Stored, finest},
    transfer::{self, Job},
};
use flotilla_log::LogClient;
use flotilla_net::Node;
use flotilla_protocol::{Placement, Shard, Slot, rpc::shard::GetHolding};
use flotilla_view::Vetter;
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// After a failure to get new shards.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// How long readers get to learn that a shard has left this node.
const RELEASE_DELAY: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

pub enum Change {
    /// New shards, no further on than the node's own.
    Join(Box<Ledger>),
    /// Shards that the node's tablets make up. It lets go of the other tablets.
    Hold(Vec<Shard>),
}

pub struct Keeper {
    pub node: Node,
    pub log: LogClient,
    pub settings: Settings,
    pub genesis: Arc<dyn crate::genesis::Source>,
    /// Why the genesis could not be read at the last try.
    pub genesis_trouble: watch::Sender<Option<String>>,
    pub placements: watch::Receiver<Arc<Placement>>,
    pub published: Published,
    pub suspect: Suspect,
    pub vetter: Vetter,
    pub offers: Offers,
    pub askers: Askers,
    pub seen: crate::bookmark::Seen,
}

impl Keeper {
    /// Waits until the node goes by the log's placement, and not its config's.
    pub async fn learn_placement(&self) {
        let version = transfer::patiently(|| self.log.placement()).await.version;
        _ = self.placements.clone().wait_for(|placement| placement.version >= version).await;
    }

    /// Works until the ledger must change.
    pub async fn next_change(&self) -> Result<Change> {
        self.sweep().await?;
        let (mut archivist, tenure) = (Archivist::new(self), rand::random());
        let mut last_slot = None;
        loop {
            let (placement, stored) = (self.placements.borrow().clone(), self.stored());
            let duties = placement.duties(&self.node.spec.name, stored.slot + 1);
            // A config can be stale or mistaken, so only the log can take a shard away.
            if placement.version == 0 && !stored.shards.iter().all(|shard| shard.is_covered_by(&duties)) {
                return Err(Error::OtherShards);
            }
            if finest(&duties).into_iter().any(|shard| !stored.is_made_of_tablets(shard)) {
                match Job::new(self, &stored, &duties).run().await {
                    Ok(Some(joiner)) => return Ok(Change::Join(joiner.into())),
                    Ok(None) => {}
                    Err(failure) => {
                        failure.report("cannot get this node's new shards yet")?;
                        sleep(RETRY_PAUSE).await;
                    }
                }
                self.sweep().await?;
                continue;
            }
            let shards = self.shards_to_hold(&placement, &stored, duties).await;
            if shards != stored.shards && self.placements.borrow().version == placement.version {
                return Ok(Change::Hold(shards));
            }
            if last_slot.replace(stored.slot) == Some(stored.slot)
                && self.is_stranded(&placement, &stored).await
            {
                tracing::warn!(
                    slot = stored.slot + 1,
                    "cannot read this old record; copying the shards afresh"
                );
                return Ok(Change::Hold(Vec::new()));
            }
            self.askers.answer(&stored.history, tenure).await?;
            drop(stored);
            let pause = archivist.tend(&placement).await?;
            _ = timeout(pause, self.newer_than(&placement)).await;
        }
    }

    pub fn stored(&self) -> Arc<Stored> {
        self.published.borrow().clone().expect("the store is open")
    }

    pub async fn newer_than(&self, placement: &Placement) {
        _ = self.placements.clone().wait_for(|newest| newest.version != placement.version).await;
    }

    /// Removes what is left of shards that the node has let go of, or did not finish copying.
    async fn sweep(&self) -> Result<()> {
        let stored = self.stored();
        in_thread(move || stored.sweep()).await
    }

    /// For work that only reads, or writes objects that nothing names yet. A new placement cuts it short.
    pub async fn unless_moved<T>(
        &self,
        placement: &Placement,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<Option<T>, Failure> {
        tokio::select! {
            biased;
            () = self.newer_than(placement) => Ok(None),
            done = work => done.map(Some),
        }
    }

    /// Its duties, and whatever else it has until every holder of that confirms a copy which is no older.
    async fn shards_to_hold(
        &self,
        placement: &Placement,
        stored: &Stored,
        mut shards: Vec<Shard>,
    ) -> Vec<Shard> {
        shards.retain(|&shard| stored.is_made_of_tablets(shard));
        let leaving =
            Vec::from_iter(stored.shards.iter().copied().filter(|shard| !shard.is_covered_by(&shards)));
        if leaving.is_empty() {
            return shards;
        }
        sleep(RELEASE_DELAY).await;
        let unconfirmed = self.ask_holders(placement, &leaving, stored.slot).await.1;
        shards
            .extend(leaving.into_iter().filter(|shard| unconfirmed.iter().any(|held| shard.overlaps(*held))));
        shards.sort();
        shards
    }

    /// Whether it has been away for so long that its next record has been moved off, while others have all its shards up
    /// to date. A short absence is always replayed, since an archive's passing fault looks the same.
    async fn is_stranded(&self, placement: &Placement, stored: &Stored) -> bool {
        let (next, span) = (stored.slot + 1, self.settings.index_slots);
        let Ok(Ok(status)) = timeout(ASK_TIMEOUT, self.log.status()).await else { return false };
        // That is 65,536 slots, the age from which records may be moved.
        if stored.shards.is_empty() || next + span * span > status.finalized {
            return false;
        }
        // A copy that is this new is not stranded itself, so two never let go for each other.
        let current = self.ask_holders(placement, &stored.shards, status.finalized - span / 2).await.0;
        let can_read = |slot| transfer::can_read(&self.log, slot, &stored.shards);
        stored.shards.iter().all(|shard| shard.is_covered_by(&current))
            && !can_read(next).await
            && can_read(status.finalized).await
            && !can_read(next).await
            && self.stored().slot == stored.slot
    }

    /// What the holders of these shards hold: first those of which they confirm a copy as of `slot`, and then the rest.
    async fn ask_holders(
        &self,
        placement: &Placement,
        shards: &[Shard],
        slot: Slot,
    ) -> (Vec<Shard>, Vec<Shard>) {
        let is_asked = |held: &Shard| shards.iter().any(|shard| shard.overlaps(*held));
        let holders = placement.holders.iter().filter(|holder| holder.shards.iter().any(is_asked));
        let peers = Vec::from_iter(holders.map(|it| (self.node.net.peer(&it.spec()), it.shards.clone())));
        let ask = |(peer, served): (flotilla_net::Peer, Vec<Shard>)| async move {
            if let Ok(Ok(holding)) = peer.call(&GetHolding, ASK_TIMEOUT).await
                && self.vetter.vet(&peer, ASK_TIMEOUT).await.is_ok()
            {
                return served.into_iter().partition(|&shard| holding.slot >= slot && holding.has(shard));
            }
            (Vec::new(), served)
        };
        let (confirmed, unconfirmed): (Vec<Vec<_>>, Vec<_>) =
            join_all(peers.into_iter().map(ask)).await.into_iter().unzip();
        (confirmed.concat(), unconfirmed.concat())
    }
}
