//! Changes to a running network whose machines keep their first configs.

mod machines;
mod seeded;

use crate::harness::{exits, until};
use flotilla_protocol::{Rules, cluster::Role};
use machines::{FOUNDERS, Machines};
use std::{fs, process::Command};

fn leader(network: &Machines) -> String {
    network.operator.status()["log_leader"].as_str().unwrap().into()
}

#[test]
fn nodes_that_move_are_reached_by_those_that_keep_running() {
    let mut network = Machines::up("");
    for name in ["builder-0", "builder-1", "chain-0", "chain-1", "log-0", "log-1", "log-2"] {
        let host = network.new_host();
        network.edit(name, |node| node.host = host.clone());
    }
    network.serves();
}

#[test]
fn reads_revocations_and_emptied_nodes_outlast_the_first_voters() {
    let mut network = Machines::up("");
    // So no client has had to look for a leader before the last one stops.
    let (mut founders, leader) = (FOUNDERS, leader(&network));
    founders.sort_by_key(|name| *name == leader);
    founders.iter().for_each(|old| network.replace(old));
    network.serves();
    for name in ["chain-0", "gateway-0", "log-3"] {
        network.lose_disk(name);
        network.start(name);
    }
    network.serves();
    let kept = network.home("gateway-1").join("data/gateway-1/revoked.json");
    until("a gateway has the last revocation", || {
        fs::read_to_string(&kept).ok().filter(|it| it.contains(&leader))
    });
}

#[test]
fn former_voters_with_new_disks_found_no_second_log() {
    let mut network = Machines::up("--archive=ARCHIVE");
    let voters = FOUNDERS.map(|old| {
        let new = network.add(Role::Log);
        network.hand_vote(old, &new);
        new
    });
    for old in FOUNDERS {
        network.lose_disk(old);
        network.start(old);
        network.serves();
    }
    network.cut_power();
    network.names().iter().filter(|name| !voters.contains(name)).for_each(|name| network.start(name));
    network.await_trouble("log-0", &format!("waits for {}", voters.join(", ")));
    voters.iter().for_each(|name| network.start(name));
    network.serves();
}

#[test]
fn a_config_that_the_voters_never_ran_does_not_make_them_wait_for_a_drained_node() {
    let mut network = Machines::up("");
    let added = network.add(Role::Chain);
    network.run(&format!("shards add {added}"));
    FOUNDERS.iter().for_each(|voter| network.give(voter, &["config.toml"]));
    network.run("shards drain chain-0");
    network.cut_power();
    network.names().iter().filter(|name| *name != "chain-0").for_each(|name| network.start(name));
    network.serves();
}

#[test]
fn the_log_serves_once_two_missing_disks_are_back() {
    let mut network = Machines::up("");
    let rename = |network: &Machines, from, to| {
        for home in FOUNDERS[1..].iter().map(|voter| network.home(voter)) {
            fs::rename(home.join(from), home.join(to)).unwrap();
        }
    };
    network.cut_power();
    rename(&network, "data", "unmounted");
    network.start_all();
    network.await_trouble("log-0", "disks were emptied");
    FOUNDERS[1..].iter().for_each(|voter| network.lose_disk(voter));
    rename(&network, "unmounted", "data");
    FOUNDERS[1..].iter().for_each(|voter| network.start(voter));
    network.serves();
}

#[test]
fn emptied_voters_wait_for_an_added_builder_that_has_never_led() {
    let mut network = Machines::up("");
    let added = network.add(Role::Builder);
    network.kill(&added);
    let leader = leader(&network);
    FOUNDERS.iter().filter(|voter| **voter != leader).for_each(|voter| network.lose_disk(voter));
    network.kill(&leader);
    FOUNDERS.iter().for_each(|voter| network.start(voter));
    network.await_trouble(&leader, &format!("{added} as it ran"));
}

/// Shards move to `chain-2`. Then only the `survivors` start, and the first log and chain nodes from backups.
fn back_to_before_a_move(survivors: &[&str]) -> Machines {
    let mut network = Machines::up("");
    let old = ["log-0", "log-1", "log-2", "chain-0", "chain-1"];
    network.cut_power();
    for name in old {
        exits(0, Command::new("cp").args(["-r", "data", "backup"]).current_dir(network.home(name)));
    }
    network.start_all();
    network.serves();
    let added = network.add(Role::Chain);
    network.run(&format!("shards replace chain-0 {added}"));
    network.serves();
    network.cut_power();

    for name in survivors {
        network.start(name);
        network.await_trouble(name, "[log]");
    }
    for name in old {
        network.lose_disk(name);
        fs::rename(network.home(name).join("backup"), network.home(name).join("data")).unwrap();
        network.start(name);
    }
    network
}

#[test]
fn voters_and_holders_from_backups_wait_for_a_chain_node_that_only_a_verifier_remembers() {
    back_to_before_a_move(&["verifier-0"]).await_trouble("log-0", "waits for chain-2.");
}

#[test]
#[should_panic(expected = "N505:")]
fn known_n505_voters_and_holders_from_backups_wait_though_no_other_node_runs() {
    let network = back_to_before_a_move(&[]);
    for _ in 0..20 {
        let status = network.operator.command(&["status"]).output().unwrap().status;
        assert!(!status.success(), "N505: the log serves from the backups");
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
}

#[test]
fn an_added_node_holds_the_rules_while_it_is_down_even_through_a_full_stop() {
    let mut network = Machines::stopped("");
    network.edit_own_config(|config| config.params.rules = Rules::V4);
    network.names().iter().for_each(|name| network.give(name, &["config.toml"]));
    network.names().iter().for_each(|name| network.start_with(name, &["--rules=4"]));
    network.serves();
    let added = network.add(Role::Verifier);
    network.serves();
    network.cut_power();
    network.names().iter().filter(|name| **name != added).for_each(|name| network.start(name));
    network.serves();
    // Longer than a new leader takes to hear from every node.
    crate::operations::await_slots(&network.operator, 50);
    assert_eq!(network.operator.status()["rules"], 4);

    network.edit_own_config(|config| config.nodes.retain(|node| node.name != added));
    network.remove(&added);
    until("the rules move", || (network.operator.status()["rules"] != 4).then_some(()));
}

#[test]
fn a_gateway_that_is_made_full_gets_the_reads_of_those_that_only_send() {
    let mut network = Machines::up("");
    let [promoted, _sending] = [(); 2].map(|()| network.add(Role::Gateway));
    network.edit(&promoted, |node| assert!(std::mem::take(&mut node.sends_only)));
    ["gateway-0", "gateway-1"].iter().for_each(|full| network.remove(full));
    network.serves();
}
