//! Faults that stop the log, and then demand that it resumes, or that it does not.
//!
//! One ends a run, once the cluster is well again, since any other fault could change what is promised.

use super::{
    super::{
        invariants,
        oracle::{self, Moment, Sighting},
        os::{Image, Restore},
        run,
        world::Member,
    },
    Kind, Nemesis, POLL,
    ambush::Scene,
};
use anyhow::{Result, anyhow};
use clap::ValueEnum;
use flotilla_load::history::{FaultNote, Item, Micros};
use flotilla_protocol::cluster::Role;
use futures::{
    FutureExt,
    future::{try_join, try_join_all},
};
use rand::RngExt;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// How long the log may take to serve again.
const RESUMPTION: Duration = Duration::from_secs(10);
/// Enough for every node's bookmark to move on.
const BACKUPS_AGE: Duration = Duration::from_secs(2);
/// Longer than voters in doubt listen.
const LISTENING: Duration = Duration::from_millis(2_500);
const LATE_AND_OLD: &str = "one voter late and two old";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum Finale {
    /// A minority of the voters dies, and the processes of some or all of the others crash.
    BareQuorum,
    /// All lose power. A chain node stays dead, and a minority of the voters' disks are old or empty. One voter of five
    /// comes late, and the log must wait for it.
    Casualties,
    /// All start from backups, but for one that comes late. The log must wait until the newest disks are back.
    Backups,
    /// With receipts only in tails, all lose power and their holders start with no disks. Those are then put back, and one
    /// holder dies again.
    PutBack,
    /// With receipts only in tails, their holders go back to just before them. The gateways run on, so the log must wait.
    Witnessed,
    /// With receipts only in tails, all lose power and a holder stays dead. The operator vouches without it.
    Vouched,
    /// The leader is cut off from the builders. The other voters' disks are replaced in turn, whenever all voters are ready.
    Replacements,
}

impl Finale {
    /// The others are the manual's steps, which take long and run only when asked for.
    pub const DRAWN: [Self; 3] = [Self::BareQuorum, Self::Casualties, Self::Backups];
}

pub fn marks() -> impl Iterator<Item = String> {
    Finale::DRAWN.iter().map(|finale| format!("{finale:?}")).chain([LATE_AND_OLD.into()])
}

impl Nemesis<'_> {
    pub(super) async fn end_with(&self, finale: Finale, at: Duration) -> Result<()> {
        sleep_until(self.origin + at).await;
        invariants::recovered(self.world).await.map_err(|lag| anyhow!("before the finale: {lag}"))?;
        let images = self.world.members.iter().map(|member| member.host.take_image());
        let images = images.collect::<Result<Vec<_>, _>>()?;
        sleep(if finale == Finale::Backups { BACKUPS_AGE } else { self.short_while() }).await;
        let moment = self.pick(&[
            Moment::LoneBody,
            Moment::LoneRecord,
            Moment::LoneEntry,
            Moment::Receipt,
            Moment::Receipt,
        ]);
        let parts = self.parts().await;
        let Some(Sighting { copies, .. }) = oracle::wait_for(moment, BACKUPS_AGE).await else {
            return Ok(());
        };
        tracing::info!("FINALE {finale:?} at {moment:?}. {copies}");
        let scene = Scene { nemesis: self, parts, copies, lasting: Duration::ZERO };
        oracle::mark(format!("{finale:?}"));
        match finale {
            Finale::BareQuorum => scene.crash_bare_quorum().await,
            Finale::Casualties => scene.cut_with_casualties(&images).await,
            Finale::Backups => scene.start_from_backups(&images).await,
            Finale::PutBack => scene.put_disks_back().await,
            Finale::Witnessed => scene.go_back_before_witnesses().await,
            Finale::Vouched => scene.vouch_for_a_holder().await,
            Finale::Replacements => scene.replace_disks_in_turn().await,
        }
    }

    /// Fails the run if the log serves within the time that it takes to.
    pub(super) async fn refusal(&self, violation: &'static str, why: String) {
        if timeout(2 * LISTENING, self.service()).await.is_ok() {
            run::abort(violation, why);
        }
    }

    /// Explains the new branch of a log that may have lost receipts. Returns once that serves.
    pub(super) async fn note_new_branch(&self, start: Micros) {
        self.service().await;
        if self.world.log.status().await.is_ok_and(|it| !it.may_have_gone_back()) {
            run::abort("no-new-branch", "the log serves on its old branch".into());
        }
        let (kind, (target, node), applied) = ("new_branch".into(), Default::default(), self.now());
        let note = FaultNote { kind, target, node, start, applied, undone: None, reorgs: true };
        self.history.lock().push(Item::Fault(note));
    }

    pub(super) fn short_while(&self) -> Duration {
        Duration::from_secs_f64(1.5 * self.random.lock().random::<f64>().powi(3))
    }

    /// The fault may come again while the node recovers.
    async fn aftershocks(&self, kind: Kind, member: &Member) -> Result<()> {
        for _ in 0..self.pick(&[0, 0, 1, 2]) {
            sleep(self.short_while()).await;
            self.hit(kind, member, self.short_while() / 4).await?;
        }
        Ok(())
    }
}

impl<'a> Scene<'_, 'a> {
    async fn crash_bare_quorum(&self) -> Result<()> {
        let (nemesis, mut voters) = (self.nemesis, self.voters());
        let dead = Vec::from_iter(voters.drain(..nemesis.world.minority));
        voters.truncate(nemesis.pick(&[1, 2, 3]));
        let crash = async |member| {
            nemesis.hit(Kind::Kill, member, nemesis.short_while()).await?;
            nemesis.aftershocks(Kind::Kill, member).await
        };
        self.resume_without(&dead, (Kind::Kill, &voters), crash).await
    }

    async fn cut_with_casualties(&self, images: &[Image]) -> Result<()> {
        let (nemesis, mut voters) = (self.nemesis, self.voters());
        let late = Vec::from_iter(voters.drain(..nemesis.world.minority - 1).map(|it| it.host));
        if !late.is_empty() {
            oracle::mark(LATE_AND_OLD);
        }
        let dead = [nemesis.pick(&Vec::from_iter(nemesis.with_role(Role::Chain)))];
        let (members, old, empty) =
            (&nemesis.world.members, &voters[..nemesis.world.minority], Image::default());
        let cut = async |member: &Member| {
            if late.contains(&member.host) {
                member.cut_power();
                nemesis.refusal("served-without-a-voter", format!("{} was down", member.spec.name)).await;
                return nemesis.hit(Kind::PowerLoss, member, Duration::ZERO).await;
            } else if old.iter().any(|it| it.host == member.host) {
                let image = &images[members.iter().position(|it| it.host == member.host).expect("it is one")];
                let (image, how) = nemesis.pick(&[
                    (image, Restore::Rollback),
                    (image, Restore::Copy),
                    (&empty, Restore::Copy),
                ]);
                nemesis.replace_disk(member, image, how, nemesis.short_while()).await?;
            } else {
                nemesis.hit(Kind::PowerLoss, member, nemesis.short_while()).await?;
            }
            nemesis.aftershocks(Kind::PowerLoss, member).await
        };
        let others = members.iter().filter(|member| dead.iter().all(|other| other.host != member.host));
        self.resume_without(&dead, (Kind::PowerLoss, &Vec::from_iter(others)), cut).await
    }

    async fn start_from_backups(&self, backups: &[Image]) -> Result<()> {
        let (nemesis, world) = (self.nemesis, self.nemesis.world);
        let witnesses = world.members.iter().filter(|member| member.spec.role != Role::Log);
        let witness = nemesis.pick(&Vec::from_iter(witnesses));
        tracing::info!("BACKUPS for all but {}", witness.spec.name);
        let refusal = nemesis.refusal("served-from-backups", format!("{} had seen more", witness.spec.name));
        let (refused, how) = (&refusal.shared(), nemesis.pick(&[Restore::Copy, Restore::Rollback]));
        let faults = world.members.iter().zip(backups).map(|(member, backup)| {
            self.noted(Kind::OldDisk, member, async move {
                member.cut_power();
                let newest = member.host.take_image()?;
                if member.host == witness.host {
                    sleep(LISTENING).await;
                } else {
                    member.host.restore(backup, Restore::Copy)?;
                }
                world.start(member);
                member.allow_stop();
                refused.clone().await;
                nemesis.replace_disk(member, &newest, how, POLL).await
            })
        });
        let start = nemesis.now();
        try_join_all(faults).await?;
        if matches!(how, Restore::Copy) {
            nemesis.note_new_branch(start).await;
        }
        Ok(())
    }

    /// The `dead` lose power, and come back only once the others have had their `fault` and the log serves.
    pub(super) async fn resume_without(
        &self,
        dead: &[&'a Member],
        (kind, others): (Kind, &[&'a Member]),
        fault: impl AsyncFn(&'a Member) -> Result<()>,
    ) -> Result<()> {
        let nemesis = self.nemesis;
        let resumption = async {
            let faults = try_join_all(others.iter().map(|member| fault(member))).await;
            faults.unwrap_or_else(|error| run::abort("unfinished", format!("{error:#}")));
            let began = Instant::now();
            match timeout(RESUMPTION, nemesis.service()).await {
                Ok(()) => tracing::info!("RESUMED after {:?}", began.elapsed()),
                Err(_) => run::abort("not-resumed", format!("the log did not serve within {RESUMPTION:?}")),
            }
        };
        let resumed = &resumption.shared();
        let deaths = dead.iter().map(|member| {
            self.noted(Kind::PowerLoss, member, async move {
                member.cut_power();
                resumed.clone().await;
                nemesis.hit(Kind::PowerLoss, member, Duration::ZERO).await
            })
        });
        let outages = others.iter().map(|member| self.noted(kind, member, resumed.clone().map(Ok)));
        try_join(try_join_all(deaths), try_join_all(outages)).await.map(drop)
    }

    pub(super) fn voters(&self) -> Vec<&'a Member> {
        self.holders_first().into_iter().filter(|member| member.spec.voter).collect()
    }
}
