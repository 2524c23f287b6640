//! How calls that overlap take turns.

use crate::{LeftOut, Limits, Load, roll::Roll};
use flotilla_protocol::{Chain, Key, Value};

/// A call's place among those that [overlap](crate::Engine::execute_ahead).
pub trait Turn {
    /// Waits until the state has the writes of every earlier call, and gives this one's limits. With `None` it ends at once.
    fn begin(&mut self) -> Option<Limits>;

    /// The state takes all of these writes now, or never any.
    fn write(&mut self, committed: Committed);

    /// The next call's turn may begin.
    fn end(&mut self);
}

/// What a call has done in its turn. Its [`Outcome`](crate::Outcome) follows.
pub struct Committed<'a> {
    /// Each key comes once.
    pub writes: &'a [(Chain, Key, Value)],
    /// The outcome may give more missing keys, and for more of these.
    pub left_out: &'a [(usize, LeftOut)],
    pub gas_used: u64,
    pub load: Load,
}

impl<'a> Committed<'a> {
    pub(crate) fn new(writes: &'a [(Chain, Key, Value)], roll: &'a Roll) -> Self {
        Self { writes, left_out: &roll.left_out, gas_used: roll.gas_used, load: roll.load() }
    }
}
