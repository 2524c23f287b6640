//! Splits the replay over several machines, and joins their findings.
//!
//! Every share follows the published writes of all records. Share `i` of `n` replays every `n`th slot from the
//! state that they give, and works out the roots of every `n`th chain. If no share finds a write other than
//! its replay's, then every slot started from the state of a serial replay.

use crate::{
    Error, Findings,
    findings::{Tally, report},
    ledger::Ledger,
};
use flotilla_protocol::{Chain, RecordHash, Slot};
use serde::{Deserialize, Serialize};
use std::{
    fmt, fs,
    path::{Path, PathBuf},
};

pub(crate) const LEFT_TO_ANOTHER: &str =
    "signers, and what clients were told, which are left to the share with the history";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    number: u16,
    of: u16,
}

/// What a check looked at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    pub share: Share,
    pub last_slot: Slot,
    pub last_record: RecordHash,
}

impl Share {
    pub const WHOLE: Self = Self { number: 0, of: 1 };

    /// Shares are numbered from 0.
    pub fn new(number: u16, of: u16) -> Option<Self> {
        (number < of).then_some(Self { number, of })
    }

    /// Where the check of the history in `dir` looks for this share's findings.
    pub fn file(self, dir: &Path) -> PathBuf {
        dir.join(format!("share-{}.json", self.number))
    }

    pub(crate) fn has_slot(self, slot: Slot) -> bool {
        slot % u64::from(self.of) == u64::from(self.number)
    }

    pub(crate) fn has_chain(self, chain: Chain) -> bool {
        chain.index() % usize::from(self.of) == usize::from(self.number)
    }

    fn others(self) -> impl Iterator<Item = Self> {
        (0..self.of).map(move |number| Self { number, ..self }).filter(move |other| *other != self)
    }
}

impl Default for Share {
    fn default() -> Self {
        Self::WHOLE
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "share {}/{}", self.number, self.of)
    }
}

/// Adds the findings of the other shares, and notes whatever they did not cover.
pub(crate) fn join_others(own: Share, history: &Path, ledger: &Ledger, tally: &Tally) -> Result<(), Error> {
    let last_busy = ledger.slots.partition_point(|record| record.end < ledger.end()) as Slot;
    for share in own.others() {
        let path = share.file(history);
        if !path.exists() {
            tally.leave_gap(format!("{share} of the replay, because there is no {}", path.display()));
            continue;
        }
        let mut findings =
            read(&path, share).map_err(|cause| Error::Share { path, cause: cause.to_string() })?;
        let Scope { last_slot, last_record, .. } = findings.scope;
        if ledger.record(last_slot).is_none_or(|record| record.hash != last_record) {
            report!(tally, FinalChanged, "{share} saw {last_record} as the final record of slot {last_slot}");
        } else if last_slot < last_busy {
            tally.leave_gap(format!(
                "{share} of slots {} to {last_busy}, because it ended early",
                last_slot + 1
            ));
        }
        findings.skipped.retain(|what| what != LEFT_TO_ANOTHER);
        tally.add(findings);
    }
    Ok(())
}

fn read(path: &Path, share: Share) -> Result<Findings, Box<dyn std::error::Error>> {
    match serde_json::from_slice::<Findings>(&fs::read(path)?)? {
        findings if findings.scope.share == share => Ok(findings),
        findings => Err(format!("it is of {}, not of {share}", findings.scope.share).into()),
    }
}
