//! What one of a redo's transactions may cost. No I/O.
//!
//! Everything behind it waits. It was admitted for what it cost on the old branch, and on the new one it can take
//! another path, even on purpose. So once a redo has run for a while, one that has become far costlier is dropped.
//! One that does what it did before passes those tests: its keys are fetched together, and it needs the same gas.

use crate::pool::MAX_FETCH_ROUNDS;
use flotilla_engine::LeftOut;
use flotilla_view::ChainKey;
use std::time::Duration;

/// Nothing is dropped for its cost until a redo has run for this long.
pub const LENIENCE: Duration = Duration::from_secs(2);
/// A transaction may use twice the gas that it did, and this much more.
const SPARE_GAS: u64 = 200_000;
/// Finding out takes the execution thread. One that may use more than this can only have grown fourfold.
const MOST_TRIED_GAS: u64 = flotilla_protocol::TX_GAS_CAP / 4;

/// After this many misses it is tried for its gas, and nothing passes it: what passes may be moving its keys.
const CONTENDED_MISSES: u8 = 4;

/// Whatever the cause, no transaction holds a redo up for longer. That is many times what the costliest takes.
const LONGEST_TURN: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub struct Effort {
    /// The gas that it may use, until that has been tried. A competing transaction has no such limit.
    allowance: Option<u64>,
    is_long: bool,
    /// How often it has missed other keys at its turn, and the last of those.
    misses: u8,
    missing: Vec<ChainKey>,
    /// Those of the misses before which no state had changed, so that only the last round's values can have led to them.
    rounds: u8,
    /// How long it has been tried at its turn, with the shards up.
    pub turn: Duration,
}

impl Effort {
    pub fn after_using(gas: u64) -> Self {
        let allowance =
            Some(gas.saturating_mul(2).saturating_add(SPARE_GAS)).filter(|gas| *gas <= MOST_TRIED_GAS);
        Self { allowance, ..Self::default() }
    }

    /// Notes why it waits at its turn. Before that, what it asks for is only a guess.
    pub fn note(&mut self, verdict: &LeftOut, has_state_changed: bool) {
        match verdict {
            LeftOut::Missing(keys) if keys.first().is_some_and(|key| !self.missing.contains(key)) => {
                self.misses = self.misses.saturating_add(1);
                self.rounds = self.rounds.saturating_add((!has_state_changed).into());
                self.is_long |= self.is_contended();
                self.missing.clone_from(keys);
            }
            LeftOut::Running | LeftOut::Throttled { .. } => self.is_long = true,
            _ => {}
        }
    }

    pub fn is_contended(&self) -> bool {
        self.misses >= CONTENDED_MISSES
    }

    /// Asked at its turn. `burns_over` runs it, and says whether it spends more than that much gas.
    /// With `is_suspect` it need not have proved long first.
    pub fn is_excessive(&mut self, is_suspect: bool, burns_over: impl FnOnce(u64) -> bool) -> bool {
        self.rounds > MAX_FETCH_ROUNDS
            || self.turn > LONGEST_TURN
            || self.allowance.take_if(|_| self.is_long || is_suspect).is_some_and(burns_over)
    }
}
