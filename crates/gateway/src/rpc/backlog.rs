//! What one WebSocket has yet to write. No I/O.
//!
//! Errors go first, so a refusal never waits behind receipts. The rest keep their order, and are
//! [metered](flotilla_lanes) like any other line: a link that cannot carry its receipts is one more bottleneck.

use crate::limits;
use flotilla_lanes::FairQueue;
use flotilla_protocol::rpc::builder::Lane;
use std::{collections::VecDeque, time::Instant};

const ONLY_LANE: Lane = Lane(0);

pub struct Backlog<T> {
    /// Each with its size.
    errors: VecDeque<(usize, T)>,
    others: FairQueue<(usize, T)>,
    bytes: usize,
}

impl<T> Backlog<T> {
    pub fn new() -> Self {
        Self { errors: VecDeque::new(), others: FairQueue::new(limits::BACKLOG_GRACE), bytes: 0 }
    }

    pub fn push(&mut self, message: T, bytes: usize, is_error: bool) {
        self.bytes += bytes;
        match is_error {
            true => self.errors.push_back((bytes, message)),
            false => self.others.push(ONLY_LANE, 0, (bytes, message)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.errors.is_empty() && self.others.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= limits::BACKLOG_BYTES
    }

    /// Whether new sends may add their receipts. They stop well before it is full, which leaves room to say so.
    pub fn takes_sends(&mut self, now: Instant) -> bool {
        self.others.admits(ONLY_LANE, usize::MAX, now) && self.bytes < limits::BACKLOG_BYTES / 2
    }

    /// Hands messages to `write` for as long as it says that it has room for another.
    pub fn serve(&mut self, mut write: impl FnMut(T) -> bool) {
        let mut write = |(bytes, message)| {
            self.bytes -= bytes;
            write(message)
        };
        if std::iter::from_fn(|| self.errors.pop_front()).all(&mut write) {
            self.others.serve(write);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    fn take(backlog: &mut Backlog<u32>, most: usize) -> Vec<u32> {
        let mut taken = Vec::new();
        backlog.serve(|message| {
            taken.push(message);
            taken.len() < most
        });
        taken
    }

    #[test]
    fn errors_overtake_and_each_kind_keeps_its_order() {
        let mut backlog = Backlog::new();
        (1..=6).for_each(|message| backlog.push(message, limits::BACKLOG_BYTES / 5, message % 3 == 0));
        assert!(backlog.is_full());
        assert_eq!(take(&mut backlog, 3), [3, 6, 1]);
        assert!(!backlog.is_full() && !backlog.takes_sends(Instant::now()));
        assert_eq!(take(&mut backlog, 9), [2, 4, 5]);
        assert!(backlog.is_empty() && backlog.takes_sends(Instant::now()));
    }

    /// Runs a link that writes 10 a millisecond for 5 s. Returns how many sends were refused, and the last wait in ms.
    fn run(held: usize, per_ms: usize) -> (usize, u32) {
        let (mut backlog, start, mut refused, mut wait) = (Backlog::new(), Instant::now(), 0, 0);
        (0..held).for_each(|_| backlog.push(0, 1_000, false));
        for ms in 0..5_000 {
            match backlog.takes_sends(start + Duration::from_millis(ms.into())) {
                true => (0..per_ms).for_each(|_| backlog.push(ms, 1_000, false)),
                false => refused += per_ms,
            }
            wait = take(&mut backlog, 10).last().map_or(wait, |queued| ms - queued);
        }
        (refused, wait)
    }

    #[test]
    fn a_slow_link_refuses_its_excess_but_not_a_backlog_that_drains() {
        let (refused, wait) = run(0, 30);
        assert!((90_000..=100_000).contains(&refused) && wait < 100, "{refused} refused, {wait} ms");
        assert_eq!(run(20_000, 5), (0, 0));
    }
}
