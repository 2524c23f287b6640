//! What a builder knows of the others at first hand. No I/O.
//!
//! It only ever shortens a takeover. The log decides who builds, so a false alarm costs a moment and no answer.
//! `journal/quick-takeovers.md` has the gaps that were measured.

use foldhash::HashMap;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// A builder is silent after this long, and after so many times the longest gap that it has lately come back from.
const LEAST_SILENCE: Duration = Duration::from_millis(220);
const GAP_MARGIN: u32 = 3;
/// Gaps are remembered for one or two of these.
const GENERATION: Duration = Duration::from_secs(30);
/// Gaps say little until it has been heard, and has held its epoch, for this long.
const SETTLING: Duration = Duration::from_secs(3);
/// A builder that the log still hears after this long is only cut off from this one.
const SIGN_LIFE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// For far longer than its machine's noise explains.
    Silent,
    /// Its connection has closed, and nothing listens on its port.
    Gone,
}

/// By name. Clones share it.
#[derive(Clone, Default)]
pub struct Presence(Arc<Mutex<HashMap<Arc<str>, Heard>>>);

struct Heard {
    first: Instant,
    last: Instant,
    /// Of the newest generation, which began then, and of the one before.
    longest_gaps: (Instant, [Duration; 2]),
    is_closed: bool,
    is_refused: bool,
}

impl Heard {
    fn at(now: Instant) -> Self {
        Self {
            first: now,
            last: now,
            longest_gaps: (now, Default::default()),
            is_closed: false,
            is_refused: false,
        }
    }
}

impl Presence {
    pub fn heard(&self, builder: &Arc<str>, now: Instant) {
        let mut all = self.0.lock();
        let heard = all.entry(builder.clone()).or_insert(Heard::at(now));
        if heard.is_closed {
            *heard = Heard::at(now);
        }
        let (began, gaps) = &mut heard.longest_gaps;
        if now >= *began + GENERATION {
            (*began, *gaps) = (now, [Duration::ZERO, gaps[0]]);
        }
        gaps[0] = gaps[0].max(now.saturating_duration_since(heard.last));
        (heard.last, heard.is_refused) = (now, false);
    }

    /// Its connection to this builder has ended, and all that it sent has been read.
    pub fn closed(&self, builder: &str) {
        self.0.lock().get_mut(builder).into_iter().for_each(|heard| heard.is_closed = true);
    }

    /// Its machine has refused a connection.
    pub fn refused(&self, builder: &str) {
        self.0.lock().get_mut(builder).into_iter().for_each(|heard| heard.is_refused = true);
    }

    /// Of the failure of a builder that has held the epoch `since` then. A link that was cut earlier gives none, so
    /// builders that cannot reach each other do not take turns.
    pub fn sign(&self, holder: &str, since: Instant, now: Instant) -> Option<Sign> {
        let all = self.0.lock();
        let heard = all.get(holder).filter(|heard| heard.last > since && now < heard.last + SIGN_LIFE)?;
        if heard.is_closed && heard.is_refused {
            return Some(Sign::Gone);
        }
        let [newer, older] = heard.longest_gaps.1;
        let patience = LEAST_SILENCE.max(GAP_MARGIN * newer.max(older));
        (heard.last >= since.max(heard.first) + SETTLING && now >= heard.last + patience)
            .then_some(Sign::Silent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    struct Watch {
        presence: Presence,
        since: Instant,
        now: Instant,
    }

    impl Watch {
        fn new() -> Self {
            let now = Instant::now();
            Self { presence: Presence::default(), since: now, now }
        }

        fn pulses(&mut self, count: u32, gap: Duration) {
            for _ in 0..count {
                self.now += gap;
                self.presence.heard(&"b".into(), self.now);
            }
        }

        fn sign(&self, after: Duration) -> Option<Sign> {
            self.presence.sign("b", self.since, self.now + after)
        }

        fn patience(&self) -> Option<Duration> {
            (0..2_000).map(ms).find(|after| self.sign(*after) == Some(Sign::Silent))
        }
    }

    #[test]
    fn silence_counts_sooner_on_a_quiet_machine_and_not_at_all_in_a_new_epoch() {
        let mut watch = Watch::new();
        watch.pulses(100, ms(20));
        assert_eq!(watch.patience(), None);
        watch.pulses(100, ms(20));
        assert_eq!(watch.patience(), Some(LEAST_SILENCE));
        assert_eq!(watch.sign(SIGN_LIFE), None);

        watch.pulses(1, ms(120));
        watch.pulses(1_500, ms(20));
        assert_eq!(watch.patience(), Some(ms(360)));
        watch.pulses(1_500, ms(20));
        assert_eq!(watch.patience(), Some(LEAST_SILENCE));

        watch.since = watch.now;
        watch.pulses(100, ms(20));
        assert_eq!(watch.patience(), None);
    }

    #[test]
    fn a_builder_is_gone_only_if_its_connection_has_closed_and_its_port_refuses() {
        let mut watch = Watch::new();
        watch.pulses(2, ms(20));
        // Its last notices may be unread.
        watch.presence.refused("b");
        assert_eq!(watch.sign(ms(1)), None);
        watch.pulses(1, ms(20));
        // Only that connection may have been reset.
        watch.presence.closed("b");
        assert_eq!(watch.sign(ms(1)), None);
        watch.presence.refused("b");
        assert_eq!(watch.sign(ms(1)), Some(Sign::Gone));

        // It has taken an epoch since, behind a firewall.
        assert_eq!(watch.presence.sign("b", watch.now + ms(1), watch.now + ms(2)), None);
        watch.pulses(1, ms(20));
        assert_eq!(watch.sign(ms(1)), None);
    }
}
