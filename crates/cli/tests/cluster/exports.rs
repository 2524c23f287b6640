//! `publish` and `verify --exports`, on an S3 server.

use crate::{
    harness::{Cluster, Follower, Restarted, exits, flotilla, slot_of, until},
    import::{VAULT, accounts, dump, import},
    operations::await_slots,
};
use alloy_primitives::{Address, B256, U256, keccak256};
use flotilla_archive::Folder;
use flotilla_exports::Exports;
use flotilla_load::{
    dev_accounts,
    keys::Signer,
    traffic::{Signed, Unsigned},
};
use flotilla_log_server::testing::S3Server;
use flotilla_protocol::{Chain, ChainIds, Key, Shard, Value};
use flotilla_trie::MemoryState;
use flotilla_verifier::{Block, Export, RootPair};
use serde_json::json;
use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};
use tokio::runtime::Runtime;

const HEIGHT: u64 = 1_000;
pub const FIRST_BLOCK: u64 = HEIGHT + 1;
const IMPORTED: Chain = Chain::new(1).unwrap();
pub const OTHER: Chain = Chain::new(2).unwrap();

pub struct Rig {
    pub cluster: Cluster,
    pub server: S3Server,
    pub runtime: Runtime,
    pub bucket: Folder,
}

/// A command that runs on, and what it has printed.
pub struct Running {
    process: Restarted,
    output: PathBuf,
}

impl Running {
    pub fn start(mut command: Command, output: &Path) -> Self {
        let file = || File::options().create(true).append(true).open(output).unwrap();
        let process = Restarted(command.stdin(Stdio::null()).stdout(file()).stderr(file()).spawn().unwrap());
        Self { process, output: output.into() }
    }

    pub fn printed(&self) -> String {
        fs::read_to_string(&self.output).unwrap()
    }

    pub fn prints(&mut self, text: &str) {
        until(&format!("{} has {text:?}", self.output.display()), || {
            assert!(self.process.0.try_wait().unwrap().is_none(), "it ended: {}", self.printed());
            self.printed().contains(text).then_some(())
        });
    }

    fn verifies(&mut self, number: u64) {
        self.prints(&format!("valid: slot {number},"));
    }
}

/// Each slot that is reported, with its record's hash.
fn reported(printed: &str) -> Vec<(u64, String)> {
    let parse = |line: &str| {
        let number = line.strip_prefix("valid: slot ")?.split_once(',')?.0.parse().ok()?;
        Some((number, line.rsplit_once(' ')?.1.into()))
    };
    printed.lines().filter_map(parse).collect()
}

fn name_of(number: u64) -> String {
    format!("exports/slots/{:012}", number - FIRST_BLOCK)
}

impl Rig {
    /// Chain 1 is imported, and has four shards.
    pub fn new(slot_ms: &str) -> Self {
        let (server, mut cluster) = (S3Server::start(), Cluster::stopped());
        let (state, file) = (server.url("state"), cluster.dir.path().join("dump"));
        fs::write(&file, dump(&accounts())).unwrap();
        exits(0, &mut import(&file, "1", HEIGHT, &state));
        let places = ["--state", &state, "--archive", &server.url("archive"), "--slot-ms", slot_ms];
        let size =
            ["--chains", "2", "--hot", "1=4", "--builders", "1", "--gateways", "1", "--state-slots", "32"];
        cluster.resume(&[&places[..], &size].concat());
        let bucket = Folder::open(&server.url("public"), Some(S3Server::keys())).unwrap();
        Self { cluster, server, runtime: Runtime::new().unwrap(), bucket }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.cluster.dir.path().join(name)
    }

    pub fn publisher(&self, name: &str, flags: &[&str]) -> Running {
        let mut publish = self.cluster.command(&["publish", "--to", &self.server.url("public")]);
        publish.args(flags);
        Running::start(publish, &self.path(name))
    }

    fn verify(&self, flags: &[&str]) -> Command {
        let mut verify = flotilla(&[
            "verify",
            "--exports",
            &self.server.url("public"),
            "--state",
            &self.server.url("state"),
        ]);
        verify.args(flags);
        verify
    }

    fn auditor(&self) -> Running {
        Running::start(
            self.verify(&["--follow", "--data-dir", self.path("audit").to_str().unwrap()]),
            &self.path("audit.log"),
        )
    }

    /// A transaction on each chain. Gives the last one's block, once it is final.
    pub fn send(&self, round: u64) -> u64 {
        let (gateway, payee) = (self.cluster.gateway(0), Address::with_last_byte(100 + round as u8));
        let sign =
            |call: Unsigned, nonce| call.sign(dev_accounts()[0], nonce, &mut Signer::new(0), ChainIds::TEST);
        // A busy machine may refuse a send, which these tests are not about.
        let send = |signed: &Signed| {
            let receipt = until("it has a receipt", || gateway.offer(signed));
            assert_eq!(receipt["status"], "0x1");
            receipt
        };
        send(&sign(Unsigned::new(IMPORTED, VAULT, 0, Vec::new(), 100_000), 5 + round));
        let payment = sign(Unsigned::new(OTHER, payee, 7, Vec::new(), 100_000), round);
        let number = slot_of(&send(&payment));
        gateway.reaches("final", &payment);
        number
    }

    fn exports(&self) -> Exports {
        self.runtime.block_on(Exports::open(&self.server.url("public"), Some(S3Server::keys()))).unwrap()
    }

    fn export(&self, number: u64) -> Export {
        self.runtime.block_on(self.exports().get(number - FIRST_BLOCK)).unwrap().unwrap()
    }

    /// As if they had expired. It restarts the cluster.
    fn delete_witnesses(&mut self, through: u64) {
        fn visit(folder: &Path, last: u64) -> usize {
            let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
            let is_old = |path: &Path| {
                path.file_stem()
                    .and_then(|name| name.to_str()?.parse().ok())
                    .is_some_and(|slot: u64| slot <= last)
            };
            let deleted = |path: PathBuf| match folder.ends_with("witnesses") {
                true => usize::from(is_old(&path) && fs::remove_file(path).is_ok()),
                false => visit(&path, last),
            };
            paths.map(deleted).sum()
        }
        let last = through - FIRST_BLOCK;
        until("chain nodes have stored it", || {
            (self.cluster.status()["final_slot"].as_u64()? > last + 20).then_some(())
        });
        self.cluster.stop();
        assert!(visit(&self.path("data"), last) > 0);
        self.cluster.resume(&[]);
    }

    /// Deletes the archive's records from this block on.
    pub fn lose_records(&self, first_lost: u64) {
        let archive = Folder::open(&self.server.url("archive"), Some(S3Server::keys())).unwrap();
        let list = |folder: &str| self.runtime.block_on(archive.list(folder)).unwrap();
        let (network, first) = (list("").folders.remove(0), format!("{:012}", first_lost - FIRST_BLOCK));
        for name in list(&network).objects.iter().filter(|name| **name >= first) {
            self.runtime.block_on(archive.delete(&format!("{network}/{name}"))).unwrap();
        }
    }

    /// Loses those, and every disk.
    pub fn restore_without(&mut self, first_lost: u64) {
        self.cluster.stop();
        fs::remove_dir_all(self.path("data")).unwrap();
        self.lose_records(first_lost);
        exits(0, &mut self.cluster.command(&["restore", "--force"]));
        self.cluster.resume(&[]);
    }

    /// Every slot through this one, in order, with a follower's hashes and roots. A crash may repeat one.
    fn assert_audited(&self, printed: &str, last: u64) {
        let follower = Follower::of(&self.cluster, &["--state", &self.server.url("state")]);
        let mut reported = reported(printed);
        reported.dedup();
        assert!(
            reported
                .iter()
                .map(|(number, _)| *number)
                .take_while(|number| *number <= last)
                .eq(FIRST_BLOCK + 1..=last)
        );
        for (number, hash) in reported.into_iter().take_while(|(number, _)| *number <= last) {
            let slot = follower.gateway.call(IMPORTED, "flotilla_getSlot", json!([format!("{number:#x}")]));
            assert_eq!(slot["hash"], hash);
            if number % 16 == 0 || number == last {
                let roots = slot["blocks"].as_array().unwrap().iter().map(|block| block["stateRoot"].clone());
                assert!(roots.eq(self.export(number).trusted.roots.values().map(|roots| json!(roots.after))));
            }
        }
    }
}

#[test]
fn an_auditor_verifies_every_slot_through_crashes_and_believes_no_bad_object() {
    let rig = Rig::new("300");
    assert!(exits(1, &mut rig.verify(&[])).contains("has no exports"));
    let (mut first, mut second) = (rig.publisher("first.log", &[]), rig.publisher("second.log", &[]));
    first.prints("ready");
    second.prints("ready");
    let (mut auditor, busy) = (rig.auditor(), rig.send(0));
    auditor.verifies(busy);
    drop(first);
    auditor.verifies(rig.send(1));
    drop((second, auditor));
    let last = rig.send(2);
    let (publisher, mut auditor) = (rig.publisher("third.log", &[]), rig.auditor());
    auditor.verifies(last);
    assert_eq!(auditor.printed().matches(&format!("slot {},", FIRST_BLOCK + 1)).count(), 1, "it began again");
    rig.assert_audited(&auditor.printed(), last);
    drop((publisher, auditor));

    let (name, exports, true_export) = (name_of(busy), rig.exports(), rig.export(busy));
    let bytes = rig.runtime.block_on(rig.bucket.get(&name)).unwrap();
    let stops = |why: &str| {
        let printed = exits(1, &mut rig.verify(&[]));
        assert!(printed.contains(why), "{printed}");
        assert_eq!(reported(&printed).pop().map_or(FIRST_BLOCK, |(number, _)| number), busy - 1);
    };
    let mut damaged = bytes.to_vec();
    damaged[bytes.len() / 2] ^= 1;
    let swapped = rig.runtime.block_on(rig.bucket.get(&name_of(busy + 1))).unwrap();
    for object in [damaged.into(), bytes.slice(..bytes.len() - 1), swapped] {
        rig.runtime.block_on(rig.bucket.put(&name, object)).unwrap();
        stops("damaged or misplaced");
    }

    // This one verifies by itself, since it starts from a state in which the payer is richer.
    let mut richer = true_export.clone();
    let (accesses, payer) =
        (Block::decode(&richer.record, OTHER).unwrap().accesses, dev_accounts()[0].address);
    let whole = Shard { chain: OTHER, bits: 0, index: 0 };
    let old = flotilla_trie::verify(whole, &richer.witnesses[&OTHER][0], &accesses).unwrap().old;
    let mut state = MemoryState::from_iter(
        old.into_iter().chain([(Key::Storage(payer, U256::ONE), Value::word(U256::MAX))]),
    );
    richer.witnesses.insert(OTHER, vec![state.witness(whole, &accesses).into()]);
    let before = state.root();
    state.apply(&accesses);
    richer.trusted.roots.insert(OTHER, RootPair { before, after: state.root() });
    richer.verify().unwrap();
    let mut misstated = true_export.clone();
    misstated.trusted.roots.get_mut(&OTHER).unwrap().after = B256::repeat_byte(1);
    let mut forked = true_export.clone();
    std::sync::Arc::make_mut(&mut forked.record.header).env.parent = B256::repeat_byte(1);
    for (forged, why) in [
        (richer, "does not start from the root"),
        (misstated, "does not lead to"),
        (forked, "does not extend"),
    ] {
        rig.runtime.block_on(exports.put(forged)).unwrap();
        stops(&format!("invalid: slot {busy}"));
        stops(why);
    }

    rig.runtime.block_on(rig.bucket.delete(&name)).unwrap();
    stops("is missing, though later ones are there");
    let refused = exits(
        1,
        rig.verify(&["--dir", rig.path("").to_str().unwrap()]).env("AWS_SECRET_ACCESS_KEY", "wrong"),
    );
    assert!(refused.contains("not checked") && !refused.contains("has no exports"), "{refused}");

    let mut waiting = Running::start(rig.verify(&["--follow"]), &rig.path("waiting.log"));
    waiting.verifies(busy - 1);
    let _mender = rig.publisher("fourth.log", &[]);
    waiting.verifies(last);
    assert_eq!(rig.export(busy), true_export);
}

#[test]
fn a_gap_is_filled_from_the_archive_and_old_exports_expire() {
    let mut rig = Rig::new("100");
    let early = rig.send(0);
    rig.delete_witnesses(early);
    let mut publisher = rig.publisher("first.log", &[]);
    publisher.prints("ready");
    assert!(publisher.printed().contains("rebuilding witnesses"));
    let mut auditor = rig.auditor();
    auditor.verifies(rig.send(1));

    // With a snapshot of every shard, it needs no genesis.
    let archive = Folder::open(&rig.server.url("archive"), Some(S3Server::keys())).unwrap();
    let list = |folder: &str| rig.runtime.block_on(archive.list(folder)).unwrap();
    let snapshots = format!("{}/shards/snapshots", list("").folders[0]);
    until("every shard has a snapshot", || (list(&snapshots).folders.len() == 5).then_some(()));
    auditor.verifies(rig.send(2));
    drop(publisher);
    let [_, late] = [3, 4].map(|round| rig.send(round));
    rig.delete_witnesses(late);
    let state = Folder::open(&rig.server.url("state"), Some(S3Server::keys())).unwrap();
    let pieces = rig.runtime.block_on(state.list("imported/1/leaves")).unwrap().objects;
    let piece = format!("imported/1/leaves/{}", pieces[0]);
    let bytes = rig.runtime.block_on(state.get(&piece)).unwrap();
    rig.runtime.block_on(state.delete(&piece)).unwrap();
    let mut publisher = rig.publisher("second.log", &[]);
    publisher.prints("ready");
    assert!(publisher.printed().contains("rebuilding witnesses"));
    let last = rig.send(5);
    auditor.verifies(last);
    rig.runtime.block_on(state.put(&piece, bytes)).unwrap();
    rig.assert_audited(&auditor.printed(), last);

    drop(publisher);
    let _publisher = rig.publisher("third.log", &["--keep-days", "0.0001"]);
    until("the first export is deleted", || {
        rig.runtime
            .block_on(rig.bucket.get(&name_of(FIRST_BLOCK + 1)))
            .is_err_and(|error| error.is_not_found())
            .then_some(())
    });
    assert!(exits(1, &mut rig.verify(&[])).contains("--trust-slot"));
    let newest = rig.send(6);
    auditor.verifies(newest + 1);
    let mut late =
        Running::start(rig.verify(&["--follow", "--trust-slot", &newest.to_string()]), &rig.path("late.log"));
    late.verifies(newest + 1);
    assert_eq!(reported(&late.printed())[0].0, newest + 1);
    // A true record can come with false roots, so both auditors must name those too.
    let Export { trusted, .. } = rig.export(newest);
    let roots = keccak256(Vec::from_iter(trusted.roots.values().map(|roots| roots.after)).concat());
    let hashes = format!("roots {roots}, record {}", trusted.record_hash);
    assert!(late.printed().contains(&hashes) && auditor.printed().contains(&hashes));
}

#[test]
fn exports_that_a_restore_gave_up_are_replaced_and_stop_an_auditor_that_had_them() {
    let mut rig = Rig::new("300");
    let mut publisher = rig.publisher("first.log", &[]);
    publisher.prints("ready");
    let busy = rig.send(0);
    let mut auditor = rig.auditor();
    auditor.verifies(busy + 2);
    drop(auditor);
    rig.restore_without(busy);

    publisher.prints("not of the log's history");
    Running::start(rig.verify(&["--follow"]), &rig.path("new.log")).verifies(busy + 30);
    let given_up = rig.runtime.block_on(rig.bucket.list("exports/given-up")).unwrap().objects;
    assert!(
        given_up.iter().any(|name| name.starts_with(&format!("{:012}-", busy - FIRST_BLOCK))),
        "{given_up:?}"
    );
    let stopped = exits(1, &mut rig.verify(&["--follow", "--data-dir", rig.path("audit").to_str().unwrap()]));
    assert!(stopped.contains("another network or history"), "{stopped}");
}

#[test]
fn a_publisher_deletes_no_export_that_it_cannot_read() {
    let rig = Rig::new("300");
    let mut publisher = rig.publisher("first.log", &[]);
    publisher.prints("ready");
    rig.auditor().verifies(rig.send(0) + 5);
    drop(publisher);
    // The server may yet finish a write that it was given.
    await_slots(&rig.cluster, 0);
    let stored = rig.runtime.block_on(rig.exports().slots()).unwrap();
    let newest = Vec::from_iter(stored.iter().rev().take(5).map(|slot| name_of(slot + FIRST_BLOCK)));
    for name in &newest {
        rig.server.rot(&rig.runtime.block_on(rig.bucket.get(name)).unwrap());
    }

    let mut publisher = rig.publisher("second.log", &[]);
    let has_tried = |printed: String| printed.contains("cannot read") || printed.contains("ready:");
    until("it has looked", || has_tried(publisher.printed()).then_some(()));
    assert_eq!(rig.runtime.block_on(rig.exports().slots()).unwrap(), stored);

    // So few are no outage, and it overwrites them.
    newest[3..].iter().for_each(|name| rig.runtime.block_on(rig.bucket.delete(name)).unwrap());
    publisher.prints("ready:");
    Running::start(rig.verify(&["--follow"]), &rig.path("new.log")).verifies(rig.send(1));
    let pruned = exits(0, &mut rig.cluster.command(&["archive", "prune", &rig.server.url("archive")]));
    assert!(pruned.contains("for the exports in s3://records/public"), "{pruned}");
}

#[test]
fn nothing_is_stored_above_exports_that_a_restore_may_have_given_up() {
    let mut rig = Rig::new("300");
    let (place, away) = (rig.path("public"), rig.path("away"));
    let url = format!("file://{}", place.display());
    let mut publisher =
        Running::start(rig.cluster.command(&["publish", "--to", &url]), &rig.path("publish.log"));
    publisher.prints("ready");
    let busy = rig.send(0);
    until("it is exported", || place.join(name_of(busy + 2)).exists().then_some(()));
    fs::rename(&place, &away).unwrap();
    publisher.prints("cannot fill a gap");
    let height = rig.cluster.status()["final_slot"].as_u64().unwrap();
    rig.restore_without(busy);
    until("it is past its old height", || {
        (rig.cluster.status()["final_slot"].as_u64()? > height + 2).then_some(())
    });

    // For a while the store takes writes, but fails to read its newest export.
    let exported = (busy..).take_while(|number| away.join(name_of(*number)).exists());
    let (newest, aside) = (name_of(exported.last().unwrap()), rig.path("aside"));
    fs::rename(away.join(&newest), &aside).unwrap();
    std::os::unix::fs::symlink(place.join(&newest), away.join(&newest)).unwrap();
    fs::rename(&away, &place).unwrap();
    until("it has tried twice", || {
        (publisher.printed().matches("symbolic links").count() >= 2).then_some(())
    });
    fs::rename(&aside, place.join(&newest)).unwrap();

    let audit = flotilla(&["verify", "--follow", "--exports", &url, "--state", &rig.server.url("state")]);
    until("a later slot is exported", || {
        place.join(name_of(height + FIRST_BLOCK + 2)).exists().then_some(())
    });
    until("they are set aside", || place.join("exports/given-up").read_dir().ok()?.next().map(drop));
    Running::start(audit, &rig.path("audit.log")).verifies(height + FIRST_BLOCK + 2);
}

#[test]
fn a_bucket_follows_its_archives_move_but_not_a_restored_copy() {
    let mut rig = Rig::new("300");
    let mut publisher = rig.publisher("first.log", &[]);
    publisher.prints("ready");
    let busy = rig.send(0);
    rig.auditor().verifies(busy + 2);
    drop(publisher);
    rig.cluster.stop();

    let open = |prefix| Folder::open(&rig.server.url(prefix), Some(S3Server::keys())).unwrap();
    let (archive, copy, mut folders) = (open("archive"), open("copy"), vec![String::new()]);
    while let Some(folder) = folders.pop() {
        let listed = rig.runtime.block_on(archive.list(&folder)).unwrap();
        folders.extend(listed.folders.iter().map(|name| format!("{folder}{name}/")));
        for name in listed.objects.iter().map(|name| format!("{folder}{name}")) {
            rig.runtime.block_on(async { copy.put(&name, archive.get(&name).await?).await }).unwrap();
        }
    }
    let config = fs::read_to_string(rig.path("config.toml")).unwrap();
    fs::write(rig.path("config.toml"), config.replace("records/archive", "records/copy")).unwrap();
    rig.cluster.resume(&[]);
    let mut publisher = rig.publisher("moved.log", &[]);
    publisher.prints("ready:");
    rig.auditor().verifies(rig.send(1));
    drop(publisher);
    rig.cluster.stop();
    let stored = rig.runtime.block_on(rig.exports().slots()).unwrap();

    // From here on the directory is a drill's, with the archive that the network has left behind.
    fs::write(rig.path("config.toml"), config).unwrap();
    fs::remove_dir_all(rig.path("data")).unwrap();
    exits(0, &mut rig.cluster.command(&["restore", "--force"]));
    rig.cluster.resume(&[]);

    let mut publisher = rig.publisher("second.log", &[]);
    let has_judged = |printed: String| printed.contains("owner.json") || printed.contains("ready:");
    until("it has looked", || has_judged(publisher.printed()).then_some(()));
    assert_eq!(rig.runtime.block_on(rig.exports().slots()).unwrap(), stored);
    assert!(rig.runtime.block_on(rig.bucket.list("exports/given-up")).unwrap().objects.is_empty());

    rig.runtime.block_on(rig.bucket.delete("exports/owner.json")).unwrap();
    publisher.prints("may be of another copy");
    assert_eq!(rig.runtime.block_on(rig.exports().slots()).unwrap(), stored);

    rig.runtime.block_on(rig.bucket.put("exports/owner.json", "{}\n".into())).unwrap();
    publisher.prints("ready:");
}
