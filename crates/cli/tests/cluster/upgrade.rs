//! What a released version stored opens whole, and the network goes on under the newest rules.
//!
//! `tests/clients/record-release.mjs` made each fixture with the released binary. It has a Raft snapshot and later entries,
//! archived slots, reorgs, slots that nobody has verified, and an open one with transactions. From 0.2.0 on it also has
//! an archived index and snapshots of shards. In a restored one, that release split a chain and then restored the log.
//! Never make one again.

use crate::harness::{Cluster, Gateway, exits, flotilla, read_json, slot_of, until};
use alloy_primitives::{Address, B256};
use flotilla_load::{dev_accounts, keys::Signer, traffic::Unsigned};
use flotilla_protocol::{Chain, ChainIds, HIGH_NONCE, HISTORY_ADDRESS, Rules, cluster};
use serde_json::{Value, json};
use std::{fs, path::Path};

struct Release {
    fixture: &'static [u8],
    rules: Rules,
    /// The newest slot in its archive.
    archived: u64,
    /// The branch of its open slot.
    branch: u64,
}

impl Release {
    /// Only an index from before 0.4.0 has to be rebuilt first.
    fn ask(&self, gateway: &Gateway, chain: Chain, method: &str, params: &Value) -> Value {
        if self.rules < Rules::V4 {
            gateway.call_when_indexed(chain, method, params)
        } else {
            gateway.call(chain, method, params.clone())
        }
    }
}

const RELEASES: [Release; 8] = [
    Release { fixture: include_bytes!("releases/0.1.0.tar.zst"), rules: Rules::V1, archived: 155, branch: 2 },
    Release { fixture: include_bytes!("releases/0.2.0.tar.zst"), rules: Rules::V2, archived: 312, branch: 2 },
    Release { fixture: include_bytes!("releases/0.3.0.tar.zst"), rules: Rules::V3, archived: 312, branch: 2 },
    Release {
        fixture: include_bytes!("releases/0.3.0-restored.tar.zst"),
        rules: Rules::V3,
        archived: 312,
        branch: 0x6648aacb2c167,
    },
    Release { fixture: include_bytes!("releases/0.4.0.tar.zst"), rules: Rules::V4, archived: 312, branch: 2 },
    Release {
        fixture: include_bytes!("releases/0.4.0-restored.tar.zst"),
        rules: Rules::V4,
        archived: 312,
        branch: 0x664a26cc60fbf,
    },
    Release { fixture: include_bytes!("releases/0.5.0.tar.zst"), rules: Rules::V5, archived: 312, branch: 2 },
    Release { fixture: include_bytes!("releases/0.6.0.tar.zst"), rules: Rules::V6, archived: 312, branch: 2 },
];
const HOME: Chain = Chain::new(1).unwrap();

fn unpack(release: &Release, dir: &Path) {
    tar::Archive::new(zstd::Decoder::new(release.fixture).unwrap()).unpack(dir).unwrap();
}

/// Gives the cluster new keys. One that does not say where it last ran is told where its archive is now.
fn settle_in(dir: &Path) {
    let path = dir.join("config.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    if !dir.join("cluster.json").exists() {
        config["archive"] = format!("file://{}/archive", dir.display()).into();
        fs::write(&path, config.to_string()).unwrap();
    }
    flotilla_net::write_keys(&dir.join("keys"), &config.try_into::<cluster::Cluster>().unwrap()).unwrap();
}

/// Voters that know their disks for copies would begin a new branch.
#[tokio::main]
async fn pass_as_original(dir: &Path) {
    let config: cluster::Cluster =
        toml::from_str(&fs::read_to_string(dir.join("config.toml")).unwrap()).unwrap();
    for voter in config.founders() {
        let data = dir.join("data").join(&voter.name);
        flotilla_log_server::server::offline::pass_as_original(&config, &data).await.unwrap();
    }
}

/// A later release may add fields.
fn includes(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(_), Value::Object(old)) => old.iter().all(|(key, old)| includes(&new[key], old)),
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| includes(new, old))
        }
        _ => new == old,
    }
}

fn assert_answers_as_before(release: &Release, dir: &Path, gateway: &Gateway) {
    let answers = read_json(&dir.join("answers.json"));
    assert!(answers.as_array().unwrap().len() > 100);
    for old in answers.as_array().unwrap() {
        let chain = serde_json::from_value(old["chain"].clone()).unwrap();
        let new = release.ask(gateway, chain, old["method"].as_str().unwrap(), &old["params"]);
        assert!(includes(&new, &old["result"]), "it was {old}\nand is {new}");
    }
}

#[test]
fn an_old_export_verifies_and_an_old_history_reads() {
    RELEASES.iter().for_each(verify_and_report);
}

fn verify_and_report(release: &Release) {
    let dir = tempfile::tempdir().unwrap();
    unpack(release, dir.path());
    for flags in [&[][..], &["--chain", "1"], &["--chain", "2"], &["--chain", "3"]] {
        exits(0, flotilla(&["verify"]).arg(dir.path().join("export")).args(flags));
    }
    exits(0, flotilla(&["report"]).arg(dir.path().join("history")));
}

#[test]
fn an_old_cluster_keeps_its_answers_and_moves_to_the_newest_rules() {
    RELEASES.iter().for_each(resume);
}

fn resume(release: &Release) {
    let mut cluster = Cluster::stopped();
    let dir = cluster.dir.path().to_owned();
    unpack(release, &dir);
    settle_in(&dir);
    if release.rules >= Rules::V6 {
        pass_as_original(&dir);
    }
    cluster.resume(&["--vouch-time"]);
    let gateway = cluster.gateway(0);
    assert_answers_as_before(release, &dir, &gateway);

    let old = read_json(&dir.join("export/roots.json"))["slot"].as_u64().unwrap();
    let at = format!("{old:#x}");
    let call = json!({"to": HISTORY_ADDRESS, "data": format!("0x{old:064x}")});
    let payment = Unsigned::transfer(HOME, Address::repeat_byte(7), 1);
    let payment = payment.sign(dev_accounts()[1], 0, &mut Signer::new(0), ChainIds::TEST);
    until("the rules have changed", || (cluster.status()["rules"] == json!(Rules::NEWEST)).then_some(()));
    let new = slot_of(&gateway.send(&payment));
    let field = if release.rules >= Rules::V4 { "evmHash" } else { "hash" };
    let hash = &gateway.call(HOME, "eth_getBlockByNumber", json!([at, false]))[field];
    assert_eq!(&gateway.call(HOME, "eth_call", json!([call, "latest"])), hash);

    let (key, payer) = (B256::repeat_byte(9), dev_accounts()[1]);
    let first = if release.rules < Rules::V6 { HIGH_NONCE } else { 0 };
    let next = gateway.call(HOME, "flotilla_getNonce", json!([payer.address, key]));
    assert_eq!(next, format!("{first:#x}"));
    let keyed = Unsigned::transfer(HOME, payer.address, 1).with_key(key);
    let [_, payment] = [first, first + 1].map(|nonce| {
        let signed = keyed.clone().sign(payer, nonce, &mut Signer::new(nonce), ChainIds::TEST);
        gateway.send(&signed);
        signed
    });

    gateway.reaches("final", &payment);
    assert_eq!(cluster.status()["branch"], release.branch, "an old slot was rejected");
    for (slot, rules) in [(old, release.rules), (new, Rules::NEWEST)] {
        let out = dir.join(format!("export-{slot}"));
        exits(0, cluster.command(&["export", "--slot", &slot.to_string()]).arg("--out").arg(&out));
        exits(0, flotilla(&["verify"]).arg(&out));
        assert_eq!(
            gateway.call(HOME, "flotilla_getSlot", json!([format!("{slot:#x}")]))["rules"],
            json!(rules)
        );
    }
    // Up to 0.3.0, every network had these ids and no export named them.
    let mut roots = read_json(&dir.join("export/roots.json"));
    roots["params"]["chain_id_base"] = json!(7_350_000);
    assert_eq!(read_json(&dir.join(format!("export-{old}/roots.json"))), roots);
    until("the new slot is archived", || {
        (cluster.status()["archived_slot"].as_u64() >= Some(new)).then_some(())
    });
    exits(0, &mut cluster.command(&["check", "--records-only"]));
}

#[test]
fn an_old_archive_alone_restores_its_cluster() {
    RELEASES.iter().for_each(restore);
}

fn restore(release: &Release) {
    let mut cluster = Cluster::stopped();
    let dir = cluster.dir.path().to_owned();
    unpack(release, &dir);
    settle_in(&dir);
    fs::remove_dir_all(dir.join("data")).unwrap();
    assert!(
        exits(0, &mut cluster.command(&["restore"]))
            .contains(&format!("restored to slot {}", release.archived))
    );
    cluster.resume(&["--vouch-time"]);

    let (gateway, answers) = (cluster.gateway(0), read_json(&dir.join("answers.json")));
    let is_receipt = |old: &&Value| old["method"] == "eth_getTransactionReceipt";
    let receipts: Vec<_> = answers.as_array().unwrap().iter().filter(is_receipt).collect();
    assert!(receipts.len() > 100);
    for old in receipts {
        let chain = serde_json::from_value(old["chain"].clone()).unwrap();
        let new = release.ask(&gateway, chain, "eth_getTransactionReceipt", &old["params"]);
        let expected =
            if slot_of(&old["result"]) <= release.archived { &old["result"] } else { &Value::Null };
        assert!(includes(&new, expected), "it was {old}\nand is {new}");
    }
    until("a new slot is archived", || {
        (cluster.status()["archived_slot"].as_u64() > Some(release.archived + 1)).then_some(())
    });
    exits(0, &mut cluster.command(&["check", "--records-only"]));
}

/// A restore leaves such a redo, of the open slot.
#[test]
fn a_redo_of_an_old_releases_frames_ends_under_the_newest_rules() {
    RELEASES.iter().for_each(redo);
}

fn redo(release: &Release) {
    let mut cluster = Cluster::stopped();
    let dir = cluster.dir.path().to_owned();
    unpack(release, &dir);
    settle_in(&dir);
    fs::remove_dir_all(dir.join("data/log-2")).unwrap();
    exits(0, &mut cluster.command(&["restore", "--force"]));
    cluster.resume(&["--vouch-time"]);
    let (gateway, branch) = (cluster.gateway(0), cluster.status()["branch"].take());

    let (answers, mut redone) = (read_json(&dir.join("answers.json")), 0);
    for old in answers.as_array().unwrap().iter().filter(|old| old["method"] == "eth_getTransactionReceipt") {
        let ask = |method| release.ask(&gateway, HOME, method, &old["params"]);
        let is_final = |status: &Value| status["state"] == "final";
        until("it is final", || Some(ask("flotilla_getTransactionStatus")).filter(is_final));
        if old["chain"] != json!(HOME) {
            continue;
        }
        let (old, new) = (&old["result"], ask("eth_getTransactionReceipt"));
        let is_redone = new["blockHash"] != old["blockHash"];
        redone += usize::from(is_redone);
        // Earlier rules had other results, and their redos kept no slot's number.
        if release.rules >= Rules::V4 || !is_redone {
            let kept = ["blockNumber", "transactionIndex", "status", "gasUsed"];
            assert_eq!(kept.map(|field| &new[field]), kept.map(|field| &old[field]), "{old}");
        }
    }
    assert!(redone >= 3, "only {redone} were redone");
    assert_eq!(cluster.status()["branch"], branch, "a slot of the redo was rejected");
    exits(0, &mut cluster.command(&["check", "--records-only"]));
}

#[test]
fn the_version_is_the_changelogs_newest() {
    let mut headings =
        include_str!("../../../../CHANGELOG.md").lines().filter_map(|line| line.strip_prefix("## "));
    let newest = headings.find(|heading| *heading != "Unreleased");
    assert_eq!(exits(0, &mut flotilla(&["--version"])).trim(), format!("flotilla {}", newest.unwrap()));
}

#[test]
fn an_old_releases_chain_nodes_make_up_for_what_the_archive_lacks() {
    for release in &RELEASES {
        let mut cluster = Cluster::stopped();
        let dir = cluster.dir.path().to_owned();
        unpack(release, &dir);
        settle_in(&dir);
        let paths = |folder: &str| fs::read_dir(dir.join(folder)).unwrap().map(|entry| entry.unwrap().path());
        let voters = paths("data").filter(|data| data.join("log").exists());
        Vec::from_iter(voters).iter().for_each(|data| fs::remove_dir_all(data).unwrap());
        let folder = paths("archive").find(|path| path.is_dir()).unwrap();
        let records =
            Vec::from_iter((1..=release.archived).map(|slot| folder.join(format!("{slot:012}.record"))));
        let lost = Vec::from_iter(records.iter().map(|record| fs::read(record).unwrap()));
        records.iter().for_each(|record| fs::remove_file(record).unwrap());

        exits(0, &mut cluster.command(&["restore"]));
        for (record, lost) in records.iter().zip(lost) {
            assert!(fs::read(record).unwrap() == lost, "{} differs", record.display());
        }
        cluster.resume(&["--vouch-time"]);
        let sealed = cluster.status()["sealed_slot"].as_u64().unwrap();
        until("new slots are final", || (cluster.status()["final_slot"].as_u64()? > sealed).then_some(()));
    }
}

#[test]
fn a_machine_whose_config_is_from_before_the_archive_was_added_is_not_restored() {
    for release in &RELEASES {
        let dir = tempfile::tempdir().unwrap();
        unpack(release, dir.path());
        let config = fs::read_to_string(dir.path().join("config.toml")).unwrap();
        fs::write(dir.path().join("config.toml"), config.replace("archive = ", "# ")).unwrap();
        let mut restore = flotilla(&["restore", "--force", "--name", "chain-0", "--dir"]);
        assert!(exits(1, restore.arg(dir.path())).contains("names no archive"));
        assert!(dir.path().join("data/chain-0/store").exists());
    }
}
