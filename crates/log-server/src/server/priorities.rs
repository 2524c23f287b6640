//! Keeps the priority calls, which no record has, from being lost with the log's disks.

use super::{Archive, Voter};
use flotilla_log::ledger::History;
use flotilla_protocol::Priorities;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};
use tokio::time::sleep;

const INTERVAL: Duration = Duration::from_millis(250);

/// It is stored.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct ArchivedPriorities {
    /// Versions compare only within one.
    pub history: History,
    pub priorities: Arc<Priorities>,
}

impl ArchivedPriorities {
    /// Where [`Archive::leave`] puts each.
    pub const FOLDER: &str = "priorities";
}

/// The last list that this voter has copied. With no archive, there is nothing to wait for.
#[derive(Default)]
pub(super) struct Copied(Mutex<Option<Arc<Priorities>>>);

impl Copied {
    pub fn lacks(&self, list: &Priorities) -> bool {
        self.0.lock().as_deref().is_some_and(|copied| copied != list)
    }
}

/// The leader copies each list to the archive, where a restore finds it.
pub(super) async fn keep(voter: &Voter, archive: Option<&Archive>) -> Infallible {
    let Some(archive) = archive else { return pending().await };
    let mut copied = None;
    *voter.copied_priorities.0.lock() = Some(Arc::default());
    loop {
        sleep(INTERVAL).await;
        _ = voter.leading.subscribe().wait_for(|leading| *leading).await;
        let (history, priorities) = voter.feed.read(|ledger| (ledger.history(), ledger.priorities().clone()));
        let list = ArchivedPriorities { history, priorities };
        if list.priorities.are_unset() || copied.as_ref() == Some(&list) || !voter.trust.get().archive_matches
        {
            continue;
        }
        let copying = async {
            archive.check_id().await?;
            archive.leave(ArchivedPriorities::FOLDER, list.priorities.version, &list).await
        };
        match copying.await {
            Ok(_) => {
                *voter.copied_priorities.0.lock() = Some(list.priorities.clone());
                copied = Some(list);
            }
            Err(error) => {
                tracing::error!(%error, "cannot copy the priority calls to the archive");
                sleep(20 * INTERVAL).await;
            }
        }
    }
}
