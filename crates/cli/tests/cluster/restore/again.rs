//! A restore that follows another.

use super::{
    unfinal::{damage_frame, stop_once_finality_has},
    *,
};

const GAP: u64 = 3;

fn call(byte: u8) -> String {
    format!("1:{}:0x12345678", Address::repeat_byte(byte))
}

impl Network {
    fn run(&self, line: &str) -> String {
        exits(0, &mut self.cluster.command(&Vec::from_iter(line.split(' '))))
    }

    fn lose_all_but(&self, kept: &[&str]) {
        for disk in fs::read_dir(self.path("data")).unwrap().flatten() {
            if !kept.iter().any(|node| disk.file_name() == *node) {
                fs::remove_dir_all(disk.path()).unwrap();
            }
        }
    }

    /// Takes the longest of the histories that a plain run refuses to choose between.
    fn restore_the_longest(&self) -> String {
        let refusal = self.restore(1, &[]);
        let slot = |choice: &&str| choice.split_once(':').unwrap().0.parse::<u64>().unwrap();
        self.restore_all(&["--to", choices(&refusal).into_iter().max_by_key(slot).expect(&refusal)])
    }

    fn void_lists(&self) -> Vec<String> {
        let files = fs::read_dir(self.cluster.dir.path()).unwrap().flatten();
        let lists = files.filter(|file| file.file_name().to_string_lossy().starts_with("void-"));
        lists.map(|file| fs::read_to_string(file.path()).unwrap()).collect()
    }
}

#[test]
fn records_that_a_restore_set_aside_come_back_once_their_gap_is_filled() {
    let mut network = Network::brisk();
    let last = network.run_past(GAP + 8);
    let (whole, lost) = (network.records(1..=last), network.records(GAP..=GAP));
    network.lose_all_but(&[]);
    fs::remove_file(network.record(GAP)).unwrap();
    for _ in 0..2 {
        let printed = network.restore(0, &["--force"]);
        assert!(printed.contains(&format!("LOST: slots {GAP} to {last} ")), "{printed}");
    }
    network.save("forced");
    put_back(&lost);
    network.restore_the_longest();
    assert_eq!(changed(&whole), 0);
    network.cluster.resume(&[]);
    network.run_past(last + 1);

    // Release 0.6.0 noted no names.
    assert!(network.cluster.stop());
    network.load("forced");
    fs::remove_dir_all(network.folder().join("salvage/stranded-0")).unwrap();
    put_back(&lost);
    network.restore_the_longest();
    assert_eq!(changed(&whole), 0);

    // Once the restored log has served, they are given up for good.
    network.load("forced");
    network.cluster.resume(&[]);
    network.run_past(GAP);
    network.lose_voters();
    network.restore_all(&[]);
}

#[test]
fn a_disk_that_a_restore_set_aside_still_counts_once_the_gap_is_filled() {
    let (mut network, end) = (Network::brisk(), GAP + 6);
    let last = network.run_past(end + 2);
    let lost = network.records(GAP..=GAP);
    // It alone has the records after the gap, but none leads to its state.
    network.lose_all_but(&["chain-0"]);
    network.unarchive_from(GAP);
    for slot in (end + 1..=last).chain([GAP]) {
        _ = fs::remove_file(network.path(&format!("data/chain-0/store/records/{slot}")));
    }
    let refusal = network.restore(1, &[]);
    network.restore(0, &["--to", choices(&refusal)[0]]);
    assert!(!network.path("data/chain-0/store").exists());
    put_back(&lost);
    let refusal = network.restore(1, &[]);
    assert!(refusal.contains(&format!("--to {end}:")), "{refusal}");
}

#[test]
fn a_restore_that_gives_up_final_slots_keeps_the_priority_calls_and_so_does_the_next() {
    let mut network = Network::brisk();
    network.run(&format!("params set priority_calls={}", call(7)));
    network.run_past(GAP + 2);
    // The voters' disks then have none of the old slots.
    network.restore_all(&["--replace-log"]);
    network.cluster.resume(&[]);
    network.run_past(network.cluster.status()["sealed_slot"].as_u64().unwrap());
    network.lose_all_but(&["log-0"]);
    fs::remove_file(network.record(GAP)).unwrap();
    for _ in 0..2 {
        let printed = network.restore(0, &["--force"]);
        assert!(printed.contains("LOST:") && printed.contains(&call(7)), "{printed}");
    }
}

#[test]
fn a_restore_that_fails_while_it_writes_lists_what_is_void_and_so_does_the_next() {
    let mut network = Network { cluster: Cluster::up(&["--slot-ms", "1000"]), told: Vec::new() };
    network.await_final(1);
    network.kill("verifier");
    (0..20).for_each(|nonce| drop(network.cluster.gateway(0).send(&payment(0, nonce, 1, 1))));
    let sealed = network.cluster.status()["sealed_slot"].as_u64().unwrap();
    until("they are sealed", || {
        (network.cluster.status()["sealed_slot"].as_u64()? > sealed + 1).then_some(())
    });
    stop_once_finality_has(&mut network.cluster);
    network.lose_all_but(&["log-0"]);
    damage_frame(&network, "log-0", 5);
    let volume = network.path("unmounted");
    std::os::unix::fs::symlink(&volume, network.path("data/log-2")).unwrap();

    assert!(network.restore(1, &["--force"]).contains("cannot restore log-2"));
    let first = network.void_lists();
    assert!(matches!(&first[..], [list] if list.contains("lost\n")), "{first:?}");
    fs::create_dir(volume).unwrap();
    for _ in 0..2 {
        assert!(network.restore(0, &["--force"]).contains("cannot be redone"));
        assert_eq!(network.void_lists(), first);
    }
}

#[test]
fn a_disk_that_missed_a_restore_undoes_no_later_setting() {
    let mut network = Network::brisk();
    network.await_final(1);
    // No record gets these.
    network.kill("verifier");
    for fee in 1..=3 {
        network.run(&format!("params set base_fee={fee} priority_calls={}", call(fee)));
    }
    stop_once_finality_has(&mut network.cluster);
    network.save("old");
    network.lose_all_but(&[]);
    network.restore_all(&[]);
    network.cluster.resume(&[]);
    network.run(&format!("params set base_fee=77 priority_calls={}", call(7)));
    network.run_past(network.cluster.status()["sealed_slot"].as_u64().unwrap() + 2);

    network.lose_all_but(&["log-0"]);
    for voter in &VOTERS[1..] {
        copy(&network.path("old/data").join(voter), &network.path("data"));
    }
    let printed = network.restore_all(&["--replace-log"]);
    assert!(printed.contains(" 77 wei") && printed.contains(&call(7)), "{printed}");
}

#[test]
fn the_archive_alone_has_the_priority_calls_of_the_newest_history() {
    let mut network = Network::brisk();
    let await_copies = |network: &Network, count| {
        let folder = || fs::read_dir(network.folder().join("salvage/priorities")).ok();
        let is_whole = |file: &fs::DirEntry| !file.file_name().to_string_lossy().contains('#');
        until("it is archived", || (folder()?.flatten().filter(is_whole).count() >= count).then_some(()));
    };
    network.await_final(2);
    // A file is in the way of their folder.
    let obstacle = network.folder().join("salvage");
    fs::write(&obstacle, "").unwrap();
    let set = format!("priority_calls={}", call(1));
    assert!(exits(1, &mut network.cluster.command(&["params", "set", &set])).contains("archive lacks"));
    fs::remove_file(obstacle).unwrap();
    for (count, list) in [(1, call(1)), (2, call(2))] {
        network.run(&format!("params set priority_calls={list}"));
        await_copies(&network, count);
    }
    network.run_past(2);
    network.lose_all_but(&[]);
    assert!(network.restore_all(&[]).contains(&call(2)));

    network.cluster.resume(&[]);
    await_copies(&network, 3);
    network.run("params set priority_calls=none");
    await_copies(&network, 4);
    network.run_past(network.cluster.status()["sealed_slot"].as_u64().unwrap());
    network.lose_all_but(&[]);
    let printed = network.restore_all(&[]);
    assert!(!printed.contains("priority"), "{printed}");
}
