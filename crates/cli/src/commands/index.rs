//! `flotilla index`: stores what only a replay of each export shows.

use super::import::create_destination;
use crate::export_rpc::recorded_slot;
use anyhow::Result;
use flotilla_archive::{ArchiveError, S3Keys};
use flotilla_exports::Exports;
use flotilla_index::{Error, Index, Indexer};
use std::{thread, time::Duration};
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

pub async fn run(Args { exports, to, from }: Args) -> Result<()> {
    super::node::start_logging();
    create_destination(&to)?;
    let index = move || {
        let runtime = Handle::current();
        let exports = once_there(|| Ok(runtime.block_on(Exports::open(&exports, S3Keys::from_env()))?))?;
        let params = &exports.params;
        let from = from.map(|number| recorded_slot(params, number)).transpose()?;
        let mut awaited =
            Some(once_there(|| Ok(runtime.block_on(exports.slots())?))?.pop_last().unwrap_or(0));
        let indexer = once_there(|| {
            let index = Index::create(&to, S3Keys::from_env(), params.clone(), runtime.clone())?;
            Indexer::new(index, exports.clone(), from)
        })?;
        let reached = |slot| {
            if awaited.take_if(|awaited| *awaited <= slot).is_some() {
                println!("ready: block {} is indexed", params.first_block.number(slot));
            }
        };
        match indexer.run(reached)? {}
    };
    spawn_blocking(index).await?
}
