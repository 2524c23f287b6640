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
/// With this many keys outstanding the shards are the bottleneck, and new misses are refused.
pub const MAX_KEYS: usize = 1 << 18;

struct Wanted {
    since: Instant,
    waiters: SmallVec<[Ticket; 1]>,
}

#[derive(Default)]
pub struct ColdKeys {
    wanted: HashMap<ChainKey, Wanted>,
    unsent: Vec<ChainKey>,
    next_batch: Option<Instant>,
    given_up: HashMap<Chain, Instant>,
}

impl ColdKeys {
    pub fn len(&self) -> usize {
        self.wanted.len()
    }

    pub fn is_full(&self) -> bool {
        self.wanted.len() >= MAX_KEYS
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
        self.wanted.remove(key).into_iter().flat_map(|wanted| wanted.waiters)
    }

    /// Asks for keys again. Returns those who waited for a key that it gives up on.
    pub fn retry(&mut self, keys: Vec<ChainKey>, now: Instant) -> Vec<Ticket> {
        let mut disappointed = Vec::new();
        for key in keys {
            let Some(wanted) = self.wanted.get(&key) else { continue };
            let is_outage = self.given_up.get(&key.0).is_some_and(|last| now < *last + OUTAGE);
            if !is_outage && now < wanted.since + GIVE_UP {
                self.unsent.push(key);
            } else {
                self.given_up.insert(key.0, now);
                disappointed.extend(self.arrived(&key));
            }
        }
        disappointed
    }

    /// Forgets the waiters, whose pool is gone.
    pub fn clear_waiters(&mut self) {
        self.wanted.values_mut().for_each(|wanted| wanted.waiters.clear());
    }
}
