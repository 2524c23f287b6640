//! The judge: checks what clients were told against a serial replay of the final records.
//!
//! It shares no scheduler, cache, trie or cross-chain code with the nodes. Its EVM is one stock revm for
//! each chain, joined by a second implementation of the crossing rules. `docs/design/promises.md` lists the checks.

mod evm;
mod feeds;
mod findings;
mod history;
mod ledger;
mod record;
mod replay;
mod share;
mod signers;
mod source;
mod state;

pub use findings::{Coverage, Failure, Findings, Occurrences, Violation};
pub use share::{Scope, Share};
pub use source::{FinalSlot, Gateways, RecordReader, Source, SourceError};
pub use state::ColdFormula;

use flotilla_load::history::HistoryError;
use flotilla_protocol::{Params, Slot, cluster::NodeSpec, genesis::GenesisState};
use signers::Signer;
use std::path::{Path, PathBuf};

/// What a check is given.
pub struct Evidence<'a> {
    /// A history directory or file. With none, only the records are judged.
    pub history: Option<&'a Path>,
    pub params: &'a Params,
    /// They tell which faults left the cluster unable to serve.
    pub nodes: &'a [NodeSpec],
    /// Held in memory, at about 80 bytes a key.
    pub genesis: &'a dyn GenesisState,
    /// The rest of a genesis that is too big to hold. With it, state roots cannot be compared.
    pub cold: Option<ColdFormula>,
    pub source: &'a dyn Source,
}

/// How a check goes about its work. The verdict does not depend on it.
pub struct Method<'a> {
    /// The part of the replay that this process does. The one with the history adds the others' findings.
    pub share: Share,
    /// While this is true, the check keeps up with the cluster, waits out its failures, and leaves the history unread.
    pub follows: &'a (dyn Fn() -> bool + Sync),
    /// Where a check of a history keeps its digest of the writes, about 60 bytes a transaction.
    pub scratch: PathBuf,
    /// A slot is replayed in pieces of whole frames, each with at least this many transactions.
    pub piece_transactions: usize,
    /// How many of each violation are kept.
    pub examples: usize,
}

impl Default for Method<'_> {
    fn default() -> Self {
        Self {
            share: Share::WHOLE,
            follows: &|| false,
            scratch: std::env::temp_dir(),
            piece_transactions: 2_000,
            examples: findings::EXAMPLES,
        }
    }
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
    #[error("cannot judge the records: {0}")]
    Rules(#[from] flotilla_protocol::UnknownRules),
    #[error("cannot keep the digest of the writes: {0}")]
    Scratch(#[from] std::io::Error),
    #[error("{}: {cause}", path.display())]
    Share { path: PathBuf, cause: String },
}

/// Replays every final record from genesis, and judges the history by the result.
///
/// It blocks, and uses every core. `progress` is given each slot that is done, and the newest final one.
pub fn check(
    evidence: &Evidence<'_>,
    method: &Method<'_>,
    progress: &mut dyn FnMut(Slot, Slot),
) -> Result<Findings, Error> {
    let pool =
        rayon::ThreadPoolBuilder::new().stack_size(evm::STACK_BYTES).build().expect("threads can be started");
    let tally = findings::Tally::keeping(method.examples);
    let origins = pool.install(|| state::Origin::all(evidence));
    let mut ledger =
        evidence.history.map(|_| ledger::Ledger::new(evidence.params, &method.scratch)).transpose()?;
    let is_alone = evidence.history.is_none() && method.share == Share::WHOLE;
    let signer = if is_alone { Signer::Recovered } else { Signer::AsPublished };
    let replay = replay::Replay { evidence, method, pool: &pool, tally: &tally, signer };
    let scope = replay.run(&origins, ledger.as_mut(), progress)?;
    match evidence.history.zip(ledger) {
        Some((path, mut ledger)) => pool.install(|| {
            share::join_others(method.share, path, &ledger, &tally)?;
            ledger.fates.index(&tally);
            let history = history::History::read(path, evidence.params.first_block, &ledger, &tally)?;
            signers::recover(evidence, &ledger, &history.unvouched, &tally)?;
            feeds::check(evidence, &ledger, &history.followed, &tally)?;
            ledger.writes.trace(history.keys_read(), &origins)?;
            history::judge(&history, &ledger, evidence, &tally);
            Ok::<_, Error>(())
        })?,
        None if is_alone => tally.skip("what clients were told, because there is no history".into()),
        None => tally.skip(share::LEFT_TO_ANOTHER.into()),
    }
    Ok(Findings { scope, ..tally.finish() })
}
