//! Slots that were sealed or open when the cluster stopped.

use super::*;

/// A voter's first file of bodies, its bytes, and where each frame's record starts in them.
fn stored_frames(network: &Network, voter: &str) -> (std::path::PathBuf, Vec<u8>, Vec<usize>) {
    let path = network.path(&format!("data/{voter}/log/bodies-0000000000"));
    let bytes = fs::read(&path).unwrap();
    // The keys of other records start with zeros.
    let is_frame = |prefix: &[u8]| prefix.starts_with(b"FLJ3") && prefix[28..44] != [0; 16];
    let starts =
        bytes.windows(64).enumerate().filter(|(_, prefix)| is_frame(prefix)).map(|it| it.0).collect();
    (path, bytes, starts)
}

/// Damages the body that has so many after it.
pub(super) fn damage_frame(network: &Network, voter: &str, later: usize) {
    let (path, mut bytes, starts) = stored_frames(network, voter);
    bytes[starts[starts.len() - 1 - later] + 70] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn one_voter_of_five_and_the_chain_nodes_keep_every_sealed_slot() {
    let mut network =
        Network { cluster: Cluster::up(&["--log-nodes", "5", "--slot-ms", "1000"]), told: Vec::new() };
    network.go_on();
    let gateway = network.cluster.gateway(0);
    network.kill("verifier");
    let others = Vec::from_iter((0..30).map(|nonce| trade(1, nonce, 0)));
    let receipts = Vec::from_iter(others.iter().map(|signed| gateway.send(signed)));
    until("finality has stopped", || {
        let status = network.cluster.status();
        (status["final_slot"] == status["verified_slot"]).then_some(())
    });
    let sealed = network.stop_once_sealed();
    assert!(network.restore(1, &[]).contains("is not behind"));
    network.lose(&["log-1", "log-2", "log-3", "log-4"]);
    // Each voter has every frame, so this one is made to lack its last ten.
    let (path, bytes, starts) = stored_frames(&network, "log-0");
    fs::write(path, &bytes[..starts[starts.len() - 10]]).unwrap();
    assert!(!network.restore(0, &[]).contains("LOST"));
    network.resume_with(&sealed);
    for (signed, receipt) in others.iter().zip(receipts) {
        assert_eq!(
            network.cluster.gateway(0).receipt(signed.home, signed)["blockHash"],
            receipt["blockHash"]
        );
    }
}

#[test]
fn a_sealed_slot_comes_back_from_the_voters_or_from_chain_nodes_that_have_started_since() {
    let mut network = Network::up(&[]);
    network.go_on();
    let slot = slot_of(&network.told[0].0);
    until("it is archived", || (network.cluster.status()["archived_slot"].as_u64()? >= slot).then_some(()));
    let sealed = network.stop_with_a_sealed_trade();
    network.save("saved");
    let mut survive = |flags: &[&str], lose: &dyn Fn(&Network)| {
        network.load("saved");
        network.told.truncate(1);
        lose(&network);
        network.restore_all(flags);
        network.resume_with(&sealed);
        assert!(
            CHAIN_NODES.iter().all(|node| !network.path(&format!("data/{node}/store/leftovers")).exists())
        );
        assert!(network.cluster.stop());
    };
    survive(&["--replace-log"], &|network| {
        network.unarchive_from(slot);
        network.lose(&["log-2"]);
        network.lose(&CHAIN_NODES);
    });
    survive(&[], &|network| {
        network.lose_voters();
        network.refuses_to_start();
        network.restore_all(&[]);
        for node in CHAIN_NODES {
            let blocks = network.path(&format!("data/{node}/store/blocks/{}", slot_of(&sealed)));
            assert!(blocks.exists(), "{node} has dropped the slot");
        }
    });
    survive(&[], &|network| {
        network.lose_voters();
        network.refuses_to_start();
        // The second restore has only what the first left in the archive.
        network.restore_all(&[]);
        fs::remove_dir_all(network.path("data")).unwrap();
    });
    survive(&["--replace-log"], &|network| {
        for voter in VOTERS {
            let files = fs::read_dir(network.path(&format!("data/{voter}/log"))).unwrap().flatten();
            let frames = files.filter(|file| file.file_name().to_str().unwrap().starts_with("bodies"));
            assert!(frames.map(|file| fs::remove_file(file.path()).unwrap()).count() > 0);
        }
        let refusal = exits(1, &mut network.cluster.command(&["up"]));
        assert!(refusal.contains("--replace-log"), "{refusal}");
    });
}

#[test]
fn old_voters_that_lack_only_sealed_slots_wait_and_a_restore_brings_those_back() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.kill("verifier");
    let before = until("finality has stopped", || {
        Some(network.cluster.status()).filter(|status| status["final_slot"] == status["verified_slot"])
    });
    fs::create_dir(network.path("old")).unwrap();
    for voter in VOTERS {
        network.cluster.node(voter).suspend();
        copy(&network.path("data").join(voter), &network.path("old"));
        network.cluster.node(voter).resume();
    }
    let names = VOTERS.into_iter().chain(CHAIN_NODES);
    let nodes = Vec::from_iter(names.map(|name| network.cluster.node(name)));
    let sealed = network.stop_once_sealed();
    network.lose_voters();
    VOTERS.iter().for_each(|voter| copy(&network.path("old").join(voter), &network.path("data")));

    let started = Vec::from_iter(nodes.iter().map(crate::harness::Restarted::once_stopped));
    until("the voters say what they lack", || {
        let said = network.cluster.command(&["status"]).output().unwrap().stderr;
        String::from_utf8_lossy(&said).contains("saw sealed").then_some(())
    });
    drop(started);
    network.restore_all(&[]);
    network.resume_with(&sealed);
    assert_ne!(network.cluster.status()["history"], before["history"]);
}

#[test]
fn intact_logs_are_left_alone_just_after_a_reorg() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.kill("builder");
    let unfinal = until("all that can be final is", || {
        let status = network.cluster.status();
        let unfinal = status["sealed_slot"].as_u64()? - status["final_slot"].as_u64()?;
        (status["verified_slot"] == status["sealed_slot"]).then_some(unfinal)
    });
    exits(0, &mut network.cluster.command(&["reorg", "--depth", &unfinal.to_string()]));
    assert!(network.cluster.stop());
    assert!(network.restore(1, &[]).contains("is not behind"));
    assert!(!network.path("data/log-0/log.before-restore-1").exists());
}

fn pause_with_a_receipt_in_the_open_slot(cluster: &Cluster) -> (Signed, Value) {
    until("a slot is final", || (cluster.status()["final_slot"].as_u64()? > 1).then_some(()));
    // With the builder paused, the slot stays open unless it was sealed just before.
    let (builder, mut nonce) = (Pid::from_raw(cluster.node("builder-0").pid).unwrap(), 0);
    let gateway = Http::new(&cluster.url(0), Duration::from_secs(30));
    until("a receipt is in the open slot", || {
        let signed = payment(0, nonce, 1, 1);
        kill_process(builder, Signal::CONT).unwrap();
        let params = json!([signed.raw, 1_000, {"resend": true}]);
        let receipt: Value = gateway.call(Some(signed.home), "eth_sendRawTransactionSync", params).ok()?;
        kill_process(builder, Signal::STOP).unwrap();
        nonce += 1;
        sleep(Duration::from_secs(2));
        (cluster.status()["sealed_slot"].as_u64()? < slot_of(&receipt)).then_some((signed, receipt))
    })
}

#[test]
fn the_open_slots_transactions_that_a_disk_still_has_are_redone() {
    let mut cluster = Cluster::up(&["--chains", "7", "--slot-ms", "1000", "--builders", "1"]);
    let (signed, receipt) = pause_with_a_receipt_in_the_open_slot(&cluster);
    assert!(cluster.stop());
    // Two of the three disks had it, so one that is left does.
    fs::remove_dir_all(cluster.dir.path().join("data/log-0")).unwrap();
    // The second run finds only the log that the first wrote.
    for _ in 0..2 {
        exits(0, &mut cluster.command(&["restore", "--replace-log"]));
    }
    cluster.resume(&[]);
    let redone = until("it is redone", || {
        Some(cluster.gateway(0).receipt(signed.home, &signed)).filter(|receipt| !receipt.is_null())
    });
    assert_ne!(redone["blockHash"], receipt["blockHash"], "the lost block may have had more in it");
    cluster.gateway(0).reaches("final", &signed);
    exits(0, &mut cluster.command(&["check", "--records-only"]));
}

#[test]
fn slots_that_a_reorg_dropped_stay_dropped_though_a_disk_missed_it() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.kill("verifier");
    let (dropped, rival) = (trade(0, 1, 1), trade(0, 1, 2));
    let slot = slot_of(&network.cluster.gateway(0).send(&dropped));
    let later = network.path(&format!("data/chain-0/store/blocks/{}", slot + 1));
    until("chain-0 has its slot", || later.exists().then_some(()));
    network.cluster.node("chain-0").kill();
    network.kill("builder");
    until("the reorg drops it", || {
        let depth = network.cluster.status()["sealed_slot"].as_u64()? + 1 - slot;
        let reorg = ["reorg", "--depth", &depth.to_string(), "--first", &rival.raw.to_string()];
        exits(0, &mut network.cluster.command(&reorg));
        (network.cluster.status()["sealed_slot"].as_u64()? < slot).then_some(())
    });
    assert!(network.cluster.stop());
    let printed = network.restore(0, &["--replace-log"]);
    assert!(!printed.contains(" 0 transactions to redo"), "{printed}");
    network.cluster.resume(&[]);
    network.cluster.gateway(0).reaches("final", &rival);
}

#[test]
fn a_slot_that_only_the_lost_voters_knew_as_final_is_served_only_once_it_is_so_again() {
    // Long slots, so that `up` would be ready well before that.
    let mut network = Network { cluster: Cluster::up(&["--slot-ms", "2000"]), told: Vec::new() };
    until("a slot is final", || (network.cluster.status()["final_slot"].as_u64()? > 0).then_some(()));
    let sealed = network.stop_with_a_sealed_trade();
    let (data, unaware) = (network.path("data"), network.path("unaware"));
    copy(&data, &unaware);
    network.cluster.resume(&[]);
    let status = network.cluster.gateway(0).reaches("final", &trade(0, 0, 1));
    let told = network.answers(0);
    network.stop_once_archived();

    // The chain nodes never heard that it was verified.
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&unaware, &data).unwrap();
    network.lose_voters();
    network.do_without_archive();
    let printed = network.restore(0, &[]);
    assert!(!printed.contains("LOST") && !printed.contains("with 0 more"), "{printed}");
    network.cluster.resume(&[]);
    let gateway = network.cluster.gateway(0);
    let now = gateway.call(SWAP_ON, "flotilla_getTransactionStatus", json!([sealed["transactionHash"]]));
    assert_eq!(now["state"], status["state"]);
    assert_eq!(network.answers(0), told);
}

#[test]
#[should_panic(expected = "K1:")]
fn known_k1_a_receipt_outlives_every_voters_disk() {
    let mut cluster = Cluster::up(&["--chains", "7", "--slot-ms", "1000", "--builders", "1"]);
    let (signed, _) = pause_with_a_receipt_in_the_open_slot(&cluster);
    assert!(cluster.stop());
    VOTERS.iter().for_each(|voter| fs::remove_dir_all(cluster.dir.path().join("data").join(voter)).unwrap());
    exits(0, &mut cluster.command(&["restore"]));
    cluster.resume(&[]);
    let status = cluster.gateway(0).call(signed.home, "flotilla_getTransactionStatus", json!([signed.hash]));
    assert_ne!(status["state"], "unknown", "K1: only the log's disks have the open slot");
}

#[test]
fn the_last_restores_pieces_may_be_removed_once_the_network_has_gone_on() {
    let mut network = Network::up(&[]);
    network.go_on();
    let sealed = network.stop_with_a_sealed_trade();
    network.lose_voters();
    network.restore_all(&[]);
    network.resume_with(&sealed);
    network.stop_once_archived();
    fs::remove_dir_all(network.folder().join("salvage/pieces")).unwrap();
    network.lose_voters();
    network.recover();
}

/// For a cluster with no verifier. All that is final is then archived.
pub(super) fn stop_once_finality_has(cluster: &mut Cluster) {
    until("all that is verified is archived", || {
        let status = cluster.status();
        (status["archived_slot"] == status["verified_slot"]).then_some(())
    });
    assert!(cluster.stop());
}

#[test]
fn a_lost_frame_voids_only_what_needed_it_and_that_is_listed_to_be_sent_again() {
    let mut network =
        Network { cluster: Cluster::up(&["--log-nodes", "5", "--slot-ms", "1000"]), told: Vec::new() };
    network.await_final(1);
    network.kill("verifier");
    let gateway = network.cluster.gateway(0);
    let payments = Vec::from_iter((0..30).map(|nonce| payment(0, nonce, 1, 1)));
    let unrelated = Vec::from_iter((1..10).map(|from| payment(from, 0, 1, 1)));
    payments.iter().for_each(|signed| drop(gateway.send(signed)));
    let receipts = Vec::from_iter(unrelated.iter().map(|signed| gateway.send(signed)));
    stop_once_finality_has(&mut network.cluster);
    network.lose(&CHAIN_NODES);
    network.save("saved");
    let (voters, mut listed) = (["log-0", "log-1", "log-2", "log-3", "log-4"], 0);
    for (place, kept) in voters.into_iter().enumerate() {
        network.load("saved");
        network.lose(&Vec::from_iter(voters.into_iter().filter(|voter| *voter != kept)));
        damage_frame(&network, kept, 12 + place);
        let printed = network.restore(0, &["--replace-log"]);
        let Some((file, _)) = printed.lines().find_map(|line| line.split_once(" lists the transactions"))
        else {
            continue;
        };
        let lines = fs::read_to_string(file).unwrap();
        assert!(unrelated.iter().all(|signed| !lines.contains(&signed.raw.to_string())), "{lines}");
        let (redone, void) = payments.split_at(payments.len() - lines.lines().count());
        for (line, signed) in lines.lines().zip(void) {
            assert!(line == "lost" || line == signed.raw.to_string(), "{lines}");
        }
        listed = lines.matches("0x").count();
        if listed > 0 {
            // The second run has the first's frames too.
            network.restore(0, &["--replace-log"]);
            network.cluster.resume(&[]);
            network.await_final(network.cluster.status()["sealed_slot"].as_u64().unwrap() + 1);
            let gateway = network.cluster.gateway(0);
            assert!(redone.iter().all(|signed| gateway.receipt(signed.home, signed)["status"] == "0x1"));
            for (signed, old) in unrelated.iter().zip(&receipts) {
                let new = gateway.receipt(signed.home, signed);
                ["status", "gasUsed", "blockNumber"]
                    .iter()
                    .for_each(|it| assert_eq!(new[it], old[it], "{new}"));
            }
            assert!(void.iter().all(|signed| gateway.send(signed)["status"] == "0x1"));
            exits(0, &mut network.cluster.command(&["check", "--records-only"]));
            break;
        }
    }
    assert!(listed > 0, "nothing after a gap was listed");
}

#[test]
fn a_call_that_needed_a_lost_one_can_be_sent_again() {
    let mut network =
        Network { cluster: Cluster::up(&["--log-nodes", "5", "--slot-ms", "1000"]), told: Vec::new() };
    let sign = |unsigned: Unsigned, from: usize| {
        unsigned.sign(dev_accounts()[from], 0, &mut Signer::new(from), ChainIds::TEST)
    };
    // It counts its calls, and reverts unless the input is as long as that count.
    let code = alloy_primitives::hex!("71" "365f5414600a575f5ffd5b5f546001015f55" "5f526012600ef3");
    let created = network.cluster.gateway(0).send(&sign(Unsigned::create(SWAP_ON, code.into(), 500_000), 0));
    let counter: Address = serde_json::from_value(created["contractAddress"].clone()).unwrap();
    let call = |from| sign(Unsigned::new(SWAP_ON, counter, 0, vec![0; from - 1], 200_000), from);
    let calls = Vec::from_iter((1..dev_accounts().len()).map(call));
    network.await_final(slot_of(&created));
    network.kill("verifier");
    calls.iter().for_each(|signed| drop(network.cluster.gateway(0).send(signed)));
    stop_once_finality_has(&mut network.cluster);
    network.lose(&CHAIN_NODES);
    network.save("saved");
    let (voters, mut gaps) = (["log-0", "log-1", "log-2", "log-3", "log-4"], 0);
    for (place, kept) in voters.into_iter().enumerate() {
        network.load("saved");
        network.lose(&Vec::from_iter(voters.into_iter().filter(|voter| *voter != kept)));
        damage_frame(&network, kept, 1 + place);
        let printed = network.restore(0, &["--replace-log"]);
        if !printed.contains("cannot be redone") || printed.contains("The 0 others") {
            continue;
        }
        gaps += 1;
        network.cluster.resume(&[]);
        network.await_final(network.cluster.status()["sealed_slot"].as_u64().unwrap() + 1);
        for signed in &calls {
            let receipt = network.cluster.gateway(0).outcome(signed);
            assert_eq!(receipt["status"], "0x1", "it reverted in the redo, and used its nonce");
        }
        assert!(network.cluster.stop());
    }
    assert!(gaps > 0, "no call followed a lost one");
}

#[test]
fn a_restore_whose_log_never_served_makes_way_for_disks_that_turn_up() {
    let flags = ["--chains", "7", "--slot-ms", "1000", "--builders", "1"];
    let mut network = Network { cluster: Cluster::up(&flags), told: Vec::new() };
    let (signed, _) = pause_with_a_receipt_in_the_open_slot(&network.cluster);
    assert!(network.cluster.stop());
    network.save("found");
    network.lose_voters();
    assert!(network.restore_all(&[]).contains(" 0 transactions to redo"));
    for voter in &VOTERS[1..] {
        network.lose(&[voter]);
        copy(&network.path("found/data").join(voter), &network.path("data"));
    }
    let printed = network.restore_all(&[]);
    assert!(!printed.contains(" 0 transactions to redo"), "{printed}");
    network.cluster.resume(&[]);
    network.cluster.gateway(0).reaches("final", &signed);
}

#[test]
fn a_cursor_removes_the_logs_of_receipts_that_were_lost_with_their_disks() {
    let mut network = Network::up(&[]);
    network.await_final(1);
    network.kill("verifier");
    network.cluster.gateway(0).send(&trade(0, 0, 1));
    let logs_after = |cluster: &Cluster, cursor: &Value| {
        let ask = || {
            cluster.gateway(0).call(SWAP_ON, "flotilla_getLogsAfter", json!([{"fromBlock": "0x0"}, cursor]))
        };
        until("there are logs", || Some(ask()).filter(|page| page["logs"] != json!([])))
    };
    let mut told = logs_after(&network.cluster, &Value::Null);
    stop_once_finality_has(&mut network.cluster);
    fs::remove_dir_all(network.path("data")).unwrap();
    network.restore_all(&[]);
    network.cluster.resume(&[]);
    let removals = logs_after(&network.cluster, &told["cursor"]);
    let logs = told["logs"].as_array_mut().unwrap();
    logs.reverse();
    logs.iter_mut().for_each(|log| log["removed"] = true.into());
    assert_eq!(removals["logs"], told["logs"]);
}
