//! What a run cost the cluster: CPU by role, and bytes of records and witnesses.

use super::{Shared, blocking};
use crate::faults::Operator;
use flotilla_net::control::Probe;
use flotilla_protocol::cluster::{NodeSpec, Role};
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use std::{collections::BTreeMap, time::Duration};

const INTERVAL: Duration = Duration::from_millis(500);
const WITNESS_BYTES: &str = "flotilla_verifier_witness_bytes_total";
const VERIFIED_TRANSACTIONS: &str = "flotilla_verifier_transactions_total";

/// From the first send until the last receipt was final.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Costs {
    /// CPU seconds of all nodes of each role, and of this generator as `load`.
    pub cpu: BTreeMap<String, f64>,
    /// In the records that became final, whichever generator sent them.
    pub transactions: u64,
    pub record_bytes: u64,
    /// `None` if the verifiers could not be asked.
    pub witness_bytes_per_tx: Option<f64>,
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
    let nodes =
        operator.iter().flat_map(|operator| operator.cluster.nodes.iter().map(move |node| (*operator, node)));
    let measured =
        join_all(nodes.map(async |(operator, node)| (node.role, follow(operator, node, shared).await))).await;
    while !shared.is_stopped() {
        tokio::time::sleep(INTERVAL).await;
    }

    let mut costs = Costs::default();
    costs.cpu.insert("load".into(), (own_cpu() - own_start).as_secs_f64());
    let (mut witness_bytes, mut verified) = (0.0, 0.0);
    for (role, [cpu, bytes, transactions]) in measured {
        *costs.cpu.entry(role.to_string()).or_default() += cpu.total;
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

/// A node's CPU seconds, witness bytes and verified transactions.
async fn follow(operator: &Operator, node: &NodeSpec, shared: &Shared) -> [Growth; 3] {
    let [mut cpu, mut bytes, mut transactions] = [Growth::default(); 3];
    let peer = operator.net.peer(node);
    let agent: ureq::Agent =
        ureq::Agent::config_builder().proxy(None).timeout_global(Some(INTERVAL)).build().into();
    while !shared.is_stopped() {
        if let Ok(health) = peer.call(&Probe, INTERVAL).await {
            cpu.observe(health.cpu_time.as_secs_f64());
        }
        if node.role == Role::Verifier {
            let request = agent.get(format!("http://{}:{}/metrics", node.host, node.metrics_port));
            if let Ok(metrics) = blocking(|| request.call()?.body_mut().read_to_string()).await {
                bytes.observe(counter(&metrics, WITNESS_BYTES));
                transactions.observe(counter(&metrics, VERIFIED_TRANSACTIONS));
            }
        }
        tokio::time::sleep(INTERVAL).await;
    }
    [cpu, bytes, transactions]
}

/// The sum of a counter's series in Prometheus's text format.
fn counter(metrics: &str, name: &str) -> f64 {
    let series = metrics
        .lines()
        .filter_map(|line| line.strip_prefix(name))
        .filter(|rest| rest.starts_with([' ', '{']));
    series.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}
