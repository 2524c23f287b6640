//! How fast the builder lets this gateway take transactions in: a token bucket for each line. No I/O.

use crate::limits;
use flotilla_protocol::{
    Overload,
    rpc::builder::{Allowances, Lane, LineId},
};
use std::time::Instant;

#[derive(Default)]
pub struct Allowance {
    /// In ascending order of line.
    buckets: Vec<Bucket>,
    renewed: Option<Instant>,
}

struct Bucket {
    line: LineId,
    per_second: f64,
    tokens: f64,
    filled: Instant,
    /// Something was refused since [`Allowance::take_pressed`].
    is_pressed: bool,
}

impl Bucket {
    fn fill(&mut self, now: Instant) {
        let most = (self.per_second * limits::ALLOWANCE_BURST.as_secs_f64()).ceil();
        let earned = self.per_second * now.saturating_duration_since(self.filled).as_secs_f64();
        (self.tokens, self.filled) = (most.min(self.tokens + earned), self.filled.max(now));
    }
}

impl Allowance {
    pub fn renew(&mut self, allowances: Allowances, now: Instant) {
        let renew = |(line, per_second): (LineId, u32)| {
            let old = self.bucket(line).map(|old| {
                old.fill(now);
                (old.tokens, old.is_pressed)
            });
            let (tokens, is_pressed) = old.unwrap_or((1.0, false));
            Bucket { line, per_second: per_second.into(), tokens, filled: now, is_pressed }
        };
        self.buckets = allowances.into_iter().map(renew).collect();
        self.renewed = Some(now);
    }

    /// Takes one from the lane's allowance, or says that there is none left.
    pub fn spend(&mut self, lane: Lane, now: Instant) -> Result<(), Overload> {
        let is_current = self.renewed.is_some_and(|renewed| now < renewed + limits::ALLOWANCE_LIFETIME);
        let line = if self.bucket(LineId::Own(lane)).is_some() { LineId::Own(lane) } else { LineId::Common };
        let Some(bucket) = self.bucket(line).filter(|_| is_current) else { return Ok(()) };
        bucket.fill(now);
        let has_token = bucket.tokens >= 1.0;
        bucket.tokens -= f64::from(has_token);
        bucket.is_pressed |= !has_token;
        match has_token {
            true => Ok(()),
            false if line == LineId::Common && bucket.per_second == 0.0 => Err(Overload::Halted),
            false => Err(Overload::Execution),
        }
    }

    /// The lines for which something was refused since the last call.
    pub fn take_pressed(&mut self) -> Vec<LineId> {
        let pressed = |bucket: &mut Bucket| std::mem::take(&mut bucket.is_pressed).then_some(bucket.line);
        self.buckets.iter_mut().filter_map(pressed).collect()
    }

    fn bucket(&mut self, line: LineId) -> Option<&mut Bucket> {
        let place = self.buckets.binary_search_by_key(&line, |bucket| bucket.line).ok()?;
        Some(&mut self.buckets[place])
    }
}
