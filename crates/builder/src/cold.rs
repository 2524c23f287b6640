//! Keys that are being fetched, and who waits for each. No I/O.

use crate::pool::Ticket;
use flotilla_protocol::Chain;
use flotilla_view::{ChainKey, View};
use foldhash::HashMap;
use smallvec::SmallVec;
use std::time::{Duration, Instant};

/// How long a key is asked for, before the transactions that need it are refused.
const GIVE_UP: Duration = Duration::from_secs(3);
/// For this long after that, the same chain's keys are asked for only once. So in an outage refusals are prompt.
const OUTAGE: Duration = Duration::from_secs(3);
/// Once that has gone on for this long with no key coming, nobody waits for them. A hung node fails a read slowly.
const HOPELESS: Duration = Duration::from_secs(1);
/// With this many keys outstanding the shards are the bottleneck, and new misses are refused.
pub const MAX_KEYS: usize = 1 << 18;

struct Wanted {
    since: Instant,
    waiters: SmallVec<[Ticket; 1]>,
}

struct Outage {
    /// When a key was last given up on.
    last: Instant,
    /// The first time since one came. A chain that has several shards may have lost only some.
    first: Option<Instant>,
}

#[derive(Default)]
pub struct ColdKeys {
    wanted: HashMap<ChainKey, Wanted>,
    unsent: Vec<ChainKey>,
    next_batch: Option<Instant>,
    given_up: HashMap<Chain, Outage>,
}

impl ColdKeys {
    pub fn len(&self) -> usize {
        self.wanted.len()
    }

    pub fn wants_any_from_before(&self, time: Instant) -> bool {
        self.wanted.values().any(|wanted| wanted.since <= time)
    }

    pub fn is_full(&self) -> bool {
        self.wanted.len() >= MAX_KEYS
    }

    fn outage(&self, (chain, _): &ChainKey, now: Instant) -> Option<&Outage> {
        self.given_up.get(chain).filter(|outage| now < outage.last + OUTAGE)
    }

    pub fn is_hopeless(&self, key: &ChainKey, now: Instant) -> bool {
        self.outage(key, now).is_some_and(|it| it.first.is_some_and(|first| it.last >= first + HOPELESS))
    }

    /// Whether there is room for these keys, and hope that they will come.
    pub fn can_wait_for(&self, keys: &[ChainKey], now: Instant) -> bool {
        !self.is_full() && !keys.iter().any(|key| self.is_hopeless(key, now))
    }

    pub fn is_wanted(&self, key: &ChainKey) -> bool {
        self.wanted.contains_key(key)
    }

    pub fn want(&mut self, key: ChainKey, waiter: Option<Ticket>, now: Instant) {
        let wanted = self.wanted.entry(key).or_insert_with(|| {
            self.unsent.push(key);
            Wanted { since: now, waiters: SmallVec::new() }
        });
        wanted.waiters.extend(waiter);
    }

    /// Notes keys that are already on their way, so that they are not asked for twice.
    pub fn requested(&mut self, keys: Vec<ChainKey>, now: Instant) {
        for key in keys {
            self.wanted.entry(key).or_insert_with(|| Wanted { since: now, waiters: SmallVec::new() });
        }
    }

    /// Fetches the keys that the view lacks, leaving half the room for keys that somebody waits for.
    pub fn warm(&mut self, view: &View, keys: impl IntoIterator<Item = ChainKey>, now: Instant) {
        for key @ (chain, _) in keys {
            if !view.contains(chain, &key.1) && self.wanted.len() < MAX_KEYS / 2 {
                self.want(key, None, now);
            }
        }
    }

    /// When [`Self::take_batch`] will have something.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        (!self.unsent.is_empty()).then(|| self.next_batch.unwrap_or(now))
    }

    /// Lets the next batch go at once.
    pub fn hurry(&mut self) {
        self.next_batch = None;
    }

    /// The batch after this one is due `pause` later.
    pub fn take_batch(&mut self, now: Instant, pause: Duration) -> Option<Vec<ChainKey>> {
        self.due(now).filter(|due| *due <= now)?;
        self.next_batch = Some(now + pause);
        Some(std::mem::take(&mut self.unsent))
    }

    /// Notes that a key is in the view, and returns those who waited for it.
    pub fn arrived(&mut self, key: &ChainKey) -> impl Iterator<Item = Ticket> + use<> {
        self.given_up.get_mut(&key.0).into_iter().for_each(|outage| outage.first = None);
        self.wanted.remove(key).into_iter().flat_map(|wanted| wanted.waiters)
    }

    /// Asks for keys again. Returns those who waited for a key that it gives up on.
    pub fn retry(&mut self, keys: Vec<ChainKey>, now: Instant) -> Vec<Ticket> {
        let mut disappointed = Vec::new();
        for key in keys {
            let Some(wanted) = self.wanted.get(&key) else { continue };
            let outage = self.outage(&key, now);
            if outage.is_none() && now < wanted.since + GIVE_UP {
                self.unsent.push(key);
            } else {
                let first = outage.and_then(|outage| outage.first).or(Some(now));
                disappointed.extend(self.arrived(&key));
                self.given_up.insert(key.0, Outage { last: now, first });
            }
        }
        disappointed
    }

    /// Forgets the waiters, whose pool is gone.
    pub fn clear_waiters(&mut self) {
        self.wanted.values_mut().for_each(|wanted| wanted.waiters.clear());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::Address;
    use flotilla_protocol::Key;

    #[test]
    fn an_outage_ends_the_retries_and_then_the_waiting_on_its_own_chain() {
        let (mut cold, start) = (ColdKeys::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let [down, up] = [1, 2].map(|chain| (Chain::new(chain).unwrap(), Key::Account(Address::ZERO)));
        let mut is_retried = |key, seconds| {
            cold.want(key, None, at(seconds));
            cold.retry(vec![key], at(seconds));
            cold.is_wanted(&key)
        };
        assert_eq!([0, 3, 4].map(|seconds| is_retried(down, seconds)), [true, false, false]);
        assert!(is_retried(up, 4));
        assert!(cold.is_hopeless(&down, at(4)) && !cold.is_hopeless(&up, at(4)));
        assert!(!cold.is_hopeless(&down, at(7)));
        _ = cold.arrived(&down);
        assert!(!cold.is_hopeless(&down, at(4)));
    }
}
