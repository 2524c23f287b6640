//! `flotilla restore`: finds this machine's disks, and hands them to [`flotilla_restore`].

use crate::{
    archives, bridged,
    cluster_dir::{ClusterDir, GenesisSource},
    files, local, node_lock,
    revocations_file::{self, read_revocations},
    scratch,
};
use anyhow::{Context, Result, bail, ensure};
use flotilla_archive::Archive;
use flotilla_exports::Past;
use flotilla_protocol::{
    RecordHeader,
    cluster::{Cluster, NodeSpec},
};
use flotilla_restore::{Consent, Disk, Error, PastState, Point, Void, storing_nodes};
use std::{fs, net::IpAddr, os::unix::fs::MetadataExt, path::PathBuf, sync::Arc};
use tokio::runtime::Handle;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Only add what this machine's disks have to the archive. With several machines, run that on each first
    Gather,
}

#[derive(clap::Args)]
pub struct Args {
    #[arg(conflicts_with_all = ["without", "to", "replace_log", "force"])]
    step: Option<Step>,
    #[command(flatten)]
    dir: ClusterDir,
    /// Take only this node [default: every node whose key or data is in DIR]
    #[arg(long)]
    name: Option<String>,
    /// Where that node stores its data [default: DIR/data/NAME]
    #[arg(long, requires = "name")]
    data_dir: Option<PathBuf>,
    /// Do not wait for these nodes, whose machines are gone for good. NODE@PLACE leaves out one of its disks
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    without: Vec<String>,
    /// Keep the history that has this final record, and give up the others. A refusal lists the choices
    #[arg(long, value_name = "SLOT:HASH")]
    to: Option<Point>,
    /// Write a new log although a voter is not behind
    #[arg(long)]
    replace_log: bool,
    /// The same, and give up final slots that cannot be brought back. It never chooses between histories
    #[arg(long)]
    force: bool,
    /// Chain nodes of release 0.2.0 and before kept no slot's time, so it is searched for, this many days on from its parent's
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    longest_stop_days: u16,
}

pub async fn run(
    Args { step, dir, name, data_dir, without, to, replace_log, force, longest_stop_days }: Args,
) -> Result<()> {
    let cluster = dir.cluster()?;
    let named = name
        .as_ref()
        .map(|name| cluster.node(name).with_context(|| format!("the config has no node named {name:?}")));
    let named = named.transpose()?;
    let nodes = match named {
        Some(named) => storing_nodes(&cluster).filter(|node| *node == named).collect(),
        None => nodes_here(&dir, &cluster)?,
    };
    let data_of = |node: &NodeSpec| {
        data_dir.clone().filter(|_| named == Some(node)).unwrap_or_else(|| dir.data(&node.name))
    };
    for name in &without {
        ensure!(
            nodes.iter().all(|node| node.name != *name),
            "{name} is on this machine; to do without its data, move that aside"
        );
    }
    for node in &nodes {
        let places = [dir.lock(&node.name), data_of(node), dir.path().into()];
        check_owner(rustix::process::geteuid().as_raw(), &places)?;
    }
    local::check_stopped(&dir, &cluster).context("stop every node first")?;
    let _locks =
        nodes.iter().map(|node| node_lock::acquire(&dir.lock(&node.name))).collect::<Result<Vec<_>>>()?;
    let has_every_disk = nodes.len() == storing_nodes(&cluster).count();
    let mut disks = Vec::new();
    for node in nodes {
        disks.push(Disk::read(&cluster, node, data_of(node)).await.map_err(explain)?);
    }
    let network = RecordHeader::genesis(&cluster.params).hash();
    let mut remembered = vec![(None, read_revocations(&dir.revocations_file())?)];
    for node in on_this_machine(&dir, &cluster).into_iter().chain(named) {
        remembered.push((Some(node), revocations_file::remembered(&data_of(node), network)?));
    }

    let cluster = archives::upgraded_config(&dir).await?;
    let archiving = with_an_archive(&dir, &cluster, has_every_disk)?;
    let archive = Archive::of(&archiving)?.expect("it has one");
    let round = flotilla_restore::round_name(&archive).await.map_err(explain)?;
    for disk in &mut disks {
        disk.locate(|node| machine_of(&dir, node, &round))?;
        disk.boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        println!("{disk}");
    }
    if let Some(Step::Gather) = step {
        flotilla_restore::gather(&archive, &disks, &remembered).await.map_err(explain)?;
        println!("gathered; once every machine is, run `flotilla restore` on each in turn");
        return Ok(());
    }
    let consent =
        bridged::limit(&dir, Consent { to, force, replace_log, longest_stop_days, ..Consent::default() })
            .context("no node's data was changed: cannot read the bridge's last checkpoint")?;
    let (genesis, scratch) = (GenesisSource::new(&dir), scratch::or_default(None));
    let past = Past::new(archive.clone(), cluster.params.clone(), genesis, scratch, Handle::current());
    let past: PastState = Arc::new(move |chain, slot, keys| Ok(past.values(chain, slot, keys)?));
    let plan = flotilla_restore::plan(&cluster, &archive, &disks, &remembered, &without, consent, &past)
        .await
        .map_err(explain)?;
    // Enough voters may get their logs to start, though this run fails.
    if let Some(void) = plan.void(&archive).await.map_err(explain)? {
        list_void(&dir, void)?;
    }
    let applied = plan.apply(&archive, disks).await;
    let report = applied.inspect_err(|_| plan.losses().for_each(|line| println!("{line}")))?;
    if archiving != cluster {
        dir.save_config(&archiving)?;
        println!(
            "the cluster had no archive; config.toml now names {}, which has its records",
            dir.own_archive().display()
        );
    }
    println!("{report}");
    match has_every_disk {
        true => println!("the nodes can be started as usual"),
        false => println!(
            "start the nodes once every machine that has log or chain nodes has printed the line above"
        ),
    }
    Ok(())
}

fn list_void(dir: &ClusterDir, Void { history, lines, replaced }: Void) -> Result<()> {
    let name = |history| format!("void-{history}.txt");
    if let Some(lines) = lines {
        let path = dir.path().join(name(history));
        files::write(&path, lines)?;
        println!("{} lists the transactions that are void, in the order to send them again", path.display());
    }
    for name in replaced.into_iter().map(name).filter(|name| dir.path().join(name).exists()) {
        fs::rename(dir.path().join(&name), dir.path().join(format!("replaced-{name}")))?;
    }
    Ok(())
}

/// A restored log reads its final records from an archive. A cluster on one machine that has none gets `DIR/archive`.
fn with_an_archive(dir: &ClusterDir, cluster: &Cluster, has_every_disk: bool) -> Result<Cluster> {
    let mut cluster = cluster.clone();
    if cluster.archives.is_empty() {
        ensure!(
            has_every_disk,
            "config.toml here names no archive, and machines restore through one. Copy the newest config.toml to every \
             machine. If the cluster has no archive, first give it an empty one with `flotilla plan --add --archive`"
        );
        fs::create_dir_all(dir.own_archive())?;
        cluster.archives.push(flotilla_archive::init_directory(&dir.own_archive())?);
    }
    Ok(cluster)
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::Write { .. } => error.into(),
        _ => anyhow::Error::from(error).context("no node's data was changed"),
    }
}

/// A node that is here and has no data has lost its disk. Keys show that it is here only if they are all of one machine.
fn on_this_machine<'a>(dir: &ClusterDir, cluster: &'a Cluster) -> Vec<&'a NodeSpec> {
    let keyed = keyed(dir, cluster);
    let is_loopback = |node: &&NodeSpec| node.host.parse().is_ok_and(|address: IpAddr| address.is_loopback());
    let has_one_machine =
        keyed.iter().all(is_loopback) || keyed.iter().all(|node| node.host == keyed[0].host);
    let is_here = |node: &&NodeSpec| has_one_machine && keyed.contains(node) || dir.data(&node.name).exists();
    cluster.nodes.iter().filter(is_here).collect()
}

/// The nodes whose keys are here, or all if none is.
fn keyed<'a>(dir: &ClusterDir, cluster: &'a Cluster) -> Vec<&'a NodeSpec> {
    let has_keys = cluster.nodes.iter().any(|node| dir.holds_key_of(&node.name));
    cluster.nodes.iter().filter(|node| !has_keys || dir.holds_key_of(&node.name)).collect()
}

/// A clone of a whole disk keeps the directory's place, so a number is also drawn for each round. The caller holds the node's lock.
fn machine_of(dir: &ClusterDir, node: &str, round: &str) -> Result<u64> {
    let file = dir.lock(node).with_extension(round);
    if !file.try_exists()? {
        files::write_json(&file, &rand::random::<u64>())?;
    }
    dir.place(files::read_json(&file)?)
}

/// Those on this machine that store history.
fn nodes_here<'a>(dir: &ClusterDir, cluster: &'a Cluster) -> Result<Vec<&'a NodeSpec>> {
    let (keyed, all) = (keyed(dir, cluster), on_this_machine(dir, cluster));
    let here = Vec::from_iter(storing_nodes(cluster).filter(|node| all.contains(node)));
    // What a node left behind must not pass for its gathering, and so end the wait for its disk.
    let has_left = |node: &&&NodeSpec| !keyed.is_empty() && keyed.iter().all(|own| own.host != node.host);
    if let Some(NodeSpec { name, host, .. }) = here.iter().find(has_left) {
        bail!(
            "nothing was changed: {} is here, but {name} runs on {host}, and its key is not here. If it left that \
             behind, move it aside. If that is its only disk, copy its key here",
            dir.data(name).display()
        );
    }
    Ok(here)
}

/// Only their owner can open the files that a restore makes, so it must run as the nodes' user.
/// `places` are what the node's user would own, with the surest first. The first that exists counts.
fn check_owner(user: u32, places: &[PathBuf]) -> Result<()> {
    let owned = places.iter().find_map(|place| Some((place, place.metadata().ok()?.uid())));
    let Some((place, owner)) = owned else { return Ok(()) };
    ensure!(
        owner == user,
        "nothing was changed: {} belongs to user {owner}, who could not open what user {user} restores. Run this as \
         the user that the nodes run as, who must own that",
        place.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_net::testing::{cluster, specs};
    use flotilla_protocol::cluster::Role;

    #[test]
    fn what_a_moved_node_left_behind_is_not_taken_for_its_disk() {
        let (folder, mut cluster) =
            (tempfile::tempdir().unwrap(), cluster(Default::default(), specs(Role::Log, 2)));
        let dir = ClusterDir::new(folder.path()).unwrap();
        [dir.keys(), dir.data("log-1")].iter().for_each(|path| fs::create_dir_all(path).unwrap());
        fs::write(dir.keys().join("log-0.pem"), "").unwrap();
        assert_eq!(nodes_here(&dir, &cluster).unwrap().len(), 2);
        cluster.nodes[1].host = "127.0.0.2".into();
        assert!(nodes_here(&dir, &cluster).unwrap_err().to_string().contains("data/log-1 is here"));
        fs::write(dir.keys().join("log-1.pem"), "").unwrap();
        assert_eq!(nodes_here(&dir, &cluster).unwrap().len(), 2);
    }

    #[test]
    fn only_the_owner_of_the_first_place_that_exists_may_restore() {
        let dir = tempfile::tempdir().unwrap();
        let (owner, places) =
            (dir.path().metadata().unwrap().uid(), [dir.path().join("lost"), dir.path().into()]);
        check_owner(owner, &places).unwrap();
        let refusal = check_owner(owner + 1, &places).unwrap_err().to_string();
        assert!(refusal.contains(&format!("belongs to user {owner},")), "{refusal}");
    }
}
