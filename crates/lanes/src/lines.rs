//! The lines at one bottleneck.
//!
//! Each transaction belongs to a [`Lane`], which stands for the contract that it calls. Lanes share the common line,
//! first come, first served, for as long as that keeps up. Once it is behind, a lane or a family that brings much of the gas
//! gets a line of its own, as does one that the engine throttles, and long calls share another. These take the room
//! which the common line leaves in each turn. So a storm waits behind other traffic long before anything has decided
//! that it is too much.
//!
//! Those lines take turns too. One that cannot be emptied goes to the back once it has had the room. So they share
//! by the time that their transactions really take, which nobody has to estimate.
//!
//! Priority calls have a line that goes before all these. Past [its share](Precedence) it takes turns like a storm.

use crate::{
    Tuning,
    arrivals::Arrivals,
    line::{Line, Turn},
    precedence::Precedence,
    share::{USUAL_PARTS, is_family, parts},
};
use flotilla_protocol::rpc::builder::{Backlog, Lane, LineId};
use foldhash::HashMap;
use std::{collections::BTreeMap, iter::once, time::Instant};

/// A transaction that uses more gas than this is a long call. One that asks for more is taken for one, until its lane
/// has shown otherwise. Such a lane has no other transactions.
pub const LONG_GAS: u64 = 1_000_000;
/// With this many lines, further throttled lanes share one. Each gateway may always have a transaction in each line, so
/// a hundred costly lines would be a backlog of seconds.
const MOST_THROTTLED_LINES: usize = 6;
/// The most lanes of that shared line that gateways are told of. The rest are refused only at their deadlines.
const MOST_REPORTED_LANES: usize = 1_024;

/// The caller keeps each line's items in a `Q`, and reports how many there are.
pub struct Lines<Q> {
    tuning: Tuning,
    common: Line<Q>,
    others: BTreeMap<LineId, Line<Q>>,
    /// The lanes of [`LineId::Overflow`], each with the tick after which it was last separated.
    overflow: HashMap<Lane, u64>,
    /// The lanes that ask for a long call's gas and last used less, each with that gas and the tick after which it did.
    overstated: HashMap<Lane, (u64, u64)>,
    arrivals: Arrivals,
    precedence: Precedence,
    ticks: u64,
    ticked: Option<Instant>,
    /// For how many turns running the lines that are behind have got nothing.
    turns_starved: u32,
    is_common_last: bool,
    last_place: u64,
    /// Meanwhile, those that join a line are no sign that it is behind.
    pub is_turn_running: bool,
}

impl<Q: Default> Lines<Q> {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            common: Line::default(),
            others: BTreeMap::new(),
            overflow: HashMap::default(),
            overstated: HashMap::default(),
            arrivals: Arrivals::default(),
            precedence: Precedence::default(),
            ticks: 0,
            ticked: None,
            turns_starved: 0,
            is_common_last: false,
            last_place: 0,
            is_turn_running: false,
        }
    }

    /// Counts a new transaction's gas limit against its lane.
    pub fn arrive(&mut self, lane: Lane, gas_limit: u64) {
        if lane == Lane::PRIORITY {
            return self.open(LineId::Priority);
        }
        let shown = (gas_limit > LONG_GAS).then(|| self.overstated.get(&lane)).flatten();
        let gas = shown.map_or(gas_limit, |(used, _)| *used);
        let heavy = self.arrivals.add(lane, gas);
        let is_behind = self.common.drain.is_behind(&self.tuning);
        if let Some(heavy) = heavy.filter(|heavy| is_behind && (*heavy == lane || gas <= LONG_GAS)) {
            self.open(LineId::Own(heavy));
        } else if gas > LONG_GAS
            && (is_behind || self.is_storm(LineId::Overflow))
            && self.line_of(lane) != LineId::Own(lane)
        {
            self.overflow.insert(lane, self.ticks);
            self.open(LineId::Overflow);
        }
    }

    /// Notes the gas used by a transaction that asked for more than [`LONG_GAS`].
    pub fn used(&mut self, lane: Lane, gas: u64) {
        match gas {
            ..=LONG_GAS => _ = self.overstated.insert(lane, (gas, self.ticks)),
            _ => _ = self.overstated.remove(&lane),
        }
    }

    /// Notes what a turn has done for priority calls and for the rest, in any one unit.
    pub fn worked(&mut self, priority: u64, others: u64) {
        self.precedence.note(priority, others);
    }

    /// Takes a lane that the engine throttles out of the common line for a while.
    pub fn separate(&mut self, lane: Lane) {
        let line = match self.line_of(lane) {
            LineId::Common if self.own_lines() < MOST_THROTTLED_LINES => LineId::Own(lane),
            LineId::Common => LineId::Overflow,
            line => line,
        };
        if line == LineId::Overflow {
            self.overflow.insert(lane, self.ticks);
        }
        self.open(line);
    }

    fn open(&mut self, line: LineId) {
        self.others.entry(line).or_default().is_needed = true;
    }

    pub fn line_of(&self, lane: Lane) -> LineId {
        choose_line(lane, self.overflow.contains_key(&lane), |line| self.others.contains_key(&line))
    }

    /// Whether it is not the common line, and brings more than it can take.
    pub fn is_storm(&self, line: LineId) -> bool {
        let is_storm = |line: &Line<Q>| line.quota <= line.waiting || line.drain.is_behind(&self.tuning);
        self.others.get(&line).is_some_and(is_storm)
    }

    /// The lines that have been behind for so long that the cause is load, and not a pause.
    pub fn congested(&self) -> Vec<LineId> {
        let is_congested = |line: &Line<Q>| line.drain.busy_for() >= 2 * self.tuning.memory;
        self.all().filter(|(_, line)| is_congested(line)).map(|(id, _)| id).collect()
    }

    pub fn queue(&mut self, line: LineId) -> &mut Q {
        &mut self.line(line).queue
    }

    /// Notes that transactions have joined a line. It stays open until they have [left](Self::leave).
    pub fn join(&mut self, line: LineId, count: usize) {
        self.line(line).waiting += count;
        if self.is_turn_running {
            self.turn(line).latecomers += count;
        }
    }

    pub fn leave(&mut self, line: LineId, count: usize) {
        self.line(line).waiting -= count;
    }

    pub fn waiting(&self) -> usize {
        self.all().map(|(_, line)| line.waiting).sum()
    }

    /// How many transactions a turn could take if it had the room.
    pub fn ready(&self) -> usize {
        self.all().map(|(_, line)| line.waiting.min(line.quota)).sum()
    }

    /// The lines to take from, in order, with the most that each may give. The turn's room runs out at the end.
    pub fn order(&self) -> Vec<(LineId, usize)> {
        let mut others: Vec<_> = self.others.iter().filter(|(_, line)| line.waiting > 0).collect();
        others.sort_by_key(|(_, line)| line.rank());
        let mut order: Vec<_> = others.into_iter().map(|(id, line)| (*id, line.quota)).collect();
        let place = if self.is_common_last { order.len() } else { 0 };
        order.insert(place, (LineId::Common, usize::MAX));
        if self.precedence.holds() {
            order.sort_by_key(|(line, _)| *line != LineId::Priority);
        }
        order
    }

    /// What this turn has done for a line so far, for the caller to add to.
    pub fn turn(&mut self, line: LineId) -> &mut Turn {
        &mut self.line(line).turn
    }

    /// Whatever the turn did not finish must be back in line.
    pub fn end_turn(&mut self, now: Instant) {
        let are_others_behind = self.all().any(|(id, line)| id != LineId::Priority && line.left() > 0);
        self.precedence.are_others_behind = are_others_behind;
        let tuning = &self.tuning;
        // While the common line leaves no room at all, the others go before it in one turn of this many.
        let owed =
            |(id, line): (&LineId, &Line<Q>)| if line.is_overloaded { parts(*id) } else { USUAL_PARTS };
        let waiting = self.others.iter().filter(|(_, line)| line.left() > 0);
        let period = waiting.map(owed).min().unwrap_or(u32::MAX).max(USUAL_PARTS);
        let mut behind: Vec<_> = self.others.values_mut().filter(|line| line.left() > 0).collect();
        let is_any_behind = !behind.is_empty();
        behind.retain(|line| line.turn.finished > 0);
        let is_starved = is_any_behind && behind.is_empty();
        self.turns_starved = if is_starved && !self.is_common_last { self.turns_starved + 1 } else { 0 };
        self.is_common_last = self.turns_starved + 1 >= period;
        // The first of these had all the room that was left, and a throttled one had all that it may.
        behind.sort_by_key(|line| line.rank());
        for (position, line) in behind.into_iter().enumerate() {
            if position == 0 || line.turn.throttled > 0 {
                self.last_place += 1;
                line.place = self.last_place;
            }
        }
        let has_drained = self.common.drain.is_behind(tuning) && self.common.left() == 0;
        once(&mut self.common).chain(self.others.values_mut()).for_each(|line| line.end_turn(tuning, now));
        self.others.values_mut().filter(|_| has_drained).for_each(|line| line.drain.make_room());
    }

    /// Closes the lines that are no longer needed. Call it often, between turns.
    pub fn tick(&mut self, now: Instant) {
        for line in once(&mut self.common).chain(self.others.values_mut()).filter(|line| line.waiting == 0) {
            line.drain.emptied();
        }
        if now < *self.ticked.get_or_insert(now) + self.tuning.memory {
            return;
        }
        (self.ticked, self.ticks) = (Some(now), self.ticks + 1);
        let is_one_lane = |line: &LineId| matches!(line, LineId::Own(_)) && !is_family(*line);
        self.arrivals.next_window(self.others.keys().any(is_one_lane));
        self.others.retain(|id, line| {
            std::mem::take(&mut line.is_needed) || line.waiting > 0 || *id == LineId::Priority
        });
        // A lane that is seldom called must not get back into the common line between its calls.
        let kept = 4 * self.tuning.linger.div_duration_f64(self.tuning.memory) as u64;
        self.overstated.retain(|_, (_, seen)| self.ticks <= *seen + kept);
        let is_open = self.others.contains_key(&LineId::Overflow);
        self.overflow.retain(|_, throttled| is_open && self.ticks <= *throttled + kept);
    }

    /// How long each line would keep a newcomer waiting.
    pub fn backlog(&self) -> Backlog {
        let waits = self.all().map(|(id, line)| (id, line.drain.wait(line.waiting, &self.tuning))).collect();
        let mut overflow: Vec<_> = self.overflow.keys().copied().collect();
        overflow.sort_unstable();
        overflow.truncate(MOST_REPORTED_LANES);
        Backlog { waits, overflow }
    }

    pub fn own_lines(&self) -> usize {
        self.others.keys().filter(|line| **line != LineId::Priority).count()
    }

    fn all(&self) -> impl Iterator<Item = (LineId, &Line<Q>)> {
        once((LineId::Common, &self.common)).chain(self.others.iter().map(|(id, line)| (*id, line)))
    }

    /// The common line stands in for one that has closed. That of priority calls never does.
    fn line(&mut self, line: LineId) -> &mut Line<Q> {
        self.others.get_mut(&line).unwrap_or(&mut self.common)
    }
}

pub(crate) fn choose_line(lane: Lane, is_overflow: bool, is_open: impl Fn(LineId) -> bool) -> LineId {
    match [lane, lane.family()].map(LineId::Own) {
        _ if lane == Lane::PRIORITY => LineId::Priority,
        [own, _] if is_open(own) => own,
        _ if is_overflow => LineId::Overflow,
        [_, family] if is_open(family) => family,
        _ => LineId::Common,
    }
}
