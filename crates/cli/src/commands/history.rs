//! `flotilla history`: serves old reads from the index and the archive, with no state and no keys.

use super::{follow, index::once_there};
use crate::{archives, local::LOOPBACK, scratch};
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
    /// Serve JSON-RPC on this port
    #[arg(long)]
    port: u16,
    /// Listen on this address
    #[arg(long, default_value = LOOPBACK)]
    host: IpAddr,
}

pub async fn run(Args { archive, index, port, host }: Args) -> Result<()> {
    super::node::start_logging();
    let listener = follow::listen(SocketAddr::new(host, port)).await?;
    // Requests can take every blocking thread while they wait for the stores, whose reads need such threads too.
    let stores = &*Box::leak(Box::new(Runtime::new()?));
    let open = move || once_there(|| Index::open(&index, S3Keys::from_env(), stores.handle().clone()));
    let index = spawn_blocking(open).await??;
    let (address, params) = (listener.local_addr()?, index.params.clone());
    let reader = Arc::new(Reader::new(
        index,
        archives::open_copy(&archive, &params).await?,
        scratch::or_default(None),
    ));
    let (announce, newest) = watch::channel(Arc::new(RecordHeader::genesis(&params)));
    let (follower, first) = (reader.clone(), params.first_block);
    let following = spawn_blocking(move || {
        follower.follow(|header| {
            let block = first.number(header.slot());
            if announce.send_replace(header).slot() == 0 {
                println!("ready: block {block} is served at http://{address}/any");
            }
        })
    });
    let threads = rayon::current_num_threads().div_ceil(2);
    flotilla_gateway::serve_history(listener, params, reader, newest, threads).await?;
    match following.await?? {}
}
