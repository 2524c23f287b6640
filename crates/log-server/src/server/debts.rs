//! The copies that an audit expects of other nodes. No I/O.
//!
//! A node that should take a copy may be unable to, though it is alive. If it is late, the next in line takes its turn.

use flotilla_log::ledger::StoreId;
use flotilla_protocol::FrameHash;
use std::{collections::HashMap, time::Duration};
use tokio::time::Instant;

/// How long a node has to confirm a copy.
const PATIENCE: Duration = Duration::from_secs(4);
/// For how long one that did not is passed over.
const MEMORY: Duration = Duration::from_secs(60);

pub(super) type Debt = (StoreId, FrameHash);

#[derive(Default)]
pub(super) struct Debts {
    since: HashMap<Debt, Instant>,
    last_late: HashMap<StoreId, Instant>,
}

impl Debts {
    /// Forgets all others.
    pub fn note(&mut self, owed: &[Debt]) {
        let now = Instant::now();
        self.since = owed.iter().map(|debt| (*debt, *self.since.get(debt).unwrap_or(&now))).collect();
        let late = self.since.iter().filter(|(_, since)| now - **since > PATIENCE);
        self.last_late.extend(late.map(|((id, _), _)| (*id, now)));
    }

    pub fn is_late(&self, id: StoreId) -> bool {
        self.last_late.get(&id).is_some_and(|at| at.elapsed() < MEMORY)
    }
}
