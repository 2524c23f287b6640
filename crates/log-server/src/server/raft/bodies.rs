//! No voter writes a frame's entry before it has synced the body, unless the entry is committed already.
//!
//! So the majority that commits an entry has its body too. The [`Wal`] holds an entry back until the body is synced, and
//! this makes sure that there is one to sync. It nearly always has come in shares, a hop ahead of the entry. Otherwise the
//! follower waits for that or for news of the commit, and then asks the leader, whose connections are all that Raft needs.
//!
//! A voter that has an entry without its body therefore took it as committed, or from a release before 0.6.0, which synced
//! the body elsewhere first, or has since deleted a body that the ledger no longer needs. Others may take it so too.

use super::{Entry, Wal, network::Link, standing::LeaderId};
use crate::server::store::{Need, Store};
use bytes::Bytes;
use flotilla_log::client::{ask_for_body, crossing_time, patience};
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

pub(super) fn frames_of(entry: &Entry) -> impl Iterator<Item = &FrameHeader> {
    let proposal = if let EntryPayload::Normal(proposal) = &entry.payload { Some(proposal) } else { None };
    proposal.into_iter().flat_map(|proposal| proposal.command.frames())
}

/// Each with its entry's index.
fn uncommitted_frames(request: &Request) -> impl Iterator<Item = (u64, &FrameHeader)> {
    let entries = request.entries.iter().filter(|entry| Some(entry.log_id) > request.leader_commit);
    entries.flat_map(|entry| frames_of(entry).map(|header| (entry.log_id.index, header)))
}

/// The frames that a leader cannot supply.
pub(super) fn waived(store: &Store, request: &Request) -> Vec<FrameHash> {
    store.lacking(&Vec::from_iter(uncommitted_frames(request).map(|(_, header)| header.hash())))
}

/// The newest leader that a follower has heard, and how far that has committed.
#[derive(Default)]
pub(super) struct Commits(watch::Sender<Option<(LeaderId, u64)>>);

impl Commits {
    /// Waits a little for the bodies that the request's entries need, and gives those that have not come.
    pub async fn lacking(&self, store: &Store, request: &Request, waived: &[FrameHash]) -> Vec<FrameHash> {
        let leader = request.vote.leader_id;
        let heard = request.leader_commit.map(|committed| (leader, committed.index));
        self.0.send_if_modified(|known| heard > *known && std::mem::replace(known, heard) != heard);

        let frames =
            uncommitted_frames(request).map(|(index, header)| (index, header.hash(), header.body_bytes()));
        let mut awaited =
            Vec::from_iter(frames.filter(|(_, hash, _)| !waived.contains(hash) && !store.holds(hash)));
        if awaited.is_empty() || is_planted(Bug::AppendWithoutBody) {
            return Vec::new();
        }
        let bytes = awaited.iter().map(|(.., bytes)| *bytes).fold(0, u64::saturating_add);
        let wait = if store.is_full() { FULL_PATIENCE } else { patience(bytes).min(FULL_PATIENCE) };
        let (mut commits, mut arrivals) = (self.0.subscribe(), store.arrivals());
        let waiting = async {
            loop {
                let committed =
                    commits.borrow_and_update().filter(|(by, _)| *by == leader).map(|(_, index)| index);
                awaited.retain(|(index, hash, _)| Some(*index) > committed && !store.holds(hash));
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
        let Ok(Some(packed)) = link.store().body(hash).await else { return false };
        metrics::counter!("flotilla_log_resent_bodies_total", "from" => "leader").increment(1);
        let limit = limit + crossing_time((BODIES_AT_ONCE * packed.len()) as u64);
        link.call(&Supply(packed), limit).await.is_ok()
    };
    stream::iter(frames).map(send).buffer_unordered(BODIES_AT_ONCE).all(ready).await
}

/// Fetches the bodies of entries that are copied from this peer outside Raft. False if it must do without those entries.
pub(super) async fn fetch(wal: &Wal, peer: &Peer, entries: &[Entry]) -> bool {
    let (store, frames) = (wal.bodies(), entries.iter().flat_map(frames_of).map(FrameHeader::hash));
    let get = |hash| async move {
        match ask_for_body(peer, hash).await {
            Ok(Ok(Some(body))) => store.take(hash, body, Need::Usual).await.is_ok(),
            answer => matches!(answer, Ok(Ok(None))),
        }
    };
    let lacking = store.lacking(&Vec::from_iter(frames));
    stream::iter(lacking).map(get).buffer_unordered(BODIES_AT_ONCE).all(ready).await
}
