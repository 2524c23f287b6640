//! What the log knows of every node: the release that it runs, and whether its key still counts.

use crate::{
    LogClient, LogError,
    ledger::Command,
    messages::{
        ATTEND_POLL, Attend, GetArchivedRevocations, GetReleases, GetRevocations, GetRoll, Release, Releases,
        Twin, attend_pause,
    },
};
use flotilla_net::{Node, Refusal, Revocations, Roll};
use flotilla_protocol::Rules;
use std::time::Duration;
use tokio::{sync::watch, time::sleep};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
const RULES_INTERVAL: Duration = Duration::from_secs(1);

/// Why a node may no longer take part.
#[derive(Debug, thiserror::Error)]
pub enum Dismissal {
    #[error("this node's key has been revoked; `flotilla revoke --reissue` makes a new one")]
    Revoked,
    #[error(
        "the network runs under version {network} of the execution rules, and this node only up to {own}"
    )]
    Rules { network: Rules, own: Rules },
    #[error(transparent)]
    Outdated(Refusal),
    #[error(transparent)]
    Twin(Twin),
}

/// Every node runs this beside its role. It keeps the node on the roster, and its copy of that up to date. It also tells
/// the leader its release, and honours the log's revocations. Whenever those grow, it gives them all to `keep`.
pub async fn attend<F: Future>(node: &Node, release: Release, keep: impl Fn(Revocations) -> F) -> Dismissal {
    let log = LogClient::of(node);
    tokio::select! {
        biased;
        Err(twin) = crate::roster::follow(node, &log) => Dismissal::Twin(twin),
        dismissal = report(node, &log, release, keep) => dismissal,
    }
}

async fn report<F: Future>(
    node: &Node,
    log: &LogClient,
    release: Release,
    keep: impl Fn(Revocations) -> F,
) -> Dismissal {
    let mut request = Attend { release, revocations: None, pause: Duration::ZERO };
    let mut kept = node.net.revoked.get();
    loop {
        request.pause = attend_pause(&node.net.roster, node.spec.role);
        let (network, revocations) = match log.0.leader.call(&request, ATTEND_POLL).await {
            Ok(answer) => answer,
            Err(LogError::Denied(Refusal::Revoked)) => return Dismissal::Revoked,
            Err(LogError::Denied(refusal @ Refusal::Outdated { .. })) => return Dismissal::Outdated(refusal),
            Err(_) => {
                sleep(RETRY_PAUSE).await;
                continue;
            }
        };
        if network > request.release.rules {
            return Dismissal::Rules { network, own: request.release.rules };
        }
        node.net.version.raise(network);
        if let Some(listed) = revocations {
            request.revocations = Some(listed.version());
            node.net.revoked.add(&listed);
        }
        let known = node.net.revoked.get();
        if kept.merge(&known) {
            tracing::warn!(revocations = ?known, "keys have been revoked");
            keep(known).await;
        }
        sleep(request.pause).await;
    }
}

impl LogClient {
    /// Linearizable.
    pub async fn revocations(&self) -> Result<Revocations, LogError> {
        self.0.leader.call(&GetRevocations, Duration::ZERO).await
    }

    /// For a node that [attends](attend) seldom: honours revocations as soon as a pushed status shows them.
    pub async fn follow_revocations(&self, node: &Node) -> std::convert::Infallible {
        let (mut pushed, mut seen) = (self.pushed_status(), 0);
        loop {
            _ = pushed.wait_for(|it| it.as_ref().is_some_and(|status| status.revocations > seen)).await;
            if let Ok(listed) = self.revocations().await {
                seen = listed.version();
                node.net.revoked.add(&listed);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// For the operator. Adds these to the log's.
    pub async fn revoke(&self, revocations: Revocations) -> Result<(), LogError> {
        self.propose(Command::Revoke(revocations)).await.map(drop)
    }

    /// Waits until a restore would find the revocations that the log has now, unless it has no archive.
    pub async fn await_archived_revocations(&self) -> Result<(), LogError> {
        let listed = self.revocations().await?.version();
        while self.0.leader.call(&GetArchivedRevocations, Duration::ZERO).await?.is_some_and(|it| it < listed)
        {
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// The roster. Linearizable.
    pub async fn roll(&self) -> Result<Roll, LogError> {
        self.0.leader.call(&GetRoll, Duration::ZERO).await
    }

    pub async fn releases(&self) -> Result<Releases, LogError> {
        self.0.leader.call(&GetReleases, Duration::ZERO).await
    }

    /// The rules for a builder's next seal: the network's, or newer ones while every node knows them.
    pub fn agreed_rules(&self, current: Rules) -> watch::Receiver<Rules> {
        let (log, (newest, agreed)) = (self.clone(), watch::channel(current));
        if current < Rules::NEWEST {
            tokio::spawn(async move {
                while !newest.is_closed() {
                    let releases = log.releases().await.ok();
                    let (reached, agreed) = releases.map_or((current, None), |it| (it.rules, it.agreed));
                    newest.send_replace(agreed.unwrap_or(reached).max(reached).min(Rules::NEWEST));
                    if reached >= Rules::NEWEST {
                        break;
                    }
                    sleep(RULES_INTERVAL).await;
                }
            });
        }
        agreed
    }
}
