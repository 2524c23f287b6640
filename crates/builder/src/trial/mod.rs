//! Keeps a transaction that stopped one builder from stopping the next.
//!
//! A builder cannot tell why its predecessor fell silent. So the transactions that the predecessor was
//! given and did not publish are first executed in a child process, on a copy of the values that they need.
//! Gateways name them before any transaction is taken, so no copy gets past. Others go to the pool meanwhile.
//! If the child dies or hangs, the suspects are halved
//! until one is left, and that one is refused. The part of a redo that the predecessor may have reached is tried
//! in the same way, and its culprit is dropped.

mod child;
mod sitting;

pub use child::serve_trials;
pub use sitting::{Hearing, Ruling, Sitting};

use crate::{faults::Faults, pending::Pending, sequencer::Input};
use alloy_primitives::TxHash;
use flotilla_engine::Order;
use flotilla_protocol::{Epoch, Overload, Params, Refusal, SlotEnv, Transaction, Value};
use flotilla_view::ChainKey;
use foldhash::HashSet;
use parking_lot::Mutex;
use sitting::Suspect;
use std::{ffi::OsString, path::PathBuf, sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::timeout,
};

/// A child is ended once it has been idle for this long.
const IDLE: Duration = Duration::from_secs(2);
/// How many gateways' batches are tried together, which is about 8,000 suspects if they are full. Each round waits for
/// the execution thread, so groups are large.
const BATCHES: usize = 10;
/// How many children work at once. One alone mostly waits for values, and a builder may die with a long queue.
const SITTINGS: usize = 3;
/// The most convicted transactions that are remembered.
const MAX_CONVICTED: usize = 4096;

/// The suspects among one gateway's batch.
pub type Summons = (Epoch, Vec<Pending>);

/// How to start a process that calls [`serve_trials`].
#[derive(Clone, Debug)]
pub struct TrialCommand {
    pub program: PathBuf,
    pub args: Vec<OsString>,
}

/// The head state, as far as the view has the keys that were asked for. It fetches the others.
pub struct Evidence {
    pub env: SlotEnv,
    pub values: Vec<(ChainKey, Value)>,
}

/// Transactions of which any copy is suspect, whichever gateway sends it.
#[derive(Default)]
pub struct Docket {
    /// The newest that a gateway has named.
    epoch: Epoch,
    /// Each stays until it passes a trial.
    suspects: HashSet<TxHash>,
    convicted: HashSet<TxHash>,
}

impl Docket {
    pub fn suspect(&mut self, epoch: Epoch, hashes: Vec<TxHash>) {
        self.advance(epoch);
        self.suspects.extend(hashes);
    }

    pub fn needs_trial(&mut self, epoch: Epoch, hash: &TxHash) -> bool {
        self.advance(epoch);
        self.suspects.contains(hash) || self.convicted.contains(hash)
    }

    fn advance(&mut self, epoch: Epoch) {
        if epoch > self.epoch {
            (self.epoch, self.suspects) = (epoch, HashSet::default());
        }
    }
}

#[derive(Clone)]
pub struct Court {
    pub command: TrialCommand,
    pub params: Params,
    pub faults: Arc<Faults>,
    pub docket: Arc<Mutex<Docket>>,
    pub sequencer: mpsc::Sender<Input>,
    /// Unlike `sequencer`, this is read however many transactions are waiting.
    pub inquiries: mpsc::Sender<Input>,
}

impl Suspect for Pending {
    fn transaction(&self) -> &Transaction {
        &self.transaction
    }
}

impl Court {
    pub async fn run(self, summonses: mpsc::Receiver<Summons>) {
        let summonses = Arc::new(tokio::sync::Mutex::new(summonses));
        let sittings = JoinSet::from_iter((0..SITTINGS).map(|_| self.clone().sit(summonses.clone())));
        sittings.join_all().await;
    }

    async fn sit(self, summonses: Arc<tokio::sync::Mutex<mpsc::Receiver<Summons>>>) {
        let mut sitting = Sitting::new(self.clone(), Order::Free);
        loop {
            let mut batches = Vec::new();
            let take = async { summonses.lock().await.recv_many(&mut batches, BATCHES).await };
            match timeout(IDLE, take).await {
                Ok(0) => return,
                Ok(_) => {}
                Err(_) => sitting = Sitting::new(self.clone(), Order::Free),
            }
            // The sequencer drops what was meant for an earlier epoch, so that needs no trial.
            let epoch = self.docket.lock().epoch;
            batches.retain(|batch| batch.0 == epoch);
            let mut waiting: Vec<_> = batches.into_iter().flat_map(|(_, suspects)| suspects).collect();
            metrics::counter!("flotilla_builder_suspects_total").increment(waiting.len() as u64);
            let convicted =
                |pending: &mut Pending| self.docket.lock().convicted.contains(&pending.transaction.hash);
            let known = waiting.extract_if(.., convicted).collect();
            self.discharge(epoch, known, Some(Refusal::Poisonous)).await;
            if !waiting.is_empty() {
                self.judge(&mut sitting, epoch, waiting).await;
            }
        }
    }

    async fn judge(&self, sitting: &mut Sitting, epoch: Epoch, suspects: Vec<Pending>) {
        let declared =
            suspects.iter().flat_map(|pending| crate::pending::declared_keys(&pending.transaction));
        let hints = declared.collect();
        let mut hearing = Hearing::new(suspects, hints);
        while let Some((transactions, ruling)) = sitting.rule(&mut hearing).await {
            let refusal = match ruling {
                Ruling::Innocent => None,
                Ruling::Guilty => Some(Refusal::Poisonous),
                Ruling::TooCold => Some(Overload::ColdReads.retry_in(IDLE)),
                Ruling::Untried => Some(Overload::Untried.retry_in(IDLE)),
            };
            self.discharge(epoch, transactions, refusal).await;
        }
    }

    async fn evidence(&self, keys: Vec<ChainKey>) -> Option<Evidence> {
        let (reply, evidence) = oneshot::channel();
        self.inquiries.send(Input::Inquiry { keys, reply }).await.ok()?;
        evidence.await.ok()
    }

    fn convict(&self, hash: TxHash) {
        tracing::error!(transaction = %hash, "setting aside a transaction that stops the builder");
        metrics::counter!("flotilla_builder_poisonous_total").increment(1);
        let convicted = &mut self.docket.lock().convicted;
        if convicted.len() >= MAX_CONVICTED {
            convicted.clear();
        }
        convicted.insert(hash);
    }

    /// Sends transactions on to the pool, or has them refused.
    async fn discharge(&self, epoch: Epoch, transactions: Vec<Pending>, refusal: Option<Refusal>) {
        if transactions.is_empty() {
            return;
        }
        if refusal.is_none() {
            let suspects = &mut self.docket.lock().suspects;
            transactions.iter().for_each(|pending| _ = suspects.remove(&pending.transaction.hash));
        }
        let input = match refusal {
            None => Input::Submitted { epoch, transactions },
            Some(refusal) => Input::SetAside { epoch, transactions, refusal },
        };
        _ = self.sequencer.send(input).await;
    }
}
