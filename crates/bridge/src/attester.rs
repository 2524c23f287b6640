//! An attester signs, for anyone who asks, what its own [`History`] and its own Ethereum node show.
//!
//! | GET | Reply |
//! |---|---|
//! | `/slot` | The newest final slot that it has verified, and may sign |
//! | `/record` | The newest slot that it can come to sign while no node runs, and its record's hash |
//! | `/message/<hash>` | The message that led to this hash of the queue, after the hash before it, or null |
//! | `/leeway` | The [`Leeway`](crate::Leeway), for a builder whose own Ethereum node fails |
//! | `/metrics` | What its [`Watch`] has seen |
//! | `/veto` | Its signature against the last checkpoint that it vetoed, or null |
//! | `/queue/<count>` | An [`Attestation`] of the queue's hash after that many finalized messages |
//! | `/checkpoint/<slot>` | An [`Attestation`] of that slot's checkpoint, for the portal's present round |

use crate::{
    Archiving, Backing, Deployment, Error, History, Key, Result,
    abi::{Bridge, Checkpoint, Portal, queue_digest},
    history::Sealed,
    owed::Progress,
    quorum::Attestation,
    turns::Turns,
    watch::Watch,
};
use alloy_sol_types::SolValue;
use axum::{
    Extension, Router,
    extract::{Path, State},
    http::StatusCode,
    routing::get,
};
use flotilla_protocol::{Params, Slot};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;
use std::{net::IpAddr, sync::Arc};

/// Checkpoints are far apart, so a relayer that could post an old slot could hold withdrawals up.
pub(crate) const RECENT_S: u64 = 600;
const THREADS: usize = 4;

pub struct Attester {
    /// Only its Ethereum side is asked.
    pub deployment: Deployment,
    pub history: Arc<dyn History>,
    /// Unless its history waits for the archive by itself, or the network has none.
    pub archiving: Option<Archiving>,
    pub params: Params,
    pub key: Key,
    pub backing: Backing,
    /// The messages whose exits count as served, whatever became of them.
    pub excused: Vec<u64>,
    /// It vetoes true checkpoints too, to end the bridge.
    pub objects: bool,
}

impl Attester {
    pub const CONNECTIONS: usize = 512;

    /// Starts its watch. Each request must have its client's [`IpAddr`] as an extension.
    pub fn routes(self) -> Router {
        let (attester, progress) = (Arc::new(self), Arc::<Mutex<Progress>>::default());
        let checkpoint = move |desk, client, Path(slot)| {
            answer(desk, client, move |it| it.checkpoint(&mut progress.lock(), slot))
        };
        let watch = Arc::new(Watch::default());
        let (watcher, seen) = (attester.clone(), watch.clone());
        std::thread::spawn(move || watch.run(&watcher));
        let objector = seen.clone();
        Router::new()
            .route("/metrics", get(move || std::future::ready(seen.metrics())))
            .route(
                "/veto",
                get(move || std::future::ready(json!(*objector.verdict.signature.lock()).to_string())),
            )
            .route("/record", get(|desk, client| answer(desk, client, Self::furthest)))
            .with_state(Desk::new(&attester, 1))
            .route(
                "/message/{hash}",
                get(|desk, client, Path(hash)| {
                    answer(desk, client, move |it| Ok(it.deployment.kept_link(hash)))
                }),
            )
            .route("/slot", get(|desk, client| answer(desk, client, |it| Ok(it.signable()?.slot))))
            .with_state(Desk::new(&attester, THREADS))
            .route(
                "/queue/{count}",
                get(|desk, client, Path(count)| answer(desk, client, move |it| it.queue(count))),
            )
            .with_state(Desk::new(&attester, THREADS))
            .route("/leeway", get(|desk, client| answer(desk, client, |it| it.deployment.leeway_now())))
            .with_state(Desk::new(&attester, 1))
            .route("/checkpoint/{slot}", get(checkpoint))
            .with_state(Desk::new(&attester, 1))
    }

    /// The seconds for which the network has run since the slot. No checkpoint may be of genesis.
    pub(crate) fn age(&self, slot: Slot) -> Result<u64> {
        if slot <= self.params.first_block.number(0) {
            return Ok(u64::MAX);
        }
        let newest = self.history.newest()?;
        if slot >= newest.slot {
            return Ok(0);
        }
        Ok(running_s(&self.history.slot(slot + 1)?, &newest, self.params.slot_ms))
    }

    /// What a final slot's checkpoint is if no exit is owed.
    fn checkpoint_of(&self, slot: Slot) -> Result<Checkpoint> {
        let record = self.history.slot(slot)?;
        let Bridge::summaryReturn { delivered, queue_hash, withdrawals, withdrawal_root } =
            self.history.read(&Bridge::summaryCall {}, slot)?;
        Ok(Checkpoint {
            slot,
            delivered,
            served: delivered,
            withdrawals,
            record_hash: record.hash,
            state_roots: record.state_roots,
            queue_hash,
            withdrawal_root,
        })
    }

    /// Whether its history has the checkpoint. `served` is left out, since attesters may excuse different exits.
    pub(crate) fn has_checkpoint(&self, posted: &Checkpoint) -> Result<bool> {
        if posted.slot > self.history.newest()?.slot {
            return Err(Error::Unreached(posted.slot));
        }
        let own = Checkpoint { served: posted.served, ..self.checkpoint_of(posted.slot)? };
        Ok(own.abi_encode() == posted.abi_encode())
    }

    /// Whether its history passes through the checkpoint's record. One that does not would number withdrawals anew, and
    /// so pay again what the portal has paid.
    pub(crate) fn descends_from(&self, earlier: &Checkpoint) -> Result<bool> {
        // The first is the portal's own, and an attester that started from a checkpoint trusts those before it.
        if earlier.slot == 0 || earlier.slot < self.history.first() {
            return Ok(true);
        }
        if earlier.slot > self.history.newest()?.slot {
            return Err(Error::Unreached(earlier.slot));
        }
        Ok(self.history.slot(earlier.slot)?.hash == earlier.record_hash)
    }

    fn queue(&self, count: u64) -> Result<Attestation> {
        self.backing.check(&self.deployment)?;
        let hash = self.deployment.settled_queue_hash(count)?;
        Ok(Attestation::new(hash.into(), queue_digest(hash), &self.key))
    }

    fn checkpoint(&self, progress: &mut Progress, slot: Slot) -> Result<Attestation> {
        let deployment = &self.deployment;
        self.backing.check(deployment)?;
        // The portal takes any number above 0, and would then refund no genesis coin.
        if slot <= self.params.first_block.number(0) {
            return Err(Error::OldSlot(slot));
        }
        let head = deployment.ethereum.head()?;
        match self.limit_after_drop(head)? {
            Some(limit) if slot > limit => return Err(Error::Unshared(slot)),
            Some(limit) if slot == limit => {}
            _ if self.age(slot)? > RECENT_S => return Err(Error::OldSlot(slot)),
            _ => {}
        }
        let mut checkpoint = self.checkpoint_of(slot)?;
        if !self.may_sign(slot)? {
            return Err(Error::Unarchived(slot));
        }
        let delivered = checkpoint.delivered;
        if checkpoint.queue_hash != deployment.queue_hash(head, delivered)? {
            return Err(Error::OtherQueue);
        }
        // A restore relies on a pause to void all signatures, and one that is given now would outlast it.
        if deployment.portal_at(head, Portal::pausedCall {})? {
            return Err(Error::Paused);
        }
        let last = deployment.last_checkpoint_at(head)?;
        if !self.descends_from(&last)? {
            return Err(Error::Forked(last.slot));
        }
        let round = deployment.portal_at(head, Portal::roundCall {})?;
        checkpoint.served = self.served(progress, last.served..delivered, slot)?;
        Ok(Attestation::new(
            checkpoint.abi_encode().into(),
            checkpoint.digest(deployment.id()?, round),
            &self.key,
        ))
    }
}

/// From the start of one slot to that of a later one. An outage has no slots, so it alone makes no slot old.
fn running_s(from: &Sealed, to: &Sealed, slot_ms: u64) -> u64 {
    to.timestamp.saturating_sub(from.timestamp).min((to.slot - from.slot).saturating_mul(slot_ms) / 1000)
}

/// Each kind of request has its own turns, so that a slow Ethereum node or many exits hold up no other kind.
#[derive(Clone)]
struct Desk {
    attester: Arc<Attester>,
    turns: Arc<Turns>,
}

impl Desk {
    fn new(attester: &Arc<Attester>, threads: usize) -> Self {
        Self { attester: attester.clone(), turns: Turns::new(threads).into() }
    }
}

async fn answer<T: Serialize>(
    State(Desk { attester, turns }): State<Desk>,
    Extension(client): Extension<IpAddr>,
    work: impl FnOnce(&Attester) -> Result<T> + Send + 'static,
) -> (StatusCode, String) {
    let reply = move || match work(&attester) {
        Ok(reply) => (StatusCode::OK, json!(reply).to_string()),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
    };
    turns
        .run(client, reply)
        .await
        .unwrap_or_else(|panic| (StatusCode::INTERNAL_SERVER_ERROR, panic.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_makes_no_slot_old() {
        let at = |slot, timestamp| Sealed {
            slot,
            timestamp,
            hash: Default::default(),
            state_roots: Default::default(),
        };
        let ages = [at(14, 110), at(14, 100_000), at(410, 1100), at(410, 105)]
            .map(|to| running_s(&at(10, 100), &to, 2500));
        assert_eq!(ages, [10, 10, 1000, 5]);
    }
}
