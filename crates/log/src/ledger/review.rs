//! Verdicts, disputes and rejections.
//!
//! Usually one verdict for each chain, from any verifiers, makes a record verified if they join up. If they
//! don't, or anyone rejects the record, it is disputed, and only two verifiers that each replayed all of it and
//! agree can settle that. Opinions of a record that is already verified, or no longer exists, are ignored.
//!
//! A verifier that is alone can have a record dropped, which makes nothing final. It can never have one accepted.

use super::{Applied, Effects, Ledger, Notice, Outcome, Rejection, reorg::Cause};
use alloy_primitives::B256;
use flotilla_protocol::{
    Chain, ChainRoots, ChainSet, Event, Lease, RecordHash, RecordHeader, Slot, Verdict, broken_link, codec,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// How many verifiers must agree to settle a dispute.
const JURY: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Review {
    verdicts: BTreeMap<Chain, Verdict>,
    standing: Standing,
    /// Who accepted the whole record, with a digest of their verdicts.
    accepted_by: BTreeMap<String, B256>,
    /// Who rejected the whole record.
    rejected_by: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Standing {
    #[default]
    Open,
    Disputed,
    /// A jury gave the verdicts.
    Settled,
}

impl Review {
    fn add(&mut self, juror: Option<String>, verdicts: BTreeMap<Chain, Verdict>) {
        if let Some(juror) = juror {
            let digest = codec::digest("verdicts", &verdicts);
            self.accepted_by.insert(juror, digest);
            if self.accepted_by.values().filter(|other| **other == digest).count() >= JURY {
                (self.verdicts, self.standing) = (verdicts, Standing::Settled);
                return;
            }
        }
        for (chain, verdict) in verdicts {
            if *self.verdicts.entry(chain).or_insert_with(|| verdict.clone()) != verdict {
                self.dispute();
            }
        }
    }

    fn dispute(&mut self) {
        if self.standing == Standing::Open {
            self.standing = Standing::Disputed;
        }
    }

    fn joins(&self, previous: Option<&[ChainRoots]>) -> bool {
        let links = self.verdicts.iter().map(|(&chain, verdict)| (chain, &verdict.links)).collect();
        let mut roots = previous.into_iter().flatten().zip(self.verdicts.values());
        roots.all(|(previous, verdict)| previous.after == verdict.roots.before)
            && broken_link(&links).is_none()
    }
}

/// A sealed record that is not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unverified {
    pub header: Arc<RecordHeader>,
    pub hash: RecordHash,
    /// The chains that have no verdict yet.
    pub missing: ChainSet,
    /// If so, verifiers replay all of it, and post all its verdicts at once or reject it whole.
    pub disputed: bool,
    /// The verifiers whose opinion of the whole record stands.
    pub judged_by: Vec<String>,
    /// The previous slot's roots, once that is verified. Each `after` is what this slot must start from.
    pub before: Option<Arc<[ChainRoots]>>,
}

impl Ledger {
    /// Oldest first.
    pub fn unverified(&self) -> impl Iterator<Item = Unverified> {
        let place = self.place(self.verified);
        self.sealed.range(place..).zip(self.sealed.range(place + 1..)).map(|(previous, sealed)| {
            let Review { verdicts, standing, accepted_by, rejected_by } = &sealed.review;
            Unverified {
                header: sealed.header().clone(),
                hash: sealed.hash,
                missing: self.params.all_chains().difference(verdicts.keys().copied().collect()),
                disputed: *standing == Standing::Disputed,
                judged_by: accepted_by.keys().chain(rejected_by).cloned().collect(),
                before: previous.listing.info.roots.clone(),
            }
        })
    }

    /// The oldest unverified record, if this verifier has rejected all of it and no other has judged it. One that
    /// replaces a rejected record does not count, or a faulty verifier could have receipts revoked without end.
    pub fn rejected_only_by(&self, verifier: &str) -> Option<(Slot, RecordHash)> {
        let sealed =
            self.held(self.verified + 1).filter(|_| !self.recovery.follows_rejection_after(self.verified))?;
        let Review { accepted_by, rejected_by, .. } = &sealed.review;
        (accepted_by.is_empty() && rejected_by.iter().eq([verifier]))
            .then_some((self.verified + 1, sealed.hash))
    }

    /// Changes the record's review, if it is still under one.
    fn review<T>(
        &mut self,
        slot: Slot,
        record: RecordHash,
        change: impl FnOnce(&mut Review) -> T,
    ) -> Option<T> {
        self.held(slot).filter(|sealed| slot > self.verified && sealed.hash == record)?;
        let place = self.place(slot);
        let review = &mut self.sealed[place].review;
        let before = review.standing;
        let result = change(review);
        self.work_version += u64::from(review.standing != before);
        Some(result)
    }

    /// They count as `juror`'s opinion of the whole record if they are for every chain.
    pub(super) fn accept(&mut self, juror: Option<String>, verdicts: Vec<Verdict>) -> Outcome {
        let Some(&Verdict { slot, record, .. }) = verdicts.first() else { return Ok(Applied::Done) };
        let all = self.params.all_chains();
        let chains: ChainSet = verdicts.iter().map(|verdict| verdict.chain).collect();
        let one_record = verdicts.iter().all(|verdict| (verdict.slot, verdict.record) == (slot, record));
        if !one_record || chains.len() != verdicts.len() || !chains.difference(all).is_empty() {
            return Err(Rejection::Invalid("verdicts must be for distinct chains of one record".into()));
        }
        let verdicts = verdicts.into_iter().map(|verdict| (verdict.chain, verdict)).collect();
        self.review(slot, record, |review| review.add(juror.filter(|_| chains == all), verdicts));
        Ok(Applied::Done)
    }

    pub(super) fn reject(
        &mut self,
        author: String,
        slot: Slot,
        record: RecordHash,
        whole: bool,
        out: &mut Effects,
    ) -> Outcome {
        let rejections = self.review(slot, record, |review| {
            review.dispute();
            if whole {
                review.accepted_by.remove(&author);
                review.rejected_by.insert(author);
            }
            review.rejected_by.len()
        });
        if rejections >= Some(JURY) {
            // The fence goes first, so that no builder takes the new branch for its own to continue.
            self.set_lease(Lease { epoch: self.lease.epoch + 1, holder: None }, out);
            self.fork(slot - 1, Cause::InvalidRecord, out);
        }
        Ok(Applied::Done)
    }

    pub(super) fn advance_verified(&mut self, out: &mut Effects) {
        while self.verified < self.sealed_slot() {
            let place = self.place(self.verified + 1);
            let previous = self.sealed[place - 1].listing.info.roots.clone();
            let sealed = &mut self.sealed[place];
            let review = &mut sealed.review;
            if review.standing == Standing::Disputed || review.verdicts.len() < self.params.chains.into() {
                return;
            }
            self.work_version += 1;
            if !review.joins(previous.as_deref()) {
                // Whoever accepted it may have started from wrong roots, so they are asked again.
                review.accepted_by.clear();
                review.standing = Standing::Disputed;
                return;
            }
            let verdicts = std::mem::take(review).verdicts.into_values();
            let roots: Arc<[_]> = verdicts.map(|verdict| verdict.roots).collect();
            sealed.listing.info.roots = Some(roots.clone());
            self.verified += 1;
            self.emit(Notice::Other(Event::Verified { slot: self.verified, roots }), out);
        }
    }
}
