//! Breaks the cluster and mends it again. Faults overlap, but never lose more data than the cluster has copies of.

mod ambush;
mod changes;
mod finale;
mod recovery;

pub use finale::Finale;

use super::{
    oracle,
    os::{self, Host, Image, Restore},
    scenario::{FAULTS, Random, SURGE, pick},
    world::{Member, World},
};
use anyhow::Result;
use flotilla_load::{
    history::{Class, FaultNote, Item, Micros, Plan},
    keys::Signer,
    population::RESERVE,
    traffic::{Trade, swap},
    workload::{Pool, Target},
};
use flotilla_protocol::{ChainIds, cluster::Role, rpc::builder::Misbehave};
use futures::future::{OptionFuture, join3, try_join_all};
use parking_lot::Mutex;
use rand::RngExt;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// Above the ids of the load generator's own sends.
const FIRST_SEND_ID: u64 = 1 << 57;
/// A fault that follows another has a turn this much later, and so another rival and another id.
const FOLLOWING_TURNS: u64 = 17;
/// A fault that needs the log's help is left out if it does not get that in time.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const LONGEST_FAULT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);
const LOST_NAMES: &str = "lost names";

/// What the faults of some hundred seeds must have come to.
pub fn marks() -> impl Iterator<Item = String> {
    Kind::ALL
        .map(Kind::name)
        .into_iter()
        .chain([LOST_NAMES])
        .map(String::from)
        .chain(ambush::marks())
        .chain(finale::marks())
}

/// Faults that begin together, a second into the surge, and last as long as any can.
pub type Script = &'static [(Kind, Target)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Kill,
    /// It only follows a reorg.
    KillBuilder,
    PowerLoss,
    Wipe,
    /// The node restarts with its disk as it was a little earlier.
    OldDisk,
    Pause,
    /// It runs for a few milliseconds in every 200, which is enough for its heartbeats.
    Starve,
    /// From every other node. Clients still reach it.
    Partition,
    /// From some other nodes, and perhaps only one way.
    PartialPartition,
    ResetConnections,
    SlowDisk,
    WrongClock,
    Reorg,
    WrongWrite,
    HalfCall,
    /// Every node loses power at once.
    Blackout,
}

impl Kind {
    const ALL: [Self; 15] = {
        use Kind::*;
        [
            Kill,
            PowerLoss,
            Wipe,
            OldDisk,
            Pause,
            Starve,
            Partition,
            PartialPartition,
            ResetConnections,
            SlowDisk,
            WrongClock,
            Reorg,
            WrongWrite,
            HalfCall,
            Blackout,
        ]
    };

    /// In one run, each role loses disks at most once, and has at most one wrong clock.
    fn allowance(self) -> Option<&'static str> {
        match self {
            Self::Wipe | Self::OldDisk => Some("disk"),
            Self::WrongClock => Some("clock"),
            _ => None,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Kill | Self::KillBuilder => "kill",
            Self::PowerLoss => "power_loss",
            Self::Wipe => "wipe",
            Self::OldDisk => "old_disk",
            Self::Pause => "pause",
            Self::Starve => "starve",
            Self::Partition => "partition",
            Self::PartialPartition => "partial_partition",
            Self::ResetConnections => "reset_connections",
            Self::SlowDisk => "slow_disk",
            Self::WrongClock => "wrong_clock",
            Self::Reorg => "reorg",
            Self::WrongWrite => "wrong_write",
            Self::HalfCall => "half_call",
            Self::Blackout => "blackout",
        }
    }
}

/// What a seed decides of its faults.
pub struct Plot {
    pub random: Random,
    /// In place of the faults that the seed would draw.
    pub script: Option<Script>,
    /// In every third seed, an operator stops nodes and changes settings.
    pub changes: Option<Random>,
    /// For the faults that wait for a step of the protocol.
    pub ambushes: Option<Random>,
    /// With the second of load at which it is due.
    pub finale: Option<(Finale, u64)>,
}

/// Who leads the log and who builds, as far as that is known.
struct Parts {
    leader: Option<String>,
    builder: Option<String>,
}

impl Parts {
    fn target_of(&self, Member { spec, .. }: &Member) -> Target {
        match spec.role {
            Role::Builder if self.builder.as_ref() == Some(&spec.name) => Target::Builder,
            Role::Builder => Target::Standby,
            Role::Log if self.leader.as_ref() == Some(&spec.name) => Target::LogLeader,
            Role::Log => Target::LogFollower,
            Role::Gateway => Target::Gateway,
            Role::Verifier => Target::Verifier,
            Role::Chain => Target::Chain(spec.shards[0].chain),
        }
    }
}

pub struct Nemesis<'a> {
    world: &'a World,
    /// When the load begins.
    origin: Instant,
    random: Mutex<Random>,
    /// No fault picks a host that another has yet to mend.
    broken: Mutex<BTreeSet<Host>>,
    /// See [`Kind::allowance`].
    spent: Mutex<BTreeSet<(&'static str, Role)>>,
    history: Mutex<Vec<Item>>,
}

impl<'a> Nemesis<'a> {
    /// Gives what the history must say of the faults.
    pub async fn run(
        world: &'a World,
        origin: Instant,
        Plot { mut random, script, changes, ambushes, finale }: Plot,
    ) -> Result<Vec<Item>> {
        // Each run has only some kinds, so that rare combinations come up (swarm testing).
        let mut kinds = Kind::ALL.to_vec();
        kinds.retain(|_| random.random_bool(0.4));
        kinds.push(pick(&mut random, &[Kind::Kill, Kind::Pause, Kind::Reorg]));
        let (mut plan, mut at) = (Vec::new(), FAULTS.start);
        for _ in 0..pick(&mut random, &[0, 2, 4, 6, 8, 12, 16]) {
            // Half of them land in the recovery from the one before.
            let is_close = random.random_bool(0.5) && at < FAULTS.end;
            at = if is_close { at + random.random::<f64>().powi(2) } else { random.random_range(FAULTS) };
            plan.push((Duration::from_secs_f64(at), pick(&mut random, &kinds), None));
        }
        if let Some(script) = script {
            let at = Duration::from_secs(SURGE.start + 1);
            plan = script.iter().map(|&(kind, target)| (at, kind, Some(target))).collect();
        }
        let (broken, spent, history) = Default::default();
        let nemesis = Self { world, origin, random: random.into(), broken, spent, history };
        let faults =
            try_join_all((0..).zip(plan).map(|(turn, (at, kind, to))| nemesis.inject(turn, at, kind, to)));
        let changes = OptionFuture::from(changes.map(|random| nemesis.operate(random)));
        let ambushes = OptionFuture::from(ambushes.map(|random| nemesis.ambush_all(random)));
        let (faults, _, ambushes) = join3(faults, changes, ambushes).await;
        faults.and(ambushes.transpose())?;
        if let Some((finale, at)) = finale {
            nemesis.end_with(finale, Duration::from_secs(at)).await?;
        }
        Ok(nemesis.history.into_inner())
    }

    async fn inject(&self, turn: u64, at: Duration, kind: Kind, scripted: Option<Target>) -> Result<()> {
        sleep_until(self.origin + at).await;
        let victims = self.aim(kind, scripted).await;
        if victims.is_empty() && kind != Kind::Reorg {
            return Ok(());
        }
        let start = self.now();
        let (target, node) = match &victims[..] {
            [] => Default::default(),
            [(member, target)] => (target.to_string(), member.spec.name.clone()),
            _ => ("all".into(), String::new()),
        };
        let reorgs = matches!(kind, Kind::Reorg | Kind::WrongWrite | Kind::HalfCall);
        // `check` times a takeover after any fault of "builder", and these need cause none.
        let is_mild = matches!(
            kind,
            Kind::SlowDisk | Kind::WrongClock | Kind::ResetConnections | Kind::PartialPartition
        );
        tracing::info!("FAULT {} {target} {node}", kind.name());
        let target = if is_mild { String::new() } else { target };
        let mut note =
            FaultNote { kind: kind.name().into(), target, node, start, applied: start, undone: None, reorgs };
        let share = if scripted.is_some() { 1.0 } else { self.random.lock().random::<f64>().powi(2) };
        let lasting = LONGEST_FAULT.mul_f64(share);
        try_join_all(victims.iter().map(|(member, _)| self.hit(kind, member, lasting))).await?;
        if kind == Kind::Reorg {
            self.reorg(turn).await;
        }
        if reorgs {
            note.applied = self.now();
        } else {
            tracing::info!("MENDED {} {}", note.kind, note.node);
            note.undone = Some(self.now());
        }
        victims.iter().for_each(|(member, _)| _ = self.broken.lock().remove(&member.host));
        self.history.lock().push(Item::Fault(note));
        // A redo is over too soon for a planned fault to hit it.
        if kind == Kind::Reorg && turn < 2 * FOLLOWING_TURNS && self.pick(&[true, false]) {
            let at = self.origin.elapsed() + Duration::from_millis(self.pick(&[0, 3, 10, 30]));
            Box::pin(self.inject(
                turn + FOLLOWING_TURNS,
                at,
                self.pick(&[Kind::KillBuilder, Kind::Reorg]),
                None,
            ))
            .await?;
        }
        Ok(())
    }

    async fn parts(&self) -> Parts {
        let status = timeout(CALL_TIMEOUT / 4, self.world.log.status()).await.ok().and_then(Result::ok);
        let (leader, builder) =
            status.map(|status| (Some(status.leader), status.lease.holder)).unwrap_or_default();
        Parts { leader, builder }
    }

    /// Returns once the log serves.
    async fn service(&self) {
        // An answer to an earlier question may be on its way.
        sleep(POLL).await;
        while self.world.log.status().await.is_err() {
            sleep(POLL).await;
        }
    }

    /// Takes the fault's victims. The builder and the log's leader are the likeliest.
    async fn aim(&self, kind: Kind, scripted: Option<Target>) -> Vec<(&'a Member, Target)> {
        let parts = self.parts().await;
        let (mut broken, mut spent) = (self.broken.lock(), self.spent.lock());
        let whole = self.world.members.iter().filter(|member| !broken.contains(&member.host));
        let mut victims: Vec<_> = whole.map(|member| (member, parts.target_of(member))).collect();
        if kind != Kind::Blackout || !broken.is_empty() {
            let weight = |(member, target): &(&Member, Target)| match (kind, target) {
                _ if scripted.is_some() => usize::from(scripted == Some(*target)),
                (Kind::WrongWrite | Kind::HalfCall | Kind::KillBuilder, Target::Builder) => 1,
                (Kind::WrongWrite | Kind::HalfCall | Kind::KillBuilder | Kind::Reorg | Kind::Blackout, _) => {
                    0
                }
                (Kind::Wipe | Kind::OldDisk | Kind::SlowDisk, _)
                    if !matches!(member.spec.role, Role::Log | Role::Chain) =>
                {
                    0
                }
                _ if kind.allowance().is_some_and(|it| spent.contains(&(it, member.spec.role))) => 0,
                (_, Target::Builder) => 5,
                (_, Target::LogLeader) => 3,
                (_, Target::Gateway) => 2,
                _ => 1,
            };
            let tickets: Vec<_> = victims.iter().flat_map(|victim| vec![*victim; weight(victim)]).collect();
            victims = Vec::from_iter((!tickets.is_empty()).then(|| pick(&mut self.random.lock(), &tickets)));
        }
        broken.extend(victims.iter().map(|(member, _)| member.host));
        spent.extend(victims.iter().filter_map(|(member, _)| Some((kind.allowance()?, member.spec.role))));
        victims
    }

    async fn hit(&self, kind: Kind, member: &Member, lasting: Duration) -> Result<()> {
        let host = member.host;
        let mut others: Vec<_> = self.world.members.iter().map(|other| other.host).collect();
        others.retain(|other| {
            *other != host && (kind == Kind::Partition || self.random.lock().random_bool(0.5))
        });
        match kind {
            Kind::Kill | Kind::KillBuilder => {
                host.kill();
                sleep(lasting).await;
                self.world.start(member);
            }
            Kind::PowerLoss | Kind::Blackout => {
                member.cut_power();
                if host.lose_unsynced_writes(self.world.loses_names)? {
                    oracle::mark(LOST_NAMES);
                }
                sleep(lasting).await;
                self.world.start(member);
            }
            Kind::Wipe => self.replace_disk(member, &Image::default(), Restore::Copy, lasting).await?,
            Kind::OldDisk => {
                let (backup, how) = (host.take_image()?, self.pick(&[Restore::Copy, Restore::Rollback]));
                sleep(lasting).await;
                self.replace_disk(member, &backup, how, Duration::ZERO).await?;
            }
            Kind::Pause => {
                host.set_paused(true);
                sleep(lasting).await;
                host.set_paused(false);
                oracle::note_resumed(host);
            }
            Kind::Starve => {
                for _ in 0..lasting.as_millis().div_ceil(200) {
                    host.set_paused(true);
                    sleep(Duration::from_millis(194)).await;
                    host.set_paused(false);
                    oracle::note_resumed(host);
                    sleep(Duration::from_millis(6)).await;
                }
            }
            Kind::Partition | Kind::PartialPartition => {
                let ways = if kind == Kind::Partition { 0..2 } else { self.pick(&[0..1, 1..2, 0..2]) };
                let cut = |other: &Host| [(host, *other), (*other, host)][ways.clone()].to_vec();
                let pairs: Vec<_> = others.iter().flat_map(cut).collect();
                os::set_cut(&pairs, true);
                sleep(lasting).await;
                os::set_cut(&pairs, false);
            }
            Kind::ResetConnections => host.reset_connections(&others),
            Kind::SlowDisk => {
                slow_down_disk(host, Duration::from_millis(self.pick(&[100, 700])), lasting).await
            }
            Kind::WrongClock => {
                let error = self.pick(&[-86_400_000, -20_000, 20_000, 86_400_000]);
                host.adjust(|hardware| hardware.clock_error_ms += error);
                sleep(lasting).await;
                host.adjust(|hardware| hardware.clock_error_ms -= error);
            }
            Kind::WrongWrite | Kind::HalfCall => {
                let lie = if kind == Kind::HalfCall { Misbehave::HalfCall } else { Misbehave::WrongWrite };
                _ = self.world.net.peer(&member.spec).call(&lie, CALL_TIMEOUT).await;
            }
            Kind::Reorg => unreachable!("it has no victim"),
        }
        Ok(())
    }

    async fn replace_disk(
        &self,
        member: &Member,
        image: &Image,
        how: Restore,
        lasting: Duration,
    ) -> Result<()> {
        member.cut_power();
        member.host.restore(image, how)?;
        sleep(lasting).await;
        self.world.start(member);
        Ok(())
    }

    /// A swap on the workload's busy pool goes first on the new branch, so that later results change.
    async fn reorg(&self, turn: u64) {
        let (world, now) = (self.world, self.now());
        let pool = Pool::ordinary(world.cluster.params.all_chains().iter().nth(1).expect("two chains"));
        let trade = Trade { pool, buy: turn.is_multiple_of(2), amount_in: RESERVE / 10_000, min_out: 0 };
        let wallet = world.population.rival(turn);
        let signed = swap(trade, wallet.address).sign(wallet, 0, &mut Signer::new(turn), ChainIds::TEST);
        self.history.lock().push(signed.sent(FIRST_SEND_ID + turn, Class::Probe, Plan::Compete, now, now));
        let reorg = timeout(CALL_TIMEOUT, world.log.reorg(self.pick(&[1, 2, 3]), vec![signed.raw])).await;
        if let Ok(Ok(reorg)) = &reorg {
            oracle::note_reorg(reorg);
            // The next fault may come meanwhile.
            let (net, log, reorg) = (world.net.clone(), world.log.clone(), reorg.clone());
            tokio::spawn(async move {
                flotilla_gateway::fence_gateways(&net, &log, reorg.open.branch).await;
                oracle::note_acknowledged(&reorg);
            });
        }
        tracing::info!("the reorg's answer: {:?}", reorg.map(|answer| answer.map(|reorg| reorg.open.branch)));
    }

    fn pick<T: Clone>(&self, choices: &[T]) -> T {
        pick(&mut self.random.lock(), choices)
    }

    fn now(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros
    }
}

async fn slow_down_disk(host: Host, sync: Duration, lasting: Duration) {
    let usual = host.adjust(|hardware| std::mem::replace(&mut hardware.sync, sync));
    sleep(lasting).await;
    host.adjust(|hardware| hardware.sync = usual);
}
