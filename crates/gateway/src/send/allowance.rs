//! How much more the builder lets this gateway take in. No I/O.

use crate::limits;
use flotilla_protocol::rpc::builder::{Allowances, Lane, LineId};
use std::time::Instant;

#[derive(Default)]
pub struct Allowance {
    left: Allowances,
    renewed: Option<Instant>,
    /// The lines for which something was refused since [`Self::take_pressed`].
    pressed: Vec<LineId>,
}

impl Allowance {
    pub fn renew(&mut self, allowances: Allowances, now: Instant) {
        (self.left, self.renewed) = (allowances, Some(now));
    }

    /// Takes one from the lane's allowance, or says that there is none left.
    pub fn spend(&mut self, lane: Lane, now: Instant) -> bool {
        let is_current = self.renewed.is_some_and(|renewed| now < renewed + limits::ALLOWANCE_LIFETIME);
        let find = |line| self.left.binary_search_by_key(&line, |(line, _)| *line);
        let Some(place) =
            find(LineId::Own(lane)).or_else(|_| find(LineId::Common)).ok().filter(|_| is_current)
        else {
            return true;
        };
        let (line, left) = &mut self.left[place];
        if *left == 0 && !self.pressed.contains(line) {
            self.pressed.push(*line);
        }
        left.checked_sub(1).map(|rest| *left = rest).is_some()
    }

    pub fn take_pressed(&mut self) -> Vec<LineId> {
        std::mem::take(&mut self.pressed)
    }
}
