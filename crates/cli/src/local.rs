//! A whole cluster on this machine, with every node in a process of its own.

use crate::{
    cluster_dir::ClusterDir,
    files,
    layout::PORT_RANGE,
    node_lock,
    operator::Operator,
    startup::{Startup, metrics_url},
};
use anyhow::{Context, Result, bail, ensure};
use flotilla_protocol::{
    Rules,
    cluster::{Cluster, NodeSpec, Role},
};
use rustix::{
    process::{Pid, Signal, kill_process, set_parent_process_death_signal},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use serde_json::json;
use std::{
    fs::{self, File},
    net::TcpListener,
    os::unix::process::CommandExt,
    process::{Child, Command, ExitStatus, Stdio},
    time::Duration,
};

pub const LOOPBACK: &str = "127.0.0.1";
/// Below the ports that Linux hands to outgoing connections.
const SPARE_PORTS: std::ops::Range<u16> = 20_000..32_000;
/// Tells a node the id of the process that it must not outlive.
const PARENT_VARIABLE: &str = "FLOTILLA_PARENT";
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping it stops every node of the cluster, also those that someone else has restarted.
pub struct LocalCluster {
    dir: ClusterDir,
    cluster: Cluster,
    processes: Processes,
    start_lock: Option<File>,
}

impl LocalCluster {
    /// Starts every node and writes `cluster.json`. The nodes end with the calling thread, so call it on the main one.
    pub fn start(
        dir: ClusterDir,
        cluster: Cluster,
        gateway_cores: Option<usize>,
        rules: Option<Rules>,
        start_lock: File,
    ) -> Result<Self> {
        check_stopped(&dir, &cluster)?;
        cluster.nodes.iter().try_for_each(check_ports)?;
        let mut local = Self {
            processes: Processes::new(dir.clone()),
            dir,
            cluster: cluster.clone(),
            start_lock: Some(start_lock),
        };
        let all = sched_getaffinity(None)?;
        // From the middle: devices often interrupt the first or last core, and that counts as the gateway's CPU time.
        let cores = (0..CpuSet::MAX_CPU).filter(|core| all.is_set(*core));
        let mut spare = cores.cycle().skip(all.count() as usize / 2);
        let start = |node: &NodeSpec| {
            let Some(count) = gateway_cores.filter(|_| node.role == Role::Gateway) else {
                return local.spawn(node, rules);
            };
            // A child inherits this thread's cores.
            let mut few = CpuSet::new();
            spare.by_ref().take(count).for_each(|core| few.set(core));
            sched_setaffinity(None, &few)?;
            let listed = local.spawn(node, rules);
            sched_setaffinity(None, &all)?;
            listed
        };
        let nodes = cluster.nodes.iter().map(start).collect::<Result<Vec<_>>>()?;
        files::write_json(
            &local.dir.manifest(),
            &json!({"gateways": cluster.gateway_urls(), "nodes": nodes}),
        )?;
        Ok(local)
    }

    /// The command that it lists for a restart has no limit on the rules.
    fn spawn(&mut self, node: &NodeSpec, rules: Option<Rules>) -> Result<serde_json::Value> {
        let dir = self.dir.path().to_str().context("the cluster's directory name is not UTF-8")?;
        let (arguments, rules) =
            (["node", "--dir", dir, "--name", &node.name], rules.map(|rules| format!("--rules={rules}")));
        let mut listed = self.processes.spawn(&node.name, &arguments, rules)?;
        listed["role"] = json!(node.role);
        listed["data_dir"] = json!(self.dir.data(&node.name));
        listed["metrics"] = json!(metrics_url(node));
        Ok(listed)
    }

    /// Waits until every node is ready. A node that stops before then is an error.
    pub async fn ready(&mut self) -> Result<()> {
        let startup = Startup::new(Operator::open(&self.dir)?)?;
        while !startup.all_ready(&self.cluster.nodes).await {
            if let Some(report) = self.processes.next_stopped()? {
                bail!(report);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.start_lock = None;
        Ok(())
    }

    pub async fn watch(&mut self) -> Result<()> {
        self.processes.watch().await
    }
}

/// Other runs of this program, each with a name and a log in the cluster's directory.
pub struct Processes {
    dir: ClusterDir,
    children: Vec<(String, Child)>,
}

impl Processes {
    pub fn new(dir: ClusterDir) -> Self {
        Self { dir, children: Vec::new() }
    }

    /// Gives its name, process id and command, which leaves out the `unlisted` argument.
    pub fn spawn(
        &mut self,
        name: &str,
        arguments: &[&str],
        unlisted: Option<String>,
    ) -> Result<serde_json::Value> {
        let program = std::env::current_exe()?;
        let log_path = self.dir.log(name);
        fs::create_dir_all(log_path.parent().context("a log has a folder")?)?;
        let log = File::options().create(true).append(true).open(&log_path)?;
        let child = Command::new(&program)
            .args(arguments)
            .args(unlisted)
            .env(PARENT_VARIABLE, std::process::id().to_string())
            // Ctrl-C must reach only this process, or it would look like nodes failing.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let command = json!([&[&*program.to_string_lossy()], arguments].concat());
        let listed = json!({"name": name, "pid": child.id(), "command": command});
        self.children.push((name.into(), child));
        Ok(listed)
    }

    /// Sends each the signal for its name, and waits for all to end.
    pub fn stop(&mut self, signal: impl Fn(&str) -> Signal) {
        for (name, child) in &self.children {
            let _ = kill_process(Pid::from_child(child), signal(name));
        }
        for (_, mut child) in self.children.drain(..) {
            let _ = child.wait();
        }
    }

    /// Reports each that stops, for ever. It restarts none.
    pub async fn watch(&mut self) -> Result<()> {
        loop {
            match self.next_stopped()? {
                Some(report) => eprintln!("{report}"),
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    pub fn next_stopped(&mut self) -> Result<Option<String>> {
        for at in 0..self.children.len() {
            if let Some(status) = self.children[at].1.try_wait()? {
                let (name, _) = self.children.swap_remove(at);
                return Ok(Some(self.obituary(&name, status)));
            }
        }
        Ok(None)
    }

    fn obituary(&self, name: &str, status: ExitStatus) -> String {
        let path = self.dir.log(name);
        let log = fs::read_to_string(&path).unwrap_or_default();
        let cause = log.lines().last().filter(|line| line.starts_with("error: ")).unwrap_or_default();
        format!("{name} stopped ({status}); its log is {}\n{cause}", path.display()).trim_end().to_owned()
    }
}

impl Drop for LocalCluster {
    /// No node is left to hand over to, and each must survive a power cut anyway.
    fn drop(&mut self) {
        self.processes.stop(|_| Signal::KILL);
        for node in &self.cluster.nodes {
            if let Err(error) = node_lock::kill_holder(&self.dir.lock(&node.name)) {
                eprintln!("cannot stop {}: {error:#}", node.name);
            }
        }
    }
}

/// In a node of a [`LocalCluster`], has the kernel end this process when the cluster's does, even by SIGKILL.
pub fn end_with_parent() -> Result<()> {
    if let Ok(parent) = std::env::var(PARENT_VARIABLE) {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(
            parent == std::os::unix::process::parent_id().to_string(),
            "process {parent}, which started this node, has ended"
        );
    }
    Ok(())
}

pub fn check_stopped(dir: &ClusterDir, cluster: &Cluster) -> Result<()> {
    for node in &cluster.nodes {
        if let Some(pid) = node_lock::holder(&dir.lock(&node.name))? {
            bail!("{} of {} is already running, as process {pid}", node.name, dir.path().display());
        }
    }
    Ok(())
}

/// Keeps other commands from creating or starting the cluster meanwhile.
pub fn lock_start(dir: &ClusterDir) -> Result<File> {
    node_lock::acquire(&dir.start_lock())
        .with_context(|| format!("cannot start the cluster in {}", dir.path().display()))
}

fn check_ports(node: &NodeSpec) -> Result<()> {
    for port in node.rpc_port.into_iter().chain([node.port, node.metrics_port]) {
        TcpListener::bind((node.host.as_str(), port))
            .with_context(|| format!("{} cannot listen on port {port}; choose another --port", node.name))?;
    }
    Ok(())
}

/// The first port of a range that is wholly free. This process holds its last one, which no node uses, until it ends, so
/// that no other chooses the same.
pub fn free_ports() -> Result<u16> {
    let bind = |port| TcpListener::bind((LOOPBACK, port));
    let claim = |first| {
        let last = first + PORT_RANGE - 1;
        let held = bind(last).ok()?;
        (first..last).all(|port| bind(port).is_ok()).then(|| std::mem::forget(held))
    };
    SPARE_PORTS
        .step_by(PORT_RANGE.into())
        .find(|first| claim(*first).is_some())
        .context("no range of ports is free; give --port")
}

/// Resolves at SIGINT or SIGTERM. The handlers are in place once this function returns.
pub fn interrupted() -> Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_chosen_once_and_only_if_all_of_it_is_free() {
        let first = free_ports().unwrap();
        let later = SPARE_PORTS.step_by(PORT_RANGE.into()).filter(|range| *range > first).take(3);
        let busy = Vec::from_iter(later.map(|range| (range, TcpListener::bind((LOOPBACK, range + 101)))));
        let second = free_ports().unwrap();
        assert!(second != first && busy.iter().all(|(range, _)| *range != second), "{first}, then {second}");
    }
}
