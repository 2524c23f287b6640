//! Fetches the bodies that this node lacks.

use super::{AUDIT_INTERVAL, Keeper};
use crate::server::Error;
use flotilla_log::{
    LogError,
    body::Body,
    client::ask_for_body,
    ledger::{FrameRef, Listing},
    messages::{Found, Lookup},
};
use flotilla_protocol::cluster::Role;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{sync::Semaphore, time::sleep};

const PARALLEL_FETCHES: usize = 8;
/// More bodies may share a sync, up to this many and about this many bytes.
const MOST_REPAIRS: usize = 128;
const UNSYNCED_BYTES: usize = 4 << 20;

impl Keeper {
    pub(super) async fn repair_all(&self, missing: Vec<&FrameRef>) -> Result<bool, Error> {
        let largest = missing.iter().fold(1, |most, frame| most.max(frame.bytes as usize));
        let at_once = (UNSYNCED_BYTES / largest).clamp(PARALLEL_FETCHES, MOST_REPAIRS);
        let fetches = Semaphore::new(PARALLEL_FETCHES);
        let repairs: Vec<_> = missing.into_iter().map(|frame| self.repair(frame, &fetches)).collect();
        let repaired: Vec<_> = stream::iter(repairs).buffer_unordered(at_once).try_collect().await?;
        Ok(!repaired.contains(&false))
    }

    /// From a log node or, failing that, from a builder's memory.
    async fn fetch(&self, frame: &FrameRef) -> Result<Body, LogError> {
        let mut fetched = self.log.fetch_body(frame).await;
        // It may have been archived since it was listed. Waiting for builders that are cut off would hold up other repairs.
        if fetched.is_err() && !self.is_needed(frame).await {
            return Err(LogError::Unavailable);
        }
        for builder in &self.node.net.roster.with_role(Role::Builder) {
            if fetched.is_err()
                && let Ok(Ok(Some(body))) = ask_for_body(&self.node.net.peer(builder), frame.hash).await
            {
                fetched = Ok(body);
            }
        }
        fetched
    }

    async fn repair(&self, frame: &FrameRef, fetches: &Semaphore) -> Result<bool, Error> {
        let (store, turn) = (&self.shelves.store, fetches.acquire().await);
        if store.holds(&frame.hash) {
            drop(turn);
            store.await_synced(&frame.hash).await;
            return Ok(true);
        }
        if store.is_full() {
            return Ok(false);
        }
        match self.fetch(frame).await {
            Ok(body) => {
                drop(turn);
                metrics::counter!("flotilla_log_repaired_bodies_total").increment(1);
                Ok(store.put(body).await.is_ok())
            }
            Err(LogError::Lost) if self.is_lost(frame).await => {
                Err(Error::BodyLost { slot: frame.slot, frame: frame.hash })
            }
            Err(_) => Ok(false),
        }
    }

    /// No node had the body. That is a loss only if it is needed, and both are still so a while later.
    async fn is_lost(&self, frame: &FrameRef) -> bool {
        if !self.is_needed(frame).await {
            return false;
        }
        sleep(5 * AUDIT_INTERVAL).await;
        matches!(self.fetch(frame).await, Err(LogError::Lost)) && self.is_needed(frame).await
    }

    async fn is_needed(&self, frame: &FrameRef) -> bool {
        let is_unfinal = matches!(self.log.locate(frame.hash).await, Ok(Some(_)));
        let listing = self.log.lookup(Lookup { slot: frame.slot, with_frames: true }).await;
        let is_listed = matches!(listing, Ok(Found::OnLog(Listing { frames, .. })) if frames.contains(frame));
        is_unfinal || is_listed && self.log.status().await.is_ok_and(|status| status.archived < frame.slot)
    }
}
