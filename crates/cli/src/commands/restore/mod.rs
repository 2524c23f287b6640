//! `flotilla restore`: rebuilds a stopped cluster's log from its archive and whatever its disks still hold.
//!
//! It first [gathers](gather) records into the archive, which is also where runs on different machines meet. The
//! [history] to go on from then depends on the archive alone, so those runs agree. Chain nodes replay what they lack
//! when they start. Data that does not fit the restored history is renamed, and never deleted.

mod disk;
mod gather;
mod history;
mod lineage;
mod need;
mod owner;

use crate::{cluster_dir::ClusterDir, local, node_lock};
use anyhow::{Context, Result, anyhow, bail, ensure};
use disk::Disk;
use flotilla_log::{
    ledger::Listing,
    server::{
        Archive,
        restore::{Framed, NewLog, NewVoter, Redone},
    },
};
use flotilla_protocol::{
    Slot, Split,
    cluster::{Cluster, NodeSpec},
};
use gather::Pool;
use history::History;
use std::{fs, net::IpAddr, path::PathBuf};
use url::Url;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// Restore only this node [default: every node whose key or data is in DIR]
    #[arg(long)]
    name: Option<String>,
    /// Where that node stores its data [default: DIR/data/NAME]
    #[arg(long, requires = "name")]
    data_dir: Option<PathBuf>,
    /// Replace a voter's log although it is not behind, because frames that it needs were lost with other disks
    #[arg(long)]
    replace_log: bool,
    /// The same, and go on although some final slots cannot be brought back
    #[arg(long)]
    force: bool,
}

pub async fn run(Args { dir, name, data_dir, replace_log, force }: Args) -> Result<()> {
    let cluster = dir.cluster()?;
    let nodes = match &name {
        Some(name) => {
            vec![cluster.node(name).with_context(|| format!("the config has no node named {name:?}"))?]
        }
        None => nodes_here(&dir, &cluster),
    };
    let data_of = |node: &NodeSpec| data_dir.clone().unwrap_or_else(|| dir.data(&node.name));
    for node in &nodes {
        let places = [dir.lock(&node.name), data_of(node), dir.path().into()];
        owner::check(rustix::process::geteuid().as_raw(), &places)?;
    }
    local::check_stopped(&dir, &cluster).context("stop every node first")?;
    let _locks =
        nodes.iter().map(|node| node_lock::acquire(&dir.lock(&node.name))).collect::<Result<Vec<_>>>()?;
    let has_every_disk = name.is_none() && has_one_machine(&cluster);
    let mut disks = Vec::new();
    for node in nodes {
        disks.push(Disk::read(&cluster, node, data_of(node)).await?);
    }

    if let Some(disk) =
        disks.iter().find(|disk| disk.shows_an_archive() && cluster.archive.is_none() && !has_every_disk)
    {
        bail!(
            "nothing was changed: the data of {} shows that the cluster has an archive, but config.toml here names none. \
             Copy the newest one to every machine. If the archive is lost, name an empty one",
            disk.node.name
        );
    }
    let archive = open_archive(&dir, &cluster)?;
    let mut pool = Pool::open(&cluster, &archive, &disks, force).await.context("nothing was changed")?;
    let notice = need::Notice::read(&archive).await?;
    if !force && !replace_log {
        if let Some(intact) = notice.intact_elsewhere(&pool, &disks).await?.filter(|_| !has_every_disk) {
            let current = pool.claims;
            return intact.defer(&cluster, disks, &current).await;
        }
        if let Some(intact) = need::check(&pool, &disks, &notice, has_every_disk).await? {
            let current = pool.claims;
            return intact.defer(&cluster, disks, &current).await;
        }
    }
    if let (Some(first), Some(last)) = (pool.given_up.first(), pool.given_up.last()) {
        let what = format!(
            "{} of the archive's slots {first} to {last} are of a history that a later restore gave up, or lead only to it",
            pool.given_up.len()
        );
        // The stand-in for an archive has only what disks gave it, and each of those needs `--force` itself.
        ensure!(force || cluster.archive.is_none(), "nothing was changed: {what}. --force sets them aside");
        pool.leave_branches().await?;
        println!("{what}, and are set aside");
        for &slot in &pool.given_up {
            archive.set_aside(slot).await?;
        }
    }
    let history = History::find(&cluster, &mut pool).await.context("no node's data was changed")?;
    if let Some(slot) = pool.find_given_up().await.context("no node's data was changed")?.last() {
        bail!(
            "no node's data was changed: the records that were just gathered show that the archive's slot {slot} is of a \
             history that was given up. Run this again"
        );
    }
    let mut misfits = Vec::new();
    for claim in disks.iter().filter_map(Disk::claim) {
        misfits.extend((!history.has(&archive, &claim).await?).then_some(claim));
    }
    let mut losses = history.losses(&pool, &misfits);
    let unlinked = history.unlinked(&pool).await?;
    losses.extend(unlinked.map(|slot| {
        format!("the records up to slot {slot} may be of a history that was given up, since none links them to this one")
    }));
    losses.extend(disks.iter().filter(|disk| disk.is_unreadable).map(|disk| {
        format!(
            "the data of {} is damaged, and may have final slots after {}",
            disk.node.name,
            history.last()
        )
    }));
    ensure!(
        force || losses.is_empty(),
        "no node's data was changed: {}. Run `flotilla restore` on every machine that has a disk left, all with the newest \
         config.toml{}, put back any record that exists elsewhere, and run it here again. Only then use \
         --force, which gives those up",
        losses.join("; "),
        if cluster.archive.is_none() { ", taking DIR/restore from one to the next" } else { "" }
    );
    let unfinal = pool.sealed_after(&history.newest).await?;
    let sealed = &unfinal.last().map_or(&history.newest, |framed| &framed.listing.info).header;
    let redone = pool.redone_after(sealed).await?;
    let splits = history.splits(&cluster, &pool).await?;
    let (sealed, transactions) = (sealed.slot(), redone.as_ref().map_or(0, Redone::transactions));
    losses.iter().for_each(|loss| println!("LOST: {loss}"));

    notice.replace(&archive, None).await?;
    pool.leave_fork(sealed).await?;
    pool.forgo_claims_after(&history.newest.header.env).await?;
    for &slot in pool.archived.iter().filter(|&&slot| slot > history.last() || Some(slot) <= unlinked) {
        archive.set_aside(slot).await?;
    }
    let mut voters = Vec::new();
    for disk in disks {
        let (node, data_dir) = (disk.node, disk.data_dir.clone());
        let replaced = disk.make_way(&misfits)?;
        if node.voter {
            voters.push(
                NewVoter::create(&data_dir).await.with_context(|| format!("cannot restore {}", node.name))?,
            );
            replaced.map_or(Ok(()), |replaced| disk::note_replaced(&data_dir, &replaced))?;
        }
    }
    let id = write_logs(&cluster, &archive, &history, &unfinal, redone, splits, voters)
        .await
        .context("cannot write a voter's log")?;
    report(&history, sealed, transactions, id, has_every_disk);
    Ok(())
}

/// With no archive a voter's log is as large as the history, so other machines' voters must get none here. A directory
/// with no node's key could be any machine's.
fn nodes_here<'a>(dir: &ClusterDir, cluster: &'a Cluster) -> Vec<&'a NodeSpec> {
    let has_keys = cluster.nodes.iter().any(|node| dir.holds_key_of(&node.name));
    let is_here =
        |node: &&NodeSpec| !has_keys || dir.holds_key_of(&node.name) || dir.data(&node.name).exists();
    cluster.nodes.iter().filter(is_here).collect()
}

fn has_one_machine(cluster: &Cluster) -> bool {
    let is_loopback = |node: &NodeSpec| node.host.parse().is_ok_and(|address: IpAddr| address.is_loopback());
    cluster.nodes.iter().all(is_loopback)
        || cluster.nodes.iter().all(|node| node.host == cluster.nodes[0].host)
}

/// A cluster that has none gets a folder in its place, which only this command uses.
fn open_archive(dir: &ClusterDir, cluster: &Cluster) -> Result<Archive> {
    if let Some(archive) = Archive::of(cluster)? {
        return Ok(archive);
    }
    let folder = dir.path().join("restore");
    fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    let url = Url::from_file_path(&folder).map_err(|()| anyhow!("{} is not absolute", folder.display()))?;
    Ok(Archive::open(url.as_str(), None, &cluster.params)?)
}

/// With no archive, every voter gets every record. Gives the log's id, on a machine with no voter too.
async fn write_logs(
    cluster: &Cluster,
    archive: &Archive,
    history: &History,
    unfinal: &[Framed],
    redone: Option<Redone>,
    splits: Vec<Split>,
    voters: Vec<NewVoter>,
) -> Result<u64> {
    let archived = if cluster.archive.is_some() { history.last() } else { history.first - 1 };
    let mut newest = Listing { info: history.newest.clone(), frames: [].into() };
    let add = async |framed: &Framed| {
        futures::future::try_join_all(voters.iter().map(|voter| voter.add(framed))).await
    };
    for slot in (archived + 1..=history.last()).filter(|&slot| !voters.is_empty() || slot == history.last()) {
        let (info, record) = archive.record(slot).await?;
        let framed =
            Framed::new(cluster, info, record).with_context(|| format!("slot {slot} is malformed"))?;
        add(&framed).await?;
        newest = framed.listing;
    }
    for framed in unfinal {
        add(framed).await?;
    }
    let unfinal = unfinal.iter().map(|framed| framed.listing.clone()).collect();
    let log = NewLog::new(cluster, archived, newest, unfinal, redone, splits);
    for voter in voters {
        voter.finish(cluster, &log).await?;
    }
    Ok(log.id())
}

fn report(history: &History, sealed: Slot, redone: u64, id: u64, has_every_disk: bool) {
    let (first, last, timestamp) =
        (history.checked_from, history.last(), history.newest.header.env.timestamp);
    println!("slots {first} to {last} are whole and final; the last has timestamp {timestamp}");
    if first > 1 {
        println!("the records before were not read; the archive lacks {} of those", history.missing);
    }
    println!(
        "transactions from after slot {sealed} are redone if a disk had them, as after a reorg. The others' receipts are \
         void, and they can be sent again"
    );
    println!(
        "restored to slot {last}, with {} more that are sealed and {redone} transactions to redo, as log {id:08x}",
        sealed - last
    );
    match has_every_disk {
        true => println!("the nodes can be started as usual"),
        false => println!(
            "before you start any node, run this on every machine, and then again wherever the line above differs \
             from the last machine's. If it still differs, give every machine the newest config.toml"
        ),
    }
}
