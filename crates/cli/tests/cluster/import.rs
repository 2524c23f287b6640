//! `import` and `--state`, on an S3 server.

use crate::{
    directory::Plan,
    harness::{Cluster, Follower, Gateway, Restarted, exits, flotilla, slot_of, until},
};
use alloy_consensus::{
    TrieAccount,
    proofs::{state_root_unhashed, storage_root_unhashed},
};
use alloy_primitives::{Address, B256, U256, keccak256};
use flotilla_archive::Folder;
use flotilla_load::{dev_accounts, keys::Signer, traffic::Unsigned};
use flotilla_log_server::testing::S3Server;
use flotilla_protocol::{
    Chain, ChainIds,
    genesis::{Alloc, CREATE2_FACTORY, GenesisAccount},
};
use serde_json::{Value, json};
use std::{
    fs,
    io::Write,
    path::Path,
    process::{Command, Stdio},
};

const HEIGHT: u64 = 20_000_000;
const HOME: Chain = Chain::new(1).unwrap();
pub const VAULT: Address = Address::repeat_byte(0x77);
const SLOTS: u64 = 5_000;

/// The vault adds the block's number to its slot 1. The dump has its own factory, and a development account.
pub fn accounts() -> Alloc {
    let storage = (1..=SLOTS).map(|n| (U256::from(n), U256::from(n * n))).collect();
    let vault = GenesisAccount { storage, ..GenesisAccount::contract("0x6001544301600155".parse().unwrap()) };
    let user = GenesisAccount {
        balance: U256::from(10u128.pow(20)),
        nonce: U256::from(5).to(),
        ..GenesisAccount::default()
    };
    [
        (VAULT, vault),
        (CREATE2_FACTORY, GenesisAccount::contract([0].into())),
        (dev_accounts()[0].address, user),
    ]
    .into()
}

/// One account a line.
pub fn dump(accounts: &Alloc) -> String {
    let root = state_root_unhashed(accounts.iter().map(
        |(&address, GenesisAccount { balance, nonce, code, storage })| {
            let storage_root =
                storage_root_unhashed(storage.iter().map(|(&slot, &word)| (slot.into(), word)));
            (
                address,
                TrieAccount {
                    nonce: nonce.to(),
                    balance: *balance,
                    storage_root,
                    code_hash: keccak256(code),
                },
            )
        },
    ));
    let line = |(address, account): (&Address, &GenesisAccount)| {
        let mut line = json!(account);
        line["address"] = json!(address);
        format!("{line}\n")
    };
    format!("{}\n{}", json!({"root": root}), String::from_iter(accounts.iter().map(line)))
}

pub fn import(file: impl AsRef<Path>, chain: &str, block: u64, url: &str) -> Command {
    let mut import = flotilla(&["import", "--chain", chain, "--block", &block.to_string(), "--to", url]);
    import.arg(file.as_ref());
    import
}

fn word(gateway: &Gateway, slot: u64) -> u64 {
    let word =
        gateway.call(HOME, "eth_getStorageAt", json!([VAULT, B256::from(U256::from(slot)), "finalized"]));
    serde_json::from_value::<U256>(word).unwrap().to()
}

fn genesis_block(cluster: &Cluster) -> Value {
    cluster.gateway(0).call(HOME, "eth_getBlockByNumber", json!(["earliest", false]))
}

#[test]
fn an_imported_chain_outlasts_a_crashed_import_lost_objects_and_lost_disks() {
    let (server, mut cluster, runtime) =
        (S3Server::start(), Cluster::stopped(), tokio::runtime::Runtime::new().unwrap());
    let (url, file, listed) =
        (server.url("state"), cluster.dir.path().join("dump"), cluster.dir.path().join("alloc"));
    let bucket = Folder::open(&url, Some(S3Server::keys())).unwrap();
    let names = |folder| runtime.block_on(bucket.list(folder)).unwrap().objects;
    fs::write(&file, dump(&accounts())).unwrap();
    // Snapshots are a read window behind, so there will be none.
    let flags = [
        "--chains",
        "2",
        "--slot-ms",
        "300",
        "--hot",
        "1=4",
        "--builders",
        "1",
        "--state-slots",
        "10000",
        "--state",
        &url,
    ];
    let refusal = |cluster: &Cluster| exits(1, cluster.command(&["up"]).args(flags));

    exits(0, &mut import(&file, "2", 5, &url));
    let mut crashed = Restarted(import("-", "1", HEIGHT, &url).stdin(Stdio::piped()).spawn().unwrap());
    crashed.0.stdin.as_mut().unwrap().write_all(&fs::read(&file).unwrap()[..1_000]).unwrap();
    until("it has begun", || (!names("imported/1").is_empty()).then_some(()));
    drop(crashed);
    assert!(refusal(&cluster).contains("chain 1 has not finished"));
    exits(0, import("-", "1", HEIGHT, &url).stdin(fs::File::open(&file).unwrap()));

    let piece = format!("imported/1/leaves/{}", names("imported/1/leaves")[0]);
    runtime.block_on(bucket.delete(&piece)).unwrap();
    assert!(refusal(&cluster).contains(&format!("{piece} is missing")));
    exits(0, &mut import(&file, "1", HEIGHT, &url));
    cluster.resume(&flags);

    fs::write(&listed, json!(accounts()).to_string()).unwrap();
    let twin = Cluster::up(&["--chains", "2", "--builders", "1", "--alloc", listed.to_str().unwrap()]);
    assert_eq!(genesis_block(&cluster)["stateRoot"], genesis_block(&twin)["stateRoot"]);
    assert_eq!(genesis_block(&cluster)["number"], format!("{:#x}", HEIGHT + 1));
    drop(twin);

    let call = Unsigned::new(HOME, VAULT, 0, Vec::new(), 100_000).sign(
        dev_accounts()[0],
        5,
        &mut Signer::new(0),
        ChainIds::TEST,
    );
    let number = slot_of(&cluster.gateway(0).send(&call));
    cluster.gateway(0).reaches("final", &call);
    let assert_state = |gateway: &Gateway| {
        assert_eq!(
            [1, 2, SLOTS, SLOTS + 1].map(|slot| word(gateway, slot)),
            [1 + number, 4, SLOTS * SLOTS, 0]
        );
    };
    assert_state(&cluster.gateway(0));
    let verify = || flotilla(&["verify", "--gateway", &cluster.url(0), "--slot", &number.to_string()]);
    exits(0, &mut verify());
    assert!(exits(1, verify().arg("--rebuild")).contains("cannot be rebuilt"));
    exits(0, &mut cluster.command(&["check", "--records-only"]));
    assert!(
        exits(1, &mut cluster.command(&["check", "--records-only", "--max-cold-keys", "9"]))
            .contains("raise --max-cold-keys")
    );
    assert_state(&Follower::of(&cluster, &["--state", &url]).gateway);
    let mut follow = flotilla(&["follow", "--gateway", &cluster.url(0), "--port", "0", "--dir"]);
    assert!(exits(1, follow.arg(cluster.dir.path().join("follower"))).contains("--state"));

    until("it is archived", || {
        (cluster.status()["archived_slot"].as_u64()? >= number - HEIGHT).then_some(())
    });
    let archived = cluster.dir.path().join("archive");
    let count = |folder: &str| {
        let files = fs::read_dir(archived.join(folder)).into_iter().flatten().flatten();
        files.filter(|file| !file.file_name().to_string_lossy().contains('#')).count()
    };
    let folders = ["imported/1/leaves", "imported/1/manifests", "imported/2/leaves", "imported/2/manifests"];
    until("the archive has the import", || {
        folders.iter().all(|it| count(it) == names(it).len()).then_some(())
    });
    let whole = fs::read(archived.join(&piece)).unwrap();
    let (data, holders) = (
        cluster.dir.path().join("data"),
        Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "chain")),
    );
    holders.iter().for_each(|node| node.kill());
    until("they have stopped", || holders.iter().all(|node| !node.is_running()).then_some(()));
    holders.iter().for_each(|node| fs::remove_dir_all(data.join(&node.name)).unwrap());
    runtime.block_on(bucket.put(&piece, "rot".into())).unwrap();
    fs::write(archived.join(&piece), "rot").unwrap();
    let restarted = Vec::from_iter(holders.iter().map(|node| {
        Restarted(cluster.command(&["node", "--name", &node.name]).stderr(Stdio::null()).spawn().unwrap())
    }));
    let status = || String::from_utf8(cluster.command(&["status"]).output().unwrap().stdout).unwrap();
    until("a chain node names the damage", || {
        status().contains(&format!("{piece} is damaged")).then_some(())
    });
    exits(0, &mut import(&file, "1", HEIGHT, &url));
    until("every node is ready", || {
        cluster.status()["nodes"].as_array()?.iter().all(|node| node["state"] == "ready").then_some(())
    });
    assert_state(&cluster.gateway(0));

    cluster.stop();
    drop(restarted);
    fs::remove_dir_all(data).unwrap();
    // Now only the archive has it.
    fs::write(archived.join(&piece), whole).unwrap();
    runtime.block_on(bucket.delete(&piece)).unwrap();
    exits(0, &mut cluster.command(&["restore"]));
    cluster.resume(&flags);
    assert_state(&cluster.gateway(0));

    cluster.stop();
    drop(server);
    cluster.resume(&[]);
    assert_state(&cluster.gateway(0));
}

#[test]
fn plan_holds_imported_state_to_the_checks_of_listed_state() {
    let plan = Plan::new();
    let (url, file, public) = (
        format!("file://{}", plan.path("state").display()),
        plan.path("dump"),
        dev_accounts()[0].address.to_string(),
    );
    let planned = |code, flags: &[&str]| exits(code, plan.first(&["--state", &url]).args(flags));
    let with = |name, address: Address, balance: U256| {
        fs::write(plan.path(name), json!({address.to_string(): {"balance": balance}}).to_string()).unwrap();
    };
    fs::write(&file, dump(&accounts())).unwrap();
    exits(0, &mut import(&file, "2", HEIGHT, &url));
    assert!(planned(1, &[]).contains(&format!("anyone can spend the coin of {public}")));
    exits(0, import(&file, "2", HEIGHT, &url).args(["--without", &public]));
    assert!(planned(1, &["--chains", "1"]).contains("has only 1"));
    assert!(planned(1, &["--first-block", "9"]).contains("below block 20000000"));
    with("vault", VAULT, U256::ONE);
    assert!(planned(1, &["--alloc", "vault"]).contains("another flag lists it too"));
    with("half", Address::ZERO, U256::ONE << 254);
    exits(0, &mut import(plan.path("half"), "3", 0, &url));
    assert!(planned(1, &["--alloc", "1=half"]).contains("2^255"));

    planned(0, &["--alloc", "1=vault"]);
    assert_eq!((plan.config().params.first_block.0, plan.config().state), (HEIGHT + 1, Some(url.clone())));
    assert!(fs::metadata(plan.path("net/genesis.json")).unwrap().len() < 20_000);
}
