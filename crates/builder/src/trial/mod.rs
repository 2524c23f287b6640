//! Keeps a transaction that stopped one builder from stopping the next.
//!
//! A builder cannot tell why its predecessor fell silent. So the few transactions that the predecessor was
//! given and did not publish are first executed in a child process, on a copy of the values that they need.
//! New transactions go straight to the pool meanwhile. If the child dies or hangs, the suspects are halved
//! until one is left, and that one is refused.

mod child;

pub use child::serve_trials;

use crate::{admission::overloaded, faults::Faults, pending::Pending, sequencer::Input};
use alloy_primitives::TxHash;
use child::{Round, Survived};
use flotilla_protocol::{Epoch, Params, Refusal, SlotEnv, Value, codec};
use flotilla_view::ChainKey;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use std::{ffi::OsString, io, path::PathBuf, process::Stdio, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, Command},
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

/// A child that takes this long over one round has hung.
const HUNG: Duration = Duration::from_secs(5);
/// Suspects whose keys cannot be had in this time are refused, to be sent again.
const GIVE_UP: Duration = Duration::from_secs(10);
/// The child is ended once it has been idle for this long.
const IDLE: Duration = Duration::from_secs(2);
/// How many suspects are tried together. Each round waits for the execution thread, so groups are large.
const GROUP: usize = 8192;
const KEY_WAIT: Duration = Duration::from_millis(3);
/// The most convicted transactions that are remembered.
const MAX_CONVICTED: usize = 4096;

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
    on_trial: HashSet<TxHash>,
    convicted: HashSet<TxHash>,
}

impl Docket {
    /// Whether the transaction needs a trial.
    pub fn enter(&mut self, hash: &TxHash, was_resent: bool) -> bool {
        if was_resent {
            self.on_trial.insert(*hash);
        }
        self.on_trial.contains(hash) || self.convicted.contains(hash)
    }
}

pub struct Court {
    pub command: TrialCommand,
    pub params: Params,
    pub faults: Arc<Faults>,
    pub docket: Arc<Mutex<Docket>>,
    pub sequencer: mpsc::Sender<Input>,
}

/// A child process, and all the values that it has been given.
#[derive(Default)]
struct Sitting {
    child: Option<Child>,
    values: HashMap<ChainKey, Value>,
}

impl Court {
    pub async fn run(self, mut suspects: mpsc::Receiver<(Epoch, Vec<Pending>)>) {
        let mut sitting = Sitting::default();
        let mut batches = Vec::new();
        loop {
            match timeout(IDLE, suspects.recv_many(&mut batches, usize::MAX)).await {
                Ok(0) => return,
                Ok(_) => {}
                Err(_) => sitting = Sitting::default(),
            }
            // The sequencer drops what was meant for an earlier epoch, so that needs no trial.
            let epoch = batches.iter().map(|(epoch, _)| *epoch).max().unwrap_or_default();
            for (earlier, stale) in batches.extract_if(.., |batch| batch.0 < epoch).collect::<Vec<_>>() {
                self.discharge(earlier, stale, None).await;
            }
            let mut waiting: Vec<_> = batches.drain(..).flat_map(|(_, suspects)| suspects).collect();
            metrics::counter!("flotilla_builder_suspects_total").increment(waiting.len() as u64);
            let convicted =
                |pending: &mut Pending| self.docket.lock().convicted.contains(&pending.transaction.hash);
            let known = waiting.extract_if(.., convicted).collect();
            self.discharge(epoch, known, Some(Refusal::Poisonous)).await;
            while !waiting.is_empty() {
                let group = waiting.drain(..waiting.len().min(GROUP)).collect();
                self.judge(&mut sitting, epoch, group).await;
            }
        }
    }

    async fn judge(&self, sitting: &mut Sitting, epoch: Epoch, suspects: Vec<Pending>) {
        // A lone suspect must stop two children, since one may have died of something else.
        let mut groups = vec![(suspects, 0)];
        while let Some((mut group, deaths)) = groups.pop() {
            let Err(error) = self.try_out(sitting, epoch, &mut group).await else { continue };
            if sitting.child.take().is_none() {
                tracing::error!(%error, "cannot start a process for trials, so suspects are refused");
                self.discharge(epoch, group, Some(overloaded(IDLE))).await;
            } else if group.len() > 1 {
                groups.push((group.split_off(group.len() / 2), 0));
                groups.push((group, 0));
            } else if deaths == 0 {
                groups.push((group, 1));
            } else {
                group.iter().for_each(|culprit| self.convict(culprit.transaction.hash));
                self.discharge(epoch, group, Some(Refusal::Poisonous)).await;
            }
        }
    }

    /// Discharges suspects as they finish. If the child fails, those that it was running stay in `group`.
    async fn try_out(&self, sitting: &mut Sitting, epoch: Epoch, group: &mut Vec<Pending>) -> io::Result<()> {
        let deadline = Instant::now() + GIVE_UP;
        let declared = group.iter().flat_map(|pending| crate::pending::declared_keys(&pending.transaction));
        let mut wanted: HashSet<_> = declared.collect();
        while !group.is_empty() {
            wanted.retain(|key| !sitting.values.contains_key(key));
            let evidence = self.evidence(wanted.iter().copied().collect()).await;
            let Some(Evidence { env, mut values }) = evidence.filter(|_| Instant::now() < deadline) else {
                self.discharge(epoch, std::mem::take(group), Some(overloaded(IDLE))).await;
                break;
            };
            if values.is_empty() && !wanted.is_empty() {
                sleep(KEY_WAIT).await;
            }
            sitting.values.extend(values.iter().cloned());
            let child = match &mut sitting.child {
                Some(child) => child,
                none => {
                    values = sitting.values.clone().into_iter().collect();
                    none.insert(self.spawn()?)
                }
            };
            let transactions =
                group.iter().map(|pending| (pending.transaction.raw.clone(), pending.transaction.signer));
            let (params, crash_on) = (self.params.clone(), self.faults.crash_address());
            let round = Round { params, env, crash_on, values, transactions: transactions.collect() };
            let Survived { unfinished, missing } = timeout(HUNG, exchange(child, &round)).await??;

            wanted = missing.into_iter().collect();
            let mut places = 0..;
            let has_finished = |_: &mut Pending| {
                places.next().is_some_and(|place| unfinished.binary_search(&place).is_err())
            };
            let innocent = group.extract_if(.., has_finished).collect();
            self.discharge(epoch, innocent, None).await;
        }
        Ok(())
    }

    async fn evidence(&self, keys: Vec<ChainKey>) -> Option<Evidence> {
        let (reply, evidence) = oneshot::channel();
        self.sequencer.send(Input::Inquiry { keys, reply }).await.ok()?;
        evidence.await.ok()
    }

    fn spawn(&self) -> io::Result<Child> {
        let mut command = Command::new(&self.command.program);
        command
            .args(&self.command.args)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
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
        transactions
            .iter()
            .for_each(|pending| _ = self.docket.lock().on_trial.remove(&pending.transaction.hash));
        let input = match refusal {
            None => Input::Submitted { epoch, transactions },
            Some(refusal) => Input::SetAside { epoch, transactions, refusal },
        };
        _ = self.sequencer.send(input).await;
    }
}

async fn exchange(child: &mut Child, round: &Round) -> io::Result<Survived> {
    let (input, output) = child.stdin.as_mut().zip(child.stdout.as_mut()).expect("both were piped");
    input.write_all(&child::message(round)).await?;
    let mut encoded = Vec::new();
    let length = output.read_u32_le().await?;
    output.take(length.into()).read_to_end(&mut encoded).await?;
    codec::decode(&encoded).map_err(io::Error::other)
}
