//! Keeps revocations from being lost with the log's disks.
//!
//! The leader copies them to the archive, where a restore finds them. It also puts back those that it honours itself
//! and that a log which has gone back lacks. One other node's word adds none, since it could shut out all the
//! rest. But it keeps a restored log from serving until the operator has said whether it is true.

use super::{Archive, Voter, routes::write};
use flotilla_log::{
    ledger::Command,
    messages::{Awaited, Stake},
};
use flotilla_net::{Node, Revocations, control::ListRevoked};
use futures::future::{join, join_all};
use std::{collections::BTreeMap, convert::Infallible, time::Duration};
use tokio::time::sleep;

/// Where [`Archive::leave`] puts each list.
pub const ARCHIVED_REVOCATIONS: &str = "revocations";
const INTERVAL: Duration = Duration::from_millis(250);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);

/// What to wait for, by the lists that have been `heard` and those of all nodes that answer now.
pub(super) async fn forgotten(
    voter: &Voter,
    node: &Node,
    heard: &BTreeMap<String, Revocations>,
) -> Vec<Awaited> {
    let peers = Vec::from_iter(node.net.roster.everyone().iter().map(|other| node.net.peer(other)));
    let answers = join_all(peers.iter().map(|peer| peer.call(&ListRevoked, ASK_TIMEOUT))).await;
    let (members, mut lists) = (voter.rejoin.configuration(), heard.clone());
    lists.extend(peers.iter().zip(answers).filter_map(|(peer, list)| Some((peer.name().into(), list.ok()?))));
    // Any voter may lead, and puts back only its own.
    let of_voters = lists.iter().filter(|(name, _)| members.votes(name));
    let sure = of_voters.fold(node.net.revoked.get(), |sure, (_, list)| sure.common(list));
    let describe = |(witness, list): (String, Revocations)| {
        let (key, _) = list.0.into_iter().find(|(key, least)| *least > sure.least(key))?;
        let what = format!("a restart with a `revoked.json` that revokes {key}, as {witness} remembers");
        Some(Awaited { name: witness, what, stake: Stake::Seen })
    };
    lists.into_iter().filter_map(describe).collect()
}

pub(super) async fn keep(voter: &Voter, node: &Node, archive: Option<&Archive>) -> Infallible {
    let listed = || async {
        sleep(INTERVAL).await;
        _ = voter.leading.subscribe().wait_for(|leading| *leading).await;
        voter.feed.read(|ledger| ledger.revocations().clone())
    };
    let put_back = async {
        loop {
            let (listed, own) = (listed().await, node.net.revoked.get());
            if !listed.covers(&own) {
                _ = write(voter, voter.name(), Command::Revoke(own)).await;
            }
        }
    };
    let copy = async {
        let copied = &voter.archived_revocations;
        let Some(archive) = archive else { return *copied.lock() = None };
        loop {
            let listed = listed().await;
            if Some(listed.version()) > *copied.lock() && voter.trust.get().archive_matches {
                let copying = async {
                    archive.check_id().await?;
                    archive.leave(ARCHIVED_REVOCATIONS, listed.version(), &listed).await
                };
                match copying.await {
                    Ok(_) => *copied.lock() = Some(listed.version()),
                    Err(error) => {
                        tracing::error!(%error, "cannot copy the revocations to the archive");
                        sleep(20 * INTERVAL).await;
                    }
                }
            }
        }
    };
    join(put_back, copy).await.0
}
