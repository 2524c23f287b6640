//! What a redo has yet to execute, signer by signer. No I/O.
//!
//! One key spends on every chain, through `run` or by delegating its account. So a claim holds back all that a signer
//! signs, whatever its home chain and whoever carries it.

use crate::pending::{Pending, Sender};
use alloy_primitives::Address;
use flotilla_protocol::Chain;
use foldhash::HashMap;
use smallvec::SmallVec;
use std::ops::Range;

/// One sender's transactions in a redo, or some of them.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// A cursor by which all are dealt with.
    pub until: u64,
    /// Of its transactions. `None` if it has only authorizations.
    pub highest_nonce: Option<u64>,
    /// One may be an authorization.
    pub delegates: bool,
}

impl Claim {
    /// Bytes that are no transaction may have no nonce.
    pub fn of_transaction(sender: Sender, nonce: Option<u64>, until: u64) -> (Sender, Self) {
        (sender, Self { until, highest_nonce: Some(nonce.unwrap_or(u64::MAX)), delegates: false })
    }

    pub fn of_authorization(authority: Sender, until: u64) -> (Sender, Self) {
        (authority, Self { until, highest_nonce: None, delegates: true })
    }
}

/// An abandoned frame that left an account with a new nonce. An account's nonce rises whenever its code changes, and
/// whenever it creates another.
#[derive(Clone, Debug)]
pub struct Change {
    /// The frame's places. It does not say which of its transactions wrote what.
    pub frame: Range<u64>,
    pub nonce: u64,
    /// The nonce that it had before the sends of its own that brought it to `nonce`. Those change no code, and take no
    /// address from a factory. Zero if the redo's earlier frames had left it with that.
    pub before_sends: u64,
}

#[derive(Default)]
pub struct Claims {
    signers: HashMap<Address, SmallVec<[(Chain, Claim); 1]>>,
    /// The cursor at which the last claim ends.
    end: u64,
    /// Of the accounts that have code, or may have lost it. Each one's are in order.
    changes: HashMap<(Chain, Address), SmallVec<[Change; 1]>>,
}

impl Claims {
    /// Each sender's first transaction is in the redo, and is dealt with by that cursor.
    #[cfg(test)]
    pub fn of_first_nonces(senders: impl Iterator<Item = (Sender, u64)>) -> Self {
        senders.map(|(sender, until)| Claim::of_transaction(sender, Some(0), until)).collect()
    }

    pub fn reserve(&mut self, signers: usize) {
        self.signers.reserve(signers);
    }

    pub fn extend(&mut self, claims: Vec<(Sender, Claim)>) {
        for ((home, signer), claim) in claims {
            self.end = self.end.max(claim.until);
            let homes = self.signers.entry(signer).or_default();
            match homes.iter_mut().find(|(chain, _)| *chain == home) {
                Some((_, known)) => {
                    known.until = known.until.max(claim.until);
                    known.highest_nonce = known.highest_nonce.max(claim.highest_nonce);
                    known.delegates |= claim.delegates;
                }
                None => homes.push((home, claim)),
            }
        }
    }

    pub fn expect_changes(&mut self, changes: Vec<((Chain, Address), Change)>) {
        for (account, mut change) in changes {
            let known = self.changes.entry(account).or_default();
            if known.last().is_some_and(|last| last.nonce == change.before_sends) {
                change.before_sends = 0;
            }
            match known.last_mut().filter(|last| last.nonce == change.nonce) {
                // What was redone out of order leaves one frame as many sources.
                Some(last) if change.frame.start < last.frame.end => last.frame.end = change.frame.end,
                Some(_) => {}
                None => known.push(change),
            }
        }
    }

    pub fn changes(&self, chain: Chain, address: Address) -> Option<&[Change]> {
        self.changes.get(&(chain, address)).map(SmallVec::as_slice)
    }

    pub fn of_sender(&self, (home, signer): Sender) -> Option<&Claim> {
        self.signers.get(&signer)?.iter().find(|(chain, _)| *chain == home).map(|(_, claim)| claim)
    }

    /// The cursor that a new transaction waits for. One with authorizations waits for every claim, because finding
    /// out who signed those would take the execution thread too long.
    pub fn until(&self, pending: &Pending) -> u64 {
        if pending.has_authorizations {
            return self.end;
        }
        self.of_signer(pending.sender().1).map(|(_, claim)| claim.until).max().unwrap_or(0)
    }

    /// Whether the redo may have this very transaction.
    pub fn may_include(&self, pending: &Pending) -> bool {
        self.of_sender(pending.sender()).is_some_and(|claim| Some(pending.nonce) <= claim.highest_nonce)
    }

    /// The nonce after the highest that the redo has for this sender, if it has any. Code that the redo delegates
    /// the account to may use any number more.
    pub fn next_nonce(&self, pending: &Pending) -> Option<u64> {
        let claim = self.of_sender(pending.sender())?;
        Some(if claim.delegates { u64::MAX } else { claim.highest_nonce?.saturating_add(1) })
    }

    /// Home by home.
    pub fn of_signer(&self, signer: Address) -> impl Iterator<Item = &(Chain, Claim)> {
        self.signers.get(&signer).into_iter().flatten()
    }
}

impl FromIterator<(Sender, Claim)> for Claims {
    fn from_iter<I: IntoIterator<Item = (Sender, Claim)>>(claims: I) -> Self {
        let mut all = Self::default();
        all.extend(claims.into_iter().collect());
        all
    }
}
