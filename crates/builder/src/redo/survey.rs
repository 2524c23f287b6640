//! What a redo's sources say of who and what must wait for it. No I/O.

use super::{Claims, Source, chunk::Content, claims::Claim};
use crate::{digest, pending::Sender};
use alloy_primitives::{Address, Bytes};
use flotilla_protocol::{Chain, SurveyedPart, Transaction, authorizations};
use flotilla_signatures::{addresses, recover_keys};
use std::ops::Range;

/// Each item has the cursor by which its source is dealt with.
#[derive(Default)]
pub struct Survey {
    pub claims: Vec<(Sender, Claim)>,
    /// With the places of the frame that wrote each.
    pub contracts: Vec<((Chain, Address), Range<u64>)>,
    /// Finding out who signed authorizations can be nearly all of the work, so the caller shares that out.
    pub sponsored: Vec<Sponsored>,
}

/// A transaction that carries EIP-7702 authorizations.
pub struct Sponsored {
    home: Chain,
    raw: Bytes,
    until: u64,
}

impl Survey {
    pub fn of(sources: &[Source]) -> Self {
        let mut survey = Self::default();
        for run in sources.chunk_by(Source::shares_frame) {
            let Source { start, content } = &run[run.len() - 1];
            match content {
                Content::Competing(raw) => {
                    let claim =
                        |it: Transaction| Claim::of((it.home, it.signer), Some(it.nonce()), false, start + 1);
                    survey.claims.extend(Transaction::recover(raw.clone()).map(claim))
                }
                Content::Abandoned(frame, places) => {
                    let places = run[0].start.min(start.saturating_sub(places.start))
                        ..start + places.end - places.start;
                    digest::surveyed(frame).into_iter().for_each(|part| survey.add(part, &places));
                }
            }
        }
        survey
    }

    fn add(
        &mut self,
        SurveyedPart { chain, senders, sponsored, contracts }: SurveyedPart,
        places: &Range<u64>,
    ) {
        let until = places.end;
        self.claims.extend(
            senders.into_iter().map(|(signer, nonce, _)| Claim::of((chain, signer), nonce, false, until)),
        );
        self.contracts.extend(contracts.into_iter().map(|address| ((chain, address), places.clone())));
        self.sponsored.extend(sponsored.into_iter().map(|raw| Sponsored { home: chain, raw, until }));
    }

    /// Adds it to `all`, and gives back what is left to do.
    pub fn enter(self, all: &mut Claims) -> Vec<Sponsored> {
        all.extend(self.claims);
        all.expect_code(self.contracts);
        self.sponsored
    }

    /// A whole survey, on this thread.
    #[cfg(test)]
    pub fn claims(sources: &[Source]) -> Claims {
        let mut all = Claims::default();
        let sponsored = Self::of(sources).enter(&mut all);
        all.extend(Sponsored::claims(&sponsored));
        all
    }
}

impl Sponsored {
    pub fn bytes(&self) -> usize {
        self.raw.len()
    }

    /// One for each authorization.
    pub fn claims(sponsored: &[Self]) -> Vec<(Sender, Claim)> {
        let found = sponsored.iter().zip(authorities(sponsored.iter().map(|it| &it.raw[..])));
        let claims = found.flat_map(|(Self { home, until, .. }, signers)| {
            signers.into_iter().map(|(signer, nonce)| Claim::of((*home, signer), Some(nonce), true, *until))
        });
        claims.collect()
    }
}

/// For each transaction, who signed its authorizations and for which nonces. All are recovered as one batch.
pub(super) fn authorities<'a>(transactions: impl Iterator<Item = &'a [u8]>) -> Vec<Vec<(Address, u64)>> {
    let lists = Vec::from_iter(transactions.map(authorizations));
    let signed = Vec::from_iter(lists.iter().flatten().map(|(signed, _)| *signed));
    let mut signers = addresses(&recover_keys(&signed)).into_iter();
    let of_list =
        |list: Vec<_>| list.into_iter().filter_map(|(_, nonce)| Some((signers.next()??, nonce))).collect();
    lists.into_iter().map(of_list).collect()
}
