//! `flotilla archive`: gives an archive its id, or prunes it.

use crate::{archives, bridged, cluster_dir::ClusterDir, operator::Operator};
use anyhow::{Context, Result, ensure};
use flotilla_archive::{Archive, Location, S3Keys, init};
use flotilla_chain::{Census, Pruned};
use flotilla_protocol::cluster::Cluster;
use std::{fs::File, os::unix::fs::MetadataExt, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give an archive an id unless it has one, and print its URL with that id. Check first that it is mounted
    Init {
        /// An s3:// URL, or the file:// URL of a directory that exists
        url: String,
        /// Also put the id in the config of this cluster, which must name the archive
        #[arg(long)]
        dir: Option<PathBuf>,
    },
    /// Delete old snapshots and merged runs of the index, while every chain node runs. Records are never deleted
    Prune {
        /// One of the cluster's archives. If it has two, both are pruned, since each is mended from the other
        url: String,
        #[command(flatten)]
        dir: ClusterDir,
        /// Only count what would be deleted
        #[arg(long)]
        dry_run: bool,
    },
}

pub async fn run(Args { action }: Args) -> Result<()> {
    match action {
        Action::Init { url, dir } => identify(url, dir).await,
        Action::Prune { url, dir, dry_run } => prune(&Location::parse(&url)?, &dir, dry_run).await,
    }
}

async fn prune(location: &Location, dir: &ClusterDir, is_dry_run: bool) -> Result<()> {
    let operator = Operator::open(dir)?;
    let is_own =
        Location::parse_all(&operator.cluster.archives)?.iter().any(|own| own.is_same_place(location));
    ensure!(is_own, "config.toml does not name the archive {}", location.name);
    let (archive, log) = (Archive::of(&operator.cluster)?.expect("it names one"), operator.log());
    let census = async || Census::take(&log, &operator.net).await;
    let (_lock, runner) = lock_pruning(dir)?;
    let payable = || anyhow::Ok(bridged::own_deployment(dir)?.map(|it| it.payable_slot()).transpose()?);
    let payable =
        payable().context("cannot read the bridge's last checkpoint, whose snapshots escapes need")?;
    let escapes_at = payable.map(|number| operator.cluster.params.first_block.nearest_slot(number));
    let Pruned { snapshots, objects, readers } =
        flotilla_chain::prune(&archive, &runner, escapes_at, census, is_dry_run).await?;
    let verb = if is_dry_run { "would delete" } else { "deleted" };
    println!("{verb} {snapshots} snapshots and {objects} objects of state and index in {archive}");
    let oldest = readers.iter().map(|(_, first)| first).min().expect("a restore is a reader");
    println!("keep every record from {oldest:012}.record on");
    let archived = log.status().await?.archived;
    for (reader, first) in readers {
        println!("  {first:012} for {reader}");
        if first <= archived && flotilla_chain::is_gone(&archive, first).await? {
            eprintln!("No archive has {first:012}.record, which is needed for {reader}. Put it back.");
        }
    }
    Ok(())
}

/// Also names the locked file. A copy of it has another name, so only one process at a time can have this one.
fn lock_pruning(dir: &ClusterDir) -> Result<(File, String)> {
    let path = dir.path().join("prune.lock");
    let file = File::options().create(true).append(true).open(&path);
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    file.try_lock().context("another `archive prune` is running with this directory")?;
    let stamp = file.metadata()?;
    Ok((file, format!("{}-{}-{}", stamp.ino(), stamp.ctime(), stamp.ctime_nsec())))
}

async fn identify(url: String, dir: Option<PathBuf>) -> Result<()> {
    let location = Location::parse(&url)?;
    let dir = dir.as_deref().map(ClusterDir::new).transpose()?;
    let cluster = dir.as_ref().map(ClusterDir::cluster).transpose()?;
    let identified = init(&url, S3Keys::from_env()).await?;
    if let Some((dir, cluster)) = dir.zip(cluster) {
        let id = Location::parse(&identified)?.id.context("the archive has no id")?;
        put_in_config(&dir, cluster, &location, &id).await?;
    }
    println!("{identified}");
    Ok(())
}

async fn put_in_config(dir: &ClusterDir, mut cluster: Cluster, location: &Location, id: &str) -> Result<()> {
    let known = Location::parse_all(&cluster.archives)?;
    match known.iter().position(|known| known.is_same_place(location)) {
        None => eprintln!(
            "config.toml does not name this archive yet; `flotilla plan --add --archive URL` adds it."
        ),
        Some(place) if known[place].id.as_deref() == Some(id) => {}
        Some(place) => {
            cluster.archives[place] = known[place].url_with_id(id);
            archives::check_pair(&cluster).await?;
            dir.save_config(&cluster)?;
            eprintln!("Copy config.toml to every machine, and restart the log's nodes one at a time.");
        }
    }
    Ok(())
}
