//! `flotilla verify`: replays one slot with no state and no keys, from an export or a public gateway. See [`audit`] for
//! every slot.

use super::audit;
use crate::{export_dir, export_rpc};
use alloy_primitives::B256;
use anyhow::{Context, Result, ensure};
use flotilla_protocol::{Chain, Slot, codec::DecodeError};
use flotilla_trie::WitnessError;
use flotilla_verifier::{Export, ExportError};
use std::{
    io,
    path::{Path, PathBuf},
};

#[derive(clap::Args)]
pub struct Args {
    /// A directory that `flotilla export` wrote
    #[arg(value_name = "EXPORT", required_unless_present_any = ["gateway", "exports"], conflicts_with = "gateway")]
    export: Option<PathBuf>,
    /// Fetch the slot from this gateway, such as http://127.0.0.1:8545
    #[arg(long, value_name = "URL", requires = "slot", value_parser = crate::gateway_url::parse)]
    gateway: Option<String>,
    /// A sealed slot, by the number of its blocks
    #[arg(long, value_name = "N", requires = "gateway", conflicts_with = "export", value_parser = clap::value_parser!(u64).range(1..))]
    slot: Option<Slot>,
    /// Work out the witnesses from genesis and the earlier records, as is done when the network no longer has them
    #[arg(long, requires = "gateway", conflicts_with = "export")]
    rebuild: bool,
    /// Replay only this chain, from its own witness and the journal
    #[arg(long, value_name = "N")]
    chain: Option<Chain>,
    #[command(flatten, next_help_heading = "Every slot")]
    audit: audit::Args,
}

fn read(export: &Path, chain: Option<Chain>) -> Result<Export> {
    ensure!(export.is_dir(), "{} is not a directory; `flotilla export` writes one", export.display());
    let trusted = export_dir::read_roots(export).context("not checked")?;
    export_dir::read(export, trusted, chain).map_err(verdict)
}

/// A file that cannot be read, or that needs a newer release, says nothing about the record.
pub fn verdict(error: anyhow::Error) -> anyhow::Error {
    let is_unjudged = error.is::<io::Error>()
        || matches!(error.downcast_ref(), Some(ExportError::Rules(_) | ExportError::Version(_)))
        || matches!(error.downcast_ref(), Some(ExportError::Witness(_, WitnessError::Version(_))))
        || matches!(error.downcast_ref(), Some(DecodeError::Version(_)));
    error.context(if is_unjudged { "not checked" } else { "invalid" })
}

pub fn run(Args { export, gateway, slot, rebuild, chain, audit }: Args) -> Result<()> {
    if let Some(url) = audit.exports.clone() {
        return crate::block_on(audit::run(url, audit));
    }
    let export = match gateway.zip(slot) {
        Some((url, slot)) => export_rpc::fetch(url, slot, chain, rebuild).context("not checked")?,
        None => read(&export.context("name an export or a gateway")?, chain)?,
    };
    if let Some(chain) = chain {
        ensure!(
            export.trusted.params.all_chains().contains(chain),
            "not checked: the network has no chain {chain}"
        );
    }
    chain
        .map_or_else(|| export.verify(), |chain| export.verify_chain(chain))
        .map_err(|error| verdict(error.into()))?;
    report(&export, chain, None);
    Ok(())
}

pub fn report(export: &Export, chain: Option<Chain>, roots: Option<B256>) {
    let header = &export.record.header;
    let (scope, transactions) = match chain {
        Some(chain) => (format!("chain {chain}"), header.blocks[chain.index()].totals.listed),
        None => (format!("{} chains", header.blocks.len()), header.transactions()),
    };
    let roots = roots.map_or(String::new(), |roots| format!(", roots {roots}"));
    println!(
        "valid: slot {}, {transactions} transactions on {scope}{roots}, record {}",
        export.trusted.params.first_block.number(header.slot()),
        header.hash()
    );
}
