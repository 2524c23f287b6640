//! `flotilla export`: writes one record with its roots and witnesses, for `flotilla verify`.

use crate::{cluster_dir::ClusterDir, export_dir, operator::Operator};
use anyhow::{Context, Result, ensure};
use flotilla_protocol::Slot;
use flotilla_verifier::{Export, Sources};
use std::{path::PathBuf, time::Duration};

/// How long to wait for the verdicts on a slot that is sealed.
const VERDICT_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// A sealed slot whose witnesses the chain nodes still keep
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    slot: Slot,
    /// The directory to write
    #[arg(long, value_name = "E")]
    out: PathBuf,
}

pub async fn run(Args { dir, slot, out }: Args) -> Result<()> {
    let export = fetch(&Operator::open(&dir)?, slot).await?;
    export_dir::write(&out, &export)?;
    println!("wrote slot {slot} ({} transactions) to {}", export.record.header.transactions(), out.display());
    Ok(())
}

pub async fn fetch(operator: &Operator, slot: Slot) -> Result<Export> {
    let sources = Sources::new(&operator.net, operator.cluster.clone());
    let once_verified = async {
        loop {
            let sealed = sources.log.status().await?.sealed;
            ensure!(slot <= sealed, "the newest sealed slot is {sealed}");
            match Export::fetch(&sources, slot).await? {
                Some(export) => return Ok(export),
                None => tokio::time::sleep(Duration::from_millis(200)).await,
            }
        }
    };
    let fetched = tokio::time::timeout(VERDICT_PATIENCE, once_verified).await;
    fetched.context("it is not verified yet").flatten().with_context(|| format!("cannot export slot {slot}"))
}
