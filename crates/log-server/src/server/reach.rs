//! Tells a [`Guard`](super::guard::Guard) how far the log goes.
//!
//! The leader knows, but voters that are in doubt elect none. So each of them answers for the entries that it holds,
//! committed or not. The newest of those logs is the one that an election would choose.

use super::{
    feed::Feed,
    guard::loss,
    raft::{Evidence, LogId, Replay},
    store::Store,
    voter::Voter,
};
use flotilla_commit::{Ledger as _, Place, Stream};
use flotilla_log::{
    ledger::{Ledger, Listing},
    messages::{GetReach, NotLeader, Reach},
};
use flotilla_protocol::{Slot, request};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Any voter answers with its newest entry, and how far the log goes with that. `None` if it cannot read its log.
#[derive(Serialize, Deserialize)]
pub(super) struct GetHeld(pub GetReach);
request!(GetHeld, "log.held", Option<(Held, Reach)>);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Held {
    pub last: Option<LogId>,
    evidence: Evidence,
    /// It is starting or stopping, and its evidence means nothing.
    #[serde(default)]
    is_unsure: bool,
    /// The one that is open in that log, and the log's place.
    #[serde(default)]
    pub stream: Option<(Stream, Place)>,
}

impl Held {
    pub fn evidence(&self) -> Option<Evidence> {
        (!self.is_unsure).then_some(self.evidence)
    }
}

pub(super) async fn of_held(voter: &Voter, store: &Store, request: GetHeld) -> Option<(Held, Reach)> {
    let evidence = voter.rejoin.evidence();
    let Replay { last, feed, finals } = &*voter.wal.replay().ok()?;
    let stream = feed.read(|ledger| Some((ledger.stream()?.clone(), ledger.place())));
    let (is_unsure, evidence) = (evidence.is_none(), evidence.unwrap_or(Evidence::Suspect));
    Some((
        Held { last: *last, evidence, is_unsure, stream },
        of_feed(voter, feed, finals, store, request.0).await,
    ))
}

/// Answers [`GetReach`].
pub(super) async fn of_leader(voter: &Voter, store: &Store, request: GetReach) -> Result<Reach, NotLeader> {
    voter.read_untrusted(|_| ()).await?;
    Ok(of_feed(voter, &voter.feed, &BTreeMap::new(), store, request).await)
}

/// `unstored` are final slots that the store may lack.
async fn of_feed(
    voter: &Voter,
    feed: &Feed,
    unstored: &BTreeMap<Slot, Listing>,
    store: &Store,
    request: GetReach,
) -> Reach {
    let is_trusted = voter.trust.get().is_sure();
    let (status, placement) = feed.read(|ledger| (ledger.status(String::new()), ledger.placement().cloned()));
    let (mut records, mut anchor) = (BTreeMap::new(), feed.read(|ledger| ledger.final_header().clone()));
    let slots = request.slots.into_iter().chain([status.archived + 1, status.finalized]);
    for slot in slots.filter(|slot| (1..=status.finalized).contains(slot)) {
        let listing = match feed.read(|ledger| ledger.listing(slot).or(unstored.get(&slot)).cloned()) {
            None => store.listing(slot).await.ok().flatten(),
            held => held,
        };
        let Some(Listing { info, .. }) = listing else { continue };
        records.insert(slot, info.header.hash());
        if slot == status.archived + 1 {
            anchor = info.header;
        }
    }
    let astray = request.followers.into_iter().filter(|(_, seen)| feed.contradicts(*seen));
    let furthest = astray.max_by_key(|(_, seen)| seen.index);
    Reach {
        branch: status.branch,
        sealed: (!feed.read(Ledger::awaits_branch)).then_some(status.sealed),
        first_branch: feed.read(|ledger| ledger.history().branch),
        index: status.index,
        awaits_cutover: feed.read(Ledger::awaits_cutover),
        finalized: status.finalized,
        archived: status.archived,
        anchor,
        branches: feed.read(|ledger| ledger.final_branches().clone()),
        records,
        loss: furthest.map(|(name, seen)| feed.read(|ledger| loss(ledger, &name, seen.index))),
        is_new: status.lease.epoch == 0,
        builder: status.lease.holder.clone(),
        has_verified: status.verified > status.restored_through(),
        is_trusted,
        placement,
        enrolled: feed.read(|ledger| {
            Some(ledger.roster()?.iter().map(|(name, entry)| (name.clone(), entry.role)).collect())
        }),
        retired: feed.read(|ledger| ledger.members().retired.clone()),
    }
}
