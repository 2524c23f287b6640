//! What is final stays so, whatever happens to the disks.

mod again;
mod damage;
mod first_start;
mod histories;
mod lost_disks;
mod machines;
mod old_records;
mod unfinal;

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
use flotilla_log_server::testing::S3Server;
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
        self.cluster.stop_once_archived();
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
    }

    fn kill(&self, role: &str) {
        self.cluster.nodes().iter().filter(|node| node.role == role).for_each(|node| node.kill());
    }

    fn folder(&self) -> PathBuf {
        self.cluster.archive_folder()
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
        self.restore_all(&[]);
        self.cluster.resume(&[]);
        self.go_on();
        self.stop_once_archived();
    }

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

    /// Copies the stopped cluster's disks and archive into a folder with this name.
    fn save(&self, name: &str) {
        fs::create_dir(self.path(name)).unwrap();
        ["data", "archive"].iter().for_each(|folder| copy(&self.path(folder), &self.path(name)));
    }

    fn load(&self, name: &str) {
        for folder in ["data", "archive"] {
            fs::remove_dir_all(self.path(folder)).ok();
            copy(&self.path(name).join(folder), self.cluster.dir.path());
        }
    }

    fn restore_all(&self, flags: &[&str]) -> String {
        let printed = self.restore(0, flags);
        assert!(!printed.contains("LOST"), "{printed}");
        printed
    }
}

fn copy(from: &Path, to: &Path) {
    exits(0, Command::new("cp").arg("-r").args([from, to]));
}

/// The paths and contents of archived records.
type Records = Vec<(PathBuf, Vec<u8>)>;

fn put_back(records: &[(PathBuf, Vec<u8>)]) {
    records.iter().for_each(|(path, record)| fs::write(path, record).unwrap());
}

fn changed(records: &Records) -> usize {
    records.iter().filter(|(path, record)| fs::read(path).ok().as_ref() != Some(record)).count()
}

fn damage(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

/// The arguments for `--to` that a refusal lists.
fn choices(refusal: &str) -> Vec<&str> {
    refusal.lines().filter_map(|line| line.trim().strip_prefix("--to ")).collect()
}
