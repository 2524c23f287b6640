//! Whom the leader has heard from. None of this is replicated, and a new leader gives everyone a fresh start.

use super::{attendance::Attendance, leases::Leases};
use flotilla_log::messages::Report;
use flotilla_net::health::{Cores, Delays, Need, UNSERVED};
use flotilla_protocol::{Epoch, Slot};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::Instant;

/// Long enough that a quick restart does not set off a round of repairs.
pub(super) const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// A builder's delays count for this long, which is less than a standby's patience.
const DELAYS_TIMEOUT: Duration = Duration::from_millis(500);

/// A live builder was already waiting for the election to end, so it needs less time than usual to be heard.
const SILENCE_AT_ELECTION: Duration = Duration::from_millis(200);

pub(super) struct Presence {
    pub term: u64,
    pub attendance: Attendance,
    /// Since when this voter has led without a break.
    since: Instant,
    builder: (Epoch, Instant),
    pub leases: Leases,
    /// Each one's last report, and when that came.
    stores: BTreeMap<Arc<str>, (Instant, Report)>,
    builder_delays: Option<(Epoch, Instant, Delays, Option<Cores>)>,
}

impl Presence {
    pub fn new(term: u64, epoch: Epoch, just_elected: bool, leases: Leases, attendance: Attendance) -> Self {
        let now = Instant::now();
        let heard = now.checked_sub(SILENCE_AT_ELECTION).filter(|_| just_elected).unwrap_or(now);
        Self {
            term,
            attendance,
            since: now,
            builder: (epoch, heard),
            leases,
            stores: BTreeMap::new(),
            builder_delays: None,
        }
    }

    pub fn hear_builder_delays(&mut self, epoch: Epoch, delays: Delays, cores: Option<Cores>) {
        self.builder_delays = Some((epoch, Instant::now(), delays, cores));
    }

    /// As they compare with a `rival`'s cores. A lack of those weighs less than a need that is not met at all.
    pub fn builder_delays(&self, epoch: Epoch, rival: Option<Cores>) -> Option<Delays> {
        let (of, heard, mut delays, cores) = self.builder_delays.clone()?;
        if cores.zip(rival).is_some_and(|(cores, rival)| cores.is_beaten_by(&rival)) {
            delays.0.insert(Need::Processor, UNSERVED / 2);
        }
        (of == epoch && heard.elapsed() < DELAYS_TIMEOUT).then_some(delays)
    }

    pub fn hear_builder(&mut self, epoch: Epoch) {
        self.builder = (epoch, Instant::now());
    }

    /// Counts only up to `acked`, when a quorum last followed this leader, so its own stalls are not silence.
    pub fn builder_silence(&mut self, epoch: Epoch, acked: Instant) -> Duration {
        if epoch > self.builder.0 {
            self.hear_builder(epoch);
        }
        acked.saturating_duration_since(self.builder.1)
    }

    pub fn hear_store(&mut self, name: Arc<str>, report: &Report) {
        self.stores.insert(name, (Instant::now(), report.clone()));
    }

    pub fn audited(&self, name: &str) -> Slot {
        self.stores.get(name).map_or(0, |(_, report)| report.audited)
    }

    pub fn is_full(&self, name: &str) -> bool {
        self.stores.get(name).is_some_and(|(_, report)| report.is_full)
    }

    /// Whether it is alive, and whether it has room.
    pub fn store(&self, name: &str) -> (bool, bool) {
        let (heard, has_room) =
            self.stores.get(name).map_or((self.since, true), |(at, it)| (*at, it.has_room));
        (heard.elapsed() < STORE_TIMEOUT, has_room)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_builder_that_lacks_cores_loses_only_to_a_standby_that_has_them() {
        let second = Duration::from_secs(1);
        let mut presence = Presence::new(1, 1, false, Leases::new(second, &[]), Attendance::new(second));
        let cores = |count, lacking| Cores { least: count, most: count, allowed: 8.0, hoped: 8.0, lacking };
        presence.hear_builder_delays(1, Delays::default(), Some(cores(3.0, 5.0)));
        let loses = |rival| presence.builder_delays(1, rival).unwrap().is_beaten_by(&Delays::default(), &[]);
        assert_eq!([Some(cores(8.0, 0.0)), Some(cores(4.0, 0.0)), None].map(loses), [true, false, false]);
    }
}
