//! A node's copy of the roster. With it, the node finds the log after a restart, even if all in its config have left.

use crate::files;
use alloy_primitives::B256;
use flotilla_log::ledger::StoreAddress;
use flotilla_net::{Address, Hints, Node};
use flotilla_protocol::RecordHeader;
use serde::{Deserialize, Serialize};

/// In the node's data directory.
const FILE: &str = "roster.json";
/// What release 0.4.0 kept instead.
const VOTERS_FILE: &str = "voters.json";

#[derive(Serialize, Deserialize)]
enum Format {
    #[serde(rename = "roster/1")]
    First,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    format: Format,
    /// The hash of its genesis, since another network may be given the same directory.
    network: B256,
    hints: Hints,
}

fn network(node: &Node) -> B256 {
    RecordHeader::genesis(&node.cluster.params).hash()
}

/// That of the node which last kept a roster there.
pub fn network_in(data_dir: &std::path::Path) -> Option<B256> {
    Some(files::read_json::<Kept>(&data_dir.join(FILE)).ok()?.network)
}

/// The node can do without a file that is damaged, or in another format.
pub fn load(node: &Node) {
    let path = node.data_dir.join(FILE);
    match path.exists().then(|| files::read_json::<Kept>(&path)) {
        Some(Ok(kept)) if kept.network == network(node) => node.net.roster.merge(kept.hints),
        Some(Err(error)) => tracing::warn!("{error:#}"),
        _ => {}
    }
    let voters: Vec<StoreAddress> = files::read_json(&node.data_dir.join(VOTERS_FILE)).unwrap_or_default();
    let voters = voters.into_iter().map(|StoreAddress { name, host, port }| (name, Address { host, port }));
    node.net.roster.merge(Hints { voters: voters.collect(), ..Hints::default() });
}

/// Never returns.
pub async fn keep(node: Node) {
    let mut kept = node.net.roster.hints();
    loop {
        kept = node.net.roster.wait_for(|roster| Some(roster.hints()).filter(|hints| *hints != kept)).await;
        files::keep_json(
            node.data_dir.join(FILE),
            Kept { format: Format::First, network: network(&node), hints: kept.clone() },
        )
        .await;
        _ = tokio::fs::remove_file(node.data_dir.join(VOTERS_FILE)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_net::testing::{TestCluster, specs};
    use flotilla_protocol::{Params, cluster::Role};

    #[test]
    fn each_file_counts_in_its_own_format_and_a_later_one_is_passed_over() {
        let nodes = TestCluster::new(Params::default(), specs(Role::Log, 1));
        let is_read = |file: &str, text: &str| {
            let node = nodes.node("log-0");
            files::write(&node.data_dir.join(file), text).unwrap();
            load(&node);
            node.net.roster.is_candidate("log-9")
        };
        let of_0_4_0 = r#"[{"name":"log-9","host":"127.0.0.1","port":9}]"#;
        assert!(is_read(VOTERS_FILE, of_0_4_0) && !is_read(VOTERS_FILE, "{"));

        let (network, hints) = (
            network(&nodes.node("log-0")),
            r#"{"entries":{},"voters":{"log-9":{"host":"127.0.0.1","port":9}}}"#,
        );
        let roster =
            |version| format!(r#"{{"format":"roster/{version}","network":"{network}","hints":{hints}}}"#);
        assert!(is_read(FILE, &roster(1)) && !is_read(FILE, &roster(2)));
    }
}
