//! `flotilla history`: serves old reads from the index and the archive, with no state and no keys.

use super::{follow, index::once_there};
use crate::{archives, local::LOOPBACK, quotas::ReadQuota, scratch, signers};
use alloy_primitives::Address;
use anyhow::Result;
use flotilla_archive::S3Keys;
use flotilla_index::{Index, Reader};
use flotilla_protocol::RecordHeader;
use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};
use tokio::{runtime::Runtime, sync::watch, task::spawn_blocking};

#[derive(clap::Args)]
pub struct Args {
    /// The network's archive, or a copy: an s3:// or file:// URL
    #[arg(long, value_name = "URL")]
    archive: String,
    /// Where `flotilla index` writes
    #[arg(long, value_name = "URL")]
    index: String,
    /// Believe only what this key has signed. `flotilla index` logs it. Only a test network may leave it out
    #[arg(long, value_name = "ADDRESS")]
    indexer: Option<Address>,
    /// Serve JSON-RPC on this port
    #[arg(long)]
    port: u16,
    /// Listen on this address
    #[arg(long, default_value = LOOPBACK)]
    host: IpAddr,
    #[command(flatten)]
    quota: ReadQuota,
}

pub async fn run(Args { archive, index, indexer, port, host, quota }: Args) -> Result<()> {
    super::node::start_logging();
    let listener = follow::listen(SocketAddr::new(host, port)).await?;
    // Requests can take every blocking thread while they wait for the stores, whose reads need such threads too.
    let stores = &*Box::leak(Box::new(Runtime::new()?));
    let open = move || once_there(|| Index::open(&index, S3Keys::from_env(), stores.handle().clone()));
    let index = spawn_blocking(open).await??.signed_by(indexer);
    let (address, params) = (listener.local_addr()?, index.params.clone());
    signers::require(
        indexer.is_some(),
        &params,
        "--indexer ADDRESS, which `flotilla index` logs at its start",
    )?;
    let quotas = quota.at(host, &params)?;
    let reader = Arc::new(Reader::new(
        index,
        archives::open_copy(&archive, &params).await?,
        scratch::or_default(None),
    ));
    let (announce, newest) = watch::channel(Arc::new(RecordHeader::genesis(&params)));
    let (follower, first) = (reader.clone(), params.first_block);
    let following = spawn_blocking(move || {
        follower.follow(|header| {
            let slot = header.slot();
            // The first block has the timestamp of genesis, so with only that it counts as behind.
            if announce.send_replace(header).slot() <= 1 && slot > 1 {
                let block = first.number(slot);
                println!("ready: block {block} is served at http://{address}/any");
            }
        })
    });
    let threads = rayon::current_num_threads().div_ceil(2);
    flotilla_gateway::serve_history(listener, params, reader, newest, threads, quotas).await?;
    match following.await?? {}
}
