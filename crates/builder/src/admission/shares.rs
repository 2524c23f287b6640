//! Divides each line's allowance among the gateways that have more for it than they may take in.

use crate::pending::Session;
use flotilla_protocol::rpc::builder::{Allowances, LineId};
use foldhash::HashMap;
use std::time::{Duration, Instant};

/// A gateway counts for this long after it last refused something for a line.
const CLAIM_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Shares {
    claims: HashMap<LineId, HashMap<Session, Instant>>,
}

impl Shares {
    pub fn press(&mut self, session: Session, lines: &[LineId], now: Instant) {
        for line in lines {
            self.claims.entry(*line).or_default().insert(session, now);
        }
    }

    /// One gateway's part. Those that use less than theirs are not counted, and the line's length corrects for them.
    pub fn divide(&mut self, mut allowances: Allowances, now: Instant) -> Allowances {
        self.claims.retain(|_, claims| {
            claims.retain(|_, pressed| now < *pressed + CLAIM_TIME);
            !claims.is_empty()
        });
        for (line, rate) in &mut allowances {
            *rate = rate.div_ceil(self.claims.get(line).map_or(1, |claims| claims.len() as u32));
        }
        allowances
    }
}
