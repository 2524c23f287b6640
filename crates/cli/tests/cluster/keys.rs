//! The ways back when keys are lost or stolen.

use crate::{
    gateways::payment,
    harness::{Cluster, Restarted, exits, read_json, until, within},
};
use flotilla_net::Identity;
use std::{fs, thread::sleep, time::Duration};

const SMALL: [&str; 5] = ["--chains", "7", "--slot-ms", "500", "--chain-nodes=2"];

fn await_service(cluster: &Cluster, gateway: u16) {
    let signed = payment(gateway.into(), 0, 2, 1);
    until("it has a receipt", || cluster.gateway(gateway).offer(&signed));
}

#[test]
fn a_revoked_voter_gets_a_new_key_while_the_log_waits_for_it() {
    let cluster = Cluster::up(&SMALL);
    let revoke = |words: &[&str]| cluster.command(&["revoke"]).args(words).output().unwrap().status.success();
    until("it is revoked", || revoke(&["log-0"]).then_some(()));
    let [revoked, other] = ["log-0", "log-1"].map(|name| cluster.node(name));
    until("it has stopped", || (!revoked.is_running()).then_some(()));
    other.kill();
    let _other = Restarted::once_stopped(&other);
    sleep(Duration::from_secs(3));
    assert!(!revoke(&["log-2", "--reissue"]), "its key is good, and cannot be revoked now");
    assert!(revoke(&["log-0", "--reissue"]));

    let _renewed = Restarted::once_stopped(&revoked);
    await_service(&cluster, 0);
}

#[test]
fn two_revocations_at_once_leave_a_quorum() {
    let cluster = Cluster::up(&SMALL);
    // Each command waits for this node, between reading the revocations and adding its own.
    let silent = cluster.node("gateway-1");
    silent.suspend();
    let revoked = until("one is revoked", || {
        let commands =
            ["log-0", "log-1"].map(|name| (name, cluster.command(&["revoke", name]).spawn().unwrap()));
        let done =
            commands.into_iter().filter_map(|(name, mut it)| it.wait().unwrap().success().then_some(name));
        Some(Vec::from_iter(done)).filter(|done| !done.is_empty())
    });
    silent.resume();
    assert_eq!(revoked.len(), 1);
    let listed = Identity::load(&cluster.dir.path().join("keys"), "operator").unwrap().listed_as(revoked[0]);
    assert_eq!(
        read_json(&cluster.dir.path().join("revoked.json"))["revoked"],
        serde_json::json!({listed: 1})
    );
    await_service(&cluster, 0);
}

#[test]
fn a_revoked_key_whose_file_was_deleted_is_replaced_while_the_log_is_down() {
    let mut cluster = Cluster::up(&SMALL);
    exits(0, &mut cluster.command(&["revoke", "gateway-1"]));
    cluster.stop();
    fs::remove_file(cluster.dir.path().join("keys/gateway-1.pem")).unwrap();
    let refusal = exits(1, &mut cluster.command(&["revoke", "gateway-1", "--reissue"]));
    assert!(refusal.contains("`flotilla plan --add --key gateway-1`"), "{refusal}");
    exits(0, &mut cluster.command(&["plan", "--add", "--key", "gateway-1"]));
    cluster.resume(&[]);
    await_service(&cluster, 1);
}

#[test]
fn a_new_authoritys_keys_are_revoked_only_under_it() {
    let mut cluster = Cluster::up(&SMALL);
    let dir = cluster.dir.path().to_owned();
    exits(0, &mut cluster.command(&["revoke", "gateway-1", "--reissue"]));
    assert!(cluster.stop());
    // As if that was done from another copy of the directory.
    fs::remove_file(dir.join("revoked.json")).unwrap();
    fs::remove_dir_all(dir.join("keys")).unwrap();
    exits(0, &mut cluster.command(&["plan", "--add"]));

    let (renewed, others): (Vec<_>, _) = cluster.nodes().into_iter().partition(|it| it.name == "gateway-1");
    let _others = Vec::from_iter(others.iter().map(Restarted::once_stopped));
    await_service(&cluster, 0);
    let mut gateway = Restarted::once_stopped(&renewed[0]);
    within(Duration::from_secs(15), "the new key serves", || cluster.gateway(1).offer(&payment(2, 0, 3, 1)));

    exits(0, &mut cluster.command(&["revoke", "gateway-1"]));
    until("it has stopped", || gateway.0.try_wait().unwrap());
    exits(0, &mut cluster.command(&["revoke", "gateway-1", "--reissue"]));
    let _gateway = Restarted(renewed[0].restart());
    await_service(&cluster, 1);

    let authority = dir.join("keys/authority.pem");
    let pem = fs::read_to_string(&authority).unwrap();
    fs::write(authority, pem.split_once('\n').unwrap().1).unwrap();
    assert!(exits(1, &mut cluster.command(&["revoke", "gateway-1", "--reissue"])).contains("did not sign"));
}

#[test]
fn a_restore_keeps_revocations_when_only_the_archive_is_left() {
    let mut cluster = Cluster::up(&["--slot-ms=200", "--chain-nodes=2"]);
    let dir = cluster.dir.path().to_owned();
    let stolen = cluster.peer("gateway-1", "log-0");
    exits(0, &mut cluster.command(&["revoke", "gateway-1", "--reissue"]));
    crate::directory::trade_and_archive(&cluster, 0);
    assert!(cluster.stop());
    fs::remove_dir_all(dir.join("data")).unwrap();
    fs::remove_file(dir.join("revoked.json")).unwrap();
    exits(0, &mut cluster.command(&["restore"]));
    cluster.resume(&[]);
    crate::operations::await_refusal(&stolen);
}

#[test]
fn a_restore_with_no_archive_heeds_a_revocation_that_only_a_stopped_gateway_remembers() {
    let mut cluster = Cluster::up(&["--slot-ms=200", "--chain-nodes=2"]);
    let dir = cluster.dir.path().to_owned();
    let stolen = cluster.peer("verifier-0", "log-0");
    let (own, remembered) = (dir.join("revoked.json"), dir.join("data/gateway-1/revoked.json"));
    crate::directory::trade_and_archive(&cluster, 0);
    exits(0, &mut cluster.command(&["revoke", "verifier-0", "--reissue"]));
    until("the gateway remembers it", || remembered.exists().then_some(()));
    assert!(cluster.stop());
    // The gateway's machine is out of reach, and no other has heard of the revocation.
    let away = ["data/gateway-1", "keys/gateway-1.pem"]
        .map(|path| (dir.join(path), dir.join(path.replace('/', "-"))));
    away.iter().for_each(|(here, away)| fs::rename(here, away).unwrap());
    for data in fs::read_dir(dir.join("data")).unwrap().map(|entry| entry.unwrap().path()) {
        _ = (fs::remove_file(data.join("revoked.json")), fs::remove_dir_all(data.join("log")));
    }
    let config = fs::read_to_string(dir.join("config.toml")).unwrap();
    fs::write(dir.join("config.toml"), config.replace("archive = ", "# ")).unwrap();
    fs::remove_dir_all(dir.join("archive")).and_then(|()| fs::remove_file(&own)).unwrap();

    let refusal = exits(1, &mut cluster.command(&["restore"]));
    assert!(refusal.contains("the data of gateway-1 is not gathered yet"), "{refusal}");
    away.iter().for_each(|(here, away)| fs::rename(away, here).unwrap());
    let refusal = exits(1, &mut cluster.command(&["restore"]));
    assert!(refusal.contains("gateway-1 remembers that a key of verifier-0"), "{refusal}");
    fs::rename(&remembered, &own).unwrap();
    exits(0, &mut cluster.command(&["restore"]));
    fs::remove_file(&own).unwrap();
    cluster.resume(&[]);
    crate::operations::await_refusal(&stolen);
}

#[test]
fn a_revocation_is_confirmed_only_once_the_archive_has_it() {
    let cluster = Cluster::up(&SMALL);
    let (archive, away) = (cluster.dir.path().join("archive"), cluster.dir.path().join("unmounted"));
    let stolen = cluster.peer("verifier-0", "log-0");
    fs::rename(&archive, &away).unwrap();
    let warning = exits(1, &mut cluster.command(&["revoke", "verifier-0", "--reissue"]));
    assert!(warning.contains("in force, but the archive does not have it"), "{warning}");
    crate::operations::await_refusal(&stolen);

    fs::rename(&away, &archive).unwrap();
    until("it is confirmed", || {
        cluster.command(&["revoke", "gateway-1"]).output().unwrap().status.success().then_some(())
    });
    let networks = fs::read_dir(&archive).unwrap().map(|entry| entry.unwrap().path());
    let lists = networks.flat_map(|network| fs::read_dir(network.join("salvage/revocations"))).flatten();
    let newest = fs::read(lists.map(|entry| entry.unwrap().path()).max().unwrap()).unwrap();
    let newest = String::from_utf8_lossy(&newest);
    assert!(newest.contains("verifier-0") && newest.contains("gateway-1"), "{newest}");
}
