//! What a run cost the cluster: CPU, memory, traffic and the time of each stage, and bytes of records and witnesses.

use super::{Shared, blocking, scrape::Scrape};
use crate::{faults::Operator, history::Micros, report::WINDOW};
use flotilla_net::control::Probe;
use flotilla_protocol::cluster::{NodeSpec, Role};
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use std::{collections::BTreeMap, time::Duration};

const INTERVAL: Duration = Duration::from_millis(500);
/// Nodes are asked at this many moments of each interval.
const TURNS: u32 = 512;
const SENT: [&str; 2] = ["flotilla_net_sent_bytes_total", "flotilla_net_sent_messages_total"];
const WITNESS_BYTES: &str = "flotilla_verifier_witness_bytes_total";
const VERIFIED_TRANSACTIONS: &str = "flotilla_verifier_transactions_total";

/// From the first send until the last receipt was final.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Costs {
    /// CPU seconds of all nodes of each role, and of this generator as `load`.
    pub cpu: BTreeMap<String, f64>,
    /// What all nodes of each role sent to other nodes, by role and then by method.
    #[serde(default)]
    pub sent: BTreeMap<String, BTreeMap<String, Sent>>,
    /// The most resident bytes that any one node of each role had, in each window of the report.
    pub memory: Vec<BTreeMap<String, u64>>,
    /// For each window of the report.
    #[serde(default)]
    pub effort: Vec<Effort>,
    /// In the records that became final, whichever generator sent them.
    pub transactions: u64,
    pub record_bytes: u64,
    /// `None` if the verifiers could not be asked.
    pub witness_bytes_per_tx: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Sent {
    pub bytes: f64,
    pub messages: f64,
}

/// Where one window's time went, so that a change in the waits can be traced to a stage and a node.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Effort {
    /// The cores that each node kept busy.
    pub cores: BTreeMap<String, f64>,
    /// For each of the nodes' timers, the highest mean on any node, and that node.
    pub stages_ms: BTreeMap<String, (f64, String)>,
}

impl Effort {
    fn between(node: &str, earlier: &Reading, later: &Reading) -> Self {
        let rounded = |figure: f64| (figure * 100.0).round() / 100.0;
        let cores = rounded((later.cpu - earlier.cpu) * 1e6 / (later.at - earlier.at) as f64);
        let means = later.metrics.means_since(&earlier.metrics);
        Self {
            cores: [(node.into(), cores)].into(),
            stages_ms: means.map(|(stage, seconds)| (stage, (rounded(seconds * 1e3), node.into()))).collect(),
        }
    }

    fn add(&mut self, other: Self) {
        self.cores.extend(other.cores);
        for (stage, timed) in other.stages_ms {
            if self.stages_ms.get(&stage).is_none_or(|slowest| timed.0 > slowest.0) {
                self.stages_ms.insert(stage, timed);
            }
        }
    }
}

/// A node's counters at the start of a window.
struct Reading {
    at: Micros,
    cpu: f64,
    metrics: Scrape,
}

/// The growth of a counter that starts again from zero when its process does.
#[derive(Clone, Copy, Default)]
struct Growth {
    last: Option<f64>,
    total: f64,
}

impl Growth {
    fn observe(&mut self, value: f64) {
        self.total += self.last.map_or(0.0, |last| if value < last { value } else { value - last });
        self.last = Some(value);
    }
}

pub async fn measure(operator: Option<&Operator>, shared: &Shared) -> Costs {
    tokio::time::sleep_until(shared.instant(0).into()).await;
    let own_cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let own_start = own_cpu();
    // One generator asks the nodes for all.
    let operator = operator.filter(|_| shared.header.generator == 0);
    let nodes =
        operator.iter().flat_map(|operator| operator.cluster.nodes.iter().map(move |node| (*operator, node)));
    let measured = join_all(nodes.zip((0..TURNS).cycle()).map(async |((operator, node), place)| {
        (node.role, follow(operator, node, INTERVAL * place / TURNS, shared).await)
    }))
    .await;
    while !shared.is_stopped() {
        tokio::time::sleep(INTERVAL).await;
    }

    let mut costs = Costs::default();
    costs.cpu.insert("load".into(), (own_cpu() - own_start).as_secs_f64());
    let (mut witness_bytes, mut verified) = (0.0, 0.0);
    for (role, Usage { cpu, sent, bytes, transactions, memory, effort }) in measured {
        for (window, effort) in effort {
            costs.effort.resize(costs.effort.len().max(window + 1), Effort::default());
            costs.effort[window].add(effort);
        }
        for (window, resident) in memory {
            costs.memory.resize(costs.memory.len().max(window + 1), BTreeMap::new());
            let most = costs.memory[window].entry(role.to_string()).or_default();
            *most = resident.max(*most);
        }
        *costs.cpu.entry(role.to_string()).or_default() += cpu.total;
        for (method, [bytes, messages]) in sent {
            let sum = costs.sent.entry(role.to_string()).or_default().entry(method).or_default();
            *sum = Sent { bytes: sum.bytes + bytes.total, messages: sum.messages + messages.total };
        }
        witness_bytes += bytes.total;
        verified += transactions.total;
    }
    costs.witness_bytes_per_tx = (verified > 0.0).then(|| witness_bytes / verified);
    for (_, slot) in shared.finals.lock().range(shared.header.first_slot..) {
        costs.transactions += slot.transactions;
        costs.record_bytes += slot.bytes;
    }
    costs
}

/// What one node used.
#[derive(Default)]
struct Usage {
    cpu: Growth,
    /// Bytes and messages, by method.
    sent: BTreeMap<String, [Growth; 2]>,
    /// A verifier's witness bytes, and the transactions that they were for.
    bytes: Growth,
    transactions: Growth,
    /// Its most resident bytes in each window.
    memory: BTreeMap<usize, u64>,
    effort: BTreeMap<usize, Effort>,
}

/// `turn` is how far into each interval the node is asked.
async fn follow(operator: &Operator, node: &NodeSpec, turn: Duration, shared: &Shared) -> Usage {
    let (mut usage, mut last) = (Usage::default(), None::<Reading>);
    let peer = operator.net.peer(node);
    let agent: ureq::Agent =
        ureq::Agent::config_builder().proxy(None).timeout_global(Some(INTERVAL)).build().into();
    // Hundreds of nodes that all answered at once would delay the traffic that is being timed.
    tokio::time::sleep(turn).await;
    // A method that is missing from the first reading had not been used.
    let mut unseen = Growth::default();
    loop {
        let is_last = shared.is_stopped();
        if let Ok(health) = peer.call(&Probe, INTERVAL).await {
            usage.cpu.observe(health.cpu_time.as_secs_f64());
            let most = usage.memory.entry((shared.now() / WINDOW) as usize).or_default();
            *most = health.memory_bytes.max(*most);
        }
        let at = shared.now();
        let is_new_window = last.as_ref().is_none_or(|last| last.at / WINDOW < at / WINDOW);
        if is_new_window || is_last || node.role == Role::Verifier {
            let request = agent.get(format!("http://{}:{}/metrics", node.host, node.metrics_port));
            if let Ok(text) = blocking(|| request.call()?.body_mut().read_to_string()).await {
                let reading = Reading { at, cpu: usage.cpu.total, metrics: Scrape::parse(&text) };
                usage.bytes.observe(reading.metrics.counter(WITNESS_BYTES));
                usage.transactions.observe(reading.metrics.counter(VERIFIED_TRANSACTIONS));
                for (place, counter) in SENT.into_iter().enumerate() {
                    for (method, total) in reading.metrics.by_label(counter) {
                        usage.sent.entry(method.into()).or_insert([unseen; 2])[place].observe(total);
                    }
                }
                unseen.last = Some(0.0);
                if is_new_window {
                    let ended = |last: Reading| {
                        ((last.at / WINDOW) as usize, Effort::between(&node.name, &last, &reading))
                    };
                    usage.effort.extend(last.map(ended));
                    last = Some(reading);
                }
            }
        }
        if is_last {
            return usage;
        }
        tokio::time::sleep(INTERVAL).await;
    }
}
