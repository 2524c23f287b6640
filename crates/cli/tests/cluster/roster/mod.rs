//! Changes to a running network whose machines keep their first configs.

mod machines;
mod power;
mod seeded;

use crate::{
    gateways::payment,
    harness::{Gateway, Restarted, flotilla, until},
    next_release::{self, NEXT},
    operations::NEWEST,
};
use alloy_primitives::{Address, U256};
use flotilla_load::run::Http;
use flotilla_protocol::cluster::Role;
use machines::{FOUNDERS, Machines};
use rustix::process::Signal;
use serde_json::json;
use std::{collections::BTreeSet, fs, thread::sleep, time::Duration};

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
fn a_process_on_the_machine_that_a_node_has_left_stops_and_says_why() {
    let mut network = Machines::up("");
    for name in ["builder-0", "chain-0", "gateway-0", "verifier-0"] {
        let left = network.abandon_machine(name);
        let (host, log) = (network.config().node(name).unwrap().host.clone(), left.join("second.log"));
        let mut command = flotilla(&["node", "--name", name, "--dir"]);
        let mut twin = Restarted(command.arg(&left).stderr(fs::File::create(&log).unwrap()).spawn().unwrap());
        assert!(!until(&format!("the second {name} stops"), || twin.0.try_wait().unwrap()).success());
        let said = fs::read_to_string(log).unwrap();
        assert!(
            said.contains(&format!("another process with this node's key is running at {host}:")),
            "{said}"
        );
    }
    network.serves();
}

#[test]
fn a_process_that_was_only_paused_stops_once_its_node_runs_elsewhere() {
    let (mut network, name) = (Machines::up(""), "builder-0");
    network.signal(name, Signal::STOP);
    let mut paused = network.disown(name);
    network.abandon_machine(name);
    rustix::process::kill_process(rustix::process::Pid::from_child(&paused.0), Signal::CONT).unwrap();
    assert!(!until("the first process stops", || paused.0.try_wait().unwrap()).success());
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
fn reads_go_on_when_the_last_founder_stops_while_it_leads() {
    let mut network = Machines::up("");
    // It never gives up the lead, so it has pointed no client to the other voters.
    let last = leader(&network);
    FOUNDERS.iter().filter(|name| **name != last).for_each(|old| network.replace(old));
    network.kill(&last);
    let (home, question) = (payment(0, 0, 1, 1).home, json!([Address::ZERO, "latest"]));
    for url in network.config().gateway_urls() {
        let gateway = Http::new(&url, Duration::from_secs(30));
        until(&format!("{url} reads a balance"), || -> Option<U256> {
            gateway.call(Some(home), "eth_getBalance", question.clone()).ok()
        });
    }
    network.serves();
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
    old.iter().for_each(|name| network.back_up(name));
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
    old.iter().for_each(|name| network.start_from_backup(name));
    network
}

#[test]
fn voters_and_holders_from_backups_wait_for_a_chain_node_that_only_a_verifier_remembers() {
    back_to_before_a_move(&["verifier-0"]).await_trouble("log-0", "waits for chain-2");
}

#[test]
fn voters_and_holders_from_backups_wait_though_no_other_node_runs() {
    back_to_before_a_move(&[]).await_trouble("log-0", "builder-0, builder-1, gateway-0");
}

#[test]
fn voters_from_backups_that_lack_only_the_open_slots_receipts_wait_for_a_vouch() {
    let mut network = Machines::stopped("");
    network.edit_own_config(|config| config.params.slot_ms = 10_000);
    network.names().iter().for_each(|name| network.give(name, &["config.toml"]));
    network.start_all();
    network.pays();
    crate::operations::await_slots(&network.operator, 1);
    for voter in FOUNDERS {
        network.signal(voter, Signal::STOP);
        network.back_up(voter);
        network.signal(voter, Signal::CONT);
    }
    let (bookmark, mut seen) = (network.home("chain-0").join("data/chain-0/store/bookmark"), BTreeSet::new());
    for _ in 0..25 {
        seen.insert(fs::read(&bookmark).ok());
        if seen.len() < 6 {
            network.pays();
            sleep(Duration::from_millis(200));
        }
    }
    network.cut_power();
    FOUNDERS.iter().for_each(|voter| network.start_from_backup(voter));
    network.names().iter().filter(|name| !FOUNDERS.contains(&&***name)).for_each(|name| network.start(name));
    until("the log waits", || {
        let trouble = network.trouble("log-0").expect("the log serves without those receipts");
        trouble.contains("waits for the voters' disks that have").then_some(())
    });
    crate::replaced::vouch_as_advised(&network.operator);
    assert_ne!(network.operator.status()["branch"], 0);
}

/// So a twin's answer excuses a silent holder only if the voters' disks are intact.
#[test]
fn voters_and_one_holder_from_backups_wait_for_its_twin() {
    let mut network = Machines::up("");
    let old = ["log-0", "log-1", "log-2", "chain-0"];
    network.cut_power();
    old.iter().for_each(|name| network.back_up(name));
    network.start_all();
    network.serves();
    network.cut_power();
    old.iter().for_each(|name| network.start_from_backup(name));
    network.await_trouble("log-0", "waits for chain-1");
}

#[test]
fn a_builder_that_moves_before_its_first_start_is_reached_by_every_gateway() {
    let mut network = Machines::up("");
    let [builder, gateway] = &network.plan("builder gateway", "--add")[..] else { unreachable!() };
    let host = network.new_host();
    network.start_edited(builder, |node| node.host = host.clone());
    network.start(gateway);
    network.serves();
    ["builder-0", "builder-1"].iter().for_each(|name| network.kill(name));
    let urls = network.config().gateway_urls();
    let [first, added] = [&urls[0], &urls[urls.len() - 1]].map(|url| Gateway::at(url));
    until("the added builder leads", || first.offer(&payment(2, 0, 3, 1)));
    let is_served = |_| {
        sleep(Duration::from_secs(1));
        added.offer(&payment(2, 1, 3, 1)).is_some()
    };
    assert!((0..5).any(is_served), "the gateway that was planned with it gives no receipt");
}

#[test]
fn no_network_moves_to_new_rules_while_an_added_node_is_down_even_after_a_full_stop() {
    let next = next_release::build();
    let mut network = Machines::up("");
    let added = network.add(Role::Verifier);
    network.serves();
    network.cut_power();
    network.operator.program = next;
    network.names().iter().filter(|name| **name != added).for_each(|name| network.start(name));
    network.serves();
    // Longer than a new leader takes to hear from every node.
    crate::operations::await_slots(&network.operator, 50);
    assert_eq!(network.operator.status()["rules"], NEWEST);

    network.edit_own_config(|config| config.nodes.retain(|node| node.name != added));
    network.remove(&added);
    until("the rules move", || (network.operator.status()["rules"] == NEXT).then_some(()));
}

#[test]
fn a_gateway_that_is_made_full_gets_the_reads_of_those_that_only_send() {
    let mut network = Machines::up("");
    let [promoted, _sending] = [(); 2].map(|()| network.add(Role::Gateway));
    network.edit(&promoted, |node| assert!(std::mem::take(&mut node.sends_only)));
    ["gateway-0", "gateway-1"].iter().for_each(|full| network.remove(full));
    network.serves();
}
