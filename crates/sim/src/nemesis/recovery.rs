//! [Finales](super::Finale) in which an operator follows the manual, while some receipts are only in voters' tails.

use super::{
    super::{
        os::{self, Image, Restore},
        run,
        world::Member,
    },
    Kind, LONGEST_FAULT, POLL,
    ambush::Scene,
};
use anyhow::{Result, anyhow};
use flotilla_protocol::cluster::Role;
use futures::{
    FutureExt,
    future::{try_join, try_join_all},
};
use std::time::Duration;
use tokio::time::sleep;

/// Less than it takes the other voters to elect a leader.
const LEADERLESS: Duration = Duration::from_millis(250);
/// Voters that have started have met by then, and are still listening.
const MEETING: Duration = Duration::from_millis(800);

impl<'a> Scene<'_, 'a> {
    fn is_leader(&self, member: &Member) -> bool {
        self.parts.leader.as_ref() == Some(&member.spec.name)
    }

    fn followers(&self) -> Vec<&'a Member> {
        self.voters().into_iter().filter(|it| !self.is_leader(it)).collect()
    }

    /// The leader loses power at once, and the others a moment later. Their fault begins then.
    async fn strand_receipts(
        &self,
        members: impl Iterator<Item = &'a Member>,
        fault: impl AsyncFn(&'a Member) -> Result<()>,
    ) -> Result<()> {
        let fault = &fault;
        let faults = members.map(|member| {
            self.noted(Kind::PowerLoss, member, async move {
                if self.is_leader(member) {
                    member.cut_power();
                }
                sleep(LEADERLESS).await;
                member.cut_power();
                fault(member).await
            })
        });
        try_join_all(faults).await.map(drop)
    }

    pub(super) async fn put_disks_back(&self) -> Result<()> {
        let (nemesis, holders) = (self.nemesis, self.followers());
        let refused = nemesis.refusal("served-without-disks", "most were empty".into()).shared();
        let fault = async |member: &Member| {
            if holders.iter().all(|it| it.host != member.host) {
                return nemesis.hit(Kind::PowerLoss, member, Duration::ZERO).await;
            }
            let own = member.host.take_image()?;
            nemesis.replace_disk(member, &Image::default(), Restore::Copy, Duration::ZERO).await?;
            refused.clone().await;
            nemesis.replace_disk(member, &own, Restore::Rollback, POLL).await?;
            if member.host == holders[0].host {
                sleep(MEETING).await;
                nemesis.hit(Kind::PowerLoss, member, LONGEST_FAULT).await?;
            }
            Ok(())
        };
        self.strand_receipts(nemesis.world.members.iter(), fault).await
    }

    pub(super) async fn go_back_before_witnesses(&self) -> Result<()> {
        let (nemesis, voters) = (self.nemesis, self.voters());
        let images = voters.iter().map(|it| it.host.take_image()).collect::<Result<Vec<_>, _>>()?;
        let refused =
            nemesis.refusal("served-past-a-witness", "gateways had given later receipts".into()).shared();
        let fault = async |member: &Member| {
            let Some(old) = voters.iter().position(|it| it.host == member.host && !self.is_leader(it)) else {
                return nemesis.hit(Kind::PowerLoss, member, Duration::ZERO).await;
            };
            let own = member.host.take_image()?;
            nemesis.replace_disk(member, &images[old], Restore::Rollback, Duration::ZERO).await?;
            refused.clone().await;
            nemesis.replace_disk(member, &own, Restore::Rollback, POLL).await
        };
        self.strand_receipts(voters.iter().copied().chain(nemesis.with_role(Role::Builder)), fault).await
    }

    pub(super) async fn vouch_for_a_holder(&self) -> Result<()> {
        let (nemesis, world, dead) = (self.nemesis, self.nemesis.world, self.followers()[0]);
        let nodes = Vec::from_iter(nemesis.with_role(Role::Log).map(|it| world.net.peer(&it.spec)));
        let vouch = async {
            let (start, name) = (nemesis.now(), dead.spec.name.clone());
            world
                .log
                .vouch(&nodes, &[name].into())
                .await
                .map_err(|it| anyhow!("the vouch failed: {it:?}"))?;
            nemesis.note_new_branch(start).await;
            nemesis.hit(Kind::PowerLoss, dead, Duration::ZERO).await
        };
        let vouch = vouch
            .map(|done| done.unwrap_or_else(|error| run::abort("unfinished", format!("{error:#}"))))
            .shared();
        let fault = async |member: &Member| match member.host == dead.host {
            true => vouch.clone().map(Ok).await,
            false => nemesis.hit(Kind::PowerLoss, member, nemesis.short_while()).await,
        };
        self.strand_receipts(world.members.iter(), fault).await
    }

    pub(super) async fn replace_disks_in_turn(&self) -> Result<()> {
        let (nemesis, voters, followers) = (self.nemesis, self.voters(), self.followers());
        let Some(leader) = voters.iter().find(|it| self.is_leader(it)) else { return Ok(()) };
        let links = Vec::from_iter(nemesis.with_role(Role::Builder).map(|it| (it.host, leader.host)));
        let cut = async {
            os::set_cut(&links, true);
            sleep(LONGEST_FAULT).await;
            os::set_cut(&links, false);
            Ok(())
        };
        let replace = async {
            for member in followers {
                while voters.iter().any(|it| nemesis.world.unready().contains(&&*it.spec.name)) {
                    sleep(POLL / 10).await;
                }
                self.noted(Kind::Wipe, member, nemesis.hit(Kind::Wipe, member, Duration::ZERO)).await?;
            }
            Ok(())
        };
        try_join(self.noted(Kind::PartialPartition, leader, cut), replace).await.map(drop)
    }
}
