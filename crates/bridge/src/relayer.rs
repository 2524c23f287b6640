//! A relayer carries messages to the bridge, and checkpoints to the portal. Nobody trusts it.
//!
//! Each attempt starts from what both sides show now, so it sends again whatever a reorg has dropped.

use crate::{
    BRIDGE, Deployment, Error, Key, Result,
    abi::{Bridge, Checkpoint, Portal, queue_digest},
    credits::Credits,
    quorum::{QUORUM, agree, ask, prompt},
    unserved::Unserved,
    veto::{ROLL_CALL, common_slot},
};
use alloy_eips::BlockNumberOrTag::Latest;
use alloy_primitives::{Address, B256, Bytes};
use alloy_sol_types::SolValue;
use flotilla_protocol::{Slot, TX_GAS_CAP};
use std::{cmp::Reverse, collections::BTreeSet, ops::Range, thread, time::Duration};

/// So many fit in one transaction, even if each uses all the gas that the bridge allows it.
const BATCH: u64 = 6;
const PAUSE: Duration = Duration::from_secs(1);

/// The key pays for gas on Ethereum and on chain 1.
pub fn relay(deployment: &Deployment, key: &Key) -> ! {
    let relayer = &Relayer { deployment, key };
    thread::scope(|scope| {
        // These two share the key's nonces on chain 1. Credits wait, since only messages have a deadline.
        let mut credits = Credits::default();
        scope.spawn(move || {
            repeat(|| {
                did("deliver", relayer.deliver()) || did("pay a credit", credits.pay_next(deployment, key))
            })
        });
        // No checkpoint waits for this, since there can be any number of exits.
        let mut unserved = Unserved::default();
        scope.spawn(move || repeat(|| did("send exits", unserved.send_all(deployment).map(|()| false))));
        repeat(|| did("post a checkpoint", relayer.checkpoint()))
    })
}

/// `attempt` says whether it did anything.
fn repeat(mut attempt: impl FnMut() -> bool) -> ! {
    loop {
        if !attempt() {
            thread::sleep(PAUSE);
        }
    }
}

fn did(duty: &str, outcome: Result<bool>) -> bool {
    outcome.inspect_err(|error| tracing::warn!(%error, "cannot {duty}")).unwrap_or(false)
}

pub(crate) struct Relayer<'a> {
    pub deployment: &'a Deployment,
    pub key: &'a Key,
}

impl Relayer<'_> {
    fn attested(
        &self,
        path: &str,
        digest: impl Fn(&[u8]) -> Option<B256>,
        is_attester: impl Fn(Address) -> Result<bool>,
    ) -> Result<(Bytes, [Bytes; QUORUM])> {
        agree(ask(&self.deployment.config.attesters, path), digest, is_attester)
    }

    fn deliver(&self) -> Result<bool> {
        let next = self.deployment.summary(Latest)?.delivered;
        let (end, _) = self.deployment.settled(next..next + BATCH)?;
        if next < end {
            // A busy builder refuses slow transactions first.
            self.deliver_batch(next..end).or_else(|error| match end - next {
                1 => Err(error),
                _ => self.deliver_batch(next..next + 1),
            })?;
        }
        Ok(next < end)
    }

    fn deliver_batch(&self, indexes: Range<u64>) -> Result<()> {
        let digest = |hash: &[u8]| hash.try_into().ok().map(queue_digest);
        // The bridge learns of a rotation later than the portal.
        let is_attester =
            |signer| self.deployment.home.read(BRIDGE, &Bridge::isAttesterCall { signer }, Latest);
        let (_, signatures) = self.attested(&format!("queue/{}", indexes.end), digest, is_attester)?;
        let messages = self.deployment.messages(indexes.clone())?;
        self.deployment.send_to_bridge(self.key, Bridge::deliverCall { messages, signatures }, TX_GAS_CAP)?;
        tracing::info!(?indexes, "delivered");
        Ok(())
    }

    /// It is called at a checkpoint's turn, since it would drop one that is in its delay.
    fn finish_rotation(&self, now: u64) -> Result<bool> {
        let is_due = self.deployment.rotates_at()?.is_some_and(|due| due <= now);
        if is_due {
            self.deployment.finish_rotation(self.key)?;
            tracing::info!("finished a rotation");
        }
        Ok(is_due)
    }

    /// All that uses the key's nonces on Ethereum.
    pub fn checkpoint(&self) -> Result<bool> {
        let (deployment, head) = (self.deployment, self.deployment.ethereum.head()?);
        let last = deployment.portal_at(head, Portal::lastCheckpointCall {})?;
        if !deployment.portal_at(head, Portal::isPayableCall { number: last })? {
            return Ok(did("carry vetoes", deployment.carry_vetoes(self.key).map(|()| false)));
        }
        // One that was dropped has used up its turn.
        let now = head.timestamp.to();
        if let Some(dropped_at) = deployment.dropped_at(head)?
            && now < dropped_at + deployment.portal_at(head, Portal::delayCall {})?
        {
            return Ok(false);
        }
        if did("finish a rotation", self.finish_rotation(now)) {
            return Ok(true);
        }
        let post = self.newest_attested()?;
        let slot = post.next.slot;
        deployment.send_to_portal(self.key, post)?;
        tracing::info!(slot, "posted a checkpoint");
        Ok(true)
    }

    /// It first tries the slot that no two would veto. Attesters may lie about their slots or be slow, so it then tries
    /// each other answer, newest first.
    fn newest_attested(&self) -> Result<Portal::postCall> {
        let (id, round) = (self.deployment.id()?, self.deployment.portal(Portal::roundCall {})?);
        let digest = |statement: &[u8]| Some(Checkpoint::abi_decode(statement).ok()?.digest(id, round));
        let last = self.deployment.last_checkpoint()?.slot;
        let replies = ask::<Slot>(&self.deployment.config.attesters, "slot");
        let mut slots = Vec::from_iter(prompt(&replies, ROLL_CALL));
        slots.sort_unstable_by_key(|slot| Reverse(*slot));
        let common = common_slot(slots.clone());
        let mut failure = Error::NoQuorum(format!("too few have a slot after {last}"));
        let mut tried = BTreeSet::new();
        let answers = common.into_iter().chain(slots).chain(replies.iter().flatten());
        for slot in answers.filter(|slot| *slot > last && tried.insert(*slot)) {
            let is_attester = |signer| self.deployment.is_attester(signer);
            match self.attested(&format!("checkpoint/{slot}"), digest, is_attester) {
                Ok((statement, signatures)) => {
                    let next = Checkpoint::abi_decode(&statement).expect("it has a digest");
                    return Ok(Portal::postCall { next, signatures });
                }
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}
