//! Keeps revocations from being lost with the log's disks.
//!
//! The leader copies them to the archive, where a restore finds them. It also puts back those that it honours itself
//! and that a log which has gone back lacks. No other node's word adds any.

use super::{Archive, Voter, routes::write};
use crate::ledger::Command;
use flotilla_net::Node;
use futures::future::join;
use std::{convert::Infallible, time::Duration};
use tokio::time::sleep;

/// Where [`Archive::leave`] puts each list.
pub const ARCHIVED_REVOCATIONS: &str = "revocations";
const INTERVAL: Duration = Duration::from_millis(250);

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
        let (Some(archive), mut copied) = (archive, 0) else { return };
        loop {
            let listed = listed().await;
            if listed.version() > copied && voter.trust.get().archive_matches {
                let copying = async {
                    archive.check_id().await?;
                    archive.leave(ARCHIVED_REVOCATIONS, listed.version(), &listed).await
                };
                match copying.await {
                    Ok(_) => copied = listed.version(),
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
