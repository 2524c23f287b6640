//! What bounds a redo's time. No I/O.
//!
//! On the new branch a transaction can take another path, even on purpose, and in strict order every wait for it is
//! everyone's. So each has an allowance of gas, CPU time and reads, which follows from what it cost before. All excesses
//! come from one budget, and once that is spent a transaction that exceeds its own allowance fails.
//!
//! Times and rounds are measurements, which other work can inflate. So they fail a transaction only once a dry run on the
//! true state has shown that it diverges: it uses other gas than it did, or needs a key that the old branch did not have.
//!
//! No charge follows the wall clock, so a busy or paused machine and a slow shard cost nobody anything.

use crate::pool::MAX_FETCH_ROUNDS;
use flotilla_engine::LeftOut;
use flotilla_protocol::TX_GAS_CAP;
use flotilla_view::ChainKey;
use foldhash::HashSet;
use std::time::{Duration, Instant};

/// What each builder of a redo spends on transactions that exceed their allowances.
pub const TIME_BUDGET: Duration = Duration::from_secs(2);
/// What the budget pays for a round of reads, and for a unit of gas, beyond an allowance.
const ROUND_PRICE: Duration = Duration::from_millis(10);
const GAS_PRICE_NANOS: u64 = 4;
/// The same for a trial's rerun, which may be too short for the engine to time.
const RERUN_PRICE: Duration = Duration::from_millis(6);

/// A transaction may use twice the gas that it did, and this much more.
const SPARE_GAS: u64 = 200_000;
/// It may run for this long for each unit of its old gas, or so many times as long as its frame says that it did.
const NANOS_PER_GAS: u64 = 10;
const SLOWDOWN: u32 = 4;
/// A frame gives no time for a short run, so any transaction may run for this long.
const SHORT_RUN: Duration = Duration::from_millis(20);
/// One that used this much gas may outlast what the engine gives a run before that goes aside.
const HEAVY_GAS: u64 = 200_000;
/// A frame waits for one that took up to this long, and for at most twice that. Others pass while a longer one runs aside.
const LONGEST_IN_FRAME: Duration = Duration::from_millis(100);
/// It may wait for new keys once for each cold read that its old gas could have paid for, and this much more often.
const SPARE_ROUNDS: u64 = 8;
const COLD_READ_GAS: u64 = 2_100;
const INTRINSIC_GAS: u64 = 21_000;
/// It runs again after each of those rounds. This much of each run counts as part of the round.
const FREE_RERUN: Duration = Duration::from_millis(5);
/// A trial takes so many rounds to get a plain call's accounts, code and storage.
const USUAL_COPIES: u64 = 4;
/// A competing transaction's dry runs only show what leads to its keys.
const COMPETITORS_DRY_RUN: DryRun =
    DryRun { gas: TX_GAS_CAP / 4, assured_gas: 0, call_gas: TX_GAS_CAP / 4, time: SHORT_RUN };

/// What one transaction has cost at its turn.
#[derive(Debug, Default)]
pub struct Cost {
    /// Its gas and CPU time on the old branch. A competing transaction has none.
    old: Option<(u64, Duration)>,
    /// The keys that it last waited for.
    pub missing: Vec<ChainKey>,
    /// How often it has waited for keys that the old branch did not read.
    rounds: u64,
    /// How often its trial has waited for keys that the builder had.
    copies: u64,
    /// The CPU time of its dry runs so far, and the part of the engine's that the budget has paid for.
    reruns: Duration,
    paid: Duration,
    /// Whether it has had a dry run since it last got keys.
    is_tried: bool,
    /// Whether it has run aside at its turn.
    is_aside: bool,
    has_exceeded: bool,
    /// Whether it is proven not to do what it did before.
    has_diverged: bool,
}

/// Where a dry run stops.
#[derive(Clone, Copy, Default)]
pub struct DryRun {
    pub gas: u64,
    /// Time does not stop it before it has spent this much.
    pub assured_gas: u64,
    /// For one call to a precompile, which cannot be cut short.
    pub call_gas: u64,
    /// In CPU time.
    pub time: Duration,
}

/// How a dry run ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Finished {
        gas_used: u64,
    },
    Stopped,
    /// `is_new` is about the first key that it missed, since the others are guesses.
    Missed {
        is_new: bool,
    },
}

/// More than a run with this gas can have spent. Refunds hide up to a fifth of that.
fn most_spent(gas_used: u64) -> u64 {
    gas_used.saturating_add(gas_used / 4 + SPARE_GAS)
}

fn allowed_gas(old_gas: u64) -> u64 {
    old_gas.saturating_mul(2).saturating_add(SPARE_GAS)
}

fn allowed_time((old_gas, old_time): (u64, Duration)) -> Duration {
    Duration::from_nanos(old_gas.saturating_mul(NANOS_PER_GAS)).max(SHORT_RUN).max(old_time * SLOWDOWN)
}

impl Cost {
    pub fn after_using(gas: u64, time: Duration) -> Self {
        Self { old: Some((gas, time)), ..Self::default() }
    }

    fn allowed_rounds(&self) -> u64 {
        let old_gas = self.old.map_or(TX_GAS_CAP, |(gas, _)| gas);
        (old_gas.saturating_sub(INTRINSIC_GAS) / COLD_READ_GAS + SPARE_ROUNDS).min(MAX_FETCH_ROUNDS.into())
    }

    /// Whether it is known to be too long for a frame to wait for.
    pub fn goes_aside(&self) -> bool {
        self.is_aside || self.expected_time() > LONGEST_IN_FRAME
    }

    /// How long it may run within a frame, if it is heavy. That is no more than its allowance, so no charge is missed.
    pub fn time_in_frame(&self) -> Option<Duration> {
        let old = self.old.filter(|(gas, _)| *gas >= HEAVY_GAS)?;
        Some(allowed_time(old).min(2 * LONGEST_IN_FRAME))
    }

    /// Zero unless its frame gave a time.
    pub fn expected_time(&self) -> Duration {
        self.old.map_or(Duration::ZERO, |(_, time)| time)
    }

    /// Its time on the old branch, if its frame gave one and it has used the same gas again.
    pub fn old_time(&self, gas_used: u64) -> Option<Duration> {
        self.old.filter(|(gas, time)| *gas == gas_used && !time.is_zero()).map(|(_, time)| time)
    }

    /// Whether it has neither waited nor run long.
    pub fn is_untouched(&self) -> bool {
        self.missing.is_empty()
            && self.rounds + self.copies == 0
            && (self.reruns + self.paid).is_zero()
            && !self.has_exceeded
            && !self.goes_aside()
    }

    pub fn is_too_costly(&self) -> bool {
        self.has_exceeded && (self.has_diverged || self.old.is_none())
    }

    /// What the budget pays for a result with this gas.
    pub fn charge_gas(&self, gas_used: u64) -> Duration {
        let excess = self.old.map_or(0, |(gas, _)| gas_used.saturating_sub(allowed_gas(gas)));
        Duration::from_nanos(excess * GAS_PRICE_NANOS)
    }

    /// What more it pays now that the engine's runs have taken `total`.
    pub fn charge_time(&mut self, total: Duration) -> Duration {
        let due = self.old.map_or(Duration::ZERO, |old| total.saturating_sub(allowed_time(old) + self.paid));
        self.paid += due;
        due
    }

    /// Notes why it had to wait at its turn, and gives what the budget pays. `is_old` says whether the old branch read a key.
    pub fn charge_wait(&mut self, verdict: LeftOut, is_old: impl Fn(&ChainKey) -> bool) -> Duration {
        let before = HashSet::from_iter(std::mem::take(&mut self.missing));
        self.is_aside |= verdict == LeftOut::Running;
        let LeftOut::Missing(keys) = verdict else { return Duration::ZERO };
        // All but one of the keys may be wrong guesses, and a failed read is asked for again.
        let is_new = !keys.iter().any(|key| is_old(key) || before.contains(key));
        self.rounds += u64::from(is_new);
        self.has_exceeded |= self.rounds > self.allowed_rounds();
        (self.missing, self.is_tried) = (keys, false);
        if self.rounds == 0 {
            self.reruns = Duration::ZERO;
        }
        if is_new && self.has_exceeded { ROUND_PRICE } else { Duration::ZERO }
    }

    /// What the budget pays for a trial's wait for keys that the builder has. Each read that its gas allowance covers is free.
    pub fn charge_copy(&mut self) -> Duration {
        self.copies += 1;
        let is_excess = self.old.is_some_and(|(gas, _)| self.copies > allowed_gas(gas) / COLD_READ_GAS);
        if is_excess { RERUN_PRICE } else { Duration::ZERO }
    }

    /// Whether its trial follows a chain of keys that the builder has, and no budget would end its reruns.
    pub fn needs_walk(&self) -> bool {
        self.old.is_none() && self.copies >= USUAL_COPIES
    }

    /// A dry run, if one would now show something: that it exceeds its allowance, or what leads to its new keys.
    pub fn dry_run(&self, is_budget_spent: bool) -> Option<DryRun> {
        let is_useful = (self.rounds > 0 || is_budget_spent) && !self.is_tried && !self.is_too_costly();
        is_useful.then(|| {
            self.old.map_or(COMPETITORS_DRY_RUN, |old @ (gas, _)| DryRun {
                gas: allowed_gas(gas),
                assured_gas: if self.has_diverged { 0 } else { most_spent(gas) },
                call_gas: most_spent(gas),
                time: allowed_time(old).saturating_sub(self.reruns),
            })
        })
    }

    pub fn note_dry_run(&mut self, limits: DryRun, took: Duration, ending: Ending) {
        self.is_tried = true;
        self.reruns += took.saturating_sub(FREE_RERUN);
        let Some((old_gas, _)) = self.old else { return };
        self.has_exceeded |= ending == Ending::Stopped || took > limits.time;
        self.has_diverged |= match ending {
            Ending::Finished { gas_used } => gas_used != old_gas,
            Ending::Stopped => true,
            Ending::Missed { is_new } => is_new,
        };
    }
}

pub struct TimeBudget {
    left: Duration,
    /// Its prices are those of slow machines. So that fast ones fail nothing early, it lasts at least until then.
    lasts_until: Option<Instant>,
}

impl TimeBudget {
    pub fn new(left: Duration, now: Instant) -> Self {
        Self { left, lasts_until: Some(now + left) }
    }

    pub fn tick(&mut self, now: Instant) {
        self.lasts_until.take_if(|until| now >= *until);
    }

    pub fn is_spent(&self) -> bool {
        self.left.is_zero() && self.lasts_until.is_none()
    }

    pub fn pay(&mut self, charge: Duration) {
        self.left = self.left.saturating_sub(charge);
    }
}
