//! What the log's nodes find wrong with the archives.

use super::REPORT_TIMEOUT;
use crate::operator::Operator;
use flotilla_log::CheckArchives;
use flotilla_protocol::cluster::Role;
use futures::future::join_all;
use std::collections::BTreeMap;

/// By node. Those that do not answer are left out.
pub async fn faults(operator: &Operator) -> BTreeMap<&str, String> {
    let nodes = operator.cluster.with_role(Role::Log).filter(|_| !operator.cluster.archives.is_empty());
    let asked = nodes.map(async |node| {
        let request = CheckArchives { within: REPORT_TIMEOUT * 3 / 4, with_writes: true };
        let fault = match operator.net.peer(node).call(&request, REPORT_TIMEOUT).await.ok()? {
            Ok(0) => return None,
            Ok(count) => format!("it cannot mend {count} of the archived records; its log names them"),
            Err(error) => error.to_string(),
        };
        Some((&*node.name, fault))
    });
    join_all(asked).await.into_iter().flatten().collect()
}
