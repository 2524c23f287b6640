//! What a [starting](super::rejoin) member asks of its peers.

use super::{
    Configuration, Entry, Evidence, LogId, Types, Vote,
    farewell::{Farewell, Kept},
    incarnation::Known,
    tally::Tally,
};
use crate::server::trust::Doubt;
use flotilla_log::ledger::Clearings;
use flotilla_protocol::request;
use openraft::type_config::alias::LeaderIdOf;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// A term and who leads it, or hopes to. These are totally ordered.
pub(super) type LeaderId = LeaderIdOf<Types>;
/// Tells one start of a voter from all others.
pub(super) type Boot = u64;

#[derive(Serialize, Deserialize)]
pub(super) struct GetStanding;
request!(GetStanding, "raft.standing", Standing);

/// The peer answers once its disk has the bar and the incarnations, and with `None` if that has failed.
#[derive(Serialize, Deserialize)]
pub(super) struct Warn {
    pub boot: Boot,
    /// Before answering, stop taking messages from this leader and all earlier ones.
    pub bar: Option<LeaderId>,
    pub doubt: Option<Doubt>,
    pub incarnations: Known,
}
request!(Warn, "raft.warn", Option<Standing>);

#[derive(Serialize, Deserialize)]
pub(super) struct Standing {
    pub boot: Boot,
    pub vote: Vote,
    pub configuration: Configuration,
    pub floor: Option<LogId>,
    pub barred: Option<LeaderId>,
    pub is_sure: bool,
    pub evidence: Evidence,
    pub cleared: Clearings,
    /// For the caller.
    pub kept: Kept,
    /// The farewells of voters that it has not heard start since, by name.
    pub stopped: BTreeMap<String, Farewell>,
    pub incarnations: Known,
    pub tally: Tally,
    /// How long its current or last sync has taken.
    #[serde(default)]
    pub sync: Duration,
}

impl Standing {
    pub fn last(&self) -> Option<LogId> {
        self.configuration.last
    }
}

/// Some of the entries that follow this one, if the voter has it, and the newest that it knows to be committed.
#[derive(Serialize, Deserialize)]
pub(super) struct GetEntries(pub LogId);
request!(GetEntries, "raft.entries", (Vec<Entry>, Option<LogId>));
