//! What a redo has yet to execute, sender by sender. No I/O.

use crate::pending::{Pending, Sender};
use foldhash::HashMap;

/// One sender's transactions in a redo, or some of them.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// A cursor by which all are dealt with.
    pub until: u64,
    pub highest_nonce: u64,
}

#[derive(Default)]
pub struct Claims(HashMap<Sender, Claim>);

impl Claims {
    pub fn reserve(&mut self, senders: usize) {
        self.0.reserve(senders);
    }

    pub fn extend(&mut self, claims: Vec<(Sender, Claim)>) {
        for (sender, claim) in claims {
            let known = self.0.entry(sender).or_insert(claim);
            known.until = known.until.max(claim.until);
            known.highest_nonce = known.highest_nonce.max(claim.highest_nonce);
        }
    }

    /// The cursor that this sender's new transactions wait for.
    pub fn until(&self, sender: &Sender) -> u64 {
        self.0.get(sender).map_or(0, |claim| claim.until)
    }

    /// Whether the redo may have this very transaction.
    pub fn may_include(&self, pending: &Pending) -> bool {
        self.0.get(&pending.sender()).is_some_and(|claim| pending.nonce <= claim.highest_nonce)
    }
}

impl FromIterator<(Sender, Claim)> for Claims {
    fn from_iter<I: IntoIterator<Item = (Sender, Claim)>>(claims: I) -> Self {
        let mut all = Self::default();
        all.extend(claims.into_iter().collect());
        all
    }
}
