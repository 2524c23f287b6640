//! What the gateway takes in: its [windows](Windows), and the stages that they follow.

use super::{Outcome, Pending};
use crate::limits;
use flotilla_lanes::{Tuning, Windows};
use flotilla_protocol::{
    Epoch, Overload,
    rpc::builder::{Backlog, Lane, LineId, Pressure},
};
use std::time::{Duration, Instant};

/// The builder counts as silent once it has missed this many heartbeats.
const SILENT_HEARTBEATS: u32 = 4;

pub struct Flow {
    pub tuning: Tuning,
    pub windows: Windows,
    /// The builder's last report, and when it came.
    pressure: Pressure,
    heard: Option<Instant>,
    follower: Backlog,
}

impl Flow {
    pub fn new(tuning: Tuning) -> Self {
        let (pressure, follower) = Default::default();
        Self { tuning, windows: Windows::new(tuning), pressure, heard: None, follower }
    }

    /// Whoever reached the gateway before this is past the deadline.
    pub fn cutoff(&self, now: Instant) -> Option<Instant> {
        now.checked_sub(self.tuning.patience(self.pressure.is_recovering || self.is_silent(now)).deadline)
    }

    fn is_silent(&self, now: Instant) -> bool {
        self.heard.is_some_and(|heard| now > heard + SILENT_HEARTBEATS * self.tuning.heartbeat)
    }
}

impl Pending {
    /// Takes the report of the builder of `epoch`, and how far the follower is behind the log.
    pub fn hear(&mut self, epoch: Epoch, pressure: Pressure, follower_wait: Duration, now: Instant) {
        if epoch == self.epoch {
            let flow = &mut self.flow;
            (flow.pressure, flow.follower, flow.heard) =
                (pressure, Backlog::common(follower_wait), Some(now));
            self.follow_stages(now);
        }
    }

    /// Takes a place in the lane's window.
    pub(super) fn take_room(&mut self, lane: Lane, bytes: usize, now: Instant) -> Result<LineId, Overload> {
        self.follow_stages(now);
        if self.waiting.len() >= limits::PENDING_TRANSACTIONS || self.bytes + bytes > limits::PENDING_BYTES {
            Err(Overload::GatewayFull)
        } else if self.backed_up_since.is_some_and(|since| now - since > limits::OUTBOX_STALL) {
            Err(Overload::NoBuilder)
        } else if self.flow.pressure.is_halted && !self.flow.is_silent(now) {
            Err(Overload::Halted)
        } else {
            self.flow.windows.admit(lane)
        }
    }

    /// Silence says nothing of capacity, so the windows stay as they are through a takeover. If the network was
    /// keeping up, sends wait for the next builder. If not, that builder inherits no more than the windows hold.
    fn follow_stages(&mut self, now: Instant) {
        if !self.flow.windows.is_due(now) || self.flow.is_silent(now) {
            return;
        }
        let Flow { windows, pressure, follower, .. } = &mut self.flow;
        let stages = [
            (Overload::Signatures, &self.intake.backlog(now)),
            (Overload::Forwarding, &self.outbox.backlog(now)),
            (if pressure.is_paced { Overload::Verification } else { Overload::Execution }, &pressure.backlog),
            (Overload::GatewayBehind, &*follower),
        ];
        windows.follow(&stages, pressure.is_recovering, now);
    }

    /// Refuses what has waited past its deadline for a signature check, or for the link to the builder.
    pub(super) fn refuse_late(&mut self, now: Instant) {
        let Some(cutoff) = self.flow.cutoff(now) else { return };
        let is_late = |hash: &_| {
            self.waiting.get(hash).is_none_or(|it| it.forwarded_in.is_none() && it.since <= cutoff)
        };
        let unchecked = self.intake.take_late(|transaction| is_late(&transaction.hash));
        let unforwarded = self.outbox.take_late(is_late);
        let unchecked = unchecked.into_iter().map(|transaction| (transaction.hash, Overload::Signatures));
        for (hash, reason) in
            unchecked.chain(unforwarded.into_iter().map(|hash| (hash, Overload::Forwarding)))
        {
            let retry_after = Duration::from_millis(limits::RETRY_AFTER_MS.into());
            self.conclude(&hash, Outcome::Refused(reason.retry_in(retry_after)));
        }
    }

    pub fn limited_windows(&self) -> usize {
        self.flow.windows.limited()
    }
}
