//! Whole disks are lost or old, and the archive may lack records.

use super::*;

fn comes_back_from_every_loss(flags: &[&str]) {
    let mut network = Network::up(flags);
    network.go_on();
    assert!(network.restore(1, &[]).contains("already running"));
    network.stop_once_archived();
    assert!(network.restore(1, &[]).contains("is not behind"));
    let (data, backup) = (network.path("data"), network.path("backup"));
    copy(&data, &backup);
    network.cluster.resume(&[]);
    network.go_on();
    network.stop_once_archived();

    fs::remove_dir_all(&data).unwrap();
    copy(&backup, &data);
    network.recover();
    fs::remove_dir_all(&data).unwrap();
    network.recover();
    network.lose_voters();
    network.recover();

    network.cluster.resume(&[]);
    exits(0, &mut network.cluster.command(&["check", "--records-only"]));
}

#[test]
fn a_folder_brings_back_old_disks_all_disks_and_the_voters_disks() {
    comes_back_from_every_loss(&[]);
}

#[test]
fn an_s3_server_brings_back_old_disks_all_disks_and_the_voters_disks() {
    let server = S3Server::start();
    comes_back_from_every_loss(&["--archive", &server.url("main")]);
}

#[test]
fn restore_names_the_final_slots_that_no_disk_has_whole_and_keeps_their_data() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.go_on();
    network.stop_once_archived();
    let (lost, _) = network.told.pop().unwrap();
    let folder = network.folder();
    let record = |slot: u64| folder.join(format!("{slot:012}.record"));
    let gap = slot_of(&lost) - 1;
    fs::remove_file(record(gap)).unwrap();
    network.lose_voters();

    // The chain nodes alone must stop a log that has no archive.
    let config = fs::read_to_string(network.path("config.toml")).unwrap();
    fs::write(network.path("config.toml"), config.replace("archive = ", "# ")).unwrap();
    assert!(network.refuses_to_start().contains("but chain-"));
    fs::write(network.path("config.toml"), config).unwrap();

    // One chain node shows what was final, but has only some of the shards, and none of those blocks.
    network.lose(&CHAIN_NODES[1..]);
    fs::remove_dir_all(network.path("data/chain-0/store/records")).unwrap();

    let whole = fs::read(record(1)).unwrap();
    fs::write(record(1), &whole[..whole.len() - 1]).unwrap();
    assert!(network.restore(1, &["--force"]).contains("slot 1 is damaged"));
    fs::write(record(1), whole).unwrap();
    assert!(network.restore(1, &[]).contains(&format!("lacks this history's slot {gap}")));
    let printed = network.restore(0, &["--force"]);
    assert!(printed.contains(&format!("LOST: slots {gap} to ")), "{printed}");
    assert!(network.path("data/chain-0/store.before-restore-1").is_dir());
    let stranded = format!("{:012}.stranded-", gap + 1);
    assert!(
        fs::read_dir(&folder)
            .unwrap()
            .flatten()
            .any(|file| file.file_name().to_string_lossy().starts_with(&stranded))
    );

    network.cluster.resume(&[]);
    network.go_on();
    assert_ne!(network.told[1].0["blockHash"], lost["blockHash"]);

    let other = tempfile::tempdir().unwrap();
    let archive = format!("file://{}", network.path("archive").display());
    network.cluster.stop();
    let mut up = flotilla(&["up", "--archive", &archive, "--port", &network.cluster.ports.first.to_string()]);
    assert!(exits(1, up.arg("--dir").arg(other.path())).contains("another network"));
}

#[test]
fn chain_nodes_make_up_for_what_the_archive_lacks() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.go_on();
    let [first, second] = [0, 1].map(|nonce| slot_of(&network.told[nonce].0));
    until("both are archived", || {
        (network.cluster.status()["archived_slot"].as_u64()? >= second).then_some(())
    });
    let sealed = network.stop_with_a_sealed_trade();
    network.lose_voters();
    network.unarchive_from(second);
    fs::remove_file(network.record(first + 1)).unwrap();
    damage(&network.record(first));
    let printed = network.restore(0, &[]);
    assert!(!printed.contains("LOST"), "{printed}");

    // The restored log has no copy of this one, so it gets it from the chain nodes as it runs.
    let whole = fs::read(network.record(first)).unwrap();
    fs::remove_file(network.record(first)).unwrap();
    network.cluster.resume(&[]);
    assert!(until("the record is written again", || fs::read(network.record(first)).ok()) == whole);
    assert!(network.cluster.stop());
    network.resume_with(&sealed);
    exits(0, &mut network.cluster.command(&["check", "--records-only"]));
}

#[test]
fn with_no_archive_the_chain_nodes_fill_a_new_one() {
    let mut network = Network::up(&[]);
    network.go_on();
    let sealed = network.stop_with_a_sealed_trade();
    network.do_without_archive();
    network.lose_voters();
    let printed = network.restore(0, &[]);
    assert!(!printed.contains("LOST"), "{printed}");

    network.lose(&CHAIN_NODES);
    network.resume_with(&sealed);
    exits(0, &mut network.cluster.command(&["check", "--records-only"]));
}

#[test]
fn a_running_nodes_data_is_left_alone_by_a_restore_from_another_directory() {
    let mut network = Network::up(&[]);
    network.go_on();
    let spare = tempfile::tempdir().unwrap();
    for file in ["config.toml", "genesis.json", "population.json"] {
        copy(&network.path(file), spare.path());
    }
    std::os::unix::fs::symlink(network.path("archive"), spare.path().join("archive")).unwrap();
    for node in ["log-0", "chain-0"] {
        let data = network.path("data").join(node);
        let mut restore = flotilla(&["restore", "--force", "--name", node, "--data-dir"]);
        assert!(exits(1, restore.arg(&data).arg("--dir").arg(spare.path())).contains("if it is running"));
        assert!(!data.join("log.before-restore-1").exists() && !data.join("store.before-restore-1").exists());
    }
    network.go_on();
}

#[test]
fn a_restored_log_knows_of_earlier_splits_and_moves() {
    let mut network = Network::up(&[]);
    network.go_on();
    let before = slot_of(&network.told[0].0).to_string();
    assert!(network.cluster.stop());
    let (old, data) = (network.path("old"), network.path("data/chain-0"));
    copy(&data, &old);
    network.cluster.resume(&[]);
    exits(0, &mut network.cluster.command(&["shards", "split", &SWAP_ON.to_string(), "2"]));
    exits(0, &mut network.cluster.command(&["shards", "drain", "chain-0"]));
    network.go_on();
    network.stop_once_archived();

    // This disk still has the shards that the config now gives to others.
    network.lose(&["chain-0"]);
    copy(&old, &data);
    network.lose_voters();
    network.restore(0, &[]);
    network.cluster.resume(&[]);
    network.go_on();
    assert!(network.cluster.node("chain-0").is_running());
    let out = network.path("export");
    exits(0, network.cluster.command(&["export", "--slot", &before]).arg("--out").arg(&out));
    exits(0, flotilla(&["verify"]).arg(&out));
}

fn with_no_archive_and_no_room_for_blocks() -> Network {
    let mut network = Network::up(&[]);
    assert!(network.cluster.stop());
    network.do_without_archive();
    let mut config: toml::Table = fs::read_to_string(network.path("config.toml")).unwrap().parse().unwrap();
    for node in config["nodes"]
        .as_array_mut()
        .unwrap()
        .iter_mut()
        .filter(|node| node["role"].as_str() == Some("chain"))
    {
        node.as_table_mut().unwrap().insert("blocks_mib".into(), 0.into());
    }
    config["params"]["max_unfinal_slots"] = 12.into();
    fs::write(network.path("config.toml"), config.to_string()).unwrap();
    network.lose(&CHAIN_NODES);
    network.lose_voters();
    fs::remove_dir_all(network.path("run")).unwrap();
    network.cluster.resume(&[]);
    network.go_on();
    network
}

#[test]
fn with_no_archive_the_state_survives_chain_nodes_that_stopped_at_different_slots() {
    let mut network = with_no_archive_and_no_room_for_blocks();
    let config: toml::Table = fs::read_to_string(network.path("config.toml")).unwrap().parse().unwrap();
    let nodes = config["nodes"].as_array().unwrap();
    let first_shard = |node: &toml::Value| node.get("shards")?.get(0).cloned();
    let shard = nodes.iter().find_map(first_shard);
    for node in nodes.iter().filter(|node| first_shard(node) == shard) {
        network.cluster.node(node["name"].as_str().unwrap()).kill();
    }
    // The slots that were verified still become final.
    until("finality has stopped", || {
        let status = network.cluster.status();
        (status["sealed_slot"].as_u64()? > status["final_slot"].as_u64()? + 8).then_some(())
    });
    assert!(network.cluster.stop());
    network.lose_voters();
    let printed = network.restore(0, &["--force"]);
    assert!(!printed.contains("were final"), "{printed}");
    network.cluster.resume(&[]);
    let (gateway, signed) = (network.cluster.gateway(0), trade(0, 1, 1));
    gateway.send(&signed);
    gateway.reaches("final", &signed);
    assert_eq!(fees_paid(&gateway, "finalized"), 2);
}

#[test]
#[should_panic(expected = "K4:")]
fn known_k4_with_no_archive_old_records_outlive_the_logs_disks() {
    let mut network = with_no_archive_and_no_room_for_blocks();
    let kept = |node: &&str| network.path(&format!("data/{node}/store/records/1")).exists();
    until("slot 1 has left the chain nodes", || (!CHAIN_NODES.iter().any(kept)).then_some(()));
    assert!(network.cluster.stop());
    network.lose_voters();
    let printed = network.restore(0, &["--force"]);
    assert!(!printed.contains("records before slot"), "K4: {printed}");
}
