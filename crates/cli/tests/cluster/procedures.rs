//! The manual's procedures as printed, one after another, on a planned cluster whose machines are folders.

use crate::{
    SWAP_ON,
    directory::{Plan, printed},
    gateways::payment,
    harness::{Gateway, Ports, Restarted, exits, flotilla, ports, until},
};
use flotilla_load::dev_accounts;
use flotilla_protocol::cluster::{NodeSpec, Role};
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
    process::Stdio,
};

struct Site {
    running: BTreeMap<String, Restarted>,
    plan: Plan,
    ports: Ports,
    /// Of the payments that are final.
    receipts: Vec<Value>,
}

impl Site {
    fn planned() -> Self {
        let (plan, ports) = (Plan::new(), ports());
        let port = ports.first.to_string();
        let flags = ["--chains", "7", "--slot-ms", "200", "--copies", "2", "--dev-accounts", "--port", &port];
        let hosts = plan.first(&flags).output().unwrap().stdout;
        fs::write(plan.path("hosts.txt"), hosts).unwrap();
        plan.follow(printed("ssh"));
        let mut site = Self { running: BTreeMap::new(), plan, ports, receipts: Vec::new() };
        site.start_the_rest();
        site
    }

    fn dir_on(&self, host: &str) -> PathBuf {
        self.plan.path(host).join("var/lib/flotilla")
    }

    fn nodes(&self) -> Vec<NodeSpec> {
        self.plan.config().nodes
    }

    fn hosts_of(&self, role: Role) -> Vec<String> {
        self.nodes().into_iter().filter(|node| node.role == role).map(|node| node.host).collect()
    }

    /// Starts each node that is not running, and waits until all are ready.
    fn start_the_rest(&mut self) {
        for node in self.nodes() {
            let mut start = flotilla(&["node", "--name", &node.name, "--dir"]);
            start.arg(self.dir_on(&node.host)).stderr(Stdio::null());
            self.running.entry(node.name).or_insert_with(|| Restarted(start.spawn().unwrap()));
        }
        until("all are ready", || self.plan.is_ready().then_some(()));
    }

    fn copy(&self, file: &str, host: &str) {
        fs::copy(self.plan.path("net").join(file), self.dir_on(host).join(file)).unwrap();
    }

    fn gateways(&self) -> Vec<Gateway> {
        let at = |host| Gateway::at(&format!("http://{host}:{}", self.ports.first));
        self.hosts_of(Role::Gateway).iter().map(at).collect()
    }

    /// Makes one more payment final, and sees that every gateway has all of them unchanged.
    fn pay_and_audit(&mut self) {
        let gateways = self.gateways();
        let signed = payment(0, self.receipts.len() as u64, 1, 1);
        self.receipts.push(until("it has a receipt", || gateways[0].offer(&signed)));
        for gateway in &gateways {
            gateway.reaches("final", &signed);
            for receipt in &self.receipts {
                let params = json!([receipt["transactionHash"]]);
                assert_eq!(gateway.call(SWAP_ON, "eth_getTransactionReceipt", params), *receipt);
            }
        }
    }

    fn replace_machine(&mut self, host: &str) {
        let names = Vec::from_iter(self.nodes().into_iter().filter(|it| it.host == host).map(|it| it.name));
        self.running.retain(|name, _| !names.contains(name));
        fs::remove_dir_all(self.plan.path(host)).unwrap();
        fs::write(self.plan.path("hosts.txt"), format!("{host} {}\n", names.join(" "))).unwrap();
        self.plan.follow(printed("ssh"));
        self.start_the_rest();
    }

    fn restart(&mut self, name: &str) {
        self.running.remove(name);
        self.start_the_rest();
    }

    fn add_archive(&mut self) {
        let archive = self.plan.path("archive");
        fs::create_dir(&archive).unwrap();
        self.plan.follow(&format!("flotilla plan --dir net --add --archive file://{}", archive.display()));
    }

    fn restore_without_the_voters_disks(&mut self, flags: &[&str]) {
        self.running.clear();
        for voter in self.nodes().iter().filter(|node| node.voter) {
            fs::remove_dir_all(self.dir_on(&voter.host).join("data").join(&voter.name)).unwrap();
        }
        let hosts = BTreeSet::from_iter([self.hosts_of(Role::Chain), self.hosts_of(Role::Log)].concat());
        hosts.iter().for_each(|host| self.copy("config.toml", host));
        let run = |host: &String, flags: &[&str]| {
            exits(0, flotilla(&["restore", "--dir"]).arg(self.dir_on(host)).args(flags))
        };
        hosts.iter().for_each(|host| drop(run(host, &["gather"])));
        let lines = Vec::from_iter(hosts.iter().map(|host| {
            let said = run(host, flags);
            assert!(!said.contains("LOST:") || !flags.is_empty(), "{said}");
            said.lines().find(|line| line.contains("restored to")).expect(&said).to_owned()
        }));
        assert!(lines.iter().all(|line| *line == lines[0]), "{lines:#?}");
        for (voter, host) in self
            .nodes()
            .iter()
            .filter(|node| node.voter)
            .flat_map(|voter| hosts.iter().map(move |host| (voter, host)))
        {
            let has_log = self.dir_on(host).join("data").join(&voter.name).exists();
            assert_eq!(has_log, *host == voter.host, "{} on {host}", voter.name);
        }
        self.start_the_rest();
    }
}

#[test]
fn with_no_archive_every_machine_is_replaced_and_the_cluster_is_restored_into_a_new_one() {
    let mut site = Site::planned();
    site.pay_and_audit();
    for host in site.hosts_of(Role::Log) {
        site.replace_machine(&host);
        site.pay_and_audit();
    }

    site.add_archive();
    // The new chain nodes copied the state, and not the first records.
    site.restore_without_the_voters_disks(&["--force"]);
    let (gateway, paid) = (&site.gateways()[0], site.receipts.len() as u64);
    let params = json!([dev_accounts()[0].address, "finalized"]);
    assert_eq!(gateway.call(SWAP_ON, "eth_getTransactionCount", params), format!("{paid:#x}"));
    let signed = payment(0, paid, 1, 1);
    until("it has a receipt", || gateway.offer(&signed));
    gateway.reaches("final", &signed);
}

#[test]
fn a_cluster_gains_an_archive_machines_and_a_new_key_and_is_then_restored() {
    let mut site = Site::planned();
    site.pay_and_audit();

    site.add_archive();
    for voter in site.nodes().iter().filter(|node| node.voter) {
        site.copy("config.toml", &voter.host);
        site.restart(&voter.name);
    }
    until("records are archived", || (site.plan.status()?["archived_slot"].as_u64()? > 0).then_some(()));
    site.pay_and_audit();

    site.plan.list("more-machines.toml", &[14], "'chain', 'builder', 'gateway'");
    site.plan.follow(printed("more-machines.toml"));
    site.plan.follow(printed("ssh"));
    site.start_the_rest();
    site.plan.follow("flotilla shards --dir net split 7 2; flotilla shards --dir net add chain-3");
    site.pay_and_audit();

    site.plan.follow(printed("flotilla revoke"));
    site.copy("keys/gateway-1.pem", &site.hosts_of(Role::Gateway)[1]);
    site.restart("gateway-1");
    site.pay_and_audit();

    site.restore_without_the_voters_disks(&[]);
    site.pay_and_audit();
}

#[test]
fn the_log_moves_to_new_machines_and_nodes_with_the_old_config_still_find_it() {
    let mut site = Site::planned();
    site.add_archive();
    site.hosts_of(Role::Log).iter().for_each(|host| site.copy("config.toml", host));
    site.running.clear();
    site.plan.list("more-machines.toml", &[14, 15, 16], "'log'");
    site.plan.follow(printed("more-machines.toml"));
    site.plan.follow(printed("ssh"));
    site.start_the_rest();
    site.pay_and_audit();

    let (dir, config) = (site.plan.path("net"), site.plan.config());
    let run =
        |code, words: &str| exits(code, flotilla(&Vec::from_iter(words.split(' '))).arg("--dir").arg(&dir));
    for (words, reason) in [
        ("voters remove log-0", "needs 3 voters"),
        ("voters add chain-0", "no log node named"),
        ("remove log-0", "voters remove log-0"),
        ("remove chain-0", "shards drain chain-0"),
    ] {
        let refusal = run(1, words);
        assert!(refusal.contains(reason), "{refusal}");
    }
    assert_eq!(site.plan.config(), config);

    site.plan.follow(printed("flotilla voters"));
    ["voters add log-4", "voters add log-5"].iter().for_each(|words| drop(run(0, words)));
    assert_eq!(site.plan.status().unwrap()["voters"], json!(["log-1", "log-2", "log-3", "log-4", "log-5"]));
    for words in ["voters remove log-1", "voters remove log-2", "shards drain chain-0"] {
        run(0, words);
    }
    for node in ["log-1", "log-2", "chain-0", "builder-0", "builder-1", "gateway-0", "verifier-0"] {
        run(0, &format!("remove {node}"));
        until("it has stopped", || site.running.get_mut(node).unwrap().0.try_wait().unwrap());
    }
    for node in ["builder-2", "gateway-1", "verifier-1"] {
        assert!(run(1, &format!("remove {node}")).contains("nothing was changed"));
    }
    site.pay_and_audit();

    site.running.clear();
    site.start_the_rest();
    site.pay_and_audit();
    site.replace_machine("127.0.0.14");
    site.pay_and_audit();
    site.restore_without_the_voters_disks(&[]);
    site.pay_and_audit();
}
