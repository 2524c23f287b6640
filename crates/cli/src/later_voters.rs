//! The voters that a node's config lacks. It keeps their addresses, so that it finds the log after a restart even if all
//! the log nodes that it was given are gone.

use crate::files;
use anyhow::Result;
use flotilla_log::{LogClient, ledger::StoreAddress};
use flotilla_net::{Node, health::shared_interval};
use flotilla_protocol::cluster::Cluster;
use std::{path::Path, time::Duration};

/// In the node's data directory.
const FILE: &str = "voters.json";
const INTERVAL: Duration = Duration::from_secs(1);

/// They are added as log nodes that may be asked, and do not count as the config's voters.
pub fn add_to(cluster: &mut Cluster, data_dir: &Path) -> Result<()> {
    if data_dir.join(FILE).try_exists()? {
        let mut voters: Vec<StoreAddress> = files::read_json(&data_dir.join(FILE))?;
        voters.retain(|voter| cluster.node(&voter.name).is_none());
        cluster.nodes.extend(voters.iter().map(StoreAddress::spec));
    }
    Ok(())
}

/// Never returns.
pub async fn keep(node: Node, log: LogClient) {
    let mut kept = Vec::new();
    let mut has_file = node.data_dir.join(FILE).exists();
    loop {
        tokio::time::sleep(shared_interval(INTERVAL, node.cluster.with_role(node.spec.role).count())).await;
        let Ok(nodes) = log.log_nodes().await else { continue };
        let voters = Vec::from_iter(nodes.voters().map(|voter| voter.address.clone()));
        let is_needed = has_file || voters.iter().any(|voter| node.cluster.node(&voter.name).is_none());
        if is_needed && voters != kept {
            files::keep_json(node.data_dir.join(FILE), voters.clone()).await;
            (kept, has_file) = (voters, true);
        }
    }
}
