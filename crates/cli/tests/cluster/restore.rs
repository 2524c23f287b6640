//! What is final stays so, whatever happens to the disks.

use crate::{
    SWAP_ON, fees_paid,
    gateways::payment,
    harness::{Cluster, exits, flotilla, slot_of, until},
    trade,
};
use alloy_primitives::Address;
use flotilla_load::{
    dev_accounts,
    keys::Signer,
    run::Http,
    traffic::{Signed, Unsigned},
};
use flotilla_log::testing::S3Server;
use flotilla_protocol::{Chain, ChainIds};
use rustix::{
    fs::{CWD, FileType, Mode, inotify, mknodat},
    process::{Pid, Signal, kill_process},
};
use serde_json::{Value, json};
use std::{
    fs,
    mem::MaybeUninit,
    path::{Path, PathBuf},
    process::Command,
    thread::sleep,
    time::Duration,
};

const FLAGS: [&str; 2] = ["--slot-ms", "400"];
const VOTERS: [&str; 3] = ["log-0", "log-1", "log-2"];
const CHAIN_NODES: [&str; 4] = ["chain-0", "chain-1", "chain-2", "chain-3"];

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
        self.kill("builder");
        until("all that can be final is archived", || {
            let status = self.cluster.status();
            let settled = status["verified_slot"] == status["sealed_slot"];
            (settled && status["archived_slot"] == status["final_slot"]).then_some(())
        });
        assert!(self.cluster.stop());
    }

    fn lose_voters(&self) {
        self.lose(&VOTERS);
    }

    fn lose(&self, nodes: &[&str]) {
        nodes.iter().for_each(|node| fs::remove_dir_all(self.path(&format!("data/{node}"))).unwrap());
    }

    fn do_without_archive(&self) {
        let config = fs::read_to_string(self.path("config.toml")).unwrap();
        fs::write(self.path("config.toml"), config.replace("archive = ", "# ")).unwrap();
        fs::remove_dir_all(self.path("archive")).unwrap();
        CHAIN_NODES.iter().for_each(|node| _ = fs::remove_file(self.archive_note(node)));
    }

    fn archive_note(&self, node: &str) -> PathBuf {
        self.path(&format!("data/{node}/store/has-archive"))
    }

    fn kill(&self, role: &str) {
        self.cluster.nodes().iter().filter(|node| node.role == role).for_each(|node| node.kill());
    }

    fn folder(&self) -> PathBuf {
        let mut entries = fs::read_dir(self.path("archive")).unwrap().flatten().map(|entry| entry.path());
        entries.find(|path| path.is_dir()).unwrap()
    }

    fn record(&self, slot: u64) -> PathBuf {
        self.folder().join(format!("{slot:012}.record"))
    }

    /// As if the archive had been out of reach from this slot on.
    fn unarchive_from(&self, slot: u64) {
        assert!((slot..).take_while(|&slot| fs::remove_file(self.record(slot)).is_ok()).count() > 0);
    }

    /// Stops with one more trade in a slot that is sealed and not final, and gives its receipt.
    fn stop_with_a_sealed_trade(&mut self) -> Value {
        self.kill("verifier");
        self.stop_once_sealed()
    }

    fn stop_once_sealed(&mut self) -> Value {
        let receipt = self.cluster.gateway(0).send(&trade(0, self.told.len() as u64, 1));
        let has_it =
            |node: &str| self.path(&format!("data/{node}/store/blocks/{}", slot_of(&receipt) + 1)).exists();
        until("the chain nodes have its slot", || CHAIN_NODES.into_iter().all(has_it).then_some(()));
        assert!(self.cluster.stop());
        receipt
    }

    /// Starts again, and sees that receipt become final.
    fn resume_with(&mut self, sealed: &Value) {
        self.cluster.resume(&[]);
        self.cluster.gateway(0).reaches("final", &trade(0, self.told.len() as u64, 1));
        let answers = self.answers(self.told.len());
        assert_eq!(answers.0["blockHash"], sealed["blockHash"]);
        self.told.push(answers);
        self.go_on();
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
        let refusal = self.refuses_to_start();
        assert!(
            !refusal.contains("has run before"),
            "only the marker of a first start stopped it: {refusal}"
        );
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
fn machines_that_restore_apart_agree() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.stop_once_archived();
    fs::remove_dir_all(network.path("data")).unwrap();
    for voter in ["log-0", "log-2"] {
        let machine = tempfile::tempdir().unwrap();
        copy(&network.path("config.toml"), machine.path());
        std::os::unix::fs::symlink(network.path("archive"), machine.path().join("archive")).unwrap();
        let mut restore = flotilla(&["restore", "--name", voter, "--data-dir"]);
        exits(0, restore.arg(network.path("data").join(voter)).arg("--dir").arg(machine.path()));
    }
    network.cluster.resume(&[]);
    network.go_on();
}

fn damage(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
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
fn with_no_archive_the_chain_nodes_give_the_log_its_whole_history() {
    let mut network = Network::up(&[]);
    network.go_on();
    let sealed = network.stop_with_a_sealed_trade();
    network.do_without_archive();
    network.lose_voters();
    let printed = network.restore(0, &[]);
    assert!(!printed.contains("LOST"), "{printed}");

    // Only the log is left to answer from.
    fs::remove_dir_all(network.path("restore")).unwrap();
    network.lose(&CHAIN_NODES);
    network.resume_with(&sealed);
    exits(0, &mut network.cluster.command(&["check", "--records-only"]));
}

#[test]
fn state_that_is_final_outlives_records_that_are_nowhere() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.go_on();
    network.stop_once_archived();
    network.lose_voters();
    let gone = slot_of(&network.told[0].0);
    fs::remove_file(network.record(gone)).unwrap();
    for node in CHAIN_NODES {
        fs::remove_file(network.path(&format!("data/{node}/store/records/{gone}"))).unwrap();
    }
    assert!(network.restore(1, &[]).contains(&format!("1 records before slot {} are missing", gone + 1)));
    assert!(network.restore(0, &["--force"]).contains("LOST: 1 records before"));
    network.cluster.resume(&[]);
    assert_eq!(network.answers(1), network.told[1]);
    assert_eq!(fees_paid(&network.cluster.gateway(0), "finalized"), 2);
}

#[test]
fn machines_put_together_what_none_has_whole() {
    let mut network = Network::up(&[]);
    network.go_on();
    let slot = slot_of(&network.told[0].0);
    until("it is archived", || (network.cluster.status()["archived_slot"].as_u64()? >= slot).then_some(()));
    let sealed = network.stop_with_a_sealed_trade();
    network.lose_voters();
    network.unarchive_from(slot);
    let run = |node: &str| network.cluster.command(&["restore", "--name", node]).output().unwrap();
    let outcome = |node: &str| {
        let printed = String::from_utf8(run(node).stdout).unwrap();
        printed.lines().find(|line| line.starts_with("restored to")).map(str::to_owned)
    };
    let early = outcome("log-0").unwrap();
    assert_eq!(outcome("chain-0"), None, "one chain node has only some of the blocks");
    assert!(!network.path("data/chain-0/store.before-restore-1").exists());
    CHAIN_NODES.into_iter().for_each(|node| drop(run(node)));
    let outcomes = ["log-0", "log-1", "log-2", "chain-0"].map(|node| outcome(node).unwrap());
    assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0] && *outcome != early), "{outcomes:?}");
    network.resume_with(&sealed);
}

#[test]
fn machines_mend_any_number_of_damaged_records_in_one_round() {
    let mut network = Network::up(&[]);
    (0..4).for_each(|_| network.go_on());
    network.stop_once_archived();
    network.lose_voters();
    network.told.iter().for_each(|(receipt, _)| damage(&network.record(slot_of(receipt))));
    for node in CHAIN_NODES {
        network.cluster.command(&["restore", "--name", node]).output().unwrap();
    }
    for voter in VOTERS {
        network.restore(0, &["--name", voter]);
    }
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn a_torn_newest_record_does_not_cost_the_slots_after_it() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.go_on();
    network.stop_once_archived();
    network.lose(&CHAIN_NODES);
    let slot = slot_of(&network.told[1].0);
    network.unarchive_from(slot);
    fs::write(network.record(slot - 1), []).unwrap();
    let printed = network.restore(0, &["--force"]);
    assert!(!printed.contains("LOST"), "{printed}");
    network.cluster.resume(&[]);
    network.go_on();
}

/// Has lost its voters' disks, and has another cluster's in place of `chain-1`'s.
fn with_a_foreign_disk() -> Network {
    let [other, network] = [(); 2].map(|()| {
        let mut network = Network::up(&[]);
        network.go_on();
        network.stop_once_archived();
        network
    });
    network.lose_voters();
    network.lose(&["chain-1"]);
    copy(&other.path("data/chain-1"), &network.path("data"));
    network
}

#[test]
fn another_clusters_chain_disk_is_refused_and_leaves_no_trace() {
    let mut network = with_a_foreign_disk();
    assert!(network.restore(1, &["--force"]).contains("another cluster's"));
    network.lose(&["chain-1"]);
    network.restore(0, &[]);
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
#[should_panic(expected = "N339:")]
fn known_n339_another_clusters_chain_disk_from_an_earlier_release_is_refused() {
    let network = with_a_foreign_disk();
    let files = fs::read_dir(network.path("data/chain-1/store")).unwrap().flatten();
    let mut labels = files.filter(|file| file.file_name().to_string_lossy().starts_with("network-"));
    fs::remove_file(labels.next().unwrap().path()).unwrap();
    let output = network.cluster.command(&["restore", "--force"]).output().unwrap();
    let printed = String::from_utf8(output.stderr).unwrap();
    assert!(printed.contains("another cluster's"), "N339: it is taken for one of this cluster's: {printed}");
}

#[test]
fn one_voter_of_five_and_the_chain_nodes_keep_every_sealed_slot() {
    let mut network =
        Network { cluster: Cluster::up(&["--log-nodes", "5", "--slot-ms", "1000"]), told: Vec::new() };
    network.go_on();
    let gateway = network.cluster.gateway(0);
    network.kill("verifier");
    // Enough frames that no one voter has them all.
    let others = Vec::from_iter((0..30).map(|nonce| trade(1, nonce, 0)));
    let receipts = Vec::from_iter(others.iter().map(|signed| gateway.send(signed)));
    until("finality has stopped", || {
        let status = network.cluster.status();
        (status["final_slot"] == status["verified_slot"]).then_some(())
    });
    let sealed = network.stop_once_sealed();
    assert!(network.restore(1, &[]).contains("is not behind"));
    network.lose(&["log-1", "log-2", "log-3", "log-4"]);
    assert!(network.restore(1, &["--name", "log-0"]).contains("--replace-log"));
    assert!(!network.restore(0, &[]).contains("LOST"));
    network.resume_with(&sealed);
    for (signed, receipt) in others.iter().zip(receipts) {
        assert_eq!(
            network.cluster.gateway(0).receipt(signed.home, signed)["blockHash"],
            receipt["blockHash"]
        );
    }
}

#[test]
fn voters_disks_make_up_for_what_the_archive_lacks() {
    let mut network = Network::up(&[]);
    network.go_on();
    let slot = slot_of(&network.told[0].0);
    until("it is archived", || (network.cluster.status()["archived_slot"].as_u64()? >= slot).then_some(()));
    let sealed = network.stop_with_a_sealed_trade();
    network.unarchive_from(slot);
    network.lose(&["log-2"]);
    network.lose(&CHAIN_NODES);
    assert!(!network.restore(0, &["--replace-log"]).contains("LOST"));
    network.resume_with(&sealed);
}

#[test]
fn intact_logs_are_left_alone_just_after_a_reorg() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.kill("builder");
    let unfinal = until("all that can be final is", || {
        let status = network.cluster.status();
        let unfinal = status["sealed_slot"].as_u64()? - status["final_slot"].as_u64()?;
        (status["verified_slot"] == status["sealed_slot"]).then_some(unfinal)
    });
    exits(0, &mut network.cluster.command(&["reorg", "--depth", &unfinal.to_string()]));
    assert!(network.cluster.stop());
    assert!(network.restore(1, &[]).contains("is not behind"));
    assert!(!network.path("data/log-0/log.before-restore-1").exists());
}

/// Has stopped, with a snapshot that makes the first records unneeded.
fn with_a_snapshot() -> Network {
    let mut network = Network::brisk();
    let payment = Unsigned::transfer(Chain::new(1).unwrap(), Address::repeat_byte(7), 1);
    let payment = payment.sign(dev_accounts()[0], 0, &mut Signer::new(0), ChainIds::TEST);
    // Slots this short can outrun the verifiers on a busy machine.
    let gateway = Http::new(&network.cluster.url(0), Duration::from_secs(10));
    until("the index has a row to come", || {
        gateway.call::<Value>(Some(payment.home), "eth_sendRawTransactionSync", json!([payment.raw])).ok()
    });
    let taken = network.first_snapshot();
    until("its slot is archived", || {
        (network.cluster.status()["archived_slot"].as_u64()? >= taken).then_some(())
    });
    network.stop_once_archived();
    network
}

#[test]
fn old_records_that_cannot_be_read_or_replaced_do_not_stop_a_restore() {
    let network = with_a_snapshot();
    network.lose_voters();
    // A socket is listed like a file, and not even root can read it. Mending the record before needs its header.
    fs::remove_file(network.record(6)).unwrap();
    mknodat(CWD, network.record(6), FileType::Socket, Mode::RUSR, 0).unwrap();
    fs::write(network.record(5), []).unwrap();
    let printed = network.restore(0, &[]);
    assert!(printed.contains("cannot mend the archived record of slot 5"), "{printed}");
    assert!(printed.contains("restored to slot") && !printed.contains("LOST"), "{printed}");
}

#[test]
fn the_oldest_records_may_be_out_of_reach_though_a_branch_begins_among_them() {
    let (mut network, _) = restored_to_slot_4(|_| 10);
    network.run_past(network.first_snapshot());
    network.lose_voters();
    for slot in 1..20 {
        fs::remove_file(network.record(slot)).unwrap();
        mknodat(CWD, network.record(slot), FileType::Socket, Mode::RUSR, 0).unwrap();
    }
    let printed = network.restore(0, &[]);
    assert!(printed.contains("restored to slot") && !printed.contains("LOST"), "{printed}");
}

#[test]
fn a_run_of_damaged_records_is_not_read_again_for_each_of_them() {
    let mut network = Network::brisk();
    network.run_past(60);
    network.lose_voters();
    let whole = network.records(1..=60);
    whole.iter().for_each(|(path, _)| fs::write(path, []).unwrap());
    let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    // Closes are watched too, so that opens in a row do not count as one.
    let events = inotify::WatchFlags::OPEN | inotify::WatchFlags::CLOSE_NOWRITE;
    inotify::add_watch(&watcher, network.record(60), events).unwrap();
    network.restore(0, &[]);
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut events = inotify::Reader::new(&watcher, &mut buffer);
    let is_open =
        std::iter::from_fn(|| Some(events.next().ok()?.events().contains(inotify::ReadFlags::OPEN)));
    let reads = is_open.filter(|is_open| *is_open).count();
    assert!((1..15).contains(&reads), "the last damaged record was read {reads} times");
    assert_eq!(changed(&whole), 0);
}

#[test]
fn a_snapshot_stands_in_for_records_only_if_all_of_it_is_whole() {
    let network = with_a_snapshot();
    fs::remove_dir_all(network.path("data")).unwrap();
    damage(&network.record(5));
    for objects in ["state", "index"] {
        assert!(network.restore(0, &[]).contains("the archive lacks 0 of those"));
        let files = fs::read_dir(network.folder().join("shards").join(objects)).unwrap();
        let files = Vec::from_iter(files.map(|file| file.unwrap().path()));
        files.iter().for_each(|file| damage(file));
        assert!(network.restore(1, &[]).contains("slot 5 is damaged"));
        files.iter().for_each(|file| damage(file));
    }
}

#[test]
fn a_running_nodes_data_is_left_alone_by_a_restore_from_another_directory() {
    let mut network = Network::up(&[]);
    network.go_on();
    let spare = tempfile::tempdir().unwrap();
    copy(&network.path("config.toml"), spare.path());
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

#[test]
fn chain_nodes_that_start_before_a_restore_keep_their_sealed_slots() {
    let mut network = Network::up(&[]);
    network.go_on();
    let sealed = network.stop_with_a_sealed_trade();
    network.lose_voters();
    network.refuses_to_start();
    network.restore(0, &[]);
    for node in CHAIN_NODES {
        let blocks = network.path(&format!("data/{node}/store/blocks/{}", slot_of(&sealed)));
        assert!(blocks.exists(), "{node} has dropped the slot");
    }
    network.resume_with(&sealed);
}

/// Flips a bit in the first segment of one of a log node's journals.
fn damage_journal(network: &Network, node: &str, journal: &str, offset: usize) {
    let files = fs::read_dir(network.path(&format!("data/{node}/log"))).unwrap().flatten();
    let files = files.filter(|file| file.file_name().to_string_lossy().starts_with(journal));
    flip(&files.map(|file| file.path()).min().unwrap(), offset);
}

fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_disk_that_hides_what_was_final_is_given_up_only_by_force() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.stop_once_archived();
    network.lose(&["log-1", "log-2"]);
    damage_journal(&network, "log-0", "raft", 70);
    assert!(network.restore(1, &["--replace-log"]).contains("the data of log-0 is damaged"));
    assert!(!network.path("data/log-0/log.before-restore-1").exists());
    assert!(network.restore(0, &["--force"]).contains("LOST: the data of log-0"));
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn an_intact_voter_on_another_machine_stops_a_restore_and_undoes_an_early_one() {
    let mut network = Network::up(&[]);
    network.go_on();
    let sealed = network.stop_with_a_sealed_trade();
    network.lose(&["log-2"]);
    network.restore(0, &["--name", "log-2"]);
    for voter in ["log-0", "log-1", "log-2", "log-2"] {
        assert!(network.restore(1, &["--name", voter]).contains("is not behind"));
    }
    assert!(!network.path("data/log-2/log").exists());

    // With no `--name`, a machine looks for every node's data.
    let machine = tempfile::tempdir().unwrap();
    let config = fs::read_to_string(network.path("config.toml")).unwrap();
    fs::write(machine.path().join("config.toml"), config.replacen("127.0.0.1", "localhost", 1)).unwrap();
    std::os::unix::fs::symlink(network.path("archive"), machine.path().join("archive")).unwrap();
    assert!(exits(1, flotilla(&["restore", "--dir"]).arg(machine.path())).contains("is not behind"));
    network.resume_with(&sealed);
}

/// Has only the archive of a restored history, whose last slot this gives, and chain disks of the one that was given up.
fn with_disks_of_a_given_up_history() -> (Network, u64) {
    let mut network = Network::up(&[]);
    network.go_on();
    network.stop_once_archived();
    let [data, archive, kept] = ["data", "archive", "kept"].map(|name| network.path(name));
    let [old_data, old_archive] = ["old-data", "old-archive"].map(|name| network.path(name));
    copy(&data, &old_data);
    copy(&archive, &old_archive);
    network.lose_voters();
    network.recover();
    let last = slot_of(&network.told[1].0);
    let last = (last..).take_while(|&slot| network.record(slot).exists()).last().unwrap();

    // The first history gets further, and only its chain nodes' disks are left of it.
    fs::rename(&archive, &kept).unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(old_data, &data).unwrap();
    fs::rename(old_archive, &archive).unwrap();
    network.cluster.resume(&[]);
    until("it is the longer", || (network.cluster.status()["final_slot"].as_u64()? > last + 5).then_some(()));
    network.stop_once_archived();
    network.lose_voters();
    fs::remove_dir_all(&archive).unwrap();
    fs::rename(kept, &archive).unwrap();
    (network, last)
}

#[test]
fn damaged_records_are_not_mended_from_a_history_that_was_given_up() {
    let (network, last) = with_disks_of_a_given_up_history();
    let records = Vec::from_iter((1..last).map(|slot| network.record(slot)));
    let whole = Vec::from_iter(records.iter().map(|record| fs::read(record).unwrap()));
    records.iter().for_each(|record| fs::write(record, []).unwrap());
    assert!(network.restore(1, &[]).contains("is damaged"));
    for (record, whole) in records.iter().zip(whole) {
        let now = fs::read(record).unwrap();
        assert!(now.is_empty() || now == whole, "{} is of the other history", record.display());
    }
}

#[test]
fn force_never_goes_back_to_a_history_that_was_given_up() {
    let (mut network, last) = with_disks_of_a_given_up_history();
    let printed = network.restore(0, &["--force"]);
    assert!(printed.contains(&format!("restored to slot {last},")), "{printed}");
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn one_damaged_frame_does_not_cost_the_rest_of_a_disk() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.go_on();
    let slot = slot_of(&network.told[1].0);
    network.stop_once_archived();
    network.unarchive_from(slot);
    network.lose(&CHAIN_NODES);
    for voter in ["log-0", "log-1", "log-2"] {
        damage_journal(&network, voter, "bodies", 70);
    }
    let printed = network.restore(0, &[]);
    assert!(!printed.contains("LOST"), "{printed}");
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn with_no_archive_a_machine_that_missed_a_restore_does_not_undo_it_by_running_first() {
    let mut network = Network::up(&[]);
    network.go_on();
    assert!(network.cluster.stop());
    network.do_without_archive();
    let [data, missed, current] = ["data", "missed", "current"].map(|name| network.path(name));
    let restore_and_resume = |network: &mut Network| {
        network.lose_voters();
        assert!(!network.restore(0, &[]).contains("LOST"));
        network.cluster.resume(&[]);
    };
    restore_and_resume(&mut network);
    network.go_on();
    assert!(network.cluster.stop());
    copy(&data, &missed);
    restore_and_resume(&mut network);
    network.go_on();
    let last = network.cluster.status()["final_slot"].as_u64().unwrap();
    assert!(network.cluster.stop());
    fs::remove_dir_all(network.path("restore")).unwrap();

    // The history that was given up gets further, and leaves its records, claims and notice first.
    fs::rename(&data, &current).unwrap();
    fs::rename(&missed, &data).unwrap();
    network.cluster.resume(&[]);
    until("it is the longer", || {
        (network.cluster.status()["final_slot"].as_u64()? > last + 30).then_some(())
    });
    assert!(network.cluster.stop());
    for node in CHAIN_NODES.into_iter().chain(["log-0"]) {
        network.cluster.command(&["restore", "--name", node]).output().unwrap();
    }
    fs::rename(&data, &missed).unwrap();
    fs::rename(&current, &data).unwrap();
    assert!(network.restore(1, &[]).contains("is not behind"));

    // The second time, the claims of the first are still there.
    for _ in 0..2 {
        restore_and_resume(&mut network);
        network.go_on();
        assert!(network.cluster.stop());
    }
    let stale = missed.join("log-0");
    let refusal = network.restore(1, &["--name", "log-0", "--data-dir", stale.to_str().unwrap()]);
    assert!(refusal.contains("that a later restore gave up"), "{refusal}");
}

#[test]
fn a_log_that_was_replaced_too_early_is_put_back() {
    let mut network = Network::up(&[]);
    network.go_on();
    let sealed = network.stop_with_a_sealed_trade();
    network.lose(&["log-2"]);
    for _ in 0..2 {
        network.cluster.command(&["restore", "--name", "log-1", "--replace-log"]).output().unwrap();
    }
    assert!(network.path("data/log-1/log.before-restore-2").exists());
    for voter in ["log-0", "log-1"] {
        assert!(network.restore(1, &["--name", voter]).contains("is not behind"));
    }
    assert!(network.path("data/log-1/log").exists(), "its frames may be the only copies");
    assert!(!network.path("data/log-1/log.before-restore-1").exists());
    network.resume_with(&sealed);
}

/// Stops with a final trade that the archive lacks, and that only damaged disks have.
fn survives(flags: &[&str], damage: impl Fn(&Network)) {
    let mut network = Network::up(&[]);
    network.go_on();
    network.go_on();
    network.stop_once_archived();
    network.unarchive_from(slot_of(&network.told[1].0));
    damage(&network);
    network.restore(0, flags);
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn the_frames_beside_a_corrupt_raft_log_are_used() {
    survives(&["--force"], |network| {
        network.lose(&CHAIN_NODES);
        VOTERS.iter().for_each(|voter| damage_journal(network, voter, "raft", 70));
    });
}

#[test]
fn the_frames_after_a_segments_corrupt_head_are_used() {
    survives(&[], |network| {
        network.lose(&CHAIN_NODES);
        VOTERS.iter().for_each(|voter| damage_journal(network, voter, "bodies", 20));
    });
}

#[test]
fn the_blocks_beside_a_stores_corrupt_head_are_used() {
    survives(&["--force"], |network| {
        network.lose_voters();
        CHAIN_NODES.iter().for_each(|node| flip(&network.path(&format!("data/{node}/store/prunings")), 0));
    });
}

#[test]
fn a_flipped_version_in_a_stores_count_is_damage() {
    survives(&["--force"], |network| {
        network.lose_voters();
        for path in CHAIN_NODES.map(|node| network.path(&format!("data/{node}/store/prunings"))) {
            flip(&path, fs::read(&path).unwrap().len() - 1);
        }
    });
}

fn in_histories(network: &Network, is_chosen: fn(&str) -> bool, damage: fn(&Path)) {
    for node in CHAIN_NODES {
        let files = fs::read_dir(network.path(&format!("data/{node}/store/history"))).unwrap();
        let chosen =
            Vec::from_iter(files.flatten().filter(|it| is_chosen(&it.file_name().to_string_lossy())));
        assert!(!chosen.is_empty());
        chosen.iter().for_each(|file| damage(&file.path()));
    }
}

#[test]
fn the_blocks_beside_a_corrupt_database_are_used() {
    survives(&["--force"], |network| {
        network.lose_voters();
        let damage = |path: &Path| fs::write(path, "no version").unwrap();
        in_histories(network, |name| name == "version", damage);
    });
}

#[test]
fn final_slots_stay_final_though_a_stores_head_has_silently_gone_back() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.go_on();
    network.stop_once_archived();
    let last = slot_of(&network.told[1].0);
    network.unarchive_from(1);
    network.lose_voters();
    in_histories(
        &network,
        |name| name.ends_with(".jnl"),
        |path| {
            let mut bytes = fs::read(path).unwrap();
            let used = bytes.iter().rposition(|byte| *byte != 0).unwrap();
            bytes[used / 2..].fill(0);
            fs::write(path, bytes).unwrap();
        },
    );
    let said = network.restore(0, &[]);
    let restored =
        said.split("restored to slot ").nth(1).and_then(|rest| rest.split(',').next()?.parse().ok());
    assert!(restored >= Some(last), "{said}");
    network.cluster.resume(&[]);
    network.go_on();
}

fn pause_with_a_receipt_in_the_open_slot(cluster: &Cluster) -> (Signed, Value) {
    until("a slot is final", || (cluster.status()["final_slot"].as_u64()? > 1).then_some(()));
    // With the builder paused, the slot stays open unless it was sealed just before.
    let (builder, mut nonce) = (Pid::from_raw(cluster.node("builder-0").pid).unwrap(), 0);
    let gateway = Http::new(&cluster.url(0), Duration::from_secs(30));
    until("a receipt is in the open slot", || {
        let signed = payment(0, nonce, 1, 1);
        kill_process(builder, Signal::CONT).unwrap();
        let params = json!([signed.raw, 1_000]);
        let receipt: Value = gateway.call(Some(signed.home), "eth_sendRawTransactionSync", params).ok()?;
        kill_process(builder, Signal::STOP).unwrap();
        nonce += 1;
        sleep(Duration::from_secs(2));
        (cluster.status()["sealed_slot"].as_u64()? < slot_of(&receipt)).then_some((signed, receipt))
    })
}

#[test]
fn the_open_slots_transactions_that_a_disk_still_has_are_redone() {
    let mut cluster = Cluster::up(&["--chains", "7", "--slot-ms", "1000", "--builders", "1"]);
    let (signed, receipt) = pause_with_a_receipt_in_the_open_slot(&cluster);
    assert!(cluster.stop());
    // Two of the three disks had it, so one that is left does.
    fs::remove_dir_all(cluster.dir.path().join("data/log-0")).unwrap();
    // The second run finds only the log that the first wrote.
    for _ in 0..2 {
        exits(0, &mut cluster.command(&["restore", "--replace-log"]));
    }
    cluster.resume(&[]);
    let redone = until("it is redone", || {
        Some(cluster.gateway(0).receipt(signed.home, &signed)).filter(|receipt| !receipt.is_null())
    });
    assert_ne!(redone["blockHash"], receipt["blockHash"], "the lost block may have had more in it");
    cluster.gateway(0).reaches("final", &signed);
    exits(0, &mut cluster.command(&["check", "--records-only"]));
}

#[test]
fn machines_print_the_same_line_just_if_their_voters_can_join() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.stop_once_archived();
    network.lose_voters();
    let outcome = |flags: &[&str]| {
        network.restore(0, flags).lines().find(|line| line.starts_with("restored to")).unwrap().to_owned()
    };
    let first = outcome(&[]);
    let machines = network.path("more.toml");
    fs::write(&machines, "[[machine]]\nhost = '127.0.0.1'\ncores = 2\nmemory_gib = 1\nroles = ['chain']")
        .unwrap();
    exits(0, network.cluster.command(&["plan", "--add"]).arg(&machines));
    let config = fs::read_to_string(network.path("config.toml")).unwrap();
    fs::write(network.path("config.toml"), config.replace("127.0.0.1", "127.0.0.2")).unwrap();
    assert_ne!(outcome(&["--name", "log-0"]), first);
    fs::write(network.path("config.toml"), config).unwrap();
    assert_eq!(outcome(&["--name", "log-0"]), first);

    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn a_log_from_before_an_earlier_restore_is_set_aside_and_never_put_back() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.stop_once_archived();
    let (old, data) = (network.path("old"), network.path("data/log-0"));
    copy(&data, &old);
    network.lose_voters();
    network.recover();
    let [stale, intact] = [["--name", "log-0"], ["--name", "log-1"]];
    for runs in [&[&stale[..], &intact, &stale][..], &[&intact, &stale], &[&[]]] {
        network.lose(&["log-0"]);
        copy(&old, &data);
        for flags in runs {
            network.cluster.command(&["restore"]).args(*flags).output().unwrap();
        }
        assert!(!data.join("log").exists(), "it could not join the others, after {runs:?}");
    }
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn slots_that_a_reorg_dropped_stay_dropped_though_a_disk_missed_it() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.kill("verifier");
    let (dropped, rival) = (trade(0, 1, 1), trade(0, 1, 2));
    let slot = slot_of(&network.cluster.gateway(0).send(&dropped));
    let later = network.path(&format!("data/chain-0/store/blocks/{}", slot + 1));
    until("chain-0 has its slot", || later.exists().then_some(()));
    network.cluster.node("chain-0").kill();
    network.kill("builder");
    until("the reorg drops it", || {
        let depth = network.cluster.status()["sealed_slot"].as_u64()? + 1 - slot;
        let reorg = ["reorg", "--depth", &depth.to_string(), "--first", &rival.raw.to_string()];
        exits(0, &mut network.cluster.command(&reorg));
        (network.cluster.status()["sealed_slot"].as_u64()? < slot).then_some(())
    });
    assert!(network.cluster.stop());
    let printed = network.restore(0, &["--replace-log"]);
    assert!(!printed.contains(" 0 transactions to redo"), "{printed}");
    network.cluster.resume(&[]);
    network.cluster.gateway(0).reaches("final", &rival);
}

/// The paths and contents of archived records.
type Records = Vec<(PathBuf, Vec<u8>)>;

impl Network {
    fn brisk() -> Self {
        Self { cluster: Cluster::up(&["--chains", "1", "--slot-ms", "100"]), told: Vec::new() }
    }

    fn await_final(&self, slot: u64) {
        for slot in (0..slot).step_by(20).chain([slot]) {
            until("it is final", || (self.cluster.status()["final_slot"].as_u64()? > slot).then_some(()));
        }
    }

    /// Waits for it, and gives its slot.
    fn first_snapshot(&self) -> u64 {
        self.await_final(256);
        until("there is a snapshot", || {
            let mut names = fs::read_dir(self.path("archive"))
                .ok()?
                .flatten()
                .find_map(|folder| fs::read_dir(folder.path().join("shards/snapshots/1-0-0")).ok())?;
            Some(flotilla_chain::snapshot_slots(names.next()?.ok()?.file_name().to_str()?)?.0)
        })
    }

    /// Stops once this slot is final, and gives the last that is archived.
    fn run_past(&mut self, slot: u64) -> u64 {
        self.await_final(slot);
        let later = self.cluster.status()["sealed_slot"].as_u64().unwrap() + 2;
        let later = self.path(&format!("data/chain-0/store/blocks/{later}"));
        until("a chain node has heard so", || later.exists().then_some(()));
        self.stop_once_archived();
        (1..).take_while(|&slot| self.record(slot).exists()).last().unwrap()
    }

    fn records(&self, slots: impl Iterator<Item = u64>) -> Records {
        slots.map(|slot| (self.record(slot), fs::read(self.record(slot)).unwrap())).collect()
    }

    /// Runs `restore` on the voters' disks in `old`.
    fn restore_from_old_voters(&self) {
        for voter in VOTERS {
            let mut early = self.cluster.command(&["restore", "--name", voter]);
            early.arg("--data-dir").arg(self.path("old").join(voter)).output().unwrap();
        }
    }

    fn remove_everywhere(&self, slots: impl Iterator<Item = u64>) {
        for slot in slots {
            fs::remove_file(self.record(slot)).unwrap();
            for node in fs::read_dir(self.path("data")).unwrap().flatten() {
                fs::remove_file(node.path().join(format!("store/records/{slot}"))).ok();
            }
        }
    }
}

fn put_back(records: &[(PathBuf, Vec<u8>)]) {
    records.iter().for_each(|(path, record)| fs::write(path, record).unwrap());
}

fn changed(records: &Records) -> usize {
    records.iter().filter(|(path, record)| fs::read(path).ok().as_ref() != Some(record)).count()
}

/// Is running, after a restore that gave up the records that this gives. Their disks are in `old`.
fn restored_to_slot_4(given_up_past: fn(&Network) -> u64) -> (Network, Records) {
    let mut network = Network::brisk();
    let last = network.run_past(given_up_past(&network));
    fs::rename(network.path("data"), network.path("old")).unwrap();
    let given_up = network.records(5..=last);
    network.unarchive_from(5);
    network.restore(0, &[]);
    network.cluster.resume(&[]);
    (network, given_up)
}

#[test]
fn a_long_gap_is_filled_only_with_the_records_that_lead_to_its_end() {
    let (mut network, given_up) = restored_to_slot_4(|_| 10);
    let gap = 5..=given_up.len() as u64 + 265;
    let last = network.run_past(gap.end() + 5);
    network.lose_voters();
    let whole = network.records(1..=last);
    gap.clone().for_each(|slot| fs::write(network.record(slot), []).unwrap());
    network.restore_from_old_voters();
    assert_eq!(changed(&given_up), given_up.len(), "records of the other history were written");
    assert!(!network.restore(0, &[]).contains("LOST"));
    assert_eq!(changed(&whole), 0);

    // The archive got them some other way, and they are before the snapshot.
    put_back(&given_up);
    assert!(network.restore(1, &[]).contains("a later restore gave up"));
    network.restore(0, &["--force"]);
    assert_eq!(changed(&whole), 0);
}

#[test]
fn records_that_nothing_links_to_the_end_of_a_gap_are_kept_if_that_end_is_given_up() {
    let (mut network, _) = restored_to_slot_4(|_| 10);
    // The new branch begins in the gap, and no state belongs to the record after it.
    let last = network.run_past(275);
    let whole = network.records(1..=4);
    network.lose_voters();
    network.remove_everywhere((5..=last).filter(|slot| *slot != 270));
    whole.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    let printed = network.restore(0, &["--force"]);
    assert!(printed.contains("restored to slot 4,"), "{printed}");
    assert_eq!(changed(&whole), 0);
}

/// Has no disks, and an archive in which the records of a longer history that was given up follow those up to this slot.
fn with_a_merged_archive() -> (Network, u64) {
    let (mut network, given_up) = restored_to_slot_4(Network::first_snapshot);
    let last = network.run_past(10);
    put_back(&given_up[last as usize - 4..]);
    fs::remove_dir_all(network.path("data")).unwrap();
    (network, last)
}

#[test]
fn a_snapshot_does_not_bring_back_a_history_that_was_given_up() {
    let (network, last) = with_a_merged_archive();
    assert!(network.restore(1, &[]).contains("a later restore gave up"));
    let printed = network.restore(0, &["--force"]);
    assert!(printed.contains(&format!("restored to slot {last},")), "{printed}");
}

#[test]
#[should_panic(expected = "N403:")]
fn known_n403_a_restore_that_left_no_note_outlives_a_given_up_snapshot() {
    let (network, last) = with_a_merged_archive();
    fs::remove_dir_all(network.folder().join("salvage")).unwrap();
    let printed = network.restore(0, &["--force"]);
    assert!(printed.contains(&format!("restored to slot {last},")), "N403: {printed}");
}

#[test]
fn records_that_were_given_up_are_not_kept_before_a_long_gap() {
    let (mut network, given_up) = restored_to_slot_4(|_| 10);
    let gap = 5..=given_up.len() as u64 + 264;
    network.run_past(gap.end() + 5);
    network.lose_voters();
    network.remove_everywhere(gap);
    // What runs on the first history's machines would leave.
    put_back(&given_up);
    network.restore_from_old_voters();
    let printed = network.restore(0, &["--force"]);
    assert!(!network.record(5).exists() && printed.contains("LOST: the records up to slot"), "{printed}");
}

#[test]
fn a_slot_that_only_the_lost_voters_knew_as_final_is_served_only_once_it_is_so_again() {
    // Long slots, so that `up` would be ready well before that.
    let mut network = Network { cluster: Cluster::up(&["--slot-ms", "2000"]), told: Vec::new() };
    until("a slot is final", || (network.cluster.status()["final_slot"].as_u64()? > 0).then_some(()));
    let sealed = network.stop_with_a_sealed_trade();
    let (data, unaware) = (network.path("data"), network.path("unaware"));
    copy(&data, &unaware);
    network.cluster.resume(&[]);
    let status = network.cluster.gateway(0).reaches("final", &trade(0, 0, 1));
    let told = network.answers(0);
    network.stop_once_archived();

    // The chain nodes never heard that it was verified.
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&unaware, &data).unwrap();
    network.lose_voters();
    network.do_without_archive();
    let printed = network.restore(0, &[]);
    assert!(!printed.contains("LOST") && !printed.contains("with 0 more"), "{printed}");
    network.cluster.resume(&[]);
    let gateway = network.cluster.gateway(0);
    let now = gateway.call(SWAP_ON, "flotilla_getTransactionStatus", json!([sealed["transactionHash"]]));
    assert_eq!(now["state"], status["state"]);
    assert_eq!(network.answers(0), told);
}

#[test]
fn a_young_clusters_store_shows_that_a_config_with_no_archive_is_stale() {
    let mut network = Network::up(&[]);
    until("a chain node has seen the log archive", || network.archive_note("chain-0").exists().then_some(()));
    assert!(network.cluster.stop());
    let config = fs::read_to_string(network.path("config.toml")).unwrap();
    fs::write(network.path("config.toml"), config.replace("archive = ", "# ")).unwrap();
    let refusal = network.restore(1, &["--force", "--name", "chain-0"]);
    assert!(refusal.contains("shows that the cluster has an archive"), "{refusal}");
}

#[test]
fn slots_that_a_store_with_no_headers_claimed_are_given_up_only_once() {
    let mut network = Network::up(&[]);
    network.go_on();
    let gap = network.cluster.status()["final_slot"].as_u64().unwrap() + 1;
    until("it is further than the next history gets", || {
        (network.cluster.status()["final_slot"].as_u64()? > gap + 50).then_some(())
    });
    network.stop_once_archived();
    network.lose_voters();
    network.lose(&CHAIN_NODES[1..]);
    network.unarchive_from(gap);
    for folder in ["records", "blocks"] {
        fs::remove_dir_all(network.path(&format!("data/chain-0/store/{folder}"))).unwrap();
    }
    assert!(network.restore(0, &["--force"]).contains("were final, as chain-0 shows"));
    network.cluster.resume(&[]);
    network.go_on();
    network.stop_once_archived();
    network.lose_voters();
    assert!(!network.restore(0, &[]).contains("LOST"));
}

#[test]
#[should_panic(expected = "K1:")]
fn known_k1_a_receipt_outlives_every_voters_disk() {
    let mut cluster = Cluster::up(&["--chains", "7", "--slot-ms", "1000", "--builders", "1"]);
    let (signed, _) = pause_with_a_receipt_in_the_open_slot(&cluster);
    assert!(cluster.stop());
    VOTERS.iter().for_each(|voter| fs::remove_dir_all(cluster.dir.path().join("data").join(voter)).unwrap());
    exits(0, &mut cluster.command(&["restore"]));
    cluster.resume(&[]);
    let status = cluster.gateway(0).call(signed.home, "flotilla_getTransactionStatus", json!([signed.hash]));
    assert_ne!(status["state"], "unknown", "K1: only the log's disks have the open slot");
}

#[test]
#[should_panic(expected = "K4:")]
fn known_k4_with_no_archive_old_records_outlive_the_logs_disks() {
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
    fs::write(network.path("config.toml"), config.to_string()).unwrap();
    network.lose(&CHAIN_NODES);
    network.lose_voters();
    fs::remove_dir_all(network.path("run")).unwrap();
    network.cluster.resume(&[]);
    network.go_on();
    let kept = |node: &&str| network.path(&format!("data/{node}/store/records/1")).exists();
    until("slot 1 has left the chain nodes", || (!CHAIN_NODES.iter().any(kept)).then_some(()));
    assert!(network.cluster.stop());
    network.lose_voters();
    let printed = network.restore(0, &["--force"]);
    assert!(!printed.contains("records before slot"), "K4: {printed}");
}

#[test]
fn chain_nodes_keep_their_sealed_slots_until_the_log_has_given_them_again() {
    let mut network = Network::up(&[]);
    network.go_on();
    let sealed = network.stop_with_a_sealed_trade();
    for voter in VOTERS {
        let files = fs::read_dir(network.path(&format!("data/{voter}/log"))).unwrap().flatten();
        let frames = files.filter(|file| file.file_name().to_str().unwrap().starts_with("bodies"));
        assert!(frames.map(|file| fs::remove_file(file.path()).unwrap()).count() > 0);
    }
    let refusal = exits(1, &mut network.cluster.command(&["up"]));
    assert!(refusal.contains("--replace-log"), "{refusal}");
    assert!(!network.restore(0, &["--replace-log"]).contains("LOST"));
    network.resume_with(&sealed);
    assert!(CHAIN_NODES.iter().all(|node| !network.path(&format!("data/{node}/store/leftovers")).exists()));
}
