//! Whether the log has the history that a node has seen. After a restore, or on old disks, it may not.

use super::{LogClient, LogError, Select, follower::persist};
use crate::messages::{AnswerFor, Progress};
use flotilla_protocol::{RecordHash, Slot};
use std::{convert::Infallible, time::Duration};
use tokio::task::JoinSet;

const RESTORED_POLL: Duration = Duration::from_millis(250);
/// Well within the time for which a voter in doubt listens.
pub(crate) const TELL_INTERVAL: Duration = Duration::from_millis(250);
const TELL_TIMEOUT: Duration = Duration::from_secs(1);

/// A node that learns this must stop, since all that it keeps may be of a history that was given up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OtherHistory {
    #[error("this node has slot {slot} as final, and the log only slot {finalized}")]
    Ahead { slot: Slot, finalized: Slot },
    #[error("this node's final slot {0} is not the log's")]
    Record(Slot),
    #[error("the log no longer has events that it gave this node")]
    Events,
    #[error("the log was restored while this node ran")]
    Restored,
}

impl LogClient {
    /// Fails unless the log has this record as final. It waits for as long as the log or its archive cannot say.
    pub async fn confirm_final(&self, slot: Slot, record: RecordHash) -> Result<(), OtherHistory> {
        let compare = || async {
            let finalized = self.status().await?.finalized;
            if finalized < slot {
                return Ok(Err(OtherHistory::Ahead { slot, finalized }));
            }
            let logged = self.header(slot).await?.ok_or(LogError::NotFound)?.header.hash();
            Ok(if logged == record { Ok(()) } else { Err(OtherHistory::Record(slot)) })
        };
        persist(compare).await
    }

    /// For a node that finds no leader, until the log serves. Voters that have gone back may not know to ask it.
    pub async fn tell_progress(&self, progress: Progress) -> Infallible {
        let (contacts, mut calls) = (&self.0.contacts, JoinSet::new());
        loop {
            let others = contacts.listed().into_iter().filter(|node| !contacts.is_candidate(&node.name));
            for node in contacts.candidates().into_iter().chain(others) {
                let (node, answer) =
                    (contacts.peer(&node), AnswerFor(self.0.stores.network.name().into(), progress));
                calls.spawn(async move { node.call(&answer, TELL_TIMEOUT).await });
            }
            tokio::time::sleep(TELL_INTERVAL).await;
            while calls.try_join_next().is_some() {}
        }
    }

    /// Waits until the slots that the last restore brought back as sealed are final. The lost log may have said so already.
    pub async fn await_restored_slots(&self) {
        loop {
            let status = persist(|| self.status()).await;
            if status.finalized >= status.restored_through() {
                return;
            }
            tracing::info!(slot = status.restored_through(), "waiting for the restored slots to be final");
            tokio::time::sleep(RESTORED_POLL).await;
        }
    }

    /// Returns if any of this client's followers finds the log on another history. That follower gives no more events.
    pub async fn other_history(&self) -> OtherHistory {
        self.0.other_history.wait().await.clone()
    }

    /// The same, for a role that has no follower of its own.
    pub async fn watch_history(&self) -> OtherHistory {
        let mut follower = self.follow(Select::Records { after: persist(|| self.status()).await.finalized });
        loop {
            tokio::select! {
                biased;
                other = self.other_history() => return other,
                _ = follower.next() => {}
            }
        }
    }
}
