//! `flotilla export`: writes one record with its roots and witnesses, for `flotilla verify`.

use crate::{
    cluster_dir::ClusterDir,
    export_dir,
    export_rpc::{VERDICT_PATIENCE, recorded_slot},
    operator::Operator,
};
use anyhow::{Context, Result, ensure};
use flotilla_protocol::Slot;
use flotilla_verifier::{Export, Sources};
use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// A sealed slot whose witnesses the chain nodes still keep, by the number of its blocks
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    slot: Slot,
    /// The directory to write
    #[arg(long, value_name = "EXPORT")]
    out: PathBuf,
}

pub async fn run(Args { dir, slot, out }: Args) -> Result<()> {
    let operator = Operator::open(&dir)?;
    let export = fetch(&operator, recorded_slot(&operator.cluster.params, slot)?).await?;
    export_dir::write(&out, &export)?;
    println!("wrote slot {slot} ({} transactions) to {}", export.record.header.transactions(), out.display());
    Ok(())
}

/// Only the wait for verdicts has a time limit. A large slot takes as long as it takes.
pub async fn fetch(operator: &Operator, slot: Slot) -> Result<Export> {
    let sources = Sources::new(&operator.net, operator.cluster.clone());
    let number = |slot| operator.cluster.params.first_block.number(slot);
    let deadline = Instant::now() + VERDICT_PATIENCE;
    let once_verified = async {
        loop {
            let sealed = sources.log.status().await?.sealed;
            ensure!(slot <= sealed, "the newest sealed slot is {}", number(sealed));
            if let Some(export) = Export::fetch(&sources, slot).await? {
                return Ok(export);
            }
            ensure!(
                Instant::now() < deadline,
                "it is not verified yet; `flotilla status` says what it waits for"
            );
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    once_verified.await.with_context(|| format!("cannot export slot {}", number(slot)))
}
