//! `flotilla index`: stores what only a replay of each export shows.

use super::import::create_destination;
use crate::{bridged::read_hex, export_rpc::recorded_slot, signers};
use alloy_primitives::Address;
use anyhow::Result;
use flotilla_archive::{ArchiveError, S3Keys};
use flotilla_bridge::Key;
use flotilla_exports::Exports;
use flotilla_index::{Error, Index, Indexer};
use std::{path::PathBuf, sync::Arc, thread, time::Duration};
use tokio::{runtime::Handle, task::spawn_blocking};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Where `flotilla publish` stores exports: an s3:// or file:// URL
    #[arg(long, value_name = "URL")]
    exports: String,
    /// An s3:// or file:// URL. Any number of indexers may have the same one
    #[arg(long, value_name = "URL")]
    to: String,
    /// Write whatever is missing or damaged from this block on [default: go on from the newest, or the first export]
    #[arg(long, value_name = "N")]
    from: Option<u64>,
    /// Believe only exports that one of these has signed. `flotilla publish` logs it. Only a test network may leave it out
    #[arg(long, value_name = "ADDRESS,…", value_delimiter = ',')]
    publisher: Vec<Address>,
    /// Sign the index with the 32 bytes of hex in this file. Give all indexers the same. Only a test network may leave it out
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// First sign all that the index holds, unchecked. Use it once, for an index of an earlier release or key
    #[arg(long, requires = "key")]
    adopt: bool,
}

/// Waits while a store is out of reach, or its writer has yet to begin.
pub fn once_there<T>(attempt: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    use flotilla_exports::Error::{NoExports, Store};
    loop {
        match attempt() {
            Err(error @ (Error::NoIndex(_) | Error::Exports(NoExports(_)))) => {
                tracing::warn!(%error, "waiting")
            }
            Err(Error::Store(error) | Error::Exports(Store(error)))
                if error.may_pass() || matches!(error, ArchiveError::NoDirectory(_)) =>
            {
                tracing::warn!(%error, "waiting")
            }
            outcome => return outcome,
        }
        thread::sleep(RETRY_PAUSE);
    }
}

pub async fn run(Args { exports, to, from, publisher, key, adopt }: Args) -> Result<()> {
    super::node::start_logging();
    let key = key.map(|path| read_hex::<Key>(&path).map(Arc::new)).transpose()?;
    key.iter().for_each(|key| tracing::info!("signing as --indexer {}", key.address()));
    create_destination(&to)?;
    let index = move || {
        let runtime = Handle::current();
        let exports = once_there(|| Ok(runtime.block_on(Exports::open(&exports, S3Keys::from_env()))?))?;
        let exports = signers::believing(exports, publisher)?;
        let (params, first) = (&exports.params, exports.params.first_block);
        signers::require(key.is_some(), params, "--key FILE, which `openssl rand -hex 32 > FILE` makes")?;
        let from = from.map(|number| recorded_slot(params, number)).transpose()?;
        let awaited = once_there(|| Ok(runtime.block_on(exports.slots())?))?.pop_last().unwrap_or(0);
        let indexer = once_there(|| {
            let mut index = Index::create(&to, S3Keys::from_env(), params.clone(), runtime.clone())?;
            if let Some(key) = key.clone() {
                index = index.signing(move |digest| key.sign(digest));
            }
            if adopt {
                let signed = index.adopt()?;
                tracing::info!(signed, "the index is adopted, so leave out --adopt from now on");
            }
            Indexer::new(index, exports.clone(), from)
        })?;
        match indexer.run(awaited, move |slot| println!("ready: block {} is indexed", first.number(slot)))? {}
    };
    spawn_blocking(index).await?
}
