//! An attester signs, for anyone who asks, what its own follower and its own Ethereum node show.
//!
//! | GET | Reply |
//! |---|---|
//! | `/slot` | The newest final slot that it has verified |
//! | `/queue/<count>` | An [`Attestation`] of the queue's hash after that many finalized messages |
//! | `/checkpoint/<slot>` | An [`Attestation`] of that slot's checkpoint, for the portal's present round |

use crate::{
    Deployment, Error, Key, Result,
    abi::{Bridge::summaryReturn, Checkpoint, Portal, queue_digest},
    exit,
    quorum::Attestation,
};
use alloy_eips::BlockNumberOrTag::Finalized;
use alloy_primitives::{B256, U256, keccak256};
use alloy_sol_types::SolValue;
use axum::{
    Router,
    extract::{Path, State},
    http::StatusCode,
    routing::get,
};
use flotilla_protocol::{Params, Slot, Transaction};
use serde::Serialize;
use serde_json::json;
use std::{ops::Range, sync::Arc};
use tokio::{net::TcpListener, task::spawn_blocking};

/// Checkpoints are far apart, so a relayer that could post an old slot could hold withdrawals up.
const RECENT_MS: u64 = 600_000;

pub struct Attester {
    /// Its gateway must be the attester's own follower.
    pub deployment: Deployment,
    pub params: Params,
    pub key: Key,
    /// The messages whose exits count as served, whatever became of them.
    pub excused: Vec<u64>,
}

impl Attester {
    pub async fn serve(self, listener: TcpListener) -> std::io::Result<()> {
        let routes = Router::new()
            .route("/slot", get(|State(it)| answer(it, Self::newest)))
            .route("/queue/{count}", get(|State(it), Path(count)| answer(it, move |it| it.queue(count))))
            .route(
                "/checkpoint/{slot}",
                get(|State(it), Path(slot)| answer(it, move |it| it.checkpoint(slot))),
            );
        axum::serve(listener, routes.with_state(Arc::new(self))).await
    }

    fn newest(&self) -> Result<Slot> {
        Ok(self.deployment.home.slot(Finalized)?.slot.to())
    }

    fn finalized_queue_hash(&self, count: u64) -> Result<B256> {
        self.deployment.finalized_portal(Portal::queueHashCall { count: U256::from(count) })
    }

    fn queue(&self, count: u64) -> Result<Attestation> {
        let hash = self.finalized_queue_hash(count)?;
        Ok(Attestation::new(hash.into(), queue_digest(hash), &self.key))
    }

    fn checkpoint(&self, slot: Slot) -> Result<Attestation> {
        let deployment = &self.deployment;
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
            served: self
                .first_owed(deployment.last_checkpoint()?.served..delivered, slot)?
                .unwrap_or(delivered),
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

    fn first_owed(&self, indexes: Range<u64>, slot: Slot) -> Result<Option<u64>> {
        for (index, message) in indexes.clone().zip(self.deployment.messages(indexes)?) {
            if let Some(exit) = exit::parse(&self.params, message)
                && !self.excused.contains(&index)
                && self.is_owed(&exit, slot)?
            {
                tracing::warn!(index, slot, transaction = %exit.hash, "an exit is owed");
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    fn is_owed(&self, exit: &Transaction, slot: Slot) -> Result<bool> {
        let chain = self.deployment.chain(exit.home);
        let slot = exit::judged_at(slot, chain.request("eth_getTransactionReceipt", json!([exit.hash]))?);
        Ok(exit::can_run(exit, chain.account(exit.signer, slot.into())?))
    }
}

async fn answer<T: Serialize>(
    attester: Arc<Attester>,
    work: impl FnOnce(&Attester) -> Result<T> + Send + 'static,
) -> (StatusCode, String) {
    let reply = move || match work(&attester) {
        Ok(reply) => (StatusCode::OK, json!(reply).to_string()),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
    };
    spawn_blocking(reply).await.unwrap_or_else(|panic| (StatusCode::INTERNAL_SERVER_ERROR, panic.to_string()))
}
