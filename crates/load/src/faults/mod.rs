//! Breaks a running cluster on a workload's schedule, and mends it again.

mod process;
mod random;
mod redo;
mod rival;
mod rolling;
mod settings;
mod voters;
mod zone;

pub use process::LocalNode;
pub use random::expand;
pub use voters::replace_leader;

use crate::{
    history::{FaultNote, HistoryError, Item, Micros},
    run::{RpcFailure, Shared},
    workload::{Fault, FaultKind, Target},
};
use flotilla_log::{ChangeError, LogClient, LogError};
use flotilla_net::{
    CallError, Network,
    control::{Isolate, Probe},
};
use flotilla_protocol::{
    cluster::{Cluster, NodeSpec, Role},
    rpc::{Request, builder::Misbehave},
};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use process::Process;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A target is found this long ahead, so that faults with one `at` all see the cluster whole.
const AIM_TIME: Micros = 200_000;
/// How old the disk is that `old_disk` puts back.
const OLD_DISK_AGE: Micros = 3_000_000;
/// How long a target may be impossible to find, during an election for example.
const AIM_PATIENCE: Micros = 15_000_000;
const AIM_INTERVAL: Duration = Duration::from_millis(50);

/// The operator's access to a cluster.
pub struct Operator {
    pub cluster: Arc<Cluster>,
    pub net: Network,
    /// The nodes that run on this machine.
    pub local: Vec<LocalNode>,
}

#[derive(Debug, thiserror::Error)]
pub enum FaultError {
    #[error("the workload's {kind} fault needs {what}")]
    Needs { kind: &'static str, what: &'static str },
    #[error("no running node fits the fault target `{0}`")]
    NoTarget(Target),
    #[error("the faults stopped, because {0} did not become ready")]
    NotReady(String),
    #[error("every node was upgraded, but the network did not move to their rules")]
    NotUpgraded,
    #[error("a fault could not reach {node}: {cause}")]
    Call { node: String, cause: CallError },
    #[error("a fault could not control {node}: {cause}")]
    Process { node: String, cause: std::io::Error },
    #[error("the log did not take a fault's command: {0}")]
    Log(#[from] LogError),
    #[error("a fault could not change the voters: {0}")]
    Voters(#[from] ChangeError),
    #[error("a fault's transaction found no gateway: {0}")]
    Gateway(#[from] RpcFailure),
    #[error("cannot write the history: {0}")]
    History(#[from] HistoryError),
}

impl Operator {
    /// Refuses before any load is sent, rather than in the middle of the run.
    pub(crate) fn check_can_inject(operator: Option<&Self>, faults: &[Fault]) -> Result<(), FaultError> {
        use FaultKind::*;
        faults.iter().try_for_each(|fault| {
            let what = match (operator, fault.kind) {
                (None, _) => "the cluster's directory: give --dir, or --no-faults",
                (
                    Some(operator),
                    Stop | Starve | RollingUpgrade | Kill | Pause | Wipe | OldDisk | Poison | RollingRestart
                    | LoseZone,
                ) if operator.local.is_empty() => "a cluster that `flotilla up` started on this machine",
                (Some(operator), Partition | WrongWrite | WrongReceipt | HalfCall | Poison)
                    if !operator.cluster.fault_injection =>
                {
                    "a cluster that was made with --fault-injection"
                }
                (Some(operator), LoseZone) if operator.cluster.nodes.iter().any(|it| it.zone.is_none()) => {
                    "a cluster that was made with --zones"
                }
                (Some(operator), ChangeVoters) if operator.cluster.with_role(Role::Log).count() < 4 => {
                    "a cluster with at least four log nodes"
                }
                _ => return Ok(()),
            };
            Err(FaultError::Needs { kind: fault.kind.name(), what })
        })
    }

    async fn call<R: Request>(&self, node: &NodeSpec, request: &R) -> Result<R::Response, FaultError> {
        let answer = self.net.peer(node).call(request, CALL_TIMEOUT).await;
        answer.map_err(|cause| FaultError::Call { node: node.name.clone(), cause })
    }
}

pub(crate) struct Injector<'a> {
    operator: &'a Operator,
    shared: &'a Arc<Shared>,
    log: LogClient,
    /// The nodes that a fault has hit and not yet mended. No other fault picks them.
    broken: Mutex<BTreeSet<&'a str>>,
}

/// The node that a fault is aimed at.
struct Victim<'a> {
    node: &'a NodeSpec,
    pid: u32,
}

impl<'a> Injector<'a> {
    pub fn new(operator: &'a Operator, shared: &'a Arc<Shared>) -> Self {
        Self {
            operator,
            shared,
            log: LogClient::new(&operator.net, operator.cluster.clone()),
            broken: Mutex::default(),
        }
    }

    pub async fn inject(&self, faults: &[Fault]) -> Result<(), FaultError> {
        let turns = Vec::from_iter((0..).zip(faults));
        try_join_all(turns.chunk_by(|_, (_, next)| next.follows).map(|series| self.run_series(series)))
            .await
            .map(drop)
    }

    async fn run_series(&self, series: &[(u64, &Fault)]) -> Result<(), FaultError> {
        for &(turn, fault) in series {
            let mut fault = *fault;
            if fault.follows {
                try_join_all(self.operator.cluster.nodes.iter().map(|node| self.await_ready(node))).await?;
                fault.at += self.shared.now() as f64 / 1e6;
            }
            match fault.kind {
                FaultKind::RollingUpgrade => self.upgrade_each(turn, &fault).await?,
                FaultKind::SetParams | FaultKind::PauseSends => self.change_settings(&fault).await?,
                _ => self.run(turn, &fault).await?,
            }
        }
        Ok(())
    }

    async fn run(&self, turn: u64, fault: &Fault) -> Result<(), FaultError> {
        let at = (fault.at * 1e6) as Micros;
        let lead = if fault.kind == FaultKind::OldDisk { OLD_DISK_AGE } else { AIM_TIME };
        self.sleep_until(at.saturating_sub(lead)).await;
        match fault.kind {
            FaultKind::RollingRestart => return self.restart_each(turn, fault).await,
            FaultKind::ChangeVoters => return self.change_voters(fault, at).await,
            FaultKind::LoseZone => return self.lose_zone(turn, fault, at).await,
            _ => {}
        }
        let note = if fault.kind == FaultKind::Reorg {
            let competing = match fault.competitor {
                Some(false) => Vec::new(),
                Some(true) | None => vec![rival::competing_swap(self.shared, turn).await?],
            };
            let depth = fault.depth.unwrap_or(0);
            self.sleep_until(at).await;
            self.await_unfinal(depth).await;
            let mut note = self.begin(fault, at, None).await;
            self.log.reorg(depth, competing).await?;
            note.applied = self.shared.now();
            note
        } else {
            let victim = self.aim(turn, fault.target.unwrap_or(Target::Builder)).await?;
            let note = self.hit(turn, fault, at, &victim).await?;
            self.broken.lock().remove(victim.node.name.as_str());
            note
        };
        Ok(self.shared.history.write(&[Item::Fault(note)])?)
    }

    async fn hit(
        &self,
        turn: u64,
        fault: &Fault,
        at: Micros,
        victim: &Victim<'_>,
    ) -> Result<FaultNote, FaultError> {
        use FaultKind::*;
        let (operator, node) = (self.operator, victim.node);
        let process = || Process::find(&operator.local, &node.name, victim.pid);
        if fault.kind == OldDisk {
            process()?.copy_disk().await?;
        }
        let mut note = self.begin(fault, at, Some(node)).await;
        let undo_at = self.undo_time(fault, &note);
        let hold = async |note: &mut FaultNote| {
            note.applied = self.shared.now();
            self.sleep_until(undo_at).await;
            note.undone = Some(self.shared.now());
            self.announce(format_args!("{} is back", node.name));
        };
        match fault.kind {
            Kill | Wipe | OldDisk => {
                process()?.kill()?;
                hold(&mut note).await;
                process()?.restart(fault.kind).await?;
            }
            Pause => {
                let _resumes = process()?.pause()?;
                hold(&mut note).await;
            }
            Stop => {
                process()?.stop().await?;
                hold(&mut note).await;
                // Sends must go on from the signal, and not only from the node's end.
                note.applied = note.start;
                process()?.restart(Kill).await?;
            }
            Starve => {
                let process = process()?;
                tokio::select! {
                    Err(error) = process.starve() => return Err(error),
                    () = hold(&mut note) => {}
                }
            }
            RollingUpgrade | SetParams | PauseSends => unreachable!("a series runs these"),
            Partition => {
                let duration = Duration::from_micros(undo_at.saturating_sub(note.start));
                operator.call(node, &Isolate { duration }).await?;
                hold(&mut note).await;
            }
            WrongWrite | WrongReceipt | HalfCall => {
                let lie = match fault.kind {
                    HalfCall => Misbehave::HalfCall,
                    WrongReceipt => Misbehave::WrongReceipt,
                    _ => Misbehave::WrongWrite,
                };
                operator.call(node, &lie).await?;
                note.applied = self.shared.now();
            }
            Poison => {
                let address = rival::poisoned_address(self.shared, turn);
                for builder in operator.cluster.with_role(Role::Builder) {
                    operator.call(builder, &Misbehave::CrashOn(address)).await?;
                }
                let mend = async {
                    // The fault takes effect when the builder stops, if it does.
                    while self.shared.now() < undo_at && operator.call(node, &Probe).await.is_ok() {
                        tokio::time::sleep(Duration::from_millis(5)).await;
                    }
                    if self.shared.now() >= undo_at {
                        return Ok(());
                    }
                    hold(&mut note).await;
                    process()?.restart(Kill).await
                };
                let deliver = async {
                    let Some(depth) = fault.depth else {
                        return rival::send_poison(self.shared, turn, address).await;
                    };
                    let poison = rival::competing_poison(self.shared, turn, address).await?;
                    self.await_unfinal(depth).await;
                    Ok(self.log.reorg(depth, vec![poison]).await.map(drop)?)
                };
                tokio::try_join!(deliver, mend)?;
            }
            Reorg | Random | RollingRestart | ChangeVoters | LoseZone => unreachable!("these have no victim"),
        }
        Ok(note)
    }

    fn undo_time(&self, fault: &Fault, note: &FaultNote) -> Micros {
        fault.seconds.map_or(self.shared.header.duration_us, |seconds| note.start + (seconds * 1e6) as Micros)
    }

    /// Waits until the fault is due.
    async fn begin(&self, fault: &Fault, at: Micros, node: Option<&NodeSpec>) -> FaultNote {
        self.sleep_until(at).await;
        let start = self.shared.now();
        let note = FaultNote {
            kind: fault.kind.name().into(),
            target: node.map(|_| fault.target.unwrap_or(Target::Builder).to_string()).unwrap_or_default(),
            node: node.map(|node| node.name.clone()).unwrap_or_default(),
            start,
            applied: start,
            undone: None,
            reorgs: fault.depth.is_some()
                || matches!(
                    fault.kind,
                    FaultKind::WrongWrite | FaultKind::WrongReceipt | FaultKind::HalfCall
                ),
        };
        match fault.depth {
            Some(depth) => self.announce(format_args!("reorg, {depth} slots deep")),
            None => self.announce(format_args!("{} {} ({})", note.kind, note.target, note.node)),
        }
        note
    }

    /// Early in a run, or soon after another reorg, there may be too few records to drop.
    async fn await_unfinal(&self, records: u64) {
        let deadline = self.shared.now() + AIM_PATIENCE;
        while self.shared.now() < deadline
            && !self.log.status().await.is_ok_and(|status| status.sealed >= status.finalized + records)
        {
            tokio::time::sleep(AIM_INTERVAL).await;
        }
    }

    async fn aim(&self, turn: u64, target: Target) -> Result<Victim<'a>, FaultError> {
        let deadline = self.shared.now() + AIM_PATIENCE;
        while self.shared.now() < deadline {
            let mut fitting = self.fitting(target).await;
            fitting.retain(|node| !self.broken.lock().contains(node.name.as_str()));
            let first =
                (self.shared.traffic.workload.seed.wrapping_add(turn) % fitting.len().max(1) as u64) as usize;
            fitting.rotate_left(first);
            let healths = join_all(fitting.iter().map(|node| self.operator.call(node, &Probe))).await;
            let mut running = fitting
                .into_iter()
                .zip(healths)
                .filter_map(|(node, health)| Some(Victim { node, pid: health.ok()?.pid }));
            if let Some(victim) = running.find(|victim| self.broken.lock().insert(&victim.node.name)) {
                return Ok(victim);
            }
            tokio::time::sleep(AIM_INTERVAL).await;
        }
        Err(FaultError::NoTarget(target))
    }

    async fn fitting(&self, target: Target) -> Vec<&'a NodeSpec> {
        let Ok(status) = self.log.status().await else { return Vec::new() };
        let fits = |node: &&NodeSpec| match target {
            Target::Chain(chain) => node.shards.iter().any(|shard| shard.chain == chain),
            _ => rolling::target_of(node, &status) == Some(target),
        };
        self.operator.cluster.nodes.iter().filter(fits).collect()
    }

    async fn sleep_until(&self, at: Micros) {
        tokio::time::sleep_until(self.shared.instant(at).into()).await;
    }

    fn announce(&self, what: std::fmt::Arguments<'_>) {
        self.shared.progress.news.lock().push(format!("{:6.1} s  {what}", self.shared.now() as f64 / 1e6));
    }
}
