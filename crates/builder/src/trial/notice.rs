//! Tells the standbys of each transaction before it can execute.
//!
//! Gateways name suspects too, but the one that sent a culprit may be gone or have restarted, and its client may then
//! send it through another, at any later time.

use super::Docket;
use alloy_primitives::TxHash;
use flotilla_net::{Directory, Node, Router};
use flotilla_protocol::{cluster::Role, request, rpc::builder::Submission};
use foldhash::HashSet;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::timeout;

/// How long a batch waits for the standbys' answers. A notice need only have left this process.
const PATIENCE: Duration = Duration::from_millis(4);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than a transaction stays in a builder's pool.
const GENERATION: Duration = Duration::from_secs(10);

/// The start of a hash. Two transactions that share one only share a trial.
type Print = u64;

fn print(hash: &TxHash) -> Print {
    Print::from_le_bytes(*hash.first_chunk().expect("a hash is longer"))
}

/// The builder has been given these.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Notice(Vec<Print>);
request!(Notice, "builder.notice", ());

/// What another builder was given in its last one or two generations. Only its notices age them.
#[derive(Default)]
pub struct Noticed {
    generations: [HashSet<Print>; 2],
    newest_since: Option<Instant>,
}

impl Noticed {
    fn extend(&mut self, prints: Vec<Print>, now: Instant) {
        if self.newest_since.is_none_or(|since| now >= since + GENERATION) {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.newest_since = Some(now);
        }
        self.generations[0].extend(prints);
    }

    pub fn contains(&self, hash: &TxHash) -> bool {
        self.generations.iter().any(|prints| prints.contains(&print(hash)))
    }

    pub fn remove(&mut self, hash: &TxHash) {
        self.generations.iter_mut().for_each(|prints| _ = prints.remove(&print(hash)));
    }
}

pub struct Notices {
    node: Node,
    directory: Directory,
}

impl Notices {
    pub fn new(node: Node, directory: Directory) -> Self {
        Self { node, directory }
    }

    /// A builder that holds no trials has no docket.
    pub fn serve(router: Router, docket: Option<Arc<Mutex<Docket>>>) -> Router {
        router.route_role(Role::Builder, move |_, Notice(prints)| {
            if let Some(docket) = &docket {
                docket.lock().noticed.extend(prints, Instant::now());
            }
            ready(())
        })
    }

    /// Returns when the standbys have them, or are late.
    pub async fn send(&self, batch: &[Submission]) {
        let notice = Arc::new(Notice(batch.iter().map(|submission| print(&submission.hash)).collect()));
        let builders = self.directory.with_role(Role::Builder);
        let calls = builders.iter().filter(|builder| builder.name != self.node.spec.name).map(|standby| {
            let (peer, notice) = (self.node.net.peer(standby), notice.clone());
            tokio::spawn(async move { peer.call(&*notice, CALL_TIMEOUT).await })
        });
        _ = timeout(PATIENCE, join_all(calls)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_is_kept_for_a_generation_and_then_until_another_comes() {
        let (mut noticed, start) = (Noticed::default(), Instant::now());
        let hashes = [1, 2, 3].map(TxHash::repeat_byte);
        for (age, hash) in (0..).zip(&hashes) {
            noticed.extend(vec![print(hash)], start + GENERATION * age);
        }
        assert_eq!(hashes.map(|hash| noticed.contains(&hash)), [false, true, true]);
    }
}
