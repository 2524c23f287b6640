//! `flotilla verify`: replays an export with no network and no state.

use crate::export_dir;
use anyhow::{Context, Result, ensure};
use flotilla_protocol::Chain;
use std::{io, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// A directory that `flotilla export` wrote
    #[arg(value_name = "E")]
    export: PathBuf,
    /// Replay only this chain, from its own witness and the journal
    #[arg(long, value_name = "N")]
    chain: Option<Chain>,
}

pub fn run(Args { export, chain }: Args) -> Result<()> {
    ensure!(export.is_dir(), "{} is not a directory; `flotilla export` writes one", export.display());
    let export = export_dir::read(&export, chain).map_err(|error| {
        // A file that cannot be read says nothing about the record.
        let verdict = if error.is::<io::Error>() { "not checked" } else { "invalid" };
        error.context(verdict)
    })?;
    if let Some(chain) = chain {
        ensure!(
            export.trusted.params.all_chains().contains(chain),
            "not checked: the network has no chain {chain}"
        );
    }
    chain.map_or_else(|| export.verify(), |chain| export.verify_chain(chain)).context("invalid")?;
    let header = &export.record.header;
    let (scope, transactions) = match chain {
        Some(chain) => (format!("chain {chain}"), header.blocks[chain.index()].totals.listed),
        None => (format!("{} chains", header.blocks.len()), header.transactions()),
    };
    println!(
        "valid: slot {}, {transactions} transactions on {scope}, record {}",
        header.slot(),
        header.hash()
    );
    Ok(())
}
