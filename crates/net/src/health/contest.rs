//! When the holder of a job gives way to a rival. No I/O.

use flotilla_protocol::{Shard, cluster::Role};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// The delay of a need that is not met at all. No delay counts for more.
pub const UNSERVED: Duration = Duration::from_secs(5);
/// A round trip or a sync of up to this is never a reason to give way.
pub const TOLERANCE: Duration = Duration::from_millis(300);
/// A delay is far worse than another if it is this many times as long, plus its need's tolerance.
const FACTOR: u32 = 3;
/// A node that gave way is judged for this long by how it did in the job.
const MEMORY: Duration = Duration::from_secs(30);
/// Comparisons that are further apart than this show nothing about the time between them.
const LONGEST_GAP: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    Processor,
    Disk,
    /// A majority of the voters.
    Quorum,
    /// Room for frames, on its own disk and on most voters that reach it.
    Stores,
    /// Any one node of the role.
    Any(Role),
    Builder(String),
    /// Any one of its holders.
    Shard(Shard),
    /// A node that is not about to stop, or to be removed.
    Lifetime,
    /// Getting the job's work done, whatever holds that up. Release 0.6.0 cannot read it, so no message has it.
    Progress,
}

impl Need {
    fn tolerance(&self) -> Duration {
        match self {
            Self::Processor => TOLERANCE / 6,
            Self::Quorum => TOLERANCE / 2,
            _ => TOLERANCE,
        }
    }

    fn is_far_worse(&self, delay: Duration, than: Duration) -> bool {
        delay.min(UNSERVED) > than.min(UNSERVED) * FACTOR + self.tolerance()
    }

    /// With no quorum nothing works, and with no gateway no transaction does.
    fn cost(&self, delay: Duration) -> Duration {
        match self {
            _ if delay < UNSERVED => delay,
            Self::Quorum => UNSERVED * (1 << 24),
            Self::Lifetime => UNSERVED * (1 << 20),
            Self::Any(Role::Gateway) => UNSERVED * (1 << 16),
            _ => UNSERVED,
        }
    }
}

/// How long one node takes to meet each need. One that is not listed takes no time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delays(pub BTreeMap<Need, Duration>);

impl Delays {
    /// Each need's least delay among the nodes that can meet it.
    pub fn nearest(offers: impl Iterator<Item = (Need, Duration)>) -> Self {
        let mut delays = Self::default();
        for (need, delay) in offers {
            delays.0.entry(need).and_modify(|least| *least = delay.min(*least)).or_insert(delay);
        }
        delays
    }

    pub fn of(&self, need: &Need) -> Duration {
        self.0.get(need).copied().unwrap_or_default()
    }

    /// Those that are over their tolerance.
    pub fn late(&self) -> Self {
        Self(self.0.clone().into_iter().filter(|(need, delay)| *delay > need.tolerance()).collect())
    }

    /// Whether `rival` has a quorum, and meets a need that this node does not and that the network cannot do without.
    pub fn needs_a_turn_of(&self, rival: &Self) -> bool {
        let mut unmet =
            self.0.iter().filter(|(need, delay)| **delay >= UNSERVED && !matches!(need, Need::Builder(_)));
        rival.of(&Need::Quorum) < UNSERVED && unmet.any(|(need, _)| rival.of(need) <= need.tolerance())
    }

    /// Whether `rival` would gain over twice what it would lose. Two nodes never each beat the other.
    ///
    /// `records` are the delays of nodes that lately gave way. What slowed them in the job would slow any holder.
    pub fn is_beaten_by(&self, rival: &Self, records: &[Self]) -> bool {
        let gain = self.0.iter().filter_map(|(need, &own)| {
            let records =
                records.iter().map(|record| record.of(need)).filter(|then| own.max(*then) < UNSERVED);
            let other = records.fold(rival.of(need), Ord::max);
            (other <= need.tolerance() && need.is_far_worse(own, other)).then(|| need.cost(own) - other)
        });
        let loss = rival.0.iter().filter(|(need, other)| need.is_far_worse(**other, self.of(need)));
        gain.sum::<Duration>()
            > 2 * loss.map(|(need, other)| need.cost(*other) - self.of(need)).sum::<Duration>()
    }
}

/// One node's part in deciding who does a job.
pub struct Contest {
    patience: Duration,
    /// The first and the last of an unbroken run of comparisons that the holder lost.
    losing: Option<(Instant, Instant)>,
    gave_way: Option<(Instant, Delays)>,
}

impl Contest {
    pub fn new(patience: Duration) -> Self {
        Self { patience, losing: None, gave_way: None }
    }

    /// Notes one comparison. True once the holder has lost all of them for the whole patience, which then starts again.
    pub fn is_lost(&mut self, is_beaten: bool) -> bool {
        let now = Instant::now();
        let since =
            self.losing.filter(|(_, last)| now - *last <= LONGEST_GAP).map_or(now, |(first, _)| first);
        let is_lost = is_beaten && now - since >= self.patience;
        self.losing = (is_beaten && !is_lost).then_some((since, now));
        is_lost
    }

    /// Notes that this node has left the job with these delays.
    pub fn give_way(&mut self, delays: &Delays) {
        self.gave_way = Some((Instant::now(), delays.late()));
    }

    /// How this node did in the job, if it left that lately.
    pub fn record(&self) -> Option<Delays> {
        self.gave_way.as_ref().filter(|(at, _)| at.elapsed() < MEMORY).map(|(_, delays)| delays.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::{Need::*, *};
    use flotilla_protocol::Chain;

    const GATEWAY: Need = Any(Role::Gateway);
    const NEVER: u64 = UNSERVED.as_millis() as u64;

    fn delays(millis: &[(Need, u64)]) -> Delays {
        Delays(millis.iter().map(|(need, millis)| (need.clone(), Duration::from_millis(*millis))).collect())
    }

    fn shard(chain: u8) -> Need {
        Shard(flotilla_protocol::Shard::of_block(Chain::new(chain).unwrap(), 0, 1))
    }

    #[test]
    fn only_a_rival_that_does_far_better_on_the_whole_wins_and_it_never_loses_in_turn() {
        for (own, rival, wins) in [
            (vec![(Processor, 190)], vec![(Processor, 5)], true),
            (vec![(Processor, 190)], vec![(Processor, 60)], false),
            (vec![(GATEWAY, 290)], vec![], false),
            (vec![(GATEWAY, NEVER)], vec![(GATEWAY, 900)], false),
            (vec![(GATEWAY, NEVER), (shard(1), NEVER)], vec![(shard(1), NEVER), (shard(2), NEVER)], true),
            (vec![(shard(1), NEVER)], vec![(shard(2), NEVER)], false),
            (vec![(shard(1), NEVER)], vec![(Quorum, 190)], true),
            (vec![(Quorum, NEVER)], vec![(GATEWAY, NEVER)], true),
        ] {
            let (own, rival) = (delays(&own), delays(&rival));
            assert_eq!(own.is_beaten_by(&rival, &[]), wins, "{own:?} against {rival:?}");
            assert!(!rival.is_beaten_by(&own, &[]), "{rival:?} against {own:?}");
        }
    }

    #[test]
    fn slowness_that_came_with_the_job_is_excused_and_a_cut_is_not() {
        let (slow, cut) = (delays(&[(GATEWAY, 700)]), delays(&[(GATEWAY, NEVER)]));
        let loses =
            |own: &Delays, record: &Delays| own.is_beaten_by(&delays(&[]), std::slice::from_ref(record));
        assert!(!loses(&slow, &slow));
        assert!(loses(&cut, &slow) && loses(&cut, &cut) && loses(&slow, &cut));
    }

    #[tokio::test(start_paused = true)]
    async fn it_takes_an_unbroken_run_of_defeats() {
        let (mut contest, mut outcomes) = (Contest::new(Duration::from_millis(600)), Vec::new());
        for (wait, is_beaten) in
            [(0, true), (500, false), (500, true), (2000, true), (600, true), (100, true)]
        {
            tokio::time::advance(Duration::from_millis(wait)).await;
            outcomes.push(contest.is_lost(is_beaten));
        }
        assert_eq!(outcomes, [false, false, false, false, true, false]);
    }
}
