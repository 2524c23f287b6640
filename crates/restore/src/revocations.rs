//! The revocations that a restored log starts with.
//!
//! It believes the archive, the operator's files, and the disks whose records it would believe too. Any other node's
//! word could shut out all the rest, so a revocation that only such nodes remember is put to the operator.

use crate::{
    error::{Error, Result},
    plan::Plan,
    round::Round,
    stores_history,
};
use flotilla_log::ledger::Ledger;
use flotilla_log_server::server::offline::ARCHIVED_REVOCATIONS;
use flotilla_net::Revocations;
use flotilla_protocol::cluster::{Cluster, NodeSpec};
use std::collections::BTreeMap;

/// A machine's lists, each with the node that remembers it. The operator's has none.
pub type Remembered<'a> = [(Option<&'a NodeSpec>, Revocations)];

pub async fn gather(round: &Round<'_>, lists: &Remembered<'_>) -> Result<()> {
    for (node, list) in lists {
        if let Some(node) = node.filter(|node| !stores_history(node)) {
            round.archive.leave(&round.remembered(), 0, &(&node.name, list)).await?;
        } else if list.version() > 0 {
            round.archive.leave(ARCHIVED_REVOCATIONS, list.version(), list).await?;
        }
    }
    Ok(())
}

pub async fn believed(round: &Round<'_>) -> Result<Vec<Revocations>> {
    let mut lists = Vec::new();
    for (_, name) in round.archive.left(ARCHIVED_REVOCATIONS).await? {
        lists.push(round.archive.take(ARCHIVED_REVOCATIONS, &name).await?);
    }
    let planned = round.last_plans.iter().filter_map(Plan::ledger);
    for earlier in round.inventories.values().filter_map(|it| it.ledger.as_ref()).chain(planned) {
        lists.push(Ledger::decode(earlier)?.revocations().clone());
    }
    Ok(lists)
}

/// Fails if a node that stores no history remembers more. With a new archive, every one of them must have been heard.
pub async fn check_others(
    cluster: &Cluster,
    round: &Round<'_>,
    without: &[String],
    believed: &[Revocations],
) -> Result<()> {
    let (mut sure, mut heard) = (Revocations::default(), BTreeMap::<String, Revocations>::new());
    believed.iter().for_each(|list| _ = sure.merge(list));
    for (_, name) in round.archive.left(&round.remembered()).await? {
        let (node, list) = round.archive.take(&round.remembered(), &name).await?;
        heard.entry(node).or_default().merge(&list);
    }
    let others = cluster.nodes.iter().filter(|node| !stores_history(node)).map(|node| node.name.clone());
    let silent = Vec::from_iter(others.filter(|name| !heard.contains_key(name) && !without.contains(name)));
    if round.began_empty() && !silent.is_empty() {
        return Err(Error::NotGathered(silent));
    }
    for (node, list) in heard.into_iter().filter(|(node, _)| !without.contains(node)) {
        if let Some((key, _)) = list.0.into_iter().find(|(key, least)| *least > sure.least(key)) {
            return Err(Error::Unconfirmed { node, key });
        }
    }
    Ok(())
}
