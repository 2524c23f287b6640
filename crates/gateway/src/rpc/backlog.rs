//! What one WebSocket has yet to write. No I/O.
//!
//! Errors go first, so a refusal never waits behind anything large. Sends' receipts come next, and a link
//! that cannot carry them has its own sends refused. They hold no place in a window, which other clients share.
//! The rest have the room that is left, and a quarter of the bytes at least. So reads cannot get sends refused.

use crate::limits;
use flotilla_lanes::{Drain, Tuning};
use std::{collections::VecDeque, time::Instant};

/// While both wait, this many bytes of receipts are written for each byte of the rest.
const RECEIPTS_WEIGHT: isize = 3;

/// Messages of one kind keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Error,
    Receipt,
    Other,
}

pub struct Backlog<T> {
    /// Each with its size.
    errors: VecDeque<(usize, T)>,
    receipts: VecDeque<(usize, T)>,
    drain: Drain,
    tuning: Tuning,
    others: VecDeque<(usize, T)>,
    bytes: usize,
    receipt_bytes: usize,
    /// How far receipts are ahead of their share, in bytes.
    lead: isize,
}

impl<T> Backlog<T> {
    pub fn new() -> Self {
        let (errors, receipts, others, drain, tuning) = Default::default();
        Self { errors, receipts, others, drain, tuning, bytes: 0, receipt_bytes: 0, lead: 0 }
    }

    pub fn push(&mut self, message: T, bytes: usize, kind: Kind) {
        self.bytes += bytes;
        match kind {
            Kind::Error => self.errors.push_back((bytes, message)),
            Kind::Other => self.others.push_back((bytes, message)),
            Kind::Receipt => {
                self.receipt_bytes += bytes;
                self.receipts.push_back((bytes, message));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.errors.is_empty() && self.receipts.is_empty() && self.others.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= limits::BACKLOG_BYTES
    }

    /// Whether new sends may add their receipts. They stop well before it is full, which leaves room to say so.
    pub fn takes_sends(&self) -> bool {
        self.drain.wait(self.receipts.len(), &self.tuning) <= self.tuning.calm.overload
            && self.receipt_bytes < limits::BACKLOG_BYTES / 2
    }

    /// Hands messages to `write` for as long as it says that it has room for another.
    pub fn serve(&mut self, now: Instant, mut write: impl FnMut(T) -> bool) {
        let mut write = |(bytes, message)| {
            self.bytes -= bytes;
            write(message)
        };
        let mut has_room = std::iter::from_fn(|| self.errors.pop_front()).all(&mut write);
        while has_room
            && self.lead > 0
            && let Some(other) = self.others.pop_front()
        {
            self.lead -= RECEIPTS_WEIGHT * other.0 as isize;
            has_room = write(other);
        }
        let before = self.receipts.len();
        while has_room && let Some(receipt) = self.receipts.pop_front() {
            self.receipt_bytes -= receipt.0;
            self.lead = if self.others.is_empty() { 0 } else { self.lead + receipt.0 as isize };
            has_room = write(receipt);
        }
        self.drain.end_turn(before - self.receipts.len(), self.receipts.len(), &self.tuning, now);
        if has_room {
            self.lead = 0;
            std::iter::from_fn(|| self.others.pop_front()).all(write);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    fn take(backlog: &mut Backlog<u32>, most: usize) -> Vec<u32> {
        take_at(backlog, most, Instant::now())
    }

    fn take_at(backlog: &mut Backlog<u32>, most: usize, now: Instant) -> Vec<u32> {
        let mut taken = Vec::new();
        backlog.serve(now, |message| {
            taken.push(message);
            taken.len() < most
        });
        taken
    }

    #[test]
    fn errors_overtake_and_each_kind_keeps_its_order() {
        let mut backlog = Backlog::new();
        let kind = |message| if message % 3 == 0 { Kind::Error } else { Kind::Receipt };
        (1..=6).for_each(|message| backlog.push(message, limits::BACKLOG_BYTES / 5, kind(message)));
        assert!(backlog.is_full());
        assert_eq!(take(&mut backlog, 3), [3, 6, 1]);
        assert!(!backlog.is_full() && !backlog.takes_sends());
        assert_eq!(take(&mut backlog, 9), [2, 4, 5]);
        assert!(backlog.is_empty() && backlog.takes_sends());
    }

    #[test]
    fn reads_have_a_quarter_of_a_full_link_and_get_no_send_refused() {
        let mut backlog = Backlog::new();
        (0..40_000).for_each(|_| backlog.push(1, 1_000, Kind::Other));
        (0..10_000).for_each(|_| backlog.push(0, 1_000, Kind::Receipt));
        let now = Instant::now();
        let reads: u32 = (0..400).flat_map(|_| take_at(&mut backlog, 10, now)).sum();
        assert!((990..=1_010).contains(&reads), "{reads}");
        assert!(backlog.takes_sends());
    }

    /// Runs a link that writes 10 a millisecond for 5 s. Returns how many sends were refused, and the last wait in ms.
    fn run(held: usize, per_ms: usize) -> (usize, u32) {
        let (mut backlog, start, mut refused, mut wait) = (Backlog::new(), Instant::now(), 0, 0);
        (0..held).for_each(|_| backlog.push(0, 1_000, Kind::Receipt));
        for ms in 0..5_000 {
            match backlog.takes_sends() {
                true => (0..per_ms).for_each(|_| backlog.push(ms, 1_000, Kind::Receipt)),
                false => refused += per_ms,
            }
            wait = take_at(&mut backlog, 10, start + Duration::from_millis(ms.into()))
                .last()
                .map_or(wait, |queued| ms - queued);
        }
        (refused, wait)
    }

    #[test]
    fn a_slow_link_refuses_its_excess_but_not_a_short_backlog() {
        let (refused, wait) = run(0, 30);
        assert!((90_000..=100_000).contains(&refused) && wait < 320, "{refused} refused, {wait} ms");
        assert_eq!(run(2_500, 5), (0, 0));
    }
}
