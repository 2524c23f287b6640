//! Each node's plain HTTP endpoint: `/metrics` for Prometheus, `/health` and `/ready`.

mod catalogue;
mod disks;

use anyhow::{Context, Result};
use axum::{Router, routing::get};
use flotilla_log::Release;
use flotilla_net::{Node, listen_ip};
use flotilla_protocol::cluster::NodeSpec;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use std::time::{Duration, UNIX_EPOCH};
use tokio::net::TcpListener;

/// Histogram samples pile up until the recorder folds them in.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(2);
/// Each takes one of the files that the role needs for its own work.
const CONNECTIONS: usize = 128;

/// In the format of Prometheus's `file_sd_configs`. Each node's `instance` is its name, so alerts give that.
pub fn targets(nodes: &[NodeSpec]) -> serde_json::Value {
    let target = |NodeSpec { name, host, metrics_port, .. }: &NodeSpec| {
        let address = format!("{host}:{metrics_port}");
        serde_json::json!({"targets": [address], "labels": {"instance": name}})
    };
    nodes.iter().map(target).collect()
}

/// Must come before the role starts, or the metrics that it registers first go nowhere.
pub fn install_recorder(spec: &NodeSpec, release: &Release) -> Result<PrometheusHandle> {
    let recorder = PrometheusBuilder::new().install_recorder()?;
    catalogue::describe();
    catalogue::start_at_zero(spec.role);
    let labels = [
        ("name", spec.name.clone()),
        ("role", spec.role.to_string()),
        ("zone", spec.zone.clone().unwrap_or_default()),
        ("version", release.version.clone()),
    ];
    metrics::gauge!("flotilla_node_info", &labels).set(1);
    metrics::gauge!("flotilla_node_newest_rules").set(release.rules.number());
    metrics::gauge!("flotilla_node_start_time_seconds").set(UNIX_EPOCH.elapsed().unwrap_or_default());
    Ok(recorder)
}

pub async fn serve(node: &Node, recorder: PrometheusHandle) -> Result<()> {
    let port = node.spec.metrics_port;
    let listener = TcpListener::bind((listen_ip(&node.spec.host), port))
        .await
        .with_context(|| format!("cannot listen on port {port}"))?;
    disks::watch(node)?;
    let (ready, scraped) = (node.ready.clone(), recorder.clone());
    let routes = Router::new()
        .route("/metrics", get(move || async move { scraped.render() }))
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(move || flotilla_gateway::readiness(ready.clone())));
    let upkeep = async {
        loop {
            metrics::gauge!("flotilla_node_ready").set(u8::from(node.ready.get()));
            recorder.run_upkeep();
            tokio::time::sleep(UPKEEP_INTERVAL).await;
        }
    };
    tokio::select! {
        never = flotilla_gateway::serve_bounded(listener, CONNECTIONS, routes) => match never {},
        never = upkeep => never,
    }
}
