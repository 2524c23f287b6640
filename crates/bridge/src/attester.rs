//! An attester signs, for anyone who asks, what its own follower and its own Ethereum node show.
//!
//! | GET | Reply |
//! |---|---|
//! | `/slot` | The newest final slot that it has verified |
//! | `/queue/<count>` | An [`Attestation`] of the queue's hash after that many finalized messages |
//! | `/checkpoint/<slot>` | An [`Attestation`] of that slot's checkpoint, for the portal's present round |

use crate::{
    Backing, Deployment, Error, Key, Result,
    abi::{Bridge::summaryReturn, Checkpoint, Portal, queue_digest},
    owed::Progress,
    quorum::Attestation,
    turns::Turns,
};
use alloy_eips::BlockNumberOrTag::Finalized;
use alloy_primitives::{B256, U256, keccak256};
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
const RECENT_MS: u64 = 600_000;
const THREADS: usize = 4;

pub struct Attester {
    /// Its gateway must be the attester's own follower.
    pub deployment: Deployment,
    pub params: Params,
    pub key: Key,
    pub backing: Backing,
    /// The messages whose exits count as served, whatever became of them.
    pub excused: Vec<u64>,
}

impl Attester {
    pub const CONNECTIONS: usize = 512;

    /// Each request must have its client's [`IpAddr`] as an extension.
    pub fn routes(self) -> Router {
        let (attester, progress) = (Arc::new(self), Arc::<Mutex<Progress>>::default());
        let checkpoint = move |desk, client, Path(slot)| {
            answer(desk, client, move |it| it.checkpoint(&mut progress.lock(), slot))
        };
        Router::new()
            .route("/slot", get(|desk, client| answer(desk, client, Self::newest)))
            .with_state(Desk::new(&attester, THREADS))
            .route(
                "/queue/{count}",
                get(|desk, client, Path(count)| answer(desk, client, move |it| it.queue(count))),
            )
            .with_state(Desk::new(&attester, THREADS))
            .route("/checkpoint/{slot}", get(checkpoint))
            .with_state(Desk::new(&attester, 1))
    }

    fn newest(&self) -> Result<Slot> {
        Ok(self.deployment.home.slot(Finalized)?.slot.to())
    }

    fn finalized_queue_hash(&self, count: u64) -> Result<B256> {
        self.deployment.finalized_portal(Portal::queueHashCall { count: U256::from(count) })
    }

    fn queue(&self, count: u64) -> Result<Attestation> {
        self.backing.check(&self.deployment)?;
        let hash = self.finalized_queue_hash(count)?;
        Ok(Attestation::new(hash.into(), queue_digest(hash), &self.key))
    }

    fn checkpoint(&self, progress: &mut Progress, slot: Slot) -> Result<Attestation> {
        let deployment = &self.deployment;
        self.backing.check(deployment)?;
        if self.newest()?.saturating_sub(slot) > RECENT_MS.div_ceil(self.params.slot_ms) {
            return Err(Error::OldSlot(slot));
        }
        let record = deployment.home.slot(slot.into())?;
        let summaryReturn { delivered, queue_hash, withdrawals, withdrawal_root } =
            deployment.summary(slot.into())?;
        if queue_hash != self.finalized_queue_hash(delivered)? {
            return Err(Error::OtherQueue);
        }
        // The round is read first, so the signature is void if the last checkpoint changes meanwhile.
        let round = deployment.portal(Portal::roundCall {})?;
        let checkpoint = Checkpoint {
            slot,
            delivered,
            served: self.served(progress, deployment.last_checkpoint()?.served..delivered, slot)?,
            withdrawals,
            record_hash: record.hash,
            state_roots: keccak256(record.state_roots().concat()),
            queue_hash,
            withdrawal_root,
        };
        Ok(Attestation::new(
            checkpoint.abi_encode().into(),
            checkpoint.digest(deployment.id()?, round),
            &self.key,
        ))
    }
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
