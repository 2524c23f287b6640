//! `flotilla publish`: stores each final slot's export.

use super::import::create_destination;
use crate::{
    cluster_dir::{ClusterDir, GenesisSource},
    export_rpc::recorded_slot,
    files, local, scratch,
};
use anyhow::{Result, ensure};
use flotilla_archive::{Archive, S3Keys};
use flotilla_exports::{Error, Exports, GenesisFiles, Past, Publisher};
use flotilla_net::OPERATOR;
use flotilla_protocol::Params;
use flotilla_verifier::Sources;
use std::{path::PathBuf, sync::Arc, time::Duration};
use tokio::{runtime::Handle, time::sleep};

const RETRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// An s3:// or file:// URL. Run two publishers with the same one
    #[arg(long, value_name = "URL")]
    to: String,
    /// Delete exports once the network has made this many days of later slots
    #[arg(long, value_name = "DAYS", default_value_t = 10.0, value_parser = days)]
    keep_days: f64,
    /// Begin at this slot, if the URL has no exports yet [default: the oldest that would be kept]
    #[arg(long, value_name = "N")]
    from: Option<u64>,
    /// A directory for rebuilding witnesses. With more room, a long gap takes fewer passes over the state [default: $TMPDIR, or /var/tmp]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

pub fn days(text: &str) -> Result<f64> {
    let days: f64 = text.parse()?;
    ensure!(days > 0.0 && days <= 100_000.0, "it must be above 0, and at most 100000");
    Ok(days)
}

pub fn slots_in(days: f64, params: &Params) -> u64 {
    (days * 86_400_000.0 / params.slot_ms as f64).ceil() as u64
}

pub async fn run(Args { dir, to, keep_days, from, scratch }: Args) -> Result<()> {
    local::end_with_parent()?;
    super::node::start_logging();
    let (cluster, holder) = (Arc::new(dir.cluster()?), dir.publishing_as()?);
    let (params, sources) = (&cluster.params, Sources::new(&dir.network(holder)?, cluster.clone()));
    let (kept_slots, scratch) = (slots_in(keep_days, params), scratch::or_default(scratch));
    let from = from.map(|number| recorded_slot(params, number)).transpose()?;
    // These must fail now, and not when there is a gap.
    dir.check_genesis()?;
    tempfile::tempfile_in(&scratch).map_err(Error::Scratch)?;
    let genesis = GenesisSource::new(&dir);
    let past = Archive::of(&cluster)?;
    let past = past.map(|archive| Past::new(archive, params.clone(), genesis, scratch, Handle::current()));

    create_destination(&to)?;
    let key = dir.signing_key(holder)?;
    tracing::info!("signing as --publisher {}", key.address());
    if holder == OPERATOR {
        tracing::warn!(
            "this has the operator's key. `flotilla plan --add --key publisher` makes one that can only read"
        );
    }
    if crate::bridged::has_bridge(&dir)? && cluster.publisher != Some(key.address()) {
        tracing::warn!(
            "attesters sign nothing while their gateway is silent, until their config.toml has publisher = \"{}\"",
            key.address()
        );
    }
    let exports = Exports::of(&to, S3Keys::from_env(), params.clone())?.signing(move |it| key.sign(it));
    let paths = dir.genesis_files();
    let files = GenesisFiles {
        genesis: files::read(&paths.genesis)?.into(),
        population: files::read(&paths.population)?.into(),
    };
    let begin = async || {
        let oldest = (sources.log.status().await?.finalized + 1).saturating_sub(kept_slots);
        exports.begin(files.clone(), from.unwrap_or(oldest)).await
    };
    while let Err(error) = begin().await {
        match &error {
            Error::Fetch(_) => {}
            Error::Store(cause) if cause.may_pass() => {}
            _ => return Err(error.into()),
        }
        tracing::warn!(%error, "cannot begin to publish");
        sleep(RETRY_PAUSE).await;
    }
    drop(files);

    let mut is_ready = false;
    let whole = |slot| {
        if !std::mem::replace(&mut is_ready, true) {
            println!("ready: the exports have no gap through slot {}", params.first_block.number(slot));
        }
    };
    match Publisher::new(sources, exports, past, kept_slots, dir.place(0)?).run(whole).await {}
}
