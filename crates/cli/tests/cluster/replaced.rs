//! Full stops after the first nodes were replaced, while the voters still have their first config.

use crate::{
    gateways::payment,
    harness::{Cluster, Restarted, exits, flotilla, until},
};
use std::{
    fs,
    os::unix::fs::symlink,
    path::Path,
    process::{Command, Stdio},
};

const VOTERS: [&str; 3] = ["log-0", "log-1", "log-2"];

/// Gives the voters a directory of their own, with today's config less the nodes that count as `added` later.
fn keep_first_config(cluster: &Cluster, added: &[&str]) {
    let (dir, first) = (cluster.dir.path(), cluster.dir.path().join("first"));
    let mut config: toml::Table = fs::read_to_string(dir.join("config.toml")).unwrap().parse().unwrap();
    config["nodes"].as_array_mut().unwrap().retain(|node| !added.contains(&node["name"].as_str().unwrap()));
    fs::create_dir(&first).unwrap();
    fs::write(first.join("config.toml"), config.to_string()).unwrap();
    ["keys", "data"].iter().for_each(|shared| symlink(dir.join(shared), first.join(shared)).unwrap());
}

fn start(cluster: &Cluster, names: &[&str]) -> Vec<Restarted> {
    start_in(&cluster.dir.path().join(if names == VOTERS { "first" } else { "" }), names)
}

pub fn start_in(dir: &Path, names: &[&str]) -> Vec<Restarted> {
    let start = |name: &&str| {
        Restarted(
            flotilla(&["node", "--name", name, "--dir"]).arg(dir).stderr(Stdio::null()).spawn().unwrap(),
        )
    };
    names.iter().map(start).collect()
}

pub fn assert_waits_for(cluster: &Cluster, what: &str) {
    until(&format!("a voter waits for {what}"), || {
        let status = cluster.command(&["status"]).output().unwrap();
        assert!(!status.status.success(), "the log serves");
        String::from_utf8(status.stderr).unwrap().contains(what).then_some(())
    });
}

/// Names those that `vouch` lists, until it lists no more.
pub fn vouch_as_advised(cluster: &Cluster) {
    let mut advice = exits(1, &mut cluster.command(&["vouch"]));
    for _ in 0..3 {
        let (_, names) = advice.rsplit_once("--without ").unwrap_or_else(|| panic!("{advice}"));
        let output = cluster.command(&["vouch", "--without", names.trim()]).output().unwrap();
        if output.status.success() {
            return;
        }
        advice = String::from_utf8(output.stderr).unwrap();
    }
    panic!("{advice}");
}

fn pay(cluster: &Cluster, nonce: u64) {
    let signed = payment(0, nonce, 1, 1);
    until("it has a receipt", || cluster.gateway(0).offer(&signed));
    cluster.gateway(0).reaches("final", &signed);
}

#[test]
fn voters_from_backups_wait_for_the_nodes_that_shards_have_moved_to() {
    let mut cluster = Cluster::up(&["--chains=7", "--slot-ms=200", "--chain-nodes=4"]);
    let (dir, added) = (cluster.dir.path().to_owned(), ["chain-2", "chain-3"]);
    exits(0, cluster.command(&["shards", "drain"]).args(added));
    pay(&cluster, 0);
    assert!(cluster.stop());
    keep_first_config(&cluster, &added);
    // A later slot in the archive would stop the voters.
    let backed_up = ["archive", "data/log-0", "data/log-1", "data/log-2"].map(|folder| dir.join(folder));
    for folder in &backed_up {
        exits(0, Command::new("cp").arg("-r").arg(folder).arg(folder.with_extension("old")));
    }

    cluster.resume(&[]);
    exits(0, &mut cluster.command(&["shards", "replace", "chain-0", "chain-2"]));
    exits(0, &mut cluster.command(&["shards", "replace", "chain-1", "chain-3"]));
    pay(&cluster, 1);
    for drained in ["chain-0", "chain-1"] {
        until("it has let go", || (final_slot_of(&cluster, drained) == Some(0)).then_some(()));
    }
    assert!(cluster.stop());
    for folder in &backed_up {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(folder.with_extension("old"), folder).unwrap();
    }

    let (mut voters, _drained) = (start(&cluster, &VOTERS), start(&cluster, &["chain-0", "chain-1"]));
    assert_waits_for(&cluster, "a chain node that has shard");
    let holders = start(&cluster, &added);
    for Restarted(voter) in &mut voters {
        let ended = until("the voter stops, so that nobody can vouch", || voter.try_wait().unwrap());
        assert_eq!(ended.code(), Some(1));
    }

    drop(holders);
    let _voters = start(&cluster, &VOTERS);
    assert_waits_for(&cluster, "a chain node that has shard");
    vouch_as_advised(&cluster);
}

#[tokio::main]
async fn final_slot_of(cluster: &Cluster, chain_node: &str) -> Option<u64> {
    let peer = cluster.peer("operator", chain_node);
    Some(peer.call(&flotilla_log::GetFinalSlot, std::time::Duration::from_secs(5)).await.ok()?.0)
}

#[test]
fn emptied_voters_wait_though_every_builder_that_they_know_was_removed() {
    let mut cluster = Cluster::up(&["--chains=7", "--slot-ms=200", "--chain-nodes=2"]);
    let dir = cluster.dir.path().to_owned();
    keep_first_config(&cluster, &["builder-1"]);
    exits(0, &mut cluster.command(&["remove", "builder-0"]));
    pay(&cluster, 0);
    cluster.node("builder-1").kill();
    cluster.stop_once_archived();
    VOTERS[1..].iter().for_each(|voter| fs::remove_dir_all(dir.join("data").join(voter)).unwrap());

    let _running = [start(&cluster, &VOTERS), start(&cluster, &["chain-0", "chain-1", "builder-1"])];
    assert_waits_for(&cluster, "before most voters' disks were emptied");
    vouch_as_advised(&cluster);
}
