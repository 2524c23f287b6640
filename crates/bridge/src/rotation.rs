//! Replacing attesters or the trustee: three attesters approve, the owner announces, and anyone finishes after the notice.

use crate::{
    Deployment, Error, Key, Result, Version,
    abi::{Portal, Rotation},
    quorum::{Attestation, agree},
    rpc::calling,
};
use alloy_primitives::{Address, B256, Bytes};
use alloy_sol_types::{SolCall, SolValue};
use std::collections::HashSet;

pub struct Change {
    /// Each attester that leaves, and the one that takes its place.
    pub replacements: Vec<(Address, Address)>,
    /// `None` keeps the present one.
    pub trustee: Option<Address>,
}

impl Deployment {
    /// Gives the attester's signature, which holds until the next announcement or cancellation.
    pub fn approve_rotation(&self, attester: &Key, change: &Change) -> Result<Bytes> {
        let (_, digest) = self.rotation(change)?;
        match self.is_attester(attester.address())? {
            true => Ok(attester.sign(digest).as_bytes().into()),
            false => Err(Error::NotAttester(attester.address())),
        }
    }

    /// The data of the owner's call, for an owner that is a contract.
    pub fn announcement(&self, change: &Change, approvals: Vec<Bytes>) -> Result<Bytes> {
        Ok(self.announcing(self.rotation(change)?, approvals)?.abi_encode().into())
    }

    /// Gives the Unix time from which it can be finished. If it is under way already, its notice goes on.
    pub fn announce_rotation(&self, owner: &Key, change: &Change, approvals: Vec<Bytes>) -> Result<u64> {
        let (next, digest) = self.rotation(change)?;
        loop {
            let head = self.ethereum.head()?;
            let due = self.portal_at(head, Portal::rotatesAtCall {})?;
            if due == 0 || self.portal_at(head, Portal::announcedCall {})? != next.abi_encode() {
                break;
            }
            if self.ethereum.becomes_final(head)? {
                return Ok(due);
            }
        }
        let receipt = self.send_to_portal(owner, self.announcing((next, digest), approvals)?)?;
        receipt.then(self.portal(Portal::rotatesAtCall {}))
    }

    pub fn cancel_rotation(&self, owner: &Key) -> Result<()> {
        self.require(Version::V3)?;
        self.settle_earlier(owner, Portal::cancelRotationCall {})?;
        self.send_to_portal(owner, Portal::cancelRotationCall {}).map(drop)
    }

    pub fn finish_rotation(&self, key: &Key) -> Result<()> {
        self.require(Version::V3)?;
        let has_finished_one = self.settle_earlier(key, Portal::finishRotationCall {})?;
        match self.rotates_at()? {
            Some(_) => self.send_to_portal(key, Portal::finishRotationCall {}).map(drop),
            None if has_finished_one && self.has_announced_keys()? => Ok(()),
            None => Err(Error::BadRotation("no rotation is under way")),
        }
    }

    /// Says whether the outbox had this call, and it succeeded. It names no rotation, so it may have been for another.
    fn settle_earlier(&self, key: &Key, call: impl SolCall) -> Result<bool> {
        if self.ethereum.saved(key, &calling(self.config.portal, &call))?.is_none() {
            return Ok(false);
        }
        match self.send_to_portal(key, call) {
            Err(Error::Reverted(_) | Error::Displaced(_)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// Whether the last rotation that was announced has taken effect.
    fn has_announced_keys(&self) -> Result<bool> {
        let Ok(last) = Rotation::abi_decode(&self.portal(Portal::announcedCall {})?) else {
            return Ok(false);
        };
        for joining in last.joining {
            if !self.is_attester(joining)? {
                return Ok(false);
            }
        }
        Ok(self.portal(Portal::trusteeCall {})? == last.trustee)
    }

    /// `None` unless one is under way.
    pub(crate) fn rotates_at(&self) -> Result<Option<u64>> {
        if self.config.version < Version::V3 {
            return Ok(None);
        }
        Ok(Some(self.portal(Portal::rotatesAtCall {})?).filter(|time| *time > 0))
    }

    /// Refuses what the portal would, before anyone signs it. Also gives what they sign.
    fn rotation(&self, Change { replacements, trustee }: &Change) -> Result<(Rotation, B256)> {
        self.require(Version::V3)?;
        let mut replacements = replacements.clone();
        replacements.sort();
        let (leaving, joining): (Vec<_>, Vec<_>) = replacements.into_iter().unzip();
        let named = HashSet::<&Address>::from_iter(leaving.iter().chain(&joining));
        if leaving.len() > 2 {
            return Err(Error::BadRotation("one rotation replaces at most two attesters"));
        }
        if named.len() < 2 * leaving.len() || named.into_iter().chain(trustee).any(|it| it.is_zero()) {
            return Err(Error::BadRotation("an address is zero, or is named twice"));
        }
        for (&old, &new) in leaving.iter().zip(&joining) {
            if !self.is_attester(old)? {
                return Err(Error::NotAttester(old));
            }
            if self.is_attester(new)? {
                return Err(Error::BadRotation("a new key is an attester already"));
            }
        }
        if let Some(new) = *trustee
            && (new == self.portal(Portal::ownerCall {})?
                || self.is_attester(new)? && !leaving.contains(&new))
        {
            return Err(Error::InterestedTrustee);
        }
        let trustee = trustee.map_or_else(|| self.portal(Portal::trusteeCall {}), Ok)?;
        if joining.contains(&trustee) {
            return Err(Error::InterestedTrustee);
        }
        let rotation = Rotation { leaving, joining, trustee };
        let digest = rotation.digest(self.id()?, self.portal(Portal::rotationNonceCall {})?);
        Ok((rotation, digest))
    }

    fn announcing(
        &self,
        (next, digest): (Rotation, B256),
        approvals: Vec<Bytes>,
    ) -> Result<Portal::announceRotationCall> {
        let approvals =
            approvals.into_iter().map(|signature| Ok(Attestation { statement: Bytes::new(), signature }));
        match agree(approvals, |_| Some(digest), |signer| self.is_attester(signer)) {
            Ok((_, approvals)) => Ok(Portal::announceRotationCall { next, approvals }),
            Err(Error::NoQuorum(_)) => Err(Error::BadRotation(
                "this needs three attesters' approvals of the same arguments, given since the last announcement or cancellation",
            )),
            Err(error) => Err(error),
        }
    }
}
