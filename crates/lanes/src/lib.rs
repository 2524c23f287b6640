//! Fair queues for transactions that wait at a bottleneck. No I/O.
//!
//! Each transaction belongs to a [`Lane`], which stands for the contract that it calls. Most lanes share the
//! common line, first come, first served. A lane that brings much of the gas, or that the engine throttles, gets
//! a line of its own, and takes the room that the common line leaves in each turn. So a storm waits behind other
//! traffic from its first milliseconds, before anything has decided that it is too much.
//!
//! Those lines take turns too. One that cannot be emptied goes to the back once it has had the room. So they share
//! by the time that their transactions really take, which nobody has to estimate.
//!
//! Each line is then [metered](meter) by itself, so only the lines that keep growing are refused.

mod arrivals;
mod line;
mod meter;
mod queue;

pub use line::Turn;
pub use queue::FairQueue;

use arrivals::Arrivals;
use flotilla_protocol::rpc::builder::{Allowances, Lane, LineId};
use foldhash::HashMap;
use line::Line;
use meter::{Meter, Window};
use std::{
    iter::once,
    time::{Duration, Instant},
};

/// Arrivals and service are measured over this long.
pub const WINDOW: Duration = Duration::from_millis(100);
/// The most lines besides the common one.
pub const MAX_OWN_LINES: usize = 128;
/// While the common line leaves no room at all, the others go before it in one turn of this many. Those that are known
/// to be overloaded do so less often, which leaves five sixths of the capacity to the common line.
const LEAD_EVERY: u32 = 3;
const METERED_LEAD_EVERY: u32 = 6;

/// The lines at one bottleneck. The caller keeps each line's items in a `Q`, and reports how many there are.
pub struct Lines<Q> {
    common: Line<Q>,
    own: HashMap<Lane, Line<Q>>,
    arrivals: Arrivals,
    grace: Duration,
    /// Set by the first tick.
    window_started: Option<Instant>,
    /// The fewest transactions that a turn left in all lines together, in this window and in the one before.
    shortest: [Option<usize>; 2],
    /// For how many turns running the lines that are behind have got nothing.
    turns_starved: u32,
    is_common_last: bool,
    /// Other work has had turns in this window.
    is_excused: bool,
    last_place: u64,
}

impl<Q: Default> Lines<Q> {
    /// A line is metered once it has been long, and has not shrunk, for `grace`.
    pub fn new(grace: Duration) -> Self {
        Self {
            common: Line::new(Meter::default()),
            own: HashMap::default(),
            arrivals: Arrivals::default(),
            grace,
            window_started: None,
            shortest: [None; 2],
            turns_starved: 0,
            is_common_last: false,
            is_excused: false,
            last_place: 0,
        }
    }

    /// Counts a new transaction's gas limit against its lane.
    pub fn arrive(&mut self, lane: Lane, gas: u64) {
        if self.arrivals.add(lane, gas) {
            self.separate(lane);
        }
    }

    /// Gives a lane its own line for a while, and says whether one was to be had.
    pub fn separate(&mut self, lane: Lane) -> bool {
        let has_line = self.own.len() < MAX_OWN_LINES || self.own.contains_key(&lane);
        if has_line {
            // Leaving an overloaded line is no way to escape its meter.
            let open = || Line::new(self.common.meter.offshoot());
            self.own.entry(lane).or_insert_with(open).is_needed = true;
        }
        has_line
    }

    pub fn line_of(&self, lane: Lane) -> LineId {
        if self.own.contains_key(&lane) { LineId::Own(lane) } else { LineId::Common }
    }

    /// Whether the lane has a line of its own, and brings more than that can take.
    pub fn is_storm(&self, lane: Lane) -> bool {
        self.own.get(&lane).is_some_and(Line::is_restrained)
    }

    pub fn queue(&mut self, line: LineId) -> &mut Q {
        &mut self.line(line).queue
    }

    /// Notes that transactions have joined a line. It stays open until they have [left](Self::leave).
    pub fn join(&mut self, line: LineId, count: usize) {
        self.line(line).waiting += count;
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
        let mut own: Vec<_> = self.own.iter().filter(|(_, line)| line.waiting > 0).collect();
        own.sort_unstable_by_key(|(lane, line)| (line.rank(), **lane));
        let mut order: Vec<_> =
            own.into_iter().map(|(lane, line)| (LineId::Own(*lane), line.quota)).collect();
        let place = if self.is_common_last { order.len() } else { 0 };
        order.insert(place, (LineId::Common, usize::MAX));
        order
    }

    /// What this turn has done for a line so far, for the caller to add to.
    pub fn turn(&mut self, line: LineId) -> &mut Turn {
        &mut self.line(line).turn
    }

    /// Whatever the turn did not finish must be back in line.
    pub fn end_turn(&mut self) {
        let mut behind: Vec<_> = self.own.iter_mut().filter(|(_, line)| line.waiting > 0).collect();
        let is_any_behind = !behind.is_empty();
        let period =
            if behind.iter().all(|(_, line)| line.meter.is_on()) { METERED_LEAD_EVERY } else { LEAD_EVERY };
        behind.retain(|(_, line)| line.turn.finished > 0);
        let is_starved = is_any_behind && behind.is_empty();
        self.turns_starved = if is_starved && !self.is_common_last { self.turns_starved + 1 } else { 0 };
        self.is_common_last = self.turns_starved + 1 >= period;
        // The first of these had all the room that was left, and a throttled one had all that it may.
        behind.sort_unstable_by_key(|(lane, line)| (line.rank(), **lane));
        for (position, (_, line)) in behind.into_iter().enumerate() {
            if position == 0 || line.turn.throttled > 0 {
                self.last_place += 1;
                line.place = self.last_place;
            }
        }
        once(&mut self.common).chain(self.own.values_mut()).for_each(Line::end_turn);
        let waiting = self.waiting();
        self.shortest[0] = Some(self.shortest[0].map_or(waiting, |shortest| shortest.min(waiting)));
    }

    /// Notes that a backlog elsewhere is taking turns, so the lines' growth in this window is no overload.
    pub fn excuse(&mut self) {
        self.is_excused = true;
    }

    /// Ends the window if it is over. Call it often, between turns.
    pub fn tick(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(*self.window_started.get_or_insert(now));
        if elapsed < WINDOW {
            return;
        }
        self.window_started = Some(now);
        self.arrivals.next_window();
        // One line may grow while a backlog drains, because the others go first. But if refusals are what drains it,
        // that line would only take their place.
        let is_shrinking = self.shortest[0] < self.shortest[1] && self.metered_lines() == 0;
        let is_draining = std::mem::take(&mut self.is_excused) || is_shrinking;
        let window =
            Window { elapsed, grace: self.grace, shortest: self.shortest[0].unwrap_or(0), is_draining };
        self.shortest = [None, self.shortest[0]];
        // A storm's backlog is no reason to doubt the common line.
        self.common.end_window(Window { shortest: self.common.meter.shortest(), ..window });
        self.own.retain(|_, line| line.end_window(window));
    }

    /// Whether a new transaction of this lane may join. If not, that counts as [pressing](Self::press) its line.
    pub fn admits(&mut self, lane: Lane, most: usize) -> bool {
        let line = self.line(self.line_of(lane));
        let is_spent = line.meter.is_full(line.waiting);
        if is_spent {
            line.meter.press();
        }
        if line.waiting >= most {
            line.meter.overflow();
        }
        !is_spent && line.waiting < most
    }

    /// Notes that a transaction was refused for this line, which is therefore still overloaded.
    pub fn press(&mut self, line: LineId) {
        self.line(line).meter.press();
    }

    /// For those who admit transactions on these lines' behalf. Empty while no line is metered.
    pub fn allowances(&self) -> Allowances {
        // A lane that is not listed comes under the common line's allowance.
        let unmetered = self.common.meter.is_on().then_some(u32::MAX);
        let listed = |(id, line): (_, &Line<Q>)| Some((id, line.meter.rate(line.waiting).or(unmetered)?));
        let mut allowances: Allowances = self.all().filter_map(listed).collect();
        allowances.sort_unstable();
        allowances
    }

    pub fn own_lines(&self) -> usize {
        self.own.len()
    }

    pub fn metered_lines(&self) -> usize {
        self.all().filter(|(_, line)| line.meter.is_on()).count()
    }

    fn all(&self) -> impl Iterator<Item = (LineId, &Line<Q>)> {
        let own = self.own.iter().map(|(lane, line)| (LineId::Own(*lane), line));
        once((LineId::Common, &self.common)).chain(own)
    }

    /// The common line stands in for one that has closed.
    fn line(&mut self, line: LineId) -> &mut Line<Q> {
        match line {
            LineId::Own(lane) => self.own.get_mut(&lane).unwrap_or(&mut self.common),
            LineId::Common => &mut self.common,
        }
    }
}
