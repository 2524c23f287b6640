//! What the gateway takes in: its [windows](Windows), and the stages that they follow.

use super::{Pending, Waiting};
use crate::limits;
use flotilla_lanes::{Path, Place, TIMELY_REFUSAL, Tuning, Windows};
use flotilla_protocol::{
    Epoch, Overload,
    rpc::builder::{Lane, LineId, Pressure},
};
use std::time::{Duration, Instant};

/// The builder counts as silent once it has missed this many heartbeats.
const SILENT_HEARTBEATS: u32 = 4;
/// A full gateway takes one part in this many more, of priority calls.
const PRIORITY_ROOM: usize = 16;

pub struct Flow {
    pub tuning: Tuning,
    pub windows: Windows,
    /// The builder's last report, and when it came.
    pressure: Pressure,
    heard: Option<Instant>,
    follower_wait: Duration,
}

impl Flow {
    pub fn new(tuning: Tuning) -> Self {
        let (pressure, follower_wait) = Default::default();
        Self { tuning, windows: Windows::new(tuning), pressure, heard: None, follower_wait }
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
            (flow.pressure, flow.follower_wait, flow.heard) = (pressure, follower_wait, Some(now));
            self.follow_stages(now);
        }
    }

    /// Takes a place in the lane's window.
    pub(super) fn take_room(&mut self, lane: Lane, bytes: usize, now: Instant) -> Result<Place, Overload> {
        self.check_gateway(lane, bytes, now)?;
        self.flow.windows.admit(lane, now)
    }

    /// Refuses as that would, and takes nothing.
    pub(super) fn check_room(&mut self, lane: Lane, bytes: usize, now: Instant) -> Result<(), Overload> {
        self.check_gateway(lane, bytes, now)?;
        self.flow.windows.line_with_room(lane, now).map(drop)
    }

    fn check_gateway(&mut self, lane: Lane, bytes: usize, now: Instant) -> Result<(), Overload> {
        self.follow_stages(now);
        let most = |limit: usize| if lane == Lane::PRIORITY { limit + limit / PRIORITY_ROOM } else { limit };
        if self.waiting.len() >= most(limits::PENDING_TRANSACTIONS)
            || self.bytes + bytes > most(limits::PENDING_BYTES)
        {
            Err(Overload::GatewayFull)
        } else if self.backed_up_since.is_some_and(|since| now - since > limits::OUTBOX_STALL) {
            Err(Overload::NoBuilder)
        } else if self.flow.pressure.is_halted && !self.flow.is_silent(now) {
            Err(Overload::Halted)
        } else {
            Ok(())
        }
    }

    fn follow_stages(&mut self, now: Instant) {
        if !self.flow.windows.is_due(now) {
            return;
        }
        let is_silent = self.flow.is_silent(now);
        let Flow { windows, pressure, follower_wait, .. } = &mut self.flow;
        let at_builder = if pressure.is_paced { Overload::Verification } else { Overload::Execution };
        let reason = match self.waiting.len() / 2 {
            _ if is_silent => at_builder,
            half if self.intake.len() > half => Overload::Signatures,
            half if self.outbox.len() > half => Overload::Forwarding,
            _ if !follower_wait.is_zero() => Overload::GatewayBehind,
            _ => at_builder,
        };
        let mut unforwarded = self.outbox.backlog(now);
        if pressure.is_recovering {
            // It is what gathered while there was no builder.
            unforwarded.waits.iter_mut().for_each(|(_, wait)| *wait = Duration::ZERO);
        }
        let stages = [
            (Overload::Signatures, &self.intake.backlog(now)),
            (Overload::Forwarding, &unforwarded),
            (at_builder, &pressure.backlog),
        ];
        let Pressure { is_recovering, is_warming, parked, commit_wait, .. } = *pressure;
        windows.follow(
            &stages,
            Path { is_recovering, is_warming, is_silent, parked: parked as usize, commit_wait, reason },
            now,
        );
    }

    /// Refuses what has waited past its deadline for a signature check, or for the link to the builder.
    pub(super) fn refuse_late(&mut self, now: Instant) {
        let Some(cutoff) = self.flow.cutoff(now) else { return };
        let is_late = |hash: &_, is_congested: bool| {
            let is_paused = |it: &Waiting| !is_congested && now >= it.since() + TIMELY_REFUSAL;
            self.waiting
                .get(hash)
                .is_none_or(|it| it.forwarded_in.is_none() && it.since() <= cutoff && !is_paused(it))
        };
        let unchecked =
            self.intake.take_late(|transaction, is_congested| is_late(&transaction.hash, is_congested));
        let unforwarded = self.outbox.take_late(is_late);
        let unchecked = unchecked.into_iter().map(|transaction| (transaction.hash, Overload::Signatures));
        for (hash, reason) in
            unchecked.chain(unforwarded.into_iter().map(|hash| (hash, Overload::Forwarding)))
        {
            self.refuse_for(&hash, reason);
        }
    }

    /// Refuses what a builder was swamped with when it lost its epoch, as far as that is past its deadline. It would swamp
    /// the next one too, and with each takeover the refusals that had not gone out would be lost again.
    ///
    /// One that has outlasted even the longer deadline was held up by a fault, and waits for the next builder.
    pub fn shed_surge(&mut self, now: Instant) {
        let Flow { windows, pressure, tuning, .. } = &self.flow;
        if !windows.is_surging() && pressure.backlog.wait(LineId::Common) <= tuning.recovering.overload {
            return;
        }
        let late = tuning.calm.deadline..tuning.recovering.deadline;
        let shed = self
            .waiting
            .iter()
            .filter(|(_, it)| it.is_nowhere(self.epoch) && late.contains(&(now - it.since())));
        for hash in Vec::from_iter(shed.map(|(hash, _)| *hash)) {
            self.refuse_for(&hash, Overload::Execution);
        }
    }

    pub fn limited_windows(&self) -> usize {
        self.flow.windows.limited()
    }
}
