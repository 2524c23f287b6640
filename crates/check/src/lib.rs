//! The judge: checks what clients were told against a plain serial replay of the final records.
//!
//! It shares no scheduler, cache, trie or cross-chain code with the nodes. Its EVM is one stock revm for
//! each chain, joined by a second implementation of the crossing rules. `docs/promises.md` lists the checks.

mod compare;
mod evm;
mod findings;
mod history;
mod ledger;
mod record;
mod replay;
mod source;
mod state;

pub use findings::{Findings, Occurrences, Violation};
pub use source::{FinalSlot, Gateways, Source, SourceError};
pub use state::ColdFormula;

use flotilla_load::history::HistoryError;
use flotilla_protocol::{Params, Slot, genesis::GenesisState};
use std::path::Path;

/// What a check is given.
pub struct Evidence<'a> {
    /// A history directory or file. With none, only the records are judged.
    pub history: Option<&'a Path>,
    pub params: &'a Params,
    /// Held in memory, at about 80 bytes a key.
    pub genesis: &'a dyn GenesisState,
    /// The rest of a genesis that is too big to hold. With it, state roots cannot be compared.
    pub cold: Option<ColdFormula>,
    pub source: &'a dyn Source,
}

/// Why there is no verdict. A broken promise is a finding, not an error.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read the history: {0}")]
    History(#[from] HistoryError),
    #[error("the history answers send {0} before it records that send")]
    UnknownSend(u64),
    #[error("cannot fetch the final records: {0}")]
    Source(#[from] SourceError),
}

/// Replays every final record from genesis, and judges the history by the result.
///
/// It blocks for about as long as serial execution takes, and waits on rayon's global pool, so it must not be
/// called from that pool. `progress` is given each slot that is done, and the last.
pub fn check(evidence: &Evidence<'_>, progress: &mut dyn FnMut(Slot, Slot)) -> Result<Findings, Error> {
    let tally = findings::Tally::default();
    let history = evidence.history.map(history::History::read).transpose()?;
    let mut ledger = ledger::Ledger::new(evidence.params, history.as_ref());
    let last = evidence
        .source
        .newest_final(history.as_ref().map_or(0, history::History::last_slot_with_a_receipt))?;
    replay::replay(evidence, last, &mut ledger, &tally, progress)?;
    match &history {
        Some(history) => history::judge(history, &ledger, &tally),
        None => tally.skip("what clients were told, because there is no history".into()),
    }
    Ok(tally.finish())
}
