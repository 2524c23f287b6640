//! What a redo has yet to execute, and for whom. No I/O.

use crate::pending::Sender;
use alloy_primitives::TxHash;
use foldhash::{HashMap, HashSet};

/// One of a redo's transactions.
pub struct Claim {
    pub sender: Sender,
    pub hash: TxHash,
    /// A cursor by which it is dealt with.
    pub until: u64,
}

#[derive(Default)]
pub struct Claims {
    until: HashMap<Sender, u64>,
    /// The start of each hash. A false match only makes a refusal wait.
    hashes: HashSet<u64>,
}

impl Claims {
    pub fn reserve(&mut self, transactions: usize) {
        self.until.reserve(transactions);
        self.hashes.reserve(transactions);
    }

    /// The cursor that this sender's new transactions wait for.
    pub fn until(&self, sender: &Sender) -> u64 {
        self.until.get(sender).copied().unwrap_or(0)
    }

    pub fn may_include(&self, hash: &TxHash) -> bool {
        self.hashes.contains(&start_of(hash))
    }
}

/// Takes claims in the redo's order.
impl Extend<Claim> for Claims {
    fn extend<I: IntoIterator<Item = Claim>>(&mut self, claims: I) {
        for Claim { sender, hash, until } in claims {
            self.until.insert(sender, until);
            self.hashes.insert(start_of(&hash));
        }
    }
}

impl FromIterator<Claim> for Claims {
    fn from_iter<I: IntoIterator<Item = Claim>>(claims: I) -> Self {
        let mut all = Self::default();
        all.extend(claims);
        all
    }
}

fn start_of(hash: &TxHash) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"))
}
