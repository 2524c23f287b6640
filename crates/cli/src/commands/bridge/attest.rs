//! `flotilla bridge attest`, and what it needs of imported chains.

use super::Signer;
use crate::{
    archives,
    bridged::{self, read_hex},
    cluster_dir::{ClusterDir, GenesisSource, ImportsAt},
    commands::{follow, import, publish},
    export_rpc::Gateway,
    local::LOOPBACK,
    scratch,
};
use anyhow::{Context, Result, ensure};
use flotilla_archive::{Archive, Location, S3Keys};
use flotilla_bridge::{
    Archiving, Attester, Audit, Custody, Deployment, Followed, History, Imports, Witnesses,
};
use flotilla_exports::{Exports, Feed, Horizon, Past, Tip, genesis_roots};
use flotilla_follower::{Follower, Scope, Store};
use flotilla_protocol::{Chain, Params, Shard, cluster::Cluster};
use futures::{FutureExt, future::LocalBoxFuture};
use std::{
    env,
    net::{IpAddr, SocketAddr},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Command,
    sync::Arc,
    time::Duration,
};
use tokio::{
    net::TcpListener,
    runtime::Handle,
    task::{block_in_place, spawn_blocking},
};

const CONFIG_INTERVAL: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    signer: Signer,
    /// Where it keeps what it has verified
    #[arg(long)]
    data_dir: PathBuf,
    /// Serve signatures on this port
    #[arg(long)]
    port: u16,
    /// Verify what `flotilla publish` stores at this s3:// or file:// URL, and hold no state
    #[arg(long, value_name = "URL")]
    exports: Option<String>,
    /// At the first start, trust the portal's last payable checkpoint and go on from there, and not from genesis
    #[arg(long, requires = "exports", conflicts_with = "follower_port")]
    from_checkpoint: bool,
    /// Sign only slots that this copy of the archive has, which the operator cannot delete. It must have any imported chains too [default for a test network: the archives in DIR/config.toml]
    #[arg(long, value_name = "URL", requires = "exports", conflicts_with = "follower_port")]
    archive: Option<String>,
    /// Rely on the operator's own archive, though deleting that would leave users no escape
    #[arg(long, requires = "exports", conflicts_with = "follower_port")]
    trust_operators_archive: bool,
    /// Make the whole state from the archive this often, and stop signing if that fails for as long again
    #[arg(long, value_name = "DAYS", default_value_t = 7.0, value_parser = publish::days)]
    check_days: f64,
    /// A directory with room for one chain's genesis, or its writes since its snapshots [default: $TMPDIR, or /var/tmp]
    #[arg(long, value_name = "DIR", requires = "exports", conflicts_with = "follower_port")]
    scratch: Option<PathBuf>,
    /// Hold all state and history instead, and serve a follower's JSON-RPC on this port
    #[arg(long, value_name = "PORT", required_unless_present = "exports", conflicts_with = "exports")]
    follower_port: Option<u16>,
    /// Listen on this address
    #[arg(long, default_value = LOOPBACK)]
    host: IpAddr,
    /// Count these messages' exits as served, if a reorg made them fail through no fault of the builder
    #[arg(long, value_name = "N,N", value_delimiter = ',')]
    excuse: Vec<u64>,
    /// Veto every checkpoint. Two attesters that do so stop the network, and a week later let its portal freeze
    #[arg(long)]
    veto_all: bool,
}

#[derive(clap::Args)]
pub struct CheckImport {
    /// The dump that `flotilla import` was given. `-` is standard input
    file: PathBuf,
    /// The chain that started with this state
    #[arg(long, value_name = "N")]
    chain: Chain,
    #[command(flatten)]
    dir: ClusterDir,
    /// That of `bridge attest`
    #[arg(long)]
    data_dir: PathBuf,
    /// A directory on a disk, with room for up to three times the state [default: $TMPDIR, or /var/tmp]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

/// A history, and what keeps it up until it fails.
type Running = (Arc<dyn History>, LocalBoxFuture<'static, Result<()>>);

/// Unlike `follow`, it takes the genesis from its own files.
pub async fn run(args: Args) -> Result<()> {
    let Args { signer, data_dir, host, .. } = &args;
    let (config, key, cluster) = (signer.config()?, read_hex(&signer.key)?, signer.dir.cluster()?);
    let listen = |port| follow::listen(SocketAddr::new(*host, port));
    let signatures = listen(args.port).await?;
    let is_test_network = signer.dir.population()?.is_some();
    ensure!(
        args.exports.is_none()
            || is_test_network
            || args.trust_operators_archive
            || has_own_copy(&args, &cluster)?,
        "give --archive a copy of the archive that the network's operator cannot delete, and that config.toml does not \
         name. Users need one to escape. To rely on the operator anyway, pass --trust-operators-archive"
    );
    let backing = bridged::backing(&signer.dir.genesis()?, &cluster, is_test_network, Some(data_dir))?;
    let followed = args.follower_port.and_then(|_| Archive::of(&cluster).transpose()).transpose()?;
    let shards =
        cluster.params.all_chains().iter().flat_map(|chain| Shard::all(chain, cluster.shard_bits(chain)));
    let archiving = followed.map(|it| {
        Archiving::new(Horizon { archives: vec![it], runtime: Handle::current() }, shards.collect())
    });
    let restarting = restart_for_other_archives(signer.dir.clone(), cluster.archives);
    let (gateway, params) = (config.gateway.clone(), cluster.params);
    let deployment = Deployment::new(config).keeping_messages(data_dir.join("messages"));
    let (history, running) = match (&args.exports, args.follower_port) {
        (Some(url), _) => block_in_place(|| audit(&args, url, &deployment, &params, gateway))?,
        (None, port) => follow(&args, listen(port.context("give --exports")?).await?, &params, gateway)?,
    };
    let attester = Attester {
        backing,
        deployment,
        history,
        archiving,
        params,
        key,
        excused: args.excuse,
        objects: args.veto_all,
    };
    tokio::select! {
        failed = running => failed,
        failed = restarting => failed,
        never = flotilla_gateway::serve_bounded(signatures, Attester::CONNECTIONS, attester.routes()) => match never {},
    }
}

/// A lost archive's replacement has another id, which `archive init` puts in config.toml. An attester can be killed at
/// any time, so it takes that up by starting afresh.
async fn restart_for_other_archives(dir: ClusterDir, archives: Vec<String>) -> Result<()> {
    while dir.cluster().ok().is_none_or(|cluster| cluster.archives == archives) {
        tokio::time::sleep(CONFIG_INTERVAL).await;
    }
    tracing::warn!("config.toml names other archives, so this attester starts again");
    let mut arguments = env::args_os();
    let error =
        Command::new("/proc/self/exe").arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    Err(error).context("cannot start again")
}

fn has_own_copy(args: &Args, cluster: &Cluster) -> Result<bool> {
    let Some(copy) = args.archive.as_deref().map(Location::parse).transpose()? else { return Ok(false) };
    Ok(!Location::parse_all(&cluster.archives)?.iter().any(|operators| operators.is_same_place(&copy)))
}

fn audit(
    args: &Args,
    url: &str,
    deployment: &Deployment,
    params: &Params,
    gateway: String,
) -> Result<Running> {
    let (dir, runtime) = (&args.signer.dir, Handle::current());
    let (cluster, scratch) = (dir.cluster()?, scratch::or_default(args.scratch.clone()));
    let copy = args.archive.as_ref().map(|url| runtime.block_on(archives::open_copy(url, params)));
    let archives = Vec::from_iter(copy.transpose()?.into_iter().chain(Archive::of(&cluster)?));
    let archive = archives.first().cloned().context(
        "config.toml names no archive, so nobody could escape. Give the network one, or use --follower-port",
    )?;
    let horizon = Horizon { archives, runtime: runtime.clone() };
    let exports = Exports::of(url, S3Keys::from_env(), params.clone())?;
    let mut feed = Feed::new(exports, runtime.clone()).archived_in(archive.clone());
    let imports = || args.archive.clone().map_or(ImportsAt::State, ImportsAt::Copy);
    let source = || GenesisSource { imports: imports(), ..GenesisSource::new(dir) };
    let start = || {
        if args.from_checkpoint {
            return Ok(deployment.checkpointed_tip(params, &mut feed)?);
        }
        let genesis = source().state(params.all_chains())?;
        anyhow::Ok(Tip::genesis(params, genesis_roots(&*genesis, params, &scratch)?))
    };
    let past = Past::new(archive, params.clone(), source(), scratch.clone(), runtime);
    let audit = Arc::new(Audit::open(
        &args.data_dir.join("audit"),
        &dir.genesis()?,
        params.clone(),
        Witnesses { gateway, publisher: cluster.publisher },
        Custody { past, horizon, interval: publish::slots_in(args.check_days, params) },
        start,
    )?);
    let history = audit.clone();
    let following = spawn_blocking(move || audit.follow(feed));
    let running = async {
        let Err(error) = following.await?;
        let has_expired =
            matches!(error, flotilla_bridge::Error::Exports(flotilla_exports::Error::Expired { .. }));
        ensure!(
            !has_expired,
            "{error}. Remove the audit/ folder of --data-dir, and start with --from-checkpoint"
        );
        Err(error.into())
    };
    Ok((history, running.boxed_local()))
}

fn follow(
    Args { signer, data_dir, .. }: &Args,
    reads: TcpListener,
    params: &Params,
    gateway: String,
) -> Result<Running> {
    let scope = Scope { chains: params.all_chains(), params: params.clone() };
    let store = Arc::new(Store::open(&data_dir.join("follower"), || anyhow::Ok(scope.clone()))?);
    ensure!(store.scope == scope, "{} follows another network, or only some chains", data_dir.display());
    let follower = Follower::resume(store.clone(), || signer.dir.genesis_state(store.scope.chains))?;
    let history = Arc::new(Followed::new(format!("http://{}", reads.local_addr()?)));
    Ok((
        history,
        follow::serve(reads, store, follower, Gateway::new(gateway), Default::default()).boxed_local(),
    ))
}

pub async fn check_import(CheckImport { file, chain, dir, data_dir, scratch }: CheckImport) -> Result<()> {
    let imported =
        dir.genesis()?.imported.remove(&chain).with_context(|| format!("chain {chain} was not imported"))?;
    let (block, without) = (imported.block, imported.left_out.clone());
    // The manifest's hash shows whether the dump is whole.
    let job = import::Job { store: None, chain, block, without, is_edited: true, scratch };
    let (hash, manifest, _) = import::read(import::Dump::open(file)?, job).await?;
    ensure!(
        hash == imported.manifest,
        "this dump does not give the state that genesis names for chain {chain}"
    );
    ensure!(
        manifest.supply == imported.supply,
        "chain {chain} has {} wei, but genesis says {}",
        manifest.supply,
        imported.supply
    );
    Imports::note_checked(&bridged::import_notes(&data_dir), chain, &imported)?;
    println!("chain {chain} starts from this dump, whose state root is {}", manifest.state_root);
    Ok(())
}
