//! A network with a machine for each node. That has only its own key, and keeps the config that it was first given.

use crate::{
    gateways::payment,
    harness::{Cluster, Gateway, Restarted, exits, run, until},
};
use alloy_primitives::U64;
use flotilla_load::{dev_accounts, run::Http};
use flotilla_log_server::disk::memory_of;
use flotilla_protocol::cluster::{Cluster as Config, NodeSpec, Role};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

pub const FOUNDERS: [&str; 3] = ["log-0", "log-1", "log-2"];
const ROLES: &str = "log log log chain chain builder builder verifier verifier gateway gateway";
const GENESIS: &str = "--dev-accounts --chains=7 --copies=2 --slot-ms=200 --state-slots=32";

pub struct Machines {
    running: BTreeMap<String, Restarted>,
    pub operator: Cluster,
    hosts: u8,
    payments: u64,
}

fn read_config(dir: &Path) -> Config {
    toml::from_str(&fs::read_to_string(dir.join("config.toml")).unwrap()).unwrap()
}

fn edit_config(dir: &Path, change: impl FnOnce(&mut Config)) {
    let mut config = read_config(dir);
    change(&mut config);
    fs::write(dir.join("config.toml"), toml::to_string(&config).unwrap()).unwrap();
}

impl Machines {
    pub fn up(flags: &str) -> Self {
        let mut all = Self::stopped(flags);
        all.start_all();
        all.serves();
        all
    }

    /// `ARCHIVE` among the flags of `plan` stands for an empty directory.
    pub fn stopped(flags: &str) -> Self {
        Self::with_more("", flags)
    }

    /// These roles, each followed by a space, get a machine too.
    pub fn with_more(roles: &str, flags: &str) -> Self {
        let mut all = Self { running: BTreeMap::new(), operator: Cluster::stopped(), hosts: 10, payments: 0 };
        let archive = all.home("store");
        fs::create_dir_all(&archive).unwrap();
        let flags = flags.replace("ARCHIVE", &format!("file://{}", archive.display()));
        all.plan(
            &format!("{roles}{ROLES}"),
            &format!("{GENESIS} --port={} {flags}", all.operator.ports.first),
        );
        all
    }

    pub fn home(&self, name: &str) -> PathBuf {
        self.operator.dir.path().join("machines").join(name)
    }

    pub fn config(&self) -> Config {
        read_config(self.operator.dir.path())
    }

    pub fn names(&self) -> Vec<String> {
        self.config().nodes.into_iter().map(|node| node.name).collect()
    }

    pub fn run(&self, words: &str) -> String {
        exits(0, &mut self.operator.command(&Vec::from_iter(words.split_whitespace())))
    }

    pub fn new_host(&mut self) -> String {
        self.hosts += 1;
        format!("127.0.0.{}", self.hosts)
    }

    /// Gives the new nodes their machines, and names them.
    pub fn plan(&mut self, roles: &str, flags: &str) -> Vec<String> {
        let list = self.home("list.toml");
        let machine = |role| {
            let (host, zone) = (self.new_host(), self.hosts % 3);
            format!("[[machine]]\nhost='{host}'\nzone='z{zone}'\ncores=2\nmemory_gib=1\nroles=['{role}']\n")
        };
        fs::write(&list, String::from_iter(roles.split(' ').map(machine))).unwrap();
        self.run(&format!("plan {} {flags}", list.display()));
        let added = Vec::from_iter(self.names().into_iter().filter(|name| !self.home(name).exists()));
        for name in &added {
            fs::create_dir_all(self.home(name).join("keys")).unwrap();
            self.give(name, &["config.toml", "genesis.json", "population.json", &format!("keys/{name}.pem")]);
        }
        added
    }

    pub fn give(&self, name: &str, files: &[&str]) {
        for file in files {
            fs::copy(self.operator.dir.path().join(file), self.home(name).join(file)).unwrap();
        }
    }

    pub fn add(&mut self, role: Role) -> String {
        let name = self.plan(&role.to_string(), "--add").remove(0);
        self.start(&name);
        self.await_ready(&name);
        name
    }

    /// As the manual says.
    pub fn replace(&mut self, old: &str) {
        let role = self.config().node(old).unwrap().role;
        let new = self.add(role);
        match role {
            Role::Log => self.hand_vote(old, &new),
            Role::Chain => drop(self.run(&format!("shards replace {old} {new}"))),
            _ => {}
        }
        self.remove(old);
    }

    pub fn hand_vote(&self, old: &str, new: &str) {
        self.run(&format!("voters add {new}"));
        self.run(&format!("voters remove {old}"));
    }

    pub fn remove(&mut self, name: &str) {
        self.run(&format!("remove {name}"));
        self.kill(name);
    }

    pub fn edit_own_config(&self, change: impl FnOnce(&mut Config)) {
        edit_config(self.operator.dir.path(), change);
    }

    /// Changes the node's own config and the operator's, and restarts it.
    pub fn edit(&mut self, name: &str, change: impl Fn(&mut NodeSpec)) {
        self.signal(name, Signal::TERM);
        assert!(self.running.remove(name).unwrap().0.wait().unwrap().success());
        self.start_edited(name, change);
    }

    /// The same for one that is not running.
    pub fn start_edited(&mut self, name: &str, change: impl Fn(&mut NodeSpec)) {
        for dir in [&self.home(name), self.operator.dir.path()] {
            edit_config(dir, |config| config.nodes.iter_mut().filter(|it| it.name == name).for_each(&change));
        }
        self.start(name);
        self.await_ready(name);
    }

    pub fn start(&mut self, name: &str) {
        let log = fs::File::options().append(true).create(true).open(self.home(name).join("log")).unwrap();
        let mut command = run(&self.operator.program, &["node", "--name", name, "--dir"]);
        let process = command.arg(self.home(name)).stderr(log).spawn().unwrap();
        assert!(self.running.insert(name.into(), Restarted(process)).is_none());
    }

    /// Moves a node that has crashed, and gives the directory that it has left behind.
    pub fn abandon_machine(&mut self, name: &str) -> PathBuf {
        let (host, left) = (self.new_host(), self.home(&format!("{name}-left")));
        self.kill(name);
        fs::rename(self.home(name), &left).unwrap();
        exits(0, Command::new("cp").arg("-r").arg(&left).arg(self.home(name)));
        self.start_edited(name, |node| node.host.clone_from(&host));
        left
    }

    pub fn start_all(&mut self) {
        self.names().iter().for_each(|name| self.start(name));
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        kill_process(Pid::from_child(&self.running[name].0), signal).unwrap();
    }

    pub fn kill(&mut self, name: &str) {
        self.running.remove(name);
    }

    pub fn disown(&mut self, name: &str) -> Restarted {
        self.running.remove(name).unwrap()
    }

    pub fn cut_power(&mut self) {
        self.running.values_mut().for_each(|node| node.0.kill().unwrap());
        self.running.clear();
        for name in self.names() {
            _ = fs::remove_file(memory_of(&self.home(&name).join("data").join(&name)).unwrap());
        }
    }

    /// Leaves it stopped.
    pub fn lose_disk(&mut self, name: &str) {
        self.kill(name);
        fs::remove_dir_all(self.home(name).join("data")).unwrap();
    }

    pub fn back_up(&self, name: &str) {
        exits(0, Command::new("cp").args(["-r", "data", "backup"]).current_dir(self.home(name)));
    }

    pub fn start_from_backup(&mut self, name: &str) {
        self.lose_disk(name);
        fs::rename(self.home(name).join("backup"), self.home(name).join("data")).unwrap();
        self.start(name);
    }

    /// Why it is not ready, if so.
    pub fn trouble(&self, name: &str) -> Option<String> {
        let NodeSpec { host, metrics_port, .. } = self.config().node(name).unwrap().clone();
        let request = ureq::get(format!("http://{host}:{metrics_port}/ready")).config();
        match request.proxy(None).http_status_as_error(false).build().call() {
            Ok(answer) if answer.status().is_success() => None,
            Ok(mut answer) => Some(answer.body_mut().read_to_string().unwrap_or_default()),
            Err(error) => Some(error.to_string()),
        }
    }

    fn await_ready(&mut self, name: &str) {
        let mut last = None;
        until(&format!("{name} is ready"), || {
            if self.running.get_mut(name).unwrap().0.try_wait().unwrap().is_some() {
                panic!("{name} has stopped:\n{}", fs::read_to_string(self.home(name).join("log")).unwrap());
            }
            let trouble = self.trouble(name);
            if std::mem::replace(&mut last, trouble.clone()) != trouble {
                println!("{name}: {trouble:?}");
            }
            trouble.is_none().then_some(())
        });
    }

    pub fn await_trouble(&self, name: &str, words: &str) {
        until(&format!("{name} says {words:?}"), || self.trouble(name).filter(|said| said.contains(words)));
    }

    /// Every gateway gives a receipt.
    pub fn pays(&mut self) {
        for url in self.config().gateway_urls() {
            let signed = payment(0, self.payments, 1, 1);
            until(&format!("{url} gives a receipt"), || Gateway::at(&url).offer(&signed));
            self.payments += 1;
        }
    }

    /// Every node that was started is ready, every gateway takes a payment and reads it back, and all payments are final.
    pub fn serves(&mut self) {
        Vec::from_iter(self.running.keys().cloned()).iter().for_each(|name| self.await_ready(name));
        self.pays();
        let (home, question) = (payment(0, 0, 1, 1).home, json!([dev_accounts()[0].address, "finalized"]));
        for url in self.config().gateway_urls() {
            let gateway = Http::new(&url, Duration::from_secs(30));
            until(&format!("{url} has them as final"), || {
                let count: U64 =
                    gateway.call(Some(home), "eth_getTransactionCount", question.clone()).ok()?;
                (count == U64::from(self.payments)).then_some(())
            });
        }
    }
}
