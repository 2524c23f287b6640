//! No voter writes a frame's entry before it has synced the body, unless the entry is committed already.
//!
//! So the majority that commits an entry has its body too. The [`Wal`] holds an entry back until the body is synced, and
//! this makes sure that there is one to sync. It nearly always has come in shares, a hop ahead of the entry. Otherwise the
//! follower waits for that or for news of the commit, and then asks the leader, whose connections are all that Raft needs.
//!
//! With each append the [`Wal`] stores how far the log is known to be committed. So a voter can tell the entries that it
//! took alone, or whose bodies it has deleted, from one whose body its disk has lost. Others never take that one alone.

use super::{Entry, LogId, Wal, network::Link, standing::LeaderId};
use crate::server::store::Need;
use bytes::Bytes;
use flotilla_log::{
    client::{ask_for_body, crossing_time, patience},
    ledger::Item,
};
use flotilla_net::Peer;
use flotilla_probe::{Bug, Step, is_planted, step};
use flotilla_protocol::{FrameHash, FrameHeader, request};
use futures::{StreamExt, future::ready, stream};
use openraft::{EntryPayload, raft::AppendEntriesRequest};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::{sync::watch, time::timeout};

/// A full voter waits this long for the others to commit without it, before it uses its reserve.
const FULL_PATIENCE: Duration = Duration::from_millis(500);
const BODIES_AT_ONCE: usize = 8;

type Request = AppendEntriesRequest<super::Types>;

/// A body that a follower has asked for.
#[derive(Serialize, Deserialize)]
pub(super) struct Supply(pub Bytes);
request!(Supply, "raft.body", Option<()>);

/// Without those of releases before 0.6.0, which synced a body on enough nodes before they proposed its frame.
pub(super) fn frames_of(entry: &Entry) -> impl Iterator<Item = &FrameHeader> {
    let items = match &entry.payload {
        EntryPayload::Normal(proposal) => proposal.command.items(),
        _ => &[],
    };
    items.iter().filter(|item| matches!(item, Item::SentFrame { .. })).filter_map(Item::header)
}

/// Each with its entry.
fn frames_in(entries: &[Entry]) -> impl Iterator<Item = (LogId, &FrameHeader)> {
    entries.iter().flat_map(|entry| frames_of(entry).map(|header| (entry.log_id, header)))
}

/// The newest leader that a follower has heard, and how far that knows the log to be committed.
#[derive(Default)]
pub(super) struct Commits(watch::Sender<Option<(LeaderId, LogId)>>);

impl Commits {
    /// Waits a little for the bodies that the request's entries need, and gives those that have not come. `recalled` is
    /// the leader's [`Wal::committed`], which Raft forgets at a restart.
    pub async fn lacking(&self, wal: &Wal, request: &Request, recalled: Option<LogId>) -> Vec<FrameHash> {
        let (leader, store) = (request.vote.leader_id, wal.bodies());
        // A deposed leader may have heard of a commit that its own log does not lead to.
        let committed = request.leader_commit.max(recalled.filter(|it| it.leader_id <= leader));
        wal.note_committed(committed);
        let heard = committed.map(|committed| (leader, committed));
        self.0.send_if_modified(|known| heard > *known && std::mem::replace(known, heard) != heard);

        let uncommitted = frames_in(&request.entries).filter(|(entry, _)| Some(*entry) > committed);
        let frames = uncommitted.map(|(entry, header)| (entry, header.hash(), header.body_bytes()));
        let mut awaited = Vec::from_iter(frames.filter(|(_, hash, _)| !store.holds(hash)));
        if awaited.is_empty() || is_planted(Bug::AppendWithoutBody) {
            return Vec::new();
        }
        let bytes = awaited.iter().map(|(.., bytes)| *bytes).fold(0, u64::saturating_add);
        let wait = if store.is_full() { FULL_PATIENCE } else { patience(bytes).min(FULL_PATIENCE) };
        let (mut commits, mut arrivals) = (self.0.subscribe(), store.arrivals());
        let waiting = async {
            loop {
                let committed =
                    commits.borrow_and_update().filter(|(by, _)| *by == leader).map(|(_, entry)| entry);
                awaited.retain(|(entry, hash, _)| Some(*entry) > committed && !store.holds(hash));
                if awaited.is_empty() {
                    break;
                }
                tokio::select! {
                    biased;
                    _ = arrivals.changed() => {}
                    _ = commits.changed() => {}
                }
            }
        };
        _ = timeout(wait, waiting).await;
        awaited.into_iter().map(|(_, hash, _)| hash).collect()
    }
}

/// Sends a follower these bodies. False if it did not take them all.
pub(super) async fn supply(link: &Link, frames: Vec<FrameHash>, limit: Duration) -> bool {
    step(Step::Reached("a follower lacked a body"));
    let send = |hash| async move {
        let store = link.wal().bodies();
        let Ok(Some(packed)) = store.body(hash).await else {
            store.miss(hash);
            return false;
        };
        metrics::counter!("flotilla_log_resent_bodies_total", "from" => "leader").increment(1);
        let limit = limit + crossing_time((BODIES_AT_ONCE * packed.len()) as u64);
        link.call(&Supply(packed), limit).await.is_ok()
    };
    stream::iter(frames).map(send).buffer_unordered(BODIES_AT_ONCE).all(ready).await
}

/// Fetches the bodies of entries that are copied outside Raft, from a peer that knows the log to be `committed` so far.
/// False if this voter must do without those entries.
pub(super) async fn fetch(wal: &Wal, peer: &Peer, entries: &[Entry], committed: Option<LogId>) -> bool {
    let (store, frames) = (wal.bodies(), frames_in(entries).map(|(entry, header)| (entry, header.hash())));
    let get = |(entry, hash)| async move {
        match ask_for_body(peer, hash).await {
            Ok(Ok(Some(body))) => store.take(hash, body, Need::Usual).await.is_ok(),
            Ok(Ok(None)) if Some(entry) <= committed => {
                wal.note_committed(Some(entry));
                true
            }
            _ => false,
        }
    };
    let lacking = Vec::from_iter(frames.filter(|(_, hash)| !store.holds(hash)));
    stream::iter(lacking).map(get).buffer_unordered(BODIES_AT_ONCE).all(ready).await
}
