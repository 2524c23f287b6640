//! `flotilla follow`: a node with no keys that verifies every final record, keeps all history and serves reads.

use crate::{
    export_rpc::{FinalRecords, Gateway},
    quotas::ReadQuota,
};
use anyhow::{Context, Result, ensure};
use flotilla_follower::{Follower, Scope, Store};
use flotilla_protocol::{Chain, ChainSet, Params, Quotas, RecordHeader};
use std::{
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::Arc,
};
use tokio::{net::TcpListener, sync::watch, task::spawn_blocking};

#[derive(clap::Args)]
pub struct Args {
    /// A gateway, such as http://127.0.0.1:8545
    #[arg(long, value_name = "URL", value_parser = crate::gateway_url::parse)]
    gateway: String,
    /// Where the history is kept
    #[arg(long)]
    dir: PathBuf,
    /// Serve JSON-RPC on this port
    #[arg(long)]
    port: u16,
    /// Listen on this address
    #[arg(long, default_value = "127.0.0.1")]
    host: IpAddr,
    /// Follow only these chains, as in 7,12 [default: all]
    #[arg(long, value_name = "N,N", value_delimiter = ',')]
    chains: Vec<Chain>,
    /// Where `flotilla import` put the state of chains that were imported. Only the first start reads it
    #[arg(long, value_name = "URL")]
    state: Option<String>,
    #[command(flatten)]
    quota: ReadQuota,
}

fn open(Args { gateway, dir, chains, .. }: &Args) -> Result<Store> {
    let wanted = |params: &Params| {
        let (named, all) = (ChainSet::from_iter(chains.iter().copied()), params.all_chains());
        ensure!(named.difference(all).is_empty(), "the network has only {} chains", params.chains);
        Ok(if named.is_empty() { all } else { named })
    };
    let store = Store::open(&dir.join("follower"), || {
        let params = Gateway::new(gateway.clone()).params()?;
        anyhow::Ok(Scope { chains: wanted(&params)?, params })
    })?;
    let held = Vec::from_iter(store.scope.chains.iter().map(|chain| chain.to_string())).join(",");
    ensure!(wanted(&store.scope.params)? == store.scope.chains, "{} follows --chains {held}", dir.display());
    Ok(store)
}

pub async fn run(args: Args) -> Result<()> {
    super::node::start_logging();
    let listener = listen(SocketAddr::new(args.host, args.port)).await?;
    let (store, gateway) = (Arc::new(open(&args)?), Gateway::new(args.gateway));
    let quotas = args.quota.at(args.host, &store.scope.params)?;
    let follower =
        Follower::resume(store.clone(), || gateway.genesis(store.scope.chains, args.state.as_deref()))?;
    serve(listener, store, follower, gateway, quotas).await
}

pub async fn listen(address: SocketAddr) -> Result<TcpListener> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

/// Follows, and serves reads, until a record is wrong or the store fails.
pub async fn serve(
    listener: TcpListener,
    store: Arc<Store>,
    follower: Follower,
    gateway: Gateway,
    quotas: Quotas,
) -> Result<()> {
    let (address, params) = (listener.local_addr()?, store.scope.params.clone());
    let (announce, newest) = watch::channel(Arc::new(RecordHeader::genesis(&params)));
    let (upstream, first, mut is_ready) = (FinalRecords::new(gateway, &params), params.first_block, false);
    let reached = move |header: &Arc<RecordHeader>, has_caught_up: bool| {
        if announce.borrow().slot() < header.slot() {
            announce.send_replace(header.clone());
        }
        if has_caught_up && !std::mem::replace(&mut is_ready, true) {
            println!(
                "ready: slot {} is verified, and served at http://{address}/chain/<n>",
                first.number(header.slot())
            );
        }
    };
    let following = spawn_blocking(move || follower.run(upstream, reached));
    flotilla_gateway::serve_history(
        listener,
        params,
        store,
        newest,
        rayon::current_num_threads().div_ceil(2),
        quotas,
    )
    .await?;
    match following.await?? {}
}
