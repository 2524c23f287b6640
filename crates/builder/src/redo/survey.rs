//! What a redo's sources say of who and what must wait for it. No I/O.
//!
//! It recovers no authorization's signature, since nothing passes the redo until it ends. Executing one reads its
//! signer's account, even if it has no effect. So every account that its part lists is taken to have signed.
//! Only the frames of earlier releases, which may leave that read out, have their signatures recovered too.

use super::{
    Claims, Source,
    chunk::{Content, authorities},
    claims::{Change, Claim},
};
use crate::{digest, pending::Sender};
use alloy_primitives::{Address, Bytes};
use flotilla_protocol::{Account, Chain, ChainIds, SurveyedPart, Transaction, clears_delegation};
use rayon::prelude::*;
use std::ops::Range;

#[derive(Default)]
pub struct Survey {
    claims: Vec<(Sender, Claim)>,
    changes: Vec<((Chain, Address), Change)>,
    /// The transactions with authorizations, each with its home and the cursor by which it is dealt with.
    sponsored: Vec<(Bytes, Chain, u64)>,
}

impl Survey {
    pub fn of(sources: &[Source], may_be_old: bool, ids: ChainIds) -> Self {
        let mut survey = Self::default();
        for run in sources.chunk_by(Source::shares_frame) {
            let Source { start, content } = &run[run.len() - 1];
            match content {
                Content::Competing(raw) => {
                    let claim = |it: Transaction| {
                        Claim::of_transaction((it.home, it.signer), Some(it.nonce()), start + 1)
                    };
                    survey.claims.extend(Transaction::recover(raw.clone(), ids).map(claim))
                }
                Content::Abandoned(frame, places) => {
                    let places = run[0].start.min(start.saturating_sub(places.start))
                        ..start + places.end - places.start;
                    digest::surveyed(frame).into_iter().for_each(|part| survey.add(part, &places));
                }
            }
        }
        let sponsored = std::mem::take(&mut survey.sponsored);
        if may_be_old {
            survey.claims.par_extend(
                sponsored
                    .par_chunks(sponsored.len().div_ceil(rayon::current_num_threads()).max(1))
                    .flat_map_iter(recover),
            );
        }
        survey
    }

    fn add(&mut self, part: SurveyedPart, frame: &Range<u64>) {
        let SurveyedPart { chain, mut senders, sponsored, written, read } = part;
        let claim = |&(signer, nonce, _): &_| Claim::of_transaction((chain, signer), nonce, frame.end);
        self.claims.extend(senders.iter().map(claim));
        if !sponsored.is_empty() {
            let listed = written.iter().map(|(address, _)| *address).chain(read);
            self.claims.extend(listed.map(|address| Claim::of_authorization((chain, address), frame.end)));
        }
        let may_lose_code = sponsored.iter().any(|raw| clears_delegation(raw));
        let changed = written.into_iter().filter(|(_, account)| may_lose_code || account.code_hash.is_some());
        senders.sort_unstable();
        for (address, Account { nonce, .. }) in changed {
            let was_sent = |used: &u64| senders.binary_search(&(address, Some(*used), false)).is_ok();
            let before_sends = (0..nonce).rev().take_while(was_sent).last().unwrap_or(nonce);
            self.changes.push(((chain, address), Change { frame: frame.clone(), nonce, before_sends }));
        }
        self.sponsored.extend(sponsored.into_iter().map(|raw| (raw, chain, frame.end)));
    }

    /// Adds it to `all`, which has the surveys of the sources before its own.
    pub fn enter(self, all: &mut Claims) {
        all.extend(self.claims);
        all.expect_changes(self.changes);
    }

    /// A whole survey, on this thread.
    #[cfg(test)]
    pub fn claims(sources: &[Source]) -> Claims {
        let mut all = Claims::default();
        Self::of(sources, false, ChainIds::TEST).enter(&mut all);
        all
    }
}

/// A claim for the signer of each authorization.
fn recover(sponsored: &[(Bytes, Chain, u64)]) -> Vec<(Sender, Claim)> {
    let found = sponsored.iter().zip(authorities(sponsored.iter().map(|(raw, ..)| &raw[..])));
    let claims = found.flat_map(|(&(_, home, until), signers)| {
        signers.into_iter().map(move |signer| Claim::of_authorization((home, signer), until))
    });
    claims.collect()
}
