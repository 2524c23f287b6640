//! When a builder shows that it is alive, and when a standby takes over. Only `relief`, `links`, `peers` and `supply` do I/O.

use crate::sequencer::Standing;
use flotilla_protocol::{Epoch, Lease};
use std::time::{Duration, Instant};

mod links;
mod peers;
mod presence;
mod relief;
mod supply;
#[cfg(test)]
mod tests;

pub use peers::Peers;
pub use presence::{Presence, Sign};
pub use relief::Relief;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(60);
/// How long the log must have heard nothing from the builder.
const SILENCE: Duration = Duration::from_millis(400);
/// The same if this standby finds it [silent](Sign::Silent) too. The log's count reaches a standby up to 100 ms late.
const SECONDED_SILENCE: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// The same if the lease has this node's own name. That may still be another process with its key.
const OWN_SILENCE: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);
/// Each further standby waits this much longer, so that they seldom race. The log settles a race anyway.
const STAGGER: Duration = Duration::from_millis(100);
/// A builder that was fenced for an invalid record lets the others go first.
const DISGRACE: Duration = Duration::from_secs(3);
/// An execution thread that has not come round its loop for this long is wedged.
const WEDGED: Duration = Duration::from_millis(1500);
/// So is a builder whose frames have not come back from the log for this long.
const UNCONFIRMED: Duration = Duration::from_secs(10);

/// Heartbeats come from another thread, so that a long frame costs no lease. This keeps them honest.
pub fn is_healthy(standing: &Standing, now: Instant) -> bool {
    now < standing.stepped + WEDGED && standing.waiting_since.is_none_or(|since| now < since + UNCONFIRMED)
}

pub struct Failover {
    name: String,
    /// All builders, in the order of the cluster's config.
    builders: Vec<String>,
    /// The epoch that began by fencing this builder.
    disgraced_in: Option<Epoch>,
}

impl Failover {
    pub fn new(name: String, builders: Vec<String>) -> Self {
        Self { name, builders, disgraced_in: None }
    }

    /// Takes in builders that were added since the config was written.
    pub fn set_builders(&mut self, builders: Vec<String>) {
        self.builders = builders;
    }

    /// Notes that the log ended `previous` by a fence, which began `epoch`.
    pub fn fenced(&mut self, previous: &Lease, epoch: Epoch) {
        let was_this = previous.holder.as_ref() == Some(&self.name) && self.builders.len() > 1;
        self.disgraced_in = was_this.then_some(epoch);
    }

    /// The epoch to succeed, if it is time to. `silence` is as the log's leader measures it, and is `None`
    /// while there is no leader. So neither an election nor this node's own pause looks like a dead builder.
    pub fn epoch_to_succeed(
        &self,
        standing: &Standing,
        silence: Option<Duration>,
        sign: Option<Sign>,
        now: Instant,
    ) -> Option<Epoch> {
        let lease = standing.lease.as_ref().filter(|_| !standing.building && is_healthy(standing, now))?;
        let standbys = self.builders.iter().filter(|name| lease.holder.as_ref() != Some(name));
        let stagger = STAGGER * standbys.take_while(|name| **name != self.name).count() as u32;
        let patience = match (&lease.holder, sign) {
            (Some(holder), _) if *holder == self.name => OWN_SILENCE,
            (Some(_), None) => SILENCE + stagger,
            (Some(_), Some(Sign::Silent)) => SECONDED_SILENCE + stagger,
            (None, _) if self.disgraced_in == Some(lease.epoch) => DISGRACE,
            (None, _) | (Some(_), Some(Sign::Gone)) => stagger,
        };
        (silence? >= patience).then_some(lease.epoch)
    }
}
