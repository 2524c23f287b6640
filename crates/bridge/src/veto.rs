//! Stopping a false checkpoint. An attester signs against one that it cannot confirm, and two signatures drop it.

use crate::{
    Attester, Deployment, Key, Result,
    abi::{Checkpoint, Portal},
    attester::RECENT_S,
    head::Header,
    quorum::{ask, prompt, signer},
};
use alloy_primitives::{B256, Bytes, U256};
use flotilla_protocol::Slot;
use parking_lot::Mutex;
use std::time::Duration;

/// An attester gets half of the delay to catch up with a checkpoint, and at least this.
const LEAST_PATIENCE_S: u64 = 30;
/// A relayer waits no longer for silent attesters, since it asks again.
const ASKING: Duration = Duration::from_secs(1);
/// How long the attesters get to say which slots they have.
pub(crate) const ROLL_CALL: Duration = Duration::from_secs(2);

/// The newest slot that no two of these attesters lack, and would so veto.
pub(crate) fn common_slot(newest: impl IntoIterator<Item = Slot>) -> Option<Slot> {
    let mut newest = Vec::from_iter(newest);
    newest.sort_unstable();
    newest.get(1).copied()
}

/// True checkpoints of older slots would keep the network taking payments that a freeze then voids. An honest one may
/// wait a delay to be posted, and another to be judged.
fn oldest_s(delay: u64) -> u64 {
    RECENT_S + 2 * delay
}

/// The checkpoint that is in its delay.
struct Waiting {
    number: U256,
    checkpoint: Checkpoint,
    /// What a veto signs.
    digest: B256,
}

/// What an attester makes of the waiting checkpoint.
#[derive(Default)]
pub(crate) struct Verdict {
    /// The digest of the last that it confirmed.
    confirmed: Mutex<B256>,
    /// Its last veto, which anyone may carry.
    pub signature: Mutex<Option<Bytes>>,
}

impl Attester {
    /// A forger would name a slot that nobody has, so a checkpoint that stays in doubt is vetoed too.
    pub(crate) fn judge_waiting(&self, verdict: &Verdict) -> Result<()> {
        let (deployment, head) = (&self.deployment, self.deployment.ethereum.head()?);
        let is_open = |it: &Waiting| it.digest != *verdict.confirmed.lock() || self.history.is_disputed();
        let waiting = deployment.waiting(head)?.filter(is_open);
        let Some(Waiting { number, checkpoint, digest }) = waiting else { return Ok(()) };
        let age = head.timestamp.to::<u64>().saturating_sub(deployment.last_posted_at(head)?);
        let delay = deployment.portal_at(head, Portal::delayCall {})?;
        let before = deployment.portal_at(head, Portal::checkpointsCall { number: number - U256::ONE })?;
        let cause = match self.objection(&checkpoint, &before, delay) {
            Ok(None) => {
                *verdict.confirmed.lock() = digest;
                return Ok(());
            }
            Ok(Some(objection)) => objection.into(),
            Err(doubt) if age >= LEAST_PATIENCE_S.max(delay / 2) => doubt.to_string(),
            Err(_) => return Ok(()),
        };
        let signature = Bytes::from(self.key.sign(digest).as_bytes());
        if verdict.signature.lock().replace(signature.clone()).as_ref() != Some(&signature) {
            tracing::error!(%number, slot = checkpoint.slot, cause, "vetoing a checkpoint");
        }
        deployment.send_veto(&self.key, signature)
    }

    /// The newest slot that could stand, if a checkpoint has just been dropped and some attesters are behind. Signing a
    /// later one would let any relayer waste every turn, and a dead network's attesters never catch up.
    pub(crate) fn limit_after_drop(&self, at: Header) -> Result<Option<Slot>> {
        let deployment = &self.deployment;
        if deployment.dropped_at(at)?.is_none() {
            return Ok(None);
        }
        let replies = ask(&deployment.config.attesters, "slot");
        let last = deployment.last_checkpoint_at(at)?.slot.max(self.params.first_block.number(0));
        let common = common_slot(prompt(&replies, ROLL_CALL));
        let Some(common) = common.filter(|slot| *slot > last && *slot >= self.history.first()) else {
            return Ok(None);
        };
        let delay = deployment.portal_at(at, Portal::delayCall {})?;
        Ok((self.age(common)? <= oldest_s(delay)).then_some(common))
    }

    fn objection(
        &self,
        checkpoint: &Checkpoint,
        before: &Checkpoint,
        delay: u64,
    ) -> Result<Option<&'static str>> {
        if self.objects {
            return Ok(Some("this attester objects to all"));
        }
        if !self.has_checkpoint(checkpoint)? {
            return Ok(Some("it differs from this attester's history"));
        }
        if !self.descends_from(before)? {
            return Ok(Some("the checkpoint before it is of another history"));
        }
        if self.age(checkpoint.slot)? > oldest_s(delay) {
            return Ok(Some("its slot is old"));
        }
        self.backing.check(&self.deployment)?;
        let messages = self.deployment.messages(before.delivered..checkpoint.delivered)?;
        self.backing.check_tokens(&messages).map(|()| None)
    }
}

impl Deployment {
    /// For attesters that cannot pay for their own. Those of an older portal have none.
    pub(crate) fn carry_vetoes(&self, key: &Key) -> Result<()> {
        let replies = ask::<Option<Bytes>>(&self.config.attesters, "veto");
        prompt(&replies, ASKING).flatten().try_for_each(|signature| self.send_veto(key, signature))
    }

    /// When the last checkpoint to be posted was, if it has been dropped. It leaves its time under the next number.
    pub(crate) fn dropped_at(&self, at: Header) -> Result<Option<u64>> {
        let number = self.portal_at(at, Portal::lastCheckpointCall {})? + U256::ONE;
        Ok(Some(self.portal_at(at, Portal::postedAtCall { number })?).filter(|time| *time > 0))
    }

    /// Unless it would not count.
    fn send_veto(&self, key: &Key, signature: Bytes) -> Result<()> {
        let head = self.ethereum.head()?;
        let Some(Waiting { digest, .. }) = self.waiting(head)? else { return Ok(()) };
        if let Some(signer) = signer(&signature, digest)
            && self.portal_at(head, Portal::isAttesterCall { signer })?
            && self.portal_at(head, Portal::vetoedByCall { digest })? != signer
        {
            self.send_to_portal(key, Portal::vetoCall { signature })?;
            tracing::warn!(%signer, "posted a veto");
        }
        Ok(())
    }

    fn waiting(&self, at: Header) -> Result<Option<Waiting>> {
        let number = self.portal_at(at, Portal::lastCheckpointCall {})?;
        if self.portal_at(at, Portal::isPayableCall { number })? {
            return Ok(None);
        }
        let checkpoint = self.portal_at(at, Portal::checkpointsCall { number })?;
        let digest = checkpoint
            .veto_digest(self.portal_at(at, Portal::idCall {})?, self.portal_at(at, Portal::roundCall {})?);
        Ok(Some(Waiting { number, checkpoint, digest }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_common_slot_is_the_newest_that_at_most_one_attester_lacks() {
        for (count, code) in (2..=5).flat_map(|count| (0..4u64.pow(count)).map(move |code| (count, code))) {
            let slots = Vec::from_iter((0..count).map(|place| code >> (2 * place) & 3));
            let stands = |slot: &Slot| slots.iter().filter(|newest| *newest < slot).count() < 2;
            assert_eq!(common_slot(slots.clone()), (0..5).rfind(stands), "{slots:?}");
        }
        assert_eq!(common_slot([7]), None);
    }
}
