//! Turns what gateways submit into pending transactions with predicted keys, and keeps suspects from the engine.

use crate::{
    lobby::Claim,
    offload::offload,
    pending::{NO_EXPIRY, Pending, Session},
    prefetch::{Arrival, Predictor},
    trial::{Docket, Notices},
};
use alloy_primitives::TxHash;
use flotilla_net::Roster;
use flotilla_protocol::{ChainIds, Epoch, Refusal, Transaction, cluster::Role, rpc::builder::Submission};
use foldhash::HashSet;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{Notify, watch},
    time::timeout_at,
};

/// How long a new epoch's first batches wait for every gateway to name its suspects. It adds to a takeover only while a
/// gateway is down or behind.
pub(super) const GREETING_WAIT: Duration = Duration::from_millis(300);
/// Up to this many are decoded where they arrive, which is quicker than handing them to a thread.
const INLINE_DECODE: usize = 64;

pub struct Preparer {
    pub predictor: Arc<Predictor>,
    pub trials: Option<Trials>,
    pub chain_ids: ChainIds,
}

/// Where suspect transactions go instead of the sequencer.
pub struct Trials {
    pub docket: Arc<Mutex<Docket>>,
    pub summons: Arc<Notify>,
    pub notices: Notices,
    pub roster: Roster,
}

/// An epoch that this builder has begun to serve.
pub(super) struct Opened {
    pub epoch: Epoch,
    pub at: tokio::time::Instant,
    /// The sessions that have named their suspects.
    greeted: watch::Sender<HashSet<Session>>,
}

pub(super) struct Batch {
    pub sends: Vec<(Submission, Claim)>,
    pub arrived: Instant,
}

pub(super) struct Prepared {
    pub arrival: Arrival,
    pub malformed: Vec<(TxHash, Refusal)>,
}

impl Opened {
    pub fn now(epoch: Epoch) -> Self {
        Self { epoch, at: tokio::time::Instant::now(), greeted: watch::Sender::default() }
    }

    async fn await_greetings(&self, roster: &Roster) {
        if self.at.elapsed() < GREETING_WAIT {
            let (gateways, mut greeted) = (roster.with_role(Role::Gateway).len(), self.greeted.subscribe());
            _ = timeout_at(self.at + GREETING_WAIT, greeted.wait_for(|all| all.len() >= gateways)).await;
        }
    }
}

impl Preparer {
    pub(super) fn greet(&self, opened: &Opened, session: Session, suspects: Vec<TxHash>) {
        if let Some(trials) = &self.trials {
            trials.docket.lock().suspect(opened.epoch, suspects);
        }
        opened.greeted.send_modify(|greeted| _ = greeted.insert(session));
    }

    pub(super) async fn prepare(self: &Arc<Self>, opened: &Opened, group: Vec<Batch>) -> Prepared {
        let (this, epoch, count) =
            (self.clone(), opened.epoch, group.iter().map(|batch| batch.sends.len()).sum());
        if let Some(trials) = &self.trials {
            opened.await_greetings(&trials.roster).await;
            trials
                .notices
                .send(group.iter().flat_map(|batch| &batch.sends).map(|(submission, _)| submission))
                .await;
        }
        let work = move || {
            let (mut transactions, mut malformed) = (Vec::with_capacity(count), Vec::new());
            group.into_iter().for_each(|batch| this.decode(batch, &mut transactions, &mut malformed));
            // Predicting a suspect's keys may be what stopped the last builder.
            let suspects =
                this.trials.as_ref().map(|trials| trials.docket.lock().separate(&mut transactions));
            let missing = this.predictor.missing(&mut transactions);
            transactions.extend(suspects.into_iter().flatten());
            Prepared { arrival: Arrival { epoch, transactions, missing }, malformed }
        };
        if count <= INLINE_DECODE { work() } else { offload(work).await }
    }

    /// The docket answers for those that it keeps.
    pub(super) fn hold_suspects(&self, arrival: &mut Arrival) {
        if let Some(trials) = &self.trials {
            let mut docket = trials.docket.lock();
            docket.hold(arrival.epoch, &mut arrival.transactions);
            if docket.has_untried() {
                trials.summons.notify_one();
            }
        }
    }

    fn decode(
        &self,
        Batch { sends, arrived }: Batch,
        decoded: &mut Vec<Pending>,
        malformed: &mut Vec<(TxHash, Refusal)>,
    ) {
        for (submission, claim) in sends.into_iter().filter(|(_, claim)| claim.session().is_some()) {
            let Submission { raw, signer, hash, lane, expires_at_ms, .. } = submission;
            match Transaction::with_signer_and_hash(raw, signer, hash, self.chain_ids) {
                Ok(transaction) => {
                    let Some(mut pending) = Pending::seated(transaction.into(), claim, arrived) else {
                        continue;
                    };
                    pending.lane = lane;
                    pending.expires_at_ms = expires_at_ms.unwrap_or(NO_EXPIRY);
                    decoded.push(pending);
                }
                Err(refusal) => malformed.extend(claim.end().map(|_| (hash, refusal))),
            }
        }
    }
}
