//! The seed decides the order of the changes, and the faults. `ROSTER_SEED` gives another.

use super::Machines;
use crate::harness::{exits, flotilla};
use flotilla_protocol::cluster::Role;
use rand::{prelude::*, rngs::StdRng};
use rustix::process::Signal;
use std::{collections::BTreeSet, thread::sleep, time::Duration};

#[test]
fn a_network_whose_every_node_was_moved_rezoned_and_replaced_survives_faults_a_full_stop_and_a_restore() {
    let dice = &mut StdRng::seed_from_u64(std::env::var("ROSTER_SEED").map_or(0, |it| it.parse().unwrap()));
    let mut network = Machines::up("--archive=ARCHIVE --fault-injection");
    let (mut turns, mut moved) = ([network.names(), network.names()].concat(), BTreeSet::new());
    turns.shuffle(dice);
    for name in &turns {
        if moved.insert(name) {
            let (host, zone) = (network.new_host(), format!("y{}", dice.random_range(0..3)));
            println!("moving {name} to {host} in {zone}");
            network.edit(name, |node| (node.host, node.zone) = (host.clone(), Some(zone.clone())));
        } else {
            println!("replacing {name}");
            network.replace(name);
        }
        network.serves();
    }

    let mut victims = network.names();
    victims.shuffle(dice);
    for (name, fault) in victims.iter().zip(["kill", "lose disk", "pause", "cut off"].into_iter().cycle()) {
        let time = Duration::from_millis(dice.random_range(200..2000));
        println!("{fault}: {name} for {time:?}");
        match fault {
            "kill" => network.kill(name),
            "lose disk" => network.lose_disk(name),
            "pause" => network.signal(name, Signal::STOP),
            _ => network.operator.isolate(name, time),
        }
        sleep(time);
        match fault {
            "kill" | "lose disk" => network.start(name),
            _ => network.signal(name, Signal::CONT),
        }
        network.serves();
    }

    network.cut_power();
    network.start_all();
    network.serves();
    restore(&mut network);
    network.serves();
}

/// Only the machines that store data get the newest config.
fn restore(network: &mut Machines) {
    network.cut_power();
    let mut storing = network.config().nodes;
    storing.retain(|node| matches!(node.role, Role::Log | Role::Chain));
    storing.iter().for_each(|node| network.give(&node.name, &["config.toml", "revoked.json"]));
    storing.iter().filter(|node| node.voter).skip(1).for_each(|voter| network.lose_disk(&voter.name));
    for step in ["gather", "--replace-log"] {
        for node in &storing {
            exits(0, flotilla(&["restore", step, "--dir"]).arg(network.home(&node.name)));
        }
    }
    network.start_all();
}
