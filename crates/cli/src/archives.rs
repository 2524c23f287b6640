//! Which archives a cluster's config names, and giving them their ids.

use crate::{cluster_dir::ClusterDir, local::LOOPBACK};
use anyhow::{Context, Result, ensure};
use flotilla_archive::{Archive, ArchiveError, Folder, Location, S3Keys, check_distinct, init};
use flotilla_protocol::{
    Params, RecordHeader,
    cluster::{Cluster, ConfigError, MAX_ARCHIVES},
};

/// Adds the URLs that name new places. They take the place of any that is unusable. It contacts nothing.
pub fn add(archives: &mut Vec<String>, urls: &[String], is_test_network: bool) -> Result<()> {
    let added = Location::parse_all(urls)?;
    if added.is_empty() {
        return Ok(());
    }
    check_distinct(&added)?;
    archives.retain(|url| Location::parse(url).is_ok());
    let known = Location::parse_all(archives)?;
    let new = urls.iter().zip(&added).filter(|(_, new)| !known.iter().any(|old| old.is_same_place(new)));
    archives.extend(new.map(|(url, _)| url.clone()));
    ensure!(archives.len() <= MAX_ARCHIVES, ConfigError::Archives);
    if let ([], [lone]) = (&known[..], &added[..]) {
        ensure!(
            is_test_network || lone.is_redundant || lone.directory().is_none(),
            "{} would have the only copy of old records; give a second --archive, or add ?redundant=true if that \
             directory outlives the loss of a disk",
            lone.name
        );
    }
    Ok(())
}

/// Gives an id to each that has none, or says how to if it is out of reach.
pub async fn identify_reachable(archives: &mut [String]) -> Result<()> {
    for url in archives.iter_mut() {
        if Location::parse(url)?.id.is_none() {
            match init(url, S3Keys::from_env()).await {
                Ok(identified) => *url = identified,
                Err(error) => eprintln!(
                    "Cannot reach an archive from here: {error}.\nNo log node starts while {}.",
                    ArchiveError::NoIdInConfig(url.clone())
                ),
            }
        }
    }
    Ok(check_distinct(&Location::parse_all(archives)?)?)
}

/// Gives ids to the archives of a cluster that is all on this machine.
pub async fn identify_local(dir: &ClusterDir, cluster: &mut Cluster) -> Result<()> {
    let has_run =
        cluster.nodes.iter().any(|node| dir.data(&node.name).exists() || dir.started(&node.name).exists());
    let folder = format!("{:x}", RecordHeader::genesis(&cluster.params).hash());
    let stored = dir.cluster()?.archives;
    for url in &mut cluster.archives {
        let location = Location::parse(url)?;
        let is_own = location.is_same_place(&Location::parse(&dir.own_archive_url()?)?);
        // A cluster that begins again from genesis may have had its own archive emptied.
        if location.id.is_some() && (has_run || !is_own) {
            continue;
        }
        let was_written = has_run && stored.contains(url);
        ensure!(
            is_own || !was_written || location.directory().is_none_or(|path| path.join(&folder).exists()),
            "{url} has no records of this network; mount it, or run `flotilla archive init '{url}' --dir DIR` if it \
             should be empty"
        );
        *url = init(url, S3Keys::from_env()).await?;
    }
    if cluster.archives == stored { Ok(()) } else { check_pair(cluster).await }
}

/// Refuses two archives that are one, or whose newest common slot differs. Out of reach, that is left to the scrub.
pub async fn check_pair(cluster: &Cluster) -> Result<()> {
    check_distinct(&Location::parse_all(&cluster.archives)?)?;
    let Ok(Some(both)) = Archive::of(cluster) else { return Ok(()) };
    if let [first, second] = &both.copies()[..]
        && let Ok(of_second) = second.slots().await
        && !of_second.is_empty()
        && let Ok(of_first) = first.slots().await
        && let Some(&slot) = of_first.intersection(&of_second).last()
    {
        both.hash_of(slot).await?;
    }
    Ok(())
}

/// A stopped cluster's config. If an earlier release's `up` wrote it, its archive gets an id first.
pub async fn upgraded_config(dir: &ClusterDir) -> Result<Cluster> {
    let mut cluster = dir.cluster()?;
    let is_local = cluster.nodes.iter().all(|node| node.host == LOOPBACK);
    if is_local && matches!(Archive::of(&cluster), Err(ArchiveError::NoIdInConfig(_))) {
        identify_local(dir, &mut cluster).await?;
        dir.save_config(&cluster)?;
    }
    Ok(cluster)
}

/// Any copy of an archive, for a reader that holds what it gives to hashes. The URL need not have an id.
pub async fn open_copy(url: &str, params: &Params) -> Result<Archive> {
    let location = Location::parse(url)?;
    let url = if location.id.is_some() {
        url.into()
    } else {
        let id = Folder::open(url, S3Keys::from_env())?.get("id").await;
        let id = id.with_context(|| format!("cannot read {url} as an archive"))?;
        location.url_with_id(String::from_utf8_lossy(&id).trim())
    };
    Ok(Archive::open(&[url], S3Keys::from_env(), params)?)
}
