//! Starts after a power cut, with some machines dead or some directories copied.

use super::machines::{FOUNDERS, Machines};
use crate::harness::exits;
use std::{fs, process::Command};

const STATEFUL: [&str; 5] = ["log-0", "log-1", "log-2", "chain-0", "chain-1"];

fn start_without(network: &mut Machines, absent: &[&str]) {
    network
        .names()
        .iter()
        .filter(|name| !absent.contains(&name.as_str()))
        .for_each(|name| network.start(name));
}

#[test]
fn the_log_serves_after_a_power_cut_that_a_node_of_each_other_role_and_the_archive_do_not_survive() {
    let mut network = Machines::with_more("log log ", "--archive=ARCHIVE");
    network.start_all();
    network.serves();
    network.cut_power();
    fs::rename(network.home("store"), network.home("unmounted")).unwrap();
    start_without(&mut network, &["log-1", "chain-1", "builder-0", "verifier-0"]);
    network.await_trouble("log-0", "waits for log-1.");
    let advice = exits(1, &mut network.operator.command(&["vouch"]));
    assert!(
        advice.contains("\n- log-1. ") && advice.contains("--without builder-0,chain-1,log-1,verifier-0"),
        "{advice}"
    );
    network.start("log-1");
    network.serves();
    assert_eq!(network.operator.status()["branch"], 0);
}

#[test]
fn two_voters_of_three_serve_after_their_processes_crash_but_not_after_their_machines_do() {
    let mut network = Machines::up("");
    FOUNDERS.iter().for_each(|voter| network.kill(voter));
    FOUNDERS[1..].iter().for_each(|voter| network.start(voter));
    network.serves();
    network.cut_power();
    start_without(&mut network, &["log-0"]);
    network.await_trouble("log-1", "waits for log-0");
}

#[test]
fn a_network_whose_directories_are_all_copied_serves_on_a_new_branch_once_every_node_is_there() {
    let mut network = Machines::up("");
    network.cut_power();
    let (last, others) =
        ("verifier-1", Vec::from_iter(network.names().into_iter().filter(|it| it != "verifier-1")));
    network.names().iter().for_each(|name| network.back_up(name));
    others.iter().for_each(|name| network.start_from_backup(name));
    network.await_trouble("log-0", "waits for verifier-1.");
    network.start_from_backup(last);
    network.serves();
    let branch = network.operator.status()["branch"].clone();
    assert_ne!(branch, 0, "the copies may lack receipts");
    // The copies are now the originals.
    network.cut_power();
    start_without(&mut network, &[last, "chain-0"]);
    network.serves();
    assert_eq!(network.operator.status()["branch"], branch);
}

#[test]
fn a_change_of_mode_while_the_voters_run_does_not_make_their_disks_copies() {
    let mut network = Machines::up("");
    for voter in FOUNDERS {
        exits(0, Command::new("chmod").args(["-R", "u+r"]).arg(network.home(voter)));
    }
    // It takes seconds for a new slot to be final.
    network.serves();
    network.cut_power();
    start_without(&mut network, &["verifier-0"]);
    network.serves();
    assert_eq!(network.operator.status()["branch"], 0);
}

#[test]
fn each_other_role_holds_back_voters_and_chain_nodes_from_backups() {
    let mut network = Machines::up("");
    network.cut_power();
    STATEFUL.iter().for_each(|name| network.back_up(name));
    network.start_all();
    network.serves();
    network.cut_power();
    STATEFUL.iter().for_each(|name| network.start_from_backup(name));
    for witness in ["builder-1", "verifier-0", "gateway-1"] {
        network.start(witness);
        network.await_trouble("log-0", &format!("which {witness} saw committed"));
    }
    crate::replaced::vouch_as_advised(&network.operator);
    assert_ne!(network.operator.status()["branch"], 0);
}
