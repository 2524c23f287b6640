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
const DEAD_AND_OLD: &str = "one voter dead and one old";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum Finale {
    /// A minority of the voters dies, and the processes of some or all of the others crash.
    BareQuorum,
    /// All lose power. One voter of five and a chain node stay dead, and another voter's disk is old or empty.
    Casualties,
    /// All start from backups, but for one that comes late. The log must wait until the newest disks are back.
    Backups,
}

pub fn marks() -> impl Iterator<Item = String> {
    Finale::value_variants().iter().map(|finale| format!("{finale:?}")).chain([DEAD_AND_OLD.into()])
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
        }
    }

    fn short_while(&self) -> Duration {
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
        let mut dead = Vec::from_iter(voters.drain(..nemesis.world.minority - 1));
        if !dead.is_empty() {
            oracle::mark(DEAD_AND_OLD);
        }
        dead.push(nemesis.pick(&Vec::from_iter(nemesis.with_role(Role::Chain))));
        let (members, old, empty) = (&nemesis.world.members, voters[0].host, Image::default());
        let image = &images[members.iter().position(|member| member.host == old).expect("it is one")];
        let cut = async |member: &Member| {
            if member.host == old {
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
        let refusal = async {
            if timeout(2 * LISTENING, nemesis.service()).await.is_ok() {
                run::abort("served-from-backups", format!("{} had seen more", witness.spec.name));
            }
        };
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
        try_join_all(faults).await.map(drop)
    }

    /// The `dead` lose power, and come back only once the others have had their `fault` and the log serves.
    async fn resume_without(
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

    fn voters(&self) -> Vec<&'a Member> {
        self.holders_first().into_iter().filter(|member| member.spec.voter).collect()
    }
}
