//! Relieves a builder that is alive, but [does far worse](flotilla_net::health) than a standby would.
//!
//! Its heartbeats still reach the log, so nobody else would notice. Builders compare their delays through the log's
//! leader, which any that can build reaches. Load and redos count only if they want cores that a standby could get.

use super::{is_healthy, links::Links, supply::Supply};
use crate::{follow::take_over, sequencer::Standing};
use flotilla_log::LogClient;
use flotilla_net::{
    Node,
    health::{Contest, Delays, Need, Stalls, UNSERVED},
};
use flotilla_protocol::{Placement, cluster::Role};
use flotilla_view::Shards;
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::watch, time::sleep};

const COMPARE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Long enough for a standby to find that it has the same trouble.
const PATIENCE: Duration = Duration::from_millis(600);

/// The log is slow to reach only if this many round trips in a row were, so that no election or pause counts.
const SLOW_TRIPS: usize = 4;
const LOG: Need = Need::Any(Role::Log);

pub struct Relief {
    pub node: Node,
    pub log: LogClient,
    pub shards: Shards,
    pub placement: watch::Receiver<Arc<Placement>>,
    pub standing: watch::Receiver<Standing>,
}

impl Relief {
    pub async fn watch(self) -> Infallible {
        let (stalls, supply) = (Stalls::default(), Supply::default());
        tokio::select! {
            biased;
            never = stalls.measure() => never,
            never = supply.measure() => never,
            never = self.compare(&stalls, &supply) => never,
            never = self.node.ready.on_stop(self.relieved()) => never,
        }
    }

    async fn relieved(&self) {
        _ = self.standing.clone().wait_for(|standing| !standing.building || !self.has_rival()).await;
    }

    fn has_rival(&self) -> bool {
        self.node.net.roster.with_role(Role::Builder).iter().any(|other| other.name != self.node.spec.name)
    }

    async fn compare(&self, stalls: &Stalls, supply: &Supply) -> Infallible {
        let (mut links, mut contest) =
            (Links::new(self.node.clone(), self.shards.clone()), Contest::new(PATIENCE));
        let (mut to_log, mut next_probes) = ([Duration::ZERO; SLOW_TRIPS], Instant::now());
        let (mut while_building, mut holder, mut epoch) = (None::<Delays>, Delays::default(), 0);
        loop {
            sleep(COMPARE_INTERVAL).await;
            let standing = self.standing.borrow().clone();
            // A holder that is being removed has left the roster, and still needs relieving.
            let is_contested = !standing.building || self.has_rival();
            let Some(lease) = standing.lease.as_ref().filter(|_| is_contested) else { continue };
            let (gateways, placement) =
                (self.node.net.roster.with_role(Role::Gateway), self.placement.borrow().clone());
            // A link that is full is as slow towards the log. That counts once, and never as a cut.
            let mut own = links.late(&gateways, &placement.holders, to_log[0]);
            own.0.insert(LOG, to_log.into_iter().fold(UNSERVED / 2, Ord::min));
            own.0.insert(Need::Processor, stalls.delay());
            own.0.extend(self.node.ready.lifetime());

            let asked = Instant::now();
            let is_same_epoch = std::mem::replace(&mut epoch, lease.epoch) == lease.epoch;
            match self.log.compare_builders(epoch, own.clone(), supply.cores()).await {
                Ok(Some(delays)) => holder = delays,
                // Over a slow link, each report expires before the next comes.
                _ => holder.0.retain(|need, _| is_same_epoch && *need == LOG),
            }
            let now = Instant::now();
            to_log.rotate_right(1);
            to_log[0] = now - asked;
            // A builder that is stopping still serves, and better than a cold one would.
            if !standing.is_warm {
                holder.0.remove(&Need::Lifetime);
            }
            if now >= next_probes || !holder.late().0.is_empty() {
                links.probe(&gateways, &placement.holders, &own.0.keys().chain(holder.0.keys()).collect());
                next_probes = now + PROBE_INTERVAL;
            }

            if lease.holder.as_ref() == Some(&self.node.spec.name) {
                while_building = Some(own);
                continue;
            }
            while_building.take().into_iter().for_each(|delays| contest.give_way(&delays));
            if contest
                .is_lost(is_healthy(&standing, now) && holder.is_beaten_by(&own, contest.record().as_slice()))
            {
                tracing::warn!(builder = lease.holder, late = ?holder.late().0, "relieving the builder");
                take_over(self.log.clone(), lease.epoch, self.standing.clone()).await;
            }
        }
    }
}
