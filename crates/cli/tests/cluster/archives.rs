//! Archives' ids, and second archives, as operators meet them.

use crate::{
    SWAP_ON,
    directory::{Plan, SMALL, set_archive, trade_and_archive},
    harness::{Cluster, Restarted, exits, flotilla, until, within},
    trade,
};
use serde_json::json;
use std::{fs, path::Path, time::Duration};

fn url(path: impl AsRef<Path>) -> String {
    format!("file://{}", path.as_ref().display())
}

fn id_in(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path.as_ref().join("id")).unwrap().trim().into()
}

#[test]
fn a_real_network_is_not_planned_with_no_archive_or_one_plain_directory() {
    let plan = Plan::new();
    let [first, second, third, link] = ["first", "second", "third", "link"].map(|name| plan.path(name));
    [&first, &second, &third].iter().for_each(|path| fs::create_dir(path).unwrap());
    std::os::unix::fs::symlink(&first, &link).unwrap();
    let with = |code, paths: &[&Path]| {
        let flags = paths.iter().flat_map(|path| ["--archive".into(), url(path)]);
        exits(code, plan.first_with_only(&["--chains", "1"]).args(flags))
    };
    assert!(with(1, &[]).contains("--no-archive") && !plan.path("net").exists());
    assert!(with(1, &[&first]).contains("?redundant=true"));
    assert!(with(1, &[&first, &first]).contains("are one archive"));
    assert!(with(1, &[&first, &link]).contains("are one archive"));
    assert!(with(1, &[&first, &second, &third]).contains("at most 2"));
    with(0, &[&first, &second]);
    assert_eq!(
        plan.config().archives,
        [first, second].map(|path| format!("{}?id={}", url(&path), id_in(path)))
    );
    let mut add = flotilla(&["plan", "--add", "--archive", &url(&third), "--dir"]);
    assert!(exits(1, add.arg(plan.path("net"))).contains("at most 2"));

    let (plan, redundant) = (Plan::new(), url(&third) + "?redundant=true");
    exits(0, &mut plan.first(&["--chains", "1", "--archive", &redundant]));
    assert_eq!(plan.config().archives, [format!("{redundant}&id={}", id_in(third))]);
}

#[test]
fn no_log_node_starts_until_the_operator_has_given_the_archive_its_id() {
    let mount = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::up(&[&SMALL[..], &["--archive", &url(&mount)]].concat());
    trade_and_archive(&cluster, 0);
    assert!(cluster.stop());
    // As releases up to 0.3.0 left them.
    fs::remove_file(mount.path().join("id")).unwrap();
    let bare = tempfile::tempdir().unwrap();
    set_archive(&cluster, bare.path());
    assert!(exits(1, &mut cluster.command(&["up"])).contains("has no records of this network"));
    assert_eq!(bare.path().read_dir().unwrap().count(), 0);

    set_archive(&cluster, mount.path());
    assert!(exits(1, &mut cluster.command(&["node", "--name", "log-0"])).contains("flotilla archive init"));
    assert!(!mount.path().join("id").exists());
    let printed = [(); 2].map(|()| exits(0, &mut cluster.command(&["archive", "init", &url(&mount)])));
    let identified = format!("{}?id={}", url(&mount), id_in(&mount));
    assert!(printed.iter().all(|printed| printed.contains(&identified)));
    assert!(fs::read_to_string(cluster.dir.path().join("config.toml")).unwrap().contains(&identified));
    cluster.resume(&[]);
    assert_eq!(cluster.gateway(0).receipt(SWAP_ON, &trade(0, 0, 1))["status"], "0x1");
    trade_and_archive(&cluster, 1);
}

#[test]
fn a_second_archive_is_added_later_and_then_refills_the_firsts_replacement() {
    let mut cluster = Cluster::up(&SMALL);
    trade_and_archive(&cluster, 0);
    assert!(cluster.stop());
    let (first, second) = (cluster.dir.path().join("archive"), tempfile::tempdir().unwrap());
    let has_first_record = |root: &Path| {
        root.read_dir().unwrap().any(|folder| folder.unwrap().path().join("000000000001.record").exists())
    };
    exits(0, &mut cluster.command(&["plan", "--add", "--archive", &url(&second)]));
    cluster.resume(&[]);
    until("the second is filled", || has_first_record(second.path()).then_some(()));

    fs::rename(&first, cluster.dir.path().join("lost")).unwrap();
    fs::create_dir(&first).unwrap();
    until("status names the fault", || {
        cluster.status()["archive_faults"]["log-0"].as_str()?.contains("lacks the id").then_some(())
    });
    assert!(cluster.stop());
    assert_eq!(first.read_dir().unwrap().count(), 0);
    exits(0, &mut cluster.command(&["archive", "init", &url(&first)]));
    cluster.resume(&[]);
    trade_and_archive(&cluster, 1);
    until("the first is filled again", || has_first_record(&first).then_some(()));
    until("no fault is left", || (cluster.status()["archive_faults"] == json!({})).then_some(()));
    exits(0, &mut cluster.command(&["check", "--records-only"]));
}

#[test]
fn no_scrub_pass_counts_while_an_archive_is_away_or_lacks_an_object() {
    let mut cluster = Cluster::up(&SMALL);
    trade_and_archive(&cluster, 0);
    assert!(cluster.stop());
    let [first, second, away] = ["archive", "second", "away"].map(|name| cluster.dir.path().join(name));
    let network = cluster.archive_folder().file_name().unwrap().to_owned();
    let objects = |archive: &Path| archive.join(&network).join("shards/state");
    fs::create_dir_all(objects(&first)).and_then(|()| fs::create_dir(&second)).unwrap();
    // They take several times as long as the records.
    (0..200).for_each(|name| fs::write(objects(&first).join(name.to_string()), "leaves").unwrap());
    exits(0, &mut cluster.command(&["plan", "--add", "--archive", &url(&second)]));
    cluster.resume(&[]);
    let voter = cluster.node("log-0");
    let count = |what| until("it answers", || voter.metric(&format!("flotilla_log_archive_{what}_total")));
    until("a pass counts", || (count("scrub_passes") > 0.0).then_some(()));
    assert!(objects(&second).read_dir().unwrap().count() >= 200);

    let failures = count("failures");
    fs::rename(&second, &away).unwrap();
    until("it notices", || (count("failures") > failures + 1.0).then_some(()));
    let passes = count("scrub_passes");
    std::thread::sleep(Duration::from_secs(15));
    assert_eq!(count("scrub_passes"), passes);
}

#[test]
fn a_shard_with_no_snapshot_is_rebuilt_while_one_of_two_archives_is_away() {
    let mut cluster = Cluster::up(&SMALL);
    assert!(cluster.stop());
    let [second, away] = ["second", "away"].map(|name| cluster.dir.path().join(name));
    fs::create_dir(&second).unwrap();
    exits(0, &mut cluster.command(&["plan", "--add", "--archive", &url(&second)]));
    cluster.resume(&[]);
    trade_and_archive(&cluster, 0);
    fs::rename(&second, &away).unwrap();
    let holders = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "chain"));
    holders.iter().for_each(|node| node.kill());
    for node in &holders {
        until("it has ended", || (!node.is_running()).then_some(()));
        fs::remove_dir_all(cluster.dir.path().join("data").join(&node.name)).unwrap();
    }
    let _started = Vec::from_iter(holders.iter().map(Restarted::once_stopped));
    let sealed = cluster.status()["sealed_slot"].as_u64().unwrap();
    within(Duration::from_secs(120), "finality goes on", || {
        (cluster.status()["final_slot"].as_u64()? > sealed + 1).then_some(())
    });
}
