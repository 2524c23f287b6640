//! Disks and archives of several histories and networks, mixed.

use super::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const FORK: u64 = 4;

/// The names of all that is in each node's data directory.
fn folders(network: &Network) -> Vec<PathBuf> {
    let within = |path: PathBuf| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let mut folders = Vec::from_iter(within(network.path("data")).flat_map(within));
    folders.sort();
    folders
}

fn archived(network: &Network) -> Records {
    network.records((1..1000).filter(|&slot| network.record(slot).exists()))
}

/// The slot in an argument for `--to`.
fn end_of(choice: &str) -> usize {
    choice.split_once(':').unwrap().0.parse().unwrap()
}

fn blocks(network: &Network, last: u64) -> Vec<Value> {
    let (gateway, chain) = (network.cluster.gateway(0), Chain::new(1).unwrap());
    (1..=last)
        .map(|slot| gateway.call(chain, "eth_getBlockByNumber", json!([format!("{slot:#x}"), false])))
        .collect()
}

/// What a history archived, and its final blocks as a client saw them. Its disks are saved under its number.
struct Life {
    records: Records,
    blocks: Vec<Value>,
}

/// Starts a new history, from a backup of the archive.
fn go_back_to_the_fork(network: &mut Network) {
    fs::remove_dir_all(network.path("data")).unwrap();
    network.unarchive_from(FORK + 1);
    network.restore_all(&[]);
    network.cluster.resume(&[]);
}

/// Each later one began with a restore to [`FORK`] from a backup of the archive, and the first is the longest.
fn three_histories(network: &mut Network) -> [Life; 3] {
    [(0, 40), (1, 15), (2, 15)].map(|(number, length)| {
        if number > 0 {
            network.load("0");
            go_back_to_the_fork(network);
        }
        network.await_final(length);
        let blocks = blocks(network, length);
        network.run_past(length);
        network.save(&number.to_string());
        Life { records: archived(network), blocks }
    })
}

#[test]
fn a_mix_of_three_histories_and_two_networks_is_refused_or_serves_one_history() {
    let mut foreign = Network::brisk();
    foreign.run_past(10);
    let mut network = Network::brisk();
    let lives = three_histories(&mut network);
    let nodes = Vec::from_iter(
        VOTERS.into_iter().chain(CHAIN_NODES).filter(|node| network.path("data").join(node).exists()),
    );

    network.lose(&["chain-0"]);
    copy(&foreign.path("data/chain-0"), &network.path("data"));
    assert!(network.restore(1, &["--force"]).contains("another cluster's"));
    // It has left no trace.
    network.lose(&["chain-0"]);
    network.restore_all(&["--replace-log"]);
    // As a release before 0.3.0 would have left it.
    let mut files = fs::read_dir(foreign.path("data/chain-0/store")).unwrap().flatten();
    fs::remove_file(
        files.find(|file| file.file_name().to_string_lossy().starts_with("network-")).unwrap().path(),
    )
    .unwrap();

    let (mut chosen, mut forced) = (0, 0);
    for seed in 0..24 {
        let mut dice = StdRng::seed_from_u64(seed);
        let (usual, odds) = (dice.random_range(0..3), if seed % 4 == 0 { 0.0 } else { 0.4 });
        let pick = |dice: &mut StdRng| if dice.random_bool(odds) { dice.random_range(0..3) } else { usual };
        network.load(&usual.to_string());
        network.lose(&nodes);
        let (merged, mut is_mixed) = (&lives[pick(&mut dice)].records, false);
        put_back(&merged[dice.random_range(FORK as usize + 1..merged.len())..]);
        is_mixed |= *merged != lives[usual].records;
        for node in &nodes {
            let (number, is_foreign) = (pick(&mut dice), *node == "chain-0" && dice.random_bool(odds));
            if dice.random_bool(0.5) {
                let from =
                    if is_foreign { foreign.path("data") } else { network.path(&format!("{number}/data")) };
                copy(&from.join(node), &network.path("data"));
                is_mixed |= is_foreign || number != usual;
            }
        }

        let before = (folders(&network), archived(&network));
        let printed = network.restore(is_mixed.into(), &["--force"]);
        let end = if is_mixed {
            assert!((folders(&network), archived(&network)) == before, "seed {seed}: {printed}");
            let choices = choices(&printed);
            let choice = choices[dice.random_range(0..choices.len())];
            network.restore(0, &["--replace-log", "--to", choice]);
            end_of(choice)
        } else {
            assert!(!printed.contains("LOST"), "seed {seed}: {printed}");
            lives[usual].records.len()
        };
        *if is_mixed { &mut chosen } else { &mut forced } += 1;
        let kept = archived(&network);
        assert!(kept.len() >= end, "seed {seed} kept {} of {end} records: {printed}", kept.len());
        let life = lives.iter().find(|life| life.records.iter().zip(&kept).all(|(own, kept)| own == kept));
        let life = life.unwrap_or_else(|| panic!("seed {seed} left a mix in the archive: {printed}"));
        if seed % 6 == 1 {
            network.cluster.resume(&[]);
            let last = kept.len().min(life.blocks.len());
            network.await_final(kept.len() as u64 + 10);
            assert_eq!(blocks(&network, last as u64), life.blocks[..last], "seed {seed}");
            assert!(network.cluster.nodes().iter().all(|node| node.is_running()) && network.cluster.stop());
        }
    }
    assert!(chosen > 5 && forced > 5, "{chosen} and {forced}");

    // Damaged records are not mended from the disks of a history that was given up.
    network.load("1");
    network.lose(&nodes);
    copy(&network.path("0/data/chain-0"), &network.path("data"));
    let (_, damaged) = lives[1].records.split_last().unwrap();
    damaged.iter().for_each(|(path, _)| fs::write(path, []).unwrap());
    network.restore(1, &["--force"]);
    for (path, whole) in damaged {
        let now = fs::read(path).unwrap();
        assert!(now.is_empty() || now == *whole, "{} is of the other history", path.display());
    }

    // A copy of the cluster has written on in its archive, and the original's voters are intact.
    network.load("1");
    put_back(&lives[0].records[FORK as usize + 2..]);
    let refusal = network.restore(1, &[]);
    let own = refusal
        .split("\n  --to ")
        .skip(1)
        .find(|choice| choice.contains("log-0"))
        .unwrap()
        .lines()
        .next()
        .unwrap();
    assert!(network.restore(0, &["--to", own]).contains("its log goes on"));
    network.cluster.resume(&[]);
    network.await_final(lives[0].records.len() as u64);
    assert_eq!(blocks(&network, lives[1].blocks.len() as u64), lives[1].blocks);
}

/// No header lists an ancestor across such a gap, and a snapshot makes the records before it needless.
#[test]
fn a_long_gap_is_filled_only_with_the_records_that_lead_to_its_end() {
    let mut network = Network::brisk();
    let old_end = network.run_past(10);
    let given_up = network.records(FORK + 1..=old_end);
    go_back_to_the_fork(&mut network);
    let gap = FORK + 1..=old_end + 261;
    let last = network.run_past(gap.end() + 5);
    let whole = network.records(1..=last);
    network.lose_voters();
    network.save("saved");
    let keep_the_longest = || {
        let refusal = network.restore(1, &["--force"]);
        let longest = choices(&refusal).into_iter().max_by_key(|choice| end_of(choice));
        network.restore(0, &["--to", longest.expect(&refusal)])
    };

    gap.clone().for_each(|slot| fs::write(network.record(slot), []).unwrap());
    put_back(&given_up);
    keep_the_longest();
    assert_eq!(changed(&whole), 0);

    // Now no disk can fill it.
    network.load("saved");
    for slot in gap {
        fs::remove_file(network.record(slot)).unwrap();
        for node in CHAIN_NODES {
            fs::remove_file(network.path(&format!("data/{node}/store/records/{slot}"))).ok();
        }
    }
    put_back(&given_up);
    let printed = keep_the_longest();
    assert!(printed.contains("LOST") && given_up.iter().all(|(path, _)| !path.exists()), "{printed}");
}

#[test]
fn a_snapshot_does_not_bring_back_a_history_that_was_given_up() {
    let mut network = Network::brisk();
    let old_end = network.run_past(network.first_snapshot());
    let given_up = network.records(1..=old_end);
    go_back_to_the_fork(&mut network);
    let last = network.run_past(10);
    let live = archived(&network);
    put_back(&given_up[last as usize..]);
    network.save("merged");
    // Earlier releases left no plan of a restore.
    for has_plan in [true, false] {
        network.load("merged");
        fs::remove_dir_all(network.path("data")).unwrap();
        if !has_plan {
            fs::remove_dir_all(network.folder().join("salvage")).unwrap();
        }
        let refusal = network.restore(1, &["--force"]);
        let choice = choices(&refusal).into_iter().find(|choice| end_of(choice) == live.len());
        network.restore(0, &["--to", choice.expect(&refusal)]);
        assert!(archived(&network) == live, "{refusal}");
    }
}

#[test]
fn a_restore_that_fails_after_choosing_a_history_keeps_what_was_gathered() {
    let mut network = Network::brisk();
    network.run_past(FORK + 3);
    let abandoned = network.records(FORK + 1..=FORK + 3);
    go_back_to_the_fork(&mut network);
    network.run_past(FORK + 10);
    let exists = |node: &&str| network.path("data").join(node).exists();
    let nodes = Vec::from_iter(VOTERS.into_iter().chain(CHAIN_NODES).filter(exists));
    network.lose_voters();
    network.unarchive_from(FORK + 1);
    put_back(&abandoned);
    network.gather(&nodes);
    let refusal = network.restore(1, &["--name", "log-0"]);
    assert!(refusal.contains("several histories"), "{refusal}");
    let longest = choices(&refusal).into_iter().max_by_key(|choice| end_of(choice)).unwrap();

    fs::create_dir(network.record(FORK + 8)).unwrap();
    network.restore(1, &["--name", "log-0", "--to", longest]);
    assert!(network.record(FORK + 7).exists());
    fs::remove_dir(network.record(FORK + 8)).unwrap();
    // What was gathered lacks the records that have been set aside.
    let other = choices(&refusal).into_iter().find(|choice| *choice != longest).unwrap();
    assert!(network.awaits_gathering(&["--to", other]));
    network.lose(&Vec::from_iter(nodes.into_iter().filter(|node| !VOTERS.contains(node))));
    let printed = network.restore_all(&["--name", "log-0", "--to", longest]);
    assert!(printed.contains(&format!("restored to slot {}", end_of(longest))), "{printed}");
}
