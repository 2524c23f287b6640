//! Faults that wait for a step of the protocol, and then hit the nodes that it depends on.

use super::{
    super::{
        oracle::{self, Copies, Moment, Sighting},
        os::{self, Host, Image, Restore},
        scenario::{FAULTS, Random, pick},
        world::Member,
    },
    FOLLOWING_TURNS, Kind, LONGEST_FAULT, Nemesis, Parts,
};
use anyhow::Result;
use flotilla_load::history::{FaultNote, Item};
use flotilla_protocol::cluster::Role;
use futures::future::{try_join, try_join_all};
use rand::{RngExt, seq::SliceRandom};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{sleep, sleep_until};

/// Enough for a standby to take over, and for the next few frames.
const TAKEOVER: Duration = Duration::from_secs(2);
const SOME_FRAMES: Duration = Duration::from_millis(400);
const SLOW_SYNC: Duration = Duration::from_millis(100);
const FLAPS: usize = 12;

const MOMENTS: [Moment; 8] = {
    use Moment::*;
    [Built, LoneBody, LoneRecord, Proposing, LoneEntry, Receipt, Takeover, ChangeOfVoters]
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Strike {
    /// Every disk that has anything of the frame loses power, and perhaps the builder.
    QuorumPowerCut,
    /// As many disks as may be lost come back empty or old, those with the body first. The others may lose power.
    LostDisks,
    /// The leader and holders of the body go, as far as leaves a majority.
    Election,
    /// All machines of one zone lose power or are cut off. Its log nodes may lose their disks.
    Zone,
    /// All of the log's disks but one are slow, so that an answer which does not wait for them is far too early.
    SlowQuorum,
    /// A sync fails, and the machine is later restarted.
    FailedSync,
    /// What the builder sends arrives just after its successor has the epoch.
    LateFrame,
    /// The builder reaches only the leader, so shares are too few. Then the leader may lose power, with the only body.
    LostShares,
    /// The builder reaches every voter but the leader, so receipts run ahead of the ledger. Then it loses power, and so
    /// may the voters that have the newest frame.
    LostProposals,
    /// A gateway hears of a commit long after a reorg has revoked it.
    LateReceipt,
    /// The builder's connections to gateways or to log nodes break again and again, and lose what one side had sent.
    Flap,
}

const STRIKES: [Strike; 11] = {
    use Strike::*;
    [
        QuorumPowerCut,
        LostDisks,
        Election,
        Zone,
        SlowQuorum,
        FailedSync,
        LateFrame,
        LostShares,
        LostProposals,
        LateReceipt,
        Flap,
    ]
};

/// What the ambushes of some hundred seeds must have come to.
pub fn marks() -> impl Iterator<Item = String> {
    let moments = MOMENTS.map(|moment| format!("at {moment:?}"));
    let others = [ELECTION_AT_PROPOSAL, TWO_DISKS].map(String::from);
    moments.into_iter().chain(STRIKES.map(|strike| format!("{strike:?}"))).chain(others)
}

const ELECTION_AT_PROPOSAL: &str = "Election at Proposing";
const TWO_DISKS: &str = "two lost disks";

impl<'a> Nemesis<'a> {
    pub(super) async fn ambush_all(&self, mut random: Random) -> Result<()> {
        let mut plan = Vec::new();
        for turn in 0..pick(&mut random, &[0, 1, 2, 3, 4]) {
            // Few clusters can lose two disks or change their voters, so those that can do so often.
            let loses_two = turn == 0 && self.world.minority == 2 && random.random_bool(0.7);
            let strike = if loses_two { Strike::LostDisks } else { pick(&mut random, &STRIKES) };
            let moment = match strike {
                Strike::LateFrame => Moment::LoneBody,
                Strike::LostShares | Strike::LostProposals | Strike::LateReceipt => Moment::Built,
                Strike::Election if random.random_bool(0.5) => Moment::Proposing,
                _ if !self.world.has_fixed_voters && random.random_bool(0.5) => Moment::ChangeOfVoters,
                _ if random.random_bool(0.3) => Moment::Receipt,
                _ if !loses_two && random.random_bool(0.15) => Moment::Takeover,
                _ => pick(&mut random, &MOMENTS),
            };
            let at = Duration::from_secs_f64(random.random_range(FAULTS));
            plan.push(self.ambush(3 * FOLLOWING_TURNS + turn, at, moment, strike));
        }
        try_join_all(plan).await.map(drop)
    }

    async fn ambush(&self, turn: u64, at: Duration, moment: Moment, strike: Strike) -> Result<()> {
        sleep_until(self.origin + at.mul_f64(self.pick(&[0.3, 0.9, 1.0]))).await;
        let logs = self.with_role(Role::Log).filter(|_| strike == Strike::LostDisks);
        let images = logs.map(|member| Ok((member.host, member.host.take_image()?)));
        let images = images.collect::<Result<BTreeMap<_, _>>>()?;
        // These are rare, so the wait for them begins at once.
        if !matches!(moment, Moment::Takeover | Moment::ChangeOfVoters) {
            sleep_until(self.origin + at).await;
        }
        let mut parts = self.parts().await;
        let patience = Duration::from_secs_f64(FAULTS.end).saturating_sub(self.origin.elapsed());
        let Some(Sighting { host, copies }) = oracle::wait_for(moment, patience).await else { return Ok(()) };
        let name = Some(host.name().to_string());
        match moment {
            Moment::Built | Moment::Takeover => parts.builder = name,
            Moment::Proposing | Moment::ChangeOfVoters => parts.leader = name,
            _ => {}
        }
        tracing::info!("AMBUSH {strike:?} at {moment:?} on {}. {copies}", host.name());
        let lasting = LONGEST_FAULT.mul_f64(self.random.lock().random::<f64>().powi(2));
        let scene = Scene { nemesis: self, parts, copies, lasting };
        let has_struck = match strike {
            Strike::QuorumPowerCut => scene.cut_quorum().await,
            Strike::LostDisks => scene.lose_disks(&images).await,
            Strike::Election => scene.force_election().await,
            Strike::Zone => scene.lose_zone().await,
            Strike::SlowQuorum => scene.slow_quorum().await,
            Strike::FailedSync => scene.fail_sync().await,
            Strike::LateFrame => scene.delay_frame().await,
            Strike::Flap => scene.flap().await,
            Strike::LostShares => scene.lose_shares().await,
            Strike::LostProposals => scene.lose_proposals().await,
            Strike::LateReceipt => scene.delay_receipt(turn).await,
        };
        if has_struck? {
            oracle::mark(format!("at {moment:?}"));
            oracle::mark(format!("{strike:?}"));
            if (strike, moment) == (Strike::Election, Moment::Proposing) {
                oracle::mark(ELECTION_AT_PROPOSAL);
            }
        }
        Ok(())
    }

    pub(super) fn with_role(&self, role: Role) -> impl Iterator<Item = &'a Member> + use<'a> {
        self.world.members.iter().filter(move |member| member.spec.role == role)
    }
}

/// Each strike tells whether it found its victims.
pub(super) struct Scene<'n, 'a> {
    pub nemesis: &'n Nemesis<'a>,
    pub parts: Parts,
    pub copies: Copies,
    pub lasting: Duration,
}

impl<'a> Scene<'_, 'a> {
    async fn cut_quorum(&self) -> Result<bool> {
        let Copies { body, entry, record } = &self.copies;
        let has_it = |it: &&Member| [body, entry, record].iter().any(|disks| disks.contains(&it.host));
        let builder = self.builder().filter(|_| self.nemesis.pick(&[true, false]));
        self.hit_all(Kind::PowerLoss, self.nemesis.with_role(Role::Log).filter(has_it).chain(builder)).await
    }

    async fn lose_disks(&self, images: &BTreeMap<Host, Image>) -> Result<bool> {
        let (nemesis, mut logs, empty) = (self.nemesis, self.holders_first(), Image::default());
        let others = logs.split_off(nemesis.world.minority.min(logs.len()));
        if logs.is_empty() || !nemesis.spent.lock().insert(("disk", Role::Log)) {
            return Ok(false);
        }
        if logs.len() == 2 {
            oracle::mark(TWO_DISKS);
        }
        // Two disks that go back with nothing to show it are more than the log promises to outlast.
        let hows = [nemesis.pick(&[Restore::Copy, Restore::Rollback]), Restore::Copy];
        let lose = logs.into_iter().zip(hows).map(|(member, how)| {
            let (kind, image) = nemesis.pick(&[(Kind::Wipe, &empty), (Kind::OldDisk, &images[&member.host])]);
            self.noted(kind, member, nemesis.replace_disk(member, image, how, self.lasting))
        });
        // A builder keeps unfinal bodies in memory, and could make up for a copy that was never synced.
        let mut others = Vec::from_iter(others.into_iter().chain(nemesis.with_role(Role::Builder)));
        others.truncate(nemesis.pick(&[0, usize::MAX]));
        try_join(try_join_all(lose), self.hit_all(Kind::PowerLoss, others)).await.map(|_| true)
    }

    async fn force_election(&self) -> Result<bool> {
        let mut logs = self.holders_first();
        logs.sort_by_key(|member| self.parts.leader.as_ref() != Some(&member.spec.name));
        logs.truncate(self.nemesis.world.minority);
        let has_leader =
            logs.first().is_some_and(|first| self.parts.leader.as_ref() == Some(&first.spec.name));
        logs.extend(self.builder().filter(|_| self.nemesis.pick(&[true, false])));
        Ok(has_leader && self.hit_all(self.nemesis.pick(&[Kind::PowerLoss, Kind::Partition]), logs).await?)
    }

    async fn lose_zone(&self) -> Result<bool> {
        let (nemesis, world) = (self.nemesis, self.nemesis.world);
        let Some(zone) = self.holders_first().first().and_then(|it| it.spec.zone.as_ref()) else {
            return Ok(false);
        };
        let (inside, outside): (Vec<_>, Vec<_>) =
            world.members.iter().partition(|member| member.spec.zone.as_ref() == Some(zone));
        if nemesis.pick(&[true, false]) {
            let ways = |one: &Member, other: &Member| [(one.host, other.host), (other.host, one.host)];
            let pairs =
                Vec::from_iter(inside.iter().flat_map(|it| outside.iter().flat_map(|far| ways(it, far))));
            let cuts = self.unbroken(inside).into_iter().map(|member| {
                let own = pairs.iter().copied().filter(|(from, to)| [*from, *to].contains(&member.host));
                let own = Vec::from_iter(own);
                self.noted(Kind::Partition, member, async move {
                    os::set_cut(&own, true);
                    sleep(self.lasting).await;
                    os::set_cut(&own, false);
                    Ok(())
                })
            });
            return try_join_all(cuts).await.map(|_| true);
        }
        let (logs, others): (Vec<_>, Vec<_>) = inside.into_iter().partition(|it| it.spec.role == Role::Log);
        let burns = world.has_fixed_voters && nemesis.spent.lock().insert(("disk", Role::Log));
        let kind = if burns { Kind::Wipe } else { Kind::PowerLoss };
        try_join(self.hit_all(kind, logs), self.hit_all(Kind::PowerLoss, others)).await.map(|_| true)
    }

    async fn slow_quorum(&self) -> Result<bool> {
        let slow = self.holders_first().into_iter().skip(1).map(|member| {
            self.noted(Kind::SlowDisk, member, async {
                super::slow_down_disk(member.host, SLOW_SYNC, SOME_FRAMES).await;
                Ok(())
            })
        });
        Ok(!try_join_all(slow).await?.is_empty())
    }

    async fn fail_sync(&self) -> Result<bool> {
        let nemesis = self.nemesis;
        let members = self.unbroken(nemesis.with_role(nemesis.pick(&[Role::Log, Role::Chain])));
        if members.is_empty() {
            return Ok(false);
        }
        let (member, mut has_failed) = (nemesis.pick(&members), false);
        let fault = async {
            member.allow_stop();
            member.host.fail_next_sync(true);
            sleep(self.lasting).await;
            has_failed = !member.host.fail_next_sync(false);
            nemesis.hit(Kind::PowerLoss, member, Duration::ZERO).await
        };
        self.noted(Kind::PowerLoss, member, fault).await?;
        Ok(has_failed)
    }

    async fn delay_frame(&self) -> Result<bool> {
        let (Some(&builder), mut is_late) = (self.unbroken(self.builder()).first(), false) else {
            return Ok(false);
        };
        let members = &self.nemesis.world.members;
        let pairs = Vec::from_iter(members.iter().map(|other| (builder.host, other.host)));
        let fault = async {
            os::set_cut(&pairs, true);
            let takeover = oracle::wait_for(Moment::Takeover, TAKEOVER).await;
            os::set_cut(&pairs, false);
            let heir = members.iter().filter(|it| takeover.as_ref().is_some_and(|seen| seen.host == it.host));
            for heir in self.unbroken(heir) {
                is_late = true;
                self.noted(Kind::Pause, heir, self.nemesis.hit(Kind::Pause, heir, SOME_FRAMES)).await?;
            }
            Ok(())
        };
        self.noted(Kind::Partition, builder, fault).await?;
        Ok(is_late)
    }

    async fn lose_shares(&self) -> Result<bool> {
        let Some(&builder) = self.unbroken(self.builder()).first() else { return Ok(false) };
        let (leader, others): (Vec<_>, Vec<_>) = self
            .nemesis
            .with_role(Role::Log)
            .partition(|it| self.parts.leader.as_ref() == Some(&it.spec.name));
        let pairs = Vec::from_iter(others.iter().map(|other| (builder.host, other.host)));
        let fault = async {
            os::set_cut(&pairs, true);
            sleep(SOME_FRAMES).await;
            oracle::wait_for(Moment::Proposing, SOME_FRAMES).await;
            let victim = leader.into_iter().filter(|_| self.nemesis.pick(&[true, false]));
            let heal = async {
                sleep(SOME_FRAMES).await;
                os::set_cut(&pairs, false);
                Ok(())
            };
            try_join(self.hit_all(Kind::PowerLoss, victim), heal).await.map(drop)
        };
        self.noted(Kind::Partition, builder, fault).await.map(|()| true)
    }

    async fn lose_proposals(&self) -> Result<bool> {
        let nemesis = self.nemesis;
        let leader =
            nemesis.with_role(Role::Log).find(|it| self.parts.leader.as_ref() == Some(&it.spec.name));
        let (Some(&builder), Some(leader)) = (self.unbroken(self.builder()).first(), leader) else {
            return Ok(false);
        };
        let (way, mut has_struck) = ([(builder.host, leader.host)], false);
        let fault = async {
            os::set_cut(&way, true);
            sleep(SLOW_SYNC).await;
            let seen = oracle::wait_for(Moment::Receipt, SLOW_SYNC).await;
            has_struck = seen.is_some();
            let holders = seen.map(|seen| seen.copies.record).filter(|_| nemesis.pick(&[true, false]));
            let voters = nemesis
                .with_role(Role::Log)
                .filter(|it| holders.iter().flatten().any(|host| *host == it.host));
            let ended = try_join(nemesis.hit(Kind::PowerLoss, builder, self.lasting), async {
                os::set_cut(&way, false);
                self.hit_all(Kind::PowerLoss, voters).await
            });
            ended.await.map(drop)
        };
        self.noted(Kind::PowerLoss, builder, fault).await?;
        Ok(has_struck)
    }

    async fn delay_receipt(&self, turn: u64) -> Result<bool> {
        let nemesis = self.nemesis;
        let deafen = self.unbroken(nemesis.with_role(Role::Gateway)).into_iter().map(|gateway| {
            let pairs = Vec::from_iter(nemesis.with_role(Role::Log).map(|log| (log.host, gateway.host)));
            self.noted(Kind::Partition, gateway, async move {
                os::set_cut(&pairs, true);
                sleep(SOME_FRAMES + TAKEOVER).await;
                os::set_cut(&pairs, false);
                Ok(())
            })
        });
        let reorg = nemesis.inject(turn, nemesis.origin.elapsed() + SOME_FRAMES, Kind::Reorg, None);
        Ok(!try_join(try_join_all(deafen), reorg).await?.0.is_empty())
    }

    async fn flap(&self) -> Result<bool> {
        let (nemesis, Some(builder)) = (self.nemesis, self.builder()) else { return Ok(false) };
        let peers =
            self.unbroken(nemesis.with_role(nemesis.pick(&[Role::Gateway, Role::Gateway, Role::Log])));
        let flaps = peers.into_iter().map(|peer| {
            self.noted(Kind::ResetConnections, peer, async move {
                let moment = || Duration::from_millis(nemesis.pick(&[1, 5, 20, 70]));
                for _ in 0..FLAPS {
                    let way = [nemesis.pick(&[(builder.host, peer.host), (peer.host, builder.host)])];
                    os::set_cut(&way, true);
                    sleep(moment()).await;
                    builder.host.reset_connections(&[peer.host]);
                    os::set_cut(&way, false);
                    sleep(2 * moment()).await;
                }
                Ok(())
            })
        });
        Ok(!try_join_all(flaps).await?.is_empty())
    }

    fn builder(&self) -> Option<&'a Member> {
        self.nemesis.with_role(Role::Builder).find(|it| self.parts.builder.as_ref() == Some(&it.spec.name))
    }

    /// The log's nodes that no other fault has.
    pub(super) fn holders_first(&self) -> Vec<&'a Member> {
        let mut logs = self.unbroken(self.nemesis.with_role(Role::Log));
        logs.shuffle(&mut *self.nemesis.random.lock());
        logs.sort_by_key(|member| !self.copies.body.contains(&member.host));
        logs
    }

    fn unbroken(&self, members: impl IntoIterator<Item = &'a Member>) -> Vec<&'a Member> {
        let broken = self.nemesis.broken.lock();
        members.into_iter().filter(|member| !broken.contains(&member.host)).collect()
    }

    /// They come back at different times.
    async fn hit_all(&self, kind: Kind, members: impl IntoIterator<Item = &'a Member>) -> Result<bool> {
        let hits = self.unbroken(members).into_iter().map(|member| {
            let lasting = self.lasting.mul_f64(self.nemesis.pick(&[0.1, 0.5, 1.0]));
            self.noted(kind, member, self.nemesis.hit(kind, member, lasting))
        });
        Ok(!try_join_all(hits).await?.is_empty())
    }

    /// Takes the member at once, and gives it back after the fault.
    pub(super) fn noted(
        &self,
        kind: Kind,
        member: &'a Member,
        fault: impl Future<Output = Result<()>>,
    ) -> impl Future<Output = Result<()>> {
        let (nemesis, start) = (self.nemesis, self.nemesis.now());
        assert!(nemesis.broken.lock().insert(member.host), "another fault has {}", member.spec.name);
        let (kind, node) = (kind.name().to_owned(), member.spec.name.clone());
        let target = self.parts.target_of(member).to_string();
        async move {
            tracing::info!("FAULT {kind} {target} {node}");
            fault.await?;
            tracing::info!("MENDED {kind} {node}");
            nemesis.broken.lock().remove(&member.host);
            let undone = Some(nemesis.now());
            let note = FaultNote { kind, target, node, start, applied: start, undone, reorgs: false };
            nemesis.history.lock().push(Item::Fault(note));
            Ok(())
        }
    }
}
