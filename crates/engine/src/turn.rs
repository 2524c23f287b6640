//! How calls that overlap take turns.

use crate::{LeftOut, Limits, Load, roll::Roll};
use flotilla_protocol::{Chain, Key, Value};
use std::sync::Arc;

/// Each key comes once.
pub type Writes = Arc<Vec<(Chain, Key, Value)>>;

/// A call's place among those that [overlap](crate::Engine::execute_ahead).
pub trait Turn {
    /// Waits until the state has the writes of every earlier call, and gives this one's limits. With `None` it ends at once.
    fn begin(&mut self) -> Option<Limits>;

    /// Later turns see all of these writes, or never any.
    fn write(&mut self, committed: Committed);

    /// The next call's turn may begin.
    fn end(&mut self);

    /// After the turn of a call that ran ahead. Says whether drafts that begin from now on see its writes, and those of
    /// every earlier call.
    fn flush(&mut self) -> bool {
        true
    }
}

/// What a call has done in its turn. Its [`Outcome`](crate::Outcome) follows.
pub struct Committed<'a> {
    pub writes: Writes,
    /// The outcome may give more missing keys, and for more of these.
    pub left_out: &'a [(usize, LeftOut)],
    pub gas_used: u64,
    pub load: Load,
}

impl<'a> Committed<'a> {
    pub(crate) fn new(writes: Vec<(Chain, Key, Value)>, roll: &'a Roll) -> Self {
        Self { writes: writes.into(), left_out: &roll.left_out, gas_used: roll.gas_used, load: roll.load() }
    }
}
