//! Each node is restored by itself, as on a machine of its own.

use super::*;

impl Network {
    pub(super) fn gather(&self, nodes: &[&str]) {
        nodes.iter().for_each(|node| drop(self.restore(0, &["gather", "--name", node])));
    }

    /// Restores one voter, and says whether that was refused for want of other nodes' gatherings.
    pub(super) fn awaits_gathering(&self, flags: &[&str]) -> bool {
        let output = self.cluster.command(&["restore", "--name", "log-0"]).args(flags).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("not gathered yet")
    }

    /// All must end with the same outcome.
    fn restore_each(&self, nodes: &[&str], flags: &[&str]) {
        let outcome = |node: &&str| {
            let printed = self.restore_all(&[&["--name", node], flags].concat());
            printed.lines().nth_back(1).unwrap().to_owned()
        };
        let outcomes = Vec::from_iter(nodes.iter().map(outcome));
        assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "{outcomes:#?}");
    }
}

#[test]
fn machines_put_together_what_none_has_whole_and_all_follow_one_decision() {
    let (mut network, nodes) = (Network::up(&[]), [&VOTERS[..], &CHAIN_NODES].concat());
    network.go_on();
    network.go_on();
    let slot = slot_of(&network.told[1].0);
    until("it is archived", || (network.cluster.status()["archived_slot"].as_u64()? >= slot).then_some(()));
    let sealed = network.stop_with_a_sealed_trade();
    network.save("saved");

    network.lose(&["log-2"]);
    assert!(network.restore(1, &["--name", "log-2", "--force"]).contains("log-0, log-1, chain-0"));
    network.gather(&nodes);
    assert!(network.restore(1, &["--name", "log-2"]).contains("is not behind"));
    assert!(!network.path("data/log-2/log").exists());
    network.resume_with(&sealed);
    assert!(network.cluster.stop());
    network.told.truncate(2);

    // A disk that turns up after the decision is not set aside for it.
    network.load("saved");
    network.lose_voters();
    network.unarchive_from(slot);
    network.gather(&VOTERS);
    network.restore_each(&VOTERS, &["--without", &CHAIN_NODES.join(",")]);
    assert!(network.restore(1, &["--name", "chain-0", "--force"]).contains("not gathered yet"));
    assert!(network.path("data/chain-0/store").exists());

    network.load("saved");
    network.lose_voters();
    network.unarchive_from(slot);
    (1..slot).for_each(|slot| damage(&network.record(slot)));
    network.gather(&nodes);
    network.restore_each(&[&nodes[..], &["log-0"]].concat(), &[]);
    assert!(!network.path("data/log-0/log.before-restore-1").exists(), "a second run changes nothing");
    network.resume_with(&sealed);
}

#[test]
fn a_restore_that_fails_while_it_fills_the_archive_keeps_what_was_gathered() {
    let (mut network, nodes) = (Network::up(&[]), [&VOTERS[..], &CHAIN_NODES].concat());
    network.go_on();
    network.go_on();
    network.stop_once_archived();
    let slot = slot_of(&network.told[1].0);
    network.lose_voters();
    network.unarchive_from(slot - 1);
    network.gather(&nodes);
    fs::create_dir(network.record(slot)).unwrap();
    network.restore(1, &["--name", "log-0"]);
    assert!(network.record(slot - 1).exists());
    fs::remove_dir(network.record(slot)).unwrap();

    network.lose(&CHAIN_NODES);
    network.restore_each(&nodes, &[]);
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn a_log_from_before_an_earlier_restore_makes_way_for_those_that_are_not_behind() {
    let (mut network, nodes) = (Network::up(&[]), [&VOTERS[..], &CHAIN_NODES].concat());
    network.go_on();
    network.stop_once_archived();
    network.save("old");
    network.lose_voters();
    network.recover();
    network.lose(&["log-0"]);
    copy(&network.path("old/data/log-0"), &network.path("data"));
    network.gather(&nodes);
    network.restore_each(&nodes, &[]);
    assert!(!network.path("data/log-0/log").exists(), "it could not join the others");
    assert!(!network.path("data/log-1/log.before-restore-2").exists());
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn what_was_gathered_before_the_nodes_ran_again_does_not_count() {
    let (mut network, nodes) = (Network::up(&[]), [&VOTERS[..], &CHAIN_NODES].concat());
    network.go_on();
    network.stop_once_archived();
    network.gather(&nodes);
    let next = (1..).find(|&slot| !network.record(slot).exists()).unwrap();
    network.cluster.resume(&[]);
    network.go_on();
    network.stop_once_archived();
    // As if the archive had been down all the while.
    network.unarchive_from(next);
    network.lose_voters();
    let refusal = network.restore(1, &["--name", "log-0"]);
    assert!(refusal.contains("not gathered yet"), "{refusal}");
    network.gather(&nodes);
    network.restore_each(&nodes, &[]);
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn what_a_moved_node_left_behind_with_its_key_takes_the_place_of_no_gathering() {
    let (mut network, nodes) = (Network::up(&[]), [&VOTERS[..], &CHAIN_NODES].concat());
    network.go_on();
    network.stop_once_archived();
    network.save("old");
    network.cluster.resume(&[]);
    network.go_on();
    network.stop_once_archived();
    network.lose_voters();
    // Only the chain nodes' own disks have the last trade.
    network.unarchive_from(slot_of(&network.told[1].0));
    for node in CHAIN_NODES {
        network.gather(&[node]);
        // As its old machine does, if that still has its key.
        let left = network.path("old/data").join(node);
        network.restore(0, &["gather", "--name", node, "--data-dir", left.to_str().unwrap()]);
    }
    network.gather(&VOTERS);
    network.restore_each(&nodes, &[]);
    network.cluster.resume(&[]);
    network.go_on();
}

#[test]
fn a_clone_of_a_machine_takes_the_place_of_no_gathering() {
    let mut network = Network::brisk();
    network.run_past(2);
    // The clone is made after an earlier round, and differs from the machine in nothing but what they later write.
    network.gather(&["chain-0"]);
    network.save("clone");
    copy(&network.path("run"), &network.path("clone"));
    let cloned = (1..).find(|&slot| !network.record(slot).exists()).unwrap();
    network.cluster.resume(&[]);
    let last = network.run_past(cloned + 8);
    network.lose_voters();
    network.lose(&["chain-1"]);
    network.unarchive_from(cloned + 2);
    network.gather(&["chain-0"]);
    for folder in ["data/chain-0", "run"] {
        let own = network.path(folder);
        fs::remove_dir_all(&own).and_then(|()| fs::rename(network.path("clone").join(folder), own)).unwrap();
    }
    network.gather(&["chain-0", "chain-1", "log-1", "log-2"]);
    network.restore_all(&["--name", "log-0"]);
    assert!(network.record(last - 1).exists(), "only the machine's own disk had it");
}
