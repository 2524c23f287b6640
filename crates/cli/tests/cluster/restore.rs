//! What is final stays so, whatever happens to the disks.

use crate::{
    SWAP_ON, fees_paid,
    harness::{Cluster, exits, flotilla, slot_of, until},
    trade,
};
use flotilla_log::testing::S3Server;
use serde_json::{Value, json};
use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

const FLAGS: [&str; 2] = ["--slot-ms", "400"];

/// A cluster, and what its clients have been told is final.
struct Network {
    cluster: Cluster,
    /// The receipt and block of each trade, by nonce.
    told: Vec<(Value, Value)>,
}

impl Network {
    fn up(flags: &[&str]) -> Self {
        Self { cluster: Cluster::up(&[&FLAGS, flags].concat()), told: Vec::new() }
    }

    fn path(&self, path: &str) -> PathBuf {
        self.cluster.dir.path().join(path)
    }

    fn answers(&self, nonce: usize) -> (Value, Value) {
        let gateway = self.cluster.gateway(0);
        let receipt = gateway.receipt(SWAP_ON, &trade(0, nonce as u64, 1));
        let block = gateway.call(SWAP_ON, "eth_getBlockByNumber", json!([receipt["blockNumber"], true]));
        (receipt, block)
    }

    /// Checks every earlier trade, and makes one more final.
    fn go_on(&mut self) {
        let (gateway, count) = (self.cluster.gateway(0), self.told.len());
        assert_eq!((0..count).map(|nonce| self.answers(nonce)).collect::<Vec<_>>(), self.told);
        assert_eq!(fees_paid(&gateway, "latest"), count as u128);
        until("verifiers have caught up with the chain nodes' replay", || {
            let status = self.cluster.status();
            (status["sealed_slot"].as_u64()? < status["final_slot"].as_u64()? + 8).then_some(())
        });
        let signed = trade(0, count as u64, 1);
        gateway.send(&signed);
        gateway.reaches("final", &signed);
        self.told.push(self.answers(count));
    }

    fn stop_once_archived(&mut self) {
        self.cluster.nodes().iter().filter(|node| node.role == "builder").for_each(|node| node.kill());
        until("all that can be final is archived", || {
            let status = self.cluster.status();
            let settled = status["verified_slot"] == status["sealed_slot"];
            (settled && status["archived_slot"] == status["final_slot"]).then_some(())
        });
        assert!(self.cluster.stop());
    }

    fn lose_voters(&self) {
        (0..3).for_each(|voter| fs::remove_dir_all(self.path(&format!("data/log-{voter}"))).unwrap());
    }

    fn refuses_to_start(&self) -> String {
        let refusal = exits(1, &mut self.cluster.command(&["up"]));
        assert!(refusal.contains("`flotilla restore`"), "{refusal}");
        refusal
    }

    fn restore(&self, code: i32, flags: &[&str]) -> String {
        exits(code, self.cluster.command(&["restore"]).args(flags))
    }

    fn recover(&mut self) {
        self.refuses_to_start();
        let printed = self.restore(0, &[]);
        assert!(!printed.contains("LOST"), "{printed}");
        self.cluster.resume(&[]);
        self.go_on();
        self.stop_once_archived();
    }
}

fn copy(from: &Path, to: &Path) {
    exits(0, Command::new("cp").arg("-r").args([from, to]));
}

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
fn restore_names_the_final_slots_that_were_not_archived_and_keeps_their_data() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.go_on();
    network.stop_once_archived();
    let (lost, _) = network.told.pop().unwrap();
    let folder = fs::read_dir(network.path("archive")).unwrap().next().unwrap().unwrap().path();
    let record = |slot: u64| folder.join(format!("{slot:012}.record"));
    let gap = slot_of(&lost) - 1;
    fs::remove_file(record(gap)).unwrap();
    network.lose_voters();

    // The chain nodes alone must stop a log that has no archive.
    let config = fs::read_to_string(network.path("config.toml")).unwrap();
    fs::write(network.path("config.toml"), config.replace("archive = ", "# ")).unwrap();
    assert!(network.refuses_to_start().contains("but chain-"));
    assert!(network.restore(1, &[]).contains("no archive"));
    fs::write(network.path("config.toml"), config).unwrap();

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
fn machines_that_restore_apart_agree() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.stop_once_archived();
    fs::remove_dir_all(network.path("data")).unwrap();
    for voter in ["log-0", "log-2"] {
        let machine = tempfile::tempdir().unwrap();
        copy(&network.path("config.toml"), machine.path());
        let mut restore = flotilla(&["restore", "--name", voter, "--data-dir"]);
        exits(0, restore.arg(network.path("data").join(voter)).arg("--dir").arg(machine.path()));
    }
    network.cluster.resume(&[]);
    network.go_on();
}
