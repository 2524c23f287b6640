//! What one of a redo's transactions has cost, and how much of that was its own doing. No I/O.
//!
//! It is compared only with itself. One that does what it did before is never costly, however long it waits: it needs
//! the same gas, and rounds of fetching count against it only while nothing else can have moved its keys.

use crate::pool::MAX_FETCH_ROUNDS;
use flotilla_engine::LeftOut;
use flotilla_protocol::{Refusal, TX_GAS_CAP};
use flotilla_view::ChainKey;
use foldhash::HashSet;

/// A transaction may use twice the gas that it did, and this much more.
const SPARE_GAS: u64 = 200_000;
/// Finding out holds up the execution thread. One that may use more than this can only have grown fourfold.
const MOST_TRIED_GAS: u64 = TX_GAS_CAP / 4;
/// After so many setbacks its gas is tried again, and it asks for a [solo](super::solo).
const SETBACKS: u32 = 16;

/// Names a state on which a redo's transactions are tried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moment {
    /// How many of them have executed.
    pub redone: u64,
    /// How many frames of new work, and seals, there have been.
    pub other_steps: u64,
}

#[derive(Debug, Default)]
pub struct Effort {
    /// On the old branch. A competing transaction has none.
    gas_used: Option<u64>,
    is_long: bool,
    /// The keys that it last waited for.
    pub missing: Vec<ChainKey>,
    /// How often it has missed other keys, whoever caused that.
    setbacks: u32,
    /// How many of those were on one state, and which.
    own_rounds: (u32, Moment),
    /// After how many [`SETBACKS`] it last kept to its gas.
    tried: Option<u32>,
    /// How many solos it has had, and after how many setbacks the last began.
    solos: (u32, u32),
    /// [`Moment::redone`] when it last proved costly.
    costly_at: Option<u64>,
}

impl Effort {
    pub fn after_using(gas: u64) -> Self {
        Self { gas_used: Some(gas), ..Self::default() }
    }

    /// Notes why it was left out.
    pub fn note(&mut self, verdict: &LeftOut, moment: Moment) {
        match verdict {
            LeftOut::Missing(keys) => {
                let before = HashSet::from_iter(std::mem::replace(&mut self.missing, keys.clone()));
                if !keys.iter().any(|key| before.contains(key)) {
                    self.note_round(moment);
                }
                return;
            }
            LeftOut::Behind | LeftOut::NoRoom => return,
            // The engine has given up on a long run that others kept spoiling.
            LeftOut::Refused(Refusal::Overloaded { .. }) => self.setbacks += SETBACKS,
            LeftOut::Running | LeftOut::Throttled { .. } => self.is_long = true,
            LeftOut::Refused(_) | LeftOut::Panicked => {}
        }
        self.missing.clear();
    }

    fn note_round(&mut self, moment: Moment) {
        let (rounds, at) = self.own_rounds;
        self.own_rounds = (if at == moment { rounds + 1 } else { 1 }, moment);
        self.setbacks += 1;
        if self.own_rounds.0 > MAX_FETCH_ROUNDS.into() {
            self.prove_costly(moment);
        }
    }

    pub fn prove_costly(&mut self, moment: Moment) {
        (self.costly_at, self.tried) = (Some(moment.redone), None);
    }

    /// Whether it needs far more gas than it did, or more rounds than new work gets. A proof lapses when another of the
    /// redo's transactions executes, since the want of that one may have been the cause.
    pub fn is_costly(&self, moment: Moment) -> bool {
        self.costly_at == Some(moment.redone)
    }

    pub fn was_ever_costly(&self) -> bool {
        self.costly_at.is_some()
    }

    /// The gas that it may use, if it is time to try that.
    pub fn take_trial(&mut self, gas_limit: u64) -> Option<u64> {
        let (gas, due) =
            (self.gas_used?.saturating_mul(2).saturating_add(SPARE_GAS), self.setbacks / SETBACKS);
        let is_due = (self.is_long || due > 0) && gas < gas_limit && gas <= MOST_TRIED_GAS;
        (is_due && self.tried.replace(due) != Some(due)).then_some(gas)
    }

    /// How many solos it has had, if it is time for another.
    pub fn take_solo(&mut self) -> Option<u32> {
        let (solos, after) = self.solos;
        (self.setbacks >= after + SETBACKS).then(|| {
            self.solos = (solos + 1, self.setbacks);
            solos
        })
    }
}
