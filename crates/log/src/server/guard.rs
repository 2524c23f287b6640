//! Keeps a log that has lost final slots from making them again.
//!
//! Rejoining protects a voter whose disk is empty or old, but not a log in which all are. So a starting voter asks
//! the archive and the chain nodes what is final, and then asks Raft's leader. It does not act as leader until the
//! answers agree, or it has seen another leader act. It stops if the log is behind, however late it learns that.

use super::{Archive, ArchiveError, Error, store::Store, voter::Voter};
use crate::messages::{GetFinalSlot, GetReach, NotLeader, Reach};
use flotilla_net::Node;
use flotilla_protocol::{Holder, Placement, Slot};
use futures::{
    FutureExt,
    future::{join_all, select_ok, try_join},
};
use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

/// How long to wait for all chain nodes before settling for enough.
const WAIT_FOR_ALL: Duration = Duration::from_secs(2);
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const SLOW_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Each chain node's newest final slot, by name.
type Finals = BTreeMap<String, Slot>;

pub(super) struct Guard<'a> {
    pub node: &'a Node,
    pub voter: &'a Voter,
    pub archive: Option<&'a Archive>,
    pub has_chain_nodes: bool,
}

impl<'a> Guard<'a> {
    pub fn new(node: &'a Node, voter: &'a Voter, host: &'a super::Host) -> Self {
        Self { node, voter, archive: host.archive.as_ref(), has_chain_nodes: host.has_chain_nodes }
    }

    /// Returns once everyone has answered, or with the reason to stop.
    pub async fn run(self) -> Result<(), Error> {
        let finals = watch::Sender::new(Finals::new());
        let holders = self.holders().await;
        let asking = join_all(holders.iter().map(|holder| self.ask_chain_node(holder, &finals)));
        let archive_tried = watch::Sender::new(self.archive.is_none());
        let checks = try_join(
            self.check_archive(&archive_tried),
            self.check_chains(&holders, &finals, &archive_tried),
        );
        let outcome = try_join(asking.map(Ok), checks).await.map(drop);
        if let Err(error) = &outcome {
            self.voter.trusted.send_replace(false);
            tracing::error!(%error, "this voter stops");
            // The other voters need a leader to reach the same conclusion, and say so too.
            sleep(SLOW_RETRY_PAUSE).await;
        }
        outcome
    }

    /// The chain nodes that have shards. This node's config may be older than the log's placement.
    async fn holders(&self) -> Vec<Holder> {
        let cluster = &self.node.cluster;
        let placed = self.reach().await.placement.map(Arc::unwrap_or_clone);
        let mut holders = placed.unwrap_or_else(|| Placement::of(cluster)).addressed_by(cluster).holders;
        holders.retain(|holder| self.has_chain_nodes && !holder.shards.is_empty());
        holders
    }

    async fn ask_chain_node(&self, node: &Holder, finals: &watch::Sender<Finals>) {
        let peer = self.node.net.peer(&node.spec());
        loop {
            if let Ok(slot) = peer.call(&GetFinalSlot, ASK_TIMEOUT).await {
                return finals.send_modify(|finals| _ = finals.insert(node.name.clone(), slot));
            }
            sleep(if *self.voter.trusted.borrow() { SLOW_RETRY_PAUSE } else { RETRY_PAUSE }).await;
        }
    }

    /// The leader's answer, which is newer than anything heard before this call.
    async fn reach(&self) -> Reach {
        loop {
            let ask = |peer: &'a flotilla_net::Peer| {
                async { peer.call(&GetReach, ASK_TIMEOUT).await.map_err(|_| NotLeader)? }.boxed()
            };
            match select_ok(self.voter.peers.iter().map(ask)).await {
                Ok((reach, _)) => return reach,
                Err(NotLeader) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn check_chains(
        &self,
        holders: &[Holder],
        finals: &watch::Sender<Finals>,
        archive_tried: &watch::Sender<bool>,
    ) -> Result<(), Error> {
        let (mut finals, started) = (finals.subscribe(), Instant::now());
        let mut warned = started;
        loop {
            let heard = finals.borrow_and_update().clone();
            let reach = self.reach().await;
            if let Some((name, &slot)) = heard.iter().max_by_key(|(_, slot)| **slot) {
                reach.check_covers(slot, name)?;
            }
            let heard_all = heard.len() == holders.len();
            let heard_enough =
                heard_all || started.elapsed() > WAIT_FOR_ALL && Self::are_enough(holders, &heard, &reach);
            if reach.is_trusted || heard_enough && *archive_tried.borrow() {
                self.voter.trusted.send_replace(true);
                if heard_all || finals.changed().await.is_err() {
                    return Ok(());
                }
            } else if !heard_enough && warned.elapsed() > 2 * WAIT_FOR_ALL {
                tracing::warn!(heard = heard.len(), "waiting for chain nodes to say what is final");
                warned = Instant::now();
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// A new log needs a copy of every shard, without which nothing could become final anyway.
    fn are_enough(holders: &[Holder], heard: &Finals, reach: &Reach) -> bool {
        let answered = holders.iter().filter(|holder| heard.contains_key(&holder.name));
        let covered: HashSet<_> = answered.flat_map(|holder| &holder.shards).collect();
        let mut shards = holders.iter().flat_map(|holder| &holder.shards);
        !heard.is_empty() && (!reach.is_new || shards.all(|shard| covered.contains(shard)))
    }

    /// A log that has a history serves while its archive is out of reach. A new one does not.
    async fn check_archive(&self, tried: &watch::Sender<bool>) -> Result<(), Error> {
        let Some(archive) = self.archive else { return Ok(()) };
        loop {
            let reach = self.reach().await;
            let probed = timeout(ARCHIVE_TIMEOUT, probe(archive, &reach)).await;
            match probed.unwrap_or(Err(ArchiveError::Silent)) {
                Ok(later) => {
                    if let Some(slot) = later {
                        self.reach().await.check_covers(slot, "the archive")?;
                    }
                    tried.send_replace(true);
                    return Ok(());
                }
                Err(error @ ArchiveError::OtherRecord(_)) => return Err(error.into()),
                Err(error) if reach.is_new && !reach.is_trusted => return Err(Error::Unchecked(error)),
                Err(error) => tracing::warn!(%error, "cannot compare the log with its archive yet"),
            }
            tried.send_replace(true);
            sleep(SLOW_RETRY_PAUSE).await;
        }
    }
}

/// An archived slot that was not final when the leader answered.
async fn probe(archive: &Archive, reach: &Reach) -> Result<Option<Slot>, ArchiveError> {
    let later = archive.later_than(reach.finalized).await?;
    if reach.is_new && !reach.is_trusted && later.is_none() {
        archive.check_unshared().await?;
    }
    match reach.unarchived {
        Some((slot, hash)) if archive.hash_of(slot).await?.is_some_and(|archived| archived != hash) => {
            Err(ArchiveError::OtherRecord(slot))
        }
        _ => Ok(later),
    }
}

impl Reach {
    fn check_covers(&self, slot: Slot, holder: &str) -> Result<(), Error> {
        if slot > self.finalized {
            return Err(Error::Behind { finalized: self.finalized, holder: holder.into(), slot });
        }
        Ok(())
    }
}

/// Answers [`GetReach`].
pub(super) async fn reach(voter: &Voter, store: &Store) -> Result<Reach, NotLeader> {
    let is_trusted = *voter.trusted.borrow();
    let (status, held, placement) = voter
        .read_untrusted(|ledger| {
            let status = ledger.status(String::new());
            let held = ledger.listing(status.archived + 1).cloned();
            (status, held, ledger.placement().cloned())
        })
        .await?;
    let listing = match held {
        None => store.listing(status.archived + 1).await.ok().flatten(),
        held => held,
    };
    let header = listing.filter(|listing| listing.info.is_final).map(|listing| listing.info.header);
    Ok(Reach {
        finalized: status.finalized,
        unarchived: header.map(|header| (header.slot(), header.hash())),
        is_new: status.lease.epoch == 0,
        is_trusted,
        placement,
    })
}
