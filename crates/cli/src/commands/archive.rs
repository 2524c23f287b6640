//! `flotilla archive init`: gives an archive its id, and puts that in the config.

use crate::{archives, cluster_dir::ClusterDir};
use anyhow::{Context, Result};
use flotilla_archive::{Location, S3Keys, init};
use flotilla_protocol::cluster::Cluster;
use std::path::PathBuf;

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
}

pub async fn run(Args { action: Action::Init { url, dir } }: Args) -> Result<()> {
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
