//! A cluster's directory as operators treat it: planned, added to, copied, moved and handed out.

use crate::{
    SWAP_ON, fees_paid,
    harness::{Cluster, exits, flotilla, ports, slot_of, until},
    trade,
};
use alloy_primitives::{Address, U256};
use flotilla_protocol::cluster::Cluster as Config;
use serde_json::{Value, json};
use std::{
    collections::BTreeSet,
    fs,
    mem::replace,
    path::{Path, PathBuf},
    process::Command,
};
use tempfile::TempDir;

pub const SMALL: [&str; 8] = ["--slot-ms", "200", "--chain-nodes", "2", "--gateways", "1", "--builders", "1"];

/// A folder with a list of machines, and the cluster that is planned from it.
pub struct Plan(TempDir);

impl Plan {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, path: &str) -> PathBuf {
        self.0.path().join(path)
    }

    /// Each host is in 127.0.0.0/8, and has these roles.
    pub fn list(&self, file: &str, hosts: &[u8], roles: &str) {
        let machine = |host| {
            format!("[[machine]]\nhost = '127.0.0.{host}'\ncores = 2\nmemory_gib = 4\nroles = [{roles}]\n")
        };
        fs::write(self.path(file), hosts.iter().map(machine).collect::<String>()).unwrap();
    }

    /// Runs shell commands here. Each machine that they reach by `ssh` is a folder, and its disks are under it.
    pub fn follow(&self, steps: &str) {
        let ssh = r#"ssh() { mkdir -p "$1/var/lib"; eval "$(echo "${*:2}" | sed "s,sudo ,,g; s,/var/lib,$1&,g; s,chown,: ,")"; }"#;
        let steps = format!("{ssh}\nflotilla() {{ \"$0\" \"$@\"; }}\n{steps}");
        let shell = ["-eo", "pipefail", "-c", &steps, env!("CARGO_BIN_EXE_flotilla")];
        exits(0, Command::new("bash").args(shell).current_dir(self.0.path()));
    }

    fn command(&self, hosts: &[u8], roles: &str, flags: &[&str]) -> Command {
        self.list("machines.toml", hosts, roles);
        let mut plan = flotilla(&["plan", "machines.toml", "--dir", "net"]);
        plan.current_dir(self.0.path()).args(flags);
        plan
    }

    pub fn first(&self, flags: &[&str]) -> Command {
        let mut plan = self.first_with_only(flags);
        plan.args((!flags.contains(&"--archive")).then_some("--no-archive"));
        plan
    }

    pub fn first_with_only(&self, flags: &[&str]) -> Command {
        self.command(&[11, 12, 13], "'log', 'verifier', 'chain', 'builder', 'gateway'", flags)
    }

    pub fn config(&self) -> Config {
        toml::from_str(&fs::read_to_string(self.path("net/config.toml")).unwrap()).unwrap()
    }

    pub fn status(&self) -> Option<Value> {
        let status = flotilla(&["status", "--json", "--dir"]).arg(self.path("net")).output().unwrap();
        serde_json::from_slice(&status.stdout).ok()
    }

    pub fn is_ready(&self) -> bool {
        let are_ready = |nodes: &Vec<Value>| nodes.iter().all(|node| node["state"] == "ready");
        self.status().is_some_and(|status| status["nodes"].as_array().is_some_and(are_ready))
    }

    fn edit(&self, change: impl FnOnce(&mut Config)) {
        let mut config = self.config();
        change(&mut config);
        fs::write(self.path("net/config.toml"), toml::to_string(&config).unwrap()).unwrap();
    }
}

fn files_under(folder: &Path) -> BTreeSet<String> {
    let listing = exits(0, Command::new("find").arg(folder).args(["-type", "f", "-printf", "%P\n"]));
    listing.lines().map(Into::into).collect()
}

fn copy_of(original: &TempDir) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    exits(0, Command::new("cp").arg("-aT").args([original.path(), copy.path()]));
    copy
}

pub fn set_archive(cluster: &Cluster, folder: &Path) {
    let path = cluster.dir.path().join("config.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config["archive"] = format!("file://{}", folder.display()).into();
    fs::write(path, config.to_string()).unwrap();
}

/// Makes a trade, and waits until the log has let go of its slot.
pub fn trade_and_archive(cluster: &Cluster, nonce: u64) {
    let slot = slot_of(&cluster.gateway(0).send(&trade(0, nonce, 1)));
    until("it is archived", || (cluster.status()["archived_slot"].as_u64()? > slot + 8).then_some(()));
}

#[test]
fn a_copied_or_moved_directory_stands_alone_even_if_it_named_its_archive_in_full() {
    let mut cluster = Cluster::up(&SMALL);
    trade_and_archive(&cluster, 0);
    assert!(cluster.stop());
    let archive = cluster.dir.path().join("archive");
    let archived = files_under(&archive);

    let copy = copy_of(&cluster.dir);
    // As releases before 0.3.0 wrote it.
    set_archive(&cluster, &archive);
    let original = replace(&mut cluster.dir, copy);
    for _ in ["this release's form", "the earlier one"] {
        cluster.resume(&[]);
        assert_eq!(files_under(&archive), archived);
        trade_and_archive(&cluster, 1);
        assert_eq!(files_under(&archive), archived);
        assert!(cluster.stop());
        cluster.dir = copy_of(&original);
    }

    // It has moved, and `up` was last given its old place by another spelling.
    let (manifest, place) = (cluster.dir.path().join("cluster.json"), original.path().display().to_string());
    let respelt = fs::read_to_string(&manifest).unwrap().replace(&place, &format!("{place}/logs/.."));
    fs::write(manifest, respelt).unwrap();
    drop(original);
    cluster.resume(&[]);
    assert_eq!(fees_paid(&cluster.gateway(0), "latest"), 1);
    assert_eq!(cluster.gateway(0).receipt(SWAP_ON, &trade(0, 0, 1))["status"], "0x1");
    trade_and_archive(&cluster, 1);
}

#[test]
fn a_copy_is_refused_while_it_would_share_an_archive_outside_it() {
    let archive = tempfile::tempdir().unwrap();
    let url = format!("file://{}", archive.path().display());
    let mut cluster = Cluster::up(&[&SMALL[..], &["--archive", &url]].concat());
    assert!(cluster.stop());
    let copy = copy_of(&cluster.dir);
    let original = replace(&mut cluster.dir, copy);
    assert!(exits(1, &mut cluster.command(&["up"])).contains("would write into its archive"));
    drop(original);
    cluster.resume(&[]);
}

#[test]
fn a_node_with_other_genesis_files_is_refused() {
    let (plan, holder) = (Plan::new(), Address::repeat_byte(0x22));
    fs::write(plan.path("alloc.json"), json!({holder.to_string(): {"balance": "0x1234"}}).to_string())
        .unwrap();
    let port = ports();
    exits(0, &mut plan.first(&["--chains", "2", "--alloc", "alloc.json", "--port", &port.first.to_string()]));
    let genesis = fs::read_to_string(plan.path("net/genesis.json")).unwrap();
    fs::write(plan.path("net/genesis.json"), genesis.replace("\"0x1234\"", "\"0x1235\"")).unwrap();
    for node in ["chain-1", "gateway-0"] {
        let mut start = Command::new("timeout");
        start.args(["60", env!("CARGO_BIN_EXE_flotilla"), "node", "--name", node, "--dir"]);
        let refusal = exits(1, start.arg(plan.path("net")));
        assert!(refusal.contains("those that this network was planned with"), "{refusal}");
    }
}

#[test]
fn a_supply_that_could_overflow_a_balance_is_refused() {
    let (plan, rich) = (Plan::new(), Address::repeat_byte(0x11));
    let accounts =
        json!({rich.to_string(): {"balance": U256::ONE << 254}, Address::ZERO.to_string(): {"balance": "1"}});
    fs::write(plan.path("alloc.json"), accounts.to_string()).unwrap();
    let refusal = exits(1, &mut plan.first(&["--chains", "2", "--alloc", "alloc.json"]));
    assert!(refusal.contains(&format!("could overflow: lower that of {rich}")), "{refusal}");
    exits(0, &mut plan.first(&["--chains", "2", "--alloc", "2=alloc.json"]));
}

#[test]
fn accounts_after_a_files_first_value_are_not_dropped_silently() {
    let plan = Plan::new();
    let line = |byte| json!({Address::repeat_byte(byte).to_string(): {"balance": "1"}});
    fs::write(plan.path("alloc.json"), format!("{}\n{}\n", line(1), line(2))).unwrap();
    let refusal = exits(1, &mut plan.first(&["--chains", "2", "--alloc", "alloc.json"]));
    assert!(refusal.contains("alloc.json: trailing characters at line 2"), "{refusal}");
}

#[test]
fn adding_nodes_changes_none_that_exists_and_reuses_no_name() {
    let plan = Plan::new();
    exits(0, &mut plan.first(&["--chains", "2"]));
    exits(0, &mut plan.command(&[14], "'verifier'", &["--add"]));
    plan.edit(|config| {
        config.nodes.retain(|node| !["verifier-0", "verifier-3"].contains(&&*node.name));
        config.nodes.iter_mut().find(|node| node.name == "chain-1").unwrap().host = "127.0.0.15".into();
    });
    let before = plan.config().nodes;
    exits(0, &mut plan.command(&[11, 12], "'verifier', 'gateway'", &["--add"]));
    let after = plan.config();
    assert_eq!(after.validate(), Ok(()));
    let (kept, added) = after.nodes.split_at(before.len());
    assert_eq!(kept, before);
    assert_eq!(
        Vec::from_iter(added.iter().map(|node| &node.name)),
        ["verifier-4", "gateway-3", "verifier-5", "gateway-4"]
    );
}

#[test]
fn an_unusable_archive_is_refused_and_can_be_corrected() {
    let plan = Plan::new();
    assert!(exits(1, &mut plan.first(&["--archive", "/some/path"])).contains("/some/path"));
    exits(0, &mut plan.first(&["--chains", "2"]));
    plan.edit(|config| config.archives = vec!["/some/path".into()]);
    let url = format!("file://{}?redundant=true", plan.path("elsewhere").display());
    exits(0, flotilla(&["plan", "--add", "--archive", &url, "--dir"]).arg(plan.path("net")));
    assert_eq!(plan.config().archives, [url]);
}

#[test]
fn an_archive_that_other_machines_share_keeps_its_url_though_it_is_in_the_directory() {
    let plan = Plan::new();
    let url = format!("file://{}", plan.path("net/archive").display());
    exits(0, &mut plan.first(&["--chains", "2", "--dev-accounts", "--archive", &url]));
    assert_eq!(plan.config().archives, [url]);
}

/// The manual's one block of shell commands that has `text`.
pub fn printed(text: &str) -> &'static str {
    let pages = [
        include_str!("../../../../docs/operate/deploy.md"),
        include_str!("../../../../docs/operate/maintain.md"),
    ];
    let blocks = pages.into_iter().flat_map(|page| page.split("```sh\n").skip(1));
    let mut blocks = blocks.filter_map(|rest| rest.split("```").next()).filter(|block| block.contains(text));
    let block = blocks.next().unwrap_or_else(|| panic!("the manual has no `{text}`"));
    assert_eq!(blocks.next(), None);
    block
}

#[test]
fn the_manuals_steps_give_a_machine_only_its_own_keys() {
    let plan = Plan::new();
    let hosts = plan.first(&["--chains", "2"]).output().unwrap().stdout;
    fs::write(plan.path("hosts.txt"), hosts).unwrap();
    plan.follow(printed("ssh"));

    let config = plan.config();
    for host in config.nodes.iter().map(|node| &node.host) {
        let own = config
            .nodes
            .iter()
            .filter(|node| node.host == *host)
            .map(|node| format!("keys/{}.pem", node.name));
        let shared = ["config.toml", "genesis.json", "population.json"].map(String::from);
        assert_eq!(files_under(&plan.path(host).join("var/lib/flotilla")), own.chain(shared).collect());
    }
}

#[test]
fn the_manual_and_the_service_unit_start_a_node_alike() {
    let unit = include_str!("../../../../deploy/flotilla@.service");
    let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/")).unwrap();
    assert_eq!(printed("flotilla node ").trim(), command.replace("%i", "chain-0"));
}

#[test]
fn adding_gives_no_key_to_a_revoked_node_and_no_name_of_a_removed_one() {
    let plan = Plan::new();
    exits(0, &mut plan.first(&["--chains", "2"]));
    exits(0, &mut plan.command(&[14], "'verifier', 'verifier'", &["--add"]));
    let key = |name: &str| plan.path("net").join(format!("keys/{name}.pem"));
    // Each node's key is kept only on its machine.
    plan.config().nodes.iter().for_each(|node| fs::remove_file(key(&node.name)).unwrap());
    plan.edit(|config| config.nodes.retain(|node| !["verifier-3", "verifier-4"].contains(&&*node.name)));
    let revoked = r#"{"gateway-1": 1, "verifier-3": 1, "verifier-4@0123456789abcdef": 1}"#;
    fs::write(plan.path("net").join("revoked.json"), revoked).unwrap();

    exits(0, &mut plan.command(&[15], "'verifier'", &["--add"]));
    let url = format!("file://{}?redundant=true", plan.path("elsewhere").display());
    exits(0, flotilla(&["plan", "--add", "--archive", &url, "--dir"]).arg(plan.path("net")));
    let names = plan.config().nodes.into_iter().map(|node| node.name);
    assert_eq!(Vec::from_iter(names.filter(|name| key(name).exists())), ["verifier-5"]);
}

#[test]
fn a_revoked_node_gets_a_key_only_by_name_even_from_a_new_authority() {
    let plan = Plan::new();
    exits(0, &mut plan.first(&["--chains", "2"]));
    fs::write(plan.path("net").join("revoked.json"), r#"{"gateway-1": 1}"#).unwrap();
    let renew = |flags: &[&str]| {
        fs::remove_dir_all(plan.path("net").join("keys")).unwrap();
        exits(0, flotilla(&["plan", "--add", "--dir"]).arg(plan.path("net")).args(flags));
        ["gateway-0", "gateway-1"].map(|name| plan.path("net").join(format!("keys/{name}.pem")).exists())
    };
    assert_eq!(renew(&[]), [true, false]);
    assert_eq!(renew(&["--key", "gateway-1"]), [true, true]);
    assert_eq!(renew(&[]), [true, true]);
}

#[test]
fn one_networks_revocations_touch_no_key_of_another() {
    let [rehearsed, real] = [Plan::new(), Plan::new()].map(|plan| {
        exits(0, &mut plan.first(&["--chains", "2"]));
        flotilla_net::Identity::load(&plan.path("net").join("keys"), "builder-1").unwrap()
    });
    let revoked = flotilla_net::Revocations([(rehearsed.listed_as("builder-1"), 1)].into());
    assert!(rehearsed.is_among(&revoked) && !real.is_among(&revoked));
}

#[test]
fn an_added_gateway_has_the_first_port_after_the_first_node_is_removed() {
    let plan = Plan::new();
    exits(0, &mut plan.first(&["--chains", "2", "--port", "9000"]));
    exits(0, &mut plan.command(&[14], "'log'", &["--add"]));
    plan.edit(|config| {
        config.nodes.last_mut().unwrap().voter = true;
        config.nodes.remove(0);
    });
    exits(0, &mut plan.command(&[15], "'gateway'", &["--add"]));
    assert_eq!(plan.config().nodes.last().unwrap().rpc_port, Some(9000));
}
