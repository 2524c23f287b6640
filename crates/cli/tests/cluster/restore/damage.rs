//! One stopped cluster, whose disks and archive are damaged in one way after another.

use super::*;

/// Has stopped with two final trades.
struct Copies {
    network: Network,
    /// Those up to the second trade's.
    records: Records,
    trades: [u64; 2],
}

impl Copies {
    fn new() -> Self {
        let mut network = Network::up(&[]);
        network.go_on();
        network.go_on();
        let trades = [0, 1].map(|nonce| slot_of(&network.told[nonce].0));
        network.run_past(trades[1]);
        network.save("saved");
        Self { records: network.records(1..=trades[1]), network, trades }
    }

    fn fresh(&mut self) -> &mut Network {
        self.network.load("saved");
        self.network.told.truncate(2);
        &mut self.network
    }

    /// The archive lacks the second trade, and only damaged disks have it. The restored cluster must serve both.
    fn survive(&mut self, flags: &[&str], damage: impl Fn(&Network)) -> String {
        self.fresh();
        self.network.unarchive_from(self.trades[1]);
        damage(&self.network);
        let printed = self.network.restore(0, flags);
        assert_eq!(changed(&self.records), 0, "{printed}");
        assert!(flags.contains(&"--force") || !printed.contains("LOST"), "{printed}");
        self.network.cluster.resume(&[]);
        self.network.go_on();
        assert!(self.network.cluster.stop());
        printed
    }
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
fn damaged_logs_give_what_is_whole_in_them() {
    let mut copies = Copies::new();
    // A frame, and then a segment's head.
    for offset in [70, 20] {
        copies.survive(&[], |network| {
            network.lose(&CHAIN_NODES);
            VOTERS.iter().for_each(|voter| damage_journal(network, voter, "bodies", offset));
        });
    }
    let torn = copies.trades[1] - 1;
    copies.survive(&["--replace-log"], |network| {
        network.lose(&CHAIN_NODES);
        fs::write(network.record(torn), []).unwrap();
    });
    let printed = copies.survive(&["--force"], |network| {
        network.lose(&CHAIN_NODES);
        VOTERS.iter().for_each(|voter| damage_journal(network, voter, "raft", 70));
        assert!(network.restore(1, &["--replace-log"]).contains("the data of log-0 is damaged"));
        assert!(!network.path("data/log-0/log.before-restore-1").exists());
    });
    assert!(printed.contains("LOST: the data of log-0"), "{printed}");

    // Whole chain nodes do not show that the damaged disk had nothing more.
    let printed = copies.survive(&["--force"], |network| {
        network.lose(&VOTERS[1..]);
        damage_journal(network, "log-0", "raft", 70);
        assert!(network.restore(1, &["--replace-log"]).contains("the data of log-0 is damaged"));
    });
    assert!(printed.contains("LOST: the data of log-0"), "{printed}");
}

#[test]
fn damaged_stores_give_what_is_whole_in_them() {
    let mut copies = Copies::new();
    // The number of a list of tables, and then its checksum.
    for offset in [0, 8] {
        copies.survive(&["--force"], |network| {
            network.lose_voters();
            for path in CHAIN_NODES
                .map(|node| network.path(&format!("data/{node}/store/history/keyspaces/1/current")))
            {
                flip(&path, offset);
            }
        });
    }
    copies.survive(&["--force"], |network| {
        network.lose_voters();
        in_histories(network, |name| name == "version", |path| fs::write(path, "no version").unwrap());
    });

    // This takes the stores' heads back silently.
    let lose_half = |path: &Path| {
        let mut bytes = fs::read(path).unwrap();
        let used = bytes.iter().rposition(|byte| *byte != 0).unwrap();
        bytes[used / 2..].fill(0);
        fs::write(path, bytes).unwrap();
    };
    copies.survive(&[], |network| {
        network.unarchive_from(1);
        network.lose_voters();
        in_histories(network, |name| name.ends_with(".jnl"), lose_half);
    });
}

#[test]
fn records_that_are_nowhere_are_given_up_only_on_the_operators_word() {
    let mut copies = Copies::new();
    let ([gone, second], network) = (copies.trades, copies.fresh());
    network.lose_voters();
    fs::remove_file(network.record(gone)).unwrap();
    for node in CHAIN_NODES {
        fs::remove_file(network.path(&format!("data/{node}/store/records/{gone}"))).unwrap();
    }
    assert!(network.restore(1, &[]).contains(&format!("1 records before slot {} are missing", gone + 1)));
    assert!(network.restore(0, &["--force"]).contains("LOST: 1 records before"));
    network.cluster.resume(&[]);
    assert_eq!(network.answers(1), network.told[1]);
    assert_eq!(fees_paid(&network.cluster.gateway(0), "finalized"), 2, "the final state outlives the record");
    assert!(network.cluster.stop());

    // No header ties this store's newest slot to the archive's history. It is given up once, and for good.
    let network = copies.fresh();
    network.lose_voters();
    network.lose(&CHAIN_NODES[1..]);
    network.unarchive_from(second);
    for folder in ["records", "blocks"] {
        fs::remove_dir_all(network.path(&format!("data/chain-0/store/{folder}"))).unwrap();
    }
    let refusal = network.restore(1, &["--force"]);
    assert!(refusal.contains("on the disks of chain-0") && choices(&refusal).len() == 1, "{refusal}");
    network.restore(0, &["--to", choices(&refusal)[0]]);
    network.told.truncate(1);
    network.cluster.resume(&[]);
    network.go_on();
    network.stop_once_archived();
    network.lose_voters();
    network.restore_all(&[]);
}

#[test]
fn the_gauge_counts_what_the_recent_index_has_yet_to_rebuild() {
    let mut network = Network::brisk();
    network.run_past(8);
    network.lose_voters();
    network.restore_all(&[]);
    // No rebuild gets past the first record.
    fs::write(network.record(1), "damaged").unwrap();
    for node in network.cluster.nodes().iter().filter(|node| node.role == "chain") {
        for file in ["tallies", "records/1"] {
            _ = fs::remove_file(network.path(&format!("data/{}/store/{file}", node.name)));
        }
    }
    let nodes = network.cluster.nodes();
    let _started = Vec::from_iter(nodes.iter().map(crate::harness::Restarted::once_stopped));
    let node = network.cluster.node("chain-0");
    assert!(until("it is set", || node.metric("flotilla_chain_index_slots_to_rebuild")) >= 8.0);
}

#[test]
fn a_restore_that_gives_up_final_slots_keeps_their_pause_and_fees() {
    let mut network = Network::brisk();
    network.await_final(3);
    exits(0, &mut network.cluster.command(&["params", "set", "base_fee=3000000"]));
    exits(0, &mut network.cluster.command(&["pause"]));
    network.run_past(network.cluster.status()["sealed_slot"].as_u64().unwrap() + 2);
    network.lose_voters();
    network.restore_all(&[]);
    fs::remove_file(network.record(3)).unwrap();
    network.save("saved");
    // First a voter's ledger has them, and then only the headers after the gap.
    for kept in [&["log-0"][..], &[]] {
        network.load("saved");
        for node in network.cluster.nodes().iter().filter(|node| !kept.contains(&&*node.name)) {
            _ = fs::remove_dir_all(network.path("data").join(&node.name));
        }
        let printed = network.restore(0, &["--force"]);
        assert!(["LOST:", "3000000 wei", "paused"].iter().all(|it| printed.contains(it)), "{printed}");
    }
    network.cluster.resume(&[]);
    let status = exits(0, &mut network.cluster.command(&["status"]));
    assert!(status.contains("3000000 wei") && status.contains("paused"), "{status}");
}
