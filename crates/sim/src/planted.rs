//! The bugs that can be planted in the nodes. `tests/planted.rs` shows that each is caught.

use anyhow::{Context, Result};
use flotilla_probe::Bug::{self, *};

const ALL: [Bug; 16] = [
    MissingSync,
    MissingNameSync,
    EarlyEntryAck,
    EntryBeforeBody,
    ProposalWithoutBody,
    AppendWithoutBody,
    ChosenWithoutRecord,
    ChosenWithoutBody,
    ClosedWithoutTail,
    StaleSalvage,
    ForgottenWitness,
    ReadBehindStream,
    NoFencing,
    StaleConfirmation,
    HastyReorg,
    SkippedRefresh,
];

pub fn named(name: &str) -> Result<Bug> {
    ALL.into_iter().find(|bug| format!("{bug:?}") == name).with_context(|| format!("it is none of {ALL:?}"))
}
