//! Drives the `flotilla` binary as a user would: commands, signals and JSON-RPC.

pub use crate::ports::{Ports, ports};
use alloy_primitives::{Address, U256};
use flotilla_load::{
    run::{Http, RpcFailure},
    traffic::Signed,
};
use flotilla_log_server::testing::S3Server;
use flotilla_net::{Identity, Network, Peer, control::Isolate};
use flotilla_protocol::{Chain, rpc::Request};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::{
    cell::Cell,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    time::{Duration, Instant},
};
use tempfile::TempDir;

pub const FLOTILLA: &str = env!("CARGO_BIN_EXE_flotilla");
/// Only a hang takes this long, even on a small and busy machine.
const PATIENCE: Duration = Duration::from_secs(120);

pub fn flotilla(arguments: &[&str]) -> Command {
    run(FLOTILLA, arguments)
}

pub fn run(program: &str, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    let keys = S3Server::keys();
    command
        .args(arguments)
        .env("AWS_ACCESS_KEY_ID", keys.id)
        .env("AWS_SECRET_ACCESS_KEY", keys.secret)
        .env_remove("AWS_SESSION_TOKEN");
    command
}

/// What the command printed. It must exit with `code`.
pub fn exits(code: i32, command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let printed = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.code(), Some(code), "{command:?} printed:\n{printed}");
    printed
}

pub fn until<T>(what: &str, found: impl FnMut() -> Option<T>) -> T {
    within(PATIENCE, what, found)
}

pub fn within<T>(time: Duration, what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + time;
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub struct Cluster {
    pub dir: TempDir,
    pub ports: Ports,
    /// The operator's.
    pub program: String,
    pub up: Option<Child>,
}

impl Cluster {
    /// With an empty directory.
    pub fn stopped() -> Self {
        Self { dir: tempfile::tempdir().unwrap(), ports: ports(), program: FLOTILLA.into(), up: None }
    }

    pub fn up(flags: &[&str]) -> Self {
        let mut cluster = Self::stopped();
        cluster.resume(flags);
        cluster
    }

    pub fn resume(&mut self, flags: &[&str]) {
        let mut up = self.command(&["up", "--port", &self.ports.first.to_string()]);
        let up = self.up.insert(up.args(flags).stdout(Stdio::piped()).spawn().unwrap());
        let mut line = String::new();
        BufReader::new(up.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(line.starts_with("ready"), "`up` printed {line:?}");
    }

    pub fn stop(&mut self) -> bool {
        self.end_with(Signal::TERM)
    }

    /// No builder may be running.
    pub fn stop_once_archived(&mut self) {
        until("all that can be final is archived", || {
            let status = self.status();
            let settled = status["verified_slot"] == status["sealed_slot"];
            (settled && status["archived_slot"] == status["final_slot"]).then_some(())
        });
        assert!(self.stop());
    }

    /// Signals `up` alone, and says whether it exited cleanly.
    pub fn end_with(&mut self, signal: Signal) -> bool {
        self.up.take().is_none_or(|mut up| {
            kill_process(Pid::from_child(&up), signal).unwrap();
            up.wait().unwrap().success()
        })
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        self.command_of(&self.program, arguments)
    }

    pub fn command_of(&self, program: &str, arguments: &[&str]) -> Command {
        let mut command = run(program, arguments);
        command.arg("--dir").arg(self.dir.path());
        command
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&exits(0, &mut self.command(&["status", "--json"]))).unwrap()
    }

    /// The network's folder in the archive. The first write makes it, which may be well after the first slots are final.
    pub fn archive_folder(&self) -> PathBuf {
        until("the archive has a folder", || {
            let entries = std::fs::read_dir(self.dir.path().join("archive")).unwrap();
            entries.flatten().map(|entry| entry.path()).find(|path| path.is_dir())
        })
    }

    pub fn nodes(&self) -> Vec<Node> {
        serde_json::from_value(read_json(&self.dir.path().join("cluster.json"))["nodes"].take()).unwrap()
    }

    pub fn node(&self, name: &str) -> Node {
        self.nodes().into_iter().find(|node| node.name == name).unwrap()
    }

    /// A connection to `node`, with the keys of `caller`.
    pub fn peer(&self, caller: &str, node: &str) -> Peer {
        let config = std::fs::read_to_string(self.dir.path().join("config.toml")).unwrap();
        let config: flotilla_protocol::cluster::Cluster = toml::from_str(&config).unwrap();
        Network::new(
            Identity::load(&self.dir.path().join("keys"), caller).unwrap().with_params(&config.params),
        )
        .peer(config.node(node).unwrap())
    }

    #[tokio::main]
    pub async fn isolate(&self, node: &str, duration: Duration) {
        assert!(self.peer("operator", node).call(&Isolate { duration }, PATIENCE).await.unwrap());
    }

    #[tokio::main]
    pub async fn arm(&self, node: &str, fault: impl Request<Response = bool>) {
        assert!(self.peer("operator", node).call(&fault, PATIENCE).await.unwrap());
    }

    pub fn url(&self, gateway: u16) -> String {
        format!("http://127.0.0.1:{}", self.ports.first + gateway)
    }

    pub fn gateway(&self, number: u16) -> Gateway {
        Gateway::at(&self.url(number))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop();
    }
}

pub fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

#[derive(Clone, serde::Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: i32,
    pub command: Vec<String>,
    pub metrics: String,
}

impl Node {
    pub fn kill(&self) {
        kill_process(Pid::from_raw(self.pid).unwrap(), Signal::KILL).unwrap();
    }

    pub fn terminate(&self) {
        kill_process(Pid::from_raw(self.pid).unwrap(), Signal::TERM).unwrap();
    }

    /// On busy cores, threads run on for tens of milliseconds after the signal is sent.
    pub fn suspend(&self) {
        kill_process(Pid::from_raw(self.pid).unwrap(), Signal::STOP).unwrap();
        let is_stopped = |thread: std::fs::DirEntry| {
            std::fs::read_to_string(thread.path().join("status")).map_or(true, |it| it.contains("State:\tT"))
        };
        until("every thread has stopped", || {
            std::fs::read_dir(format!("/proc/{}/task", self.pid))
                .unwrap()
                .flatten()
                .all(is_stopped)
                .then_some(())
        });
    }

    pub fn resume(&self) {
        kill_process(Pid::from_raw(self.pid).unwrap(), Signal::CONT).unwrap();
    }

    pub fn pause(&self, time: Duration) {
        self.suspend();
        std::thread::sleep(time);
        self.resume();
    }

    pub fn restart(&self) -> Child {
        Command::new(&self.command[0]).args(&self.command[1..]).stderr(Stdio::null()).spawn().unwrap()
    }

    pub fn metric(&self, name: &str) -> Option<f64> {
        let all = ureq::get(&self.metrics).call().ok()?.body_mut().read_to_string().ok()?;
        all.lines().find_map(|line| line.strip_prefix(name)?.rsplit_once(' ')?.1.parse().ok())
    }

    pub fn is_running(&self) -> bool {
        rustix::process::test_kill_process(Pid::from_raw(self.pid).unwrap()).is_ok()
    }
}

/// A node that the test started again, and so must end.
pub struct Restarted(pub Child);

impl Restarted {
    pub fn once_stopped(node: &Node) -> Self {
        until(&format!("{} has stopped", node.name), || (!node.is_running()).then_some(()));
        Self(node.restart())
    }
}

impl Drop for Restarted {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// `flotilla follow`, once it has caught up.
pub struct Follower {
    pub gateway: Gateway,
    _held: (Restarted, TempDir, Ports),
}

impl Follower {
    pub fn of(cluster: &Cluster, flags: &[&str]) -> Self {
        let (dir, ports) = (tempfile::tempdir().unwrap(), ports());
        let mut follow =
            flotilla(&["follow", "--gateway", &cluster.url(0), "--port", &ports.first.to_string()]);
        let mut process = Restarted(
            follow.args(flags).arg("--dir").arg(dir.path()).stdout(Stdio::piped()).spawn().unwrap(),
        );
        let mut line = String::new();
        BufReader::new(process.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(line.starts_with("ready"), "`follow` printed {line:?}");
        Self {
            gateway: Gateway::at(&format!("http://127.0.0.1:{}", ports.first)),
            _held: (process, dir, ports),
        }
    }
}

pub fn slot_of(receipt: &Value) -> u64 {
    u64::from_str_radix(&receipt["blockNumber"].as_str().unwrap()[2..], 16).unwrap()
}

fn successful(signed: &Signed, answer: Result<Value, RpcFailure>) -> Value {
    let receipt = answer.unwrap_or_else(|error| panic!("{} has no receipt: {error:?}", signed.hash));
    assert_eq!(receipt["status"], "0x1");
    receipt
}

/// What a builder blames if its host stalls until a send's deadline: its own turn, or the keys that it has asked for.
pub const STALLS: [&str; 3] = ["execution", "cold_reads", "shard_unavailable"];

/// If a send outlasts its deadline for one of these reasons, the builder must refuse it. It is then sent again as the
/// refusal advises, at most so often. Any other refusal stands, as does one before that deadline. Also gives the reasons met.
pub fn despite_deadlines(
    reasons: &[&str],
    most: u32,
    send: impl Fn() -> Result<Value, RpcFailure>,
) -> (Result<Value, RpcFailure>, Vec<Value>) {
    const DEADLINE: Duration = Duration::from_millis(600);
    let mut met = Vec::new();
    for _ in 0..most {
        let sent = Instant::now();
        match send() {
            Err(RpcFailure::Answered(refusal))
                if sent.elapsed() >= DEADLINE
                    && reasons.iter().any(|reason| refusal.data["reason"] == *reason) =>
            {
                met.push(refusal.data["reason"].clone());
                println!("sent again after {:?}: {}", sent.elapsed(), refusal.data);
                std::thread::sleep(Duration::from_millis(refusal.data["retryAfterMs"].as_u64().unwrap()));
            }
            answer => return (answer, met),
        }
    }
    (send(), met)
}

/// A stall is rare, so a test's thread may resend one send once, and one more for every twenty sends.
fn despite_a_rare_stall(send: impl Fn() -> Result<Value, RpcFailure>) -> Result<Value, RpcFailure> {
    const SENDS_PER_STALL: u32 = 20;
    thread_local!(static CREDIT: Cell<u32> = const { Cell::new(SENDS_PER_STALL) });
    let has_credit = CREDIT.get() >= SENDS_PER_STALL;
    let (answer, reasons) = despite_deadlines(&STALLS, has_credit.into(), send);
    let has_stalled = !reasons.is_empty();
    CREDIT.set(CREDIT.get() + 1 - u32::from(has_stalled) * SENDS_PER_STALL);
    answer
}

pub struct Gateway(Http);

impl Gateway {
    pub fn at(url: &str) -> Self {
        Self(Http::new(url, PATIENCE))
    }

    /// Its receipt, if that comes within a second.
    pub fn offer(&self, signed: &Signed) -> Option<Value> {
        self.send_within(signed, Some(1_000)).ok()
    }

    /// Sends it as any client does, and asks for the receipt if an earlier copy has executed, or may have.
    fn send_within(&self, signed: &Signed, ms: Option<u32>) -> Result<Value, RpcFailure> {
        let send = |params| self.0.call(Some(signed.home), "eth_sendRawTransactionSync", params);
        match send(json!([signed.raw, ms])) {
            Err(RpcFailure::Answered(error))
                if error.code == -32010 || (error.code == -32011 && error.data["retryAfterMs"].is_null()) =>
            {
                send(json!([signed.raw, ms, {"resend": true}]))
            }
            answer => answer,
        }
    }

    pub fn answers(&self) -> bool {
        self.0.call::<Value>(None, "flotilla_getStatus", json!([])).is_ok()
    }

    pub fn call(&self, chain: Chain, method: &str, params: Value) -> Value {
        self.0.call(Some(chain), method, params).unwrap_or_else(|error| panic!("{method}: {error}"))
    }

    /// The same, once chain nodes that are rebuilding their transaction index can answer it.
    pub fn call_when_indexed(&self, chain: Chain, method: &str, params: &Value) -> Value {
        until("the index is rebuilt", || match self.0.call(Some(chain), method, params.clone()) {
            Err(error) if error.to_string().contains("index is being rebuilt") => None,
            answer => Some(answer.unwrap_or_else(|error| panic!("{method}: {error}"))),
        })
    }

    /// The receipt of a transaction that must succeed, and not be refused first.
    pub fn send_once(&self, signed: &Signed) -> Value {
        successful(signed, self.try_send(signed))
    }

    /// The same for a test that is not about refusals.
    pub fn send(&self, signed: &Signed) -> Value {
        successful(signed, Ok(self.outcome(signed)))
    }

    /// Its receipt, whether or not it succeeds.
    pub fn outcome(&self, signed: &Signed) -> Value {
        despite_a_rare_stall(|| self.try_send(signed))
            .unwrap_or_else(|error| panic!("{}: {error:?}", signed.hash))
    }

    /// Sends it as a wallet does, and gives the hash.
    pub fn submit(&self, signed: &Signed) -> Value {
        let send = || self.0.call(Some(signed.home), "eth_sendRawTransaction", json!([signed.raw]));
        despite_a_rare_stall(send).unwrap_or_else(|error| panic!("eth_sendRawTransaction: {error}"))
    }

    pub fn try_send(&self, signed: &Signed) -> Result<Value, RpcFailure> {
        self.send_within(signed, None)
    }

    pub fn receipt(&self, chain: Chain, signed: &Signed) -> Value {
        self.call(chain, "eth_getTransactionReceipt", json!([signed.hash]))
    }

    pub fn balance(&self, chain: Chain, of: Address, at: &str) -> U256 {
        serde_json::from_value(self.call(chain, "eth_getBalance", json!([of, at]))).unwrap()
    }

    /// Waits for the transaction to reach `state`, and gives its status.
    pub fn reaches(&self, state: &str, signed: &Signed) -> Value {
        until(&format!("{} is {state}", signed.hash), || {
            let status = self.call(signed.home, "flotilla_getTransactionStatus", json!([signed.hash]));
            (status["state"] == state).then_some(status)
        })
    }
}

#[test]
fn only_a_rare_stall_is_a_reason_to_send_again() {
    // Each send is refused for these reasons in turn, at its deadline.
    let passes = |sends: &[&[&str]]| {
        let passes = |reasons: &&[&str]| {
            let turn = Cell::new(0);
            let send = || {
                let Some(reason) = reasons.get(turn.replace(turn.get() + 1)) else { return Ok(Value::Null) };
                std::thread::sleep(Duration::from_millis(600));
                let error =
                    json!({"code": -32005, "message": "", "data": {"retryAfterMs": 0, "reason": reason}});
                Err(RpcFailure::Answered(serde_json::from_value(error).unwrap()))
            };
            despite_a_rare_stall(send).is_ok()
        };
        std::thread::scope(|scope| scope.spawn(|| sends.iter().all(passes)).join().unwrap())
    };
    assert!(passes(&[&["execution"], &[]]));
    assert!(!passes(&[&["execution", "execution"]]));
    assert!(!passes(&[&["execution"], &[], &["shard_unavailable"]]));
    assert!(!passes(&[&["cold_reads"], &["cold_reads"]]) && !passes(&[&["cold_reads", "cold_reads"]]));
    assert!(!passes(&[&["redo_stalled"]]));
}
