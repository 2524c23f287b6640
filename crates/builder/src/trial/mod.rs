//! Keeps a transaction that stopped one builder from stopping the next.
//!
//! A builder cannot tell why its predecessor fell silent. So the transactions that the predecessor was
//! given and did not publish are first executed in a child process, on a copy of the values that they need.
//! Gateways name them before any transaction is taken, so no copy gets past, and the predecessor has told
//! of them too. Others go to the pool meanwhile.
//! If the child dies or hangs, the suspects are halved
//! until one is left, and that one is refused. The part of a redo that the predecessor may have reached is tried
//! too, in step with its execution, and its culprit fails.

mod child;
mod docket;
mod hang;
mod notebook;
mod notice;
mod process;
mod redo;
mod sitting;
mod walk;

pub use child::{Keeps, serve_trials};
pub use docket::Docket;
pub use notice::Notices;
#[cfg(test)]
pub use redo::child_in_process;
pub use redo::{Attempt, Finding};
use sitting::{Hearing, Ruling, Sitting};

use crate::{faults::Faults, pending::Pending, sequencer::Input};
use alloy_primitives::TxHash;
use flotilla_net::Alarm;
use flotilla_protocol::{Params, Refusal, SlotEnv, Transaction, Value};
use flotilla_view::ChainKey;
use parking_lot::Mutex;
use std::{ffi::OsString, path::PathBuf, sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, mpsc, oneshot},
    task::JoinSet,
    time::timeout,
};

/// A child is ended once it has been idle for this long.
const IDLE: Duration = Duration::from_secs(2);
/// How many suspects are tried together. Each round waits for the execution thread, so groups are large.
const GROUP: usize = 8192;
/// How many children work at once. One alone mostly waits for values, and a builder may die with a long queue.
const SITTINGS: usize = 3;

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

#[derive(Clone)]
pub struct Court {
    pub command: TrialCommand,
    pub params: Params,
    pub faults: Arc<Faults>,
    pub docket: Arc<Mutex<Docket>>,
    /// The docket has untried suspects.
    pub summons: Arc<Notify>,
    pub sequencer: mpsc::Sender<Input>,
    /// Unlike `sequencer`, this is read however many transactions are waiting.
    pub inquiries: mpsc::Sender<Input>,
}

impl Court {
    pub async fn run(self, alarm: Alarm) {
        JoinSet::from_iter((0..SITTINGS).map(|_| alarm.guard(self.clone().sit()))).join_all().await;
    }

    async fn sit(self) {
        let mut sitting = Sitting::new(self.clone());
        loop {
            if timeout(IDLE, self.summons.notified()).await.is_err() {
                sitting = Sitting::new(self.clone());
            }
            let (known, suspects): (Vec<_>, Vec<_>) = {
                let mut docket = self.docket.lock();
                let group = docket.take_untried(GROUP);
                if docket.has_untried() {
                    self.summons.notify_one();
                }
                group.into_iter().partition(|suspect| docket.convicted.contains(&suspect.hash))
            };
            self.discharge(|docket| docket.release(&known, false), Some(Refusal::Poisonous)).await;
            if !suspects.is_empty() {
                self.judge(&mut sitting, suspects).await;
            }
        }
    }

    async fn judge(&self, sitting: &mut Sitting, suspects: Vec<Arc<Transaction>>) {
        metrics::counter!("flotilla_builder_suspects_total").increment(suspects.len() as u64);
        let hints = self.docket.lock().hints(&suspects);
        let mut hearing = Hearing::new(suspects, hints);
        while let Some((ruled, ruling)) = sitting.rule(&mut hearing).await {
            let refusal = match ruling {
                Ruling::Innocent => None,
                Ruling::Guilty => Some(Refusal::Poisonous),
                Ruling::Untried(reason) => {
                    self.docket.lock().adjourn(&ruled, hearing.asked.clone());
                    Some(reason.retry_in(IDLE))
                }
            };
            self.discharge(|docket| docket.release(&ruled, ruling == Ruling::Innocent), refusal).await;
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
        self.docket.lock().convict(hash);
    }

    /// Sends what `release` takes from the docket on to the pool, or has it refused.
    async fn discharge(&self, release: impl FnOnce(&mut Docket) -> Vec<Pending>, refusal: Option<Refusal>) {
        let (transactions, epoch) = {
            let mut docket = self.docket.lock();
            (release(&mut docket), docket.epoch)
        };
        let input = match refusal {
            _ if transactions.is_empty() => return,
            None => Input::Submitted { epoch, transactions },
            Some(refusal) => Input::SetAside { epoch, transactions, refusal },
        };
        _ = self.sequencer.send(input).await;
    }
}
