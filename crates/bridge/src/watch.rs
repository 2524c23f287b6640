//! What an attester does unasked: it keeps the queue's messages, holds the portal's checkpoints to its own history,
//! and posts the last ones before a freeze.

use crate::{
    Attester, Deployment, Error, Result, Version,
    abi::{Checkpoint, Portal},
    head::{Header, unix_time},
    relayer::Relayer,
    veto::Verdict,
};
use alloy_eips::BlockNumberOrTag::Latest;
use alloy_primitives::{B256, U256};
use serde_json::json;
use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

const INTERVAL: Duration = Duration::from_secs(3);

/// What it has seen. Times are in Unix seconds, so ages go on growing while it cannot look.
#[derive(Default)]
pub(crate) struct Watch {
    looked_at: AtomicU64,
    head_time: AtomicU64,
    /// The timestamp of the newest slot that it may sign.
    slot_time: AtomicU64,
    posted_at: AtomicU64,
    delay: AtomicU64,
    /// Numbers of checkpoints, or 0.
    differing: AtomicU64,
    ahead: AtomicU64,
    /// These two are 0 if there is none.
    unserved_since: AtomicU64,
    rotates_at: AtomicU64,
    /// In wei.
    balance: AtomicU64,
    pub verdict: Verdict,
}

impl Watch {
    pub(crate) fn run(&self, attester: &Attester) -> ! {
        let Attester { deployment, key, .. } = attester;
        let (mut kept, mut expected, mut agreed) = (B256::ZERO, None, 0);
        thread::scope(|scope| {
            scope.spawn(|| repeat("keep the queue's messages", || keep_messages(deployment, &mut kept)));
            let date = || attester.signable().map(|newest| self.slot_time.store(newest.timestamp, Relaxed));
            scope.spawn(move || repeat("read its newest slot", date));
            if attester.history.needs_notice() {
                scope.spawn(|| {
                    repeat("prove the accounts that have signed exits", || {
                        expect_exits(attester, &mut expected)
                    })
                });
            }
            if deployment.config.version >= Version::V3 {
                scope.spawn(|| {
                    repeat("judge the waiting checkpoint", || attester.judge_waiting(&self.verdict))
                });
                // The network has stopped taking payments, and a dead relayer must not void its last ones.
                let post = || {
                    let is_near = deployment.is_near_freeze()?;
                    attester.archiving.iter().for_each(|it| it.is_near_freeze.store(is_near, Relaxed));
                    is_near.then(|| Relayer { deployment, key }.checkpoint()).transpose().map(drop)
                };
                scope.spawn(move || repeat("post a checkpoint", post));
            }
            repeat("check the portal's checkpoints", || self.look(attester, &mut agreed))
        })
    }

    /// A false checkpoint can pay for ever, so `agreed` never passes one.
    fn look(&self, attester: &Attester, agreed: &mut u64) -> Result<()> {
        let Attester { deployment, key, history, .. } = attester;
        let head = deployment.ethereum.present()?;
        self.delay.store(deployment.portal_at(head, Portal::delayCall {})?, Relaxed);
        self.posted_at.store(deployment.last_posted_at(head)?, Relaxed);
        self.head_time.store(head.timestamp.to(), Relaxed);
        let unserved_since = deployment.unserved_since(head, deployment.last_payable(head)?)?;
        self.unserved_since.store(unserved_since.unwrap_or(0), Relaxed);
        self.rotates_at.store(deployment.rotates_at()?.unwrap_or(0), Relaxed);
        let balance: U256 = deployment.ethereum.request("eth_getBalance", json!([key.address(), Latest]))?;
        self.balance.store(balance.saturating_to(), Relaxed);
        let last = deployment.portal_at(head, Portal::lastCheckpointCall {})?.saturating_to();
        let (mut differing, mut ahead) = (0, 0);
        // A pause or a reorg may have replaced the newest that it has compared.
        for number in (*agreed).min(last).max(1)..=last {
            let posted = posted(deployment, head, number)?;
            // One that started from a checkpoint trusts those before it.
            match if posted.slot < history.first() { Ok(true) } else { attester.has_checkpoint(&posted) } {
                Ok(true) => {
                    *agreed = number;
                    continue;
                }
                Ok(false) => {
                    tracing::error!(
                        number,
                        slot = posted.slot,
                        "a checkpoint differs from this attester's history"
                    );
                    differing = number;
                }
                Err(Error::Unreached(_)) => ahead = number,
                Err(error) => return Err(error),
            }
            break;
        }
        self.differing.store(differing, Relaxed);
        self.ahead.store(ahead, Relaxed);
        self.looked_at.store(unix_time(), Relaxed);
        Ok(())
    }

    /// In Prometheus's text format.
    pub(crate) fn metrics(&self) -> String {
        let now = unix_time();
        let age = |since: &AtomicU64| match since.load(Relaxed) {
            0 => 0,
            since => now.max(self.head_time.load(Relaxed)).saturating_sub(since),
        };
        let gauges = [
            (
                "checkpoint_age_seconds",
                "Time since the last checkpoint, or 0 until it is known.",
                age(&self.posted_at),
            ),
            (
                "slot_age_seconds",
                "The age of the newest slot that this attester may sign.",
                now.saturating_sub(self.slot_time.load(Relaxed)),
            ),
            (
                "unserved_seconds",
                "The age of the oldest message that no checkpoint serves. At seven days the portal freezes.",
                age(&self.unserved_since),
            ),
            (
                "rotation_time_seconds",
                "The Unix time from which the announced rotation can be finished, or 0.",
                self.rotates_at.load(Relaxed),
            ),
            (
                "attester_balance_wei",
                "What this attester's key has on Ethereum to pay for vetoes, up to 18 ETH.",
                self.balance.load(Relaxed),
            ),
            ("checkpoint_delay_seconds", "The least time between checkpoints.", self.delay.load(Relaxed)),
            (
                "differing_checkpoint",
                "The number of the first checkpoint that differs from this attester's history, or 0.",
                self.differing.load(Relaxed),
            ),
            (
                "unknown_checkpoint",
                "The number of a checkpoint whose slot this attester has not reached, or 0.",
                self.ahead.load(Relaxed),
            ),
            (
                "unwatched_seconds",
                "Time since this attester last compared the portal with its history.",
                now.saturating_sub(self.looked_at.load(Relaxed)),
            ),
        ];
        String::from_iter(gauges.map(|(name, help, value)| {
            let name = format!("flotilla_bridge_{name}");
            format!("# HELP {name} {help}\n# TYPE {name} gauge\n{name} {value}\n")
        }))
    }
}

fn posted(deployment: &Deployment, at: Header, number: u64) -> Result<Checkpoint> {
    deployment.portal_at(at, Portal::checkpointsCall { number: U256::from(number) })
}

/// The messages that a checkpoint or a refund may still need, and the queue's hash after them.
fn needed(deployment: &Deployment) -> Result<(Range<u64>, B256)> {
    let head = deployment.ethereum.head()?;
    let count = deployment.portal_at(head, Portal::queueLengthCall {})?;
    // A pause can drop the last checkpoint.
    let last: u64 = deployment.portal_at(head, Portal::lastCheckpointCall {})?.saturating_to();
    Ok((posted(deployment, head, last.saturating_sub(1))?.served..count, deployment.queue_hash(head, count)?))
}

/// `kept` is the queue's hash when it last had them all.
fn keep_messages(deployment: &Deployment, kept: &mut B256) -> Result<()> {
    let (indexes, hash) = needed(deployment)?;
    if hash != *kept {
        deployment.messages(indexes)?;
        *kept = hash;
    }
    Ok(())
}

/// An exit is on Ethereum for a quarter of an hour before the network can take it, so a history hears of it in time.
fn expect_exits(attester: &Attester, expected: &mut Option<(Range<u64>, B256)>) -> Result<()> {
    let needed = needed(&attester.deployment)?;
    if expected.as_ref() != Some(&needed) {
        let exits = attester.deployment.exits(&attester.params, needed.0.clone())?;
        let is_ready = attester.history.expect(exits.map(|(_, exit)| (exit.home, exit.signer)).collect())?;
        *expected = is_ready.then_some(needed);
    }
    Ok(())
}

pub(crate) fn repeat(duty: &str, mut attempt: impl FnMut() -> Result<()>) -> ! {
    loop {
        if let Err(error) = attempt() {
            tracing::warn!(%error, "cannot {duty}");
        }
        thread::sleep(INTERVAL);
    }
}
